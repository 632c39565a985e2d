//! Which CPUs a thread runs on.

use std::io;

use rustix::thread::{CpuSet, sched_setaffinity};

/// Confines the calling thread, and the threads that it starts, to `cpus` if there are any.
pub fn pin_thread(cpus: &[usize]) -> io::Result<()> {
    if cpus.is_empty() {
        return Ok(());
    }
    if cpus.iter().any(|cpu| *cpu >= CpuSet::MAX_CPU) {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let mut mask = CpuSet::new();
    cpus.iter().for_each(|cpu| mask.set(*cpu));
    Ok(sched_setaffinity(None, &mask)?)
}
