//! The shared handle through which every task of the process reaches the replica and its log.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use surgepage_config::ClusterConfig;
use surgepage_format::{Position, RecordFormat};
use surgepage_log::entry::Entry;
use surgepage_log::storage::{
    BLOCK_BYTES, DamagedEntry, LogStorage, ReadError, ReadStart, StorageWrite,
};
use surgepage_log::{CoreStatus, EntryRead, GateRecord, Replica, Reply, Request};
use surgepage_monitoring::NodeProber;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::archive::PlacementStatus;
use surgepage_protocol::control::discovery::GetLogView;
use surgepage_protocol::control::log::{FetchEntry, ReplicaStatus};
use surgepage_protocol::control::problem::{Impact, Problem, ProblemSet, Warning};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::{NodeId, ReplicaId, ServiceError};
use surgepage_transport::{
    Connection, Connector, Endpoint, FrameSender, TransportError, parse_reply,
};
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::time::timeout;

use crate::archive_link::{ArchiveLink, MetadataCopyStatus};
use crate::disk::FileDisk;
use crate::driver::{Driver, Responder};
use crate::placement::FaultStartTimes;
use crate::shard_map_cache::ShardMapCache;

/// The size of one read from the entries in memory.
const CACHE_READ_BYTES: usize = 1 << 20;

/// How many reads of old segments run at once. More would delay the syncs of the live tail.
const MAX_CONCURRENT_READS: usize = 2;

