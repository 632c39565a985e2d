//! Predicts the machines that a workload needs, from a model of the workload and measurements
//! of one machine. Each resource is sized for the phase that needs the most of it.

mod cost;
mod text;
mod trial;

use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use surgepage_bench::demand::Demand;
use surgepage_bench::{Options, Phase, Workload, compute_memory_limit};
use surgepage_format::PAGE_SIZE;

pub use crate::cost::CostModel;
pub use crate::text::format_bounds;
pub use crate::trial::{TrialResult, calibrate_model};

/// The image file keeps a third of its slots free, so that writes are sequential.
const DISK_BYTES_PER_DATA_BYTE: f64 = 1.5;

/// A fuller link queues reads.
const MAX_LINK_UTILIZATION: f64 = 0.7;

const LOG_REPLICA_COUNT: u32 = 3;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// The log's size on disk over its record bytes, with framing and the space that replicas reserve.
const LOG_DISK_FACTOR: f64 = 1.25;

/// The shape of the cluster to size.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SizingOptions {
    /// The failure domains. With more than one, the cluster holds the load with one of them down.
    pub zone_count: u32,
    /// The copies of each shard.
    pub copies: u32,
    /// The most workers that a page server can have.
    pub max_cores_per_server: u32,
    /// The PostgreSQL read nodes. Two get the whole log from a replica, and forward it.
    pub read_node_count: u32,
    /// The speed of each node's network link, in one direction.
    pub link_bytes_per_second: f64,
    /// The cluster's `max_record_age`.
    #[serde(skip)]
    pub max_record_age: Duration,
    /// The cluster's `history`.
    #[serde(skip)]
    pub history: Duration,
    /// The archive's `retention`.
    #[serde(skip)]
    pub retention: Duration,
}

/// The machines that hold a workload.
#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    /// The input.
    pub options: SizingOptions,
    /// The bound on apply lag.
    pub max_apply_lag_bytes: u64,
    /// The page server cores that the load needs when every server is up.
    pub required_cores: f64,
    /// The same, in disks like the probed one.
    pub required_disks: f64,
    /// The page servers, each with one such disk.
    pub page_server_count: u32,
    /// What each page server needs.
    pub page_server: NodeRequirements,
    /// A page server's daily writes over its disk space.
    pub drive_writes_per_day: f64,
    /// The largest size of the archive, before compression.
    pub archive_bytes: u64,
    /// The log replicas.
    pub log_replica_count: u32,
    /// What each log replica needs, with the archive out for the whole workload.
    pub log_replica: NodeRequirements,
}

/// The resources of one node.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the names state the units")]
pub struct NodeRequirements {
    pub cores: u32,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    pub random_reads_per_second: u64,
    pub written_bytes_per_second: u64,
    pub network_bytes_per_second: u64,
}

/// Sizes a cluster of `model`'s machines for `workload`.
pub fn compute_plan(workload: &Workload, model: &CostModel, options: SizingOptions) -> Plan {
    let find_peak = |select: &dyn Fn(&Demand) -> f64| find_peak(workload, &options, 1.0, select);
    let required_cores = find_peak(&|demand| model.estimate_cores(demand));
    let required_disks = find_peak(&|demand| model.estimate_disks(demand, 0));
    let copies = f64::from(options.copies);
    let network_bytes =
        find_peak(&|demand| (demand.page_reads * PAGE_SIZE as f64).max(demand.log_bytes * copies));

    // The surviving servers take all reads and, after re-replication, all copies.
    let surviving_zones = f64::from((options.zone_count - 1).max(1));
    let required_servers = (required_cores / f64::from(options.max_cores_per_server))
        .max(required_disks)
        .max(network_bytes / (MAX_LINK_UTILIZATION * options.link_bytes_per_second))
        .max(copies);
    let servers_per_zone = (required_servers / surviving_zones).ceil();
    let divide = |total: f64| (total / (servers_per_zone * surviving_zones)).ceil();

    let data_bytes = copies * estimate_final_data_bytes(workload);
    let written_bytes = find_peak(&|demand| demand.get_written_bytes(0));
    let retained_bytes = written_bytes * options.history.as_secs_f64()
        + copies * workload.max_apply_lag.as_u64() as f64;
    let cores = divide(required_cores).max(1.0) as u32;
    let disk_bytes = (data_bytes + retained_bytes) * DISK_BYTES_PER_DATA_BYTE;
    let mean_written_bytes =
        compute_daily_mean(workload, &options, |demand| demand.get_written_bytes(0));
    let retained_log_bytes = options.retention.as_secs_f64()
        * compute_daily_mean(workload, &options, |demand| demand.log_bytes);
    Plan {
        options,
        max_apply_lag_bytes: workload.max_apply_lag.as_u64(),
        drive_writes_per_day: mean_written_bytes * SECONDS_PER_DAY / disk_bytes,
        // A snapshot follows each database's worth of log, and one of each precedes the retention.
        archive_bytes: (2.0 * (retained_log_bytes + data_bytes / copies)) as u64,
        required_cores,
        required_disks,
        page_server_count: (servers_per_zone * f64::from(options.zone_count)) as u32,
        page_server: NodeRequirements {
            cores,
            memory_bytes: compute_memory_limit(divide(data_bytes) as u64, cores).as_u64(),
            disk_bytes: divide(disk_bytes) as u64,
            random_reads_per_second: divide(find_peak(&Demand::get_disk_reads)) as u64,
            written_bytes_per_second: divide(written_bytes) as u64,
            network_bytes_per_second: divide(network_bytes) as u64,
        },
        log_replica_count: LOG_REPLICA_COUNT,
        log_replica: size_log_replica(workload, copies + f64::from(options.read_node_count.min(2))),
    }
}

