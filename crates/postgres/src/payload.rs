//! The per-page payloads that page servers store. Integers are little-endian.
//!
//! The first byte selects the layout. Stored data depends on these layouts, so a changed layout
//! needs a new first byte.
//!
//! | First byte | Then |
//! |---|---|
//! | a resource manager id | opcode and flag, block reference id, count of block numbers, xid (`u32`), block data length (`u16`), block numbers, block data, main data |
//! | [`IMAGE`] | compression and [`ImageAction`], hole offset (`u16`), hole length (`u16`), image |
//! | [`VISIBILITY`] | [`VisibilityAction`], bits, heap block numbers |

use surgepage_format::{Position, RecordTraits};

use crate::bytes::{Cursor, Fields, Result, reject_field};
use crate::image::{COMPRESSION_MASK, PageImage};
use crate::page::NO_BLOCK;
use crate::wal::{BlockReference, Record, RecordType, manager};

pub(crate) const IMAGE: u8 = 0x40;
pub(crate) const VISIBILITY: u8 = 0x41;

pub(crate) const DELTA_HEADER_BYTES: usize = 10;
const INITIALIZES_PAGE: u8 = 0x80;

/// A record as one of its pages sees it.
#[derive(Clone, Copy)]
pub(crate) struct Delta<'a> {
    pub record_type: RecordType,
    /// The record's end.
    pub lsn: Position,
    pub xid: u32,
    /// The id of the page's block reference, which says what the record does to the page.
    pub block_id: u8,
    /// The page's block number.
    pub block: u32,
    pub initializes_page: bool,
    pub block_data: &'a [u8],
    pub main_data: &'a [u8],
    /// The block numbers by block reference id. Empty if the record has only reference 0.
    block_numbers: &'a [u8],
}

impl<'a> Delta<'a> {
    #[inline(always)]
    pub fn encode_header(
        record: &Record,
        block: &BlockReference,
        block_number_count: u8,
    ) -> [u8; DELTA_HEADER_BYTES] {
        let RecordType { manager, opcode } = record.record_type;
        let operation = opcode | if block.initializes_page { INITIALIZES_PAGE } else { 0 };
        let mut header = [manager, operation, block.id, block_number_count, 0, 0, 0, 0, 0, 0];
        header[4..8].copy_from_slice(&record.xid.to_le_bytes());
        header[8..].copy_from_slice(&(block.data.len() as u16).to_le_bytes());
        header
    }

    #[inline(always)]
    pub fn decode(block: u32, lsn: Position, payload: &'a [u8]) -> Result<Self> {
        let mut cursor = Cursor(payload);
        let header = cursor.take_bytes(DELTA_HEADER_BYTES)?;
        let [manager, operation, block_id, block_number_count] = header.read_array(0)?;
        Ok(Self {
            record_type: RecordType { manager, opcode: operation & !INITIALIZES_PAGE },
            lsn,
            xid: header.read_u32(4)?,
            block_id,
            block,
            initializes_page: operation & INITIALIZES_PAGE != 0,
            block_numbers: cursor.take_bytes(4 * usize::from(block_number_count))?,
            block_data: cursor.take_bytes(header.read_u16(8)?.into())?,
            main_data: cursor.0,
        })
    }

    /// Returns the opcode and the block reference id, which together select the redo routine.
    #[inline(always)]
    pub fn get_operation(&self) -> (u8, u8) {
        (self.record_type.opcode, self.block_id)
    }

    /// Returns the error for an operation that has no redo routine.
    pub fn reject_operation(&self) -> Result {
        reject_field("block reference id for a record without an image", self.block_id)
    }

    /// Returns the block number of the record's reference `block_id`, if it has one.
    #[inline]
    pub fn find_block(&self, block_id: u8) -> Option<u32> {
        let bytes = self.block_numbers.as_chunks().0.get(usize::from(block_id))?;
        Some(u32::from_le_bytes(*bytes)).filter(|&block| block != NO_BLOCK)
    }

    /// Like [`Self::find_block`], for a reference that the record must have.
    pub fn get_block(&self, block_id: u8) -> Result<u32> {
        self.find_block(block_id).map_or_else(|| reject_field("block reference id", block_id), Ok)
    }
}

/// What redo does after it restores an image.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ImageAction {
    SetLsn = 0,
    /// For an imported page.
    KeepLsn = 1,
    /// For a GiST child page, which the primary changes only after it has logged the image.
    FinishGistSplit = 2,
}

pub(crate) fn encode_image_header(image: &PageImage, action: ImageAction) -> [u8; 6] {
    let mut header = [IMAGE, image.compression | action as u8, 0, 0, 0, 0];
    header[2..4].copy_from_slice(&image.hole_offset.to_le_bytes());
    header[4..].copy_from_slice(&image.hole_length.to_le_bytes());
    header
}

pub(crate) fn decode_image(payload: &[u8]) -> Result<(PageImage<'_>, ImageAction)> {
    let flags = payload.read_u8(1)?;
    let action = match flags & !COMPRESSION_MASK {
        0 => ImageAction::SetLsn,
        1 => ImageAction::KeepLsn,
        2 => ImageAction::FinishGistSplit,
        action => return reject_field("image action", action),
    };
    let image = PageImage {
        compression: flags & COMPRESSION_MASK,
        hole_offset: payload.read_u16(2)?,
        hole_length: payload.read_u16(4)?,
        bytes: payload.get_tail(6)?,
    };
    Ok((image, action))
}

/// What a record does to the bits of a heap block in the visibility map.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum VisibilityAction {
    Set = 0,
    Clear = 1,
    /// For a heap record without a reference to the map's page, which then keeps its LSN.
    ClearUnreferenced = 2,
    /// Clears the bits of the heap block and of all later ones.
    Truncate = 3,
}

/// Returns the action, the bits and the heap block numbers.
pub(crate) fn decode_visibility(payload: &[u8]) -> Result<(VisibilityAction, u8, &[[u8; 4]])> {
    let action = match payload.read_u8(1)? {
        0 => VisibilityAction::Set,
        1 => VisibilityAction::Clear,
        2 => VisibilityAction::ClearUnreferenced,
        3 => VisibilityAction::Truncate,
        action => return reject_field("visibility map action", action),
    };
    Ok((action, payload.read_u8(2)?, payload.get_tail(3)?.as_chunks().0))
}

#[inline]
pub(crate) fn describe_payload(payload: &[u8]) -> RecordTraits {
    let (initializes_page, base_nanos) = match *payload {
        [IMAGE, flags, ..] => (true, if flags & COMPRESSION_MASK == 0 { 100 } else { 4000 }),
        [_, operation, ..] if operation & INITIALIZES_PAGE != 0 => (true, 150),
        [VISIBILITY | manager::HEAP, ..] => (false, 25),
        [manager::BTREE, 0..=2, ..] => (false, 40),
        // Most other records compact or rebuild the page.
        _ => (false, 400),
    };
    RecordTraits { initializes_page, cost_nanos: base_nanos + (payload.len() / 16) as u32 }
}

/// Returns the name of the payload's operation, for error messages.
pub(crate) fn get_payload_name(payload: &[u8]) -> String {
    match *payload {
        [IMAGE, ..] => "a page image".to_owned(),
        [VISIBILITY, ..] => "a visibility map change".to_owned(),
        [manager, operation, ..] => RecordType { manager, opcode: operation & 0x0f }.to_string(),
        _ => "a truncated payload".to_owned(),
    }
}
