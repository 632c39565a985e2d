//! Makes a base backup from a node in recovery consistent.

use std::ffi::c_int;

use crate::postgres;

unsafe extern "C" {
    static mut fullPageWrites: bool;

    fn XLogBeginInsert();
    fn XLogInsert(resource_manager: u8, info: u8) -> u64;
    fn XLogRegisterData(data: *const bool, length: u32);
    safe fn GetCurrentReplayRecPtr(timeline: Option<&mut u32>) -> u64;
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

/// Runs once a primary has opened. PostgreSQL logs a change of `full_page_writes` only at a reload, so
/// until the next checkpoint a read node would allow a backup of WAL without images.
pub fn log_disabled_full_page_writes() {
    const XLOG_FPW_CHANGE: (u8, u8) = (0, 0x80);
    // SAFETY: no other record is being assembled, and the data is static.
    unsafe {
        if !fullPageWrites {
            XLogBeginInsert();
            XLogRegisterData(&raw const fullPageWrites, 1);
            XLogInsert(XLOG_FPW_CHANGE.0, XLOG_FPW_CHANGE.1);
        }
    }
}
