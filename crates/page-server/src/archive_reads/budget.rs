//! The memory of the archive reader. Requests, reads and replies have fixed limits, and the caches
//! get what the process has to spare.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_archive::SEGMENT_BYTES;
use surgepage_format::PAGE_SIZE;
use surgepage_transport::BacklogLimit;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;

use crate::memory::{MemoryGovernor, make_room};
use crate::server::Server;

/// The cache takes at most this part of the stores' memory, within [`CACHE_BYTES_RANGE`].
const STORE_BYTES_PER_CACHE_BYTE: u64 = 4;
const CACHE_BYTES_RANGE: (u64, u64) = (8 << 20, 2 << 30);

/// The log tail takes this part of the cache's size in addition.
const CACHE_BYTES_PER_TAIL_BYTE: u64 = 2;

/// The first reads can fill this much of the cache faster than the page caches shrink by themselves.
const MAX_SUDDEN_BYTES: u64 = 32 << 20;

/// One segment is downloaded at a time for each of these bytes of the cache.
const CACHE_BYTES_PER_SEGMENT: u64 = 3 * SEGMENT_BYTES;
const MAX_SEGMENTS_IN_FLIGHT: u64 = 4;

/// One page is read at a time for each of these bytes of the cache. At the minimum, the share of the
/// slow reads holds a whole request.
const CACHE_BYTES_PER_STARTED_PAGE: u64 = 64 << 10;
const STARTED_PAGE_COUNT_RANGE: (u64, u64) = (384, 8192);

/// How often the page caches are shrunk again while reads continue. They grow back more slowly.
const MEMORY_REQUEST_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct ReaderBudget {
    /// One for each page that is being read.
    pub page_permits: Arc<Semaphore>,
    /// A slow read also needs one of these, so a third of `page_permits` remains for the others.
    pub slow_page_permits: Semaphore,
    /// One for each byte of the requests whose pages have not all started.
    pub request_permits: Arc<Semaphore>,
    /// How many of `request_permits` one connection may hold.
    pub max_connection_request_bytes: usize,
    /// Holds the replies of all started pages twice.
    pub backlog_limit: Arc<BacklogLimit>,
    pub segments_in_flight: u64,
    max_cache_bytes: u64,
    cache_bytes: Cell<u64>,
    governor: MemoryGovernor,
    memory_request_time: Cell<Option<Instant>>,
    /// The reader's own part of what [`make_room`] waits for.
    requested_bytes: Rc<Cell<u64>>,
}

impl ReaderBudget {
    pub fn new(server: &Server) -> io::Result<Self> {
        let store_bytes = server.memory.store_bytes * server.workers.len() as u64;
        let max_cache_bytes = (store_bytes / STORE_BYTES_PER_CACHE_BYTE)
            .clamp(CACHE_BYTES_RANGE.0, CACHE_BYTES_RANGE.1);
        let page_count = (max_cache_bytes / CACHE_BYTES_PER_STARTED_PAGE)
            .clamp(STARTED_PAGE_COUNT_RANGE.0, STARTED_PAGE_COUNT_RANGE.1)
            as usize;
        let page_bytes = page_count * PAGE_SIZE;
        Ok(Self {
            page_permits: Semaphore::new(page_count).into(),
            slow_page_permits: Semaphore::new(page_count / 3 * 2),
            request_permits: Semaphore::new(page_bytes).into(),
            max_connection_request_bytes: page_bytes / 2,
            backlog_limit: BacklogLimit::new(2 * page_bytes),
            segments_in_flight: (max_cache_bytes / CACHE_BYTES_PER_SEGMENT)
                .clamp(1, MAX_SEGMENTS_IN_FLIGHT),
            max_cache_bytes,
            cache_bytes: CACHE_BYTES_RANGE.0.into(),
            governor: MemoryGovernor::new(&server.own_config, Instant::now())?,
            memory_request_time: Cell::default(),
            requested_bytes: Rc::default(),
        })
    }

    pub fn get_cache_bytes(&self) -> u64 {
        self.cache_bytes.get()
    }

    pub fn get_tail_bytes(&self) -> u64 {
        self.cache_bytes.get() / CACHE_BYTES_PER_TAIL_BYTE
    }

    /// Measures the process, and returns the new size of the cache. With the log tail, it occupies
    /// `used_bytes`. The stores' indexes and the jobs that wait for memory have priority.
    pub fn update_cache_bytes(&self, used_bytes: u64) -> u64 {
        let total_bytes =
            self.governor.measure_cache_limit(used_bytes + self.requested_bytes.get());
        let cache_bytes = total_bytes - total_bytes / (CACHE_BYTES_PER_TAIL_BYTE + 1);
        self.cache_bytes.set(cache_bytes.clamp(CACHE_BYTES_RANGE.0, self.max_cache_bytes));
        self.cache_bytes.get()
    }

    /// Shrinks the page caches while a read's first requests are in flight.
    pub fn request_memory(&self, server: &Arc<Server>) {
        if self
            .memory_request_time
            .get()
            .is_some_and(|time| time.elapsed() < MEMORY_REQUEST_INTERVAL)
        {
            return;
        }
        self.memory_request_time.set(Some(Instant::now()));
        // A segment is in memory twice while it is decompressed.
        let byte_count = self.max_cache_bytes.min(MAX_SUDDEN_BYTES)
            + self.segments_in_flight * 2 * SEGMENT_BYTES;
        let (server, requested_bytes) = (server.clone(), self.requested_bytes.clone());
        spawn_local(async move {
            requested_bytes.update(|bytes| bytes + byte_count);
            // Without room, the cache has its smallest size, and reads continue.
            let _ = make_room(&server.own_config, byte_count).await;
            requested_bytes.update(|bytes| bytes - byte_count);
        });
    }
}
