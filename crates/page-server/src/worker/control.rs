//! Answers the control requests that concern the whole server.

use std::sync::Arc;

use futures_util::future::join_all;
use surgepage_disk::get_process_usage;
use surgepage_protocol::control::discovery::{AnnounceReplicaMoves, GetLogView, LogView};
use surgepage_protocol::control::log::GetStoredLineages;
use surgepage_protocol::control::node::{InjectFault, ProbeNode};
use surgepage_protocol::control::page_server::{
    FindIndexedPages, GetServerStatus, GetStoredShardMap, ServerStatus, StartStoreComparison,
};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_protocol::{ReplicaId, ServiceError};
use surgepage_transport::fault::inject_fault;
use surgepage_transport::{Connection, Endpoint, FrameSender, TransportError};

use super::WorkerHandle;
use super::lineage_file::read_stored_lineage;
use crate::layout::load_shard_map;
use crate::server::Server;

struct Responder {
    sender: FrameSender,
    request_id: u64,
    call: ControlCall,
}

impl Responder {
    async fn respond<Request: ControlRequest>(
        &self,
        handle_request: impl AsyncFnOnce(Request) -> Result<Request::Response, ServiceError>,
    ) {
        let result = match self.call.parse_params() {
            Ok(request) => handle_request(request).await,
            Err(error) => Err(error.into()),
        };
        self.sender.send(|output| Request::encode_reply(output, self.request_id, &result));
    }
}

pub(super) async fn answer_control_request(
    server: Arc<Server>,
    worker_index: u16,
    sender: FrameSender,
    request_id: u64,
    call: ControlCall,
) {
    let responder = Responder { sender, request_id, call };
    match responder.call.method.as_str() {
        GetServerStatus::METHOD => {
            responder.respond(async |GetServerStatus {}| Ok(server.get_status().await)).await
        }
        ProbeNode::METHOD => {
            let connect = |replica| server.connect_to_replica(replica);
            let probe = async |request| Ok(server.prober.probe_node(request, connect).await);
            responder.respond::<ProbeNode>(probe).await
        }
        GetStoredShardMap::METHOD => {
            let map = load_shard_map(&server.directory);
            responder
                .respond(async |GetStoredShardMap {}| map.map_err(ServiceError::unavailable))
                .await
        }
        GetStoredLineages::METHOD => {
            let workers = server.workers.iter();
            let lineages = workers.map(|worker| read_stored_lineage(&server, worker.id.index));
            responder.respond(async |GetStoredLineages {}| Ok(lineages.collect())).await
        }
        FindIndexedPages::METHOD => {
            let worker = &server.workers[usize::from(worker_index)];
            responder.respond(|request| worker.find_indexed_pages(request)).await
        }
        StartStoreComparison::METHOD => {
            responder.respond(async |StartStoreComparison {}| Ok(())).await
        }
        GetLogView::METHOD => {
            let moved_replicas = server.client.list_moved_replicas();
            let view = LogView { moved_replicas, ..LogView::default() };
            responder.respond(async |GetLogView {}| Ok(view)).await
        }
        AnnounceReplicaMoves::METHOD => {
            let store_moves = async |AnnounceReplicaMoves { moved_replicas }| {
                server.client.store_moved_replicas(&moved_replicas).await.map_err(|error| {
                    ServiceError::unavailable(format!("cannot store the addresses: {error}"))
                })
            };
            responder.respond(store_moves).await
        }
        InjectFault::METHOD => {
            responder.respond(async |request| inject_fault(&server.config, request)).await
        }
        method => {
            let error = ServiceError::unknown_method(method);
            responder.sender.send(|output| encode_error(output, request_id, WHOLE_REQUEST, &error));
        }
    }
}

impl Server {
    async fn connect_to_replica(&self, replica: ReplicaId) -> Result<Connection, TransportError> {
        let address = self.client.watch_replica_address(replica).map(|new| new.borrow().clone());
        let address = address.ok_or_else(|| std::io::Error::other("it is not configured"))?;
        self.connector.connect(&address, Endpoint::LogReplica(replica)).await
    }

    pub async fn get_status(&self) -> ServerStatus {
        ServerStatus {
            id: self.own_config.id,
            memory_limit_bytes: self.own_config.memory_limit.as_u64(),
            process: get_process_usage(),
            workers: join_all(self.workers.iter().map(WorkerHandle::get_status)).await,
            problems: self.problems.list_problems(),
            warnings: self.warnings.borrow().clone(),
        }
    }
}
