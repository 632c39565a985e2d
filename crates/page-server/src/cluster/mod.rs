//! What a page server knows about the rest of the cluster. The main thread keeps it current.

mod identity;
mod log_replicas;
mod map_epoch;
mod multiplexer;
mod shard_map;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

pub(crate) use identity::INCARNATION;
pub(crate) use log_replicas::watch_log_replicas;
pub(crate) use multiplexer::{prepare_multiplexer, serve_relay};
pub(crate) use shard_map::follow_shard_map;
use surgepage_protocol::shard::ShardMap;
use tokio::sync::{Notify, watch};

#[derive(Default)]
pub(crate) struct ClusterView {
    /// The map that the workers follow. It has version 0 until the first one arrives.
    pub shard_map: watch::Sender<Arc<ShardMap>>,
    /// The highest version that a records frame has named since the last check, or 0.
    announced_map_version: AtomicU64,
    map_is_stale: Notify,
    /// Whether the map's address for this server's id leads elsewhere.
    is_superseded: AtomicBool,
    /// Whether the workers load no shards, because the cluster is an attached branch.
    pub is_loading_deferred: AtomicBool,
}
