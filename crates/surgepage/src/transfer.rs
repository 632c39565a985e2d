//! What `import`, `export` and `restore` share.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use bytesize::ByteSize;
use surgepage_archive::{Archive, ReconstructOptions, TransferSummary};
use surgepage_client::Client;
use surgepage_config::{ClusterConfig, PUBLIC_MODE, read_text, write_text};
use surgepage_format::{PAGE_SIZE, Position};
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_protocol::control::log::GetReplicaStatus;

use crate::record_format::create_record_format;

/// The memory of each parallel task.
const TASK_MEMORY_BYTES: usize = 256 << 20;

const LOG_SERVICE_TIMEOUT: Duration = Duration::from_secs(3);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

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

/// PostgreSQL's unit of atomicity is the WAL record, and its batches are arbitrary runs of them.
pub fn has_atomic_batches(config: &ClusterConfig) -> bool {
    config.record_format != "postgres"
}

/// Opens the archive read-only once it holds `position`, which defaults to the end of the saved log.
/// The position must not split an atomic batch.
pub async fn open_archive_at(
    config: &ClusterConfig,
    position: Option<Position>,
) -> anyhow::Result<(Archive, Position)> {
    let (archive, position) = wait_until_archived(config, position).await?;
    if has_atomic_batches(config) {
        archive.check_batch_end(position).await?;
    }
    Ok((archive, position))
}

/// The cluster is contacted only if the archive does not hold `position` already.
async fn wait_until_archived(
    config: &ClusterConfig,
    position: Option<Position>,
) -> anyhow::Result<(Archive, Position)> {
    let archive = Archive::open_read_only(config).await?;
    let archived = archive.find_log_end().await?;
    if let Some(position) = position.filter(|position| *position <= archived) {
        return Ok((archive, position));
    }
    let connect = async {
        let client = Client::new(config)?.with_timeout(LOG_SERVICE_TIMEOUT);
        anyhow::Ok((client.get_saved_position().await?, client))
    };
    let connection = connect.await;
    // The gap before `position` is no upload in flight, and a later snapshot can make it irrelevant.
    if connection.is_err()
        && let Some(position) = position
        && position <= archive.find_last_segment_end().await?
    {
        return Ok((archive, position));
    }
    let (saved, client) = connection.with_context(|| {
        format!(
            "the log service does not answer; without it, the newest available position is the end \
             of the archived log, --position {archived}"
        )
    })?;
    let position = position.unwrap_or(saved);
    anyhow::ensure!(position <= saved, "position {position} is past the end of the log, {saved}");
    let start_time = Instant::now();
    loop {
        let status = client.call_leader(&GetReplicaStatus {}).await?;
        if archive.get_verified_end(&status)? >= position {
            return Ok((archive, position));
        }
        if let Some(error) = status.archive.and_then(|archive| archive.error)
            && start_time.elapsed() > UPLOAD_TIMEOUT
        {
            anyhow::bail!("position {position} is not archived, and uploads fail: {error}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub fn format_summary(verb: &str, summary: &TransferSummary, start_time: Instant) -> String {
    let TransferSummary { position, page_count, resumed_shard_count } = *summary;
    let size = ByteSize(page_count * PAGE_SIZE as u64).display().si();
    let seconds = start_time.elapsed().as_secs_f64();
    let text =
        format!("{verb} {page_count} pages ({size}) at position {position} in {seconds:.1} s");
    match resumed_shard_count {
        0 => text,
        _ => format!("{text}; {resumed_shard_count} shards were already complete"),
    }
}

/// Writes the keys that a load determines, and keeps the file's comments and layout.
pub fn update_config_file(path: &Path, config: &ClusterConfig) -> anyhow::Result<()> {
    // `toml_edit` holds only signed integers, so the position is replaced in the text.
    let text = replace_start_position(read_text(std::fs::File::open(path)?)?, Position(0))?;
    let mut document: toml_edit::DocumentMut = text.parse()?;
    document["record_format"] = toml_edit::value(&config.record_format);
    document["shard_count"] = toml_edit::value(i64::from(config.shard_count));
    document["start_position"] = toml_edit::value(0);
    document["is_imported"] = toml_edit::value(true);
    let text = replace_start_position(document.to_string(), config.start_position)?;
    Ok(write_text(path, &text, PUBLIC_MODE)?)
}

fn replace_start_position(mut text: String, position: Position) -> anyhow::Result<String> {
    let table = toml::de::DeTable::parse(&text)?.into_inner();
    let span = table.get("start_position").map(toml::Spanned::span);
    drop(table);
    if let Some(span) = span {
        text.replace_range(span, &position.to_string());
    }
    Ok(text)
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
    cluster.complete_certificates()?;
    Ok(cluster.get_config_path())
}
