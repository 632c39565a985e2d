//! A worker's subscription to the log: choosing a replica, indexing its frames, and failing over.
//!
//! Every subscription starts at the store's received position, and the store checks each frame's
//! range and shards, so no change of source can skip or repeat a record.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};
use surgepage_protocol::{DecodeError, ReplicaId, ServiceError};
use surgepage_store::IngestError;
use surgepage_transport::{Connection, Endpoint, TransportError, parse_reply};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::lineage::save_lineage;
use super::readiness::Readiness;
use super::{Worker, WorkerCell};
use crate::server::Server;

/// How often the source is checked. Timeouts count checks, so a pause of this process is no timeout.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// An idle source sends a frame every 100 ms.
const MAX_SILENT_CHECKS: u32 = 50;

/// How many checks a source may stay behind a position that the leader has confirmed.
const MAX_LAGGING_CHECKS: u32 = 4;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a failed replica is used only if all have failed. It also keeps sources from flapping.
const FAILURE_PENALTY: Duration = Duration::from_secs(3);

/// How long indexing runs before reads get a turn.
const INDEXING_QUANTUM: Duration = Duration::from_micros(200);

/// How much a worker that is behind indexes before it lets long chains be replayed. Indexing is
/// faster than replay, which holds a whole chain in memory.
const MAX_CATCH_UP_BURST_BYTES: usize = 2 << 20;

#[derive(Debug, thiserror::Error)]
enum SourceError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Ingest(#[from] IngestError),
    #[error("the replica is silent")]
    Silent,
    #[error("the replica is behind the leader")]
    Lagging,
}

struct Failure {
    time: Instant,
    /// Whether the replica no longer has the log after the received position.
    is_trimmed: bool,
}

/// The connection to the replica that feeds the worker.
struct Source {
    replica: ReplicaId,
    connection: Connection,
    /// The `shard_epoch` of the current subscription, which is also its request id.
    shard_epoch: Option<u64>,
    /// The end of the saved log, as far as the replica knows.
    saved: Position,
    /// The position that the replica must reach next.
    target: Position,
    silent_check_count: u32,
    lagging_check_count: u32,
}

struct Subscription {
    cell: Rc<WorkerCell>,
    server: Arc<Server>,
    source: Option<Source>,
    /// The connection to a better source. The current one is used until it is open.
    handshake: JoinSet<(ReplicaId, Result<Connection, SourceError>)>,
    failures: BTreeMap<ReplicaId, Failure>,
    /// The time spent indexing since the task last yielded.
    indexing_time: Duration,
    /// The bytes indexed since the worker was last near the end of the log or had no long chain.
    catch_up_burst_bytes: usize,
}

pub(super) async fn follow_log(cell: Rc<WorkerCell>) {
    let mut subscription = Subscription {
        server: cell.read_state(|worker| worker.server.clone()),
        cell: cell.clone(),
        source: None,
        handshake: JoinSet::new(),
        failures: BTreeMap::new(),
        indexing_time: Duration::ZERO,
        catch_up_burst_bytes: 0,
    };
    let mut checks = interval(CHECK_INTERVAL);
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        cell.wait_until(Worker::can_ingest).await;
        subscription.subscribe_if_needed().await;
        let result = tokio::select! {
            biased;
            frame = read_frame(&mut subscription.source) => subscription.handle_frame(frame).await,
            Some(Ok((replica, result))) = subscription.handshake.join_next() => {
                subscription.finish_handshake(replica, result);
                Ok(())
            }
            _ = checks.tick() => subscription.check_source(),
        };
        if let Err(error) = result
            && let Some(source) = subscription.source.take()
        {
            tracing::info!(replica = %source.replica, %error, "changing the log source");
            subscription.record_failure(source.replica, &error);
            if subscription.failures.len() < subscription.server.config.log_replicas.len() {
                subscription.connect_to_best_source();
            }
        }
        if subscription.catch_up_burst_bytes > MAX_CATCH_UP_BURST_BYTES {
            subscription.catch_up_burst_bytes = 0;
            cell.wait_until(|worker| !worker.store.has_urgent_work()).await;
        }
        if subscription.indexing_time > INDEXING_QUANTUM {
            subscription.indexing_time = Duration::ZERO;
            yield_now().await;
        }
    }
}

