//! The operations that one phase of a workload causes on all page servers together.

mod popularity;

use std::time::Duration;

use bytesize::ByteSize;
use surgepage_controller::replay::CHAIN_LIMIT;
use surgepage_format::PAGE_SIZE;

use self::popularity::Popularity;
use crate::{Phase, Workload};

const PAGE_BYTES: f64 = PAGE_SIZE as f64;

/// The lag, as a fraction of its bound, when replay is close to its capacity.
const LAG_FRACTION: f64 = 0.55;

/// The most records that the store leaves between two images of a page.
const MAX_CHAIN_RECORDS: f64 = 256.0;

/// The fraction of the pages that fit in the cache, with a memory limit of a tenth of the data.
const CACHED_FRACTION: f64 = 0.06;

/// Rates per second. Writes count every copy.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each field is the rate of what it names")]
pub struct Demand {
    pub log_bytes: f64,
    pub page_reads: f64,
    pub records: f64,
    /// The stated `record_cost` of the records.
    pub redo_seconds: f64,
    pub image_writes: f64,
    pub client_disk_reads: f64,
    pub replay_disk_reads: f64,
}

impl Demand {
    /// Estimates the steady state of `phase`, with its rates multiplied by `load_factor`.
    pub fn estimate(
        workload: &Workload,
        phase: &Phase,
        copies: u32,
        max_record_age: Duration,
        load_factor: f64,
    ) -> Self {
        let (log_bytes, page_reads) = (phase.log_rate * load_factor, phase.read_rate * load_factor);
        let record_bytes = f64::from(phase.record_bytes[0].midpoint(phase.record_bytes[1]));
        let records = log_bytes
            * ((1.0 - phase.image_fraction) / record_bytes + phase.image_fraction / PAGE_BYTES);
        let hot_records = records * phase.hot_page_write_fraction;
        let appended_records = records * phase.append_fraction;
        let skewed_records = records - hot_records - appended_records;

        let record_cost = phase.record_cost.unwrap_or_default().as_secs_f64();
        let hot_cost = phase.hot_page_record_cost.map_or(record_cost, |cost| cost.as_secs_f64());
        let get_chain_length =
            |cost: f64| (CHAIN_LIMIT.as_secs_f64() / cost).clamp(1.0, MAX_CHAIN_RECORDS);
        let pending_seconds = (LAG_FRACTION * workload.max_apply_lag.as_u64() as f64 / log_bytes)
            .min(max_record_age.as_secs_f64());
        // An image takes its first record and all that follow while that one is pending.
        let rewrites = Popularity::new(workload.pages as f64, phase.write_skew).sum_over_pages(
            |probability| {
                let rate = skewed_records * probability;
                rate / (1.0 + rate * pending_seconds).min(get_chain_length(record_cost))
            },
        );
        let other_images = hot_records / get_chain_length(hot_cost)
            + appended_records / get_chain_length(record_cost).min(PAGE_BYTES / record_bytes);

        let copies = f64::from(copies);
        Self {
            log_bytes,
            page_reads,
            records: copies * records,
            redo_seconds: copies * ((records - hot_records) * record_cost + hot_records * hot_cost),
            image_writes: copies * (rewrites + other_images),
            client_disk_reads: page_reads * estimate_miss_fraction(workload.pages as f64, phase),
            replay_disk_reads: copies * rewrites,
        }
    }

    /// Returns the `max_apply_lag` under which [`Self::estimate`] assumes a lag of `lag_bytes`.
    pub fn get_bound_for_lag(lag_bytes: f64) -> ByteSize {
        ByteSize((lag_bytes / LAG_FRACTION) as u64)
    }

    /// Returns the disk reads for clients and for replay.
    pub fn get_disk_reads(&self) -> f64 {
        self.client_disk_reads + self.replay_disk_reads
    }

    /// Returns the bytes of the images and of `copies` copies of the log.
    pub fn get_written_bytes(&self, copies: u32) -> f64 {
        self.image_writes * PAGE_BYTES + self.log_bytes * f64::from(copies)
    }
}

fn estimate_miss_fraction(page_count: f64, phase: &Phase) -> f64 {
    let popularity = Popularity::new(page_count, phase.read_skew);
    let lifetime = popularity.compute_cache_lifetime(CACHED_FRACTION * page_count);
    let skewed_miss_fraction =
        popularity.sum_over_pages(|probability| probability * (-probability * lifetime).exp());
    let skewed_fraction = 1.0 - phase.scan_fraction - phase.hot_page_read_fraction;
    phase.scan_fraction + skewed_fraction * skewed_miss_fraction
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uniform_writes_combine_by_the_records_that_a_page_gets_while_pending() {
        let text = r#"
            seed = 1
            clients = 1
            pages = 10_000
            [[phase]]
            name = "a"
            duration = "1h"
            log_rate = "100kB/s"
            read_rate = 1000
            record_bytes = [100, 100]
            write_skew = 0
            read_skew = 0
        "#;
        let workload = Workload::parse(text).unwrap();
        let demand =
            Demand::estimate(&workload, &workload.phases[0], 2, Duration::from_secs(30), 1.0);
        // A page gets 3 more records in 30 s, so 1000 records a second make 250 images on each copy.
        assert!((demand.image_writes - 500.0).abs() < 0.1, "{demand:?}");
        assert!((demand.client_disk_reads - 940.0).abs() < 1.0, "{demand:?}");
    }
}
