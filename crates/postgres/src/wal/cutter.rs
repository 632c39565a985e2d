//! Cuts a stream of raw WAL into batches.
//!
//! A batch ends at the aligned end of a record or, in the padding after a segment switch, at a
//! page boundary. A new cutter can therefore resume at the end of any batch.

use surgepage_format::Position;

use super::{
    BlockList, Frame, Lsn, Record, RecordType, WAL_PAGE_BYTES, WalError, WalIdentity, WalReader,
};

/// Finds the complete, valid records in a stream of WAL from one system and timeline.
#[derive(Clone, Debug)]
pub struct WalCutter {
    identity: WalIdentity,
    state: CutState,
    scratch: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct CutState {
    position: Position,
    last_record_start: Option<Position>,
    last_identifying_record: Option<Position>,
    last_unsupported_record: Option<Position>,
    /// Whether zeros from `position` to the end of its segment are padding.
    allows_padding: bool,
}

impl WalCutter {
    /// Creates a cutter at `start`, which is the start of a record or the end of a batch.
    pub fn new(identity: WalIdentity, start: Position) -> Self {
        let allows_padding = start.0.is_multiple_of(WAL_PAGE_BYTES);
        let state = CutState {
            position: start,
            last_record_start: None,
            last_identifying_record: None,
            last_unsupported_record: None,
            allows_padding,
        };
        Self { identity, state, scratch: Vec::new() }
    }

    /// Returns the end of the last batch.
    pub fn get_position(&self) -> Position {
        self.state.position
    }

    /// Returns the start of the last cut record that a forked clone of its server would not also
    /// write: the end of a transaction or a checkpoint, which have timestamps, or a backup's end.
    pub fn get_last_identifying_record(&self) -> Option<Position> {
        self.state.last_identifying_record
    }

    /// Returns the start of the last cut record whose effect page servers cannot reproduce: a copy
    /// of a database's files, or a record of a custom resource manager.
    pub fn get_last_unsupported_record(&self) -> Option<Position> {
        self.state.last_unsupported_record
    }

    /// Returns whether zeros at [`Self::get_position`] may be padding. Until it has cut a record, a
    /// cutter assumes that at every page boundary.
    pub fn allows_padding(&self) -> bool {
        self.state.allows_padding
    }

    /// Makes zeros at [`Self::get_position`] an error.
    pub fn forbid_padding(&mut self) {
        self.state.allows_padding = false;
    }

    /// Frees the buffer that joins records, which has the size of the largest one so far.
    pub fn free_record_buffer(&mut self) {
        self.scratch = Vec::new();
    }

    /// Returns the length of the next batch in `bytes`, which begin at [`Self::get_position`], and
    /// advances past it. Returns 0 if the next record is incomplete.
    ///
    /// A batch exceeds `max_batch_bytes` only if it is one record or one page of padding. Valid
    /// records before an error form a batch, and the next call returns the error.
    pub fn cut_batch(&mut self, bytes: &[u8], max_batch_bytes: usize) -> Result<usize, WalError> {
        self.cut_records(bytes, max_batch_bytes, |_| true)
    }

    /// Like [`Self::cut_batch`], but the records of a batch also initialize or restore at most
    /// `max_page_count` pages, unless it is one record. No other record creates a page of a relation.
    pub fn cut_batch_by_new_pages(
        &mut self,
        bytes: &[u8],
        max_batch_bytes: usize,
        max_page_count: usize,
    ) -> Result<usize, WalError> {
        let mut page_count = 0;
        self.cut_records(bytes, max_batch_bytes, |record| {
            // The log refuses a record that does not decode.
            if let Ok(record) = Record::decode(record, &mut BlockList::new()) {
                let blocks = record.blocks.iter();
                page_count +=
                    blocks.filter(|block| block.initializes_page || block.restores_image).count();
            }
            page_count <= max_page_count
        })
    }

