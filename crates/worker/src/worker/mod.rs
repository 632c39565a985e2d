//! The public interface of a worker, which passes each input to the part that has the job.

mod status;
mod transfers;
mod turn;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_config::ClusterConfig;
use surgepage_controller::replay::PolicyError;
use surgepage_format::{PageId, Position, RecordFormat};
use surgepage_protocol::control::ControlCall;
use surgepage_protocol::control::page_server::PageList;
use surgepage_protocol::frame::Frame;
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::shard::ShardId;
use surgepage_protocol::{ReplicaId, ServiceError, WorkerId};
use surgepage_store::Store;

use self::transfers::CapacityMonitor;
use self::turn::Schedule;
use crate::assignment::{AssignedShards, Assignment};
use crate::commits::{CommitPacer, CommitTicket};
use crate::disk_space::DiskSpaceMonitor;
use crate::follower::{IndexingLimits, LogEvent, LogFollower, SourceClass};
use crate::history_limit::HistoryLimiter;
use crate::host::{Host, ReplySink};
use crate::hot_pages::ReadSampler;
use crate::log_state::LogState;
use crate::output::{CallError, CallId, CallReply, Outbox, Output, SnapshotPace, SourceId};
use crate::progress::ProgressReporter;
use crate::readiness::Readiness;
use crate::reads::{ClientId, ReadQueue, list_pages};
use crate::replay::ReplayDriver;
use crate::scrub::Scrubber;
use crate::state::SharedState;
use crate::store_io::StoreIo;
use crate::transfer::{CorruptStore, PageRepairer, ShardLoader, StaleStore, VersionCopier};

/// What does not change while a worker runs.
pub struct WorkerSettings {
    /// The worker's id.
    pub id: WorkerId,
    /// The cluster's configuration.
    pub config: Arc<ClusterConfig>,
    /// The cluster's record format.
    pub format: Arc<dyn RecordFormat>,
    /// The directory that problems name.
    pub data_directory: PathBuf,
    /// How many workers share that directory's disk.
    pub worker_count: u16,
    /// The replies that all connections together may have unsent.
    pub reply_bytes: usize,
    /// Normally [`crate::INDEX_STEP_BYTES`]. Tests shrink it to split more frames.
    pub index_step_bytes: usize,
    /// The seed of the worker's random choices.
    pub seed: u64,
}

/// What a worker's process has found on its disk.
pub struct OpenedStore {
    /// The store.
    pub store: Store,
    /// The result of [`crate::recover_lineage`] for it.
    pub lineage: Lineage,
    /// Why it is an empty one that replaces a corrupt store, if it is.
    pub rebuild_reason: Option<String>,
    /// The directory to which this or an earlier process has moved a corrupt store, if it exists.
    pub corrupt_store_path: Option<PathBuf>,
}

/// One store with everything that feeds and queries it. See the crate's documentation.
pub struct Worker<H> {
    state: SharedState,
    io: StoreIo<H>,
    follower: LogFollower,
    reads: ReadQueue,
    read_sampler: ReadSampler,
    replay: ReplayDriver,
    loader: ShardLoader,
    repairer: PageRepairer,
    version_copier: VersionCopier,
    stale_store: Option<StaleStore>,
    corrupt_store: Option<CorruptStore>,
    capacity: CapacityMonitor,
    scrubber: Scrubber,
    history_limiter: HistoryLimiter,
    reporter: ProgressReporter,
    schedule: Schedule,
    data_directory: PathBuf,
    final_commit: Option<CommitTicket>,
}

