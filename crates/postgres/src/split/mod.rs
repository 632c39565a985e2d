//! Splits a batch of WAL into per-page payloads and truncations.
//!
//! A refused record stops the log and a streamed primary's synchronous commits. So a record is
//! refused only if pages that it does not identify could be wrong after it.

mod continuity;
mod storage;
mod visibility;

use std::slice;

use arrayvec::ArrayVec;
use surgepage_format::{MAX_PAGE_RECORD_BYTES, PageId, Position, RecordError, RecordSink};

pub(crate) use self::continuity::Continuity;
pub use self::continuity::create_padding_tail;
use crate::Fork;
use crate::bytes::{Fields, InvalidField, check_field};
use crate::import::{IMPORT_MARKER, decode_import_record};
use crate::page::NO_BLOCK;
use crate::payload::{DELTA_HEADER_BYTES, Delta, ImageAction, encode_image_header};
use crate::redo::{gist, hash, heap};
use crate::wal::{
    BlockList, Frame, MAX_BLOCK_REFERENCES, PageImage, Record, RecordType, WalError, WalReader,
    decode_common_layout, manager,
};

const WAL_LEVEL_OFFSET: usize = 20;

/// Why a record is refused.
#[derive(Debug, thiserror::Error)]
enum SplitError {
    #[error(transparent)]
    Invalid(#[from] InvalidField),
    #[error("record type {0} names pages, which it does not in PostgreSQL 18")]
    UnknownType(RecordType),
    #[error("wal_level = minimal omits page changes; set wal_level to replica or logical")]
    MinimalWalLevel,
}

impl SplitError {
    fn into_wal_error(self, start: Position) -> WalError {
        match self {
            Self::Invalid(_) => WalError::corrupt(start, self),
            _ => WalError::unsupported(start, self),
        }
    }
}

/// The sink, with the position of the record that is being split.
struct Output<'a> {
    sink: &'a mut dyn RecordSink,
    position: Position,
}

impl Output<'_> {
    fn push_image(&mut self, page_id: PageId, image: &PageImage, action: ImageAction) {
        let header = encode_image_header(image, action);
        self.sink.push_record(page_id, self.position, &[&header, image.bytes]);
    }
}

pub(crate) fn split_batch(
    start: Position,
    batch: &[u8],
    mut continuity: Option<&mut Continuity>,
    sink: &mut dyn RecordSink,
) -> Result<(), RecordError> {
    if !start.0.is_multiple_of(8) {
        let reason = format!("the batch starts at position {start}, which is not a multiple of 8");
        return Err(RecordError { offset: 0, reason });
    }
    if let Some(continuity) = &continuity {
        let result = continuity.check_batch_start(start, batch);
        result.map_err(|error| RecordError { offset: 0, reason: error.to_string() })?;
    }
    let mut reader = WalReader::new(start, batch, None);
    let mut scratch = Vec::new();
    while reader.get_offset() < batch.len() {
        let offset = reader.get_offset();
        split_frame(&mut reader, &mut scratch, continuity.as_deref_mut(), sink)
            .map_err(|error| RecordError { offset, reason: error.to_string() })?;
    }
    Ok(())
}

#[inline(always)]
fn split_frame(
    reader: &mut WalReader,
    scratch: &mut Vec<u8>,
    continuity: Option<&mut Continuity>,
    sink: &mut dyn RecordSink,
) -> Result<(), WalError> {
    let (frame_start, remainder) = (reader.get_position(), reader.get_remainder());
    if remainder.starts_with(&IMPORT_MARKER) {
        let (page_id, image, length) = decode_import_record(remainder)
            .map_err(|error| WalError::corrupt(reader.get_position(), error))?;
        reader.skip_bytes(length);
        let mut output = Output { sink, position: reader.get_position() };
        output.push_image(page_id, &image, ImageAction::KeepLsn);
        return Ok(());
    }
    match reader.read_frame(scratch)? {
        Frame::Record { start, bytes } => {
            let range = start..reader.get_position();
            continuity
                .map_or(Ok(()), |continuity| continuity.check_record(frame_start, range, bytes))?;
            split_record(bytes, &mut Output { sink, position: reader.get_position() })
                .map_err(|error| error.into_wal_error(start))
        }
        Frame::Zeros => {
            let zero_words = remainder.as_chunks().0.iter().take_while(|word| **word == [0; 8]);
            let start = reader.get_position();
            reader.skip_bytes(8 * zero_words.count());
            let (range, ends_batch) =
                (start..reader.get_position(), reader.get_remainder().is_empty());
            continuity.map_or(Ok(()), |continuity| continuity.check_zeros(range, ends_batch))
        }
        Frame::Incomplete => {
            Err(WalError::corrupt(reader.get_position(), "the batch ends inside a record"))
        }
    }
}

