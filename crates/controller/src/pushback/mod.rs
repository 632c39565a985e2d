//! Writer pushback in the log leader.
//!
//! Invariant: no admitted append ends past an in-sync worker's apply-lag limit, except a batch
//! larger than the whole bound, which is admitted once nothing else is pending.
//!
//! Appends that cannot be admitted wait in a bounded fair queue. A delay costs a pipelining writer
//! nothing, whereas a refusal makes it send every later append again.

mod bulk;
mod catch_up;
mod fair_queue;
mod in_sync;
mod index_growth;
pub(crate) mod lag_bound;
mod memory_headroom;
mod receive_lag;
mod report_pacing;
mod reported_limits;
mod shard_skew;
mod stall;
mod truncation;

use std::ops::Range;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::progress::{
    ProgressReply, PushbackStatus, ReportProgress, Resource, ResourceLimit,
};
use surgepage_protocol::shard::ServingTopology;
use surgepage_protocol::{ServiceError, WorkerId, WriterId};

use self::catch_up::{CatchUpPacer, ReleasePacer};
use self::fair_queue::FairQueue;
pub use self::in_sync::DiskFault;
use self::in_sync::InSyncSet;
pub use self::index_growth::{IndexGrowth, PeakIndexEstimator};
pub use self::lag_bound::LAG_THROTTLE_FRACTION;
use self::lag_bound::{allows_append, get_headroom, get_throttle_bytes};
pub use self::memory_headroom::BatchSize;
use self::stall::Stall;
use self::truncation::TruncationReserve;
pub use self::truncation::{TRUNCATION_RESERVE_BYTES, compute_index_charge};
use crate::filter::SmoothedRatio;
pub use crate::token_bucket::TokenBucket;

/// How much unused write rate accumulates. It lets Poisson arrivals below the limit pass undelayed.
const BURST_DURATION: Duration = Duration::from_millis(20);

/// A writer's queued appends are refused if none of them is admitted for this long.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(400);

/// The bound on all queued appends together.
const MAX_QUEUED_BYTES: u64 = 256 << 20;

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The outcome of a queued append.
#[derive(Debug, PartialEq)]
pub enum Admission<T> {
    /// The append may be added to the log now.
    Admitted(T),
    /// The append must be answered with this [`ServiceError::Pushback`].
    Refused(T, ServiceError),
}

/// Admission control for one term of a log leader. `T` is a queued append.
///
/// `log_end` is always the end of the leader's log, including appends that are not yet saved.
#[derive(Debug)]
pub struct WriteLimiter<T> {
    workers: InSyncSet,
    log_space_limit: Option<ResourceLimit>,
    catch_up: CatchUpPacer,
    release: ReleasePacer,
    queue: FairQueue<T>,
    bucket: TokenBucket,
    bulk_bucket: TokenBucket,
    /// The limit on bulk writers, if it has delayed one since the last tick.
    bulk_status: Option<PushbackStatus>,
    reserve: TruncationReserve,
    stall: Stall,
    /// Admitted bytes per second. It sets the gain of the rate law, never the throughput.
    write_rate: SmoothedRatio,
    tick_time: Duration,
    tick_log_end: Position,
    /// Whether an append has waited since the last tick.
    has_delayed_append: bool,
    status: Option<PushbackStatus>,
    pushback_time: Duration,
}

impl<T> WriteLimiter<T> {
    /// Creates the limiter of a new leader. `unapplied_log` starts at an earlier leader's
    /// [`Self::get_applied_position`], and ends with the log.
    pub fn new(
        now: Duration,
        unapplied_log: Range<Position>,
        max_apply_lag_bytes: u64,
        map: impl Into<ServingTopology>,
    ) -> Self {
        let mut workers = InSyncSet::new(max_apply_lag_bytes, unapplied_log.start);
        workers.set_topology(now, map.into());
        Self {
            workers,
            log_space_limit: None,
            catch_up: CatchUpPacer {
                start_time: now,
                start_position: unapplied_log.end,
                bytes_per_second: 0.0,
            },
            release: ReleasePacer::default(),
            queue: FairQueue::default(),
            bucket: TokenBucket::new(BURST_DURATION),
            bulk_bucket: TokenBucket::new(BURST_DURATION),
            bulk_status: None,
            reserve: TruncationReserve::new(now),
            stall: Stall::default(),
            write_rate: SmoothedRatio::default(),
            tick_time: now,
            tick_log_end: unapplied_log.end,
            has_delayed_append: false,
            status: None,
            pushback_time: Duration::ZERO,
        }
    }

    /// Takes the log's bytes per second before the election, which paces the start of the term.
    pub fn set_earlier_log_rate(&mut self, bytes_per_second: f64) {
        self.catch_up.bytes_per_second = bytes_per_second;
    }

    /// Takes a new shard map.
    pub fn set_shard_map(&mut self, now: Duration, map: impl Into<ServingTopology>) {
        self.workers.set_topology(now, map.into());
    }

