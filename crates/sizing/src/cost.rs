//! The CPU and disk time of a demand.
//!
//! The probe's bare steps give the relative costs of the operations, and a trial of the real servers
//! gives their level. journal/design/operations/sizing.md has the measurements behind the
//! constants.

use serde::Serialize;
use surgepage_bench::Options;
use surgepage_bench::demand::Demand;
use surgepage_probe::MachineLimits;

/// The fraction of the saturating load up to which a run holds.
const MAX_UTILIZATION: f64 = 0.8;

/// A worker's CPU time over the sum of its bare steps. Most of the rest is small batches.
const CPU_OVERHEAD_FACTOR: f64 = 2.0;

/// Uncached memory loads for indexing and later gathering a record, and for looking up a page.
const LOADS_PER_RECORD: f64 = 1.0;
const LOADS_PER_PAGE: f64 = 4.0;

/// Prices operations on one kind of machine.
#[derive(Clone, Debug, Serialize)]
pub struct CostModel {
    machine: MachineLimits,
    /// The cost in trials over the cost by the probe alone.
    cost_factor: f64,
}

impl CostModel {
    /// Creates a model that no trial has corrected yet.
    pub fn new(machine: MachineLimits) -> Self {
        Self { machine, cost_factor: 1.0 }
    }

    /// Returns how many cores hold `demand`.
    pub(crate) fn estimate_cores(&self, demand: &Demand) -> f64 {
        let MachineLimits { cpu, network, disk, .. } = &self.machine;
        let load_micros = cpu.memory_latency_nanos / 1e3;
        let page_micros = cpu.page_copy_micros + LOADS_PER_PAGE * load_micros;
        let reply_micros = network.replies.first().map_or(0.0, |reply| reply.cpu_micros_per_page);
        let micros = demand.page_reads * (reply_micros + page_micros)
            + demand.records * (LOADS_PER_RECORD * load_micros + cpu.insert_redo_nanos / 1e3)
            + demand.image_writes * 2.0 * page_micros
            + demand.get_disk_reads() * disk.batched_read_cpu_micros;
        let seconds = CPU_OVERHEAD_FACTOR * micros / 1e6 + demand.redo_seconds;
        seconds * self.cost_factor / MAX_UTILIZATION
    }

    /// Returns how many disks hold `demand`, if they also hold `log_replica_count` log replicas.
    pub(crate) fn estimate_disks(&self, demand: &Demand, log_replica_count: u32) -> f64 {
        let disk = &self.machine.disk;
        let seconds = demand.get_disk_reads() / disk.random_reads_per_second
            + demand.get_written_bytes(log_replica_count) / disk.sequential_write_bytes_per_second;
        seconds * self.cost_factor / MAX_UTILIZATION
    }

    /// Returns `demand` over the most that the local `cluster` holds. Its nodes share one disk.
    pub(crate) fn estimate_local_load(&self, demand: &Demand, cluster: &Options) -> f64 {
        let core_count = cluster.page_servers * u32::from(cluster.cores_per_server);
        (self.estimate_cores(demand) / f64::from(core_count))
            .max(self.estimate_disks(demand, cluster.log_replicas))
    }

    /// Takes a demand of `estimated_load` as saturating. Returns the factor on all costs.
    pub(crate) fn correct_by_saturation(&mut self, estimated_load: f64) -> f64 {
        let correction = 1.0 / (estimated_load * MAX_UTILIZATION);
        self.cost_factor *= correction;
        correction
    }
}
