//! Finds the relation files that a failed copy has left empty or filled with zeros.

use std::collections::BTreeMap;

use bytes::Buf;
use surgepage_format::{PAGE_SIZE, Page};
use surgepage_postgres::RelationFile;
use surgepage_postgres_preload::retention::is_page_new;

use super::catalog::{CatalogReader, read_name, read_u32};
use crate::error::{Result, refuse};

const PG_INDEX_ID: u32 = 2610;

// Offsets in a row of `pg_class`.
const ACCESS_METHOD_OFFSET: usize = 84;
const PAGE_COUNT_OFFSET: usize = 96;
const ROW_COUNT_OFFSET: usize = 100;
pub const KIND_OFFSET: usize = 119;

// Offsets in a row of `pg_index`, which starts with the index's id.
const TABLE_OFFSET: usize = 4;
const IS_VALID_OFFSET: usize = 18;
const COLUMN_VECTORS_OFFSET: usize = 24;

pub const HEAP: u32 = 2;
pub const BTREE: u32 = 403;
/// B-tree, hash, GiST, GIN, BRIN and SP-GiST. Each has a first page even without entries.
pub const INDEX_METHODS: [u32; 6] = [BTREE, 405, 783, 2742, 3580, 4000];

/// A relation, and its row of `pg_class`.
pub struct Relation<'a> {
    pub file: RelationFile,
    pub row: &'a [u8],
}

impl Relation<'_> {
    pub fn get_access_method(&self) -> u32 {
        read_u32(self.row, ACCESS_METHOD_OFFSET)
    }

    pub fn get_page_count_in_statistics(&self) -> u32 {
        read_u32(self.row, PAGE_COUNT_OFFSET).cast_signed().max(0).cast_unsigned()
    }

    pub fn get_row_count_in_statistics(&self) -> f32 {
        f32::from_bits(read_u32(self.row, ROW_COUNT_OFFSET))
    }

    fn has_rows_in_statistics(&self) -> bool {
        self.get_page_count_in_statistics() > 0 && self.get_row_count_in_statistics() > 0.0
    }
}

/// Fails if one of `relations`, which are those of `database` by their ids, must have an initialized
/// page but has none.
pub fn check_empty_files(
    reader: &mut CatalogReader,
    relations: &BTreeMap<u32, Relation>,
    database: &str,
) -> Result<()> {
    let indexes = list_valid_indexes(reader, relations)?;
    let is_empty = |relation: &Relation| {
        has_matching_page(reader, relation.file, |page| !is_page_new(page))
            .map(|has_page| !has_page)
    };
    let refuse_relation = |relation: &Relation, reason: &str| -> Result<()> {
        refuse!(
            "the file {} of relation {} of {database} in {} is empty, but {reason}",
            relation.file.relation,
            read_name(relation.row),
            reader.directory.display()
        )
    };
    for ValidIndex { index, table, .. } in indexes {
        if INDEX_METHODS.contains(&index.get_access_method()) && is_empty(index)? {
            return refuse_relation(index, "it is a valid index: the copy is incomplete");
        }
        // VACUUM removes an index's entries before it truncates the table.
        if [table, index].map(Relation::get_access_method) == [HEAP, BTREE]
            && is_empty(table)?
            && has_matching_page(reader, index.file, has_btree_entries)?
        {
            return refuse_relation(table, "its index has entries: the copy is incomplete");
        }
    }
    for relation in relations.values() {
        if relation.row[KIND_OFFSET] == b'S' && is_empty(relation)? {
            return refuse_relation(relation, "it is a sequence: the copy is incomplete");
        }
        // Statistics are no proof: they can be restored, or outlast an interrupted VACUUM.
        // ANALYZE does not correct those of a TOAST table, whose B-tree has been checked.
        if relation.get_access_method() == HEAP
            && relation.row[KIND_OFFSET] != b't'
            && relation.has_rows_in_statistics()
            && is_empty(relation)?
        {
            return refuse_relation(
                relation,
                "pg_class.reltuples counts rows in it: copy the file again, or run ANALYZE on the \
                 relation if it is empty on the server too",
            );
        }
    }
    Ok(())
}

pub struct ValidIndex<'a, 'b> {
    pub index: &'a Relation<'b>,
    pub table: &'a Relation<'b>,
    pub may_be_partial: bool,
}

/// Returns whether a `row` of `pg_index` has `indexprs` or `indpred`, which follow four vectors.
fn has_expression(row: &[u8]) -> bool {
    let skip_vector = |offset: usize, _| {
        let length = read_u32(row.get(offset..offset + 4)?, 0) as usize >> 2;
        Some((offset + length).next_multiple_of(4))
    };
    (0..4).try_fold(COLUMN_VECTORS_OFFSET, skip_vector).is_none_or(|end| end < row.len())
}

/// Returns each valid index among `relations`.
pub fn list_valid_indexes<'a, 'b>(
    reader: &mut CatalogReader,
    relations: &'a BTreeMap<u32, Relation<'b>>,
) -> Result<Vec<ValidIndex<'a, 'b>>> {
    let Some(catalog) = relations.get(&PG_INDEX_ID) else { return Ok(Vec::new()) };
    let find_relations = |row: &Vec<u8>| {
        let [index, table] = [0, TABLE_OFFSET].map(|offset| relations.get(&read_u32(row, offset)));
        Some(ValidIndex { index: index?, table: table?, may_be_partial: has_expression(row) })
    };
    let rows = reader.read_rows(catalog.file)?;
    let valid_rows = rows.iter().filter(|row| row.get(IS_VALID_OFFSET) == Some(&1));
    Ok(valid_rows.filter_map(find_relations).collect())
}

pub fn has_matching_page(
    reader: &CatalogReader,
    file: RelationFile,
    is_match: fn(&Page) -> bool,
) -> Result<bool> {
    for block in 0..reader.count_pages(file) {
        if is_match(&reader.read_page(file, block)?) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_btree_entries(page: &Page) -> bool {
    const HEADER_BYTES: u16 = 24;
    const LEAF: u16 = 0x01;
    const DELETED_OR_HALF_DEAD: u16 = 0x14;
    let pointer_count = (&page[12..]).get_u16_le().saturating_sub(HEADER_BYTES) / 4;
    let special = &page[PAGE_SIZE - 16..];
    // The first item of a page with a right sibling is its high key.
    let (has_high_key, flags) = (read_u32(special, 4) != 0, (&special[12..]).get_u16_le());
    flags & (LEAF | DELETED_OR_HALF_DEAD) == LEAF && pointer_count > u16::from(has_high_key)
}
