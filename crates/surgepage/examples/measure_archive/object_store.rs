//! A SeaweedFS server on loopback, behind a proxy that delays each request.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::Result;
use surgepage_config::ArchiveConfig;
use surgepage_local_cluster::PortReservation;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, sleep_until};

#[derive(Clone, Copy)]
pub struct Delays {
    pub request: Duration,
    /// The share of requests that never reach the server.
    pub stall_probability: f64,
    /// The upload rate of one connection.
    pub bytes_per_second: f64,
}

const IDENTITIES: &str = r#"{"identities": [{"name": "test", "actions": ["Admin"],
    "credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}]}]}"#;

/// What has passed the proxy.
#[derive(Default)]
pub struct Traffic {
    pub read_count: AtomicU64,
    /// Uploads and listings, which S3 charges more for.
    pub write_count: AtomicU64,
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
}

impl Traffic {
    /// Describes the traffic since the last call, divided by `divisor`.
    pub fn take_summary(&self, divisor: f64) -> String {
        let [reads, writes, sent, received] =
            [&self.read_count, &self.write_count, &self.sent_bytes, &self.received_bytes]
                .map(|counter| counter.swap(0, Relaxed) as f64 / divisor);
        let (up, down) = (sent / 1e6, received / 1e6);
        format!("{reads:.1} GET, {writes:.1} PUT or LIST, {up:.2} MB up, {down:.2} MB down")
    }
}

pub struct ObjectStore {
    pub traffic: Arc<Traffic>,
    config: ArchiveConfig,
    _server: Child,
    _ports: [PortReservation; 8],
}

impl ObjectStore {
    pub async fn start(directory: &Path, delays: Delays) -> Result<Self> {
        fs::create_dir_all(directory)?;
        fs::write(directory.join("identities.json"), IDENTITIES)?;
        let credentials_file = directory.join("credentials.toml");
        fs::write(
            &credentials_file,
            "access_key_id = 'test-id'\nsecret_access_key = 'test-secret'",
        )?;
        let mut command = Command::new("weed");
        command.current_dir(directory).stdout(Stdio::null()).stderr(Stdio::null());
        command.args(["server", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false"]);
        command.args(["-master.peers=none", "-volume.max=64", "-volume.minFreeSpace=0"]);
        command.args(["-filer.localSocket=filer.socket", "-s3", "-s3.config=identities.json"]);
        command.args(["-s3.port.iceberg=0", "-s3.localSocket=s3.socket"]).kill_on_drop(true);
        let ports = std::array::from_fn(|_| PortReservation::acquire().expect("a port is free"));
        let addresses = ports
            .each_ref()
            .map(|port| port.get_address().parse::<SocketAddr>().expect("it is valid"));
        for (service, addresses) in
            ["s3", "master", "volume", "filer"].iter().zip(addresses.chunks(2))
        {
            command.arg(format!("-{service}.port={}", addresses[0].port()));
            command.arg(format!("-{service}.port.grpc={}", addresses[1].port()));
        }
        let server = command.spawn()?;
        while TcpStream::connect(addresses[0]).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
        let (listener, traffic) =
            (TcpListener::bind("127.0.0.1:0").await?, Arc::<Traffic>::default());
        let config = ArchiveConfig {
            endpoint: Some(format!("http://{}", listener.local_addr()?)),
            credentials_file: Some(credentials_file),
            ..ArchiveConfig::default()
        };
        tokio::spawn(run_proxy(listener, addresses[0], delays, traffic.clone()));
        Ok(Self { traffic, config, _server: server, _ports: ports })
    }

    pub fn build_config(&self, prefix: &str) -> ArchiveConfig {
        ArchiveConfig { url: format!("s3://bucket/{prefix}"), ..self.config.clone() }
    }
}

async fn run_proxy(
    listener: TcpListener,
    server: SocketAddr,
    delays: Delays,
    traffic: Arc<Traffic>,
) -> Result<()> {
    loop {
        let (client, server) = (listener.accept().await?.0, TcpStream::connect(server).await?);
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let (client, server, is_idle) =
            (client.into_split(), server.into_split(), Arc::new(AtomicBool::new(true)));
        tokio::spawn(forward(client.0, server.1, Some(delays), is_idle.clone(), traffic.clone()));
        tokio::spawn(forward(server.0, client.1, None, is_idle, traffic.clone()));
    }
}

/// In HTTP/1.1, the first bytes after a reply begin the next request.
async fn forward(
    mut input: OwnedReadHalf,
    mut output: OwnedWriteHalf,
    request_delays: Option<Delays>,
    is_idle: Arc<AtomicBool>,
    traffic: Arc<Traffic>,
) -> Result<()> {
    let mut buffer = vec![0; 256 << 10];
    let (is_request, mut due_time) = (request_delays.is_some(), Instant::now());
    while let length @ 1.. = input.read(&mut buffer).await? {
        let bytes = &buffer[..length];
        if is_idle.swap(!is_request, Relaxed)
            && let Some(delays) = request_delays
        {
            let line = String::from_utf8_lossy(&bytes[..length.min(300)]);
            let is_write = line.starts_with("PUT") || line.contains("list-type");
            if is_write { &traffic.write_count } else { &traffic.read_count }.fetch_add(1, Relaxed);
            if fastrand::f64() < delays.stall_probability {
                tokio::io::copy(&mut input, &mut tokio::io::sink()).await?;
                break;
            }
            due_time = Instant::now() + delays.request;
        }
        if let Some(delays) = request_delays {
            due_time += Duration::from_secs_f64(length as f64 / delays.bytes_per_second);
            if due_time > Instant::now() {
                sleep_until(due_time).await;
            }
        }
        if is_request { &traffic.sent_bytes } else { &traffic.received_bytes }
            .fetch_add(length as u64, Relaxed);
        output.write_all(bytes).await?;
    }
    Ok(())
}
