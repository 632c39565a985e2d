//! `surgepage.read_consistency = 'latest'`: a statement on a read node sees every saved commit from
//! before its client sent it.
//!
//! PostgreSQL has no hook before a statement's first snapshot and catalog lookup. So the session waits
//! for replay when it receives the statement's bytes, and a later hook raises the error of that wait.

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_ulong};
use std::ptr::{null, null_mut};
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use crate::agent::send_request;
use crate::conflict::has_conflicting_snapshot;
use crate::libc;
use crate::message::Request;
use crate::postgres::{self, Opaque};
use crate::report::raise_error_with_code;
use crate::shared::get_shared_state;

const REPLICA: c_int = 0;
const LATEST: c_int = 1;

/// The limit on a wait without `statement_timeout`.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// When a wait first checks whether the session's own transaction blocks replay. The time then doubles,
/// because each check takes all locks of the lock manager.
const FIRST_LOCK_CHECK_TIME: Duration = Duration::from_millis(20);
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// `config_enum_entry`.
#[repr(C)]
struct EnumEntry(*const c_char, c_int, bool);

const ENTRIES: &[EnumEntry; 3] = &[
    EnumEntry(c"replica".as_ptr(), REPLICA, false),
    EnumEntry(c"latest".as_ptr(), LATEST, false),
    EnumEntry(null(), 0, false),
];

unsafe extern "C" {
    /// The first field of a `Port` is its socket.
    static mut MyProcPort: *const c_int;
    static mut FirstSnapshotSet: bool;
    static mut InterruptHoldoffCount: u32;
    static mut ProcDiePending: c_int;
    static mut ProcSignalBarrierPending: c_int;
    static mut QueryCancelPending: c_int;
    static mut StatementTimeout: c_int;

    fn DefineCustomEnumVariable(
        name: *const c_char,
        description: *const c_char,
        long_description: *const c_char,
        variable: *mut c_int,
        default_value: c_int,
        entries: *const EnumEntry,
        context: c_int,
        flags: c_int,
        check_hook: Opaque,
        assign_hook: extern "C" fn(c_int, Opaque),
        show_hook: Opaque,
    );
    safe fn HoldingBufferPinThatDelaysRecovery() -> bool;
    safe fn IsTransactionOrTransactionBlock() -> bool;
    fn MarkGUCPrefixReserved(prefix: *const c_char);
    safe fn ProcessProcSignalBarrier();
    fn ioctl(descriptor: c_int, request: c_ulong, ...) -> c_int;
}

