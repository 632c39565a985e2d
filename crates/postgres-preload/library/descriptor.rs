//! Remembers which of a process's descriptors are relation segments and which are WAL segments.
//!
//! PostgreSQL opens both by paths relative to the data directory. Free space maps and temporary
//! relations are ordinary local files, and have no entry.

use std::cell::RefCell;
use std::ffi::c_int;
use std::io::Write;
use std::mem::ManuallyDrop;
use std::ops::Range;

use crate::libc::SparseFile;
use crate::message::PageRange;
use crate::page_cache::PageKey;
use crate::postgres::{
    self, BufferTag, INIT_FORK, Locator, MAIN_FORK, SEGMENT_PAGES, VISIBILITY_MAP_FORK,
};

thread_local! {
    // Exit handlers still close files after thread-local destructors have run.
    static OPEN_FILES: ManuallyDrop<RefCell<Vec<Option<OpenFile>>>> =
        const { ManuallyDrop::new(RefCell::new(Vec::new())) };
}

#[derive(Clone, Copy)]
pub enum OpenFile {
    /// A file of the overlay.
    Relation(Segment),
    /// The empty state of an unlogged relation, which is both local and logged.
    InitFork(Segment),
    /// The main fork of an unlogged relation, while the end of recovery copies its init fork.
    InitForkCopy(Segment),
    /// A WAL segment, with the two numbers that follow the timeline in its name.
    Wal { high_bits: u64, index: u64 },
    /// A file with an absolute path, such as a backup that the server writes. It outlasts the node.
    External,
}

/// An open segment file of a main fork, a visibility map or an init fork.
#[derive(Clone, Copy)]
pub struct Segment {
    pub file: SparseFile,
    pub first_page: BufferTag,
    /// The path of the main fork's first segment, padded with zeros.
    relation_path: [u8; 64],
}

impl Segment {
    /// Returns `None` if `path` is not such a segment file.
    pub fn from_path(descriptor: c_int, path: &str) -> Option<Self> {
        let path = path.trim_start_matches("./");
        let mut components = path.split('/');
        let (tablespace, database) = match components.next()? {
            "global" => (1664, "0"),
            "base" => (1663, components.next()?),
            "pg_tblspc" => (components.next()?.parse().ok()?, components.nth(1)?),
            _ => return None,
        };
        let name = components.next()?;
        let (name, segment_number) = name.split_once('.').unwrap_or((name, "0"));
        let (relation, fork) = match name.split_once('_') {
            None => (name, MAIN_FORK),
            Some((relation, "vm")) => (relation, VISIBILITY_MAP_FORK),
            Some((relation, "init")) => (relation, INIT_FORK),
            Some(_) => return None,
        };
        let locator = Locator([tablespace, database.parse().ok()?, relation.parse().ok()?]);
        let block = segment_number.parse::<u32>().ok()?.checked_mul(SEGMENT_PAGES)?;
        let mut relation_path = [0; _];
        write!(&mut relation_path[..], "{}/{relation}", path.rsplit_once('/')?.0).ok()?;
        let first_page = BufferTag { locator, fork, block };
        Some(Self { file: SparseFile(descriptor), first_page, relation_path })
    }

    /// Returns the path of the first segment of the relation's main fork.
    pub fn get_relation_path(&self) -> &str {
        str::from_utf8(&self.relation_path).expect("the path is UTF-8").trim_end_matches('\0')
    }

    /// Returns the segment's own path, if it belongs to the main fork.
    pub fn format_main_fork_path(&self) -> Option<String> {
        let (path, number) = (self.get_relation_path(), self.first_page.block / SEGMENT_PAGES);
        (self.first_page.fork == MAIN_FORK)
            .then(|| if number == 0 { path.to_owned() } else { format!("{path}.{number}") })
    }

    pub fn get_page_key(&self, index: u64) -> PageKey {
        PageKey::from(self.first_page).add_pages(index as usize)
    }

    pub fn get_page_range(&self, Range { start, end }: Range<u64>) -> PageRange {
        PageRange { first_key: self.get_page_key(start), page_count: (end - start) as u32 }
    }

    /// Returns a hash that is the same in every process.
    pub fn compute_hash(&self) -> usize {
        postgres::BufTableHashCode(&self.first_page) as usize
    }
}

impl OpenFile {
    pub fn from_path(descriptor: c_int, path: &str) -> Option<Self> {
        if path.starts_with('/') {
            // PostgreSQL opens the control file by its absolute path. A read node writes that before
            // it evicts a recently changed page, so a sync would stop replay.
            return (!path.ends_with("/global/pg_control")).then_some(Self::External);
        }
        let Some(name) = path.strip_prefix("pg_wal/") else {
            let segment = Segment::from_path(descriptor, path)?;
            let is_init_fork = segment.first_page.fork == INIT_FORK;
            return Some(if is_init_fork {
                Self::InitFork(segment)
            } else {
                Self::Relation(segment)
            });
        };
        let parse_field = |range| u64::from_str_radix(name.get(range)?, 16).ok();
        let file = Self::Wal { high_bits: parse_field(8..16)?, index: parse_field(16..24)? };
        (name.len() == 24).then_some(file)
    }
}

pub fn get_open_file(descriptor: c_int) -> Option<OpenFile> {
    OPEN_FILES.with(|files| *files.borrow().get(usize::try_from(descriptor).ok()?)?)
}

pub fn set_open_file(descriptor: c_int, file: Option<OpenFile>) {
    let Ok(index) = usize::try_from(descriptor) else { return };
    OPEN_FILES.with(|files| {
        let mut files = files.borrow_mut();
        if index >= files.len() {
            files.resize(index + 1, None);
        }
        files[index] = file;
    });
}

/// Returns whether any of the process's files was opened through the hooks.
pub fn has_seen_open() -> bool {
    OPEN_FILES.with(|files| !files.borrow().is_empty())
}
