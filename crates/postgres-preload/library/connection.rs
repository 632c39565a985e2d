//! Prepares the process of each new connection.

use std::ffi::c_int;
use std::sync::OnceLock;

use crate::missing_database;
use crate::postgres::Opaque;

const STATUS_OK: c_int = 0;

type AuthenticationHook = Option<unsafe extern "C" fn(Opaque, c_int)>;

unsafe extern "C" {
    static mut ClientAuthentication_hook: AuthenticationHook;
    static am_walsender: bool;
    static am_db_walsender: bool;
}

static PREVIOUS_HOOK: OnceLock<AuthenticationHook> = OnceLock::new();

pub fn install_connection_hook() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    let hook = unsafe { (&raw mut ClientAuthentication_hook).replace(Some(prepare_connection)) };
    PREVIOUS_HOOK.get_or_init(|| hook);
}

unsafe extern "C" fn prepare_connection(port: Opaque, status: c_int) {
    if let Some(Some(previous_hook)) = PREVIOUS_HOOK.get() {
        // SAFETY: the arguments are forwarded unchanged.
        unsafe { previous_hook(port, status) };
    }
    // SAFETY: PostgreSQL passes the process's `Port`.
    unsafe { crate::isolation::check_connection(port) };
    crate::stalled_clients::install_signal_handler();
    missing_database::explain_connection_failure();
    // SAFETY: the variables are constant after the startup packet.
    if status == STATUS_OK && unsafe { am_walsender && !am_db_walsender } {
        crate::full_page_writes::prepare_connection();
    }
}
