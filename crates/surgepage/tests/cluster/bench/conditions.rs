//! Runs that are made to miss one condition of holding the load.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;

use super::BenchDirectory;
use crate::harness::BINARY;

const WORKLOAD: &str = r#"
seed = 1
clients = 4
pages = 500

[[phase]]
name = "load"
duration = "4s"
log_rate = "500kB/s"
read_rate = 600
append_fraction = 0.5
hot_page_read_fraction = 0.5
read_after_write_fraction = 1
"#;

fn run_with_fault(fault: &str) -> Value {
    let directory = BenchDirectory::new();
    directory.write_file("workload.toml", WORKLOAD);
    let faults = format!("fault = [{{ at = '0s', target = 'page-servers', {fault} }}]");
    let schedule = directory.write_file("faults.toml", &faults);
    directory.run_bench(&["--no-archive", "--faults", &schedule]).expect_json()
}

/// Calls `damage_archive` with the archive's directory when the phases begin.
fn run_with_archive_damage(damage_archive: impl FnOnce(&Path)) -> Value {
    let directory = BenchDirectory::new();
    let workload = directory.write_file("workload.toml", WORKLOAD);
    let mut bench = Command::new(BINARY)
        .args(["bench", &workload, "--output", &directory.get_path("output")])
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(bench.stderr.take().unwrap()).lines().map(Result::unwrap);
    let config_path =
        lines.find_map(|line| Some(line.strip_prefix("Starting the cluster of ")?.to_owned()));
    assert!(lines.any(|line| line.starts_with("Running")));
    damage_archive(&Path::new(&config_path.unwrap()).with_file_name("archive"));
    let remaining_lines: Vec<String> = lines.collect();
    assert!(bench.wait().unwrap().success(), "{remaining_lines:?}");
    serde_json::from_slice(&std::fs::read(directory.get_path("output/report.json")).unwrap())
        .unwrap()
}

#[track_caller]
fn assert_unmet(report: &Value, expected_text: &str) {
    assert_eq!(report["holds"], false);
    let conditions = report["unmet_conditions"].to_string();
    assert!(conditions.contains(expected_text), "{conditions}");
}

#[test]
fn slow_network_makes_hot_page_reads_and_reads_after_writes_miss() {
    let report = run_with_fault("action = 'slow-network', delay = '20ms', duration = '5s'");
    assert_unmet(&report, "load: hot-page read p99");
    assert_unmet(&report, "load: read-after-write p99");
    assert!(report["phases"][0]["read_p50_ms"].as_f64() >= Some(20.0), "{}", report["phases"]);
}

#[test]
fn failed_reads_do_not_hold() {
    assert_unmet(&run_with_fault("action = 'pause', duration = '3s'"), "reads failed");
}

#[test]
fn deleted_archive_does_not_hold() {
    let remove_archive =
        |path: &Path| std::fs::rename(path, path.with_extension("removed")).unwrap();
    assert_unmet(&run_with_archive_damage(remove_archive), "the archive failed its check");
}
