//! Reads some shards' blocks of a chunk.

use std::collections::BTreeMap;

use bytes::Buf;
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::RecordSink;
use surgepage_protocol::records::{Change, decode_entry};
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
        // The spill's truncation count before each of the chunk's truncations, and after the last.
        let mut spill_counts = vec![spill.get_truncation_count()];
        for entry in truncations {
            let Ok((position, Change::Truncation(truncation))) = decode_entry(&mut &entry[..])
            else {
                return Err(to_index_error("it has an invalid truncation"));
            };
            spill.push_truncation(position, truncation);
            spill_counts.push(spill.get_truncation_count());
        }
        let mut remaining_counts = BTreeMap::new();
        while let Some((shard, body)) = bodies.try_next().await? {
            decode_block(
                &body,
                shard,
                remaining_counts.entry(shard).or_insert(&spill_counts[..]),
                spill,
            )
            .ok_or_else(|| to_index_error("a block does not match it"))?;
            spill.check_writes()?;
        }
        Ok(())
    }
}

/// Adds the records of a block to `spill`. `spill_counts` starts at the shard's previous record.
fn decode_block(
    mut body: &[u8],
    shard: ShardId,
    spill_counts: &mut &[usize],
    spill: &mut RecordSpill,
) -> Option<()> {
    body.try_get_u32_le().ok().filter(|&stored_shard| stored_shard == shard.0)?;
    while !body.is_empty() {
        let truncation_count: usize;
        (truncation_count, body) = postcard::take_from_bytes(body).ok()?;
        *spill_counts = spill_counts.get(truncation_count..)?;
        let (position, Change::Record(page_id, payload)) = decode_entry(&mut body).ok()? else {
            return None;
        };
        spill.insert_record(*spill_counts.first()?, (page_id, position), &[payload]);
    }
    Some(())
}
