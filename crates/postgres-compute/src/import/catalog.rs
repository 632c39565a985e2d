//! Checks that a data directory has a file for each relation in its catalogs. Without a manifest,
//! nothing else shows that all files of a relation, a database or a tablespace are missing.
//!
//! A row counts only if it is certain to be current, so a complete directory has every such file.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Buf;
use surgepage_archive::PageSource;
use surgepage_format::{PAGE_SIZE, Page};
use surgepage_postgres::{Fork, RelationFile, SEGMENT_BLOCKS};

use super::empty_files::{KIND_OFFSET, Relation, check_empty_files, has_matching_page};
use super::pages::BackupPages;
use super::short_files::check_short_files;
use super::source::SourceDirectory;
use crate::control_file::TABLESPACE_VERSION_DIRECTORY;
use crate::error::{Result, WithPath, refuse};
use crate::snapshot::ListedFile;
use crate::xlog_record::WalSummary;

const DEFAULT_TABLESPACE: u32 = 1663;
const GLOBAL_TABLESPACE: u32 = 1664;
const PG_CLASS_ID: u32 = 1259;
const PG_DATABASE_ID: u32 = 1262;

// Offsets in a row of `pg_database`.
const CONNECTION_LIMIT_OFFSET: usize = 80;
const DEFAULT_TABLESPACE_OFFSET: usize = 92;
/// The connection limit of a database whose `DROP DATABASE` was interrupted.
const INVALID_DATABASE_LIMIT: u32 = -2_i32 as u32;

// Offsets in a row of `pg_class`.
const FILE_NUMBER_OFFSET: usize = 88;
const TABLESPACE_OFFSET: usize = 92;
pub const PERSISTENCE_OFFSET: usize = 118;

// Bits of a row's `t_infomask`.
const XMAX_LOCK_ONLY: u16 = 0x80;
const XMIN_COMMITTED: u16 = 0x100;
const XMAX_INVALID: u16 = 0x800;
const XMAX_IS_MULTI: u16 = 0x1000;

const STATUS_COMMITTED: u8 = 1;
const STATUS_ABORTED: u8 = 2;

pub struct CatalogReader<'a> {
    pub directory: &'a Path,
    /// Each fork's segments, by their first blocks.
    segments: BTreeMap<(RelationFile, u32), &'a ListedFile>,
    /// The replayed pages of a base backup, and its WAL.
    backup: Option<(&'a BackupPages, &'a WalSummary)>,
    /// The segments of `pg_xact` that have been read.
    transaction_statuses: HashMap<u32, Vec<u8>>,
    checks_lengths: bool,
}

/// Checks a stopped server, or a base backup at the end of its WAL. With `checks_lengths`, it reads
/// every B-tree.
pub fn check_relations(
    source: &SourceDirectory,
    backup: Option<(&BackupPages, &WalSummary)>,
    checks_lengths: bool,
) -> Result<()> {
    let files = source.files.iter();
    let segments =
        files.filter_map(|file| Some((RelationFile::parse_path(&file.path)?, file))).collect();
    let transaction_statuses = HashMap::new();
    let mut reader = CatalogReader {
        directory: &source.path,
        segments,
        backup,
        transaction_statuses,
        checks_lengths,
    };
    let databases = reader.read_mapped_catalog(GLOBAL_TABLESPACE, 0, PG_DATABASE_ID, "global")?;
    for row in databases.iter().filter(|row| row.len() >= DEFAULT_TABLESPACE_OFFSET + 4) {
        if read_u32(row, CONNECTION_LIMIT_OFFSET) != INVALID_DATABASE_LIMIT {
            let (tablespace, name) = (read_u32(row, DEFAULT_TABLESPACE_OFFSET), read_name(row));
            reader.check_database(tablespace, read_u32(row, 0), &format!("database {name}"))?;
        }
    }
    Ok(())
}

