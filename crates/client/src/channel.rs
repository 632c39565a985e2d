//! A connection to one endpoint that carries many requests at once.
//!
//! The first request opens the connection, and so does the first request after a failure. A
//! failure ends every request in flight. Replies may arrive in any order. A request with a single
//! reply allocates nothing.
//!
//! A change of the endpoint's address is a failure, and so is silence while a new connection to
//! that address gets an answer.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::BytesMut;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use slab::Slab;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::change_version::ChangeVersion;
use surgepage_protocol::control::discovery::GetLogView;
use surgepage_protocol::control::leader_health::ForwardToLeader;
use surgepage_protocol::control::page_server::{WatchLoad, WorkerLoad};
use surgepage_protocol::frame::Frame;
use surgepage_transport::{
    Connection, Connector, Endpoint, FrameSender, TransportError, parse_reply,
};
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::sleep;

use crate::ClientError;

/// A larger reply, such as a shard map, takes milliseconds to parse, which would stall reads.
const MAX_INLINE_PARSE_BYTES: usize = 64 << 10;

/// No other request has this id.
const WATCH_LOAD_REQUEST_ID: u64 = u64::MAX;

/// No other request has this id.
const PING_REQUEST_ID: u64 = u64::MAX - 1;

/// Silence is counted in checks, so that a pause of this process is no silence.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// An endpoint and the means to connect to it.
#[derive(Clone)]
pub(crate) struct Target {
    pub connector: Connector,
    pub endpoint: Endpoint,
    pub address: watch::Receiver<String>,
    /// The leader to which the endpoint, a follower, forwards the connection.
    pub forwards_to: Option<ReplicaId>,
}

impl Target {
    pub fn get_address(&self) -> String {
        self.address.borrow().clone()
    }

    /// Resolves the address again, and connects.
    pub async fn connect(&self) -> Result<Connection, ClientError> {
        let address = self.get_address();
        let result = self.connector.connect(&address, self.endpoint).await;
        let mut connection = result.map_err(|error| match error {
            TransportError::Service(cause) if !cause.is_retryable() => {
                ClientError::Handshake { endpoint: self.endpoint, address, cause }
            }
            error => self.convert_error(error),
        })?;
        if let Some(leader) = self.forwards_to {
            // A refusal fails only this route.
            let reply = connection.call(&ForwardToLeader { leader }).await;
            reply.map_err(|error| self.convert_error(std::io::Error::other(error)))?;
        }
        Ok(connection)
    }

    pub fn convert_error(&self, error: impl Into<TransportError>) -> ClientError {
        ClientError::from_transport(self.endpoint, &self.get_address(), error.into())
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

async fn run_connection(channel: Weak<Channel>, target: Target) {
    let mut address = target.address.clone();
    address.mark_unchanged();
    let create_error = |reason| Err(target.convert_error(std::io::Error::other(reason)));
    // A set polls a future only after its own wake-up, so a reply costs the checks nothing.
    let mut checks = FuturesUnordered::from_iter([async {
        tokio::select! {
            Ok(()) = address.changed() => create_error("the address has changed"),
            () = wait_until_stale(&channel, &target) => create_error("it has become silent"),
        }
    }]);
    let result = tokio::select! {
        biased;
        result = deliver_replies(&channel, &target) => result,
        Some(result) = checks.next() => result,
    };
    if let Err(error) = result
        && let Some(channel) = channel.upgrade()
    {
        tracing::debug!(%error, "connection ended");
        channel.pressure.store(0, Relaxed);
        channel.lock_state().fail_requests(error);
    }
}

/// Returns once the channel's connection answers nothing, but a new one to `target` does. The
/// connection to a paused endpoint stays, with its requests.
async fn wait_until_stale(channel: &Weak<Channel>, target: &Target) {
    let (mut frame_count, mut silent_check_count, mut has_replacement) = (0, 0, false);
    loop {
        sleep(SILENCE_CHECK_INTERVAL).await;
        {
            let Some(channel) = channel.upgrade() else { return };
            let state = channel.lock_state();
            let is_silent = std::mem::replace(&mut frame_count, state.frame_count) == frame_count
                && (state.has_abandoned_request || !state.requests.is_empty());
            let Some(sender) = state.sender.as_ref().filter(|_| is_silent) else {
                (silent_check_count, has_replacement) = (0, false);
                continue;
            };
            silent_check_count += 1;
            if has_replacement {
                return;
            } else if silent_check_count == 1 {
                // A request may wait for long, but this one is answered at once.
                sender.send(|output| GetLogView {}.encode(output, PING_REQUEST_ID));
                continue;
            }
        }
        has_replacement = Box::pin(target.connect()).await.is_ok();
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
