//! A connection with several subscriptions, to a log replica or to a relay of one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{Subscribe, Unsubscribe};
use surgepage_protocol::control::multiplexing::{
    AcknowledgeFrames, EnableMultiplexing, WINDOW_BYTES,
};
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_transport::{Connection, FrameSender, TransportError};
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::timeout;

use super::routes::{IGNORED_REQUEST_ID, Route, Routes};

/// A connection fails if no frame arrives for this long after a request.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// A suspended subscription continues at half of the window, so this must be smaller than that.
const ACKNOWLEDGEMENT_BYTES: u64 = WINDOW_BYTES / 4;

/// It closes when its last user is dropped.
pub(crate) struct MultiplexedConnection {
    pub(super) replica_address: String,
    sender: FrameSender,
    next_request_id: AtomicU64,
    pub(super) routes: Arc<Routes>,
    reader_task: AbortHandle,
}

impl MultiplexedConnection {
    /// Takes over a `connection` on which multiplexing is enabled.
    pub(super) fn spawn(connection: Connection, replica_address: String) -> Arc<Self> {
        let (Connection { reader, sender }, routes) = (connection, Arc::new(Routes::default()));
        let task_routes = routes.clone();
        let reader_task = tokio::spawn(async move {
            let Err(error) = task_routes.route_frames(reader).await;
            task_routes.record_failure(error.to_string());
        })
        .abort_handle();
        let next_request_id = (IGNORED_REQUEST_ID + 1).into();
        Arc::new(Self { replica_address, sender, next_request_id, routes, reader_task })
    }

    /// Sends a request, and ends the connection unless a frame arrives. Any frame counts, because
    /// on a slow link the reply queues behind the windows of all subscriptions.
    pub(super) async fn confirm_liveness(&self) -> Result<(), TransportError> {
        let (waiter, frame_arrival) = oneshot::channel();
        self.routes.lock_table().frame_waiters.push(waiter);
        self.sender.send(|output| EnableMultiplexing {}.encode(output, IGNORED_REQUEST_ID));
        if let Ok(Ok(())) = timeout(SILENCE_TIMEOUT, frame_arrival).await {
            return Ok(());
        }
        self.routes.record_failure(format!("no frame arrived within {SILENCE_TIMEOUT:?}"));
        Err(self.wait_for_failure().await)
    }

    /// Starts a subscription whose frames take `route`.
    pub(super) fn add_subscription(
        self: &Arc<Self>,
        request: &Subscribe,
        route: Route,
    ) -> SubscriptionHandle {
        let id = self.next_request_id.fetch_add(1, Relaxed);
        let mut table = self.routes.lock_table();
        if !self.routes.has_failed() {
            table.routes.insert(id, (route, 0));
            drop(table);
            self.sender.send(|output| request.encode(output, id));
        }
        SubscriptionHandle { connection: self.clone(), id }
    }

    pub fn subscribe(self: &Arc<Self>, request: &Subscribe) -> MultiplexedSubscription {
        let (queue, frames) = mpsc::unbounded_channel();
        let handle = self.add_subscription(request, Route::Worker(queue));
        // All workers receive at about the same rate, and must not acknowledge at the same time.
        let next_acknowledgement_bytes = fastrand::u64(1..=ACKNOWLEDGEMENT_BYTES);
        MultiplexedSubscription { handle, frames, consumed_bytes: 0, next_acknowledgement_bytes }
    }

    /// Waits until the connection has failed, and returns the reason.
    pub async fn wait_for_failure(&self) -> TransportError {
        io::Error::other(self.routes.failure.wait().await.as_str()).into()
    }
}

impl Drop for MultiplexedConnection {
    fn drop(&mut self) {
        self.reader_task.abort();
    }
}

/// Dropping it ends the subscription.
pub(super) struct SubscriptionHandle {
    connection: Arc<MultiplexedConnection>,
    id: u64,
}

impl SubscriptionHandle {
    pub fn acknowledge_frames(&self, byte_count: u64) {
        let request = AcknowledgeFrames { subscription_id: self.id, byte_count };
        self.connection.sender.send(|output| request.encode(output, IGNORED_REQUEST_ID));
    }
}

impl Drop for SubscriptionHandle {
    fn drop(&mut self) {
        self.connection.routes.lock_table().routes.remove(&self.id);
        self.connection.sender.send(|output| Unsubscribe {}.encode(output, self.id));
    }
}

/// The subscription of one of this server's workers.
pub(crate) struct MultiplexedSubscription {
    handle: SubscriptionHandle,
    frames: mpsc::UnboundedReceiver<Frame>,
    consumed_bytes: u64,
    next_acknowledgement_bytes: u64,
}

impl MultiplexedSubscription {
    /// Waits for the next frame, and returns `None` if the connection has failed. It is cancel-safe.
    pub async fn read_frame(&mut self) -> Option<Frame> {
        let frame = self.frames.recv().await?;
        if frame.kind == FrameKind::Records {
            self.consumed_bytes += frame.body.len() as u64;
        }
        if self.consumed_bytes >= self.next_acknowledgement_bytes {
            self.next_acknowledgement_bytes = self.consumed_bytes + ACKNOWLEDGEMENT_BYTES;
            self.handle.acknowledge_frames(self.consumed_bytes);
        }
        Some(frame)
    }
}
