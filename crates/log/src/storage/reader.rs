//! Reading entries from the segments. Every entry is checked, so damage is never returned as data.

use std::io;

use bytes::Bytes;
use surgepage_protocol::ServiceError;

use super::LogStorage;
use super::catalog::{EntryLocation, ReadCursor, ReadStart};
use crate::entry::{ENTRY_HEADER_BYTES, Entry, LogPoint};

/// How many reads cover a segment. The sparse index has one location for each.
const READS_PER_SEGMENT: usize = 32;

/// An entry that cannot be read from this replica's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DamagedEntry(pub(super) ReadCursor);

impl DamagedEntry {
    /// Returns the entry's index.
    pub fn get_index(&self) -> u64 {
        self.0.location.previous.index + 1
    }
}

/// A failed read of the segments.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The entry is no longer on this replica.
    #[error("the log is trimmed up to position {}", log_start.position)]
    Trimmed {
        /// The boundary before the first entry on disk.
        log_start: LogPoint,
    },
    /// The entry fails its checksum.
    #[error("log entry {} at offset {} of {} is damaged", .0.get_index(), .0.0.location.offset, .0.0.file)]
    Damaged(DamagedEntry),
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The payload of a [`ReadError::Io`]. The entry may be intact, so recovery must not take it for the
/// end of the log.
#[derive(Debug, thiserror::Error)]
#[error("log entry {} at offset {} of {} is unreadable: {}", .0.get_index(), .0.0.location.offset, .0.0.file, .1)]
pub(super) struct UnreadableEntry(DamagedEntry, pub io::Error);

impl ReadError {
    fn from_failed_read(cursor: &ReadCursor, error: io::Error) -> Self {
        Self::Io(io::Error::new(error.kind(), UnreadableEntry(DamagedEntry(*cursor), error)))
    }

    /// Returns the damaged or unreadable entry, which another replica's copy can replace.
    pub fn get_repairable_entry(&self) -> Option<DamagedEntry> {
        match self {
            Self::Trimmed { .. } => None,
            Self::Damaged(damage) => Some(*damage),
            Self::Io(error) => Some(error.get_ref()?.downcast_ref::<UnreadableEntry>()?.0),
        }
    }
}

impl From<ReadError> for ServiceError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Damaged(_) => Self::corrupt(error),
            ReadError::Trimmed { .. } | ReadError::Io(_) => Self::unavailable(error),
        }
    }
}

impl LogStorage {
    /// Reads consecutive entries from `start`, about 1/32 of a segment, and none past the durable
    /// index `last_index`. The result is empty only if there is no such entry.
    pub fn read_entries(&self, start: ReadStart, last_index: u64) -> Result<Vec<Entry>, ReadError> {
        let mut cursor = match self.find_cursor(start) {
            // There is no segment yet.
            Err(ReadError::Trimmed { log_start }) if !start.is_before(log_start) => {
                return Ok(Vec::new());
            }
            cursor => cursor?,
        };
        let mut entries = Vec::new();
        while entries.is_empty()
            && cursor.location.previous.index < cursor.last_index.min(last_index)
        {
            let result = self.scan_range(&mut cursor, last_index, &mut entries);
            entries.retain(|entry| start.is_before(entry.end));
            if let (Err(error), true) = (result, entries.is_empty()) {
                // The file may have been trimmed or replaced, and recycled, during the read.
                let current_cursor = self.find_cursor(start)?;
                if current_cursor.checksum_mask == cursor.checksum_mask {
                    if matches!(error, ReadError::Io(_)) {
                        return Err(error);
                    }
                    let location = (self.skip_damage(&cursor, start))
                        .map_err(|error| ReadError::from_failed_read(&cursor, error))?;
                    cursor.location = location.ok_or(error)?;
                } else {
                    cursor = current_cursor;
                }
            }
        }
        Ok(entries)
    }

