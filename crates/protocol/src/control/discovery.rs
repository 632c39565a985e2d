//! How clients and nodes learn the log's epoch and the addresses of moved log replicas.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use super::define_method;
use crate::{Epoch, ProtocolVersion, ReplicaId};

/// How long a reader may rely on the epoch that the log replicas last reported. A new epoch or
/// history gives out no position for this long, so nobody reads one under its predecessor.
pub const EPOCH_LEASE: Duration = Duration::from_secs(1);

/// Every client and node sends [`GetLogView`] to the log replicas at least this often.
pub const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Asks any node what it knows about the log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLogView {}
define_method!(GetLogView, "get_log_view", Reader, LogView);

/// What a node knows about the log. A page server fills only `moved_replicas`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogView {
    /// The epoch at the end of the replica's log, or [`crate::lineage::ANY_EPOCH`] if it is empty.
    pub epoch: Epoch,
    /// The history id of the last entry's term, or 0 if it has none.
    pub history_id: u32,
    /// The epoch with which that log began on empty disks.
    pub first_epoch: Epoch,
    /// The committed epochs before its last committed one, oldest first. Release 0.3.0 states none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ended_epochs: Vec<Epoch>,
    /// Whether the replica has proof that its disk is current.
    pub is_proven: bool,
    /// Whether the replica has just been at the end of the saved log, so that `history_id` is committed
    /// and recent. Release 0.3.0 does not say.
    pub is_current: bool,
    /// The version of the replica's newest shard map.
    pub shard_map_version: u64,
    /// The replicated version that every node has, as far as the replica knows.
    pub cluster_version: ProtocolVersion,
    /// Whether an operator has set a read cap on any name.
    pub has_read_caps: bool,
    /// The addresses that replace those of `cluster.toml`.
    pub moved_replicas: Vec<MovedReplica>,
    /// Absent without an archive. Release 0.3.0 states none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive_check: Option<ArchiveCheck>,
}

/// What a replica has found in the archive, for the replicas that cannot read it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveCheck {
    /// Whether the process has just started, and its first request has not ended.
    pub is_pending: bool,
    /// The end of the archived log, when the replica last read it.
    pub end: Position,
    /// The epoch of the replica's log if the archive has refused that, or else
    /// [`crate::lineage::ANY_EPOCH`].
    pub refused_epoch: Epoch,
}

/// The address of a log replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedReplica {
    /// The replica's id.
    pub id: ReplicaId,
    /// Its `host:port`.
    pub address: String,
    /// The highest version is the current address. That of `cluster.toml` has version 0.
    pub version: u64,
}

/// Asks any replica where it runs, and where it takes each replica to be.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetReplicaLocation {}
define_method!(GetReplicaLocation, "get_replica_location", Admin, ReplicaLocation);

/// A replica's process and its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaLocation {
    /// The replica's address in the configuration of this process.
    pub address: String,
    /// The random number that the process drew at its start.
    pub incarnation: u64,
    /// The address of every replica. The process takes part only if its own is `address`.
    pub replicas: Vec<MovedReplica>,
}

/// Asks the leader to commit a new address for a replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveReplica {
    /// The replica's id.
    pub replica: ReplicaId,
    /// Its new `host:port`.
    pub address: String,
    /// The version of the address that this replaces, so that a delayed copy undoes no later move.
    pub previous_version: u64,
}
define_method!(MoveReplica, "move_replica", Admin, MovedReplica);

/// Gives a replica the view of a peer, which has a move that the replica lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareLogView {
    /// The peer's id.
    pub sender: ReplicaId,
    /// The peer's view.
    pub view: LogView,
}
define_method!(ShareLogView, "share_log_view", Node, ());

/// Gives a page server the moves of a commit or a forced recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceReplicaMoves {
    /// The moves. The server keeps any later one.
    pub moved_replicas: Vec<MovedReplica>,
}
define_method!(AnnounceReplicaMoves, "announce_replica_moves", Admin, ());
