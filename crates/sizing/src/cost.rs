//! The CPU and disk time of a demand, from the probe's measurements of the bare steps.
//!
//! The factors relate a page server's cost to those steps. journal/sizing.md has their calibration.

use surgepage_probe::MachineLimits;

use crate::demand::Demand;

/// The utilization of a core or a disk up to which read p99 holds.
const MAX_CPU_UTILIZATION: f64 = 0.8;
const MAX_DISK_UTILIZATION: f64 = 0.7;

/// A worker's CPU time over the sum of its bare steps. Most of the rest is small batches.
const SERVER_COST_FACTOR: f64 = 2.0;

/// Uncached memory loads for indexing and later gathering a record, and for looking up a page.
const LOADS_PER_RECORD: f64 = 1.0;
const LOADS_PER_PAGE: f64 = 4.0;

/// Returns how many cores hold `demand`.
pub(crate) fn estimate_cores(demand: &Demand, machine: &MachineLimits) -> f64 {
    let MachineLimits { cpu, network, disk, .. } = machine;
    let load_micros = cpu.memory_latency_nanos / 1e3;
    let page_micros = cpu.page_copy_micros + LOADS_PER_PAGE * load_micros;
    let reply_micros = network.replies.first().map_or(0.0, |reply| reply.cpu_micros_per_page);
    let micros = demand.page_reads * (reply_micros + page_micros)
        + demand.records * (LOADS_PER_RECORD * load_micros + cpu.insert_redo_nanos / 1e3)
        + demand.image_writes * 2.0 * page_micros
        + demand.get_disk_reads() * disk.batched_read_cpu_micros;
    (SERVER_COST_FACTOR * micros / 1e6 + demand.redo_seconds) / MAX_CPU_UTILIZATION
}

/// Returns how many disks like the probed one hold `demand`.
pub(crate) fn estimate_disks(demand: &Demand, machine: &MachineLimits, copies: u32) -> f64 {
    let read_seconds = demand.get_disk_reads() / machine.disk.random_reads_per_second;
    let write_seconds =
        demand.get_written_bytes(copies) / machine.disk.sequential_write_bytes_per_second;
    (read_seconds + write_seconds) / MAX_DISK_UTILIZATION
}
