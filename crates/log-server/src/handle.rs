//! The shared handle through which every task of the process reaches the replica and its log.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};

use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_format::{Position, RecordFormat};
use surgepage_log::entry::Entry;
use surgepage_log::storage::{LogStorage, ReadError, ReadStart, StorageWrite};
use surgepage_log::{EntryRead, Replica, Reply, Request};
use surgepage_protocol::control::archive::PlacementStatus;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::control::problem::ProblemSet;
use surgepage_protocol::{NodeId, ReplicaId, ServiceError};
use surgepage_transport::Connector;
use tokio::sync::{Notify, Semaphore, oneshot, watch};

use crate::archive::ArchiveLink;
use crate::disk::FileDisk;
use crate::driver::{Driver, Responder};
use crate::repair::repair_entry;
use crate::shard_maps::ShardMapCache;

/// The size of one read from the entries in memory.
const CACHE_READ_BYTES: usize = 1 << 20;

/// How many reads of old segments run at once. More would delay the syncs of the live tail.
const MAX_CONCURRENT_READS: usize = 2;

/// A running log replica. It can be used from any thread or runtime.
#[derive(Clone)]
pub struct LogHandle(pub(crate) Arc<LogNode>);

pub(crate) struct LogNode {
    id: ReplicaId,
    config: Arc<ClusterConfig>,
    pub format: Arc<dyn RecordFormat>,
    pub disk: Arc<FileDisk>,
    pub storage: Arc<LogStorage>,
    pub connector: Connector,
    /// It learns and stores the addresses of the replicas.
    pub client: Client,
    pub peer_addresses: BTreeMap<ReplicaId, watch::Receiver<String>>,
    /// Why each node that should answer at its address does not.
    pub unreachable_nodes: Mutex<BTreeMap<NodeId, String>>,
    runtime: tokio::runtime::Handle,
    driver: Mutex<Driver>,
    saved_position: watch::Sender<Position>,
    pub timer_wakeup: Notify,
    pub maintenance_wakeup: Notify,
    /// Held during the maintenance methods of `storage`.
    pub maintenance_lock: Mutex<()>,
    read_permits: Semaphore,
    pub gauges: Gauges,
    pub disk_problems: ProblemSet,
    pub archive: ArchiveLink,
    pub shard_maps: ShardMapCache,
    pub placement_status: watch::Sender<Option<PlacementStatus>>,
}

/// The status fields that background tasks maintain.
#[derive(Default)]
pub(crate) struct Gauges {
    pub capacity_bytes: AtomicU64,
    pub subscriber_count: AtomicU64,
    pub damage_count: AtomicU64,
    pub repair_count: AtomicU64,
}

impl LogHandle {
    pub(crate) fn new(
        config: Arc<ClusterConfig>,
        format: Arc<dyn RecordFormat>,
        disk: Arc<FileDisk>,
        storage: Arc<LogStorage>,
        replica: Replica,
        write_sender: mpsc::Sender<StorageWrite>,
    ) -> io::Result<Self> {
        let ReplicaStatus { id, saved, .. } = replica.get_status();
        let peers = config.log_replicas.iter().filter(|peer| peer.id != id);
        let node = config.find_node(NodeId::LogReplica(id)).map_err(io::Error::other)?;
        let client = Client::with_state_directory(&config, node.data_directory)?;
        Ok(Self(Arc::new(LogNode {
            id,
            connector: Connector::new(&config)?,
            peer_addresses: peers
                .filter_map(|peer| Some((peer.id, client.watch_replica_address(peer.id)?)))
                .collect(),
            client,
            unreachable_nodes: Mutex::default(),
            config,
            format,
            disk,
            storage,
            runtime: tokio::runtime::Handle::current(),
            driver: Mutex::new(Driver::new(replica, write_sender)),
            saved_position: watch::Sender::new(saved),
            timer_wakeup: Notify::new(),
            maintenance_wakeup: Notify::new(),
            maintenance_lock: Mutex::new(()),
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            gauges: Gauges::default(),
            disk_problems: ProblemSet::default(),
            archive: ArchiveLink::new(),
            shard_maps: ShardMapCache::default(),
            placement_status: watch::Sender::default(),
        })))
    }

    /// Returns the replica's id.
    pub fn get_id(&self) -> ReplicaId {
        self.0.id
    }

    /// Returns the cluster's configuration.
    pub fn get_config(&self) -> &ClusterConfig {
        &self.0.config
    }

    /// Calls `inspect` with the replica locked, so it must be short.
    pub fn inspect_replica<T>(&self, inspect: impl FnOnce(&Replica) -> T) -> T {
        inspect(&self.lock_driver().replica)
    }

