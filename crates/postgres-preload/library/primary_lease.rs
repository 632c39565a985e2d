//! Keeps a replaced primary from answering a query from its old state.
//!
//! A statement reads a relation only if the node was the primary less than [`PRIMARY_LEASE`] before
//! the statement began. A new primary waits that long before it accepts a connection.

use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use crate::agent::send_request;
use crate::message::{PRIMARY_LEASE, Request};
use crate::postgres::{self, Opaque};
use crate::shared::get_shared_state;

const LEASE_NANOSECONDS: u64 = PRIMARY_LEASE.as_nanos() as u64;
/// The age at which one statement renews the lease, so that the others need not wait.
const RENEWAL_NANOSECONDS: u64 = LEASE_NANOSECONDS * 3 / 4;

type PermissionHook = unsafe extern "C" fn(Opaque, Opaque, bool) -> bool;

unsafe extern "C" {
    static mut ExecutorCheckPerms_hook: Option<PermissionHook>;
    safe fn ProcessInterrupts();
    safe fn clock_gettime(clock: c_int, time: &mut [u64; 2]) -> c_int;
}

static PREVIOUS_HOOK: OnceLock<Option<PermissionHook>> = OnceLock::new();

/// PostgreSQL calls this hook for every query and every `COPY`.
pub fn install_lease_hook() {
    // SAFETY: the postmaster has one thread, and this is how extensions install hooks.
    PREVIOUS_HOOK
        .get_or_init(|| unsafe { (&raw mut ExecutorCheckPerms_hook).replace(Some(check_access)) });
}

unsafe extern "C" fn check_access(tables: Opaque, permissions: Opaque, is_reported: bool) -> bool {
    if !permissions.is_null() && !postgres::RecoveryInProgress() {
        while !confirm_lease() {
            std::thread::sleep(PRIMARY_LEASE);
            ProcessInterrupts();
        }
    }
    let previous_hook = PREVIOUS_HOOK.get().copied().flatten();
    // SAFETY: the arguments are forwarded unchanged.
    previous_hook.is_none_or(|hook| unsafe { hook(tables, permissions, is_reported) })
}

fn confirm_lease() -> bool {
    const CLOCK_BOOTTIME: c_int = 7;
    let mut time = [0; 2];
    clock_gettime(CLOCK_BOOTTIME, &mut time);
    let (shared, now) = (get_shared_state(), time[0] * 1_000_000_000 + time[1]);
    let lease_start = shared.lease_start_time.load(SeqCst);
    let age = now.saturating_sub(lease_start);
    if age < RENEWAL_NANOSECONDS
        || (age < LEASE_NANOSECONDS && shared.lease_renewal_time.swap(now, SeqCst) > lease_start)
    {
        return true;
    }
    let is_confirmed = send_request(Request::ConfirmPrimary, &mut []).is_ok();
    if is_confirmed {
        shared.lease_start_time.fetch_max(now, SeqCst);
        shared.lease_renewal_time.store(0, SeqCst);
    }
    is_confirmed
}
