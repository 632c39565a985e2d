//! Admits truncations while memory or disk space limits writers, because they free it.
//!
//! A truncation never overtakes its writer's earlier appends, so it takes them along. Such page
//! records use reserves that the workers measure. During a shortage of memory their number is
//! bounded too: each may add a page to the index, and a worker whose index is full reaches no later
//! truncation.

use std::collections::BTreeSet;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::progress::{FullWorker, ReportProgress, Resource, ResourceLimit};
use surgepage_protocol::message::{MAX_EXEMPT_BATCH_BYTES, MAX_EXEMPT_PREFIX_BYTES};
use surgepage_protocol::{WorkerId, WriterId};

use super::WriteLimiter;
use super::lag_bound::{THROTTLE_FRACTION, allows_append};
use crate::token_bucket::TokenBucket;

/// How much log with page records may accompany truncations during one shortage, once a worker has
/// no reserve left. It is also the largest exempt batch.
pub const TRUNCATION_RESERVE_BYTES: u64 = MAX_EXEMPT_BATCH_BYTES;

/// The most that one page record counts against [`TRUNCATION_RESERVE_BYTES`] during a shortage of
/// memory. Its payload can be evicted, but its entry in the index cannot.
const MAX_INDEX_CHARGE_BYTES: u64 = 32;

/// A record of 26 bytes that creates a file takes this many times its size in a worker's memory.
const MEMORY_BYTES_PER_CHARGE_BYTE: u64 = 20;

/// Returns what a batch of `byte_count` bytes counts against [`WriteLimiter::get_index_budget`].
pub fn compute_index_charge(byte_count: u64, page_record_count: u64) -> u64 {
    byte_count.min(page_record_count * MAX_INDEX_CHARGE_BYTES)
}

/// A truncation takes memory too, until it leaves `history`.
const EXEMPT_BYTES_PER_SECOND: f64 = 65536.0;

#[derive(Debug)]
pub(super) struct TruncationReserve {
    used_bytes: u64,
    /// The sum of [`compute_index_charge`] over the exempt batches of this shortage of memory.
    index_charge_bytes: u64,
    bucket: TokenBucket,
    /// The workers whose latest report states no reserve.
    exhausted_workers: BTreeSet<WorkerId>,
    /// The end of the last exempt batch.
    pub truncation_end: Position,
}

impl TruncationReserve {
    pub fn new(now: Duration) -> Self {
        let mut bucket = TokenBucket::new(Duration::from_secs(1));
        bucket.set_rate(now, EXEMPT_BYTES_PER_SECOND);
        Self {
            used_bytes: 0,
            index_charge_bytes: 0,
            bucket,
            exhausted_workers: BTreeSet::new(),
            truncation_end: Position(0),
        }
    }

    pub fn record_report(&mut self, report: &ReportProgress) {
        if report.has_truncation_reserve {
            self.exhausted_workers.remove(&report.worker);
        } else {
            self.exhausted_workers.insert(report.worker);
        }
    }
}

fn is_freed_by_truncation(limit: &ResourceLimit) -> bool {
    matches!(limit.resource, Resource::Memory | Resource::DiskSpace)
}

impl<T> WriteLimiter<T> {
    /// Returns the end of the last exempt batch.
    pub fn get_truncation_end(&self) -> Position {
        self.reserve.truncation_end
    }

    /// Takes an earlier leader's [`Self::get_truncation_end`].
    pub fn set_truncation_end(&mut self, position: Position) {
        self.reserve.truncation_end = position;
    }

    /// Returns whether a resource that a truncation frees is slowing writers.
    pub fn has_space_shortage(&self, log_end: Position) -> bool {
        self.has_memory_shortage(log_end)
            || self.list_limits().any(|(_, limit)| {
                is_freed_by_truncation(&limit)
                    && limit.get_free_fraction(log_end) < THROTTLE_FRACTION
            })
    }

    /// Returns a worker whose live pages will soon stop writers until a truncation.
    pub fn find_full_worker(&self) -> Option<FullWorker> {
        self.workers.find_full_worker(self.tick_time)
    }

    /// Returns whether they have stopped writers.
    pub fn is_stopped_until_truncation(&self) -> bool {
        let resources = self.find_stall().zip(self.find_full_worker());
        resources.is_some_and(|((_, resource), worker)| resource == worker.resource)
    }

    fn has_memory_shortage(&self, log_end: Position) -> bool {
        self.workers.memory.find_exhausted_worker().is_some()
            || self.list_limits().any(|(_, limit)| {
                limit.resource == Resource::Memory
                    && limit.get_free_fraction(log_end) < THROTTLE_FRACTION
            })
    }

    /// Returns how much [`compute_index_charge`] exempt batches may still add, or `None` without a
    /// shortage of memory.
    pub fn get_index_budget(&self, log_end: Position) -> Option<u64> {
        // The charges start at 0 in each term, but the workers' measurements do not.
        let max_bytes = self.workers.memory.get_reserve_bytes() / MEMORY_BYTES_PER_CHARGE_BYTE;
        let budget_bytes = TRUNCATION_RESERVE_BYTES.saturating_sub(self.reserve.index_charge_bytes);
        self.has_memory_shortage(log_end).then_some(budget_bytes.min(max_bytes))
    }

    /// Subtracts `charge_bytes` from [`Self::get_index_budget`].
    pub fn charge_index_budget(&mut self, charge_bytes: u64) {
        self.reserve.index_charge_bytes += charge_bytes;
    }

    /// Returns the queued appends that a truncation of `writer` would take along.
    pub fn iter_queued_appends(&self, writer: WriterId) -> impl Iterator<Item = &T> {
        self.queue.iter_writer_items(writer)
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
        let mut used_bytes = self.reserve.used_bytes;
        if self.reserve.exhausted_workers.iter().any(|worker| self.is_in_sync(*worker)) {
            used_bytes += if has_page_records { total_bytes } else { queued_bytes };
        }
        let is_space_exhausted = (self.list_limits())
            .any(|(_, limit)| is_freed_by_truncation(&limit) && !allows_append(&limit, log_end, 1));
        let is_allowed = self.list_limits().all(|(_, limit)| match limit.resource {
            Resource::Memory | Resource::DiskSpace => true,
            Resource::ApplyLag => log_end + total_bytes <= limit.position_limit,
            Resource::LogSpace => allows_append(&limit, log_end, total_bytes),
            // A worker without space stops indexing and replay, so these end only with the shortage.
            Resource::PageChain | Resource::ReplayCpu | Resource::ReceiveLag => {
                is_space_exhausted || allows_append(&limit, log_end, total_bytes)
            }
        });
        let TruncationReserve { bucket, .. } = &mut self.reserve;
        if !is_allowed
            || queued_bytes > MAX_EXEMPT_PREFIX_BYTES
            || used_bytes > TRUNCATION_RESERVE_BYTES
            || !bucket.get_wait_time(now).is_zero()
        {
            return None;
        }
        // The cap bounds the delay of other writers' truncations.
        bucket.charge_tokens(now, total_bytes.min(MAX_EXEMPT_BATCH_BYTES) as f64);
        (self.reserve.used_bytes, self.reserve.truncation_end) =
            (used_bytes, log_end + total_bytes);
        Some(self.queue.take_writer_items(writer))
    }

    pub(super) fn refill_truncation_reserve(&mut self, log_end: Position) {
        if !self.has_space_shortage(log_end) {
            self.reserve.used_bytes = 0;
        }
        if !self.has_memory_shortage(log_end) {
            self.reserve.index_charge_bytes = 0;
        }
    }
}
