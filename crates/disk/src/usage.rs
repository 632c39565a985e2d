//! The CPU time and memory of this process.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use surgepage_protocol::control::node::ProcessUsage;

/// Returns the process's resource use. Memory is 0 where `/proc` is not mounted.
pub fn get_process_usage() -> ProcessUsage {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let parse_bytes = |key: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(key))?;
        Some(value.strip_suffix("kB")?.trim().parse::<u64>().ok()? * 1024)
    };
    ProcessUsage {
        cpu_seconds: read_clock(ClockId::ProcessCPUTime).as_secs_f64(),
        memory_bytes: parse_bytes("VmRSS:").unwrap_or(0),
        peak_memory_bytes: parse_bytes("VmHWM:").unwrap_or(0),
    }
}

/// Returns the CPU time of the calling thread.
pub fn get_thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

pub(crate) fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Makes glibc return freed blocks of `large_block_bytes` or more to the kernel. By default its
/// thresholds grow with the largest block freed so far, and each thread's heap then retains them.
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables, reason = "only glibc has mallopt"))]
pub fn limit_heap_retention(large_block_bytes: i32) {
    // SAFETY: `mallopt` takes no pointers, and locks the heap itself.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, large_block_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * large_block_bytes);
    }
}
