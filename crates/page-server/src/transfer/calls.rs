//! Performs the calls with which one worker loads shards and repairs pages.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use surgepage_protocol::control::log::{GetReplicaStatus, ReplicaStatus};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::{ServiceError, WorkerId};
use surgepage_worker::{Call, CallId, CallReply};
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::timeout;

use super::TransferError;
use super::archive_access::{find_archive_range, find_restorable_range, open_archive};
use super::page_reconstruction::reconstruct_pages;
use super::peer::Peer;
use super::reconstruction::ReconstructionHandle;
use super::source_verification::{verify_archived_shards, verify_peer_shard};
use crate::server::Server;
use crate::worker::WorkerHandle;

/// After this long without a call, the connections to peers are closed.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);

#[allow(clippy::large_enum_variant, reason = "nearly every request is a call")]
pub(crate) enum TransferRequest {
    Call(CallId, Call),
    EndReconstruction,
}

struct CallRunner {
    server: Arc<Server>,
    idle_connections: RefCell<BTreeMap<WorkerId, Vec<Peer>>>,
}

pub(crate) async fn serve_transfer_calls(
    server: Arc<Server>,
    worker: WorkerHandle,
    mut requests: mpsc::UnboundedReceiver<TransferRequest>,
) {
    let runner =
        Rc::new(CallRunner { server: server.clone(), idle_connections: RefCell::default() });
    let mut reconstruction = None;
    loop {
        let Ok(request) = timeout(IDLE_TIMEOUT, requests.recv()).await else {
            runner.idle_connections.take();
            continue;
        };
        match request {
            None => return,
            Some(TransferRequest::Call(id, Call::StartReconstruction { shards, range })) => {
                reconstruction = Some(ReconstructionHandle::start(
                    server.clone(),
                    worker.clone(),
                    id,
                    shards,
                    range,
                ));
            }
            Some(TransferRequest::Call(id, Call::ReadHistories { shard, first_page, end })) => {
                reconstruction
                    .as_ref()
                    .expect("the worker has started one")
                    .read_histories(id, shard, first_page, end)
            }
            Some(TransferRequest::EndReconstruction) => reconstruction = None,
            Some(TransferRequest::Call(id, call)) => {
                let (runner, worker) = (runner.clone(), worker.clone());
                spawn_local(async move {
                    worker.send_call_result(id, runner.run_call(call, &worker).await).await
                });
            }
        }
    }
}

impl CallRunner {
    async fn run_call(
        &self,
        call: Call,
        worker: &WorkerHandle,
    ) -> Result<CallReply, TransferError> {
        let (server, client) = (&self.server, &self.server.client);
        Ok(match call {
            Call::GetLeaderStatus => {
                // Any replica answers the second request, but the first one finds the leader.
                let saved = client.get_saved_position().await?;
                let status = client.call_leader(&GetReplicaStatus {}).await?;
                CallReply::LeaderStatus(Box::new(ReplicaStatus { saved, ..status }))
            }
            Call::ListPages { peer, request } => CallReply::PageList(
                self.call_peer(peer, async |peer| peer.list_pages(&request).await).await?,
            ),
            Call::CopyIntervals { peer, ids, epoch } => CallReply::Intervals(
                self.call_peer(peer, async |peer| peer.copy_intervals(&ids, epoch).await).await?,
            ),
            Call::GetPeerLoad(peer) => {
                let status = client.call_worker(peer, &GetServerStatus {}).await?;
                let status = (status.workers.get(usize::from(peer.index)))
                    .ok_or_else(|| ServiceError::invalid(format!("the status has no {peer}")))?;
                CallReply::PeerLoad(status.into())
            }
            Call::FindArchiveRange => CallReply::ArchiveRange(
                find_archive_range(server, &open_archive(server).await?).await?,
            ),
            Call::FindRestorableRange => {
                CallReply::ArchiveRange(find_restorable_range(server).await?)
            }
            Call::VerifyPeerShard { peer, shard } => CallReply::Done(
                self.call_peer(peer, async |peer| verify_peer_shard(client, peer, shard).await)
                    .await?,
            ),
            Call::CheckArchiveRestorable(shards) => {
                CallReply::Done(verify_archived_shards(server, shards).await?)
            }
            Call::ReconstructPages { page_ids, range, epoch, may_extend } => {
                let worker = may_extend.then(|| worker.clone());
                CallReply::ReconstructedPages(
                    reconstruct_pages(server.clone(), worker, page_ids, range, epoch).await?,
                )
            }
            call => unreachable!("{call:?} is dispatched elsewhere"),
        })
    }

    /// Runs `send_request` on an idle or new connection to `id`. A failure closes the idle ones too.
    async fn call_peer<T>(
        &self,
        id: WorkerId,
        send_request: impl AsyncFnOnce(&mut Peer) -> Result<T, TransferError>,
    ) -> Result<T, TransferError> {
        let idle_peer = self.idle_connections.borrow_mut().get_mut(&id).and_then(Vec::pop);
        let map = self.server.cluster.shard_map.borrow().clone();
        let mut peer = match idle_peer {
            Some(peer) => peer,
            None => Peer::connect(&self.server.connector, &map, id).await?,
        };
        let result = send_request(&mut peer).await;
        let mut connections = self.idle_connections.borrow_mut();
        match result {
            Ok(_) => connections.entry(id).or_default().push(peer),
            Err(_) => drop(connections.remove(&id)),
        }
        result
    }
}
