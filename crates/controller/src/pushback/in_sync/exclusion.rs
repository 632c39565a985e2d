//! Excludes a copy with a slow CPU or a slow or full disk, so that it costs writers no more than a
//! dead one.
//!
//! Headroom cannot identify such a copy: in a general overload the slowest copy also throttles
//! alone, and the others regain all of theirs. So the disks and CPUs themselves are compared.

use std::ops::Range;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::progress::{
    DiskCondition, FullWorker, ReportProgress, Resource, ResourceLimit,
};

use super::recovery::HEALTHY_RATE_FRACTION;
use super::{InSyncSet, LatestReport, MIN_REJOIN_HEADROOM};
use crate::pushback::lag_bound::get_headroom;
use crate::pushback::receive_lag::MIN_THROTTLED_LAG;

/// A slow disk has at least this latency, and this multiple of another copy's.
const MIN_SLOW_LATENCY_MICROS: u64 = 10_000;
const MIN_LATENCY_RATIO: u64 = 8;

/// A full disk is this far from one with room, so that disks that fill together stay in the set.
const MIN_FULL_USAGE: f64 = 0.98;
const MAX_SPACIOUS_USAGE: f64 = 0.95;

/// A saturated copy always has this utilization.
const MIN_SLOW_UTILIZATION: f64 = 0.85;

/// Another copy sustains the offered log if it takes it with the first utilization. Once writers are
/// slowed, their rate is unknown, and that copy must be about twice as fast.
const MAX_UNTHROTTLED_UTILIZATION: f64 = 0.75;
const MAX_THROTTLED_UTILIZATION: f64 = 0.5;

/// A copy keeps up while it has used less of its throttled range, where it allows over twice the
/// write rate. In a long burst, some of many copies are always just inside that range.
const MAX_THROTTLE_USAGE: f64 = 0.3;

/// While its fault lasts, a copy rejoins only after this time and with this headroom.
const MIN_EXCLUSION_DURATION: Duration = Duration::from_secs(5);
const FAULTY_REJOIN_HEADROOM: f64 = 1.25;

/// How long a copy is not excluded again, after the load made the other copies as slow.
const OVERLOAD_HOLD_DURATION: Duration = Duration::from_secs(60);

/// Why a copy is excluded from the in-sync set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Its disk is much slower than another copy's.
    Slow,
    /// Its disk is full, and another copy's is not.
    Full,
    /// Its core or its disk is saturated, and another copy has spare capacity.
    Saturated,
}

fn is_slower_disk(disk: DiskCondition, other: DiskCondition) -> bool {
    disk.min_latency_micros >= MIN_SLOW_LATENCY_MICROS
        && disk.min_latency_micros / MIN_LATENCY_RATIO >= other.max_latency_micros
}

impl DiskFault {
    fn is_evident(self, report: &LatestReport, other: &LatestReport, max_utilization: f64) -> bool {
        let disks = report.disk.zip(other.disk);
        match self {
            Self::Slow => disks.is_some_and(|(disk, other)| is_slower_disk(disk, other)),
            Self::Full => disks.is_some_and(|(disk, other)| {
                disk.usage >= MIN_FULL_USAGE && other.usage <= MAX_SPACIOUS_USAGE
            }),
            Self::Saturated => report.cpu.zip(other.cpu).is_some_and(|(cpu, other)| {
                cpu.min_busy_fraction >= MIN_SLOW_UTILIZATION
                    && other.max_busy_fraction <= max_utilization
            }),
        }
    }
}

impl InSyncSet {
    /// Returns the excluded workers that still report.
    pub fn list_excluded_workers(
        &self,
        now: Duration,
    ) -> impl Iterator<Item = (WorkerId, DiskFault)> {
        self.exclusions.iter().filter_map(move |(&worker, &(_, fault))| {
            let state = &self.workers[self.topology.find_worker_index(worker)?];
            (state.is_available(now) && !state.is_in_sync).then_some((worker, fault))
        })
    }

    /// Returns a nearly full member that will stop writers, and not be excluded.
    pub fn find_full_worker(&self, now: Duration) -> Option<FullWorker> {
        let has_space =
            |other: &LatestReport| other.disk.is_some_and(|disk| disk.usage <= MAX_SPACIOUS_USAGE);
        self.full_resources.iter().find_map(|(&worker, &resource)| {
            let index = self.topology.find_worker_index(worker)?;
            let is_excludable =
                resource == Resource::DiskSpace && self.has_other_copies(now, index, has_space);
            (self.workers[index].is_in_sync && !is_excludable)
                .then_some(FullWorker { worker, resource })
        })
    }