#[derive(Clone, Copy)]
enum Failure {
    Cancelled,
    LogUnreachable,
    ReplayBehind,
    /// Replay waits for this resource of the session's transaction.
    ReplayBlocked(&'static str),
    FixedPosition,
}

static CONSISTENCY: AtomicI32 = AtomicI32::new(REPLICA);

thread_local! {
    /// The result of the wait for the client's last input, if there was one.
    static OUTCOME: Cell<Option<Result<(), Failure>>> = const { Cell::new(Some(Ok(()))) };
    /// Whether a statement has failed because of that result.
    static IS_FAILURE_REPORTED: Cell<bool> = const { Cell::new(false) };
    /// The unread bytes that had arrived before that wait began, and so need no other.
    static COVERED_BYTES: Cell<usize> = const { Cell::new(0) };
}

pub fn define_setting() {
    const PGC_USERSET: c_int = 6;
    // SAFETY: the caller is `_PG_init`, and every pointer is static or null.
    unsafe {
        DefineCustomEnumVariable(
            c"surgepage.read_consistency".as_ptr(),
            c"With latest, each statement on a read node sees every earlier commit.".as_ptr(),
            null(),
            CONSISTENCY.as_ptr(),
            REPLICA,
            ENTRIES.as_ptr(),
            PGC_USERSET,
            0,
            null_mut(),
            assign_setting,
            null_mut(),
        );
        MarkGUCPrefixReserved(c"surgepage".as_ptr());
    }
}

/// The next statement may have arrived together with the one that changes the setting.
extern "C" fn assign_setting(value: c_int, _extra: Opaque) {
    if value == LATEST && OUTCOME.get().is_none() {
        OUTCOME.set(Some(wait_for_saved_wal()));
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recv(socket: c_int, buffer: *mut u8, length: usize, flags: c_int) -> isize {
    const FIONREAD: c_ulong = 0x541B;
    // SAFETY: the arguments are the caller's. The port is null or lasts as long as the process.
    let (result, is_client) = unsafe {
        let result = libc::recv(socket, buffer, length, flags);
        (
            result,
            result > 0 && MyProcPort.as_ref() == Some(&socket) && postgres::has_client_session(),
        )
    };
    if !is_client {
        return result;
    }
    let covered_bytes = COVERED_BYTES.get().checked_sub(result as usize);
    COVERED_BYTES.set(covered_bytes.unwrap_or(0));
    // A Parse message may have taken the transaction's snapshot after a failed wait.
    let keeps_failure = || {
        // SAFETY: the variable is private to this single-threaded process.
        let has_snapshot = unsafe { FirstSnapshotSet };
        has_snapshot && matches!(OUTCOME.get(), Some(Err(_))) && !IS_FAILURE_REPORTED.get()
    };
    if covered_bytes.is_none() && !keeps_failure() {
        IS_FAILURE_REPORTED.set(false);
        OUTCOME.set(None);
        if CONSISTENCY.load(Relaxed) == LATEST && postgres::RecoveryInProgress() {
            let mut unread_bytes: c_int = 0;
            // SAFETY: the request writes one integer.
            unsafe { ioctl(socket, FIONREAD, &raw mut unread_bytes) };
            COVERED_BYTES.set(unread_bytes as usize);
            OUTCOME.set(Some(wait_for_saved_wal()));
        }
    }
    result
}

/// Waits until the node has replayed the WAL that is saved now, or is the primary.
fn wait_for_saved_wal() -> Result<(), Failure> {
    // SAFETY: the variable is private to this single-threaded process.
    let timeout = match unsafe { StatementTimeout } {
        0 => DEFAULT_TIMEOUT,
        milliseconds => Duration::from_millis(milliseconds as u64),
    };
    let (start_time, mut target) = (Instant::now(), None);
    let mut lock_check_time = FIRST_LOCK_CHECK_TIME;
    while postgres::RecoveryInProgress() {
        if postgres::is_at_fixed_position() {
            return Err(Failure::FixedPosition);
        }
        target = target.or_else(|| send_request(Request::GetSavedWalEnd, &mut []).ok());
        let mut blocking_resource = None;
        if target.is_some() && start_time.elapsed() >= lock_check_time {
            lock_check_time = 2 * start_time.elapsed();
            blocking_resource = find_blocking_resource();
        }
        if target.is_some_and(|target| postgres::GetXLogReplayRecPtr(None) >= target) {
            break;
        } else if let Some(resource) = blocking_resource {
            return Err(Failure::ReplayBlocked(resource));
        }
        // SAFETY: only this process's signal handlers write the flags. Replay waits at a barrier.
        unsafe {
            let is_set = |flag: *const c_int| flag.read_volatile() != 0;
            if is_set(&raw const QueryCancelPending) || is_set(&raw const ProcDiePending) {
                return Err(Failure::Cancelled);
            } else if is_set(&raw const ProcSignalBarrierPending) && InterruptHoldoffCount == 0 {
                ProcessProcSignalBarrier();
            }
        }
        if start_time.elapsed() >= timeout {
            return Err(target.map_or(Failure::LogUnreachable, |_| Failure::ReplayBehind));
        }
        std::thread::sleep((start_time.elapsed() / 16).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
    }
    Ok(())
}

/// Returns the resource of this session's transaction for which the startup process waits.
fn find_blocking_resource() -> Option<&'static str> {
    if !IsTransactionOrTransactionBlock() {
        None
    } else if has_conflicting_snapshot() {
        Some("a snapshot")
    } else if HoldingBufferPinThatDelaysRecovery() {
        Some("a buffer pin")
    } else {
        has_conflicting_lock().then_some("a lock")
    }
}

fn has_conflicting_lock() -> bool {
    let locks = crate::locks::list_locks();
    let startup_process_id = get_shared_state().startup_process_id.load(SeqCst);
    let process_id = std::process::id();
    // Replay takes only `AccessExclusiveLock`, which conflicts with every mode.
    locks.iter().filter(|lock| lock.process_id == startup_process_id && lock.awaited_mode != 0).any(
        |awaited_lock| {
            locks.iter().any(|lock| {
                lock.process_id == process_id
                    && lock.held_modes != 0
                    && lock.tag == awaited_lock.tag
            })
        },
    )
}

/// Runs before a statement reads or returns anything.
pub fn check_statement() {
    const QUERY_CANCELED: &[u8; 5] = b"57014";
    const SERIALIZATION_FAILURE: &[u8; 5] = b"40001";
    const NOT_IN_PREREQUISITE_STATE: &[u8; 5] = b"55000";
    let Some(Err(failure)) = OUTCOME.get().filter(|_| CONSISTENCY.load(Relaxed) == LATEST) else {
        return;
    };
    IS_FAILURE_REPORTED.set(true);
    let (code, reason) = match failure {
        Failure::Cancelled => (QUERY_CANCELED, "the user has cancelled the wait"),
        Failure::LogUnreachable => (QUERY_CANCELED, "the log did not answer in time"),
        Failure::ReplayBehind => {
            (QUERY_CANCELED, "replay did not reach the end of the log in time")
        }
        Failure::ReplayBlocked(resource) => {
            (SERIALIZATION_FAILURE, &*format!("replay waits for {resource} of this transaction"))
        }
        Failure::FixedPosition => (NOT_IN_PREREQUISITE_STATE, "the node is at a fixed position"),
    };
    let next_step = match failure {
        Failure::ReplayBlocked(_) => "retry the transaction",
        _ => "use another node or 'replica'",
    };
    raise_error_with_code(
        code,
        format!(
            "canceling statement due to surgepage.read_consistency = 'latest': {reason}; \
             {next_step}"
        ),
    );
}
