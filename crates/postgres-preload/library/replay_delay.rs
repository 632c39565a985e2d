//! Removes every delay of replay while a promotion is pending, so that the node can catch up before
//! it fences the primary. PostgreSQL does that only once a promotion is irreversible.

use std::cell::Cell;
use std::ffi::c_int;
use std::path::Path;
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;

use crate::libc;
use crate::message::PENDING_PROMOTION_PATH;
use crate::postgres::{self, Opaque};
use crate::shared::get_shared_state;

/// A real-time signal, which PostgreSQL does not use.
const SIGNAL: c_int = 50;

unsafe extern "C" {
    static MaxConnections: c_int;
    static max_locks_per_xact: c_int;
    static max_prepared_xacts: c_int;
    static max_wal_senders: c_int;
    static max_worker_processes: c_int;
    static mut max_standby_archive_delay: c_int;
    static mut max_standby_streaming_delay: c_int;
    static mut recovery_min_apply_delay: c_int;

    safe fn SetRecoveryPause(is_paused: bool);
    safe fn WakeupRecovery();
    fn SetLatch(latch: Opaque);
    fn signal(signal: c_int, handler: extern "C" fn(c_int)) -> usize;
}

/// Runs in the startup process.
pub fn register_startup_process() {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        // SAFETY: the handler is async-signal-safe.
        unsafe { signal(SIGNAL, update_delays) };
        crate::conflict::locate_wait_list();
        get_shared_state().startup_process_id.store(std::process::id(), SeqCst);
    });
}

/// Returns whether PostgreSQL waits before it replays a commit.
pub fn are_commits_delayed() -> bool {
    // SAFETY: only this process and its signal handler change the variable.
    unsafe { (&raw const recovery_min_apply_delay).read_volatile() > 0 }
}

/// Runs periodically during recovery.
pub fn apply_pending_promotion() {
    let (shared, is_pending) = (get_shared_state(), Path::new(PENDING_PROMOTION_PATH).exists());
    let was_pending = shared.is_promotion_pending.swap(is_pending, SeqCst);
    if is_pending && !shared.lacks_capacity.load(SeqCst) {
        SetRecoveryPause(false);
    }
    let process_id = shared.startup_process_id.load(SeqCst);
    if (is_pending || was_pending) && process_id != 0 {
        libc::kill(process_id.cast_signed(), SIGNAL);
    }
}

/// Runs before the replay of a parameter change. PostgreSQL pauses if any of `settings` is above this
/// server's, and would exit if a promotion ended that pause.
pub fn check_capacity_settings(settings: &[c_int; 5]) {
    // SAFETY: the variables are constant after the postmaster has started.
    let limits = unsafe {
        [
            MaxConnections,
            max_worker_processes,
            max_wal_senders,
            max_prepared_xacts,
            max_locks_per_xact,
        ]
    };
    let lacks_capacity = settings.iter().zip(limits).any(|(value, limit)| *value > limit);
    get_shared_state().lacks_capacity.store(lacks_capacity, SeqCst);
}

extern "C" fn update_delays(_signal: c_int) {
    thread_local! {
        static CONFIGURED_DELAYS: Cell<Option<[c_int; 3]>> = const { Cell::new(None) };
    }
    let delays = [
        &raw mut max_standby_archive_delay,
        &raw mut max_standby_streaming_delay,
        &raw mut recovery_min_apply_delay,
    ];
    // SAFETY: the variables are private to this process, which reads them again after each wait.
    // Setting a latch is async-signal-safe, but can change `errno`.
    unsafe {
        let errno = *libc::__errno_location();
        let mut values =
            CONFIGURED_DELAYS.take().unwrap_or(delays.map(|delay| delay.read_volatile()));
        if get_shared_state().is_promotion_pending.load(SeqCst) {
            CONFIGURED_DELAYS.set(Some(std::mem::take(&mut values)));
        }
        delays.into_iter().zip(values).for_each(|(delay, value)| delay.write_volatile(value));
        WakeupRecovery();
        SetLatch(postgres::MyLatch);
        *libc::__errno_location() = errno;
    }
}