    /// Starts or ends the exclusion of the sender of `report`. Returns whether it may be in the set,
    /// or `None` if no exclusion decides that. `has_recovered` tells whether it has caught up in an overload.
    pub(super) fn update_exclusion(
        &mut self,
        now: Duration,
        next_append: Range<Position>,
        index: usize,
        report: &ReportProgress,
        limits: &[ResourceLimit],
        has_recovered: bool,
    ) -> Option<bool> {
        let latest_report = &mut self.workers[index].report;
        (latest_report.disk, latest_report.cpu) = (report.disk, report.cpu.as_deref().copied());
        // Early in an exclusion, the overload may be the one that the worker itself has caused.
        let has_long_exclusion = (self.exclusions.get(&report.worker))
            .is_some_and(|(start_time, _)| now >= *start_time + MIN_EXCLUSION_DURATION);
        if self.recovery.is_pacing(report.worker)
            || (has_long_exclusion && self.recovery.is_overloaded())
        {
            latest_report.overload_rate =
                Some((now + OVERLOAD_HOLD_DURATION, self.recovery.get_log_rate()));
        }
        let is_comparable = report.is_serving && now >= latest_report.recovery_hold_time;
        if self.workers[index].is_in_sync || !is_comparable {
            self.exclusions.remove(&report.worker);
        }
        let disk = report.disk.filter(|_| is_comparable)?;
        let headroom = limits
            .iter()
            .map(|limit| get_headroom(limit, next_append.end))
            .fold(f64::INFINITY, f64::min);
        let Some(&(start_time, fault)) = self.exclusions.get(&report.worker) else {
            let fault = (headroom < 1.0).then(|| self.find_fault(now, index, disk)).flatten()?;
            self.exclusions.insert(report.worker, (now, fault));
            return Some(false);
        };
        let may_rejoin = if self.workers[index].report.receive_lag.get_lag() >= MIN_THROTTLED_LAG {
            false
        } else if self.find_fault(now, index, disk).is_some()
            // Writers that it no longer slows may saturate the other copies too.
            || (fault == DiskFault::Saturated && now < start_time + MIN_EXCLUSION_DURATION)
        {
            now >= start_time + MIN_EXCLUSION_DURATION && headroom >= FAULTY_REJOIN_HEADROOM
        } else if headroom >= MIN_REJOIN_HEADROOM && self.is_overload_general(now, index, disk) {
            self.workers[index].report.overload_latency =
                Some((now + OVERLOAD_HOLD_DURATION, disk));
            true
        } else {
            has_recovered || self.has_headroom_to_join(next_append.start, limits)
        };
        Some(may_rejoin)
    }

    /// Returns a fault of the worker if each shard has a copy without it that keeps up with writers.
    fn find_fault(&self, now: Duration, index: usize, disk: DiskCondition) -> Option<DiskFault> {
        let overload = self.workers[index].report.overload_latency;
        let is_explained_by_load = overload.is_some_and(|(expiry_time, overloaded_disk)| {
            now < expiry_time && !is_slower_disk(disk, overloaded_disk)
        });
        // A rate-limited disk looks idle up to its limit, which only an exclusion shows.
        let is_as_fast =
            self.workers[index].report.overload_rate.is_some_and(|(expiry_time, rate)| {
                now < expiry_time && self.recovery.get_log_rate() > HEALTHY_RATE_FRACTION * rate
            });
        let max_utilization = if self.recovery.is_unthrottled() {
            MAX_UNTHROTTLED_UTILIZATION
        } else {
            MAX_THROTTLED_UTILIZATION
        };
        let faults = [
            Some(DiskFault::Full),
            (!is_explained_by_load).then_some(DiskFault::Slow),
            (!is_as_fast).then_some(DiskFault::Saturated),
        ];
        faults.into_iter().flatten().find(|fault| {
            self.has_other_copies(now, index, |other| {
                other.throttle_usage < MAX_THROTTLE_USAGE
                    && other.receive_lag.get_lag() < MIN_THROTTLED_LAG
                    && fault.is_evident(&self.workers[index].report, other, max_utilization)
            })
        })
    }

    /// A rate-limited disk is fast until it reaches its limit, so an overload may show on the other
    /// copies only once this one has stopped throttling.
    fn is_overload_general(&self, now: Duration, index: usize, disk: DiskCondition) -> bool {
        let slow_micros = MIN_SLOW_LATENCY_MICROS.max(disk.min_latency_micros / 2);
        let is_faster = |other: &LatestReport| {
            other.disk.is_none_or(|other_disk| other_disk.min_latency_micros < slow_micros)
        };
        self.has_other_copies(now, index, |_| true) && !self.has_other_copies(now, index, is_faster)
    }

    /// Returns whether each of the worker's shards has another available member that `is_suitable`.
    fn has_other_copies(
        &self,
        now: Duration,
        index: usize,
        is_suitable: impl Fn(&LatestReport) -> bool,
    ) -> bool {
        self.topology.iterate_worker_copy_sets(index).all(|copy_set| {
            let other_indexes = copy_set.iter().filter(|&&other| other as usize != index);
            other_indexes.map(|&other| &self.workers[other as usize]).any(|state| {
                state.is_in_sync && state.is_available(now) && is_suitable(&state.report)
            })
        })
    }
}
