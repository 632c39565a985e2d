//! Month-end from a steady state, with the sizes and costs of `bench` at the full rate.

use std::ops::Range;
use std::time::Duration;

use surgepage_controller::replay::ReplaySettings;

use crate::assert_no_pushback;
use crate::simulation::{Conditions, Popularity, Trace, run_simulation};

/// The model has one in this many of the pages and records of one copy of the database.
const SAMPLING_FACTOR: f64 = 32.0;
const COPY_COUNT: f64 = 2.0;

/// The log bytes for each record that follows the skew: 58% of the records, of 130 bytes each.
const LOG_BYTES_PER_SKEWED_RECORD: f64 = 130.0 / 0.58;

/// The first images of appended pages, in both copies. No policy changes them.
const APPENDED_IMAGES_PER_LOG_BYTE: f64 = COPY_COUNT * 0.4 / 8192.0;

/// The CPU time of all page servers together.
const READ_CORES: f64 = 4.7;
const INDEXING_SECONDS_PER_LOG_BYTE: f64 = 1.4 / 350e6;
const IMAGE_SECONDS: f64 = 7e-6;

#[derive(Clone, Debug)]
struct Scenario {
    page_count: f64,
    skew: f64,
    bound_bytes: f64,
    max_record_age: Duration,
    normal_rate: f64,
    burst_rate: f64,
    burst_seconds: Range<usize>,
    total_seconds: usize,
    core_count: f64,
    /// The time during which the CPU has two thirds of its speed.
    slow_seconds: Range<usize>,
}

/// month-end-steady.toml at `--time-scale 0.01`.
const STEADY_RUN: Scenario = Scenario {
    page_count: 3.66e6,
    skew: 0.99,
    bound_bytes: 5e9,
    max_record_age: Duration::from_secs(72),
    normal_rate: 40e6,
    burst_rate: 350e6,
    burst_seconds: 42..54,
    total_seconds: 56,
    core_count: 8.0,
    slow_seconds: 0..0,
};

/// month-end.toml at `--time-scale 0.05 --data-scale 0.005`, with a third of its burst.
const FULL_RATE_RUN: Scenario = Scenario {
    page_count: 1.83e6,
    bound_bytes: 525e6,
    max_record_age: Duration::from_secs(360),
    burst_seconds: 9..29,
    total_seconds: 31,
    core_count: 16.0,
    ..STEADY_RUN
};

impl Scenario {
    fn run_policy(&self, policy: &str) -> Trace {
        let settings = ReplaySettings {
            max_apply_lag_bytes: self.bound_bytes as u64,
            max_record_age: self.max_record_age,
        };
        let record_bytes = (SAMPLING_FACTOR * LOG_BYTES_PER_SKEWED_RECORD) as u64;
        let page_seconds = IMAGE_SECONDS * SAMPLING_FACTOR * COPY_COUNT / self.core_count;
        run_simulation(policy, settings, self.total_seconds as u32, |seconds| {
            let second = seconds as usize;
            let is_burst = self.burst_seconds.contains(&second);
            let rate = if is_burst { self.burst_rate } else { self.normal_rate };
            let cost_factor = if self.slow_seconds.contains(&second) { 1.5 } else { 1.0 };
            let foreground_cores = READ_CORES + rate * INDEXING_SECONDS_PER_LOG_BYTE;
            Conditions {
                batch_bytes: record_bytes,
                record_bytes,
                read_share: cost_factor * foreground_cores / self.core_count,
                popularity: Popularity {
                    min_rank: 0.55 / SAMPLING_FACTOR,
                    max_rank: self.page_count / SAMPLING_FACTOR,
                    skew: self.skew,
                },
                page_cost: Duration::from_secs_f64(page_seconds),
                record_cost: Duration::from_secs_f64(page_seconds / 200.0),
                urgent_chain_length: 220,
                cost_factor,
                ..Conditions::with_rate(rate)
            }
        })
    }
}

/// Returns the images a second of all page servers.
fn compute_image_rate(trace: &Trace, seconds: Range<usize>) -> f64 {
    let log_rate = trace.summarize(seconds.clone(), |window| window.saved_bytes_per_second).mean;
    let window_images = trace.summarize(seconds, |window| window.images_written).mean;
    10.0 * window_images * SAMPLING_FACTOR * COPY_COUNT + log_rate * APPENDED_IMAGES_PER_LOG_BYTE
}

fn get_max_lag(trace: &Trace, seconds: Range<usize>) -> f64 {
    trace.summarize(seconds, |window| window.lag_fraction).max
}

#[test]
fn steady_run_starts_its_burst_with_headroom_and_spends_the_bound_evenly() {
    // Reads and indexing leave a tenth of these cores in the burst.
    let trace = Scenario { core_count: 6.8, ..STEADY_RUN }.run_policy("feedback");
    assert_no_pushback(&trace, 0..56);
    assert!(get_max_lag(&trace, 0..42) < 0.1);
    let normal_rate = compute_image_rate(&trace, 28..42);
    assert!(normal_rate < 90_000.0, "{normal_rate}");
    for second in 43..54 {
        let burst_rate = compute_image_rate(&trace, second..second + 1);
        assert!(burst_rate < 80_000.0, "second {second}: {burst_rate}");
    }
}

#[test]
fn other_bursts_that_fit_their_bound_need_no_more_replay_than_the_normal_load() {
    let scenarios = [
        Scenario { skew: 0.8, ..STEADY_RUN },
        Scenario { skew: 1.2, ..STEADY_RUN },
        Scenario { bound_bytes: 20e9, ..STEADY_RUN },
        Scenario { normal_rate: 80e6, burst_rate: 250e6, burst_seconds: 40..56, ..STEADY_RUN },
    ];
    for scenario in scenarios {
        let trace = scenario.run_policy("feedback");
        assert_no_pushback(&trace, 0..56);
        let burst = scenario.burst_seconds.clone();
        let [normal_count, burst_count] = [burst.start - 2..burst.start, burst]
            .map(|seconds| trace.summarize(seconds, |window| window.images_written).mean);
        assert!(burst_count < 1.3 * normal_count, "{scenario:?}: {normal_count} {burst_count}");
    }
}

#[test]
fn headroom_returns_after_a_burst_without_oscillation() {
    let trace = Scenario { total_seconds: 130, ..STEADY_RUN }.run_policy("feedback");
    // 40 minutes at full scale.
    assert!(get_max_lag(&trace, 78..130) < 0.11, "{}", get_max_lag(&trace, 78..130));
    let images = trace.summarize(90..130, |window| window.images_written);
    assert!(images.variation < 0.1, "{images:?}");
}

#[test]
fn slowdown_of_three_seconds_causes_no_pushback_under_a_bound_of_half_that() {
    let scenario = Scenario { core_count: 14.9, slow_seconds: 20..23, ..FULL_RATE_RUN };
    assert_no_pushback(&scenario.run_policy("feedback"), 0..31);
    let trace = scenario.run_policy("age:0.85");
    assert!(trace.summarize(20..24, |window| window.pushback_seconds).max > 0.0);
}

#[test]
fn core_with_spare_time_writes_no_images_for_slack() {
    let image_rate = compute_image_rate(&FULL_RATE_RUN.run_policy("feedback"), 9..29);
    assert!(image_rate < 625_000.0, "{image_rate}");
}
