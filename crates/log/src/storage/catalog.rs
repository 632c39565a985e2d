//! Which file holds which part of the log, and which files are free.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::LogFile;
use super::format::{SegmentHeader, SegmentRecord};
use crate::entry::LogPoint;

/// Selects the first entry of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadStart {
    /// The entry after this index.
    AfterIndex(u64),
    /// The first entry that ends after this position.
    AfterPosition(Position),
}

impl ReadStart {
    /// Returns whether the read includes the entry that ends at `point`.
    pub fn is_before(self, point: LogPoint) -> bool {
        match self {
            Self::AfterIndex(index) => index < point.index,
            Self::AfterPosition(position) => position < point.position,
        }
    }
}

/// The offset of the entry that follows `previous`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct EntryLocation {
    pub previous: LogPoint,
    pub offset: usize,
}

pub(super) struct Segment {
    pub file: LogFile,
    pub record: SegmentRecord,
    /// A sparse index in offset order, which readers build. It starts with the first entry.
    pub locations: Vec<EntryLocation>,
}

impl Segment {
    pub fn new(file: LogFile, record: SegmentRecord) -> Self {
        let header = record.header;
        let first =
            EntryLocation { previous: header.previous, offset: header.get_entries_offset() };
        Self { file, record, locations: vec![first] }
    }
}

/// Where a reader scans for an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ReadCursor {
    pub file: LogFile,
    pub sequence: u64,
    pub checksum_mask: u32,
    pub location: EntryLocation,
    /// The segment's last index that no later segment supersedes.
    pub last_index: u64,
}

#[derive(Default)]
pub(super) struct Catalog {
    /// Nothing before this boundary is read: the end of the empty log, or of unrepairable damage.
    pub origin: LogPoint,
    /// The durable segments, with consecutive sequence numbers.
    pub segments: VecDeque<Segment>,
    /// Files that are no longer in the log, but still have a valid header, oldest first.
    pub retired_files: VecDeque<LogFile>,
    pub spare_files: Vec<LogFile>,
    pub next_file_number: u32,
}

impl Catalog {
    pub fn get_log_start(&self) -> LogPoint {
        let starts = self.segments.iter().rev().map(|segment| segment.record.header.previous);
        starts
            .min_by_key(|start| start.index)
            .filter(|start| start.index > self.origin.index)
            .unwrap_or(self.origin)
    }

    pub fn get_newest_header(&self) -> Option<SegmentHeader> {
        self.segments.back().map(|segment| segment.record.header)
    }

    /// Adds the newest segment, which replaces any with the same sequence number.
    pub fn push_segment(&mut self, segment: Segment) {
        let SegmentHeader { is_base, sequence, .. } = segment.record.header;
        if is_base {
            self.retire_segments_before(sequence);
        }
        let replaced =
            self.segments.pop_back_if(|newest| newest.record.header.sequence == sequence);
        self.retired_files.extend(replaced.map(|segment| segment.file));
        self.segments.push_back(segment);
    }

    pub fn retire_segments_before(&mut self, sequence: u64) {
        let segment_count = self.segments.partition_point(|s| s.record.header.sequence < sequence);
        self.retired_files.extend(self.segments.drain(..segment_count).map(|segment| segment.file));
    }

    pub fn find_segment(&mut self, sequence: u64) -> Option<&mut Segment> {
        let index = sequence.checked_sub(self.segments.front()?.record.header.sequence)?;
        self.segments.get_mut(index as usize)
    }

    /// Returns the segment of `cursor`, unless it has been trimmed or replaced.
    pub fn find_cursor_segment(&mut self, cursor: &ReadCursor) -> Option<&mut Segment> {
        let segment = self.find_segment(cursor.sequence)?;
        (segment.record.header.get_checksum_mask() == cursor.checksum_mask).then_some(segment)
    }

    /// Returns the last known location at or before `start`, or `None` if `start` is trimmed.
    pub fn find_cursor(&self, start: ReadStart) -> Option<ReadCursor> {
        if start.is_before(self.origin) {
            return None;
        }
        let mut last_index = u64::MAX;
        for Segment { file, record: SegmentRecord { header, .. }, locations } in
            self.segments.iter().rev()
        {
            if header.previous.index < last_index && !start.is_before(header.previous) {
                let count = locations.partition_point(|next| !start.is_before(next.previous));
                let location =
                    *locations[..count].iter().rfind(|l| l.previous.index < last_index)?;
                let (sequence, checksum_mask) = (header.sequence, header.get_checksum_mask());
                return Some(ReadCursor {
                    file: *file,
                    sequence,
                    checksum_mask,
                    location,
                    last_index,
                });
            }
            last_index = last_index.min(header.previous.index);
        }
        None
    }
}
