//! A connection to one endpoint that carries many requests at once.
//!
//! The first request opens the connection, and so does the first request after a failure. A
//! failure ends every request in flight. Replies may arrive in any order. A request with a single
//! reply allocates nothing.
//!
//! A change of the endpoint's address is a failure, and so is silence while a new connection to
//! that address gets an answer.

mod connection;
mod target;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use bytes::BytesMut;
use slab::Slab;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::change_version::ChangeVersion;
use surgepage_protocol::frame::Frame;
use surgepage_transport::{FrameSender, parse_reply};
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;

use self::connection::run_connection;
pub(crate) use self::target::Target;
use crate::ClientError;

/// A larger reply, such as a shard map, takes milliseconds to parse, which would stall reads.
const MAX_INLINE_PARSE_BYTES: usize = 64 << 10;

/// More handshakes at once would delay the probes of the leader until they report a partition.
const MAX_CONCURRENT_HANDSHAKES: usize = 64;

pub(crate) struct Channel {
    pub target: Target,
    /// A writer holds one while it opens its own connection to `target`.
    pub handshake_permits: Semaphore,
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
    /// Whether a request was dropped without a reply since the last frame.
    has_abandoned_request: bool,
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
        Arc::new(Self {
            target,
            handshake_permits: Semaphore::new(MAX_CONCURRENT_HANDSHAKES),
            state: Mutex::default(),
            pressure: AtomicU8::new(0),
        })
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
        self.spawn_connection(state);
        PendingRequest { channel: self.clone(), index, initial_frame_count: state.frame_count }
    }

    /// Starts to connect, unless the channel is connected.
    pub fn open(self: &Arc<Self>) {
        self.spawn_connection(&mut self.lock_state())
    }

    fn spawn_connection(self: &Arc<Self>, state: &mut ChannelState) {
        if state.task.is_none() {
            let task = tokio::spawn(run_connection(Arc::downgrade(self), self.target.clone()));
            state.task = Some(task.abort_handle());
        }
    }

    /// Sends a control request once and waits for its reply, without a timeout.
    pub async fn call<Request: ControlRequest>(
        self: &Arc<Self>,
        request: &Request,
    ) -> Result<Request::Response, ClientError> {
        self.call_with_version(request, None).await
    }

    /// Like [`Self::call`], with a [`ChangeVersion`].
    pub async fn call_with_version<Request: ControlRequest>(
        self: &Arc<Self>,
        request: &Request,
        version: Option<ChangeVersion>,
    ) -> Result<Request::Response, ClientError> {
        let pending = self
            .send(|output, request_id| request.encode_with_version(output, request_id, version));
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
        self.has_abandoned_request = false;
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

    /// Returns how many replies to any request have arrived since this one was sent.
    pub fn count_later_replies(&self) -> u64 {
        self.channel.lock_state().frame_count - self.initial_frame_count
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        let mut state = self.channel.lock_state();
        state.requests.remove(self.index);
        state.has_abandoned_request |= state.frame_count == self.initial_frame_count;
    }
}
