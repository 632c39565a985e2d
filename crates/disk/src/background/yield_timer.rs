//! Makes a thread yield after each quantum, wherever it computes: a timer signals that thread, and
//! the signal's handler yields.

use std::cell::Cell;
use std::{io, mem, ptr};

use rustix::thread::gettid;

use super::{QUANTUM, end_quantum};

/// Its default action is none, and no socket of a node requests it.
const SIGNAL: libc::c_int = libc::SIGURG;

// The handler reads them, so they have constant initializers and no destructors.
thread_local! {
    static TIMER: Cell<Option<libc::timer_t>> = const { Cell::new(None) };
    static IS_ARMED: Cell<bool> = const { Cell::new(false) };
}

/// Owns the timer of the thread that has created it.
pub(super) struct YieldTimer(libc::timer_t);

impl YieldTimer {
    pub fn create() -> io::Result<Self> {
        let mut timer = ptr::null_mut();
        // SAFETY: zeros are valid for both structures, which outlive the calls. `handle_signal` is
        // async-signal-safe.
        let has_succeeded = unsafe {
            let (mut action, mut event): (libc::sigaction, libc::sigevent) = mem::zeroed();
            action.sa_sigaction = handle_signal as *const () as libc::sighandler_t;
            action.sa_flags = libc::SA_RESTART;
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = SIGNAL;
            event.sigev_notify_thread_id = gettid().as_raw_nonzero().get();
            libc::sigaction(SIGNAL, &action, ptr::null_mut()) == 0
                && libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer) == 0
        };
        if !has_succeeded {
            return Err(io::Error::last_os_error());
        }
        TIMER.set(Some(timer));
        Ok(Self(timer))
    }
}

impl Drop for YieldTimer {
    fn drop(&mut self) {
        TIMER.set(None);
        // SAFETY: the timer exists, and nothing uses it afterwards.
        unsafe { libc::timer_delete(self.0) };
    }
}

/// Starts a quantum of the calling thread, or stops its timer.
pub(super) fn set_armed(is_armed: bool) {
    IS_ARMED.set(is_armed);
    let Some(timer) = TIMER.get() else { return };
    // SAFETY: zeros are a valid value, which stops the timer. The timer exists while `TIMER` has it.
    unsafe {
        let mut value: libc::itimerspec = mem::zeroed();
        value.it_value.tv_nsec = if is_armed { QUANTUM.subsec_nanos().into() } else { 0 };
        libc::timer_settime(timer, 0, &value, ptr::null_mut());
    }
}

/// It only makes system calls, and keeps the `errno` of the code that it interrupts.
extern "C" fn handle_signal(_: libc::c_int) {
    if IS_ARMED.get() {
        // SAFETY: each thread has its own `errno` at this address.
        let errno = unsafe { *libc::__errno_location() };
        end_quantum();
        // A periodic timer would expire during the yield, and end the next quantum at once.
        set_armed(true);
        // SAFETY: as above.
        unsafe { *libc::__errno_location() = errno };
    }
}
