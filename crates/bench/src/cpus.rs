//! Divides the CPUs of the process's affinity mask among page servers, log replicas and clients.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity};
use serde::Serialize;
use surgepage_disk::find_interrupt_cpu_index;

use crate::Options;
use crate::load::{Batching, RateCurve};
use crate::workload::Workload;

/// The request rate at which a client thread is still mostly idle.
const REQUESTS_PER_THREAD_SECOND: f64 = 15_000.0;

/// The log rate that costs a client thread about as much.
const LOG_BYTES_PER_THREAD_SECOND: f64 = 150e6;

/// The CPUs that one log replica can use.
const CPUS_PER_REPLICA: usize = 3;

/// The CPUs of each part of a run. An empty list means the whole mask.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CpuLayout {
    /// The CPU of each worker, server by server.
    pub page_servers: Vec<usize>,
    /// The CPUs that the log replicas share. If they are scarce, the monitor's is one of them.
    pub log_replicas: Vec<usize>,
    /// The CPUs of the bench process.
    pub clients: Vec<usize>,
    /// One entry for each client thread: its own CPU, if it has one.
    pub client_threads: Vec<Option<usize>>,
}

impl CpuLayout {
    /// Divides `cpus`. Page servers get their own only if at least two are left for the rest.
    pub(crate) fn new(mut cpus: Vec<usize>, options: &Options, workload: &Workload) -> Self {
        let worker_count = options.page_servers as usize * usize::from(options.cores_per_server);
        let needed_count = estimate_thread_count(options, workload);
        let mut layout = Self::default();
        if options.cluster.is_none() && cpus.len() >= worker_count + 2 {
            layout.page_servers = cpus.split_off(cpus.len() - worker_count);
            if cpus.len() >= 6 {
                let max_log_cpus = CPUS_PER_REPLICA * options.log_replicas as usize;
                // At the rated load, the clients use over twice the CPU time of the log replicas.
                let default_count = needed_count.min(cpus.len() * 2 / 3);
                let thread_count = options.client_threads.map_or(default_count, usize::from);
                let log_cpu_count = (cpus.len() - 1)
                    .saturating_sub(thread_count)
                    .clamp(CPUS_PER_REPLICA, max_log_cpus);
                layout.log_replicas = cpus.split_off(cpus.len() - log_cpu_count);
                // The monitor's CPU is nearly idle, and one more CPU halves the log's tail at the
                // rated load (journal/design/operations/load-generator.md).
                if log_cpu_count < max_log_cpus {
                    layout.log_replicas.push(cpus[0]);
                }
            }
            layout.clients = cpus.clone();
        }
        // The first CPU is left to the threads that poll status and write the history.
        let thread_cpus = cpus.get(1..).unwrap_or_default();
        let default_count = needed_count.min(thread_cpus.len()).max(1);
        let thread_count = options.client_threads.map_or(default_count, usize::from);
        let is_pinned = !layout.log_replicas.is_empty() && thread_count <= thread_cpus.len();
        layout.client_threads =
            (0..thread_count).map(|index| is_pinned.then(|| thread_cpus[index])).collect();
        layout
    }

    /// Returns the CPUs of the bench process's other threads, such as the monitor and the history
    /// writers. None of them is a client thread's own.
    pub(crate) fn list_monitor_cpus(&self) -> Vec<usize> {
        let is_free = |cpu: &usize| !self.client_threads.contains(&Some(*cpu));
        self.clients.iter().copied().filter(is_free).collect()
    }
}

fn estimate_thread_count(options: &Options, workload: &Workload) -> usize {
    let machine_count = options.get_machine().count;
    let estimate_phase = |phase_index| {
        let request_rate = RateCurve::for_reads(workload, phase_index).get_peak_rate()
            + Batching::new(workload, phase_index).append_rate.get_peak_rate();
        let log_rate = RateCurve::for_log(workload, phase_index).get_peak_rate();
        let total =
            request_rate / REQUESTS_PER_THREAD_SECOND + log_rate / LOG_BYTES_PER_THREAD_SECOND;
        (total / f64::from(machine_count)).ceil() as usize
    };
    let thread_count = (0..workload.phases.len()).map(estimate_phase).fold(2, usize::max);
    thread_count.min(workload.clients.div_ceil(machine_count) as usize)
}

/// Returns the CPUs of the calling thread's affinity mask, as many as its CPU quota allows.
/// The one that handles the most device interrupts comes first, where it gets no page server.
pub(crate) fn list_allowed_cpus() -> io::Result<Vec<usize>> {
    let mask = sched_getaffinity(None)?;
    let cpus = (0..CpuSet::MAX_CPU).filter(|cpu| mask.is_set(*cpu));
    let mut cpus: Vec<usize> = cpus.take(std::thread::available_parallelism()?.get()).collect();
    if let Some(index) = find_interrupt_cpu_index(&cpus) {
        cpus[..=index].rotate_right(1);
    }
    Ok(cpus)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_rate_layout_shares_only_the_monitor_cpu() {
        let (workload, _) = crate::plan_demo(1, "".into());
        let options = Options { page_servers: 4, cores_per_server: 4, ..Options::default() };
        let layout = CpuLayout::new((100..132).collect(), &options, &workload);
        assert_eq!(layout.client_threads, Vec::from_iter((101..111).map(Some)));
        assert_eq!(layout.list_monitor_cpus(), [100]);
        assert_eq!(layout.log_replicas, [111, 112, 113, 114, 115, 100]);
        assert_eq!(layout.page_servers, Vec::from_iter(116..132));
        let shared_layout = CpuLayout::new(vec![3, 5], &options, &workload);
        assert_eq!(shared_layout, CpuLayout { client_threads: vec![None], ..CpuLayout::default() });
    }
}
