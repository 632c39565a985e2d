//! Finds the relation files that a failed copy has shortened, from the pages that refer past their ends.

use std::collections::{BTreeMap, BTreeSet};

use surgepage_format::{PAGE_SIZE, Page};
use surgepage_postgres::Fork;
use surgepage_postgres_preload::retention::{is_page_new, iterate_items, read_u16};

use super::catalog::{CatalogReader, PERSISTENCE_OFFSET, list_tuples, read_name, read_u32};
use super::empty_files::{
    BTREE, HEAP, INDEX_METHODS, KIND_OFFSET, Relation, ValidIndex, list_valid_indexes,
};
use crate::error::{Result, refuse};

const HEADER_BYTES: usize = 24;
/// PostgreSQL extends a table by at most this many pages at once, and uses the first of them.
const MAX_EXTENSION_PAGE_COUNT: u32 = 64;
/// By default, `ANALYZE` counts every row of a table with at most this many pages.
const SAMPLE_PAGE_COUNT: u32 = 30_000;

/// Fails if one of `relations`, which are those of `database` by their ids, has lost its last pages.
pub fn check_short_files(
    reader: &mut CatalogReader,
    relations: &BTreeMap<u32, Relation>,
    database: &str,
) -> Result<()> {
    let indexes = list_valid_indexes(reader, relations)?;
    let check_length = |relation: &Relation, min_page_count: u64, evidence: &str| {
        let page_count = reader.count_pages(relation.file);
        if u64::from(page_count) < min_page_count {
            refuse!(
                "the file {} of relation {} of {database} in {} has {page_count} pages instead of \
                 at least {min_page_count}, by {evidence}",
                relation.file.relation,
                read_name(relation.row),
                reader.directory.display()
            );
        }
        Ok(())
    };
    let check_references = |relation: &Relation, references: BlockReferences, evidence: &str| {
        if let Some(block) = references.absent_block {
            let page_count = reader.count_pages(relation.file) as usize;
            let present_count = page_count - references.absent_blocks.len();
            refuse!(
                "the file {} of relation {} of {database} in {} has {present_count} pages instead of \
                 {page_count}, and lacks page {block}, by {evidence}",
                relation.file.relation,
                read_name(relation.row),
                reader.directory.display()
            );
        }
        check_length(relation, references.end, evidence)
    };
    // Statistics are no proof: they can be restored, and outlast the reset of an unlogged relation.
    let check_statistics = |relation: &Relation| {
        if relation.row[PERSISTENCE_OFFSET] != b'p' || may_lack_only_empty_pages(reader, relation)?
        {
            return Ok(());
        }
        let evidence = "pg_class.relpages: copy the file again, or run ANALYZE on the table if the \
                        file is as short on the server";
        check_length(relation, relation.get_page_count_in_statistics().into(), evidence)
    };
    let mut indexed_tables = BTreeSet::new();
    for ValidIndex { index, table, may_be_partial } in indexes {
        if index.get_access_method() == BTREE {
            let create_references = |relation: &Relation| BlockReferences {
                absent_blocks: reader.list_absent_blocks(relation.file),
                ..BlockReferences::default()
            };
            let mut references = BtreeReferences {
                index: create_references(index),
                table: create_references(table),
            };
            for block in 0..reader.count_pages(index.file) {
                references.add_page(&reader.read_page(index.file, block)?);
            }
            check_references(index, references.index, "its own links: the copy is incomplete")?;
            // VACUUM removes an index's entries before it truncates the table.
            if table.get_access_method() == HEAP {
                check_references(table, references.table, "its index: the copy is incomplete")?;
            }
            indexed_tables.extend((!may_be_partial).then_some(table.file));
        } else if INDEX_METHODS.contains(&index.get_access_method()) {
            check_statistics(index)?;
        }
    }
    for table in relations.values().filter(|relation| relation.get_access_method() == HEAP) {
        let visible_end = find_visible_end(reader, table)?;
        check_length(table, visible_end, "its visibility map: the copy is incomplete")?;
        if !indexed_tables.contains(&table.file) && table.row[KIND_OFFSET] != b't' {
            check_statistics(table)?;
        }
    }
    Ok(())
}

