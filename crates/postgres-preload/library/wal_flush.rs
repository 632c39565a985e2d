//! Makes a sync of the WAL return once a majority has saved it.
//!
//! PostgreSQL syncs under `WALWriteLock`, so a commit would wait for the round trip in progress and
//! then for its own. The hook therefore releases that lock while it waits. PostgreSQL's flush
//! position still never passes the saved WAL, and its write position never moves back: the caller,
//! `XLogWrite`, ends by publishing its private write position as both, and the hook first sets that
//! to the shared one, which it has waited for.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::flush_queue::{FLUSH_QUEUE_VARIABLE, FlushQueue};
use crate::postgres::{self, LockMode, PaddedLock};
use crate::report::raise_error;
use crate::shared::{get_catch_up_end, get_shared_state};
use crate::shared_memory::inherit_files;
use crate::{libc, reader_xmin, wal_control};

const WAL_WRITE_LOCK_INDEX: usize = 8;

static QUEUE: OnceLock<FlushQueue> = OnceLock::new();
/// `pg_wal` was final up to here after this process's last write.
static OWN_FINAL_END: AtomicU64 = AtomicU64::new(0);
/// Whether that write reached the end of a segment. `XLogWrite` then syncs in the middle of its loop.
static IS_AT_SEGMENT_END: AtomicBool = AtomicBool::new(false);

unsafe extern "C" {
    fn LWLockHeldByMe(lock: *mut PaddedLock) -> bool;
}

/// Runs once, in the postmaster. A dry run has no queue.
pub fn attach_queue() {
    let Ok(description) = std::env::var(FLUSH_QUEUE_VARIABLE) else { return };
    // SAFETY: the agent has passed the files of its queue to this process for this call alone.
    let result = unsafe {
        inherit_files(&{ description }).and_then(|files| {
            FlushQueue::open(files.try_into().map_err(|_| io::ErrorKind::InvalidInput)?)
        })
    };
    match result.map_err(|error| format!("cannot open the queue of WAL flushes: {error}")) {
        Ok(queue) => drop(QUEUE.set(queue)),
        Err(reason) => raise_error(reason),
    }
}

/// Writes `wal` at `offset` of the segment that starts at `segment_start`, as `pwrite` does.
pub fn write_wal(
    file: libc::SparseFile,
    segment_start: u64,
    offset: u64,
    wal: &[u8],
) -> io::Result<()> {
    let (shared, start) = (get_shared_state(), segment_start + offset);
    let end = start + wal.len() as u64;
    if is_wal_receiver() {
        file.write_at(wal, offset)?;
        shared.received_wal_end.fetch_max(end, SeqCst);
        return Ok(());
    }
    // Other processes still insert into the last page, after this position.
    let final_end = wal_control::get_finished_insert_end().min(end);
    // Each process starts at the shared write position, which precedes the flushes in progress.
    let written_end = shared.written_wal_end.load(SeqCst);
    if final_end > written_end {
        let skipped_bytes = written_end.saturating_sub(start);
        file.write_at(&wal[skipped_bytes as usize..], offset + skipped_bytes)?;
        shared.written_wal_end.store(final_end, SeqCst);
    }
    OWN_FINAL_END.store(final_end, Relaxed);
    // SAFETY: the variable is constant once the control file has been read.
    IS_AT_SEGMENT_END
        .store(end - segment_start == unsafe { postgres::wal_segment_size } as u64, Relaxed);
    Ok(())
}

/// Returns once a majority has saved every complete record that the caller has seen in `pg_wal`.
pub fn flush_wal() -> io::Result<()> {
    if is_wal_receiver() {
        // This process writes only WAL that is already saved.
        return Ok(());
    }
    let queue = QUEUE.get().ok_or(io::ErrorKind::NotConnected)?;
    let is_taking_over = postgres::RecoveryInProgress();
    if is_taking_over {
        // The node has not yet accepted a write.
        reader_xmin::wait_for_reader_xmin();
        wal_control::reset_last_removed_segment();
    }
    if queue.get_requested_end() == 0 {
        queue.set_recovery_end(match postgres::GetXLogReplayRecPtr(None) {
            // A start after a clean shutdown has no recovery.
            0 => get_catch_up_end().unwrap_or_default(),
            end => end,
        });
    }
    let wait_for_flush = |end| {
        queue.wait_for_flush(end)?;
        get_shared_state().saved_position.fetch_max(queue.get_saved_position(), SeqCst);
        io::Result::Ok(())
    };
    let end = OWN_FINAL_END.load(Relaxed).max(wal_control::get_write_position());
    // SAFETY: the variable is constant after shared memory has been created.
    let lock = unsafe { postgres::MainLWLockArray }.wrapping_add(WAL_WRITE_LOCK_INDEX);
    // SAFETY: the pointer is that of a lock.
    if IS_AT_SEGMENT_END.swap(false, Relaxed) || is_taking_over || !unsafe { LWLockHeldByMe(lock) }
    {
        return wait_for_flush(end);
    }
    // SAFETY: this process holds the lock, and then takes it again with the same other locks.
    let result = unsafe {
        postgres::LWLockRelease(lock);
        let result = wait_for_flush(end);
        postgres::LWLockAcquire(lock, LockMode::Exclusive);
        result
    };
    // A process that needs a free WAL buffer advances the write position without a flush.
    result.and_then(|()| wait_for_flush(wal_control::advance_write_position(end)))
}

fn is_wal_receiver() -> bool {
    // SAFETY: the variable is constant after the process has started.
    unsafe { postgres::MyBackendType == postgres::WAL_RECEIVER_BACKEND }
}
