//! Checks that no record of a new batch is missing or replaced by zeros.

use std::ops::Range;

use surgepage_format::Position;

use crate::wal::{Lsn, RecordType, WAL_PAGE_BYTES, WalError};

/// Every `wal_segment_size` is a multiple of this.
const MIN_SEGMENT_BYTES: u64 = 1 << 20;

/// What the frames so far require of the next one.
pub(crate) struct Continuity {
    last_record_start: Option<Position>,
    allows_padding: bool,
}

impl Continuity {
    /// Creates the check of a batch at `start`, which may be in the padding after a segment switch.
    pub fn new(start: Position) -> Self {
        Self { last_record_start: None, allows_padding: start.0.is_multiple_of(WAL_PAGE_BYTES) }
    }

    /// Checks that the record `bytes` at `start` follows the previous one.
    pub fn check_record(&mut self, start: Position, bytes: &[u8]) -> Result<(), WalError> {
        self.allows_padding = RecordType::from_record(bytes) == RecordType::SEGMENT_SWITCH;
        match self.last_record_start.replace(start) {
            Some(expected) if bytes[8..16] != expected.0.to_le_bytes() => {
                let reason = format!("the record does not link back to {}", Lsn(expected));
                Err(WalError::corrupt(start, reason))
            }
            _ => Ok(()),
        }
    }

    /// Checks that the zeros in `range` are the padding after a segment switch.
    pub fn check_zeros(&self, range: Range<Position>, ends_batch: bool) -> Result<(), WalError> {
        let alignment = if ends_batch { WAL_PAGE_BYTES } else { MIN_SEGMENT_BYTES };
        if !self.allows_padding || !range.end.0.is_multiple_of(alignment) {
            return Err(WalError::corrupt(range.start, "zeros instead of a record"));
        }
        Ok(())
    }
}