/// Returns whether `relation` is a table whose `relpages` may count the unused pages of its last
/// extension. No WAL record names those, so a backup or a standby can lack them.
fn may_lack_only_empty_pages(reader: &CatalogReader, relation: &Relation) -> Result<bool> {
    let (page_count, expected_count) =
        (reader.count_pages(relation.file), relation.get_page_count_in_statistics());
    let missing_count = expected_count.saturating_sub(page_count);
    if relation.get_access_method() != HEAP
        || !(1..MAX_EXTENSION_PAGE_COUNT).contains(&missing_count)
    {
        return Ok(false);
    } else if expected_count > SAMPLE_PAGE_COUNT {
        return Ok(true);
    }
    let mut row_count = 0;
    for block in 0..page_count {
        row_count += list_tuples(&reader.read_page(relation.file, block)?).count();
    }
    Ok(row_count as f32 >= relation.get_row_count_in_statistics())
}

/// The blocks of one file that the pages of a B-tree name.
#[derive(Default)]
struct BlockReferences {
    /// From [`CatalogReader::list_absent_blocks`].
    absent_blocks: BTreeSet<u32>,
    /// One of `absent_blocks` that a page names.
    absent_block: Option<u32>,
    /// One more than the highest block.
    end: u64,
}

impl BlockReferences {
    fn add_block(&mut self, block: u32) {
        self.end = self.end.max(u64::from(block) + 1);
        self.absent_block = self.absent_block.or(self.absent_blocks.get(&block).copied());
    }
}

struct BtreeReferences {
    index: BlockReferences,
    table: BlockReferences,
}

impl BtreeReferences {
    fn add_page(&mut self, page: &Page) {
        const LEAF: u16 = 0x01;
        const META: u16 = 0x08;
        const DELETED_OR_HALF_DEAD: u16 = 0x14;
        const ROOT_OFFSET: usize = HEADER_BYTES + 8;
        let special = &page[PAGE_SIZE - 16..];
        let (right_sibling, flags) = (read_u32(special, 4), read_u16(special, 12));
        if is_page_new(page) || flags & DELETED_OR_HALF_DEAD != 0 {
            return;
        }
        let link = if flags & META != 0 { read_u32(page, ROOT_OFFSET) } else { right_sibling };
        self.index.add_block(link);
        if flags & META != 0 {
            return;
        }
        let references = if flags & LEAF != 0 { &mut self.table } else { &mut self.index };
        // The first item of a page with a right sibling is its high key.
        let items = iterate_items(page).filter(|(number, _)| right_sibling == 0 || *number > 1);
        for block in items.filter_map(|(_, item)| find_last_block(item, flags & LEAF != 0)) {
            references.add_block(block);
        }
    }
}

/// Returns the block to which `item` points, or that of the last row in its posting list.
fn find_last_block(item: &[u8], is_leaf: bool) -> Option<u32> {
    const HAS_ALTERNATIVE_POINTER: u16 = 0x2000;
    const POSTING_COUNT_MASK: u16 = 0x0fff;
    const POINTER_BYTES: usize = 6;
    let read_block = |pointer: &[u8]| Some(read_u32(pointer.get(..4)?, 0).rotate_left(16));
    let header = item.get(..8)?;
    if !is_leaf || read_u16(header, 6) & HAS_ALTERNATIVE_POINTER == 0 {
        return read_block(header);
    }
    let last_index = (read_u16(header, 4) & POSTING_COUNT_MASK).checked_sub(1)?;
    read_block(item.get(read_block(header)? as usize + POINTER_BYTES * usize::from(last_index)..)?)
}

/// Returns one more than the highest block with a bit in the visibility map, as far as that is past
/// the end of `table`. A truncation clears those bits.
fn find_visible_end(reader: &CatalogReader, table: &Relation) -> Result<u64> {
    const BLOCKS_PER_PAGE: u32 = 4 * (PAGE_SIZE - HEADER_BYTES) as u32;
    let map = table.file.with_fork(Fork::VisibilityMap);
    for block in (reader.count_pages(table.file) / BLOCKS_PER_PAGE..reader.count_pages(map)).rev() {
        let bits = &reader.read_page(map, block)?[HEADER_BYTES..];
        if let Some(index) = bits.iter().rposition(|byte| *byte != 0) {
            let count = 4 * index as u64 + u64::from(bits[index].ilog2() / 2) + 1;
            return Ok(u64::from(block) * u64::from(BLOCKS_PER_PAGE) + count);
        }
    }
    Ok(0)
}
