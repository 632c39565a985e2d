//! `surgepage import`.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use surgepage_archive::{Extent, PageDirectory, PageSource, TransferSummary, import_pages};
use surgepage_client::{Client, PendingAppend};
use surgepage_config::ClusterConfig;
use surgepage_format::native::{Operation, encode_record};
use surgepage_format::{PAGE_SIZE, PageId, Position};

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::exit_status::UsageError;
use crate::transfer::{format_summary, update_config_file};

const MAX_APPENDS_IN_FLIGHT: usize = 32;

/// Long enough for pushback, which a bulk load is expected to meet.
const APPEND_TIMEOUT: Duration = Duration::from_mins(2);

/// Load files of pages into a cluster
///
/// The pages become the first snapshot in the archive of a cluster that has never started. Run the
/// same command again to resume an interrupted import.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage import pages --cluster cluster.toml")]
pub struct Arguments {
    /// Files of 8 KiB pages, each named by its decimal file id, as `export` writes them
    #[arg(value_name = "DIR")]
    input_directory: PathBuf,
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Append the pages to the log of a running cluster instead, replacing pages with the same ids
    #[arg(long)]
    online: bool,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (config, start_time) = (arguments.cluster.load_config()?, Instant::now());
    anyhow::ensure!(
        config.record_format != "postgres",
        UsageError(
            "record_format is \"postgres\", and files of pages lack a database's metadata and WAL; \
             use `pg_basebackup` and `surgepage postgres import` instead"
                .to_owned()
        )
    );
    let source = PageDirectory::open(&arguments.input_directory)
        .map_err(|error| UsageError(error.to_string()))?;
    if !source.is_verified {
        eprintln!("the directory has no export.json with checksums, so its files are not verified");
    }
    let summary = if arguments.online {
        append_images(&config, &source).await?
    } else {
        let summary = import_pages(&config, Arc::new(source)).await?;
        let path = &arguments.cluster.path;
        update_config_file(path, &config)
            .with_context(|| format!("cannot set is_imported = true in {}", path.display()))?;
        summary
    };
    arguments.output.print(&summary, |summary| format_summary("imported", summary, start_time))
}

async fn append_images(
    config: &ClusterConfig,
    source: &PageDirectory,
) -> anyhow::Result<TransferSummary> {
    if config.record_format != "native" {
        let format = &config.record_format;
        anyhow::bail!(UsageError(format!(
            "--online needs record_format \"native\", not {format:?}"
        )));
    }
    let client = Client::new(config)?;
    let mut position = client.get_saved_position().await?;
    let writer = client.open_writer().await?;
    let (mut appends, mut page_count) = (VecDeque::new(), 0);
    for stripe in source.list_extents()?.into_iter().flat_map(Extent::split_stripes) {
        let mut images = vec![[0; PAGE_SIZE]; stripe.page_count as usize];
        source.read_pages(stripe.first, &mut images)?;
        let mut batch = Vec::new();
        for (image, block) in images.iter().zip(stripe.first.block..=u32::MAX) {
            let page_id = PageId { block, ..stripe.first };
            let operation = if source.padding_pages.contains(&page_id) {
                // This creates a missing page, and leaves an existing one as it is.
                Operation::Write { offset: 0, data: &[] }
            } else {
                Operation::Image(image)
            };
            encode_record(&mut batch, page_id, operation)?;
        }
        page_count += u64::from(stripe.page_count);
        appends.push_back(writer.submit(batch, None).await?);
        if appends.len() == MAX_APPENDS_IN_FLIGHT
            && let Some(append) = appends.pop_front()
        {
            wait_for_append(append).await?;
        }
    }
    for append in appends {
        position = wait_for_append(append).await?;
    }
    writer.close().await?;
    Ok(TransferSummary { position, page_count, resumed_shard_count: 0 })
}

/// Returns the end of the saved batch. A writer itself resends without a time limit.
async fn wait_for_append(append: PendingAppend) -> anyhow::Result<Position> {
    let result = tokio::time::timeout(APPEND_TIMEOUT, append).await.ok().with_context(|| {
        format!("the log saved nothing for {APPEND_TIMEOUT:?}, so the import is incomplete")
    })?;
    Ok(result?.end)
}
