//! Finds where `DROP DATABASE` and `DROP TABLESPACE` take effect. Both destroy their object before
//! they commit, so the position just before that commit would not have it.

use std::collections::HashMap;

use surgepage_format::{PageId, Position};
use surgepage_postgres::wal::{Record, RecordType};

use super::scan::ScannedRecord;

/// Returns whether `record` may be the first irreversible step of a drop. A database's row becomes
/// invalid through an in-place update, which no other shared catalog gets.
pub fn may_start_drop(record: &Record) -> bool {
    record.record_type == RecordType::DROP_TABLESPACE
        || (record.record_type == RecordType::HEAP_INPLACE && find_shared_page(record).is_some())
}

/// Finds the record at which one transaction made the database that it dropped invalid. That record
/// can precede the transaction's id, so only the deletion of the same row identifies it.
#[derive(Default)]
pub struct InvalidationSearch {
    /// The start of the last in-place update of each row, by its page and its item number.
    updates: HashMap<(PageId, [u8; 2]), Position>,
}

impl InvalidationSearch {
    /// Takes the records in log order. Returns the result once `xid` deletes the row.
    pub fn visit_record(&mut self, scanned: &ScannedRecord, xid: u32) -> Option<Position> {
        let record = &scanned.record;
        let page_id = find_shared_page(record)?;
        let find_row = |offset| Some((page_id, *record.main_data.get(offset..)?.first_chunk()?));
        match record.record_type {
            RecordType::HEAP_INPLACE => _ = self.updates.insert(find_row(0)?, scanned.start),
            RecordType::HEAP_DELETE if record.xid == xid => {
                return self.updates.get(&find_row(4)?).copied();
            }
            _ => {}
        }
        None
    }
}

fn find_shared_page(record: &Record) -> Option<PageId> {
    record.blocks.first().filter(|block| block.file.database == 0).map(|block| block.get_page_id())
}
