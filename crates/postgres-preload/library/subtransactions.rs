//! Lets a read node open while a transaction with over 64 subtransactions is running.
//!
//! A record of running transactions then lists only the top-level ones. A stock standby waits for
//! those to end, which takes a new primary after a crash. Instead, each other unfinished transaction
//! id gets the oldest listed transaction as its parent in `pg_subtrans`. That one runs in every
//! snapshot, and is replaced before it ends. The record that commits or prepares a transaction names
//! its subtransactions, which then get their true parent. After a crash, the others get none.

use std::collections::{BTreeSet, VecDeque};
use std::ffi::c_int;
use std::slice;
use std::sync::Mutex;

use crate::transaction_parents::set_parent;

const TRANSACTION_MANAGER: u8 = 1;
const FIRST_NORMAL_XID: u32 = 3;

/// `xl_running_xacts`.
#[repr(C)]
struct RunningRecord {
    transaction_count: c_int,
    subtransaction_count: c_int,
    has_overflowed: bool,
    next_xid: u32,
    oldest_xid: u32,
    latest_completed_xid: u32,
    xids: [u32; 0],
}

/// `RunningTransactionsData`.
#[repr(C)]
struct RunningTransactions {
    transaction_count: c_int,
    subtransaction_count: c_int,
    subtransaction_status: c_int,
    next_xid: u32,
    oldest_xid: u32,
    oldest_database_xid: u32,
    latest_completed_xid: u32,
    xids: *const u32,
}

/// `xl_xact_parsed_commit` or `xl_xact_parsed_abort`.
#[repr(C)]
struct ParsedEnd {
    _time_and_database: [u32; 5],
    subtransaction_count: c_int,
    subtransactions: *const u32,
    _files_and_statistics: [usize; 4],
    aborted_prepared_xid: u32,
    _messages: [u32; 3],
    committed_prepared_xid: u32,
    _name_and_origin: [usize; 48],
}

unsafe extern "C" {
    static mut standbyState: c_int;

    fn ParseAbortRecord(info: u8, data: *const u8, parsed: &mut ParsedEnd);
    fn ParseCommitRecord(info: u8, data: *const u8, parsed: &mut ParsedEnd);
    fn ParsePrepareRecord(info: u8, data: *const u8, parsed: &mut ParsedEnd);
    fn StandbyRecoverPreparedTransactions();
    fn ProcArrayApplyRecoveryInfo(running: &RunningTransactions);
    safe fn SubTransGetParent(xid: u32) -> u32;
    safe fn TransactionIdGetStatus(xid: u32, lsn: &mut u64) -> c_int;
}

struct UnknownParents {
    /// The listed transactions that are still running, oldest first.
    transactions: VecDeque<u32>,
    /// The ids that have the first of `transactions` in place of their parent.
    subtransactions: BTreeSet<u32>,
}

/// Only the startup process uses it, and that exits on an error.
static STATE: Mutex<UnknownParents> =
    Mutex::new(UnknownParents { transactions: VecDeque::new(), subtransactions: BTreeSet::new() });

impl UnknownParents {
    fn end_transactions(&mut self, has_ended: impl Fn(u32) -> bool) {
        let previous_oldest = self.transactions.front().copied();
        self.transactions.retain(|&xid| !has_ended(xid));
        if self.transactions.front().copied() != previous_oldest {
            self.assign_parents();
        }
    }

    /// An id that follows no running transaction has aborted.
    fn assign_parents(&mut self) {
        let oldest = self.transactions.front().copied();
        self.subtransactions.retain(|&xid| {
            let parent = oldest.filter(|&oldest| precedes(oldest, xid));
            set_parent(xid, parent.unwrap_or(0));
            parent.is_some()
        });
    }
}

fn lock_state() -> std::sync::MutexGuard<'static, UnknownParents> {
    STATE.lock().expect("a panic aborts the process")
}

/// Makes the first snapshots cover every id that a record of running transactions knows.
///
/// The record lists a transaction whose commit precedes the redo start while that waits, as for a
/// synchronous standby. PostgreSQL sees that it has committed, but would end snapshots before its id.
///
/// # Safety
/// `main_data` must be the record's, and writable.
pub unsafe fn include_completed_transactions(main_data: *mut u8) {
    // SAFETY: the main data is aligned.
    let record = unsafe { &mut *main_data.cast::<RunningRecord>() };
    let last_xid = record.next_xid.wrapping_sub(1);
    record.latest_completed_xid = if last_xid < FIRST_NORMAL_XID { u32::MAX } else { last_xid };
}

