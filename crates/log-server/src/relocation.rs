//! Detects a data directory that has moved together with most others, and so may be a copy.
//!
//! A copy has its original's cluster id and epoch, so the original's page servers accept its reads.
//! Its shard map must therefore name only the page servers of its own `cluster.toml`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_config::ClusterConfig;
use surgepage_log::Replica;
use surgepage_protocol::ReplicaId;

use crate::LogHandle;

const LOCATION_FILE: &str = "location.toml";

/// Earlier releases list the addresses only in this file, and only with an archive.
const ARCHIVE_RECORD_FILE: &str = "archive.toml";

/// Stands for the previous addresses of a relocated directory that an earlier release wrote.
const UNKNOWN_ADDRESS: &str = "unknown";

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Location {
    /// The replicas' configured addresses in the cluster that the shard map describes.
    addresses: Vec<String>,
}

/// Returns whether the replica `id`, and a majority with it, has left the `previous_addresses`.
pub(crate) fn has_majority_moved(
    config: &ClusterConfig,
    id: ReplicaId,
    previous_addresses: &[String],
) -> bool {
    let replicas = &config.log_replicas;
    let moved_replicas =
        replicas.iter().filter(|replica| !previous_addresses.contains(&replica.address));
    let moved_ids = Vec::from_iter(moved_replicas.map(|replica| replica.id));
    !previous_addresses.is_empty()
        && moved_ids.contains(&id)
        && 2 * moved_ids.len() > replicas.len()
}

/// Compares the configuration with the stored location. Call it before the replica's first step,
/// and before the archive's record is updated.
pub(crate) fn check_location(handle: &LogHandle) {
    let (config, directory) = (handle.get_config(), &handle.0.disk.directory);
    let addresses = config.log_replicas.iter().map(|replica| replica.address.clone()).collect();
    let location = Location { addresses };
    handle.0.client.set_own_replica(handle.get_id());
    let is_relocated = match directory.read_metadata::<Location>(LOCATION_FILE) {
        Ok(Some(previous)) if previous == location => return,
        Ok(Some(previous)) => has_majority_moved(config, handle.get_id(), &previous.addresses),
        Ok(None) => {
            let record = directory.read_metadata::<Location>(ARCHIVE_RECORD_FILE);
            let mut previous = record.ok().flatten().unwrap_or_default();
            if previous.addresses.is_empty()
                && handle.inspect_replica(Replica::have_all_page_servers_moved)
            {
                previous.addresses.push(UNKNOWN_ADDRESS.to_owned());
            }
            // That record and the shard map are about to change, and a restart must decide the same.
            store_location(handle, &previous);
            has_majority_moved(config, handle.get_id(), &previous.addresses)
        }
        Err(error) => {
            tracing::warn!(%error, "the shard map must match cluster.toml before it is used");
            true
        }
    };
    if !is_relocated {
        return store_location(handle, &location);
    }
    // No command announces such a move.
    handle.0.client.publish_configured_addresses();
    handle.step_replica(|driver| driver.replica.is_relocated = true);
    let handle = handle.clone();
    tokio::spawn(async move {
        while !handle.inspect_replica(Replica::is_relocation_complete) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        handle.step_replica(|driver| driver.replica.is_relocated = false);
        handle.clone().run_blocking(move |_| store_location(&handle, &location)).await;
    });
}

/// A failure is only logged, because a full disk must not prevent a start.
fn store_location(handle: &LogHandle, location: &Location) {
    if !location.addresses.is_empty()
        && let Err(error) = handle.0.disk.directory.write_metadata(LOCATION_FILE, location)
    {
        tracing::error!(%error, "cannot write {LOCATION_FILE}");
    }
}
