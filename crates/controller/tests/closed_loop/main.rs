//! Both control loops against a model of a worker, in simulated time.

mod month_end;
mod simulation;
mod worker;

use std::time::Duration;

use surgepage_controller::replay::ReplaySettings;
use surgepage_format::mix_bits;

use crate::simulation::{Conditions, Popularity, Trace, run_cluster_simulation, run_simulation};

const NORMAL_RATE: f64 = 0.6e6;
/// About 70% of what the model can replay.
const BURST_RATE: f64 = 5.25e6;
const OVERLOAD_RATE: f64 = 13e6;

/// The bound is 10 s of burst, and the age is in the proportion of the defaults.
const SETTINGS: ReplaySettings =
    ReplaySettings { max_apply_lag_bytes: 52_500_000, max_record_age: Duration::from_secs(240) };
const SHORT_AGE_SETTINGS: ReplaySettings =
    ReplaySettings { max_record_age: Duration::from_secs(10), ..SETTINGS };

#[track_caller]
fn assert_no_pushback(trace: &Trace, seconds: std::ops::Range<usize>) {
    assert_eq!(trace.summarize(seconds, |window| window.pushback_seconds).max, 0.0);
}

#[track_caller]
fn assert_smooth_writers(trace: &Trace, seconds: std::ops::Range<usize>) -> f64 {
    let saved_rate = trace.summarize(seconds, |window| window.saved_bytes_per_second);
    assert!(saved_rate.variation < 0.15 && saved_rate.min > 0.0, "{saved_rate:?}");
    saved_rate.mean
}

fn create_step(seconds: f64) -> Conditions {
    Conditions::with_rate(if (20.0..60.0).contains(&seconds) { BURST_RATE } else { NORMAL_RATE })
}

fn create_pulse(seconds: f64, period_seconds: f64) -> Conditions {
    let is_on = (seconds / period_seconds).fract() < 0.5;
    Conditions::with_rate(if is_on { 1.6 * BURST_RATE } else { 0.0 })
}

#[test]
fn step_settles_at_85_percent_of_the_bound_and_drains_afterwards() {
    let trace = run_simulation("feedback", SETTINGS, 180, |seconds| {
        if seconds < 70.0 {
            // The core is under two thirds busy, so it needs no slack for a slowdown.
            Conditions { read_share: 0.15, ..create_step(seconds) }
        } else {
            Conditions::with_rate(NORMAL_RATE / 20.0)
        }
    });
    assert_no_pushback(&trace, 0..180);
    let lag = trace.summarize(0..180, |window| window.lag_fraction);
    assert!(lag.max < 0.91, "{lag:?}");
    let settled_lag = trace.summarize(45..60, |window| window.lag_fraction);
    assert!(settled_lag.min > 0.8, "{settled_lag:?}");
    let budget = trace.summarize(45..60, |window| window.cpu_share);
    assert!(budget.variation < 0.1, "{budget:?}");
    let drained_lag = trace.summarize(175..180, |window| window.lag_fraction);
    assert!(drained_lag.max < 0.2, "{drained_lag:?}");
}

#[test]
fn step_drains_within_one_record_age_under_normal_load() {
    let trace = run_simulation("feedback", SHORT_AGE_SETTINGS, 80, create_step);
    assert_no_pushback(&trace, 0..80);
    let drained_lag = trace.summarize(72..80, |window| window.lag_fraction);
    assert!(drained_lag.max < 0.13, "{drained_lag:?}");
}

#[test]
fn step_needs_no_pushback_when_memory_is_smaller_than_the_bound() {
    for settings in [SETTINGS, SHORT_AGE_SETTINGS] {
        let trace = run_simulation("feedback", settings, 60, |seconds| Conditions {
            record_memory_bytes: 0.2 * settings.max_apply_lag_bytes as f64,
            ..create_step(seconds)
        });
        assert_no_pushback(&trace, 0..60);
    }
}

#[test]
fn burst_that_fits_the_bound_is_absorbed_whatever_the_capacity() {
    // The proportions of month-end-absorb.toml.
    let settings = ReplaySettings { max_record_age: Duration::from_secs(50), ..SETTINGS };
    for page_cost in [100, 600].map(Duration::from_micros) {
        let trace = run_simulation("feedback", settings, 9, |seconds| Conditions {
            page_cost,
            ..Conditions::with_rate(if seconds < 0.55 { NORMAL_RATE } else { BURST_RATE })
        });
        assert_no_pushback(&trace, 0..9);
        let replayed_count = trace.summarize(0..9, |window| window.oldest_replay_count).max;
        let pending_count = trace.summarize(0..9, |window| window.pending_page_count).max;
        assert!(replayed_count < 0.12 * pending_count, "{replayed_count} {pending_count}");
    }
}

