//! Decides how many more shards a serving worker can index and replay at the current write rate.

use std::time::Duration;

use super::MAX_LAG_FRACTION;
use crate::filter::SmoothedRatio;

const FILTER_SECONDS: f64 = 1.0;

/// New shards may fill the core up to this fraction, and the disk further while replay keeps its pace.
const MAX_USAGE: f64 = 0.8;

/// A log that takes less of the core defers nothing, whatever reads take. A new copy adds no reads.
const MIN_LOG_SHARE: f64 = 0.15;

/// A core that is busier than this with such a log is in a burst.
const MIN_BURST_USAGE: f64 = 0.6;

/// Replay that is behind for more of the time has no capacity to spare.
const MAX_BEHIND_FRACTION: f64 = 0.2;

/// The whole cost of the log over its measured part, which lacks socket and file calls.
const LOG_COST_FACTOR: f64 = 1.5;

/// Missing shards wait this long for spare capacity. It exceeds the rated burst of twenty minutes.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(30 * 60);

/// A worker's times since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkTotals {
    /// The time that has passed.
    pub elapsed_time: Duration,
    /// The time spent on any work.
    pub busy_time: Duration,
    /// The part of `busy_time` spent on indexing, replay and maintenance.
    pub log_time: Duration,
    /// The part of `busy_time` spent on installing copied pages.
    pub transfer_time: Duration,
    /// The time during which background requests were at the device.
    pub disk_busy_time: Duration,
}

/// The recent use of one worker's core and disk.
#[derive(Debug, Default)]
pub struct ShardAdmission {
    totals: WorkTotals,
    core_usage: SmoothedRatio,
    log_share: SmoothedRatio,
    disk_usage: SmoothedRatio,
    behind_fraction: SmoothedRatio,
    lag_fraction: f64,
    /// The elapsed time at which the worker last lacked no shard.
    complete_time: Duration,
    /// Whether the missing shards lack a copy, and writers are being slowed anyway. Spare capacity
    /// would then never come.
    pub is_repair_in_overload: bool,
}

impl ShardAdmission {
    /// Takes the current `totals`, the apply lag as a fraction of its bound, and whether replay misses
    /// its pace.
    pub fn add_sample(&mut self, totals: WorkTotals, lag_fraction: f64, is_replay_behind: bool) {
        let previous = std::mem::replace(&mut self.totals, totals);
        let subtract_times = |select: fn(&WorkTotals) -> Duration| {
            select(&totals).saturating_sub(select(&previous)).as_secs_f64()
        };
        let seconds = subtract_times(|totals| totals.elapsed_time);
        let age = seconds / FILTER_SECONDS;
        let core_seconds = subtract_times(|totals| totals.busy_time)
            - subtract_times(|totals| totals.transfer_time);
        self.core_usage.add_sample(core_seconds, seconds, age);
        self.log_share.add_sample(subtract_times(|totals| totals.log_time), seconds, age);
        self.disk_usage.add_sample(subtract_times(|totals| totals.disk_busy_time), seconds, age);
        self.behind_fraction.add_sample(f64::from(is_replay_behind) * seconds, seconds, age);
        self.lag_fraction = lag_fraction;
    }

    /// Records that the worker lacks no shard at the last sample.
    pub fn reset_deadline(&mut self) {
        self.complete_time = self.totals.elapsed_time;
    }

    /// Returns whether the load of the missing shards may slow writers.
    pub fn is_load_urgent(&self) -> bool {
        self.is_repair_in_overload
            || self.totals.elapsed_time >= self.complete_time + DEFERRAL_TIMEOUT
    }

    /// Returns whether the log keeps the core busy, so that work which can wait for hours should.
    pub fn is_in_burst(&self) -> bool {
        self.core_usage.get_ratio() > Some(MIN_BURST_USAGE)
            && self.log_share.get_ratio() >= Some(MIN_LOG_SHARE)
    }

