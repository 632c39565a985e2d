//! One partition of the subscribers at the end of the log. It never waits for a disk or a socket.

use surgepage_format::Position;
use surgepage_log::Replica;
use surgepage_log::entry::Entry;
use surgepage_log::fanout::Fanout;
use surgepage_log::storage::ReadStart;
use surgepage_protocol::ServiceError;
use tokio::sync::mpsc;
use tokio::task::unconstrained;
use tokio::time::MissedTickBehavior;

use super::memory_limit::defer_clients;
use super::{
    HEARTBEAT_INTERVAL, Subscribers, Target, convert_split_error, create_fanout, end_subscriptions,
    get_queue_limit, update_progress,
};
use crate::LogHandle;

/// How much log one round handles before it lets other tasks run.
const ROUND_BYTES: usize = 2 << 20;

/// A joining subscriber's gap up to this size is closed at once, since the log would move on
/// during any other attempt.
pub(super) const MAX_JOIN_GAP_BYTES: u64 = 4 << 20;

pub(super) struct LiveFanout {
    handle: LogHandle,
    fanout: Fanout<Target>,
    catch_up_sender: mpsc::UnboundedSender<Subscribers>,
}

impl LiveFanout {
    pub fn new(handle: LogHandle, catch_up_sender: mpsc::UnboundedSender<Subscribers>) -> Self {
        Self { fanout: create_fanout(&handle, Position(0), Vec::new()), handle, catch_up_sender }
    }

    pub async fn feed_subscribers(mut self, mut join_receiver: mpsc::Receiver<Subscribers>) {
        let mut saved_position = self.handle.watch_saved_position();
        let mut heartbeats = tokio::time::interval(HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let (position, mut joining) = (self.fanout.get_position(), Vec::new());
            let is_active = self.fanout.get_subscriber_count() > 0;
            let is_heartbeat = tokio::select! {
                biased;
                _ = heartbeats.tick(), if is_active => true,
                count = join_receiver.recv_many(&mut joining, usize::MAX) => match count {
                    // The process is exiting.
                    0 => return,
                    _ => false,
                },
                _ = saved_position.wait_for(|saved| *saved > position), if is_active => false,
            };
            // Tokio's budget for one poll would defer every write after the 128th.
            unconstrained(async {
                let joining = joining.into_iter().flatten();
                let joining = Vec::from_iter(joining.filter(|entry| !entry.target.is_closed()));
                if !joining.is_empty() {
                    self.add_subscribers(joining);
                }
                if self.fanout.get_subscriber_count() > 0 {
                    self.run_round(is_heartbeat);
                }
            })
            .await;
            if self.fanout.get_position().bytes_since(position) >= ROUND_BYTES as u64 / 2 {
                tokio::task::yield_now().await;
            }
        }
    }

    fn run_round(&mut self, is_heartbeat: bool) {
        let deferred =
            push_cached_entries(&self.handle, &mut self.fanout, ROUND_BYTES, Position::MAX);
        let is_cached = deferred.map(|deferred| self.start_catch_up(deferred)).is_some();
        self.fanout.send_frames(is_heartbeat);
        let queue_limit = get_queue_limit(&self.handle);
        let lagging = self.fanout.remove_subscribers(|target| {
            !is_cached || target.is_closed() || target.is_full(queue_limit)
        });
        self.start_catch_up(lagging);
        if is_heartbeat && !self.handle.inspect_replica(Replica::is_current) {
            let reason = format!("log replica {} is behind or has no leader", self.handle.get_id());
            end_subscriptions(&mut self.fanout, &ServiceError::unavailable(reason));
        }
    }

    fn add_subscribers(&mut self, mut subscribers: Subscribers) {
        if self.fanout.get_subscriber_count() == 0 {
            let saved = *self.handle.watch_saved_position().borrow();
            self.fanout = create_fanout(&self.handle, saved, Vec::new());
        }
        let position = self.fanout.get_position();
        let distant = subscribers.extract_if(.., |subscriber| {
            position.bytes_since(subscriber.get_sent_position()) > MAX_JOIN_GAP_BYTES
        });
        self.start_catch_up(distant.collect());
        subscribers.iter_mut().for_each(|subscriber| subscriber.target.is_live = true);
        let mut joining = create_fanout(&self.handle, position, subscribers);
        // Any later entry would be split twice, while the partition's subscribers wait.
        let max_bytes = 2 * MAX_JOIN_GAP_BYTES as usize;
        let deferred = push_cached_entries(&self.handle, &mut joining, max_bytes, position);
        self.start_catch_up(deferred.unwrap_or_default());
        joining.send_frames(true);
        let subscribers = joining.remove_subscribers(|_| true);
        if joining.get_position() < position {
            return self.start_catch_up(subscribers);
        }
        subscribers.into_iter().for_each(|subscriber| self.fanout.add_subscriber(subscriber));
    }

    fn start_catch_up(&self, mut subscribers: Subscribers) {
        subscribers.iter_mut().for_each(|subscriber| subscriber.target.is_live = false);
        if !subscribers.is_empty() {
            let _ = self.catch_up_sender.send(subscribers);
        }
    }
}

/// Pushes the next entries up to `end` from memory. Returns the subscribers that had no room for
/// them, or `None` if they are no longer there.
fn push_cached_entries(
    handle: &LogHandle,
    fanout: &mut Fanout<Target>,
    max_bytes: usize,
    end: Position,
) -> Option<Subscribers> {
    let start = ReadStart::AfterPosition(fanout.get_position());
    let entries =
        handle.inspect_replica(|replica| replica.get_log().read_committed(start, max_bytes));
    update_progress(handle, fanout);
    let entries = entries?;
    let entry_count = entries.partition_point(|entry| entry.end.position <= end);
    let byte_count = entries[..entry_count].iter().map(Entry::get_byte_count).sum();
    let deferred = defer_clients(fanout, byte_count);
    if let Err(error) = fanout.push_entries(&entries[..entry_count]) {
        end_subscriptions(fanout, &convert_split_error(error));
    }
    Some(deferred)
}
