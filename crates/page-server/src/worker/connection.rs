//! The task that reads one client's requests.
//!
//! It stops reading while the client's requests or replies are at their limit, so a slow client
//! costs a bounded amount of memory and delays only itself. A paused task wakes only after a turn
//! of its own client.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use surgepage_protocol::control::page_server::{GetFileSize, ListPages, StartStoreComparison};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_error};
use surgepage_protocol::{DecodeError, ServiceError};
use surgepage_transport::{Connection, FrameSender, IncomingConnection, TransportError};
use surgepage_worker::{ClientId, ReplySink};
use tokio::sync::Notify;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::timeout;

use super::cell::WorkerCell;
use super::control::answer_control_request;

/// No valid request is larger.
const MAX_REQUEST_BYTES: usize = 16 << 10;

const MAX_CONTROL_REQUESTS_IN_FLIGHT: usize = 256;

/// While a client's queued reads have waited this long, its socket is read only after a pause. New
/// requests would wait anyway, and now share their receive calls and the sends of their refusals.
const MIN_BATCHING_QUEUE_DELAY: Duration = Duration::from_millis(4);
const MAX_BATCHING_PAUSE: Duration = Duration::from_millis(10);

/// A smaller queue is part of a connection's fixed cost.
const MIN_REPORTED_REQUEST_BYTES: usize = 1 << 10;

struct SocketSink {
    sender: FrameSender,
    output_is_full: Rc<Notify>,
    is_established: Rc<Cell<bool>>,
}

impl ReplySink for SocketSink {
    fn send_frames(&self, frames: &[u8]) {
        self.sender.send_now(frames);
    }

    fn queue_frames(&self, encode: &mut dyn FnMut(&mut BytesMut)) {
        self.sender.send(encode);
    }

    fn get_queued_bytes(&self) -> usize {
        self.sender.get_queued_bytes()
    }

    fn request_drain_notification(&self) {
        self.output_is_full.notify_one();
    }

    fn mark_as_established(&self) {
        self.is_established.set(true);
    }
}

struct RequestReader {
    cell: Rc<WorkerCell>,
    client: ClientId,
    connection: Connection,
    /// The server's control requests may wait, so each has a task of its own.
    control_tasks: JoinSet<()>,
    reported_request_bytes: usize,
    /// Whether the peer has sent [`StartStoreComparison`].
    is_comparing: bool,
}

pub(super) async fn serve_connection(cell: Rc<WorkerCell>, incoming: Box<IncomingConnection>) {
    let connection = match Box::pin(open_connection(&cell, incoming)).await {
        Ok(connection) => connection,
        Err(error) => return tracing::debug!(%error, "a handshake failed"),
    };
    let (sender, output_is_full) = (connection.sender.clone(), Rc::new(Notify::new()));
    let is_established = Rc::new(Cell::new(false));
    let sink = SocketSink {
        sender: sender.clone(),
        output_is_full: output_is_full.clone(),
        is_established: is_established.clone(),
    };
    let client = cell.borrow_for_input().handle_connect(Instant::now(), Box::new(sink));
    let drain_task = spawn_local(resume_after_drain(cell.clone(), client, sender, output_is_full));
    let mut reader = RequestReader {
        cell,
        client,
        connection,
        control_tasks: JoinSet::new(),
        reported_request_bytes: 0,
        is_comparing: false,
    };
    let Err(error) = reader.read_requests(&is_established).await;
    drain_task.abort();
    reader.cell.borrow_for_input().handle_disconnect(client);
    if let TransportError::Decode(error) = error {
        tracing::debug!(%error, "closing a connection after an invalid frame");
        reader
            .connection
            .sender
            .send(|output| encode_error(output, 0, WHOLE_REQUEST, &error.into()));
    }
    let _permit = reader.cell.closing_permits.acquire().await;
    tokio::task::yield_now().await;
}

async fn open_connection(
    cell: &WorkerCell,
    incoming: Box<IncomingConnection>,
) -> Result<Connection, TransportError> {
    let mut connection = incoming.finish_handshake().await?;
    connection.reader.set_max_body_bytes(MAX_REQUEST_BYTES);
    connection.limit_backlog(cell.backlog_limit.clone())?;
    Ok(connection)
}

/// Returns whether `frame` asks for pages, a page list or a file size.
fn is_store_read(frame: &Frame) -> bool {
    frame.kind != FrameKind::Control
        || frame.parse_json().is_ok_and(|call: ControlCall| {
            [ListPages::METHOD, GetFileSize::METHOD].contains(&call.method.as_str())
        })
}