async fn read_frame(source: &mut Option<Source>) -> Result<Frame, TransportError> {
    match source {
        Some(source) => source.connection.reader.read_frame().await,
        None => std::future::pending().await,
    }
}

impl Subscription {
    async fn subscribe_if_needed(&mut self) {
        let Some(source) = &mut self.source else { return };
        loop {
            let shard_epoch = self.cell.read_state(|worker| worker.log.shard_epoch);
            if source.shard_epoch == Some(shard_epoch) {
                return;
            }
            let (start, shards) = (self.cell).read_state(|worker| {
                (worker.store.get_positions().received, worker.store.list_shards())
            });
            if shards.0.is_empty() {
                // A store without shards keeps its position, from which the loader may start.
                let has_changed =
                    |worker: &Worker| worker.log.shard_epoch != shard_epoch && worker.can_ingest();
                self.cell.wait_until(has_changed).await;
                continue;
            }
            source.shard_epoch = Some(shard_epoch);
            let origin = self.cell.read_state(Worker::find_received_origin);
            let request = Subscribe { start, shards: Some(shards), origin };
            source.connection.sender.send(|output| request.encode(output, shard_epoch));
        }
    }

    async fn handle_frame(
        &mut self,
        frame: Result<Frame, TransportError>,
    ) -> Result<(), SourceError> {
        let (frame, source) = (frame?, self.source.as_mut().expect("only a source yields frames"));
        source.silent_check_count = 0;
        // Pausing ingest also changes the epoch.
        let is_obsolete = |worker: &Worker| frame.request_id != worker.log.shard_epoch;
        if self.cell.read_state(is_obsolete) {
            return Ok(());
        }
        if frame.kind != FrameKind::Records {
            return self.handle_reply(&frame).await;
        }
        let records = RecordsFrame::decode(&frame.body)?;
        source.saved = records.header.saved;
        self.cell.update_state(|worker| worker.log.saved = worker.log.saved.max(source.saved));
        // With few shards, a frame can span more log than the lag bound.
        let max_span_bytes = self.server.config.max_apply_lag.as_u64().div_ceil(4);
        let mut remainder = Some(records);
        while let Some(records) = remainder {
            let part;
            (part, remainder) = records.split_at(records.header.start + max_span_bytes)?;
            let end = part.header.end;
            self.cell
                .wait_until(|worker| is_obsolete(worker) || worker.has_room_to_ingest(end))
                .await;
            if self.cell.read_state(is_obsolete) {
                return Ok(());
            }
            let start = Instant::now();
            self.cell.update_state(|worker| worker.ingest_frame(part, start))?;
            self.indexing_time += start.elapsed();
        }
        self.catch_up_burst_bytes += records.entries.len();
        let RecordsHeader { start, end, .. } = records.header;
        let unread_log_bytes = self.cell.read_state(|worker| worker.log.saved.bytes_since(end));
        let own_share = records.entries.len() as f64 / end.bytes_since(start).max(1) as f64;
        if unread_log_bytes as f64 * own_share < MAX_CATCH_UP_BURST_BYTES as f64 {
            self.catch_up_burst_bytes = 0;
        }
        Ok(())
    }

    async fn handle_reply(&mut self, frame: &Frame) -> Result<(), SourceError> {
        let worker_index = self.cell.read_state(|worker| worker.id.index);
        let reply = parse_reply(frame);
        if let Err(TransportError::Service(ServiceError::Fenced { reason })) = &reply
            && self.cell.update_state(|worker| {
                std::mem::replace(&mut worker.readiness, Readiness::Diverged)
            }) != Readiness::Diverged
        {
            tracing::error!(
                worker = worker_index,
                reason,
                "refusing all reads; restart this page server on an empty directory"
            );
        }
        save_lineage(&self.cell, reply?).await.map_err(TransportError::Io)?;
        self.cell.update_state(|worker| {
            worker.log.is_lineage_current |= frame.request_id == worker.log.shard_epoch
        });
        Ok(())
    }

