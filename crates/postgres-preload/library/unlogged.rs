//! Completes the reset of unlogged relations at the end of recovery.
//!
//! PostgreSQL removes their files before redo, and recognizes them by their init forks. A snapshot
//! from the middle of an index build has the main fork, and only redo creates the init fork.

use std::{fs, io};

use crate::descriptor::{Segment, is_unlogged};
use crate::postgres;

/// Runs after `open` has failed. If `path` was to be the copy of an init fork but exists, removes
/// what the snapshot has left of the relation. Returns whether to repeat the call.
pub fn remove_stale_forks(path: &str) -> bool {
    if io::Error::last_os_error().kind() != io::ErrorKind::AlreadyExists
        || Segment::from_path(-1, path).is_none()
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
