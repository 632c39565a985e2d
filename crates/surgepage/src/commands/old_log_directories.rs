//! Reads the data directories of an archive's previous owner, if they are on this host.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use surgepage_client::Client;
use surgepage_disk::DirectoryError;
use surgepage_log_server::{LogServerError, OfflineLog};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::{DiskTrust, GetReplicaStatus};

/// What the directory of an old replica shows.
pub struct OldLog {
    /// Its log, unless it is now a disk of the claiming log.
    pub offline_log: Option<OfflineLog>,
    pub disk_trust: DiskTrust,
}

/// Returns the log of the old replica `id`, whose directory had `path` and `inode` on this host.
/// Returns `None` if that directory is gone or unreadable, or if an unknown process holds it.
pub async fn find_old_log(
    client: &Client,
    id: ReplicaId,
    path: &Path,
    inode: u64,
) -> Option<OldLog> {
    let mut config = client.get_config().clone();
    let directory = &mut config.log_replicas.iter_mut().find(|own| own.id == id)?.data_directory;
    // A rename stays on its file system, and any other file system reuses inode numbers.
    let device = path.ancestors().find_map(|ancestor| ancestor.metadata().ok())?.dev();
    let is_old_directory = |path: &Path| {
        path.metadata().is_ok_and(|metadata| (metadata.dev(), metadata.ino()) == (device, inode))
    };
    let is_own_directory = is_old_directory(directory);
    if !is_own_directory {
        *directory = is_old_directory(path).then(|| path.to_owned())?;
    }
    match OfflineLog::open(&config, id) {
        Ok(log) => Some(OldLog { disk_trust: log.get_disk_trust(), offline_log: Some(log) }),
        Err(LogServerError::Directory(DirectoryError::Locked { .. })) if is_own_directory => {
            let status = client.call_replica(id, &GetReplicaStatus {}).await.ok()?;
            Some(OldLog { offline_log: None, disk_trust: status.disk_trust })
        }
        Err(_) => None,
    }
}
