//! Replication slots on read nodes. Persistent slots belong to the primary, and a read node loads
//! them when it is promoted.

use std::ffi::{OsStr, c_char, c_int};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use crate::postgres;
use crate::report::raise_error;
use crate::slot_state::{SLOT_DIRECTORY, SlotState, read_slots};

/// `ReplicationSlot`.
#[repr(C)]
struct Slot {
    _ownership: [u8; 12],
    effective_xmins: [u32; 2],
    state: SlotState,
}

unsafe extern "C" {
    static mut MyReplicationSlot: *mut Slot;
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

/// Adds the slots whose files the agent has restored to shared memory. Runs in the startup process
/// during a promotion, where any error stops the server.
pub fn load_primary_slots() {
    const RS_PERSISTENT: c_int = 0;
    // The postmaster also removes the promotion request, when it starts.
    if !postgres::is_startup_process() {
        return;
    }
    let states = read_slots(Path::new(".")).expect("the slots' state files are readable");
    for state in states.into_iter().filter(SlotState::is_persistent) {
        let name = state.get_name();
        fs::remove_dir_all(Path::new(SLOT_DIRECTORY).join(&*name.to_string_lossy()))
            .expect("the slot's directory is removable");
        // SAFETY: this process owns the slot from its creation to its release.
        unsafe {
            ReplicationSlotCreate(name.as_ptr(), false, RS_PERSISTENT, false, false, false);
            (*MyReplicationSlot).state = state;
            (*MyReplicationSlot).effective_xmins = state.get_xmins();
            ReplicationSlotMarkDirty();
            ReplicationSlotSave();
            ReplicationSlotsComputeRequiredXmin(false);
            ReplicationSlotsComputeRequiredLSN();
            ReplicationSlotRelease();
        }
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
    let is_recent_snapshot = || {
        let time = fs::metadata(OsStr::from_bytes(path)).and_then(|metadata| metadata.modified());
        time.is_ok_and(|time| time.elapsed().unwrap_or_default() < Duration::from_hours(24))
    };
    let is_snapshot = path.starts_with(b"pg_logical/snapshots/") && path.ends_with(b".snap");
    (path.starts_with(b"pg_logical/mappings/") || (is_snapshot && is_recent_snapshot()))
        && postgres::RecoveryInProgress()
}