#[test]
fn long_burst_near_the_capacity_needs_no_pushback() {
    let [feedback, age] = ["feedback", "age:0.85"].map(|policy| {
        run_simulation(policy, SETTINGS, 40, |_| Conditions {
            page_cost: Duration::from_micros(260),
            ..Conditions::with_rate(BURST_RATE)
        })
        .summarize(0..40, |window| window.pushback_seconds)
    });
    assert!(feedback.max == 0.0 && age.max > 0.0, "{feedback:?} {age:?}");
}

#[test]
fn headroom_returns_between_absorbed_bursts() {
    let settings = ReplaySettings { max_record_age: Duration::from_secs(50), ..SETTINGS };
    let trace = run_simulation("feedback", settings, 130, |seconds| {
        Conditions::with_rate(if seconds % 58.0 < 8.4 { BURST_RATE } else { NORMAL_RATE })
    });
    assert_no_pushback(&trace, 0..130);
    let lag = trace.summarize(110..116, |window| window.lag_fraction);
    assert!(lag.max < 0.3, "{lag:?}");
}

#[test]
fn step_needs_no_pushback_when_the_bound_is_under_two_seconds_of_burst() {
    let settings = ReplaySettings { max_apply_lag_bytes: (1.5 * BURST_RATE) as u64, ..SETTINGS };
    assert_no_pushback(&run_simulation("feedback", settings, 70, create_step), 0..70);
}

#[test]
fn backlog_is_empty_one_record_age_after_writes_stop() {
    let trace = run_simulation("feedback", SHORT_AGE_SETTINGS, 18, |seconds| {
        Conditions::with_rate(if seconds < 5.0 { BURST_RATE } else { 0.0 })
    });
    assert_eq!(trace.summarize(16..18, |window| window.lag_fraction).max, 0.0);
}

#[test]
fn normal_load_writes_fewer_images_than_idle_replay() {
    let [feedback, idle] = ["feedback", "idle"].map(|policy| {
        run_simulation(policy, SHORT_AGE_SETTINGS, 60, |_| Conditions::with_rate(NORMAL_RATE))
            .summarize(30..60, |window| window.images_written)
    });
    assert!(feedback.mean < 0.6 * idle.mean, "{feedback:?} {idle:?}");
}

#[test]
fn replay_still_combines_writes_just_after_an_overload() {
    let trace = run_simulation("feedback", SETTINGS, 40, |seconds| {
        Conditions::with_rate(if seconds < 15.0 { OVERLOAD_RATE } else { NORMAL_RATE })
    });
    let lag = trace.summarize(15..40, |window| window.lag_fraction);
    assert!(lag.min > 0.02, "{lag:?}");
}

#[test]
fn pulses_of_any_period_delay_neither_readers_nor_writers() {
    for period_seconds in [0.1, 0.2, 0.42, 1.0, 3.0, 10.0] {
        let trace = run_simulation("feedback", SETTINGS, 60, |seconds| {
            create_pulse(seconds, period_seconds)
        });
        assert_no_pushback(&trace, 0..60);
        let read_delay = trace.summarize(0..60, |window| window.read_delay_millis);
        assert!(read_delay.max < 4.0, "period {period_seconds}: {read_delay:?}");
    }
}

#[test]
fn weighted_policy_oscillates_where_feedback_does_not() {
    let [feedback, weighted] = ["feedback", "weighted"].map(|policy| {
        run_simulation(policy, SETTINGS, 60, |seconds| Conditions {
            read_share: 0.65,
            ..create_pulse(seconds, 0.42)
        })
        .summarize(30..60, |window| window.read_delay_millis)
    });
    assert!(feedback.max < 4.0 && weighted.max > 40.0, "{feedback:?} {weighted:?}");
}

#[test]
fn noise_in_the_ingest_rate_is_attenuated() {
    let trace = run_simulation("feedback", SETTINGS, 60, |seconds| {
        let noise = (mix_bits((seconds * 5.0) as u64) % 1000) as f64 / 500.0;
        Conditions::with_rate(BURST_RATE * noise)
    });
    assert_no_pushback(&trace, 0..60);
    let ingest = trace.summarize(30..60, |window| window.saved_bytes_per_second);
    let budget = trace.summarize(30..60, |window| window.cpu_share);
    assert!(budget.variation < ingest.variation / 2.0, "{budget:?} {ingest:?}");
}

#[test]
fn overload_slows_writers_smoothly_to_capacity() {
    let [feedback, idle] = ["feedback", "idle"].map(|policy| {
        let trace = run_simulation(policy, SETTINGS, 50, |_| Conditions::with_rate(OVERLOAD_RATE));
        assert_smooth_writers(&trace, 20..50);
        trace.summarize(0..50, |window| window.saved_bytes_per_second).mean
    });
    assert!(feedback > 0.95 * idle && idle < 0.8 * OVERLOAD_RATE, "{feedback} {idle}");
}

