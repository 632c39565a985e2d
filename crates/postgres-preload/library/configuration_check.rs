//! Extends `postgres -C` to the files that the postmaster otherwise loads only when it starts.

use std::ffi::{CStr, CString, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crate::message::CHECK_FILES_VARIABLE;
use crate::settings::DRY_RUN_VARIABLE;

unsafe extern "C" {
    static mut log_min_messages: c_int;
    static EnableSSL: bool;
    static ssl_passphrase_command: *const c_char;
    static mut Logging_collector: bool;
    static Log_directory: *const c_char;
    static Log_filename: *const c_char;
    fn access(path: *const c_char, mode: c_int) -> c_int;
    fn load_hba() -> bool;
    fn secure_initialize(is_server_start: bool) -> c_int;
}

/// Exits if the postmaster would not start. PostgreSQL logs the file and the reason.
pub fn check_startup_files() {
    const WARNING: c_int = 19;
    if std::env::var_os(DRY_RUN_VARIABLE).is_some() {
        check_log_directory();
        // SAFETY: the postmaster has one thread. A dry run must report its errors to the agent.
        unsafe { Logging_collector = false };
    }
    if std::env::var_os(CHECK_FILES_VARIABLE).is_none() {
        return;
    }
    check_log_directory();
    // SAFETY: the postmaster has one thread, and has read its settings. The command is a C string.
    let is_valid = unsafe {
        log_min_messages = WARNING;
        load_hba() && (!EnableSSL || *ssl_passphrase_command != 0 || secure_initialize(false) == 0)
    };
    if !is_valid {
        std::process::exit(1);
    }
}

/// Exits if the logging collector could not create its file. It creates `log_directory`, but
/// neither that one's parents nor a directory in `log_filename`.
fn check_log_directory() {
    const WRITE_AND_SEARCH: c_int = 3;
    // SAFETY: the postmaster has one thread, and has read its settings, which are C strings.
    let (is_enabled, [directory, file_name]) = unsafe {
        let paths = [Log_directory, Log_filename].map(|text| CStr::from_ptr(text).to_bytes());
        (Logging_collector, paths.map(|path| Path::new(OsStr::from_bytes(path))))
    };
    let is_writable = |directory: &Path| {
        let path = CString::new(directory.join(".").as_os_str().as_bytes()).unwrap_or_default();
        // SAFETY: `path` is a C string.
        unsafe { access(path.as_ptr(), WRITE_AND_SEARCH) == 0 }
    };
    let path = directory.join(file_name.strip_prefix("/").unwrap_or(file_name));
    let creates_parent = path.parent() == Some(directory) && directory.symlink_metadata().is_err();
    let parent = if creates_parent { directory.parent() } else { path.parent() };
    if is_enabled && !parent.is_some_and(is_writable) {
        eprintln!(
            "log_directory and log_filename name {}, which cannot be created",
            path.display()
        );
        crate::dry_run::proc_exit(1);
    }
}
