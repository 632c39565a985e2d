//! Feeds a read node's WAL receiver from the log.

use std::sync::Arc;

use surgepage_format::Position;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;

use super::NodeContext;
use super::listener::accept_connection;
use crate::error::{ComputeError, Result, refuse};
use crate::log_reader::LogReader;
use crate::replication::sender::{Feedback, WalSender};
use crate::wal_directory::WalDirectory;
use crate::xlog_record::WalSummary;

/// The name that libpq derives from the port in [`build_connection_string`].
pub const SOCKET_NAME: &str = ".s.PGSQL.1";

const MAX_MESSAGE_BYTES: u64 = 16 << 20;

/// The `primary_conninfo` of a read node. The receiver runs in the data directory, whose path libpq
/// would split at a comma. The library hides the environment from libpq.
pub const CONNECTION_STRING: &str = "host=/proc/self/cwd port=1 user=surgepage";

/// Serves one WAL receiver at a time. `pg_wal` already has the WAL up to `local_end`, where
/// `has_minimal_level` tells whether `wal_level` is `minimal`.
pub async fn serve_wal_receiver(
    listener: UnixListener,
    context: Arc<NodeContext>,
    local_end: Position,
    has_minimal_level: bool,
    feedback: watch::Sender<Feedback>,
) -> Result<()> {
    loop {
        let socket = accept_connection(&listener).await;
        match serve_connection(socket, &context, local_end, has_minimal_level, &feedback).await {
            // PostgreSQL starts another receiver unless it is stopping.
            Ok(()) | Err(ComputeError::Io(_) | ComputeError::Protocol(_)) => {}
            Err(error) => return Err(error),
        }
    }
}

async fn serve_connection(
    socket: UnixStream,
    context: &NodeContext,
    local_end: Position,
    has_minimal_level: bool,
    feedback: &watch::Sender<Feedback>,
) -> Result<()> {
    let mut sender = WalSender::accept(socket, context.identity).await?;
    context.has_wal_receiver.send_replace(true);
    // A receiver starts at the beginning of a segment, which the log may not have.
    let mut directory = WalDirectory::open_for_reading(&context.data_directory, context.identity);
    while sender.get_position() < local_end {
        let length = local_end.bytes_since(sender.get_position()).min(MAX_MESSAGE_BYTES);
        let mut wal = vec![0; length as usize];
        directory.read_at(sender.get_position(), &mut wal)?;
        sender.send_wal(&wal).await?;
    }
    if has_minimal_level {
        wait_for_higher_level(context, local_end).await?;
    }
    let log = LogReader::new(Some(&context.client), &context.store, sender.get_position());
    sender.send_log(log.through_peers(), feedback).await
}

/// Returns once the log after `start` raises `wal_level`. Fails if a transaction commits before
/// that: its WAL lacks the locks and invalidations that open sessions need.
async fn wait_for_higher_level(context: &NodeContext, start: Position) -> Result<()> {
    let mut log = LogReader::new(Some(&context.client), &context.store, start);
    let mut summary = WalSummary::default();
    summary.has_minimal_level = true;
    while summary.has_minimal_level {
        summary.add_batch(log.get_position(), &log.read_wal().await?);
        if summary.has_commit_at_minimal_level {
            refuse!("the primary has run with wal_level = minimal: start the read node again");
        }
    }
    Ok(())
}
