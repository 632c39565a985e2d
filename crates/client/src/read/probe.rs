//! Probes of suspect workers, off the request path.
//!
//! A probe is a copy of a real read, so it succeeds only when the worker is connected, serving and
//! at the readers' position. A worker has one probe at a time, and none while nobody reads from it.

use std::sync::Arc;
use std::time::Duration;

use surgepage_protocol::frame::FrameKind;
use tokio::time::{sleep, timeout};

use crate::Client;
use crate::channel::PendingRequest;
use crate::routing::Worker;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The range of the delay after a failed probe. It spreads the clients' return to a restarted
/// server, whose cache is empty.
const PROBE_DELAY_MILLIS: std::ops::Range<u64> = 50..250;

/// How often the shard map is checked while a worker is down, to find its replacement.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// Clears the suspicion of `worker` if `request` returns a page.
#[cold]
pub(super) fn watch_probe(client: &Client, worker: Arc<Worker>, request: PendingRequest) {
    let router = client.shared.router.clone();
    tokio::spawn(async move {
        let reply = timeout(PROBE_TIMEOUT, request.receive_reply()).await;
        let has_returned_page = matches!(reply, Ok(Ok(frame)) if frame.kind == FrameKind::Page);
        if !has_returned_page {
            router.refresh_in_background(REFRESH_INTERVAL);
            sleep(Duration::from_millis(fastrand::u64(PROBE_DELAY_MILLIS))).await;
        }
        worker.health.finish_probe(has_returned_page);
    });
}
