//! Reads, adds, resizes and removes single items.

use surgepage_format::Page;

use super::{
    Bounds, LINE_POINTER_BYTES, LinePointer, UPPER, count_items, get_line_pointer,
    get_line_pointers_mut, set_header_field, set_line_pointer, set_lower,
};
use crate::bytes::{Fields, Result, check_field};

#[inline(always)]
fn locate_item(page: &Page, item_number: u16) -> Result<LinePointer> {
    let pointer = get_line_pointer(page, item_number)?;
    pointer.check_storage(Bounds::from_page(page)?)?;
    Ok(pointer)
}

#[inline(always)]
pub(crate) fn get_item(page: &Page, item_number: u16) -> Result<&[u8]> {
    let pointer = locate_item(page, item_number)?;
    page.get_range(pointer.get_offset(), pointer.get_length())
}

#[inline(always)]
pub(crate) fn get_item_mut(page: &mut Page, item_number: u16) -> Result<&mut [u8]> {
    let pointer = locate_item(page, item_number)?;
    page.get_range_mut(pointer.get_offset(), pointer.get_length())
}

/// Takes `length` bytes from the end of the free gap, and moves the gap's start to `lower`.
#[inline(always)]
fn allocate_storage(page: &mut Page, lower: usize, upper: usize, length: usize) -> Result<usize> {
    let padded_length = length.next_multiple_of(8);
    let fits = length > 0 && lower + padded_length <= upper;
    check_field(fits, "item length for the page's free space", length)?;
    set_lower(page, lower);
    set_header_field(page, UPPER, upper - padded_length);
    Ok(upper - padded_length)
}

/// Gives the unused or next item `item_number` `length` bytes of storage, and returns their
/// offset. No other item changes its number.
#[inline(always)]
pub(crate) fn allocate_item(page: &mut Page, item_number: u16, length: usize) -> Result<usize> {
    let bounds = Bounds::from_page(page)?;
    let (pointer_offset, lower) = if item_number == bounds.count_items() + 1 {
        (bounds.lower, bounds.lower + LINE_POINTER_BYTES)
    } else {
        let pointer = get_line_pointer(page, item_number)?;
        let is_free = !pointer.is_used() && pointer.get_length() == 0;
        check_field(is_free, "number for a new item", item_number)?;
        (bounds.locate_line_pointer(item_number)?, bounds.lower)
    };
    let offset = allocate_storage(page, lower, bounds.upper, length)?;
    page.write_u32(pointer_offset, LinePointer::for_item(offset, length).0)?;
    Ok(offset)
}

/// Inserts `item` as number `item_number`, and renumbers the later items.
#[inline]
pub(crate) fn insert_item(page: &mut Page, item_number: u16, item: &[u8]) -> Result {
    let bounds = Bounds::from_page(page)?;
    let lower = bounds.lower + LINE_POINTER_BYTES;
    let pointer_offset = Bounds { lower, ..bounds }.locate_line_pointer(item_number)?;
    let offset = allocate_storage(page, lower, bounds.upper, item.len())?;
    if pointer_offset < bounds.lower {
        page.move_range(pointer_offset, bounds.lower, pointer_offset + LINE_POINTER_BYTES)?;
    }
    page.write_u32(pointer_offset, LinePointer::for_item(offset, item.len()).0)?;
    page.write_bytes(offset, item)
}

pub(crate) fn append_item(page: &mut Page, item: &[u8]) -> Result {
    insert_item(page, count_items(page)? + 1, item)
}

/// Changes the storage of an item to `length` bytes, keeping its end, by moving the items before
/// it. Returns the item's new line pointer.
fn resize_storage(page: &mut Page, item_number: u16, length: usize) -> Result<LinePointer> {
    let bounds = Bounds::from_page(page)?;
    let pointer = locate_item(page, item_number)?;
    let (old_length, new_length) = (pointer.get_padded_length(), length.next_multiple_of(8));
    let fits = bounds.lower + new_length <= bounds.upper + old_length;
    check_field(fits, "item length for the page's free space", length)?;
    let shift_offset = |offset: usize| (offset + old_length).wrapping_sub(new_length);
    if new_length != old_length {
        page.move_range(bounds.upper, pointer.get_offset(), shift_offset(bounds.upper))?;
        set_header_field(page, UPPER, shift_offset(bounds.upper));
        for slot in get_line_pointers_mut(page, bounds) {
            let other = LinePointer(u32::from_le_bytes(*slot));
            if other.get_length() > 0 && other.get_offset() <= pointer.get_offset() {
                *slot = other.with_offset(shift_offset(other.get_offset())).0.to_le_bytes();
            }
        }
    }
    Ok(pointer.with_offset(shift_offset(pointer.get_offset())).with_length(length))
}

/// Replaces the item `item_number` where it is stored.
pub(crate) fn overwrite_item(page: &mut Page, item_number: u16, item: &[u8]) -> Result {
    let pointer = resize_storage(page, item_number, item.len())?;
    set_line_pointer(page, item_number, pointer)?;
    page.write_bytes(pointer.get_offset(), item)
}

/// Removes the item `item_number`, and renumbers the later items.
pub(crate) fn delete_item(page: &mut Page, item_number: u16) -> Result {
    let bounds = Bounds::from_page(page)?;
    let pointer_offset = bounds.locate_line_pointer(item_number)?;
    let lower = bounds.lower - LINE_POINTER_BYTES;
    let last_pointer = page.read_u32(lower)?;
    resize_storage(page, item_number, 0)?;
    page.move_range(pointer_offset + LINE_POINTER_BYTES, bounds.lower, pointer_offset)?;
    set_lower(page, lower);
    // The slot that joins the free gap keeps its old value, as in PostgreSQL.
    page.write_u32(lower, last_pointer)
}

/// Removes the item `item_number`. No other item changes its number.
pub(crate) fn release_item(page: &mut Page, item_number: u16) -> Result {
    if item_number == count_items(page)? {
        return delete_item(page, item_number);
    }
    resize_storage(page, item_number, 0)?;
    set_line_pointer(page, item_number, LinePointer::UNUSED)
}
