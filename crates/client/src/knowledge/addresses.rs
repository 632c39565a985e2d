//! The current address of each log replica.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use surgepage_config::file_access::run_restricted;
use surgepage_config::{ClusterConfig, PUBLIC_MODE, write_text};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::discovery::MovedReplica;
use surgepage_protocol::control::log::{MoveVersions, SetReplicaAddress};
use tokio::sync::watch;

use crate::Client;

/// The addresses of `cluster.toml`, each replaced by the newest one that any node has reported.
pub(crate) struct AddressTable {
    entries: Mutex<Vec<Entry>>,
    current_addresses: BTreeMap<ReplicaId, watch::Sender<String>>,
    /// The highest version that was stored at the start, even if an edit has discarded its entry.
    stored_version: u64,
    /// Whether the stored entries were discarded, because they may lead to a copy's original.
    has_discarded_moves: bool,
    /// The log replica that this process runs, if any.
    own_replica: OnceLock<ReplicaId>,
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
    /// Whether `configured_address` was edited, and no node has listed a move to it since.
    #[serde(default)]
    is_edited: bool,
}

impl AddressTable {
    pub fn new(config: &ClusterConfig, path: Option<PathBuf>) -> Self {
        let mut stored_entries = path.as_deref().map(read_entries).unwrap_or_default();
        let stored_version = stored_entries.iter().map(|entry| entry.replica.version).max();
        let servers = config.page_servers.iter().filter(|_| path.is_some());
        let server_addresses = BTreeSet::from_iter(servers.map(|server| server.address.clone()));
        let has_discarded_moves = !server_addresses.is_empty()
            && stored_entries.iter().any(|Entry { server_addresses: stored, .. }| {
                !stored.is_empty() && stored.is_disjoint(&server_addresses)
            });
        if has_discarded_moves {
            stored_entries.clear();
        }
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
                is_edited: match stored_entry {
                    Some(entry) => entry.is_edited && entry.configured_address == *address,
                    None => stored_entries.iter().any(|entry| entry.replica.id == id),
                },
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
            stored_version: stored_version.unwrap_or(0),
            has_discarded_moves,
            own_replica: OnceLock::new(),
            should_ignore_moves: AtomicBool::new(false),
            path: path.map(Mutex::new),
        };
        // Otherwise a return to the previous address would not count as an edit.
        if is_file_outdated && let Err(error) = table.store_entries() {
            tracing::warn!(%error, "cannot store the addresses of the log replicas");
        }
        table
    }

    /// Like [`Self::merge_replicas`], for the list of a node that may follow another cluster with
    /// this id. A log replica ignores a list that gives it another address than its own.
    pub fn merge_search_result(self: &Arc<Self>, replicas: &[MovedReplica]) {
        let is_foreign = self.lock_entries().iter().any(|entry| {
            self.own_replica.get() == Some(&entry.replica.id)
                && replicas.iter().any(|other| {
                    other.id == entry.replica.id
                        && other.version > entry.replica.version
                        && other.address != entry.configured_address
                })
        });
        if !is_foreign {
            self.merge_replicas(replicas)
        }
    }

    pub fn watch_address(&self, id: ReplicaId) -> Option<watch::Receiver<String>> {
        self.current_addresses.get(&id).map(watch::Sender::subscribe)
    }

    pub fn list_moved_replicas(&self) -> Vec<MovedReplica> {
        let entries = self.lock_entries();
        let replicas = entries.iter().map(|entry| &entry.replica);
        replicas.filter(|replica| replica.version > 0).cloned().collect()
    }

    /// Adopts the newer ones of `replicas`, which another node has listed. A log replica ignores a
    /// majority that has moved at once, because their old processes may still form a majority too.
    pub fn merge_replicas(self: &Arc<Self>, replicas: &[MovedReplica]) {
        if self.should_ignore_moves.load(Relaxed) {
            return;
        }
        let mut replicas = replicas.to_vec();
        if self.own_replica.get().is_some() {
            let ids = self.list_unannounced_moves(&replicas);
            if 2 * ids.len() > self.current_addresses.len() {
                replicas.retain(|replica| !ids.contains(&replica.id));
            }
        }
        self.adopt_replicas(&replicas)
    }

    /// Lists the replicas that `replicas` would move without an operator's command or edit. Each
    /// command has its own version, so a shared one is from [`Client::publish_configured_addresses`].
    fn list_unannounced_moves(&self, replicas: &[MovedReplica]) -> Vec<ReplicaId> {
        let entries = self.lock_entries();
        let moves = replicas.iter().filter(|moved| {
            replicas.iter().any(|other| other.id != moved.id && other.version == moved.version)
                && entries.iter().any(|Entry { replica, configured_address, is_edited, .. }| {
                    replica.id == moved.id
                        && replica.address != moved.address
                        && !(*is_edited && *configured_address == moved.address)
                })
        });
        moves.map(|moved| moved.id).collect()
    }

    /// Adopts the newer ones of `replicas`, and stores them in the background.
    fn adopt_replicas(self: &Arc<Self>, replicas: &[MovedReplica]) {
        if self.update_entries(replicas) && self.path.is_some() {
            let table = self.clone();
            tokio::task::spawn_blocking(move || {
                if let Err(error) = table.store_entries() {
                    tracing::warn!(%error, "cannot store the addresses of the log replicas");
                }
            });
        }
    }

    /// Gives every replica its configured address, with the version that follows `previous_version`.
    fn adopt_configured_addresses(self: &Arc<Self>, previous_version: u64) {
        let replicas = Vec::from_iter(self.lock_entries().iter().map(|entry| MovedReplica {
            id: entry.replica.id,
            address: entry.configured_address.clone(),
            version: previous_version.saturating_add(1),
        }));
        self.adopt_replicas(&replicas)
    }

    /// Returns the versions for a move of the replica `id` that follows every known one.
    pub fn choose_move_versions(&self, id: ReplicaId) -> MoveVersions {
        // The clock orders this move after one that only other nodes know.
        let unix_millis = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let replicas = self.list_moved_replicas();
        let known = replicas.iter().find(|replica| replica.id == id);
        let versions = replicas.iter().map(|replica| replica.version);
        MoveVersions {
            previous: known.map_or(0, |replica| replica.version),
            next: versions.fold(unix_millis, u64::max).saturating_add(1),
        }
    }

    /// Gives the replica `id` a new address, durably.
    pub async fn move_replica(
        self: &Arc<Self>,
        id: ReplicaId,
        address: String,
        version: u64,
    ) -> io::Result<()> {
        self.update_entries(&[MovedReplica { id, address, version }]);
        let table = self.clone();
        tokio::task::spawn_blocking(move || table.store_entries()).await?
    }

    /// Returns whether an entry has changed.
    fn update_entries(&self, replicas: &[MovedReplica]) -> bool {
        let mut has_changed = false;
        for Entry { replica: known, configured_address, is_edited, .. } in
            self.lock_entries().iter_mut()
        {
            let Some(newer) =
                replicas.iter().find(|other| other.id == known.id && other.version > known.version)
            else {
                continue;
            };
            if newer.address != known.address {
                tracing::debug!(replica = %newer.id, newer.address, "a log replica has moved");
                self.current_addresses[&newer.id].send_replace(newer.address.clone());
            }
            *is_edited &= newer.address != *configured_address;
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
    /// Makes the configured addresses supersede the stored moves, which other nodes still list. Call
    /// it only if the configuration is known to be newer than those. All of them get one version, by
    /// which a log replica tells them from announced moves.
    pub fn publish_configured_addresses(&self) {
        let table = &self.shared.log_service.knowledge.addresses;
        if table.stored_version > 0 {
            table.adopt_configured_addresses(table.stored_version)
        }
    }

    /// Like [`Self::publish_configured_addresses`], for moves that other nodes have listed since the
    /// start. It does nothing while the client uses the configured addresses.
    pub fn supersede_learned_moves(&self) {
        let table = &self.shared.log_service.knowledge.addresses;
        let has_other_address = (table.lock_entries().iter())
            .any(|entry| entry.replica.address != entry.configured_address);
        if has_other_address {
            let versions = table.list_moved_replicas().into_iter().map(|replica| replica.version);
            table.adopt_configured_addresses(versions.fold(table.stored_version, u64::max))
        }
    }

    /// Keeps this client at the configured addresses of the replicas. Call it before any request.
    pub fn ignore_replica_moves(&self) {
        self.shared.log_service.knowledge.addresses.should_ignore_moves.store(true, Relaxed);
    }

    /// Returns whether the state directory had moves of replicas from a configuration with none of
    /// this one's page servers. The client does not follow those.
    pub fn has_discarded_moves(&self) -> bool {
        self.shared.log_service.knowledge.addresses.has_discarded_moves
    }

    /// Returns the request that moves `replica` to `address`, after every move that this client knows.
    pub fn build_replica_move(&self, replica: ReplicaId, address: String) -> SetReplicaAddress {
        let table = &self.shared.log_service.knowledge.addresses;
        SetReplicaAddress { replica, address, versions: Some(table.choose_move_versions(replica)) }
    }

    /// Declares that this process is the log replica `id`, at its configured address.
    pub fn set_own_replica(&self, id: ReplicaId) {
        self.shared.log_service.knowledge.addresses.own_replica.get_or_init(|| id);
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
        table.move_replica(id, "new:1".to_owned(), 2).await.unwrap();
        table.merge_replicas(&[MovedReplica { id, address: "older:1".to_owned(), version: 1 }]);
        assert_eq!(*table.watch_address(id).unwrap().borrow(), "new:1");
        for (configured, expected) in [("old:1", "new:1"), ("new:1", "new:1"), ("b:1", "b:1")] {
            assert_eq!(*open_table(configured).watch_address(id).unwrap().borrow(), expected);
        }
    }

    /// Returns the table of the log replica 2, whose configuration has `addresses`.
    fn open_replica_table(directory: &Path, addresses: [&str; 3]) -> Arc<AddressTable> {
        let replicas = list_moves(addresses, [0; 3]).into_iter().map(|moved| LogReplicaConfig {
            id: moved.id,
            address: moved.address,
            ..Default::default()
        });
        let config = ClusterConfig { log_replicas: replicas.collect(), ..Default::default() };
        let table = AddressTable::new(&config, Some(directory.join("addresses")));
        table.own_replica.set(ReplicaId(2)).unwrap();
        Arc::new(table)
    }

    fn list_moves(addresses: [&str; 3], versions: [u64; 3]) -> Vec<MovedReplica> {
        let moves = (0..).map(ReplicaId).zip(addresses).zip(versions);
        moves
            .map(|((id, address), version)| MovedReplica { id, address: address.into(), version })
            .collect()
    }

    #[tokio::test]
    async fn log_replica_follows_a_majority_only_after_commands_or_an_edit() {
        let (first, second, third) = (["a", "b", "c"], ["d", "e", "c"], ["f", "g", "c"]);
        let directory = tempfile::tempdir().unwrap();
        let merge_moves = |table: &Arc<AddressTable>, addresses, versions| {
            table.merge_replicas(&list_moves(addresses, versions));
            Vec::from_iter(table.current_addresses.values().map(|sender| sender.borrow().clone()))
        };
        let table = open_replica_table(directory.path(), first);
        assert_eq!(merge_moves(&table, second, [1, 2, 0]), second);
        for published in [first, third] {
            assert_eq!(merge_moves(&table, published, [3; 3]), second);
        }
        table.store_entries().unwrap();

        // After the edit, another node still lists the earlier moves.
        let table = open_replica_table(directory.path(), third);
        assert_eq!(merge_moves(&table, second, [1, 2, 0]), second);
        assert_eq!(merge_moves(&table, third, [3; 3]), third);
    }

    #[test]
    fn edit_outlasts_a_restart_until_its_addresses_are_published() {
        let (earlier, edited, later) = (["d", "e", "c"], ["f", "g", "c"], ["h", "i", "c"]);
        let directory = tempfile::tempdir().unwrap();
        // The drop of each runtime waits for the table's writes.
        let restart_and_merge = |configured, listed, versions| {
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            let _guard = runtime.enter();
            let table = open_replica_table(directory.path(), configured);
            table.merge_replicas(&list_moves(listed, versions));
            table.store_entries().unwrap();
            Vec::from_iter(table.current_addresses.values().map(|sender| sender.borrow().clone()))
        };
        assert_eq!(restart_and_merge(earlier, earlier, [1, 2, 0]), earlier);
        assert_eq!(restart_and_merge(edited, earlier, [1, 2, 0]), earlier);
        assert_eq!(restart_and_merge(edited, edited, [3; 3]), edited);
        assert_eq!(restart_and_merge(edited, later, [4, 5, 3]), later);
        assert_eq!(restart_and_merge(edited, edited, [6; 3]), later);
    }
}
