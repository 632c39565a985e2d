//! A connection to one endpoint that carries many requests at once.
//!
//! The first request opens the connection, and so does the first request after a failure. A
//! failure ends every request in flight. Replies may arrive in any order. A request with a single
//! reply allocates nothing.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};

use bytes::BytesMut;
use slab::Slab;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::page_server::{WatchLoad, WorkerLoad};
use surgepage_protocol::frame::Frame;
use surgepage_transport::{
    Connection, Connector, Endpoint, FrameSender, TransportError, parse_reply,
};
use tokio::task::AbortHandle;

use crate::ClientError;

/// A larger reply, such as a shard map, takes milliseconds to parse, which would stall reads.
const MAX_INLINE_PARSE_BYTES: usize = 64 << 10;

/// No other request has this id.
const WATCH_LOAD_REQUEST_ID: u64 = u64::MAX;

/// An endpoint and the means to connect to it.
#[derive(Clone)]
pub(crate) struct Target {
    pub connector: Connector,
    pub endpoint: Endpoint,
    pub address: String,
}

impl Target {
    pub async fn connect(&self) -> Result<Connection, ClientError> {
        self.connector.connect(&self.address, self.endpoint).await.map_err(|error| match error {
            TransportError::Service(cause) if !cause.is_retryable() => ClientError::Handshake {
                endpoint: self.endpoint,
                address: self.address.clone(),
                cause,
            },
            error => self.convert_error(error),
        })
    }

    pub fn convert_error(&self, error: impl Into<TransportError>) -> ClientError {
        ClientError::from_transport(self.endpoint, &self.address, error.into())
    }
}

pub(crate) struct Channel {
    pub target: Target,
    state: Mutex<ChannelState>,
    /// The last pressure that a worker reported on the current connection.
    pressure: AtomicU8,
}

#[derive(Default)]
struct ChannelState {
    /// The task that connects and then reads replies, unless the channel is disconnected.
    task: Option<AbortHandle>,
    sender: Option<FrameSender>,
    /// The requests that wait for the handshake.
    unsent_frames: BytesMut,
    /// Indexed by the low half of the request id.
    requests: Slab<RequestState>,
    /// The high half of the last request id. It tells a late reply from a current one.
    request_count: u32,
    /// How many frames the channel has received.
    frame_count: u64,
}

struct RequestState {
    request_id: u64,
    /// The oldest unread reply, apart from `later_replies` to avoid an allocation.
    first_reply: Option<Frame>,
    later_replies: VecDeque<Frame>,
    error: Option<Arc<ClientError>>,
    waker: Option<Waker>,
}

impl RequestState {
    fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl Channel {
    pub fn new(target: Target) -> Arc<Self> {
        Arc::new(Self { target, state: Mutex::default(), pressure: AtomicU8::new(0) })
    }

    pub fn get_pressure(&self) -> u8 {
        self.pressure.load(Relaxed)
    }

    /// Sends the request that `encode` writes with the given request id.
    pub fn send(self: &Arc<Self>, encode: impl FnOnce(&mut BytesMut, u64)) -> PendingRequest {
        let state = &mut *self.lock_state();
        state.request_count = state.request_count.wrapping_add(1);
        let index = state.requests.vacant_key();
        let request_id = u64::from(state.request_count) << 32 | index as u64;
        state.requests.insert(RequestState {
            request_id,
            first_reply: None,
            later_replies: VecDeque::new(),
            error: None,
            waker: None,
        });
        match &state.sender {
            // Only a pipelining caller's requests can share a send.
            Some(sender) if state.requests.len() == 1 => {
                sender.encode_and_send_now(|output| encode(output, request_id))
            }
            Some(sender) => sender.send(|output| encode(output, request_id)),
            None => encode(&mut state.unsent_frames, request_id),
        }
        state.task.get_or_insert_with(|| {
            tokio::spawn(run_connection(Arc::downgrade(self), self.target.clone())).abort_handle()
        });
        PendingRequest { channel: self.clone(), index, initial_frame_count: state.frame_count }
    }

    /// Sends a control request once and waits for its reply, without a timeout.
    pub async fn call<Request: ControlRequest>(
        self: &Arc<Self>,
        request: &Request,
    ) -> Result<Request::Response, ClientError> {
        let pending = self.send(|output, request_id| request.encode(output, request_id));
        let frame = pending.receive_reply().await?;
        let reply = if frame.body.len() <= MAX_INLINE_PARSE_BYTES {
            parse_reply(&frame)
        } else {
            let task = tokio::task::spawn_blocking(move || parse_reply(&frame));
            task.await.unwrap_or_else(|error| Err(std::io::Error::from(error).into()))
        };
        reply.map_err(|error| self.target.convert_error(error))
    }

    fn lock_state(&self) -> MutexGuard<'_, ChannelState> {
        self.state.lock().expect("frame encoders do not panic")
    }
}

