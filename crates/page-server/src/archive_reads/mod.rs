//! Answers the reads that the stores cannot: those of old positions, and of shards that are still
//! loading. It has its own thread and connections, so it delays no other read.

mod log_tail;
mod session;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use futures_util::future::join_all;
use surgepage_client::Client;
use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::control::page_server::GetFileSize;
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{Frame, FrameKind, WHOLE_REQUEST, encode_error, encode_frame};
use surgepage_protocol::message::GetPages;
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardId, ShardMap, ShardSet};
use surgepage_protocol::{Epoch, ServiceError, WorkerId};
use surgepage_transport::{FrameSender, IncomingConnection, TransportError};
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use self::session::{ReadView, Session};
use crate::background_thread::spawn_background_thread;
use crate::server::Server;

/// No valid request is larger.
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// Each page that is being read has tens of requests in flight.
const MAX_STARTED_PAGES: usize = 32;

/// Past this many accepted pages, a request is refused.
const MAX_ACCEPTED_PAGES: usize = 4096;

/// A connection with more unsent bytes is not read.
const MAX_UNSENT_BYTES: usize = 1 << 20;

/// After this long without a read, the caches are freed.
const IDLE_TIMEOUT: Duration = Duration::from_mins(5);

/// Passes connections to the service, whose thread starts with the first one.
#[derive(Default)]
pub(crate) struct ArchiveReads(Option<mpsc::UnboundedSender<(WorkerId, IncomingConnection)>>);

impl ArchiveReads {
    /// Serves `incoming`, which asks for the shards of `worker`, in the background.
    pub fn serve(&mut self, server: &Arc<Server>, worker: WorkerId, incoming: IncomingConnection) {
        if self.0.as_ref().is_none_or(|sender| sender.is_closed()) {
            let ((sender, connections), server) = (mpsc::unbounded_channel(), server.clone());
            let run = async move || run_service(server, connections).await;
            if let Err(error) = spawn_background_thread("archive-reads", run) {
                return tracing::warn!(%error, "cannot start the thread that reads the archive");
            }
            self.0 = Some(sender);
        }
        if let Some(sender) = &self.0 {
            let _ = sender.send((worker, incoming));
        }
    }
}

struct Service {
    server: Arc<Server>,
    client: Client,
    session: Mutex<Option<Rc<Session>>>,
    last_read_time: RefCell<Instant>,
    memory_request_time: Cell<Option<Instant>>,
    started_pages: Semaphore,
    accepted_pages: Semaphore,
}

async fn run_service(
    server: Arc<Server>,
    mut connections: mpsc::UnboundedReceiver<(WorkerId, IncomingConnection)>,
) {
    let service = Rc::new(Service {
        client: server.client.create_sibling(),
        server,
        session: Mutex::default(),
        last_read_time: Instant::now().into(),
        memory_request_time: Cell::default(),
        started_pages: Semaphore::new(MAX_STARTED_PAGES),
        accepted_pages: Semaphore::new(MAX_ACCEPTED_PAGES),
    });
    spawn_local(service.clone().close_idle_sessions());
    while let Some((worker, incoming)) = connections.recv().await {
        let service = service.clone();
        spawn_local(async move {
            let Err(error) = service.read_requests(worker, incoming).await;
            tracing::debug!(%error, "a connection for reads from the archive has ended");
        });
    }
}

impl Service {
    async fn close_idle_sessions(self: Rc<Self>) {
        loop {
            sleep(IDLE_TIMEOUT / 10).await;
            if self.last_read_time.borrow().elapsed() >= IDLE_TIMEOUT {
                self.session.lock().await.take();
            }
        }
    }

    async fn read_requests(
        self: Rc<Self>,
        worker: WorkerId,
        incoming: IncomingConnection,
    ) -> Result<Infallible, TransportError> {
        let mut connection = incoming.finish_handshake().await?;
        connection.reader.set_max_body_bytes(MAX_REQUEST_BYTES);
        loop {
            connection.sender.wait_until_below(MAX_UNSENT_BYTES).await;
            let frame = connection.reader.read_frame().await?;
            let (service, sender) = (self.clone(), connection.sender.clone());
            self.last_read_time.replace(Instant::now());
            // The task outlives its connection, so a slow read leaves its page for the retry.
            spawn_local(async move {
                if let Err(error) = service.answer_request(worker, &frame, &sender).await {
                    sender.send(|output| {
                        encode_error(output, frame.request_id, WHOLE_REQUEST, &error)
                    });
                }
            });
        }
    }

