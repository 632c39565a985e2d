//! `surgepage get-page`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use futures_util::TryFutureExt;
use serde_json::json;
use surgepage_client::{ClientError, ReadOptions, ServiceError};
use surgepage_format::PageId;

use super::postgres::relation::RelationArguments;
use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;
use crate::position_arguments::PositionArguments;

const BYTES_PER_LINE: usize = 16;

/// Read a page exactly as of a log position
///
/// The default is the end of the saved log. Any position inside the archive's retention is readable.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  surgepage get-page --cluster dev/cluster.toml --page 1:0
  surgepage get-page --cluster dev/cluster.toml --page 1:0 --position 30 --output page.bin
  surgepage get-page --cluster dev/cluster.toml --page 1:0 --at '2027-01-31 22:15:00+01'")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The page's file id and block number
    #[arg(long, value_name = "FILE:BLOCK", required_unless_present = "relation")]
    page: Option<PageId>,
    #[command(flatten)]
    position: PositionArguments,
    /// Write the page's 8,192 bytes here instead of printing them; - is standard output
    #[arg(long = "output", value_name = "FILE", conflicts_with = "json")]
    output_path: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    relation: RelationArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client()?;
    let (relation_page_id, format) =
        (arguments.relation.get_page_id(), &client.get_config().record_format);
    ensure!(
        relation_page_id.is_none() || format == "postgres",
        UsageError(format!("--relation needs record_format \"postgres\", not {format:?}"))
    );
    let page_id = arguments.page.or(relation_page_id).context("no page is named")?;
    let requested_position = arguments.position.find_position(client.get_config()).await?;
    let requested_position = requested_position.or(arguments.relation.lsn.map(|lsn| lsn.0));
    let read_page =
        |position| client.get_page(page_id, position).map_ok(move |page| (position, page));
    let (position, page) = match requested_position {
        Some(position) => {
            // The position may never arrive, so a refusal is retried only if it is saved.
            let position_wait_timeout = Some(client.get_timeout() / 2);
            let options = ReadOptions { timeout: None, position_wait_timeout };
            match client.get_page_with_options(page_id, position, options).await {
                Err(ClientError::Service(ServiceError::NotYetReceived { .. }))
                    if client.get_saved_position().await.is_ok_and(|saved| saved >= position) =>
                {
                    read_page(position).await?
                }
                result => (position, result?),
            }
        }
        None => client.read_at_saved_position(read_page).await?,
    };
    let title = format!("page {page_id} at position {position}");
    if let Some(path) = &arguments.output_path {
        let page = page.with_context(|| format!("{title} is unwritten"))?;
        return match path.to_str() {
            Some("-") => Ok(io::stdout().write_all(&page).and_then(|()| io::stdout().flush())?),
            _ => std::fs::write(path, page)
                .with_context(|| format!("cannot write {}", path.display())),
        };
    }
    let hex = page.as_ref().map(hex::encode);
    let value = json!({"page": page_id.to_string(), "position": position, "hex": hex});
    arguments.output.print(&value, |_| match &page {
        Some(page) => format!("{title}\n{}", format_hex_dump(page)),
        None => format!("{title} is unwritten"),
    })
}

/// Formats like `hexdump -C`, with `*` for a run of repeated lines.
fn format_hex_dump(page: &[u8]) -> String {
    let lines: Vec<(usize, &[u8])> =
        (0..).step_by(BYTES_PER_LINE).zip(page.chunks(BYTES_PER_LINE)).collect();
    let mut text = String::new();
    for run in lines.chunk_by(|left, right| left.1 == right.1) {
        let (offset, bytes) = run[0];
        let digits: String = bytes.iter().map(|byte| format!(" {byte:02x}")).collect();
        let characters: String = bytes
            .iter()
            .map(|&byte| if matches!(byte, b' '..=b'~') { byte.into() } else { '.' })
            .collect();
        text += &format!("{offset:04x} {digits}  |{characters}|\n");
        if run.len() > 1 {
            text += "*\n";
        }
    }
    format!("{text}{:04x}", page.len())
}
