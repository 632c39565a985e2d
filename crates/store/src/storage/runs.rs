//! Writes runs. A run is consecutive records of one page, so one disk read fetches them all.
//!
//! The file has no framing: the catalog holds each run's location and checksum. A segment is free
//! once no run is left in it.

use surgepage_format::Position;

use super::segments::SegmentAllocator;
use super::{AlignedBuffer, BLOCK_BYTES, IoQueue, StoreFile, TRANSFER_BYTES};
use crate::checksum::compute_content_checksum;
use crate::location::{LENGTH_BITS, Run};

/// What ends a run's use. Runs that end together share segments.
#[derive(Clone, Copy)]
#[expect(clippy::enum_variant_names, reason = "each variant names the end of a lifetime")]
pub(crate) enum RunLifetime {
    UntilReplay,
    UntilHorizon,
    /// The page is suspended, perhaps for good, so its runs must keep no other page's segment in use.
    UntilRepair,
}

/// The open segment of one lifetime.
#[derive(Default)]
struct Stream {
    buffer: AlignedBuffer,
    /// The offset of `buffer` in the file.
    offset: u64,
    filled_bytes: usize,
    /// 0 without a segment.
    segment_end: u64,
}

impl Stream {
    fn flush_buffer(&mut self, io: &mut IoQueue) {
        if self.filled_bytes > 0 {
            let mut buffer = std::mem::take(&mut self.buffer);
            buffer.truncate(self.filled_bytes.next_multiple_of(BLOCK_BYTES));
            buffer[std::mem::take(&mut self.filled_bytes)..].fill(0);
            let offset = self.offset;
            self.offset += buffer.len() as u64;
            io.push_shared_write(StoreFile::Runs, offset, buffer);
        }
    }
}

pub(crate) struct RunWriter {
    pub space: SegmentAllocator,
    /// The runs in each segment. An open segment and the manifest each count as one more.
    reference_counts: Vec<u32>,
    streams: [Stream; 3],
    /// The newest run, if it is newer than the last commit.
    pub uncommitted_run: Option<Run>,
}

impl RunWriter {
    pub fn new(segment_bytes: usize) -> Self {
        Self {
            space: SegmentAllocator::new(segment_bytes),
            reference_counts: Vec::new(),
            streams: Default::default(),
            uncommitted_run: None,
        }
    }

    /// Writes `records`, which are at most [`TRANSFER_BYTES`] long.
    #[inline(always)]
    pub fn write_run(
        &mut self,
        records: &[u8],
        (end, cost_nanos): (Position, u32),
        lifetime: RunLifetime,
        io: &mut IoQueue,
    ) -> Run {
        let stream = &self.streams[lifetime as usize];
        if stream.filled_bytes + records.len() > stream.buffer.len() {
            self.start_buffer(lifetime, records.len(), io);
        }
        let stream = &mut self.streams[lifetime as usize];
        let offset = stream.offset + stream.filled_bytes as u64;
        stream.buffer[stream.filled_bytes..][..records.len()].copy_from_slice(records);
        stream.filled_bytes += records.len();
        self.add_reference(offset);
        let location = offset << LENGTH_BITS | records.len() as u64;
        *self.uncommitted_run.insert(Run {
            end,
            location,
            checksum: compute_content_checksum(records),
            cost_nanos,
        })
    }

    pub fn flush_runs(&mut self, io: &mut IoQueue) {
        self.streams.iter_mut().for_each(|stream| stream.flush_buffer(io));
    }

    pub fn get_unwritten_records<'a>(&'a self, run: &Run, io: &'a IoQueue) -> Option<&'a [u8]> {
        let open_bytes = self.streams.iter().find_map(|stream| {
            let start = run.get_offset().checked_sub(stream.offset)? as usize;
            (start < stream.filled_bytes).then(|| &stream.buffer[start..])
        });
        open_bytes
            .or_else(|| io.get_unwritten_bytes(StoreFile::Runs, run.get_offset()))?
            .get(..run.get_length())
    }

    /// Keeps the segment that includes `offset` in use.
    #[inline]
    pub fn add_reference(&mut self, offset: u64) {
        let index = self.space.get_segment_index(offset);
        if self.reference_counts.get(index as usize).is_none_or(|count| *count == 0) {
            self.reference_counts.resize(self.reference_counts.len().max(index as usize + 1), 0);
            self.space.claim_segment(index);
        }
        self.reference_counts[index as usize] += 1;
    }

    #[inline]
    pub fn remove_reference(&mut self, offset: u64) {
        let index = self.space.get_segment_index(offset);
        self.reference_counts[index as usize] -= 1;
        if self.reference_counts[index as usize] == 0 {
            self.space.free_segment(index);
        }
    }

    fn start_buffer(&mut self, lifetime: RunLifetime, min_bytes: usize, io: &mut IoQueue) {
        let mut stream = std::mem::take(&mut self.streams[lifetime as usize]);
        stream.flush_buffer(io);
        if stream.offset + min_bytes as u64 > stream.segment_end {
            // A run with an unfinished write has not been through a commit, so it keeps its segment.
            stream.segment_end.checked_sub(1).inspect(|offset| self.remove_reference(*offset));
            stream.offset = self.space.allocate_segment();
            stream.segment_end = stream.offset + self.space.segment_bytes;
            self.add_reference(stream.offset);
        }
        stream.buffer =
            io.take_buffer(TRANSFER_BYTES.min((stream.segment_end - stream.offset) as usize));
        self.streams[lifetime as usize] = stream;
    }
}