/// A thread spins this long for the replica before it sleeps. A step takes about 10 us, and a
/// wake-up three times as long.
const MAX_SPIN_DURATION: Duration = Duration::from_micros(50);

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) const UNREPAIRED_PROBLEM: &str = "log_entry_damaged";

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
    pub peer_ids: Vec<ReplicaId>,
    /// The last record that the replica has output. Its table has the addresses to dial.
    pub gate_record: watch::Sender<GateRecord>,
    /// Why each node that should answer at its address does not.
    pub unreachable_nodes: Mutex<BTreeMap<NodeId, String>>,
    runtime: tokio::runtime::Handle,
    driver: Mutex<Driver>,
    saved_position: watch::Sender<Position>,
    pub timer_wakeup: Notify,
    reply_wakeup: Notify,
    pub maintenance_wakeup: Notify,
    /// Held during the maintenance methods of `storage`.
    pub maintenance_lock: Mutex<()>,
    read_permits: Semaphore,
    pub gauges: Gauges,
    pub disk_problems: ProblemSet,
    pub prober: NodeProber,
    pub warnings: watch::Sender<Vec<Warning>>,
    pub archive: ArchiveLink,
    pub metadata_copy: watch::Sender<MetadataCopyStatus>,
    pub shard_maps: ShardMapCache,
    pub placement_status: watch::Sender<Option<PlacementStatus>>,
    pub fault_start_times: watch::Sender<FaultStartTimes>,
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
        let CoreStatus { id, saved, .. } = replica.get_status();
        let peers = config.log_replicas.iter().filter(|peer| peer.id != id);
        Ok(Self(Arc::new(LogNode {
            id,
            connector: Connector::new(&config)?,
            peer_ids: peers.map(|peer| peer.id).collect(),
            gate_record: watch::Sender::new(replica.get_gate_record().clone()),
            unreachable_nodes: Mutex::default(),
            prober: NodeProber::start(disk.directory.get_path().to_owned())?,
            config,
            format,
            disk,
            storage,
            runtime: tokio::runtime::Handle::current(),
            driver: Mutex::new(Driver::new(replica, write_sender)),
            saved_position: watch::Sender::new(saved),
            timer_wakeup: Notify::new(),
            reply_wakeup: Notify::new(),
            maintenance_wakeup: Notify::new(),
            maintenance_lock: Mutex::new(()),
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            gauges: Gauges::default(),
            disk_problems: ProblemSet::default(),
            warnings: watch::Sender::default(),
            archive: ArchiveLink::new(),
            metadata_copy: watch::Sender::default(),
            shard_maps: ShardMapCache::default(),
            placement_status: watch::Sender::default(),
            fault_start_times: watch::Sender::default(),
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
        let status = self.get_replica_status();
        let leader_statistics = self.inspect_replica(Replica::get_leader_statistics).map(Box::new);
        let sync_latency = self.lock_driver().sync_latency;
        ReplicaStatus {
            stored_index: Some(self.inspect_replica(|own| own.get_log().get_stable_index())),
            disk_used_bytes,
            disk_free_bytes: gauges.capacity_bytes.load(Relaxed).saturating_sub(disk_used_bytes),
            subscriber_count: gauges.subscriber_count.load(Relaxed),
            damage_count: gauges.damage_count.load(Relaxed),
            repair_count: gauges.repair_count.load(Relaxed),
            archive: self.0.config.archive.as_ref().map(|_| self.0.archive.status.borrow().clone()),
            placement: self.0.placement_status.borrow().clone(),
            process: surgepage_disk::get_process_usage(),
            warnings: self.0.warnings.borrow().clone(),
            sync_latency,
            leader_statistics,
            ..status
        }
    }

    /// Returns the core's status, with every problem of the process.
    pub(crate) fn get_replica_status(&self) -> ReplicaStatus {
        let status = self.inspect_replica(Replica::get_status);
        let mut status = status.into_replica_status(self.0.storage.get_log_start().position);
        status.problems.extend(self.0.disk_problems.list_problems());
        status.problems.extend(self.find_address_problem());
        status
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
                Err(ref error)
                    if let Some(damage) = error.get_repairable_entry()
                        && damage.get_index() > repaired_index
                        && repair_entry(self, damage, error).await =>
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
        if let Some(record) = output.gate_record {
            self.0.gate_record.send_replace(record);
        }
        if saved != previous_saved {
            self.0.saved_position.send_replace(saved);
        }
        self.0.shard_maps.record_map(driver.replica.get_log().get_state().get_shard_map());
        if driver.advance_timer_deadline() {
            self.0.timer_wakeup.notify_one();
        }
        drop(driver);
        if output.has_unflushed_replies {
            self.0.reply_wakeup.notify_one();
        }
        output.notifications.iter().for_each(|(sender, frame)| sender.send_now(frame));
        output.overdue_senders.iter().for_each(FrameSender::flush_frames);
        output.reads.into_iter().for_each(|read| self.spawn_entry_read(read));
        result
    }

    /// Writes the replies of each commit, which would take a fifth of the network thread's time.
    pub(crate) async fn flush_replies(self) {
        loop {
            self.0.reply_wakeup.notified().await;
            let senders = std::mem::take(&mut self.lock_driver().unflushed_senders);
            senders.iter().for_each(FrameSender::flush_frames);
        }
    }

    /// Returns the address of `peer` in `record`, unless that has another address for this replica.
    pub(crate) fn find_peer_address(&self, record: &GateRecord, peer: ReplicaId) -> Option<String> {
        let own_address = self.0.config.find_node(NodeId::LogReplica(self.0.id)).ok()?.address;
        record.replicas.find_entry(self.0.id).filter(|own| own.address == own_address)?;
        Some(record.replicas.find_entry(peer)?.address.clone())
    }

    fn spawn_entry_read(&self, read: EntryRead) {
        let handle = self.clone();
        self.0.runtime.spawn(async move {
            let result = handle.read_segments(read.start, read.last_index).await;
            handle.step_replica(|driver| driver.replica.handle_entries_read(read, result));
        });
    }

    fn lock_driver(&self) -> MutexGuard<'_, Driver> {
        let mut spin_start = None;
        loop {
            if let Ok(driver) = self.0.driver.try_lock() {
                return driver;
            }
            if spin_start.get_or_insert_with(Instant::now).elapsed() > MAX_SPIN_DURATION {
                break;
            }
            (0..8).for_each(|_| std::hint::spin_loop());
        }
        // A replica that broke an invariant must not keep answering on other threads.
        self.0.driver.lock().unwrap_or_else(|_| std::process::abort())
    }
}

pub(crate) async fn connect_to_peer(
    handle: &LogHandle,
    peer: ReplicaId,
) -> Result<Connection, TransportError> {
    let address = handle.find_peer_address(&handle.0.gate_record.borrow(), peer);
    let address = address.ok_or_else(|| io::Error::other("this replica is misplaced"))?;
    let handshake = handle.0.connector.connect(&address, Endpoint::LogReplica(peer));
    timeout(CONNECT_TIMEOUT, handshake).await.map_err(std::io::Error::from)?
}

/// Makes one call on a connection of its own.
pub(crate) async fn query_peer<Request: ControlRequest>(
    handle: &LogHandle,
    peer: ReplicaId,
    request: &Request,
) -> Option<Request::Response> {
    let call = async { connect_to_peer(handle, peer).await?.call(request).await };
    timeout(QUERY_TIMEOUT, call).await.ok()?.ok()
}

/// Fails unless the replica on `connection` is in this replica's epoch. The committed entries of
/// two epochs can differ, although they have the same index, term and position.
async fn check_peer_epoch(
    handle: &LogHandle,
    connection: &mut Connection,
) -> Result<(), TransportError> {
    let peer_epoch = connection.call(&GetLogView {}).await?.epoch;
    let epoch = handle.inspect_replica(Replica::find_end_epoch);
    if peer_epoch != epoch {
        let reason = format!("the peer's log has epoch {peer_epoch}, but this log has {epoch}");
        return Err(ServiceError::unavailable(reason).into());
    }
    Ok(())
}

/// Returns whether the entry was repaired, or turned out to be trimmed elsewhere.
async fn repair_entry(handle: &LogHandle, damage: DamagedEntry, cause: &ReadError) -> bool {
    let index = damage.get_index();
    handle.0.gauges.damage_count.fetch_add(1, Relaxed);
    for &peer in &handle.0.peer_ids {
        match copy_entry(handle, peer, damage).await {
            Ok(()) => {
                handle.0.gauges.repair_count.fetch_add(1, Relaxed);
                handle.0.disk_problems.clear_problem(UNREPAIRED_PROBLEM);
                tracing::warn!(index, %peer, %cause, "repaired a damaged log entry");
                return true;
            }
            Err(error) => {
                tracing::error!(index, %peer, %cause, %error, "cannot repair a damaged log entry")
            }
        }
    }
    let cause = format!("{cause}, and no other replica has supplied a copy");
    handle.0.disk_problems.set_problem(Problem::new(
        UNREPAIRED_PROBLEM,
        Impact::NodeUnavailable,
        cause,
    ));
    false
}

async fn copy_entry(
    handle: &LogHandle,
    peer: ReplicaId,
    damage: DamagedEntry,
) -> Result<(), TransportError> {
    let mut connection = connect_to_peer(handle, peer).await?;
    let epoch_check = timeout(FETCH_TIMEOUT, check_peer_epoch(handle, &mut connection));
    epoch_check.await.map_err(std::io::Error::from)??;
    let mut fetch_entries = async |index| {
        connection.sender.send(|output| FetchEntry { index }.encode(output, 0));
        timeout(FETCH_TIMEOUT, connection.reader.read_frame())
            .await
            .map_err(std::io::Error::from)?
    };
    let mut frame = fetch_entries(damage.get_index()).await?;
    if frame.kind != FrameKind::Replication {
        let peer_start = parse_reply(&frame)?;
        let log_start =
            handle.inspect_replica(|replica| replica.get_log().clamp_to_segments(peer_start));
        if log_start.position > handle.inspect_replica(Replica::get_trim_position) {
            let reason =
                format!("its log starts at {}, past this replica's trim limit", log_start.position);
            return Err(ServiceError::unavailable(reason).into());
        }
        handle.0.storage.advance_log_start(log_start);
        return Ok(());
    }
    let last_index = handle.inspect_replica(|replica| replica.get_log().get_stable_index());
    let mut entries = Vec::new();
    while frame.kind == FrameKind::Replication && !frame.body.is_empty() {
        let entry = Entry::decode(&mut frame.body, 0)?;
        let next_index = entry.end.index + 1;
        entries.push(entry);
        // An unreadable block is rewritten whole, which takes every entry in it.
        if frame.body.is_empty()
            && next_index <= last_index
            && entries[1..].iter().map(Entry::get_byte_count).sum::<usize>() < BLOCK_BYTES
        {
            frame = fetch_entries(next_index).await.unwrap_or(frame);
        }
    }
    entries.retain(|entry| entry.end.index <= last_index);
    // After most disks have returned older, two logs of one epoch can differ.
    let lineage =
        handle.inspect_replica(|replica| replica.get_log().get_state().get_lineage().clone());
    let is_own =
        |entry: &Entry| lineage.allows_entry(entry.start, entry.end.position, entry.end.term);
    entries.truncate(entries.iter().take_while(|entry| is_own(entry)).count());
    let write_entry = handle.run_blocking(move |node| {
        let _guard = node.maintenance_lock.lock();
        node.storage.repair_entries(damage, &entries)
    });
    Ok(write_entry.await?)
}
