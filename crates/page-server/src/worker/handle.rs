//! The messages with which other threads reach a worker.

use std::collections::BTreeSet;

use surgepage_archive::StoredPage;
use surgepage_format::{PageId, Position};
use surgepage_protocol::control::page_server::{FindIndexedPages, PageList, WorkerStatus};
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_protocol::{Epoch, ReplicaId, ServiceError, WorkerId};
use surgepage_transport::IncomingConnection;
use surgepage_worker::{
    AssignedShards, CallError, CallId, CallReply, SnapshotPace, SnapshotPages, SourceClass,
};
use tokio::sync::{mpsc, oneshot};

const MAILBOX_CAPACITY: usize = 64;

pub(super) enum Message {
    Connection(Box<IncomingConnection>),
    CallResult(CallId, Result<CallReply, CallError>),
    SetReplicaClass(ReplicaId, SourceClass),
    SetShards(AssignedShards, oneshot::Sender<()>),
    GetStatus(oneshot::Sender<WorkerStatus>),
    GetReceivedPosition(oneshot::Sender<Position>),
    GetLogEpoch(oneshot::Sender<Epoch>),
    ReserveRepairEnd(BTreeSet<PageId>, oneshot::Sender<Position>),
    GetSnapshotPace(oneshot::Sender<SnapshotPace>),
    ListPages(ShardId, u32, oneshot::Sender<Result<(Position, PageList), ServiceError>>),
    ReadSnapshotPages(
        Vec<PageId>,
        Vec<StoredPage>,
        oneshot::Sender<Result<SnapshotPages, ServiceError>>,
    ),
    FindIndexedPages(FindIndexedPages, oneshot::Sender<Result<Vec<bool>, ServiceError>>),
    ListReadyShards(oneshot::Sender<ShardSet>),
    CommitStore(oneshot::Sender<()>),
    ShutDown(oneshot::Sender<()>),
}

/// The receiving end of a [`WorkerHandle`].
pub(crate) struct Mailbox {
    pub(super) id: WorkerId,
    pub(super) messages: mpsc::Receiver<Message>,
}

/// Calls the methods of a [`surgepage_worker::Worker`] on its thread. If the worker has failed,
/// queries never return: the main thread is then about to end the process.
#[derive(Clone)]
pub(crate) struct WorkerHandle {
    pub id: WorkerId,
    messages: mpsc::Sender<Message>,
}

impl WorkerHandle {
    pub fn new(id: WorkerId) -> (Self, Mailbox) {
        let (sender, receiver) = mpsc::channel(MAILBOX_CAPACITY);
        (Self { id, messages: sender }, Mailbox { id, messages: receiver })
    }

    pub async fn send_connection(&self, incoming: IncomingConnection) {
        self.send_message(Message::Connection(Box::new(incoming))).await
    }

    pub async fn send_call_result(&self, id: CallId, result: Result<CallReply, impl ToString>) {
        let result = result.map_err(|error| CallError(error.to_string()));
        self.send_message(Message::CallResult(id, result)).await
    }

    pub async fn set_replica_class(&self, replica: ReplicaId, class: SourceClass) {
        self.send_message(Message::SetReplicaClass(replica, class)).await
    }

    pub async fn set_shards(&self, shards: AssignedShards) {
        self.send_query(|reply| Message::SetShards(shards, reply)).await
    }

    pub async fn get_status(&self) -> WorkerStatus {
        self.send_query(Message::GetStatus).await
    }

    pub async fn get_received_position(&self) -> Position {
        self.send_query(Message::GetReceivedPosition).await
    }

    pub async fn get_log_epoch(&self) -> Epoch {
        self.send_query(Message::GetLogEpoch).await
    }

    pub async fn reserve_repair_end(&self, page_ids: BTreeSet<PageId>) -> Position {
        self.send_query(|reply| Message::ReserveRepairEnd(page_ids, reply)).await
    }

    pub async fn get_snapshot_pace(&self) -> SnapshotPace {
        self.send_query(Message::GetSnapshotPace).await
    }

    pub async fn list_pages(
        &self,
        shard: ShardId,
        cursor: u32,
    ) -> Result<(Position, PageList), ServiceError> {
        self.send_query(|reply| Message::ListPages(shard, cursor, reply)).await
    }

    /// A worker takes only one such read at a time. It frees `previous_pages`, which it has allocated:
    /// a background thread could be preempted while it holds the lock of the worker's heap.
    pub async fn read_snapshot_pages(
        &self,
        page_ids: &[PageId],
        previous_pages: Vec<StoredPage>,
    ) -> Result<SnapshotPages, ServiceError> {
        self.send_query(|reply| {
            Message::ReadSnapshotPages(page_ids.to_vec(), previous_pages, reply)
        })
        .await
    }

    pub async fn find_indexed_pages(
        &self,
        request: FindIndexedPages,
    ) -> Result<Vec<bool>, ServiceError> {
        self.send_query(|reply| Message::FindIndexedPages(request, reply)).await
    }

    /// Returns the shards that the store has in full, whatever the shard map says.
    pub async fn list_ready_shards(&self) -> ShardSet {
        self.send_query(Message::ListReadyShards).await
    }

    /// Returns once every change so far is durable.
    pub async fn commit_store(&self) {
        self.send_query(Message::CommitStore).await
    }

    /// Returns once the worker refuses new reads, has answered the others, and has committed.
    pub async fn shut_down(&self) {
        self.send_query(Message::ShutDown).await
    }

    async fn send_message(&self, message: Message) {
        let _ = self.messages.send(message).await;
    }

    async fn send_query<T>(&self, build_message: impl FnOnce(oneshot::Sender<T>) -> Message) -> T {
        let (sender, reply) = oneshot::channel();
        self.send_message(build_message(sender)).await;
        match reply.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }
}
