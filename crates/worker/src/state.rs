//! The state that several parts of a worker use.

use std::sync::Arc;
use std::time::Instant;

use surgepage_format::Position;
use surgepage_protocol::config::ClusterConfig;
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::{ServiceError, WorkerId};
use surgepage_store::Store;

use crate::assignment::Assignment;
use crate::commits::CommitPacer;
use crate::disk_space::DiskSpaceMonitor;
use crate::log_state::LogState;
use crate::output::Outbox;
use crate::readiness::Readiness;

pub(crate) struct SharedState {
    pub id: WorkerId,
    pub config: Arc<ClusterConfig>,
    pub store: Store,
    pub assignment: Assignment,
    pub log: LogState,
    pub readiness: Readiness,
    pub commits: CommitPacer,
    pub disk_space: DiskSpaceMonitor,
    pub outbox: Outbox,
}

impl SharedState {
    #[inline]
    pub fn get_received_position(&self) -> Position {
        self.store.get_positions().received
    }

    /// Returns the origin of the received position, unless the store has just skipped there.
    pub fn find_received_origin(&self) -> Option<Origin> {
        let (lineage, received) = (&self.log.lineage, self.get_received_position());
        if !self.log.is_lineage_current || received <= self.config.start_position {
            return None;
        }
        // The log compares only the epoch of a term that it has forgotten.
        lineage.find_origin(received).or(lineage.get_epoch_start())
    }

    pub fn is_serving(&self) -> bool {
        let needs_no_log =
            self.assignment.shards.held.is_empty() && self.readiness != Readiness::Stopping;
        (self.readiness == Readiness::Serving || needs_no_log) && self.assignment.has_serving_shards
    }

    #[inline]
    pub fn check_readiness(&self, now: Instant) -> Result<(), ServiceError> {
        match self.readiness.find_refusal_reason(self.log.last_frame_time, now) {
            Some(reason) => Err(ServiceError::unavailable(format!("{} {reason}", self.id))),
            None => Ok(()),
        }
    }

    /// Refuses a client of a log that the worker has not compared its records with, or that differs
    /// from the worker's log at `position`.
    #[inline]
    pub fn check_epoch(&self, epoch: u64, position: Position) -> Result<(), ServiceError> {
        let reason = if !self.log.lineage.includes_epoch(epoch) {
            format!("{} has not joined log epoch {epoch}", self.id)
        } else if self.log.lineage.has_epoch_ended_before(epoch, position) {
            format!("log epoch {epoch} ended before position {position}")
        } else {
            return Ok(());
        };
        Err(ServiceError::Unavailable { reason })
    }
}
