//! `surgepage restore`.

use std::path::PathBuf;
use std::time::Instant;

use serde::Serialize;
use surgepage_archive::TransferSummary;

use crate::arguments::OutputArguments;
use crate::new_cluster::NewClusterArguments;
use crate::record_format::create_record_format;
use crate::transfer::{build_reconstruct_options, format_summary};

/// Create a new cluster from the pages of an archived position
///
/// The new cluster's nodes can start within seconds, when the command says so. It exits once every
/// page is copied and verified, and the source is no longer needed. Until then, a pin in the source's
/// archive keeps the position; without one, the new cluster takes no writes. Run the same command
/// again to resume it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    surgepage restore --cluster cluster.toml --position 8200000 --dir restored\n  \
    surgepage dev up --dir restored")]
pub struct Arguments {
    #[command(flatten)]
    new_cluster: NewClusterArguments,
    /// Exit as soon as the nodes can start, and leave the copy to the page servers. Keep the source's
    /// archive while `status` shows restore_incomplete
    #[arg(long)]
    no_wait: bool,
    /// Holds the log since the last snapshots during the copy [default: the target's directory]
    #[arg(long = "scratch-dir", value_name = "DIR")]
    scratch_directory: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Outcome {
    #[serde(flatten)]
    summary: TransferSummary,
    is_independent: bool,
    accepts_writes: bool,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (start_time, mut cluster) =
        (Instant::now(), arguments.new_cluster.prepare_cluster().await?);
    let (position, path) = (cluster.config.start_position, cluster.config_path.clone());
    // A binary without the record format must refuse the copy before anything is written.
    if !arguments.no_wait {
        create_record_format(&cluster.source_config)?;
    }
    let archive =
        cluster.source.claim_restore(&cluster.config, cluster.position_request.take()).await?;
    let start_text = format!("start the new cluster's nodes from {}", path.display());
    let serves_from_source = archive.get_source().is_some() && archive.can_serve_from_source();
    if serves_from_source && arguments.no_wait {
        archive.check_unused().await?;
    }
    let pin_result = archive.pin_source().await;
    if serves_from_source {
        cluster.finish(&archive).await?;
        let url = cluster.source.get_url();
        let mut text = format!("position {position} is ready to serve: {start_text}");
        if let Err(error) = &pin_result {
            text += &format!(
                "\nthey take no writes until the pages are copied, since the position cannot be \
                 pinned: {error}"
            );
        }
        if arguments.no_wait {
            let summary = TransferSummary { position, page_count: 0, resumed_shard_count: 0 };
            let outcome =
                Outcome { summary, is_independent: false, accepts_writes: pin_result.is_ok() };
            return arguments.output.print(&outcome, |_| {
                format!("{text}\nkeep the archive at {url} while `status` shows restore_incomplete")
            });
        }
        eprintln!("{text}\ncopying the pages from {url}");
    }
    let directory = arguments.scratch_directory.unwrap_or_else(|| path.with_file_name(""));
    let options = build_reconstruct_options(&cluster.source_config, &directory)?;
    let summary = archive.complete_restore(options).await?;
    if !serves_from_source {
        cluster.finish(&archive).await?;
    }
    arguments.output.print(&Outcome { summary, is_independent: true, accepts_writes: true }, |_| {
        let text = format_summary("restored", &summary, start_time);
        format!("{text}\nthe cluster is independent of its source; {start_text}")
    })
}
