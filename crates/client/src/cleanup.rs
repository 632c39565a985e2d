//! Ends the session or lease of a call that failed or was cancelled, which its caller cannot name.

use std::time::Duration;

use surgepage_protocol::control::ControlRequest;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::Client;

/// How long a cleanup request is retried in the background. It outlasts an outage of the log.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(60);

/// Sends a request to the leader in the background when it is dropped.
#[must_use = "dropping the guard sends the request"]
pub(crate) struct CleanupGuard<Request: ControlRequest + Send + Sync + 'static> {
    call: Option<(Client, Request)>,
    /// A cancelled future may be dropped outside its runtime.
    runtime: Handle,
}

impl<Request: ControlRequest + Send + Sync> CleanupGuard<Request> {
    /// Drops the guard without sending the request.
    pub fn disarm(mut self) {
        self.call = None;
    }
}

impl<Request: ControlRequest + Send + Sync> Drop for CleanupGuard<Request> {
    fn drop(&mut self) {
        let Some((client, request)) = self.call.take() else { return };
        self.runtime.spawn(async move {
            if let Err(error) = client.call_leader(&request).await {
                tracing::debug!(method = Request::METHOD, %error, "a cleanup request failed");
            }
        });
    }
}

impl Client {
    pub(crate) fn call_on_drop<Request: ControlRequest + Send + Sync>(
        &self,
        request: Request,
    ) -> CleanupGuard<Request> {
        let call = Some((self.with_timeout(CLEANUP_TIMEOUT), request));
        CleanupGuard { call, runtime: Handle::current() }
    }

    /// Returns a handle for the next step of a call that began at `start_time`.
    pub(crate) fn with_remaining_timeout(&self, start_time: Instant) -> Self {
        self.with_timeout(self.timeout.saturating_sub(start_time.elapsed()))
    }
}
