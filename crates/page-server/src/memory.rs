//! Divides a server's `memory_limit` among its parts.

use surgepage_protocol::config::PageServerConfig;

use crate::ServerError;

/// The program, the main thread, the shard map and the buffers of shard transfers.
const PROCESS_BYTES: u64 = 20 << 20;

/// The smallest share with which a worker can stay within the limit.
const MIN_WORKER_BYTES: u64 = 32 << 20;

/// The range of a worker's memory for sockets and queued requests.
const MIN_NETWORK_BYTES: u64 = 12 << 20;
const MAX_NETWORK_BYTES: u64 = 256 << 20;

/// The buffer of a worker's snapshot.
const SNAPSHOT_BYTES: u64 = 5 << 20;

/// The memory of one worker.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemoryBudget {
    pub store_bytes: u64,
    /// The replies that all connections together may have unsent.
    pub reply_bytes: usize,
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
        // A connection has two send buffers, each with up to twice the capacity that it uses, and a
        // started read holds an image and records in the store.
        Ok(Self {
            store_bytes: worker_bytes - network_bytes - SNAPSHOT_BYTES,
            reply_bytes: network_bytes as usize / 6,
        })
    }
}

/// Fails if the `memory_limit` of `server` is too small for its workers.
pub fn check_memory_limit(server: &PageServerConfig) -> Result<(), ServerError> {
    MemoryBudget::compute(server).map(drop)
}

/// Makes glibc return large freed blocks to the kernel. By default its thresholds grow with the
/// largest block freed so far, and each thread's heap then retains up to 64 MiB.
pub(crate) fn limit_heap_retention() {
    // SAFETY: `mallopt` takes no pointers, and locks the heap itself.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 3 << 19);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 3 << 20);
    }
}
