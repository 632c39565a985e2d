//! One thread's queue of disk requests: priorities, pacing, preallocation and injected delays.
//!
//! The caller bounds the queue through the buffers that it hands over.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use surgepage_protocol::disk_counters::DiskCounters;
use tokio::time::Sleep;

use crate::backend::Backend;
use crate::file::count_finished_bytes;
use crate::job::{FinishedPart, Job};
use crate::ring::MAX_IN_FLIGHT;
use crate::window::{BackgroundWindow, FOREGROUND_PER_BACKGROUND};
use crate::{Completion, Engine, Operation, Priority, Request};

const MAX_FOREGROUND_IN_FLIGHT: usize =
    MAX_IN_FLIGHT * FOREGROUND_PER_BACKGROUND / (FOREGROUND_PER_BACKGROUND + 1);
const MAX_FOREGROUND_PART_BYTES: usize = 64 << 20;
const MAX_BACKGROUND_PART_BYTES: usize = 256 << 10;

/// A queue of asynchronous disk requests. See the crate's documentation.
pub struct Disk<Buffer> {
    backend: Backend<Buffer>,
    foreground_jobs: VecDeque<Job<Buffer>>,
    background_jobs: VecDeque<Job<Buffer>>,
    /// The parts in the backend and in `delayed_parts`.
    in_flight_count: usize,
    window: BackgroundWindow,
    background_busy_until: Instant,
    get_delay: fn() -> Option<Duration>,
    delayed_parts: VecDeque<(Instant, FinishedPart<Buffer>)>,
    delay_timer: Pin<Box<Sleep>>,
    completions: VecDeque<Completion<Buffer>>,
    counters: DiskCounters,
}

