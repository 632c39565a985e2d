//! The connection to one log replica, and the subscription on it.

use surgepage_format::Position;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{Subscribe, Unsubscribe};
use surgepage_protocol::frame::Frame;
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::{DecodeError, ReplicaId};
use surgepage_store::IngestError;
use surgepage_transport::{Connection, TransportError};

use crate::worker::Worker;

/// An idle source sends a frame every 100 ms.
const MAX_SILENT_CHECKS: u32 = 50;

/// How many checks a source may stay behind the leader or the standby.
const MAX_LAGGING_CHECKS: u32 = 4;

#[derive(Debug, thiserror::Error)]
pub(super) enum SourceError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Ingest(#[from] IngestError),
    #[error("the replica is silent")]
    Silent,
    #[error("the replica is behind the standby source")]
    Lagging,
}

pub(super) struct Subscription {
    request_id: u64,
    /// The worker's `shard_epoch` at the request. Frames for an earlier one are obsolete.
    pub shard_epoch: u64,
    /// The replica's latest reply.
    pub lineage: Option<Lineage>,
    /// The end of the last frame.
    pub position: Position,
}

/// Counts the checks for which a source has been behind another replica.
#[derive(Default)]
struct LagCounter {
    /// The position that the source must reach next.
    target: Position,
    check_count: u32,
}

impl LagCounter {
    fn count_check(&mut self, own_position: Position, other_position: Position) {
        self.check_count += 1;
        if own_position >= self.target {
            *self = Self { target: other_position, check_count: 0 };
        }
    }
}

pub(super) struct Source {
    pub replica: ReplicaId,
    connection: Connection,
    request_count: u64,
    pub subscription: Option<Subscription>,
    /// The end of the saved log, as far as the replica knows.
    pub saved: Position,
    silent_check_count: u32,
    leader_lag: LagCounter,
    standby_lag: LagCounter,
}

impl Source {
    pub fn new(replica: ReplicaId, connection: Connection) -> Self {
        Self {
            replica,
            connection,
            request_count: 0,
            subscription: None,
            saved: Position(0),
            silent_check_count: 0,
            leader_lag: LagCounter::default(),
            standby_lag: LagCounter::default(),
        }
    }

    /// Subscribes to the shards of `worker` from its received position.
    pub fn start_subscription(&mut self, worker: &Worker) {
        let position = worker.store.get_positions().received;
        let request_id = self.send_request(&Subscribe {
            start: position,
            shards: Some(worker.store.list_shards()),
            origin: worker.find_received_origin(),
        });
        let shard_epoch = worker.log.shard_epoch;
        self.subscription = Some(Subscription { request_id, shard_epoch, lineage: None, position });
    }

    pub fn cancel_subscription(&mut self) {
        if self.subscription.take().is_some() {
            self.send_request(&Unsubscribe {});
        }
    }

    fn send_request(&mut self, request: &impl ControlRequest) -> u64 {
        self.request_count += 1;
        self.connection.sender.send(|output| request.encode(output, self.request_count));
        self.request_count
    }

    pub fn get_lineage(&self) -> Option<&Lineage> {
        self.subscription.as_ref()?.lineage.as_ref()
    }

    /// Returns the end of the subscription's last frame, or 0 without a subscription.
    pub fn get_delivered_position(&self) -> Position {
        self.subscription.as_ref().map_or(Position(0), |own| own.position)
    }

    /// Waits for the next frame of the current subscription. It is cancel-safe.
    pub async fn read_frame(source: &mut Option<Self>) -> Result<Frame, TransportError> {
        let Some(source) = source else { return std::future::pending().await };
        loop {
            let frame = source.connection.reader.read_frame().await?;
            source.silent_check_count = 0;
            if source.subscription.as_ref().is_some_and(|own| own.request_id == frame.request_id) {
                return Ok(frame);
            }
        }
    }

    /// Returns whether the frames of both sources arrive later than the leader's replies. The cause
    /// may be this machine's link, so only a comparison with the standby replaces the source.
    pub fn is_behind_leader(&self) -> bool {
        self.leader_lag.check_count > MAX_LAGGING_CHECKS
    }

    /// Counts one check, and fails if the replica has been silent or behind the standby for too many.
    pub fn check_progress(
        &mut self,
        leader_saved: Position,
        standby_position: Position,
        failed_replica_count: usize,
    ) -> Result<(), SourceError> {
        self.silent_check_count += 1;
        self.leader_lag.count_check(self.saved.max(standby_position), leader_saved);
        // A standby that has since failed cannot take over.
        self.standby_lag.target = self.standby_lag.target.min(standby_position);
        self.standby_lag.count_check(self.get_delivered_position(), standby_position);
        // When other replicas have failed too, the cause may not be this one.
        let max_lagging_checks = MAX_LAGGING_CHECKS << (2 * failed_replica_count);
        if self.silent_check_count > MAX_SILENT_CHECKS {
            Err(SourceError::Silent)
        } else if self.standby_lag.check_count > max_lagging_checks {
            Err(SourceError::Lagging)
        } else {
            Ok(())
        }
    }
}
