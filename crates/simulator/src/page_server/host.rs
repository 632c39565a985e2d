//! A worker's simulated clock, disk and memory.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_protocol::disk_counters::DiskCounters;
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::shard::ShardMap;
use surgepage_store::simulated_disk::SimulatedDisk;
use surgepage_store::{BlockingIo, IoKind, IoRequest, StoreFile};
use surgepage_worker::{DiskSpace, Host};

use crate::world::World;

const DISK_BYTES: u64 = 1 << 30;

const SLOW_STEP_TIME: Duration = Duration::from_millis(2);

/// The contents of a data directory.
#[derive(Clone, Default)]
pub struct ServerFiles {
    pub store: SimulatedDisk,
    pub lineage: Option<Lineage>,
    pub shard_map: Arc<ShardMap>,
}

/// The time at which each resource fault ends.
#[derive(Default)]
pub struct ResourceFaults {
    pub stalled_disk: Duration,
    pub failing_reads: Duration,
    pub full_disk: Duration,
    /// Other memory of the process leaves none for the cache and for pending records.
    pub memory_pressure: Duration,
    pub slow_cpu: Duration,
    pub archive_outage: Duration,
    pub wrong_bytes: Duration,
    /// The byte ranges that fail every read. This fault has no end.
    pub bad_sectors: Vec<(StoreFile, Range<u64>)>,
    /// Whether the memory is under pressure for the whole run.
    pub has_minimal_memory: bool,
}

impl ResourceFaults {
    /// Returns when the faults that have an end are over.
    pub fn get_end_time(&self) -> Duration {
        let disk_ends = [self.stalled_disk, self.failing_reads, self.full_disk, self.wrong_bytes];
        let other_ends = [self.memory_pressure, self.slow_cpu, self.archive_outage];
        disk_ends.into_iter().chain(other_ends).fold(Duration::ZERO, Duration::max)
    }

    fn has_bad_sector(&self, request: &IoRequest) -> bool {
        let end = request.offset + request.buffer.len() as u64;
        (self.bad_sectors.iter()).any(|(file, range)| {
            *file == request.file && range.start < end && request.offset < range.end
        })
    }
}

pub struct SimulatedHost {
    pub files: Rc<RefCell<ServerFiles>>,
    pub clock: Cell<Instant>,
    /// The work between two readings of the clock. A large value leaves quanta half done.
    step_time: Duration,
    unfinished_requests: Vec<IoRequest>,
    completions: VecDeque<(IoRequest, io::Result<()>)>,
    is_disk_full: bool,
    has_memory_pressure: bool,
    is_cpu_slow: bool,
    pub is_archive_reachable: bool,
}

impl SimulatedHost {
    pub fn new(files: Rc<RefCell<ServerFiles>>, now: Instant, step_time: Duration) -> Self {
        let (unfinished_requests, completions, is_disk_full, has_memory_pressure) =
            Default::default();
        Self {
            files,
            clock: now.into(),
            step_time,
            unfinished_requests,
            completions,
            is_disk_full,
            has_memory_pressure,
            is_cpu_slow: false,
            is_archive_reachable: true,
        }
    }

    /// Returns whether the disk has requests that it can work on.
    pub fn is_disk_busy(&self, faults: &ResourceFaults, world: &World) -> bool {
        !self.unfinished_requests.is_empty() && world.now >= faults.stalled_disk
    }

    /// Applies `faults`, and completes some of the disk's requests in a random order.
    pub fn advance_hardware(&mut self, faults: &ResourceFaults, world: &mut World) {
        self.is_disk_full = world.now < faults.full_disk;
        self.has_memory_pressure = world.now < faults.memory_pressure || faults.has_minimal_memory;
        self.is_archive_reachable = world.now >= faults.archive_outage;
        self.is_cpu_slow = world.now < faults.slow_cpu;
        while self.is_disk_busy(faults, world) && world.draw_bool(0.9) {
            let index = world.random.usize(..self.unfinished_requests.len());
            let mut request = self.unfinished_requests.swap_remove(index);
            if (request.kind, request.file) == (IoKind::Read, StoreFile::Runs) {
                world.count_occurrence("run read");
            }
            let result = match request.kind {
                IoKind::Read if world.now < faults.failing_reads && world.draw_bool(0.8) => {
                    world.count_occurrence("failed disk read");
                    Err(io::Error::other("simulated failure"))
                }
                IoKind::Read if faults.has_bad_sector(&request) => {
                    world.count_occurrence("read of a bad sector");
                    Err(io::Error::other("simulated bad sector"))
                }
                IoKind::Read if world.now < faults.wrong_bytes => {
                    world.count_occurrence("read of wrong bytes");
                    request.buffer.fill(0xee);
                    Ok(())
                }
                IoKind::Write if self.is_disk_full => {
                    world.count_occurrence("write to a full disk");
                    Err(ErrorKind::StorageFull.into())
                }
                _ => {
                    self.files.borrow_mut().store.execute_request(&mut request);
                    Ok(())
                }
            };
            self.completions.push_back((request, result));
        }
    }
}

impl Host for SimulatedHost {
    fn read_clock(&self) -> Instant {
        let step_time = if self.is_cpu_slow { SLOW_STEP_TIME } else { self.step_time };
        self.clock.update(|time| time + step_time);
        self.clock.get()
    }

    fn push_io(&mut self, request: IoRequest) {
        self.unfinished_requests.push(request);
    }

    fn submit_io(&mut self) {}

    fn take_io_completion(&mut self) -> Option<(IoRequest, io::Result<()>)> {
        self.completions.pop_front()
    }

    fn get_background_backlog(&self) -> usize {
        self.unfinished_requests.len()
    }

    fn set_target_queue_delay(&mut self, _: Duration) {}

    fn get_disk_counters(&self) -> DiskCounters {
        DiskCounters::default()
    }

    fn measure_disk_space(&self) -> io::Result<DiskSpace> {
        let free_bytes = if self.is_disk_full { 0 } else { DISK_BYTES / 2 };
        Ok(DiskSpace { free_bytes, total_bytes: DISK_BYTES })
    }

    fn reserve_space(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn release_reserved_space(&mut self) {}

    fn punch_hole(&mut self, file: StoreFile, range: Range<u64>) -> io::Result<()> {
        let disk = &mut self.files.borrow_mut().store;
        let byte_count = range.end.min(disk.get_length(file)?).saturating_sub(range.start);
        disk.run_operation(IoKind::Write, file, range.start, &mut vec![0; byte_count as usize])
    }

    fn update_evictable_limit(&mut self, _: u64, _: Instant) -> u64 {
        if self.has_memory_pressure { 0 } else { u64::MAX }
    }

    fn has_spare_memory(&self) -> bool {
        true
    }
}
