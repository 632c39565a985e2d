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
