//! Operations on SP-GiST pages. Links name items by number, so a removed tuple leaves a tombstone.

use arrayvec::ArrayVec;
use surgepage_format::{PAGE_SIZE, Page};

use crate::bytes::{Cursor, Fields, Result, U16Array, check_field};
use crate::page::{self, MAX_ITEMS, NO_BLOCK, Tid, encode_tid};

// The special space.
pub(super) const SPECIAL: usize = PAGE_SIZE - 8;
const FLAGS: usize = SPECIAL;
const REDIRECT_COUNT: usize = SPECIAL + 2;
const PLACEHOLDER_COUNT: usize = SPECIAL + 4;
const PAGE_TAG: usize = SPECIAL + 6;

const SPGIST_PAGE_TAG: u16 = 0xff82;
const STORES_NULLS: u16 = 0x8;

// The states of a tuple, in its lowest two bits.
const STATE_MASK: u16 = 3;
const REDIRECT: u16 = 1;
const DEAD: u16 = 2;
const PLACEHOLDER: u16 = 3;

const NEXT_ITEM: usize = 4;
const NEXT_ITEM_MASK: u16 = 0x3fff;
const TOMBSTONE_TARGET: usize = 6;
const TOMBSTONE_XID: usize = 12;
const TOMBSTONE_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum PageKind {
    Inner = 0x0,
    Leaf = 0x4,
}

/// What stays in place of a removed tuple.
#[derive(Clone, Copy)]
pub(super) enum Tombstone {
    Redirect { target: Tid, xid: u32 },
    Dead,
    Placeholder,
}

pub(super) fn write_special_space(page: &mut Page, kind: PageKind, stores_nulls: bool) -> Result {
    page.write_u16(FLAGS, kind as u16 | if stores_nulls { STORES_NULLS } else { 0 })?;
    page.write_u16(PAGE_TAG, SPGIST_PAGE_TAG)
}

pub(super) fn take_leaf_tuple<'a>(cursor: &mut Cursor<'a>) -> Result<&'a [u8]> {
    cursor.take_bytes((cursor.0.read_u32(0)? >> 2) as usize)
}

pub(super) fn take_inner_tuple<'a>(cursor: &mut Cursor<'a>) -> Result<&'a [u8]> {
    cursor.take_bytes(cursor.0.read_u16(4)?.into())
}

pub(super) fn replace_tuple(page: &mut Page, item_number: u16, tuple: &[u8]) -> Result {
    page::delete_item(page, item_number)?;
    page::insert_item(page, item_number, tuple)
}

/// Stores `tuple` as the next item, or in place of a placeholder.
pub(super) fn store_tuple(page: &mut Page, item_number: u16, tuple: &[u8]) -> Result {
    if item_number > page::count_items(page)? {
        return page::insert_item(page, item_number, tuple);
    }
    let state = page::get_item(page, item_number)?.read_u16(0)? & STATE_MASK;
    check_field(state == PLACEHOLDER, "state of a replaced tuple", state)?;
    page.adjust_counter(PLACEHOLDER_COUNT, -1)?;
    replace_tuple(page, item_number, tuple)
}

/// Sets the next item in the chain of the leaf tuple `item_number`.
pub(super) fn link_leaf(page: &mut Page, item_number: u16, next_item_number: u16) -> Result {
    let tuple = page::get_item_mut(page, item_number)?;
    tuple.update_flags(NEXT_ITEM, NEXT_ITEM_MASK, next_item_number & NEXT_ITEM_MASK)
}

/// Points a node at `child`. `parent` starts with the inner tuple's number and the node's index.
pub(super) fn link_node(page: &mut Page, parent: &[u8], child: Tid) -> Result {
    let tuple = page::get_item_mut(page, parent.read_u16(0)?)?;
    let (node_index, node_count) = (parent.read_u16(2)?, tuple.read_u16(0)? >> 3);
    check_field(node_index < node_count, "node index", node_index)?;
    let prefix_length = usize::from(tuple.read_u16(2)?);
    let mut nodes = Cursor(tuple.get_tail(8 + prefix_length)?);
    for _ in 0..node_index {
        page::take_index_tuple(&mut nodes)?;
    }
    tuple.write_bytes(tuple.len() - nodes.0.len(), &child)
}

/// Replaces the first of `item_numbers` by `first`, and the others by `rest`.
pub(super) fn remove_tuples(
    page: &mut Page,
    item_numbers: U16Array,
    first: Tombstone,
    rest: Tombstone,
) -> Result {
    let count = item_numbers.iter().len();
    check_field(count <= MAX_ITEMS, "count of removed tuples", count)?;
    let mut sorted_numbers: ArrayVec<u16, MAX_ITEMS> = item_numbers.iter().collect();
    sorted_numbers.sort_unstable();
    page::delete_items(page, sorted_numbers.iter().copied())?;
    for &item_number in &sorted_numbers {
        let is_first = item_numbers.iter().next() == Some(item_number);
        insert_tombstone(page, item_number, if is_first { first } else { rest })?;
    }
    Ok(())
}

fn insert_tombstone(page: &mut Page, item_number: u16, tombstone: Tombstone) -> Result {
    let no_target = encode_tid(NO_BLOCK, 0);
    let (state, target, xid, counter) = match tombstone {
        Tombstone::Redirect { target, xid } => (REDIRECT, target, xid, Some(REDIRECT_COUNT)),
        Tombstone::Dead => (DEAD, no_target, 0, None),
        Tombstone::Placeholder => (PLACEHOLDER, no_target, 0, Some(PLACEHOLDER_COUNT)),
    };
    let mut tuple = [0; TOMBSTONE_BYTES];
    tuple.write_u16(0, (TOMBSTONE_BYTES as u16) << 2 | state)?;
    tuple.write_bytes(TOMBSTONE_TARGET, &target)?;
    tuple.write_u32(TOMBSTONE_XID, xid)?;
    page::insert_item(page, item_number, &tuple)?;
    counter.map_or(Ok(()), |offset| page.adjust_counter(offset, 1))
}

/// Turns the redirect `item_number` into a placeholder.
pub(super) fn expire_redirect(page: &mut Page, item_number: u16) -> Result {
    let tuple = page::get_item_mut(page, item_number)?;
    tuple.update_flags(0, STATE_MASK, PLACEHOLDER)?;
    tuple.write_bytes(TOMBSTONE_TARGET, &encode_tid(NO_BLOCK, 0))?;
    page.adjust_counter(REDIRECT_COUNT, -1)?;
    page.adjust_counter(PLACEHOLDER_COUNT, 1)
}

/// Deletes the placeholders from `first_item_number` to the last item.
pub(super) fn delete_trailing_placeholders(page: &mut Page, first_item_number: u16) -> Result {
    let item_numbers = first_item_number..page::count_items(page)? + 1;
    page.adjust_counter(PLACEHOLDER_COUNT, -(item_numbers.len() as i16))?;
    page::delete_items(page, item_numbers)
}
