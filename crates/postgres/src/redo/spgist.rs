//! Redo for SP-GiST records, which keep all their operands in the main data.

use surgepage_format::Page;

use super::spgist_page::Tombstone::{self, Dead, Placeholder};
use super::spgist_page::{
    PageKind, delete_trailing_placeholders, expire_redirect, link_leaf, link_node, remove_tuples,
    replace_tuple, store_tuple, take_inner_tuple, take_leaf_tuple, write_special_space,
};
use crate::bytes::{Cursor, Fields, Result, U16Array};
use crate::page::{self, Tid, encode_tid};
use crate::payload::Delta;

const ADD_LEAF: u8 = 1;
const MOVE_LEAVES: u8 = 2;
const ADD_NODE: u8 = 3;
const SPLIT_TUPLE: u8 = 4;
const PICK_SPLIT: u8 = 5;
const VACUUM_LEAF: u8 = 6;
const VACUUM_ROOT: u8 = 7;
const VACUUM_REDIRECT: u8 = 8;

#[inline(never)]
pub(super) fn apply_delta(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    match delta.get_operation() {
        (ADD_LEAF, 0 | 1) => add_leaf(delta, page),
        (MOVE_LEAVES, 0..=2) => move_leaves(delta, page),
        (ADD_NODE, 0..=2) => add_node(delta, page),
        (SPLIT_TUPLE, 0 | 1) => split_inner_tuple(delta, page),
        (PICK_SPLIT, 0..=3) => split_leaf_chain(delta, page),
        (VACUUM_LEAF, 0) => vacuum_leaf_page(page, main),
        (VACUUM_ROOT, 0) => {
            let item_numbers = Cursor(main.get_tail(12)?).take_u16_array(main.read_u16(0)?)?;
            page::delete_items(page, item_numbers.iter())
        }
        (VACUUM_REDIRECT, 0) => vacuum_redirects(page, main),
        _ => delta.reject_operation(),
    }
}

/// Returns the tombstone of a tuple that moved to `target`. `state` starts with the writer's xid
/// and whether it builds the index, in which case no scan needs a redirect.
fn decode_tombstone(state: &[u8], target: Tid) -> Result<Tombstone> {
    let (xid, is_build) = (state.read_u32(0)?, state.read_bool(4)?);
    Ok(if is_build { Placeholder } else { Tombstone::Redirect { target, xid } })
}

/// The references are the leaf page and the parent's page.
fn add_leaf(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    let (item_number, chain_head) = (main.read_u16(2)?, main.read_u16(4)?);
    if delta.block_id == 1 {
        return link_node(page, main.get_tail(6)?, encode_tid(delta.get_block(0)?, item_number));
    }
    if delta.initializes_page {
        write_special_space(page, PageKind::Leaf, main.read_bool(1)?)?;
    }
    let tuple = take_leaf_tuple(&mut Cursor(main.get_tail(10)?))?;
    if item_number == chain_head {
        return replace_tuple(page, item_number, tuple);
    }
    store_tuple(page, item_number, tuple)?;
    if chain_head == 0 { Ok(()) } else { link_leaf(page, chain_head, item_number) }
}

/// The references are the source page, the destination page and the parent's page.
fn move_leaves(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    let (move_count, replaces_dead_tuple) = (usize::from(main.read_u16(0)?), main.read_bool(3)?);
    let mut cursor = Cursor(main.get_tail(20)?);
    let old_numbers = cursor.take_u16_array(move_count)?;
    let new_numbers =
        cursor.take_u16_array(if replaces_dead_tuple { 1 } else { move_count + 1 })?;
    let chain_head = encode_tid(delta.get_block(1)?, new_numbers.iter().next_back().unwrap_or(0));
    match delta.block_id {
        0 => {
            let first = decode_tombstone(main.get_tail(12)?, chain_head)?;
            remove_tuples(page, old_numbers, first, Placeholder)
        }
        1 => {
            if delta.initializes_page {
                write_special_space(page, PageKind::Leaf, main.read_bool(4)?)?;
            }
            new_numbers
                .iter()
                .try_for_each(|number| store_tuple(page, number, take_leaf_tuple(&mut cursor)?))
        }
        _ => link_node(page, main.get_tail(6)?, chain_head),
    }
}