    fn find_cursor(&self, start: ReadStart) -> Result<ReadCursor, ReadError> {
        let catalog = self.lock_catalog();
        let cursor = catalog.find_cursor(start);
        cursor.ok_or_else(|| ReadError::Trimmed { log_start: catalog.get_log_start() })
    }

    /// Reads the entries that begin between `cursor` and the next offset of the sparse index.
    fn scan_range(
        &self,
        cursor: &mut ReadCursor,
        last_index: u64,
        entries: &mut Vec<Entry>,
    ) -> Result<(), ReadError> {
        let start_offset = cursor.location.offset;
        let end_offset =
            (start_offset + 1).next_multiple_of(self.segment_bytes / READS_PER_SEGMENT);
        let byte_count = end_offset - start_offset + ENTRY_HEADER_BYTES;
        // After an error, each entry is read by itself, which finds the unreadable one.
        let mut bytes =
            self.disk.read_bytes(cursor.file, start_offset, byte_count).unwrap_or_default();
        while cursor.location.offset < end_offset {
            if cursor.location.previous.index >= cursor.last_index.min(last_index) {
                return Ok(());
            }
            let entry = self.decode_next_entry(cursor, &mut bytes)?;
            let offset = cursor.location.offset + entry.get_byte_count();
            cursor.location = EntryLocation { previous: entry.end, offset };
            entries.push(entry);
        }
        if let Some(segment) = self.lock_catalog().find_cursor_segment(cursor)
            && segment.locations.last().is_some_and(|last| last.offset < cursor.location.offset)
        {
            segment.locations.push(cursor.location);
        }
        Ok(())
    }

    /// Finds the next intact entry after the damage at `cursor`, if the read from `start` needs
    /// nothing before it. The other replicas may have trimmed the damaged entry already.
    fn skip_damage(
        &self,
        cursor: &ReadCursor,
        start: ReadStart,
    ) -> io::Result<Option<EntryLocation>> {
        let EntryLocation { previous, offset } = cursor.location;
        if start == ReadStart::AfterIndex(previous.index) {
            return Ok(None);
        }
        let bytes =
            self.disk.read_bytes(cursor.file, offset, self.segment_bytes.saturating_sub(offset))?;
        let location = (0..bytes.len()).find_map(|distance| {
            let skipped_count =
                Entry::peek_index(&bytes[distance..])?.checked_sub(previous.index + 1)?;
            if !(1..=(distance / ENTRY_HEADER_BYTES) as u64).contains(&skipped_count) {
                return None;
            }
            let entry = Entry::decode(&mut bytes.slice(distance..), cursor.checksum_mask).ok()?;
            let previous =
                LogPoint { index: entry.end.index - 1, position: entry.start, ..previous };
            Some(EntryLocation { previous, offset: offset + distance })
        });
        Ok(location.filter(|next| {
            !start.is_before(next.previous) && next.previous.index < cursor.last_index
        }))
    }

    /// Decodes the entry at `cursor`, of which `bytes` holds any prefix.
    fn decode_next_entry(
        &self,
        cursor: &ReadCursor,
        bytes: &mut Bytes,
    ) -> Result<Entry, ReadError> {
        let extend_bytes = |bytes: &mut Bytes, length: usize| {
            if length > bytes.len() {
                let offset = cursor.location.offset + bytes.len();
                let remainder = (self.disk.read_bytes(cursor.file, offset, length - bytes.len()))
                    .map_err(|error| ReadError::from_failed_read(cursor, error))?;
                *bytes = [&bytes[..], &remainder].concat().into();
            }
            Ok::<_, ReadError>(())
        };
        extend_bytes(bytes, ENTRY_HEADER_BYTES)?;
        extend_bytes(bytes, Entry::peek_length(bytes).unwrap_or(0))?;
        let entry = Entry::decode(bytes, cursor.checksum_mask).ok();
        entry
            .filter(|entry| entry.follows_point(cursor.location.previous))
            .ok_or(ReadError::Damaged(DamagedEntry(*cursor)))
    }
}
