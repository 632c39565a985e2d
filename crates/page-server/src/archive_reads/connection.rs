//! Admits the requests of one connection, and starts their reads.
//!
//! A request first waits for its position, and then starts one read after the other. So connections
//! take turns, and one with unsent replies starts nothing. A request that cannot start in time is
//! refused, which drops the work for callers that have left. A started read outlives its caller,
//! and leaves its page for the retry.

use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use surgepage_format::PageId;
use surgepage_protocol::control::page_server::GetFileSize;
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_error, encode_frame};
use surgepage_protocol::message::GetPages;
use surgepage_protocol::{ServiceError, WorkerId};
use surgepage_transport::{FrameReader, FrameSender, IncomingConnection, TransportError};
use tokio::sync::{Mutex, MutexGuard, OwnedSemaphorePermit, Semaphore};
use tokio::task::{spawn_local, yield_now};
use tokio::time::timeout;

use super::Service;
use super::session::{ReadTarget, Session};
use crate::client_connection::{open_connection, report_invalid_frame};

/// The memory of a queued request's task, without its page ids.
const REQUEST_BYTES: usize = 4 << 10;

/// A connection with more unsent bytes starts no read.
const MAX_UNSENT_BYTES: usize = 64 << 10;

/// After starting this many reads, a request lets them run, so that it sees their unsent replies.
const READS_PER_TURN: u16 = 8;

/// How long a request waits for its connection's earlier ones, and for each of its reads to start.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

/// A longer read counts as slow.
const SLOW_READ_TIME: Duration = Duration::from_secs(1);

/// A file size counts as this many pages, since it searches every part of the log.
const PAGES_PER_FILE_SIZE: u32 = 16;

struct ClientConnection {
    service: Rc<Service>,
    worker: WorkerId,
    sender: FrameSender,
    /// The connection's share of the budget's permits of that name.
    request_permits: Arc<Semaphore>,
    /// The request that holds it starts its reads.
    start_lock: Mutex<()>,
}

/// Serves `incoming`, which asks for the shards of `worker`.
pub(super) async fn serve_connection(
    service: Rc<Service>,
    worker: WorkerId,
    incoming: Box<IncomingConnection>,
) {
    let mut connection = match open_connection(incoming, &service.budget.backlog_limit).await {
        Ok(connection) => connection,
        Err(error) => return tracing::debug!(%error, "a handshake failed"),
    };
    let client = Rc::new(ClientConnection {
        request_permits: Semaphore::new(service.budget.max_connection_request_bytes).into(),
        service,
        worker,
        sender: connection.sender,
        start_lock: Mutex::default(),
    });
    let Err(error) = client.read_requests(&mut connection.reader).await;
    report_invalid_frame(&client.sender, error);
}

fn create_queue_error() -> ServiceError {
    ServiceError::overloaded(format_args!(
        "the read has waited for {MAX_QUEUE_DELAY:?} behind other reads of the archive"
    ))
}

