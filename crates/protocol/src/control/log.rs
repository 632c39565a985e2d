//! Control requests to the log service. Only the leader answers, except where stated.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_format::{Position, TailState};

use super::archive::{ArchiveStatus, PlacementStatus};
use super::clients::ClientCounters;
use super::discovery::MovedReplica;
use super::node::ProcessUsage;
use super::overrides::TimedOverride;
use super::problem::{Problem, Warning};
use super::progress::PushbackStatus;
use super::statistics::LatencyHistogram;
use super::{ControlRequest, define_method};
use crate::lineage::{Lineage, Origin};
use crate::shard::{ShardMap, ShardMapDelta, ShardMapId, ShardSet};
use crate::{Epoch, LeaseId, ProtocolVersion, ReplicaId, ServerId, Term, WriterId};

/// Opens a writer session.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OpenWriter {
    /// Fences every earlier session, and refuses shared sessions while this one is open.
    pub is_exclusive: bool,
}
define_method!(OpenWriter, "open_writer", Writer, OpenedWriter);

/// A new writer session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedWriter {
    /// The session's id.
    pub writer: WriterId,
    /// The end of the log when the session opened. No fenced writer appends past it.
    pub log_end: Position,
    /// The log's epoch. The session ends with it.
    pub epoch: Epoch,
    /// The log's earlier epochs, which [`ConfirmAppend`] repeats.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ended_epochs: Vec<Epoch>,
}

/// Closes a writer session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CloseWriter {
    /// The session's id.
    pub writer: WriterId,
}
define_method!(CloseWriter, "close_writer", Writer, ());

/// Asks for a position at or past every append that was acknowledged before the request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetSavedPosition {}
define_method!(GetSavedPosition, "get_saved_position", Reader, SavedPosition);

/// The end of the saved log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedPosition {
    /// The position.
    pub position: Position,
    /// The log's epoch.
    pub epoch: Epoch,
}

/// The kind of the problem of a log that has recorded evidence of lost records in its epoch.
pub const LOST_RECORDS_PROBLEM: &str = "saved_records_lost";

/// The kind of the problem of a replica that `log recover` declared lost, and that has returned with
/// records which may have been saved.
pub const LOST_TAIL_PROBLEM: &str = "log_replica_keeps_records";

/// The kind of the problem of a log that lacks a shard map which a page server has followed.
pub const LOST_MAP_PROBLEM: &str = "shard_map_ahead_of_log";

/// The kind of the problem of a replica whose epoch a forced recovery has ended, without beginning
/// the next.
pub const INTERRUPTED_RECOVERY_PROBLEM: &str = "recovery_interrupted";

/// Names a batch by its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchId {
    /// The session's id.
    pub writer: WriterId,
    /// The batch's sequence number.
    pub sequence: u64,
}

/// Names an acknowledged append. A leader of that epoch whose log lacks it has lost records, so it
/// gives no client a position. It refuses this request if its log is shorter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmAppend {
    /// The end of the batch.
    #[serde(flatten)]
    pub acknowledged: SavedPosition,
    /// It shows the loss after the log has passed that position. Clients of 0.2.0 state none.
    pub batch: Option<BatchId>,
    /// Those of the writer's session. A log in one of them lacks the whole epoch of the append.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ended_epochs: Vec<Epoch>,
}
define_method!(ConfirmAppend, "confirm_append", Writer, ());

/// States what precedes a writer's next batch, for a log that does not know it, as after an import. It
/// has no effect if the log knows its tail, or does not end at `position`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeclareLogTail {
    /// The session's id.
    pub writer: WriterId,
    /// The end of the log.
    pub position: Position,
    /// The record format's state there.
    pub state: TailState,
}
define_method!(DeclareLogTail, "declare_log_tail", Writer, ());

/// Shows the leader a batch that waits for room in its writer's window. If the batch has a truncation,
/// the writer's delayed appends pass the limits on memory and disk space. The batch is not saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceBatch {
    /// The session's id.
    pub writer: WriterId,
    /// Its records.
    pub batch: super::metadata::HexBytes,
}
define_method!(AnnounceBatch, "announce_batch", Writer, ());

/// Lets an empty replica that cannot write its witness vote for the first leader of a new log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CreateLog {
    /// The replica's [`ReplicaStatus::incarnation`]. Any other process refuses.
    pub incarnation: u64,
}
define_method!(CreateLog, "create_log", Admin, ());

/// Asks any replica for the last shard map in its log, even while it recovers. The map may be
/// uncommitted or outdated, so it is not for routing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLoggedShardMap {}
define_method!(GetLoggedShardMap, "get_logged_shard_map", Admin, Option<ShardMap>);

/// Asks any replica for its newest shard map.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetShardMap {}
define_method!(GetShardMap, "get_shard_map", Reader, ShardMap);

/// [`GetShardMap`] from a caller that has a map.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetShardMapUpdate {
    /// The caller's map.
    pub base: Option<ShardMapId>,
}

impl ControlRequest for GetShardMapUpdate {
    const METHOD: &'static str = GetShardMap::METHOD;
    type Response = ShardMapUpdate;
}

