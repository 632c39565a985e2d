//! Keeps a runtime polling its sockets, instead of sleeping, while PostgreSQL waits for it.
//!
//! Polling saves a wake-up, but only on an otherwise idle core. On a busy one, a thread that yields
//! waits for a whole time slice, whereas one that sleeps runs as soon as its message arrives.

use std::time::{Duration, Instant};

use tokio::sync::Notify;

/// A smaller machine needs every core for queries.
const CORES_PER_POLLING_THREAD: usize = 8;
/// A longer yield means that another thread needs the core.
const MAX_YIELD_TIME: Duration = Duration::from_micros(200);
/// Long yields take at most one part in this many of the time.
const BACKOFF_FACTOR: u32 = 30;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Returns how many threads of one kind may poll.
pub fn count_polling_threads() -> usize {
    std::thread::available_parallelism().map_or(0, |count| count.get() / CORES_PER_POLLING_THREAD)
}

/// Polls for `duration` after each signal of `activity`.
pub async fn poll_after_activity(activity: &Notify, duration: Duration) {
    if count_polling_threads() == 0 {
        return;
    }
    loop {
        activity.notified().await;
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            tokio::task::yield_now().await;
            let start_time = Instant::now();
            std::thread::yield_now();
            let yield_time = start_time.elapsed();
            if yield_time > MAX_YIELD_TIME {
                tokio::time::sleep(MAX_BACKOFF.min(yield_time * BACKOFF_FACTOR)).await;
            }
        }
    }
}
