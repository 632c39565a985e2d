//! Sends the clients of a primary elsewhere once another node may have replaced it.
//!
//! Such a primary commits and answers nothing anyway, but its clients would wait for as long as it is
//! cut off from the log. It keeps running, and serves again if the log confirms it.

use std::ffi::c_int;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use crate::message::SERVING_DEADLINE_PATH;
use crate::postgres::{self, Opaque};
use crate::{libc, report};

/// `ERRCODE_CANNOT_CONNECT_NOW`, at which libpq tries its next host.
const CANNOT_CONNECT_NOW: &[u8; 5] = b"57P03";

static CLIENT_SOCKET: AtomicI32 = AtomicI32::new(-1);

unsafe extern "C" {
    static mut ClientConnectionLost: c_int;
    static mut InterruptPending: c_int;

    fn SetLatch(latch: Opaque);
    safe fn shutdown(socket: c_int, direction: c_int) -> c_int;
}

/// Refuses the connection past the serving deadline. Otherwise the agent's SIGWINCH will close it.
///
/// # Safety
/// `port` must be the process's `Port`.
pub unsafe fn check_connection(port: Opaque) {
    const SIGWINCH: c_int = 28;
    // SAFETY: the socket is the first field, and the handler is async-signal-safe.
    unsafe {
        CLIENT_SOCKET.store(port.cast::<c_int>().read(), Relaxed);
        postgres::pqsignal_be(SIGWINCH, close_connection);
    }
    let is_isolated = std::fs::metadata(SERVING_DEADLINE_PATH)
        .and_then(|metadata| metadata.modified())
        .is_ok_and(|deadline| deadline < SystemTime::now());
    if is_isolated {
        let reason = "the primary cannot reach the cluster's log, and may have been replaced";
        report::raise_error_with_code(CANNOT_CONNECT_NOW, reason.to_owned());
    }
}

/// A process that waits for a commit cannot be ended, but its client can be released. Any other
/// ends, so that its statement takes no effect after the client has got an error.
extern "C" fn close_connection(_signal: c_int) {
    const SHUT_RDWR: c_int = 2;
    // SAFETY: the flags are `sig_atomic_t`. Setting a latch is async-signal-safe, but can change
    // `errno`.
    unsafe {
        let errno = *libc::__errno_location();
        (&raw mut ClientConnectionLost).write_volatile(1);
        (&raw mut InterruptPending).write_volatile(1);
        shutdown(CLIENT_SOCKET.load(Relaxed), SHUT_RDWR);
        SetLatch(postgres::MyLatch);
        *libc::__errno_location() = errno;
    }
}
