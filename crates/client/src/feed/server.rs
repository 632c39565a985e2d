//! Serves a member's children from its buffer.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use surgepage_protocol::ServiceError;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::control::{ControlCall, ControlRequest};
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_transport::{Connection, IncomingConnection, Listener, TransportError};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::buffer::{FrameBuffer, FrameCursor};
use super::describe_feed;

/// A member has two children, and more only while the tree changes.
const MAX_CONNECTION_COUNT: usize = 8;
const MAX_REQUEST_BYTES: usize = 4 << 10;
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// The limit on a child's request, and on the time for which it reads nothing.
const CHILD_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn serve_children(
    mut listener: Listener,
    feed: Arc<str>,
    buffer: watch::Receiver<FrameBuffer>,
) {
    let mut children = JoinSet::new();
    loop {
        let incoming = listener.accept().await;
        while children.try_join_next().is_some() {}
        if children.len() >= MAX_CONNECTION_COUNT {
            let reason = format!("the subscriber has {MAX_CONNECTION_COUNT} children");
            incoming.refuse_handshake(ServiceError::unavailable(reason));
        } else {
            children.spawn(serve_child(incoming, feed.clone(), buffer.clone()));
        }
    }
}

async fn serve_child(
    incoming: IncomingConnection,
    feed: Arc<str>,
    buffer: watch::Receiver<FrameBuffer>,
) -> Result<Infallible, TransportError> {
    let Connection { mut reader, sender } = incoming.finish_handshake().await?;
    reader.set_max_body_bytes(MAX_REQUEST_BYTES);
    let frame =
        timeout(CHILD_TIMEOUT, reader.read_frame()).await.map_err(std::io::Error::from)??;
    let send_frames = async {
        let call: ControlCall = frame.parse_json()?;
        let request: Subscribe = call.parse_params()?;
        if call.method != Subscribe::METHOD || *describe_feed(&request) != *feed {
            return Err(ServiceError::invalid(format!("the subscriber forwards only {feed}")));
        }
        let create_gap_error = || ServiceError::unavailable("the frames have left the buffer");
        let (mut cursor, mut lineage) =
            FrameCursor::open(&buffer, request.start).ok_or_else(create_gap_error)?;
        // The child compares each lineage with its own.
        sender.send(|output| Subscribe::encode_reply(output, 0, &Ok((*lineage).clone())));
        loop {
            let frame = cursor.read_frame().await.ok_or_else(create_gap_error)?;
            if !Arc::ptr_eq(&frame.lineage, &lineage) {
                lineage = frame.lineage.clone();
                sender.send(|output| Subscribe::encode_reply(output, 0, &Ok((*lineage).clone())));
            }
            sender.send_parts(frame.get_encoded_parts());
            if sender.get_queued_bytes() > MAX_QUEUED_BYTES {
                let wait = timeout(CHILD_TIMEOUT, sender.wait_until_below(MAX_QUEUED_BYTES / 2));
                wait.await.map_err(ServiceError::unavailable)?;
            }
        }
    };
    let Err::<Infallible, _>(error) = tokio::select! {
        result = send_frames => result,
        result = reader.read_frame() => {
            result?;
            Err(ServiceError::invalid("a subscriber takes one request on each connection"))
        }
    };
    sender.send(|output| encode_error(output, 0, WHOLE_REQUEST, &error));
    Err(error.into())
}
