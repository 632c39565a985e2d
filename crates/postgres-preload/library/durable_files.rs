//! Makes PostgreSQL wait for the agent wherever it acknowledges a change of a file without WAL.
//!
//! PostgreSQL commits such a change with `rename`, whose failure is an ordinary error. The `fsync`
//! after it is in a critical section.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::{fs, io};

use crate::agent::send_request;
use crate::cancellation::{is_interrupt_pending, report_next_error_as_interrupt};
use crate::message::{AUTO_CONFIGURATION_PATH, FileChange, INVALID_CONFIGURATION, Request};
use crate::report::raise_error;
use crate::server_state::pause_for_test;
use crate::slot_state::{SLOT_DIRECTORY, SlotState};
use crate::{file_journal, libc, postgres, reader_xmin, slots, wal_history};

unsafe extern "C" {
    static IsUnderPostmaster: bool;
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn renameat(
        source_directory: c_int,
        source: *const c_char,
        target_directory: c_int,
        target: *const c_char,
    ) -> c_int;
}

type KillFunction = extern "C" fn(c_int, c_int) -> c_int;

/// `_PG_init` resolves it, because signal handlers call `kill`.
pub static ORIGINAL_KILL: LazyLock<KillFunction> = LazyLock::new(|| {
    const RTLD_NEXT: *mut c_void = usize::MAX as _;
    // SAFETY: libc defines the function with this signature.
    unsafe { std::mem::transmute::<*mut c_void, KillFunction>(dlsym(RTLD_NEXT, c"kill".as_ptr())) }
});

/// `pg_reload_conf()` returns true only once the edited files are durable.
#[unsafe(no_mangle)]
extern "C" fn kill(process_id: c_int, signal: c_int) -> c_int {
    const SIGHUP: c_int = 1;
    // SAFETY: the variable is constant after the process has started.
    if unsafe { !IsUnderPostmaster } {
        crate::worker::record_postmaster_signal(process_id, signal);
    }
    let result = ORIGINAL_KILL(process_id, signal);
    // SAFETY: both variables are constant after the process has started.
    let is_reload =
        signal == SIGHUP && unsafe { IsUnderPostmaster && process_id == postgres::PostmasterPid };
    if is_reload && result == 0 && !matches!(save_change(FileChange::Edit), Ok(0)) {
        return report_failure();
    }
    result
}

/// # Safety
/// Both paths must be C strings.
#[unsafe(no_mangle)]
unsafe extern "C" fn rename(source: *const c_char, target: *const c_char) -> c_int {
    const AT_FDCWD: c_int = -100;
    // SAFETY: guaranteed by the caller.
    let decode_path = |path| unsafe { CStr::from_ptr(path) }.to_str().unwrap_or_default();
    let rename_path = |source, target| {
        // SAFETY: guaranteed by the caller.
        let rename = || unsafe { renameat(AT_FDCWD, source, AT_FDCWD, target) };
        file_journal::rename_and_record(decode_path(source), decode_path(target), rename)
    };
    let [source_path, target_path] = [source, target].map(decode_path);
    if wal_history::is_recycling_in_recovery(source_path) {
        return match wal_history::replace_recycled_segment(source_path, target_path) {
            Ok(()) => 0,
            Err(_) => -1,
        };
    }
    if source_path.starts_with(SLOT_DIRECTORY) {
        // A process saves a slot before it releases it.
        reader_xmin::protect_worker_flags();
        slots::check_slot_creation(source_path);
    }
    let Some(change) = classify_rename(source_path, target_path) else {
        return rename_path(source, target);
    };
    // The file stays in the node's directory, where a truncated one would pass for an edit.
    if change == FileChange::AlterSystem && sync_local_file(source_path).is_err() {
        return report_failure();
    }
    if change == FileChange::Slot {
        // A slot can advance to the flush position, which a crash undoes if it is inside a record.
        postgres::XLogFlush(postgres::get_inserted_wal_end());
    }
    let previous_contents = fs::read(target_path);
    let result = rename_path(source, target);
    if result != 0 {
        return result;
    }
    pause_for_test();
    let outcome = save_change(change).ok();
    let is_invalid = outcome == Some(INVALID_CONFIGURATION);
    // A statement whose timeout has expired during the save returns no changes.
    let is_cancelled =
        change == FileChange::Slot && is_interrupt_pending() && slots::is_consuming_changes();
    if outcome.is_some() && !is_invalid && !is_cancelled {
        return 0;
    }
    // PostgreSQL assumes that a failed call has changed nothing.
    match previous_contents {
        Ok(contents) => _ = fs::write(source_path, contents).map(|()| rename_path(source, target)),
        Err(_) => _ = rename_path(target, source),
    }
    if is_invalid {
        raise_error(
            "no compute node would start with this configuration: the node's log has the reason"
                .to_owned(),
        );
    }
    slots::undo_slot_advance();
    if is_cancelled {
        if outcome.is_some() {
            // After a failure, the agent's periodic save archives the previous state.
            let _ = save_change(change);
        }
        report_next_error_as_interrupt();
    }
    report_failure()
}

fn classify_rename(source: &str, target: &str) -> Option<FileChange> {
    if target == AUTO_CONFIGURATION_PATH {
        return Some(FileChange::AlterSystem);
    }
    let is_directory = !source.strip_prefix("pg_replslot/")?.contains('/');
    let state = fs::read(format!("{source}{}", if is_directory { "/state" } else { "" }));
    (SlotState::decode(&state.ok()?)?.is_persistent() && !postgres::RecoveryInProgress())
        .then_some(FileChange::Slot)
}

fn sync_local_file(path: &str) -> io::Result<()> {
    let file = fs::File::open(path)?;
    // SAFETY: the call takes no pointer.
    let result = unsafe { libc::fsync(file.as_raw_fd()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

pub fn save_change(change: FileChange) -> io::Result<u64> {
    send_request(Request::SaveFiles { change }, &mut [])
}

fn report_failure() -> c_int {
    // SAFETY: the pointer is this thread's `errno`.
    unsafe { *libc::__errno_location() = libc::EIO };
    -1
}
