//! A second copy of the recent log, sorted by shard, so that a rebuild reads only its own records.
//!
//! The log is cut into chunks of a fixed length. A chunk has packs of blocks, and an index that is
//! written last. A block's body is its `u32` shard, then for each record a varint and an entry of
//! [`surgepage_protocol::records`]. Truncations concern every shard, so only the index holds them;
//! the varint counts those between the shard's previous record and this one.
//!
//! The copy is derived from the segments, which replace any chunk that is missing or damaged. Its
//! bytes depend only on the log, so two writers of one chunk need no lock.

mod read;
mod write;

use object_store::path::Path;
use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use crate::archive::parse_name_fields;
use crate::{Archive, ArchiveError, SegmentRange};

/// A chunk has this much log for each shard, which is the mean size of a ranged read.
const CHUNK_BYTES_PER_SHARD: u64 = 32 << 10;

/// The size at which a block takes no further record.
const BLOCK_BYTES: usize = 256 << 10;

/// The size at which a pack takes no further block.
const PACK_BYTES: u64 = 4 << 20;

/// An index is read into memory as a whole, so a chunk with more truncations is not written.
const MAX_TRUNCATION_COUNT: usize = 32 << 10;

/// Upper bounds on what an index has for one truncation, and for the blocks of a typical shard.
const INDEX_BYTES_PER_TRUNCATION: u64 = 49;
const INDEX_BYTES_PER_SHARD: u64 = 32;

const INDEX_DIRECTORY: &str = "shard-log/indexes";
const PACK_DIRECTORY: &str = "shard-log/packs";

/// Returns the length of a chunk. Chunk N holds the records after N times this length.
pub fn compute_chunk_bytes(shard_count: u32) -> u64 {
    u64::from(shard_count) * CHUNK_BYTES_PER_SHARD
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ChunkIndex {
    /// The chunk's start, or the start of the archived log if that is later.
    start: Position,
    /// The entry of each truncation, in log order.
    truncations: Vec<Vec<u8>>,
    /// For each block in pack order, its shard minus that of the previous block, and its length.
    blocks: Vec<(i32, u32)>,
}

fn build_index_path(chunk: u64) -> Path {
    format!("{INDEX_DIRECTORY}/{chunk:016x}").into()
}

fn build_pack_path(chunk: u64, start: Position, pack_index: u32) -> Path {
    format!("{PACK_DIRECTORY}/{chunk:016x}/{:016x}-{pack_index:08x}", start.0).into()
}

impl Archive {
    fn get_chunk_range(&self, chunk: u64) -> SegmentRange {
        let chunk_bytes = compute_chunk_bytes(self.identity.shard_count);
        let start = chunk.saturating_mul(chunk_bytes);
        SegmentRange { start: Position(start), end: Position(start.saturating_add(chunk_bytes)) }
    }

    /// Returns the chunks that have an index of bounded size, with their ranges, in log order.
    pub(crate) async fn list_chunks(&self) -> Result<Vec<(u64, SegmentRange)>, ArchiveError> {
        let objects = self.list_directory(&INDEX_DIRECTORY.into()).await?;
        let max_bytes = MAX_TRUNCATION_COUNT as u64 * INDEX_BYTES_PER_TRUNCATION
            + u64::from(self.identity.shard_count) * INDEX_BYTES_PER_SHARD;
        let objects = objects.iter().filter(|object| object.size <= max_bytes);
        let chunks = objects.filter_map(|object| parse_name_fields(&object.location));
        Ok(chunks.map(|[chunk]| (chunk, self.get_chunk_range(chunk))).collect())
    }

    /// Deletes the chunks that no rebuild of a position from `horizon` on reads.
    pub(crate) async fn delete_unneeded_chunks(
        &self,
        horizon: Position,
    ) -> Result<(), ArchiveError> {
        let directories = self.backend.list_subdirectories(&PACK_DIRECTORY.into()).await?;
        if directories.is_empty() {
            return Ok(());
        }
        let shards = self.list_shards();
        let snapshots = self.find_readable_snapshots(&shards, horizon).await?;
        let start = self.get_oldest_replay_start(&shards, &snapshots);
        let unneeded = directories.into_iter().filter_map(|directory| {
            let [chunk] = parse_name_fields(&directory)?;
            (self.get_chunk_range(chunk).end <= start).then(|| (build_index_path(chunk), directory))
        });
        let (index_paths, directories) = unneeded.unzip();
        self.delete_all(index_paths).await?;
        self.delete_directories(directories).await
    }
}
