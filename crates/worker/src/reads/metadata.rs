//! Answers the queries that need no page data.

use bytes::BytesMut;
use surgepage_format::{FileId, Position};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::encode_control_reply;
use surgepage_protocol::control::page_server::PageList;
use surgepage_protocol::frame::WHOLE_REQUEST;
use surgepage_protocol::shard::ShardId;

use super::clients::ClientState;
use super::replies::convert_read_error;
use super::request::{MetadataQuery, Request};
use crate::host::UncheckedReply;
use crate::state::SharedState;

const STRIPES_PER_LIST: usize = 128;

/// Answers `request`, whose target is `query`.
pub(super) fn send_query_reply(
    client: &ClientState,
    state: &SharedState,
    request: &Request,
    query: MetadataQuery,
) {
    let Request { id: request_id, position, .. } = *request;
    let (mut frame, mut marker) = (BytesMut::new(), None);
    match query {
        MetadataQuery::FileSize { file, shard_map_version } => {
            let result = get_file_size(state, file, position, shard_map_version);
            encode_control_reply(&mut frame, request_id, &result);
            marker =
                result.ok().and(client.find_unchecked_marker(file, &state.config.record_format));
        }
        MetadataQuery::PageList { shard, cursor } => {
            let result = list_pages(state, shard, position, cursor);
            encode_control_reply(&mut frame, request_id, &result);
        }
    }
    let item_index = WHOLE_REQUEST;
    match marker {
        Some(marker) => client.sink.send_unless_marked(UncheckedReply {
            marker,
            position,
            request_id,
            item_index,
            frame,
        }),
        None => client.sink.queue_frames(&mut |output| output.extend_from_slice(&frame)),
    }
}

fn get_file_size(
    state: &SharedState,
    file: FileId,
    position: Position,
    shard_map_version: u64,
) -> Result<u64, ServiceError> {
    let (assignment, shards) = (&state.assignment, &state.assignment.shards);
    if shards.map.version != shard_map_version {
        return Err(ServiceError::WrongServer { shard_map_version: shards.map.version });
    }
    let is_complete = assignment.has_serving_shards && position >= assignment.complete_from;
    let unchecked_shards = shards.serving.iter().copied().take_while(|_| !is_complete);
    (state.store.get_file_size(file, position, unchecked_shards))
        .map_err(|error| convert_read_error(error, position, state.log.horizon))
}

pub(crate) fn list_pages(
    state: &SharedState,
    shard: ShardId,
    position: Position,
    cursor: u32,
) -> Result<PageList, ServiceError> {
    (state.store.check_readable(shard, position))
        .map_err(|error| convert_read_error(error, position, state.log.horizon))?;
    Ok(state.store.list_stripes(shard, cursor, STRIPES_PER_LIST))
}
