//! A TCP proxy between one compute node and the log replicas, with which a test partitions them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::BIN_DIRECTORY_VARIABLE;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::failover::GetLastFence;
use surgepage_protocol::control::log::{AcquireLease, GetSavedPosition, OpenWriter, Subscribe};
use surgepage_protocol::control::metadata::GetMetadata;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::harness::{BINARY, TestDatabase};

/// The calls for which a start or a promotion waits, other than the fence.
const START_METHODS: [&str; 5] = [
    GetSavedPosition::METHOD,
    GetMetadata::METHOD,
    GetLastFence::METHOD,
    Subscribe::METHOD,
    AcquireLease::METHOD,
];

/// The directions in which the proxy holds bytes back. It delivers them when the partition ends.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Partition {
    None,
    /// Appends are saved, but the node does not learn of it.
    Replies,
    Both,
}

/// What a [`FenceDelay`] applies to.
#[derive(Clone, Copy, PartialEq)]
enum FenceFault {
    /// All bytes are held back.
    HoldBytes,
    /// Each request for the saved position ends its connection. The delay starts with the first.
    DropSavedPosition,
    /// Each request of [`START_METHODS`] ends its connection, for a delay that starts with its
    /// method's first request. It does not wait for a fence.
    DropEachMethod,
}

/// Applies `fault` for `duration`, from the node's first request to open a writer on.
#[derive(Clone)]
struct FenceDelay {
    fault: FenceFault,
    duration: Duration,
    end_time: Arc<OnceLock<Instant>>,
    is_ended: watch::Sender<bool>,
    /// The `request_key` of each of those requests.
    request_keys: Arc<Mutex<BTreeSet<String>>>,
    first_request_times: Arc<Mutex<BTreeMap<&'static str, Instant>>>,
}

impl FenceDelay {
    /// Fails if the connection of `bytes` must end.
    async fn delay_bytes(&self, bytes: &[u8]) -> Result<()> {
        if self.duration.is_zero() {
            return Ok(());
        }
        let text = String::from_utf8_lossy(bytes);
        if self.fault == FenceFault::DropEachMethod {
            let times = &mut *self.first_request_times.lock().unwrap();
            for method in START_METHODS.into_iter().filter(|method| text.contains(method)) {
                let first_time = times.entry(method).or_insert_with(Instant::now);
                ensure!(first_time.elapsed() >= self.duration, "the request is dropped");
            }
            return Ok(());
        }
        if text.contains(OpenWriter::METHOD) {
            for suffix in text.split("\"request_key\":").skip(1) {
                let key = suffix.chars().take_while(char::is_ascii_digit).collect();
                self.request_keys.lock().unwrap().insert(key);
            }
        }
        if self.request_keys.lock().unwrap().is_empty()
            || (self.fault == FenceFault::DropSavedPosition
                && !text.contains(GetSavedPosition::METHOD))
        {
            return Ok(());
        }
        let end_time = *self.end_time.get_or_init(|| Instant::now() + self.duration);
        let mut is_ended = self.is_ended.subscribe();
        match self.fault {
            FenceFault::HoldBytes => {
                let _ = timeout_at(end_time, is_ended.wait_for(|is_ended| *is_ended)).await;
            }
            FenceFault::DropSavedPosition | FenceFault::DropEachMethod => {
                ensure!(*is_ended.borrow() || Instant::now() >= end_time, "the request is dropped")
            }
        }
        Ok(())
    }
}

/// A compute node and its proxy.
pub struct ProxiedNode {
    pub process: NodeProcess,
    partition: watch::Sender<Partition>,
    delay: FenceDelay,
    _listeners: JoinSet<Result<()>>,
}

impl ProxiedNode {
    pub fn start(database: &TestDatabase, options: &[&str]) -> Result<Self> {
        Self::start_with_fence_delay(database, options, Duration::ZERO)
    }

    pub fn start_with_fence_delay(
        database: &TestDatabase,
        options: &[&str],
        duration: Duration,
    ) -> Result<Self> {
        Self::start_with_fault(database, options, FenceFault::HoldBytes, duration)
    }

