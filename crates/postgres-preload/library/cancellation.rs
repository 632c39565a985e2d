//! Lets a cancel request or a timeout end a statement that waits for a page server.
//!
//! A hook cannot raise an error, so the read fails instead. When PostgreSQL reports that failure,
//! an error context callback raises the pending interrupt in its place.
//!
//! No read or write may fail under an exclusive lock. PostgreSQL can then have changed a page that
//! it has not yet logged, as in a B-tree split, and an error does not undo that. Later records would
//! describe a page that the page servers do not have.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::postgres::{self, LockMode, Opaque};
use crate::report::ErrorContext;

/// `PGPROC`.
#[repr(C)]
struct Process {
    _queue_and_transaction_ids: [u8; 68],
    /// The process's number, and its local transaction id or 0.
    virtual_transaction_id: [c_int; 2],
}

/// The lightweight locks of this process, which include the locks of buffers.
#[derive(Default)]
#[repr(C)]
struct HeldLocks {
    count: u32,
    has_exclusive: bool,
}

unsafe extern "C" {
    static mut ClientConnectionLost: c_int;
    static mut CritSectionCount: u32;
    static mut InterruptHoldoffCount: u32;
    static mut InterruptPending: c_int;
    static mut ProcDiePending: c_int;
    static mut QueryCancelPending: c_int;
    static mut TransactionTimeoutPending: c_int;

    fn ForEachLWLockHeldByMe(
        callback: extern "C" fn(Opaque, LockMode, &mut HeldLocks),
        locks: &mut HeldLocks,
    );
    safe fn _exit(status: c_int) -> !;
    pub fn IsTransactionState() -> bool;
    safe fn ProcessInterrupts();
    fn ProcNumberGetProc(number: c_int) -> *const Process;
    fn geterrcode() -> c_int;
    fn pgaio_io_get_owner(handle: Opaque) -> c_int;
}

static HAS_ABANDONED_READ: AtomicBool = AtomicBool::new(false);
static mut CONTEXT: ErrorContext = ErrorContext::new(report_interrupt);

/// Returns whether the current read must fail, because its statement is being cancelled.
pub fn try_abandon_read() -> bool {
    if postgres::is_io_worker() {
        return has_owner_aborted();
    }
    let is_abandoned = is_interrupt_pending() && can_read_fail();
    if is_abandoned {
        report_next_error_as_interrupt();
    }
    is_abandoned
}

/// Makes PostgreSQL raise the pending interrupt in place of the failure that a hook is returning.
pub fn report_next_error_as_interrupt() {
    HAS_ABANDONED_READ.store(true, Relaxed);
    // SAFETY: the context is a static.
    unsafe { ErrorContext::push(&raw mut CONTEXT) };
}

/// Returns whether PostgreSQL can recover from a failure of the current read. It cannot in redo, in
/// a commit or an abort, or wherever else more than shared locks hold off interrupts.
pub fn can_read_fail() -> bool {
    /// `smgrstartreadv` and `pgaio_io_stage` each hold off interrupts for the read itself.
    const READ_HOLDOFF_COUNT: u32 = 2;
    // These processes read only for scans, which change no page while they wait.
    if postgres::is_io_worker() {
        return true;
    }
    let locks = get_held_locks();
    // SAFETY: the state is private to this process.
    let (holdoff_count, is_in_transaction) =
        unsafe { (InterruptHoldoffCount, IsTransactionState()) };
    let max_holdoff_count = if is_in_transaction { READ_HOLDOFF_COUNT + locks.count } else { 0 };
    !locks.has_exclusive && holdoff_count <= max_holdoff_count
}

/// Returns whether PostgreSQL can recover from a failure to extend a relation.
pub fn can_extension_fail() -> bool {
    // SAFETY: the state is private to this process.
    !get_held_locks().has_exclusive && unsafe { CritSectionCount == 0 && IsTransactionState() }
}

/// Runs before PostgreSQL learns of `error` in a relation's file. Under an exclusive lock it ends
/// the process as a crash, so that the postmaster stops the node and discards shared buffers.
pub fn crash_if_page_is_locked(error: &std::io::Error) {
    if get_held_locks().has_exclusive && !postgres::RecoveryInProgress() {
        eprintln!("surgepage: stopping, because I/O failed during a change of a page: {error}");
        _exit(2);
    }
}

fn get_held_locks() -> HeldLocks {
    extern "C" fn add_lock(_lock: Opaque, mode: LockMode, locks: &mut HeldLocks) {
        locks.count += 1;
        locks.has_exclusive |= matches!(mode, LockMode::Exclusive);
    }
    let mut locks = HeldLocks::default();
    // SAFETY: the function passes `locks` to the callback, and a held lock has one of the two modes.
    unsafe { ForEachLWLockHeldByMe(add_lock, &mut locks) };
    locks
}

/// Returns whether the transaction for which this I/O worker reads has ended. A process waits for its
/// reads before it exits, and a cancelled parallel query waits for its processes.
fn has_owner_aborted() -> bool {
    // SAFETY: during a read, the argument of an I/O worker's error context is the read's handle.
    // Entries of the process array are never freed.
    unsafe {
        let Some(handle) = ErrorContext::get_current_argument() else { return false };
        let number = pgaio_io_get_owner(handle);
        let process = ProcNumberGetProc(number);
        !process.is_null()
            && (&raw const (*process).virtual_transaction_id).read_volatile() == [number, 0]
    }
}

/// Returns whether PostgreSQL will end the statement or the session at its next check.
pub fn is_interrupt_pending() -> bool {
    // SAFETY: each flag is a `sig_atomic_t` that this process's signal handlers write.
    let is_set = |flag: *const c_int| unsafe { flag.read_volatile() } != 0;
    // The last two causes stay set after they have been handled.
    is_set(&raw const QueryCancelPending)
        || is_set(&raw const ProcDiePending)
        || is_set(&raw const TransactionTimeoutPending)
        || (is_set(&raw const InterruptPending)
            && (is_set(&raw const ClientConnectionLost)
                || crate::conflict::is_conflict_signalled()))
}

unsafe extern "C" fn report_interrupt(_argument: Opaque) {
    const ERRCODE_INTERNAL_ERROR: c_int = 2600;
    const ERRCODE_QUERY_CANCELED: c_int = 67_371_461;
    // SAFETY: a context callback may edit the current message, or raise another.
    unsafe {
        // Asynchronous I/O first logs the failure, in a critical section.
        if CritSectionCount == 0
            && HAS_ABANDONED_READ.swap(false, Relaxed)
            && is_interrupt_pending()
        {
            ProcessInterrupts();
            // A buffer lock holds off interrupts, but the error ends the statement anyway.
            if geterrcode() == ERRCODE_INTERNAL_ERROR {
                (&raw mut QueryCancelPending).write_volatile(0);
                postgres::errcode(ERRCODE_QUERY_CANCELED);
                postgres::errmsg_internal(c"canceling statement during a page read".as_ptr());
            }
        }
    }
}
