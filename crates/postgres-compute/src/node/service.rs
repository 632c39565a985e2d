//! Answers the requests of the library in PostgreSQL's processes, one connection for each process.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use surgepage_client::{Client, ClientError, ServiceError};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_postgres::{Fork, RelationFile, SEGMENT_BLOCKS};
use surgepage_postgres_preload::message::{FAILURE, PageRange, REQUEST_BYTES, Request};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use super::{NodeContext, watch_reader_xmin};
use crate::error::{Result, refuse};

/// Page servers have usually received a position this long after it was saved.
const RECEIVE_DELAY: Duration = Duration::from_millis(100);

/// The library's last report.
#[derive(Clone, Copy, Default)]
pub struct Heartbeat {
    pub count: u64,
    pub replayed: Position,
}

struct Service {
    context: Arc<NodeContext>,
    client: Client,
    /// On a primary, the saved position of at least [`RECEIVE_DELAY`] ago. Otherwise 0.
    delayed_position: AtomicU64,
    reader_xmin: std::sync::OnceLock<watch::Receiver<u64>>,
}

/// Serves `listener` until a WAL flush fails.
pub async fn serve_library(
    listener: UnixListener,
    context: Arc<NodeContext>,
    client: Client,
) -> Result<()> {
    let (delayed_position, reader_xmin) = Default::default();
    let service = Arc::new(Service { context, client, delayed_position, reader_xmin });
    let mut connections = JoinSet::new();
    let mut timer = tokio::time::interval(RECEIVE_DELAY);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut previous_saved = Position(0);
    loop {
        tokio::select! {
            connection = listener.accept() => {
                connections.spawn(service.clone().serve_connection(connection?.0));
            }
            Some(result) = connections.join_next() => result.map_err(std::io::Error::from)??,
            _ = timer.tick() => {
                service.delayed_position.store(previous_saved.0, Relaxed);
                previous_saved = service.context.flusher.get_saved_position().unwrap_or_default();
            }
        }
    }
}

impl Service {
    async fn serve_connection(self: Arc<Self>, socket: UnixStream) -> Result<()> {
        // A read that does not fill the buffer tells tokio that the socket is empty, which saves a
        // system call for each request.
        let mut socket = BufReader::with_capacity(2 * REQUEST_BYTES, socket);
        let (mut request, mut reply) = ([0; REQUEST_BYTES], Vec::new());
        while socket.read_exact(&mut request).await.is_ok() {
            reply.resize(8, 0);
            let value = match Request::decode(&request) {
                Some(Request::ReadPages { range, position }) => {
                    let page_ids = list_page_ids(range)?;
                    let result = self.read_pages(&page_ids, Position(position), &mut reply).await;
                    result.map(|()| 0).unwrap_or_else(|error| {
                        tracing::error!(?range, %error, "cannot read pages");
                        FAILURE
                    })
                }
                Some(Request::FlushWal { recovery_end, written_end }) => {
                    self.context
                        .flusher
                        .flush_wal(Position(recovery_end), Position(written_end))
                        .await?
                        .0
                }
                Some(Request::Heartbeat { replayed }) => self.record_heartbeat(Position(replayed)),
                None => FAILURE,
            };
            reply[..8].copy_from_slice(&value.to_le_bytes());
            if socket.write_all(&reply).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    async fn read_pages(
        &self,
        page_ids: &[PageId],
        position: Position,
        reply: &mut Vec<u8>,
    ) -> Result<(), ClientError> {
        // A page that a primary has evicted is the same at every later position. The delayed one is
        // inside the history, and rarely makes a page server wait.
        let mut position = position.max(Position(self.delayed_position.load(Relaxed)));
        let pages = loop {
            match (
                self.client.get_pages(page_ids, position).await,
                self.context.flusher.get_saved_position(),
            ) {
                (Err(ClientError::Service(ServiceError::TooOld { .. })), Some(saved))
                    if saved > position =>
                {
                    position = saved
                }
                (result, _) => break result?,
            }
        };
        for page in pages {
            reply.extend_from_slice(page.as_deref().unwrap_or(&[0; PAGE_SIZE]));
        }
        Ok(())
    }

    /// Returns the read nodes' oldest xmin if this node is the primary, and otherwise 0.
    fn record_heartbeat(&self, replayed: Position) -> u64 {
        self.context.heartbeat.send_modify(|heartbeat| {
            *heartbeat = Heartbeat { count: heartbeat.count + 1, replayed }
        });
        if self.context.flusher.get_saved_position().is_none() {
            return 0;
        }
        *self.reader_xmin.get_or_init(|| watch_reader_xmin(self.context.client.clone())).borrow()
    }
}

fn list_page_ids(range: PageRange) -> Result<Vec<PageId>> {
    let Some(&fork) = Fork::ALL.get(range.fork as usize) else {
        refuse!("the library asked for pages of the unknown fork {}", range.fork);
    };
    let [tablespace, database, relation] = range.relation;
    let file = RelationFile { tablespace, database, relation, fork };
    let blocks = (range.first_block..=u32::MAX).take(range.page_count.min(SEGMENT_BLOCKS) as usize);
    Ok(blocks.map(|block| file.get_page_id(block)).collect())
}
