//! The resource managers of PostgreSQL 18 and their record types.

use std::fmt;

/// The ids of the resource managers that this crate interprets.
pub(crate) mod manager {
    pub const XLOG: u8 = 0;
    pub const TRANSACTION: u8 = 1;
    pub const STORAGE: u8 = 2;
    pub const DATABASE: u8 = 4;
    pub const TABLESPACE: u8 = 5;
    pub const RELATION_MAP: u8 = 7;
    pub const HEAP2: u8 = 9;
    pub const HEAP: u8 = 10;
    pub const BTREE: u8 = 11;
    pub const HASH: u8 = 12;
    pub const GIN: u8 = 13;
    pub const GIST: u8 = 14;
    pub const SEQUENCE: u8 = 15;
    pub const SPGIST: u8 = 16;
    pub const BRIN: u8 = 17;
    pub const GENERIC: u8 = 20;
}

/// The opcodes of the transaction resource manager that end a transaction.
pub(crate) mod transaction {
    pub const COMMIT: u8 = 0;
    pub const ABORT: u8 = 2;
    pub const COMMIT_PREPARED: u8 = 3;
    pub const ABORT_PREPARED: u8 = 4;
}

/// For each resource manager id, its name and the names of its page-changing record types,
/// indexed by opcode. The names are those that `pg_waldump` prints. An opcode without block
/// references has an empty name.
#[rustfmt::skip]
const MANAGERS: [(&str, &[&str]); 22] = [
    ("XLOG", &["", "", "", "", "", "", "", "", "", "", "FPI_FOR_HINT", "FPI"]),
    ("Transaction", &[]),
    ("Storage", &[]),
    ("CLOG", &[]),
    ("Database", &[]),
    ("Tablespace", &[]),
    ("MultiXact", &[]),
    ("RelMap", &[]),
    ("Standby", &[]),
    ("Heap2", &[
        "", "PRUNE_ON_ACCESS", "PRUNE_VACUUM_SCAN", "PRUNE_VACUUM_CLEANUP", "VISIBLE",
        "MULTI_INSERT", "LOCK_UPDATED",
    ]),
    ("Heap", &["INSERT", "DELETE", "UPDATE", "", "HOT_UPDATE", "HEAP_CONFIRM", "LOCK", "INPLACE"]),
    ("Btree", &[
        "INSERT_LEAF", "INSERT_UPPER", "INSERT_META", "SPLIT_L", "SPLIT_R", "INSERT_POST", "DEDUP",
        "DELETE", "UNLINK_PAGE", "UNLINK_PAGE_META", "NEWROOT", "MARK_PAGE_HALFDEAD", "VACUUM", "",
        "META_CLEANUP",
    ]),
    ("Hash", &[
        "INIT_META_PAGE", "INIT_BITMAP_PAGE", "INSERT", "ADD_OVFL_PAGE", "SPLIT_ALLOCATE_PAGE",
        "SPLIT_PAGE", "SPLIT_COMPLETE", "MOVE_PAGE_CONTENTS", "SQUEEZE_PAGE", "DELETE",
        "SPLIT_CLEANUP", "UPDATE_META_PAGE", "VACUUM_ONE_PAGE",
    ]),
    ("Gin", &[
        "", "CREATE_PTREE", "INSERT", "SPLIT", "VACUUM_PAGE", "DELETE_PAGE", "UPDATE_META_PAGE",
        "INSERT_LISTPAGE", "DELETE_LISTPAGE", "VACUUM_DATA_LEAF_PAGE",
    ]),
    ("Gist", &["PAGE_UPDATE", "DELETE", "", "PAGE_SPLIT", "", "", "PAGE_DELETE"]),
    ("Sequence", &["LOG"]),
    ("SPGist", &[
        "", "ADD_LEAF", "MOVE_LEAFS", "ADD_NODE", "SPLIT_TUPLE", "PICKSPLIT", "VACUUM_LEAF",
        "VACUUM_ROOT", "VACUUM_REDIRECT",
    ]),
    ("BRIN", &[
        "CREATE_INDEX", "INSERT", "UPDATE", "SAMEPAGE_UPDATE", "REVMAP_EXTEND", "DESUMMARIZE",
    ]),
    ("CommitTs", &[]),
    ("ReplicationOrigin", &[]),
    ("Generic", &["Generic"]),
    ("LogicalMessage", &[]),
];

/// A resource manager and one of its operations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordType {
    /// The resource manager's id.
    pub manager: u8,
    /// The high four bits of `xl_info`, shifted down, without flag bits.
    pub opcode: u8,
}

