//! PostgreSQL's shared state of the WAL, with its positions and the segments that it retains.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::postgres;

/// `XLogCtlData`. PostgreSQL accesses each of these fields with one aligned load or store.
#[repr(C)]
struct WalControl {
    _insert_positions: [AtomicU64; 20],
    full_page_writes: AtomicBool,
    _locks_and_requests: [AtomicU64; 7],
    oldest_slot_position: AtomicU64,
    last_removed_segment: AtomicU64,
    _fake_lsn_and_last_switch: [AtomicU64; 3],
    finished_insert_end: AtomicU64,
    write_position: AtomicU64,
}

/// `XLogRecoveryCtlData`.
#[repr(C)]
struct RecoveryControl {
    _latch_and_last_record: [AtomicU64; 6],
    replay_end: AtomicU64,
}

static RECOVERY_CONTROL: OnceLock<&RecoveryControl> = OnceLock::new();
static WAL_CONTROL: OnceLock<&WalControl> = OnceLock::new();

unsafe extern "C" {
    static mut wal_keep_size_mb: c_int;
    /// Also copies the shared write and flush positions to the private ones.
    safe fn GetXLogWriteRecPtr() -> u64;
    pub safe fn GetCurrentReplayRecPtr(timeline: Option<&mut u32>) -> u64;
    safe fn XLOGShmemSize() -> usize;
    safe fn XLogRecoveryShmemSize() -> usize;
    pub safe fn XLogGetLastRemovedSegno() -> u64;
    safe fn XLogSetReplicationSlotMinimumLSN(position: u64);
}

/// Finds both structs and checks their layouts, which are private to PostgreSQL.
///
/// # Safety
/// The caller must be `shmem_startup_hook`.
pub unsafe fn attach_wal_control() {
    // SAFETY: PostgreSQL has created the entry with this name and size, and never frees it.
    let control: &WalControl = unsafe {
        &*postgres::ShmemInitStruct(c"XLOG Ctl".as_ptr(), XLOGShmemSize(), &mut false).cast()
    };
    for value in [1, 0] {
        XLogSetReplicationSlotMinimumLSN(2 * value);
        control.last_removed_segment.store(value, SeqCst);
        control.write_position.store(3 * value, SeqCst);
        let slot_position = control.oldest_slot_position.load(SeqCst);
        let actual = [slot_position, XLogGetLastRemovedSegno(), GetXLogWriteRecPtr()];
        assert_eq!(actual, [2 * value, value, 3 * value], "XLogCtlData has an unsupported layout");
    }
    WAL_CONTROL.get_or_init(|| control);
    // SAFETY: as above.
    RECOVERY_CONTROL.get_or_init(|| unsafe {
        let name = c"XLOG Recovery Ctl".as_ptr();
        &*postgres::ShmemInitStruct(name, XLogRecoveryShmemSize(), &mut false).cast()
    });
    for value in [1, 0] {
        set_replay_end(value);
        let actual = GetCurrentReplayRecPtr(None);
        assert_eq!(actual, value, "XLogRecoveryCtlData has an unsupported layout");
    }
}

/// Sets the end of the record that is being replayed.
pub fn set_replay_end(end: u64) {
    RECOVERY_CONTROL.get().expect("shared memory exists").replay_end.store(end, Release);
}

fn get_wal_control() -> &'static WalControl {
    WAL_CONTROL.get().expect("shared memory exists")
}

/// Returns whether a primary writes full-page images even without a running backup.
pub fn are_full_page_writes_on() -> bool {
    get_wal_control().full_page_writes.load(SeqCst)
}

/// Returns a position before which no process still inserts. `XLogWrite` never writes past it.
pub fn get_finished_insert_end() -> u64 {
    get_wal_control().finished_insert_end.load(SeqCst)
}

/// Returns the shared write position.
pub fn get_write_position() -> u64 {
    get_wal_control().write_position.load(SeqCst)
}

/// Raises the shared write position to `end`, makes it this process's private one, and returns it.
/// The caller must hold `WALWriteLock`, and `pg_wal` must be written up to `end`.
pub fn advance_write_position(end: u64) -> u64 {
    get_wal_control().write_position.fetch_max(end, SeqCst);
    GetXLogWriteRecPtr()
}

/// Returns `wal_keep_size`.
pub fn get_keep_bytes() -> u64 {
    // SAFETY: only this single-threaded process changes its copy of the setting.
    (unsafe { wal_keep_size_mb } as u64) << 20
}

/// Returns the oldest position that recovery, a slot or `wal_keep_size` needs.
pub fn find_retained_start(wal_end: u64) -> u64 {
    let start = postgres::GetRedoRecPtr().min(wal_end.saturating_sub(get_keep_bytes()));
    match get_wal_control().oldest_slot_position.load(SeqCst) {
        0 => start,
        slot_position => start.min(slot_position),
    }
}

/// Lets a promoted node read the segments that it removed before it had the primary's slots.
pub fn reset_last_removed_segment() {
    get_wal_control().last_removed_segment.store(0, SeqCst);
}