    /// Returns how many shards fit beside the worker's `shard_count`, or the resource that has room
    /// for none.
    pub fn count_admissible_shards(&self, shard_count: u32) -> Result<usize, &'static str> {
        if self.is_load_urgent() {
            return Ok(usize::MAX);
        }
        let [core_usage, log_share, disk_usage] =
            [self.core_usage, self.log_share, self.disk_usage]
                .map(|usage| usage.get_ratio().unwrap_or(0.0));
        let is_behind = self.behind_fraction.get_ratio() > Some(MAX_BEHIND_FRACTION)
            || self.lag_fraction > MAX_LAG_FRACTION;
        // A device that always has a request may still take more in parallel, and the last batch's
        // own writes count too.
        if disk_usage > MAX_USAGE && is_behind {
            return Err("disk");
        }
        if log_share < MIN_LOG_SHARE {
            return Ok(usize::MAX);
        }
        let share_per_shard = LOG_COST_FACTOR * log_share / f64::from(shard_count);
        let count = ((MAX_USAGE - core_usage) / share_per_shard) as usize;
        if count == 0 || is_behind { Err("CPU") } else { Ok(count) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for ten seconds with these shares of the core for reads, the log and copying. Replay is
    /// behind at a `lag` above 0.89.
    fn add_load(admission: &mut ShardAdmission, shares: [f64; 3], disk_usage: f64, lag: f64) {
        let (step, mut totals) = (Duration::from_millis(10), admission.totals);
        for _ in 0..1000 {
            totals.elapsed_time += step;
            totals.busy_time += step.mul_f64(shares.iter().sum());
            totals.log_time += step.mul_f64(shares[1]);
            totals.transfer_time += step.mul_f64(shares[2]);
            totals.disk_busy_time += step.mul_f64(disk_usage);
            admission.add_sample(totals, lag, lag > 0.89);
        }
    }

    #[test]
    fn repair_stops_short_of_a_full_core_and_ends_after_the_burst() {
        let (mut admission, mut shard_count) = (ShardAdmission::default(), 1000);
        for _ in 0..20 {
            add_load(&mut admission, [0.25, 0.0005 * f64::from(shard_count), 0.0], 0.1, 0.85);
            shard_count += admission.count_admissible_shards(shard_count).unwrap_or(0) as u32;
        }
        assert!((1090..=1100).contains(&shard_count), "{shard_count}");
        assert_eq!(admission.count_admissible_shards(shard_count), Err("CPU"));
        add_load(&mut admission, [0.25, 0.2, 0.0], 0.1, 0.7);
        assert!(admission.count_admissible_shards(shard_count).unwrap() > 500);
    }

    #[test]
    fn repair_proceeds_after_an_hour_of_constant_load() {
        let mut admission = ShardAdmission::default();
        for _ in 0..2 {
            let step_count = (0..360).position(|_| {
                add_load(&mut admission, [0.25, 0.6, 0.0], 0.1, 0.85);
                admission.count_admissible_shards(1000).is_ok()
            });
            // The rated burst lasts for 120 steps.
            assert!(step_count > Some(120), "admitted after {step_count:?} steps");
            admission.reset_deadline();
        }
    }

    #[test]
    fn repair_proceeds_at_once_in_an_overload() {
        let mut admission = ShardAdmission { is_repair_in_overload: true, ..Default::default() };
        add_load(&mut admission, [0.25, 0.75, 0.0], 0.1, 0.95);
        assert_eq!(admission.count_admissible_shards(1000), Ok(usize::MAX));
    }

    #[test]
    fn burst_needs_both_a_busy_core_and_a_fast_log() {
        let mut admission = ShardAdmission::default();
        for (shares, is_in_burst) in
            [([0.35, 0.4, 0.0], true), ([0.9, 0.1, 0.0], false), ([0.1, 0.4, 0.0], false)]
        {
            add_load(&mut admission, shares, 0.1, 0.5);
            assert_eq!(admission.is_in_burst(), is_in_burst, "{shares:?}");
        }
    }

    #[test]
    fn only_the_log_defers_a_repair() {
        for (shares, disk_usage, lag, expected_error) in [
            ([0.9, 0.1, 0.0], 0.1, 0.85, None),
            ([0.2, 0.3, 0.5], 0.1, 0.85, None),
            ([0.1, 0.1, 0.1], 1.0, 0.1, None),
            ([0.0, 0.0, 0.0], 0.0, 1.0, None),
            ([0.1, 0.1, 0.0], 0.9, 0.88, None),
            ([0.1, 0.1, 0.0], 0.9, 0.9, Some("disk")),
            ([0.1, 0.4, 0.0], 0.1, 0.9, Some("CPU")),
        ] {
            let mut admission = ShardAdmission::default();
            add_load(&mut admission, shares, disk_usage, lag);
            assert_eq!(admission.count_admissible_shards(100).err(), expected_error, "{shares:?}");
        }
    }
}
