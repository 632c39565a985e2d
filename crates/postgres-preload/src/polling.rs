//! Limits the polling of the agent and of backends.
//!
//! Polling saves a wake-up, but only on an otherwise idle core. On a busy one, a thread that yields
//! waits for a whole time slice, whereas one that sleeps runs as soon as its message arrives.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// A smaller machine needs every core for queries.
const CORES_PER_POLLING_THREAD: usize = 8;
/// A longer yield means that another thread needs the core.
const MAX_YIELD_TIME: Duration = Duration::from_micros(200);
/// Long yields take at most one part in this many of the time.
const BACKOFF_FACTOR: u32 = 30;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Returns how many threads of one kind may poll. A child process inherits the first result.
pub fn count_polling_threads() -> usize {
    static CORE_COUNT: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(0, usize::from));
    *CORE_COUNT / CORES_PER_POLLING_THREAD
}

/// Yields the core. If another thread needed it, returns for how long not to poll.
pub fn yield_core() -> Option<Duration> {
    let start_time = Instant::now();
    std::thread::yield_now();
    let yield_time = start_time.elapsed();
    (yield_time > MAX_YIELD_TIME).then(|| MAX_BACKOFF.min(yield_time * BACKOFF_FACTOR))
}
