//! The contents of a page server's data directory: `server.toml` and one store for each worker.

use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use surgepage_config::{ClusterConfig, PageServerConfig};
use surgepage_disk::{DataDirectory, Identity, SpaceReuse};
use surgepage_protocol::shard::ShardMap;

use crate::ServerError;

pub(crate) const FORMAT_VERSION: u32 = 1;
const METADATA_FILE: &str = "server.toml";

/// Holds the newest shard map, for a forced recovery of the log.
pub(crate) const SHARD_MAP_FILE: &str = "shard-map.toml";

/// The contents of [`SHARD_MAP_FILE`].
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredShardMap {
    Json {
        json: String,
    },
    /// The form of version 1, which takes far more time and memory for a large map.
    Tables(ShardMap),
}

pub(crate) fn save_shard_map(directory: &DataDirectory, map: &ShardMap) -> io::Result<()> {
    directory
        .write_metadata(SHARD_MAP_FILE, &StoredShardMap::Json { json: serde_json::to_string(map)? })
}

pub(crate) fn load_shard_map(directory: &DataDirectory) -> Result<Option<ShardMap>, String> {
    match directory.read_metadata(SHARD_MAP_FILE).map_err(|error| error.to_string())? {
        None => Ok(None),
        Some(StoredShardMap::Tables(map)) => Ok(Some(map)),
        Some(StoredShardMap::Json { json }) => {
            serde_json::from_str(&json).map_err(|error| format!("{SHARD_MAP_FILE}: {error}"))
        }
    }
}

/// The contents of `server.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ServerMetadata {
    pub record_format: String,
    pub shard_count: u32,
    pub worker_count: u16,
    /// The newest shard map that the server has followed. An older one, from a log replica that
    /// is behind, would make it drop shards that it has since been given.
    pub shard_map_version: u64,
}

impl ServerMetadata {
    pub fn load(directory: &DataDirectory) -> io::Result<Self> {
        directory.read_metadata(METADATA_FILE)?.ok_or_else(|| {
            let path = directory.get_path().display();
            let message = format!(
                "{path} has no {METADATA_FILE}. Restore it. If other copies or the archive have its \
                 shards, you can instead move the directory aside"
            );
            io::Error::new(io::ErrorKind::NotFound, message)
        })
    }

    pub fn save(&self, directory: &DataDirectory) -> io::Result<()> {
        directory.write_metadata(METADATA_FILE, self)
    }
}

/// Opens or creates the data directory of `server`, and checks the settings that cannot change.
pub(crate) fn open_data_directory(
    config: &ClusterConfig,
    server: &PageServerConfig,
) -> Result<(DataDirectory, ServerMetadata), ServerError> {
    let node = format!("page-server:{}", server.id);
    let identity = Identity { format_version: FORMAT_VERSION, cluster_id: config.cluster_id, node };
    let directory = DataDirectory::open(&server.data_directory, &identity)?;
    directory.check_file_system(SpaceReuse::OverwritesAndHoles)?;
    let expected = ServerMetadata {
        record_format: config.record_format.clone(),
        shard_count: config.shard_count,
        worker_count: server.worker_count,
        shard_map_version: 0,
    };
    if directory.find_data_file()?.is_none() {
        expected.save(&directory)?;
    }
    let mut stored = ServerMetadata::load(&directory)?;
    // Either file may be outdated. An unreadable map is replaced by the next one from the log.
    if let Ok(Some(map)) = load_shard_map(&directory) {
        stored.shard_map_version = stored.shard_map_version.max(map.version);
    }
    for (key, stored, expected) in [
        ("record_format", stored.record_format.clone(), expected.record_format),
        ("shard_count", stored.shard_count.to_string(), expected.shard_count.to_string()),
        ("worker_count", stored.worker_count.to_string(), expected.worker_count.to_string()),
    ] {
        if stored != expected {
            return Err(ServerError::Config(format!(
                "{key} is {expected}, but data directory {} was created with {stored}",
                directory.get_path().display()
            )));
        }
    }
    Ok((directory, stored))
}

/// Returns the directory of a worker's store in its server's `data_directory`.
pub fn get_store_path(data_directory: &Path, worker_index: u16) -> PathBuf {
    data_directory.join(format!("worker-{worker_index}"))
}
