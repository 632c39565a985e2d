//! Checks that a stock data directory is complete, and that it does not change while it is read.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};
use surgepage_format::PAGE_SIZE;
use surgepage_postgres::{Fork, RelationFile, SEGMENT_BLOCKS};

use surgepage_postgres_preload::settings::{RESTRICTED_SETTINGS, Restriction};

use crate::control_file::{ControlFile, TABLESPACE_VERSION_DIRECTORY};
use crate::error::{Result, WithPath, refuse};
use crate::snapshot::{FileKind, FileVersion, ListedFile, list_files};

/// A base backup or a stopped server, as it was at one moment.
pub struct SourceDirectory {
    pub path: PathBuf,
    pub control_file: ControlFile,
    /// The database's files.
    pub files: Vec<ListedFile>,
}

/// Returns the setting of `line` if that gives a file of access rules an absolute path.
fn find_outside_access_file(line: &str) -> Option<&'static str> {
    let mut words = line.split([' ', '\t', '=', '\'']).filter(|word| !word.is_empty());
    let (name, value) = (words.next()?, words.next()?);
    let mut settings = RESTRICTED_SETTINGS.iter();
    let setting = settings.find(|setting| setting.name.eq_ignore_ascii_case(name))?;
    (setting.restriction == Restriction::DataFile && value.starts_with('/')).then_some(setting.name)
}

impl SourceDirectory {
    /// Fails if the server keeps its settings or access rules elsewhere: defaults would replace them.
    pub fn check_configuration_files(&self) -> Result<()> {
        for name in ["postgresql.conf", "pg_hba.conf"] {
            if !self.path.join(name).exists() {
                refuse!(
                    "{} has no {name}: copy the server's configuration files into it",
                    self.path.display()
                );
            }
        }
        // Once imported, the configuration can be edited only on a running node.
        for file_name in ["postgresql.conf", "postgresql.auto.conf"] {
            let path = self.path.join(file_name);
            let bytes = std::fs::read(&path).unwrap_or_default();
            if let Some(name) =
                String::from_utf8_lossy(&bytes).lines().find_map(find_outside_access_file)
            {
                refuse!(
                    "{} sets {name} to a file of one machine: copy that file into {}, and remove \
                     the setting or make it relative",
                    path.display(),
                    self.path.display()
                );
            }
        }
        Ok(())
    }

    pub fn open(path: &Path) -> Result<Self> {
        let control_file = ControlFile::read(path)?;
        let files = list_files(path, FileKind::Database, true)?;
        Ok(Self { path: path.to_owned(), control_file, files })
    }

    /// Fails if a file of the database has changed since [`Self::open`].
    pub fn check_unchanged(&self) -> Result<()> {
        let current = Self::open(&self.path)?;
        if current.control_file != self.control_file
            || compute_fingerprint(&current.files) != compute_fingerprint(&self.files)
        {
            refuse!("{} changed while it was read: keep its server stopped", self.path.display());
        }
        Ok(())
    }

    /// Fails unless each tablespace in `pg_tblspc` or `tablespace_map` has its directory.
    pub fn check_tablespaces(&self) -> Result<()> {
        let map_path = self.path.join("tablespace_map");
        let map = match fs::read(&map_path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            result => result.with_path(&map_path)?,
        };
        let map = String::from_utf8_lossy(&map);
        let mapped_ids = map.lines().filter_map(|line| line.split(' ').next());
        let linked_ids = self.files.iter().filter_map(|file| file.path.strip_prefix("pg_tblspc/"));
        for id in mapped_ids.chain(linked_ids).filter_map(|id| id.parse::<u32>().ok()) {
            let path = self.path.join(format!("pg_tblspc/{id}/{TABLESPACE_VERSION_DIRECTORY}"));
            if !path.try_exists().with_path(&path)? {
                refuse!(
                    "tablespace {id} has no directory {}: mount its volume, or link pg_tblspc/{id} \
                     to its location in tablespace_map",
                    path.display()
                );
            }
        }
        Ok(())
    }

    /// Fails if a relation's other files or the catalogs show that one is missing or cut short. That
    /// holds only for a stopped server, since relations grow and vanish during a backup. With
    /// `checks_lengths`, it reads every B-tree.
    pub fn check_relation_files(&self, checks_lengths: bool) -> Result<()> {
        const SEGMENT_BYTES: u64 = SEGMENT_BLOCKS as u64 * PAGE_SIZE as u64;
        let segments: HashMap<_, _> = (self.files.iter())
            .filter_map(|listed| {
                let (file, first_block) = RelationFile::parse_path(&listed.path)?;
                Some((file.get_page_id(first_block), (file, listed.length?, &listed.path)))
            })
            .collect();
        let get_length = |file: RelationFile, block| {
            segments.get(&file.get_page_id(block)).map(|&(_, length, _)| length)
        };
        for (first_page, &(file, length, path)) in &segments {
            let problem = match first_page.block.checked_sub(SEGMENT_BLOCKS) {
                // A truncation or a drop leaves empty files.
                _ if length == 0 => continue,
                Some(block) if get_length(file, block) != Some(SEGMENT_BYTES) => "previous segment",
                None if get_length(file.with_fork(Fork::Main), 0).is_none() => "main fork",
                _ => continue,
            };
            refuse!("the {problem} of {} is missing or incomplete", self.path.join(path).display());
        }
        super::catalog::check_relations(self, None, checks_lengths)
    }
}

/// Returns a digest of the names, lengths and modification times of the regular `files`.
pub fn compute_fingerprint(files: &[ListedFile]) -> String {
    let versions: BTreeMap<_, _> = (files.iter().filter(|file| file.length.is_some()))
        .map(|file| (&file.path, FileVersion::from_metadata(&file.metadata)))
        .collect();
    let mut hasher = Sha256::new();
    for (path, version) in versions {
        hasher.update(format!("{path} {} {}\n", version.length, version.unix_time.as_nanos()));
    }
    hex::encode(&hasher.finalize()[..8])
}
