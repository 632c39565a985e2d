//! Answers the library's page reads.
//!
//! Each thread has its own runtime and connections to the page servers, so a read changes no
//! thread inside the agent, and never delays a commit.

use std::os::unix::net;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use surgepage_client::{Client, ClientError, ReadOptions, ServiceError};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_postgres::{Fork, RelationFile, SEGMENT_BLOCKS};
use surgepage_postgres_preload::message::{
    FAILURE, MAX_PENDING_READ_AHEADS, PageRange, Request, UNAVAILABLE,
};
use surgepage_postgres_preload::polling::count_polling_threads;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::MissedTickBehavior;

use super::NodeContext;
use super::hint_bits::restore_hint_bits;
use super::listener::{ConnectionPermit, LibraryListener};
use super::polling::poll_after_activity;
use super::service::LibraryConnection;
use crate::error::{ComputeError, Result, refuse};
use crate::snapshot::run_blocking;

/// How long a page read waits for the cluster before its query fails, or the library repeats it.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// A backend that waits for a read-ahead this long requests its page itself.
const READ_AHEAD_TIMEOUT: Duration = Duration::from_secs(1);
/// Page servers have usually received a position this long after it was saved.
const RECEIVE_DELAY: Duration = Duration::from_millis(100);
/// One sequential scan can use this many threads.
const SCAN_THREAD_COUNT: usize = 3;
/// The kernel's default is less than a reply of 32 pages.
const SEND_BUFFER_BYTES: usize = 1 << 20;
const POLL_DURATION: Duration = Duration::from_micros(200);

type SocketSender = mpsc::Sender<(net::UnixStream, ConnectionPermit)>;

#[derive(Clone)]
struct SharedState {
    context: Arc<NodeContext>,
    /// On a primary, the saved position of at least [`RECEIVE_DELAY`] ago. Otherwise 0.
    delayed_position: Arc<AtomicU64>,
}

/// Distributes the connections of `listener` over the threads, until one of those fails.
pub async fn serve_pages(listener: UnixListener, context: Arc<NodeContext>) -> Result<()> {
    let state = SharedState { context, delayed_position: Arc::default() };
    let (listener, mut threads) = (LibraryListener::new(listener), JoinSet::new());
    let thread_count = match count_polling_threads() {
        0 => 1,
        count => count.max(SCAN_THREAD_COUNT),
    };
    let spawned = (0..thread_count).map(|_| spawn_thread(state.clone(), &mut threads));
    let (senders, ready): (Vec<_>, Vec<_>) = spawned.collect::<Result<_>>()?;
    // Each thread waits for a silent node, so they connect at once. `threads` reports a failure.
    futures_util::future::join_all(ready).await;
    let mut timer = tokio::time::interval(RECEIVE_DELAY);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut previous_saved, mut connection_count) = (Position(0), 0);
    loop {
        tokio::select! {
            (socket, permit) = listener.accept_connection() => {
                let socket = socket.into_std()?;
                socket2::SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_BYTES)?;
                // `threads` reports a thread that has ended.
                let _ = senders[connection_count % senders.len()].send((socket, permit)).await;
                connection_count += 1;
            }
            Some(result) = threads.join_next() => return result.map_err(std::io::Error::from)?,
            _ = timer.tick() => {
                state.delayed_position.store(previous_saved.0, Relaxed);
                previous_saved = state.context.flusher.get_saved_position().unwrap_or_default();
            }
        }
    }
}

/// Starts a thread that runs until the returned sender is dropped. The receiver completes once it has
/// its connections.
fn spawn_thread(
    state: SharedState,
    threads: &mut JoinSet<Result<()>>,
) -> Result<(SocketSender, oneshot::Receiver<()>)> {
    let ((sender, sockets), (result_sender, result)) = (mpsc::channel(64), oneshot::channel());
    let (ready_sender, ready) = oneshot::channel();
    let run_thread = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        LocalSet::new().block_on(&runtime, accept_sockets(state, sockets, ready_sender))
    };
    let builder = std::thread::Builder::new().name("page-reader".to_owned());
    builder.spawn(move || drop(result_sender.send(run_thread())))?;
    threads.spawn(async { result.await.map_err(std::io::Error::other)? });
    Ok((sender, ready))
}

