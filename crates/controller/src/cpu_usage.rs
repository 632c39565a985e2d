//! Measures a worker's busy fraction, by which the log leader tells one slow CPU from a general
//! overload.

use std::time::Duration;

use surgepage_protocol::control::progress::CpuCondition;

const MIN_WINDOW_DURATION: Duration = Duration::from_millis(300);

/// The busy fraction of one worker in its latest windows.
#[derive(Debug, Default)]
pub struct CpuUsageMonitor {
    window_start: Duration,
    start_busy_time: Duration,
    /// Newest first.
    busy_fractions: [f64; 3],
}

impl CpuUsageMonitor {
    /// Takes the time that the worker has spent on any work until `now`.
    pub fn add_sample(&mut self, now: Duration, busy_time: Duration) {
        let duration = now.saturating_sub(self.window_start);
        if duration >= MIN_WINDOW_DURATION {
            self.busy_fractions.rotate_right(1);
            self.busy_fractions[0] = (busy_time - self.start_busy_time).div_duration_f64(duration);
            (self.window_start, self.start_busy_time) = (now, busy_time);
        }
    }

    /// Returns the condition for a progress report.
    pub fn build_condition(&self) -> CpuCondition {
        let mut fractions = self.busy_fractions;
        fractions.sort_unstable_by(f64::total_cmp);
        let [min_busy_fraction, .., max_busy_fraction] = fractions;
        CpuCondition { min_busy_fraction, max_busy_fraction }
    }
}
