//! The io_uring backend.
//!
//! Invariant: a job stays untouched in its slot from submission until its completion is reaped,
//! so the kernel's pointers to its buffer and its file descriptor stay valid.

use std::io;
use std::os::fd::AsRawFd;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use io_uring::{IoUring, opcode, squeue, types};
use rustix::io::ReadWriteFlags;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::Operation;
use crate::job::{FinishedPart, Job};

/// The limit on operations in flight.
pub(crate) const MAX_IN_FLIGHT: usize = 512;

/// A submission sleeps while the device's queue is full. So the caller's thread submits only with
/// fewer operations in flight than this, and only if the device has finished a transfer that started
/// within this age. Otherwise the kernel's threads do, which costs a thread switch. See
/// `journal/bugs/store/bug-saturated-device-blocks-worker.md`.
const MAX_DIRECT_SUBMISSIONS: usize = 16;
const MAX_RESPONSE_AGE: Duration = Duration::from_millis(2);

pub(crate) struct Ring<Buffer> {
    io_uring: AsyncFd<IoUring>,
    /// Indexed by the entries' user data.
    slots: Box<[Option<Job<Buffer>>]>,
    free_slots: Vec<usize>,
    /// The end of the time in which a recent transfer shows that the device's queue is short.
    direct_submission_deadline: Instant,
    /// Whether a started part needs a kernel thread.
    has_async_part: bool,
    is_thread_pinned: bool,
}

pub(crate) fn create_io_uring() -> io::Result<IoUring> {
    // Completions are posted at the thread's next system call, not through an interrupt.
    IoUring::builder().setup_coop_taskrun().setup_submit_all().build(MAX_IN_FLIGHT as u32)
}

impl<Buffer: AsRef<[u8]> + AsMut<[u8]>> Ring<Buffer> {
    pub fn new() -> io::Result<Self> {
        let io_uring = create_io_uring()?;
        Ok(Self {
            // SAFETY: the ring owns its file descriptor, and is never replaced through `get_mut`.
            io_uring: unsafe { AsyncFd::register_with_interest(io_uring, Interest::READABLE) }?,
            slots: (0..MAX_IN_FLIGHT).map(|_| None).collect(),
            free_slots: (0..MAX_IN_FLIGHT).collect(),
            direct_submission_deadline: Instant::now(),
            has_async_part: false,
            is_thread_pinned: rustix::thread::sched_getaffinity(None)?.count() == 1,
        })
    }

    pub fn start_part(&mut self, job: Job<Buffer>) {
        let flags = self.choose_flags(job.part_start_time);
        self.has_async_part |= flags.contains(squeue::Flags::ASYNC);
        let slot = self.free_slots.pop().expect("the queue respects MAX_IN_FLIGHT");
        let entry = build_entry(self.slots[slot].insert(job)).flags(flags).user_data(slot as u64);
        // SAFETY: the module's invariant keeps the entry's buffer and file valid.
        unsafe { self.io_uring.get_mut().submission().push(&entry) }
            .expect("the submission queue has an entry for each slot");
    }
}

impl<Buffer> Ring<Buffer> {
    fn choose_flags(&self, now: Instant) -> squeue::Flags {
        let in_flight_count = MAX_IN_FLIGHT - self.free_slots.len();
        let is_async = may_block(in_flight_count, now, self.direct_submission_deadline);
        if is_async { squeue::Flags::ASYNC } else { squeue::Flags::empty() }
    }

    /// Submits the started parts in one system call. Returns whether the kernel took them all.
    pub fn submit_parts(&mut self) -> bool {
        let io_uring = self.io_uring.get_mut();
        // The kernel refuses only for a transient lack of memory, and the entries stay queued.
        if !io_uring.submission().is_empty()
            && let Err(error) = io_uring.submit()
        {
            tracing::debug!(%error, "io_uring_enter failed and will be retried");
        }
        // The kernel usually wakes its thread on this CPU, where it would wait for a time slice. On
        // a shared CPU, yielding would cost the caller that slice instead.
        if std::mem::take(&mut self.has_async_part) && self.is_thread_pinned {
            std::thread::yield_now();
        }
        io_uring.submission().is_empty()
    }

    pub fn take_finished_part(&mut self) -> Option<FinishedPart<Buffer>> {
        let entry = self.io_uring.get_mut().completion().next()?;
        let slot = entry.user_data() as usize;
        self.free_slots.push(slot);
        let result = usize::try_from(entry.result())
            .map_err(|_| io::Error::from_raw_os_error(-entry.result()));
        let job = self.slots[slot].take().expect("each entry completes once");
        let deadline = match result {
            Ok(1..) => self.direct_submission_deadline.max(job.part_start_time + MAX_RESPONSE_AGE),
            Ok(0) => self.direct_submission_deadline,
            // The retry of an `EAGAIN` needs a thread that may sleep.
            Err(_) => job.part_start_time,
        };
        self.direct_submission_deadline = deadline;
        Some((job, result))
    }

