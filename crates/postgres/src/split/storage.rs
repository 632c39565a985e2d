//! Truncations and drops, from records that name no page.

use surgepage_format::{PAGE_SIZE, Truncation};

use super::{Output, visibility};
use crate::bytes::{Cursor, Result};
use crate::payload::ImageAction;
use crate::wal::transaction::{ABORT, ABORT_PREPARED, COMMIT, COMMIT_PREPARED};
use crate::wal::{PageImage, Record, manager, take_relation};
use crate::{Fork, RelationFile};

const CREATE_FORK: u8 = 1;
const TRUNCATE: u8 = 2;
const COPY_DATABASE_FILES: u8 = 0;
const DROP_DATABASE: u8 = 2;

const TRANSACTION_HAS_SECTIONS: u8 = 0x80;
const HAS_DATABASE: u32 = 0x1;
const HAS_SUBTRANSACTIONS: u32 = 0x2;
const HAS_DROPPED_RELATIONS: u32 = 0x4;

const TRUNCATES_MAIN: u32 = 0x1;
const TRUNCATES_VISIBILITY_MAP: u32 = 0x2;
const TRUNCATES_FREE_SPACE_MAP: u32 = 0x4;

/// How many children a page of the free space map has.
const FREE_SPACE_MAP_FANOUT: u32 = 4069;

#[inline(always)]
pub(super) fn split_file_changes(record: &Record, output: &mut Output) -> Result {
    let mut cursor = Cursor(record.main_data);
    match (record.record_type.manager, record.record_type.opcode) {
        (manager::TRANSACTION, COMMIT | ABORT | COMMIT_PREPARED | ABORT_PREPARED)
            if record.info & TRANSACTION_HAS_SECTIONS != 0 =>
        {
            drop_relations(cursor, output)?;
        }
        (manager::STORAGE, CREATE_FORK) => create_fork(cursor, output)?,
        (manager::STORAGE, TRUNCATE) => truncate_relation(cursor, output)?,
        (manager::DATABASE, DROP_DATABASE) => drop_database(cursor, output)?,
        (manager::DATABASE, COPY_DATABASE_FILES) => {
            mark_file_copy(cursor.take_u32()?, cursor.take_u32()?, output);
        }
        _ => {}
    }
    Ok(())
}

impl Output<'_> {
    pub(super) fn truncate_files(
        &mut self,
        first: RelationFile,
        last: RelationFile,
        block_count: u32,
    ) {
        let (first_file, last_file) = (first.to_file_id(), last.to_file_id());
        self.sink.push_truncation(self.position, Truncation { first_file, last_file, block_count });
    }
}

/// Starts a new relation empty. A crash can lose the abort record that would have dropped an
/// earlier relation with the same file number. An unlogged relation logs only its init fork.
fn create_fork(mut cursor: Cursor, output: &mut Output) -> Result {
    let file = take_relation(&mut cursor)?;
    if [Fork::Main as u32, Fork::Init as u32].contains(&cursor.take_u32()?) {
        output.truncate_files(file, file.with_fork(Fork::Init), 0);
    }
    Ok(())
}

fn drop_relations(mut cursor: Cursor, output: &mut Output) -> Result {
    let _timestamp = cursor.take_bytes(8)?;
    let sections = cursor.take_u32()?;
    if sections & HAS_DROPPED_RELATIONS == 0 {
        return Ok(());
    }
    if sections & HAS_DATABASE != 0 {
        cursor.take_bytes(8)?;
    }
    if sections & HAS_SUBTRANSACTIONS != 0 {
        let subtransaction_count = cursor.take_u32()? as usize;
        cursor.take_bytes(4 * subtransaction_count)?;
    }
    for _ in 0..cursor.take_u32()? {
        let file = take_relation(&mut cursor)?;
        output.truncate_files(file, file.with_fork(Fork::Init), 0);
    }
    Ok(())
}

fn drop_database(mut cursor: Cursor, output: &mut Output) -> Result {
    let database = cursor.take_u32()?;
    for _ in 0..cursor.take_u32()? {
        clear_directory(database, cursor.take_u32()?, 0, output);
    }
    Ok(())
}

/// The pages of the copy are absent. A marker page tells readers so, until a drop removes it.
fn mark_file_copy(database: u32, tablespace: u32, output: &mut Output) {
    clear_directory(database, tablespace, 1, output);
    let marker = RelationFile { tablespace, database, ..Default::default() }.get_file_copy_marker();
    let bytes = b"copied without WAL";
    let hole_length = (PAGE_SIZE - bytes.len()) as u16;
    let image = PageImage { compression: 0, hole_offset: 0, hole_length, bytes };
    output.push_image(marker, &image, ImageAction::KeepLsn);
}

fn clear_directory(database: u32, tablespace: u32, first_relation: u32, output: &mut Output) {
    let first = RelationFile { tablespace, database, relation: first_relation, fork: Fork::Main };
    let last = RelationFile { relation: u32::MAX, fork: Fork::Init, ..first };
    output.truncate_files(first, last, 0);
}

fn truncate_relation(mut cursor: Cursor, output: &mut Output) -> Result {
    let block_count = cursor.take_u32()?;
    let file = take_relation(&mut cursor)?;
    let forks = cursor.take_u32()?;
    if forks & TRUNCATES_MAIN != 0 {
        output.truncate_files(file, file, block_count);
    }
    if forks & TRUNCATES_FREE_SPACE_MAP != 0 {
        let map = file.with_fork(Fork::FreeSpaceMap);
        output.truncate_files(map, map, count_free_space_map_blocks(block_count));
    }
    if forks & TRUNCATES_VISIBILITY_MAP != 0 {
        visibility::truncate_map(file.with_fork(Fork::VisibilityMap), block_count, output);
    }
    Ok(())
}

/// Returns the size of the free space map for `heap_block_count` blocks. The map is a tree of
/// three levels, stored depth first.
fn count_free_space_map_blocks(heap_block_count: u32) -> u32 {
    let leaf_count = heap_block_count.div_ceil(FREE_SPACE_MAP_FANOUT);
    let middle_count = heap_block_count / FREE_SPACE_MAP_FANOUT.pow(2) + 1;
    1 + middle_count + leaf_count
}
