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

/// Returns the seconds of slow reads and the final runs a second, on a disk that serves 4,000
/// images and `max_run_rate` runs a second, and stalls for 200 ms every 5 s.
fn simulate_spilling(max_run_rate: f64) -> (f64, f64) {
    let settings =
        ReplaySettings { max_apply_lag_bytes: 1 << 40, max_record_age: Duration::from_hours(2) };
    let mut controller = ReplayController::new(parse_policy("feedback").unwrap(), settings);
    let mut sample = WorkerSample { record_memory_usage: 0.65, ..Default::default() };
    let (mut now, mut run_rate, mut slow_seconds) = (Duration::ZERO, 0.0, 0.0);
    for step in 1..=6000 {
        let (is_stalled, is_overloaded) = (step % 500 == 0, run_rate > max_run_rate);
        now += Duration::from_millis(if is_stalled { 200 } else { 10 });
        sample.read_count += 40;
        sample.cache_miss_count += 40;
        sample.run_read_count += (run_rate / 100.0) as u64;
        if is_stalled || is_overloaded {
            sample.read_time += 40 * Duration::from_millis(100);
            sample.read_waits.disk += 40;
        }
        slow_seconds += if is_overloaded { 0.01 } else { 0.0 };
        let plan = controller.update_plan(now, &sample, &[]);
        run_rate += if plan.allows_spilling { 5.0 } else { -5.0 };
    }
    (slow_seconds, run_rate)
}

#[test]
fn spilling_stops_below_the_capacity_of_the_disk_but_not_for_a_stall() {
    let (slow_seconds, run_rate) = simulate_spilling(3000.0);
    assert!(slow_seconds < 1.0 && run_rate > 1500.0, "{slow_seconds} {run_rate}");
    assert_eq!(simulate_spilling(f64::INFINITY), (0.0, 30_000.0));
}
