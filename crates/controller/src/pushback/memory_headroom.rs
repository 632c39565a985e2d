//! Limits the pages that are in the log, but not yet in the index of an in-sync worker.
//!
//! A report states the free memory at the worker's received position, and [`IndexGrowth`] tells how
//! much of it the later log takes. So a late report admits no more than a timely one.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use surgepage_format::{PageId, Position};
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{
    MemoryHeadroom, ReportProgress, Resource, ResourceLimit,
};
use surgepage_protocol::shard::ServingTopology;

use super::WriteLimiter;
use super::index_growth::{
    IndexGrowth, MAX_INDEX_BYTES_PER_LOG_BYTE, MAX_TRACKED_STRIPE_COUNT, PeakIndexEstimator,
};
use super::shard_skew::SLACK_BYTES;

/// A batch that adds this much to the index fits in the memory that a worker keeps free.
const SMALL_BATCH_INDEX_BYTES: u64 = 1 << 20;

/// A worker that has never reported is assumed to have one in this many bytes of its memory free.
const MEMORY_BYTES_PER_ASSUMED_BYTE: u64 = 4;

/// The replicated headroom is at least this fraction of the actual one.
const MIN_REPLICATED_FRACTION: u64 = 8;

/// The size of an append, for admission.
#[derive(Clone, Copy, Debug)]
pub struct BatchSize {
    /// The log that it takes.
    pub byte_count: u64,
    /// See [`PeakIndexEstimator`]. It may be 0 unless [`WriteLimiter::may_fill_index`].
    pub index_bytes: u64,
}

impl From<u64> for BatchSize {
    fn from(byte_count: u64) -> Self {
        Self { byte_count, index_bytes: 0 }
    }
}

/// The totals of [`IndexGrowth`] at which each part of a worker's [`MemoryHeadroom`] is used up.
type GrowthLimits = [u64; 3];
const FREE: usize = 0;
const INDEX: usize = 1;
const RESERVE: usize = 2;

#[derive(Debug, Default)]
pub(super) struct MemoryHeadrooms {
    pub growth: IndexGrowth,
    /// The limits of each worker that has any.
    limits: BTreeMap<WorkerId, GrowthLimits>,
    /// The headroom of a worker, before scaling, while nothing else is known about any.
    pub default_headroom_bytes: Option<u64>,
    /// Each limit of the in-sync workers, lowest first.
    member_limits: [BTreeSet<(u64, WorkerId)>; 3],
}

impl MemoryHeadrooms {
    /// Until it reports, a new worker is assumed to have the lowest limits, or else the default
    /// headroom times `scale_factor`.
    pub fn add_worker(&mut self, worker: WorkerId, scale_factor: f64) {
        if let [Some(free), Some(index), Some(reserve)] =
            self.member_limits.each_ref().map(BTreeSet::first)
        {
            self.limits.insert(worker, [free.0, index.0, reserve.0]);
        } else if let Some(byte_count) = self.default_headroom_bytes {
            self.limits.insert(worker, [(byte_count as f64 * scale_factor) as u64; 3]);
        }
    }

    /// Gives an in-sync worker that has not reported `headroom_bytes`.
    pub fn assume_headroom(&mut self, worker: WorkerId, headroom_bytes: u64) {
        self.remove_worker(worker);
        self.limits.insert(worker, [headroom_bytes; 3]);
        self.set_membership(worker, true);
    }

    pub fn has_limits(&self, worker: WorkerId) -> bool {
        self.limits.contains_key(&worker)
    }

    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.set_membership(worker, false);
        self.limits.remove(&worker);
    }

    /// Replaces the sender's limits, which apply after the next [`Self::set_membership`].
    pub fn record_report(&mut self, report: &ReportProgress) {
        self.remove_worker(report.worker);
        if let Some(&MemoryHeadroom { free_bytes, index_bytes, reserve_bytes }) =
            report.memory_headroom.as_deref()
        {
            let received_bytes = self.growth.find_total_bytes(report.received);
            let limits = [free_bytes, index_bytes, reserve_bytes]
                .map(|byte_count| received_bytes.saturating_add(byte_count));
            self.limits.insert(report.worker, limits);
        }
    }

    /// Expresses the part of the sender's headroom that its unindexed log takes as a limit, by which
    /// a copy that falls behind leaves the in-sync set before it stops writers.
    pub fn convert_to_limit(
        &self,
        report: &ReportProgress,
        saved: Position,
    ) -> Option<ResourceLimit> {
        let window_bytes = report.memory_headroom.as_ref()?.free_bytes.min(u32::MAX.into());
        let used_bytes =
            self.growth.get_total_bytes() - self.growth.find_total_bytes(report.received);
        let position_limit = saved + window_bytes.saturating_sub(used_bytes);
        (used_bytes > window_bytes / 2).then_some(ResourceLimit {
            resource: Resource::Memory,
            position_limit,
            window_bytes,
        })
    }

    pub fn set_membership(&mut self, worker: WorkerId, is_in_sync: bool) {
        for (members, &limit) in
            zip(&mut self.member_limits, self.limits.get(&worker).into_iter().flatten())
        {
            if is_in_sync {
                members.insert((limit, worker));
            } else {
                members.remove(&(limit, worker));
            }
        }
    }

    /// Returns the least that remains of one part of the headroom, and its worker.
    fn find_lowest_headroom(&self, part: usize) -> Option<(u64, WorkerId)> {
        let &(limit, worker) = self.member_limits[part].first()?;
        Some((limit.saturating_sub(self.growth.get_total_bytes()), worker))
    }

    /// Returns a worker whose free memory the log has used up.
    pub fn find_exhausted_worker(&self) -> Option<WorkerId> {
        let (byte_count, worker) = self.find_lowest_headroom(FREE)?;
        (byte_count == 0).then_some(worker)
    }

    /// Returns whether the log has used up the free memory of `worker`.
    pub fn is_exhausted(&self, worker: WorkerId) -> bool {
        self.limits.get(&worker).is_some_and(|limits| limits[FREE] <= self.growth.get_total_bytes())
    }

    /// Returns the memory for the page records that accompany truncations.
    pub fn get_reserve_bytes(&self) -> u64 {
        self.find_lowest_headroom(RESERVE).map_or(u64::MAX, |(byte_count, _)| byte_count)
    }

    /// Returns the largest [`BatchSize::index_bytes`] that every worker can index.
    pub fn get_max_index_bytes(&self) -> u64 {
        let headroom = self.find_lowest_headroom(INDEX);
        headroom.map_or(u64::MAX, |(byte_count, _)| byte_count.max(SMALL_BATCH_INDEX_BYTES))
    }
}

