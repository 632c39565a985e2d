//! The task of one client's connection, from its handshake to its close.

mod absence;
mod calls;
mod requests;
mod sink;

use std::rc::Rc;
use std::time::Instant;

use surgepage_transport::IncomingConnection;
use tokio::task::spawn_local;

use self::requests::RequestReader;
use self::sink::{SinkSignals, SocketSink, resume_after_drain};
use super::cell::WorkerCell;
use crate::client_connection::{open_connection, report_invalid_frame};

pub(super) async fn serve_connection(cell: Rc<WorkerCell>, incoming: Box<IncomingConnection>) {
    let connection = match Box::pin(open_connection(incoming, &cell.backlog_limit)).await {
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
    report_invalid_frame(&reader.connection.sender, error);
    let _permit = reader.cell.closing_permits.acquire().await;
    tokio::task::yield_now().await;
}
