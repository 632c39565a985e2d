//! Saturates each stage of one page server core by itself: cached reads, disk reads and indexing.
//!
//! `journal/design/operations/sizing.md` has the rooflines from `surgepage probe`.

mod database;
mod readers;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Parser;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use surgepage_client::{Client, PAGE_SIZE};
use surgepage_local_cluster::{ClusterLayout, LocalCluster, NodeId};
use surgepage_protocol::control::page_server::{GetServerStatus, ServerStatus};
use surgepage_protocol::{ServerId, WorkerId};

use crate::database::{Database, RECORD_BYTES};
use crate::readers::{ReadPattern, run_readers};

const WORKER: WorkerId = WorkerId { server: ServerId(0), index: 0 };
const SERVER: NodeId = NodeId::PageServer(WORKER.server);

/// Saturate each stage of one page server core
#[derive(Parser)]
struct Arguments {
    /// The binary to measure
    #[arg(long, default_value = "target/release/surgepage")]
    binary: PathBuf,
    /// Where to create the cluster's temporary directory
    #[arg(long, default_value = ".")]
    data_dir: PathBuf,
    /// The size of the pages. The server's memory is a tenth of it, plus 128 MiB
    #[arg(long, default_value = "2GB")]
    data: ByteSize,
    /// The size of the records to index
    #[arg(long, default_value = "1GB")]
    backlog: ByteSize,
    /// The Zipf exponent of the records' pages, below 1. 0 is the worst case for the CPU cache
    #[arg(long, default_value_t = 0.9)]
    write_skew: f64,
    /// The duration of each read pattern
    #[arg(long, default_value = "3s")]
    duration: humantime::Duration,
    /// Keep the readers from sleeping. Over loopback the server's core pays for waking them, which
    /// it does not for readers on other machines (journal/design/store/socket-cpu.md). It needs
    /// five free CPUs
    #[arg(long)]
    polling_readers: bool,
    /// The stages to run
    #[arg(long, value_delimiter = ',', default_value = "cached,disk,index")]
    stages: Vec<Stage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Stage {
    Cached,
    Disk,
    Index,
}

struct Benchmark {
    cluster: LocalCluster,
    client: Client,
    database: Database,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.data_dir)?;
    let memory_limit = surgepage_bench::compute_memory_limit(arguments.data.as_u64(), 1);
    let layout = ClusterLayout {
        log_replica_count: 1,
        page_server_count: 1,
        memory_limit,
        ..Default::default()
    };
    let server_cpu = reserve_cpu()?;
    let binary = arguments.binary.canonicalize().context("cannot find --binary")?;
    let mut cluster = LocalCluster::create(&binary, directory.path(), &layout, |config| {
        config.no_archive = true;
        // No replay runs beside the stage that is measured.
        config.policy = "lazy".to_owned();
        config.history = Duration::from_secs(1);
        config.page_servers[0].cpus = vec![server_cpu];
    })?;
    cluster.set_cpus(SERVER, vec![server_cpu]);
    cluster.start_all()?;
    cluster.wait_until_ready(Duration::from_secs(30)).await?;
    let client = cluster.create_client()?;
    let page_count = u32::try_from(arguments.data.as_u64() / PAGE_SIZE as u64)?;
    let database = Database::create(&client, page_count).await?;
    let mut benchmark = Benchmark { cluster, client, database };
    let index_bytes = benchmark.wait_until_checkpointed().await?.workers[0].index_bytes;
    println!(
        "{page_count} pages, {:.1} bytes of index for each",
        index_bytes as f64 / f64::from(page_count)
    );
    tokio::time::sleep(Duration::from_secs(2)).await;

    let cached_page_count = page_count.min((memory_limit.as_u64() / 4 / PAGE_SIZE as u64) as u32);
    for &stage in &arguments.stages {
        match stage {
            Stage::Cached => benchmark.measure_reads(stage, cached_page_count, &arguments).await?,
            Stage::Disk => benchmark.measure_reads(stage, page_count, &arguments).await?,
            Stage::Index => {
                benchmark.measure_indexing(arguments.backlog.as_u64(), arguments.write_skew).await?
            }
        }
    }
    Ok(())
}

/// Takes the first allowed CPU away from this process and its children, and returns it.
fn reserve_cpu() -> Result<usize> {
    let mut cpus = sched_getaffinity(None)?;
    let cpu = (0..CpuSet::MAX_CPU).find(|cpu| cpus.is_set(*cpu)).context("no CPU is allowed")?;
    cpus.unset(cpu);
    sched_setaffinity(None, &cpus).context("the benchmark needs at least two CPUs")?;
    Ok(cpu)
}

impl Benchmark {
    async fn get_status(&self) -> Result<ServerStatus> {
        Ok(self.client.call_worker(WORKER, &GetServerStatus {}).await?)
    }

    async fn wait_until_checkpointed(&self) -> Result<ServerStatus> {
        loop {
            let status = self.get_status().await?;
            if status.workers[0].checkpointed >= self.database.end {
                return Ok(status);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn measure_reads(
        &self,
        stage: Stage,
        page_count: u32,
        arguments: &Arguments,
    ) -> Result<()> {
        let config = self.cluster.get_config();
        let warm_up = ReadPattern {
            page_count,
            pages_per_request: 4,
            depth: 1,
            duration: *arguments.duration,
            is_polling: arguments.polling_readers,
        };
        run_readers(config, &self.database, warm_up)?;
        let shapes = match stage {
            Stage::Cached => [(1, 1), (1, 4), (1, 8), (8, 1)].as_slice(),
            _ => &[(1, 1), (1, 2), (2, 1)],
        };
        for &(pages_per_request, depth) in shapes {
            let before = self.get_status().await?;
            let pattern = ReadPattern { pages_per_request, depth, ..warm_up };
            let mut latencies = run_readers(config, &self.database, pattern)?;
            let after = self.get_status().await?;
            latencies.sort_unstable();
            let read_count = (latencies.len() * pages_per_request) as f64;
            let disk_read_count =
                after.workers[0].disk_read_count - before.workers[0].disk_read_count;
            println!(
                "{stage:?}, {depth} x {pages_per_request} pages in flight: {:.0} pages/s, p99 {:.2?}, \
                 {:.1} us of CPU, {:.0} disk reads/s",
                read_count / pattern.duration.as_secs_f64(),
                latencies[latencies.len() * 99 / 100],
                (after.process.cpu_seconds - before.process.cpu_seconds) * 1e6 / read_count,
                disk_read_count as f64 / pattern.duration.as_secs_f64(),
            );
        }
        Ok(())
    }

    /// Builds up a backlog while the server is paused, and times how it is indexed and made durable.
    async fn measure_indexing(&mut self, byte_count: u64, skew: f64) -> Result<()> {
        let before = self.get_status().await?;
        let record_count = byte_count / RECORD_BYTES as u64;
        self.cluster.pause(SERVER);
        self.database.append_records(&self.client, record_count, skew).await?;
        self.cluster.resume(SERVER);
        let start = Instant::now();
        let cpu_seconds =
            self.wait_until_checkpointed().await?.process.cpu_seconds - before.process.cpu_seconds;
        println!(
            "Index: {:.0} MB/s, {:.0} MB for each CPU second, {:.0} ns of CPU for each record",
            byte_count as f64 / 1e6 / start.elapsed().as_secs_f64(),
            byte_count as f64 / 1e6 / cpu_seconds,
            cpu_seconds * 1e9 / record_count as f64,
        );
        self.database.verify_sample(&self.client).await
    }
}
