//! Feeds subscribers. Those at the end of the log share one fan-out that never waits for anything.
//! One that is behind or slow gets its own task, and rejoins when it has caught up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use surgepage_format::{Position, RecordError};
use surgepage_log::Replica;
use surgepage_log::entry::Entry;
use surgepage_log::fanout::{Fanout, FrameTarget, Subscriber};
use surgepage_log::storage::{ReadError, ReadStart};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_protocol::records::RecordsFrame;
use surgepage_transport::FrameSender;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

use crate::LogHandle;

/// How often an idle subscriber gets a frame.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(80);

/// A subscriber with more unsent bytes leaves the shared fan-out.
const MAX_LIVE_QUEUE_BYTES: usize = 4 << 20;

/// A subscriber that is catching up gets more once its queue is this short.
const CATCH_UP_QUEUE_BYTES: usize = 512 << 10;

/// How much log the shared fan-out handles before it lets other tasks run.
const ROUND_BYTES: usize = 2 << 20;

const MAX_JOINING_SUBSCRIBERS: usize = 64;

/// The connection and the request to which a subscription's frames belong.
pub(crate) struct Target {
    sender: FrameSender,
    request_id: u64,
    is_cancelled: Arc<AtomicBool>,
}

impl Target {
    fn is_closed(&self) -> bool {
        self.is_cancelled.load(Relaxed)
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
    join_sender: mpsc::Sender<Subscriber<Target>>,
}

impl Subscriptions {
    pub fn spawn(handle: LogHandle) -> Self {
        let (join_sender, join_receiver) = mpsc::channel(MAX_JOINING_SUBSCRIBERS);
        let subscriptions = Self { handle, join_sender };
        tokio::spawn(subscriptions.clone().run_shared_fanout(join_receiver));
        subscriptions
    }

    /// Sends the successful reply to `request`, and starts its frames.
    pub async fn start_subscription(
        &self,
        sender: &FrameSender,
        request_id: u64,
        Subscribe { start, shards }: Subscribe,
    ) -> Result<SubscriptionGuard, ServiceError> {
        let config = self.handle.get_config();
        let last_shard = shards.as_ref().and_then(|shards| shards.0.last());
        if let Some(shard) = last_shard.filter(|shard| shard.0 >= config.shard_count) {
            let reason =
                format!("shard {} is not below shard_count {}", shard.0, config.shard_count);
            return Err(ServiceError::Invalid { reason });
        }
        self.handle.inspect_replica(Replica::check_proven)?;
        sender.send(|output| Subscribe::encode_reply(output, request_id, &Ok(())));
        self.handle.0.gauges.subscriber_count.fetch_add(1, Relaxed);
        let guard = SubscriptionGuard { handle: self.handle.clone(), is_cancelled: Arc::default() };
        let is_cancelled = guard.is_cancelled.clone();
        let target = Target { sender: sender.clone(), request_id, is_cancelled };
        let _ = self.join_sender.send(Subscriber::new(target, start, shards)).await;
        Ok(guard)
    }

