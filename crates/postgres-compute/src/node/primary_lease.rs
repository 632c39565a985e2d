//! Confirms for the library that no other primary has opened.
//!
//! A new primary saves WAL, and then waits for the old one's lease. Only the log can confirm: a
//! takeover needs no archive, so that may not know of it.

use std::time::{Duration, Instant};

use surgepage_postgres_preload::message::{FAILURE, PRIMARY_LEASE};
use tokio::sync::Mutex;

use super::NodeContext;

/// How long a backend waits before it checks for a cancellation and asks again.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// In a cluster with `enable_test_features`, this file in the data directory confirms too. Tests
/// use it to look at a primary that cannot reach the log.
const TEST_CONFIRMATION_PATH: &str = "surgepage/confirm-primary";

/// The start of the last successful confirmation, which answers all requests from before it.
#[derive(Default)]
pub struct PrimaryLease(Mutex<Option<Instant>>);

impl PrimaryLease {
    pub async fn handle_request(&self, context: &NodeContext) -> u64 {
        let result = tokio::time::timeout(REQUEST_TIMEOUT, self.confirm_primary(context)).await;
        if result == Ok(true) { 0 } else { FAILURE }
    }

    async fn confirm_primary(&self, context: &NodeContext) -> bool {
        let request_time = Instant::now();
        let mut confirmation_time = self.0.lock().await;
        if *confirmation_time >= Some(request_time) {
            return true;
        }
        let start_time = Instant::now();
        let is_confirmed_for_test = context.client.get_config().enable_test_features
            && context.data_directory.join(TEST_CONFIRMATION_PATH).exists();
        if !is_confirmed_for_test
            && !matches!(context.flusher.confirm_sole_writer(&context.client).await, Ok(true))
        {
            return false;
        }
        *confirmation_time = Some(start_time);
        true
    }
}

/// Runs after a new primary's first WAL is saved. The margin covers different clock rates.
pub async fn wait_for_previous_lease() {
    tokio::time::sleep(PRIMARY_LEASE * 11 / 10).await;
}
