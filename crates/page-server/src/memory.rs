//! Keeps a server within `memory_limit`.
//!
//! [`MemoryBudget`] divides the limit among the server's parts. Those shares are estimates, so
//! [`MemoryGovernor`] measures the process, and takes any excess from the page cache. Once the
//! cache has nothing left to give, workers stop indexing.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use surgepage_config::PageServerConfig;

use crate::ServerError;

/// The program, the main thread, the shard map and the buffers of shard transfers.
const PROCESS_BYTES: u64 = 20 << 20;

/// The part of [`PROCESS_BYTES`] for mapped files, which counts even while it is not resident.
/// Otherwise the index would take the memory of released pages that the program needs again.
const PROGRAM_BYTES: u64 = 18 << 20;

/// The smallest share with which a worker can stay within the limit.
const MIN_WORKER_BYTES: u64 = 32 << 20;

/// The range of a worker's memory for sockets and queued requests.
const MIN_NETWORK_BYTES: u64 = 12 << 20;
const MAX_NETWORK_BYTES: u64 = 256 << 20;

/// A worker's resident receive buffers take this fraction of its share, up to the log that it
/// receives in 200 ms at the rated load. A share too small for two buffers has none.
const SHARE_PER_RECEIVE_POOL_BYTE: u64 = 32;
const MIN_RECEIVE_POOL_BYTES: u64 = 2 << 20;
const MAX_RECEIVE_POOL_BYTES: u64 = 8 << 20;

/// The buffer of a worker's snapshot.
const SNAPSHOT_BYTES: u64 = 5 << 20;

/// The part of a worker's share that stays free, for growth between two measurements.
const HEADROOM_BYTES: u64 = 16 << 20;

/// The last part of the headroom, which indexing leaves to reads and replay.
const MIN_FREE_BYTES: u64 = 8 << 20;

/// How often a process without a page cache returns its free heap and its program's pages to the
/// kernel.
const HEAP_TRIM_INTERVAL: Duration = Duration::from_secs(1);

/// How often [`make_room`] measures the process. Even an idle worker updates its limit in between.
const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ROOM_POLL_COUNT: usize = 20;

/// The time constant with which a peak of unevictable memory is forgotten. It keeps the cache from
/// shrinking and growing with every snapshot buffer.
const PEAK_DECAY_TIME: Duration = Duration::from_secs(60);

/// The sum of `StoreUsage::evictable_bytes` over the workers of this process.
static TOTAL_EVICTABLE_BYTES: AtomicU64 = AtomicU64::new(0);

/// The memory that [`make_room`] waits for. It counts as unevictable.
static REQUESTED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The memory of one worker.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemoryBudget {
    pub store_bytes: u64,
    /// The replies that active connections together may have unsent.
    pub reply_bytes: usize,
    /// The buffers of stalled connections, beyond which some are closed.
    pub backlog_bytes: usize,
    /// The resident buffers for a backlog of log.
    pub receive_pool_bytes: usize,
}

impl MemoryBudget {
    pub fn compute(server: &PageServerConfig) -> Result<Self, ServerError> {
        let (limit_bytes, worker_count) =
            (server.memory_limit.as_u64(), u64::from(server.worker_count));
        let min_limit_bytes = PROCESS_BYTES + MIN_WORKER_BYTES * worker_count;
        if limit_bytes < min_limit_bytes {
            return Err(ServerError::Config(format!(
                "memory_limit of page server {} is {limit_bytes} bytes, but {worker_count} workers \
                 need at least {min_limit_bytes}",
                server.id
            )));
        }
        let worker_bytes = (limit_bytes - PROCESS_BYTES) / worker_count;
        let network_bytes = (worker_bytes / 6).clamp(MIN_NETWORK_BYTES, MAX_NETWORK_BYTES);
        let receive_pool_bytes = match worker_bytes / SHARE_PER_RECEIVE_POOL_BYTE {
            ..MIN_RECEIVE_POOL_BYTES => 0,
            byte_count => byte_count.min(MAX_RECEIVE_POOL_BYTES),
        };
        // A connection has two send buffers, each with up to twice the capacity that it uses, and a
        // started read holds an image and records in the store.
        Ok(Self {
            store_bytes: worker_bytes - network_bytes - SNAPSHOT_BYTES,
            reply_bytes: network_bytes as usize / 6,
            backlog_bytes: network_bytes as usize / 2,
            receive_pool_bytes: receive_pool_bytes as usize,
        })
    }
}

/// Sizes one worker's evictable memory from the resident memory of the process.
pub(crate) struct MemoryGovernor {
    statm_file: File,
    limit_bytes: u64,
    worker_count: u64,
    /// This worker's part of [`TOTAL_EVICTABLE_BYTES`].
    evictable_bytes: u64,
    peak_unevictable_bytes: f64,
    last_update: Instant,
    last_heap_trim: Instant,
}

