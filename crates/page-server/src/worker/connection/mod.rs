//! The task of one client's connection, from its handshake to its close.

mod absence;
mod calls;
mod requests;
mod sink;

use std::rc::Rc;
use std::time::Instant;

use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_transport::{Connection, IncomingConnection, TransportError};
use tokio::task::spawn_local;

use self::requests::RequestReader;
use self::sink::{SinkSignals, SocketSink, resume_after_drain};
use super::cell::WorkerCell;

/// No valid request is larger.
const MAX_REQUEST_BYTES: usize = 16 << 10;

pub(super) async fn serve_connection(cell: Rc<WorkerCell>, incoming: Box<IncomingConnection>) {
    let connection = match Box::pin(open_connection(&cell, incoming)).await {
        Ok(connection) => connection,
        Err(error) => return tracing::debug!(%error, "a handshake failed"),
    };
    let (sender, signals) = (connection.sender.clone(), Rc::new(SinkSignals::default()));
    let sink = SocketSink::new(&cell, sender.clone(), signals.clone());
    let client = cell.borrow_for_input().handle_connect(Instant::now(), Box::new(sink));
    let drain_task = spawn_local(resume_after_drain(cell.clone(), client, sender, signals.clone()));
    let mut reader = RequestReader::new(cell, client, connection);
    let Err(error) = reader.read_requests(&signals).await;
    drain_task.abort();
    reader.cell.borrow_for_input().handle_disconnect(client);
    if let TransportError::Decode(error) = error {
        tracing::debug!(%error, "closing a connection after an invalid frame");
        let sender = &reader.connection.sender;
        sender.send(|output| encode_error(output, 0, WHOLE_REQUEST, &error.into()));
    }
    let _permit = reader.cell.closing_permits.acquire().await;
    tokio::task::yield_now().await;
}

async fn open_connection(
    cell: &WorkerCell,
    incoming: Box<IncomingConnection>,
) -> Result<Connection, TransportError> {
    let mut connection = incoming.finish_handshake().await?;
    connection.reader.set_max_body_bytes(MAX_REQUEST_BYTES);
    connection.limit_backlog(cell.backlog_limit.clone())?;
    Ok(connection)
}