async fn accept_sockets(
    state: SharedState,
    mut sockets: mpsc::Receiver<(net::UnixStream, ConnectionPermit)>,
    ready_sender: oneshot::Sender<()>,
) -> Result<()> {
    let client = state.context.client.create_sibling().with_timeout(READ_TIMEOUT);
    client.open_connections().await?;
    let _ = ready_sender.send(());
    let reader = Rc::new(PageReader { state, client, activity: Notify::new() });
    let poller = reader.clone();
    tokio::task::spawn_local(
        async move { poll_after_activity(&poller.activity, POLL_DURATION).await },
    );
    while let Some((socket, permit)) = sockets.recv().await {
        let connection = LibraryConnection::new(UnixStream::from_std(socket)?, permit);
        tokio::task::spawn_local(reader.clone().serve_connection(connection));
    }
    Ok(())
}

struct PageReader {
    state: SharedState,
    client: Client,
    activity: Notify,
}

impl PageReader {
    async fn serve_connection(self: Rc<Self>, mut connection: LibraryConnection) {
        while let Some(request) = connection.read_request().await {
            let Request::ReadPages { range, position } = request else {
                let read_ahead =
                    async |request| self.read_ahead(request).await.map_or(FAILURE, |()| 0);
                return connection
                    .serve_pipelined_requests(request, MAX_PENDING_READ_AHEADS, read_ahead)
                    .await;
            };
            self.activity.notify_one();
            match self.read_pages(range, Position(position), READ_TIMEOUT).await {
                Ok(mut pages) => connection.send_reply(0, &prepare_pages(range, &mut pages)).await,
                Err(error) => {
                    tracing::error!(?range, %error, "cannot read pages");
                    let is_retryable =
                        matches!(error, ComputeError::Client(error) if error.is_retryable());
                    connection
                        .send_reply(if is_retryable { UNAVAILABLE } else { FAILURE }, &[])
                        .await;
                }
            }
        }
    }

    async fn read_ahead(&self, request: Request) -> Result<()> {
        let (Request::ReadAhead { range, position, ticket }, Some(cache)) =
            (request, self.state.context.page_cache.clone())
        else {
            refuse!("the library sent the unexpected request {request:?}");
        };
        let pages = self.read_pages(range, Position(position), READ_AHEAD_TIMEOUT).await;
        run_blocking(move || {
            let result = pages.map(|mut pages| {
                cache.fill_pages(range.first_key, &prepare_pages(range, &mut pages), ticket)
            });
            cache.get_claims().release_claim(range.first_key);
            result
        })
        .await
    }

    async fn read_pages(
        &self,
        range: PageRange,
        position: Position,
        timeout: Duration,
    ) -> Result<Vec<Option<Bytes>>> {
        let options = ReadOptions { timeout: Some(timeout), ..ReadOptions::default() };
        let page_ids = list_page_ids(range)?;
        // A page that a primary has evicted is the same at every later position. The delayed one is
        // inside the history, and rarely makes a page server wait.
        let mut position = position.max(Position(self.state.delayed_position.load(Relaxed)));
        let is_primary = self.state.context.flusher.get_saved_position().is_some();
        let client = if is_primary { &self.client.without_old_positions() } else { &self.client };
        loop {
            match (
                client.get_pages_with_options(&page_ids, position, options).await,
                self.state.context.flusher.get_saved_position(),
            ) {
                (Err(ClientError::Service(ServiceError::TooOld { .. })), Some(saved))
                    if saved > position =>
                {
                    position = saved
                }
                (result, _) => return Ok(result?),
            }
        }
    }
}

/// Returns the `pages` of `range` as PostgreSQL gets them. An absent page is zeros.
fn prepare_pages(range: PageRange, pages: &mut [Option<Bytes>]) -> Vec<&[u8; PAGE_SIZE]> {
    for (block, page) in (range.first_key.block..=u32::MAX).zip(pages.iter_mut()) {
        if let Some(page) = page.as_mut().filter(|_| range.first_key.fork == Fork::Main as u32) {
            restore_hint_bits(page, block);
        }
    }
    let pages = pages.iter().map(|page| page.as_deref().unwrap_or(&[0; PAGE_SIZE]));
    pages.map(|bytes| bytes.as_array().expect("the client returns whole pages")).collect()
}

fn list_page_ids(range: PageRange) -> Result<Vec<PageId>> {
    let key = range.first_key;
    let Some(&fork) = Fork::ALL.get(key.fork as usize) else {
        refuse!("the library asked for pages of the unknown fork {}", key.fork);
    };
    let [tablespace, database, relation] = key.relation;
    let file = RelationFile { tablespace, database, relation, fork };
    let blocks = (key.block..=u32::MAX).take(range.page_count.min(SEGMENT_BLOCKS) as usize);
    Ok(blocks.map(|block| file.get_page_id(block)).collect())
}
