//! Protects reads on a saturated core, first by moving them to other copies and then by slowing
//! writers (journal/measurements/rated-load.md).
//!
//! Indexing cannot be deferred. When it and reads together need more than the core, spending lag
//! does not help, and the limit on receive lag acts only after reads have waited for 250 ms.

use std::ops::Range;

use surgepage_protocol::control::progress::ResourceLimit;

use super::UPDATE_INTERVAL;
use super::sample::{SampleDelta, WorkerSample};
use crate::filter::{SmoothedRatio, normalize_to_range};
use crate::usage_limit::WriteDebt;
use crate::utilization::compute_optional_fraction;

const RATE_FILTER_SECONDS: f64 = 0.5;
const CONGESTION_FILTER_SECONDS: f64 = 0.1;

/// The busy fractions of the core over which saturation rises from 0 to 1, and their filter. Reads
/// must leave a core that slows down before its replay falls behind
/// (journal/design/client/read-balancing.md).
const SATURATED_BUSY_FRACTIONS: Range<f64> = 0.75..1.0;
const SATURATION_FILTER_SECONDS: f64 = 0.2;

/// The busy fraction from which a sample can be congested.
const FULL_BUSY_FRACTION: f64 = 0.9;

/// The mean read latency from which a sample is congested.
const CONGESTED_READ_SECONDS: f64 = 0.002;

/// The fraction of congested samples at which the limit starts. One stall makes only a few.
const STARTING_CONGESTION: f64 = 0.8;

/// The log is not slowed below this nominal cost, as a share of the core, since that would free too
/// little. A record's nominal cost is about four times its indexing time.
const MIN_REDO_SHARE: f64 = 0.25;

/// The admitted rate over the recent one on a full core, with all samples congested and with none.
const RATE_FACTORS: Range<f64> = 0.7..1.03;

#[derive(Default)]
pub(super) struct SaturationGuard {
    busy_fraction: SmoothedRatio,
    oldest_replay_share: SmoothedRatio,
    /// The recent busy fraction, without the replay that a longer lag would avoid.
    required_fraction: SmoothedRatio,
    ingest_rate: SmoothedRatio,
    redo_share: SmoothedRatio,
    congested_fraction: SmoothedRatio,
    debt: WriteDebt,
    write_limit: Option<ResourceLimit>,
}

impl SaturationGuard {
    /// Takes the next sample. `lag_fraction` is the lag of replay, as a fraction of the bound.
    pub fn add_sample(&mut self, delta: &SampleDelta, sample: &WorkerSample, lag_fraction: f64) {
        // Replay for headroom fills every core, which would hide the one that is short of time.
        let optional_fraction = compute_optional_fraction(lag_fraction);
        let required_seconds = delta.busy_seconds - optional_fraction * delta.oldest_replay_seconds;
        let age = delta.seconds / SATURATION_FILTER_SECONDS;
        self.required_fraction.add_sample(required_seconds, delta.seconds, age);
        let age = delta.seconds / RATE_FILTER_SECONDS;
        self.busy_fraction.add_sample(delta.busy_seconds, delta.seconds, age);
        self.oldest_replay_share.add_sample(delta.oldest_replay_seconds, delta.seconds, age);
        self.ingest_rate.add_sample(delta.received_bytes, delta.seconds, age);
        self.redo_share.add_sample(delta.indexed_redo_seconds, delta.seconds, age);

        let wait_count = delta.read_waits.cpu + delta.read_waits.position;
        let is_congested = delta.read_seconds > CONGESTED_READ_SECONDS * delta.read_count
            && wait_count as f64 > delta.read_count / 4.0
            && delta.busy_seconds > FULL_BUSY_FRACTION * delta.seconds
            && self.redo_share.get_ratio() > Some(MIN_REDO_SHARE);
        let age = delta.seconds.min(UPDATE_INTERVAL.as_secs_f64()) / CONGESTION_FILTER_SECONDS;
        self.congested_fraction.add_sample(is_congested.into(), 1.0, age);
        self.write_limit = self.compute_write_limit(delta, sample);
    }

    /// Returns 0 for a core with spare time, and 1 for a full one.
    pub fn get_saturation(&self) -> f64 {
        let required_fraction = self.required_fraction.get_ratio().unwrap_or(0.0);
        normalize_to_range(required_fraction, SATURATED_BUSY_FRACTIONS)
    }

    pub fn get_write_limit(&self) -> Option<ResourceLimit> {
        self.write_limit
    }

