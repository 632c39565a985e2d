//! The disk reads that one phase's page reads cause.

use super::backlog::{Backlog, get_chain_length, get_skewed_rate};
use super::popularity::Popularity;
use crate::Phase;
use crate::load::LEASED_READ_FRACTION;

/// The fraction of the pages that fit in the cache, with a memory limit of a tenth of the data.
const CACHED_FRACTION: f64 = 0.06;

/// Returns the mean number of disk reads for one of the reads of `read_rate`.
pub(super) fn estimate_disk_reads(
    page_count: f64,
    phase: &Phase,
    backlog: Backlog,
    load_factor: f64,
) -> f64 {
    let reads = Popularity::new(page_count, phase.read_skew);
    let writes = Popularity::new(page_count, phase.write_skew);
    let lifetime = reads.compute_cache_lifetime(CACHED_FRACTION * page_count);
    let get_miss_probability = |probability: f64| (-probability * lifetime).exp();
    let miss_fraction =
        reads.sum_over_pages(|probability| probability * get_miss_probability(probability));
    let reads_per_miss = 1.0 + backlog.spilled_fraction * backlog.page_count / page_count;
    let (record_rate, chain_length) =
        (get_skewed_rate(phase, load_factor), get_chain_length(phase, phase.record_cost));
    let hot_page_rate = load_factor * phase.log_rate * phase.hot_page_write_fraction
        / (phase.get_record_mix().get_mean_record_bytes() * f64::from(phase.hot_pages));

    let estimate_at_age = |seconds: f64| {
        // The cached page is too new if the page has changed since. If it has been replayed since,
        // the records up to the position are on disk too.
        let estimate_page = |miss_probability: f64, rate: f64| {
            let is_changed = -(-rate * seconds).exp_m1();
            let is_replayed = (rate * seconds / chain_length).min(1.0);
            (miss_probability + (1.0 - miss_probability) * is_changed) * reads_per_miss
                + is_replayed
        };
        let estimate_any_page = |miss_probability| {
            writes.sum_over_pages(|write| estimate_page(miss_probability, record_rate * write))
                / page_count
        };
        let overlapping_reads = reads.sum_over_shared_ranks(&writes, |read, write| {
            read * estimate_page(get_miss_probability(read), record_rate * write)
        });
        let skewed_reads = phase.hot_set_overlap * overlapping_reads
            + (1.0 - phase.hot_set_overlap) * estimate_any_page(miss_fraction);
        (1.0 - phase.scan_fraction - phase.hot_page_read_fraction) * skewed_reads
            + phase.scan_fraction * estimate_any_page(1.0)
            + phase.hot_page_read_fraction * estimate_page(0.0, hot_page_rate)
    };
    let total_weight: f64 = phase.read_lag.iter().map(|entry| entry.weight).sum();
    let lags = phase.read_lag.iter();
    let weighted_reads: f64 =
        lags.map(|entry| entry.weight * estimate_at_age(entry.lag.as_secs_f64())).sum();
    let leased_fraction = if phase.lease { LEASED_READ_FRACTION } else { 0.0 };
    (1.0 - leased_fraction) * weighted_reads / total_weight
        + leased_fraction * estimate_at_age(phase.duration.as_secs_f64() / 2.0)
}
