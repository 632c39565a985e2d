//! Carries a store's requests to the disk, and decides which disk errors are fatal.
//!
//! A failed read counts as damage, which is repaired. A write to a full disk is retried until
//! there is room. Any other failed write, and any failed sync, stops the server.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use surgepage_disk::{Completion, Disk, Engine, Operation, Priority, Request};
use surgepage_store::{IoBuffer, IoPriority, IoTag, Store, StoreFile};
use surgepage_transport::fault::{get_disk_delay, is_disk_full, is_sync_failing};

use crate::ServerError;
use crate::store_files::{StoreFiles, convert_io_kind};

const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// How long one call may punch holes, and the pause after a pass over all files.
const PUNCH_QUANTUM: Duration = Duration::from_millis(2);
const PUNCH_PASS_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct TaggedBuffer {
    tag: IoTag,
    bytes: IoBuffer,
}

impl AsRef<[u8]> for TaggedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl AsMut<[u8]> for TaggedBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

pub(crate) struct StoreIo {
    pub disk: Disk<TaggedBuffer>,
    files: StoreFiles,
    /// The writes that found the disk full. The store bounds its unfinished writes.
    refused_writes: Vec<Request<TaggedBuffer>>,
    last_refusal: Option<Instant>,
    /// The index in [`StoreFile::ALL`] and the offset at which punching continues.
    punch_cursor: (usize, u64),
    next_punch_time: Instant,
    /// The first fatal error. The store never sees its request complete.
    failure: Option<ServerError>,
}

fn push_request(disk: &mut Disk<TaggedBuffer>, request: Request<TaggedBuffer>) {
    match request.operation {
        Operation::Write if is_disk_full() => {
            disk.fail_request(request, ErrorKind::StorageFull.into())
        }
        Operation::Sync if is_sync_failing() => {
            disk.fail_request(request, io::Error::other("injected fault"))
        }
        _ => disk.push_request(request),
    }
}

impl StoreIo {
    pub fn new(engine: Engine, files: StoreFiles) -> io::Result<Self> {
        let disk = Disk::new(engine, get_disk_delay)?;
        Ok(Self {
            disk,
            files,
            refused_writes: Vec::new(),
            last_refusal: None,
            punch_cursor: (0, 0),
            next_punch_time: Instant::now(),
            failure: None,
        })
    }

    pub fn is_disk_full(&self) -> bool {
        self.last_refusal.is_some()
    }

    /// Submits the store's new requests.
    pub fn submit_requests(&mut self, store: &mut Store) {
        self.queue_requests(store);
        self.disk.submit_requests();
    }

    /// Queues the store's new requests, and gives it those that have finished. It submits nothing,
    /// so it is cheap enough to follow every step.
    pub fn exchange_requests(&mut self, store: &mut Store) {
        self.queue_requests(store);
        self.deliver_completions(store);
    }

    pub fn check_failure(&mut self) -> Result<(), ServerError> {
        self.failure.take().map_or(Ok(()), Err)
    }

    fn queue_requests(&mut self, store: &mut Store) {
        while let Some(request) = store.poll_io() {
            push_request(
                &mut self.disk,
                Request {
                    file: self.files.get_file(request.file).clone(),
                    operation: convert_io_kind(request.kind),
                    offset: request.offset,
                    buffer: TaggedBuffer { tag: request.tag, bytes: request.buffer },
                    priority: match request.priority {
                        IoPriority::Foreground => Priority::Foreground,
                        IoPriority::Background => Priority::Background,
                    },
                },
            );
        }
    }

    /// Gives the store its finished requests. Returns whether there were any.
    pub fn deliver_completions(&mut self, store: &mut Store) -> bool {
        let mut has_delivered = false;
        while let Some(Completion { request, result }) = self.disk.take_completion() {
            has_delivered = true;
            match result {
                Ok(()) => store.complete_io(request.buffer.tag, request.buffer.bytes, true),
                Err(error) => self.handle_failure(store, request, error),
            }
        }
        has_delivered
    }

    #[cold]
    fn handle_failure(
        &mut self,
        store: &mut Store,
        request: Request<TaggedBuffer>,
        error: io::Error,
    ) {
        let path = request.file.get_path().to_owned();
        match (request.operation, error.kind()) {
            (Operation::Read, _) => {
                tracing::warn!(path = %path.display(), request.offset, %error, "a disk read failed");
                store.complete_io(request.buffer.tag, request.buffer.bytes, false);
            }
            (Operation::Write, ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                if self.refused_writes.is_empty()
                    && self.last_refusal.replace(Instant::now()).is_none()
                {
                    tracing::error!(path = %path.display(), %error, "writes wait until the disk has room");
                }
                self.refused_writes.push(request);
            }
            (operation, _) => {
                let operation = if operation == Operation::Write { "write" } else { "sync" };
                self.failure.get_or_insert(ServerError::Disk { operation, path, error });
            }
        }
    }

    /// Returns some of the store's free space to the file system, so that any file can use it.
    pub fn punch_free_ranges(&mut self, store: &Store, now: Instant) {
        let start = Instant::now();
        while now >= self.next_punch_time && start.elapsed() < PUNCH_QUANTUM {
            let (file_index, offset) = self.punch_cursor;
            let Some(&file) = StoreFile::ALL.get(file_index) else {
                (self.punch_cursor, self.next_punch_time) = ((0, 0), now + PUNCH_PASS_INTERVAL);
                return;
            };
            self.punch_cursor = (file_index + 1, 0);
            if let Some(range) = store.find_free_range(file, offset) {
                match self.files.get_file(file).punch_hole(range.clone()) {
                    Ok(()) => self.punch_cursor = (file_index, range.end),
                    Err(error) => tracing::warn!(?file, %error, "cannot free disk space"),
                }
            }
        }
    }

    pub fn retry_refused_writes(&mut self, now: Instant) {
        let Some(elapsed) = self.last_refusal.map(|time| now - time) else { return };
        if self.refused_writes.is_empty() && elapsed > 2 * WRITE_RETRY_INTERVAL {
            tracing::info!("the disk has room again");
            self.last_refusal = None;
        } else if elapsed > WRITE_RETRY_INTERVAL {
            self.refused_writes.drain(..).for_each(|request| push_request(&mut self.disk, request));
        }
    }
}
