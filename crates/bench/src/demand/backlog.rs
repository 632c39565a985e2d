//! The replay and the backlog that one phase's skewed writes cause on one copy.

use std::time::Duration;

use surgepage_controller::replay::{CHAIN_LIMIT, STEADY_LAG_FRACTION, compute_quiet_wait_seconds};
use surgepage_format::PAGE_SIZE;

use super::popularity::Popularity;
use crate::{Phase, Workload};

pub(super) const PAGE_BYTES: f64 = PAGE_SIZE as f64;

/// The fractions of `max_record_age` at which a record is replayed, and below which it can wait.
const DUE_AGE_FRACTION: f64 = 0.5;
const YOUNG_AGE_FRACTION: f64 = 0.25;

/// What the store adds to a record's stated cost.
const SECONDS_PER_RECORD: f64 = 600e-9;
const SECONDS_PER_RECORD_BYTE: f64 = 4e-9;

const BYTES_PER_PENDING_PAGE: f64 = 130.0;

/// The memory for a backlog over the size of the data, with a memory limit of a tenth of the data.
const BACKLOG_MEMORY_FRACTION: f64 = 0.06;

/// Returns the records of `phase`, each with the stated `cost`, after which a page is replayed.
pub(super) fn get_chain_length(phase: &Phase, cost: Option<Duration>) -> f64 {
    let record_bytes = f64::from(phase.record_bytes[0].midpoint(phase.record_bytes[1]));
    let overhead = SECONDS_PER_RECORD + SECONDS_PER_RECORD_BYTE * record_bytes;
    (CHAIN_LIMIT.as_secs_f64() / (cost.unwrap_or_default().as_secs_f64() + overhead)).max(1.0)
}

/// Returns the records a second that follow `write_skew`.
pub(super) fn get_skewed_rate(phase: &Phase, load_factor: f64) -> f64 {
    let fraction = 1.0 - phase.hot_page_write_fraction - phase.append_fraction;
    fraction * load_factor * phase.log_rate / phase.get_record_mix().get_mean_record_bytes()
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Backlog {
    pub rewrites_per_second: f64,
    pub page_count: f64,
    /// The share of the pending records that does not fit in memory.
    pub spilled_fraction: f64,
}

impl Backlog {
    /// Estimates the steady state of `phase`, unless the bound and the memory absorb it.
    pub fn estimate(
        workload: &Workload,
        phase: &Phase,
        max_record_age: Duration,
        load_factor: f64,
    ) -> Self {
        let (lag_bytes, max_age) = (
            STEADY_LAG_FRACTION * workload.max_apply_lag.as_u64() as f64,
            max_record_age.as_secs_f64(),
        );
        let estimate_steady_state = |phase: &Phase| {
            let (bound_bytes, log_rate) =
                (workload.max_apply_lag.as_u64() as f64, load_factor * phase.log_rate);
            let quiet_seconds =
                compute_quiet_wait_seconds(bound_bytes, log_rate, YOUNG_AGE_FRACTION * max_age);
            let seconds = (lag_bytes / log_rate).min(DUE_AGE_FRACTION * max_age).min(quiet_seconds);
            Self::estimate_for_age(workload, phase, load_factor, seconds)
        };
        let Some(normal) =
            workload.find_lightest_phase().filter(|normal| normal.log_rate < phase.log_rate)
        else {
            return estimate_steady_state(phase);
        };
        let bursts = workload.phases.iter().filter(|phase| phase.log_rate > normal.log_rate);
        let burst_seconds: f64 = bursts.clone().map(|phase| phase.duration.as_secs_f64()).sum();
        let burst_bytes = load_factor * bursts.map(Phase::get_log_bytes).sum::<f64>();
        // Replay at twice an age leaves as many records pending as no replay up to that age.
        let absorbed = Self::estimate_for_age(workload, phase, load_factor, 2.0 * burst_seconds);
        if burst_bytes > lag_bytes
            || burst_seconds > YOUNG_AGE_FRACTION * max_age
            || absorbed.spilled_fraction > 0.0
        {
            return estimate_steady_state(phase);
        }
        // Long chains remain, and at most the normal load's whole backlog falls due in the burst.
        let chain_rate =
            get_skewed_rate(phase, load_factor) / get_chain_length(phase, phase.record_cost);
        let rewrites_per_second = (chain_rate
            + estimate_steady_state(normal).page_count / burst_seconds)
            .min(estimate_steady_state(phase).rewrites_per_second);
        Self { rewrites_per_second, ..absorbed }
    }

    /// Estimates the steady state in which a page is replayed `seconds` after its first record.
    fn estimate_for_age(
        workload: &Workload,
        phase: &Phase,
        load_factor: f64,
        seconds: f64,
    ) -> Self {
        let popularity = Popularity::new(workload.pages as f64, phase.write_skew);
        let (total_rate, chain_length) =
            (get_skewed_rate(phase, load_factor), get_chain_length(phase, phase.record_cost));
        // An image takes its first record and all that follow while that one is pending.
        let sum = |function: fn(f64, f64) -> f64| {
            popularity.sum_over_pages(|probability| {
                let rate = total_rate * probability;
                function(rate, (1.0 + rate * seconds).min(chain_length))
            })
        };
        let page_count = sum(|_, records_per_image| 1.0 - 1.0 / records_per_image);
        let record_count =
            sum(|_, records_per_image| (records_per_image - 1.0 / records_per_image) / 2.0);
        let backlog_bytes = page_count * BYTES_PER_PENDING_PAGE
            + record_count * phase.get_record_mix().get_mean_record_bytes();
        let memory_bytes = BACKLOG_MEMORY_FRACTION * workload.pages as f64 * PAGE_BYTES;
        Self {
            rewrites_per_second: sum(|rate, records_per_image| rate / records_per_image),
            page_count,
            spilled_fraction: (1.0 - memory_bytes / backlog_bytes).max(0.0),
        }
    }
}
