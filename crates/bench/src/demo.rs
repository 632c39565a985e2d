//! The demo: the month-end workload, shortened and sized to this machine.

use std::path::PathBuf;

use crate::{Options, Scales, Workload};

/// Shortens the 26 minutes of the workload to 39 s.
const TIME_SCALE: f64 = 0.025;

/// The reference run's scale. Above it, the limit is the one disk that all nodes share.
const MAX_SCALE: f64 = 0.02;
const CPUS_FOR_MAX_SCALE: f64 = 16.0;

/// Returns the workload and the options of the demo on `cpu_count` CPUs.
pub fn plan_demo(cpu_count: usize, output: PathBuf) -> (Workload, Options) {
    let workload =
        Workload::parse(include_str!("../month-end.toml")).expect("the workload is valid");
    let scale = MAX_SCALE * (cpu_count as f64 / CPUS_FOR_MAX_SCALE).clamp(0.25, 1.0);
    let scales = Scales { scale, time_scale: TIME_SCALE, data_scale: None };
    (workload, Options { output, scales, ..Options::default() })
}
