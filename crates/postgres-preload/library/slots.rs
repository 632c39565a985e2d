//! Replication slots. Persistent ones belong to the primary, and a read node loads them when it is
//! promoted.

use std::cell::Cell;
use std::ffi::{c_char, c_int};
use std::fs;
use std::path::Path;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Duration, Instant};

use crate::message::PENDING_PROMOTION_PATH;
use crate::postgres::{self, LockMode, PaddedLock};
use crate::report::raise_error;
use crate::server_state::pause_for_test;
use crate::shared::get_restartpoint_lock;
use crate::slot_state::{SLOT_DIRECTORY, SlotState, read_slots};

/// `ReplicationSlot`.
#[repr(C)]
struct Slot {
    spin_lock: AtomicU8,
    is_in_use: bool,
    _owner: [u8; 7],
    is_dirty: bool,
    effective_xmins: [u32; 2],
    state: SlotState,
    _locks_and_candidates: [u8; 80],
}

/// How often a primary checks its physical slots.
pub const SAVE_INTERVAL: Duration = Duration::from_millis(20);
const SAVE_RETRY_DELAY: Duration = Duration::from_secs(1);

unsafe extern "C" {
    static mut MyReplicationSlot: *mut Slot;
    static ReplicationSlotCtl: *mut Slot;
    static am_walsender: bool;
    static max_replication_slots: c_int;
    safe fn CheckPointReplicationSlots(is_shutdown: bool);
    safe fn GetCurrentStatementStartTimestamp() -> i64;
    fn LWLockConditionalAcquire(lock: *mut PaddedLock, mode: LockMode) -> bool;
    fn LWLockHeldByMe(lock: *mut PaddedLock) -> bool;
    fn ReplicationSlotCreate(
        name: *const c_char,
        is_logical: bool,
        persistency: c_int,
        two_phase: bool,
        failover: bool,
        synced: bool,
    );
    fn ReplicationSlotMarkDirty();
    fn ReplicationSlotRelease();
    fn ReplicationSlotSave();
    fn ReplicationSlotsComputeRequiredLSN();
    fn ReplicationSlotsComputeRequiredXmin(is_locked: bool);
}

/// Returns whether this process has acquired a logical slot.
pub fn is_decoding() -> bool {
    // SAFETY: the pointer is null or this process's slot, whose database is constant.
    unsafe { !MyReplicationSlot.is_null() && (*MyReplicationSlot).state.is_logical() }
}

thread_local! {
    /// The start time of the last statement that decoded WAL, and its slot's state before that.
    static DECODING_START: Cell<Option<(i64, SlotState)>> = const { Cell::new(None) };
}

/// Runs when a WAL segment is opened for reading, which an SQL function does before it advances
/// its slot.
pub fn record_decoding_start() {
    // SAFETY: the variable is constant, and only this process changes the slot that it has acquired.
    unsafe {
        if is_decoding() && !am_walsender {
            let state = (*MyReplicationSlot).state;
            DECODING_START.set(Some((GetCurrentStatementStartTimestamp(), state)));
        }
    }
}

/// Returns the state of this process's slot before the current statement began to decode.
fn find_initial_state() -> Option<SlotState> {
    let (start_time, state) = DECODING_START.get().filter(|_| is_decoding())?;
    // SAFETY: this process has acquired the slot.
    let is_same_slot = state.get_name() == unsafe { (*MyReplicationSlot).state.get_name() };
    (is_same_slot && start_time == GetCurrentStatementStartTimestamp()).then_some(state)
}

/// Returns whether an SQL function is advancing a persistent slot past the changes that it returns.
pub fn is_consuming_changes() -> bool {
    find_initial_state().is_some_and(|state| state.is_persistent())
}

/// Runs when a slot cannot be saved. PostgreSQL has already advanced it in shared memory, past the
/// changes that the failing SQL function will not return.
pub fn undo_slot_advance() {
    let Some(state) = find_initial_state() else { return };
    DECODING_START.set(None);
    // SAFETY: this process has acquired the slot.
    unsafe { run_with_spin_lock(MyReplicationSlot, || (*MyReplicationSlot).state = state) };
}

/// # Safety
/// `slot` must be in shared memory, and `action` must neither block nor raise an error.
unsafe fn run_with_spin_lock<T>(slot: *mut Slot, action: impl FnOnce() -> T) -> T {
    // SAFETY: guaranteed by the caller.
    let lock = unsafe { &(*slot).spin_lock };
    while lock.swap(1, Acquire) != 0 {
        std::thread::yield_now();
    }
    let result = action();
    lock.store(0, Release);
    result
}

/// Saves the slots if a standby's feedback has made one retain more than its saved state does.
/// PostgreSQL waits for a checkpoint, and a primary that took over before it would remove what the
/// standby needs. Runs often in the sweeper, because a wait for the archive must not stop the
/// standby's WAL sender or the heartbeat.
pub fn save_standby_feedback() {
    thread_local! {
        static NEXT_CHECK_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    }
    if NEXT_CHECK_TIME.get().is_some_and(|time| Instant::now() < time) {
        return;
    }
    let mut delay = SAVE_INTERVAL;
    if has_unsaved_feedback() {
        CheckPointReplicationSlots(false);
        if has_unsaved_feedback() {
            delay = SAVE_RETRY_DELAY;
        }
    }
    NEXT_CHECK_TIME.set(Some(Instant::now() + delay));
}

