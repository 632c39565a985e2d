//! The connection to one log replica, and the subscription on it.

use surgepage_format::Position;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::{DecodeError, ReplicaId, ServiceError};
use surgepage_store::IngestError;

use super::partial_frames::PartialFrames;
use crate::output::{LogCommand, Outbox, Output, SourceId, SubscriptionId};
use crate::state::SharedState;

/// An idle source sends a frame every 100 ms.
const MAX_SILENT_CHECKS: u32 = 50;

/// How many checks a source may stay behind the leader or the standby.
const MAX_LAGGING_CHECKS: u32 = 4;

#[derive(Debug, thiserror::Error)]
pub(super) enum SourceError {
    #[error(transparent)]
    Refused(#[from] ServiceError),
    #[error("{0}")]
    Io(String),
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
    pub id: SubscriptionId,
    /// The worker's `subscription_generation` at the request.
    pub generation: u64,
    /// The replica's latest reply.
    pub lineage: Option<Lineage>,
    /// The end of the last frame.
    pub position: Position,
    pub partial_frames: PartialFrames,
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
    pub id: SourceId,
    pub replica: ReplicaId,
    pub subscription: Option<Subscription>,
    /// The end of the saved log, as far as the replica knows.
    pub saved: Position,
    /// The checks for which its subscription has waited for the reply.
    unanswered_check_count: u32,
    /// Their limit, if it has just replaced a source that worked. No hedge can start before that reply.
    pub max_unanswered_checks: Option<u32>,
    silent_check_count: u32,
    leader_lag: LagCounter,
    standby_lag: LagCounter,
}

impl Source {
    pub fn connect(replica: ReplicaId, outbox: &mut Outbox) -> Self {
        let id = SourceId(outbox.allocate_id());
        outbox.push_output(Output::Log(id, LogCommand::Connect(replica)));
        Self {
            id,
            replica,
            subscription: None,
            saved: Position(0),
            unanswered_check_count: 0,
            max_unanswered_checks: None,
            silent_check_count: 0,
            leader_lag: LagCounter::default(),
            standby_lag: LagCounter::default(),
        }
    }

    pub fn disconnect(self, outbox: &mut Outbox) {
        outbox.push_output(Output::Log(self.id, LogCommand::Disconnect));
    }

    /// Subscribes to the store's shards from its received position.
    pub fn start_subscription(&mut self, state: &mut SharedState) {
        let (id, position) =
            (SubscriptionId(state.outbox.allocate_id()), state.get_received_position());
        let request = Subscribe {
            start: position,
            shards: Some(state.store.list_shards()),
            origin: state.find_received_origin(),
            accepts_partial_frames: true,
            page_ids_only: false,
        };
        state.outbox.push_output(Output::Log(self.id, LogCommand::Subscribe(id, request)));
        let generation = state.log.subscription_generation;
        self.unanswered_check_count = 0;
        self.subscription = Some(Subscription {
            id,
            generation,
            lineage: None,
            position,
            partial_frames: PartialFrames::default(),
        });
    }

    pub fn cancel_subscription(&mut self, outbox: &mut Outbox) {
        if self.subscription.take().is_some() {
            outbox.push_output(Output::Log(self.id, LogCommand::Unsubscribe));
        }
    }

    /// Returns the [`Self::max_unanswered_checks`] of a source that replaces this one, if this one has
    /// replied. Every replica may be far away, so the limit includes the time of that reply.
    pub fn compute_reply_limit(&self) -> Option<u32> {
        self.get_lineage().map(|_| self.unanswered_check_count + MAX_LAGGING_CHECKS)
    }

    pub fn record_message(&mut self) {
        self.silent_check_count = 0;
    }

    pub fn get_lineage(&self) -> Option<&Lineage> {
        self.subscription.as_ref()?.lineage.as_ref()
    }

    /// Returns the end of the subscription's last frame, or 0 without a subscription.
    pub fn get_delivered_position(&self) -> Position {
        self.subscription.as_ref().map_or(Position(0), |own| own.position)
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
        match self.get_lineage() {
            Some(_) => self.max_unanswered_checks = None,
            None => self.unanswered_check_count += 1,
        }
        self.leader_lag.count_check(self.saved.max(standby_position), leader_saved);
        // A standby that has since failed cannot take over.
        self.standby_lag.target = self.standby_lag.target.min(standby_position);
        self.standby_lag.count_check(self.get_delivered_position(), standby_position);
        // When other replicas have failed too, the cause may not be this one.
        let max_lagging_checks = MAX_LAGGING_CHECKS << (2 * failed_replica_count);
        if self.silent_check_count > MAX_SILENT_CHECKS {
            Err(SourceError::Silent)
        } else if self.standby_lag.check_count > max_lagging_checks
            || self.max_unanswered_checks.is_some_and(|count| self.unanswered_check_count > count)
        {
            Err(SourceError::Lagging)
        } else {
            Ok(())
        }
    }
}
