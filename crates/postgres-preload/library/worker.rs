//! Registers and paces background workers.

use std::ffi::{CStr, c_int};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::libc;
use crate::message::LIBRARY_PATH;
use crate::postgres::{self, BackgroundWorker, Opaque};
use crate::shared::get_shared_state;

unsafe extern "C" {
    fn RegisterDynamicBackgroundWorker(worker: &mut BackgroundWorker, handle: Opaque) -> bool;
}

/// Makes the postmaster start `function_name` at once, without a database, and again after an error.
pub fn register_worker(name: &CStr, function_name: &CStr) {
    // SAFETY: the caller is `_PG_init`, and PostgreSQL copies the struct.
    unsafe { postgres::RegisterBackgroundWorker(&mut describe_worker(name, function_name)) };
}

/// Like [`register_worker`] on a running primary, for a worker that connects to a database. Returns
/// false if `max_worker_processes` are in use.
pub fn start_database_worker(name: &CStr, function_name: &CStr) -> bool {
    const BGWORKER_BACKEND_DATABASE_CONNECTION: c_int = 2;
    const START_AFTER_RECOVERY: c_int = 2;
    let mut worker = describe_worker(name, function_name);
    worker.flags |= BGWORKER_BACKEND_DATABASE_CONNECTION;
    worker.start_time = START_AFTER_RECOVERY;
    // SAFETY: PostgreSQL copies the struct, and the handle is optional.
    unsafe { RegisterDynamicBackgroundWorker(&mut worker, std::ptr::null_mut()) }
}

fn describe_worker(name: &CStr, function_name: &CStr) -> BackgroundWorker {
    const BGWORKER_SHMEM_ACCESS: c_int = 1;
    BackgroundWorker {
        name: pad_with_zeros(name.to_bytes()),
        kind: pad_with_zeros(name.to_bytes()),
        flags: BGWORKER_SHMEM_ACCESS,
        start_time: 0,
        restart_seconds: 1,
        library_name: pad_with_zeros(LIBRARY_PATH.as_bytes()),
        function_name: pad_with_zeros(function_name.to_bytes()),
        arguments: [0; _],
    }
}

/// Calls `run_step` and sleeps for the time that it returns, until the server shuts down.
pub fn run_worker_loop(mut run_step: impl FnMut() -> Duration) {
    const LATCH_TIMEOUT_OR_POSTMASTER_DEATH: i32 = 41;
    const SIGHUP: i32 = 1;
    const WAIT_EVENT_EXTENSION: u32 = 0x0700_0000;
    // SAFETY: the caller is a background worker's main function, and the handlers only set flags.
    unsafe {
        postgres::pqsignal_be(libc::SIGTERM, handle_termination);
        postgres::pqsignal_be(SIGHUP, postgres::SignalHandlerForConfigReload);
        postgres::BackgroundWorkerUnblockSignals();
    }
    while !is_shutdown_requested() {
        let timeout_ms = run_step().as_millis() as i64;
        // SAFETY: the latch, the flag and the settings are this process's own.
        unsafe {
            let latch = postgres::MyLatch;
            postgres::WaitLatch(
                latch,
                LATCH_TIMEOUT_OR_POSTMASTER_DEATH,
                timeout_ms,
                WAIT_EVENT_EXTENSION,
            );
            postgres::ResetLatch(latch);
            if (&raw const postgres::ConfigReloadPending).read_volatile() != 0 {
                (&raw mut postgres::ConfigReloadPending).write_volatile(0);
                postgres::ProcessConfigFile(postgres::PGC_SIGHUP);
            }
        }
    }
}

/// Runs before the postmaster sends `signal` to `process_id`. It sends SIGTERM to a child's process
/// group, just after the child itself, only in a shutdown.
pub fn record_postmaster_signal(process_id: c_int, signal: c_int) {
    if signal == libc::SIGTERM && process_id < 0 {
        get_shared_state().is_stopping_children.store(true, SeqCst);
    }
}

/// Ignores SIGTERM before a shutdown, as from `pg_terminate_backend`. The postmaster would not restart
/// the worker, and the node cannot work without it. The sender's id cannot decide that: the kernel
/// discards the postmaster's signal while another SIGTERM is pending.
extern "C" fn handle_termination(signal: c_int) {
    if get_shared_state().is_stopping_children.load(SeqCst) {
        // SAFETY: the function is a signal handler.
        unsafe { postgres::SignalHandlerForShutdownRequest(signal) };
    }
}

pub fn is_shutdown_requested() -> bool {
    // SAFETY: the flag is a `sig_atomic_t` that only this process's signal handler writes.
    unsafe { (&raw const postgres::ShutdownRequestPending).read_volatile() != 0 }
}

fn pad_with_zeros<const LENGTH: usize>(text: &[u8]) -> [u8; LENGTH] {
    let mut field = [0; LENGTH];
    field[..text.len()].copy_from_slice(text);
    field
}
