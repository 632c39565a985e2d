//! Makes a base backup complete, and one from a node in recovery consistent.

use std::ffi::c_int;
use std::io;

use crate::descriptor::Segment;
use crate::file_lengths::check_length;
use crate::postgres;
use crate::wal_control::GetCurrentReplayRecPtr;

unsafe extern "C" {
    safe fn get_backup_status() -> c_int;
}

pub fn is_taking_backup() -> bool {
    get_backup_status() != 0
}

/// Fails in a base backup if another program has cut `segment`. A backup takes the length from
/// `lstat`, and pads a file that ends earlier with zeros.
pub fn check_copied_segment(segment: &Segment) -> io::Result<()> {
    if is_taking_backup() { check_length(segment, segment.file.get_length()?) } else { Ok(()) }
}

/// Runs after a read. A backup's WAL ends at `minRecoveryPoint`, which must not precede any of its
/// pages. PostgreSQL advances that when it writes a page, but a fetched page was never written.
pub fn advance_min_recovery_point() {
    if is_taking_backup() && postgres::RecoveryInProgress() {
        postgres::XLogFlush(GetCurrentReplayRecPtr(None));
    }
}