/// Start, output and shutdown.
impl<H: Host> Worker<H> {
    /// Creates a worker that has no shard map and no connection yet.
    pub fn new(
        settings: WorkerSettings,
        opened: OpenedStore,
        host: H,
    ) -> Result<Self, PolicyError> {
        let (now, mut random) = (host.read_clock(), fastrand::Rng::with_seed(settings.seed));
        let (OpenedStore { store, lineage, rebuild_reason, corrupt_store_path }, config) =
            (opened, settings.config);
        let mut assignment = Assignment::default();
        assignment.rebuild_reason = rebuild_reason;
        assignment.record_durable_shards(&store);
        // A shard becomes ready only after a subscription.
        let lineage = (assignment.get_ready_count() > 0).then_some(lineage);
        let mut state = SharedState {
            id: settings.id,
            log: LogState::new(store.get_positions().received, lineage, now),
            store,
            assignment,
            readiness: Readiness::CatchingUp,
            expects_peer_versions: false,
            peer_mismatches: Default::default(),
            commits: CommitPacer::new(config.max_apply_lag.as_u64(), now),
            disk_space: DiskSpaceMonitor::new(settings.worker_count, now),
            outbox: Outbox::default(),
            config: config.clone(),
        };
        let mut worker = Self {
            io: StoreIo::new(host, settings.id.index, now),
            follower: LogFollower::new(settings.index_step_bytes, now),
            reads: ReadQueue::new(settings.format, settings.reply_bytes, now),
            read_sampler: ReadSampler::new(now),
            replay: ReplayDriver::new(&config, now)?,
            scrubber: Scrubber::new(config.shard_count, &mut random, now),
            loader: ShardLoader::new(&mut state, random, now),
            repairer: PageRepairer::new(now),
            version_copier: VersionCopier::default(),
            stale_store: None,
            corrupt_store: corrupt_store_path.map(|path| CorruptStore::new(path, now)),
            capacity: CapacityMonitor::new(now),
            reporter: ProgressReporter::new(now),
            history_limiter: HistoryLimiter::default(),
            schedule: Schedule::new(now),
            data_directory: settings.data_directory,
            final_commit: None,
            state,
        };
        worker.run_periodic_work(now);
        Ok(worker)
    }

    /// Returns the host, for example to wait for its disk.
    pub fn get_host_mut(&mut self) -> &mut H {
        &mut self.io.host
    }

    /// Takes the next effect.
    #[inline]
    pub fn poll_output(&mut self) -> Option<Output> {
        self.state.outbox.pop_output()
    }

    /// Takes the result of the call `id`.
    pub fn handle_call_result(
        &mut self,
        now: Instant,
        id: CallId,
        result: Result<CallReply, CallError>,
    ) {
        self.state.outbox.finish_call(id, result);
        self.reporter.apply_result(&mut self.state, now);
    }

    /// Requests a commit of every change so far.
    pub fn request_commit(&mut self) -> CommitTicket {
        self.state.commits.request_commit()
    }

    /// Returns whether the commit of `ticket` is durable.
    pub fn has_committed(&self, ticket: CommitTicket) -> bool {
        self.state.commits.has_finished(ticket)
    }

    /// Refuses new reads, so that clients use the other copy, and starts a last commit.
    pub fn start_shutdown(&mut self) {
        self.state.readiness = Readiness::Stopping;
        self.final_commit = Some(self.state.commits.request_commit());
    }

    /// Returns whether that commit has finished, and every accepted request has its reply sent.
    pub fn has_shut_down(&self) -> bool {
        self.final_commit.is_some_and(|ticket| self.state.commits.has_finished(ticket))
            && self.reads.clients.is_drained()
    }
}

/// The log and the shard map.
impl<H: Host> Worker<H> {
    /// Takes the worker's part of a newer shard map.
    pub fn handle_shard_map(&mut self, shards: AssignedShards) {
        self.state.assignment.set_shards(shards);
        self.loader.handle_new_map(&mut self.state);
    }

    /// Takes the state of a log replica. A replica counts as unreachable before the first call.
    pub fn handle_replica_class(&mut self, replica: ReplicaId, class: SourceClass) {
        self.follower.set_replica_class(replica, class);
    }

    /// Returns whether the caller should receive another message from a log source. The worker
    /// keeps the messages that it gets regardless, so this is what bounds their memory.
    #[inline]
    pub fn can_accept_log_message(&self) -> bool {
        self.follower.can_accept_message()
    }

    /// Takes an event of `source`. Records are indexed during the call, for at most one quantum.
    pub fn handle_log_event(&mut self, source: SourceId, event: LogEvent) {
        let fetch_limit = self.replay.get_fetch_limit(&self.state.store);
        let limits = IndexingLimits { host: &self.io.host, fetch_limit };
        self.follower.handle_event(source, event, &mut self.state, limits);
    }
}

/// Clients.
impl<H: Host> Worker<H> {
    /// Registers a connection whose replies go to `sink`.
    pub fn handle_connect(&mut self, now: Instant, sink: Box<dyn ReplySink>) -> ClientId {
        let client = self.reads.clients.add_client(sink);
        self.reads.activity.record_connection(now, client);
        client
    }

    /// Forgets `client` and its requests.
    pub fn handle_disconnect(&mut self, client: ClientId) {
        self.reads.clients.remove_client(client);
    }

