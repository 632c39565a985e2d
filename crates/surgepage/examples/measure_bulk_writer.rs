//! Measures the commit latency of 16 light writers, alone and beside a client that writes as fast
//! as the cluster allows. The exit status is 1 if their p99 beside it is 10 ms or more.
//!
//! It needs CPUs 0 to 7 to itself, and 15 GB in `TMPDIR`.
//!
//! ```sh
//! cargo build --release --bin surgepage --example measure_bulk_writer
//! target/release/examples/measure_bulk_writer --batch-size 1MiB
//! ```

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Parser;
use futures_util::future::try_join_all;
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Bytes, Client, ClusterConfig, PageId, Writer};
use surgepage_disk::pin_thread;
use surgepage_disk::{compute_steal_fraction, read_cpu_ticks};
use surgepage_local_cluster::{ClusterLayout, LocalCluster, NodeId};
use tokio::task::JoinSet;

const CPUS: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];
const LIGHT_WRITER_COUNT: usize = 16;
const LIGHT_BATCH_BYTES: usize = 2048;
const APPEND_INTERVAL: Duration = Duration::from_millis(1);
const PAGE_COUNT: u32 = 50_000;
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Parser)]
struct Arguments {
    /// The program that runs the nodes
    #[arg(long, default_value = "target/release/surgepage")]
    binary: PathBuf,
    /// The size of the bulk client's batches
    #[arg(long, default_value = "256KiB")]
    batch_size: ByteSize,
    /// The bytes that each of its records writes
    #[arg(long, default_value_t = 100)]
    record_bytes: usize,
    /// How many writers it opens
    #[arg(long, default_value_t = 1)]
    session_count: usize,
    /// The cluster's lag bound
    #[arg(long, default_value = "105GB")]
    max_apply_lag: ByteSize,
    /// The length of each measurement
    #[arg(long, default_value = "10s")]
    duration: humantime::Duration,
}

fn create_batch(file: u128, batch_bytes: usize, record_bytes: usize) -> Result<Bytes> {
    let (mut batch, mut data) = (Vec::new(), vec![0; record_bytes]);
    while batch.len() < batch_bytes {
        fastrand::fill(&mut data);
        let page_id = PageId::new(file, fastrand::u32(..PAGE_COUNT));
        encode_record(&mut batch, page_id, Operation::Write { offset: 0, data: &data })?;
    }
    Ok(batch.into())
}

/// Keeps the window of each session full for the measurement's duration.
#[tokio::main(flavor = "current_thread")]
async fn run_bulk_client(config: ClusterConfig, arguments: Arguments) -> Result<()> {
    pin_thread(&[1])?;
    let (client, start_time) = (Client::new(&config)?.with_timeout(TIMEOUT), Instant::now());
    let run_session = async |_| {
        let writer = client.open_writer().await?;
        while start_time.elapsed() < *arguments.duration {
            let batch = create_batch(2, arguments.batch_size.0 as usize, arguments.record_bytes)?;
            drop(writer.submit(batch, None).await?);
        }
        anyhow::Ok(writer.close().await?)
    };
    try_join_all((0..arguments.session_count).map(run_session)).await.map(drop)
}

/// Appends in an open loop, prints a row, and returns the p99.
async fn measure_commits(
    label: &str,
    client: &Client,
    writers: &[Writer],
    duration: Duration,
) -> Result<Duration> {
    let (start, start_ticks) = (client.get_saved_position().await?, read_cpu_ticks(&CPUS)?);
    let (mut timer, mut appends) = (tokio::time::interval(APPEND_INTERVAL), JoinSet::new());
    for writer in writers.iter().cycle().take(duration.div_duration_f64(APPEND_INTERVAL) as usize) {
        let batch = create_batch(1, LIGHT_BATCH_BYTES, 100)?;
        // The timer fires up to one interval late.
        let start_time = (timer.tick().await.into_std() + APPEND_INTERVAL).min(Instant::now());
        let append = writer.submit(batch, None).await?;
        appends.spawn(async move { append.await.map(|_| start_time.elapsed()) });
    }
    let mut latencies: Vec<Duration> = Result::from_iter(appends.join_all().await)?;
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let saved_bytes = client.get_saved_position().await?.bytes_since(start);
    let status = client.get_cluster_status().await;
    println!(
        "| {label} | {:.0} | {p50:.1?} | {p99:.1?} | {:.1} | {:.1}% |",
        saved_bytes as f64 / 1e6 / duration.as_secs_f64(),
        status.find_leader().map_or(0.0, |leader| leader.pushback_seconds),
        100.0 * compute_steal_fraction(&read_cpu_ticks(&CPUS)?, &start_ticks),
    );
    Ok(p99)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<ExitCode> {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir()?);
    let layout = ClusterLayout::default();
    let mut cluster =
        LocalCluster::create(&arguments.binary, directory.path(), &layout, |config| {
            (config.archive, config.no_archive) = (None, true);
            (config.max_apply_lag, config.history) =
                (arguments.max_apply_lag, Duration::from_secs(1));
        })?;
    for node in cluster.list_nodes() {
        let cpus = match node {
            NodeId::PageServer(id) => vec![2 + id.0 as usize],
            NodeId::LogReplica(_) => vec![4, 5, 6, 7],
        };
        cluster.set_cpus(node, cpus);
    }
    cluster.start_all()?;
    cluster.wait_until_ready(TIMEOUT).await?;
    pin_thread(&[0])?;
    let (client, duration) = (cluster.create_client()?.with_timeout(TIMEOUT), *arguments.duration);
    let writers = try_join_all((0..LIGHT_WRITER_COUNT).map(|_| client.open_writer())).await?;

    println!("| Light writers | Log, MB/s | p50 | p99 | Pushback, s | Steal |");
    measure_commits("Alone", &client, &writers, duration / 4).await?;
    let config = cluster.get_config().clone();
    let bulk_thread = std::thread::spawn(move || run_bulk_client(config, arguments));
    let p99 = measure_commits("Beside the bulk client", &client, &writers, duration).await?;
    bulk_thread.join().expect("the bulk client does not panic")?;
    Ok(if p99 < Duration::from_millis(10) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
