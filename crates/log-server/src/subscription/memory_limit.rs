//! Keeps clients' subscriptions within the limit on unread replies. Each subscriber gets its own
//! copy of a batch, so the room for that copy is checked before it is made.

use surgepage_log::fanout::Fanout;

use super::{Subscribers, Target};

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
    let mut client_count = 0;
    let mut deferred = fanout.remove_subscribers(|target| {
        client_count += usize::from(target.backlog_limit.is_some());
        target.backlog_limit.is_some() && client_count > max_client_count
    });
    deferred.iter_mut().for_each(|subscriber| subscriber.target.deferred_bytes = byte_count);
    deferred
}

impl Target {
    /// Returns whether the log for which the subscriber was deferred, if any, now has room.
    pub fn has_room(&self) -> bool {
        self.deferred_bytes == 0
            || self
                .backlog_limit
                .as_ref()
                .is_none_or(|limit| limit.make_room(self.deferred_bytes) > 0)
    }
}
