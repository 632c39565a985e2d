//! `surgepage plan`.

use std::path::PathBuf;

use anyhow::Context;
use clap::value_parser;
use serde::Serialize;
use surgepage_bench::{Scales, Workload};
use surgepage_probe::{MachineLimits, ProbeOptions, probe_machine};
use surgepage_protocol::config::ClusterConfig;
use surgepage_sizing::{Plan, SizingOptions, compute_plan, predict_load_factor};

use crate::arguments::OutputArguments;
use crate::exit_status::UsageError;

/// Probe this machine for about 10 seconds, and size a cluster of such machines for a workload
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  surgepage plan workloads/month-end.toml --data-dir /var/lib/surgepage"
)]
pub struct Arguments {
    /// The workload file
    workload: PathBuf,
    /// A directory on the disk to measure, with 512 MiB free
    #[arg(long = "data-dir", value_name = "DIR", default_value = ".")]
    data_directory: PathBuf,
    /// The failure domains. With more than 1, the plan holds the load with one of them down
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..=100))]
    zones: u32,
    /// The copies of each shard
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u32).range(1..=100))]
    copies: u32,
    /// The most workers of a page server [default: this machine's cores]
    #[arg(long, value_name = "C", value_parser = value_parser!(u32).range(1..=256))]
    cores_per_server: Option<u32>,
    /// Also predict the largest --scale that `bench` holds here with this many page servers
    #[arg(long, value_name = "N", requires = "cores_per_server")]
    #[arg(value_parser = value_parser!(u32).range(1..=1000))]
    page_servers: Option<u32>,
    #[command(flatten)]
    scales: Scales,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Output {
    #[serde(flatten)]
    plan: Plan,
    max_bench_scale: Option<f64>,
    machine: MachineLimits,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let scales = arguments.scales;
    let workload = Workload::load(&arguments.workload)
        .and_then(|workload| workload.scale(scales))
        .map_err(|error| UsageError(error.to_string()))?;
    let probe_options = ProbeOptions::new(arguments.data_directory);
    let machine = probe_machine(&probe_options).with_context(|| {
        format!("cannot probe --data-dir {}", probe_options.directory.display())
    })?;

    let defaults = ClusterConfig::default();
    let options = SizingOptions {
        zone_count: arguments.zones,
        copies: arguments.copies,
        max_cores_per_server: arguments.cores_per_server.unwrap_or(machine.core_count as u32),
        max_record_age: defaults.max_record_age.mul_f64(scales.time_scale),
        history: defaults.history,
    };
    let max_bench_scale = arguments.page_servers.map(|server_count| {
        let core_count = server_count * options.max_cores_per_server;
        scales.scale * predict_load_factor(&workload, &machine, options, core_count)
    });
    let plan = compute_plan(&workload, &machine, options);
    arguments.output.print(&Output { plan, max_bench_scale, machine }, format_output)
}

fn format_output(output: &Output) -> String {
    let prediction = output
        .max_bench_scale
        .map(|scale| format!("`bench` on this machine should hold up to --scale {scale:.3}."));
    format!("{}\n{}", output.plan, prediction.unwrap_or_default())
}
