//! Makes a base backup from a node in recovery consistent.

use std::ffi::c_int;

use crate::postgres;
use crate::wal_control::GetCurrentReplayRecPtr;

unsafe extern "C" {
    safe fn get_backup_status() -> c_int;
}

pub fn is_taking_backup() -> bool {
    get_backup_status() != 0
}

/// Runs after a read. A backup's WAL ends at `minRecoveryPoint`, which must not precede any of its
/// pages. PostgreSQL advances that when it writes a page, but a fetched page was never written.
pub fn advance_min_recovery_point() {
    if is_taking_backup() && postgres::RecoveryInProgress() {
        postgres::XLogFlush(GetCurrentReplayRecPtr(None));
    }
}
