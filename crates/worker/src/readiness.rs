//! Whether a worker answers reads. One that cannot answer quickly refuses at once, so that
//! clients use the other copy. Only [`Readiness::Diverged`] is needed for right answers.

use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_store::Store;

/// How long a worker may spend on long chains before it serves. Hot pages never stop adding some.
const CHAIN_REPLAY_TIMEOUT: Duration = Duration::from_secs(1);

/// Without a records frame for this long, a worker stops waiting to catch up and serves what it has.
const LOG_OUTAGE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Readiness {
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

impl Readiness {
    /// Returns why reads are refused at `now`, if they are.
    #[inline]
    pub fn find_refusal_reason(
        self,
        last_frame_time: Instant,
        now: Instant,
    ) -> Option<&'static str> {
        match self {
            Self::Serving => None,
            Self::CatchingUp if now - last_frame_time > LOG_OUTAGE_TIMEOUT => None,
            Self::CatchingUp => Some("is catching up with the log"),
            Self::WarmingUp { .. } => Some("is warming up"),
            Self::Stopping => Some("is stopping"),
            Self::Diverged => Some("holds records that are not part of this log"),
        }
    }

    /// Advances the state after a records frame. Returns whether the worker starts to serve.
    pub fn advance_state(&mut self, store: &Store, saved: Position, now: Instant) -> bool {
        if *self == Self::CatchingUp && store.get_positions().received >= saved {
            *self = Self::WarmingUp { start: now };
        }
        let Self::WarmingUp { start } = *self else { return false };
        if !store.has_urgent_work() || now - start > CHAIN_REPLAY_TIMEOUT {
            *self = Self::Serving;
        }
        *self == Self::Serving
    }
}