impl Plan {
    /// Returns a warning if a log replica needs more than its link.
    pub fn check_log_network(&self) -> Option<String> {
        let [required_gbits, link_gbits] =
            [self.log_replica.network_bytes_per_second as f64, self.options.link_bytes_per_second]
                .map(|bytes| bytes * 8e-9);
        (required_gbits > link_gbits).then(|| {
            format!(
                "a log replica needs {required_gbits:.1} Gbit/s, and its link has {link_gbits:.1}; \
                 use a faster link"
            )
        })
    }
}

/// Returns the plan with the fewest page servers, then the fewest cores, then the least disk space.
pub fn find_smallest_plan(plans: &[Plan]) -> Option<&Plan> {
    (plans.iter()).min_by_key(|plan| {
        (plan.page_server_count, plan.page_server.cores, plan.page_server.disk_bytes)
    })
}

/// Returns bounds around that of `workload`, and one that holds all of its log.
pub fn suggest_bounds(workload: &Workload) -> Vec<ByteSize> {
    let log_bytes: f64 = workload.phases.iter().map(Phase::get_log_bytes).sum();
    let bound = workload.max_apply_lag;
    let mut bounds =
        vec![ByteSize(bound.0.div_ceil(2)), bound, ByteSize(bound.0.saturating_mul(2))];
    bounds.push(Demand::get_bound_for_lag(log_bytes).max(bound));
    bounds.sort();
    bounds.dedup();
    bounds
}

/// Returns the mean of a rate over a day that has the workload once, and otherwise its lightest phase.
fn compute_daily_mean(
    workload: &Workload,
    options: &SizingOptions,
    select: fn(&Demand) -> f64,
) -> f64 {
    let get_rate = |phase| {
        select(&Demand::estimate(workload, phase, options.copies, options.max_record_age, 1.0))
    };
    let workload_seconds = workload.get_duration().as_secs_f64();
    let other_seconds = (SECONDS_PER_DAY - workload_seconds).max(0.0);
    let total: f64 =
        workload.phases.iter().map(|phase| get_rate(phase) * phase.duration.as_secs_f64()).sum();
    let other_total = other_seconds * workload.find_lightest_phase().map_or(0.0, get_rate);
    (total + other_total) / (workload_seconds + other_seconds)
}

/// Returns the largest factor on the rates of `workload` that the local `cluster` holds.
pub fn predict_load_factor(
    workload: &Workload,
    model: &CostModel,
    options: SizingOptions,
    cluster: &Options,
) -> f64 {
    let options = SizingOptions { copies: cluster.get_copies(), ..options };
    let estimate_load = |demand: &Demand| model.estimate_local_load(demand, cluster);
    find_largest_value(|factor| find_peak(workload, &options, factor, &estimate_load) <= 1.0)
}

/// Bisects for the largest positive value that the monotonic `is_accepted` accepts, within 0.1%.
fn find_largest_value(mut is_accepted: impl FnMut(f64) -> bool) -> f64 {
    let (mut low, mut high) = (1e-9_f64, 1e18_f64);
    while high / low > 1.001 {
        let value = (low * high).sqrt();
        *(if is_accepted(value) { &mut low } else { &mut high }) = value;
    }
    low
}

fn find_peak(
    workload: &Workload,
    options: &SizingOptions,
    load_factor: f64,
    select: &dyn Fn(&Demand) -> f64,
) -> f64 {
    let demands = workload.phases.iter().map(|phase| {
        Demand::estimate(workload, phase, options.copies, options.max_record_age, load_factor)
    });
    demands.map(|demand| select(&demand)).fold(0.0, f64::max)
}

fn estimate_final_data_bytes(workload: &Workload) -> f64 {
    let appended_bytes = workload.phases.iter().map(Phase::estimate_appended_bytes);
    workload.pages as f64 * PAGE_SIZE as f64 + appended_bytes.sum::<f64>()
}

fn size_log_replica(workload: &Workload, subscriber_count: f64) -> NodeRequirements {
    const LOG_BYTES_PER_CORE_SECOND: f64 = 150e6;
    const MEMORY_BYTES: u64 = 2_000_000_000;
    let phases = workload.phases.iter();
    let total_bytes: f64 = phases.clone().map(Phase::get_log_bytes).sum();
    let peak_rates =
        phases.map(|phase| phase.log_rate / phase.pulse.map_or(1.0, |pulse| pulse.duty));
    let peak_rate = peak_rates.fold(0.0, f64::max);
    NodeRequirements {
        cores: 1 + (peak_rate / LOG_BYTES_PER_CORE_SECOND).ceil() as u32,
        memory_bytes: MEMORY_BYTES,
        disk_bytes: (total_bytes * LOG_DISK_FACTOR) as u64,
        random_reads_per_second: 0,
        written_bytes_per_second: peak_rate as u64,
        // With a replica down, one follower feeds every subscriber, and maybe the archive.
        network_bytes_per_second: (peak_rate * (subscriber_count + 1.0)) as u64,
    }
}