    /// Returns a position up to which some copy of every shard has applied the log.
    pub fn get_applied_position(&self) -> Position {
        self.workers.get_applied_position()
    }

    /// Sets the limit from the log replicas' own disks, whose resource is [`Resource::LogSpace`].
    pub fn set_log_space_limit(&mut self, limit: Option<ResourceLimit>) {
        self.log_space_limit = limit;
    }

    /// Takes a worker's report. Unless it is behind, the time is logarithmic in the worker count.
    pub fn handle_report(
        &mut self,
        now: Duration,
        saved: Position,
        report: &ReportProgress,
    ) -> ProgressReply {
        let next_append_bytes = self.get_next_append_bytes();
        self.reserve.record_report(report);
        let report_interval = self.workers.handle_report(now, saved, next_append_bytes, report);
        ProgressReply {
            is_in_sync: self.is_in_sync(report.worker),
            report_interval_micros: report_interval.as_micros() as u64,
            ..self.build_reply(saved)
        }
    }

    /// Returns the reply to a worker that is not in sync.
    pub fn build_reply(&self, saved: Position) -> ProgressReply {
        ProgressReply {
            saved,
            report_interval_micros: self.workers.get_report_interval().as_micros() as u64,
            next_append_bytes: self.get_next_append_bytes(),
            truncation_end: self.reserve.truncation_end,
            is_overloaded: self.workers.recovery.is_overloaded(),
            ..ProgressReply::default()
        }
    }

    /// Returns whether the limits of `worker` apply to writers.
    pub fn is_in_sync(&self, worker: WorkerId) -> bool {
        self.workers.contains(worker)
    }

    /// Returns the workers that are outside the in-sync set because of their disks or CPUs.
    pub fn list_excluded_workers(&self) -> impl Iterator<Item = (WorkerId, DiskFault)> {
        self.workers.list_excluded_workers(self.tick_time)
    }

    /// Returns whether most of the page servers with shards are silent.
    pub fn are_most_servers_silent(&self, now: Duration) -> bool {
        self.workers.are_most_servers_silent(now)
    }

    /// Updates the rate estimate, the in-sync set and the status. Call it about every 10 ms.
    pub fn handle_tick(&mut self, now: Duration, log_end: Position) {
        let elapsed = now.saturating_sub(self.tick_time);
        let byte_count = log_end.bytes_since(self.tick_log_end);
        self.workers.recovery.add_sample(elapsed, byte_count, self.has_delayed_append);
        self.workers.handle_tick(now);
        if let Some((_, limit)) = self.find_tightest_limit(log_end) {
            // The estimate ages with log bytes, so its time constant scales with bound / rate.
            let age = byte_count as f64 / get_throttle_bytes(&limit);
            self.write_rate.add_sample(byte_count as f64, elapsed.as_secs_f64(), age);
        }
        self.refill_truncation_reserve(log_end);
        self.update_stall(now, log_end);
        self.status = self.compute_status(log_end).filter(|_| self.has_delayed_append);
        if let Some(status) = self.bulk_status.take().filter(|_| self.queue.is_empty()) {
            self.status = Some(status);
        }
        if self.has_delayed_append {
            self.pushback_time += elapsed;
        } else {
            self.release.limiting_worker = None;
            self.release.undelayed_bytes_per_second = self.write_rate.get_ratio().unwrap_or(0.0);
        }
        self.has_delayed_append = !self.queue.is_empty();
        (self.tick_time, self.tick_log_end) = (now, log_end);
    }

    /// Admits a new append at once if none is queued and the limits allow it. After `false`, pass
    /// the append to [`Self::enqueue_append`].
    pub fn try_admit(
        &mut self,
        now: Duration,
        log_end: Position,
        size: impl Into<BatchSize>,
    ) -> bool {
        self.queue.is_empty() && self.try_charge(now, log_end, size.into())
    }

    /// Queues an append. [`Self::poll_admission`] returns each writer's appends in this order.
    pub fn enqueue_append(
        &mut self,
        now: Duration,
        writer: WriterId,
        size: impl Into<BatchSize>,
        append: T,
    ) {
        self.has_delayed_append = true;
        self.queue.push(now, writer, size.into(), append);
    }

    /// Returns the next decided append. Call it until `None` after every other `&mut` method and
    /// at [`Self::get_next_poll_time`].
    pub fn poll_admission(&mut self, now: Duration, log_end: Position) -> Option<Admission<T>> {
        let expiry_time = now.saturating_sub(QUEUE_TIMEOUT);
        if let Some(append) = self.queue.pop_evicted(expiry_time, MAX_QUEUED_BYTES) {
            let reason = self.compute_status(log_end).map(|status| status.to_string());
            let error = ServiceError::Pushback {
                retry_after_micros: RETRY_DELAY.as_micros() as u64,
                reason: reason.unwrap_or_else(|| "the admission queue is full".to_owned()),
            };
            return Some(Admission::Refused(append, error));
        }
        if !self.try_charge(now, log_end, self.peek_next_size()?) {
            return None;
        }
        self.queue.pop_next(now, self.workers.memory.get_max_index_bytes()).map(Admission::Admitted)
    }