impl MemoryGovernor {
    pub fn new(server: &PageServerConfig, now: Instant) -> io::Result<Self> {
        Ok(Self {
            statm_file: File::open("/proc/self/statm").map_err(|error| {
                io::Error::new(error.kind(), format!("cannot open /proc/self/statm: {error}"))
            })?,
            limit_bytes: server.memory_limit.as_u64(),
            worker_count: server.worker_count.into(),
            evictable_bytes: 0,
            peak_unevictable_bytes: 0.0,
            last_update: now,
            last_heap_trim: now,
        })
    }

    /// Takes the worker's `evictable_bytes`, and returns how many it may have.
    pub fn update_limit(&mut self, evictable_bytes: u64, now: Instant) -> u64 {
        let change = evictable_bytes.wrapping_sub(self.evictable_bytes);
        self.evictable_bytes = evictable_bytes;
        let total_bytes = TOTAL_EVICTABLE_BYTES.fetch_add(change, Relaxed).wrapping_add(change);
        let resident_bytes = self.read_resident_bytes().unwrap_or(0);
        let unevictable_bytes =
            resident_bytes.saturating_sub(total_bytes) + REQUESTED_BYTES.load(Relaxed);
        let max_bytes = self.compute_limit(unevictable_bytes, now);
        if max_bytes == 0 && now - self.last_heap_trim >= HEAP_TRIM_INTERVAL {
            self.last_heap_trim = now;
            trim_heap();
            release_program_pages();
        }
        max_bytes
    }

    /// Measures whether the process can grow by `byte_count`. If only the excess of mapped files is
    /// in the way, it releases that.
    pub fn has_room_for(&self, byte_count: u64) -> bool {
        let (anonymous_bytes, file_bytes) = self.read_memory_sizes().unwrap_or_default();
        let needed_bytes = anonymous_bytes + byte_count + MIN_FREE_BYTES * self.worker_count;
        let has_room = needed_bytes + PROGRAM_BYTES <= self.limit_bytes;
        if has_room && needed_bytes + file_bytes > self.limit_bytes {
            release_program_pages();
            let (_, file_bytes) = self.read_memory_sizes().unwrap_or_default();
            return needed_bytes + file_bytes <= self.limit_bytes;
        }
        has_room
    }

    /// Measures how far each worker's unevictable memory can grow before indexing stops.
    pub fn measure_available_bytes(&self) -> u64 {
        (self.limit_bytes.saturating_sub(self.measure_unevictable_bytes()) / self.worker_count)
            .saturating_sub(MIN_FREE_BYTES)
    }

    /// Measures how large an unevictable cache, which now has `used_bytes`, may be. It leaves the
    /// headroom, and the memory that [`make_room`] waits for.
    pub fn measure_cache_limit(&self, used_bytes: u64) -> u64 {
        let reserved_bytes = self.measure_unevictable_bytes()
            + REQUESTED_BYTES.load(Relaxed)
            + HEADROOM_BYTES * self.worker_count;
        (self.limit_bytes + used_bytes).saturating_sub(reserved_bytes)
    }

    fn measure_unevictable_bytes(&self) -> u64 {
        // Further mapped pages are released before indexing stops, so they must refuse no batch.
        let resident_bytes = self.read_memory_sizes().map_or(0, |(bytes, _)| bytes + PROGRAM_BYTES);
        resident_bytes.saturating_sub(TOTAL_EVICTABLE_BYTES.load(Relaxed))
    }

    fn compute_limit(&mut self, unevictable_bytes: u64, now: Instant) -> u64 {
        let elapsed = now - std::mem::replace(&mut self.last_update, now);
        let decay_factor = (-elapsed.div_duration_f64(PEAK_DECAY_TIME)).exp();
        let excess_bytes = (self.peak_unevictable_bytes - unevictable_bytes as f64).max(0.0);
        self.peak_unevictable_bytes = unevictable_bytes as f64 + excess_bytes * decay_factor;
        let free_bytes = self.limit_bytes.saturating_sub(self.peak_unevictable_bytes as u64);
        (free_bytes / self.worker_count).saturating_sub(HEADROOM_BYTES)
    }

    /// Returns the resident memory, with at least [`PROGRAM_BYTES`] of mapped files.
    fn read_resident_bytes(&self) -> Option<u64> {
        let (anonymous_bytes, file_bytes) = self.read_memory_sizes()?;
        Some(anonymous_bytes + file_bytes.max(PROGRAM_BYTES))
    }

    /// Returns the resident memory that is anonymous, and that of mapped files.
    fn read_memory_sizes(&self) -> Option<(u64, u64)> {
        let mut buffer = [0; 128];
        let length = self.statm_file.read_at(&mut buffer, 0).ok()?;
        let fields = str::from_utf8(&buffer[..length]).ok()?.split(' ').skip(1);
        let mut sizes = fields
            .map(|field| Some(field.parse::<u64>().ok()? * rustix::param::page_size() as u64));
        let (resident_bytes, file_bytes) = (sizes.next()??, sizes.next()??);
        Some((resident_bytes.saturating_sub(file_bytes), file_bytes))
    }
}

