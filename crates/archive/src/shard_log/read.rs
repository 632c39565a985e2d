//! Reads some shards' blocks of a chunk.

use std::collections::BTreeMap;

use bytes::Buf;
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_protocol::shard::{ShardId, ShardSet};

use super::{BLOCK_BYTES, ChunkIndex, PACK_BYTES, build_index_path, build_pack_path};
use crate::backend::MAX_SMALL_REQUESTS_IN_FLIGHT;
use crate::record_spill::RecordSpill;
use crate::{Archive, ArchiveError, SegmentRange};

impl Archive {
    pub(crate) async fn read_chunk_index(&self, chunk: u64) -> Result<ChunkIndex, ArchiveError> {
        let path = build_index_path(chunk);
        let body = self.read_body(&path).await?;
        postcard::from_bytes(&body).map_err(|error| ArchiveError::corrupt(path, error))
    }

    /// Adds the records of `shards` in `range`, a part of `chunk`, to `spill`.
    pub(crate) async fn download_chunk(
        &self,
        chunk: u64,
        shards: &ShardSet,
        spill: &mut RecordSpill,
        range: SegmentRange,
    ) -> Result<(), ArchiveError> {
        let ChunkIndex { start, truncations, blocks } = self.read_chunk_index(chunk).await?;
        let to_index_error = |reason| ArchiveError::corrupt(build_index_path(chunk), reason);
        if start > range.start {
            return Err(to_index_error("it lacks the start of the chunk"));
        }
        spill.set_window(range);
        let (mut shard, mut pack_index, mut offset, mut locations) = (ShardId(0), 0, 0, Vec::new());
        for (shard_difference, length) in blocks {
            if offset >= PACK_BYTES {
                (pack_index, offset) = (pack_index + 1, 0);
            }
            shard.0 = shard.0.wrapping_add_signed(shard_difference);
            if shards.0.contains(&shard) {
                locations.push((shard, pack_index, offset..offset + u64::from(length)));
            }
            offset += u64::from(length);
        }
        let reads = stream::iter(locations).map(|(shard, pack_index, bytes)| async move {
            let path = build_pack_path(chunk, start, pack_index);
            let block = self.backend.get(&path, Some(bytes)).await?;
            self.get_envelope(&path).extract_body(block, &path).map(|body| (shard, body))
        });
        let read_count = spill.max_buffered_bytes / BLOCK_BYTES;
        let mut bodies = reads.buffered(read_count.clamp(1, MAX_SMALL_REQUESTS_IN_FLIGHT));
        let mut pending_truncations: BTreeMap<_, _> =
            shards.0.iter().map(|&shard| (shard, &truncations[..])).collect();
        while let Some((shard, body)) = bodies.try_next().await? {
            decode_block(&body, shard, pending_truncations.entry(shard).or_default(), spill)
                .ok_or_else(|| to_index_error("a block does not match it"))?;
            spill.flush_if_full()?;
        }
        for (shard, truncations) in pending_truncations {
            push_truncations(shard, truncations, spill)
                .ok_or_else(|| to_index_error("it has an invalid truncation"))?;
            spill.flush_if_full()?;
        }
        Ok(())
    }
}

/// Adds the records of a block to `spill`, and moves the `truncations` before each of them there.
fn decode_block(
    mut body: &[u8],
    shard: ShardId,
    truncations: &mut &[Vec<u8>],
    spill: &mut RecordSpill,
) -> Option<()> {
    body.try_get_u32_le().ok().filter(|&stored_shard| stored_shard == shard.0)?;
    while !body.is_empty() {
        let truncation_count: usize;
        (truncation_count, body) = postcard::take_from_bytes(body).ok()?;
        push_truncations(shard, truncations.split_off(..truncation_count)?, spill)?;
        spill.take_entry(shard, &mut body)?;
    }
    Some(())
}

fn push_truncations(shard: ShardId, entries: &[Vec<u8>], spill: &mut RecordSpill) -> Option<()> {
    entries.iter().try_for_each(|entry| spill.take_entry(shard, &mut &entry[..]))
}
