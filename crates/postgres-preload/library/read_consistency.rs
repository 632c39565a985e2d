//! `surgepage.read_consistency = 'latest'`: a statement on a read node sees every saved commit from
//! before its client sent it.
//!
//! PostgreSQL has no hook before a statement's first snapshot and catalog lookup. So the session waits
//! for replay when it receives the statement's bytes. Unless that wait has succeeded, later hooks
//! refuse the statement, and replace any error that the outdated catalog causes first.

mod wait;

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_ulong};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use crate::conflict::get_local_transaction_id;
use crate::libc;
use crate::postgres::{self, Opaque};
use crate::report::{ErrorContext, encode_error_code, raise_error_with_code};

const REPLICA: c_int = 0;
const LATEST: c_int = 1;

const QUERY_CANCELED: &[u8; 5] = b"57014";
const SERIALIZATION_FAILURE: &[u8; 5] = b"40001";
const NOT_IN_PREREQUISITE_STATE: &[u8; 5] = b"55000";
const IN_FAILED_TRANSACTION: &[u8; 5] = b"25P02";

/// `config_enum_entry`.
#[repr(C)]
struct EnumEntry(*const c_char, c_int, bool);

const ENTRIES: &[EnumEntry; 3] = &[
    EnumEntry(c"replica".as_ptr(), REPLICA, false),
    EnumEntry(c"latest".as_ptr(), LATEST, false),
    EnumEntry(null(), 0, false),
];

/// The start of `Query`.
#[repr(C)]
struct Query {
    _tag: c_int,
    command_type: c_int,
}

type AnalysisHook = Option<unsafe extern "C" fn(Opaque, &Query, Opaque)>;

unsafe extern "C" {
    /// The first field of a `Port` is its socket.
    static mut MyProcPort: *const c_int;
    static mut CurrentMemoryContext: Opaque;
    static mut FirstSnapshotSet: bool;
    static TopMemoryContext: Opaque;
    static mut XactIsoLevel: c_int;
    static am_walsender: bool;
    static mut debug_query_string: Opaque;
    static mut post_parse_analyze_hook: AnalysisHook;

    /// The first field of an `ErrorData` is its level.
    fn CopyErrorData() -> *mut c_int;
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
    fn FreeErrorData(error: *mut c_int);
    fn MarkGUCPrefixReserved(prefix: *const c_char);
    fn geterrcode() -> c_int;
    fn ioctl(descriptor: c_int, request: c_ulong, ...) -> c_int;
    safe fn pq_buffer_remaining_data() -> isize;
}

#[derive(Clone, Copy)]
enum Failure {
    Cancelled,
    LogUnreachable,
    ReplayBehind,
    /// Replay waits for this resource of the session's transaction.
    ReplayBlocked(&'static str),
    FixedPosition,
    /// The transaction keeps a snapshot that it took after a failed wait.
    OutdatedSnapshot,
    /// The statement has reached the session without a wait.
    MissingWait,
}

static CONSISTENCY: AtomicI32 = AtomicI32::new(REPLICA);
static PREVIOUS_HOOK: OnceLock<AnalysisHook> = OnceLock::new();
static mut CONTEXT: ErrorContext = ErrorContext::new(replace_error);

thread_local! {
    /// Whether this process has been ready for a client's SQL.
    static HAS_SESSION: Cell<bool> = const { Cell::new(false) };
    /// Whether input has arrived while no statement could begin, as with the startup message.
    static HAS_EARLY_INPUT: Cell<bool> = const { Cell::new(true) };
    /// The result of the wait for the client's last input, if there was one.
    static OUTCOME: Cell<Option<Result<(), Failure>>> = const { Cell::new(Some(Ok(()))) };
    /// The local id of the last transaction that had a snapshot at a change of `OUTCOME`, and whether
    /// it took its first one after a failed wait.
    static FIRST_SNAPSHOT: Cell<(u32, bool)> = const { Cell::new((0, false)) };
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
        PREVIOUS_HOOK.get_or_init(|| (&raw mut post_parse_analyze_hook).replace(Some(check_query)));
    }
}

