//! Paces a copy of shards by the latency of client reads on both of its ends.
//!
//! Requests are evenly spaced, so the main thread never takes a worker's core for long.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_format::PAGE_SIZE;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::statistics::LatencyHistogram;

/// The lowest and highest bytes per second while the loading worker serves reads. With the floor,
/// redundancy returns even if reads are slow for another reason. The ceiling is needed because a
/// worker cannot measure the time that a request waits in a socket while the main thread runs.
const SERVING_RATES: (f64, f64) = (32e6, 100e6);

/// The same for a new or wiped worker, which has no reads of its own to protect.
const IDLE_RATES: (f64, f64) = (100e6, 2e9);

/// The rate falls while this quantile of read latency is above [`TARGET_LATENCY`].
const TARGET_QUANTILE: f64 = 0.99;
const TARGET_LATENCY: Duration = Duration::from_millis(2);

/// A shorter wait is skipped, because the timer's grain would limit a fast copy.
const MIN_WAIT: Duration = Duration::from_millis(1);

pub(super) struct TransferPacer {
    bytes_per_second: f64,
    next_request_time: Instant,
    /// Each worker's read latencies at its previous sample.
    latencies: BTreeMap<WorkerId, LatencyHistogram>,
}

impl TransferPacer {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: SERVING_RATES.0,
            next_request_time: now,
            latencies: BTreeMap::new(),
        }
    }

    /// Takes `page_count` pages from the rate. Returns when their request may start.
    pub fn reserve_pages(&mut self, page_count: usize, now: Instant) -> Instant {
        let request_time = self.next_request_time.max(now);
        let seconds = (page_count * PAGE_SIZE) as f64 / self.bytes_per_second;
        self.next_request_time = request_time + Duration::from_secs_f64(seconds);
        if request_time - now >= MIN_WAIT { request_time } else { now }
    }

    /// Adjusts the rate from the total read latencies of the loading worker and of its peer.
    pub fn adjust_rate(
        &mut self,
        own: (WorkerId, LatencyHistogram),
        peer: (WorkerId, LatencyHistogram),
    ) {
        let [own_latency, peer_latency] = [own, peer].map(|(id, total)| {
            let mut recent = LatencyHistogram::default();
            recent.add_difference(&total, &self.latencies.insert(id, total).unwrap_or_default());
            recent.estimate_quantile(TARGET_QUANTILE)
        });
        let factor = match own_latency.max(peer_latency) {
            None => 4.0,
            Some(latency) if latency > TARGET_LATENCY => 0.7,
            Some(_) => 1.2,
        };
        let (min_rate, max_rate) = if own_latency.is_some() { SERVING_RATES } else { IDLE_RATES };
        self.bytes_per_second = (self.bytes_per_second * factor).clamp(min_rate, max_rate);
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any start time will do")]
mod tests {
    use super::*;

    /// Returns the rate after 50 samples in which reads on each end take these microseconds.
    fn compute_final_rate(read_micros: [Option<u64>; 2]) -> f64 {
        let mut pacer = TransferPacer::new(Instant::now());
        let mut ends = [0, 1]
            .map(|index| (WorkerId { index, ..WorkerId::default() }, LatencyHistogram::default()));
        for _ in 0..50 {
            for ((_, total), micros) in ends.iter_mut().zip(read_micros) {
                micros.inspect(|micros| total.record_latency(Duration::from_micros(*micros), 100));
            }
            pacer.adjust_rate(ends[0], ends[1]);
        }
        pacer.bytes_per_second
    }

    #[test]
    fn rate_follows_the_slower_end() {
        assert_eq!(compute_final_rate([None, Some(300)]), IDLE_RATES.1);
        assert_eq!(compute_final_rate([Some(300), Some(300)]), SERVING_RATES.1);
        assert_eq!(compute_final_rate([Some(300), Some(3000)]), SERVING_RATES.0);
    }
}