/// Shrinks the page caches ahead of a job that allocates `byte_count` faster than they could follow.
/// They grow back with [`PEAK_DECAY_TIME`]. Returns whether the process has that much room.
pub(crate) async fn make_room(server: &PageServerConfig, byte_count: u64) -> io::Result<bool> {
    struct MemoryRequest(u64);

    impl Drop for MemoryRequest {
        fn drop(&mut self) {
            REQUESTED_BYTES.fetch_sub(self.0, Relaxed);
        }
    }

    let governor = MemoryGovernor::new(server, Instant::now())?;
    REQUESTED_BYTES.fetch_add(byte_count, Relaxed);
    let _request = MemoryRequest(byte_count);
    for _ in 0..MAX_ROOM_POLL_COUNT {
        tokio::time::sleep(ROOM_POLL_INTERVAL).await;
        if governor.has_room_for(REQUESTED_BYTES.load(Relaxed)) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn trim_heap() {
    // SAFETY: `malloc_trim` takes no pointers, and locks the heap itself.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Unmaps the resident pages of the program's code and constants. Those in use return by minor faults.
///
/// The kernel maps the neighbors of each page that is used once, so they can exceed [`PROGRAM_BYTES`]
/// and take the memory that the leader has promised to new pages. See
/// `journal/bugs/store/bug-program-pages-take-index-reserve.md`.
fn release_program_pages() {
    unsafe extern "C" fn release_segments(
        object: *mut libc::dl_phdr_info,
        _: usize,
        _: *mut libc::c_void,
    ) -> libc::c_int {
        // SAFETY: `dl_iterate_phdr` passes a valid object, which has `dlpi_phnum` headers.
        let (base_address, headers) = unsafe {
            let libc::dl_phdr_info { dlpi_addr, dlpi_phdr, dlpi_phnum, .. } = *object;
            (dlpi_addr, std::slice::from_raw_parts(dlpi_phdr, dlpi_phnum.into()))
        };
        let page_bytes = rustix::param::page_size();
        for header in headers {
            let address = (base_address + header.p_vaddr) as usize;
            let start = address.next_multiple_of(page_bytes);
            let end = (address + header.p_filesz as usize) / page_bytes * page_bytes;
            if header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W == 0 && start < end {
                // SAFETY: These pages lie within a read-only mapping of the program's file, so they
                // have the same contents after the next fault.
                unsafe { libc::madvise(start as *mut _, end - start, libc::MADV_DONTNEED) };
            }
        }
        // The first object is the program, and a result other than 0 ends the iteration.
        1
    }
    // SAFETY: The callback does not use its data pointer.
    unsafe { libc::dl_iterate_phdr(Some(release_segments), std::ptr::null_mut()) };
}

/// A freed heap block of at least this size returns to the kernel.
pub(crate) const LARGE_BLOCK_BYTES: i32 = 3 << 19;

/// The size of each runtime's blocking pool. A thread's heap keeps up to twice
/// [`LARGE_BLOCK_BYTES`], which [`trim_heap`] does not return.
pub(crate) const MAX_BLOCKING_THREADS: usize = 4;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evictable_limit_falls_at_once_and_recovers_slowly() {
        let memory_limit = "256MiB".parse().unwrap();
        let config = PageServerConfig { memory_limit, worker_count: 2, ..Default::default() };
        let start = Instant::now();
        let mut governor = MemoryGovernor::new(&config, start).unwrap();
        assert!(governor.read_resident_bytes().unwrap() > 1 << 20);
        let limits_mib =
            [(24, 0), (124, 1), (24, 2), (24, 3600), (300, 3601)].map(|(mib, seconds)| {
                governor.compute_limit(mib << 20, start + Duration::from_secs(seconds)) >> 20
            });
        assert_eq!(limits_mib, [100, 50, 50, 100, 0]);
    }

    #[test]
    fn process_without_a_page_cache_releases_the_unused_pages_of_its_program() {
        static CONSTANTS: [u8; 16 << 20] = [1; 16 << 20];
        let sum_constants = || {
            let bytes = std::hint::black_box(&CONSTANTS).iter().step_by(4096);
            bytes.map(|byte| usize::from(*byte)).sum::<usize>()
        };
        let memory_limit = "16MiB".parse().unwrap();
        let config = PageServerConfig { memory_limit, worker_count: 1, ..Default::default() };
        let start = Instant::now();
        let mut governor = MemoryGovernor::new(&config, start).unwrap();
        assert_eq!(sum_constants(), 4096);
        let initial_bytes = surgepage_disk::get_process_usage().memory_bytes;
        assert_eq!(governor.update_limit(0, start + HEAP_TRIM_INTERVAL), 0);
        let final_bytes = surgepage_disk::get_process_usage().memory_bytes;
        assert!(final_bytes + (8 << 20) < initial_bytes, "{final_bytes} of {initial_bytes} bytes");
        assert!(governor.read_resident_bytes().unwrap() > PROGRAM_BYTES);
        assert_eq!(sum_constants(), 4096);
    }
}
