//! Makes the sessions of a promoted node respect the primary's slots.
//!
//! Each process caches the xid below which rows are dead. On a read node that ignores the primary's
//! slots, so the session would prune catalog rows that logical decoding needs. An invalidation
//! message, which a process reads at each transaction start and each new lock, corrects the cache.
//! A scan that has already begun reads no message, and is cancelled instead. Any table can be a
//! catalog through `user_catalog_table`, which only a session of its database can read.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::libc;
use crate::postgres::{self, Opaque};
use crate::report::log_warning;

/// How long a promotion waits for running scans to end.
const SCAN_TIMEOUT: Duration = Duration::from_millis(100);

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

/// Runs after [`invalidate_horizons`]. A transaction that is seen without a lock on any relation reads
/// that message before its next scan. An idle session ignores the cancellation.
pub fn cancel_catalog_scans() {
    const SIGINT: c_int = 2;
    let (deadline, mut readers) = (Instant::now() + SCAN_TIMEOUT, list_relation_readers());
    while !readers.is_empty() && Instant::now() < deadline {
        std::thread::sleep(SCAN_TIMEOUT / 10);
        readers = &readers & &list_relation_readers();
    }
    for (process_id, _) in readers {
        log_warning(format!(
            "cancelling the statement of process {process_id}, whose scan could remove catalog \
             rows that a replication slot needs after the promotion"
        ));
        libc::kill(process_id.cast_signed(), SIGINT);
    }
}

/// Returns the process and the virtual id of each transaction that has locked a relation.
fn list_relation_readers() -> BTreeSet<(u32, u64)> {
    let mut locks = crate::locks::list_locks();
    // A prepared transaction has the process id 0.
    locks.retain(|lock| ![0, std::process::id()].contains(&lock.process_id));
    locks.retain(|lock| lock.held_modes != 0 && lock.find_relation().is_some());
    locks.iter().map(|lock| (lock.process_id, lock.virtual_transaction_id)).collect()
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