impl Drop for ChannelState {
    fn drop(&mut self) {
        if let Some(task) = &self.task {
            task.abort();
        }
    }
}

impl ChannelState {
    fn deliver_reply(&mut self, frame: Frame) {
        self.frame_count += 1;
        if let Some(request) = self.requests.get_mut(frame.request_id as u32 as usize)
            && request.request_id == frame.request_id
        {
            match request.first_reply {
                None => request.first_reply = Some(frame),
                Some(_) => request.later_replies.push_back(frame),
            }
            request.wake();
        }
    }

    fn fail_requests(&mut self, error: ClientError) {
        let error = Arc::new(error);
        (self.task, self.sender, self.unsent_frames) = (None, None, BytesMut::new());
        for (_, request) in &mut self.requests {
            request.error.get_or_insert_with(|| error.clone());
            request.wake();
        }
    }
}

async fn run_connection(channel: Weak<Channel>, target: Target) {
    if let Err(error) = deliver_replies(&channel, &target).await
        && let Some(channel) = channel.upgrade()
    {
        tracing::debug!(%error, "connection ended");
        channel.pressure.store(0, Relaxed);
        channel.lock_state().fail_requests(error);
    }
}

async fn deliver_replies(channel: &Weak<Channel>, target: &Target) -> Result<(), ClientError> {
    let Connection { mut reader, sender, .. } = Box::pin(target.connect()).await?;
    if let Some(channel) = channel.upgrade() {
        let mut state = channel.lock_state();
        sender.send(|output| output.unsplit(std::mem::take(&mut state.unsent_frames)));
        if matches!(target.endpoint, Endpoint::Worker(_)) {
            sender.send(|output| WatchLoad {}.encode(output, WATCH_LOAD_REQUEST_ID));
        }
        state.sender = Some(sender);
    }
    loop {
        let frame = reader.read_frame().await.map_err(|error| target.convert_error(error))?;
        let Some(channel) = channel.upgrade() else { return Ok(()) };
        if frame.request_id == WATCH_LOAD_REQUEST_ID {
            let load: WorkerLoad = parse_reply(&frame).unwrap_or_default();
            channel.pressure.store(load.pressure, Relaxed);
        } else {
            channel.lock_state().deliver_reply(frame);
        }
    }
}

/// A request in flight. Dropping it discards its replies.
pub(crate) struct PendingRequest {
    channel: Arc<Channel>,
    index: usize,
    initial_frame_count: u64,
}

impl PendingRequest {
    pub fn poll_reply(&self, context: &Context<'_>) -> Poll<Result<Frame, ClientError>> {
        let request = &mut self.channel.lock_state().requests[self.index];
        if let Some(frame) = request.first_reply.take() {
            request.first_reply = request.later_replies.pop_front();
            return Poll::Ready(Ok(frame));
        }
        if let Some(error) = &request.error {
            return Poll::Ready(Err(ClientError::clone(error)));
        }
        request.waker = Some(context.waker().clone());
        Poll::Pending
    }

    pub async fn receive_reply(&self) -> Result<Frame, ClientError> {
        poll_fn(|context| self.poll_reply(context)).await
    }

    /// Returns whether the endpoint has answered no request at all since this one was sent.
    pub fn is_endpoint_silent(&self) -> bool {
        self.channel.lock_state().frame_count == self.initial_frame_count
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        self.channel.lock_state().requests.remove(self.index);
    }
}
