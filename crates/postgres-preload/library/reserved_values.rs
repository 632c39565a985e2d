//! Saves the WAL that keeps a successor from assigning again a value that a client relies on.
//!
//! - A sequence's record reserves 32 values. Another session can commit one of them without WAL of
//!   its own, while that record is unsaved.
//! - No record reserves a transaction id. A client that has lost its connection during `COMMIT`
//!   passes its id to `pg_xact_status`, and would get the outcome of another transaction.

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::cancellation::IsTransactionState;
use crate::postgres::{self, Opaque, XACT_EVENT_PRE_COMMIT};

const NEXTVAL_ID: u32 = 1574;
/// `txid_current` and `pg_current_xact_id`, each also with `_if_assigned`.
const XID_FUNCTION_IDS: [u32; 4] = [2943, 3348, 5059, 5060];

type RunFunction = unsafe extern "C" fn(Opaque, c_int, u64);

unsafe extern "C" {
    static mut ExecutorRun_hook: Option<RunFunction>;
    static mut XactLastRecEnd: u64;
    static mut synchronous_commit: c_int;

    fn GetCurrentTransactionId() -> u32;
    safe fn GetTopTransactionIdIfAny() -> u32;
    safe fn IsInParallelMode() -> bool;
    safe fn IsTransactionBlock() -> bool;
    fn XLogBeginInsert();
    fn XLogInsert(resource_manager: u8, info: u8) -> u64;
    fn XLogRegisterData(data: *const bool, length: u32);
    fn standard_ExecutorRun(query: Opaque, direction: c_int, row_count: u64);
}

static NEXT_RUN_FUNCTION: OnceLock<RunFunction> = OnceLock::new();

// What the current transaction has done.
thread_local! {
    static USES_SEQUENCE: Cell<bool> = const { Cell::new(false) };
    static READS_XID: Cell<bool> = const { Cell::new(false) };
    static IS_XID_SAVED: Cell<bool> = const { Cell::new(false) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    let previous_hook = unsafe {
        postgres::RegisterXactCallback(handle_transaction_event, null_mut());
        (&raw mut ExecutorRun_hook).replace(Some(run_executor))
    };
    NEXT_RUN_FUNCTION.get_or_init(|| previous_hook.unwrap_or(standard_ExecutorRun));
}

/// Runs before an expression that calls `function_id` is first evaluated in a transaction.
pub fn record_function_call(function_id: u32) {
    if function_id == NEXTVAL_ID {
        USES_SEQUENCE.set(true);
    } else if XID_FUNCTION_IDS.contains(&function_id) {
        READS_XID.set(true);
    }
}

/// Runs after a statement. Outside a transaction block, the commit saves the id before the reply.
pub fn save_transaction_id() {
    const XLOG_NOOP: (u8, u8) = (0, 0x20);
    if READS_XID.get()
        && !IS_XID_SAVED.get()
        && IsTransactionBlock()
        // SAFETY: the call reads only variables of this process.
        && unsafe { IsTransactionState() }
        && !IsInParallelMode()
        && GetTopTransactionIdIfAny() != 0
    {
        // SAFETY: no other record is being assembled, and the data is static. The record has the id
        // of the current subtransaction, which is not below that of the transaction.
        let end = unsafe {
            GetCurrentTransactionId();
            XLogBeginInsert();
            XLogRegisterData(&false, 1);
            XLogInsert(XLOG_NOOP.0, XLOG_NOOP.1)
        };
        postgres::XLogFlush(end);
        IS_XID_SAVED.set(true);
    }
}

unsafe extern "C" fn run_executor(query: Opaque, direction: c_int, row_count: u64) {
    // SAFETY: the arguments are forwarded unchanged.
    unsafe { NEXT_RUN_FUNCTION.get().expect("the hook is installed")(query, direction, row_count) };
    save_transaction_id();
}

extern "C" fn handle_transaction_event(event: c_int, _argument: Opaque) {
    const SYNCHRONOUS_COMMIT_OFF: c_int = 0;
    // The earlier events follow the end of the transaction.
    if event < XACT_EVENT_PRE_COMMIT {
        [&USES_SEQUENCE, &READS_XID, &IS_XID_SAVED].iter().for_each(|flag| flag.set(false));
    } else if event == XACT_EVENT_PRE_COMMIT && USES_SEQUENCE.get() {
        // SAFETY: the variables are private to this single-threaded process.
        let (is_synchronous, has_wal) =
            unsafe { (synchronous_commit != SYNCHRONOUS_COMMIT_OFF, XactLastRecEnd != 0) };
        let has_own_flush = has_wal && GetTopTransactionIdIfAny() != 0;
        if is_synchronous && !has_own_flush && !postgres::RecoveryInProgress() {
            postgres::XLogFlush(postgres::get_inserted_wal_end());
        }
    }
}