/// The reply to [`GetShardMapUpdate`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ShardMapUpdate {
    /// The replica still knows the caller's map.
    Delta {
        /// The changes since that map.
        delta: ShardMapDelta,
    },
    /// It does not.
    Whole(ShardMap),
}

/// Asks any replica for the version of its newest shard map, which is far cheaper than the map.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetShardMapVersion {}
define_method!(GetShardMapVersion, "get_shard_map_version", Reader, u64);

/// Asks any replica for the saved log after a position.
///
/// After the reply, record frames with the request's id follow until an error frame or the end of
/// the connection. An idle subscription gets a frame at least every 100 ms. A new subscription
/// replaces the connection's previous one. The reply is repeated before the first frame of each
/// new term.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Subscribe {
    /// The `start` of the first frame.
    pub start: Position,
    /// The shards whose records to send. With `None`, each entry is instead a whole batch that
    /// ends after `start`, with the page id 0:0.
    pub shards: Option<ShardSet>,
    /// The origin of `start` in the subscriber's newest lineage. If the log has since been lost and
    /// rewritten before `start`, the request is refused as fenced.
    #[serde(default)]
    pub origin: Option<Origin>,
    /// Whether very many entries at one position may arrive in several frames. See
    /// [`crate::records::RecordsFrame::is_partial`].
    #[serde(default)]
    pub accepts_partial_frames: bool,
    /// Whether to send only [`crate::page_changes`] in place of whole batches.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub page_ids_only: bool,
}
define_method!(Subscribe, "subscribe", Reader, Lineage);

/// Ends the connection's subscription, if it has one. No record frame follows the reply.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unsubscribe {}
define_method!(Unsubscribe, "unsubscribe", Reader, ());

/// Asks any replica for the lineage of its whole log, uncommitted entries included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLineage {}
define_method!(GetLineage, "get_lineage", Reader, Lineage);

/// Asks any replica for the CRC-32C of its batches in a range that it does not know to be saved. The
/// reply is `None` unless it holds whole batches with exactly that range in memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ComputeLogChecksum {
    /// The end of the log before the first batch.
    pub start: Position,
    /// The end of the last batch.
    pub end: Position,
}
define_method!(ComputeLogChecksum, "compute_log_checksum", Admin, Option<u32>);

/// Asks any replica to read about 1 MiB of its committed entries. The reply is the last index that
/// it has read or trimmed, which is `after_index` once no entry remains. A damaged entry is an error.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VerifyEntries {
    /// The Raft index before the first entry.
    pub after_index: u64,
}
define_method!(VerifyEntries, "verify_entries", Admin, u64);

/// Keeps a position and every later one readable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AcquireLease {
    /// The lease to renew or move, or `None` for a new one.
    pub lease: Option<LeaseId>,
    /// The oldest position to keep. It must not be below the horizon.
    pub position: Position,
    /// How long the lease lasts.
    #[serde(with = "crate::duration")]
    pub duration: Duration,
    /// A value that the holder publishes for [`GetMinimumLeaseTag`], such as its oldest snapshot.
    #[serde(default)]
    pub tag: Option<u64>,
}
define_method!(AcquireLease, "acquire_lease", Reader, LeaseId);

/// Asks for the smallest [`AcquireLease::tag`] of the leases that have not ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetMinimumLeaseTag {}
define_method!(GetMinimumLeaseTag, "get_minimum_lease_tag", Reader, Option<u64>);

/// Ends a lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReleaseLease {
    /// The lease's id.
    pub lease: LeaseId,
}
define_method!(ReleaseLease, "release_lease", Reader, ());

/// The boundary after an entry. The empty log ends at term 0 and index 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPoint {
    /// The term of the leader that created the entry.
    pub term: Term,
    /// The entry's index, from 1.
    pub index: u64,
    /// The end of the log's records.
    pub position: Position,
}

/// Asks any replica for a committed entry. The reply is a replication frame with its bytes and
/// about 1 MiB of later entries or, if the entry is trimmed, the start of the replica's log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchEntry {
    /// The entry's Raft index.
    pub index: u64,
}
define_method!(FetchEntry, "fetch_entry", Node, LogPoint);

/// Asks a page server for the lineage that each of its workers has stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetStoredLineages {}
define_method!(GetStoredLineages, "get_stored_lineages", Admin, Vec<Option<Lineage>>);

/// Makes a replica without a leader drop records that a later leader has replaced. It refuses to drop
/// one that it knows to be saved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiscardTail {
    /// The end of its log, as the caller has checked it.
    pub checked_end: LogPoint,
    /// The end of the last record to keep.
    pub position: Position,
}
define_method!(DiscardTail, "discard_tail", Admin, ());

/// Gives a replica the shard map from which the next epoch continues, unless the log has a newer
/// one. The map of a surviving log may name copies that have since been dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferShardMap {
    /// The newest map that a page server has followed.
    pub map: ShardMap,
}
define_method!(OfferShardMap, "offer_shard_map", Admin, ());

