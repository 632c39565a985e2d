//! Keeps clients' subscriptions within the limit on unread replies. Each subscriber gets its own
//! copy of a batch, so the room for that copy is checked before it is made.

use std::time::{Duration, Instant};

use surgepage_log::fanout::Fanout;

use super::{Subscribers, Target};

/// After this wait, one client at a time gets a batch that exceeds the room. Slow subscribers that
/// keep taking small batches would otherwise never leave room for a large one.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Removes the clients for which the next `byte_count` bytes of log have no room. They continue
/// once [`Target::has_room`].
pub(super) fn defer_clients(fanout: &mut Fanout<Target>, byte_count: usize) -> Subscribers {
    let mut limits = fanout.iterate_targets().filter_map(|target| target.backlog_limit.as_ref());
    let Some(limit) = limits.next().filter(|_| byte_count > 0) else { return Vec::new() };
    let max_client_count = limit.make_room(byte_count);
    if limits.count() < max_client_count {
        return Vec::new();
    }
    fanout.send_frames(false);
    let (mut clients, now) =
        (fanout.remove_subscribers(|target| target.backlog_limit.is_some()), Instant::now());
    // A client at a later position may not need this log, so it must not displace one that does.
    clients.sort_by_key(|client| {
        (client.get_sent_position(), client.target.deferral_time.unwrap_or(now))
    });
    let client_count = max_client_count.max(usize::from(clients[0].target.may_exceed_room()));
    clients.drain(..client_count).for_each(|client| fanout.add_subscriber(client));
    for client in &mut clients {
        client.target.deferred_bytes = byte_count;
        client.target.deferral_time.get_or_insert(now);
    }
    clients
}

impl Target {
    /// Returns whether the log for which the subscriber was deferred, if any, now has room.
    pub fn has_room(&self) -> bool {
        self.deferred_bytes == 0
            || self
                .backlog_limit
                .as_ref()
                .is_none_or(|limit| limit.make_room(self.deferred_bytes) > 0)
            || self.may_exceed_room()
    }

    fn may_exceed_room(&self) -> bool {
        self.deferral_time.is_some_and(|time| time.elapsed() >= DEFERRAL_TIMEOUT)
            && self.backlog_limit.as_ref().is_some_and(|limit| limit.is_within_half())
    }
}