    /// `has_room_for` gets each record, and returns whether the batch can take it.
    fn cut_records(
        &mut self,
        bytes: &[u8],
        max_batch_bytes: usize,
        mut has_room_for: impl FnMut(&[u8]) -> bool,
    ) -> Result<usize, WalError> {
        let mut reader = WalReader::new(self.state.position, bytes, Some(self.identity));
        let (mut batch_bytes, mut has_room) = (0, true);
        loop {
            match self.read_next_state(&mut reader, |record| has_room = has_room_for(record)) {
                Ok(Some(state))
                    if batch_bytes == 0 || (has_room && reader.get_offset() <= max_batch_bytes) =>
                {
                    self.state = state;
                    batch_bytes = reader.get_offset();
                }
                Err(error) if batch_bytes == 0 => return Err(error),
                _ => return Ok(batch_bytes),
            }
        }
    }

    /// Zeroes the padding in `bytes`, which begin at [`Self::get_position`], if the next or the last
    /// record is a segment switch. PostgreSQL never reads padding. Returns whether a byte changed.
    pub fn clear_padding(&mut self, bytes: &mut [u8]) -> bool {
        let CutState { position, allows_padding, last_record_start, .. } = self.state;
        let segment_bytes = u64::from(self.identity.segment_bytes);
        let mut reader = WalReader::new(position, bytes, Some(self.identity));
        let is_in_padding = allows_padding
            && last_record_start.is_some()
            && !position.0.is_multiple_of(segment_bytes);
        if !is_in_padding
            && !matches!(reader.read_frame(&mut self.scratch), Ok(Frame::Record { bytes, .. })
                if RecordType::from_record(bytes) == RecordType::SEGMENT_SWITCH)
        {
            return false;
        }
        let start = reader.get_offset();
        let end = start + (reader.get_position().0.wrapping_neg() % segment_bytes) as usize;
        let end = end.min(bytes.len());
        let has_data = bytes[start..end].iter().any(|&byte| byte != 0);
        bytes[start..end].fill(0);
        has_data
    }

    /// Advances `reader` to the next position at which a batch may end.
    fn read_next_state(
        &mut self,
        reader: &mut WalReader,
        visit_record: impl FnOnce(&[u8]),
    ) -> Result<Option<CutState>, WalError> {
        let mut state = self.state;
        let padding_bytes = match reader.read_frame(&mut self.scratch)? {
            Frame::Incomplete => return Ok(None),
            Frame::Zeros => {
                let segment_bytes = self.identity.segment_bytes.into();
                if !state.allows_padding || state.position.0.is_multiple_of(segment_bytes) {
                    return Err(WalError::corrupt(state.position, "zeros instead of a record"));
                }
                WAL_PAGE_BYTES
            }
            Frame::Record { start, bytes } => {
                if let Some(expected) = state.last_record_start.replace(start)
                    && bytes[8..16] != expected.0.to_le_bytes()
                {
                    let reason = format!("the record does not link back to {}", Lsn(expected));
                    return Err(WalError::corrupt(start, reason));
                }
                visit_record(bytes);
                let record_type = RecordType::from_record(bytes);
                if record_type.is_identifying() {
                    state.last_identifying_record = Some(start);
                }
                if !record_type.is_built_in() || record_type == RecordType::COPY_DATABASE_FILES {
                    state.last_unsupported_record = Some(start);
                }
                state.allows_padding = record_type == RecordType::SEGMENT_SWITCH;
                let bytes_to_page_end = reader.get_position().0.wrapping_neg() % WAL_PAGE_BYTES;
                if state.allows_padding { bytes_to_page_end } else { 0 }
            }
        };
        let Some(padding) = reader.get_remainder().get(..padding_bytes as usize) else {
            return Ok(None);
        };
        if padding.iter().any(|&byte| byte != 0) {
            let reason = "the padding after a segment switch is not zero";
            return Err(WalError::corrupt(reader.get_position(), reason));
        }
        reader.skip_bytes(padding.len());
        Ok(Some(CutState { position: reader.get_position(), ..state }))
    }
}
