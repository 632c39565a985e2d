//! Plans for the rated load at several bounds, on a fixed machine.

use std::time::Duration;

use surgepage_bench::{Workload, plan_demo};
use surgepage_sizing::{
    CostModel, Plan, SizingOptions, compute_plan, find_smallest_plan, format_bounds, suggest_bounds,
};

const OPTIONS: SizingOptions = SizingOptions {
    zone_count: 3,
    copies: 2,
    max_cores_per_server: 8,
    read_node_count: 0,
    link_bytes_per_second: 25e9 / 8.0,
    max_record_age: Duration::from_hours(2),
    history: Duration::from_secs(60),
    retention: Duration::from_hours(7 * 24),
};

fn load_model() -> CostModel {
    CostModel::new(serde_json::from_str(include_str!("machine.json")).unwrap())
}

#[test]
fn plan_counts_read_nodes_history_and_links() {
    let (workload, _) = plan_demo(1, "".into());
    let plan_options = |options| compute_plan(&workload, &load_model(), options);
    let base = plan_options(OPTIONS);
    assert_eq!(base.check_log_network(), None);
    // Two copies, the archive and two of the 47 read nodes, at 2.8 Gbit/s each.
    let options = SizingOptions { read_node_count: 47, link_bytes_per_second: 1.25e9, ..OPTIONS };
    let warning = plan_options(options).check_log_network();
    assert!(warning.as_ref().is_some_and(|text| text.contains("14.0 Gbit/s")), "{warning:?}");
    let long_history = plan_options(SizingOptions { history: Duration::from_hours(1), ..OPTIONS });
    assert!(long_history.page_server.disk_bytes > base.page_server.disk_bytes);
    let slow_links = plan_options(SizingOptions { link_bytes_per_second: 1e8, ..OPTIONS });
    assert!(slow_links.page_server_count > base.page_server_count);
    assert!(slow_links.page_server.network_bytes_per_second <= 70_000_000);
}

#[test]
fn larger_bound_needs_fewer_disks_and_the_same_archive() {
    let ((workload, _), model) = (plan_demo(1, "".into()), load_model());
    let plan_bound = |max_apply_lag| {
        compute_plan(&Workload { max_apply_lag, ..workload.clone() }, &model, OPTIONS)
    };
    let plans: Vec<Plan> = suggest_bounds(&workload).into_iter().map(plan_bound).collect();
    let table = format_bounds(&plans);
    assert!(
        table.starts_with("max_apply_lag          52.5 GB    105.0 GB    210.0 GB    511.1 GB"),
        "{table}"
    );
    for (smaller, larger) in plans.iter().zip(&plans[1..]) {
        assert!(larger.required_disks < smaller.required_disks, "{table}");
    }
    // The smallest bound keeps no headroom at the normal load, which saves writes.
    for (smaller, larger) in
        [(0, 2), (1, 2), (2, 3)].map(|(left, right)| (&plans[left], &plans[right]))
    {
        assert!(larger.drive_writes_per_day < smaller.drive_writes_per_day, "{table}");
    }
    let smallest_bound = find_smallest_plan(&plans).unwrap().max_apply_lag_bytes;
    assert_eq!(smallest_bound, plans[3].max_apply_lag_bytes, "{table}");
    // Twice the sum of seven days of 3.83 TB, and a database of 3.17 TB.
    assert!(plans.iter().all(|plan| plan.archive_bytes / 100_000_000_000 == 599), "{table}");
}
