//! When a transaction tries again after a conflict (journal/design/client/transactions.md).

use std::time::Duration;

use surgepage_protocol::condition::{Conflict, ConflictCause};

/// After this many conflicts, an attempt asks for a reservation in case of another.
const CONFLICTS_BEFORE_RESERVATION: u32 = 2;

/// A reservation lasts for twice the duration of an attempt, and this.
const RESERVATION_MARGIN: Duration = Duration::from_millis(20);

/// The limits on a delay: in attempts' durations, and in time.
const MAX_DELAY_FACTOR: u32 = 32;
const MAX_DELAY: Duration = Duration::from_secs(1);

/// A transaction fails after this many consecutive refusals that no other writer explains. It then
/// takes longer than the leader's table of changes reaches back.
const MAX_UNEXPLAINED_CONFLICTS: u32 = 16;

/// What follows a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// An attempt at the position of the conflict.
    AtOnce,
    /// An attempt at the end of the saved log, after this delay.
    After(Duration),
    /// The transaction fails.
    Never,
}

/// The conflicts of one transaction.
#[derive(Default)]
pub struct RetryPolicy {
    conflict_count: u32,
    unexplained_count: u32,
    last_duration: Duration,
    /// Unlike the last, it is rarely prolonged by a failover.
    min_duration: Option<Duration>,
}

impl RetryPolicy {
    /// Returns how many attempts have been refused.
    pub fn get_conflict_count(&self) -> u32 {
        self.conflict_count
    }

    /// Returns the `reservation_time` for an attempt that has taken `elapsed` before its commit.
    pub fn get_reservation_time(&self, elapsed: Duration) -> Duration {
        match self.conflict_count >= CONFLICTS_BEFORE_RESERVATION {
            true => 2 * elapsed.max(self.last_duration) + RESERVATION_MARGIN,
            false => Duration::ZERO,
        }
    }

    /// Takes the `conflict` of an attempt that took `duration`. `random` is in 0..1.
    pub fn handle_conflict(
        &mut self,
        conflict: &Conflict,
        duration: Duration,
        random: f64,
    ) -> Retry {
        let is_explained =
            matches!(conflict.cause, ConflictCause::Changed | ConflictCause::Reserved);
        self.unexplained_count = if is_explained { 0 } else { self.unexplained_count + 1 };
        (self.conflict_count, self.last_duration) = (self.conflict_count + 1, duration);
        let min_duration = self.min_duration.map_or(duration, |min| min.min(duration));
        self.min_duration = Some(min_duration);
        if self.unexplained_count >= MAX_UNEXPLAINED_CONFLICTS {
            Retry::Never
        } else if conflict.cause == ConflictCause::ForeignPosition {
            Retry::After(Duration::ZERO)
        } else if conflict.has_reservation || self.conflict_count == 1 {
            Retry::AtOnce
        } else {
            let factor = MAX_DELAY_FACTOR.min(2u32.saturating_pow(self.conflict_count - 1));
            Retry::After(MAX_DELAY.min(factor * min_duration).mul_f64(random))
        }
    }
}
