//! What `import`, `export` and `restore` share.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use bytesize::ByteSize;
use surgepage_archive::{Archive, ReconstructOptions, TransferSummary};
use surgepage_client::Client;
use surgepage_format::{PAGE_SIZE, Position};
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_protocol::config::{ClusterConfig, PUBLIC_MODE, read_text, write_text};

use crate::record_format::create_record_format;

/// The memory of each parallel task.
const TASK_MEMORY_BYTES: usize = 256 << 20;

const LOG_SERVICE_TIMEOUT: Duration = Duration::from_secs(3);

pub fn build_reconstruct_options(
    config: &ClusterConfig,
    scratch_directory: &Path,
) -> anyhow::Result<ReconstructOptions> {
    Ok(ReconstructOptions {
        format: create_record_format(config)?,
        scratch_directory: scratch_directory.to_owned(),
        memory_limit_bytes: TASK_MEMORY_BYTES,
    })
}

/// Opens the archive once it holds `position`, or without one, everything that is saved. The
/// cluster is contacted only if the archive does not hold `position` already.
pub async fn open_archive_at(
    config: &ClusterConfig,
    position: Option<Position>,
) -> anyhow::Result<Archive> {
    let archive = Archive::open(config).await?;
    let archived = archive.find_log_end().await?;
    if position.is_none_or(|position| position > archived) {
        let client = Client::new(config)?.with_timeout(LOG_SERVICE_TIMEOUT);
        let saved = client.get_saved_position().await.with_context(|| {
            format!(
                "the log service does not answer; without it, the newest available position is \
                 the end of the archived log, --position {archived}"
            )
        })?;
        let position = position.unwrap_or(saved);
        anyhow::ensure!(
            position <= saved,
            "position {position} is past the end of the log, {saved}"
        );
        archive.wait_until_archived(position).await?;
    }
    Ok(archive)
}

pub fn format_summary(verb: &str, summary: &TransferSummary, start_time: Instant) -> String {
    let TransferSummary { position, page_count, resumed_shard_count } = *summary;
    let size = ByteSize(page_count * PAGE_SIZE as u64).display().si();
    let seconds = start_time.elapsed().as_secs_f64();
    let text =
        format!("{verb} {page_count} pages ({size}) at position {position} in {seconds:.1} s");
    match resumed_shard_count {
        0 => text,
        _ => format!("{text}; an earlier run had completed {resumed_shard_count} shards"),
    }
}

/// Writes the keys that a load determines, and keeps the file's comments and layout.
pub fn update_config_file(path: &Path, config: &ClusterConfig) -> anyhow::Result<()> {
    let mut document: toml_edit::DocumentMut = read_text(std::fs::File::open(path)?)?.parse()?;
    document["record_format"] = toml_edit::value(&config.record_format);
    document["start_position"] = toml_edit::value(i64::try_from(config.start_position.0)?);
    document["is_imported"] = toml_edit::value(true);
    Ok(write_text(path, &document.to_string(), PUBLIC_MODE)?)
}

/// Returns the configuration file of the local cluster in `directory`. If there is none, it creates
/// one with the changes of `edit_config`.
pub fn prepare_local_cluster(
    directory: &Path,
    edit_config: impl FnOnce(&mut ClusterConfig),
) -> anyhow::Result<PathBuf> {
    let binary = std::env::current_exe()?;
    let cluster = if LocalCluster::exists(directory) {
        LocalCluster::open(&binary, directory)?
    } else {
        LocalCluster::create(&binary, directory, &ClusterLayout::default(), edit_config)?
    };
    Ok(cluster.get_config_path())
}
