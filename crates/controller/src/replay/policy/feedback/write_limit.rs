//! Slows writers early and evenly when replay at its capacity would miss a deadline.
//!
//! The first pages to fall due are the densest. The limit on the lag alone would admit everything
//! until they are due, and then almost stop writers until they are replayed.

use std::ops::Range;

use surgepage_protocol::control::progress::ResourceLimit;

use super::backlog::Backlog;
use crate::filter::SmoothedRatio;
use crate::replay::WorkerSample;
use crate::replay::sample::SampleDelta;
use crate::usage_limit::WriteDebt;

/// The lag, as a fraction of the bound, that no page may pass at the admitted rate.
const MAX_LAG_FRACTION: f64 = 0.93;

/// The rates are smoothed over this fraction of the time until the oldest page reaches that lag. So
/// a disk whose speed varies moves the lag, and not the write rate.
const FILTER_HEADROOM_FRACTION: f64 = 0.3;
const FILTER_SECONDS: Range<f64> = 1.0..30.0;

/// The admitted rate over the recent one, so that a stall lowers it gradually.
const RATE_FACTORS: Range<f64> = 0.5..2.0;

/// The same while appends wait, so that the end of a pass does not release them all at once.
const MAX_THROTTLED_RATE_FACTOR: f64 = 1.15;

/// Writers always get this share of the rate that replay sustains, so a limit ends soon after its cause.
const MIN_CAPACITY_SHARE: f64 = 0.75;

/// Its rates cover only the time since replay reached its capacity.
#[derive(Default)]
pub(super) struct WriteRateLimiter {
    ingest_rate: SmoothedRatio,
    oldest_replay_rate: SmoothedRatio,
    image_rate: SmoothedRatio,
    peak_page_count: u64,
    debt: WriteDebt,
}

impl WriteRateLimiter {
    /// Takes the next sample. A limit starts only if `may_start`, and lasts while writers exceed it.
    pub fn compute_limit(
        &mut self,
        delta: &SampleDelta,
        sample: &WorkerSample,
        backlog: &Backlog,
        ingest_rate: f64,
        may_start: bool,
    ) -> Option<ResourceLimit> {
        // The admitted rate lets the backlog grow. If it halves instead, replay has spare capacity,
        // and the measured image rate only follows the write rate.
        self.peak_page_count = self.peak_page_count.max(backlog.get_page_count());
        let has_spare_capacity = 2 * backlog.get_page_count() <= self.peak_page_count;
        // Outside the in-sync set, the ingest rate is that of catching up.
        if !sample.is_in_sync || has_spare_capacity || (!may_start && self.debt.is_zero()) {
            *self = Self::default();
            return None;
        }
        let headroom_bytes =
            (MAX_LAG_FRACTION - backlog.get_lag(sample.replayed)) * backlog.bound_bytes;
        let filter_seconds = (FILTER_HEADROOM_FRACTION * headroom_bytes / ingest_rate.max(1.0))
            .clamp(FILTER_SECONDS.start, FILTER_SECONDS.end);
        let densities =
            backlog.points.iter().map(|&point| backlog.compute_density(point, MAX_LAG_FRACTION));
        let density = densities.fold(0.0, f64::max);
        if self.ingest_rate.get_ratio().is_none() {
            // Until now replay kept its pace. An `ingest_rate` of 0 is one that is not yet measured.
            let seconds =
                if ingest_rate > 0.0 { filter_seconds - FILTER_SECONDS.start } else { 0.0 };
            self.ingest_rate.add_sample(ingest_rate * seconds, seconds, 0.0);
            self.oldest_replay_rate.add_sample(density * ingest_rate * seconds, seconds, 0.0);
            self.image_rate = self.oldest_replay_rate;
        }
        let age = delta.seconds / filter_seconds;
        self.ingest_rate.add_sample(delta.received_bytes, delta.seconds, age);
        self.oldest_replay_rate.add_sample(delta.oldest_replay_count, delta.seconds, age);
        self.image_rate.add_sample(delta.image_count, delta.seconds, age);

        let max_factor =
            if sample.next_append_bytes > 0 { MAX_THROTTLED_RATE_FACTOR } else { RATE_FACTORS.end };
        let rate = self.compute_admitted_rate(density, max_factor)?;
        self.debt.update_limit(delta.received_bytes, delta.seconds, rate, sample.received)
    }

    /// Returns whether writers are ahead of the rate that this worker admits.
    pub fn is_active(&self) -> bool {
        !self.debt.is_zero()
    }

    /// Divides the capacity in images by the images that a log byte needs. Long chains and eviction
    /// count on both sides, because slower writers leave their share to oldest-first replay.
    fn compute_admitted_rate(&self, density: f64, max_factor: f64) -> Option<f64> {
        let ingest_rate = self.ingest_rate.get_ratio()?.max(1.0);
        let oldest_replay_rate = self.oldest_replay_rate.get_ratio()?;
        let other_rate = (self.image_rate.get_ratio()? - oldest_replay_rate).max(0.0);
        let required_rate = other_rate + ingest_rate * density;
        let factor = (other_rate + oldest_replay_rate) / required_rate.max(f64::EPSILON);
        Some(
            ingest_rate
                * factor.clamp(RATE_FACTORS.start, max_factor).max(MIN_CAPACITY_SHARE * factor),
        )
    }
}
