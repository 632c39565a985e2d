//! What workers report to the log leader, and the write limit that results.

use std::fmt;

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::define_method;
use super::overrides::ActiveOverrides;
use crate::lineage::Origin;
use crate::{Epoch, ProtocolVersion, WorkerId};

/// A worker's periodic report to the log leader. It drives pushback and trimming.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReportProgress {
    /// The sender.
    pub worker: WorkerId,
    /// The version of its release.
    #[serde(default)]
    pub protocol_version: ProtocolVersion,
    /// Whether the worker has caught up and answers reads.
    pub is_serving: bool,
    /// The end of the log that it has indexed.
    pub received: Position,
    /// The position from which it resumes after a restart.
    pub checkpointed: Position,
    /// Every record up to here is in a durable page image.
    pub applied: Position,
    /// `received`, less its pending records in log bytes. Unlike `applied`, it advances evenly with
    /// replay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replay_progress: Option<Position>,
    /// How far its resources let the log grow, with at most one entry for each resource.
    pub limits: Vec<ResourceLimit>,
    /// A resource for which the oldest leases must end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scarce_resource: Option<Resource>,
    /// A resource that its live pages have nearly used up, so that only a truncation frees it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub full_resource: Option<Resource>,
    /// Whether it has reserves of memory and disk space, past its limits, for the page records
    /// that accompany a truncation.
    pub has_truncation_reserve: bool,
    /// The memory that it has for the log after `received`. A worker without shards states none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory_headroom: Option<Box<MemoryHeadroom>>,
    /// The version of the shard map that the worker follows.
    pub shard_map_version: u64,
    /// How many of its shards in that map it has yet to copy.
    pub loading_shard_count: u32,
    /// Whether they wait for spare capacity.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_load_deferred: bool,
    /// The oldest position that all of its copied shards can answer for.
    pub oldest_readable: Position,
    /// The end of the saved log, as far as the worker knows.
    pub saved: Position,
    /// The epoch of the log to which its positions refer.
    pub epoch: Epoch,
    /// The epochs from which `epoch` descends, oldest first. Release 0.3.0 states none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ended_epochs: Vec<Epoch>,
    /// Whether the worker holds records that are not part of the current log.
    pub is_diverged: bool,
    /// The origin of `received`, if it is diverged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub diverged_origin: Option<Box<Origin>>,
    /// The sender's own address, if the shard map sends clients to another process.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub superseded_address: Option<String>,
    /// The condition of its disk.
    pub disk: Option<DiskCondition>,
    /// The condition of its CPU.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu: Option<Box<CpuCondition>>,
    /// The mean round trip of its recent reports.
    pub round_trip_micros: Option<u32>,
}
define_method!(ReportProgress, "report_progress", Node, ProgressReply);

impl ReportProgress {
    /// Returns whether the worker answers for all its shards in the map of `map_version`, and
    /// would resume at or after `min_checkpoint`.
    pub fn is_loaded(&self, map_version: u64, min_checkpoint: Position) -> bool {
        self.is_serving
            && self.shard_map_version == map_version
            && self.loading_shard_count == 0
            && self.checkpointed >= min_checkpoint
    }
}

/// A worker's free memory. A report divides it by the fraction of all shards that the worker holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryHeadroom {
    /// The bytes that are free now.
    pub free_bytes: u64,
    /// The bytes that are free once its records are replayed and its history has expired.
    pub index_bytes: u64,
    /// The bytes that are free now, including the reserve for the page records that accompany truncations.
    pub reserve_bytes: u64,
}

/// A worker whose [`ReportProgress::full_resource`] is about to stop writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FullWorker {
    /// The worker.
    pub worker: WorkerId,
    /// The resource.
    pub resource: Resource,
}

/// The measurements by which the leader compares the utilization of a shard's copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CpuCondition {
    /// The lowest fraction of time with work for the core or the disk, among the latest three windows
    /// of at least 300 ms.
    pub min_busy_fraction: f64,
    /// The highest one.
    pub max_busy_fraction: f64,
}

/// The measurements by which the leader compares the disks of a shard's copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskCondition {
    /// The lowest mean latency among the latest three windows of at least 150 ms.
    pub min_latency_micros: u64,
    /// The highest one.
    pub max_latency_micros: u64,
    /// The used fraction of the disk.
    pub usage: f64,
}

/// The leader's answer to a [`ReportProgress`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProgressReply {
    /// The end of the saved log.
    pub saved: Position,
    /// Whether the worker's limits apply to writers.
    pub is_in_sync: bool,
    /// When to report again. It grows with the cluster's worker count.
    pub report_interval_micros: u64,
    /// The size of the next append that pushback delays, or 0.
    pub next_append_bytes: u64,
    /// Whether pushback has delayed appends for most of the last seconds. A repair may then slow
    /// writers further.
    #[serde(default)]
    pub is_overloaded: bool,
    /// The live controls in force.
    pub overrides: ActiveOverrides,
    /// The end of the last truncation that any leader has exempted from a shortage. A worker
    /// spends its reserve of disk space to reach it.
    pub truncation_end: Position,
    /// The replicated horizon.
    pub horizon: Position,
    /// The replicated version that every node has.
    #[serde(default)]
    pub cluster_version: ProtocolVersion,
    /// The epoch of the log to which the positions refer.
    pub epoch: Epoch,
}

/// How far one resource lets the log grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceLimit {
    /// The resource.
    pub resource: Resource,
    /// The log end at which the resource is exhausted.
    pub position_limit: Position,
    /// The whole resource, in log bytes.
    pub window_bytes: u64,
}

impl ResourceLimit {
    /// Returns the fraction of the resource that is free when the log ends at `log_end`.
    pub fn get_free_fraction(&self, log_end: Position) -> f64 {
        self.position_limit.bytes_since(log_end) as f64 / self.window_bytes.max(1) as f64
    }
}

/// A resource that can limit writers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// A worker's apply lag.
    #[default]
    ApplyLag,
    /// A worker's memory.
    Memory,
    /// A page server's disk space.
    DiskSpace,
    /// A page that is written faster than it can be replayed.
    PageChain,
    /// The core or the disk of a worker whose replay cannot meet its deadlines.
    ReplayCpu,
    /// A log replica's disk space.
    LogSpace,
    /// The rate at which a shard's most current copy, or one that catches up in an overload,
    /// receives and indexes the log.
    ReceiveLag,
}

/// Why writers are being slowed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PushbackStatus {
    /// The limiting worker, unless the log service is the limit.
    pub worker: Option<WorkerId>,
    /// The limiting resource.
    pub resource: Resource,
    /// The log rate that all writers together may have.
    pub allowed_bytes_per_second: f64,
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ApplyLag => "apply lag",
            Self::Memory => "memory",
            Self::DiskSpace => "disk space",
            Self::PageChain => "hot page replay",
            Self::ReplayCpu => "replay capacity",
            Self::LogSpace => "log disk space",
            Self::ReceiveLag => "receive lag",
        })
    }
}

impl fmt::Display for PushbackStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (megabytes, resource) = (self.allowed_bytes_per_second / 1e6, self.resource);
        write!(formatter, "limited to {megabytes:.2} MB/s by {resource}")?;
        self.worker.map_or(Ok(()), |worker| write!(formatter, " on {worker}"))
    }
}
