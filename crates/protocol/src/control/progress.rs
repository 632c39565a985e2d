//! What workers report to the log leader, and the write limit that results.

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::define_method;
use crate::WorkerId;

/// A worker's periodic report to the log leader. It drives pushback and trimming.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReportProgress {
    /// The sender.
    pub worker: WorkerId,
    /// Whether the worker has caught up and answers reads.
    pub is_serving: bool,
    /// The end of the log that it has indexed.
    pub received: Position,
    /// The position from which it resumes after a restart.
    pub checkpointed: Position,
    /// Every record up to here is in a durable page image.
    pub applied: Position,
    /// The largest log end that its tightest resource allows.
    pub position_limit: Position,
    /// That resource.
    pub limiting_resource: Resource,
    /// The version of the shard map that the worker follows.
    #[serde(default)]
    pub shard_map_version: u64,
    /// How many of its shards in that map it has yet to copy.
    #[serde(default)]
    pub loading_shard_count: u32,
    /// The oldest position that all of its copied shards can answer for.
    #[serde(default)]
    pub oldest_readable: Position,
}
define_method!(ReportProgress, "report_progress", Node, ProgressReply);

/// The leader's answer to a [`ReportProgress`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProgressReply {
    /// The end of the saved log.
    pub saved: Position,
    /// Whether the worker's limits apply to writers.
    pub is_in_sync: bool,
    /// When to report again. It grows with the cluster's worker count.
    pub report_interval_micros: u64,
}

/// A resource that can limit writers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// A log replica's disk space.
    LogSpace,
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
