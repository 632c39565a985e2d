//! What followers learn about a leader that replicates but serves badly, and pass on to it.

use serde::{Deserialize, Serialize};

use super::define_method;
use crate::ReplicaId;

/// Tells a follower that a client with something to write gets no answer from the leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportWriterPartition {
    /// The silent replica.
    pub leader: ReplicaId,
    /// A random number that the client keeps.
    pub client_id: u64,
}
define_method!(ReportWriterPartition, "report_writer_partition", Writer, ());

/// Tells a follower that a page server's worker gets no answer from the leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportWorkerPartition {
    /// The silent replica.
    pub leader: ReplicaId,
}
define_method!(ReportWorkerPartition, "report_worker_partition", Node, ());

/// Sent by each replica to every other, which also measures the round trip.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLeaderHealth {}
define_method!(GetLeaderHealth, "get_leader_health", Node, LeaderHealth);

/// A replica's recent observations of the leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LeaderHealth {
    /// The leader's term.
    pub term: u64,
    /// Whether the leader answers it much more slowly than a majority of the replicas.
    pub is_link_slow: bool,
    /// Whether several writing clients reach it, but not the leader.
    pub has_partitioned_writers: bool,
    /// Whether a worker reaches it, but not the leader.
    pub has_partitioned_worker: bool,
}
