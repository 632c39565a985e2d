//! Reads `pg_class` and `pg_sequence` at the end of recovery, when no snapshot can be taken.
//!
//! The lists have every version of each row, and reading them sets no hint bit.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::buffers::{copy_page, count_permanent_blocks};
use crate::descriptor::Segment;
use crate::postgres::{self, BufferTag, Locator, MAIN_FORK};
use crate::retention::{iterate_items, read_u16, read_u32, read_u64};

const PG_CLASS: u32 = 1259;
const PG_SEQUENCE: u32 = 2224;
const BRIN_ACCESS_METHOD: u32 = 3580;

/// The transactions of a row version.
#[derive(Clone, Copy)]
struct RowVersion {
    xmin: u32,
    xmax: u32,
    infomask: u16,
}

const HEAP_XMIN_INVALID: u16 = 0x0200;

impl RowVersion {
    fn is_committed(self) -> bool {
        const HEAP_XMIN_COMMITTED: u16 = 0x0100;
        self.infomask & HEAP_XMIN_COMMITTED != 0
            || (self.infomask & HEAP_XMIN_INVALID == 0
                && postgres::TransactionIdDidCommit(self.xmin))
    }

    fn is_aborted(self) -> bool {
        !self.is_committed()
            && (self.infomask & HEAP_XMIN_INVALID != 0
                || postgres::TransactionIdDidAbort(self.xmin))
    }

    /// Returns whether a transaction, which may be uncommitted, has updated or deleted the row.
    fn has_updater(self) -> bool {
        const HEAP_XMAX_LOCK_ONLY: u16 = 0x0080;
        const HEAP_XMAX_INVALID: u16 = 0x0800;
        const HEAP_XMAX_IS_MULTI: u16 = 0x1000;
        self.infomask & (HEAP_XMAX_LOCK_ONLY | HEAP_XMAX_INVALID | HEAP_XMAX_IS_MULTI) == 0
    }

    fn is_replaced_by(self, xids: &[u32]) -> bool {
        self.has_updater() && xids.contains(&self.xmax)
    }

    fn is_deleted(self) -> bool {
        const HEAP_XMAX_COMMITTED: u16 = 0x0400;
        self.has_updater()
            && (self.infomask & HEAP_XMAX_COMMITTED != 0
                || postgres::TransactionIdDidCommit(self.xmax))
    }
}

/// A row of `pg_class`.
#[derive(Clone, Copy)]
pub struct Relation {
    pub oid: u32,
    pub locator: Locator,
    version: RowVersion,
}

/// A row of `pg_sequence`.
#[derive(Clone, Copy)]
pub struct SequenceOptions {
    pub increment: i64,
    pub min_value: i64,
    pub max_value: i64,
    version: RowVersion,
}

#[derive(Default)]
pub struct Catalog {
    pub sequences: Vec<Relation>,
    pub brin_indexes: Vec<Relation>,
    sequence_options: BTreeMap<u32, Vec<SequenceOptions>>,
    /// The rows in `pg_class` of each sequence, including unlogged ones.
    sequence_versions: BTreeMap<u32, Vec<RowVersion>>,
}

impl Catalog {
    /// Reads the catalog in `directory`. It is empty unless that is a database's default tablespace.
    pub fn read(directory: &Path) -> io::Result<Self> {
        let mut catalog = Self::default();
        let Some(pg_class) = find_pg_class(directory)? else { return Ok(catalog) };
        let (Locator([default_tablespace, database, _]), mut option_files) = (pg_class, Vec::new());
        visit_rows(pg_class, 120, |version, row| {
            let [oid, access_method, file_number, tablespace] =
                [0, 84, 88, 92].map(|offset| read_u32(row, offset));
            let tablespace = if tablespace == 0 { default_tablespace } else { tablespace };
            let locator = Locator([tablespace, database, file_number]);
            let relation = Relation { oid, locator, version };
            if row[119] == b'S' {
                catalog.sequence_versions.entry(oid).or_default().push(version);
            }
            // `relpersistence` and `relkind`.
            match &row[118..120] {
                b"pS" => catalog.sequences.push(relation),
                b"pi" if access_method == BRIN_ACCESS_METHOD => catalog.brin_indexes.push(relation),
                _ if oid == PG_SEQUENCE && !option_files.contains(&locator.0) => {
                    option_files.push(locator.0);
                }
                _ => {}
            }
        });
        for locator in option_files.into_iter().map(Locator) {
            visit_rows(locator, 40, |version, row| {
                let [increment, max_value, min_value] =
                    [16, 24, 32].map(|offset| read_u64(row, offset).cast_signed());
                let options = SequenceOptions { increment, min_value, max_value, version };
                catalog.sequence_options.entry(read_u32(row, 0)).or_default().push(options);
            });
        }
        Ok(catalog)
    }

