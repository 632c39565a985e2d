//! Finds the records that describe the server instead of a page.

use std::collections::{BTreeMap, BTreeSet};

use surgepage_format::Position;
use surgepage_postgres::wal::{BlockList, Frame, Record, RecordType, WalReader};
use surgepage_postgres_preload::message::MISSING_DATABASE_REASON;

use crate::control_file::ControlFile;
use crate::error::{Result, refuse};

/// What a range of WAL requires of the server that replays it.
#[derive(Default)]
pub struct WalSummary {
    /// The highest value to which each capacity setting changes, in the control file's order.
    pub capacity_changes: [u32; 5],
    pub prepared_xids: BTreeSet<u32>,
    /// The last contents of each relation map that changes, by tablespace and database.
    pub relation_maps: BTreeMap<(u32, u32), Vec<u8>>,
    /// The tablespace, the database, the file number and the fork number of each created fork.
    pub created_files: BTreeSet<[u32; 4]>,
    /// The database and the tablespace of each copy without WAL that has not been dropped.
    missing_databases: BTreeSet<(u32, u32)>,
    /// The transaction of each of those copies, until it commits.
    uncommitted_copies: BTreeMap<(u32, u32), u32>,
    /// The copies whose transactions never committed. Their directories belong to no database.
    pub abandoned_copies: BTreeSet<(u32, u32)>,
    custom_manager: Option<u8>,
    /// The start of the last record, if that is a shutdown checkpoint.
    pub final_shutdown: Option<Position>,
    /// Whether `wal_level` is `minimal` at the end of the range.
    pub has_minimal_level: bool,
    pub has_commit_at_minimal_level: bool,
    /// Whether a relation was created at that level, at which its first pages have no WAL.
    has_relation_without_wal: bool,
}

impl WalSummary {
    /// Starts a range at the checkpoint of `control_file`.
    pub fn new(control_file: &ControlFile) -> Self {
        Self { has_minimal_level: control_file.has_minimal_wal_level(), ..Self::default() }
    }

    pub fn add_batch(&mut self, start: Position, batch: &[u8]) {
        visit_records(start, batch, |record_start, record_type, record| {
            self.final_shutdown =
                (record_type == RecordType::SHUTDOWN_CHECKPOINT).then_some(record_start);
            self.add_record(record_type, record);
        });
    }

    fn add_record(&mut self, record_type: RecordType, record: &[u8]) {
        let xid = bytes::Buf::get_u32_le(&mut &record[4..]);
        match record_type {
            RecordType::COMMIT | RecordType::COMMIT_PREPARED => {
                self.has_commit_at_minimal_level |= self.has_minimal_level;
                self.uncommitted_copies.retain(|_, copy_xid| *copy_xid != xid);
            }
            RecordType::SHUTDOWN_CHECKPOINT => {
                for copy in std::mem::take(&mut self.uncommitted_copies).into_keys() {
                    self.abandoned_copies.extend(self.missing_databases.take(&copy));
                }
            }
            RecordType::CREATE_FORK => {
                self.has_relation_without_wal |= self.has_minimal_level;
                // A database whose move to the tablespace failed has started to use the directory.
                if let [tablespace, database, relation, fork] = list_words(record)[..] {
                    self.created_files.insert([tablespace, database, relation, fork]);
                    self.missing_databases
                        .extend(self.abandoned_copies.take(&(database, tablespace)));
                }
            }
            RecordType::PARAMETER_CHANGE => {
                // The level follows the capacity settings.
                self.has_minimal_level = list_words(record).get(5) == Some(&0);
                for (capacity, value) in self.capacity_changes.iter_mut().zip(list_words(record)) {
                    *capacity = value.max(*capacity);
                }
            }
            RecordType::UPDATE_RELATION_MAP => {
                if let [database, tablespace, _length, ref words @ ..] = list_words(record)[..] {
                    let map = words.iter().flat_map(|word| word.to_le_bytes()).collect();
                    self.relation_maps.insert((tablespace, database), map);
                }
            }
            RecordType::PREPARE_TRANSACTION => _ = self.prepared_xids.insert(xid),
            RecordType::COPY_DATABASE_FILES => {
                if let [database, tablespace, ..] = list_words(record)[..] {
                    self.missing_databases.insert((database, tablespace));
                    // A move to a tablespace is logged before its transaction has an id, so the
                    // WAL cannot show that it never committed.
                    match xid {
                        0 => self.uncommitted_copies.remove(&(database, tablespace)),
                        _ => self.uncommitted_copies.insert((database, tablespace), xid),
                    };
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
        }
    }

    pub fn check_wal_level(&self) -> Result<()> {
        if self.has_relation_without_wal {
            refuse!(
                "the primary ran with wal_level = minimal after the import, so its WAL lacks pages: \
                 import a new base backup"
            );
        }
        Ok(())
    }

    /// Fails if page servers lack some effect of the WAL.
    pub fn check_completeness(&self) -> Result<()> {
        self.check_wal_level()?;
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
    visit_records(start, batch, |_, record_type, record| {
        is_found |= record_type == RecordType::BACKUP_END
            && record.ends_with(&backup_start.0.to_le_bytes());
    });
    is_found
}

fn visit_records(
    start: Position,
    batch: &[u8],
    mut visit: impl FnMut(Position, RecordType, &[u8]),
) {
    let (mut reader, mut scratch) = (WalReader::new(start, batch, None), Vec::new());
    loop {
        match reader.read_frame(&mut scratch) {
            Ok(Frame::Record { start, bytes }) => {
                visit(start, RecordType::from_record(bytes), bytes)
            }
            Ok(Frame::Zeros) => reader.skip_bytes(8),
            Ok(Frame::Incomplete) | Err(_) => return,
        }
    }
}

/// Returns whether `batch` has the record of a checkpoint whose redo begins at `redo_start`.
pub fn has_checkpoint(start: Position, batch: &[u8], redo_start: Position) -> bool {
    let (expected, mut is_found) = ([redo_start.0 as u32, (redo_start.0 >> 32) as u32], false);
    visit_records(start, batch, |_, record_type, record| {
        is_found |= [RecordType::SHUTDOWN_CHECKPOINT, RecordType::ONLINE_CHECKPOINT]
            .contains(&record_type)
            && list_words(record).starts_with(&expected);
    });
    is_found
}

/// Returns the main data of `record` as 32-bit integers.
fn list_words(record: &[u8]) -> Vec<u32> {
    let mut blocks = BlockList::new();
    let main_data = Record::decode(record, &mut blocks).map_or(&[][..], |record| record.main_data);
    main_data.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect()
}
