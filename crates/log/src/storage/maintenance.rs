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
        let mut catalog = self.lock_catalog();
        let recovery_index = catalog.get_newest_header().map_or(0, |header| header.commit.index);
        let segment_ends = catalog.segments.iter().skip(1).map(|segment| segment.header.previous);
        let segment_count = segment_ends
            .take_while(|end| end.position <= position && end.index <= recovery_index)
            .count();
        catalog.retire_segments(segment_count);
        drop(catalog);
        self.recycle_retired_files()
    }

    pub(super) fn recycle_retired_files(&self) -> io::Result<()> {
        let mut catalog = self.lock_catalog();
        while let Some(file) = catalog.retired_files.pop_front() {
            let is_recycled = catalog.spare_files.len() < MAX_SPARE_FILE_COUNT;
            drop(catalog);
            self.write_durably(file, 0, &[&[0; FILE_HEADER_BYTES]])?;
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

    /// Overwrites a damaged entry with another replica's copy.
    pub fn repair_entry(&self, damage: DamagedEntry, entry: &Entry) -> io::Result<()> {
        let DamagedEntry(cursor) = damage;
        if !entry.follows_point(cursor.location.previous) {
            let reason =
                format!("entry {:?} does not follow {:?}", entry.end, cursor.location.previous);
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        if self.lock_catalog().find_segment(cursor.sequence).is_some() {
            let (start, end) =
                (cursor.location.offset, cursor.location.offset + entry.get_byte_count());
            let block_start = start - start % BLOCK_BYTES;
            let prefix = self.disk.read_bytes(cursor.file, block_start, start - block_start)?;
            let suffix =
                self.disk.read_bytes(cursor.file, end, end.next_multiple_of(BLOCK_BYTES) - end)?;
            let (checksum, content) = entry.get_masked_parts(cursor.checksum_mask);
            self.write_durably(cursor.file, block_start, &[&prefix, &checksum, content, &suffix])?;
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
    /// it is damaged. Returns whether it was, or `None` if there is no such segment.
    pub fn repair_header(&self, age: usize) -> io::Result<Option<bool>> {
        let catalog = self.lock_catalog();
        let Some(&Segment { file, header, predecessor, .. }) =
            catalog.segments.iter().nth_back(age)
        else {
            return Ok(None);
        };
        let expected_bytes = SegmentRecord { header, predecessor }.encode_file_header();
        drop(catalog);
        let is_damaged = self.disk.read_bytes(file, 0, FILE_HEADER_BYTES)? != expected_bytes;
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
        match self.disk.allocate_file(file, self.segment_bytes) {
            Ok(()) => Ok(Some(file)),
            Err(error) => match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                    // The file may not exist, and one that stays is a spare after the next start.
                    let _ = self.disk.remove_file(file);
                    Ok(None)
                }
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