    /// Takes the notification that [`ReplySink::request_drain_notification`] asked for.
    pub fn handle_drain(&mut self, client: ClientId) {
        self.reads.clients.handle_drain(client);
    }

    /// Takes a request of `client`. Returns a control call that the caller must answer, because its
    /// method is not a worker's.
    #[inline]
    pub fn handle_request(
        &mut self,
        now: Instant,
        client: ClientId,
        frame: &Frame,
    ) -> Option<Box<ControlCall>> {
        self.read_sampler.add_request(now, frame);
        self.reads.accept_frame(&self.state, client, frame, now).unwrap_or_else(|error| {
            self.refuse_request(client, frame.request_id, &error);
            None
        })
    }

    /// Answers the request `request_id` of `client` with `error`, and counts the refusal.
    pub fn refuse_request(&mut self, client: ClientId, request_id: u64, error: &ServiceError) {
        self.reads.refuse_request(client, request_id, error);
    }

    /// Returns whether the requests and replies of `client` are within their limits. If not, the
    /// caller stops reading its socket until [`Self::has_short_queue`], and until at most
    /// [`Self::get_max_reply_bytes`] are unsent.
    pub fn can_accept_request(&self, client: ClientId) -> bool {
        self.reads.clients.can_accept_request(client)
    }

    /// Returns whether the queue of `client` is at most half full.
    pub fn has_short_queue(&self, client: ClientId) -> bool {
        self.reads.clients.has_short_queue(client)
    }

    /// Returns whether a new request of `client` would wait for a turn of every client with a
    /// backlog. The caller should leave it in the socket, where later ones join it.
    pub fn is_waiting_for_round(&self, client: ClientId) -> bool {
        self.reads.clients.is_waiting_for_round(client)
    }

    /// Returns how many established clients with a new request wait for their turn.
    pub fn count_waiting_clients(&self) -> usize {
        self.reads.clients.count_waiting_clients()
    }

    /// Returns how many control requests of `client` wait for their position.
    pub fn count_waiting_queries(&self, client: ClientId) -> usize {
        self.reads.clients.get_client(client).map_or(0, |state| state.waiting_query_count)
    }

    /// Wakes `waker` once, when the queue of `client` has become shorter or its round has ended.
    pub fn wake_after_turn(&mut self, client: ClientId, waker: std::task::Waker) {
        self.reads.clients.wake_after_turn(client, waker);
    }

    /// Returns the memory of the queued requests of `client`.
    pub fn get_request_bytes(&self, client: ClientId) -> usize {
        self.reads.clients.get_request_bytes(client)
    }

    /// Returns how many bytes of replies each client may have unsent.
    pub fn get_max_reply_bytes(&self) -> usize {
        self.reads.clients.get_max_reply_bytes()
    }

    /// Returns how long the oldest ready request of `client` has waited, if there is one.
    pub fn get_queue_delay(&self, now: Instant, client: ClientId) -> Option<Duration> {
        self.reads.get_queue_delay(client, now)
    }
}

/// Snapshots.
impl<H: Host> Worker<H> {
    /// Returns what decides when a snapshot reads its next pages.
    pub fn get_snapshot_pace(&self) -> SnapshotPace {
        let is_paused_by_override = self.state.log.progress.overrides.are_snapshots_paused;
        SnapshotPace {
            received: self.state.store.get_positions().received,
            can_run: self.replay.allows_snapshot()
                && self.can_install_pages()
                && !is_paused_by_override,
            is_in_burst: self.capacity.admission.is_in_burst(),
            is_paused_by_override,
            pause_per_page: self.replay.compute_snapshot_pause(1),
        }
    }

    /// Returns the received position, and the part from `cursor` of the pages of `shard` there.
    pub fn list_pages(
        &self,
        now: Instant,
        shard: ShardId,
        cursor: u32,
    ) -> Result<(Position, PageList), ServiceError> {
        self.state.check_readiness(now)?;
        let position = self.state.get_received_position();
        Ok((position, list_pages(&self.state, shard, position, cursor)?))
    }

    /// Reads one or more `page_ids` at the received position, at background priority. The next call
    /// must follow this one's [`Output::SnapshotPages`].
    pub fn start_snapshot_read(&mut self, now: Instant, page_ids: &[PageId]) {
        let state = &mut self.state;
        match state.check_readiness(now) {
            Ok(()) => self.reads.internal.start_snapshot_read(
                &mut state.store,
                &mut state.outbox,
                page_ids,
            ),
            Err(error) => state.outbox.push_output(Output::SnapshotPages(Err(error))),
        }
    }
}
