//! Corrects the cost model with a trial: real page servers on this machine get more log than they
//! can replay, and the rate at which pushback settles is their capacity.
//!
//! The trial keeps the heaviest phase's mix and the ratio of the lag bound to the data, so it causes
//! the same operations as the workload does.

use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use surgepage_bench::demand::Demand;
use surgepage_bench::report::{READ_P99_LIMIT_MS, WindowReport};
use surgepage_bench::{BenchError, Options, Phase, Report, Workload, run_workload};

use crate::cost::CostModel;
use crate::{SizingOptions, find_largest_value};

/// With fewer pages, the 128 MiB that each worker gets would cache too many of them.
const PAGES_PER_WORKER: u64 = 100_000;
const MIN_PAGE_COUNT: u64 = 200_000;

const DURATION: Duration = Duration::from_secs(16);

/// The time for the apply lag to reach its bound, which is not measured.
const WARM_UP_SECONDS: f64 = 6.0;

/// The lag bound is at most this much of the offered log, so that the warm-up fills it.
const MAX_LAG_SECONDS: f64 = 2.0;

/// The offered load over the load that the model expects to hold.
const OVERLOAD_FACTOR: f64 = 2.5;

/// A trial is repeated, up to this count, if its reads missed their goal or the model was too far off.
const MAX_TRIAL_COUNT: usize = 3;
const MAX_FINAL_CORRECTION: f64 = 1.5;

/// The measurements of a trial.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct TrialResult {
    /// The log that was saved.
    pub log_bytes_per_second: f64,
    /// The reads that were answered.
    pub reads_per_second: f64,
    /// The read p99, unless it falls on a failed read.
    pub read_p99_ms: Option<f64>,
    /// The reads that failed.
    pub read_failures: u64,
    /// The share of the CPU time that the host withheld.
    pub host_steal_fraction: f64,
    /// Whether that share voids the latencies and the pushback.
    pub is_void: bool,
    /// The mean apply lag.
    pub apply_lag_bytes: f64,
    /// The images that all page servers wrote.
    pub images_per_second: f64,
    /// False if there was no pushback, so that the capacity is higher than measured.
    pub is_saturated: bool,
}

/// Runs trials on the local cluster of `cluster`, and corrects `model` by their results.
///
/// `binary` is the `surgepage` program. Returns the result of the last trial.
pub fn calibrate_model(
    model: &mut CostModel,
    binary: &Path,
    workload: &Workload,
    options: SizingOptions,
    cluster: &Options,
) -> Result<TrialResult, BenchError> {
    let options = SizingOptions { copies: cluster.get_copies(), ..options };
    let worker_count = cluster.page_servers * u32::from(cluster.cores_per_server);
    let page_count =
        MIN_PAGE_COUNT.max(PAGES_PER_WORKER * u64::from(worker_count / options.copies));
    let mut trial_count = 0;
    loop {
        let estimate_load = |workload: &Workload, phase: &Phase| {
            model.estimate_local_load(
                &Demand::estimate(workload, phase, options.copies, options.max_record_age, 1.0),
                cluster,
            )
        };
        let mut trial = build_workload(workload, page_count, estimate_load);
        // A run confines its thread to the clients' CPUs.
        let report = std::thread::scope(|scope| {
            let run = scope.spawn(|| run_workload(binary, trial.clone(), cluster));
            run.join().expect("the run does not panic")
        })?;
        if !report.verdict.is_correct() {
            return Err(BenchError::Cluster(report.verdict.to_string()));
        }
        let result = TrialResult::from_report(&report);
        trial.max_apply_lag = Demand::get_bound_for_lag(result.apply_lag_bytes);
        trial.phases[0].log_rate = result.log_bytes_per_second;
        trial.phases[0].read_rate = result.reads_per_second;
        let correction = model.correct_by_saturation(estimate_load(&trial, &trial.phases[0]));
        trial_count += 1;
        if trial_count == MAX_TRIAL_COUNT
            || result.describe_read_miss().is_none()
                && result.is_saturated
                && correction.max(1.0 / correction) <= MAX_FINAL_CORRECTION
        {
            return Ok(result);
        }
    }
}

/// Builds a workload of one phase: the reads that the model expects to hold, and too much log.
fn build_workload(
    workload: &Workload,
    max_page_count: u64,
    estimate_load: impl Fn(&Workload, &Phase) -> f64,
) -> Workload {
    let compare_loads = |left: &&Phase, right: &&Phase| {
        estimate_load(workload, left).total_cmp(&estimate_load(workload, right))
    };
    let heaviest = workload.phases.iter().max_by(compare_loads).expect("a workload has a phase");
    let pages = workload.pages.min(max_page_count);
    let lag_bytes = workload.max_apply_lag.0 as f64 * pages as f64 / workload.pages as f64;
    let mut trial = Workload {
        pages,
        writers: Some(workload.get_writer_count().max(1)),
        max_apply_lag: ByteSize(lag_bytes as u64),
        phases: Vec::new(),
        ..workload.clone()
    };
    let build_phase = |log_rate, read_rate| Phase {
        name: "trial".to_owned(),
        duration: DURATION,
        log_rate,
        read_rate,
        ramp: Duration::ZERO,
        pulse: None,
        hot_pages: heaviest.hot_pages.min(pages as u32),
        ..heaviest.clone()
    };
    let load_factor = find_largest_value(|factor| {
        let phase = build_phase(heaviest.log_rate * factor, heaviest.read_rate * factor);
        estimate_load(&trial, &phase) <= 1.0
    });
    let read_rate = heaviest.read_rate * load_factor;
    let log_rate = find_largest_value(|log_rate| {
        trial.max_apply_lag = ByteSize(lag_bytes.min(log_rate * MAX_LAG_SECONDS).ceil() as u64);
        estimate_load(&trial, &build_phase(log_rate, read_rate)) <= OVERLOAD_FACTOR
    });
    Workload { phases: vec![build_phase(log_rate, read_rate)], ..trial }
}

