//! Extends `postgres -C` to the files that the postmaster otherwise loads only when it starts.

use std::ffi::{c_char, c_int};

use crate::message::CHECK_FILES_VARIABLE;

unsafe extern "C" {
    static mut log_min_messages: c_int;
    static EnableSSL: bool;
    static ssl_passphrase_command: *const c_char;
    fn load_hba() -> bool;
    fn secure_initialize(is_server_start: bool) -> c_int;
}

/// Exits if the postmaster would not start. PostgreSQL logs the file and the reason.
pub fn check_startup_files() {
    const WARNING: c_int = 19;
    if std::env::var_os(CHECK_FILES_VARIABLE).is_none() {
        return;
    }
    // SAFETY: the postmaster has one thread, and has read its settings. The command is a C string.
    let is_valid = unsafe {
        log_min_messages = WARNING;
        load_hba() && (!EnableSSL || *ssl_passphrase_command != 0 || secure_initialize(false) == 0)
    };
    if !is_valid {
        std::process::exit(1);
    }
}
