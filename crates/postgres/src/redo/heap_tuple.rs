//! The header of a heap tuple.

use surgepage_format::Page;

use crate::bytes::{Result, reject_field};
use crate::page;

// Offsets in a tuple header.
pub(super) const XMIN: usize = 0;
pub(super) const XMAX: usize = 4;
pub(super) const COMMAND_ID: usize = 8;
pub(super) const CTID: usize = 12;
pub(super) const INFOMASK2: usize = 18;
pub(super) const INFOMASK: usize = 20;
pub(super) const DATA_OFFSET: usize = 22;
pub(super) const TUPLE_HEADER_BYTES: usize = 23;

pub(super) type TupleHeader = [u8; TUPLE_HEADER_BYTES];

#[inline(always)]
pub(super) fn get_tuple_header(page: &mut Page, item_number: u16) -> Result<&mut TupleHeader> {
    let is_tuple = page::get_line_pointer(page, item_number)?.is_normal();
    match page::get_item_mut(page, item_number)?.first_chunk_mut() {
        Some(header) if is_tuple => Ok(header),
        _ => reject_field("item number of a heap tuple", item_number),
    }
}
