//! Feeds subscribers. Each is either in a partition of the [`live`] fan-out or in [`catch_up`], and
//! carries its own position between the two.

mod catch_up;
mod live;
mod memory_limit;
mod partitions;
mod read_ahead;
mod session;
mod target;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use surgepage_format::{Position, RecordError};
use surgepage_log::fanout::{Fanout, Subscriber};
use surgepage_protocol::ServiceError;
use tokio::sync::mpsc;

use self::catch_up::CatchUp;
use self::partitions::LivePartitions;
pub(crate) use self::session::SubscriptionSession;
use self::target::Target;
use crate::LogHandle;
use crate::feed_trees::FeedService;
use crate::threads::spawn_runtime_thread;

/// How often an idle subscriber gets a frame.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(80);

/// The bounds on the unsent bytes of one subscriber, and of all together.
const MAX_QUEUE_BYTES: usize = 4 << 20;
const TOTAL_QUEUE_BYTES: usize = 512 << 20;

/// The bound on what one subscriber's share of a batch adds to its queue. Both bounds together
/// hold the largest batch, so that only one that expands is split twice.
const MAX_BATCH_QUEUE_BYTES: usize = 16 << 20;

type Subscribers = Vec<Subscriber<Target>>;

#[derive(Clone)]
pub(crate) struct Subscriptions {
    pub handle: LogHandle,
    pub feeds: Arc<FeedService>,
    partitions: Arc<LivePartitions>,
}

impl Subscriptions {
    pub fn spawn(handle: LogHandle) -> io::Result<Self> {
        // This queue only holds subscribers that have passed through a partition's bounded one.
        let (catch_up_sender, catch_up_receiver) = mpsc::unbounded_channel();
        let partitions = Arc::new(LivePartitions::new(catch_up_sender)?);
        let catch_up = CatchUp::new(handle.clone()).feed_subscribers(catch_up_receiver);
        spawn_runtime_thread("log-catch-up")?.spawn(catch_up);
        Ok(Self { handle, feeds: Arc::new(FeedService::new()), partitions })
    }
}

/// Returns the unsent bytes above which a subscriber gets no more frames for now.
fn get_queue_limit(handle: &LogHandle) -> usize {
    get_queue_share(handle).min(MAX_QUEUE_BYTES)
}

/// Returns the unsent bytes above which a subscriber pauses even within a batch.
fn get_pause_limit(handle: &LogHandle) -> usize {
    get_queue_limit(handle) + get_queue_share(handle).min(MAX_BATCH_QUEUE_BYTES)
}

fn get_queue_share(handle: &LogHandle) -> usize {
    TOTAL_QUEUE_BYTES / handle.0.gauges.subscriber_count.load(Relaxed).max(1) as usize
}

/// Creates a fan-out at the lowest position of `subscribers`, but not after `max_position`.
fn create_fanout(
    handle: &LogHandle,
    max_position: Position,
    mut subscribers: Subscribers,
) -> Fanout<Target> {
    subscribers.sort_by_key(|subscriber| subscriber.target.connection.id);
    let position =
        subscribers.iter().map(Subscriber::get_sent_position).fold(max_position, Ord::min);
    let mut fanout =
        Fanout::new(handle.0.format.clone(), handle.get_config().shard_count, position);
    for mut subscriber in subscribers {
        subscriber.target.is_paused = false;
        subscriber.resume_entries();
        fanout.add_subscriber(subscriber);
    }
    fanout
}

/// Updates the frames' header fields, announces a new term, and ends the subscriptions of earlier
/// epochs and those that need full-page images. Call it between reading entries and pushing them.
fn update_progress(handle: &LogHandle, fanout: &mut Fanout<Target>) {
    let (origin, has_metadata) = handle.inspect_replica(|replica| {
        fanout.set_progress(replica.get_log().get_progress());
        let state = replica.get_log().get_state();
        (
            state.get_lineage().get_newest_origin().unwrap_or_default(),
            state.get_metadata().is_some(),
        )
    });
    // A PostgreSQL primary omits full-page images only after it has committed its metadata.
    let is_refused = |target: &Target| has_metadata && target.needs_images;
    for Subscriber { target, .. } in fanout
        .remove_subscribers(|target| is_refused(target) || !target.follow_origin(handle, origin))
    {
        target.send_error(&match is_refused(&target) {
            true => ServiceError::invalid(
                "the subscriber has protocol version 1, and the WAL of an upgraded primary can lack \
                 full-page images; upgrade it as docs/upgrading.md describes",
            ),
            false => ServiceError::unavailable("the log began a new epoch"),
        });
    }
}

fn convert_split_error(error: RecordError) -> ServiceError {
    ServiceError::corrupt(format!("a saved batch does not split: {error}"))
}

fn end_subscriptions(fanout: &mut Fanout<Target>, error: &ServiceError) {
    for subscriber in fanout.remove_subscribers(|_| true) {
        subscriber.target.send_error(error);
    }
}
