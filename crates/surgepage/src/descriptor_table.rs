//! Sizes the kernel's file descriptor table before any thread starts.
//!
//! In a process with several threads, each growth of the table waits for an RCU grace period. That
//! blocks the thread that opens a connection for 10 to 30 ms.

use rustix::process::{Resource, getrlimit};

const MAX_RESERVED_DESCRIPTORS: u64 = 32_768;

/// Grows the table by opening and closing a high descriptor. The kernel never shrinks it.
pub fn reserve_descriptors() {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let descriptor_count = limit.min(MAX_RESERVED_DESCRIPTORS) as i32;
    // On failure the table grows on demand.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), descriptor_count - 1);
}
