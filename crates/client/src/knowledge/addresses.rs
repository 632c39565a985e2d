//! The current address of each log replica.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use surgepage_config::file_access::run_restricted;
use surgepage_config::{ClusterConfig, PUBLIC_MODE, write_text};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::discovery::MovedReplica;
use tokio::sync::watch;

use crate::Client;

/// The addresses of `cluster.toml`, each replaced by the newest one that any node has reported.
pub(crate) struct AddressTable {
    entries: Mutex<Vec<Entry>>,
    current_addresses: BTreeMap<ReplicaId, watch::Sender<String>>,
    /// Whether [`Client::ignore_replica_moves`] has been called.
    should_ignore_moves: AtomicBool,
    /// Where the table is stored. The lock orders the writes.
    path: Option<Mutex<PathBuf>>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    #[serde(flatten)]
    replica: MovedReplica,
    /// The address in `cluster.toml`. An edit of it discards the stored entry.
    configured_address: String,
    /// The page servers' addresses in `cluster.toml`. A copy of a cluster may run a replica at a
    /// retired address, but has other page servers. So an edit of them all discards the entry too.
    #[serde(default)]
    server_addresses: BTreeSet<String>,
}

impl AddressTable {
    pub fn new(config: &ClusterConfig, path: Option<PathBuf>) -> Self {
        let mut stored_entries = path.as_deref().map(read_entries).unwrap_or_default();
        let servers = config.page_servers.iter().filter(|_| path.is_some());
        let server_addresses = BTreeSet::from_iter(servers.map(|server| server.address.clone()));
        stored_entries.retain(|Entry { server_addresses: stored, .. }| {
            stored.is_empty() || !stored.is_disjoint(&server_addresses)
        });
        let entries = config.log_replicas.iter().map(|replica| {
            let (id, address) = (replica.id, &replica.address);
            let stored_entry = stored_entries.iter().find(|entry| {
                entry.replica.id == id
                    && [&entry.configured_address, &entry.replica.address].contains(&address)
            });
            let replica = stored_entry.map_or_else(
                || MovedReplica { id, address: address.clone(), version: 0 },
                |entry| entry.replica.clone(),
            );
            Entry {
                replica,
                configured_address: address.clone(),
                server_addresses: server_addresses.clone(),
            }
        });
        let entries: Vec<Entry> = entries.collect();
        let current_addresses = (entries.iter())
            .map(|entry| (entry.replica.id, watch::Sender::new(entry.replica.address.clone())))
            .collect();
        let is_file_outdated =
            entries.iter().any(|Entry { replica, configured_address, .. }| {
                stored_entries.iter().any(|stored| {
                    stored.replica == *replica
                        && (stored.configured_address != *configured_address
                            || stored.server_addresses != server_addresses)
                })
            });
        let table = Self {
            entries: entries.into(),
            current_addresses,
            should_ignore_moves: AtomicBool::new(false),
            path: path.map(Mutex::new),
        };
        // Otherwise a return to the previous address would not count as an edit.
        if is_file_outdated && let Err(error) = table.store_entries() {
            tracing::warn!(%error, "cannot store the addresses of the log replicas");
        }
        table
    }

    pub fn watch_address(&self, id: ReplicaId) -> Option<watch::Receiver<String>> {
        self.current_addresses.get(&id).map(watch::Sender::subscribe)
    }

    pub fn list_moved_replicas(&self) -> Vec<MovedReplica> {
        let entries = self.lock_entries();
        let replicas = entries.iter().map(|entry| &entry.replica);
        replicas.filter(|replica| replica.version > 0).cloned().collect()
    }

    /// Adopts the newer ones of `replicas`, and stores them in the background.
    pub fn merge_replicas(self: &Arc<Self>, replicas: &[MovedReplica]) {
        if !self.should_ignore_moves.load(Relaxed)
            && self.update_entries(replicas)
            && self.path.is_some()
        {
            let table = self.clone();
            tokio::task::spawn_blocking(move || {
                if let Err(error) = table.store_entries() {
                    tracing::warn!(%error, "cannot store the addresses of the log replicas");
                }
            });
        }
    }

    /// Returns whether an entry has changed.
    fn update_entries(&self, replicas: &[MovedReplica]) -> bool {
        let mut has_changed = false;
        for Entry { replica: known, .. } in self.lock_entries().iter_mut() {
            let Some(newer) =
                replicas.iter().find(|other| other.id == known.id && other.version > known.version)
            else {
                continue;
            };
            if newer.address != known.address {
                tracing::debug!(replica = %newer.id, newer.address, "a log replica has moved");
                self.current_addresses[&newer.id].send_replace(newer.address.clone());
            }
            (*known, has_changed) = (newer.clone(), true);
        }
        has_changed
    }

    fn store_entries(&self) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let path = path.lock().expect("no holder panics");
        let text = serde_json::to_string_pretty(&*self.lock_entries())?;
        run_restricted(|| write_text(&path, &text, PUBLIC_MODE))
    }

    fn lock_entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.entries.lock().expect("no holder panics")
    }
}

impl Client {
    /// Keeps this client at the configured addresses of the replicas. Call it before any request.
    pub fn ignore_replica_moves(&self) {
        self.shared.log_service.knowledge.addresses.should_ignore_moves.store(true, Relaxed);
    }

    /// Adopts the newer ones of `replicas`, and stores them before it returns.
    pub async fn store_moved_replicas(&self, replicas: &[MovedReplica]) -> io::Result<()> {
        let table = self.shared.log_service.knowledge.addresses.clone();
        table.update_entries(replicas);
        tokio::task::spawn_blocking(move || table.store_entries()).await?
    }
}

/// Returns no entries for a damaged file, because other nodes report them again.
fn read_entries(path: &Path) -> Vec<Entry> {
    let result = std::fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    result.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(?path, %error, "ignoring the stored addresses of the log replicas");
        }
        Vec::new()
    })
}

#[cfg(test)]
mod tests {
    use surgepage_config::LogReplicaConfig;

    use super::*;

    #[tokio::test]
    async fn stored_address_is_kept_until_the_configuration_names_a_third_one() {
        let (directory, id) = (tempfile::tempdir().unwrap(), ReplicaId(0));
        let open_table = |address: &str| {
            let replica = LogReplicaConfig { address: address.to_owned(), ..Default::default() };
            let config = ClusterConfig { log_replicas: vec![replica], ..Default::default() };
            Arc::new(AddressTable::new(&config, Some(directory.path().join("addresses"))))
        };
        let table = open_table("old:1");
        table.update_entries(&[MovedReplica { id, address: "new:1".to_owned(), version: 2 }]);
        table.store_entries().unwrap();
        table.merge_replicas(&[MovedReplica { id, address: "older:1".to_owned(), version: 1 }]);
        assert_eq!(*table.watch_address(id).unwrap().borrow(), "new:1");
        for (configured, expected) in [("old:1", "new:1"), ("new:1", "new:1"), ("b:1", "b:1")] {
            assert_eq!(*open_table(configured).watch_address(id).unwrap().borrow(), expected);
        }
    }
}
