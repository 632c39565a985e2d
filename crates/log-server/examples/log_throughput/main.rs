//! Measures the log service alone: real replica processes, writers, and subscribers that check
//! every record and report progress as page servers do.

mod cluster;
mod load;
mod relays;
mod runtimes;
mod subscriber;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Parser;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_format::native::NativeFormat;
use surgepage_protocol::control::log::{GetReplicaStatus, ReplicaStatus};
use surgepage_protocol::control::node::PeerKind;
use surgepage_protocol::{NodeId, ReplicaId, ServerId, WorkerId};
use surgepage_transport::fault::set_own_kind;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::task::JoinSet;

/// The time from the end of the warm-up to the kill of a follower, and from there to the measurement.
const RECOVERY_TIME: Duration = Duration::from_secs(1);

const FOLLOWER_COUNT: usize = 2;

#[derive(Clone, Parser)]
struct Options {
    /// The offered log rate in MB/s. With 0, every writer keeps `in_flight` appends in flight
    #[arg(long, default_value_t = 0.0)]
    rate: f64,
    #[arg(long, default_value_t = 2)]
    in_flight: usize,
    #[arg(long, default_value_t = 48)]
    writers: u64,
    /// How many records a batch has. They have 60 to 200 bytes, and 130 on average
    #[arg(long, default_value_t = 128)]
    batch_records: usize,
    /// Gives each batch pages that none of the last 127 of its writer has, nor any of another writer
    #[arg(long)]
    disjoint_pages: bool,
    /// Saves each batch only if its pages are unchanged since its writer's last acknowledgement
    #[arg(long, requires = "disjoint_pages")]
    conditional: bool,
    /// How many page server workers subscribe. Every record goes to two of them
    #[arg(long, default_value_t = 16)]
    subscribers: u32,
    /// How many subscribers form a page server [default: 4 if that gives two or more whole servers,
    /// otherwise 1]
    #[arg(long)]
    workers_per_server: Option<u16>,
    /// Kills a follower one second before the measurement starts, at the offered rate
    #[arg(long)]
    kill_follower: bool,
    /// Connects every page server to the replicas, as when all relays have failed
    #[arg(long)]
    no_relays: bool,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// How long the writers run flat out first, so that buffers and segment files exist
    #[arg(long, default_value_t = 3)]
    warmup_seconds: u64,
    /// Delays each subscriber's start by a random time between half of this and this
    #[arg(long, default_value_t = 0.0)]
    subscriber_delay_seconds: f64,
    #[arg(long, default_value = "/dev/shm")]
    data_directory: PathBuf,
    #[arg(long, default_value_t = 2)]
    cores_per_replica: usize,
    /// Runs all replicas on this many cores together, as `bench` does
    #[arg(long, conflicts_with = "cores_per_replica")]
    shared_cores: Option<usize>,
    #[arg(long)]
    tls: bool,
    /// Runs the replicas with this `surgepage` program, to compare builds under the same load
    #[arg(long)]
    program: Option<PathBuf>,
    #[command(subcommand)]
    child: Option<ChildCommand>,
}

impl Options {
    fn get_workers_per_server(&self) -> anyhow::Result<u16> {
        let is_valid = |count: u16| {
            count > 0
                && self.subscribers.is_multiple_of(count.into())
                && self.subscribers > count.into()
        };
        let count = self.workers_per_server.unwrap_or(if is_valid(4) { 4 } else { 1 });
        ensure!(
            is_valid(count),
            "{} subscribers are not two or more servers of {count} workers",
            self.subscribers
        );
        Ok(count)
    }
}

#[derive(Clone, clap::Subcommand)]
enum ChildCommand {
    #[command(hide = true)]
    LogServer {
        #[arg(long)]
        id: u32,
        #[arg(long)]
        cluster: PathBuf,
    },
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    if let Some(ChildCommand::LogServer { id, cluster }) = options.child {
        set_own_kind(PeerKind::LogReplicas);
        let (mut config, format) =
            (ClusterConfig::load(&cluster)?, Arc::new(NativeFormat::default()));
        config.select_credential(&NodeId::LogReplica(ReplicaId(id)).to_label());
        return Ok(surgepage_log_server::run(config, ReplicaId(id), format)?);
    }
    let cluster = cluster::Cluster::start(&options)?;
    let runtimes = runtimes::start_subscriber_runtimes()?;
    tokio::runtime::Runtime::new()?.block_on(run_load(&options, &cluster, &runtimes))
}

