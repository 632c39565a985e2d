//! The client against mock nodes, for replies that real nodes rarely give.

mod appends;
mod epochs;
mod leases;
mod many_writers;
mod reads;
mod scheduling;
mod subscriptions;
mod transactions;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use surgepage_client::{Appended, Client, ClusterConfig, Endpoint, Position, ServiceError};
use surgepage_config::{LogReplicaConfig, PageServerConfig};
use surgepage_protocol::control::discovery::{GetLogView, LogView};
use surgepage_protocol::control::log::{
    AcquireLease, CloseWriter, ConfirmAppend, GetSavedPosition, GetShardMap, GetShardMapVersion,
    OpenWriter, OpenedWriter, ReleaseLease, SavedPosition, Subscribe,
};
use surgepage_protocol::control::page_server::{WatchLoad, WorkerLoad};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{Frame, FrameKind, encode_error};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{Epoch, NodeId, ReplicaId, ServerId, WorkerId};
use surgepage_transport::{Connection, FrameSender, Listener};
use tokio::sync::mpsc;

const TIMEOUT: Duration = Duration::from_secs(60);

/// An append, a subscription, a lease request, or any request to a mock worker.
struct Request {
    endpoint: Endpoint,
    frame: Frame,
    sender: FrameSender,
}

impl Request {
    fn send_error(&self, item_index: u16, error: ServiceError) {
        self.sender.send(|output| encode_error(output, self.frame.request_id, item_index, &error));
    }

    fn acknowledge_append(self) {
        let appended = Appended { start: Position(5), end: Position(6) };
        self.sender.send(|output| appended.encode(output, self.frame.request_id));
    }
}

/// The state of the mock replica's control methods.
#[derive(Default)]
struct MockLog {
    history_id: u32,
    /// Whether only replica 0 answers.
    is_majority_silent: bool,
    /// A method whose calls get no reply.
    ignored_method: Option<&'static str>,
    called_methods: Vec<String>,
}

