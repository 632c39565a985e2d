//! Answers the library's requests other than page reads, on one connection for each process.

use std::io::IoSlice;
use std::pin::pin;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use surgepage_format::Position;
use surgepage_postgres_preload::message::{FAILURE, REQUEST_BYTES, Request, ServerPhase};
use surgepage_postgres_preload::retention::Page;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;

use super::image_demand::DemandExchange;
use super::listener::{ConnectionPermit, LibraryListener};
use super::primary_lease::PrimaryLease;
use super::saved_wal_end::SavedWalEnd;
use super::{NodeContext, durable_files, wal_history, watch_reader_xmin};
use crate::error::Result;

/// The library's last report.
#[derive(Clone, Copy, Default)]
pub struct Heartbeat {
    pub count: u64,
    pub replayed: Position,
    pub phase: ServerPhase,
    pub redo_start: Position,
    pub retained_start: Position,
    pub read_position: Position,
    pub is_read_only: bool,
}

/// A connection from one of PostgreSQL's processes.
pub struct LibraryConnection {
    socket: BufReader<UnixStream>,
    permit: ConnectionPermit,
    has_read_request: bool,
}

impl LibraryConnection {
    pub fn new(socket: UnixStream, permit: ConnectionPermit) -> Self {
        // A read that does not fill the buffer tells tokio that the socket is empty, which saves a
        // system call for each request.
        let socket = BufReader::with_capacity(2 * REQUEST_BYTES, socket);
        Self { socket, permit, has_read_request: false }
    }

    /// Returns `None` if the process has ended or has sent an invalid request, or if the connection
    /// must be closed.
    pub async fn read_request(&mut self) -> Option<Request> {
        if std::mem::replace(&mut self.has_read_request, true) && !self.permit.is_persistent() {
            return None;
        }
        receive_request(&mut self.socket).await
    }

    /// Handles `first_request` and all later ones, up to `max_count` at a time, and replies in order.
    /// A connection that may not stay open is closed instead.
    pub async fn serve_pipelined_requests(
        self,
        first_request: Request,
        max_count: usize,
        handle_request: impl AsyncFn(Request) -> u64,
    ) {
        if !self.permit.is_persistent() {
            return;
        }
        let (reader, mut writer) = tokio::io::split(self.socket);
        let later_requests = stream::unfold(reader, async |mut reader| {
            Some((receive_request(&mut reader).await?, reader))
        });
        let requests = stream::iter([first_request]).chain(later_requests);
        let mut values = pin!(requests.map(|request| handle_request(request)).buffered(max_count));
        while let Some(value) = values.next().await {
            if writer.write_u64_le(value).await.is_err() {
                break;
            }
        }
    }

    pub async fn send_reply(&mut self, value: u64, pages: &[&Page]) {
        let value = value.to_le_bytes();
        let mut buffers = vec![IoSlice::new(&value)];
        buffers.extend(pages.iter().map(|&page| IoSlice::new(page)));
        let mut remaining = &mut buffers[..];
        while !remaining.is_empty() {
            let Ok(length @ 1..) = self.socket.write_vectored(remaining).await else {
                // If the process still runs, it must not wait for the rest.
                return self.socket.shutdown().await.unwrap_or_default();
            };
            IoSlice::advance_slices(&mut remaining, length);
        }
    }
}

async fn receive_request(socket: &mut (impl AsyncRead + Unpin)) -> Option<Request> {
    let mut request = [0; REQUEST_BYTES];
    socket.read_exact(&mut request).await.ok()?;
    Request::decode(&request)
}

struct Service {
    context: Arc<NodeContext>,
    primary_lease: PrimaryLease,
    saved_wal_end: SavedWalEnd,
    image_demand: DemandExchange,
    reader_xmin: OnceCell<watch::Receiver<u64>>,
}

/// Serves `listener` until the restoration of an SLRU segment fails.
pub async fn serve_library(listener: UnixListener, context: Arc<NodeContext>) -> Result<()> {
    let (primary_lease, saved_wal_end, reader_xmin) = Default::default();
    let image_demand = DemandExchange::spawn(context.client.clone());
    let service =
        Arc::new(Service { context, primary_lease, saved_wal_end, image_demand, reader_xmin });
    let (listener, mut connections) = (LibraryListener::new(listener), JoinSet::new());
    loop {
        tokio::select! {
            (socket, permit) = listener.accept_connection() => {
                let connection = LibraryConnection::new(socket, permit);
                connections.spawn(service.clone().serve_connection(connection));
            }
            Some(result) = connections.join_next() => result.map_err(std::io::Error::from)??,
        }
    }
}

impl Service {
    async fn serve_connection(self: Arc<Self>, mut connection: LibraryConnection) -> Result<()> {
        while let Some(request) = connection.read_request().await {
            let value = match request {
                Request::Heartbeat {
                    replayed,
                    phase,
                    redo_start,
                    retained_start,
                    read_position,
                    is_read_only,
                } => {
                    let [replayed, redo_start, retained_start, read_position] =
                        [replayed, redo_start, retained_start, read_position].map(Position);
                    self.context.heartbeat.send_modify(|heartbeat| {
                        let count = heartbeat.count + 1;
                        *heartbeat = Heartbeat {
                            count,
                            replayed,
                            phase,
                            redo_start,
                            retained_start,
                            read_position,
                            is_read_only,
                        };
                    });
                    self.get_reader_xmin(phase).await
                }
                Request::FetchWalSegment { start } => {
                    wal_history::fetch_segment(&self.context, Position(start)).await
                }
                Request::FetchSlruSegments(path) => {
                    self.context.slru_history.restore_path(path).await.map(|()| 0)?
                }
                Request::SaveFiles { change } => {
                    durable_files::handle_request(&self.context, change).await
                }
                Request::ConfirmPrimary => self.primary_lease.handle_request(&self.context).await,
                Request::GetSavedWalEnd => self.saved_wal_end.handle_request(&self.context).await,
                Request::GetLogStart => self.context.store.log_start.0,
                Request::ReportImageDemand { has_demand } => {
                    self.image_demand.report_demand(has_demand);
                    0
                }
                // Until then the log serves read nodes of release 0.2.0, which state no demand.
                Request::GetImageDemand if !self.context.state_log.has_log_record() => 1,
                Request::GetImageDemand => {
                    self.image_demand.get_demand().map_or(FAILURE, u64::from)
                }
                Request::ReadPages { .. } | Request::ReadAhead { .. } => FAILURE,
            };
            connection.send_reply(value, &[]).await;
        }
        Ok(())
    }

    /// Returns the read nodes' oldest xmin if this node is the primary, and otherwise 0.
    async fn get_reader_xmin(&self, phase: ServerPhase) -> u64 {
        if phase < ServerPhase::TakingOver {
            return 0;
        }
        *self
            .reader_xmin
            .get_or_init(|| watch_reader_xmin(self.context.client.clone()))
            .await
            .borrow()
    }
}