    /// Returns the replica's status.
    pub fn get_status(&self) -> ReplicaStatus {
        let LogNode { storage, gauges, .. } = &*self.0;
        let disk_used_bytes = storage.get_used_bytes();
        let mut status = self.inspect_replica(Replica::get_status);
        status.problems.extend(self.0.disk_problems.list_problems());
        status.problems.extend(self.find_address_problem());
        ReplicaStatus {
            trimmed: storage.get_log_start().position,
            disk_used_bytes,
            disk_free_bytes: gauges.capacity_bytes.load(Relaxed).saturating_sub(disk_used_bytes),
            subscriber_count: gauges.subscriber_count.load(Relaxed),
            damage_count: gauges.damage_count.load(Relaxed),
            repair_count: gauges.repair_count.load(Relaxed),
            archive: self.0.config.archive.as_ref().map(|_| self.0.archive.status.borrow().clone()),
            placement: self.0.placement_status.borrow().clone(),
            process: surgepage_disk::get_process_usage(),
            ..status
        }
    }

    /// Returns a receiver of the end of the saved log, as far as this replica holds it.
    pub fn watch_saved_position(&self) -> watch::Receiver<Position> {
        self.0.saved_position.subscribe()
    }

    /// Sets the position up to which the archive holds the log. Trimming never passes it.
    pub fn set_archived(&self, archived: Position) {
        self.lock_driver().replica.set_archived(archived);
    }

    /// Makes a request of this replica, which refuses unless it is the leader.
    pub async fn submit_request(&self, request: Request) -> Reply {
        let (sender, receiver) = oneshot::channel();
        self.step_replica(|driver| driver.submit_request(request, Responder::Channel(sender)));
        receiver.await.map_err(ServiceError::unavailable)?
    }

    /// Reads about 1 MiB of committed entries from memory or disk, and repairs damage from another
    /// replica. The result is empty at the end of the saved log.
    pub async fn read_entries(&self, start: ReadStart) -> Result<Vec<Entry>, ReadError> {
        let (cached_entries, last_index) = self.inspect_replica(|replica| {
            let log = replica.get_log();
            (log.read_committed(start, CACHE_READ_BYTES), log.get_stable_index())
        });
        match cached_entries {
            Some(entries) => Ok(entries),
            None => self.read_segments(start, last_index).await,
        }
    }

    pub(crate) async fn read_segments(
        &self,
        start: ReadStart,
        last_index: u64,
    ) -> Result<Vec<Entry>, ReadError> {
        let mut repaired_index = 0;
        loop {
            let permit = self.0.read_permits.acquire().await;
            let result =
                self.run_blocking(move |node| node.storage.read_entries(start, last_index));
            let result = result.await;
            drop(permit);
            match result {
                Err(ReadError::Damaged(damage))
                    if damage.get_index() > repaired_index && repair_entry(self, damage).await =>
                {
                    repaired_index = damage.get_index()
                }
                result => return result,
            }
        }
    }

    /// Runs `work` on a thread that may block.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&LogNode) -> T + Send + 'static,
    ) -> T {
        let node = self.0.clone();
        match self.0.runtime.spawn_blocking(move || work(&node)).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The process is exiting.
            Err(_) => std::future::pending().await,
        }
    }

    /// Gives the replica the inputs of `apply_inputs`, and dispatches its output.
    pub(crate) fn step_replica<T>(&self, apply_inputs: impl FnOnce(&mut Driver) -> T) -> T {
        let mut driver = self.lock_driver();
        driver.advance_time();
        let previous_saved = driver.replica.get_log().get_commit().position;
        let result = apply_inputs(&mut driver);
        let saved = driver.replica.get_log().get_commit().position;
        let output = driver.dispatch_output();
        if saved != previous_saved {
            self.0.saved_position.send_replace(saved);
        }
        self.0.shard_maps.record_map(driver.replica.get_log().get_state().get_shard_map());
        if driver.advance_timer_deadline() {
            self.0.timer_wakeup.notify_one();
        }
        drop(driver);
        output.notifications.iter().for_each(|(sender, frame)| sender.send_now(frame));
        output.reads.into_iter().for_each(|read| self.spawn_entry_read(read));
        result
    }

    fn spawn_entry_read(&self, read: EntryRead) {
        let handle = self.clone();
        self.0.runtime.spawn(async move {
            let result = handle.read_segments(read.start, read.last_index).await;
            handle.step_replica(|driver| driver.replica.handle_entries_read(read, result));
        });
    }

    fn lock_driver(&self) -> MutexGuard<'_, Driver> {
        // A replica that broke an invariant must not keep answering on other threads.
        self.0.driver.lock().unwrap_or_else(|_| std::process::abort())
    }
}