/// Waits until `condition` holds, which only a turn of `client` may bring about.
async fn wait_for_queue(cell: &WorkerCell, client: ClientId, condition: impl Fn() -> bool) {
    poll_fn(|context| {
        if condition() {
            return Poll::Ready(());
        }
        cell.worker.borrow_mut().wake_after_turn(client, context.waker().clone());
        Poll::Pending
    })
    .await
}

/// Gives `client` a turn whenever its full output has drained.
async fn resume_after_drain(
    cell: Rc<WorkerCell>,
    client: ClientId,
    sender: FrameSender,
    output_is_full: Rc<Notify>,
) {
    loop {
        output_is_full.notified().await;
        sender.wait_until_below(0).await;
        cell.borrow_for_input().handle_drain(client);
    }
}

impl RequestReader {
    async fn read_requests(
        &mut self,
        is_established: &Cell<bool>,
    ) -> Result<Infallible, TransportError> {
        let mut needs_permit = true;
        loop {
            if needs_permit {
                self.connection.reader.wait_for_input().await?;
                needs_permit = !is_established.get();
                if needs_permit {
                    Box::pin(self.cell.take_receive_permit()).await;
                } else {
                    self.connection.raise_unsent_limit()?;
                }
            }
            let frame = self.connection.reader.read_frame().await?;
            let now = Instant::now();
            // The boxes keep the state of these rare waits out of every connection's task.
            if !self.pass_buffered_requests(frame, now)? {
                Box::pin(self.wait_for_room()).await?;
            }
            let queue_delay = self.cell.borrow_worker().get_queue_delay(now, self.client);
            if let Some(delay) = queue_delay.filter(|delay| *delay > MIN_BATCHING_QUEUE_DELAY) {
                Box::pin(self.wait_for_batch(now, (delay / 4).min(MAX_BATCHING_PAUSE))).await?;
            }
        }
    }

    async fn wait_for_room(&mut self) -> Result<(), TransportError> {
        let Self {
            ref cell, client, connection: Connection { ref mut reader, ref sender }, ..
        } = *self;
        let has_room = async {
            wait_for_queue(cell, client, || cell.borrow_worker().has_short_queue(client)).await;
            let max_reply_bytes = cell.borrow_worker().get_max_reply_bytes();
            sender.wait_until_below(max_reply_bytes).await;
        };
        reader.pause_until(has_room).await
    }

    /// Waits for `duration`, or until the client's queue is empty.
    async fn wait_for_batch(
        &mut self,
        now: Instant,
        duration: Duration,
    ) -> Result<(), TransportError> {
        let is_empty = || self.cell.borrow_worker().get_queue_delay(now, self.client).is_none();
        let pause = timeout(duration, wait_for_queue(&self.cell, self.client, is_empty));
        self.connection.reader.pause_until(pause).await
    }

    /// Gives the worker `first_frame` and those received with it. Returns whether it accepts more.
    fn pass_buffered_requests(
        &mut self,
        first_frame: Frame,
        now: Instant,
    ) -> Result<bool, DecodeError> {
        let (mut worker, mut next_frame) = (self.cell.borrow_for_input(), Some(first_frame));
        let mut can_accept_more = true;
        while let Some(frame) = next_frame {
            let may_read = self.cell.server.are_stores_confirmed.load(Relaxed) || self.is_comparing;
            if !may_read && is_store_read(&frame) {
                let error = ServiceError::unavailable(format!(
                    "the server of {} has an unconfirmed store of release 0.1.0",
                    self.cell.id
                ));
                worker.refuse_request(self.client, frame.request_id, &error);
            } else if let Some(call) = worker.handle_request(now, self.client, &frame) {
                self.is_comparing |= call.method == StartStoreComparison::METHOD;
                while self.control_tasks.try_join_next().is_some() {}
                if self.control_tasks.len() < MAX_CONTROL_REQUESTS_IN_FLIGHT {
                    let (server, sender) =
                        (self.cell.server.clone(), self.connection.sender.clone());
                    self.control_tasks.spawn_local(answer_control_request(
                        server,
                        self.cell.id.index,
                        sender,
                        frame.request_id,
                        *call,
                    ));
                } else {
                    let error = ServiceError::unavailable(format!(
                        "the connection has {MAX_CONTROL_REQUESTS_IN_FLIGHT} control requests in flight"
                    ));
                    worker.refuse_request(self.client, frame.request_id, &error);
                }
            }
            can_accept_more = worker.can_accept_request(self.client);
            if !can_accept_more {
                break;
            }
            next_frame = self.connection.reader.take_buffered_frame()?;
        }
        let request_bytes =
            worker.get_request_bytes(self.client).saturating_sub(MIN_REPORTED_REQUEST_BYTES);
        if std::mem::replace(&mut self.reported_request_bytes, request_bytes) != request_bytes {
            self.connection.sender.set_request_bytes(request_bytes);
        }
        Ok(can_accept_more)
    }
}
