//! Makes a checkpoint include the effects of every record that precedes its redo start.
//!
//! Before 18.7, `ROLLBACK PREPARED` and the creation of a multixact do not delay a checkpoint between
//! their record and their update of `pg_xact` or `pg_multixact`. A node that starts from that
//! checkpoint would get neither. The layouts below are those of these releases.

use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use crate::postgres::{self, LockMode, PaddedLock};
use crate::setting_check::get_setting;

const FIRST_CORRECT_VERSION: u32 = 18_0007;
const TWO_PHASE_STATE_LOCK_INDEX: usize = 18;
const POLL_INTERVAL_MS: i64 = 10;
const TIMEOUT_OR_POSTMASTER_DEATH: c_int = 40;
const WAIT_EVENT_EXTENSION: u32 = 0x0700_0000;

/// `TwoPhaseStateData`.
#[repr(C)]
struct PreparedTable {
    _free_list: usize,
    count: c_int,
    transactions: [*const PreparedTransaction; 0],
}

/// The start of `GlobalTransactionData`.
#[repr(C)]
struct PreparedTransaction {
    _links_and_positions: [u64; 5],
    xid: u32,
    _owner: u32,
    locking_backend: c_int,
    is_valid: bool,
}

/// `BufferDescPadded`.
#[repr(C)]
struct BufferDescriptor {
    _tag_and_state: [u32; 12],
    content_lock: [u32; 4],
}

unsafe extern "C" {
    static BufferDescriptors: *mut BufferDescriptor;
    static NBuffers: c_int;

    safe fn ProcNumberGetTransactionIds(
        process: c_int,
        xid: &mut u32,
        xmin: &mut u32,
        subtransaction_count: &mut c_int,
        has_overflowed: &mut bool,
    );
    safe fn ReadNextMultiXactId() -> u32;
    safe fn TwoPhaseShmemSize() -> usize;
}

/// Runs before `directory` is listed. A checkpoint lists this one after it has chosen its redo start,
/// and before it writes `pg_xact`, `pg_multixact` and `pg_twophase`.
pub fn wait_for_earlier_records(directory: &str) {
    if directory == "pg_logical/snapshots"
        && postgres::is_checkpointer()
        && !postgres::RecoveryInProgress()
        && get_setting(c"server_version_num").parse().is_ok_and(|n: u32| n < FIRST_CORRECT_VERSION)
    {
        wait_for_new_multixacts();
        let mut xids = list_ending_transactions();
        while !xids.is_empty() {
            // SAFETY: these events need no latch.
            unsafe {
                let (events, timeout_ms) = (TIMEOUT_OR_POSTMASTER_DEATH, POLL_INTERVAL_MS);
                postgres::WaitLatch(null_mut(), events, timeout_ms, WAIT_EVENT_EXTENSION)
            };
            let remaining_xids = list_ending_transactions();
            xids.retain(|xid| remaining_xids.contains(xid));
        }
    }
}

/// A process creates a multixact only while it holds the exclusive lock of the row's buffer.
fn wait_for_new_multixacts() {
    static CHECKED_END: AtomicU32 = AtomicU32::new(0);
    let next_id = ReadNextMultiXactId();
    if CHECKED_END.swap(next_id, Relaxed) == next_id {
        return;
    }
    // SAFETY: the array has this many descriptors. No page is accessed, so no pin is needed.
    unsafe {
        for index in 0..NBuffers as usize {
            let lock = (&raw mut (*BufferDescriptors.add(index)).content_lock).cast::<PaddedLock>();
            postgres::LWLockAcquire(lock, LockMode::Shared);
            postgres::LWLockRelease(lock);
        }
    }
}

/// Lists the prepared transactions that a process has begun to end, and that `pg_xact` has as open.
/// A wait for a synchronous standby follows that update, and so delays no checkpoint.
fn list_ending_transactions() -> Vec<u32> {
    let mut locked = Vec::new();
    // SAFETY: PostgreSQL has created the entry with this name and size, and its lock is held.
    unsafe {
        let name = c"Prepared Transaction Table".as_ptr();
        let table: *const PreparedTable =
            postgres::ShmemInitStruct(name, TwoPhaseShmemSize(), &mut false).cast();
        let lock = postgres::MainLWLockArray.add(TWO_PHASE_STATE_LOCK_INDEX);
        postgres::LWLockAcquire(lock, LockMode::Shared);
        let transactions = (&raw const (*table).transactions).cast::<*const PreparedTransaction>();
        for index in 0..(*table).count as usize {
            let transaction = transactions.add(index).read().read();
            if transaction.is_valid && transaction.locking_backend >= 0 {
                locked.push((transaction.xid, transaction.locking_backend));
            }
        }
        postgres::LWLockRelease(lock);
    }
    let is_ending = |&(xid, process): &(u32, c_int)| {
        // `PREPARE TRANSACTION` also holds the entry, while the id is still its process's own.
        let mut own_xid = 0;
        ProcNumberGetTransactionIds(process, &mut own_xid, &mut 0, &mut 0, &mut false);
        own_xid != xid
            && !postgres::TransactionIdDidCommit(xid)
            && !postgres::TransactionIdDidAbort(xid)
    };
    locked.into_iter().filter(is_ending).map(|(xid, _)| xid).collect()
}