    async fn answer_request(
        &self,
        worker: WorkerId,
        frame: &Frame,
        sender: &FrameSender,
    ) -> Result<(), ServiceError> {
        if frame.kind == FrameKind::GetPages {
            return self.send_pages(GetPages::decode(&frame.body)?, frame.request_id, sender).await;
        }
        let call: ControlCall = frame.parse_json()?;
        if call.method != GetFileSize::METHOD {
            return Err(ServiceError::unknown_method(&call.method));
        }
        let result = self.read_file_size(worker, call.parse_params()?).await;
        sender.send(|output| GetFileSize::encode_reply(output, frame.request_id, &result));
        Ok(())
    }

    fn accept_pages(&self, page_count: usize) -> Result<impl Drop, ServiceError> {
        self.accepted_pages.try_acquire_many(page_count as u32).map_err(|_| {
            ServiceError::overloaded(format_args!(
                "{MAX_ACCEPTED_PAGES} pages wait for the archive"
            ))
        })
    }

    async fn send_pages(
        &self,
        GetPages { position, epoch, wait_timeout, page_ids }: GetPages<'_>,
        request_id: u64,
        sender: &FrameSender,
    ) -> Result<(), ServiceError> {
        let _permit = self.accept_pages(page_ids.len())?;
        let page_ids = Vec::from_iter(page_ids.iter().map(PageId::from_bytes));
        let shard_count = self.server.config.shard_count;
        let shards = page_ids.iter().map(|page_id| ShardId::for_page(*page_id, shard_count));
        let view =
            self.open_view(position, epoch, wait_timeout, &ShardSet(shards.collect())).await?;
        let send_page = async |(item_index, page_id)| {
            let mut result = self.read_page(&view, page_id).await;
            if result.as_ref().is_ok_and(|content| !matches!(content, PageContent::Image(_))) {
                result = self.check_absence_marker(page_id.file, position, epoch).await.and(result);
            }
            sender.send(|output| match result {
                Ok(content) => {
                    encode_frame(output, FrameKind::Page, request_id, item_index, |body| {
                        if let PageContent::Image(mut page) = content {
                            self.server.format.finish_page(page_id, &mut page);
                            body.put_slice(&page[..]);
                        }
                    })
                }
                Err(error) => encode_error(output, request_id, item_index, &error),
            });
        };
        join_all((0..).zip(page_ids).map(send_page)).await;
        Ok(())
    }

    async fn read_page(
        &self,
        view: &ReadView,
        page_id: PageId,
    ) -> Result<PageContent, ServiceError> {
        let _permit = self.started_pages.acquire().await;
        match view.session.reader.read_page(page_id, view.position, &view.tail).await {
            Ok(PageContent::RedoFailed | PageContent::Damaged) => {
                Err(ServiceError::corrupt(format!("page {page_id}: a record has failed in redo")))
            }
            Ok(content) => Ok(content),
            Err(error) => Err(view.session.convert_error(error, view.position).await),
        }
    }

    /// Fails if `file` has pages that never reached the log.
    async fn check_absence_marker(
        &self,
        file: FileId,
        position: Position,
        epoch: Epoch,
    ) -> Result<(), ServiceError> {
        let config = &self.server.config;
        let Some(marker) = file.find_absence_marker(&config.record_format) else { return Ok(()) };
        let shards = ShardSet([ShardId::for_page(marker, config.shard_count)].into());
        let view = self.open_view(position, epoch, Duration::MAX, &shards).await?;
        match self.read_page(&view, marker).await? {
            PageContent::Image(_) => Err(ServiceError::corrupt(file.describe_absence())),
            _ => Ok(()),
        }
    }

    async fn read_file_size(
        &self,
        worker: WorkerId,
        GetFileSize { file, position, epoch, shard_map_version }: GetFileSize,
    ) -> Result<u64, ServiceError> {
        let _permit = self.accept_pages(1)?;
        let map = self.server.cluster.shard_map.borrow().clone();
        if map.version != shard_map_version {
            return Err(ServiceError::WrongServer { shard_map_version: map.version });
        }
        self.check_absence_marker(file, position, epoch).await?;
        let shards = list_shards(&map, |copy| copy == worker);
        let ReadView { session, tail, .. } =
            self.open_view(position, epoch, Duration::MAX, &shards).await?;
        let _permit = self.started_pages.acquire().await;
        match session.reader.read_file_size(file, position, &shards, &tail).await {
            Ok(block_count) => Ok(block_count),
            Err(error) => Err(session.convert_error(error, position).await),
        }
    }
}

/// Returns the shards that have a serving copy for which `predicate` holds.
fn list_shards(map: &ShardMap, predicate: impl Fn(WorkerId) -> bool) -> ShardSet {
    let shards = (0..).map(ShardId).zip(&map.shards);
    let shards = shards.filter(|(_, copies)| copies.serving.iter().copied().any(&predicate));
    ShardSet(shards.map(|(shard, _)| shard).collect())
}
