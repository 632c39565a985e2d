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

/// How many checks a source may stay behind a position that another replica has confirmed.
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
    #[error("the replica is behind the leader")]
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

pub(super) struct Source {
    pub replica: ReplicaId,
    connection: Connection,
    request_count: u64,
    pub subscription: Option<Subscription>,
    /// The end of the saved log, as far as the replica knows.
    pub saved: Position,
    /// The position that the replica must reach next.
    target: Position,
    silent_check_count: u32,
    lagging_check_count: u32,
}

impl Source {
    pub fn new(replica: ReplicaId, connection: Connection) -> Self {
        Self {
            replica,
            connection,
            request_count: 0,
            subscription: None,
            saved: Position(0),
            target: Position(0),
            silent_check_count: 0,
            lagging_check_count: 0,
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

    /// Counts one check, and fails if the replica has been silent or behind `saved` for too many.
    pub fn check_progress(
        &mut self,
        saved: Position,
        failed_replica_count: usize,
    ) -> Result<(), SourceError> {
        self.silent_check_count += 1;
        self.lagging_check_count += 1;
        if self.saved >= self.target {
            (self.target, self.lagging_check_count) = (saved, 0);
        }
        // When other replicas have failed too, the cause may not be this one.
        let max_lagging_checks = MAX_LAGGING_CHECKS << (2 * failed_replica_count);
        if self.silent_check_count > MAX_SILENT_CHECKS {
            Err(SourceError::Silent)
        } else if self.lagging_check_count > max_lagging_checks {
            Err(SourceError::Lagging)
        } else {
            Ok(())
        }
    }
}
