//! Hides libpq's environment variables from a read node's WAL receiver, whose connection to the agent
//! they could redirect or break. Subscriptions and foreign servers still get them.

use std::ffi::{CStr, c_char};

use crate::{libc, postgres};

/// # Safety
/// `name` must be a C string.
#[unsafe(no_mangle)]
unsafe extern "C" fn getenv(name: *const c_char) -> *mut c_char {
    // SAFETY: guaranteed by the caller. The variable is constant after the process has started.
    unsafe {
        if postgres::MyBackendType == postgres::WAL_RECEIVER_BACKEND
            && CStr::from_ptr(name).to_bytes().starts_with(b"PG")
        {
            return std::ptr::null_mut();
        }
        libc::getenv(name)
    }
}
