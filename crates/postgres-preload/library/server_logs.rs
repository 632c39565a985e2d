//! Tells the agent which files are the logging collector's, before they exist.

use std::ffi::{CStr, c_char};
use std::path::Path;

use crate::log_patterns::record_log;
use crate::postgres;
use crate::report::convert_text;

unsafe extern "C" {
    static IsUnderPostmaster: bool;
    static mut Log_directory: *const c_char;
}

/// Runs before `fopen`. The postmaster opens the first log, and the collector the later ones.
pub fn record_opened_file(path: &str, mode: &CStr) {
    const LOGGER_BACKEND: i32 = 17;
    // SAFETY: only this single-threaded process changes the variables.
    let is_log = unsafe {
        (!IsUnderPostmaster || postgres::MyBackendType == LOGGER_BACKEND)
            && [c"a", c"w"].contains(&mode)
            && path
                .strip_prefix(convert_text(Log_directory))
                .is_some_and(|name| name.starts_with('/'))
    };
    if is_log && let Err(error) = record_log(Path::new("."), path) {
        eprintln!("surgepage: cannot record that {path} is a log, so it may be archived: {error}");
    }
}
