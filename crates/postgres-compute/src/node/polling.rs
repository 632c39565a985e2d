//! Keeps a runtime polling its sockets, instead of sleeping, while PostgreSQL waits for it.

use std::time::{Duration, Instant};

use surgepage_postgres_preload::polling::{count_polling_threads, yield_core};
use tokio::sync::Notify;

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
            if let Some(backoff) = yield_core() {
                tokio::time::sleep(backoff).await;
            }
        }
    }
}
