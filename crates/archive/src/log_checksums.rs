//! Lets a replica compare another replica's segment with its own log by the segment's header alone.

use std::collections::VecDeque;

use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::{Position, combine_checksums, compute_checksum};

use crate::backend::MAX_SMALL_REQUESTS_IN_FLIGHT;
use crate::envelope::{COMPRESSED_HEADER_BYTES, has_compressed_length};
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
    total: BatchChecksum,
    end: Position,
    boundaries: VecDeque<(Position, BatchChecksum)>,
}

impl LogChecksums {
    /// Starts at the batch boundary `start`.
    pub fn new(start: Position) -> Self {
        let total = BatchChecksum { checksum: 0, length: 0 };
        Self { total, end: start, boundaries: [(start, total)].into() }
    }

    /// Returns the end of the last batch.
    pub fn get_end(&self) -> Position {
        self.end
    }

    /// Appends the batch that starts at [`Self::get_end`], by its length and its CRC-32C.
    pub fn push_batch(&mut self, batch_bytes: usize, batch_checksum: u32) {
        let prefix = (batch_bytes as u32).to_le_bytes();
        for (checksum, length) in
            [(compute_checksum(&prefix), prefix.len()), (batch_checksum, batch_bytes)]
        {
            self.total.checksum = combine_checksums(self.total.checksum, checksum, length);
            self.total.length += length as u64;
        }
        self.end = self.end + batch_bytes as u64;
        if self.boundaries.len() == MAX_BOUNDARY_COUNT {
            self.boundaries.pop_front();
        }
        self.boundaries.push_back((self.end, self.total));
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
    /// Returns those of `segments` whose size or header does not match the expected batches. If
    /// their checksum is unknown, only a truncated object is found.
    pub async fn find_mismatched_segments(
        &self,
        segments: &[(StoredSegment, Option<BatchChecksum>)],
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        let checks = stream::iter(segments.iter().copied()).map(async |(segment, batches)| {
            Ok((!self.matches_batches(segment, batches).await?).then_some(segment))
        });
        let results = checks.buffered(MAX_SMALL_REQUESTS_IN_FLIGHT);
        results.try_filter_map(async |segment| Ok(segment)).try_collect().await
    }

    async fn matches_batches(
        &self,
        segment: StoredSegment,
        batches: Option<BatchChecksum>,
    ) -> Result<bool, ArchiveError> {
        let (path, StoredSegment { range, object_bytes, .. }) = (segment.to_path(), segment);
        if object_bytes < COMPRESSED_HEADER_BYTES as u64 {
            return Ok(false);
        }
        if batches.is_none() && object_bytes > range.end.bytes_since(range.start) {
            return Ok(true);
        }
        let header = self.backend.get(&path, Some(0..COMPRESSED_HEADER_BYTES as u64)).await?;
        let Some(batches) = batches else {
            return Ok(has_compressed_length(&header, object_bytes));
        };
        let envelope = self.get_envelope(&path);
        let prefix = [envelope.id.as_bytes(), &range.start.0.to_le_bytes()[..]].concat();
        let checksum =
            combine_checksums(compute_checksum(&prefix), batches.checksum, batches.length as usize);
        let body_bytes = size_of::<Position>() as u64 + batches.length;
        Ok(envelope.matches_body(&path, (&header, object_bytes), (checksum, body_bytes)))
    }
}
