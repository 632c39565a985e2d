//! Builds the [`GateRecord`] of a directory from the files of releases 0.1.0 to 0.2.0.

use serde::Deserialize;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_disk::DataDirectory;
use surgepage_log::{GateRecord, Replica, UNKNOWN_ADDRESS};
use surgepage_protocol::NodeId;

use crate::LogServerError;

/// Release 0.1.1 wrote only the second, and only with an archive. Release 0.1.0 wrote neither.
const LOCATION_FILES: [&str; 2] = ["location.toml", "archive.toml"];

/// The moves that were not log state.
const MOVES_FILE: &str = "replica-addresses.json";

/// The fields of both [`LOCATION_FILES`].
#[derive(Default, Deserialize)]
#[serde(default)]
struct LocationFile {
    /// The configured addresses at the last start, in the order of `cluster.toml`.
    addresses: Vec<String>,
    #[serde(alias = "was_relocated")]
    is_relocated: bool,
    conflict: Option<String>,
    /// Whether the directory has served nothing since it was empty.
    is_new: bool,
}

pub(crate) struct LegacyLocation {
    pub record: GateRecord,
    has_addresses: bool,
    has_served: bool,
}

impl LegacyLocation {
    /// Fails during a move or a conflict that only the previous release can resolve.
    pub fn read(directory: &DataDirectory, config: &ClusterConfig) -> Result<Self, LogServerError> {
        let files: [LocationFile; 2] = LOCATION_FILES.map(|name| {
            let result = directory.read_metadata(name);
            result.inspect_err(|error| tracing::warn!(%error)).ok().flatten().unwrap_or_default()
        });
        let cause = files.iter().find_map(|file| {
            let unfinished_move = "most log replicas have moved at once, which is not finished";
            file.conflict.as_deref().or(file.is_relocated.then_some(unfinished_move))
        });
        if let Some(cause) = cause {
            let reason = format!(
                "it cannot be upgraded, because {cause}; run it with release 0.2.0 until it serves, \
                 or, if the other replicas serve the log, move the directory aside"
            );
            return Err(LogServerError::Damaged { path: directory.get_path().to_owned(), reason });
        }
        let mut record = GateRecord::new(config);
        let mut address_lists = files.iter().map(|file| &file.addresses);
        let addresses =
            address_lists.find(|addresses| addresses.len() == config.log_replicas.len());
        for (entry, address) in record.replicas.0.iter_mut().zip(addresses.into_iter().flatten()) {
            // The order of the tables in `cluster.toml` may have changed.
            if addresses.is_some_and(|addresses| !addresses.contains(&entry.address)) {
                entry.address.clone_from(address);
            }
        }
        for moved in
            Client::with_state_directory(config, directory.get_path())?.list_moved_replicas()
        {
            record.replicas.merge_move(&moved);
        }
        Ok(Self { record, has_addresses: addresses.is_some(), has_served: !files[1].is_new })
    }

    /// Describes a directory whose record is lost, and which the archive must accept again.
    pub fn without_files(config: &ClusterConfig, refusal: String) -> Self {
        let record = GateRecord { refusal: Some(refusal), ..GateRecord::new(config) };
        Self { record, has_addresses: false, has_served: true }
    }

    /// Returns the record for the recovered `replica`. Without stored addresses, a `config` that has
    /// no page server of the shard map may be another cluster's, so the replica's address is unknown
    /// until a peer of its log reaches it.
    pub fn build_record(mut self, config: &ClusterConfig, replica: &Replica) -> GateRecord {
        if self.has_served {
            self.record.served_epoch = replica.find_end_epoch();
        }
        if let Some(map) = replica.find_logged_shard_map().filter(|_| !self.has_addresses)
            && let Ok(map) = map.decode_map()
            && !map.servers.iter().any(|server| {
                let node = config.find_node(NodeId::PageServer(server.id));
                node.is_ok_and(|node| node.address == server.address)
            })
        {
            let id = replica.get_status().id;
            let own_entries = self.record.replicas.0.iter_mut().filter(|entry| entry.id == id);
            own_entries.for_each(|entry| UNKNOWN_ADDRESS.clone_into(&mut entry.address));
        }
        self.record
    }
}

/// Removes the files that a stored [`GateRecord`] replaces. One that remains is never read again.
pub(crate) fn remove_files(directory: &DataDirectory) {
    for name in LOCATION_FILES.into_iter().chain([MOVES_FILE]) {
        let _ = std::fs::remove_file(directory.get_path().join(name));
    }
}

#[cfg(test)]
mod tests {
    use surgepage_config::{LogReplicaConfig, PageServerConfig};
    use surgepage_protocol::ReplicaId;

    use super::*;

    /// Returns the addresses that a directory with `files` has under the addresses `a:1` to `c:1`.
    fn read_addresses(files: &[(&str, &str)]) -> Result<Vec<String>, String> {
        let create_replica = |(id, host)| LogReplicaConfig {
            id: ReplicaId(id),
            address: format!("{host}:1"),
            ..Default::default()
        };
        let server =
            PageServerConfig { address: "p:1".into(), worker_count: 1, ..Default::default() };
        let config = ClusterConfig {
            cluster_id: uuid::Uuid::new_v4(),
            log_replicas: (0..).zip(["a", "b", "c"]).map(create_replica).collect(),
            page_servers: vec![server],
            copies: 1,
            no_archive: true,
            allow_plaintext: true,
            ..ClusterConfig::default()
        };
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open_existing(path.path()).unwrap();
        for &(name, text) in files {
            match name {
                MOVES_FILE => std::fs::write(path.path().join(name), text),
                _ => directory.write_metadata(name, &text.parse::<toml::Table>().unwrap()),
            }
            .unwrap();
        }
        let location =
            LegacyLocation::read(&directory, &config).map_err(|error| error.to_string())?;
        Ok(location.record.replicas.0.into_iter().map(|entry| entry.address).collect())
    }

    #[test]
    fn stored_addresses_and_moves_replace_the_configured_ones() {
        assert_eq!(read_addresses(&[]).unwrap(), ["a:1", "b:1", "c:1"]);
        let moves = r#"[{"id": 2, "address": "z:1", "version": 9, "configured_address": "c:1"}]"#;
        for name in LOCATION_FILES {
            let files = [(name, "addresses = ['x:1', 'b:1', 'c:1']"), (MOVES_FILE, moves)];
            assert_eq!(read_addresses(&files).unwrap(), ["x:1", "b:1", "z:1"]);
            let files = [(name, "addresses = ['c:1', 'a:1', 'b:1']")];
            assert_eq!(read_addresses(&files).unwrap(), ["a:1", "b:1", "c:1"]);
        }
    }

    #[test]
    fn upgrade_is_refused_during_a_move_or_a_conflict() {
        for (name, text, expected) in [
            ("location.toml", "is_relocated = true", "have moved at once"),
            ("archive.toml", "was_relocated = true", "have moved at once"),
            ("archive.toml", "conflict = 'another owner'", "another owner"),
        ] {
            let error = read_addresses(&[(name, text)]).unwrap_err();
            assert!(error.contains(expected) && error.contains("release 0.2.0"), "{error}");
        }
    }
}
