//! Paces a copy of shards by the load on both of its ends.
//!
//! Requests are evenly spaced, so the main thread never takes a worker's core for long.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_format::{PAGE_SIZE, Position};
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::page_server::WorkerStatus;
use surgepage_protocol::control::statistics::LatencyHistogram;

use super::MAX_LAG_FRACTION;
use crate::utilization::is_replay_behind;

/// A worker with more apply lag, as a fraction of the bound, is in a burst.
const BURST_LAG_FRACTION: f64 = 0.5;

/// The lowest bytes per second in a burst. They take under 1% of a core, and still end a move that
/// relieves an overloaded worker.
const MIN_BURST_RATE: f64 = 2e6;

/// The lowest rate otherwise. With it, redundancy returns even if reads are slow for another reason.
const MIN_RATE: f64 = 16e6;

/// The highest rate while the loading worker serves reads. It cannot measure the time that a
/// request waits in a socket while the main thread runs. An urgent copy has the same bound, which
/// takes a tenth of its source's core.
const MAX_SERVING_RATE: f64 = 100e6;
const MAX_RATE: f64 = 2e9;

/// The rate falls while the fraction of reads above [`TARGET_LATENCY`] exceeds this, plus a multiple
/// of that before the copy. A slower copy would not help reads that are late for another reason.
const MAX_LATE_FRACTION: f64 = 0.01;
const EARLIER_LATE_FACTOR: f64 = 2.0;
const TARGET_LATENCY: Duration = Duration::from_millis(2);

/// A worker's sample belongs to an earlier copy after this time.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(60);

/// It also falls while a core that clients need is busier than this.
const MAX_BUSY_FRACTION: f64 = 0.85;

/// A shorter wait is skipped, because the timer's grain would limit a fast copy.
const MIN_WAIT: Duration = Duration::from_millis(1);

/// The load of the worker at one end of a copy.
#[derive(Clone, Copy, Debug, Default)]
pub struct EndLoad {
    /// The latencies of all its client reads so far.
    pub latency: LatencyHistogram,
    /// The time that it has spent on any work.
    pub busy_seconds: f64,
    /// The end of the saved log.
    pub saved: Position,
    /// Its apply lag, as a fraction of the bound.
    pub lag_fraction: f64,
    /// The share of its core that oldest-first replay may use.
    pub replay_cpu_share: f64,
    /// See [`super::ShardAdmission::is_load_urgent`]. Only that of the loading worker counts.
    pub is_load_urgent: bool,
}

