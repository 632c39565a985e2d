//! Answers the queries that need no page data.

use bytes::BytesMut;
use surgepage_format::{FileId, Position};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::encode_control_reply;
use surgepage_protocol::control::page_server::PageList;
use surgepage_protocol::shard::ShardId;

use super::replies::convert_read_error;
use super::request::{MetadataQuery, Request};
use crate::state::SharedState;

const STRIPES_PER_LIST: usize = 128;

/// Appends the reply to `request`, whose target is `query`, to `output`.
pub(super) fn encode_query_reply(
    output: &mut BytesMut,
    state: &SharedState,
    request: &Request,
    query: MetadataQuery,
) {
    match query {
        MetadataQuery::FileSize { file, shard_map_version } => {
            let result = get_file_size(state, file, request.position, shard_map_version);
            encode_control_reply(output, request.id, &result)
        }
        MetadataQuery::PageList { shard, cursor } => encode_control_reply(
            output,
            request.id,
            &list_pages(state, shard, request.position, cursor),
        ),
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