    pub fn poll_finished_part(&mut self, context: &mut Context) -> Poll<FinishedPart<Buffer>> {
        if !self.submit_parts() {
            context.waker().wake_by_ref();
        }
        loop {
            if let Some(part) = self.take_finished_part() {
                return Poll::Ready(part);
            }
            match ready!(self.io_uring.poll_read_ready(context)) {
                Ok(mut guard) => guard.clear_ready(),
                // The runtime is shutting down.
                Err(_) => return Poll::Pending,
            }
        }
    }
}

impl<Buffer> Drop for Ring<Buffer> {
    fn drop(&mut self) {
        while self.free_slots.len() < MAX_IN_FLIGHT {
            if self.take_finished_part().is_none()
                && let Err(error) = self.io_uring.get_ref().submit_and_wait(1)
                && error.kind() != io::ErrorKind::Interrupted
            {
                // The kernel may still use the buffers.
                std::mem::forget(std::mem::take(&mut self.slots));
                return;
            }
        }
    }
}

/// Returns whether a submission at `now` is expected to sleep. `deadline` is that of the last response.
fn may_block(in_flight_count: usize, now: Instant, deadline: Instant) -> bool {
    in_flight_count >= MAX_DIRECT_SUBMISSIONS || now >= deadline
}

fn build_entry<Buffer: AsRef<[u8]> + AsMut<[u8]>>(job: &mut Job<Buffer>) -> squeue::Entry {
    let file = types::Fd(job.request.file.as_raw_fd());
    let offset = job.get_part_offset();
    let (range, length) = (job.get_part_range(), job.part_bytes as u32);
    let source = job.request.buffer.as_ref()[range.clone()].as_ptr();
    let write = opcode::Write::new(file, source, length).offset(offset);
    match job.request.operation {
        Operation::Read => {
            let destination = job.request.buffer.as_mut()[range].as_mut_ptr();
            opcode::Read::new(file, destination, length).offset(offset).build()
        }
        Operation::Write => write.build(),
        Operation::DurableWrite => write.rw_flags(ReadWriteFlags::DSYNC.bits() as _).build(),
        Operation::Sync => opcode::Fsync::new(file).flags(types::FsyncFlags::DATASYNC).build(),
        Operation::Allocate(length) => opcode::Fallocate::new(file, length).offset(offset).build(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AlignedBuffer, BLOCK_BYTES, DiskFile, Priority, Request};

    /// Another process can fill the device's queue at any time after a response.
    #[test]
    #[should_panic(expected = "known issue: the caller submits by itself")]
    fn caller_does_not_submit_to_a_queue_that_has_filled_since_the_last_response() {
        let now = Instant::now();
        assert!(
            may_block(0, now, now + MAX_RESPONSE_AGE),
            "known issue: the caller submits by itself"
        );
    }

    #[tokio::test]
    async fn caller_submits_only_while_the_device_is_known_to_respond() {
        let Ok(mut ring) = Ring::new() else { return };
        let directory = tempfile::tempdir().unwrap();
        let file = DiskFile::open(&directory.path().join("file")).unwrap();
        let create_job = |part_start_time| {
            let (file, operation, priority) =
                (file.clone(), Operation::Write, Priority::Foreground);
            let buffer = AlignedBuffer::new(BLOCK_BYTES);
            let request = Request { file, operation, priority, offset: 0, buffer };
            let part_bytes = BLOCK_BYTES;
            Job { request, is_paced: false, finished_bytes: 0, part_bytes, part_start_time }
        };
        let start = Instant::now();
        assert_eq!(ring.choose_flags(start), squeue::Flags::ASYNC);
        ring.start_part(create_job(start));
        std::future::poll_fn(|context| ring.poll_finished_part(context)).await.1.unwrap();
        assert_eq!(ring.choose_flags(start + MAX_RESPONSE_AGE), squeue::Flags::ASYNC);
        for _ in 0..MAX_DIRECT_SUBMISSIONS {
            assert_eq!(ring.choose_flags(start + MAX_RESPONSE_AGE / 2), squeue::Flags::empty());
            ring.start_part(create_job(start));
        }
        assert_eq!(ring.choose_flags(start), squeue::Flags::ASYNC);
    }
}
