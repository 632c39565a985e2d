//! Tells the agent which files are the logging collector's, before they exist.

use std::ffi::{CStr, OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crate::file_name::encode_path;
use crate::log_patterns::record_log;
use crate::postgres;

unsafe extern "C" {
    static IsUnderPostmaster: bool;
    static mut Log_directory: *const c_char;
}

/// Runs before `fopen`. The postmaster opens the first log, and the collector the later ones.
pub fn record_opened_file(path: &CStr, mode: &CStr) {
    const LOGGER_BACKEND: i32 = 17;
    // SAFETY: only this single-threaded process changes the variables.
    let is_log = unsafe {
        (!IsUnderPostmaster || postgres::MyBackendType == LOGGER_BACKEND)
            && [c"a", c"w"].contains(&mode)
            && !Log_directory.is_null()
            && (path.to_bytes().strip_prefix(CStr::from_ptr(Log_directory).to_bytes()))
                .is_some_and(|name| name.starts_with(b"/"))
    };
    if is_log
        && let path = encode_path(OsStr::from_bytes(path.to_bytes()).as_ref())
        && let Err(error) = record_log(Path::new("."), &path)
    {
        eprintln!("surgepage: cannot record that {path} is a log, so it may be archived: {error}");
    }
}