#[test]
fn heavy_overload_starts_without_a_dip_in_the_write_rate() {
    let [feedback, age] = ["feedback", "age"].map(|policy| {
        let trace =
            run_simulation(policy, SETTINGS, 30, |_| Conditions::with_rate(2.0 * OVERLOAD_RATE));
        let lowest_rate = trace.summarize(0..20, |window| window.saved_bytes_per_second).min;
        lowest_rate / assert_smooth_writers(&trace, 20..30)
    });
    assert!(feedback > 0.8 && age < 0.5, "{feedback} {age}");
}

#[test]
fn pushback_ends_with_a_heavy_overload_and_a_short_one_has_none() {
    let trace = run_simulation("feedback", SETTINGS, 50, |seconds| {
        let is_overloaded = seconds < 4.0 || (40.0..40.7).contains(&seconds);
        Conditions::with_rate(if is_overloaded { 2.0 * OVERLOAD_RATE } else { NORMAL_RATE })
    });
    assert!(trace.summarize(3..4, |window| window.pushback_seconds).min > 0.0);
    assert_no_pushback(&trace, 30..50);
}

#[test]
fn backlog_beyond_memory_slows_writers_early_and_evenly() {
    let [feedback, age] = ["feedback", "age:0.85"].map(|policy| {
        let trace = run_simulation(policy, SETTINGS, 80, |_| Conditions {
            popularity: Popularity { min_rank: 1.0, max_rank: 25_001.0, skew: 0.0 },
            page_cost: Duration::from_micros(600),
            record_memory_bytes: 0.3 * SETTINGS.max_apply_lag_bytes as f64,
            ..Conditions::with_rate(BURST_RATE / 2.0)
        });
        let lowest_rate = trace.summarize(0..50, |window| window.saved_bytes_per_second).min;
        lowest_rate / trace.summarize(50..80, |window| window.saved_bytes_per_second).mean
    });
    assert!(feedback > 0.7 && age < 0.5, "{feedback} {age}");
}

#[test]
fn limit_on_replay_capacity_ends_once_nothing_is_pending() {
    // Every image is an urgent one, so the image rate follows the write rate at any capacity.
    let large_settings =
        ReplaySettings { max_apply_lag_bytes: 105_000_000_000, ..SHORT_AGE_SETTINGS };
    let default_age_settings =
        ReplaySettings { max_record_age: Duration::from_hours(2), ..SETTINGS };
    for (settings, earlier_rate, idle_seconds) in [
        (default_age_settings, 5e6, 3.0),
        (default_age_settings, 3e5, 0.0),
        (large_settings, 3e5, 0.0),
    ] {
        let trace = run_simulation("feedback", settings, 25, |seconds| Conditions {
            urgent_chain_length: 1,
            record_memory_bytes: 30_000.0,
            cost_factor: if (15.0..15.5).contains(&seconds) { 100.0 } else { 1.0 },
            ..Conditions::with_rate(match seconds {
                15.0.. => 3e6,
                _ if seconds < 15.0 - idle_seconds => earlier_rate,
                _ => 0.0,
            })
        });
        assert_no_pushback(&trace, 19..25);
    }
}

