//! Recognizes unlogged relations, and completes their reset at the end of recovery.
//!
//! Their pages can have any LSN: from the init fork, from another server's fake LSN counter, or from
//! a record that PostgreSQL wrote needlessly. Only the init fork identifies them. `SET TABLESPACE`
//! and `CREATE DATABASE` copy that fork last, so until then the copy's main fork has [`COPY_FLAG`].

use std::cell::Cell;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::{fs, io};

use crate::descriptor::Segment;
use crate::postgres;

/// The sticky bit, which has no other meaning for a file.
const COPY_FLAG: u32 = 0o1000;

unsafe extern "C" {
    static mut ProcLastRecPtr: u64;
}

thread_local! {
    /// The last relation that this process created, and the process's last WAL record before that.
    static LAST_CREATION: Cell<Option<([u32; 3], u64)>> = const { Cell::new(None) };
}

/// Returns whether `path` is a segment of a relation that has an init fork by now.
pub fn is_unlogged(path: &str) -> bool {
    Segment::from_path(-1, path).is_some_and(|segment| has_init_fork(&segment).unwrap_or(false))
}

/// Returns whether `segment` belongs to an unlogged relation, or to an incomplete copy of one.
pub fn is_segment_unlogged(segment: &Segment) -> io::Result<bool> {
    // The flag is cleared after the init fork is created, so it is read first.
    Ok(get_mode(segment)? & COPY_FLAG != 0 || has_init_fork(segment)?)
}

/// Runs after `segment` was created.
pub fn record_creation(segment: &Segment) {
    let tag = segment.first_page;
    if tag.fork == postgres::INIT_FORK {
        // A flag that remains is redundant.
        let _ = get_mode(segment).and_then(|mode| set_mode(segment, mode & !COPY_FLAG));
    } else if (tag.fork, tag.block) == (postgres::MAIN_FORK, 0) && !postgres::RecoveryInProgress() {
        LAST_CREATION.set(Some((tag.locator.0, get_last_record_start())));
    }
}

/// Runs before a write extends `segment`. PostgreSQL logs the creation of a permanent relation at
/// once, so a relation is unlogged if its creator has logged nothing since.
pub fn mark_unlogged_copy(segment: &Segment) -> io::Result<()> {
    if LAST_CREATION.get() == Some((segment.first_page.locator.0, get_last_record_start())) {
        set_mode(segment, get_mode(segment)? | COPY_FLAG)?;
        LAST_CREATION.set(None);
    }
    Ok(())
}

fn get_last_record_start() -> u64 {
    // SAFETY: the variable is private to this single-threaded process.
    unsafe { ProcLastRecPtr }
}

fn has_init_fork(segment: &Segment) -> io::Result<bool> {
    fs::exists(format!("{}_init", segment.get_relation_path()))
}

fn get_mode(segment: &Segment) -> io::Result<u32> {
    Ok(fs::metadata(segment.get_relation_path())?.mode())
}

fn set_mode(segment: &Segment, mode: u32) -> io::Result<()> {
    fs::set_permissions(segment.get_relation_path(), fs::Permissions::from_mode(mode))
}

/// Runs after `open` has failed. If `path` was to be the copy of an init fork but exists, removes
/// what the snapshot has left of the relation. Returns whether to repeat the call.
///
/// PostgreSQL removes unlogged files before redo. A snapshot from the middle of an index build has
/// the main fork, and only redo creates the init fork. Redo also tries to create an existing init
/// fork, which must stay.
pub fn remove_stale_forks(path: &str) -> bool {
    if io::Error::last_os_error().kind() != io::ErrorKind::AlreadyExists
        || Segment::from_path(-1, path).is_none_or(|segment| {
            (segment.first_page.fork, segment.first_page.block) != (postgres::MAIN_FORK, 0)
        })
        || !postgres::RecoveryInProgress()
    {
        return false;
    }
    let fork_suffixes: &[&str] = if is_unlogged(path) { &["", "_fsm", "_vm"] } else { &[] };
    for fork_suffix in fork_suffixes {
        let _ = fs::remove_file(format!("{path}{fork_suffix}"));
        let mut number = 1;
        while fs::remove_file(format!("{path}{fork_suffix}.{number}")).is_ok() {
            number += 1;
        }
    }
    true
}
