//! Decides when a worker also subscribes at its standby source (journal/standby-source.md).
//!
//! A commit needs only the faster follower, so a reader can know a position that a worker's primary
//! source lacks.

use std::time::{Duration, Instant};

use surgepage_format::Position;
use tokio::time::sleep_until;

use crate::worker::WorkerCell;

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
    pub fn new() -> Self {
        Self { delay: MIN_DELAY, last_change_time: Instant::now(), has_delivered: false }
    }

    /// Returns once a read has waited for the delay, for a position after `min_position`. The
    /// received position must not change during the call.
    pub async fn wait_for_overdue_read(&self, cell: &WorkerCell, min_position: Option<Position>) {
        let Some(min_position) = min_position else { return std::future::pending().await };
        loop {
            match cell.read_state(|worker| worker.reads.find_wait_start(min_position)) {
                Some(arrival_time) => {
                    let deadline = arrival_time.max(self.last_change_time) + self.delay;
                    return sleep_until(deadline.into()).await;
                }
                None => cell.has_waiting_read.notified().await,
            }
        }
    }

    pub fn can_start_hedge(&self) -> bool {
        self.last_change_time.elapsed() >= self.delay
    }

    pub fn record_hedge_start(&mut self) {
        (self.last_change_time, self.has_delivered) = (Instant::now(), false);
    }

    pub fn can_end_hedge(&self) -> bool {
        self.has_delivered || self.last_change_time.elapsed() >= DELIVERY_TIMEOUT
    }

    pub fn is_hedge_overdue(&self) -> bool {
        self.last_change_time.elapsed() >= CATCH_UP_TIMEOUT
    }

    pub fn record_overdue_hedge(&mut self) {
        self.last_change_time = Instant::now() + MAX_PAUSE;
    }

    pub fn record_delivery(&mut self) {
        self.has_delivered = true;
    }

    pub fn record_hedge_end(&mut self) {
        let excess_duration = self.last_change_time.elapsed().saturating_sub(MAX_DELAY);
        self.last_change_time = Instant::now();
        if self.has_delivered {
            self.delay = MIN_DELAY;
        } else {
            self.delay = MAX_DELAY.min(self.delay * 5 / 4);
            self.last_change_time += MAX_PAUSE.min(PAUSE_FACTOR * excess_duration);
        }
    }
}
