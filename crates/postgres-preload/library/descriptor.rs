//! Remembers which of a process's descriptors are relation segments and which are WAL segments.
//!
//! PostgreSQL opens both by paths relative to the data directory. Free space maps, init forks and
//! temporary relations are ordinary local files, and have no entry.

use std::cell::RefCell;
use std::ffi::c_int;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::ManuallyDrop;

use crate::libc::SparseFile;
use crate::message::MAX_PATH_BYTES;

thread_local! {
    // Exit handlers still close files after thread-local destructors have run.
    static OPEN_FILES: ManuallyDrop<RefCell<Vec<Option<OpenFile>>>> =
        const { ManuallyDrop::new(RefCell::new(Vec::new())) };
}

#[derive(Clone, Copy)]
pub enum OpenFile {
    Relation(Segment),
    /// The main fork of an unlogged relation, while the end of recovery copies its init fork.
    InitForkCopy,
    /// A WAL segment, with the two numbers that follow the timeline in its name.
    Wal {
        high_bits: u64,
        index: u64,
    },
}

/// An open segment file of a main fork or a visibility map.
#[derive(Clone, Copy)]
pub struct Segment {
    pub file: SparseFile,
    /// A hash of the path, the same in every process.
    pub hash: u64,
    path: [u8; MAX_PATH_BYTES],
    path_bytes: usize,
}

impl Segment {
    /// Returns `None` if `path` is not such a segment file.
    pub fn from_path(descriptor: c_int, path: &str) -> Option<Self> {
        let path = path.trim_start_matches("./");
        let separator_count = match path.split_once('/')?.0 {
            "global" => 1,
            "base" => 2,
            "pg_tblspc" => 4,
            _ => return None,
        };
        let name = path.splitn(separator_count + 1, '/').nth(separator_count)?;
        let (name, segment_number) = name.split_once('.').unwrap_or((name, "0"));
        segment_number.parse::<u32>().and(name.trim_end_matches("_vm").parse::<u32>()).ok()?;
        let mut path_buffer = [0; MAX_PATH_BYTES];
        path_buffer.get_mut(..path.len())?.copy_from_slice(path.as_bytes());
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(path);
        Some(Self { file: SparseFile(descriptor), hash, path: path_buffer, path_bytes: path.len() })
    }

    pub fn get_path(&self) -> &str {
        str::from_utf8(&self.path[..self.path_bytes]).expect("the path was copied from a string")
    }

    /// Returns whether this is a main fork whose relation has an init fork by now.
    pub fn is_unlogged(&self) -> bool {
        let path = self.get_path();
        let stem = path.split_once('.').map_or(path, |(stem, _)| stem);
        std::path::Path::new(&format!("{stem}_init")).exists()
    }
}

impl OpenFile {
    pub fn from_path(descriptor: c_int, path: &str) -> Option<Self> {
        let Some(name) = path.strip_prefix("pg_wal/") else {
            return Segment::from_path(descriptor, path).map(Self::Relation);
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
