//! Policy names and live controls, through the worker's API.

use std::time::Duration;

use surgepage_controller::pushback::LAG_THROTTLE_FRACTION;
use surgepage_controller::replay::{ReplayController, ReplaySettings, WorkerSample, parse_policy};
use surgepage_format::Position;
use surgepage_protocol::control::overrides::ActiveOverrides;

#[test]
fn invalid_policy_names_are_refused() {
    for name in
        ["", "Feedback", "fixed", "fixed:0", "fixed:1.5", "fixed:NaN", "age:", "age:85", "idle:1"]
    {
        let error = parse_policy(name).err().expect(name).to_string();
        assert!(error.starts_with(&format!("policy is {name:?}")), "{error}");
    }
}

#[test]
fn end_of_a_raised_bound_never_throttles_writers() {
    let settings =
        ReplaySettings { max_apply_lag_bytes: 1000, max_record_age: Duration::from_secs(300) };
    let mut controller = ReplayController::new(parse_policy("feedback").unwrap(), settings);
    let mut sample =
        WorkerSample { saved: Position(5000), received: Position(5000), ..Default::default() };
    controller
        .set_overrides(ActiveOverrides { max_apply_lag_bytes: Some(10_000), ..Default::default() });
    controller.update_plan(Duration::ZERO, &sample, &[]);
    controller.set_overrides(ActiveOverrides::default());
    for step in 0..=50 {
        (sample.applied, sample.replayed) = (Position(step * 100), Position(step * 100));
        controller.update_plan(Duration::from_secs(step), &sample, &[]);
        let free_fraction = controller.compute_limits(&sample)[0].get_free_fraction(sample.saved);
        assert!(free_fraction > LAG_THROTTLE_FRACTION, "step {step}: {free_fraction}");
    }
    assert_eq!(controller.get_max_apply_lag_bytes(), 1000);
}

/// Returns the pressure of a full core that spends `replay_share` on replay at `lag_bytes` of 1,000.
fn measure_pressure(lag_bytes: u64, replay_share: f64) -> u8 {
    let settings =
        ReplaySettings { max_apply_lag_bytes: 1000, max_record_age: Duration::from_secs(300) };
    let mut controller = ReplayController::new(parse_policy("feedback").unwrap(), settings);
    let mut sample = WorkerSample { saved: Position(lag_bytes), ..Default::default() };
    for now in (0..100).map(|step| step * Duration::from_millis(10)) {
        (sample.busy_time, sample.oldest_replay_time) = (now, now.mul_f64(replay_share));
        controller.update_plan(now, &sample, &[]);
    }
    controller.compute_load(&sample).pressure
}

#[test]
fn replay_for_headroom_does_not_hide_the_core_that_is_short_of_time() {
    let [with_headroom, at_steady_lag, with_only_reads] =
        [(550, 0.5), (850, 0.5), (0, 0.0)].map(|(lag, share)| measure_pressure(lag, share));
    assert!(with_headroom + 80 <= at_steady_lag, "{with_headroom} {at_steady_lag}");
    assert!(at_steady_lag >= 90 && with_only_reads >= 90, "{at_steady_lag} {with_only_reads}");
}

#[test]
fn pages_of_a_burst_are_no_neighbors_while_the_bound_may_absorb_it() {
    let settings = ReplaySettings {
        max_apply_lag_bytes: 1_000_000_000,
        max_record_age: Duration::from_hours(2),
    };
    let mut controller = ReplayController::new(parse_policy("feedback").unwrap(), settings);
    let (mut sample, mut now) = (WorkerSample::default(), Duration::ZERO);
    let phases = [(10_000, 100), (600_000, 800), (600_000, 700)];
    let positions = phases.map(|(bytes_per_second, seconds)| {
        for _ in 0..seconds {
            now += Duration::from_secs(1);
            sample.saved = sample.saved + bytes_per_second;
            sample.received = sample.saved;
            controller.update_plan(now, &sample, &[(Position(1), 1), (sample.received, 1000)]);
        }
        controller.get_plan().max_neighbor_position
    });
    assert_eq!(positions, [Position::MAX, Position(1_000_000), Position::MAX]);
}

/// Evicts records for 60 s on a disk that has 3,000 operations a second for runs and replay.
/// Returns the seconds in which runs needed more, and their final rate.
fn simulate_eviction(mut run_rate: f64) -> (f64, f64) {
    let settings =
        ReplaySettings { max_apply_lag_bytes: 1 << 40, max_record_age: Duration::from_hours(2) };
    let mut controller = ReplayController::new(parse_policy("feedback").unwrap(), settings);
    let (mut sample, mut slow_seconds) = (WorkerSample::default(), 0.0);
    for now in (0..6000).map(|step| step * Duration::from_millis(10)) {
        let plan = controller.update_plan(now, &sample, &[]);
        sample.read_count += 40;
        sample.cache_miss_count += 4;
        sample.run_read_count += (run_rate / 100.0) as u64;
        if run_rate > 3000.0 {
            sample.read_time += 40 * Duration::from_millis(100);
            sample.read_waits.disk += 40;
            slow_seconds += 0.01;
        }
        if plan.replay_up_to == Position::MAX {
            run_rate -= 5.0;
        } else if plan.allows_spilling {
            run_rate += 5.0;
        } else {
            sample.image_count += ((3000.0 - run_rate) / 100.0) as u64;
        }
    }
    (slow_seconds, run_rate)
}

#[test]
fn spilling_stops_before_the_reads_of_runs_fill_the_disk() {
    let (slow_seconds, run_rate) = simulate_eviction(0.0);
    assert!(slow_seconds == 0.0 && run_rate > 800.0, "{slow_seconds} {run_rate}");
}

#[test]
fn replay_removes_runs_whose_reads_fill_the_disk() {
    let (slow_seconds, _) = simulate_eviction(4000.0);
    assert!(slow_seconds < 3.0, "{slow_seconds}");
}