    /// Starts a node that cannot get the saved position for `duration` after its first fence.
    pub fn start_with_outage_after_fence(
        database: &TestDatabase,
        options: &[&str],
        duration: Duration,
    ) -> Result<Self> {
        Self::start_with_fault(database, options, FenceFault::DropSavedPosition, duration)
    }

    /// Starts a node whose first call of each of [`START_METHODS`] times out.
    pub fn start_with_outage_of_each_method(
        database: &TestDatabase,
        options: &[&str],
    ) -> Result<Self> {
        let duration = surgepage_client::Client::DEFAULT_TIMEOUT * 11 / 10;
        Self::start_with_fault(database, options, FenceFault::DropEachMethod, duration)
    }

    fn start_with_fault(
        database: &TestDatabase,
        options: &[&str],
        fault: FenceFault,
        duration: Duration,
    ) -> Result<Self> {
        let delay = FenceDelay {
            fault,
            duration,
            end_time: Arc::default(),
            is_ended: watch::Sender::new(false),
            request_keys: Arc::default(),
            first_request_times: Arc::default(),
        };
        let mut config = database.cluster.get_config().clone();
        let (partition, mut listeners) = (watch::Sender::new(Partition::None), JoinSet::new());
        for replica in &mut config.log_replicas {
            let listener = database.runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
            let target =
                std::mem::replace(&mut replica.address, listener.local_addr()?.to_string());
            let task = accept_connections(listener, target, partition.subscribe(), delay.clone());
            listeners.spawn_on(task, database.runtime.handle());
        }
        let directory = tempfile::tempdir()?;
        let config_path = directory.path().join("cluster.toml");
        config.save(&config_path)?;
        let mut command = std::process::Command::new(BINARY);
        command.args(["postgres", "start", "--cluster"]).arg(config_path).args(options);
        command.env(BIN_DIRECTORY_VARIABLE, &database.installation.bin_directory);
        let process = NodeProcess::start(command, &database.installation)?;
        Ok(Self { process, partition, delay, _listeners: listeners })
    }

    pub fn end_fence_delay(&self) {
        self.delay.is_ended.send_replace(true);
    }

    /// Returns how many distinct sessions a node with a fence delay has requested.
    pub fn count_requested_sessions(&self) -> usize {
        self.delay.request_keys.lock().unwrap().len()
    }

    pub fn set_partition(&self, partition: Partition) {
        self.partition.send_replace(partition);
    }
}

impl std::ops::Deref for ProxiedNode {
    type Target = NodeProcess;

    fn deref(&self) -> &NodeProcess {
        &self.process
    }
}

async fn accept_connections(
    listener: TcpListener,
    target: String,
    partition: watch::Receiver<Partition>,
    delay: FenceDelay,
) -> Result<()> {
    loop {
        let (mut node, _) = listener.accept().await?;
        let (target, partition, delay) = (target.clone(), partition.clone(), delay.clone());
        tokio::spawn(async move {
            let mut replica = TcpStream::connect(target).await?;
            node.set_nodelay(true).and(replica.set_nodelay(true))?;
            let ((from_node, to_node), (from_replica, to_replica)) =
                (node.split(), replica.split());
            tokio::select! {
                result = forward_bytes(from_node, to_replica, partition.clone(), Partition::Both, &delay) => result,
                result = forward_bytes(from_replica, to_node, partition, Partition::Replies, &delay) => result,
            }
        });
    }
}

async fn forward_bytes(
    mut source: ReadHalf<'_>,
    mut destination: WriteHalf<'_>,
    mut partition: watch::Receiver<Partition>,
    blocking_partition: Partition,
    delay: &FenceDelay,
) -> Result<()> {
    let mut buffer = Vec::with_capacity(64 << 10);
    while source.read_buf(&mut buffer).await? > 0 {
        delay.delay_bytes(&buffer).await?;
        partition.wait_for(|&partition| partition < blocking_partition).await?;
        destination.write_all(&buffer).await?;
        buffer.clear();
    }
    Ok(())
}
