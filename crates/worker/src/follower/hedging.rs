//! Decides when a worker also subscribes at its standby source (journal/standby-source.md).
//!
//! A commit needs only the faster follower, so a reader can know a position that a worker's primary
//! source lacks.

use std::time::{Duration, Instant};

const MIN_DELAY: Duration = Duration::from_millis(1);

/// Hedges that deliver nothing, as for reads past the end of the log, raise the delay to this.
const MAX_DELAY: Duration = Duration::from_millis(64);

/// How long a hedge lasts if the standby delivers nothing first.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(15);

/// A long hedge that delivers nothing means a congested link, which a second stream only loads.
/// The next one waits this many times longer, up to [`MAX_PAUSE`].
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// How long a hedge may take to bring the worker up to the leader.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);

pub(super) struct HedgePolicy {
    /// How long a read waits for its position before a hedge starts.
    delay: Duration,
    /// When the last hedge started, or when its pause ends. Waiting before that does not count.
    last_change_time: Instant,
    /// Whether the standby has advanced the received position during the current hedge.
    has_delivered: bool,
}

impl HedgePolicy {
    pub fn new(now: Instant) -> Self {
        Self { delay: MIN_DELAY, last_change_time: now, has_delivered: false }
    }

    /// Returns when a read that has waited since `wait_start` starts a hedge.
    pub fn get_start_time(&self, wait_start: Instant) -> Instant {
        wait_start.max(self.last_change_time) + self.delay
    }

    pub fn can_start_hedge(&self, now: Instant) -> bool {
        now - self.last_change_time >= self.delay
    }

    pub fn record_hedge_start(&mut self, now: Instant) {
        (self.last_change_time, self.has_delivered) = (now, false);
    }

    pub fn can_end_hedge(&self, now: Instant) -> bool {
        self.has_delivered || now - self.last_change_time >= DELIVERY_TIMEOUT
    }

    pub fn is_hedge_overdue(&self, now: Instant) -> bool {
        now - self.last_change_time >= CATCH_UP_TIMEOUT
    }

    pub fn record_overdue_hedge(&mut self, now: Instant) {
        self.last_change_time = now + MAX_PAUSE;
    }

    pub fn record_delivery(&mut self) {
        self.has_delivered = true;
    }

    pub fn record_hedge_end(&mut self, now: Instant) {
        let excess_duration = (now - self.last_change_time).saturating_sub(MAX_DELAY);
        self.last_change_time = now;
        if self.has_delivered {
            self.delay = MIN_DELAY;
        } else {
            self.delay = MAX_DELAY.min(self.delay * 5 / 4);
            self.last_change_time += MAX_PAUSE.min(PAUSE_FACTOR * excess_duration);
        }
    }
}
