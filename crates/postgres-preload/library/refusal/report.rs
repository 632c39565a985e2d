//! Converts text from PostgreSQL, and reports errors and warnings through it.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::null;

use crate::postgres;

pub const ERRCODE_FEATURE_NOT_SUPPORTED: c_int = 1088;

/// # Safety
/// `text` must be null or a C string that outlives the result.
pub unsafe fn convert_text<'a>(text: *const c_char) -> &'a str {
    if text.is_null() {
        return "";
    }
    // SAFETY: guaranteed by the caller.
    let bytes = unsafe { CStr::from_ptr(text) }.to_bytes();
    bytes.utf8_chunks().next().map_or("", |chunk| chunk.valid())
}

/// Does not return. In the postmaster, the error stops the server.
pub fn raise_error(reason: String) {
    report_message(postgres::ERROR, reason);
}

pub fn log_warning(message: String) {
    const WARNING: c_int = 19;
    report_message(WARNING, message);
}

fn report_message(level: c_int, message: String) {
    // SAFETY: this is the expansion of `ereport`. PostgreSQL copies the text, which is freed
    // before `errfinish` jumps out of this frame.
    unsafe {
        if postgres::errstart(level, null()) {
            postgres::errcode(ERRCODE_FEATURE_NOT_SUPPORTED);
            postgres::errmsg_internal(c"%.*s".as_ptr(), message.len() as c_int, message.as_ptr());
            drop(message);
            postgres::errfinish(c"surgepage".as_ptr(), 0, c"report_message".as_ptr());
        }
    }
}
