//! The operations that one phase of a workload causes on all page servers together.

mod backlog;
mod popularity;
mod reads;

use std::time::Duration;

use bytesize::ByteSize;
use surgepage_controller::replay::STEADY_LAG_FRACTION;

use self::backlog::{Backlog, PAGE_BYTES, get_chain_length};
use crate::load::compute_mean_record_count;
use crate::{Phase, Workload};

/// A store writes a record to its journal, and later to a run.
const WRITES_PER_RECORD: f64 = 2.0;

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
    /// The bytes of records that page servers write.
    pub record_write_bytes: f64,
    pub client_disk_reads: f64,
    pub replay_disk_reads: f64,
}

impl Demand {
    /// Estimates `phase`, with its rates multiplied by `load_factor`.
    pub fn estimate(
        workload: &Workload,
        phase: &Phase,
        copies: u32,
        max_record_age: Duration,
        load_factor: f64,
    ) -> Self {
        let (log_bytes, read_rate) = (phase.log_rate * load_factor, phase.read_rate * load_factor);
        let record_bytes = phase.get_record_mix().get_mean_record_bytes();
        let records = log_bytes / record_bytes;
        let hot_records = records * phase.hot_page_write_fraction;
        let appends = records / f64::from(compute_mean_record_count(workload, records));

        let hot_cost = phase.hot_page_record_cost.or(phase.record_cost);
        let redo_seconds = (records - hot_records)
            * phase.record_cost.unwrap_or_default().as_secs_f64()
            + hot_records * hot_cost.unwrap_or_default().as_secs_f64();
        let backlog = Backlog::estimate(workload, phase, max_record_age, load_factor);
        let records_per_new_page =
            get_chain_length(phase, phase.record_cost).min(PAGE_BYTES / record_bytes);
        let other_images = hot_records / get_chain_length(phase, hot_cost)
            + records * phase.append_fraction / records_per_new_page;
        let disk_reads_per_read =
            reads::estimate_disk_reads(workload.pages as f64, phase, backlog, load_factor);

        let (copies, page_reads) =
            (f64::from(copies), read_rate + appends * phase.read_after_write_fraction);
        Self {
            log_bytes,
            page_reads,
            records: copies * records,
            redo_seconds: copies * redo_seconds,
            image_writes: copies * (backlog.rewrites_per_second + other_images),
            record_write_bytes: copies * WRITES_PER_RECORD * log_bytes,
            client_disk_reads: page_reads * disk_reads_per_read,
            replay_disk_reads: copies
                * backlog.rewrites_per_second
                * (1.0 + backlog.spilled_fraction),
        }
    }

    /// Returns the `max_apply_lag` under which [`Self::estimate`] assumes a lag of `lag_bytes`.
    pub fn get_bound_for_lag(lag_bytes: f64) -> ByteSize {
        ByteSize((lag_bytes / STEADY_LAG_FRACTION) as u64)
    }

    /// Returns the disk reads for clients and for replay.
    pub fn get_disk_reads(&self) -> f64 {
        self.client_disk_reads + self.replay_disk_reads
    }

    /// Returns the bytes that the page servers and `log_replica_count` log replicas write.
    pub fn get_written_bytes(&self, log_replica_count: u32) -> f64 {
        self.image_writes * PAGE_BYTES
            + self.record_write_bytes
            + self.log_bytes * f64::from(log_replica_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the demand of month-end.toml's burst after `edit_workload`.
    fn estimate_burst(edit_workload: impl FnOnce(&mut Workload)) -> Demand {
        let (mut workload, _) = crate::plan_demo(1, "".into());
        edit_workload(&mut workload);
        Demand::estimate(&workload, &workload.phases[1], 2, Duration::from_hours(2), 1.0)
    }

    #[test]
    fn burst_is_absorbed_only_within_the_bound_and_the_memory() {
        let count_images = |gigabytes, write_skew| {
            let demand = estimate_burst(|workload| {
                workload.max_apply_lag = ByteSize::gb(gigabytes);
                workload.phases[1].write_skew = write_skew;
            });
            demand.image_writes
        };
        assert!(count_images(500, 0.99) < 0.7 * count_images(490, 0.99));
        assert!(count_images(500, 0.0) > 0.95 * count_images(490, 0.0));
    }

    #[test]
    fn reads_at_old_positions_need_more_disk_reads() {
        let [newest, old, leased] = [(0, false), (60, false), (0, true)].map(|(seconds, lease)| {
            let demand = estimate_burst(|workload| {
                let phase = &mut workload.phases[1];
                phase
                    .read_lag
                    .iter_mut()
                    .for_each(|entry| entry.lag = Duration::from_secs(seconds));
                phase.lease = lease;
            });
            demand.client_disk_reads
        });
        assert!(old > 1.2 * newest && leased > 1.01 * newest, "{newest} {old} {leased}");
    }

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
            Demand::estimate(&workload, &workload.phases[0], 2, Duration::from_secs(60), 1.0);
        // A page gets 3 more records in the 30 s until it is due, so each copy makes 250 images.
        assert!((demand.image_writes - 500.0).abs() < 0.1, "{demand:?}");
        assert!((demand.client_disk_reads - 940.0).abs() < 1.0, "{demand:?}");
    }
}