#[inline(always)]
fn split_record(bytes: &[u8], output: &mut Output) -> Result<(), SplitError> {
    if split_common_record(bytes, output)? {
        return Ok(());
    }
    let mut blocks = BlockList::new();
    let record = Record::decode(bytes, &mut blocks)?;
    let record_type = record.record_type;
    // The redo of a custom record fails, which marks its pages.
    if record_type.changes_pages() || !record_type.is_built_in() {
        return Ok(split_blocks(&record, output)?);
    }
    if !record.blocks.is_empty() {
        return Err(SplitError::UnknownType(record_type));
    }
    if record_type == RecordType::PARAMETER_CHANGE
        && record.main_data.read_u32(WAL_LEVEL_OFFSET)? == 0
    {
        return Err(SplitError::MinimalWalLevel);
    }
    Ok(storage::split_file_changes(&record, output)?)
}

/// Does what [`split_blocks`] does, at about half the cost, if `bytes` are a heap or B-tree record
/// in the most common layout. Returns whether they are.
#[inline(always)]
fn split_common_record(bytes: &[u8], output: &mut Output) -> Result<bool, InvalidField> {
    let Some((block, operands)) = decode_common_layout(bytes) else { return Ok(false) };
    let record = Record::from_parts(bytes, slice::from_ref(&block), &operands[block.data.len()..])?;
    let record_type = record.record_type;
    if !matches!(record_type.manager, manager::HEAP | manager::HEAP2 | manager::BTREE)
        || !record_type.changes_pages()
        || block.block == NO_BLOCK
        || visibility::has_map_change(&record)?
    {
        return Ok(false);
    }
    let operands = &operands[..block.data.len() + heap::trim_main_data(&record).len()];
    let header = Delta::encode_header(&record, &block, 0);
    output.sink.push_record(block.get_page_id(), output.position, &[&header, operands]);
    Ok(true)
}

/// Pushes one payload for each page that `record` changes.
#[inline(always)]
fn split_blocks(record: &Record, output: &mut Output) -> Result<(), InvalidField> {
    let mut block_numbers = ArrayVec::<[u8; 4], MAX_BLOCK_REFERENCES>::new();
    if record.blocks.last().is_some_and(|block| block.id > 0) {
        collect_block_numbers(record, &mut block_numbers)?;
    }
    let is_heap = matches!(record.record_type.manager, manager::HEAP | manager::HEAP2);
    let main_data = heap::trim_main_data(record);
    for block in record.blocks {
        check_field(block.block != NO_BLOCK, "block number", block.block)?;
        if let (Some(image), true) = (&block.image, block.restores_image) {
            let finishes_split = gist::is_split_child(record.record_type, block.id);
            let action =
                if finishes_split { ImageAction::FinishGistSplit } else { ImageAction::SetLsn };
            output.push_image(block.get_page_id(), image, action);
            continue;
        }
        let is_visibility_map = is_heap && block.file.fork == Fork::VisibilityMap;
        // With `full_page_writes = off`, a hint record names its page but has no image.
        let is_empty_hint = record.record_type == RecordType::HINT_IMAGE;
        if is_visibility_map || is_empty_hint || hash::is_only_locked(record.record_type, block) {
            continue;
        }
        let header = Delta::encode_header(record, block, block_numbers.len() as u8);
        let block_numbers = block_numbers.as_flattened();
        let length = DELTA_HEADER_BYTES + block_numbers.len() + block.data.len() + main_data.len();
        check_field(length <= MAX_PAGE_RECORD_BYTES, "main data length", main_data.len())?;
        let parts = [&header, block_numbers, block.data, main_data];
        output.sink.push_record(block.get_page_id(), output.position, &parts);
    }
    if is_heap { visibility::split_map_changes(record, output) } else { Ok(()) }
}

/// Lists the block numbers of `record` by reference id, and checks that no page changes twice.
fn collect_block_numbers(
    record: &Record,
    block_numbers: &mut ArrayVec<[u8; 4], MAX_BLOCK_REFERENCES>,
) -> Result<(), InvalidField> {
    for (index, block) in record.blocks.iter().enumerate() {
        let is_repeated = record.blocks[..index].iter().any(|earlier| {
            (earlier.block, earlier.file) == (block.block, block.file)
                && !hash::is_only_locked(record.record_type, earlier)
        });
        check_field(!is_repeated, "second reference to block", block.block)?;
        while block_numbers.len() < block.id.into() {
            block_numbers.push(NO_BLOCK.to_le_bytes());
        }
        block_numbers.push(block.block.to_le_bytes());
    }
    Ok(())
}
