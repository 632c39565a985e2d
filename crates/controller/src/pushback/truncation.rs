//! Admits truncations while memory or disk space limits writers, because they free it.
//!
//! Every other limit still applies, and a truncation never overtakes its writer's earlier appends.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::WriterId;
use surgepage_protocol::control::progress::{Resource, ResourceLimit};

use super::WriteLimiter;
use super::lag_bound::{THROTTLE_FRACTION, allows_append};
use crate::token_bucket::TokenBucket;

/// How much log with page records may accompany truncations during one shortage. It is also the
/// largest exempt batch.
pub const TRUNCATION_RESERVE_BYTES: u64 = 256 << 10;

/// A truncation takes memory too, until it leaves `history`.
const EXEMPT_BYTES_PER_SECOND: f64 = 65536.0;

#[derive(Debug)]
pub(super) struct TruncationReserve {
    used_bytes: u64,
    bucket: TokenBucket,
}

impl TruncationReserve {
    pub fn new(now: Duration) -> Self {
        let mut bucket = TokenBucket::new(Duration::from_secs(1));
        bucket.set_rate(now, EXEMPT_BYTES_PER_SECOND);
        Self { used_bytes: 0, bucket }
    }
}

fn is_freed_by_truncation(limit: &ResourceLimit) -> bool {
    matches!(limit.resource, Resource::Memory | Resource::DiskSpace)
}

impl<T> WriteLimiter<T> {
    /// Returns whether a resource that a truncation frees is slowing writers.
    pub fn has_space_shortage(&self, log_end: Position) -> bool {
        self.list_limits().any(|(_, limit)| {
            is_freed_by_truncation(&limit) && limit.get_free_fraction(log_end) < THROTTLE_FRACTION
        })
    }

    /// Admits a batch with a truncation during a [shortage](Self::has_space_shortage). Returns the
    /// queued appends of `writer`, which are admitted too and must enter the log first.
    pub fn try_admit_truncation(
        &mut self,
        now: Duration,
        log_end: Position,
        writer: WriterId,
        byte_count: u64,
        has_page_records: bool,
    ) -> Option<Vec<T>> {
        let queued_bytes = self.queue.sum_writer_bytes(writer);
        let total_bytes = queued_bytes + byte_count;
        let used_bytes =
            self.reserve.used_bytes + if has_page_records { total_bytes } else { queued_bytes };
        let is_allowed = self.list_limits().all(|(_, limit)| match limit.resource {
            Resource::ApplyLag => log_end + total_bytes <= limit.position_limit,
            _ => is_freed_by_truncation(&limit) || allows_append(&limit, log_end, total_bytes),
        });
        let TruncationReserve { bucket, .. } = &mut self.reserve;
        if !is_allowed
            || used_bytes > TRUNCATION_RESERVE_BYTES
            || !bucket.get_wait_time(now).is_zero()
        {
            return None;
        }
        bucket.charge_tokens(now, total_bytes as f64);
        self.reserve.used_bytes = used_bytes;
        Some(self.queue.take_writer_items(writer))
    }

    pub(super) fn refill_truncation_reserve(&mut self, log_end: Position) {
        if !self.has_space_shortage(log_end) {
            self.reserve.used_bytes = 0;
        }
    }
}
