//! Carries the connection of a writer that reaches this follower, but not the leader.
//!
//! Frames pass unchanged, so an append keeps its session and its sequence number. This replica has
//! authorized each of them by the writer's credential.

use surgepage_log::Replica;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::leader_health::{AcceptForwarding, ForwardToLeader};
use surgepage_protocol::frame::{Frame, encode_frame};
use surgepage_transport::{Connection, FrameReader, FrameSender, TransportError};

use crate::LogHandle;
use crate::handle::connect_to_peer;

/// Frames are not read while this much waits to be passed on.
const MAX_UNSENT_BYTES: usize = 256 << 10;

/// Opens the connection to the leader for one writer.
pub(crate) async fn connect_to_leader(
    handle: &LogHandle,
    ForwardToLeader { leader }: ForwardToLeader,
) -> Result<Connection, ServiceError> {
    if leader == handle.get_id()
        || handle.inspect_replica(Replica::get_status).leader != Some(leader)
    {
        return Err(ServiceError::unavailable(format!("it does not follow log replica {leader}")));
    }
    let mut connection =
        connect_to_peer(handle, leader).await.map_err(ServiceError::unavailable)?;
    connection.call(&AcceptForwarding {}).await.map_err(ServiceError::unavailable)?;
    Ok(connection)
}

/// Passes frames both ways until either connection fails.
pub(crate) async fn forward_connection(
    writer: &mut Connection,
    mut leader: Connection,
) -> TransportError {
    tokio::select! {
        error = copy_frames(&mut writer.reader, &leader.sender) => error,
        error = copy_frames(&mut leader.reader, &writer.sender) => error,
    }
}

async fn copy_frames(reader: &mut FrameReader, sender: &FrameSender) -> TransportError {
    loop {
        match reader.read_frame().await {
            Ok(Frame { kind, request_id, item_index, body }) => sender.send(|output| {
                encode_frame(output, kind, request_id, item_index, |output| {
                    output.extend_from_slice(&body)
                })
            }),
            Err(error) => return error,
        }
        sender.wait_until_below(MAX_UNSENT_BYTES).await;
    }
}
