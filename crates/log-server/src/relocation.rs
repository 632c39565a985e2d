//! Detects a data directory that has moved together with most others, and so may be a copy.
//!
//! A copy has its original's cluster id and epoch, so the original's page servers accept its reads.
//! Its shard map must therefore name only the page servers of its own `cluster.toml`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_config::ClusterConfig;
use surgepage_log::Replica;
use surgepage_protocol::control::discovery::GetLogView;
use surgepage_protocol::control::log::GetShardMap;
use surgepage_protocol::{NodeId, ReplicaId};

use crate::LogHandle;
use crate::archive::call_peer;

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
    /// Whether those are unknown, and the log may be a copy's, because the directory was empty or the
    /// configuration has none of its page servers.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_unconfirmed: bool,
    /// Whether a start has found that the directory has left them with most others.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_relocated: bool,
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
pub(crate) async fn check_location(handle: &LogHandle) {
    let config = handle.get_config();
    let addresses = config.log_replicas.iter().map(|replica| replica.address.clone()).collect();
    let location = Location { addresses, ..Location::default() };
    handle.0.client.set_own_replica(handle.get_id());
    let is_relocated = match read_previous_location(handle) {
        Ok(previous) if previous == location => return,
        Ok(Location { is_unconfirmed: true, .. }) => false,
        Ok(previous) if has_relocated(handle, &previous).await => {
            store_location(handle, &Location { is_relocated: true, ..previous });
            true
        }
        Ok(_) => return store_location(handle, &location),
        Err(error) => {
            tracing::warn!(%error, "the shard map must match cluster.toml before it is used");
            true
        }
    };
    // No command announces such a move. The only replica publishes once it owns its archive, because
    // its owner check would take that address for an announced one.
    if is_relocated && (config.log_replicas.len() > 1 || config.archive.is_none()) {
        handle.0.client.publish_configured_addresses();
    }
    handle.step_replica(|driver| {
        (driver.replica.is_relocated, driver.replica.is_location_unconfirmed) =
            (is_relocated, !is_relocated)
    });
    let handle = handle.clone();
    tokio::spawn(async move {
        while !(handle.inspect_replica(Replica::is_relocation_complete)
            || !is_relocated && is_map_confirmed_by_peer(&handle).await)
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        handle.step_replica(|driver| {
            (driver.replica.is_relocated, driver.replica.is_location_unconfirmed) = (false, false)
        });
        handle.clone().run_blocking(move |_| store_location(&handle, &location)).await;
    });
}

/// Confirms the location of a leader whose current shard map has only the configured addresses. Call
/// it before a change of the servers, which the poll of [`check_location`] may not precede.
pub(crate) fn confirm_location(handle: &LogHandle) {
    handle.step_replica(|driver| {
        driver.replica.is_location_unconfirmed &= driver.replica.find_relocation_problem().is_some()
    });
}

/// Returns whether the replica has left `previous` with most others, and unknown to its peers.
async fn has_relocated(handle: &LogHandle, previous: &Location) -> bool {
    let (config, id, client) = (handle.get_config(), handle.get_id(), &handle.0.client);
    let address =
        config.find_node(NodeId::LogReplica(id)).expect("the replica is configured").address;
    if previous.addresses.is_empty() || previous.addresses.iter().any(|other| other == address) {
        return false;
    }
    // `previous` lacks the moves since the last start, which a copy may have reversed.
    if previous.is_relocated || client.has_discarded_moves() {
        return true;
    }
    if !has_majority_moved(config, id, &previous.addresses) {
        return false;
    }
    let moved_ids = Vec::from_iter(client.list_moved_replicas().iter().map(|replica| replica.id));
    for (&peer, peer_address) in &handle.0.peer_addresses {
        // A process at another address than the last known one may be a part of the same copy.
        let is_known =
            moved_ids.contains(&peer) || previous.addresses.contains(&peer_address.borrow());
        if is_known
            && let Some(view) = call_peer(handle, peer, &GetLogView {}).await
            && view.moved_replicas.iter().any(|moved| moved.id == id && moved.address == address)
        {
            return false;
        }
    }
    true
}

/// Returns the stored location, or else what the directory's other files show.
fn read_previous_location(handle: &LogHandle) -> std::io::Result<Location> {
    let directory = &handle.0.disk.directory;
    let mut previous = match directory.read_metadata::<Location>(LOCATION_FILE)? {
        Some(previous) if !previous.is_unconfirmed => return Ok(previous),
        Some(previous) => previous,
        None => directory.read_metadata(ARCHIVE_RECORD_FILE).ok().flatten().unwrap_or_default(),
    };
    if previous.addresses.is_empty() {
        if handle.inspect_replica(Replica::have_all_page_servers_moved) {
            previous =
                Location { addresses: vec![UNKNOWN_ADDRESS.to_owned()], ..Location::default() };
        } else {
            previous.is_unconfirmed |=
                handle.inspect_replica(Replica::are_all_page_servers_unknown);
        }
    }
    // The archive's record and the shard map are about to change, and a restart must decide the same.
    store_location(handle, &previous);
    Ok(previous)
}

/// Returns whether a peer gives out the shard map that this replica withholds, or an earlier one.
async fn is_map_confirmed_by_peer(handle: &LogHandle) -> bool {
    let withheld_version = handle.inspect_replica(|replica| {
        let version = replica.get_log().get_state().get_shard_map().get_id().version;
        replica.find_relocation_problem().map(|_| version)
    });
    let Some(version) = withheld_version else { return false };
    for &peer in handle.0.peer_addresses.keys() {
        if call_peer(handle, peer, &GetShardMap {}).await.is_some_and(|map| map.version <= version)
        {
            return true;
        }
    }
    false
}

/// A failure is only logged, because a full disk must not prevent a start.
fn store_location(handle: &LogHandle, location: &Location) {
    if *location != Location::default()
        && let Err(error) = handle.0.disk.directory.write_metadata(LOCATION_FILE, location)
    {
        tracing::error!(%error, "cannot write {LOCATION_FILE}");
    }
}