/// The references are the inner tuple's page and, if it moves, its new page and its parent's page.
fn add_node(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    let tuple = take_inner_tuple(&mut Cursor(main.get_tail(20)?))?;
    let Some(new_block) = delta.find_block(1) else {
        return replace_tuple(page, main.read_u16(0)?, tuple);
    };
    let new_item_number = main.read_u16(2)?;
    let target = encode_tid(new_block, new_item_number);
    if delta.initializes_page {
        write_special_space(page, PageKind::Inner, false)?;
    }
    if delta.block_id == 0 {
        let tombstone = decode_tombstone(main.get_tail(12)?, target)?;
        remove_tuples(page, U16Array::new(main.get_range(0, 2)?), tombstone, tombstone)?;
    } else if delta.block_id == 1 {
        store_tuple(page, new_item_number, tuple)?;
    }
    let holds_parent = main.read_u8(5)? == delta.block_id;
    if holds_parent { link_node(page, main.get_tail(6)?, target) } else { Ok(()) }
}

/// The references are the page of the upper tuple and, if it differs, that of the lower tuple.
fn split_inner_tuple(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    let mut cursor = Cursor(main.get_tail(6)?);
    let (upper_tuple, lower_tuple) =
        (take_inner_tuple(&mut cursor)?, take_inner_tuple(&mut cursor)?);
    if delta.initializes_page {
        write_special_space(page, PageKind::Inner, false)?;
    }
    if delta.block_id == 0 {
        replace_tuple(page, main.read_u16(0)?, upper_tuple)?;
    }
    let holds_lower_tuple = delta.block_id == 1 || main.read_bool(5)?;
    if holds_lower_tuple { store_tuple(page, main.read_u16(2)?, lower_tuple) } else { Ok(()) }
}

/// The references are the old and new leaf pages, the new inner tuple's page and its parent's.
fn split_leaf_chain(delta: &Delta, page: &mut Page) -> Result {
    let main = delta.main_data;
    let (inner_item_number, parent) = (main.read_u16(8)?, main.get_tail(14)?);
    let inner_tid = encode_tid(delta.get_block(2)?, inner_item_number);
    let mut cursor = Cursor(main.get_tail(28)?);
    let old_numbers = cursor.take_u16_array(main.read_u16(2)?)?;
    let new_numbers = cursor.take_u16_array(main.read_u16(4)?)?;
    let destination_ids = cursor.take_bytes(new_numbers.iter().len())?;
    let inner_tuple = take_inner_tuple(&mut cursor)?;
    if delta.initializes_page {
        let kind = if delta.block_id == 2 { PageKind::Inner } else { PageKind::Leaf };
        write_special_space(page, kind, main.read_bool(11)?)?;
    }
    match delta.block_id {
        0 if !delta.initializes_page => {
            let first = decode_tombstone(main.get_tail(20)?, inner_tid)?;
            remove_tuples(page, old_numbers, first, Placeholder)?;
        }
        2 => {
            store_tuple(page, inner_item_number, inner_tuple)?;
            let holds_parent = main.read_bool(12)?;
            return if holds_parent { link_node(page, parent, inner_tid) } else { Ok(()) };
        }
        3 => return link_node(page, parent, inner_tid),
        _ => {}
    }
    for (item_number, &block_id) in new_numbers.iter().zip(destination_ids) {
        let tuple = take_leaf_tuple(&mut cursor)?;
        if block_id == delta.block_id {
            store_tuple(page, item_number, tuple)?;
        }
    }
    Ok(())
}

fn vacuum_leaf_page(page: &mut Page, main: &[u8]) -> Result {
    let mut cursor = Cursor(main.get_tail(16)?);
    let mut take_numbers = |count_offset| cursor.take_u16_array(main.read_u16(count_offset)?);
    remove_tuples(page, take_numbers(0)?, Dead, Dead)?;
    remove_tuples(page, take_numbers(2)?, Placeholder, Placeholder)?;
    let (sources, destinations) = (take_numbers(4)?, take_numbers(4)?);
    for (source, destination) in sources.iter().zip(destinations.iter()) {
        let moved_pointer = page::get_line_pointer(page, source)?;
        page::set_line_pointer(page, source, page::get_line_pointer(page, destination)?)?;
        page::set_line_pointer(page, destination, moved_pointer)?;
    }
    remove_tuples(page, sources, Placeholder, Placeholder)?;
    let (item_numbers, next_numbers) = (take_numbers(6)?, take_numbers(6)?);
    let mut links = item_numbers.iter().zip(next_numbers.iter());
    links.try_for_each(|(item_number, next_number)| link_leaf(page, item_number, next_number))
}

fn vacuum_redirects(page: &mut Page, main: &[u8]) -> Result {
    for item_number in Cursor(main.get_tail(10)?).take_u16_array(main.read_u16(0)?)?.iter() {
        expire_redirect(page, item_number)?;
    }
    match main.read_u16(2)? {
        0 => Ok(()),
        first_item_number => delete_trailing_placeholders(page, first_item_number),
    }
}
