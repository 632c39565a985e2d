//! Finds the records that describe the server instead of a page.

use std::collections::BTreeSet;

use surgepage_format::Position;
use surgepage_postgres::wal::{BlockList, Frame, Record, RecordType, WalReader};
use surgepage_postgres_preload::message::MISSING_DATABASE_REASON;

use crate::error::{Result, refuse};

/// What a range of WAL requires of the server that replays it.
#[derive(Default)]
pub struct WalSummary {
    /// The highest value to which each capacity setting changes, in the control file's order.
    pub capacity_changes: [u32; 5],
    pub prepares_transaction: bool,
    /// The database and the tablespace of each copy without WAL that has not been dropped.
    missing_databases: BTreeSet<(u32, u32)>,
    custom_manager: Option<u8>,
}

impl WalSummary {
    pub fn add_batch(&mut self, start: Position, batch: &[u8]) {
        visit_records(start, batch, |record_type, record| match record_type {
            RecordType::PARAMETER_CHANGE => {
                for (capacity, value) in self.capacity_changes.iter_mut().zip(list_words(record)) {
                    *capacity = value.max(*capacity);
                }
            }
            RecordType::PREPARE_TRANSACTION => self.prepares_transaction = true,
            RecordType::COPY_DATABASE_FILES => {
                if let [database, tablespace, ..] = list_words(record)[..] {
                    self.missing_databases.insert((database, tablespace));
                }
            }
            RecordType::DROP_DATABASE => {
                if let [database, _count, ref tablespaces @ ..] = list_words(record)[..] {
                    self.missing_databases
                        .retain(|copy| copy.0 != database || !tablespaces.contains(&copy.1));
                }
            }
            _ if !record_type.is_built_in() => self.custom_manager = Some(record_type.manager),
            _ => {}
        });
    }

    /// Fails if page servers lack some effect of the WAL.
    pub fn check_completeness(&self) -> Result<()> {
        if let Some((database, _)) = self.missing_databases.first() {
            refuse!("database {database} {MISSING_DATABASE_REASON}");
        }
        if let Some(id) = self.custom_manager {
            refuse!(
                "the WAL of custom resource manager {id} cannot be replayed: remove the extension \
                 that uses it, and import a new base backup"
            );
        }
        Ok(())
    }
}

/// Returns whether `batch` has the record that ends the backup that began at `backup_start`.
pub fn contains_backup_end(start: Position, batch: &[u8], backup_start: Position) -> bool {
    let mut is_found = false;
    visit_records(start, batch, |record_type, record| {
        is_found |= record_type == RecordType::BACKUP_END
            && record.ends_with(&backup_start.0.to_le_bytes());
    });
    is_found
}

fn visit_records(start: Position, batch: &[u8], mut visit: impl FnMut(RecordType, &[u8])) {
    let (mut reader, mut scratch) = (WalReader::new(start, batch, None), Vec::new());
    loop {
        match reader.read_frame(&mut scratch) {
            Ok(Frame::Record { bytes, .. }) => visit(RecordType::from_record(bytes), bytes),
            Ok(Frame::Zeros) => reader.skip_bytes(8),
            Ok(Frame::Incomplete) | Err(_) => return,
        }
    }
}

/// Returns the main data of `record` as 32-bit integers.
fn list_words(record: &[u8]) -> Vec<u32> {
    let mut blocks = BlockList::new();
    let main_data = Record::decode(record, &mut blocks).map_or(&[][..], |record| record.main_data);
    main_data.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect()
}
