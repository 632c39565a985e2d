//! Measures the costs that grow with the cluster: three log replicas of any `surgepage` binary, and
//! stubs of the page servers in this process. The stubs report, poll and follow the shard map.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, ClusterConfig, PageId};
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_protocol::control::discovery::{GetLogView, MAX_POLL_INTERVAL};
use surgepage_protocol::control::log::{GetReplicaStatus, GetShardMapUpdate};
use surgepage_protocol::control::page_server::{GetFileSize, GetServerStatus, ServerStatus};
use surgepage_protocol::control::progress::{ReportProgress, Resource, ResourceLimit};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::shard::ShardMapId;
use surgepage_protocol::{NodeId, ReplicaId, ServerId, WorkerId};
use surgepage_transport::{Connection, Connector, Endpoint, Listener};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

const WORKERS_PER_SERVER: u16 = 4;

#[derive(Parser)]
struct Options {
    /// The `surgepage` binary of the log replicas
    binary: PathBuf,
    /// Where the log replicas keep their data
    data_directory: PathBuf,
    #[arg(long, default_value_t = 1000)]
    servers: u32,
    #[arg(long, default_value_t = 65536)]
    shard_count: u32,
}

struct Stubs {
    config: ClusterConfig,
    connector: Connector,
    leader: ReplicaId,
    map_id: watch::Sender<ShardMapId>,
    fetched_bytes: AtomicU64,
}

impl Stubs {
    async fn connect_replica(&self, id: ReplicaId) -> Result<Connection> {
        let address = &self.config.log_replicas[id.0 as usize].address;
        Ok(self.connector.connect(address, Endpoint::LogReplica(id)).await?)
    }

    async fn report_progress(self: Arc<Self>, worker: WorkerId) -> Result<()> {
        let mut connection = self.connect_replica(self.leader).await?;
        let mut report = ReportProgress { worker, is_serving: true, ..Default::default() };
        let window_bytes = self.config.max_apply_lag.as_u64();
        loop {
            report.shard_map_version = self.map_id.borrow().version;
            let reply = connection.call(&report).await?;
            let (resource, position_limit) = (Resource::ApplyLag, reply.saved + window_bytes);
            report.limits = vec![ResourceLimit { resource, position_limit, window_bytes }];
            [report.saved, report.received, report.checkpointed] = [reply.saved; 3];
            sleep(Duration::from_micros(reply.report_interval_micros)).await;
        }
    }

    async fn poll_log_view(self: Arc<Self>, replica: ReplicaId) -> Result<()> {
        let mut connection = self.connect_replica(replica).await?;
        loop {
            connection.call(&GetLogView {}).await?;
            sleep(MAX_POLL_INTERVAL).await;
        }
    }

    async fn follow_shard_map(self: Arc<Self>, replica: ReplicaId) -> Result<()> {
        let (mut connection, mut map_id) =
            (self.connect_replica(replica).await?, self.map_id.subscribe());
        loop {
            let request = GetShardMapUpdate { base: Some(*map_id.borrow_and_update()) };
            map_id.changed().await?;
            connection.sender.send(|output| request.encode(output, 0));
            let byte_count = connection.reader.read_frame().await?.body.len();
            self.fetched_bytes.fetch_add(byte_count as u64, Relaxed);
        }
    }

    fn start_server(self: &Arc<Self>, server: ServerId) -> JoinSet<Result<()>> {
        let mut tasks = JoinSet::new();
        for index in 0..WORKERS_PER_SERVER {
            tasks.spawn(self.clone().report_progress(WorkerId { server, index }));
        }
        for replica in &self.config.log_replicas {
            tasks.spawn(self.clone().poll_log_view(replica.id));
        }
        tasks.spawn(self.clone().follow_shard_map(ReplicaId(server.0 % 3)));
        tasks
    }
}

async fn accept_connections(mut listener: Listener) {
    loop {
        let incoming = listener.accept().await;
        tokio::spawn(async { answer_calls(incoming.finish_handshake().await?).await });
    }
}

/// Times the requests that go to every server. The first round includes connecting.
async fn measure_requests(client: Client) -> Result<()> {
    for _ in 0..3 {
        let start_time = Instant::now();
        let status = client.get_cluster_status().await;
        let status_time = start_time.elapsed();
        let answer_count = status.page_servers.iter().filter(|node| node.error.is_none()).count();
        client.get_file_size(PageId::new(1, 0).file, Default::default()).await?;
        let size_time = start_time.elapsed() - status_time;
        println!(
            "status of {answer_count} servers {status_time:.0?}; get_file_size {size_time:.0?}"
        );
    }
    Ok(())
}

