//! Keeps a replaced primary from answering a query from its old state.
//!
//! A statement runs only if the node was the primary less than [`PRIMARY_LEASE`] before
//! the statement began. A new primary waits that long before it accepts a connection. The same holds
//! for a commit that does not wait for the log.

use std::cell::Cell;
use std::ffi::c_int;
use std::io::{self, Read, Write};
use std::mem::ManuallyDrop;
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use crate::agent::send_request;
use crate::message::{FAILURE, PRIMARY_LEASE, Request, SOCKET_NAME};
use crate::postgres::{self, Opaque};
use crate::shared::get_shared_state;

const LEASE_NANOSECONDS: u64 = PRIMARY_LEASE.as_nanos() as u64;
/// The age at which one statement requests a renewal without waiting for it.
const RENEWAL_NANOSECONDS: u64 = LEASE_NANOSECONDS / 2;

type PermissionHook = unsafe extern "C" fn(Opaque, Opaque, bool) -> bool;

unsafe extern "C" {
    static mut ExecutorCheckPerms_hook: Option<PermissionHook>;
    static mut debug_query_string: Opaque;
    static mut synchronous_commit: c_int;
    static mut XactLastRecEnd: u64;
    safe fn GetTopTransactionIdIfAny() -> u32;
    safe fn ProcessInterrupts();
    safe fn clock_gettime(clock: c_int, time: &mut [u64; 2]) -> c_int;
}

static PREVIOUS_HOOK: OnceLock<Option<PermissionHook>> = OnceLock::new();
/// Whether the transaction may send a notification. It then gets its id only after the commit hook.
static MAY_NOTIFY: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// This process's unanswered renewal, and when it began.
    static RENEWAL: ManuallyDrop<Cell<Option<(UnixStream, u64)>>> =
        const { ManuallyDrop::new(Cell::new(None)) };
}

/// PostgreSQL calls these hooks for every query, every `COPY` and every commit.
pub fn install_lease_hook() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    unsafe { postgres::RegisterXactCallback(check_commit, std::ptr::null_mut()) };
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    PREVIOUS_HOOK
        .get_or_init(|| unsafe { (&raw mut ExecutorCheckPerms_hook).replace(Some(check_access)) });
}

unsafe extern "C" fn check_access(tables: Opaque, permissions: Opaque, is_reported: bool) -> bool {
    wait_for_lease();
    let previous_hook = PREVIOUS_HOOK.get().copied().flatten();
    // SAFETY: the arguments are forwarded unchanged.
    previous_hook.is_none_or(|hook| unsafe { hook(tables, permissions, is_reported) })
}

/// The log's fence stops only a commit that flushes WAL. With `synchronous_commit = off`, or after
/// changes of only unlogged tables, PostgreSQL acknowledges it without a flush.
extern "C" fn check_commit(event: c_int, _argument: Opaque) {
    const SYNCHRONOUS_COMMIT_OFF: c_int = 0;
    // SAFETY: the variables are private to this single-threaded process.
    let skips_flush =
        unsafe { synchronous_commit == SYNCHRONOUS_COMMIT_OFF || XactLastRecEnd == 0 };
    let has_effect = MAY_NOTIFY.swap(false, SeqCst) || GetTopTransactionIdIfAny() != 0;
    if event == postgres::XACT_EVENT_PRE_COMMIT && skips_flush && has_effect {
        wait_for_lease();
    }
}

/// Returns once the node may answer a statement. Even one that names no relation can read some,
/// through a function.
pub fn wait_for_lease() {
    crate::read_consistency::check_statement();
    crate::horizons::check_statement();
    crate::takeover_repair::wait_for_logged_repairs();
    while !postgres::RecoveryInProgress() && !confirm_lease() {
        std::thread::sleep(PRIMARY_LEASE);
        ProcessInterrupts();
    }
    // The session may have been closed during the last request, and a utility statement may not check.
    if crate::cancellation::is_interrupt_pending() {
        ProcessInterrupts();
    }
}

/// Runs before a utility statement with the node tag `tag`. A session can always roll back its
/// transaction, and set the timeout that ends its wait.
pub fn check_utility_statement(tag: c_int) {
    /// `VariableSetStmt`, `VariableShowStmt` and `TransactionStmt`.
    const EXEMPT_TAGS: [c_int; 3] = [158, 159, 225];
    const NOTIFY_TAG: c_int = 222;
    MAY_NOTIFY.fetch_or(tag == NOTIFY_TAG, SeqCst);
    if !EXEMPT_TAGS.contains(&tag) {
        wait_for_lease();
    }
}

/// Runs before a function. A fast-path call has no statement.
pub fn check_function_call(function_id: u32) {
    const PG_NOTIFY_ID: u32 = 3036;
    MAY_NOTIFY.fetch_or(function_id == PG_NOTIFY_ID, SeqCst);
    // SAFETY: the variable is private to this single-threaded process.
    if unsafe { debug_query_string }.is_null() {
        wait_for_lease();
    }
}

fn confirm_lease() -> bool {
    const CLOCK_BOOTTIME: c_int = 7;
    let mut time = [0; 2];
    clock_gettime(CLOCK_BOOTTIME, &mut time);
    let (shared, now) = (get_shared_state(), time[0] * 1_000_000_000 + time[1]);
    collect_renewal();
    let lease_start = shared.lease_start_time.load(SeqCst);
    let age = now.saturating_sub(lease_start);
    if age >= LEASE_NANOSECONDS {
        let result = send_request(Request::ConfirmPrimary, &mut []);
        return result.map(|_| record_confirmation(now)).is_ok();
    }
    if age >= RENEWAL_NANOSECONDS && shared.lease_renewal_time.swap(now, SeqCst) <= lease_start {
        RENEWAL.with(|renewal| renewal.set(send_renewal().ok().map(|socket| (socket, now))));
    }
    true
}

fn send_renewal() -> io::Result<UnixStream> {
    let mut socket = UnixStream::connect(SOCKET_NAME)?;
    socket.write_all(&Request::ConfirmPrimary.encode())?;
    socket.set_nonblocking(true).map(|()| socket)
}

fn collect_renewal() {
    let Some((mut socket, start_time)) = RENEWAL.with(|renewal| renewal.take()) else { return };
    let mut reply = [0; 8];
    match socket.read(&mut reply) {
        Ok(8) if u64::from_le_bytes(reply) != FAILURE => record_confirmation(start_time),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            RENEWAL.with(|renewal| renewal.set(Some((socket, start_time))))
        }
        _ => {}
    }
}

fn record_confirmation(start_time: u64) {
    let shared = get_shared_state();
    shared.lease_start_time.fetch_max(start_time, SeqCst);
    shared.lease_renewal_time.store(0, SeqCst);
}
