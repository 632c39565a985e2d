//! Ends the sessions whose clients would otherwise block a promotion.
//!
//! A process that waits for its client to read handles no recovery conflict, so replay waits for that
//! client. It does handle SIGTERM.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crate::shared::get_shared_state;
use crate::{libc, postgres};

/// A conflict over a buffer pin is signaled to every session, so a client that reads gets this long.
const MAX_STALL_DURATION: Duration = Duration::from_millis(500);

unsafe extern "C" {
    static mut InterruptPending: c_int;
    static mut my_wait_event_info: *const u32;

    fn procsignal_sigusr1_handler(signal: c_int);
}

/// Runs in the process of each new connection.
pub fn install_signal_handler() {
    const SIGUSR1: c_int = 10;
    // SAFETY: the handler is async-signal-safe, and calls the one that it replaces.
    unsafe { postgres::pqsignal_be(SIGUSR1, handle_process_signal) };
}

/// The startup process repeats this signal for as long as a conflict lasts.
extern "C" fn handle_process_signal(signal: c_int) {
    const WAIT_EVENT_CLIENT_WRITE: u32 = 0x0600_0001;
    thread_local! {
        static STALL_START_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    }
    // SAFETY: both variables are this process's own, and the pointer is always valid.
    let ignores_interrupt = unsafe {
        (&raw const InterruptPending).read_volatile() != 0
            && my_wait_event_info.read_volatile() == WAIT_EVENT_CLIENT_WRITE
    };
    let previous_start_time = STALL_START_TIME.take();
    if ignores_interrupt && get_shared_state().is_promotion_pending.load(SeqCst) {
        let start_time = previous_start_time.unwrap_or_else(Instant::now);
        STALL_START_TIME.set(Some(start_time));
        if start_time.elapsed() >= MAX_STALL_DURATION {
            libc::kill(std::process::id().cast_signed(), libc::SIGTERM);
        }
    }
    // SAFETY: the function is a signal handler.
    unsafe { procsignal_sigusr1_handler(signal) };
}