    /// Returns the options in force for the file of `sequence`, unless that has been dropped.
    pub fn find_options(&self, sequence: Relation) -> Option<SequenceOptions> {
        match &self.sequence_options.get(&sequence.oid)?[..] {
            &[options] => Some(options),
            // A prepared transaction's file goes with that transaction's options.
            versions => {
                let is_file_committed = (self.sequences.iter())
                    .any(|row| row.locator.0 == sequence.locator.0 && row.version.is_committed());
                // A transaction that a crash interrupted has no abort record.
                let xids = self.list_preceding_xids(sequence);
                let rows = (versions.iter().copied())
                    .filter(|row| row.version.is_committed() || xids.contains(&row.version.xmin))
                    .filter(|row| is_file_committed || !row.version.is_replaced_by(&xids));
                rows.filter(|row| !row.version.is_deleted() && !row.version.is_aborted())
                    .max_by_key(|row| {
                        let is_match = row.version.is_committed() == is_file_committed;
                        (is_match, row.increment.unsigned_abs())
                    })
            }
        }
    }

    /// Returns the transactions whose updates led to the file of `sequence`. A change of a sequence's
    /// increment or bounds gives it a new file, so it updates `pg_class`. `OWNED BY` updates only
    /// `pg_sequence`.
    fn list_preceding_xids(&self, sequence: Relation) -> Vec<u32> {
        let option_versions = self.sequence_options[&sequence.oid].iter().map(|row| &row.version);
        let versions = self.sequence_versions[&sequence.oid].iter().chain(option_versions);
        let mut xids: Vec<_> = (self.sequences.iter())
            .filter(|row| row.locator.0 == sequence.locator.0 && !row.version.is_aborted())
            .map(|row| row.version.xmin)
            .collect();
        while let Some(version) =
            versions.clone().find(|row| xids.contains(&row.xmax) && !xids.contains(&row.xmin))
        {
            xids.push(version.xmin);
        }
        xids
    }
}

/// Lists the directories in which databases have their files.
pub fn list_database_directories() -> io::Result<Vec<PathBuf>> {
    let list_children = |parents: Vec<PathBuf>| -> io::Result<Vec<PathBuf>> {
        let mut children = Vec::new();
        for parent in parents.into_iter().filter(|path| path.is_dir()) {
            for entry in parent.read_dir()? {
                children.push(entry?.path());
            }
        }
        Ok(children)
    };
    let mut parents = list_children(list_children(vec!["pg_tblspc".into()])?)?;
    parents.push("base".into());
    Ok(list_children(parents)?.into_iter().filter(|path| path.is_dir()).collect())
}

fn find_pg_class(directory: &Path) -> io::Result<Option<Locator>> {
    let map = match fs::read(directory.join("pg_filenode.map")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    // A magic number and a count precede the pairs of OID and file number.
    let mut mappings = map.as_chunks::<8>().0.iter().skip(1);
    Ok(mappings.find(|mapping| read_u32(*mapping, 0) == PG_CLASS).and_then(|mapping| {
        let path = directory.join(read_u32(mapping, 4).to_string());
        Some(Segment::from_path(-1, path.to_str()?)?.first_page.locator)
    }))
}

/// Calls `visit` with the first `length` bytes of each row of the table at `locator`.
fn visit_rows(locator: Locator, length: usize, mut visit: impl FnMut(RowVersion, &[u8])) {
    for block in 0..count_permanent_blocks(locator, MAIN_FORK) {
        let page = copy_page(BufferTag { locator, fork: MAIN_FORK, block });
        for (_, tuple) in iterate_items(&page) {
            let header_bytes = tuple.get(22).copied().map_or(usize::MAX, usize::from);
            if let Some(row) = tuple.get(header_bytes..).and_then(|data| data.get(..length)) {
                let (xmin, xmax) = (read_u32(tuple, 0), read_u32(tuple, 4));
                visit(RowVersion { xmin, xmax, infomask: read_u16(tuple, 20) }, row);
            }
        }
    }
}
