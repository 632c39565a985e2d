//! Removes many items at once, and packs the rest against the special space in item order.

use surgepage_format::Page;

use super::offsets::{Runs, assign_offsets};
use super::{
    Bounds, FLAGS, HEADER_BYTES, LINE_POINTER_BYTES, LinePointer, UPPER, delete_item,
    get_line_pointers_mut, set_header_field, set_lower,
};
use crate::bytes::{Fields, PageBuffer, Result, check_field, extend_buffer, reject_field};

const HAS_FREE_LINE_POINTERS: u16 = 0x1;

/// Packs the items so that item 1 has the highest offset.
fn pack_items(page: &mut Page) -> Result {
    let bounds = Bounds::from_page(page)?;
    let mut runs = Runs::new();
    let item_bytes = assign_offsets(get_line_pointers_mut(page, bounds), bounds.special, &mut runs);
    check_field(item_bytes <= bounds.special - bounds.upper, "total item length", item_bytes)?;
    for run in &runs {
        let is_valid = bounds.upper <= run.start.into() && bounds.special >= run.end.into();
        check_field(is_valid, "item offset", run.start)?;
    }
    let upper = bounds.special - item_bytes;
    set_header_field(page, UPPER, upper);
    let ranges = runs[1..].iter().map(|run| usize::from(run.start)..usize::from(run.end));
    if runs.is_sorted_by(|earlier, later| later.end <= earlier.start) {
        // Every run moves up, into space that no later run occupies.
        let mut destination = usize::from(runs[0].start);
        for range in ranges {
            destination -= range.len();
            page.copy_within(range, destination);
        }
        return Ok(());
    }
    let mut packed = PageBuffer::new();
    for range in ranges.rev() {
        extend_buffer(&mut packed, &page[range])?;
    }
    page.write_bytes(upper, &packed)
}

/// Removes the items `item_numbers`, which ascend, and renumbers the rest.
pub(crate) fn delete_items(
    page: &mut Page,
    item_numbers: impl DoubleEndedIterator<Item = u16> + ExactSizeIterator,
) -> Result {
    // PostgreSQL keeps the storage order when it removes at most two items.
    if item_numbers.len() <= 2 {
        return item_numbers.rev().try_for_each(|item_number| delete_item(page, item_number));
    }
    let bounds = Bounds::from_page(page)?;
    let pointers = get_line_pointers_mut(page, bounds);
    let mut item_numbers = item_numbers.peekable();
    let mut kept_count = 0;
    for index in 0..pointers.len() {
        if item_numbers.next_if_eq(&(index as u16 + 1)).is_none() {
            pointers[kept_count] = pointers[index];
            kept_count += 1;
        }
    }
    if let Some(item_number) = item_numbers.next() {
        return reject_field("number of an item to delete", item_number);
    }
    set_lower(page, HEADER_BYTES + LINE_POINTER_BYTES * kept_count);
    pack_items(page)
}

/// Removes trailing unused line pointers down to `minimum_count`, and records in the page's flags
/// whether an unused one remains.
pub(crate) fn trim_line_pointers(page: &mut Page, minimum_count: usize) -> Result {
    let bounds = Bounds::from_page(page)?;
    let pointers = get_line_pointers_mut(page, bounds);
    let is_used = |slot: &[u8; 4]| LinePointer(u32::from_le_bytes(*slot)).is_used();
    let used_end = pointers.iter().rposition(is_used).map_or(0, |index| index + 1);
    let count = used_end.max(minimum_count).min(pointers.len());
    // A fold has no early exit, so it compiles to vector instructions.
    let has_unused = pointers[..count].iter().fold(false, |found, slot| found | !is_used(slot));
    set_lower(page, HEADER_BYTES + LINE_POINTER_BYTES * count);
    let flag = if has_unused { HAS_FREE_LINE_POINTERS } else { 0 };
    page.update_flags(FLAGS, HAS_FREE_LINE_POINTERS, flag)
}

/// Reclaims the storage of pruned heap tuples. No item changes its number.
pub(crate) fn compact_heap_page(page: &mut Page) -> Result {
    trim_line_pointers(page, 0)?;
    pack_items(page)
}
