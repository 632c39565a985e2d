//! Moves a running node to the archive that `archive create` has started, at the same or a new URL.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_archive::Archive;
use surgepage_config::ClusterConfig;
use surgepage_config::file_access::run_unrestricted;
use surgepage_protocol::control::log::GetReplicaStatus;
use tokio::sync::watch;
use uuid::Uuid;

use super::NodeContext;
use crate::error::{Result, refuse};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// An idle log replica checks its archive every 10 s.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(30);

pub struct ArchiveWatcher {
    config_path: Option<PathBuf>,
    /// The configuration of the archive in use.
    config: watch::Sender<ClusterConfig>,
}

impl ArchiveWatcher {
    pub fn new(config: &ClusterConfig, config_path: Option<PathBuf>) -> Self {
        Self { config_path, config: watch::Sender::new(config.clone()) }
    }
}

pub async fn watch_archive(context: Arc<NodeContext>) -> Result<()> {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if let Err(error) = refresh_archive(&context).await {
            tracing::debug!(%error, "cannot check for a new archive");
        }
    }
}

/// Fails unless the node uses the archive of the log replicas. An earlier archive may still be
/// readable, but it lacks later configuration and slots, and its fence stops no primary.
pub async fn confirm_archive(context: &NodeContext) -> Result<()> {
    let start_time = Instant::now();
    loop {
        refresh_archive(context).await?;
        let id = context.store.get_archive().await?.get_id();
        let Some(expected_id) = find_log_archive_id(context).await?.filter(|other| *other != id)
        else {
            return Ok(());
        };
        if start_time.elapsed() >= AGREEMENT_TIMEOUT {
            refuse!(
                "the node uses the archive {id}, but the log replicas use {expected_id}: correct \
                 [archive] in the node's cluster configuration"
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Like [`confirm_archive`], but uses the archive only if the node is known to have opened another
/// than the log replicas. The first upload confirms one that is unreachable now.
pub async fn confirm_opened_archive(context: &NodeContext) -> Result<()> {
    match (context.store.find_archive_id(), find_log_archive_id(context).await?) {
        (Some(id), Some(expected_id)) if id != expected_id => confirm_archive(context).await,
        _ => Ok(()),
    }
}

async fn refresh_archive(context: &NodeContext) -> Result<()> {
    let NodeContext { store, archive_watcher: watcher, .. } = context;
    let (config, current_id) = (watcher.config.borrow().clone(), store.find_archive_id());
    let adopt_archive = |archive: Archive, config| {
        // A concurrent call may have adopted a later one.
        if store.find_archive_id() == current_id {
            tracing::info!(id = %archive.get_id(), "opened the archive again");
            store.replace_archive(archive);
            watcher.config.send_replace(config);
        }
    };
    if let Some(Ok(ClusterConfig { archive, .. })) =
        watcher.config_path.as_deref().map(|path| run_unrestricted(|| ClusterConfig::load(path)))
        && archive != config.archive
        && let new_config = (ClusterConfig { archive, ..config.clone() })
        && let Ok(archive) = Archive::open(&new_config).await
        && find_log_archive_id(context).await? == Some(archive.get_id())
    {
        adopt_archive(archive, new_config);
    } else if store.get_archive().await?.check_identity().await.is_err() {
        // The URL may hold a branch that was deleted and created again, which is another cluster.
        let archive = Archive::open(&config).await?;
        if find_log_archive_id(context).await? == Some(archive.get_id()) {
            adopt_archive(archive, config);
        }
    }
    Ok(())
}

/// Returns the id of the archive that a log replica has verified.
async fn find_log_archive_id(context: &NodeContext) -> Result<Option<Uuid>> {
    let status = context.client.call_leader(&GetReplicaStatus {}).await?;
    Ok(status.archive.and_then(|archive| archive.archive_id))
}
