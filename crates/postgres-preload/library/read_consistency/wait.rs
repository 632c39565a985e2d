//! Waits until replay has reached the end of the log, or cannot while the session waits.

use std::ffi::c_int;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use super::Failure;
use crate::agent::send_request;
use crate::cancellation::is_interrupt_pending;
use crate::conflict::{is_conflict_signalled, is_transaction_awaited};
use crate::message::Request;
use crate::postgres;
use crate::shared::get_shared_state;

/// The limit on a wait without `statement_timeout`.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// When a wait first checks whether the session's own transaction blocks replay. The time then doubles,
/// because each check takes all locks of the lock manager.
const MIN_LOCK_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_LOCK_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// `IDLE_IN_TRANSACTION_SESSION_TIMEOUT` and `IDLE_SESSION_TIMEOUT`.
const IDLE_TIMEOUT_IDS: [c_int; 2] = [7, 9];

unsafe extern "C" {
    static mut ProcSignalBarrierPending: c_int;
    static mut StatementTimeout: c_int;

    safe fn HoldingBufferPinThatDelaysRecovery() -> bool;
    safe fn IsTransactionOrTransactionBlock() -> bool;
    safe fn ProcessProcSignalBarrier();
    safe fn disable_timeout(id: c_int, keeps_indicator: bool);
    safe fn enable_timeout_at(id: c_int, time_micros: i64);
    safe fn get_timeout_active(id: c_int) -> bool;
    safe fn get_timeout_finish_time(id: c_int) -> i64;
}

/// Waits until the node has replayed the WAL that is saved now, or is the primary. PostgreSQL counts
/// the session as idle meanwhile, so its idle timeout is postponed.
pub fn wait_for_saved_wal() -> Result<(), Failure> {
    let Some(id) = IDLE_TIMEOUT_IDS.into_iter().find(|&id| get_timeout_active(id)) else {
        return poll_replay_position();
    };
    let (start_time, finish_time) = (Instant::now(), get_timeout_finish_time(id));
    disable_timeout(id, true);
    let result = poll_replay_position();
    enable_timeout_at(id, finish_time + start_time.elapsed().as_micros() as i64);
    result
}

fn poll_replay_position() -> Result<(), Failure> {
    // SAFETY: the variable is private to this single-threaded process.
    let timeout = match unsafe { StatementTimeout } {
        0 => DEFAULT_TIMEOUT,
        milliseconds => Duration::from_millis(milliseconds as u64),
    };
    let (start_time, mut target) = (Instant::now(), None);
    let mut lock_check_time = MIN_LOCK_CHECK_INTERVAL;
    while postgres::RecoveryInProgress() {
        if postgres::is_at_fixed_position() {
            return Err(Failure::FixedPosition);
        }
        target = target.or_else(|| send_request(Request::GetSavedWalEnd, &mut []).ok());
        let (mut blocking_resource, elapsed_time) = (None, start_time.elapsed());
        if target.is_some() && elapsed_time >= lock_check_time {
            lock_check_time = elapsed_time + elapsed_time.min(MAX_LOCK_CHECK_INTERVAL);
            blocking_resource = find_blocking_resource();
        }
        if target.is_some_and(|target| postgres::GetXLogReplayRecPtr(None) >= target) {
            break;
        } else if let Some(resource) = blocking_resource {
            return Err(Failure::ReplayBlocked(resource));
        } else if is_interrupt_pending() {
            let is_conflict = is_conflict_signalled();
            return Err(if is_conflict {
                Failure::ReplayBlocked("the end")
            } else {
                Failure::Cancelled
            });
        } else if elapsed_time >= timeout {
            return Err(target.map_or(Failure::LogUnreachable, |_| Failure::ReplayBehind));
        }
        // Replay waits at a barrier until each process has closed its files. No caller is inside a
        // file operation, even if it holds off interrupts to end a transaction.
        // SAFETY: only this process's signal handlers write the flag.
        if unsafe { (&raw const ProcSignalBarrierPending).read_volatile() } != 0 {
            ProcessProcSignalBarrier();
        }
        std::thread::sleep((elapsed_time / 16).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
    }
    Ok(())
}

/// Returns the resource of this session's transaction for which the startup process waits.
fn find_blocking_resource() -> Option<&'static str> {
    if !IsTransactionOrTransactionBlock() {
        None
    } else if is_transaction_awaited() {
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
