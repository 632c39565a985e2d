//! A client's membership in a feed: it follows the end of the log from the source that the leader
//! assigns, whether or not the application keeps up, and forwards it to other members.
//!
//! See `journal/design/log/feeds.md`.

mod buffer;
mod compression;
mod server;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use surgepage_format::{Position, compute_checksum};
use surgepage_protocol::control::feed::{FeedAssignment, FeedParent, JOIN_INTERVAL, JoinFeed};
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::lineage::Lineage;
use surgepage_transport::{Connection, Endpoint, Listener, TransportError};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::buffer::FrameBuffer;
pub(crate) use self::buffer::{BufferedFrame, FrameCursor};
pub(crate) use self::compression::decompress_body;
use crate::activity::generate_id;
use crate::{Client, ClientError, Subscription};

/// A member reports a root that lacks the position of this many assignments ago. Each level below
/// waits for one more, up to the maximum, so that the children of a failed member act first.
const MIN_LAG_ASSIGNMENTS: usize = 3;
const MAX_LAG_ASSIGNMENTS: usize = 7;

/// Each recent report doubles that number up to this many times. When several parents in turn lag, the
/// likelier cause is a shortage of CPU time, which changes of the tree make worse.
const MAX_LAG_BACKOFF_EXPONENT: u32 = 2;

/// A report is recent until this many assignments have passed without one.
const REPORT_MEMORY_ASSIGNMENTS: usize = 100;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// The delay after a refusal that is not retryable.
const REFUSAL_DELAY: Duration = Duration::from_secs(5);

/// Returns the text that names the feed of `request`.
fn describe_feed(request: &Subscribe) -> Arc<str> {
    let request = Subscribe { start: Position(0), origin: None, ..request.clone() };
    serde_json::to_string(&request).expect("protocol types serialize to JSON").into()
}

/// A membership, which ends when it is dropped.
pub(crate) struct FeedMember {
    buffer: watch::Receiver<FrameBuffer>,
    _task: JoinSet<()>,
}

impl FeedMember {
    /// Joins the feed of `request` on the current runtime.
    pub fn spawn(client: Client, request: Subscribe) -> Self {
        let (sender, buffer) = watch::channel(FrameBuffer::default());
        let mut task = JoinSet::new();
        task.spawn(async move {
            loop {
                let Err(error) = follow_feed(&client, &request, &sender).await;
                // The application's own subscription reports a failure that lasts.
                tracing::debug!(%error, "leaving the feed");
                sender.send_modify(FrameBuffer::clear_frames);
                sleep(if error.is_retryable() { JOIN_INTERVAL } else { REFUSAL_DELAY }).await;
            }
        });
        Self { buffer, _task: task }
    }

    /// See [`FrameCursor::open`].
    pub fn open_cursor(&self, start: Position) -> Option<(FrameCursor, Arc<Lineage>)> {
        FrameCursor::open(&self.buffer, start)
    }

    /// See [`FrameCursor::open_at_newest`].
    pub async fn wait_for_newest_frame(&self) -> (FrameCursor, Position) {
        FrameCursor::open_at_newest(&self.buffer).await
    }
}

async fn follow_feed(
    client: &Client,
    request: &Subscribe,
    buffer: &watch::Sender<FrameBuffer>,
) -> Result<Infallible, ClientError> {
    let start = client.get_saved_position().await?;
    let mut source = Subscription::new(client, Subscribe { start, ..request.clone() });
    let first_frame = source.read_buffered_frame().await?;
    buffer.send_modify(|buffer| buffer.push_frame(first_frame));
    let (feed, member, mut tasks) = (describe_feed(request), generate_id() as u32, JoinSet::new());
    let address = match bind_listener(&source, client, member) {
        Ok(listener) => listener.map(|(listener, address)| {
            tasks.spawn(server::serve_children(listener, feed.clone(), buffer.subscribe()));
            address
        }),
        Err(error) => {
            tracing::warn!(%error, "cannot listen for other subscribers of the log");
            None
        }
    };
    let feed = compute_checksum(feed.as_bytes());
    let mut member = MemberState {
        client: client.clone(),
        source,
        join_request: JoinFeed { feed, member, address, failed_parent: None },
        join_call: JoinSet::new(),
        parent: None,
        parent_attempt: JoinSet::new(),
        attempted_parent: None,
        saved_positions: VecDeque::new(),
        reports: RecentReports::default(),
    };
    member.start_join_call(Duration::ZERO);
    loop {
        tokio::select! {
            biased;
            Some(Ok(result)) = member.join_call.join_next() => member.handle_assignment(result),
            Some(Ok(result)) = member.parent_attempt.join_next() => member.handle_attempt(result),
            frame = member.source.read_buffered_frame() => {
                let frame = frame?;
                buffer.send_modify(|buffer| buffer.push_frame(frame));
            }
        }
    }
}

/// Listens on the interface that reaches the log, unless other members would refuse the credential.
fn bind_listener(
    source: &Subscription,
    client: &Client,
    member: u32,
) -> std::io::Result<Option<(Listener, SocketAddr)>> {
    if !client.get_connector().can_forward_log() {
        return Ok(None);
    }
    let host = source.get_local_address()?.ip();
    let listener = Listener::bind_subscriber(client.get_config(), host, member)?;
    listener.get_local_address().map(|address| Some((listener, address)))
}

type AttemptResult = Result<Option<(Connection, Lineage)>, TransportError>;