impl RecordType {
    /// The last record of a server that has stopped cleanly. It also ends crash recovery.
    pub const SHUTDOWN_CHECKPOINT: Self = Self { manager: manager::XLOG, opcode: 0 };
    /// The record that ends any other checkpoint.
    pub const ONLINE_CHECKPOINT: Self = Self { manager: manager::XLOG, opcode: 1 };
    /// The record that creates a fork of a relation.
    pub const CREATE_FORK: Self = Self { manager: manager::STORAGE, opcode: 1 };
    /// The record that ends a WAL segment early.
    pub(crate) const SEGMENT_SWITCH: Self = Self { manager: manager::XLOG, opcode: 4 };
    /// The record from which a base backup is consistent.
    pub const BACKUP_END: Self = Self { manager: manager::XLOG, opcode: 5 };
    /// The record of a change to a setting that standbys depend on.
    pub const PARAMETER_CHANGE: Self = Self { manager: manager::XLOG, opcode: 6 };
    /// The record that commits a transaction that was not prepared.
    pub const COMMIT: Self = Self { manager: manager::TRANSACTION, opcode: transaction::COMMIT };
    /// The record of `COMMIT PREPARED`.
    pub const COMMIT_PREPARED: Self =
        Self { manager: manager::TRANSACTION, opcode: transaction::COMMIT_PREPARED };
    /// The record of `PREPARE TRANSACTION`.
    pub const PREPARE_TRANSACTION: Self = Self { manager: manager::TRANSACTION, opcode: 1 };
    /// The record of a copy of a database's directory, whose pages are not in the WAL.
    pub const COPY_DATABASE_FILES: Self = Self { manager: manager::DATABASE, opcode: 0 };
    /// The record that removes a database's directories.
    pub const DROP_DATABASE: Self = Self { manager: manager::DATABASE, opcode: 2 };
    /// The record that removes a tablespace's directory.
    pub const DROP_TABLESPACE: Self = Self { manager: manager::TABLESPACE, opcode: 1 };
    /// The record that deletes a row.
    pub const HEAP_DELETE: Self = Self { manager: manager::HEAP, opcode: 1 };
    /// The record that overwrites a catalog's row, whatever becomes of its transaction.
    pub const HEAP_INPLACE: Self = Self { manager: manager::HEAP, opcode: 7 };
    /// The record that replaces a `pg_filenode.map`.
    pub const UPDATE_RELATION_MAP: Self = Self { manager: manager::RELATION_MAP, opcode: 0 };
    /// The page image that precedes a change of hint bits.
    pub(crate) const HINT_IMAGE: Self = Self { manager: manager::XLOG, opcode: 10 };

    /// Reads the type from a `record` that holds at least the fixed header.
    #[inline]
    pub fn from_record(record: &[u8]) -> Self {
        use manager::{BRIN, HEAP, HEAP2, TRANSACTION};
        let (info, manager) = (record[16], record[17]);
        let has_flag_bit = matches!(manager, TRANSACTION | HEAP | HEAP2 | BRIN);
        Self { manager, opcode: info >> 4 & if has_flag_bit { 0x7 } else { 0xf } }
    }

    /// Returns every record type that changes pages through block references.
    pub fn list_page_changing() -> impl Iterator<Item = Self> {
        let managers = 0..MANAGERS.len() as u8;
        let types =
            managers.flat_map(|manager| (0..16).map(move |opcode| Self { manager, opcode }));
        types.filter(|record_type| record_type.changes_pages())
    }

    /// Returns whether the resource manager is part of PostgreSQL itself.
    #[inline]
    pub fn is_built_in(self) -> bool {
        usize::from(self.manager) < MANAGERS.len()
    }

    /// Returns whether records of this type have block references.
    #[inline]
    pub fn changes_pages(self) -> bool {
        self.get_operation_name().is_some()
    }

    /// See [`super::WalCutter::get_last_identifying_record`].
    #[inline]
    pub(crate) fn is_identifying(self) -> bool {
        matches!(self, Self::BACKUP_END | Self::SHUTDOWN_CHECKPOINT | Self::ONLINE_CHECKPOINT)
            || matches!(
                (self.manager, self.opcode),
                (manager::TRANSACTION, transaction::COMMIT..=transaction::ABORT_PREPARED)
            )
    }

    /// Returns the name of the resource manager.
    pub fn get_manager_name(self) -> &'static str {
        MANAGERS.get(usize::from(self.manager)).map_or("custom", |(name, _)| name)
    }

    #[inline]
    fn get_operation_name(self) -> Option<&'static str> {
        let (_, operations) = MANAGERS.get(usize::from(self.manager))?;
        operations.get(usize::from(self.opcode)).copied().filter(|name| !name.is_empty())
    }
}

impl fmt::Display for RecordType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_operation_name() {
            Some(name) => write!(formatter, "{}/{name}", self.get_manager_name()),
            None => write!(formatter, "{}/{:#04x}", self.get_manager_name(), self.opcode << 4),
        }
    }
}
