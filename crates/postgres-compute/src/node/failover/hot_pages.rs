//! Passes the list of the pages that the primary uses to its likely successor, through the log's
//! leader. The library writes the list on one side, and fetches its pages on the other.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use surgepage_postgres_preload::hot_pages::{
    EXTENT_BYTES, HOT_PAGES_PATH, HOT_PAGES_REQUEST_PATH, MAX_EXTENT_COUNT, PREWARM_PATH,
};
use surgepage_protocol::WriterId;
use surgepage_protocol::control::failover::{
    GetHotPages, MAX_HOT_PAGES_BYTES, NodeRole, SetHotPages,
};
use tokio::time::sleep;

use crate::error::Result;
use crate::node::NodeContext;
use crate::snapshot::{create_staging_directory, run_blocking};
use crate::symbolic_links::open_without_links;

/// A primary takes two of these for each list.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_LIST_BYTES: usize = MAX_EXTENT_COUNT * EXTENT_BYTES;

pub async fn exchange_hot_pages(context: Arc<NodeContext>) -> Result<()> {
    loop {
        sleep(EXCHANGE_INTERVAL).await;
        let (Some(reply), run) = (context.member.find_reply(), context.member.get_run()) else {
            continue;
        };
        let result = match (run.find_role(), run.writer) {
            (NodeRole::Primary, Some(writer)) if reply.has_successor => {
                publish_list(&context, writer).await
            }
            (NodeRole::ReadNode, _) if reply.is_successor => fetch_list(&context).await,
            _ => Ok(()),
        };
        if let Err(error) = result {
            tracing::debug!(%error, "cannot exchange the list of hot pages");
        }
    }
}

async fn publish_list(context: &NodeContext, writer: WriterId) -> Result<()> {
    let directory = context.data_directory.clone();
    let request_path = directory.join(HOT_PAGES_REQUEST_PATH);
    open_without_links(File::options().append(true).create(true), &request_path)?;
    sleep(EXCHANGE_INTERVAL).await;
    let value = run_blocking(move || Ok(encode_list(&directory.join(HOT_PAGES_PATH))?)).await?;
    Ok(context.client.call_leader(&SetHotPages { writer, value }).await?)
}

/// The hottest extents are first, so a list that is too long loses its end.
fn encode_list(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    let file = open_without_links(File::options().read(true), path)?;
    file.take(MAX_LIST_BYTES as u64).read_to_end(&mut bytes)?;
    loop {
        let value = hex::encode(zstd::bulk::compress(&bytes, 1)?);
        if value.len() <= MAX_HOT_PAGES_BYTES {
            return Ok(value);
        }
        bytes.truncate(bytes.len() / EXTENT_BYTES * 3 / 4 * EXTENT_BYTES);
    }
}

async fn fetch_list(context: &NodeContext) -> Result<()> {
    let Some(value) = context.client.call_leader(&GetHotPages {}).await? else { return Ok(()) };
    let directory = context.data_directory.clone();
    run_blocking(move || {
        let compressed = hex::decode(value).map_err(io::Error::other)?;
        let staging = create_staging_directory(&directory)?;
        let path = staging.path().join("list");
        File::create_new(&path)?
            .write_all(&zstd::bulk::decompress(&compressed, MAX_LIST_BYTES)?)?;
        Ok(fs::rename(path, directory.join(PREWARM_PATH))?)
    })
    .await
}
