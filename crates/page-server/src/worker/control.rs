//! Answers control requests.

use std::rc::Rc;
use std::time::Instant;

use futures_util::future::join_all;
use surgepage_disk::get_process_usage;
use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::discovery::{GetLogView, LogView};
use surgepage_protocol::control::log::SetReplicaAddress;
use surgepage_protocol::control::node::InjectFault;
use surgepage_protocol::control::page_server::{
    GetFileSize, GetServerStatus, GetStoredShardMap, ListPages, PageList, ServerStatus, WatchLoad,
};
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_transport::FrameSender;
use surgepage_transport::fault::inject_fault;

use super::{Worker, WorkerCell};
use crate::layout::SHARD_MAP_FILE;
use crate::reads::{ClientId, convert_read_error};
use crate::server::Server;

const STRIPES_PER_LIST: usize = 128;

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
    cell: Rc<WorkerCell>,
    client: ClientId,
    sender: FrameSender,
    request_id: u64,
    call: ControlCall,
) {
    let server = cell.read_state(|worker| worker.server.clone());
    let responder = Responder { sender, request_id, call };
    match responder.call.method.as_str() {
        GetServerStatus::METHOD => {
            responder.respond(async |GetServerStatus {}| Ok(server.get_status().await)).await
        }
        GetFileSize::METHOD => responder.respond(|request| get_file_size(&cell, request)).await,
        ListPages::METHOD => responder.respond(|request| list_pages(&cell, request)).await,
        GetStoredShardMap::METHOD => {
            let map = server.directory.read_metadata(SHARD_MAP_FILE);
            responder
                .respond(async |GetStoredShardMap {}| map.map_err(ServiceError::unavailable))
                .await
        }
        WatchLoad::METHOD => {
            let watch_load = |worker: &mut Worker| worker.reads.watch_load(client, request_id);
            responder.respond(async |WatchLoad {}| Ok(cell.update_state(watch_load))).await
        }
        GetLogView::METHOD => {
            let moved_replicas = server.client.list_moved_replicas();
            let view = LogView { moved_replicas, ..LogView::default() };
            responder.respond(async |GetLogView {}| Ok(view)).await
        }
        SetReplicaAddress::METHOD => {
            responder.respond(|request| server.client.set_replica_address(request)).await
        }
        InjectFault::METHOD => {
            responder.respond(async |request| inject_fault(&server.config, request)).await
        }
        method => {
            let error = ServiceError::invalid(format!("a page server has no method {method:?}"));
            responder.sender.send(|output| encode_error(output, request_id, WHOLE_REQUEST, &error));
        }
    }
}

impl Server {
    pub async fn get_status(&self) -> ServerStatus {
        ServerStatus {
            id: self.own_config.id,
            memory_limit_bytes: self.own_config.memory_limit.as_u64(),
            process: get_process_usage(),
            workers: join_all(self.workers.iter().map(|worker| worker.call(Worker::get_status)))
                .await,
            problems: self.problems.list_problems(),
        }
    }
}

/// Waits as a page read does. After a timeout, the store refuses the position.
async fn wait_for_position(cell: &WorkerCell, position: Position) -> Result<(), ServiceError> {
    cell.read_state(|worker| worker.check_readiness(Instant::now()))?;
    let wait_timeout = cell.read_state(|worker| worker.server.config.position_wait_timeout);
    let arrival = cell.wait_until(|worker| worker.store.get_positions().received >= position);
    let _ = tokio::time::timeout(wait_timeout, arrival).await;
    Ok(())
}

async fn get_file_size(cell: &WorkerCell, request: GetFileSize) -> Result<u64, ServiceError> {
    wait_for_position(cell, request.position).await?;
    cell.read_state(|worker| {
        worker.check_epoch(request.epoch, request.position)?;
        let (assignment, shards) = (&worker.assignment, &worker.assignment.shards);
        if shards.map_version != request.shard_map_version {
            return Err(ServiceError::WrongServer { shard_map_version: shards.map_version });
        }
        let is_complete =
            assignment.has_serving_shards && request.position >= assignment.complete_from;
        let unchecked_shards = shards.serving.iter().copied().take_while(|_| !is_complete);
        (worker.store.get_file_size(request.file, request.position, unchecked_shards)).map_err(
            |error| convert_read_error(error, request.position, worker.reads.get_horizon()),
        )
    })
}

async fn list_pages(cell: &WorkerCell, request: ListPages) -> Result<PageList, ServiceError> {
    wait_for_position(cell, request.position).await?;
    cell.read_state(|worker| {
        worker.check_epoch(request.epoch, request.position)?;
        (worker.store.check_readable(request.shard, request.position)).map_err(|error| {
            convert_read_error(error, request.position, worker.reads.get_horizon())
        })?;
        Ok(worker.store.list_stripes(request.shard, request.cursor, STRIPES_PER_LIST))
    })
}
