//! Trimming, spare files and repairs. One thread at a time calls the public methods.

use std::io;

use surgepage_format::Position;

use super::catalog::Segment;
use super::format::{FILE_HEADER_BYTES, MetadataRecord, SegmentRecord};
use super::{BLOCK_BYTES, DamagedEntry, LogFile, LogStorage};
use crate::entry::{Entry, LogPoint};

/// The spare files that records may not use up: they take entries in flight and control entries.
const RESERVED_FILE_COUNT: usize = 2;

/// Trimmed files beyond this many are removed instead of recycled.
const MAX_SPARE_FILE_COUNT: usize = 32;

impl LogStorage {
    /// Recycles the segments that end at or before `position` and that recovery does not need.
    pub fn trim_segments(&self, position: Position) -> io::Result<()> {
        let catalog = self.lock_catalog();
        let recovery_index = catalog.get_newest_header().map_or(0, |header| header.commit.index);
        let headers = catalog.segments.iter().skip(1).map(|segment| segment.record.header);
        let first_header = headers
            .take_while(|next| {
                next.previous.position <= position && next.previous.index <= recovery_index
            })
            .last();
        drop(catalog);
        first_header.map_or(Ok(()), |header| self.save_log_start(header.sequence))?;
        self.recycle_retired_files()
    }

    /// Returns `position`, or a later one if the segments from there on take over `max_bytes`.
    pub fn limit_retained_start(&self, position: Position, max_bytes: u64) -> Position {
        let catalog = self.lock_catalog();
        let max_count = (max_bytes / self.segment_bytes as u64).max(1) as usize;
        let first_segment = catalog.segments.iter().rev().nth(max_count - 1);
        position.max(first_segment.map_or(position, |first| first.record.header.previous.position))
    }

    /// Durably makes the segment `sequence` the first, and retires the earlier ones.
    pub(super) fn save_log_start(&self, sequence: u64) -> io::Result<()> {
        let _guard = self.predecessor_lock.lock();
        let segment = self.lock_catalog().find_segment(sequence).map(|s| (s.file, s.record));
        let Some((file, record)) = segment else { return Ok(()) };
        let record =
            SegmentRecord { predecessor: None, cluster_id: Some(self.cluster_id), ..record };
        self.write_durably(file, 0, &[&record.encode_file_header()])?;
        let mut catalog = self.lock_catalog();
        if let Some(segment) = catalog.find_segment(sequence) {
            segment.record = record;
        }
        catalog.retire_segments_before(sequence);
        Ok(())
    }

    pub(super) fn recycle_retired_files(&self) -> io::Result<()> {
        let mut catalog = self.lock_catalog();
        while let Some(file) = catalog.retired_files.pop_front() {
            let is_needed = catalog.spare_files.len() < MAX_SPARE_FILE_COUNT;
            drop(catalog);
            self.write_durably(file, 0, &[&[0; FILE_HEADER_BYTES]])?;
            let is_recycled = is_needed && self.extend_short_file(file)?;
            if !is_recycled {
                self.disk.remove_file(file)?;
            }
            catalog = self.lock_catalog();
            catalog.spare_files.extend(is_recycled.then_some(file));
        }
        Ok(())
    }

    /// Allocates the reserved spare files. Returns whether the disk had room for them.
    pub fn reserve_space(&self) -> io::Result<bool> {
        while self.lock_catalog().spare_files.len() < RESERVED_FILE_COUNT {
            let Some(file) = self.allocate_segment_file()? else { return Ok(false) };
            self.lock_catalog().spare_files.insert(0, file);
        }
        Ok(true)
    }

    /// Returns whether the first release wrote the newest segment. It used up a file in each start.
    pub fn is_from_first_release(&self) -> bool {
        self.lock_catalog().segments.back().is_some_and(|newest| newest.record.cluster_id.is_none())
    }

    /// Removes one spare file, unless it is reserved. Returns whether it has done so.
    pub fn remove_spare_file(&self) -> io::Result<bool> {
        let mut catalog = self.lock_catalog();
        let is_surplus = catalog.spare_files.len() > RESERVED_FILE_COUNT;
        let file = catalog.spare_files.pop_if(|_| is_surplus);
        drop(catalog);
        file.map_or(Ok(false), |file| self.disk.remove_file(file).map(|()| true))
    }

