//! Applies the read nodes' oldest xmin on the primary.
//!
//! The heartbeat worker advertises it as its own, as a WAL sender without a slot does for a standby.
//! It therefore needs no replication slot, and appears in `pg_stat_activity`.

use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use crate::postgres;
use crate::shared::get_shared_state;

/// `PGPROC`.
#[repr(C)]
struct Process {
    _links_and_xid: [u8; 56],
    xmin: u32,
    id: c_int,
    array_index: c_int,
    number: c_int,
    _identity_and_locks: [u8; 76],
    status_flags: u8,
}

/// The start of `PROC_HDR`.
#[repr(C)]
struct ProcessArrays {
    _processes_and_xids: [usize; 3],
    status_flags: *const u8,
}

unsafe extern "C" {
    static MyProcPid: c_int;
    static MyProcNumber: c_int;
    static ProcGlobal: *const ProcessArrays;
    static MaxBackends: c_int;
    static max_prepared_xacts: c_int;
    static mut MyProc: *mut Process;
    fn BackendPidGetProc(process_id: c_int) -> *const Process;
    fn InitProcessPhase2();
    fn InitializeSessionUserIdStandalone();
    fn pgstat_beinit();
    fn pgstat_bestart_initial();
    fn pgstat_bestart_final();
}

/// Adds the calling background worker to the process array and to `pg_stat_activity`.
pub fn register_process() {
    const PROC_AFFECTS_ALL_HORIZONS: u8 = 0x20;
    // SAFETY: these are the steps of `InitPostgres` that need no database. No other process reads
    // the flags before this one is in the array.
    unsafe {
        (*MyProc).status_flags |= PROC_AFFECTS_ALL_HORIZONS;
        InitProcessPhase2();
        // That call has copied the flags from their true offset.
        if ((*MyProc).id, (*MyProc).number) != (MyProcPid, MyProcNumber)
            || *(*ProcGlobal).status_flags.add((*MyProc).array_index as usize)
                != PROC_AFFECTS_ALL_HORIZONS
        {
            eprintln!("surgepage: stopping, because this PostgreSQL has an unknown PGPROC layout");
            std::process::abort();
        }
        pgstat_beinit();
        pgstat_bestart_initial();
        InitializeSessionUserIdStandalone();
        pgstat_bestart_final();
    }
}

/// Releasing a slot overwrites the flags at the caller's index in the process array, which for the
/// startup process and the checkpointer can be the heartbeat worker's.
pub fn protect_worker_flags() {
    assign_unused_array_index();
}

/// Gives this process an unused index in the process array, unless it is in that array.
///
/// Auxiliary processes and workers without a database otherwise have the index of an unrelated
/// backend, whose transaction `TransactionIdIsInProgress` skips as the caller's own.
pub fn assign_unused_array_index() {
    static IS_CHECKED: AtomicBool = AtomicBool::new(false);
    // SAFETY: the arrays also have room for auxiliary processes, whose indexes nothing uses. Other
    // processes change the index only while this one is in the array. Entering the array assigns a
    // new index, and a process leaves it only when it exits.
    unsafe {
        if !IS_CHECKED.swap(true, SeqCst) && BackendPidGetProc(MyProcPid).is_null() {
            (*MyProc).array_index = MaxBackends + max_prepared_xacts;
        }
    }
}

/// Keeps VACUUM from removing rows that snapshots from `full_xmin` on can see. 0 ends the limit.
pub fn set_reader_xmin(full_xmin: u64) {
    let age = postgres::ReadNextFullTransactionId().checked_sub(full_xmin);
    let xmin = if age.is_some_and(|age| age < 1 << 31) { full_xmin as u32 } else { 0 };
    // SAFETY: this process is the only writer of the aligned 32-bit field.
    unsafe { (&raw mut (*MyProc).xmin).write_volatile(xmin) };
}

/// Delays the end of recovery until the xmin is applied, so that no first query prunes too much.
pub fn wait_for_reader_xmin() {
    const TIMEOUT_OR_POSTMASTER_DEATH: i32 = 40;
    let shared = get_shared_state();
    shared.is_taking_over.store(true, SeqCst);
    while !shared.has_reader_xmin.load(SeqCst) {
        // SAFETY: these events need no latch.
        unsafe { postgres::WaitLatch(null_mut(), TIMEOUT_OR_POSTMASTER_DEATH, 1, 0) };
    }
}
