//! Measures the disk's latency, by which the log leader tells one slow disk from a general overload.

use std::time::{Duration, Instant};

use surgepage_protocol::control::progress::DiskCondition;
use surgepage_protocol::disk_counters::DiskCounters;

const MIN_WINDOW_DURATION: Duration = Duration::from_millis(150);

pub(crate) struct DiskLatencyMonitor {
    window_start: Instant,
    start_counters: DiskCounters,
    /// Since when requests have been pending without any finished operation.
    stall_start: Option<Instant>,
    /// The mean latency in each of the latest windows, newest first.
    latencies: [Duration; 3],
}

impl DiskLatencyMonitor {
    pub fn new(now: Instant) -> Self {
        let (start_counters, stall_start, latencies) = Default::default();
        Self { window_start: now, start_counters, stall_start, latencies }
    }

    pub fn add_sample(&mut self, now: Instant, counters: DiskCounters, has_pending_requests: bool) {
        if now - self.window_start < MIN_WINDOW_DURATION {
            return;
        }
        let operation_count = counters.operation_count - self.start_counters.operation_count;
        let operation_time = counters.operation_time - self.start_counters.operation_time;
        if operation_count > 0 || !has_pending_requests {
            self.stall_start = has_pending_requests.then_some(now);
        }
        let latency = match operation_time.checked_div(operation_count as u32) {
            Some(mean_latency) => mean_latency,
            None if has_pending_requests => {
                self.latencies[0].max(now - *self.stall_start.get_or_insert(now))
            }
            // While another copy stops writers, no I/O would replace an old peak.
            None => self.latencies[0] / 2,
        };
        self.latencies.rotate_right(1);
        self.latencies[0] = latency;
        (self.window_start, self.start_counters) = (now, counters);
    }

    pub fn build_condition(&self, usage: f64) -> DiskCondition {
        let mut micros = self.latencies.map(|latency| latency.as_micros() as u64);
        micros.sort_unstable();
        let [min_latency_micros, .., max_latency_micros] = micros;
        DiskCondition { min_latency_micros, max_latency_micros, usage }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each window of 200 ms has an operation's latency in ms or none, and whether requests remain.
    #[expect(clippy::disallowed_methods, reason = "only differences from this instant matter")]
    fn measure_millis(windows: &[(Option<u64>, bool)]) -> (u64, u64) {
        let (mut now, mut counters) = (Instant::now(), DiskCounters::default());
        let mut monitor = DiskLatencyMonitor::new(now);
        for &(millis, has_pending_requests) in windows {
            now += Duration::from_millis(200);
            counters.operation_count += u64::from(millis.is_some());
            counters.operation_time += Duration::from_millis(millis.unwrap_or(0));
            monitor.add_sample(now, counters, has_pending_requests);
        }
        let condition = monitor.build_condition(0.0);
        (condition.min_latency_micros / 1000, condition.max_latency_micros / 1000)
    }

    #[test]
    fn stall_counts_as_latency_but_idleness_and_one_slow_window_do_not() {
        let (stalled, idle) = ((None, true), (None, false));
        assert_eq!(measure_millis(&[(Some(1), true), stalled, stalled, stalled]), (200, 600));
        assert_eq!(measure_millis(&[(Some(900), true), stalled, stalled]), (900, 900));
        assert_eq!(measure_millis(&[(Some(8), false), idle, idle, stalled]), (2, 4));
        assert_eq!(
            measure_millis(&[(Some(1), true), (Some(900), true), (Some(2), true)]),
            (1, 900)
        );
    }
}