#[test]
fn overload_stays_below_the_quota_of_a_disk_that_stalls_reads() {
    for image_quota in [700.0, 1200.0, 1500.0] {
        let [feedback, idle] = ["feedback", "idle"].map(|policy| {
            let trace = run_simulation(policy, SETTINGS, 70, |_| Conditions {
                image_quota: Some(image_quota),
                ..Conditions::with_rate(OVERLOAD_RATE)
            });
            let late_fraction = trace.summarize(20..70, |window| window.late_read_fraction).mean;
            (late_fraction, assert_smooth_writers(&trace, 40..70))
        });
        assert!(feedback.0 < 0.005 && idle.0 > 0.02, "{feedback:?} {idle:?}");
        assert!(feedback.1 > 0.85 * idle.1, "{feedback:?} {idle:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: replay makes reads late")]
fn reads_are_on_time_in_every_second_of_an_overload_of_a_disk_with_a_quota() {
    let trace = run_simulation("feedback", SETTINGS, 30, |_| Conditions {
        image_quota: Some(700.0),
        ..Conditions::with_rate(OVERLOAD_RATE)
    });
    let late_fraction = trace.summarize(0..30, |window| window.late_read_fraction);
    assert!(late_fraction.max < 0.01, "known issue: replay makes reads late: {late_fraction:?}");
}

#[test]
fn disk_stalls_that_replay_does_not_cause_cost_writers_little() {
    let [without_stalls, with_stalls] = [false, true].map(|has_disk_stalls| {
        run_simulation("feedback", SETTINGS, 80, |_| Conditions {
            has_disk_stalls,
            ..Conditions::with_rate(OVERLOAD_RATE)
        })
        .summarize(0..80, |window| window.saved_bytes_per_second)
    });
    assert!(with_stalls.mean > 0.93 * without_stalls.mean, "{with_stalls:?} {without_stalls:?}");
}

/// Each server in turn has late reads for a second, which its replay does not cause.
#[test]
fn disk_stalls_on_many_servers_do_not_compound() {
    const SERVER_COUNT: u32 = 8;
    let settings = ReplaySettings { max_apply_lag_bytes: 10_000_000, ..SETTINGS };
    let [without_stalls, with_stalls] = [false, true].map(|has_stalls| {
        let get_conditions = |seconds: f64, server| Conditions {
            has_disk_stalls: has_stalls && seconds as u32 % SERVER_COUNT == server,
            cost_factor: if server == 0 { 6.0 } else { 3.0 },
            ..Conditions::with_rate(OVERLOAD_RATE / 4.0)
        };
        run_cluster_simulation("feedback", settings, 60, SERVER_COUNT, get_conditions)
            .summarize(20..60, |window| window.saved_bytes_per_second)
    });
    assert!(with_stalls.mean > 0.9 * without_stalls.mean, "{with_stalls:?} {without_stalls:?}");
}

#[test]
fn pushback_ends_soon_after_a_disk_stall() {
    let trace = run_simulation("feedback", SETTINGS, 60, |seconds| Conditions {
        image_quota: (40.0..46.0).contains(&seconds).then_some(1.0),
        ..Conditions::with_rate(BURST_RATE / 2.0)
    });
    assert!(trace.summarize(45..46, |window| window.pushback_seconds).min > 0.0);
    assert_no_pushback(&trace, 49..60);
}

#[test]
fn late_and_lost_reports_cost_little_throughput() {
    let rates = [(1, 0.0), (400, 0.0), (100, 0.5)].map(|(delay_millis, report_loss_fraction)| {
        let trace = run_simulation("feedback", SETTINGS, 40, |_| Conditions {
            report_delay: Duration::from_millis(delay_millis),
            report_loss_fraction,
            ..Conditions::with_rate(OVERLOAD_RATE)
        });
        assert_smooth_writers(&trace, 20..40)
    });
    assert!(rates.iter().all(|rate| *rate > 0.95 * rates[0]), "{rates:?}");
}

#[test]
fn writers_stop_at_the_bound_without_reports_and_resume_with_them() {
    let trace = run_simulation("feedback", SETTINGS, 90, |seconds| Conditions {
        report_loss_fraction: if (20.0..30.0).contains(&seconds) { 1.0 } else { 0.0 },
        ..Conditions::with_rate(BURST_RATE)
    });
    let stopped_rate = trace.summarize(29..30, |window| window.saved_bytes_per_second);
    assert!(stopped_rate.max < 0.1 * BURST_RATE, "{stopped_rate:?}");
    assert_no_pushback(&trace, 60..90);
}

#[test]
fn halved_capacity_halves_the_write_rate_without_a_stall() {
    let trace = run_simulation("feedback", SETTINGS, 90, |seconds| Conditions {
        cost_factor: if (30.0..60.0).contains(&seconds) { 2.0 } else { 1.0 },
        ..Conditions::with_rate(OVERLOAD_RATE)
    });
    let [before, during, after] =
        [20..30, 35..60, 65..90].map(|seconds| assert_smooth_writers(&trace, seconds));
    assert!((during / before - 0.5).abs() < 0.05, "{before} {during}");
    assert!((after / before - 1.0).abs() < 0.05, "{before} {after}");
    let transition = trace.summarize(30..35, |window| window.saved_bytes_per_second);
    assert!(transition.min > 0.7 * during, "{transition:?}");
}

#[test]
fn batches_of_most_of_the_bound_are_admitted() {
    let settings =
        ReplaySettings { max_apply_lag_bytes: 1_000_000, max_record_age: Duration::from_secs(300) };
    let trace = run_simulation("feedback", settings, 30, |_| Conditions {
        batch_bytes: 900_000,
        ..Conditions::with_rate(OVERLOAD_RATE)
    });
    let saved_rate = trace.summarize(10..30, |window| window.saved_bytes_per_second);
    assert!(saved_rate.mean > 1e6, "{saved_rate:?}");
}

#[test]
fn every_baseline_keeps_the_bound_and_makes_progress() {
    for policy in ["eager", "lazy", "idle", "age", "age:0.85", "fixed:0.5", "weighted"] {
        let trace = run_simulation(policy, SETTINGS, 30, |_| Conditions::with_rate(OVERLOAD_RATE));
        let saved_rate = trace.summarize(20..30, |window| window.saved_bytes_per_second);
        assert!(saved_rate.mean > BURST_RATE, "{policy}: {saved_rate:?}");
    }
}