impl TrialResult {
    /// Returns the reasons for which a plan from this trial may be wrong.
    pub fn list_warnings(&self) -> Vec<String> {
        let read_warning = self.describe_read_miss().map(|miss| {
            format!(
                "in the trial {miss}, so the plan may be too small; use an idle machine or a \
                 faster disk"
            )
        });
        let steal_warning = self.is_void.then(|| {
            format!(
                "the host withheld {:.1}% of the trial's CPU time, so the plan may be too large",
                self.host_steal_fraction * 100.0
            )
        });
        let saturation_warning = (!self.is_saturated)
            .then(|| "the trial did not saturate its servers, so fewer may do".to_owned());
        [read_warning, steal_warning, saturation_warning].into_iter().flatten().collect()
    }

    /// Fails if the reads missed their goal, so that no plan from this trial is known to hold.
    pub fn check_reads(&self) -> Result<(), BenchError> {
        self.describe_read_miss().map_or(Ok(()), |miss| {
            Err(BenchError::Cluster(format!("the plan is unverified, since in the trial {miss}")))
        })
    }

    /// Returns how the reads missed their goal. The measured capacity then does not hold.
    fn describe_read_miss(&self) -> Option<String> {
        match self.read_p99_ms {
            _ if self.read_failures > 0 => Some(format!("{} reads failed", self.read_failures)),
            Some(p99) if p99 >= READ_P99_LIMIT_MS => {
                Some(format!("read p99 was {p99:.1} ms, not under {READ_P99_LIMIT_MS} ms"))
            }
            _ => None,
        }
    }

    fn from_report(report: &Report) -> Self {
        let windows =
            report.time_series.iter().filter(|window| window.start_seconds >= WARM_UP_SECONDS);
        let sum = |select: fn(&WindowReport) -> f64| windows.clone().map(select).sum::<f64>();
        let average = |select| sum(select) / sum(|window| window.duration_seconds);
        Self {
            log_bytes_per_second: average(|window| window.saved_log_bytes as f64),
            reads_per_second: average(|window| (window.reads - window.read_failures) as f64),
            read_p99_ms: report.phases[0].read_p99_ms,
            read_failures: report.phases[0].read_failures,
            host_steal_fraction: report.host_steal_fraction,
            is_void: report.is_void,
            apply_lag_bytes: average(|window| window.apply_lag_bytes as f64),
            images_per_second: average(|window| window.images_written as f64),
            is_saturated: average(|window| window.pushback_seconds) > 0.5,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disturbed_trial_has_warnings() {
        let clean =
            TrialResult { read_p99_ms: Some(3.9), is_saturated: true, ..Default::default() };
        assert_eq!(clean.list_warnings(), [""; 0]);
        for (result, expected) in [
            (TrialResult { read_p99_ms: Some(4.0), ..clean }, "read p99 was 4.0 ms"),
            (TrialResult { read_failures: 2, ..clean }, "2 reads failed"),
            (TrialResult { host_steal_fraction: 0.02, is_void: true, ..clean }, "withheld 2.0%"),
            (TrialResult { is_saturated: false, ..clean }, "did not saturate"),
        ] {
            let warnings = result.list_warnings();
            assert!(matches!(&warnings[..], [text] if text.contains(expected)), "{warnings:?}");
        }
    }

    #[test]
    fn trial_fails_on_slow_or_failed_reads() {
        let clean = TrialResult { read_p99_ms: Some(3.9), ..Default::default() };
        assert!(clean.check_reads().is_ok());
        assert!(TrialResult { read_p99_ms: Some(4.0), ..clean }.check_reads().is_err());
        assert!(
            TrialResult { read_p99_ms: None, read_failures: 2, ..clean }.check_reads().is_err()
        );
    }

    #[test]
    fn trial_has_the_expected_reads_and_too_much_log_on_less_data() {
        let (workload, _) = surgepage_bench::plan_demo(1, "".into());
        // The burst is 20 times the capacity: half of it log, and half reads.
        let trial = build_workload(&workload, MIN_PAGE_COUNT, |_, phase| {
            phase.log_rate / 35e6 + phase.read_rate / 25e3
        });
        let [phase] = &trial.phases[..] else { panic!("{trial:?}") };
        assert_eq!((trial.pages, phase.scan_fraction), (MIN_PAGE_COUNT, 0.05));
        for (actual, expected) in [
            (phase.read_rate, 12_500.0),
            (phase.log_rate, 35e6 * (OVERLOAD_FACTOR - 0.5)),
            (trial.max_apply_lag.0 as f64, 105e9 / 366e6 * MIN_PAGE_COUNT as f64),
        ] {
            assert!((actual / expected - 1.0).abs() < 0.01, "{actual} is not {expected}");
        }
    }
}
