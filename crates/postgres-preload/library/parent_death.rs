//! Makes the kernel kill the postmaster's children when the postmaster ends.
//!
//! PostgreSQL's own parent-death signal only sets a flag, which a wait for a lightweight lock never
//! checks. The agent ends with the postmaster, so the next WAL sync panics and leaves its lock held.

use std::ffi::c_int;
use std::os::unix::process::parent_id;

use crate::{libc, postgres};

unsafe extern "C" {
    /// Among the postmaster's children, only the logging collector has the reading end.
    static syslogPipe: [c_int; 2];
}

/// Each child requests SIGPWR just after its fork. The logging collector keeps that signal, because
/// it writes the last messages after the postmaster's exit, and ends with its pipe.
///
/// # Safety
/// As for the C function. It is variadic, but 64-bit Linux passes the arguments as fixed ones.
#[unsafe(no_mangle)]
unsafe extern "C" fn prctl(option: c_int, arg2: u64, arg3: u64, arg4: u64, arg5: u64) -> c_int {
    const PR_SET_PDEATHSIG: c_int = 1;
    const SIGKILL: c_int = 9;
    const SIGPWR: c_int = 30;
    // SAFETY: the variables are constant after the fork, and the other arguments are the caller's.
    unsafe {
        if (option, arg2 as c_int) != (PR_SET_PDEATHSIG, SIGPWR) || syslogPipe[0] >= 0 {
            return libc::prctl(option, arg2, arg3, arg4, arg5);
        }
        let result = libc::prctl(option, SIGKILL as u64, 0, 0, 0);
        // The kernel sends no signal for a parent that has ended before the request.
        if parent_id().cast_signed() != postgres::PostmasterPid {
            libc::kill(std::process::id().cast_signed(), SIGKILL);
        }
        result
    }
}
