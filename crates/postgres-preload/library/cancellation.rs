//! Lets a cancel request or a timeout end a statement that waits for a page server.
//!
//! A hook cannot raise an error, so the read fails instead. When PostgreSQL reports that failure,
//! an error context callback raises the pending interrupt in its place.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::postgres::{self, Opaque};
use crate::report::ErrorContext;

unsafe extern "C" {
    static mut CritSectionCount: u32;
    static mut InterruptHoldoffCount: u32;
    static mut ProcDiePending: c_int;
    static mut QueryCancelPending: c_int;
    static mut TransactionTimeoutPending: c_int;

    fn IsTransactionState() -> bool;
    safe fn ProcessInterrupts();
    fn geterrcode() -> c_int;
}

static HAS_ABANDONED_READ: AtomicBool = AtomicBool::new(false);
static mut CONTEXT: ErrorContext = ErrorContext::new(report_interrupt);

/// Returns whether the current read must fail, because its statement is being cancelled.
pub fn try_abandon_read() -> bool {
    // SAFETY: the variables are private to this process. A commit or an abort, which holds off
    // interrupts and has left the transaction state, must not fail.
    unsafe {
        let is_abandoned =
            is_interrupt_pending() && (IsTransactionState() || InterruptHoldoffCount == 0);
        if is_abandoned {
            HAS_ABANDONED_READ.store(true, Relaxed);
            ErrorContext::push(&raw mut CONTEXT);
        }
        is_abandoned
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
