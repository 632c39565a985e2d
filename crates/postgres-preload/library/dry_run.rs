//! Ends a dry run of the postmaster when it would start its first server process. By then it has
//! loaded its libraries, certificates and `pg_hba.conf`, and has created shared memory and sockets.

use std::ffi::c_int;

use crate::libc::atexit;
use crate::setting_check::get_setting;
use crate::settings::{DRY_RUN_VARIABLE, REPORTED_SETTINGS};

type Handler = Option<extern "C" fn()>;

unsafe extern "C" {
    static mut PgStartTime: i64;

    safe fn _exit(status: c_int) -> !;
    pub safe fn proc_exit(status: c_int) -> !;
    safe fn pthread_atfork(prepare: Handler, parent: Handler, child: Handler) -> c_int;
}

pub fn install_exit_hook() {
    if std::env::var_os(DRY_RUN_VARIABLE).is_some() {
        assert_eq!(pthread_atfork(Some(exit_if_initialized), None, None), 0);
    }
}

extern "C" fn exit_if_initialized() {
    // Finalizing a library takes a lock that glibc before 2.36 holds during a fork handler.
    extern "C" fn skip_finalizers() {
        _exit(0);
    }
    // SAFETY: the postmaster has one thread.
    if unsafe { PgStartTime } != 0 {
        for name in REPORTED_SETTINGS {
            println!("\n{}={}", name.to_string_lossy(), get_setting(name));
        }
        atexit(skip_finalizers);
        proc_exit(0);
    }
}