impl<T> WriteLimiter<T> {
    /// Returns the sink that measures a [`BatchSize::index_bytes`], or an upper bound of it.
    pub fn create_index_estimator(&self) -> PeakIndexEstimator<impl Fn(PageId) -> bool> {
        let is_indexed = |page_id| self.workers.memory.growth.has_recent_page(page_id);
        let topology = self.get_topology().clone();
        PeakIndexEstimator::with_stripe_limit(is_indexed, topology, MAX_TRACKED_STRIPE_COUNT)
    }

    /// Returns the topology that a [`PeakIndexEstimator`] needs.
    pub fn get_topology(&self) -> &ServingTopology {
        &self.workers.memory.growth.skew.topology
    }

    /// Takes the memory that is configured for a worker of each server. The least limits new pages
    /// until the cluster's first report. Call it before any report.
    pub fn set_configured_memory(&mut self, worker_bytes: impl IntoIterator<Item = u64>) {
        if let Some(byte_count) = worker_bytes.into_iter().filter(|count| *count > 0).min() {
            self.workers.set_default_headroom(byte_count / MEMORY_BYTES_PER_ASSUMED_BYTE);
        }
    }

    /// Returns the largest [`BatchSize::index_bytes`] that is admitted.
    pub fn get_max_index_bytes(&self) -> u64 {
        self.workers.memory.get_max_index_bytes()
    }

    /// Returns the sink that must get the records of every batch that enters the log.
    pub fn get_index_growth_mut(&mut self) -> &mut IndexGrowth {
        &mut self.workers.memory.growth
    }

    /// Takes the last result of an earlier leader's [`Self::find_headroom_update`]. It applies to each
    /// worker until that reports.
    pub fn set_earlier_headroom(&mut self, headroom_bytes: u64) {
        self.workers.assume_headroom(headroom_bytes);
    }

    /// Returns a new value for `replicated_bytes`, if that is above the workers' headroom or far below.
    pub fn find_headroom_update(&self, replicated_bytes: Option<u64>) -> Option<u64> {
        let (byte_count, _) = self.workers.memory.find_lowest_headroom(FREE)?;
        let valid_range = byte_count / MIN_REPLICATED_FRACTION..=byte_count;
        replicated_bytes.is_none_or(|bytes| !valid_range.contains(&bytes)).then_some(byte_count / 2)
    }

    /// Returns whether a batch of `byte_count` bytes needs a [`BatchSize::index_bytes`].
    pub fn may_fill_index(&self, byte_count: u64) -> bool {
        let index_bytes = byte_count * MAX_INDEX_BYTES_PER_LOG_BYTE;
        let factor = self.get_topology().get_max_scale_factor();
        let skewed_bytes = (index_bytes.saturating_sub(SLACK_BYTES) as f64 * factor) as u64;
        index_bytes.max(skewed_bytes) > self.workers.memory.get_max_index_bytes()
    }

    pub(super) fn has_memory_for(&self, size: BatchSize) -> bool {
        let memory = &self.workers.memory;
        memory.find_exhausted_worker().is_none() && size.index_bytes <= memory.get_max_index_bytes()
    }

    /// Returns a worker whose memory stops all appends, or one that is queued.
    pub(super) fn find_memory_limit(&self) -> Option<WorkerId> {
        let memory = &self.workers.memory;
        memory.find_exhausted_worker().or_else(|| {
            let is_waiting = self.queue.has_oversized_item(memory.get_max_index_bytes());
            Some(memory.find_lowest_headroom(INDEX).filter(|_| is_waiting)?.1)
        })
    }

    /// Returns the next queued append that fits in the index. The others delay only their writers.
    pub(super) fn peek_next_size(&self) -> Option<BatchSize> {
        self.queue.peek_next_size(self.workers.memory.get_max_index_bytes())
    }

    pub(super) fn get_next_append_bytes(&self) -> u64 {
        self.peek_next_size().map_or(0, |size| size.byte_count)
    }
}