/// Ends a replica's epoch, and lets it follow the one that [`ForceTrust`] begins. It is idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRecovery {
    /// The highest term of any replica.
    pub highest_term: Term,
    /// As [`ForceTrust::last_term`].
    #[serde(default)]
    pub last_term: Option<Term>,
    /// The addresses of the replicas in that epoch.
    #[serde(default)]
    pub replicas: Vec<MovedReplica>,
}
define_method!(JoinRecovery, "join_recovery", Admin, ());

/// Makes a replica that has joined a recovery trust its disk without proof, and lets its process begin
/// the next epoch. It can lose saved records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ForceTrust {
    /// The highest term at the end of any log that the caller has checked. A replica whose log has a
    /// later one refuses, so that a delayed copy begins no further epoch.
    #[serde(default)]
    pub last_term: Option<Term>,
    /// The [`ReplicaStatus::incarnation`] that has got the [`OfferShardMap`]. Any other process refuses.
    #[serde(default)]
    pub incarnation: Option<u64>,
}
define_method!(ForceTrust, "force_trust", Admin, ());

/// States that the disks of some replicas hold everything that they have confirmed, although they
/// have no high-water marks. The disks of all others are lost. The epoch continues.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AttestDisks {
    /// The [`ReplicaStatus::incarnation`] of each such replica, the receiver included.
    pub incarnations: BTreeMap<ReplicaId, u64>,
}
define_method!(AttestDisks, "attest_disks", Admin, ());

/// What a replica knows about whether its disk holds everything that it has confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskTrust {
    /// The disk is empty, damaged or older than the high-water mark.
    #[default]
    Stale,
    /// The high-water mark is gone, as after a reboot, so the disk may be an older one.
    Unproven,
    /// The disk matches the high-water mark, or the replica has caught up since it started.
    Proven,
}

/// Asks any replica for its state.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetReplicaStatus {}
define_method!(GetReplicaStatus, "get_replica_status", Reader, ReplicaStatus);

/// The state of a log replica. Counters start at 0 when its process starts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaStatus {
    /// The replica's id.
    pub id: ReplicaId,
    /// A random number that tells its process from any other with the same id.
    pub incarnation: Option<u64>,
    /// The replicated version that every node has, as far as it knows.
    pub cluster_version: ProtocolVersion,
    /// The leader that it knows, which may be itself.
    pub leader: Option<ReplicaId>,
    /// Whether it still lacks proof that its disk is current.
    pub is_recovering: bool,
    /// What it knows about its disk.
    pub disk_trust: DiskTrust,
    /// Whether it has been at the end of the saved log within the last second.
    pub is_current: bool,
    /// Its Raft term.
    pub term: Term,
    /// The term of its last entry.
    pub last_term: Term,
    /// The index of its last entry.
    pub last_index: u64,
    /// The index of the last committed entry that its disk has synced. Release 0.3.0 states none.
    pub stored_index: Option<u64>,
    /// The end of its log, including records that may not be saved.
    pub log_end: Position,
    /// The end of the saved log, as far as it knows.
    pub saved: Position,
    /// The start of the log on its disk.
    pub trimmed: Position,
    /// The position up to which it may trim, because the page servers or the archive hold the log.
    pub trim_limit: Position,
    /// Whether the log has recorded that it began under `no_archive` without an import.
    pub has_started_empty: bool,
    /// The oldest position that page servers must keep readable.
    pub horizon: Position,
    /// The current limit on writers, if it is slowing them.
    pub pushback: Option<PushbackStatus>,
    /// The total time during which it slowed writers.
    pub pushback_seconds: f64,
    /// The live controls in force, if it is the leader.
    pub overrides: Vec<TimedOverride>,
    /// The size of its segment files in use.
    pub disk_used_bytes: u64,
    /// How much more log its disk can take.
    pub disk_free_bytes: u64,
    /// Whether its disk has room only for control entries.
    pub is_disk_full: bool,
    /// How many subscriptions it serves.
    pub subscriber_count: u64,
    /// How often it found damage on its disk.
    pub damage_count: u64,
    /// How much of that damage it repaired.
    pub repair_count: u64,
    /// How often it handed over the leadership because it was slow or partly cut off.
    pub handover_count: u64,
    /// The state of the archive, if the cluster has one.
    pub archive: Option<ArchiveStatus>,
    /// The redundancy of the shards, if it is the leader.
    pub placement: Option<PlacementStatus>,
    /// The process's resource use.
    pub process: ProcessUsage,
    /// Its current problems. The leader adds those of the cluster.
    pub problems: Vec<Problem>,
    /// Its warnings of the last seconds. The leader adds those of the cluster.
    pub warnings: Vec<Warning>,
    /// The time that its disk takes to write and sync a group of entries.
    pub sync_latency: LatencyHistogram,
    /// Its measurements of this term, if it is the leader.
    pub leader_statistics: Option<Box<LeaderStatistics>>,
}

/// What a leader has measured during its term.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LeaderStatistics {
    /// The time from sealing an entry until a majority has synced it.
    pub commit_latency: LatencyHistogram,
    /// The sum of the clients' reports.
    pub clients: ClientCounters,
    /// The age of the oldest saved log that a serving page server lacks, if it is 1 s or more.
    pub seconds_behind: BTreeMap<ServerId, u64>,
}
