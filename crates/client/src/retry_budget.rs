//! The limit on retries of reads that every copy has refused.
//!
//! A retry costs a token, and a successful one earns two. So retries die down to a fixed rate while
//! most of them fail, and double with each round trip once they succeed.

use std::time::Duration;

use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep_until};

const MAX_TOKENS: usize = 16;
const TOKENS_PER_SUCCESS: usize = 2;

/// How often one retry goes ahead without a token.
const FREE_RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct RetryBudget {
    tokens: Semaphore,
    next_free_retry: Mutex<Instant>,
}

impl RetryBudget {
    pub fn new() -> Self {
        Self { tokens: Semaphore::new(MAX_TOKENS), next_free_retry: Instant::now().into() }
    }

    /// Waits until a retry may be sent. It is cancel-safe, and callers proceed in order.
    pub async fn acquire_token(&self) {
        let wait_for_free_retry = async {
            let mut next_free_retry = self.next_free_retry.lock().await;
            sleep_until(*next_free_retry).await;
            *next_free_retry = Instant::now() + FREE_RETRY_INTERVAL;
        };
        tokio::select! {
            biased;
            Ok(token) = self.tokens.acquire() => token.forget(),
            () = wait_for_free_retry => {}
        }
    }

    pub fn record_successful_retry(&self) {
        if self.tokens.available_permits() < MAX_TOKENS {
            self.tokens.add_permits(TOKENS_PER_SUCCESS);
        }
    }
}