async fn wait_until(is_met: impl Fn() -> bool) {
    let poll = async {
        while !is_met() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.unwrap();
}

/// One log replica and three page servers. The only shard starts on servers 0 and 1.
struct MockCluster {
    client: Client,
    shard_map: Arc<Mutex<ShardMap>>,
    log: Arc<Mutex<MockLog>>,
    requests: mpsc::UnboundedReceiver<Request>,
}

impl MockCluster {
    async fn start() -> Self {
        Self::start_with_pressures([0; 3]).await
    }

    async fn start_with_pressures(pressures: [u8; 3]) -> Self {
        Self::start_with(pressures, 1).await
    }

    async fn start_with(pressures: [u8; 3], replica_count: u32) -> Self {
        let address = || "127.0.0.1:0".to_owned();
        let build_server = |id| PageServerConfig {
            id,
            address: address(),
            data_directory: format!("page-server-{id}").into(),
            worker_count: 1,
            ..Default::default()
        };
        let build_replica = |id| LogReplicaConfig {
            id,
            address: address(),
            data_directory: format!("log-replica-{id}").into(),
            ..Default::default()
        };
        let mut config = ClusterConfig {
            cluster_id: uuid::Uuid::new_v4(),
            shard_count: 1,
            no_archive: true,
            log_replicas: (0..replica_count).map(ReplicaId).map(build_replica).collect(),
            page_servers: (0..3).map(ServerId).map(build_server).collect(),
            ..Default::default()
        };
        let shard_map = Arc::<Mutex<ShardMap>>::default();
        let log = Arc::<Mutex<MockLog>>::default();
        let (request_sender, requests) = mpsc::unbounded_channel();
        for node in config.clone().list_nodes() {
            let mut listener = Listener::bind(&config, node.id).await.unwrap();
            let address = listener.get_local_address().unwrap().to_string();
            match node.id {
                NodeId::LogReplica(id) => config.log_replicas[id.0 as usize].address = address,
                NodeId::PageServer(id) => config.page_servers[id.0 as usize].address = address,
            }
            let (shard_map, log, request_sender) =
                (shard_map.clone(), log.clone(), request_sender.clone());
            tokio::spawn(async move {
                loop {
                    let incoming = listener.accept().await;
                    let (endpoint, connection) =
                        (incoming.endpoint, incoming.finish_handshake().await.unwrap());
                    tokio::spawn(serve_connection(
                        endpoint,
                        connection,
                        pressures,
                        shard_map.clone(),
                        log.clone(),
                        request_sender.clone(),
                    ));
                }
            });
        }
        *shard_map.lock().unwrap() =
            ShardMap { epoch: Epoch(1), ..surgepage_placement::build_initial_map(&config) };
        let cluster = Self {
            client: Client::new(&config).unwrap().with_timeout(TIMEOUT),
            shard_map,
            log,
            requests,
        };
        cluster.move_shard(&[0, 1]);
        cluster
    }

    /// Returns the new shard map version.
    fn move_shard(&self, servers: &[u32]) -> u64 {
        let mut map = self.shard_map.lock().unwrap();
        map.shards[0].serving =
            servers.iter().map(|&id| WorkerId { server: ServerId(id), index: 0 }).collect();
        map.version += 1;
        map.version
    }

    fn count_calls(&self, method: &str) -> usize {
        self.log.lock().unwrap().called_methods.iter().filter(|called| *called == method).count()
    }

    async fn change_history_and_wait_for_confirmation(&self, history_id: u32) {
        let previous_count = self.count_calls(ConfirmAppend::METHOD);
        self.log.lock().unwrap().history_id = history_id;
        wait_until(|| self.count_calls(ConfirmAppend::METHOD) > previous_count).await;
    }

    /// Runs `future` while `handle_request` stands for every node.
    async fn run_with<T>(
        &mut self,
        future: impl Future<Output = T>,
        mut handle_request: impl FnMut(Request),
    ) -> T {
        let serve = async {
            loop {
                handle_request(self.requests.recv().await.unwrap());
            }
        };
        tokio::select! {
            output = tokio::time::timeout(TIMEOUT, future) => output.unwrap(),
            never = serve => never,
        }
    }
}

async fn serve_connection(
    endpoint: Endpoint,
    connection: Connection,
    pressures: [u8; 3],
    shard_map: Arc<Mutex<ShardMap>>,
    log: Arc<Mutex<MockLog>>,
    requests: mpsc::UnboundedSender<Request>,
) {
    let Connection { mut reader, sender } = connection;
    while let Ok(frame) = reader.read_frame().await {
        if let Ok(call) = frame.parse_json::<ControlCall>() {
            let mut log = log.lock().unwrap();
            log.called_methods.push(call.method.to_string());
            if log.ignored_method == Some(&*call.method)
                || log.is_majority_silent
                    && matches!(endpoint, Endpoint::LogReplica(id) if id.0 > 0)
            {
                continue;
            }
        }
        if let Endpoint::Worker(worker) = endpoint
            && frame.parse_json::<ControlCall>().is_ok_and(|call| call.method == WatchLoad::METHOD)
        {
            let load = WorkerLoad { pressure: pressures[worker.server.0 as usize] };
            sender.send(|output| WatchLoad::encode_reply(output, frame.request_id, &Ok(load)));
            continue;
        }
        if frame.parse_json::<ControlCall>().is_ok_and(|call| call.method == GetLogView::METHOD) {
            let epoch = shard_map.lock().unwrap().epoch;
            let history_id = log.lock().unwrap().history_id;
            let view = LogView {
                epoch,
                history_id,
                is_proven: true,
                is_current: true,
                ..Default::default()
            };
            sender.send(|output| GetLogView::encode_reply(output, frame.request_id, &Ok(view)));
            continue;
        }
        let is_answered_by_test = frame.parse_json::<ControlCall>().is_ok_and(|call| {
            [Subscribe::METHOD, AcquireLease::METHOD, ReleaseLease::METHOD].contains(&&*call.method)
        });
        if frame.kind != FrameKind::Control
            || is_answered_by_test
            || matches!(endpoint, Endpoint::Worker(_))
        {
            let _ = requests.send(Request { endpoint, frame, sender: sender.clone() });
            continue;
        }
        let (map, id) = (shard_map.lock().unwrap().clone(), frame.request_id);
        let opened = OpenedWriter {
            ended_epochs: Vec::new(),
            writer: Default::default(),
            log_end: Default::default(),
            epoch: map.epoch,
        };
        sender.send(|output| match &*frame.parse_json::<ControlCall>().unwrap().method {
            GetShardMap::METHOD => GetShardMap::encode_reply(output, id, &Ok(map)),
            GetShardMapVersion::METHOD => {
                GetShardMapVersion::encode_reply(output, id, &Ok(map.version))
            }
            GetSavedPosition::METHOD => {
                let saved =
                    SavedPosition { position: Position(100 * map.epoch.0), epoch: map.epoch };
                GetSavedPosition::encode_reply(output, id, &Ok(saved))
            }
            ConfirmAppend::METHOD => ConfirmAppend::encode_reply(output, id, &Ok(())),
            CloseWriter::METHOD => CloseWriter::encode_reply(output, id, &Ok(())),
            _ => OpenWriter::encode_reply(output, id, &Ok(opened)),
        });
    }
}