    fn check_source(&mut self) -> Result<(), SourceError> {
        self.connect_to_best_source();
        let Some(source) = &mut self.source else { return Ok(()) };
        source.silent_check_count += 1;
        source.lagging_check_count += 1;
        if source.saved >= source.target {
            source.target = self.cell.read_state(|worker| worker.log.saved);
            source.lagging_check_count = 0;
        }
        // When other replicas have failed too, the cause may not be this one.
        let max_lagging_checks = MAX_LAGGING_CHECKS << (2 * self.failures.len());
        if source.silent_check_count > MAX_SILENT_CHECKS {
            Err(SourceError::Silent)
        } else if source.lagging_check_count > max_lagging_checks {
            Err(SourceError::Lagging)
        } else {
            Ok(())
        }
    }

    fn connect_to_best_source(&mut self) {
        self.failures.retain(|_, failure| failure.time.elapsed() < FAILURE_PENALTY);
        let replicas = &self.server.config.log_replicas;
        let ids = replicas.iter().map(|replica| replica.id);
        let candidates: Vec<_> = ids.filter(|id| !self.failures.contains_key(id)).collect();
        let current = self.source.as_ref().map(|source| source.replica);
        let oldest_failure = self.failures.iter().min_by_key(|(_, failure)| failure.time);
        let best = (self.server.cluster.replica_health.lock().expect("no holder panics"))
            .choose_source(self.server.own_config.id, &candidates)
            .or(current)
            .or(oldest_failure.map(|(id, _)| *id));
        if best != current
            && self.handshake.is_empty()
            && let Some(replica) = replicas.iter().find(|replica| Some(replica.id) == best).cloned()
        {
            let connector = self.server.connector.clone();
            self.handshake.spawn_local(async move {
                let handshake =
                    connector.connect(&replica.address, Endpoint::LogReplica(replica.id));
                let result =
                    timeout(CONNECT_TIMEOUT, handshake).await.map_err(|_| SourceError::Silent);
                (replica.id, result.and_then(|result| Ok(result?)))
            });
        }
    }

    fn finish_handshake(&mut self, replica: ReplicaId, result: Result<Connection, SourceError>) {
        match result {
            Ok(connection) => {
                tracing::debug!(%replica, "connected to a log source");
                self.source = Some(Source {
                    replica,
                    connection,
                    shard_epoch: None,
                    saved: Position(0),
                    target: Position(0),
                    silent_check_count: 0,
                    lagging_check_count: 0,
                });
            }
            Err(error) => {
                tracing::debug!(%replica, %error, "cannot connect to a log replica");
                self.record_failure(replica, &error);
            }
        }
    }

    fn record_failure(&mut self, replica: ReplicaId, error: &SourceError) {
        let is_trimmed = matches!(
            error,
            SourceError::Transport(TransportError::Service(ServiceError::TooOld { .. }))
        );
        self.failures.insert(replica, Failure { time: Instant::now(), is_trimmed });
        let replica_count = self.server.config.log_replicas.len();
        let trimmed_count = self.failures.values().filter(|failure| failure.is_trimmed).count();
        if self.failures.len() == replica_count && trimmed_count > replica_count / 2 {
            self.failures.clear();
            self.cell.update_state(Worker::discard_stale_shards);
        }
    }
}

impl Worker {
    fn can_ingest(&self) -> bool {
        !self.log.is_paused && self.store.can_ingest()
    }

    fn ingest_frame(&mut self, mut frame: RecordsFrame, now: Instant) -> Result<(), IngestError> {
        self.reads.advance_horizon(frame.header.horizon);
        frame.header.horizon = frame.header.horizon.min(self.log.max_horizon);
        self.store.ingest(&frame)?;
        self.log.last_frame_time = now;
        let version = frame.header.shard_map_version;
        self.server
            .cluster
            .announce_map_version(version, version > self.assignment.shards.map_version);
        self.update_readiness(now);
        Ok(())
    }

    /// Empties a store that can never catch up, so that the loader fills it again.
    fn discard_stale_shards(&mut self) {
        let received = self.store.get_positions().received;
        tracing::warn!(worker = self.id.index, %received, "the log is trimmed past the store, which will be rebuilt");
        self.store.drop_shards(self.store.list_shards().0);
        self.assignment.record_durable_shards(&self.store);
        self.log.shard_epoch += 1;
        if self.readiness != Readiness::Stopping {
            self.readiness = Readiness::CatchingUp;
        }
    }
}
