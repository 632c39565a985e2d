//! The limit on background work at the device.
//!
//! It is a delay-based congestion window. The smallest recent latency stands for an empty device
//! queue. The window grows while latency is less than the target queue delay above that, and
//! shrinks otherwise, so processes that share a device also share the target.

use std::time::{Duration, Instant};

const DEFAULT_QUEUE_DELAY: Duration = Duration::from_micros(500);

/// The fixed cost of an operation, as the bytes that a typical device transfers in the same time.
const OPERATION_COST_BYTES: usize = 32 << 10;
const MIN_WINDOW_BYTES: f64 = (128 << 10) as f64;
const MAX_WINDOW_BYTES: f64 = (16 << 20) as f64;

/// Beyond a burst of foreground requests, one background transfer may start for this many more. So
/// reads that fill the device leave a share for the replay that makes them cheaper.
pub(crate) const FOREGROUND_PER_BACKGROUND: usize = 7;
const FOREGROUND_BURST_COUNT: usize = 64;

/// That share is on and off for this many periods in turn. A queue that only the share and hedged
/// reads sustain then drains.
const SHARE_PERIOD_COUNT: u64 = 2;

/// The share of the window's error that one round trip corrects.
const GAIN: f64 = 0.5;

/// A latency counts towards the minimum for one to two of these periods.
const BASE_LATENCY_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct BackgroundWindow {
    pub target_queue_delay: Duration,
    window_bytes: f64,
    used_bytes: usize,
    pub transfer_count: usize,
    /// The smallest latencies of the current and the previous period.
    min_latencies: [Duration; 2],
    period_start: Instant,
    period_count: u64,
}

impl BackgroundWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            target_queue_delay: DEFAULT_QUEUE_DELAY,
            window_bytes: 2.0 * MIN_WINDOW_BYTES,
            used_bytes: 0,
            transfer_count: 0,
            min_latencies: [Duration::MAX; 2],
            period_start: now,
            period_count: 0,
        }
    }

    /// `foreground_count` is the number of other requests at the device.
    pub fn has_room(&self, foreground_count: usize) -> bool {
        let min_count = FOREGROUND_BURST_COUNT + FOREGROUND_PER_BACKGROUND * self.transfer_count;
        let has_share = (self.period_count / SHARE_PERIOD_COUNT).is_multiple_of(2);
        (self.used_bytes as f64) < self.window_bytes || (has_share && foreground_count > min_count)
    }

    pub fn start_transfer(&mut self, byte_count: usize) {
        self.transfer_count += 1;
        self.used_bytes += OPERATION_COST_BYTES + byte_count;
    }

    /// Releases a transfer. The window grows only if `is_limiting`, that is, if requests wait.
    pub fn finish_transfer(
        &mut self,
        byte_count: usize,
        latency: Duration,
        is_limiting: bool,
        now: Instant,
    ) {
        let cost_bytes = OPERATION_COST_BYTES + byte_count;
        self.transfer_count -= 1;
        self.used_bytes -= cost_bytes;
        if now - self.period_start > BASE_LATENCY_PERIOD {
            self.min_latencies = [Duration::MAX, self.min_latencies[0]];
            self.period_start = now;
            self.period_count += 1;
            // A standing queue would become the new minimum, so each period drains it once.
            if is_limiting {
                self.window_bytes /= 4.0;
            }
        }
        self.min_latencies[0] = self.min_latencies[0].min(latency);
        let target = self.min_latencies[0].min(self.min_latencies[1]) + self.target_queue_delay;
        let max_ratio = if is_limiting { 2.0 } else { 1.0 };
        let ratio = target.div_duration_f64(latency).clamp(0.5, max_ratio);
        self.window_bytes = (self.window_bytes + GAIN * (ratio - 1.0) * cost_bytes as f64)
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Saturates a first-in, first-out device for 10 s. Returns its utilization and mean queue.
    fn simulate_device(base_latency: Duration, service_time: Duration) -> (f64, Duration) {
        let start = Instant::now();
        let (mut now, mut busy_until) = (start, start);
        let mut window = BackgroundWindow::new(start);
        let mut in_flight = VecDeque::new();
        let (mut transfer_count, mut total_queue_delay) = (0, Duration::ZERO);
        while now - start < Duration::from_secs(10) {
            while window.has_room(0) {
                window.start_transfer(8192);
                total_queue_delay += busy_until - now;
                transfer_count += 1;
                busy_until = busy_until.max(now) + service_time;
                in_flight.push_back((now, busy_until + base_latency));
            }
            let (started, finished) = in_flight.pop_front().unwrap();
            now = finished;
            window.finish_transfer(8192, finished - started, true, now);
        }
        let utilization = (service_time * transfer_count).div_duration_f64(now - start);
        (utilization, total_queue_delay / transfer_count)
    }

    #[test]
    fn window_fills_the_device_and_bounds_its_queue() {
        for (base_micros, service_micros) in [(100, 33), (80, 3), (1000, 60), (3000, 300)] {
            let (utilization, queue_delay) = simulate_device(
                Duration::from_micros(base_micros),
                Duration::from_micros(service_micros),
            );
            assert!(utilization > 0.9, "base {base_micros} us: utilization {utilization}");
            assert!(
                queue_delay < DEFAULT_QUEUE_DELAY * 3 / 2,
                "base {base_micros} us: queue delay {queue_delay:?}"
            );
        }
    }
}
