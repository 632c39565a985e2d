//! Tells a limit that stops writers from one that only slows them.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{Resource, ResourceLimit};

use super::WriteLimiter;
use super::lag_bound::{THROTTLE_FRACTION, allows_append};

/// Writers count as stopped once a limit has admitted nothing for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A refused writer is assumed to be still waiting for this long.
const RESEND_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Stall {
    /// The time and the size of the latest append that waited.
    delayed_append: Option<(Duration, u64)>,
    /// When the free memory of a worker last stopped an append.
    memory_limit: Option<(Duration, WorkerId)>,
    /// Since when a limit has blocked appends, and the current such limit.
    cause: Option<(Duration, Option<WorkerId>, Resource)>,
}

impl<T> WriteLimiter<T> {
    /// Returns the limit that has stopped writers, even if none is waiting now.
    pub fn find_stall(&self) -> Option<(Option<WorkerId>, Resource)> {
        let (start_time, worker, resource) = self.stall.cause?;
        (self.tick_time >= start_time + STALL_TIMEOUT).then_some((worker, resource))
    }

    pub(super) fn update_stall(&mut self, now: Duration, log_end: Position) {
        let next_append = self.peek_next_size().map(|size| (now, size.byte_count));
        let delayed_append = next_append.or(self.stall.delayed_append);
        let byte_count = delayed_append.map_or(1, |(_, byte_count)| byte_count);
        let is_waiting = delayed_append.is_some_and(|(time, _)| now < time + RESEND_TIMEOUT);
        let exhausted_limit = self.list_limits().find(|(_, limit)| {
            limit.get_free_fraction(log_end) < THROTTLE_FRACTION
                && !allows_append(limit, log_end, byte_count)
        });
        let memory_limit = (self.find_memory_limit().map(|worker| (now, worker)))
            .or(self.stall.memory_limit.filter(|(time, _)| now < *time + RESEND_TIMEOUT));
        let get_resource = |(worker, limit): (_, ResourceLimit)| (worker, limit.resource);
        let limit = (exhausted_limit.map(get_resource))
            .or(memory_limit.map(|(_, worker)| (Some(worker), Resource::Memory)))
            .or(self.find_tightest_limit(log_end).filter(|_| is_waiting).map(get_resource));
        let start_time = self.stall.cause.map_or(now, |(start_time, ..)| start_time);
        let cause = limit.map(|(worker, resource)| (start_time, worker, resource));
        self.stall = Stall { delayed_append, memory_limit, cause };
    }
}
