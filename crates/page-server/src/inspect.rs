//! Derives a stopped page server's positions from its files.

use std::path::Path;
use std::sync::Arc;

use serde::Serialize;
use surgepage_disk::DataDirectory;
use surgepage_format::{Position, RecordFormat};
use surgepage_protocol::{ServerId, WorkerId};
use surgepage_store::{ShardState, Store, StoreConfig, StoreOwner};

use crate::ServerError;
use crate::layout::{FORMAT_VERSION, ServerMetadata, get_store_path};
use crate::store_files::read_store;

/// What a page server's files hold.
#[derive(Clone, Debug, Serialize)]
pub struct ServerInspection {
    /// The cluster's id.
    pub cluster_id: String,
    /// The node, such as `page-server:0`.
    pub node: String,
    /// The lowest `checkpointed` of the workers that hold shards.
    pub checkpointed: Position,
    /// The lowest `applied` of those workers.
    pub applied: Position,
    /// Each worker's store, in index order.
    pub workers: Vec<WorkerInspection>,
}

/// What one worker's store holds.
#[derive(Clone, Debug, Serialize)]
pub struct WorkerInspection {
    /// The position from which it resumes.
    pub checkpointed: Position,
    /// Every record up to here is in a durable page image. It is derived from the pending records.
    pub applied: Position,
    /// The oldest position that it retains.
    pub oldest_readable: Position,
    /// How many shards it can answer for.
    pub ready_shard_count: usize,
    /// How many live pages it stores.
    pub stored_page_count: u64,
    /// The memory of its page index.
    pub index_bytes: u64,
}

/// Reads the data directory `path` without changing it. The server must not be running.
/// `create_format` maps the name of the directory's record format to its implementation.
pub fn inspect_server(
    path: &Path,
    create_format: impl FnOnce(&str) -> Result<Arc<dyn RecordFormat>, String>,
) -> Result<ServerInspection, ServerError> {
    let directory = DataDirectory::open_existing(path)?;
    let identity = directory.read_identity()?;
    let server = identity.node.strip_prefix("page-server:").and_then(|id| id.parse().ok());
    let Some(server) = server.filter(|_| identity.format_version == FORMAT_VERSION) else {
        return Err(ServerError::Config(format!(
            "{} holds {} in format version {}; expected a page server in version {FORMAT_VERSION}",
            path.display(),
            identity.node,
            identity.format_version
        )));
    };
    let metadata = ServerMetadata::load(&directory)?;
    let format = create_format(&metadata.record_format).map_err(ServerError::Config)?;
    let config = StoreConfig::new(metadata.shard_count, Position(0), 0);
    let mut workers = Vec::new();
    for worker_index in 0..metadata.worker_count {
        let path = get_store_path(directory.get_path(), worker_index);
        let worker = WorkerId { server: ServerId(server), index: worker_index };
        let owner = StoreOwner { cluster_id: identity.cluster_id, worker };
        let store = read_store(&path, StoreConfig { owner, ..config }, format.clone())
            .map_err(|error| ServerError::Open { path, error })?;
        workers.push(inspect_store(store));
    }
    let used_workers = || workers.iter().filter(|worker| worker.ready_shard_count > 0);
    Ok(ServerInspection {
        cluster_id: identity.cluster_id.to_string(),
        node: identity.node,
        checkpointed: used_workers().map(|worker| worker.checkpointed).min().unwrap_or_default(),
        applied: used_workers().map(|worker| worker.applied).min().unwrap_or_default(),
        workers,
    })
}

fn inspect_store(store: Store) -> WorkerInspection {
    let (positions, usage) = (store.get_positions(), store.get_usage());
    let states = store.list_shards().0.into_iter().map(|shard| store.get_shard_state(shard));
    WorkerInspection {
        ready_shard_count: states.filter(|state| matches!(state, ShardState::Ready { .. })).count(),
        checkpointed: positions.checkpointed,
        applied: store.get_replayed_position(),
        oldest_readable: positions.horizon,
        stored_page_count: usage.stored_page_count,
        index_bytes: usage.index_bytes,
    }
}