/// Returns whether a physical slot exists from which a consumer can resume.
pub fn has_physical_slot() -> bool {
    // SAFETY: the array has this many slots, and a slot's spin lock protects these fields.
    (0..unsafe { max_replication_slots }).any(|index| unsafe {
        let slot = ReplicationSlotCtl.add(index as usize);
        let state = run_with_spin_lock(slot, || (*slot).is_in_use.then(|| (*slot).state));
        state.is_some_and(|state| !state.is_logical() && !state.is_invalidated())
    })
}

fn has_unsaved_feedback() -> bool {
    // SAFETY: the array has this many slots, and a slot's spin lock protects these fields.
    let dirty_states = (0..unsafe { max_replication_slots }).filter_map(|index| unsafe {
        let slot = ReplicationSlotCtl.add(index as usize);
        run_with_spin_lock(slot, || ((*slot).is_in_use && (*slot).is_dirty).then(|| (*slot).state))
    });
    dirty_states.filter(|state| state.is_persistent() && !state.is_logical()).any(|state| {
        let file =
            fs::read(format!("{SLOT_DIRECTORY}/{}/state", state.get_name().to_string_lossy()));
        let saved = file.ok().and_then(|file| SlotState::decode(&file));
        saved.is_some_and(|saved| state.retains_more_than(&saved))
    })
}

/// Runs before `directory` is listed. Between these two listings, a restartpoint computes the oldest
/// WAL that slots need, and then invalidates every slot that needs older WAL.
pub fn track_restartpoint(directory: &str) {
    if !postgres::is_checkpointer() {
        return;
    }
    let lock = get_restartpoint_lock();
    // SAFETY: the lock is in shared memory, and an error releases it.
    unsafe {
        match (directory, LWLockHeldByMe(lock)) {
            ("pg_logical/snapshots", false) if postgres::RecoveryInProgress() => {
                postgres::LWLockAcquire(lock, LockMode::Shared);
                pause_for_test();
            }
            ("pg_wal", true) => postgres::LWLockRelease(lock),
            _ => {}
        }
    }
}

/// Adds the slots whose files the agent has restored to shared memory. Runs in the startup process
/// during a promotion, where any error stops the server.
pub fn load_primary_slots() {
    const RS_PERSISTENT: c_int = 0;
    // The postmaster also removes the promotion request, when it starts.
    if !postgres::is_startup_process() {
        return;
    }
    let states = read_slots(Path::new(".")).expect("the slots' state files are readable");
    let lock = get_restartpoint_lock();
    // SAFETY: the lock is in shared memory.
    unsafe {
        if !LWLockConditionalAcquire(lock, LockMode::Exclusive) {
            postgres::request_checkpoint();
            postgres::LWLockAcquire(lock, LockMode::Exclusive);
        }
    }
    let retains_catalog_rows = states.iter().any(|state| state.get_xmins()[1] != 0);
    for state in states.into_iter().filter(SlotState::is_persistent) {
        let name = state.get_name();
        fs::remove_dir_all(Path::new(SLOT_DIRECTORY).join(&*name.to_string_lossy()))
            .expect("the slot's directory is removable");
        // SAFETY: this process owns the slot from its creation to its release.
        unsafe {
            ReplicationSlotCreate(name.as_ptr(), false, RS_PERSISTENT, false, false, false);
            (*MyReplicationSlot).state = state;
            (*MyReplicationSlot).effective_xmins = state.get_xmins();
            pause_for_test();
            ReplicationSlotMarkDirty();
            ReplicationSlotSave();
            ReplicationSlotsComputeRequiredXmin(false);
            ReplicationSlotsComputeRequiredLSN();
            ReplicationSlotRelease();
        }
    }
    // SAFETY: this process holds the lock.
    unsafe { postgres::LWLockRelease(lock) };
    crate::horizons::invalidate_horizons();
    if retains_catalog_rows {
        crate::horizons::cancel_catalog_scans();
    }
}

/// Raises an error if renaming `source` would create a slot that a read node cannot keep.
/// PostgreSQL itself raises one where that rename fails.
pub fn check_slot_creation(source: &str) {
    let is_lasting = || {
        let state = fs::read(format!("{source}/state")).ok();
        state.and_then(|file| SlotState::decode(&file)).is_some_and(|state| !state.is_temporary())
    };
    if source.ends_with(".tmp")
        && postgres::RecoveryInProgress()
        && !postgres::is_startup_process()
        && is_lasting()
    {
        raise_error(
            "surgepage does not support persistent replication slots on a read node, because a \
             restart would lose them: create the slot on the primary, or make it temporary"
                .to_owned(),
        );
    }
}

/// Returns whether a read node must keep `path` for the primary's logical slots, which it has not
/// loaded. They need mappings to read rewritten catalogs, and the decoding snapshots that the agent
/// restores shortly before a promotion.
pub fn is_needed_after_promotion(path: &[u8]) -> bool {
    let is_promoting = || Path::new(PENDING_PROMOTION_PATH).exists();
    let is_snapshot = path.starts_with(b"pg_logical/snapshots/") && path.ends_with(b".snap");
    (path.starts_with(b"pg_logical/mappings/") || (is_snapshot && is_promoting()))
        && postgres::RecoveryInProgress()
}
