//! PostgreSQL's page layout: a header, line pointers, a free gap, items and a special space.
//!
//! Items are numbered from 1. No operation here clears the free gap or an item's alignment
//! padding, because PostgreSQL does not, and served pages must equal its pages byte for byte.

pub(crate) mod checksum;
mod compaction;
mod items;
mod offsets;

pub(crate) use compaction::{compact_heap_page, delete_items, trim_line_pointers};
pub(crate) use items::{
    allocate_item, append_item, delete_item, get_item, get_item_mut, insert_item, overwrite_item,
    release_item,
};
use surgepage_format::{PAGE_SIZE, Page, Position};

use crate::bytes::{Cursor, Fields, Result, check_field};

pub(crate) const HEADER_BYTES: usize = 24;
pub(crate) const FLAGS: usize = 10;
pub(crate) const PRUNE_XID: usize = 20;
const LOWER: usize = 12;
const UPPER: usize = 14;
const SPECIAL: usize = 16;
const SIZE_AND_VERSION: usize = 18;
const LAYOUT_VERSION: usize = 4;
const LINE_POINTER_BYTES: usize = 4;

/// The most line pointers that a page with a valid header can have.
pub(crate) const MAX_ITEMS: usize = (PAGE_SIZE - HEADER_BYTES) / LINE_POINTER_BYTES;

/// The block number that means "no block".
pub(crate) const NO_BLOCK: u32 = u32::MAX;

#[inline(always)]
fn get_header_field(page: &Page, offset: usize) -> usize {
    u16::from_le_bytes([page[offset], page[offset + 1]]).into()
}

#[inline(always)]
fn set_header_field(page: &mut Page, offset: usize, value: usize) {
    page[offset..offset + 2].copy_from_slice(&(value as u16).to_le_bytes());
}

/// Sets where the free gap starts.
#[inline(always)]
pub(crate) fn set_lower(page: &mut Page, lower: usize) {
    set_header_field(page, LOWER, lower);
}

/// Stores `contents` in place of line pointers, and starts the free gap after them.
pub(crate) fn write_contents(page: &mut Page, contents: &[u8]) -> Result {
    let lower = HEADER_BYTES + contents.len();
    check_field(lower <= Bounds::from_page(page)?.upper, "content length", contents.len())?;
    set_lower(page, lower);
    page.write_bytes(HEADER_BYTES, contents)
}

/// Makes `page` an empty page with `special_bytes` of zeroed special space.
pub(crate) fn initialize_page(page: &mut Page, special_bytes: usize) {
    page.fill(0);
    set_lower(page, HEADER_BYTES);
    set_header_field(page, UPPER, PAGE_SIZE - special_bytes);
    set_header_field(page, SPECIAL, PAGE_SIZE - special_bytes);
    set_header_field(page, SIZE_AND_VERSION, PAGE_SIZE | LAYOUT_VERSION);
}

/// Returns whether `page` has never been initialized.
#[inline(always)]
pub(crate) fn is_new(page: &Page) -> bool {
    get_header_field(page, UPPER) == 0
}

/// Encodes `lsn` as pages store it: the high half first.
#[inline(always)]
pub(crate) fn encode_lsn(lsn: Position) -> [u8; 8] {
    lsn.0.rotate_left(32).to_le_bytes()
}

#[inline(always)]
pub(crate) fn get_lsn(page: &Page) -> Position {
    Position(u64::from_le_bytes(page.as_chunks().0[0]).rotate_left(32))
}

#[inline(always)]
pub(crate) fn set_lsn(page: &mut Page, lsn: Position) {
    page[..8].copy_from_slice(&encode_lsn(lsn));
}

/// Encodes a block number as tuples store it: the high half first.
#[inline(always)]
pub(crate) fn encode_block(block: u32) -> [u8; 4] {
    block.rotate_left(16).to_le_bytes()
}

/// Reads a block number that [`encode_block`] wrote at `offset`.
#[inline(always)]
pub(crate) fn read_block(bytes: &[u8], offset: usize) -> Result<u32> {
    Ok(bytes.read_u32(offset)?.rotate_left(16))
}

/// An encoded tuple identifier.
pub(crate) type Tid = [u8; 6];

/// Encodes the tuple identifier of the item `item_number` in `block`.
#[inline(always)]
pub(crate) fn encode_tid(block: u32, item_number: u16) -> Tid {
    let ([b0, b1, b2, b3], [n0, n1]) = (encode_block(block), item_number.to_le_bytes());
    [b0, b1, b2, b3, n0, n1]
}

/// The offset of an index tuple's length and flags, after its TID.
pub(crate) const INDEX_TUPLE_INFO: usize = 6;
pub(crate) const INDEX_TUPLE_LENGTH_MASK: u16 = 0x1fff;

