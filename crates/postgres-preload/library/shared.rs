//! The library's part of PostgreSQL's shared memory.

use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64};

use crate::descriptor::Segment;
use crate::file_lengths::LengthTable;
use crate::full_page_writes::ImageState;
use crate::message::CATCH_UP_END_VARIABLE;
use crate::postgres::{self, LockMode, PaddedLock};

const SEGMENT_LOCK_COUNT: usize = 128;
/// The restartpoint lock and that of the length table follow the segment locks.
pub const LOCK_COUNT: usize = SEGMENT_LOCK_COUNT + 2;
/// One for each page of a segment, so two pages of one segment never share a slot.
const DISCARDED_LSN_SLOT_COUNT: usize = postgres::SEGMENT_PAGES as usize;

pub static STATE: OnceLock<&SharedState> = OnceLock::new();
pub static SEGMENT_LOCKS: AtomicPtr<PaddedLock> = AtomicPtr::new(null_mut());

/// Positions, which only increase, and flags.
#[repr(C)]
pub struct SharedState {
    /// No page is read at an earlier position. In recovery it is the end of the last record that
    /// is replayed or skipped, and on a primary it is past the last truncation.
    pub read_position: AtomicU64,
    /// The end of the WAL that this primary knows to be saved.
    pub saved_position: AtomicU64,
    /// The end of the WAL that the WAL receiver has written to `pg_wal`.
    pub received_wal_end: AtomicU64,
    /// The end of the final WAL that this primary has written there. `WALWriteLock` protects it.
    pub written_wal_end: AtomicU64,
    /// Whether the end of recovery waits for the read nodes' oldest xmin.
    pub is_taking_over: AtomicBool,
    /// Whether that wait is over.
    pub has_reader_xmin: AtomicBool,
    /// When the last successful confirmation of the primary began, in nanoseconds since boot.
    pub lease_start_time: AtomicU64,
    /// When an early renewal of that lease began, or 0.
    pub lease_renewal_time: AtomicU64,
    /// In recovery, the end of the last record whose redo has begun to clear visibility map bits.
    pub map_read_position: AtomicU64,
    pub is_promotion_pending: AtomicBool,
    /// Whether replay has met settings of a primary that are above this server's.
    pub lacks_capacity: AtomicBool,
    /// Whether the postmaster has begun to end its children for a shutdown.
    pub is_stopping_children: AtomicBool,
    /// 0 before the first record is replayed.
    pub startup_process_id: AtomicU32,
    pub has_startup_process_exited: AtomicBool,
    /// How many `CREATE DATABASE` are running.
    pub database_copy_count: AtomicU32,
    pub has_logged_restored_pages: AtomicBool,
    /// Whether [`crate::takeover_repair`] has changed pages that it has not logged.
    pub has_unlogged_repairs: AtomicBool,
    pub polling_backend_count: AtomicU32,
    /// When backends may poll again, in nanoseconds since the postmaster started.
    pub polling_resume_time: AtomicU64,
    pub images: ImageState,
    pub length_table: LengthTable,
    /// The largest LSN of any discarded page that hashes to each slot.
    discarded_lsns: [AtomicU64; DISCARDED_LSN_SLOT_COUNT],
}

impl SharedState {
    pub fn get_discarded_lsn(&self, segment: &Segment, index: u64) -> &AtomicU64 {
        &self.discarded_lsns[(segment.compute_hash() + index as usize) % DISCARDED_LSN_SLOT_COUNT]
    }
}

pub fn get_shared_state() -> &'static SharedState {
    STATE.get().expect("PostgreSQL creates shared memory before it uses a relation or the WAL")
}

/// Returns the end of the WAL that the node replays before it accepts connections.
pub fn get_catch_up_end() -> Option<u64> {
    static POSITION: OnceLock<Option<u64>> = OnceLock::new();
    *POSITION.get_or_init(|| std::env::var(CATCH_UP_END_VARIABLE).ok()?.parse().ok())
}

/// Returns the lock that keeps a restartpoint and the loading of slots from overlapping.
pub fn get_restartpoint_lock() -> *mut PaddedLock {
    SEGMENT_LOCKS.load(Relaxed).wrapping_add(SEGMENT_LOCK_COUNT)
}

pub fn get_length_table_lock() -> *mut PaddedLock {
    get_restartpoint_lock().wrapping_add(1)
}

/// Runs `action` under the lock of `segment`. Reads and writes share it, because the buffer manager
/// already serializes them for each page. The sweeper excludes both.
pub fn run_with_segment_lock<T>(
    segment: &Segment,
    mode: LockMode,
    action: impl FnOnce() -> T,
) -> T {
    let lock =
        SEGMENT_LOCKS.load(Relaxed).wrapping_add(segment.compute_hash() % SEGMENT_LOCK_COUNT);
    // SAFETY: the index is inside the tranche, and no caller holds another segment lock.
    unsafe { postgres::LWLockAcquire(lock, mode) };
    let result = action();
    // SAFETY: this process holds the lock.
    unsafe { postgres::LWLockRelease(lock) };
    result
}
