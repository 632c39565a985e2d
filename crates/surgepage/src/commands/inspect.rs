//! `surgepage inspect`.

use std::path::PathBuf;

use surgepage_config::ClusterConfig;
use surgepage_page_server::{ServerInspection, inspect_server};

use crate::arguments::OutputArguments;
use crate::record_format::create_record_format;

/// Derive a stopped page server's positions from its files, without changing them
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage inspect cluster/page-server-0 --json")]
pub struct Arguments {
    /// The page server's data directory
    #[arg(value_name = "DIR")]
    data_directory: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let inspection = inspect_server(&arguments.data_directory, |name| {
        let config = ClusterConfig { record_format: name.to_owned(), ..ClusterConfig::default() };
        create_record_format(&config).map_err(|error| error.to_string())
    })?;
    arguments.output.print(&inspection, format_inspection)
}

fn format_inspection(inspection: &ServerInspection) -> String {
    let ServerInspection { cluster_id, node, checkpointed, applied, workers } = inspection;
    let mut lines = vec![format!(
        "{node} of cluster {cluster_id}: applied {applied}, checkpointed {checkpointed}"
    )];
    lines.extend(workers.iter().enumerate().map(|(index, worker)| {
        format!(
            "  worker {index}: applied {}, checkpointed {}, oldest readable {}, {} shards, {} pages",
            worker.applied,
            worker.checkpointed,
            worker.oldest_readable,
            worker.ready_shard_count,
            worker.stored_page_count
        )
    }));
    lines.join("\n")
}
