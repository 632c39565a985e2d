//! The contents of a page server's data directory: `server.toml` and one store for each worker.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use surgepage_disk::{AlignedBuffer, DataDirectory, DiskFile, Identity, Operation, sync_directory};
use surgepage_format::RecordFormat;
use surgepage_protocol::config::{ClusterConfig, PageServerConfig};
use surgepage_protocol::shard::ShardMap;
use surgepage_store::{MANIFEST_FILE_BYTES, OpenError, Store, StoreConfig, StoreFile};

use crate::ServerError;

pub(crate) const FORMAT_VERSION: u32 = 1;
const METADATA_FILE: &str = "server.toml";

/// Holds the newest shard map, for a forced recovery of the log.
pub(crate) const SHARD_MAP_FILE: &str = "shard-map.toml";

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
                "{path} has no {METADATA_FILE}. Restore it, or start on an empty directory"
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
    if let Ok(Some(map)) = directory.read_metadata::<ShardMap>(SHARD_MAP_FILE) {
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

/// The open files of one store.
pub(crate) struct StoreFiles(Vec<DiskFile>);

impl StoreFiles {
    pub fn open(path: &Path, open_file: fn(&Path) -> io::Result<DiskFile>) -> io::Result<Self> {
        let files = StoreFile::ALL.iter().map(|file| open_file(&path.join(file.get_name())));
        Ok(Self(files.collect::<io::Result<_>>()?))
    }

    pub fn get_file(&self, file: StoreFile) -> &DiskFile {
        &self.0[file as usize]
    }

    /// Recovers the store's last commit. It blocks.
    pub fn read_store(
        &self,
        config: StoreConfig,
        format: Arc<dyn RecordFormat>,
    ) -> Result<Store, OpenError> {
        let store = Store::open(config, format, |file, offset, buffer| {
            self.get_file(file).run_operation(Operation::Read, offset, buffer)
        })?;
        for file in StoreFile::ALL {
            let (name, min_bytes) = (file.get_name(), store.compute_min_file_bytes(file));
            let byte_count = self.get_file(file).get_length()?;
            if byte_count < min_bytes {
                return Err(OpenError::Corrupt(format!(
                    "the file {name} has {byte_count} bytes, but the last commit needs {min_bytes}"
                )));
            }
        }
        Ok(store)
    }

    /// Writes the first manifest of `store` if it has none, before any other file gets data.
    fn initialize_manifest(&self, store: &Store) -> Result<(), OpenError> {
        let manifest_file = self.get_file(StoreFile::Manifest);
        let mut buffer = AlignedBuffer::new(MANIFEST_FILE_BYTES);
        manifest_file.run_operation(Operation::Read, 0, &mut buffer)?;
        if buffer.iter().any(|byte| *byte != 0) {
            return Ok(());
        }
        for file in StoreFile::ALL {
            if file != StoreFile::Manifest && self.get_file(file).get_length()? > 0 {
                return Err(OpenError::Corrupt("the file manifest is missing or empty".to_owned()));
            }
        }
        let (offset, bytes) = store.encode_manifest();
        buffer.truncate(bytes.len());
        buffer.copy_from_slice(&bytes);
        Ok(manifest_file.run_operation(Operation::DurableWrite, offset, &mut buffer)?)
    }
}

/// Opens or creates the store at `path` for writing. A corrupt one is renamed and replaced by an
/// empty one, which the shard loader then fills. The third value is the reason for that.
pub(crate) fn open_store(
    path: &Path,
    config: StoreConfig,
    format: &Arc<dyn RecordFormat>,
) -> Result<(Store, StoreFiles, Option<String>), OpenError> {
    let open_or_create = |rebuild_reason| {
        fs::create_dir_all(path)?;
        sync_directory(&path.join(".."))?;
        let files = StoreFiles::open(path, DiskFile::open)?;
        files.get_file(StoreFile::Manifest).run_operation(Operation::Sync, 0, &mut [])?;
        let store = files.read_store(config, format.clone())?;
        files.initialize_manifest(&store)?;
        Ok((store, files, rebuild_reason))
    };
    match open_or_create(None) {
        Err(OpenError::Corrupt(reason)) => {
            let corrupt_path = path.with_extension("corrupt");
            tracing::error!(
                reason,
                moved_to = %corrupt_path.display(),
                "the store is corrupt and will be rebuilt; delete its old files afterwards"
            );
            if fs::exists(&corrupt_path)? {
                fs::remove_dir_all(&corrupt_path)?;
            }
            fs::rename(path, corrupt_path)?;
            open_or_create(Some(reason))
        }
        result => result,
    }
}