impl<Buffer: AsRef<[u8]> + AsMut<[u8]> + Send + 'static> Disk<Buffer> {
    /// Creates a queue on the current tokio runtime. `get_delay` returns the latency to add to an
    /// operation, for fault injection.
    pub fn new(engine: Engine, get_delay: fn() -> Option<Duration>) -> io::Result<Self> {
        let now = Instant::now();
        Ok(Self {
            backend: Backend::new(engine)?,
            foreground_jobs: VecDeque::new(),
            background_jobs: VecDeque::new(),
            in_flight_count: 0,
            window: BackgroundWindow::new(now),
            background_busy_until: now,
            get_delay,
            delayed_parts: VecDeque::new(),
            delay_timer: Box::pin(tokio::time::sleep_until(now.into())),
            completions: VecDeque::new(),
            counters: DiskCounters::default(),
        })
    }

    /// Sets the queueing that background requests may add at the device.
    pub fn set_target_queue_delay(&mut self, delay: Duration) {
        self.window.target_queue_delay = delay;
    }

    /// Queues `request` for the next [`Self::submit_requests`]. The inline engine runs it at once.
    pub fn push_request(&mut self, request: Request<Buffer>) {
        let is_inline = matches!(self.backend, Backend::Inline(_));
        let is_paced = !is_inline
            && request.priority == Priority::Background
            && request.operation.is_transfer();
        let part_start_time = self.background_busy_until;
        let job = Job { request, is_paced, finished_bytes: 0, part_bytes: 0, part_start_time };
        if is_inline {
            return self.start_part(job, part_start_time);
        }
        if job.request.operation.is_write() {
            start_preallocation(&job.request);
        }
        self.select_queue(&job).push_back(job);
    }

    /// Completes `request` with `error` without performing it, for fault injection.
    pub fn fail_request(&mut self, request: Request<Buffer>, error: io::Error) {
        self.completions.push_back(Completion { request, result: Err(error) });
    }

    /// Starts the queued foreground requests, and as many background requests as the device
    /// should hold, with at most one system call. Call it again after taking completions.
    pub fn submit_requests(&mut self) {
        if !self.can_submit() {
            return;
        }
        let now = Instant::now();
        while self.can_start_foreground_part()
            && let Some(job) = self.foreground_jobs.pop_front()
        {
            self.start_part(job, now);
        }
        while self.can_start_background_part()
            && let Some(job) = self.background_jobs.pop_front()
        {
            self.start_part(job, now);
        }
        self.backend.submit_parts();
    }

    /// Returns whether [`Self::submit_requests`] would start anything.
    pub fn can_submit(&self) -> bool {
        (!self.foreground_jobs.is_empty() && self.can_start_foreground_part())
            || (!self.background_jobs.is_empty() && self.can_start_background_part())
    }

    /// Returns a finished request, without a system call.
    #[inline(always)]
    pub fn take_completion(&mut self) -> Option<Completion<Buffer>> {
        if self.completions.is_empty() && self.in_flight_count > 0 {
            self.reap_parts();
        }
        self.completions.pop_front()
    }

    /// Submits requests until [`Self::take_completion`] has one to return. It is cancel-safe, and
    /// never finishes while no request is pending.
    pub async fn wait_for_completion(&mut self) {
        poll_fn(|context| self.poll_completion(context)).await
    }

    /// The polling form of [`Self::wait_for_completion`].
    pub fn poll_completion(&mut self, context: &mut Context) -> Poll<()> {
        loop {
            self.submit_requests();
            self.reap_parts();
            if !self.completions.is_empty() {
                return Poll::Ready(());
            }
            if let Poll::Ready(part) = self.backend.poll_finished_part(context) {
                self.delay_or_finish_part(part, Instant::now());
            } else if !self.can_submit() {
                let Some((deadline, _)) = self.delayed_parts.front() else {
                    return Poll::Pending;
                };
                self.delay_timer.as_mut().reset((*deadline).into());
                std::task::ready!(self.delay_timer.as_mut().poll(context));
            }
        }
    }

    /// Returns how many requests have been pushed and not yet taken back.
    pub fn get_pending_count(&self) -> usize {
        let queued_count = self.foreground_jobs.len() + self.background_jobs.len();
        queued_count + self.in_flight_count + self.completions.len()
    }

    /// Returns how many background requests wait for the device.
    pub fn get_background_backlog(&self) -> usize {
        self.background_jobs.len()
    }

    /// Returns the counters.
    pub fn get_counters(&self) -> DiskCounters {
        self.counters
    }

    fn select_queue(&mut self, job: &Job<Buffer>) -> &mut VecDeque<Job<Buffer>> {
        if job.is_paced { &mut self.background_jobs } else { &mut self.foreground_jobs }
    }

    fn get_foreground_count(&self) -> usize {
        self.in_flight_count - self.window.transfer_count
    }

    fn can_start_foreground_part(&self) -> bool {
        self.in_flight_count < MAX_IN_FLIGHT
            && self.get_foreground_count() < MAX_FOREGROUND_IN_FLIGHT
    }

    fn can_start_background_part(&self) -> bool {
        self.in_flight_count < MAX_IN_FLIGHT && self.window.has_room(self.get_foreground_count())
    }

    #[inline(always)]
    fn start_part(&mut self, mut job: Job<Buffer>, now: Instant) {
        let remaining_bytes = job.request.buffer.as_ref().len() - job.finished_bytes;
        job.part_bytes = remaining_bytes.min(MAX_FOREGROUND_PART_BYTES);
        if job.is_paced {
            job.part_bytes = remaining_bytes.min(MAX_BACKGROUND_PART_BYTES);
            self.window.start_transfer(job.part_bytes);
        }
        job.part_start_time = now;
        self.in_flight_count += 1;
        self.backend.start_part(job);
    }

    fn reap_parts(&mut self) {
        let mut now = None;
        while let Some(part) = self.backend.take_finished_part() {
            self.delay_or_finish_part(part, *now.get_or_insert_with(Instant::now));
        }
        while let Some((deadline, part)) =
            self.delayed_parts.pop_front_if(|(deadline, _)| *deadline <= Instant::now())
        {
            self.finish_part(part, deadline);
        }
    }

    #[inline(always)]
    fn delay_or_finish_part(&mut self, mut part: FinishedPart<Buffer>, now: Instant) {
        if matches!(self.backend, Backend::Inline(_)) {
            // It ran at once, without a reading of the clock.
            part.0.part_start_time = now;
        }
        match (self.get_delay)() {
            Some(delay) => self.delayed_parts.push_back((now + delay, part)),
            None => self.finish_part(part, now),
        }
    }

    #[inline(always)]
    fn finish_part(&mut self, (mut job, result): FinishedPart<Buffer>, now: Instant) {
        self.in_flight_count -= 1;
        self.counters.operation_count += 1;
        self.counters.operation_time += now - job.part_start_time;
        let operation = job.request.operation;
        if job.is_paced {
            let is_limiting = !self.background_jobs.is_empty();
            self.window.finish_transfer(
                job.part_bytes,
                now - job.part_start_time,
                is_limiting,
                now,
            );
            self.counters.background_busy_time +=
                now - job.part_start_time.max(self.background_busy_until);
            self.background_busy_until = now;
        }
        let length = job.request.buffer.as_ref().len();
        let result = result.and_then(|byte_count| {
            count_transfer(&mut self.counters, operation, byte_count as u64);
            let buffer = &mut job.request.buffer;
            job.finished_bytes =
                count_finished_bytes(operation, buffer, job.finished_bytes, byte_count)?;
            Ok(())
        });
        let needs_another_call = match &result {
            Ok(()) => job.finished_bytes < length,
            Err(error) => matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted),
        };
        if needs_another_call {
            self.select_queue(&job).push_front(job);
        } else {
            self.completions.push_back(Completion { request: job.request, result });
        }
    }
}

