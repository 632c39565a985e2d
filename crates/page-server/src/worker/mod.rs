//! A worker: one thread with one store, and the tasks that feed and query it.

mod assignment;
mod commits;
mod connection;
mod control;
mod disk_space;
mod handle;
mod hot_pages;
mod lineage;
mod polling;
mod problems;
mod progress;
mod readiness;
mod replay;
mod scheduler;
mod scrub;
mod store_io;
mod subscription;
mod thread;

use std::sync::Arc;
use std::time::Instant;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::ProgressReply;
use surgepage_protocol::lineage::Lineage;
use surgepage_store::Store;

pub(crate) use self::assignment::{AssignedShards, Assignment};
use self::commits::CommitPacer;
use self::disk_space::DiskSpaceMonitor;
pub(crate) use self::handle::{WorkerCell, WorkerHandle};
use self::readiness::Readiness;
use self::replay::ReplayDriver;
use self::scrub::Scrubber;
pub(crate) use self::store_io::StoreIo;
pub(crate) use self::thread::spawn_worker;
use crate::memory::MemoryGovernor;
use crate::reads::ReadQueue;
use crate::server::Server;

pub(crate) struct Worker {
    pub id: WorkerId,
    pub server: Arc<Server>,
    pub store: Store,
    pub reads: ReadQueue,
    pub assignment: Assignment,
    pub log: LogState,
    io: StoreIo,
    disk_space: DiskSpaceMonitor,
    replay: ReplayDriver,
    commits: CommitPacer,
    readiness: Readiness,
    scrubber: Scrubber,
    memory_governor: MemoryGovernor,
    /// When a client last connected or read.
    last_client_activity: Instant,
}

/// What a worker knows about the log, and how it wants to receive it.
pub(crate) struct LogState {
    /// The highest saved position that any replica has named.
    pub saved: Position,
    pub lineage: Lineage,
    /// Whether `lineage` covers the received position. After a skip, only a new subscription's does.
    pub is_lineage_current: bool,
    /// The leader's latest reply.
    pub progress: ProgressReply,
    pub last_frame_time: Instant,
    /// The log bytes that the standby source delivered before the primary.
    pub standby_bytes: u64,
    /// Increases whenever the store's shards change, which needs a new subscription.
    pub shard_epoch: u64,
    /// The horizon stays at or before this position, so that images from it can be installed.
    pub max_horizon: Position,
    /// Whether the received position must stay where it is.
    pub is_paused: bool,
}

impl Worker {
    /// Returns whether the disk has caught up with background work, so that a transfer adds to
    /// neither the apply lag nor the writes that pause ingest.
    pub fn can_install_pages(&self) -> bool {
        const MAX_BACKGROUND_BACKLOG: usize = 40;
        self.store.can_ingest()
            && !self.disk_space.budget.is_exhausted()
            && self.io.disk.get_background_backlog() < MAX_BACKGROUND_BACKLOG
    }

    pub fn start_shutdown(&mut self) {
        self.readiness = Readiness::Stopping;
    }
}
