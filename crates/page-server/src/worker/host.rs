//! A worker's real clock, disk and memory.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use surgepage_disk::{Completion, Disk, Operation, Priority, Request};
use surgepage_protocol::disk_counters::DiskCounters;
use surgepage_store::{IoPriority, IoRequest, StoreFile};
use surgepage_transport::fault::{get_disk_delay, is_disk_full, is_sync_failing};
use surgepage_worker::{DiskSpace, Host};

use crate::memory::MemoryGovernor;
use crate::server::Server;
use crate::store_files::{StoreFiles, convert_io_kind};

/// A store's request, which the disk queue carries as its buffer. It is boxed because the queue
/// moves it several times. Only an idle box is empty.
#[derive(Default)]
struct RequestBuffer(Box<Option<IoRequest>>);

impl AsRef<[u8]> for RequestBuffer {
    fn as_ref(&self) -> &[u8] {
        &Option::as_ref(&self.0).expect("the box is in use").buffer
    }
}

impl AsMut<[u8]> for RequestBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut Option::as_mut(&mut self.0).expect("the box is in use").buffer
    }
}

pub(super) struct MachineHost {
    server: Arc<Server>,
    disk: Disk<RequestBuffer>,
    idle_buffers: Vec<RequestBuffer>,
    files: StoreFiles,
    reserve_file: Option<File>,
    memory_governor: MemoryGovernor,
}

impl MachineHost {
    pub fn new(server: Arc<Server>, files: StoreFiles) -> io::Result<Self> {
        Ok(Self {
            disk: Disk::new(server.engine, get_disk_delay)?,
            idle_buffers: Vec::new(),
            files,
            reserve_file: None,
            memory_governor: MemoryGovernor::new(&server.own_config, Instant::now())?,
            server,
        })
    }

    pub fn poll_io_completion(&mut self, context: &mut Context) -> Poll<()> {
        self.disk.poll_completion(context)
    }
}

impl Host for MachineHost {
    #[inline]
    fn read_clock(&self) -> Instant {
        Instant::now()
    }

    #[inline]
    fn push_io(&mut self, request: IoRequest) {
        let IoRequest { file, kind, offset, priority, .. } = request;
        let mut buffer = self.idle_buffers.pop().unwrap_or_default();
        *buffer.0 = Some(request);
        let request = Request {
            file: self.files.get_file(file).clone(),
            operation: convert_io_kind(kind),
            offset,
            priority: match priority {
                IoPriority::Foreground => Priority::Foreground,
                IoPriority::Background => Priority::Background,
            },
            buffer,
        };
        match request.operation {
            Operation::Write if is_disk_full() => {
                self.disk.fail_request(request, ErrorKind::StorageFull.into())
            }
            Operation::Sync if is_sync_failing() => {
                self.disk.fail_request(request, io::Error::other("injected fault"))
            }
            _ => self.disk.push_request(request),
        }
    }

    fn submit_io(&mut self) {
        self.disk.submit_requests();
    }

    #[inline]
    fn take_io_completion(&mut self) -> Option<(IoRequest, io::Result<()>)> {
        let Completion { request: Request { mut buffer, .. }, result } =
            self.disk.take_completion()?;
        let request = buffer.0.take().expect("the box is in use");
        self.idle_buffers.push(buffer);
        Some((request, result))
    }

    fn get_background_backlog(&self) -> usize {
        self.disk.get_background_backlog()
    }

    fn set_target_queue_delay(&mut self, delay: Duration) {
        self.disk.set_target_queue_delay(delay);
    }

    fn get_disk_counters(&self) -> DiskCounters {
        self.disk.get_counters()
    }

    fn measure_disk_space(&self) -> io::Result<DiskSpace> {
        let space = self.server.directory.get_disk_space()?;
        Ok(DiskSpace { free_bytes: space.free_bytes, total_bytes: space.total_bytes })
    }

    fn measure_allocated_bytes(&self) -> io::Result<u64> {
        StoreFile::ALL.iter().map(|file| self.files.get_file(*file).get_allocated_bytes()).sum()
    }

    fn reserve_space(&mut self, byte_count: u64) -> io::Result<()> {
        self.reserve_file = Some(self.server.directory.reserve_space(byte_count)?);
        Ok(())
    }

    fn release_reserved_space(&mut self) {
        self.reserve_file = None;
    }

    fn punch_hole(&mut self, file: StoreFile, range: Range<u64>) -> io::Result<()> {
        self.files.get_file(file).punch_hole(range)
    }

    fn update_evictable_limit(&mut self, evictable_bytes: u64, now: Instant) -> u64 {
        self.memory_governor.update_limit(evictable_bytes, now)
    }

    fn has_spare_memory(&self) -> bool {
        self.memory_governor.has_room_for(0)
    }

    fn measure_available_memory(&self) -> u64 {
        self.memory_governor.measure_available_bytes()
    }
}