impl CatalogReader<'_> {
    fn check_database(&mut self, default_tablespace: u32, database: u32, name: &str) -> Result<()> {
        let rows = self.read_mapped_catalog(default_tablespace, database, PG_CLASS_ID, name)?;
        let (mut relations, mut unlogged_relations) = (BTreeMap::new(), BTreeMap::new());
        for row in rows.iter().filter(|row| row.len() > KIND_OFFSET) {
            let fork = match row[PERSISTENCE_OFFSET] {
                b'p' => Fork::Main,
                // A base backup has no other fork of an unlogged relation.
                b'u' if self.backup.is_some() => Fork::Init,
                b'u' => Fork::Main,
                _ => continue,
            };
            let (tablespace, database) = match read_u32(row, TABLESPACE_OFFSET) {
                0 => (default_tablespace, database),
                GLOBAL_TABLESPACE => (GLOBAL_TABLESPACE, 0),
                tablespace => (tablespace, database),
            };
            // The number is 0 for a relation without files, or one in a relation map.
            let relation = read_u32(row, FILE_NUMBER_OFFSET);
            if relation != 0 {
                let file = RelationFile { tablespace, database, relation, fork };
                self.check_file(file, &format!("relation {} of {name}", read_name(row)))?;
                if row[PERSISTENCE_OFFSET] == b'p' {
                    relations.insert(read_u32(row, 0), Relation { file, row });
                } else if fork == Fork::Main {
                    unlogged_relations.insert(read_u32(row, 0), Relation { file, row });
                }
            }
        }
        check_empty_files(self, &relations, name)?;
        if self.checks_lengths {
            relations.append(&mut unlogged_relations);
            check_short_files(self, &relations, name)?;
        }
        Ok(())
    }

    fn check_file(&self, file: RelationFile, description: &str) -> Result<()> {
        // A backup can list a directory before its WAL creates the file.
        let key = [file.tablespace, file.database, file.relation, file.fork as u32];
        if !self.segments.contains_key(&(file, 0))
            && !self.backup.is_some_and(|(_, wal)| wal.created_files.contains(&key))
        {
            refuse!(
                "{} lacks the file {} of {description}, in tablespace {}: the copy is incomplete, \
                 or a link in pg_tblspc is missing",
                self.directory.display(),
                file.relation,
                file.tablespace
            );
        }
        Ok(())
    }

    /// Checks every relation in the map of `database`, and returns the rows of its `catalog`.
    fn read_mapped_catalog(
        &mut self,
        tablespace: u32,
        database: u32,
        catalog: u32,
        name: &str,
    ) -> Result<Vec<Vec<u8>>> {
        let directory = self.directory.join(match tablespace {
            GLOBAL_TABLESPACE => "global".to_owned(),
            DEFAULT_TABLESPACE => format!("base/{database}"),
            _ => format!("pg_tblspc/{tablespace}/{TABLESPACE_VERSION_DIRECTORY}/{database}"),
        });
        let logged_map =
            self.backup.and_then(|(_, wal)| wal.relation_maps.get(&(tablespace, database)));
        if logged_map.is_none() && !directory.try_exists().with_path(&directory)? {
            refuse!(
                "{} has no files of {name}, in tablespace {tablespace}: the copy is incomplete, or \
                 a link in pg_tblspc is missing",
                self.directory.display()
            );
        }
        let path = directory.join("pg_filenode.map");
        let map = logged_map.cloned().map_or_else(|| std::fs::read(&path), Ok).with_path(&path)?;
        if map.len() < 8 {
            refuse!("{} is incomplete", path.display());
        }
        let mut rows = Vec::new();
        for entry in map[8..].chunks_exact(8).take(read_u32(&map, 4) as usize) {
            let (id, relation) = (read_u32(entry, 0), read_u32(entry, 4));
            let file = RelationFile { tablespace, database, relation, fork: Fork::Main };
            self.check_file(file, &format!("the catalog {id} of {name}"))?;
            if id == catalog {
                rows = self.read_rows(file)?;
                // No row may be certain, because a backup's `pg_xact` precedes the end of its WAL.
                if !has_matching_page(self, file, |page| list_tuples(page).next().is_some())? {
                    refuse!(
                        "{} is empty, but it is the catalog {id} of {name}: the copy is incomplete, \
                         or is a compute node's directory, which only pg_basebackup can copy",
                        directory.join(relation.to_string()).display()
                    );
                }
            }
        }
        Ok(rows)
    }

    pub fn count_pages(&self, file: RelationFile) -> u32 {
        if let Some((pages, _)) = self.backup {
            return pages.count_pages(file);
        }
        let segments = self.segments.range((file, 0)..=(file, u32::MAX));
        let lengths = segments.filter_map(|(_, segment)| segment.length);
        lengths.map(|length| (length / PAGE_SIZE as u64) as u32).sum()
    }

    /// Returns the blocks of `file` that are holes, because a backup's WAL has added later ones.
    pub fn list_absent_blocks(&self, file: RelationFile) -> BTreeSet<u32> {
        self.backup.map(|(pages, _)| pages.list_absent_blocks(file)).unwrap_or_default()
    }

    /// `block` must be below the result of [`Self::count_pages`].
    pub fn read_page(&self, file: RelationFile, block: u32) -> Result<Page> {
        let (mut page, index) = ([0; PAGE_SIZE], block % SEGMENT_BLOCKS);
        if let Some((pages, _)) = self.backup {
            pages.read_pages(file.get_page_id(block), std::slice::from_mut(&mut page))?;
        } else if let Some(segment) = self.segments.get(&(file, block - index)) {
            let (path, offset) =
                (self.directory.join(&segment.path), u64::from(index) * PAGE_SIZE as u64);
            File::open(&path)
                .and_then(|file| file.read_exact_at(&mut page, offset))
                .with_path(&path)?;
        }
        Ok(page)
    }

    /// Returns the rows of the catalog in `file` that are certain to be current.
    pub fn read_rows(&mut self, file: RelationFile) -> Result<Vec<Vec<u8>>> {
        let mut rows = Vec::new();
        for block in 0..self.count_pages(file) {
            for tuple in list_tuples(&self.read_page(file, block)?) {
                if self.is_current(tuple)? {
                    rows.extend(tuple.get(tuple[22].into()..).map(<[u8]>::to_vec));
                }
            }
        }
        Ok(rows)
    }

    fn is_current(&mut self, tuple: &[u8]) -> Result<bool> {
        let (xmin, xmax, flags) =
            (read_u32(tuple, 0), read_u32(tuple, 4), (&tuple[20..]).get_u16_le());
        let is_inserted =
            flags & XMIN_COMMITTED != 0 || self.read_status(xmin)? == STATUS_COMMITTED;
        let is_kept = flags & (XMAX_INVALID | XMAX_LOCK_ONLY) != 0
            || (flags & XMAX_IS_MULTI == 0 && self.read_status(xmax)? == STATUS_ABORTED);
        Ok(is_inserted && is_kept)
    }

    /// Returns 0, as for a transaction in progress, if `pg_xact` lacks `xid`.
    fn read_status(&mut self, xid: u32) -> Result<u8> {
        const SEGMENT_TRANSACTION_COUNT: u32 = 1 << 20;
        let (number, index) = (xid / SEGMENT_TRANSACTION_COUNT, xid % SEGMENT_TRANSACTION_COUNT);
        let path = self.directory.join(format!("pg_xact/{number:04X}"));
        let bytes = match self.transaction_statuses.entry(number) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(match std::fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
                result => result.with_path(&path)?,
            }),
        };
        Ok(bytes.get(index as usize / 4).map_or(0, |byte| byte >> (index % 4 * 2) & 3))
    }
}

/// Returns the tuples of a heap page that have at least a header.
pub fn list_tuples(page: &Page) -> impl Iterator<Item = &[u8]> {
    const HEADER_BYTES: usize = 24;
    const NORMAL_POINTER: u32 = 1;
    let pointers = page.get(HEADER_BYTES..(&page[12..]).get_u16_le().into()).unwrap_or_default();
    (pointers.chunks_exact(4).map(|pointer| read_u32(pointer, 0)))
        .filter(|pointer| pointer >> 15 & 3 == NORMAL_POINTER)
        .filter_map(|pointer| page.get(pointer as usize & 0x7fff..)?.get(..pointer as usize >> 17))
        .filter(|tuple| tuple.len() >= HEADER_BYTES)
}

pub fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    (&bytes[offset..]).get_u32_le()
}

/// A row of either catalog starts with its id and its name.
pub fn read_name(row: &[u8]) -> String {
    String::from_utf8_lossy(row[4..].split(|byte| *byte == 0).next().unwrap_or_default()).into()
}
