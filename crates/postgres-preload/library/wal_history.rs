//! Old WAL segments, which the agent fetches because this node has not kept them, or which it
//! recycles.

use std::ffi::c_int;
use std::{fs, io};

use crate::agent::send_request;
use crate::descriptor::OpenFile;
use crate::message::Request;
use crate::wal_control::XLogGetLastRemovedSegno;
use crate::{libc, postgres};

/// Handles a failed `open`. Returns whether `path` is an old WAL segment that the agent has now
/// fetched. Otherwise `errno` has the reason.
pub fn fetch_missing_segment(path: &str, flags: c_int) -> bool {
    const ENOENT: c_int = 2;
    // SAFETY: the pointer is this thread's `errno`, and the variables are constant in a process
    // that reads WAL.
    unsafe {
        let errno = libc::__errno_location();
        // Recovery opens segments to find the end of the WAL.
        if *errno != ENOENT || flags & libc::O_ACCMODE != 0 || postgres::is_startup_process() {
            return false;
        }
        let Some(OpenFile::Wal { high_bits, index }) = OpenFile::from_path(-1, path) else {
            return false;
        };
        let start = get_segment_start(high_bits, index);
        let segment_bytes = postgres::wal_segment_size as u64;
        let old_numbers = XLogGetLastRemovedSegno() + 1..postgres::GetRedoRecPtr() / segment_bytes;
        if !old_numbers.contains(&(start / segment_bytes)) {
            return false;
        }
        let is_fetched = send_request(Request::FetchWalSegment { start }, &mut []).is_ok();
        *errno = libc::EIO;
        is_fetched
    }
}

/// Returns whether renaming `source` would recycle a segment on a read node.
pub fn is_recycling_in_recovery(source: &str) -> bool {
    matches!(OpenFile::from_path(-1, source), Some(OpenFile::Wal { .. }))
        && postgres::is_checkpointer()
        && postgres::RecoveryInProgress()
}

/// Creates an empty segment at `target`, and removes `source`. Recovery could take old bytes after
/// the end of the log for the start of a record, and a promotion would then write after them.
pub fn replace_recycled_segment(source: &str, target: &str) -> io::Result<()> {
    const TEMPORARY_PATH: &str = "pg_wal/xlogtemp.recycled";
    fs::File::create(TEMPORARY_PATH)?.set_len(fs::metadata(source)?.len())?;
    fs::rename(TEMPORARY_PATH, target)?;
    fs::remove_file(source)
}

/// Converts the two numbers that follow the timeline in a segment's name.
pub fn get_segment_start(high_bits: u64, index: u64) -> u64 {
    // SAFETY: the variable is constant once the control file has been read.
    (high_bits << 32) + index * unsafe { postgres::wal_segment_size } as u64
}
