//! The delay before a failed request is sent again.

use std::time::Duration;

/// A delay that doubles with each failure, up to a maximum.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    /// Starts at `min_delay`.
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { delay: min_delay, max_delay }
    }

    /// Returns the delay after one more failure.
    pub fn take_delay(&mut self) -> Duration {
        let next_delay = self.max_delay.min(2 * self.delay);
        std::mem::replace(&mut self.delay, next_delay)
    }
}
