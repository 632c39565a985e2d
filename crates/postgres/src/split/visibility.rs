//! Derives visibility map payloads from heap records and truncations.

use arrayvec::ArrayVec;

use super::Output;
use crate::bytes::{Fields, Result};
use crate::payload::{VISIBILITY, VisibilityAction};
use crate::redo::heap::{self, heap2};
use crate::redo::visibility_map::{ALL_BITS, FROZEN_BIT, HEAP_BLOCKS_PER_PAGE};
use crate::wal::Record;
use crate::wal::manager::{HEAP, HEAP2};
use crate::{Fork, RelationFile};

/// The bits that a heap record changes in the map.
struct MapChange {
    action: VisibilityAction,
    bits: u8,
    /// Whether the change applies to the heap pages with block reference ids 0 and 1.
    applies_to_block: [bool; 2],
}

#[inline(always)]
fn decode_map_change(record: &Record) -> Result<Option<MapChange>> {
    let main = record.main_data;
    let is_cleared = |offset| Ok(main.read_u8(offset)? & heap::CLEARS_VISIBILITY != 0);
    let mut action = VisibilityAction::Clear;
    let (bits, applies_to_block) = match (record.record_type.manager, record.record_type.opcode) {
        (HEAP, heap::INSERT) => (ALL_BITS, [is_cleared(2)?, false]),
        (HEAP, heap::DELETE) => (ALL_BITS, [is_cleared(7)?, false]),
        (HEAP2, heap2::MULTI_INSERT) => (ALL_BITS, [is_cleared(0)?, false]),
        (HEAP, heap::LOCK) | (HEAP2, heap2::LOCK_UPDATED) => (FROZEN_BIT, [is_cleared(7)?, false]),
        (HEAP, heap::UPDATE | heap::HOT_UPDATE) => {
            let clears_old = is_cleared(7)?;
            let clears_new = main.read_u8(7)? & heap::CLEARS_NEW_VISIBILITY != 0;
            if clears_old && record.find_block(1).is_none() {
                (ALL_BITS, [true, false])
            } else {
                (ALL_BITS, [clears_new, clears_old])
            }
        }
        (HEAP2, heap2::VISIBLE) => {
            action = VisibilityAction::Set;
            (main.read_u8(4)? & ALL_BITS, [false, true])
        }
        _ => return Ok(None),
    };
    Ok((applies_to_block != [false; 2]).then_some(MapChange { action, bits, applies_to_block }))
}

#[inline(always)]
pub(super) fn has_map_change(record: &Record) -> Result<bool> {
    Ok(decode_map_change(record)?.is_some())
}

/// Pushes a payload for each map page that the heap `record` changes without an image.
#[inline(always)]
pub(super) fn split_map_changes(record: &Record, output: &mut Output) -> Result {
    if let Some(change) = decode_map_change(record)? {
        push_map_change(record, &change, output);
    }
    Ok(())
}

fn push_map_change(record: &Record, change: &MapChange, output: &mut Output) {
    let ids = (0..2).filter(|&id| change.applies_to_block[usize::from(id)]);
    let heap_blocks: ArrayVec<u32, 2> =
        ids.filter_map(|id| Some(record.find_block(id)?.block)).collect();
    let references_map = record.blocks.iter().any(|block| block.file.fork == Fork::VisibilityMap);
    let get_map_block = |heap_block: &u32| heap_block / HEAP_BLOCKS_PER_PAGE;
    for group in heap_blocks.chunk_by(|left, right| get_map_block(left) == get_map_block(right)) {
        let map = record.blocks[0].file.with_fork(Fork::VisibilityMap);
        let page_id = map.get_page_id(get_map_block(&group[0]));
        let action = match record.blocks.iter().find(|block| block.get_page_id() == page_id) {
            Some(reference) if !reference.restores_image => change.action,
            None if !references_map && change.action == VisibilityAction::Clear => {
                VisibilityAction::ClearUnreferenced
            }
            _ => continue,
        };
        push_payload(map, action, change.bits, group, output);
    }
}

/// Shortens `map` to what `heap_block_count` heap blocks need, and clears its last page's tail.
pub(super) fn truncate_map(map: RelationFile, heap_block_count: u32, output: &mut Output) {
    output.truncate_files(map, map, heap_block_count.div_ceil(HEAP_BLOCKS_PER_PAGE));
    if !heap_block_count.is_multiple_of(HEAP_BLOCKS_PER_PAGE) {
        push_payload(map, VisibilityAction::Truncate, ALL_BITS, &[heap_block_count], output);
    }
}

/// Pushes the payload for one or two `heap_blocks` that share a page of `map`.
fn push_payload(
    map: RelationFile,
    action: VisibilityAction,
    bits: u8,
    heap_blocks: &[u32],
    output: &mut Output,
) {
    let page_id = map.get_page_id(heap_blocks[0] / HEAP_BLOCKS_PER_PAGE);
    let encoded: ArrayVec<_, 2> = heap_blocks.iter().map(|block| block.to_le_bytes()).collect();
    let header = [VISIBILITY, action as u8, bits];
    output.sink.push_record(page_id, output.position, &[&header, encoded.as_flattened()]);
}
