//! `surgepage export`.

use std::path::{Path, PathBuf};
use std::time::Instant;

use surgepage_archive::{export_pages, find_interrupted_export};
use surgepage_format::{FileId, Position};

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
    if config.record_format == "postgres" {
        check_file_copies(&output_directory)?;
        eprintln!("an export has only pages; to back up or copy the database, use `pg_basebackup`");
    }
    output.print(&summary, |summary| format_summary("exported", summary, start_time))
}

/// Fails if the export has the marker of a database whose pages the cluster lacks.
fn check_file_copies(output_directory: &Path) -> anyhow::Result<()> {
    for entry in output_directory.read_dir()? {
        if let Ok(file) = entry?.file_name().to_string_lossy().parse().map(FileId)
            && file == file.get_file_copy_marker().file
        {
            anyhow::bail!("the export is incomplete: {}", file.describe_absence());
        }
    }
    Ok(())
}