async fn answer_calls(mut connection: Connection) -> Result<()> {
    loop {
        let frame = connection.reader.read_frame().await?;
        let (call, request_id) = (frame.parse_json::<ControlCall>()?, frame.request_id);
        connection.sender.send(|output| {
            if call.method == GetFileSize::METHOD {
                return GetFileSize::encode_reply(output, request_id, &Ok(1));
            }
            let workers = vec![Default::default(); WORKERS_PER_SERVER.into()];
            let status = ServerStatus { workers, ..Default::default() };
            GetServerStatus::encode_reply(output, request_id, &Ok(status))
        });
    }
}

async fn list_cpu_seconds(client: &Client) -> Result<[f64; 3]> {
    let mut cpu_seconds = [0.0; 3];
    for (id, seconds) in (0..).map(ReplicaId).zip(&mut cpu_seconds) {
        *seconds = client.call_replica(id, &GetReplicaStatus {}).await?.process.cpu_seconds;
    }
    Ok(cpu_seconds)
}

/// Appends a small batch about every 2 ms for `seconds`, and prints the costs.
async fn measure_phase(name: &str, seconds: f64, client: &Client, stubs: &Stubs) -> Result<()> {
    let (writer, mut batch, mut latencies) = (client.open_writer().await?, Vec::new(), Vec::new());
    encode_record(&mut batch, PageId::new(1, 0), Operation::Write { offset: 0, data: b"data" })?;
    let (start_cpu, start_version) =
        (list_cpu_seconds(client).await?, stubs.map_id.borrow().version);
    let start_time = Instant::now();
    while start_time.elapsed().as_secs_f64() < seconds {
        let append_time = Instant::now();
        writer.append(batch.clone()).await?;
        latencies.push(append_time.elapsed());
        sleep(Duration::from_millis(1)).await;
    }
    let end_cpu = list_cpu_seconds(client).await?;
    latencies.sort();
    println!(
        "{name}: commit p50, p99, max {:.2?}; cores of each replica {:.2?}; {} map versions, {} bytes a server",
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]),
        [0, 1, 2].map(|index| (end_cpu[index] - start_cpu[index]) / seconds),
        stubs.map_id.borrow().version - start_version,
        stubs.fetched_bytes.swap(0, Relaxed) / stubs.config.page_servers.len() as u64
    );
    Ok(())
}

/// Stands in for the records frames, which name the newest version.
async fn announce_map_versions(client: Client, stubs: Arc<Stubs>) {
    loop {
        if let Ok(status) = client.call_leader(&GetReplicaStatus {}).await
            && let Ok(status) =
                client.call_replica(status.leader.unwrap_or(status.id), &GetReplicaStatus {}).await
            && let Some(placement) = status.placement
            && placement.shard_map_version > stubs.map_id.borrow().version
        {
            stubs.map_id.send_modify(|id| id.version = placement.shard_map_version);
        }
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
    let (options, maximum) = (Options::parse(), getrlimit(Nofile).maximum);
    setrlimit(Nofile, Rlimit { current: maximum, maximum })?;
    let directory = tempfile::tempdir_in(&options.data_directory)?;
    let layout = ClusterLayout {
        page_server_count: options.servers,
        workers_per_server: WORKERS_PER_SERVER,
        ..Default::default()
    };
    let cluster = LocalCluster::create(&options.binary, directory.path(), &layout, |config| {
        (config.no_archive, config.shard_count) = (true, options.shard_count);
        config.rereplication_timeout = Duration::from_secs(10);
    })?;
    (0..3).try_for_each(|id| cluster.start(NodeId::LogReplica(ReplicaId(id))))?;
    let (client, config) = (cluster.create_client()?, cluster.get_config().clone());
    client.get_saved_position().await?;
    for id in (0..options.servers).map(ServerId) {
        tokio::spawn(accept_connections(Listener::bind(&config, NodeId::PageServer(id)).await?));
    }
    measure_requests(cluster.create_client()?).await?;
    let stubs = Arc::new(Stubs {
        connector: Connector::new(&config)?,
        config,
        map_id: watch::Sender::new(client.get_shard_map().await?.get_id()),
        leader: client.call_leader(&GetReplicaStatus {}).await?.leader.context("no leader")?,
        fetched_bytes: 0.into(),
    });
    tokio::spawn(announce_map_versions(client.clone(), stubs.clone()));
    let mut servers = Vec::new();
    for id in (0..options.servers).map(ServerId) {
        servers.push(stubs.start_server(id));
        sleep(Duration::from_millis(1)).await;
    }
    measure_phase("start", 3.0, &client, &stubs).await?;
    measure_phase("steady", 5.0, &client, &stubs).await?;
    servers.pop();
    measure_phase("one server silent", 7.0, &client, &stubs).await?;
    measure_phase("its shards move", 12.0, &client, &stubs).await
}
