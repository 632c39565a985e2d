//! The requests and connections of a client with many writers, while its leader is silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::future::try_join_all;
use surgepage_client::{Client, ClusterConfig, Endpoint, Position, Writer};
use surgepage_config::{LogReplicaConfig, PageServerConfig};
use surgepage_protocol::control::log::{GetReplicaStatus, OpenWriter, OpenedWriter};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::FrameKind;
use surgepage_protocol::{Epoch, NodeId, ReplicaId, ServerId, ServiceError};
use surgepage_transport::{Connection, IncomingConnection, Listener};
use tokio::time::Instant;

use crate::{TIMEOUT, wait_until};

const WRITER_COUNT: usize = 200;

/// Three replicas that open sessions and answer probes, but answer no append.
#[derive(Default)]
struct SilentLog {
    /// Whether replica 0 finishes only its first handshake, that of the client's control requests.
    is_holding_handshakes: bool,
    leader_handshake_count: AtomicUsize,
    append_count: AtomicUsize,
    poll_count: AtomicUsize,
}

impl SilentLog {
    async fn open_writers(self) -> (Arc<Self>, Vec<Writer>) {
        let build_replica = |id| LogReplicaConfig {
            id: ReplicaId(id),
            address: "127.0.0.1:0".to_owned(),
            data_directory: format!("log-replica-{id}").into(),
            ..Default::default()
        };
        let build_server = |id| PageServerConfig {
            id: ServerId(id),
            address: "127.0.0.1:0".to_owned(),
            data_directory: format!("page-server-{id}").into(),
            worker_count: 1,
            ..Default::default()
        };
        let mut config = ClusterConfig {
            cluster_id: uuid::Uuid::new_v4(),
            no_archive: true,
            page_servers: (0..2).map(build_server).collect(),
            log_replicas: (0..3).map(build_replica).collect(),
            ..Default::default()
        };
        let log = Arc::new(self);
        for node in config.clone().list_nodes() {
            let (mut listener, log) =
                (Listener::bind(&config, node.id).await.unwrap(), log.clone());
            let address = listener.get_local_address().unwrap().to_string();
            match node.id {
                NodeId::LogReplica(id) => config.log_replicas[id.0 as usize].address = address,
                NodeId::PageServer(id) => config.page_servers[id.0 as usize].address = address,
            }
            tokio::spawn(async move {
                loop {
                    tokio::spawn(log.clone().serve_connection(listener.accept().await));
                }
            });
        }
        let client = Client::new(&config).unwrap().with_timeout(TIMEOUT);
        (log, try_join_all((0..WRITER_COUNT).map(|_| client.open_writer())).await.unwrap())
    }

    async fn serve_connection(self: Arc<Self>, incoming: IncomingConnection) {
        let is_leader = incoming.endpoint == Endpoint::LogReplica(ReplicaId(0));
        if is_leader
            && self.leader_handshake_count.fetch_add(1, Relaxed) > 0
            && self.is_holding_handshakes
        {
            return std::future::pending().await;
        }
        let Ok(Connection { mut reader, sender }) = incoming.finish_handshake().await else {
            return;
        };
        while let Ok(frame) = reader.read_frame().await {
            if frame.kind != FrameKind::Control {
                self.append_count.fetch_add(1, Relaxed);
                continue;
            }
            let method = frame.parse_json::<ControlCall>().unwrap().method;
            self.poll_count.fetch_add(usize::from(method == GetReplicaStatus::METHOD), Relaxed);
            let opened = OpenedWriter {
                ended_epochs: Vec::new(),
                writer: Default::default(),
                log_end: Position(0),
                epoch: Epoch(1),
            };
            let reply = (is_leader && method == OpenWriter::METHOD)
                .then_some(opened)
                .ok_or(ServiceError::NotLeader { leader: Some(ReplicaId(0)) });
            sender.send(|output| OpenWriter::encode_reply(output, frame.request_id, &reply));
        }
    }
}

#[tokio::test]
async fn polls_for_another_leader_do_not_grow_with_the_waiting_writers() {
    let (log, writers) = SilentLog::default().open_writers().await;
    for writer in &writers {
        drop(writer.submit(vec![1], None).await.unwrap());
    }
    wait_until(|| log.append_count.load(Relaxed) >= WRITER_COUNT).await;
    let (start_time, initial_count) = (Instant::now(), log.poll_count.load(Relaxed));
    wait_until(|| log.poll_count.load(Relaxed) >= initial_count + 40).await;
    // One watcher asks two replicas at most every 15 ms.
    let elapsed = start_time.elapsed();
    let poll_count = log.poll_count.load(Relaxed) - initial_count;
    assert!(poll_count <= 10 + elapsed.as_millis() as usize / 5, "{poll_count} in {elapsed:?}");
}

#[tokio::test]
async fn writers_take_turns_for_their_handshakes() {
    let log = SilentLog { is_holding_handshakes: true, ..Default::default() };
    let (log, _writers) = log.open_writers().await;
    let count_handshakes = || log.leader_handshake_count.load(Relaxed);
    wait_until(|| count_handshakes() > 64 && log.poll_count.load(Relaxed) >= 20).await;
    assert!(count_handshakes() < WRITER_COUNT, "{}", count_handshakes());
}
