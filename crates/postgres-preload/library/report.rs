//! Converts text from PostgreSQL, and reports errors and warnings through it.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::{null, null_mut};

use crate::postgres::{self, Opaque};

pub const ERRCODE_FEATURE_NOT_SUPPORTED: c_int = 1088;
pub const WARNING: c_int = 19;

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
    report_message(postgres::ERROR, ERRCODE_FEATURE_NOT_SUPPORTED, reason);
}

/// Like [`raise_error`], with the SQLSTATE `code`.
pub fn raise_error_with_code(code: &[u8; 5], reason: String) {
    report_message(postgres::ERROR, encode_error_code(code), reason);
}

/// Converts a SQLSTATE as `MAKE_SQLSTATE` does.
pub fn encode_error_code(code: &[u8; 5]) -> c_int {
    code.iter().rfold(0, |code, digit| code << 6 | c_int::from(digit - b'0'))
}

pub fn log_warning(message: String) {
    report_message(WARNING, ERRCODE_FEATURE_NOT_SUPPORTED, message);
}

fn report_message(level: c_int, code: c_int, message: String) {
    // SAFETY: this is the expansion of `ereport`. PostgreSQL copies the text, which is freed
    // before `errfinish` jumps out of this frame.
    unsafe {
        if postgres::errstart(level, null()) {
            postgres::errcode(code);
            postgres::errmsg_internal(c"%.*s".as_ptr(), message.len() as c_int, message.as_ptr());
            drop(message);
            postgres::errfinish(c"surgepage".as_ptr(), 0, c"report_message".as_ptr());
        }
    }
}

/// `ErrorContextCallback`. PostgreSQL calls it before it reports a message.
#[repr(C)]
pub struct ErrorContext {
    previous: *mut Self,
    callback: unsafe extern "C" fn(Opaque),
    argument: Opaque,
}

unsafe extern "C" {
    static mut error_context_stack: *mut ErrorContext;
}

impl ErrorContext {
    pub const fn new(callback: unsafe extern "C" fn(Opaque)) -> Self {
        Self { previous: null_mut(), callback, argument: null_mut() }
    }

    /// Returns the argument of the entry on top of the stack, unless that is null.
    pub fn get_current_argument() -> Option<Opaque> {
        // SAFETY: the stack is private to this process, and each of its entries is live.
        let argument = unsafe { error_context_stack.as_ref() }?.argument;
        (!argument.is_null()).then_some(argument)
    }

    /// Puts `context` on the stack, unless it is there. It stays until the next error, or until
    /// PostgreSQL pops the entry below it.
    ///
    /// # Safety
    /// `context` must be a static.
    pub unsafe fn push(context: *mut Self) {
        // SAFETY: the stack is private to this process, and each of its entries is live.
        unsafe {
            let mut entry = error_context_stack;
            while !entry.is_null() && entry != context {
                entry = (*entry).previous;
            }
            if entry.is_null() {
                (*context).previous = (&raw mut error_context_stack).replace(context);
            }
        }
    }
}
