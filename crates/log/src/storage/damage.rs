//! Telling missing files from a trimmed or new log.
//!
//! Every segment names its predecessor until that is trimmed, and the vote file names the newest
//! segment. So a file that survives shows the loss of its neighbor.

use std::collections::BTreeSet;
use std::io;

use super::format::{FILE_HEADER_BYTES, LogDamage, MetadataRecord, RECORD_BYTES, SyncRecord};
use super::{LogFile, LogStorage, ReadError, ReadStart};

impl LogStorage {
    /// Finds the newest gap before the newest segment, and retires the segments before it.
    pub(super) fn find_missing_start(&self) -> io::Result<Option<LogDamage>> {
        let segments: Vec<_> =
            self.lock_catalog().segments.iter().map(|s| (s.file, s.record)).collect();
        let Some(&(first_file, first)) = segments.first() else { return Ok(None) };
        let build_damage =
            |file| LogDamage::MissingStart { file, intact_start: self.get_log_start() };
        let mut last_index = u64::MAX;
        for (&(file, record), (_, next)) in segments.iter().zip(&segments[1..]).rev() {
            last_index = last_index.min(next.header.previous.index);
            if self.is_file_short(file)?
                && !self.can_read(record.header.previous.index, last_index)?
            {
                self.lock_catalog().retire_segments_before(next.header.sequence);
                return Ok(Some(build_damage(file)));
            }
        }
        if first.header.is_base || self.get_log_start().index == 0 {
            return Ok(None);
        }
        Ok(match first.predecessor {
            Some((file, _)) if first.cluster_id.is_none() && self.is_recycled(file)? => None,
            Some((file, _)) => Some(build_damage(file)),
            None => first.is_reconstructed.then(|| build_damage(first_file)),
        })
    }

    /// Returns whether `file` is still there at its full size, which is the only evidence of a trim
    /// by 0.1.0. That release could also remove the file, which cannot be told from its loss.
    fn is_recycled(&self, file: LogFile) -> io::Result<bool> {
        let numbers = self.disk.list_segment_files()?;
        Ok(numbers.into_iter().any(|number| LogFile::Segment(number) == file)
            && !self.is_file_short(file)?)
    }

    /// Returns the last index that the newest segment shows to have been synced, or 0.
    pub(super) fn find_synced_index(&self) -> io::Result<u64> {
        let newest = self.lock_catalog().segments.back().map(|s| (s.file, s.record.header.salt));
        let Some((file, salt)) = newest else { return Ok(0) };
        let bytes = self.disk.read_bytes(file, 0, self.disk.get_file_length(file)?)?;
        // A batch can hold anything but the salt, so a record of another version is no error.
        let records = bytes
            .chunks(RECORD_BYTES)
            .filter_map(|sector| SyncRecord::decode_record(sector).ok()?);
        let own_records = records.filter(|record| record.segment_salt == salt);
        Ok(own_records.map(|record| record.synced_index).max().unwrap_or(0))
    }

    pub(super) fn is_file_short(&self, file: LogFile) -> io::Result<bool> {
        Ok(self.disk.get_file_length(file)? < self.segment_bytes)
    }

    /// Returns whether the entries after `index` are intact, up to `last_index`.
    fn can_read(&self, mut index: u64, last_index: u64) -> io::Result<bool> {
        while index < last_index {
            match self.read_entries(ReadStart::AfterIndex(index), last_index) {
                Ok(entries) if !entries.is_empty() => index += entries.len() as u64,
                Err(ReadError::Io(error)) => return Err(error),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Returns a segment that was deleted while in use, or the newest if it was cut. It is a
    /// maintenance method.
    pub fn find_lost_segment(&self) -> io::Result<Option<LogFile>> {
        let files: Vec<_> = self.lock_catalog().segments.iter().map(|s| s.file).collect();
        let numbers = self.disk.list_segment_files()?;
        let existing_files: BTreeSet<_> = numbers.into_iter().map(LogFile::Segment).collect();
        match files.last() {
            Some(&newest) if self.is_file_short(newest)? => Ok(Some(newest)),
            _ => Ok(files.into_iter().find(|file| !existing_files.contains(file))),
        }
    }

    /// Erases every segment. The newest is first, so that a crash leaves an older disk.
    pub(super) fn erase_segments(&self) -> io::Result<()> {
        let mut catalog = self.lock_catalog();
        catalog.retire_segments_before(u64::MAX);
        let files = std::mem::take(&mut catalog.retired_files);
        catalog.spare_files.extend(&files);
        drop(catalog);
        let erase_header = |file| self.write_durably(file, 0, &[&[0; FILE_HEADER_BYTES]]);
        files.into_iter().rev().try_for_each(erase_header)
    }
}
