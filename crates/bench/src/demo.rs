//! The demo: the month-end workload, shortened and sized to this machine.

use std::path::PathBuf;

use crate::{Options, Workload};

/// Shortens the 26 minutes of the workload to 39 s.
const TIME_SCALE: f64 = 0.025;

/// The reference run's scale, for each core of a page server.
const SCALE_PER_CORE: f64 = 0.02;

/// A larger demo would be limited by the one disk that all its nodes share.
const MAX_CORES_PER_SERVER: usize = 2;

/// Returns the workload and the options of the demo on `cpu_count` CPUs.
pub fn plan_demo(cpu_count: usize, output: PathBuf) -> (Workload, Options) {
    let workload =
        Workload::parse(include_str!("../month-end.toml")).expect("the workload is valid");
    let cores_per_server = (cpu_count / 8).clamp(1, MAX_CORES_PER_SERVER);
    // With fewer than 8 CPUs, nodes and clients share them.
    let cpu_share = (cpu_count as f64 / 8.0).min(1.0);
    let options = Options {
        output,
        scale: SCALE_PER_CORE * cores_per_server as f64 * cpu_share,
        time_scale: TIME_SCALE,
        // The data does not grow with the cores, so preloading stays short.
        data_scale: Some(SCALE_PER_CORE * cpu_share * TIME_SCALE),
        cores_per_server: cores_per_server as u16,
        ..Options::default()
    };
    (workload, options)
}
