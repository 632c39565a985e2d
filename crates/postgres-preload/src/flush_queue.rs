//! The WAL flushes that PostgreSQL's processes request of the agent, in shared memory.
//!
//! A process raises the requested end and sleeps on a futex. The agent starts numbered flushes, each
//! up to the requested end, and wakes all processes of a flush with one system call. The death of
//! either side ends the node, so no wait has a timeout.

use std::ffi::c_int;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::FromRawFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use crate::shared_memory::{SharedMemory, wait_for_bits, wake_waiters};

/// The environment variable with the descriptors of [`FlushQueue::get_files`].
pub const FLUSH_QUEUE_VARIABLE: &str = "SURGEPAGE_FLUSH_QUEUE_FILES";

const ALL_FLUSHES: u32 = u32::MAX;

/// Positions only increase.
#[repr(C)]
struct QueueState {
    /// `pg_wal` is final up to here, which can be inside a record.
    requested_end: AtomicU64,
    /// The requested end of the last flush that has started.
    started_end: AtomicU64,
    /// Every record that ends at or before this position is saved.
    flushed_end: AtomicU64,
    /// The end of the last saved record.
    saved_position: AtomicU64,
    /// The end of the last record that recovery replayed. It is set before the first request.
    recovery_end: AtomicU64,
    next_flush_number: AtomicU32,
    /// The futex word. It changes with each completed flush.
    completion_count: AtomicU32,
    /// Whether the next request must signal the `eventfd`.
    is_agent_waiting: AtomicBool,
}

/// A flush that the agent has started.
#[derive(Clone, Copy, Debug)]
pub struct Flush {
    /// It covers the records that end at or before this position.
    pub end: u64,
    number: u32,
}

/// One process's access to the queue.
pub struct FlushQueue {
    memory: SharedMemory,
    files: [File; 2],
}

impl FlushQueue {
    /// Opens the queue in the first of `files`. The second is the `eventfd` that wakes the agent.
    ///
    /// # Safety
    /// The first file must start empty, and be changed only by queues.
    pub unsafe fn open(files: [File; 2]) -> io::Result<Self> {
        Ok(Self { memory: SharedMemory::map(&files[0], size_of::<QueueState>())?, files })
    }

    /// Returns the files that the queue was opened with.
    pub fn get_files(&self) -> &[File; 2] {
        &self.files
    }

    /// Returns the highest end that any process has requested.
    pub fn get_requested_end(&self) -> u64 {
        self.get_state().requested_end.load(SeqCst)
    }

    /// Returns the end of the last completed flush.
    pub fn get_flushed_end(&self) -> u64 {
        self.get_state().flushed_end.load(SeqCst)
    }

    /// Returns the end of the last record that a completed flush has saved.
    pub fn get_saved_position(&self) -> u64 {
        self.get_state().saved_position.load(SeqCst)
    }

    /// Returns the value of [`Self::set_recovery_end`].
    pub fn get_recovery_end(&self) -> u64 {
        self.get_state().recovery_end.load(SeqCst)
    }

    /// Reports the end of the last record that recovery replayed, before the first request.
    pub fn set_recovery_end(&self, end: u64) {
        self.get_state().recovery_end.store(end, SeqCst);
    }

    /// Returns once every record that ends at or before `end` is saved. `pg_wal` must be final up to
    /// `end`.
    pub fn wait_for_flush(&self, end: u64) -> io::Result<()> {
        let state = self.get_state();
        if state.requested_end.fetch_max(end, SeqCst) < end
            && state.is_agent_waiting.swap(false, SeqCst)
        {
            (&self.files[1]).write_all(&1_u64.to_ne_bytes())?;
        }
        loop {
            let completion_count = state.completion_count.load(SeqCst);
            if state.flushed_end.load(SeqCst) >= end {
                return Ok(());
            }
            // The next flush covers `end`. If an earlier one does and none follows it, its
            // completion wakes every process.
            let next_bit = get_flush_bit(state.next_flush_number.load(SeqCst));
            let is_started = state.started_end.load(SeqCst) >= end;
            let bits = if is_started { ALL_FLUSHES } else { next_bit };
            wait_for_bits(&state.completion_count, completion_count, bits);
        }
    }

    /// Starts a flush of all requested WAL. If there is none, returns `None`, and the next request
    /// signals the `eventfd`. Only one thread may start and complete flushes.
    pub fn start_flush(&self) -> Option<Flush> {
        let state = self.get_state();
        state.is_agent_waiting.store(true, SeqCst);
        if state.requested_end.load(SeqCst) == state.started_end.load(SeqCst) {
            return None;
        }
        state.is_agent_waiting.store(false, SeqCst);
        let number = state.next_flush_number.fetch_add(1, SeqCst);
        let end = state.requested_end.load(SeqCst);
        state.started_end.store(end, SeqCst);
        Some(Flush { end, number })
    }

    /// Reports that the records of `flush` are saved, up to `saved_position`. Flushes must complete
    /// in the order of their start.
    pub fn complete_flush(&self, flush: Flush, saved_position: u64) {
        let state = self.get_state();
        state.saved_position.store(saved_position, SeqCst);
        state.flushed_end.store(flush.end, SeqCst);
        state.completion_count.fetch_add(1, SeqCst);
        let is_last = state.requested_end.load(SeqCst) == flush.end;
        let bits = if is_last { ALL_FLUSHES } else { get_flush_bit(flush.number) };
        wake_waiters(&state.completion_count, bits);
    }

    fn get_state(&self) -> &QueueState {
        // SAFETY: the mapping is aligned and has this size, zeros are a valid state, and every
        // field is atomic.
        unsafe { &*self.memory.get_address().cast() }
    }
}

/// Creates the second file of [`FlushQueue::open`].
pub fn create_event_file() -> io::Result<File> {
    const EFD_CLOEXEC: c_int = 0o2_000_000;
    unsafe extern "C" {
        safe fn eventfd(value: u32, flags: c_int) -> c_int;
    }
    match eventfd(0, EFD_CLOEXEC) {
        // SAFETY: the descriptor is new.
        descriptor @ 0.. => Ok(unsafe { File::from_raw_fd(descriptor) }),
        _ => Err(io::Error::last_os_error()),
    }
}

fn get_flush_bit(flush_number: u32) -> u32 {
    1 << (flush_number % u32::BITS)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A lost wake-up makes this test hang.
    #[test]
    fn every_wait_ends_after_its_flush_and_never_before() -> io::Result<()> {
        // SAFETY: the file is new and has no name.
        let queue = unsafe { FlushQueue::open([tempfile::tempfile()?, create_event_file()?]) }?;
        let (wal_end, saved_end) = (AtomicU64::new(0), AtomicU64::new(0));
        let run_writer = || {
            for _ in 0..2000 {
                let end = wal_end.fetch_add(1, SeqCst) + 1;
                queue.wait_for_flush(end).unwrap();
                assert!(saved_end.load(SeqCst) >= end, "the wait for {end} has ended early");
            }
        };
        std::thread::scope(|scope| {
            let writers = Vec::from_iter((0..4).map(|_| scope.spawn(run_writer)));
            let (mut random, mut flushes) = (fastrand::Rng::with_seed(1), VecDeque::new());
            while !writers.iter().all(|writer| writer.is_finished()) {
                if random.bool() {
                    flushes.extend(queue.start_flush());
                } else if let Some(flush) = flushes.pop_front() {
                    saved_end.store(flush.end, SeqCst);
                    queue.complete_flush(flush, flush.end);
                }
            }
        });
        assert_eq!(queue.get_saved_position(), wal_end.load(SeqCst));
        Ok(())
    }
}