    async fn run_shared_fanout(self, mut join_receiver: mpsc::Receiver<Subscriber<Target>>) {
        let mut saved_position = self.handle.watch_saved_position();
        let mut heartbeats = tokio::time::interval(HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut fanout = self.create_fanout(Position(0));
        loop {
            let (position, is_active) = (fanout.get_position(), fanout.get_subscriber_count() > 0);
            let is_heartbeat = tokio::select! {
                biased;
                _ = heartbeats.tick(), if is_active => true,
                Some(subscriber) = join_receiver.recv() => {
                    self.join_shared_fanout(&mut fanout, subscriber);
                    false
                }
                _ = saved_position.wait_for(|saved| *saved > position), if is_active => false,
            };
            if fanout.get_subscriber_count() > 0 {
                self.run_round(&mut fanout, is_heartbeat);
            }
            if fanout.get_position().bytes_since(position) >= ROUND_BYTES as u64 / 2 {
                tokio::task::yield_now().await;
            }
        }
    }

    fn run_round(&self, fanout: &mut Fanout<Target>, is_heartbeat: bool) {
        let is_cached = match self.push_cached_entries(fanout, ROUND_BYTES) {
            Ok(is_cached) => is_cached,
            Err(error) => return end_subscriptions(fanout, &error),
        };
        fanout.send_frames(is_heartbeat);
        let is_slow = |target: &Target| target.sender.get_queued_bytes() > MAX_LIVE_QUEUE_BYTES;
        for subscriber in
            fanout.remove_subscribers(|target| !is_cached || target.is_closed() || is_slow(target))
        {
            tokio::spawn(self.clone().run_catch_up(self.isolate_subscriber(subscriber)));
        }
        if is_heartbeat && !self.handle.inspect_replica(Replica::is_current) {
            let reason = format!("log replica {} is behind or has no leader", self.handle.get_id());
            end_subscriptions(fanout, &ServiceError::Unavailable { reason });
        }
    }

    /// Closes a small gap at once, since the shared fan-out would move on during any other attempt.
    fn join_shared_fanout(&self, shared: &mut Fanout<Target>, subscriber: Subscriber<Target>) {
        if shared.get_subscriber_count() == 0 {
            *shared = self.create_fanout(*self.handle.watch_saved_position().borrow());
        }
        let mut fanout = self.isolate_subscriber(subscriber);
        if shared.get_position().bytes_since(fanout.get_position()) <= ROUND_BYTES as u64 {
            if let Err(error) = self.push_cached_entries(&mut fanout, 2 * ROUND_BYTES) {
                return end_subscriptions(&mut fanout, &error);
            }
            fanout.send_frames(true);
        }
        if fanout.get_position() < shared.get_position() {
            tokio::spawn(self.clone().run_catch_up(fanout));
            return;
        }
        for subscriber in fanout.remove_subscribers(|_| true) {
            shared.add_subscriber(subscriber);
        }
    }

    async fn run_catch_up(self, mut fanout: Fanout<Target>) {
        let saved_position = self.handle.watch_saved_position();
        loop {
            let Some(target) = fanout.iterate_targets().next() else { return };
            let queue_drained = target.sender.wait_until_below(CATCH_UP_QUEUE_BYTES);
            let has_drained = tokio::time::timeout(HEARTBEAT_INTERVAL, queue_drained).await.is_ok();
            if target.is_closed() {
                return;
            } else if !has_drained {
                continue;
            }
            if let Err(error) = self.push_next_batches(&mut fanout).await {
                return end_subscriptions(&mut fanout, &error);
            }
            fanout.send_frames(false);
            if saved_position.borrow().bytes_since(fanout.get_position()) < ROUND_BYTES as u64 / 2 {
                break;
            }
            tokio::task::yield_now().await;
        }
        for subscriber in fanout.remove_subscribers(|_| true) {
            let _ = self.join_sender.send(subscriber).await;
        }
    }

    /// Pushes the next part of the log, from wherever it is.
    async fn push_next_batches(&self, fanout: &mut Fanout<Target>) -> Result<(), ServiceError> {
        fanout
            .set_progress(self.handle.inspect_replica(|replica| replica.get_log().get_progress()));
        let position = fanout.get_position();
        match self.handle.read_entries(ReadStart::AfterPosition(position)).await {
            Err(ReadError::Trimmed { log_start }) if self.handle.get_config().no_archive => {
                Err(ServiceError::TooOld {
                    requested: position,
                    oldest_readable: log_start.position,
                })
            }
            Err(ReadError::Trimmed { log_start }) => {
                let push_batch = |batch: surgepage_archive::Batch| {
                    fanout.push_batch(batch.start, &batch.bytes).map_err(convert_split_error)
                };
                self.handle.0.archive.read_batches(position, log_start.position, push_batch).await
            }
            entries => push_entries(fanout, &entries?),
        }
    }

    /// Pushes the next entries from memory. Returns `false` if they are no longer there.
    fn push_cached_entries(
        &self,
        fanout: &mut Fanout<Target>,
        max_bytes: usize,
    ) -> Result<bool, ServiceError> {
        let start = ReadStart::AfterPosition(fanout.get_position());
        let entries = self.handle.inspect_replica(|replica| {
            fanout.set_progress(replica.get_log().get_progress());
            replica.get_log().read_committed(start, max_bytes)
        });
        entries.map_or(Ok(false), |entries| push_entries(fanout, &entries).map(|()| true))
    }

    fn create_fanout(&self, position: Position) -> Fanout<Target> {
        Fanout::new(self.handle.0.format.clone(), self.handle.get_config().shard_count, position)
    }

    fn isolate_subscriber(&self, subscriber: Subscriber<Target>) -> Fanout<Target> {
        let mut fanout = self.create_fanout(subscriber.get_sent_position());
        fanout.add_subscriber(subscriber);
        fanout
    }
}

fn push_entries(fanout: &mut Fanout<Target>, entries: &[Entry]) -> Result<(), ServiceError> {
    fanout.push_entries(entries).map_err(convert_split_error)
}

pub(crate) fn convert_split_error(error: RecordError) -> ServiceError {
    ServiceError::Corrupt { reason: format!("a saved batch does not split: {error}") }
}

fn end_subscriptions(fanout: &mut Fanout<Target>, error: &ServiceError) {
    for subscriber in fanout.remove_subscribers(|_| true) {
        subscriber.target.send_error(error);
    }
}
