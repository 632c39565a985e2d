//! Passes the state of the server's first worker to the index and the scrub.

use std::sync::Arc;
use std::time::Duration;

use surgepage_format::Position;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::server::Server;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// The position of the server's first worker.
    pub received: Position,
    /// Whether that worker has no spare capacity, so that the index may be slow.
    pub is_throttled: bool,
}

/// Only the override `pause-snapshots` sets `is_paused`.
pub(super) async fn run_throttle(
    server: Arc<Server>,
    pace: watch::Sender<Pace>,
    is_paused: watch::Sender<bool>,
) {
    loop {
        let state = server.workers[0].get_snapshot_pace().await;
        pace.send_replace(Pace { received: state.received, is_throttled: !state.can_run });
        is_paused.send_replace(state.is_paused_by_override);
        sleep(SAMPLE_INTERVAL).await;
    }
}
