//! Checks that a data directory has a file for each relation in its catalogs. Without a manifest,
//! nothing else shows that all files of a relation, a database or a tablespace are missing.
//!
//! A row counts only if it is certain to be current, so a complete directory always passes.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use bytes::Buf;
use surgepage_format::{PAGE_SIZE, Page};
use surgepage_postgres::{Fork, RelationFile};

use super::pages::BackupPages;
use super::source::SourceDirectory;
use crate::error::{Result, WithPath, refuse};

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
const PERSISTENCE_OFFSET: usize = 118;

// Bits of a row's `t_infomask`.
const XMAX_LOCK_ONLY: u16 = 0x80;
const XMIN_COMMITTED: u16 = 0x100;
const XMAX_INVALID: u16 = 0x800;
const XMAX_IS_MULTI: u16 = 0x1000;

const STATUS_COMMITTED: u8 = 1;
const STATUS_ABORTED: u8 = 2;

struct CatalogReader<'a> {
    directory: &'a Path,
    /// The paths of each fork's segments, by their first blocks.
    segments: BTreeMap<(RelationFile, u32), &'a str>,
    /// The replayed pages of a base backup. Rows may have changed while it was taken.
    backup_pages: Option<&'a BackupPages>,
    /// The segments of `pg_xact` that have been read.
    transaction_statuses: HashMap<u32, Vec<u8>>,
}

/// Checks a stopped server, or a base backup whose WAL changes no relation map.
pub fn check_relations(source: &SourceDirectory, backup_pages: Option<&BackupPages>) -> Result<()> {
    let paths = source.files.iter().map(|file| file.path.as_str());
    let segments = paths.filter_map(|path| Some((RelationFile::parse_path(path)?, path))).collect();
    let transaction_statuses = HashMap::new();
    let mut reader =
        CatalogReader { directory: &source.path, segments, backup_pages, transaction_statuses };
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
        for row in rows.iter().filter(|row| row.len() > PERSISTENCE_OFFSET) {
            let fork = match row[PERSISTENCE_OFFSET] {
                b'p' => Fork::Main,
                // A base backup has no other fork of an unlogged relation.
                b'u' if self.backup_pages.is_some() => Fork::Init,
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
            }
        }
        Ok(())
    }

    fn check_file(&self, file: RelationFile, description: &str) -> Result<()> {
        if !self.segments.contains_key(&(file, 0)) {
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
        let first_file = RelationFile { tablespace, database, relation: 0, fork: Fork::Main };
        let entry = self.segments.range((first_file, 0)..).next();
        let Some((_, path)) = entry
            .filter(|((file, _), _)| (file.tablespace, file.database) == (tablespace, database))
        else {
            refuse!(
                "{} has no files of {name}, in tablespace {tablespace}: the copy is incomplete, or \
                 a link in pg_tblspc is missing",
                self.directory.display()
            );
        };
        let path = self.directory.join(path).with_file_name("pg_filenode.map");
        let map = std::fs::read(&path).with_path(&path)?;
        if map.len() < 8 {
            refuse!("{} is incomplete", path.display());
        }
        let mut rows = Vec::new();
        for entry in map[8..].chunks_exact(8).take(read_u32(&map, 4) as usize) {
            let (id, file) =
                (read_u32(entry, 0), RelationFile { relation: read_u32(entry, 4), ..first_file });
            self.check_file(file, &format!("the catalog {id} of {name}"))?;
            if id == catalog {
                rows = self.read_rows(file)?;
            }
        }
        Ok(rows)
    }

    fn read_rows(&mut self, file: RelationFile) -> Result<Vec<Vec<u8>>> {
        let (mut rows, mut page) = (Vec::new(), [0; PAGE_SIZE]);
        let segments = self.segments.range((file, 0)..=(file, u32::MAX));
        for (first_block, path) in Vec::from_iter(segments.map(|(key, path)| (key.1, *path))) {
            let path = self.directory.join(path);
            let mut segment = File::open(&path).with_path(&path)?;
            for block in first_block.. {
                match segment.read_exact(&mut page) {
                    Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                    result => result.with_path(&path)?,
                }
                if self.backup_pages.is_none_or(|pages| !pages.is_changed(file.get_page_id(block)))
                {
                    for tuple in list_tuples(&page) {
                        if self.is_current(tuple)? {
                            rows.extend(tuple.get(tuple[22].into()..).map(<[u8]>::to_vec));
                        }
                    }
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
fn list_tuples(page: &Page) -> impl Iterator<Item = &[u8]> {
    const HEADER_BYTES: usize = 24;
    const NORMAL_POINTER: u32 = 1;
    let pointers = page.get(HEADER_BYTES..(&page[12..]).get_u16_le().into()).unwrap_or_default();
    (pointers.chunks_exact(4).map(|pointer| read_u32(pointer, 0)))
        .filter(|pointer| pointer >> 15 & 3 == NORMAL_POINTER)
        .filter_map(|pointer| page.get(pointer as usize & 0x7fff..)?.get(..pointer as usize >> 17))
        .filter(|tuple| tuple.len() >= HEADER_BYTES)
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    (&bytes[offset..]).get_u32_le()
}

/// A row of either catalog starts with its id and its name.
fn read_name(row: &[u8]) -> String {
    String::from_utf8_lossy(row[4..].split(|byte| *byte == 0).next().unwrap_or_default()).into()
}