/// Runs before the redo of a record of running transactions, and returns whether it has replaced it.
///
/// # Safety
/// `main_data` must be the record's.
pub unsafe fn apply_running_transactions(main_data: *const u8) -> bool {
    const STANDBY_INITIALIZED: c_int = 1;
    const SUBXIDS_IN_SUBTRANS: c_int = 2;
    let mut state = lock_state();
    // SAFETY: the main data is aligned, and has the stated number of ids.
    let (record, xids) = unsafe {
        let record = &*main_data.cast::<RunningRecord>();
        if standbyState != STANDBY_INITIALIZED || !record.has_overflowed {
            state.end_transactions(|xid| precedes(xid, record.oldest_xid));
            return false;
        }
        let xids: *const u32 = main_data.add(size_of::<RunningRecord>()).cast();
        ProcArrayApplyRecoveryInfo(&RunningTransactions {
            transaction_count: record.transaction_count,
            subtransaction_count: record.subtransaction_count,
            subtransaction_status: SUBXIDS_IN_SUBTRANS,
            next_xid: record.next_xid,
            oldest_xid: record.oldest_xid,
            oldest_database_xid: 0,
            latest_completed_xid: record.latest_completed_xid,
            xids,
        });
        // It sets the parents of the subtransactions that are already prepared.
        StandbyRecoverPreparedTransactions();
        (record, slice::from_raw_parts(xids, record.transaction_count as usize))
    };
    let transactions: BTreeSet<u32> = xids.iter().copied().filter(|&xid| is_open(xid)).collect();
    state.transactions = transactions.iter().copied().collect();
    state.transactions.make_contiguous().sort_by_key(|xid| xid.wrapping_sub(record.oldest_xid));
    let oldest = state.transactions.front().copied().unwrap_or(record.next_xid);
    state.subtransactions = (1..record.next_xid.wrapping_sub(oldest))
        .map(|distance| oldest.wrapping_add(distance))
        .filter(|xid| *xid >= FIRST_NORMAL_XID && !transactions.contains(xid))
        .filter(|&xid| is_open(xid) && SubTransGetParent(xid) == 0)
        .collect();
    state.assign_parents();
    true
}

/// Runs before the redo of a shutdown checkpoint, and at the end of redo. Only prepared transactions
/// outlast those, and their subtransactions have their true parents.
pub fn end_all_transactions() {
    lock_state().end_transactions(|_| true);
}

/// Runs before the redo of a record of `kind` with the transaction id `xid`.
///
/// # Safety
/// `main_data` must be the record's.
pub unsafe fn record_transaction_end((manager, info): (u8, u8), xid: u32, main_data: *const u8) {
    const COMMIT: u8 = 0x00;
    const PREPARE: u8 = 0x10;
    const ABORT: u8 = 0x20;
    const COMMIT_PREPARED: u8 = 0x30;
    const ABORT_PREPARED: u8 = 0x40;
    if manager != TRANSACTION_MANAGER {
        return;
    }
    let mut state = lock_state();
    if state.subtransactions.is_empty() {
        return;
    }
    // SAFETY: zeros are valid fields, and the struct is larger than both C types. The parsed list is
    // inside the main data.
    unsafe {
        let mut parsed: ParsedEnd = std::mem::zeroed();
        let xid = match info & 0x70 {
            opcode @ (COMMIT | COMMIT_PREPARED) => {
                ParseCommitRecord(info, main_data, &mut parsed);
                if opcode == COMMIT { xid } else { parsed.committed_prepared_xid }
            }
            opcode @ (ABORT | ABORT_PREPARED) => {
                ParseAbortRecord(info, main_data, &mut parsed);
                if opcode == ABORT { xid } else { parsed.aborted_prepared_xid }
            }
            PREPARE => {
                ParsePrepareRecord(info, main_data, &mut parsed);
                parsed.committed_prepared_xid
            }
            _ => return,
        };
        for index in 0..parsed.subtransaction_count as usize {
            let child = parsed.subtransactions.add(index).read();
            if state.subtransactions.remove(&child) {
                set_parent(child, xid);
            }
        }
        if info & 0x70 != PREPARE {
            state.end_transactions(|running_xid| running_xid == xid);
        }
    }
}

/// Returns whether `pg_xact` has neither a commit nor an abort of `xid`.
fn is_open(xid: u32) -> bool {
    const COMMITTED_AND_ABORTED: [c_int; 2] = [1, 2];
    !COMMITTED_AND_ABORTED.contains(&TransactionIdGetStatus(xid, &mut 0))
}

fn precedes(xid: u32, other_xid: u32) -> bool {
    xid.wrapping_sub(other_xid).cast_signed() < 0
}