    /// A limit that has started lasts while writers exceed it.
    fn compute_write_limit(
        &mut self,
        delta: &SampleDelta,
        sample: &WorkerSample,
    ) -> Option<ResourceLimit> {
        let congestion = self.congested_fraction.get_ratio().filter(|_| sample.is_in_sync)?;
        if self.write_limit.is_none() {
            if congestion < STARTING_CONGESTION {
                return None;
            }
            self.debt = WriteDebt::AT_CURRENT_RATE;
        }
        let Range { start, end } = RATE_FACTORS;
        // Replay yields to reads, so its time is spare while they do not queue.
        let spare_fraction = (1.0 - self.busy_fraction.get_ratio()?).max(0.0)
            + (1.0 - congestion) * self.oldest_replay_share.get_ratio()?;
        let min_factor = MIN_REDO_SHARE / self.redo_share.get_ratio()?.max(MIN_REDO_SHARE / 2.0);
        let factor =
            (end - (end - start) * congestion + 4.0 * spare_fraction.powi(2)).max(min_factor);
        let rate = factor * self.ingest_rate.get_ratio()?.max(1.0);
        self.debt.update_limit(delta.received_bytes, delta.seconds, rate, sample.received)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::pushback::lag_bound::get_headroom;
    use crate::replay::sample::SampleHistory;

    /// The log rate whose indexing takes the whole core.
    const INDEXING_BYTES_PER_SECOND: f64 = 100e6;

    /// A core whose only queue holds indexing and reads, and the leader's rate law.
    #[derive(Default)]
    struct Model {
        guard: SaturationGuard,
        samples: SampleHistory,
        sample: WorkerSample,
        now: Duration,
        queue_seconds: f64,
        write_share: SmoothedRatio,
    }

    impl Model {
        /// Offers shares of the core for `seconds`. Returns the admitted share and the longest queue.
        fn offer_load(&mut self, seconds: u32, write_share: f64, read_share: f64) -> (f64, f64) {
            let step = UPDATE_INTERVAL.as_secs_f64();
            let (mut admitted_seconds, mut max_queue_seconds) = (0.0, 0.0f64);
            for _ in 0..seconds * 100 {
                let limit = self.guard.get_write_limit();
                let headroom =
                    limit.map_or(1.0, |limit| get_headroom(&limit, self.sample.received));
                let recent_share = self.write_share.get_ratio().unwrap_or(write_share);
                let share = write_share.min(recent_share * headroom / (1.0 - headroom).max(0.0));
                self.write_share.add_sample(share, 1.0, step / 0.5);
                let work_seconds = self.queue_seconds + (share + read_share) * step;
                self.queue_seconds = (work_seconds - step).clamp(0.0, 1.0);

                let sample = &mut self.sample;
                sample.is_in_sync = true;
                sample.received =
                    sample.received + (share * step * INDEXING_BYTES_PER_SECOND) as u64;
                sample.indexed_redo_time += UPDATE_INTERVAL.mul_f64(4.0 * share);
                sample.busy_time += Duration::from_secs_f64(work_seconds.min(step));
                sample.read_count += 100;
                sample.read_time += Duration::from_secs_f64(100.0 * self.queue_seconds);
                sample.read_waits.cpu += 100 * u64::from(self.queue_seconds > 0.001);
                self.now += UPDATE_INTERVAL;
                self.guard.add_sample(&self.samples.compute_delta(self.now, sample), sample, 0.0);
                admitted_seconds += share * step;
                max_queue_seconds = max_queue_seconds.max(self.queue_seconds);
            }
            (admitted_seconds / f64::from(seconds), max_queue_seconds)
        }
    }

    #[test]
    fn writers_get_what_reads_leave_until_the_overload_ends() {
        let mut model = Model::default();
        model.offer_load(2, 0.05, 0.7);
        let (_, queue_seconds) = model.offer_load(3, 0.45, 0.7);
        assert!(queue_seconds < 0.06, "{queue_seconds}");
        let (share, queue_seconds) = model.offer_load(20, 0.45, 0.7);
        assert!(share > 0.26 && queue_seconds < 0.005, "{share}, {queue_seconds}");
        model.offer_load(2, 0.45, 0.2);
        assert_eq!(model.guard.get_write_limit(), None);
    }

    #[test]
    fn read_flood_leaves_a_heavy_log_the_rate_of_a_light_one() {
        let mut model = Model::default();
        model.offer_load(10, 0.45, 2.0);
        let (share, _) = model.offer_load(10, 0.45, 2.0);
        assert!((0.06..0.07).contains(&share), "{share}");
    }

    #[test]
    fn neither_a_read_flood_beside_a_light_log_nor_one_stall_slows_writers() {
        assert!(Model::default().offer_load(5, 0.06, 2.0).0 > 0.0599);
        let mut model = Model::default();
        model.offer_load(2, 0.4, 0.3);
        model.queue_seconds = 0.04;
        assert!(model.offer_load(2, 0.4, 0.3).0 > 0.3999);
    }
}
