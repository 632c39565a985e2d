//! Lets a replica compare another replica's segment with its own log by the segment's header alone.

use std::collections::VecDeque;

use crc_fast::CrcAlgorithm::Crc32Iscsi;
use crc_fast::Digest;
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::{Position, combine_checksums, compute_checksum};

use crate::backend::MAX_SMALL_REQUESTS_IN_FLIGHT;
use crate::envelope::COMPRESSED_HEADER_BYTES;
use crate::{Archive, ArchiveError, SegmentRange, StoredSegment};

/// Bounds the memory at 12 MiB. The oldest boundaries are forgotten first.
const MAX_BOUNDARY_COUNT: usize = 1 << 19;

/// The CRC-32C and the length of consecutive batches, encoded as in a segment.
#[derive(Clone, Copy)]
pub struct BatchChecksum {
    checksum: u32,
    length: u64,
}

/// The running checksum of a log at each recent batch boundary.
pub struct LogChecksums {
    digest: Digest,
    end: Position,
    boundaries: VecDeque<(Position, BatchChecksum)>,
}

impl LogChecksums {
    /// Starts at the batch boundary `start`.
    pub fn new(start: Position) -> Self {
        let boundaries = [(start, BatchChecksum { checksum: 0, length: 0 })].into();
        Self { digest: Digest::new(Crc32Iscsi), end: start, boundaries }
    }

    /// Returns the end of the last batch.
    pub fn get_end(&self) -> Position {
        self.end
    }

    /// Appends the batch that starts at [`Self::get_end`].
    pub fn push_batch(&mut self, batch: &[u8]) {
        self.digest.update(&(batch.len() as u32).to_le_bytes());
        self.digest.update(batch);
        self.end = self.end + batch.len() as u64;
        if self.boundaries.len() == MAX_BOUNDARY_COUNT {
            self.boundaries.pop_front();
        }
        let (checksum, length) = (self.digest.finalize() as u32, self.digest.get_amount());
        self.boundaries.push_back((self.end, BatchChecksum { checksum, length }));
    }

    /// Forgets the boundaries before `position`.
    pub fn discard_before(&mut self, position: Position) {
        self.boundaries.drain(..self.boundaries.partition_point(|(end, _)| *end < position));
    }

    /// Returns the checksum of `range`, if both of its ends are known boundaries.
    pub fn find_checksum(&self, range: SegmentRange) -> Option<BatchChecksum> {
        let find_prefix = |position| {
            let index = self.boundaries.binary_search_by_key(&position, |(end, _)| *end);
            Some(self.boundaries[index.ok()?].1)
        };
        let (start, end) = (find_prefix(range.start)?, find_prefix(range.end)?);
        let length = end.length - start.length;
        // A CRC is linear, so combining a prefix a second time removes it.
        let checksum = combine_checksums(start.checksum, end.checksum, length as usize);
        Some(BatchChecksum { checksum, length })
    }
}

impl Archive {
    /// Returns those of `segments` whose size or header does not match the expected batches.
    pub async fn find_mismatched_segments(
        &self,
        segments: Vec<(StoredSegment, BatchChecksum)>,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        let checks = stream::iter(segments).map(async |(segment, batches)| {
            Ok((!self.has_checksum(segment, batches).await?).then_some(segment))
        });
        let results = checks.buffered(MAX_SMALL_REQUESTS_IN_FLIGHT);
        results.try_filter_map(async |segment| Ok(segment)).try_collect().await
    }

    async fn has_checksum(
        &self,
        segment: StoredSegment,
        batches: BatchChecksum,
    ) -> Result<bool, ArchiveError> {
        let path = segment.to_path();
        let envelope = self.get_envelope(&path);
        let prefix = [envelope.id.as_bytes(), &segment.range.start.0.to_le_bytes()[..]].concat();
        let prefix_checksum = compute_checksum(&prefix);
        let checksum =
            combine_checksums(prefix_checksum, batches.checksum, batches.length as usize);
        if segment.object_bytes < COMPRESSED_HEADER_BYTES as u64 {
            return Ok(false);
        }
        let prefix = self.backend.get(&path, Some(0..COMPRESSED_HEADER_BYTES as u64)).await?;
        let body_bytes = size_of::<Position>() as u64 + batches.length;
        Ok(envelope.matches_body(&path, (&prefix, segment.object_bytes), (checksum, body_bytes)))
    }
}