impl From<&WorkerStatus> for EndLoad {
    fn from(status: &WorkerStatus) -> Self {
        let lag_bytes = status.replay.saved.bytes_since(status.applied);
        Self {
            latency: status.reads.latency,
            busy_seconds: status.busy_seconds,
            saved: status.replay.saved,
            lag_fraction: lag_bytes as f64 / status.replay.max_apply_lag_bytes.max(1) as f64,
            replay_cpu_share: status.replay_budget,
            is_load_urgent: false,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LoadLevel {
    Idle,
    Moderate,
    High,
    /// A burst needs all of the worker's capacity.
    Saturated,
}

struct EndSample {
    time: Instant,
    load: EndLoad,
    /// The fraction of the worker's reads that were late before the copy.
    earlier_late_fraction: f64,
}

/// Returns the fraction of reads above [`TARGET_LATENCY`], or `None` without reads.
fn compute_late_fraction(latency: &LatencyHistogram) -> Option<f64> {
    let read_count: u64 = latency.counts.iter().sum();
    (read_count > 0).then(|| latency.count_above(TARGET_LATENCY) / read_count as f64)
}

/// The rate of one worker's copying.
pub struct TransferPacer {
    bytes_per_second: f64,
    next_request_time: Instant,
    /// Each worker's previous sample.
    samples: BTreeMap<WorkerId, EndSample>,
}

impl TransferPacer {
    /// Creates a pacer that allows a request at `now`.
    pub fn new(now: Instant) -> Self {
        Self { bytes_per_second: MIN_RATE, next_request_time: now, samples: BTreeMap::new() }
    }

    /// Returns whether a burst leaves the copy almost nothing.
    pub fn is_yielding(&self) -> bool {
        self.bytes_per_second < 3.0 * MIN_BURST_RATE
    }

    /// Takes `page_count` pages from the rate. Returns when their request may start.
    pub fn reserve_pages(&mut self, page_count: usize, now: Instant) -> Instant {
        let request_time = self.next_request_time.max(now);
        let seconds = (page_count * PAGE_SIZE) as f64 / self.bytes_per_second;
        self.next_request_time = request_time + Duration::from_secs_f64(seconds);
        if request_time - now >= MIN_WAIT { request_time } else { now }
    }

    /// Adjusts the rate to the loads of the loading worker and of its peer.
    pub fn adjust_rate(
        &mut self,
        own: (WorkerId, EndLoad),
        peer: (WorkerId, EndLoad),
        now: Instant,
    ) {
        let is_urgent = own.1.is_load_urgent;
        let (own_level, is_serving) = self.classify_load(own, is_urgent, now);
        let (factor, min_rate) = match own_level.max(self.classify_load(peer, is_urgent, now).0) {
            LoadLevel::Idle => (4.0, MIN_RATE),
            LoadLevel::Moderate => (1.25, MIN_BURST_RATE),
            LoadLevel::High => (0.7, MIN_RATE.min(1.25 * self.bytes_per_second)),
            LoadLevel::Saturated => (0.5, MIN_BURST_RATE),
        };
        let min_rate = if is_urgent { MIN_RATE } else { min_rate };
        let max_rate = if is_serving || is_urgent { MAX_SERVING_RATE } else { MAX_RATE };
        self.bytes_per_second = (self.bytes_per_second * factor).clamp(min_rate, max_rate);
    }

    /// Returns the load since the worker's previous sample, and whether it has served reads.
    fn classify_load(
        &mut self,
        (id, load): (WorkerId, EndLoad),
        is_urgent: bool,
        now: Instant,
    ) -> (LoadLevel, bool) {
        let sample = self.samples.remove(&id).filter(|sample| now < sample.time + SAMPLE_LIFETIME);
        let earlier_late_fraction = match &sample {
            Some(sample) => sample.earlier_late_fraction,
            None => compute_late_fraction(&load.latency).unwrap_or(0.0),
        };
        self.samples.insert(id, EndSample { time: now, load, earlier_late_fraction });
        let Some(EndSample { time, load: previous, .. }) = sample else {
            return (LoadLevel::Moderate, false);
        };
        let mut recent = LatencyHistogram::default();
        recent.add_difference(&load.latency, &previous.latency);
        let late_fraction = compute_late_fraction(&recent);
        let are_reads_late =
            late_fraction > Some(MAX_LATE_FRACTION + EARLIER_LATE_FACTOR * earlier_late_fraction);
        let is_behind = is_replay_behind(load.replay_cpu_share, load.lag_fraction)
            || load.lag_fraction > MAX_LAG_FRACTION;
        let is_busy = load.busy_seconds - previous.busy_seconds
            > MAX_BUSY_FRACTION * (now - time).as_secs_f64();
        let is_in_burst = load.saved > previous.saved && load.lag_fraction > BURST_LAG_FRACTION;
        let level = match late_fraction {
            // It takes capacity from writers, but not from reads.
            _ if is_urgent && are_reads_late => LoadLevel::High,
            _ if is_urgent => LoadLevel::Moderate,
            _ if is_in_burst && is_behind => LoadLevel::Saturated,
            Some(_) if is_busy && is_in_burst => LoadLevel::Saturated,
            Some(_) if is_busy || are_reads_late => LoadLevel::High,
            None if !is_in_burst => LoadLevel::Idle,
            _ => LoadLevel::Moderate,
        };
        (level, late_fraction.is_some())
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any start time will do")]
mod tests {
    use super::*;

    /// The microseconds of a read, the busy fraction without copying, and the lag.
    type Conditions = (Option<u64>, f64, f64);

    const NEW_WORKER: Conditions = (None, 0.0, 0.0);
    const LIGHT_LOAD: Conditions = (Some(300), 0.3, 0.1);

    /// Returns the rate after 100 samples. Copying 1 GB/s takes a whole core at each end.
    fn compute_final_rate(conditions: [Conditions; 2]) -> f64 {
        simulate_copy(conditions, false)
    }

    fn simulate_copy(conditions: [Conditions; 2], is_load_urgent: bool) -> f64 {
        simulate_from(EndLoad { is_load_urgent, ..create_load(0) }, conditions)
    }

    /// Returns the load after a million reads, of which `late_count` were late.
    fn create_load(late_count: u64) -> EndLoad {
        let mut load = EndLoad::default();
        load.latency.record_latency(Duration::from_micros(300), 1_000_000 - late_count);
        load.latency.record_latency(Duration::from_millis(3), late_count);
        load
    }

    fn simulate_from(load: EndLoad, conditions: [Conditions; 2]) -> f64 {
        let mut now = Instant::now();
        let mut pacer = TransferPacer::new(now);
        let mut ends = [0, 1].map(|index| (WorkerId { index, ..WorkerId::default() }, load));
        for _ in 0..100 {
            now += Duration::from_secs(1);
            for ((_, load), (micros, busy_fraction, lag)) in ends.iter_mut().zip(conditions) {
                if let Some(micros) = micros {
                    load.latency.record_latency(Duration::from_micros(micros), 100);
                }
                load.busy_seconds += (busy_fraction + pacer.bytes_per_second / 1e9).min(1.0);
                (load.saved, load.lag_fraction) = (load.saved + u64::from(lag < 1.0), lag);
            }
            pacer.adjust_rate(ends[0], ends[1], now);
        }
        pacer.bytes_per_second
    }

    #[test]
    fn rate_follows_the_slower_end() {
        assert_eq!(compute_final_rate([NEW_WORKER; 2]), MAX_RATE);
        assert_eq!(compute_final_rate([LIGHT_LOAD; 2]), MAX_SERVING_RATE);
        assert_eq!(compute_final_rate([LIGHT_LOAD, (Some(3000), 0.3, 0.1)]), MIN_RATE);
    }

    #[test]
    fn copy_takes_only_the_spare_time_of_a_source_whose_reads_are_still_fast() {
        let rate = compute_final_rate([NEW_WORKER, (Some(300), 0.75, 0.85)]);
        assert!((50e6..=125e6).contains(&rate), "{rate}");
        assert_eq!(compute_final_rate([NEW_WORKER, (Some(300), 0.95, 0.85)]), MIN_BURST_RATE);
        assert_eq!(compute_final_rate([NEW_WORKER, (None, 0.2, 0.92)]), MIN_BURST_RATE);
        assert_eq!(compute_final_rate([NEW_WORKER, (Some(300), 0.95, 0.1)]), MIN_RATE);
    }

    #[test]
    fn copy_yields_at_the_steady_lag_only_if_replay_misses_its_pace() {
        let conditions = [(Some(300), 0.25, 0.89); 2];
        assert_eq!(compute_final_rate(conditions), MAX_SERVING_RATE);
        let load = EndLoad { replay_cpu_share: 1.0, ..create_load(0) };
        assert_eq!(simulate_from(load, conditions), MIN_BURST_RATE);
    }

    #[test]
    fn copy_does_not_yield_to_reads_that_were_late_before_it() {
        let conditions = [LIGHT_LOAD, (Some(3000), 0.3, 0.1)];
        assert_eq!(simulate_from(create_load(600_000), conditions), MAX_SERVING_RATE);
        assert_eq!(simulate_from(create_load(300_000), conditions), MIN_RATE);
    }

    #[test]
    fn urgent_copy_yields_only_to_the_reads_of_an_overloaded_source() {
        assert_eq!(simulate_copy([NEW_WORKER, (Some(300), 1.0, 0.95)], true), MAX_SERVING_RATE);
        assert_eq!(simulate_copy([NEW_WORKER, (Some(3000), 1.0, 0.95)], true), MIN_RATE);
    }

    #[test]
    fn source_that_has_stopped_the_writers_is_copied_at_full_rate() {
        assert_eq!(compute_final_rate([NEW_WORKER, (None, 0.0, 1.0)]), MAX_RATE);
    }
}
