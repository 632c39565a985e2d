//! The timeouts and retries of S3 requests.

use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::stream::BoxStream;
use surgepage_protocol::backoff::Backoff;
use tokio::time::{Instant, sleep};

use super::Backend;
use super::hedging::RequestClass;
use crate::ArchiveError;

/// How long the first attempt of an S3 request may receive nothing. Each timeout doubles it.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(15);

/// A failing request gets this many attempts, even if one slow reply uses up the retry timeout.
const MIN_ATTEMPT_COUNT: u32 = 5;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// A request that only times out fails after this many attempts, whatever the retry timeout.
const MAX_TIMEOUT_COUNT: u32 = 4;

impl Backend {
    pub(super) async fn retry_read<T, Attempt: Future<Output = Result<T, ArchiveError>>>(
        &self,
        class: RequestClass,
        send_request: impl Fn(Duration) -> Attempt,
    ) -> Result<T, ArchiveError> {
        self.retry_request(Some(class), STALL_TIMEOUT, send_request).await
    }

    /// Calls `send_request` with a timeout until it succeeds, fails permanently or runs out of time.
    /// With `hedge_class`, the calls may overlap.
    pub(super) async fn retry_request<T, Attempt: Future<Output = Result<T, ArchiveError>>>(
        &self,
        hedge_class: Option<RequestClass>,
        first_timeout: Duration,
        send_request: impl Fn(Duration) -> Attempt,
    ) -> Result<T, ArchiveError> {
        if self.directory.is_some() {
            // A system call cannot be cancelled, so each retry would block another thread.
            return send_request(Duration::MAX).await;
        }
        let (mut attempt_count, mut timeout_count, mut first_failure_time) = (0, 0, None);
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            attempt_count += 1;
            let timeout = first_timeout * (1 << timeout_count);
            let result = match (&self.hedging, &hedge_class) {
                (Some(hedging), Some(class)) => {
                    hedging.run_request(class, || send_request(timeout)).await
                }
                _ => send_request(timeout).await,
            };
            match result {
                Err(ArchiveError::Timeout(_)) if timeout_count + 1 < MAX_TIMEOUT_COUNT => {
                    timeout_count += 1
                }
                Err(ArchiveError::Store(object_store::Error::Generic { .. }))
                    if first_failure_time.get_or_insert_with(Instant::now).elapsed()
                        < self.retry_timeout
                        || attempt_count < MIN_ATTEMPT_COUNT => {}
                result => return result,
            }
            sleep(backoff.take_delay()).await;
        }
    }
}

pub async fn wait_for_reply<T>(
    timeout: Duration,
    reply: impl Future<Output = object_store::Result<T>>,
) -> Result<T, ArchiveError> {
    Ok(tokio::time::timeout(timeout, reply).await.map_err(|_| ArchiveError::Timeout(timeout))??)
}

/// Collects `stream`, with `timeout` for each item.
pub async fn collect_items<T>(
    timeout: Duration,
    mut stream: BoxStream<'static, object_store::Result<T>>,
) -> Result<Vec<T>, ArchiveError> {
    let mut items = Vec::new();
    while let Some(item) = wait_for_reply(timeout, stream.try_next()).await? {
        items.push(item);
    }
    Ok(items)
}