async fn run_load(
    options: &Options,
    cluster: &cluster::Cluster,
    runtimes: &[Handle],
) -> anyhow::Result<()> {
    let config = cluster.processes.get_config();
    let client = Client::new(config)?;
    client.get_saved_position().await?;
    let mut replicas: Vec<_> = config.log_replicas.iter().map(|replica| replica.id).collect();
    let statuses = fetch_statuses(&client, &replicas).await?;
    let followers = statuses.iter().filter(|status| status.leader != Some(status.id));
    let mut followers: Vec<_> = followers.map(|status| status.id).collect();
    let (measurement_start, final_position) = (Arc::new(SetOnce::new()), Arc::new(SetOnce::new()));
    let mut subscribers = JoinSet::new();
    let map = client.get_shard_map().await?;
    let mut report_client = client.clone();
    // Each client copies its configuration.
    let mut report_config = config.clone();
    report_config.page_servers.truncate(config.copies as usize);
    let find_runtime = |id: ServerId| &runtimes[id.0 as usize / FOLLOWER_COUNT % runtimes.len()];
    let mut multiplexers = Vec::new();
    for server in &map.servers {
        let (runtime, has_relays) = (find_runtime(server.id), !options.no_relays);
        multiplexers
            .push(relays::start_multiplexer(&client, &map, server, runtime, has_relays).await?);
    }
    for (server, multiplexer) in map.servers.iter().zip(multiplexers) {
        // Servers share report connections only to stay within the file descriptor limit.
        if options.tls || server.id.0.is_multiple_of(map.servers.len().div_ceil(1000) as u32) {
            report_config.select_credential(&NodeId::PageServer(server.id).to_label());
            report_client = Client::new(&report_config)?;
        }
        let sources = followers[..=usize::from(options.kill_follower)].to_vec();
        for worker in (0..server.worker_count).map(|index| WorkerId { server: server.id, index }) {
            let runtime = match multiplexer {
                Some(_) => find_runtime(server.id),
                None => &runtimes[subscribers.len() % runtimes.len()],
            };
            let connect = subscriber::Subscriber::connect(
                report_client.clone(),
                multiplexer.clone(),
                worker,
                map.list_shards(worker),
                sources.clone(),
            );
            let subscriber = runtime.spawn(connect).await??;
            subscribers.spawn_on(
                subscriber.receive_records(
                    options.clone(),
                    measurement_start.clone(),
                    final_position.clone(),
                ),
                runtime,
            );
        }
        followers.rotate_left(1);
    }

    let warmup_end = Instant::now() + Duration::from_secs(options.warmup_seconds);
    let start_time = warmup_end + 2 * RECOVERY_TIME * u32::from(options.kill_follower);
    measurement_start.set(start_time)?;
    let writers = (0..options.writers).map(|seed| {
        load::run_writer(config.clone(), options.clone(), seed, warmup_end, start_time)
    });
    let writers = JoinSet::from_iter(writers);
    if options.kill_follower {
        tokio::time::sleep_until((start_time - RECOVERY_TIME).into()).await;
        cluster.processes.kill(NodeId::LogReplica(followers[0]));
        replicas.retain(|replica| *replica != followers[0]);
    }
    tokio::time::sleep_until(start_time.into()).await;
    let initial_statuses = fetch_statuses(&client, &replicas).await?;
    let initial_cpu_seconds = surgepage_disk::get_process_usage().cpu_seconds;
    let written = writers.join_all().await.into_iter();
    let written = written.collect::<anyhow::Result<Vec<_>>>()?;
    let seconds = start_time.elapsed().as_secs_f64();
    let cpu_seconds = surgepage_disk::get_process_usage().cpu_seconds - initial_cpu_seconds;
    let final_statuses = fetch_statuses(&client, &replicas).await?;
    let saved = client.get_saved_position().await?;
    final_position.set(saved)?;
    let received = subscribers.join_all().await.into_iter().collect::<anyhow::Result<Vec<_>>>()?;

    let written_digest = written.iter().fold(0, |sum, result| result.digest.wrapping_add(sum));
    let received_digest = received.iter().fold(0, |sum, result| result.digest.wrapping_add(sum));
    ensure!(received_digest == written_digest.wrapping_mul(2), "the records received are wrong");

    let commits: Vec<_> = written.iter().flat_map(|result| &result.commits).collect();
    let frame_count: usize = received.iter().map(|result| result.frames.len()).sum();
    println!(
        "saved {:.0} MB/s in {:.0} appends/s, {:.0} frames/s for each subscriber",
        (commits.len() * options.batch_records * load::RECORD_BYTES) as f64 / 1e6 / seconds,
        commits.len() as f64 / seconds,
        (frame_count / received.len()) as f64 / seconds
    );
    if options.conditional {
        println!("conflicts: {}", written.iter().map(|result| result.conflict_count).sum::<u64>());
    }
    print_percentiles("commit", commits.iter().map(|commit| commit.latency).collect());
    let delivery_delays = commits.iter().zip(received.iter().cycle()).map(|(commit, result)| {
        let frame_index = result.frames.partition_point(|(end, _)| *end < commit.end);
        (start_time + Duration::from_nanos(result.frames[frame_index].1))
            .saturating_duration_since(commit.time)
    });
    print_percentiles("acknowledgement to subscriber", delivery_delays.collect());
    for (initial, last) in initial_statuses.iter().zip(&final_statuses) {
        println!(
            "{}: {:.2} cores, {} MB peak memory, {} elections",
            if last.leader == Some(last.id) { "leader" } else { "follower" },
            (last.process.cpu_seconds - initial.process.cpu_seconds) / seconds,
            last.process.peak_memory_bytes / 1_000_000,
            last.term.0 - initial.term.0
        );
    }
    println!("writers and subscribers: {:.2} cores", cpu_seconds / seconds);
    Ok(())
}

async fn fetch_statuses(
    client: &Client,
    replicas: &[ReplicaId],
) -> anyhow::Result<Vec<ReplicaStatus>> {
    let mut statuses = Vec::new();
    for &replica in replicas {
        statuses.push(client.call_replica(replica, &GetReplicaStatus {}).await?);
    }
    Ok(statuses)
}

fn print_percentiles(name: &str, mut samples: Vec<Duration>) {
    samples.sort_unstable();
    let [p50, p99, p999] =
        [500, 990, 999].map(|rank| samples[samples.len() * rank / 1000].as_secs_f64() * 1e3);
    println!("{name}: p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms");
}
