//! Makes a base backup from a node in recovery consistent.

use std::ffi::c_int;

use crate::postgres;

const CONTROL_FILE_BYTES: usize = 296;
/// The offset of `checkPointCopy` in `ControlFileData`.
const CHECKPOINT_OFFSET: usize = 40;
/// The offset of `fullPageWrites` in `CheckPoint`.
const FULL_PAGE_WRITES_OFFSET: usize = 16;

unsafe extern "C" {
    static mut am_walsender: bool;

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

/// Lets a backup start at `checkpoint` even with `full_page_writes = off` on the primary. A stock
/// standby refuses that because the backup could copy a torn page, but a fetched page is whole.
///
/// # Safety
/// `checkpoint` must point to a writable `CheckPoint`.
pub unsafe fn allow_backup_from(checkpoint: *mut u8) {
    // SAFETY: guaranteed by the caller.
    unsafe { checkpoint.add(FULL_PAGE_WRITES_OFFSET).write_volatile(1) };
}

/// Covers the checkpoint at which recovery started. Later ones pass through redo.
pub fn allow_backup_from_initial_checkpoint() {
    // SAFETY: PostgreSQL has created the entry, and checks its size.
    // After recovery has started, only the start of a backup reads the flag.
    unsafe {
        if am_walsender && postgres::RecoveryInProgress() {
            let control_file =
                postgres::ShmemInitStruct(c"Control File".as_ptr(), CONTROL_FILE_BYTES, &mut false);
            allow_backup_from(control_file.cast::<u8>().add(CHECKPOINT_OFFSET));
        }
    }
}