impl ClientConnection {
    async fn read_requests(
        self: &Rc<Self>,
        reader: &mut FrameReader,
    ) -> Result<Infallible, TransportError> {
        loop {
            if self.sender.get_queued_bytes() > MAX_UNSENT_BYTES {
                reader.pause_until(self.sender.wait_until_below(MAX_UNSENT_BYTES)).await?;
            }
            let frame = reader.read_frame().await?;
            if let Err(error) = self.admit_request(&frame) {
                self.send_error(frame.request_id, WHOLE_REQUEST, &error);
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// The task of a request keeps no part of `frame`, which shares the receive buffer.
    fn admit_request(self: &Rc<Self>, frame: &Frame) -> Result<(), ServiceError> {
        let (client, request_id) = (self.clone(), frame.request_id);
        if frame.kind == FrameKind::GetPages {
            let GetPages { position, epoch, wait_timeout, page_ids } =
                GetPages::decode(&frame.body)?;
            let page_ids = Vec::from_iter(page_ids.iter().map(PageId::from_bytes));
            let target = ReadTarget { position, history_key: epoch, wait_timeout };
            return self.spawn_request(request_id, size_of_val(&page_ids[..]), async move {
                client.start_page_reads(request_id, target, page_ids).await
            });
        }
        let call: ControlCall = frame.parse_json()?;
        if call.method != GetFileSize::METHOD {
            return Err(ServiceError::unknown_method(&call.method));
        }
        let request = call.parse_params()?;
        self.spawn_request(request_id, 0, async move {
            client.start_size_read(request_id, request).await
        })
    }

    fn spawn_request(
        self: &Rc<Self>,
        request_id: u64,
        page_id_bytes: usize,
        start_reads: impl Future<Output = Result<(), ServiceError>> + 'static,
    ) -> Result<(), ServiceError> {
        let acquire_permits = |semaphore: &Arc<Semaphore>| {
            let byte_count = (REQUEST_BYTES + page_id_bytes) as u32;
            (semaphore.clone().try_acquire_many_owned(byte_count))
                .map_err(|_| ServiceError::overloaded("the queue of reads of the archive is full"))
        };
        let permits = [
            acquire_permits(&self.request_permits)?,
            acquire_permits(&self.service.budget.request_permits)?,
        ];
        let (client, start_reads) = (self.clone(), Box::pin(start_reads));
        spawn_local(async move {
            if let Err(error) = start_reads.await {
                client.send_error(request_id, WHOLE_REQUEST, &error);
            }
            drop(permits);
        });
        Ok(())
    }

    async fn start_page_reads(
        self: Rc<Self>,
        request_id: u64,
        target: ReadTarget,
        page_ids: Vec<PageId>,
    ) -> Result<(), ServiceError> {
        let session = self
            .service
            .wait_for_position(target, &self.service.list_page_shards(&page_ids))
            .await?;
        let _guard = self.wait_for_turn().await?;
        for (item_index, &page_id) in (0..).zip(&page_ids) {
            let permit = match self.acquire_page_permits(1).await {
                Ok(permit) => permit,
                Err(error) if item_index == 0 => return Err(error),
                Err(error) => {
                    let indexes = item_index..page_ids.len() as u16;
                    indexes.for_each(|index| self.send_error(request_id, index, &error));
                    break;
                }
            };
            let (client, session) = (self.clone(), session.clone());
            spawn_local(client.send_page(
                (request_id, item_index),
                session,
                target,
                page_id,
                permit,
            ));
            if (item_index + 1) % READS_PER_TURN == 0 {
                yield_now().await;
            }
        }
        Ok(())
    }

    async fn send_page(
        self: Rc<Self>,
        (request_id, item_index): (u64, u16),
        session: Rc<Session>,
        target: ReadTarget,
        page_id: PageId,
        permit: OwnedSemaphorePermit,
    ) {
        match self.run_read(&permit, self.service.read_image(session, target, page_id)).await {
            Ok(image) => self.sender.send(|output| {
                encode_frame(output, FrameKind::Page, request_id, item_index, |body| {
                    image.iter().for_each(|page| body.put_slice(&page[..]))
                })
            }),
            Err(error) => self.send_error(request_id, item_index, &error),
        }
    }

    async fn start_size_read(
        self: Rc<Self>,
        request_id: u64,
        GetFileSize { file, position, epoch, shard_map_version }: GetFileSize,
    ) -> Result<(), ServiceError> {
        let shards = self.service.list_worker_shards(self.worker, shard_map_version)?;
        let target = ReadTarget { position, history_key: epoch, wait_timeout: Duration::MAX };
        let session = self.service.wait_for_position(target, &shards).await?;
        let guard = self.wait_for_turn().await?;
        let permit = self.acquire_page_permits(PAGES_PER_FILE_SIZE).await?;
        drop(guard);
        let read = self.service.read_file_size(session, target, file, &shards);
        let result = self.run_read(&permit, read).await;
        self.sender.send(|output| GetFileSize::encode_reply(output, request_id, &result));
        Ok(())
    }

    async fn wait_for_turn(&self) -> Result<MutexGuard<'_, ()>, ServiceError> {
        timeout(MAX_QUEUE_DELAY, self.start_lock.lock()).await.map_err(|_| create_queue_error())
    }

    async fn acquire_page_permits(&self, count: u32) -> Result<OwnedSemaphorePermit, ServiceError> {
        let acquire_permits = async {
            self.sender.wait_until_below(MAX_UNSENT_BYTES).await;
            self.service.budget.page_permits.clone().acquire_many_owned(count).await.ok()
        };
        let permit = timeout(MAX_QUEUE_DELAY, acquire_permits).await.ok().flatten();
        permit.filter(|_| !self.sender.has_failed()).ok_or_else(create_queue_error)
    }

    /// Runs `read`, unless it becomes slow while slow reads hold their whole share.
    fn run_read<T>(
        &self,
        permit: &OwnedSemaphorePermit,
        read: impl Future<Output = Result<T, ServiceError>>,
    ) -> impl Future<Output = Result<T, ServiceError>> {
        let (mut read, permit_count) = (Box::pin(read), permit.num_permits() as u32);
        async move {
            if let Ok(result) = timeout(SLOW_READ_TIME, &mut read).await {
                return result;
            }
            let permits = self.service.budget.slow_page_permits.try_acquire_many(permit_count);
            let _permits = permits.map_err(|_| {
                ServiceError::overloaded(format_args!(
                    "too many reads of the archive have run for over {SLOW_READ_TIME:?}"
                ))
            })?;
            read.await
        }
    }

    fn send_error(&self, request_id: u64, item_index: u16, error: &ServiceError) {
        self.sender.send(|output| encode_error(output, request_id, item_index, error));
    }
}
