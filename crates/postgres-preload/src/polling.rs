//! Decides whether a thread that expects a message polls or sleeps.
//!
//! Polling saves a wake-up, but only on an otherwise idle core. On a busy one, a thread that yields
//! waits for a whole time slice, whereas one that sleeps runs as soon as its message arrives.

use std::time::{Duration, Instant};

/// A longer yield means that another thread needs the core.
const MAX_YIELD_TIME: Duration = Duration::from_micros(200);
/// Long yields take at most one part in this many of the time.
const BACKOFF_FACTOR: u32 = 100;
const MAX_BACKOFF: Duration = Duration::from_secs(5);

/// The polling state of one thread.
#[derive(Clone, Copy, Default)]
pub struct Poller {
    backoff_end: Option<Instant>,
}

impl Poller {
    /// Yields the core, and returns whether to poll again before `deadline`.
    pub fn continue_polling(&mut self, deadline: Instant) -> bool {
        let start_time = Instant::now();
        if start_time >= deadline || Some(start_time) < self.backoff_end {
            return false;
        }
        std::thread::yield_now();
        let yield_time = start_time.elapsed();
        if yield_time > MAX_YIELD_TIME {
            self.backoff_end = Some(start_time + MAX_BACKOFF.min(yield_time * BACKOFF_FACTOR));
        }
        true
    }
}
