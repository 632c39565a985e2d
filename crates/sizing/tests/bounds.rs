//! Plans for the rated load at several bounds, on a fixed machine.

use std::time::Duration;

use surgepage_bench::{Workload, plan_demo};
use surgepage_sizing::{
    CostModel, Plan, SizingOptions, compute_plan, format_bounds, suggest_bounds,
};

#[test]
fn larger_bound_needs_fewer_disks_and_the_same_archive() {
    let (workload, _) = plan_demo(1, "".into());
    let model = CostModel::new(serde_json::from_str(include_str!("machine.json")).unwrap());
    let options = SizingOptions {
        zone_count: 3,
        copies: 2,
        max_cores_per_server: 8,
        max_record_age: Duration::from_hours(2),
        history: Duration::from_secs(60),
        retention: Duration::from_hours(7 * 24),
    };
    let plan_bound = |max_apply_lag| {
        compute_plan(&Workload { max_apply_lag, ..workload.clone() }, &model, options)
    };
    let plans: Vec<Plan> = suggest_bounds(&workload).into_iter().map(plan_bound).collect();
    let table = format_bounds(&plans);
    assert!(
        table.starts_with("max_apply_lag          52.5 GB    105.0 GB    210.0 GB    511.1 GB"),
        "{table}"
    );
    for (smaller, larger) in plans.iter().zip(&plans[1..]) {
        assert!(larger.required_disks < smaller.required_disks, "{table}");
        assert!(larger.drive_writes_per_day < smaller.drive_writes_per_day, "{table}");
    }
    // Twice the sum of seven days of 3.83 TB, and a database of 3.17 TB.
    assert!(plans.iter().all(|plan| plan.archive_bytes / 100_000_000_000 == 599), "{table}");
}