struct MemberState {
    client: Client,
    source: Subscription,
    join_request: JoinFeed,
    join_call: JoinSet<Result<FeedAssignment, ClientError>>,
    /// The member whose connection `source` has adopted last.
    parent: Option<FeedParent>,
    /// The subscription to `attempted_parent`. Meanwhile, `source` continues.
    parent_attempt: JoinSet<AttemptResult>,
    attempted_parent: Option<FeedParent>,
    /// Those of the assignments since `parent` was adopted or reported, newest first. Unlike a
    /// clock, they do not advance while this process is paused.
    saved_positions: VecDeque<Position>,
    reports: RecentReports,
}

#[derive(Default)]
struct RecentReports {
    report_count: u32,
    last_parent: Option<u32>,
    /// The assignments since the last report.
    assignment_count: usize,
}

impl RecentReports {
    fn add_assignment(&mut self) {
        self.assignment_count += 1;
        if self.assignment_count > REPORT_MEMORY_ASSIGNMENTS {
            *self = Self::default();
        }
    }

    /// Returns the age in assignments of the position that a parent at `depth` must have sent.
    fn get_max_lag(&self, depth: u32) -> usize {
        (MIN_LAG_ASSIGNMENTS + depth as usize).min(MAX_LAG_ASSIGNMENTS)
            << self.report_count.min(MAX_LAG_BACKOFF_EXPONENT)
    }

    /// Returns whether to wait before connecting to `member`, which the leader may assign again.
    fn should_delay_attempt(&self, member: u32) -> bool {
        self.last_parent == Some(member)
            && self.assignment_count < 2_usize.saturating_pow(self.report_count)
    }
}

impl MemberState {
    fn start_join_call(&mut self, delay: Duration) {
        let (client, request) = (self.client.clone(), self.join_request);
        self.join_request.failed_parent = None;
        self.join_call.spawn(async move {
            sleep(delay).await;
            client.shared.log_service.call_leader(&request, client.timeout).await
        });
    }

    fn handle_assignment(&mut self, result: Result<FeedAssignment, ClientError>) {
        let FeedAssignment { parent, saved } = match result {
            Ok(assignment) => assignment,
            Err(error) if error.is_retryable() => return self.start_join_call(JOIN_INTERVAL),
            Err(_) => return self.start_join_call(REFUSAL_DELAY),
        };
        self.reports.add_assignment();
        self.saved_positions.truncate(MAX_LAG_ASSIGNMENTS << MAX_LAG_BACKOFF_EXPONENT);
        self.saved_positions.push_front(saved);
        if let Some(FeedParent { member, address, depth }) = self.parent {
            let index = self.reports.get_max_lag(depth);
            let due_position = self.saved_positions.get(index).copied().unwrap_or_default();
            if !self.source.has_parent() || self.source.get_request().start < due_position {
                tracing::info!(%address, "the subscriber that forwards the log has failed or lags");
                self.report_parent(member);
                // A parent that only lags stays the source until its successor has answered.
                self.parent.take_if(|_| !self.source.has_parent());
                self.saved_positions.clear();
            }
        }
        if self.join_request.failed_parent.is_some() {
            return self.start_join_call(Duration::ZERO);
        }
        let get_id = |parent: Option<FeedParent>| parent.map(|parent| parent.member);
        if get_id(parent) != get_id(self.attempted_parent) {
            (self.parent_attempt, self.attempted_parent) = (JoinSet::new(), None);
        }
        match parent {
            _ if get_id(parent) == get_id(self.parent) => self.parent = parent,
            None => self.leave_parent(),
            Some(parent) if self.reports.should_delay_attempt(parent.member) => {}
            Some(parent) if self.attempted_parent.is_none() => self.start_attempt(parent),
            Some(_) => {}
        }
        self.start_join_call(JOIN_INTERVAL);
    }

    fn report_parent(&mut self, member: u32) {
        self.join_request.failed_parent = Some(member);
        let report_count = self.reports.report_count.saturating_add(1);
        self.reports =
            RecentReports { report_count, last_parent: Some(member), assignment_count: 0 };
    }

    fn leave_parent(&mut self) {
        self.parent = None;
        self.source.leave_parent();
    }

    fn start_attempt(&mut self, parent: FeedParent) {
        let (connector, request) =
            (self.client.get_connector().clone(), self.source.get_request().clone());
        let attempt = timeout(CONNECT_TIMEOUT, async move {
            let endpoint = Endpoint::Subscriber(parent.member);
            let mut connection = connector.connect(&parent.address.to_string(), endpoint).await?;
            match connection.call(&request).await {
                Ok(lineage) => Ok(Some((connection, lineage))),
                // This member has to catch up from a replica first.
                Err(TransportError::Service(error)) if error.is_retryable() => Ok(None),
                Err(error) => Err(error),
            }
        });
        self.attempted_parent = Some(parent);
        self.parent_attempt.spawn(async { attempt.await.map_err(std::io::Error::from)? });
    }

    fn handle_attempt(&mut self, result: AttemptResult) {
        let parent = self.attempted_parent.take().expect("an attempt has a parent");
        match result {
            Ok(Some((connection, lineage))) => {
                if self.source.adopt_parent(connection, lineage) {
                    tracing::debug!(address = %parent.address, "following another subscriber");
                    self.parent = Some(parent);
                    self.saved_positions.clear();
                }
            }
            // The leader may have given the current parent another child.
            Ok(None) => self.leave_parent(),
            Err(error) => {
                let address = parent.address;
                tracing::info!(%address, %error, "cannot get the log from another subscriber");
                self.report_parent(parent.member);
            }
        }
    }
}