    /// Overwrites a damaged entry, and those after it in its segment, with another replica's copies.
    /// All of `entries` must be committed and durable on this replica.
    pub fn repair_entries(&self, damage: DamagedEntry, entries: &[Entry]) -> io::Result<()> {
        let DamagedEntry(cursor) = damage;
        let (mut previous, mut bytes) = (cursor.location.previous, Vec::new());
        // The writer may be rewriting the last block of the newest segment.
        let last_index =
            if cursor.last_index == u64::MAX { damage.get_index() } else { cursor.last_index };
        for entry in entries {
            if entry.follows_point(previous) && entry.end.index <= last_index {
                let (checksum, content) = entry.get_masked_parts(cursor.checksum_mask);
                bytes.extend(checksum.iter().chain(content));
                previous = entry.end;
            }
        }
        if bytes.is_empty() {
            let reason = format!("no copied entry follows {previous:?}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        let header =
            self.lock_catalog().find_cursor_segment(&cursor).map(|segment| segment.record.header);
        if let Some(header) = header {
            let (start, end) = (cursor.location.offset, cursor.location.offset + bytes.len());
            let block_start = start - start % BLOCK_BYTES;
            let prefix = match self.disk.read_bytes(cursor.file, block_start, start - block_start) {
                // Only a snapshot precedes the entry, and a later segment has a newer one.
                Err(_) if start == header.get_entries_offset() && cursor.last_index != u64::MAX => {
                    vec![0; start - block_start].into()
                }
                prefix => prefix?,
            };
            let suffix = match self.disk.read_bytes(
                cursor.file,
                end,
                end.next_multiple_of(BLOCK_BYTES) - end,
            ) {
                // No entry follows in this segment.
                Err(_) if previous.index == cursor.last_index => Default::default(),
                suffix => suffix?,
            };
            self.write_durably(cursor.file, block_start, &[&prefix, &bytes, &suffix])?;
        }
        Ok(())
    }

    /// Treats the log up to `log_start` as trimmed. It is for damage that cannot be repaired because
    /// another replica has trimmed that far, so that nobody needs it.
    pub fn advance_log_start(&self, log_start: LogPoint) {
        let origin = &mut self.lock_catalog().origin;
        *origin = std::cmp::max_by_key(*origin, log_start, |point| point.index);
    }

    /// Rewrites the header of the segment that is `age` segments before the newest, if a copy of
    /// it is damaged or unreadable. Returns whether it was, or `None` if there is no such segment.
    pub fn repair_header(&self, age: usize) -> io::Result<Option<bool>> {
        let catalog = self.lock_catalog();
        let Some(&Segment { file, record, .. }) = catalog.segments.iter().nth_back(age) else {
            return Ok(None);
        };
        let expected_bytes = record.encode_file_header();
        drop(catalog);
        let is_damaged = !self
            .disk
            .read_bytes(file, 0, FILE_HEADER_BYTES)
            .is_ok_and(|bytes| bytes == expected_bytes);
        if is_damaged {
            self.write_durably(file, 0, &[&expected_bytes])?;
        }
        Ok(Some(is_damaged))
    }

    /// Returns a file for a new segment, or `None` if the disk is full.
    pub(super) fn take_spare_file(&self) -> io::Result<Option<LogFile>> {
        let spare_file = self.lock_catalog().spare_files.pop();
        spare_file.map_or_else(|| self.allocate_segment_file(), |file| Ok(Some(file)))
    }

    fn allocate_segment_file(&self) -> io::Result<Option<LogFile>> {
        let file = {
            let mut catalog = self.lock_catalog();
            catalog.next_file_number += 1;
            LogFile::Segment(catalog.next_file_number - 1)
        };
        if self.extend_short_file(file)? {
            return Ok(Some(file));
        }
        // The file may not exist, and one that stays is a spare after the next start.
        let _ = self.disk.remove_file(file);
        Ok(None)
    }

    /// Gives `file` the size of a segment. Returns whether the disk had room for that.
    pub(super) fn extend_short_file(&self, file: LogFile) -> io::Result<bool> {
        if !self.is_file_short(file)? {
            return Ok(true);
        }
        match self.disk.allocate_file(file, self.segment_bytes) {
            Ok(()) => Ok(true),
            Err(error) => match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Ok(false),
                _ => Err(error),
            },
        }
    }

    pub(super) fn write_durably(
        &self,
        file: LogFile,
        offset: usize,
        parts: &[&[u8]],
    ) -> io::Result<()> {
        self.disk.write_blocks(file, offset, parts)?;
        self.disk.sync_file(file)
    }
}
