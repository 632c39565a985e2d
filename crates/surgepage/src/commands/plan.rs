//! `surgepage plan`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use clap::value_parser;
use serde::Serialize;
use surgepage_bench::{Options, Scales, Workload};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_probe::{ProbeOptions, probe_machine};
use surgepage_protocol::byte_size::format_bytes;
use surgepage_protocol::duration::parse_duration;
use surgepage_sizing::{
    CostModel, Plan, SizingOptions, TrialResult, calibrate_model, compute_plan, find_smallest_plan,
    format_bounds, predict_load_factor, suggest_bounds,
};

use super::bench::convert_error;
use crate::arguments::OutputArguments;

/// More workers would need a larger database, and so more time and disk space.
const MAX_TRIAL_WORKERS: u16 = 4;

/// Measure this machine for about a minute, and size a cluster of such machines for a workload
///
/// It probes the CPU and the disk, and then saturates a temporary local cluster.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  surgepage plan workloads/month-end.toml --data-dir /var/lib/surgepage"
)]
pub struct Arguments {
    /// The workload file
    workload: PathBuf,
    /// A directory on the disk to measure, with 15 GB free
    #[arg(long = "data-dir", value_name = "DIR", default_value = ".")]
    data_directory: PathBuf,
    /// The failure domains. With more than 1, the plan holds the load with one of them down
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..=100))]
    zones: u32,
    /// The copies of each shard
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u32).range(1..=100))]
    copies: u32,
    /// The most workers of a page server [default: half of this machine's cores]
    #[arg(long, value_name = "C", value_parser = value_parser!(u16).range(1..=256))]
    cores_per_server: Option<u16>,
    /// The PostgreSQL read nodes, two of which get the log from a replica
    #[arg(long, value_name = "N", default_value_t = 0)]
    read_nodes: u32,
    /// The speed of each node's network link, in Gbit/s
    #[arg(long, value_name = "N", default_value_t = 25, value_parser = value_parser!(u32).range(1..))]
    link_gbits: u32,
    /// The cluster's `history` [default: 60s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    history: Option<Duration>,
    /// The bounds to compare, at full scale [default: around the workload's, and one for all its log]
    #[arg(long, value_name = "SIZE", value_delimiter = ',')]
    max_apply_lag: Vec<ByteSize>,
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
    bounds: Vec<Plan>,
    recommended: Plan,
    init_options: String,
    warnings: Vec<String>,
    max_bench_scale: Option<f64>,
    trial: TrialResult,
    #[serde(flatten)]
    model: CostModel,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { scales, ref data_directory, .. } = arguments;
    let workload = Workload::load(&arguments.workload).and_then(|workload| workload.scale(scales));
    let workload = workload.map_err(convert_error)?;
    let machine = probe_machine(&ProbeOptions::new(data_directory.clone()))
        .with_context(|| format!("cannot probe --data-dir {}", data_directory.display()))?;

    // The trial's log and clients need the other half.
    let available_cores = (machine.core_count / 2).clamp(1, 256) as u16;
    let cores_per_server = arguments.cores_per_server.unwrap_or(available_cores);
    let defaults = ClusterConfig::default();
    let options = SizingOptions {
        zone_count: arguments.zones,
        copies: arguments.copies,
        max_cores_per_server: cores_per_server.into(),
        max_record_age: defaults.max_record_age.mul_f64(scales.time_scale),
        history: arguments.history.unwrap_or(defaults.history),
        read_node_count: arguments.read_nodes,
        link_bytes_per_second: f64::from(arguments.link_gbits) * 1e9 / 8.0,
        retention: ArchiveConfig::default().retention,
    };
    let trial_directory = tempfile::tempdir_in(data_directory)?;
    let mut cluster = Options { output: trial_directory.path().into(), ..Options::default() };
    if let Some(page_servers) = arguments.page_servers {
        let copies = Some(arguments.copies.min(page_servers));
        cluster = Options { page_servers, cores_per_server, copies, ..cluster };
    } else {
        let cores_per_server = cores_per_server.min(available_cores).min(MAX_TRIAL_WORKERS);
        cluster = Options {
            page_servers: 1,
            cores_per_server,
            log_replicas: 1,
            no_archive: true,
            ..cluster
        };
    }
    let (mut model, binary) = (CostModel::new(machine), std::env::current_exe()?);
    let trial = calibrate_model(&mut model, &binary, &workload, options, &cluster)
        .context("the trial failed")?;

    let max_bench_scale = (arguments.page_servers)
        .map(|_| scales.scale * predict_load_factor(&workload, &model, options, &cluster));
    let plan = compute_plan(&workload, &model, options);
    let scale_bound =
        |bound: &ByteSize| ByteSize((bound.0 as f64 * scales.get_data_scale()) as u64);
    let bounds = match &arguments.max_apply_lag[..] {
        [] => suggest_bounds(&workload),
        bounds => bounds.iter().map(scale_bound).collect(),
    };
    let plan_bound = |max_apply_lag| {
        compute_plan(&Workload { max_apply_lag, ..workload.clone() }, &model, options)
    };
    let bounds = Vec::from_iter(bounds.into_iter().map(plan_bound));
    let recommended = find_smallest_plan(&bounds).unwrap_or(&plan).clone();
    let init_options = format!(
        "--cores-per-server {} --memory-limit {}MiB --max-apply-lag {}MB --history {}s",
        recommended.page_server.cores,
        recommended.page_server.memory_bytes.div_ceil(1 << 20),
        recommended.max_apply_lag_bytes.div_ceil(1_000_000),
        options.history.as_secs_f64().ceil()
    );
    let mut warnings = trial.list_warnings();
    warnings.extend(plan.check_log_network());
    let output =
        Output { plan, bounds, recommended, init_options, warnings, max_bench_scale, trial, model };
    arguments.output.print(&output, format_output)?;
    Ok(trial.check_reads()?)
}

fn format_output(output: &Output) -> String {
    let Output { plan, bounds, warnings, max_bench_scale, trial, .. } = output;
    let mut text = format!(
        "The trial saved {:.1} MB/s beside {:.0} reads a second at a p99 of {:.1} ms.\n{plan}\n{}",
        trial.log_bytes_per_second / 1e6,
        trial.reads_per_second,
        trial.read_p99_ms.unwrap_or(0.0),
        format_bounds(bounds)
    );
    text += &format!(
        "\n\nA max_apply_lag of {} needs the least hardware. For its {} page servers, give `init`:\n  {}",
        format_bytes(output.recommended.max_apply_lag_bytes),
        output.recommended.page_server_count,
        output.init_options
    );
    if let Some(scale) = max_bench_scale {
        text += &format!("\n\n`bench` on this machine should hold up to --scale {scale:.3}.");
    }
    for warning in warnings {
        text += &format!("\nWarning: {warning}.");
    }
    text
}
