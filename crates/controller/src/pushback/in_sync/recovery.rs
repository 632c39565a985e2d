//! Slows writers in an overload by the least that lets a healthy copy catch up
//! (journal/design/control/recovery-in-overload.md).
//!
//! In an overload the log grows as fast as a copy can replay it, so a copy outside the in-sync set
//! would never gain. A copy is healthy if it advances about as fast as the members do.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{ReportProgress, Resource};

use crate::filter::SmoothedRatio;
use crate::pushback::lag_bound::get_throttle_bytes;

/// Writers are slowed so that a copy catches up in this time, but no further than the minimum rate.
const TARGET_DURATION: Duration = Duration::from_secs(15);

/// The minimum rate is the larger of these fractions of the members' rate and of the copy's.
const MIN_MEMBER_RATE_FRACTION: f64 = 0.41;
const MIN_COPY_RATE_FRACTION: f64 = 0.25;

/// The fraction of its own rate that a shard's last copy leaves to writers while it refuses reads.
const LAST_COPY_RATE_FRACTION: f64 = 0.2;

/// The fraction of the members' rate from which a copy is healthy, and below which it stops being so.
pub(super) const HEALTHY_RATE_FRACTION: f64 = 0.7;
const SLOW_RATE_FRACTION: f64 = 0.55;

/// The fraction of the time with delayed appends at which an overload starts, and at which it ends.
/// A failed copy delays appends for a quarter of the filter's time constant.
const STARTING_DELAY_FRACTION: f64 = 0.75;
const ENDING_DELAY_FRACTION: f64 = 0.25;
const DELAY_FILTER_SECONDS: f64 = 1.0;

const RATE_FILTER_SECONDS: f64 = 2.0;

/// By the start of an overload, this filter has forgotten the rate before the first delays.
const LOG_FILTER_SECONDS: f64 = 0.5;

/// A copy's rate is measured in windows of this duration. It advances with its commits, so a window
/// ends at a step, or else after twice the duration.
const WINDOW_DURATION: Duration = Duration::from_millis(750);

/// A copy has caught up once it has this headroom under its lag bound, as the members do in an overload.
const TARGET_HEADROOM: f64 = 0.5;

/// Without an overload, a copy slows writers only after this time, which exceeds the rated burst.
const UNAIDED_TIMEOUT: Duration = Duration::from_secs(30 * 60);

/// A worker that is behind, and is outside the in-sync set or refuses reads.
#[derive(Debug)]
struct RecoveringCopy {
    start_time: Duration,
    silence_time: Duration,
    /// See [`find_recovered_position`].
    position: Position,
    /// The saved log after `position`.
    gap_bytes: u64,
    replay_progress: Option<Position>,
    /// When the current window started, and the progress in it.
    window: (Duration, u64),
    /// The bytes per second of the last two windows.
    window_rates: [f64; 2],
    /// Whether it is in the set nevertheless, because a shard has no other copy there.
    is_last_copy: bool,
    /// When it should have caught up, while it may slow writers.
    deadline: Option<Duration>,
}

impl RecoveringCopy {
    fn record_progress(&mut self, now: Duration, report: &ReportProgress) {
        let position = find_recovered_position(report);
        // At its lag bound, a copy passes over all its pages before the applied position jumps.
        let byte_count = match self.replay_progress.zip(report.replay_progress) {
            Some((earlier, later)) if position < report.received => later.bytes_since(earlier),
            _ => position.bytes_since(self.position),
        };
        (self.position, self.replay_progress) = (position, report.replay_progress);
        self.window.1 += byte_count;
        let elapsed = now.saturating_sub(self.window.0);
        if elapsed >= WINDOW_DURATION * if byte_count > 0 { 1 } else { 2 } {
            let rate = self.window.1 as f64 / elapsed.as_secs_f64();
            (self.window_rates, self.window) = ([self.window_rates[1], rate], (now, 0));
        }
    }

    fn is_healthy(&self, member_rate: f64) -> bool {
        let [older_rate, newer_rate] = self.window_rates;
        match self.deadline {
            _ if self.is_last_copy => older_rate.min(newer_rate) > 0.0,
            Some(_) => older_rate.max(newer_rate) > SLOW_RATE_FRACTION * member_rate,
            None => older_rate.min(newer_rate) > HEALTHY_RATE_FRACTION * member_rate,
        }
    }

    fn compute_max_rate(&self, now: Duration, member_rate: f64) -> Option<f64> {
        let remaining_time = self.deadline?.saturating_sub(now);
        let rate = self.window_rates.iter().sum::<f64>() / 2.0;
        if self.is_last_copy {
            return Some(LAST_COPY_RATE_FRACTION * rate);
        }
        let min_rate = (MIN_MEMBER_RATE_FRACTION * member_rate).max(MIN_COPY_RATE_FRACTION * rate);
        Some(min_rate.max(rate - self.gap_bytes.max(1) as f64 / remaining_time.as_secs_f64()))
    }
}

