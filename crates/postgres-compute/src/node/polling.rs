//! Keeps a runtime polling its sockets, instead of sleeping, while PostgreSQL waits for it.
//!
//! A wake-up costs about as much as a page server's answer. Polling can occupy a core, which a
//! small machine needs for queries.

use std::time::{Duration, Instant};

use surgepage_postgres_preload::polling::Poller;
use tokio::sync::Notify;

/// Returns how many cores each kind of polling may occupy.
pub fn count_polling_cores() -> usize {
    const CORES_PER_POLLER: usize = 8;
    std::thread::available_parallelism().map_or(0, |count| count.get() / CORES_PER_POLLER)
}

/// Polls for `duration` after each signal of `activity`.
pub async fn poll_after_activity(activity: &Notify, duration: Duration) {
    if count_polling_cores() == 0 {
        return;
    }
    let mut poller = Poller::default();
    loop {
        activity.notified().await;
        let deadline = Instant::now() + duration;
        while poller.continue_polling(deadline) {
            tokio::task::yield_now().await;
        }
    }
}
