//! Paces the requests of the reader role that need a commit, so that they cannot displace appends.
//!
//! A connection is not read while its request waits here, so connections take turns.

use std::sync::Arc;
use std::time::Duration;

use surgepage_log::Request;
use surgepage_protocol::Term;
use surgepage_protocol::control::change_version::ChangeVersion;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

/// It is far below the leader's limit on all requests that await a commit.
const MAX_WAITING_REQUESTS: usize = 1 << 14;

/// Each lease request adds to the log. This allows 5,000 a second.
const LEASE_REQUEST_INTERVAL: Duration = Duration::from_micros(200);

/// Unused intervals accumulate for at most this long.
const BURST_DURATION: Duration = Duration::from_millis(200);

pub(crate) struct ReaderLimits {
    permits: Arc<Semaphore>,
    /// When the admitted lease requests would end at the steady rate.
    lease_end_time: Mutex<Instant>,
}

impl ReaderLimits {
    pub fn new() -> Self {
        let permits = Semaphore::new(MAX_WAITING_REQUESTS).into();
        Self { permits, lease_end_time: Instant::now().into() }
    }

    /// Waits until `request` may be submitted. Keep the permit until its reply.
    pub async fn admit_request(&self, request: &Request) -> Option<OwnedSemaphorePermit> {
        let request = match request {
            // It only learns the version, and needs no commit.
            Request::Change { version: Some(ChangeVersion { term: Term(0), .. }), .. } => {
                return None;
            }
            Request::Change { request, .. } => request,
            request => request,
        };
        match request {
            Request::AcquireLease(_) | Request::ReleaseLease(_) => {
                let mut end_time = self.lease_end_time.lock().await;
                let now = Instant::now();
                *end_time = now.max(*end_time) + LEASE_REQUEST_INTERVAL;
                if *end_time > now + BURST_DURATION {
                    sleep_until(*end_time - BURST_DURATION).await;
                }
            }
            Request::GetSavedPosition | Request::GetMinimumLeaseTag => {}
            _ => return None,
        }
        self.permits.clone().acquire_owned().await.ok()
    }
}
