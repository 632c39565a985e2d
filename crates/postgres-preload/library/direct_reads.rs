//! Refuses to open a relation's file for SQL functions that read any file, such as
//! `pg_read_binary_file` and `lo_import`. They bypass the overlay, and would get zeros for pages.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::{env, fs};

use crate::cancellation::IsTransactionState;
use crate::descriptor::OpenFile;
use crate::{libc, postgres};

/// Returns whether a session must not open `path` read-only, and then sets `errno`. PostgreSQL's
/// storage manager opens every file for writing.
pub fn refuse_direct_read(path: &str) -> bool {
    const CLIENT_BACKEND: c_int = 1;
    const EOPNOTSUPP: c_int = 95;
    unsafe extern "C" {
        static mut ParallelWorkerNumber: c_int;
    }
    let find_file = || {
        let path = fs::canonicalize(path).ok()?;
        OpenFile::from_path(-1, path.strip_prefix(env::current_dir().ok()?).ok()?.to_str()?)
    };
    // SAFETY: the variables are private to this process, and the pointer is this thread's `errno`.
    unsafe {
        // WAL senders and background workers run SQL in a transaction. A base backup has none.
        let runs_sql = postgres::MyBackendType == CLIENT_BACKEND
            || ParallelWorkerNumber >= 0
            || IsTransactionState();
        let is_refused = runs_sql
            && ["base/", "global/", "pg_tblspc/"].iter().any(|name| path.contains(name))
            && matches!(find_file(), Some(OpenFile::Relation(_)));
        if is_refused {
            *libc::__errno_location() = EOPNOTSUPP;
        }
        is_refused
    }
}

/// # Safety
/// Both arguments must be C strings.
#[unsafe(no_mangle)]
unsafe extern "C" fn fopen(path: *const c_char, mode: *const c_char) -> *mut c_void {
    // SAFETY: guaranteed by the caller.
    unsafe {
        let file_path = CStr::from_ptr(path).to_str().unwrap_or_default();
        if refuse_direct_read(file_path) {
            return std::ptr::null_mut();
        }
        crate::full_page_writes::record_reload();
        crate::server_logs::record_opened_file(CStr::from_ptr(path), CStr::from_ptr(mode));
        libc::fopen(path, mode)
    }
}

/// # Safety
/// As for [`fopen`].
#[unsafe(no_mangle)]
unsafe extern "C" fn fopen64(path: *const c_char, mode: *const c_char) -> *mut c_void {
    // SAFETY: guaranteed by the caller.
    unsafe { fopen(path, mode) }
}
