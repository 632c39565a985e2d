//! `surgepage restore`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context;
use surgepage_archive::restore_cluster;
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres_compute::RestoredDatabase;

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::transfer::{
    build_reconstruct_options, format_summary, open_archive_at, prepare_local_cluster,
    update_config_file,
};

/// Create a new cluster from the pages of an archived position
///
/// It only reads the source's archive. The new cluster's log continues from the position. Run the
/// same command again to resume an interrupted restore.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    surgepage restore --cluster cluster.toml --position 8200000 --dir restored\n  \
    surgepage dev up --dir restored")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The position to restore
    #[arg(long)]
    position: Position,
    /// The configuration of a cluster that has never started. Its start_position and is_imported are
    /// rewritten, and its shard_count becomes the source's
    #[arg(long, value_name = "FILE", required_unless_present = "dir", conflicts_with = "dir")]
    target: Option<PathBuf>,
    /// Create a local cluster in this directory instead, for `dev up`
    #[arg(id = "dir", long, value_name = "DIR")]
    local_directory: Option<PathBuf>,
    /// Holds the log since the last snapshots during the restore [default: the target's directory]
    #[arg(long = "scratch-dir", value_name = "DIR")]
    scratch_directory: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { cluster, position, target, local_directory, scratch_directory, output } =
        arguments;
    let (source_config, start_time) = (cluster.load_config()?, Instant::now());
    let (archive, _) = open_archive_at(&source_config, Some(position)).await?;
    archive.check_archived(position).await?;
    let database = RestoredDatabase::prepare(&source_config, position).await?;
    let target_path = match local_directory {
        Some(directory) => prepare_local_cluster(&directory, |config| {
            config.record_format.clone_from(&source_config.record_format);
            config.shard_count = source_config.shard_count;
            // The new cluster gets its own certificate authority.
            config.tls = source_config.tls.as_ref().map(|_| Default::default());
        })?,
        None => std::path::absolute(target.expect("clap requires --target without --dir"))?,
    };
    let target_config = ClusterConfig {
        start_position: position,
        shard_count: source_config.shard_count,
        ..ClusterConfig::load(&target_path)?
    };
    let scratch_directory = scratch_directory.unwrap_or_else(|| target_path.with_file_name(""));
    let options = build_reconstruct_options(&source_config, &scratch_directory)?;
    let summary = restore_cluster(&archive, &target_config, options).await?;
    if let Some(database) = database {
        database.upload(&target_config).await?;
    }
    update_config_file(&target_path, &target_config).with_context(|| {
        format!("cannot set start_position = {position} in {}", target_path.display())
    })?;
    output.print(&summary, |summary| {
        let text = format_summary("restored", summary, start_time);
        format!("{text}\nstart the new cluster's nodes from {}", target_path.display())
    })
}
