//! Carries a store's requests to the disk queue, and decides which disk errors are fatal.
//!
//! A failed read is retried, and its page is repaired. A write to a full disk is retried until
//! there is room. Any other failed write, and any failed sync, stops the server.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use surgepage_protocol::control::progress::DiskCondition;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_store::{IoKind, IoRequest, Store, StoreFile};

use crate::disk_latency::DiskLatencyMonitor;
use crate::host::Host;

const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// How long a failed read is reported as a problem.
const READ_FAILURE_REPORT_DURATION: Duration = Duration::from_secs(5);

/// How long one call may punch holes, and the pause after a pass over all files.
const PUNCH_QUANTUM: Duration = Duration::from_millis(2);
const PUNCH_PASS_INTERVAL: Duration = Duration::from_millis(250);

/// A failed write or sync, after which the state of its file is unknown. The process must stop.
#[derive(Debug)]
pub struct DiskFailure {
    /// The operation.
    pub kind: IoKind,
    /// Its file.
    pub file: StoreFile,
    /// The cause.
    pub error: io::Error,
}

pub(crate) struct StoreIo<H> {
    pub host: H,
    worker_index: u16,
    /// The requests that the host has not returned yet.
    pending_count: usize,
    latency: DiskLatencyMonitor,
    /// The writes that found the disk full. The store bounds its unfinished writes.
    refused_writes: Vec<IoRequest>,
    last_refusal: Option<Instant>,
    last_read_failure: Option<(Instant, io::Error)>,
    next_read_retry_time: Instant,
    /// The index in [`StoreFile::ALL`] and the offset at which punching continues.
    punch_cursor: (usize, u64),
    next_punch_time: Instant,
    /// The first fatal error. The store never sees its request complete.
    failure: Option<DiskFailure>,
}

impl<H: Host> StoreIo<H> {
    pub fn new(host: H, worker_index: u16, now: Instant) -> Self {
        Self {
            host,
            worker_index,
            pending_count: 0,
            latency: DiskLatencyMonitor::new(now),
            refused_writes: Vec::new(),
            last_refusal: None,
            last_read_failure: None,
            next_read_retry_time: now,
            punch_cursor: (0, 0),
            next_punch_time: now,
            failure: None,
        }
    }

    pub fn has_refused_writes(&self) -> bool {
        self.last_refusal.is_some()
    }

    /// Returns the condition of the disk, of which the fraction `usage` is in use.
    pub fn measure_condition(&mut self, usage: f64) -> DiskCondition {
        let (now, counters) = (self.host.read_clock(), self.host.get_disk_counters());
        self.latency.add_sample(now, counters, self.pending_count > 0);
        self.latency.build_condition(usage)
    }

    /// Submits the store's new requests.
    pub fn submit_requests(&mut self, store: &mut Store) {
        self.queue_requests(store);
        self.host.submit_io();
    }

    /// Queues the store's new requests, and gives it those that have finished. It submits nothing,
    /// so it is cheap enough to follow every step.
    #[inline(always)]
    pub fn exchange_requests(&mut self, store: &mut Store) {
        self.queue_requests(store);
        self.deliver_completions(store);
    }

    pub fn check_failure(&mut self) -> Result<(), DiskFailure> {
        self.failure.take().map_or(Ok(()), Err)
    }

    #[inline(always)]
    fn queue_requests(&mut self, store: &mut Store) {
        while let Some(request) = store.poll_io() {
            self.pending_count += 1;
            self.host.push_io(request);
        }
    }

    /// Gives the store its finished requests. Returns whether there were any.
    pub fn deliver_completions(&mut self, store: &mut Store) -> bool {
        let mut has_delivered = false;
        while let Some((request, result)) = self.host.take_io_completion() {
            has_delivered = true;
            self.pending_count -= 1;
            match result {
                Ok(()) => store.complete_io(request.tag, request.buffer, true),
                Err(error) => self.handle_failure(store, request, error),
            }
        }
        has_delivered
    }

    #[cold]
    fn handle_failure(&mut self, store: &mut Store, request: IoRequest, error: io::Error) {
        let (worker, file) = (self.worker_index, request.file.get_name());
        match (request.kind, error.kind()) {
            (IoKind::Read, _) => {
                let now = self.host.read_clock();
                if self
                    .last_read_failure
                    .as_ref()
                    .is_none_or(|(time, _)| now - *time >= READ_RETRY_INTERVAL)
                {
                    tracing::warn!(worker, file, request.offset, %error, "a disk read failed");
                    self.last_read_failure = Some((now, error));
                }
                store.complete_io(request.tag, request.buffer, false);
            }
            (IoKind::Write, ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                if self.refused_writes.is_empty()
                    && self.last_refusal.replace(self.host.read_clock()).is_none()
                {
                    tracing::error!(worker, file, %error, "writes wait until the disk has room");
                }
                self.refused_writes.push(request);
            }
            (kind, _) => {
                self.failure.get_or_insert(DiskFailure { kind, file: request.file, error });
            }
        }
    }

    /// Returns some of the store's free space to the file system, so that any file can use it.
    pub fn punch_free_ranges(&mut self, store: &Store, now: Instant) {
        let deadline = self.host.read_clock() + PUNCH_QUANTUM;
        while now >= self.next_punch_time && self.host.read_clock() < deadline {
            let (file_index, offset) = self.punch_cursor;
            let Some(&file) = StoreFile::ALL.get(file_index) else {
                (self.punch_cursor, self.next_punch_time) = ((0, 0), now + PUNCH_PASS_INTERVAL);
                return;
            };
            self.punch_cursor = (file_index + 1, 0);
            if let Some(range) = store.find_free_range(file, offset) {
                match self.host.punch_hole(file, range.clone()) {
                    Ok(()) => self.punch_cursor = (file_index, range.end),
                    Err(error) => tracing::warn!(?file, %error, "cannot free disk space"),
                }
            }
        }
    }

    /// Returns the error of a read that failed in the last seconds.
    pub fn get_recent_read_error(&self) -> Option<&io::Error> {
        let (time, error) = self.last_read_failure.as_ref()?;
        (self.host.read_clock() - *time < READ_FAILURE_REPORT_DURATION).then_some(error)
    }

    pub fn retry_failed_reads(&mut self, store: &mut Store, now: Instant) {
        if now >= self.next_read_retry_time {
            self.next_read_retry_time = now + READ_RETRY_INTERVAL;
            store.resume_suspended_replay();
        }
    }

    pub fn retry_refused_writes(&mut self, now: Instant) {
        let Some(elapsed) = self.last_refusal.map(|time| now - time) else { return };
        if self.refused_writes.is_empty() && elapsed > 2 * WRITE_RETRY_INTERVAL {
            tracing::info!("the disk has room again");
            self.last_refusal = None;
        } else if elapsed > WRITE_RETRY_INTERVAL && !PlantedBug::ForgetRefusedWrites.is_active() {
            self.pending_count += self.refused_writes.len();
            self.refused_writes.drain(..).for_each(|request| self.host.push_io(request));
        }
    }
}
