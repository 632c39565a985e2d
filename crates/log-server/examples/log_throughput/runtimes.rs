//! The threads of the load. Real page servers share no epoll instance or run queue, and no core
//! with a writer, so the subscribers get a single-threaded runtime on each of their cores.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity};
use surgepage_disk::pin_thread;
use tokio::runtime::{Builder, Handle};

/// The writers get one core in this many. A single core is shared with the subscribers.
const CORES_PER_WRITER_CORE: usize = 6;

pub fn list_allowed_cpus() -> io::Result<Vec<usize>> {
    let cpu_set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|cpu| cpu_set.is_set(*cpu)).collect())
}

/// Starts the subscribers' runtimes, and moves this thread to the writers' cores.
pub fn start_subscriber_runtimes() -> io::Result<Vec<Handle>> {
    let cpus = list_allowed_cpus()?;
    let writer_cpu_count = cpus.len().div_ceil(CORES_PER_WRITER_CORE).min(cpus.len() - 1);
    let (writer_cpus, subscriber_cpus) = cpus.split_at(writer_cpu_count);
    let mut handles = Vec::new();
    for &cpu in subscriber_cpus {
        pin_thread(&[cpu])?;
        let runtime = Builder::new_current_thread().enable_all().build()?;
        handles.push(runtime.handle().clone());
        let builder = std::thread::Builder::new().name("subscribers".into());
        builder.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    }
    pin_thread(if writer_cpus.is_empty() { &cpus } else { writer_cpus })?;
    Ok(handles)
}
