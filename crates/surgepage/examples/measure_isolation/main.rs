//! Measures one client's open-loop reads beside each disturbance by other clients or by background
//! work. Each disturbance gets a new cluster whose reads have one worker, so that no second copy
//! hides a stall. The exit status is 1 if any misses a limit.
//!
//! It needs CPUs 0 to 7 to itself, 16 GB in `TMPDIR` and 20,000 file descriptors.
//!
//! ```sh
//! cargo build --release --bin surgepage --example measure_isolation
//! target/release/examples/measure_isolation [DISTURBANCE]...
//! ```

mod disturbance;
mod neighbour;
mod reader;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{Parser, ValueEnum};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use surgepage_disk::pin_thread;
use surgepage_disk::{compute_steal_fraction, read_cpu_ticks};
use surgepage_local_cluster::{ClusterLayout, LocalCluster, NodeId};
use tokio::time::{sleep, timeout};

use crate::disturbance::Disturbance;
use crate::neighbour::{Neighbour, TIMEOUT, WORKER};
use crate::reader::{Reader, find_p99};

const CPUS: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];
const NEIGHBOUR_CPU: usize = reader::CPU + 1;

const MAX_P99: Duration = Duration::from_millis(4);

/// Reads continue for this long after a disturbance starts, to cover the work that it defers.
const MIN_DURATION: Duration = Duration::from_secs(15);

#[derive(Parser)]
struct Arguments {
    /// The disturbances to run [default: all]
    disturbances: Vec<Disturbance>,
    /// The program that runs the nodes
    #[arg(long, default_value = "target/release/surgepage")]
    binary: PathBuf,
    /// The page server's memory limit
    #[arg(long, default_value = "256MiB")]
    memory_limit: ByteSize,
    /// The measured client's reads in each second
    #[arg(long, default_value_t = 5000.0)]
    read_rate: f64,
    /// Also print the worst read of each second, and the final status of the page server
    #[arg(long)]
    verbose: bool,
}

fn list_node_cpus(node: NodeId) -> Vec<usize> {
    match node {
        NodeId::PageServer(id) if id == WORKER.server => vec![0, 1],
        NodeId::PageServer(_) => vec![4],
        NodeId::LogReplica(_) => vec![5, 6, 7],
    }
}

/// Prints the row of `disturbance`. Returns whether it met every limit.
async fn measure_disturbance(disturbance: Disturbance, arguments: &Arguments) -> Result<bool> {
    let directory = tempfile::tempdir()?;
    let layout = ClusterLayout {
        page_server_count: disturbance.get_page_server_count(),
        memory_limit: arguments.memory_limit.max(disturbance.get_min_memory_limit()),
        ..ClusterLayout::default()
    };
    let mut cluster =
        LocalCluster::create(&arguments.binary, directory.path(), &layout, |config| {
            disturbance.edit_config(config)
        })?;
    for node in cluster.list_nodes() {
        cluster.set_cpus(node, list_node_cpus(node));
    }
    cluster.start_all()?;
    cluster.wait_until_ready(TIMEOUT).await?;
    let neighbour = Neighbour::connect(&cluster).await?;
    neighbour.append_images(reader::FILE, 0..reader::PAGE_COUNT).await?;
    timeout(TIMEOUT, disturbance.prepare(&neighbour)).await.context("preparation timed out")??;

    let reader = Reader::start(cluster.get_config().clone(), arguments.read_rate).await?;
    let (start_time, start_ticks) = (Instant::now(), read_cpu_ticks(&CPUS)?);
    let (result, ()) =
        tokio::join!(timeout(TIMEOUT, disturbance.run(&neighbour)), sleep(MIN_DURATION));
    let (mut reads, seconds) = (reader.finish()?, start_time.elapsed().as_secs());
    let steal_percent = 100.0 * compute_steal_fraction(&read_cpu_ticks(&CPUS)?, &start_ticks);
    cluster.check_processes()?;

    let status = neighbour.get_server_status().await?;
    let peak_bytes = status.process.peak_memory_bytes;
    let mut latencies = reads.latencies_by_second.concat();
    let p99 = find_p99(&mut latencies);
    let worst_second = reads.latencies_by_second.iter_mut().map(|second| find_p99(second)).max();
    let holds = p99 < MAX_P99 && reads.failure_count == 0 && peak_bytes <= layout.memory_limit.0;
    println!(
        "| {disturbance:?} | {seconds} | {} | {p99:.1?} | {:.1?} | {:.1?} | {} | {} of {} \
         | {steal_percent:.1}% | {} |",
        latencies.len(),
        worst_second.unwrap_or_default(),
        latencies.iter().max().copied().unwrap_or_default(),
        reads.failure_count,
        peak_bytes >> 20,
        layout.memory_limit.0 >> 20,
        if holds { "yes" } else { "no" },
    );
    if arguments.verbose {
        let worst_reads =
            Vec::from_iter(reads.latencies_by_second.iter().filter_map(|second| second.last()));
        eprintln!("{worst_reads:.0?}\n{}", serde_json::to_string(&status)?);
    }
    result.context("the disturbance timed out")??;
    Ok(holds)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<ExitCode> {
    let mut arguments = Arguments::parse();
    if arguments.disturbances.is_empty() {
        arguments.disturbances = Disturbance::value_variants().to_vec();
    }
    pin_thread(&[NEIGHBOUR_CPU])?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    println!(
        "| Disturbance | Seconds | Reads | p99 | Worst second's p99 | Worst read | Failed reads \
         | Peak memory, MiB | Steal | Holds |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|---|"
    );
    let mut holds = true;
    for &disturbance in &arguments.disturbances {
        let result = measure_disturbance(disturbance, &arguments).await;
        holds &=
            result.inspect_err(|error| eprintln!("{disturbance:?}: {error:#}")).unwrap_or(false);
    }
    Ok(if holds { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