/// Takes one index tuple, whose header holds its length.
pub(crate) fn take_index_tuple<'a>(cursor: &mut Cursor<'a>) -> Result<&'a [u8]> {
    let length = cursor.0.read_u16(INDEX_TUPLE_INFO)? & INDEX_TUPLE_LENGTH_MASK;
    check_field(length >= 8, "index tuple length", length)?;
    cursor.take_bytes(length.into())
}

/// Appends each of the consecutive index tuples in `tuples` as an item.
pub(crate) fn append_index_tuples(page: &mut Page, tuples: &[u8]) -> Result {
    let mut cursor = Cursor(tuples);
    while !cursor.0.is_empty() {
        append_item(page, take_index_tuple(&mut cursor)?)?;
    }
    Ok(())
}

/// The validated boundaries of a page: `HEADER_BYTES <= lower <= upper <= special <= PAGE_SIZE`.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub lower: usize,
    pub upper: usize,
    pub special: usize,
}

impl Bounds {
    #[inline(always)]
    pub fn from_page(page: &Page) -> Result<Self> {
        let (lower, upper) = (get_header_field(page, LOWER), get_header_field(page, UPPER));
        let special = get_header_field(page, SPECIAL);
        check_field(HEADER_BYTES <= lower && lower <= upper, "pd_lower", lower)?;
        check_field(upper <= special && special <= PAGE_SIZE, "pd_special", special)?;
        Ok(Self { lower, upper, special })
    }

    #[inline(always)]
    pub fn count_items(self) -> u16 {
        ((self.lower - HEADER_BYTES) / LINE_POINTER_BYTES) as u16
    }

    /// Returns the offset of the line pointer of the existing item `item_number`.
    #[inline(always)]
    fn locate_line_pointer(self, item_number: u16) -> Result<usize> {
        check_field((1..=self.count_items()).contains(&item_number), "item number", item_number)?;
        Ok(HEADER_BYTES + LINE_POINTER_BYTES * usize::from(item_number - 1))
    }
}

#[inline(always)]
pub(crate) fn count_items(page: &Page) -> Result<u16> {
    Ok(Bounds::from_page(page)?.count_items())
}

/// From the low bits up: the item's offset (15 bits), state (2 bits) and length (15 bits).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LinePointer(u32);

impl LinePointer {
    pub const UNUSED: Self = Self(0);
    pub const DEAD: Self = Self(Self::STATE_MASK);
    const OFFSET_MASK: u32 = 0x7fff;
    const STATE_MASK: u32 = 3 << 15;
    const NORMAL: u32 = 1 << 15;
    const REDIRECT: u32 = 2 << 15;

    #[inline(always)]
    fn for_item(offset: usize, length: usize) -> Self {
        Self(Self::NORMAL).with_offset(offset).with_length(length)
    }

    pub fn for_redirect(target_item_number: u16) -> Self {
        Self(Self::REDIRECT).with_offset(target_item_number.into())
    }

    #[inline(always)]
    pub fn get_offset(self) -> usize {
        (self.0 & Self::OFFSET_MASK) as usize
    }

    #[inline(always)]
    pub fn get_length(self) -> usize {
        (self.0 >> 17) as usize
    }

    #[inline(always)]
    pub fn is_normal(self) -> bool {
        self.0 & Self::STATE_MASK == Self::NORMAL
    }

    #[inline(always)]
    fn is_used(self) -> bool {
        self.0 & Self::STATE_MASK != 0
    }

    #[inline(always)]
    fn get_padded_length(self) -> usize {
        (self.get_length() + 7) & !7
    }

    #[inline(always)]
    fn with_offset(self, offset: usize) -> Self {
        Self(self.0 & !Self::OFFSET_MASK | offset as u32 & Self::OFFSET_MASK)
    }

    #[inline(always)]
    fn with_length(self, length: usize) -> Self {
        Self(self.0 & (Self::OFFSET_MASK | Self::STATE_MASK) | (length as u32) << 17)
    }

    /// Checks that the item has storage between the free gap and the special space.
    #[inline(always)]
    fn check_storage(self, bounds: Bounds) -> Result {
        let is_valid = self.get_length() > 0
            && self.get_offset() >= bounds.upper
            && self.get_offset() + self.get_padded_length() <= bounds.special;
        check_field(is_valid, "line pointer", self.0)
    }
}

#[inline(always)]
pub(crate) fn get_line_pointer(page: &Page, item_number: u16) -> Result<LinePointer> {
    page.read_u32(Bounds::from_page(page)?.locate_line_pointer(item_number)?).map(LinePointer)
}

#[inline(always)]
pub(crate) fn set_line_pointer(page: &mut Page, item_number: u16, pointer: LinePointer) -> Result {
    let offset = Bounds::from_page(page)?.locate_line_pointer(item_number)?;
    page.write_u32(offset, pointer.0)
}

#[inline(always)]
fn get_line_pointers_mut(page: &mut Page, bounds: Bounds) -> &mut [[u8; LINE_POINTER_BYTES]] {
    page[HEADER_BYTES..bounds.lower].as_chunks_mut().0
}
