//! Feeds subscribers. Each is either in the [`live`] fan-out or in [`catch_up`], and carries its own
//! position between the two.

mod catch_up;
mod live;
mod read_ahead;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use surgepage_format::{Position, RecordError};
use surgepage_log::fanout::{Fanout, FrameTarget, Subscriber};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::records::RecordsFrame;
use surgepage_transport::FrameSender;
use tokio::sync::mpsc;

use self::catch_up::CatchUp;
use self::live::LiveFanout;
use crate::LogHandle;

/// How often an idle subscriber gets a frame.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(80);

/// The bounds on the unsent bytes of one subscriber, and of all together.
const MAX_QUEUE_BYTES: usize = 4 << 20;
const TOTAL_QUEUE_BYTES: usize = 512 << 20;

const MAX_QUEUED_JOINS: usize = 1024;

type Subscribers = Vec<Subscriber<Target>>;

/// The connection and the request to which a subscription's frames belong.
pub(crate) struct Target {
    sender: FrameSender,
    request_id: u64,
    epoch: u64,
    /// The newest term that the subscriber has been told of.
    term: AtomicU64,
    is_cancelled: Arc<AtomicBool>,
}

impl Target {
    fn is_closed(&self) -> bool {
        self.is_cancelled.load(Relaxed)
    }

    /// Sends the lineage again if `origin` has a new term. Returns whether the epoch is the same.
    fn follow_origin(&self, handle: &LogHandle, origin: Origin) -> bool {
        if self.term.swap(origin.term, Relaxed) == origin.term {
            return origin.epoch == self.epoch;
        }
        let lineage =
            handle.inspect_replica(|replica| replica.get_log().get_state().get_lineage().clone());
        let is_same_epoch = lineage.get_epoch() == self.epoch;
        self.sender.send(|output| {
            if is_same_epoch && !self.is_closed() {
                Subscribe::encode_reply(output, self.request_id, &Ok(lineage));
            }
        });
        is_same_epoch
    }

    fn send_error(&self, error: &ServiceError) {
        self.sender.send(|output| {
            if !self.is_closed() {
                encode_error(output, self.request_id, WHOLE_REQUEST, error);
            }
        });
    }
}

impl FrameTarget for Target {
    fn send_frame(&mut self, frame: &RecordsFrame<'_>) {
        // The check holds the queue's lock, so no frame follows the reply to a newer subscription.
        self.sender.send(|output| {
            if !self.is_closed() {
                frame.encode(output, self.request_id);
            }
        });
    }
}

/// Ends a subscription when it is dropped.
pub(crate) struct SubscriptionGuard {
    handle: LogHandle,
    is_cancelled: Arc<AtomicBool>,
}

impl Drop for SubscriptionGuard {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Relaxed);
        self.handle.0.gauges.subscriber_count.fetch_sub(1, Relaxed);
    }
}

#[derive(Clone)]
pub(crate) struct Subscriptions {
    pub handle: LogHandle,
    join_sender: mpsc::Sender<Subscribers>,
}

impl Subscriptions {
    pub fn spawn(handle: LogHandle) -> Self {
        let (join_sender, join_receiver) = mpsc::channel(MAX_QUEUED_JOINS);
        // This queue only holds subscribers that have passed through the bounded one.
        let (catch_up_sender, catch_up_receiver) = mpsc::unbounded_channel();
        tokio::spawn(
            LiveFanout::new(handle.clone(), catch_up_sender).feed_subscribers(join_receiver),
        );
        tokio::spawn(
            CatchUp::new(handle.clone(), join_sender.clone()).feed_subscribers(catch_up_receiver),
        );
        Self { handle, join_sender }
    }

    /// Sends the successful reply to `request`, and starts its frames.
    pub async fn start_subscription(
        &self,
        sender: &FrameSender,
        request_id: u64,
        Subscribe { start, shards, origin }: Subscribe,
    ) -> Result<SubscriptionGuard, ServiceError> {
        let config = self.handle.get_config();
        let last_shard = shards.as_ref().and_then(|shards| shards.0.last());
        if let Some(shard) = last_shard.filter(|shard| shard.0 >= config.shard_count) {
            let reason =
                format!("shard {} is not below shard_count {}", shard.0, config.shard_count);
            return Err(ServiceError::Invalid { reason });
        }
        let lineage =
            self.handle.inspect_replica(|replica| replica.check_subscription(origin, start))?;
        self.handle.0.gauges.subscriber_count.fetch_add(1, Relaxed);
        let guard = SubscriptionGuard { handle: self.handle.clone(), is_cancelled: Arc::default() };
        let is_cancelled = guard.is_cancelled.clone();
        let Origin { epoch, term } = lineage.get_newest_origin().unwrap_or_default();
        let target =
            Target { sender: sender.clone(), request_id, epoch, term: term.into(), is_cancelled };
        sender.send(|output| Subscribe::encode_reply(output, request_id, &Ok(lineage)));
        let _ = self.join_sender.send(vec![Subscriber::new(target, start, shards)]).await;
        Ok(guard)
    }
}

/// Returns the unsent bytes above which a subscriber gets no more frames for now.
fn get_queue_limit(handle: &LogHandle) -> usize {
    let subscriber_count = handle.0.gauges.subscriber_count.load(Relaxed).max(1) as usize;
    (TOTAL_QUEUE_BYTES / subscriber_count).min(MAX_QUEUE_BYTES)
}

/// Creates a fan-out at the lowest position of `subscribers`, but not after `max_position`.
fn create_fanout(
    handle: &LogHandle,
    max_position: Position,
    subscribers: Subscribers,
) -> Fanout<Target> {
    let position =
        subscribers.iter().map(Subscriber::get_sent_position).fold(max_position, Ord::min);
    let mut fanout =
        Fanout::new(handle.0.format.clone(), handle.get_config().shard_count, position);
    subscribers.into_iter().for_each(|subscriber| fanout.add_subscriber(subscriber));
    fanout
}

/// Updates the frames' header fields, announces a new term, and ends the subscriptions of earlier
/// epochs. Call it between reading entries and pushing them.
fn update_progress(handle: &LogHandle, fanout: &mut Fanout<Target>) {
    let origin = handle.inspect_replica(|replica| {
        fanout.set_progress(replica.get_log().get_progress());
        replica.get_log().get_state().get_lineage().get_newest_origin().unwrap_or_default()
    });
    for subscriber in fanout.remove_subscribers(|target| !target.follow_origin(handle, origin)) {
        subscriber.target.send_error(&ServiceError::unavailable("the log began a new epoch"));
    }
}

fn convert_split_error(error: RecordError) -> ServiceError {
    ServiceError::Corrupt { reason: format!("a saved batch does not split: {error}") }
}

fn end_subscriptions(fanout: &mut Fanout<Target>, error: &ServiceError) {
    for subscriber in fanout.remove_subscribers(|_| true) {
        subscriber.target.send_error(error);
    }
}
