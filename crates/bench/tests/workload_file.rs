//! Parsing, validating and scaling workload files.

use std::time::Duration;

use surgepage_bench::{Scales, Workload};

const WORKLOAD: &str = r#"seed = 1
clients = 4
pages = 1_000_000

[[phase]]
name = "burst"
duration = "20m"
log_rate = "350MB/s"
read_rate = 250_000
"#;

#[test]
fn every_shipped_workload_is_valid() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let workloads = paths.filter(|path| path.is_file()).map(|path| Workload::load(&path));
    assert!(workloads.collect::<Result<Vec<_>, _>>().unwrap().len() >= 4);
}

#[test]
fn byte_order_mark_line_endings_and_spaces_change_nothing() {
    let text = format!("\u{feff}{}", WORKLOAD.replace('\n', "\r\n\r\n").replace("350MB", "350 MB"));
    let workload = Workload::parse(&text).unwrap();
    assert_eq!(workload, Workload::parse(WORKLOAD).unwrap());
    assert_eq!(workload.phases[0].log_rate, 350e6);
}

#[test]
fn scaling_leaves_short_lags_and_pulses() {
    let keys = "ramp = '1m'\npulse = { period = '20s', duty = 0.5 }\n\
        read_lag = [{ lag = '9s', weight = 1 }, { lag = '10s', weight = 1 }]";
    let scales = Scales { scale: 0.02, time_scale: 0.1, data_scale: None };
    let workload = Workload::parse(&format!("{WORKLOAD}{keys}")).unwrap().scale(scales).unwrap();
    assert_eq!((workload.pages, workload.max_apply_lag.0), (2000, 210_000_000));
    let phase = &workload.phases[0];
    assert_eq!((phase.log_rate, phase.read_rate), (7e6, 5000.0));
    assert_eq!(
        [
            phase.duration,
            phase.ramp,
            phase.pulse.unwrap().period,
            phase.read_lag[0].lag,
            phase.read_lag[1].lag
        ],
        [120, 6, 20, 9, 1].map(Duration::from_secs)
    );
}

#[test]
fn scaling_limits_hot_pages_to_the_database() {
    let scales = Scales { scale: 1.0, time_scale: 1.0, data_scale: Some(1e-5) };
    let workload = Workload::parse(&format!("{WORKLOAD}hot_pages = 64")).unwrap();
    assert_eq!(workload.scale(scales).unwrap().phases[0].hot_pages, 10);
}

#[test]
fn errors_name_the_key() {
    for (text, expected_texts) in [
        (format!("{WORKLOAD}read_scew = 1"), &["read_scew", "line 10"][..]),
        (WORKLOAD.replace("350MB/s", "350MB"), &["log_rate", "such as"]),
        (WORKLOAD.replace("\"350MB/s\"", "350"), &["log_rate", "such as"]),
        (WORKLOAD.replace("250_000", "-1"), &["read_rate is -1"]),
        (format!("writers = 5\n{WORKLOAD}"), &["writers is 5"]),
        (format!("writers = 0\n{WORKLOAD}"), &["writers is 0"]),
        (format!("{WORKLOAD}scan_fraction = nan"), &["burst", "scan_fraction is NaN"]),
        (format!("{WORKLOAD}record_bytes = [200, 60]"), &["record_bytes"]),
        (format!("{WORKLOAD}record_cost = '2ms'"), &["record_cost"]),
        (format!("{WORKLOAD}ramp = '21m'"), &["ramp"]),
        (format!("{WORKLOAD}read_lag = []"), &["read_lag"]),
    ] {
        let message = Workload::parse(&text).unwrap_err();
        assert!(expected_texts.iter().all(|text| message.contains(text)), "{message}");
    }
}