/// Returns the longest log at which the sender of `report` would have caught up.
pub(super) fn find_recovered_position(report: &ReportProgress) -> Position {
    let lag_limits = report.limits.iter().filter(|limit| limit.resource == Resource::ApplyLag);
    let positions = lag_limits.map(|limit| {
        let reserved_bytes = (TARGET_HEADROOM * get_throttle_bytes(limit)) as u64;
        Position(limit.position_limit.0.saturating_sub(reserved_bytes))
    });
    positions.fold(report.received, Position::min)
}

#[derive(Debug, Default)]
pub(in crate::pushback) struct RecoveryPacer {
    delay_fraction: SmoothedRatio,
    is_overloaded: bool,
    log_rate: SmoothedRatio,
    /// The log rate since the first of `copies` appeared, while none of them limited it.
    member_rate: SmoothedRatio,
    copies: BTreeMap<WorkerId, RecoveringCopy>,
    limit: Option<(WorkerId, f64)>,
}

impl RecoveryPacer {
    /// Returns whether writers have recently been delayed for most of the time.
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    /// Returns whether writers have recently had the rate that they offer.
    pub fn is_unthrottled(&self) -> bool {
        self.delay_fraction.get_ratio() <= Some(ENDING_DELAY_FRACTION)
    }

    /// Returns the log's recent bytes per second while no copy that catches up limited it.
    pub fn get_log_rate(&self) -> f64 {
        self.log_rate.get_ratio().unwrap_or(0.0)
    }

    /// Returns the copy that limits writers, and the bytes per second that it allows.
    pub fn get_limit(&self) -> Option<(WorkerId, f64)> {
        self.limit
    }

    /// Returns whether `worker` may slow writers.
    pub fn is_pacing(&self, worker: WorkerId) -> bool {
        self.copies.get(&worker).is_some_and(|copy| copy.deadline.is_some())
    }

    /// Takes a tick of `elapsed`, in which the log grew by `byte_count`.
    pub fn add_sample(&mut self, elapsed: Duration, byte_count: u64, has_delayed_append: bool) {
        let seconds = elapsed.as_secs_f64();
        let delay_seconds = if has_delayed_append { seconds } else { 0.0 };
        if self.delay_fraction.get_ratio().is_none() {
            // The appends that waited for an election are no overload.
            self.delay_fraction.add_sample(0.0, DELAY_FILTER_SECONDS, 0.0);
        }
        self.delay_fraction.add_sample(delay_seconds, seconds, seconds / DELAY_FILTER_SECONDS);
        let min_fraction =
            if self.is_overloaded { ENDING_DELAY_FRACTION } else { STARTING_DELAY_FRACTION };
        self.is_overloaded = self.delay_fraction.get_ratio() > Some(min_fraction);
        if self.limit.is_none() {
            self.log_rate.add_sample(byte_count as f64, seconds, seconds / LOG_FILTER_SECONDS);
        }
        if self.copies.is_empty() {
            self.member_rate = SmoothedRatio::default();
        } else if self.limit.is_none() {
            self.member_rate.add_sample(byte_count as f64, seconds, seconds / RATE_FILTER_SECONDS);
        }
    }

    /// Takes the report of a [`RecoveringCopy`].
    pub(super) fn record_report(
        &mut self,
        now: Duration,
        saved: Position,
        report: &ReportProgress,
        silence_time: Duration,
        is_last_copy: bool,
    ) {
        let position = find_recovered_position(report);
        let copy = self.copies.entry(report.worker).or_insert(RecoveringCopy {
            start_time: now,
            silence_time,
            position,
            gap_bytes: 0,
            replay_progress: None,
            window: (now, 0),
            window_rates: [0.0; 2],
            is_last_copy,
            deadline: None,
        });
        copy.record_progress(now, report);
        (copy.silence_time, copy.gap_bytes) = (silence_time, saved.bytes_since(position));
        copy.is_last_copy = is_last_copy;
        let needs_help =
            is_last_copy || self.is_overloaded || now >= copy.start_time + UNAIDED_TIMEOUT;
        // Slower writers free neither the memory nor the disk of a copy that is behind.
        let may_slow_writers = needs_help
            && report.scarce_resource.is_none()
            && self.member_rate.get_ratio().is_some_and(|rate| copy.is_healthy(rate));
        copy.deadline = may_slow_writers.then(|| copy.deadline.unwrap_or(now + TARGET_DURATION));
    }

    pub(super) fn remove_copy(&mut self, worker: WorkerId) {
        self.copies.remove(&worker);
    }

    /// Forgets silent copies, and computes the result of [`Self::get_limit`].
    pub(super) fn update_limit(&mut self, now: Duration) {
        self.copies.retain(|_, copy| now <= copy.silence_time);
        let member_rate = self.member_rate.get_ratio().unwrap_or(0.0);
        self.limit = (self.copies.iter())
            .filter_map(|(&worker, copy)| Some((worker, copy.compute_max_rate(now, member_rate)?)))
            .min_by(|left, right| left.1.total_cmp(&right.1));
    }
}
