//! Replication slots on read nodes. Persistent slots belong to the primary, and a read node loads
//! them when it is promoted.

use std::ffi::{c_char, c_int};
use std::fs;
use std::path::Path;

use crate::postgres;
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

/// Returns whether a read node must keep `path`, although it has no slot that needs the file. The
/// primary's logical slots need these mappings to read catalogs that were rewritten.
pub fn is_needed_after_promotion(path: &[u8]) -> bool {
    path.starts_with(b"pg_logical/mappings/") && postgres::RecoveryInProgress()
}
