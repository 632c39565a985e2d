//! Whether a worker answers reads. One that cannot answer quickly refuses at once, so that
//! clients use the other copy. Only [`Readiness::Diverged`] is needed for right answers.

use std::time::{Duration, Instant};

use surgepage_protocol::ServiceError;

use super::Worker;

/// How long a worker may spend on long chains before it serves. Hot pages never stop adding some.
const CHAIN_REPLAY_TIMEOUT: Duration = Duration::from_secs(1);

/// Without a records frame for this long, a worker stops waiting to catch up and serves what it has.
const LOG_OUTAGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Readiness {
    /// It has not yet reached the end of the saved log.
    CatchingUp,
    /// It shortens long chains.
    WarmingUp {
        start: Instant,
    },
    Serving,
    Stopping,
    /// Its records are from a log that was lost, and whose positions are in use again.
    Diverged,
}

impl Worker {
    pub(super) fn is_serving(&self) -> bool {
        let needs_no_log =
            self.assignment.shards.held.is_empty() && self.readiness != Readiness::Stopping;
        (self.readiness == Readiness::Serving || needs_no_log) && self.assignment.has_serving_shards
    }

    #[inline]
    pub(super) fn check_readiness(&self, now: Instant) -> Result<(), ServiceError> {
        let reason = match self.readiness {
            Readiness::Serving => return Ok(()),
            Readiness::CatchingUp if now - self.log.last_frame_time > LOG_OUTAGE_TIMEOUT => {
                return Ok(());
            }
            Readiness::CatchingUp => "is catching up with the log",
            Readiness::WarmingUp { .. } => "is warming up",
            Readiness::Stopping => "is stopping",
            Readiness::Diverged => "holds records that are not part of this log",
        };
        Err(ServiceError::unavailable(format!("{} {reason}", self.id)))
    }

    /// Advances the state after a records frame.
    pub(super) fn update_readiness(&mut self, now: Instant) {
        let received = self.store.get_positions().received;
        if self.readiness == Readiness::CatchingUp && received >= self.log.saved {
            self.readiness = Readiness::WarmingUp { start: now };
        }
        if let Readiness::WarmingUp { start } = self.readiness
            && (!self.store.has_urgent_work() || now - start > CHAIN_REPLAY_TIMEOUT)
        {
            tracing::info!(worker = self.id.index, %received, "caught up with the log");
            self.readiness = Readiness::Serving;
        }
    }
}