/// Extends the file with zeros on another thread if `write` is near its end, because a write that
/// allocates space excludes all other I/O on the file.
fn start_preallocation(write: &Request<impl AsRef<[u8]>>) {
    let written = write.offset..write.offset + write.buffer.as_ref().len() as u64;
    if let Some(range) = write.file.plan_preallocation(written) {
        let (file, operation) = (write.file.clone(), Operation::Allocate(range.end - range.start));
        // If the disk is full, the writes themselves report it.
        tokio::task::spawn_blocking(move || file.run_operation(operation, range.start, &mut []));
    }
}

fn count_transfer(counters: &mut DiskCounters, operation: Operation, byte_count: u64) {
    if operation == Operation::Read {
        counters.read_count += 1;
        counters.read_bytes += byte_count;
    } else if operation.is_write() {
        counters.write_count += 1;
        counters.written_bytes += byte_count;
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;
    use crate::{AlignedBuffer, BLOCK_BYTES, DiskFile};

    #[tokio::test]
    async fn part_that_fails_with_eagain_or_eintr_is_repeated() {
        let directory = tempfile::tempdir().unwrap();
        for errno in [Errno::AGAIN, Errno::INTR] {
            let file = DiskFile::open(&directory.path().join(errno.to_string())).unwrap();
            let engine = Engine::choose_for_directory(directory.path()).unwrap();
            let mut disk = Disk::new(engine, || None).unwrap();
            let (operation, priority) = (Operation::Write, Priority::Foreground);
            let buffer = AlignedBuffer::new(BLOCK_BYTES);
            let request = Request { file: file.clone(), operation, priority, offset: 0, buffer };
            let (part_bytes, part_start_time) = (BLOCK_BYTES, Instant::now());
            let job =
                Job { request, is_paced: false, finished_bytes: 0, part_bytes, part_start_time };
            disk.in_flight_count += 1;
            disk.finish_part((job, Err(errno.into())), part_start_time);
            disk.wait_for_completion().await;
            disk.take_completion().unwrap().result.unwrap();
            assert_eq!(file.get_length().unwrap(), BLOCK_BYTES as u64);
        }
    }
}