    /// Returns when the rate allows the next queued append. `None` means that no timer is needed
    /// besides the tick.
    pub fn get_next_poll_time(&self, now: Duration) -> Option<Duration> {
        let wait_time = self.bucket.get_wait_time(now);
        (!self.queue.is_empty() && !wait_time.is_zero()).then(|| now + wait_time)
    }

    /// Returns the limit on writers, if it delayed an append during the last tick.
    pub fn get_status(&self) -> Option<PushbackStatus> {
        self.status.clone()
    }

    /// Returns the log's recent bytes per second, if the last tick delayed writers for a limit that
    /// time relieves. One that has stopped them for memory or disk space may last.
    pub fn get_throttled_rate(&self) -> Option<f64> {
        let PushbackStatus { resource, allowed_bytes_per_second, .. } = *self.status.as_ref()?;
        let is_space =
            matches!(resource, Resource::Memory | Resource::DiskSpace | Resource::LogSpace);
        self.write_rate.get_ratio().filter(|_| allowed_bytes_per_second > 0.0 || !is_space)
    }

    /// Returns the total length of the ticks in which an append was delayed.
    pub fn get_pushback_time(&self) -> Duration {
        self.pushback_time
    }

    fn try_charge(&mut self, now: Duration, log_end: Position, size: BatchSize) -> bool {
        let byte_count = size.byte_count;
        if self.release.limiting_worker.is_some_and(|worker| !self.is_in_sync(worker)) {
            self.release.start_pacing(now, self.write_rate.get_ratio().unwrap_or(0.0));
        }
        let tightest_limit = self.find_tightest_limit(log_end);
        let rate = tightest_limit.map(|(_, limit)| self.compute_rate(&limit, log_end));
        self.bucket.set_rate(now, rate.unwrap_or(f64::INFINITY));
        let is_allowed = self.bucket.get_wait_time(now).is_zero()
            && self.has_memory_for(size)
            && self.list_limits().all(|(_, limit)| allows_append(&limit, log_end, byte_count));
        if is_allowed {
            self.bucket.charge_tokens(now, byte_count as f64);
            self.stall = Stall::default();
        } else {
            self.release.limiting_worker = tightest_limit.and_then(|(worker, _)| worker);
        }
        is_allowed
    }

    fn list_limits(&self) -> impl Iterator<Item = (Option<WorkerId>, ResourceLimit)> {
        let worker_limits = self.workers.list_lowest_limits().map(|(id, limit)| (Some(id), limit));
        let own_limits = [self.log_space_limit, self.catch_up.compute_limit(self.tick_time)];
        worker_limits.chain(own_limits.into_iter().flatten().map(|limit| (None, limit)))
    }

    fn find_tightest_limit(&self, log_end: Position) -> Option<(Option<WorkerId>, ResourceLimit)> {
        self.list_limits().min_by(|(_, left), (_, right)| {
            get_headroom(left, log_end).total_cmp(&get_headroom(right, log_end))
        })
    }

    /// The rate law: infinite where throttling starts, the recent write rate halfway from there to
    /// the limit, and zero at the limit.
    fn compute_rate(&self, limit: &ResourceLimit, log_end: Position) -> f64 {
        let headroom = get_headroom(limit, log_end);
        let rate = match self.write_rate.get_ratio() {
            Some(write_rate) if write_rate > 0.0 && headroom < 1.0 => {
                write_rate * headroom / (1.0 - headroom)
            }
            _ => f64::INFINITY,
        };
        let recovery_rate = self.workers.recovery.get_limit().map_or(rate, |(_, rate)| rate);
        rate.min(recovery_rate).min(self.release.get_max_rate(self.tick_time))
    }

    fn compute_status(&self, log_end: Position) -> Option<PushbackStatus> {
        if let worker @ Some(_) = self.find_memory_limit() {
            let resource = Resource::Memory;
            return Some(PushbackStatus { worker, resource, allowed_bytes_per_second: 0.0 });
        }
        let (worker, limit) = self.find_tightest_limit(log_end)?;
        let rate = self.compute_rate(&limit, log_end);
        if let Some((worker, _)) = self.workers.recovery.get_limit().filter(|limit| limit.1 <= rate)
        {
            let (worker, resource) = (Some(worker), Resource::ReceiveLag);
            return Some(PushbackStatus { worker, resource, allowed_bytes_per_second: rate });
        }
        // With an infinite rate, only the hard limit can delay an append.
        let allowed_bytes_per_second = if rate.is_finite() { rate } else { 0.0 };
        Some(PushbackStatus { worker, resource: limit.resource, allowed_bytes_per_second })
    }
}
