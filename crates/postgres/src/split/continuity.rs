//! Checks that no record of a new batch, or between it and the log, is missing or replaced by zeros.

use std::ops::{Range, RangeInclusive};

use surgepage_format::{LogTail, Position, TailState};

use crate::bytes::Fields;
use crate::wal::{
    Lsn, MIN_SEGMENT_BYTES, RecordType, WAL_PAGE_BYTES, WalError, WalIdentity, find_segment_size,
    get_page_header_length, is_record_abandoned,
};

const PREVIOUS_RECORD_OFFSET: usize = 8;

/// Where the WAL so far ends.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unknown,
    AfterRecord,
    /// In the padding after a segment switch. The position is in the same segment, or at its end.
    InPadding(Position),
    /// Between the parts of the large record that follows the position.
    InRecord(Position),
}

/// What the frames so far require of the next one.
pub(crate) struct Continuity {
    /// The valid values of the next record's `xl_prev`.
    previous_record: RangeInclusive<u64>,
    phase: Phase,
    /// `wal_segment_size`, once a page header has stated it.
    segment_bytes: Option<u64>,
}

/// Returns the state of WAL that ends at `end`, in the padding after a segment switch. A writer
/// declares it if the log does not know the WAL before its first batch.
pub fn create_padding_tail(identity: WalIdentity, end: Position) -> TailState {
    // If zeros replace records, the next one links back into them.
    let previous_record = 0..=end.0.saturating_sub(1);
    let segment_bytes = Some(identity.segment_bytes.into());
    Continuity { previous_record, phase: Phase::InPadding(end), segment_bytes }.encode_state()
}

impl Continuity {
    /// Creates the check of `batch`, which follows `tail` at `start`.
    pub fn new(tail: LogTail, start: Position, batch: &[u8]) -> Self {
        let (previous_record, phase, segment_bytes) = match tail {
            LogTail::Empty => (0..=u64::MAX, Phase::AfterRecord, 0),
            LogTail::Unknown => (0..=u64::MAX, Phase::Unknown, 0),
            LogTail::Known(TailState([min, max, position, flags])) => {
                let phase = match flags as u8 {
                    1 => Phase::AfterRecord,
                    2 => Phase::InPadding(Position(position)),
                    3 => Phase::InRecord(Position(position)),
                    _ => Phase::Unknown,
                };
                (min..=max, phase, flags >> 8)
            }
        };
        let segment_bytes = (segment_bytes > 0)
            .then_some(segment_bytes)
            .or_else(|| find_segment_size(start, batch));
        Self { previous_record, phase, segment_bytes }
    }

    /// Returns the state for the next batch. The log stores it, so its encoding must stay readable.
    pub fn encode_state(&self) -> TailState {
        let (tag, Position(position)) = match self.phase {
            Phase::Unknown => (0, Position(0)),
            Phase::AfterRecord => (1, Position(0)),
            Phase::InPadding(position) => (2, position),
            Phase::InRecord(position) => (3, position),
        };
        let (min, max) = self.previous_record.clone().into_inner();
        TailState([min, max, position, self.segment_bytes.unwrap_or(0) << 8 | tag])
    }

    /// Checks that `batch`, which starts with a record, may follow the WAL at `start`.
    pub fn check_batch_start(&self, start: Position, batch: &[u8]) -> Result<(), WalError> {
        if matches!(self.phase, Phase::InRecord(_)) && !is_record_abandoned(batch) {
            return Err(WalError::corrupt(start, "the batch lacks the rest of a record"));
        }
        Ok(())
    }

    /// Checks that the record `bytes`, which occupies `range`, follows the previous one. An abandoned
    /// record can lie between `frame_start` and it.
    pub fn check_record(
        &mut self,
        frame_start: Position,
        range: Range<Position>,
        bytes: &[u8],
    ) -> Result<(), WalError> {
        self.check_link(frame_start, bytes, PREVIOUS_RECORD_OFFSET)?;
        self.previous_record = range.start.0..=range.start.0;
        let is_switch = RecordType::from_record(bytes) == RecordType::SEGMENT_SWITCH;
        self.phase = if is_switch { Phase::InPadding(range.end) } else { Phase::AfterRecord };
        Ok(())
    }

    /// Checks that the zeros in `range` are the padding after a segment switch.
    pub fn check_zeros(
        &mut self,
        range: Range<Position>,
        ends_batch: bool,
    ) -> Result<(), WalError> {
        if self.phase == Phase::Unknown {
            let reason = "zeros instead of a record; if they are the padding after a segment switch, \
                          call declare_log_tail first";
            return Err(WalError::corrupt(range.start, reason));
        }
        let is_padding = matches!(self.phase, Phase::InPadding(position)
            if self.segment_bytes.is_none_or(|size| range.end.0.div_ceil(size) <= position.0.div_ceil(size)));
        let alignment = if ends_batch { WAL_PAGE_BYTES } else { MIN_SEGMENT_BYTES };
        if !is_padding || !range.end.0.is_multiple_of(alignment) {
            return Err(WalError::corrupt(range.start, "zeros instead of a record"));
        }
        Ok(())
    }

    /// Checks the `part` at `start` of the large record that follows `record_start`.
    pub fn check_part(
        &mut self,
        start: Position,
        part: &[u8],
        record_start: Position,
        is_last: bool,
    ) -> Result<(), WalError> {
        if start == record_start {
            self.check_batch_start(start, part)?;
            let skip_header = |offset: usize| match (start.0 + offset as u64) % WAL_PAGE_BYTES {
                0 => offset + get_page_header_length(part.get(offset..).unwrap_or_default()),
                _ => offset,
            };
            let offset = skip_header(0);
            // The part can end before `xl_prev`.
            let link_offset = skip_header(offset + PREVIOUS_RECORD_OFFSET);
            if link_offset < part.len() {
                self.check_link(start + offset as u64, part, link_offset)?;
            }
        } else if ![Phase::Unknown, Phase::InRecord(record_start)].contains(&self.phase) {
            return Err(WalError::corrupt(start, "the log lacks the start of the batch's record"));
        }
        self.phase = Phase::InRecord(record_start);
        if is_last {
            // The parts can hold an abandoned record, and then the record that follows it.
            self.previous_record = record_start.0..=start.0 + part.len() as u64;
            self.phase = Phase::AfterRecord;
        }
        Ok(())
    }

    /// Checks the frame at `start`, whose `xl_prev` is at `offset` of `bytes`.
    fn check_link(&self, start: Position, bytes: &[u8], offset: usize) -> Result<(), WalError> {
        let link = bytes.read_array(offset).map(u64::from_le_bytes);
        if !link.is_ok_and(|link| self.previous_record.contains(&link)) {
            let (min, max) = (*self.previous_record.start(), *self.previous_record.end());
            let target = if min == max { "" } else { "a record before " };
            let reason = format!("the record does not link back to {target}{}", Lsn(Position(max)));
            return Err(WalError::corrupt(start, reason));
        }
        if matches!(self.phase, Phase::InPadding(_))
            && start.0 % self.segment_bytes.unwrap_or(MIN_SEGMENT_BYTES) >= WAL_PAGE_BYTES
        {
            return Err(WalError::corrupt(start, "a record in the padding after a segment switch"));
        }
        Ok(())
    }
}
