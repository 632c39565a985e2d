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

const FILTER_SECONDS: f64 = 1.0;

/// The admitted rate over the recent one, so that a stall lowers it gradually.
const RATE_FACTORS: Range<f64> = 0.5..2.0;

/// The same while appends wait, so that the end of a pass does not release them all at once.
const MAX_THROTTLED_RATE_FACTOR: f64 = 1.15;

/// Its rates cover only the time since replay reached its capacity.
#[derive(Default)]
pub(super) struct WriteRateLimiter {
    ingest_rate: SmoothedRatio,
    oldest_replay_rate: SmoothedRatio,
    image_rate: SmoothedRatio,
    debt: WriteDebt,
}

impl WriteRateLimiter {
    /// Takes the next sample. A limit starts only if `may_start`, and lasts while writers exceed it.
    pub fn compute_limit(
        &mut self,
        delta: &SampleDelta,
        sample: &WorkerSample,
        backlog: &Backlog,
        may_start: bool,
    ) -> Option<ResourceLimit> {
        // Outside the in-sync set, the ingest rate is that of catching up.
        if !sample.is_in_sync || (!may_start && self.debt.is_zero()) {
            *self = Self::default();
            return None;
        }
        let age = delta.seconds / FILTER_SECONDS;
        self.ingest_rate.add_sample(delta.received_bytes, delta.seconds, age);
        self.oldest_replay_rate.add_sample(delta.oldest_replay_count, delta.seconds, age);
        self.image_rate.add_sample(delta.image_count, delta.seconds, age);

        let max_factor =
            if sample.next_append_bytes > 0 { MAX_THROTTLED_RATE_FACTOR } else { RATE_FACTORS.end };
        let rate = self.compute_admitted_rate(backlog, max_factor)?;
        self.debt.update_limit(delta.received_bytes, delta.seconds, rate, sample.received)
    }

    /// Divides the capacity in images by the images that a log byte needs. Long chains and eviction
    /// count on both sides, because slower writers leave their share to oldest-first replay.
    fn compute_admitted_rate(&self, backlog: &Backlog, max_factor: f64) -> Option<f64> {
        let ingest_rate = self.ingest_rate.get_ratio()?.max(1.0);
        let oldest_replay_rate = self.oldest_replay_rate.get_ratio()?;
        let other_rate = (self.image_rate.get_ratio()? - oldest_replay_rate).max(0.0);
        let densities =
            backlog.points.iter().map(|&point| backlog.compute_density(point, MAX_LAG_FRACTION));
        let required_rate = other_rate + ingest_rate * densities.fold(0.0, f64::max);
        let factor = (other_rate + oldest_replay_rate) / required_rate.max(f64::EPSILON);
        Some(ingest_rate * factor.clamp(RATE_FACTORS.start, max_factor))
    }
}
