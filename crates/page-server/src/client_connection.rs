//! The start and the end of a client's connection, to a worker or to the archive reader.

use std::sync::Arc;

use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_transport::{
    BacklogLimit, Connection, FrameSender, IncomingConnection, TransportError,
};

/// No valid request is larger.
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// Finishes the handshake. The connection's buffers count towards `backlog_limit`.
pub(crate) async fn open_connection(
    incoming: Box<IncomingConnection>,
    backlog_limit: &Arc<BacklogLimit>,
) -> Result<Connection, TransportError> {
    let mut connection = incoming.finish_handshake().await?;
    connection.reader.set_max_body_bytes(MAX_REQUEST_BYTES);
    connection.limit_backlog(backlog_limit.clone())?;
    Ok(connection)
}

/// Sends an error frame if an invalid frame has caused the `error` that ends the connection.
pub(crate) fn report_invalid_frame(sender: &FrameSender, error: TransportError) {
    if let TransportError::Decode(error) = error {
        tracing::debug!(%error, "closing a connection after an invalid frame");
        sender.send(|output| encode_error(output, 0, WHOLE_REQUEST, &error.into()));
    }
}
