//! Makes the sessions of a promoted node respect the primary's slots.
//!
//! Each process caches the xid below which rows are dead. On a read node that ignores the primary's
//! slots, so the session would prune catalog rows that logical decoding needs. An invalidation
//! message, which a process reads at each transaction start and each new lock, corrects the cache.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::postgres::{self, Opaque};

/// `pg_database`. Any shared relation would do.
const RELATION_ID: u32 = 1262;

/// `SharedInvalRelcacheMsg`, with the size of `SharedInvalidationMessage`.
#[repr(C)]
struct RelationInvalidation {
    kind: i8,
    database_id: u32,
    relation_id: u32,
    _padding: u32,
}

unsafe extern "C" {
    fn CacheRegisterRelcacheCallback(callback: extern "C" fn(usize, u32), argument: usize);
    fn GetOldestNonRemovableTransactionId(relation: Opaque) -> u32;
    fn SendSharedInvalidMessages(messages: &RelationInvalidation, count: c_int);
}

pub fn install_invalidation_hook() {
    // SAFETY: the postmaster has one thread and no children yet.
    unsafe { CacheRegisterRelcacheCallback(recompute_horizons, 0) };
}

/// Runs in the startup process, after it has loaded the slots and before recovery ends.
pub fn invalidate_horizons() {
    let message =
        RelationInvalidation { kind: -2, database_id: 0, relation_id: RELATION_ID, _padding: 0 };
    // SAFETY: the message has PostgreSQL's layout.
    unsafe { SendSharedInvalidMessages(&message, 1) };
}

/// Runs before a statement. One in an open transaction may take no new lock, and so read no message.
pub fn check_statement() {
    static WAS_IN_RECOVERY: AtomicBool = AtomicBool::new(false);
    let is_in_recovery = postgres::RecoveryInProgress();
    if WAS_IN_RECOVERY.swap(is_in_recovery, Relaxed) && !is_in_recovery {
        recompute_horizons(0, RELATION_ID);
    }
}

/// `relation_id` is 0 for a process that has missed messages.
extern "C" fn recompute_horizons(_argument: usize, relation_id: u32) {
    if [0, RELATION_ID].contains(&relation_id) {
        // SAFETY: the relation may be null, and no caller holds an LWLock.
        unsafe { GetOldestNonRemovableTransactionId(std::ptr::null_mut()) };
    }
}