/// The next statement may have arrived together with the one that changes the setting.
extern "C" fn assign_setting(value: c_int, _extra: Opaque) {
    if value == LATEST && OUTCOME.get().is_none() {
        set_outcome(Some(wait::wait_for_saved_wal()));
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recv(socket: c_int, buffer: *mut u8, length: usize, flags: c_int) -> isize {
    const FIONREAD: c_ulong = 0x541B;
    // SAFETY: the arguments are the caller's. The port is null or lasts as long as the process, and
    // the other variables are private to it.
    let (result, is_client, is_streaming) = unsafe {
        let result = libc::recv(socket, buffer, length, flags);
        let is_client = result > 0 && MyProcPort.as_ref() == Some(&socket);
        (result, is_client, am_walsender && !debug_query_string.is_null())
    };
    if !is_client {
        return result;
    }
    let covered_bytes = COVERED_BYTES.get().checked_sub(result as usize);
    COVERED_BYTES.set(covered_bytes.unwrap_or(0));
    if is_streaming || !HAS_SESSION.get() {
        HAS_EARLY_INPUT.set(true);
    } else if covered_bytes.is_none() {
        let needs_wait = is_wait_needed();
        if needs_wait {
            let mut unread_bytes: c_int = 0;
            // SAFETY: the request writes one integer.
            unsafe { ioctl(socket, FIONREAD, &raw mut unread_bytes) };
            COVERED_BYTES.set(unread_bytes as usize);
        }
        set_outcome(needs_wait.then(wait::wait_for_saved_wal));
    }
    result
}

/// Runs before each `ReadyForQuery`. The next statement may already be in PostgreSQL's buffer.
pub fn prepare_next_statement() {
    HAS_SESSION.set(postgres::has_database());
    if HAS_SESSION.get() && HAS_EARLY_INPUT.replace(false) {
        COVERED_BYTES.set(0);
        let needs_wait = is_wait_needed() && pq_buffer_remaining_data() > 0;
        set_outcome(needs_wait.then(wait::wait_for_saved_wal));
    } else {
        // Each error empties the stack of callbacks.
        install_error_callback();
    }
}

fn is_wait_needed() -> bool {
    CONSISTENCY.load(Relaxed) == LATEST && postgres::RecoveryInProgress()
}

fn set_outcome(outcome: Option<Result<(), Failure>>) {
    let has_failed = matches!(OUTCOME.replace(outcome), Some(Err(_)));
    let transaction_id = get_local_transaction_id();
    // SAFETY: the variable is private to this single-threaded process.
    if unsafe { FirstSnapshotSet } && ![0, FIRST_SNAPSHOT.get().0].contains(&transaction_id) {
        FIRST_SNAPSHOT.set((transaction_id, has_failed));
    }
    install_error_callback();
}

/// Returns whether the transaction keeps a snapshot that it took after a failed wait. A rollback to
/// a savepoint does not release that.
fn has_outdated_snapshot() -> bool {
    const REPEATABLE_READ: c_int = 2;
    let (transaction_id, is_outdated) = FIRST_SNAPSHOT.get();
    // SAFETY: the variable is private to this single-threaded process.
    is_outdated
        && transaction_id == get_local_transaction_id()
        && unsafe { XactIsoLevel } >= REPEATABLE_READ
}

fn install_error_callback() {
    if matches!(OUTCOME.get(), Some(Err(_))) || has_outdated_snapshot() {
        // SAFETY: the context is a static.
        unsafe { ErrorContext::push(&raw mut CONTEXT) };
    }
}

/// Returns why the current statement may not run.
fn find_failure() -> Option<Failure> {
    match OUTCOME.get() {
        _ if CONSISTENCY.load(Relaxed) != LATEST => None,
        _ if has_outdated_snapshot() => Some(Failure::OutdatedSnapshot),
        Some(outcome) => outcome.err(),
        None => postgres::RecoveryInProgress().then_some(Failure::MissingWait),
    }
}

/// A statement that is only prepared would otherwise be described from the outdated catalog.
unsafe extern "C" fn check_query(parser: Opaque, query: &Query, jumble: Opaque) {
    const CMD_UTILITY: c_int = 6;
    if query.command_type != CMD_UTILITY {
        check_statement();
    }
    if let Some(Some(previous_hook)) = PREVIOUS_HOOK.get() {
        // SAFETY: the arguments are forwarded unchanged.
        unsafe { previous_hook(parser, query, jumble) };
    }
}

/// Raises the failure in place of an error that may come from the outdated catalog.
unsafe extern "C" fn replace_error(_argument: Opaque) {
    const KEPT_CODES: [&[u8; 5]; 3] =
        [QUERY_CANCELED, SERIALIZATION_FAILURE, IN_FAILED_TRANSACTION];
    let Some(failure) = find_failure() else { return };
    // SAFETY: a context callback may read the current message, from another context than its own.
    let (level, code) = unsafe {
        let error_context = (&raw mut CurrentMemoryContext).replace(TopMemoryContext);
        let error = CopyErrorData();
        let level = *error;
        FreeErrorData(error);
        CurrentMemoryContext = error_context;
        (level, geterrcode())
    };
    let mut kept_codes = KEPT_CODES.into_iter().chain([failure.get_code()]);
    if level == postgres::ERROR && kept_codes.all(|kept_code| encode_error_code(kept_code) != code)
    {
        failure.raise_error();
    }
}

/// Runs before a statement reads or returns anything.
pub fn check_statement() {
    if let Some(failure) = find_failure() {
        failure.raise_error();
    }
}

impl Failure {
    fn get_code(self) -> &'static [u8; 5] {
        match self {
            Self::Cancelled | Self::LogUnreachable | Self::ReplayBehind => QUERY_CANCELED,
            Self::ReplayBlocked(_) | Self::OutdatedSnapshot | Self::MissingWait => {
                SERIALIZATION_FAILURE
            }
            Self::FixedPosition => NOT_IN_PREREQUISITE_STATE,
        }
    }

    fn raise_error(self) {
        let (reason, resource, suffix) = match self {
            Self::Cancelled => ("the user has cancelled the wait", "", ""),
            Self::LogUnreachable => ("the log did not answer in time", "", ""),
            Self::ReplayBehind => ("replay did not reach the end of the log in time", "", ""),
            Self::ReplayBlocked(resource) => {
                ("replay waits for ", resource, " of this transaction")
            }
            Self::FixedPosition => ("the node is at a fixed position", "", ""),
            Self::OutdatedSnapshot => ("the transaction's snapshot follows a failed wait", "", ""),
            Self::MissingWait => ("the statement arrived before the session could wait", "", ""),
        };
        let next_step = match self.get_code() {
            SERIALIZATION_FAILURE => "retry the transaction",
            _ => "use another node or 'replica'",
        };
        raise_error_with_code(
            self.get_code(),
            format!(
                "canceling statement due to surgepage.read_consistency = 'latest': \
                 {reason}{resource}{suffix}; {next_step}"
            ),
        );
    }
}
