//! One connection to each log replica for the subscriptions of all workers of a page server.
//!
//! A task reads each socket and never waits for a worker. The replica's flow control bounds each
//! worker's queue.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::{Subscribe, Unsubscribe};
use surgepage_protocol::control::multiplexing::{
    AcknowledgeFrames, EnableMultiplexing, WINDOW_BYTES,
};
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_transport::{
    Connection, Connector, Endpoint, FrameReader, FrameSender, TransportError, parse_reply,
};
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, mpsc};
use tokio::task::AbortHandle;
use tokio::time::timeout;

/// The limit on opening a connection, and on the reply that shows that it still works.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);

/// A suspended subscription continues at half of the window, so this must be smaller than that.
const ACKNOWLEDGEMENT_BYTES: u64 = WINDOW_BYTES / 4;

/// The request id of requests whose reply is ignored.
pub(crate) const IGNORED_REQUEST_ID: u64 = 0;

/// Locked during a handshake, so that concurrent callers share its connection.
type ConnectionSlot = Arc<tokio::sync::Mutex<Weak<MultiplexedConnection>>>;

/// The shared connections of one page server, for [`crate::LogChannel::open`].
pub struct Multiplexer {
    runtime: Handle,
    slots: Mutex<HashMap<ReplicaId, ConnectionSlot>>,
}

impl Multiplexer {
    /// Creates a multiplexer whose sockets and tasks belong to `runtime`.
    pub fn new(runtime: Handle) -> Self {
        Self { runtime, slots: Mutex::default() }
    }

    /// Returns a connection on which `replica` has just answered.
    pub(crate) async fn get_connection(
        &self,
        connector: &Connector,
        replica: ReplicaId,
        address: &str,
    ) -> Result<Arc<MultiplexedConnection>, TransportError> {
        let slot = self.slots.lock().expect("no holder panics").entry(replica).or_default().clone();
        let mut slot = slot.lock_owned().await;
        let (connector, address) = (connector.clone(), address.to_owned());
        // The task outlives a cancelled caller, so that it always closes a silent connection.
        let handshake = self.runtime.spawn(async move {
            let is_usable = |existing: &Arc<MultiplexedConnection>| {
                existing.address == address && !existing.routes.failure.initialized()
            };
            let connection = match slot.upgrade().filter(is_usable) {
                Some(existing) => existing,
                None => {
                    let connect = connector.connect(&address, Endpoint::LogReplica(replica));
                    let result = timeout(HANDSHAKE_TIMEOUT, connect).await;
                    MultiplexedConnection::spawn(result.map_err(io::Error::from)??, address)
                }
            };
            connection.enable_multiplexing().await?;
            *slot = Arc::downgrade(&connection);
            Ok(connection)
        });
        handshake.await.map_err(io::Error::from)?
    }
}

#[derive(Default)]
struct Routes {
    /// The queue for the frames of each request id.
    queues: Mutex<HashMap<u64, mpsc::UnboundedSender<Frame>>>,
    /// Why the connection failed. From then on, `queues` stays empty.
    failure: SetOnce<String>,
}

impl Routes {
    fn lock_queues(&self) -> MutexGuard<'_, HashMap<u64, mpsc::UnboundedSender<Frame>>> {
        self.queues.lock().expect("no holder panics")
    }

    fn record_failure(&self, reason: String) {
        let _ = self.failure.set(reason);
        self.lock_queues().clear();
    }

    async fn route_frames(self: Arc<Self>, mut reader: FrameReader) {
        loop {
            let frame = match reader.read_frame().await {
                Ok(frame) => frame,
                Err(error) => return self.record_failure(error.to_string()),
            };
            if let Some(queue) = self.lock_queues().get(&frame.request_id) {
                // Without the copy, a small queued frame would retain a whole receive buffer.
                let _ = queue.send(Frame { body: Bytes::copy_from_slice(&frame.body), ..frame });
            }
        }
    }
}

/// It closes when its last channel is dropped.
pub(crate) struct MultiplexedConnection {
    address: String,
    sender: FrameSender,
    next_request_id: AtomicU64,
    routes: Arc<Routes>,
    reader_task: AbortHandle,
}

impl MultiplexedConnection {
    fn spawn(Connection { reader, sender }: Connection, address: String) -> Arc<Self> {
        let routes = Arc::new(Routes::default());
        let reader_task = tokio::spawn(routes.clone().route_frames(reader)).abort_handle();
        let next_request_id = (IGNORED_REQUEST_ID + 1).into();
        Arc::new(Self { address, sender, next_request_id, routes, reader_task })
    }

    /// Sends `request`, and returns its id and the queue of its replies.
    fn send_request(&self, request: &impl ControlRequest) -> (u64, mpsc::UnboundedReceiver<Frame>) {
        let request_id = self.next_request_id.fetch_add(1, Relaxed);
        let (queue, frames) = mpsc::unbounded_channel();
        let mut queues = self.routes.lock_queues();
        if !self.routes.failure.initialized() {
            queues.insert(request_id, queue);
            self.sender.send(|output| request.encode(output, request_id));
        }
        (request_id, frames)
    }

    async fn enable_multiplexing(&self) -> Result<(), TransportError> {
        let (request_id, mut frames) = self.send_request(&EnableMultiplexing {});
        let reply = timeout(HANDSHAKE_TIMEOUT, frames.recv()).await;
        self.routes.lock_queues().remove(&request_id);
        if let Ok(Some(frame)) = reply {
            return parse_reply(&frame);
        }
        self.routes.record_failure(format!("no reply within {HANDSHAKE_TIMEOUT:?}"));
        Err(io::Error::other(self.wait_for_failure().await).into())
    }

    pub fn subscribe(self: &Arc<Self>, request: &Subscribe) -> MultiplexedSubscription {
        let (id, frames) = self.send_request(request);
        MultiplexedSubscription {
            connection: self.clone(),
            id,
            frames,
            consumed_bytes: 0,
            acknowledged_bytes: 0,
        }
    }

    /// Waits until the connection has failed, and returns the reason.
    pub async fn wait_for_failure(&self) -> &str {
        self.routes.failure.wait().await
    }
}

impl Drop for MultiplexedConnection {
    fn drop(&mut self) {
        self.reader_task.abort();
    }
}

/// Dropping it ends the subscription.
pub(crate) struct MultiplexedSubscription {
    connection: Arc<MultiplexedConnection>,
    id: u64,
    frames: mpsc::UnboundedReceiver<Frame>,
    consumed_bytes: u64,
    acknowledged_bytes: u64,
}

impl MultiplexedSubscription {
    /// Waits for the next frame, and returns `None` if the connection has failed. It is cancel-safe.
    pub async fn read_frame(&mut self) -> Option<Frame> {
        let frame = self.frames.recv().await?;
        if frame.kind == FrameKind::Records {
            self.consumed_bytes += frame.body.len() as u64;
        }
        if self.consumed_bytes - self.acknowledged_bytes >= ACKNOWLEDGEMENT_BYTES {
            self.acknowledged_bytes = self.consumed_bytes;
            let request =
                AcknowledgeFrames { subscription_id: self.id, byte_count: self.consumed_bytes };
            self.connection.sender.send(|output| request.encode(output, IGNORED_REQUEST_ID));
        }
        Some(frame)
    }
}

impl Drop for MultiplexedSubscription {
    fn drop(&mut self) {
        self.connection.routes.lock_queues().remove(&self.id);
        self.connection.sender.send(|output| Unsubscribe {}.encode(output, self.id));
    }
}
