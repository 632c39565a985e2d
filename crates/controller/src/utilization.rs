//! Measures how much of its capacity a worker needs, by which the log leader tells one slow copy
//! from a general overload (journal/design/control/slow-nodes.md).
//!
//! The core alone does not show it. A worker whose disk is slow, or whose host delays its wake-ups,
//! sleeps for most of the time while its replay falls behind.

use std::time::Duration;

use surgepage_protocol::control::progress::CpuCondition;

use crate::replay::{STEADY_LAG_FRACTION, WorkerSample};

const MIN_WINDOW_DURATION: Duration = Duration::from_millis(300);

/// Returns whether replay misses its pace, from its `cpu_share` and the lag as a fraction of the bound.
pub fn is_replay_behind(cpu_share: f64, lag_fraction: f64) -> bool {
    cpu_share >= 1.0 && lag_fraction > STEADY_LAG_FRACTION
}

/// Returns the fraction of oldest-first replay that the steady lag would avoid. Under skewed writes,
/// replay falls with about the cube root of the lag.
pub(crate) fn compute_optional_fraction(lag_fraction: f64) -> f64 {
    1.0 - (lag_fraction / STEADY_LAG_FRACTION).min(1.0).cbrt()
}

/// The utilization of one worker in its latest windows: that of its core or its disk, whichever is
/// higher, and 1 while its replay is behind.
#[derive(Debug, Default)]
pub struct UtilizationMonitor {
    window_start: Duration,
    start_sample: WorkerSample,
    sample_time: Duration,
    /// How long replay has been behind in the current window.
    behind_time: Duration,
    /// Newest first.
    utilizations: [f64; 3],
}

impl UtilizationMonitor {
    /// Takes the worker's totals at `now`, and its lag as a fraction of the bound.
    pub fn add_sample(
        &mut self,
        now: Duration,
        sample: &WorkerSample,
        lag_fraction: f64,
        is_replay_behind: bool,
    ) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.sample_time, now));
        self.behind_time += elapsed * u32::from(is_replay_behind);
        let duration = now.saturating_sub(self.window_start);
        if duration < MIN_WINDOW_DURATION {
            return;
        }
        let compute_share = |select: fn(&WorkerSample) -> Duration| {
            select(sample).saturating_sub(select(&self.start_sample)).div_duration_f64(duration)
        };
        let optional_fraction = compute_optional_fraction(lag_fraction);
        let core_share = compute_share(|sample| sample.busy_time)
            - optional_fraction * compute_share(|sample| sample.oldest_replay_time);
        let disk_share = (1.0 - optional_fraction) * compute_share(|sample| sample.disk_busy_time);
        let behind_share = std::mem::take(&mut self.behind_time).div_duration_f64(duration);
        self.utilizations.rotate_right(1);
        self.utilizations[0] = core_share.max(disk_share).max(behind_share);
        (self.window_start, self.start_sample) = (now, *sample);
    }

    /// Returns the condition for a progress report.
    pub fn build_condition(&self) -> CpuCondition {
        let mut utilizations = self.utilizations;
        utilizations.sort_unstable_by(f64::total_cmp);
        let [min_busy_fraction, .., max_busy_fraction] = utilizations;
        CpuCondition { min_busy_fraction, max_busy_fraction }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentage after a second with these shares for replay's CPU time and the disk.
    fn measure_percent([core, disk]: [f64; 2], lag_fraction: f64, cpu_share: f64) -> u32 {
        let mut monitor = UtilizationMonitor::default();
        for now in (1..=100).map(|step| Duration::from_millis(10 * step)) {
            let sample = WorkerSample {
                busy_time: now.mul_f64(core),
                oldest_replay_time: now.mul_f64(core),
                disk_busy_time: now.mul_f64(disk),
                ..WorkerSample::default()
            };
            let is_behind = is_replay_behind(cpu_share, lag_fraction);
            monitor.add_sample(now, &sample, lag_fraction, is_behind);
        }
        (100.0 * monitor.build_condition().min_busy_fraction).round() as u32
    }

    #[test]
    fn utilization_is_that_of_the_scarcest_resource_without_optional_replay() {
        assert_eq!(measure_percent([0.6, 0.2], 0.87, 0.9), 60);
        assert_eq!(measure_percent([0.2, 0.9], 0.87, 0.4), 90);
        assert_eq!(measure_percent([0.2, 0.3], 0.87, 1.0), 100);
        assert_eq!(measure_percent([1.0, 1.0], STEADY_LAG_FRACTION / 8.0, 1.0), 50);
    }
}
