//! `surgepage export`.

use std::path::PathBuf;
use std::time::Instant;

use surgepage_archive::{export_pages, find_interrupted_export};
use surgepage_format::Position;

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::transfer::{build_reconstruct_options, format_summary, open_archive_at};

/// Write every page at one position into files
///
/// The pages come from the archive, so page servers do no work and may be down. Each file is named
/// by its decimal file id. Run the same command again to resume an interrupted export.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage export --cluster cluster.toml --output pages")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// A new or empty directory
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// The position [default: the end of the saved log]
    #[arg(long)]
    position: Option<Position>,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { cluster, output_directory, position, output } = arguments;
    let (config, start_time) = (cluster.load_config()?, Instant::now());
    let options = build_reconstruct_options(&config, &output_directory)?;
    let position = position.or(find_interrupted_export(&output_directory)?);
    let (archive, position) = open_archive_at(&config, position).await?;
    let summary = export_pages(&archive, position, &output_directory, options).await?;
    output.print(&summary, |summary| format_summary("exported", summary, start_time))
}
