//! Lets a cancel request or a timeout end a statement that waits for a page server.
//!
//! A hook cannot raise an error, so the read fails instead. When PostgreSQL reports that failure,
//! an error context callback raises the pending interrupt in its place.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::postgres::{self, Opaque};
use crate::report::ErrorContext;

/// `PGPROC`.
#[repr(C)]
struct Process {
    _queue_and_transaction_ids: [u8; 68],
    /// The process's number, and its local transaction id or 0.
    virtual_transaction_id: [c_int; 2],
}

unsafe extern "C" {
    static mut CritSectionCount: u32;
    static mut InterruptHoldoffCount: u32;
    static mut ProcDiePending: c_int;
    static mut QueryCancelPending: c_int;
    static mut TransactionTimeoutPending: c_int;

    fn IsTransactionState() -> bool;
    safe fn ProcessInterrupts();
    fn ProcNumberGetProc(number: c_int) -> *const Process;
    fn geterrcode() -> c_int;
    fn pgaio_io_get_owner(handle: Opaque) -> c_int;
}

static HAS_ABANDONED_READ: AtomicBool = AtomicBool::new(false);
static mut CONTEXT: ErrorContext = ErrorContext::new(report_interrupt);

/// Returns whether the current read must fail, because its statement is being cancelled.
pub fn try_abandon_read() -> bool {
    // SAFETY: the variables are private to this process. A commit or an abort, which holds off
    // interrupts and has left the transaction state, must not fail.
    unsafe {
        if postgres::is_io_worker() {
            return has_owner_aborted();
        }
        let is_abandoned =
            is_interrupt_pending() && (IsTransactionState() || InterruptHoldoffCount == 0);
        if is_abandoned {
            HAS_ABANDONED_READ.store(true, Relaxed);
            ErrorContext::push(&raw mut CONTEXT);
        }
        is_abandoned
    }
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

fn is_interrupt_pending() -> bool {
    let flags = [
        &raw const QueryCancelPending,
        &raw const ProcDiePending,
        &raw const TransactionTimeoutPending,
    ];
    // SAFETY: each flag is a `sig_atomic_t` that this process's signal handlers write.
    flags.into_iter().any(|flag| unsafe { flag.read_volatile() } != 0)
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
                postgres::errcode(ERRCODE_QUERY_CANCELED);
                postgres::errmsg_internal(c"canceling statement during a page read".as_ptr());
            }
        }
    }
}
