//! Changes to the set of page servers, and the status of placement and of the archive.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use uuid::Uuid;

use super::define_method;
use crate::ServerId;
use crate::shard::ServerEntry;

/// Asks the log leader to change the set of page servers. Every change is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeServers {
    /// Adds a server, or updates its address and zone and cancels its drain.
    Add(ServerEntry),
    /// Starts to move a server's shards to other servers.
    Drain(ServerId),
    /// Removes a server that holds no shard.
    Remove(ServerId),
}
define_method!(ChangeServers, "change_servers", Admin, ());

/// The redundancy of the shards, as the log leader sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct PlacementStatus {
    /// The version of the shard map.
    pub shard_map_version: u64,
    /// The shards that have lost copies, and have exactly one that answers reads.
    pub single_copy_shard_count: u32,
    /// The shards with no copy that answers reads.
    pub unavailable_shard_count: u32,
    /// The shards that are moving between servers.
    pub moving_shard_count: u32,
    /// The servers that have not reported recently.
    pub silent_servers: Vec<ServerId>,
    /// The servers that report, but do not answer at their address in the shard map.
    pub unreachable_servers: Vec<ServerId>,
    /// The time until the shards of a silent server start to be copied elsewhere.
    pub seconds_to_rereplication: Option<f64>,
    /// The time until every copy is rebuilt, at the rate measured so far.
    pub seconds_to_redundancy: Option<f64>,
    /// The faults that count towards `rereplication_timeout`. The next leader continues them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub fault_timers: Vec<FaultTimer>,
}

/// How long a page server has had a fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultTimer {
    /// The server.
    pub server: ServerId,
    /// The fault.
    pub fault: ServerFault,
    /// Its duration.
    pub seconds: f64,
}

/// A state of a page server that changes the placement if it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerFault {
    /// One of its workers does not report.
    Silent,
    /// The checkpoint of one of its workers does not advance.
    Stalled,
    /// One of its workers is behind the log, and does not gain.
    Lagging,
    /// Its shards are copied elsewhere because it has stalled or lags. This has no duration.
    Drained,
    /// It cannot load shards.
    Blocked,
    /// A fault that only a later release defines.
    #[serde(other)]
    Unknown,
}

/// The archive, as one log replica sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveStatus {
    /// The id of the archive, once the replica has compared it with its own log.
    pub archive_id: Option<Uuid>,
    /// The end of the archived log, as far as the replica has compared it.
    pub archived: Position,
    /// The error of the latest request to the archive, if it failed.
    pub error: Option<String>,
    /// Whether that request found no archive.
    pub is_missing: bool,
    /// The time until unarchived log fills the replica's disk, if that log is growing.
    pub seconds_until_log_full: Option<f64>,
    /// The replica has seen the log after this position being saved too recently for its upload to
    /// be late. It is `None` until the process has caught up with the log.
    pub overdue: Option<Position>,
}

impl ArchiveStatus {
    /// Combines the views of two replicas: the newest position, any error, and the least time.
    pub fn merge(self, other: Self) -> Self {
        let seconds = self.seconds_until_log_full.into_iter().chain(other.seconds_until_log_full);
        Self {
            is_missing: self.is_missing || other.is_missing,
            overdue: self.overdue.max(other.overdue),
            archive_id: self.archive_id.or(other.archive_id),
            archived: self.archived.max(other.archived),
            error: self.error.or(other.error),
            seconds_until_log_full: seconds.reduce(f64::min),
        }
    }
}

impl fmt::Display for PlacementStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = [
            (self.unavailable_shard_count, "unavailable"),
            (self.single_copy_shard_count, "with a single copy"),
            (self.moving_shard_count, "moving"),
        ];
        let counts = counts.into_iter().filter(|(count, _)| *count > 0);
        let mut parts: Vec<_> = counts.map(|(count, state)| format!("{count} {state}")).collect();
        if parts.is_empty() {
            return formatter.write_str("all available");
        }
        let times = [
            (self.seconds_to_rereplication, "re-replication starts in"),
            (self.seconds_to_redundancy, "redundant in about"),
        ];
        parts.extend(
            times.iter().filter_map(|&(seconds, event)| {
                Some(format!("{event} {}", format_seconds(seconds?)))
            }),
        );
        formatter.write_str(&parts.join(", "))
    }
}

impl fmt::Display for ArchiveStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "up to position {}", self.archived)?;
        if let Some(seconds) = self.seconds_until_log_full {
            write!(formatter, ", log disk full in about {}", format_seconds(seconds))?;
        }
        self.error.as_ref().map_or(Ok(()), |error| write!(formatter, ", failing: {error}"))
    }
}

fn format_seconds(seconds: f64) -> impl fmt::Display {
    humantime_serde::re::humantime::format_duration(Duration::from_secs(seconds.ceil() as u64))
}

/// Log replicas keep the archive's objects under `RECORD_FORMAT/CLUSTER_ID/` and this directory
/// until they first trim their log, and upload them to a new archive.
pub const MIRROR_DIRECTORY: &str = "mirror";
