//! What followers learn about a leader that replicates but serves badly, and pass on to it.

use serde::{Deserialize, Serialize};

use super::define_method;
use crate::{ReplicaId, Term};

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

/// Makes a follower pass all later frames of this connection to its leader, and the replies back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ForwardToLeader {
    /// The replica that the client takes for the leader.
    pub leader: ReplicaId,
}
define_method!(ForwardToLeader, "forward_to_leader", Writer, ());

/// Limits a follower's connection to the rights of the writer whose frames it forwards.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AcceptForwarding {}
define_method!(AcceptForwarding, "accept_forwarding", Node, ());

/// Sent by each replica to every other, which also measures the round trip.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetLeaderHealth {}
define_method!(GetLeaderHealth, "get_leader_health", Node, LeaderHealth);

/// A replica's recent observations of the leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LeaderHealth {
    /// The index of its last committed entry.
    pub commit_index: u64,
    /// Its term.
    pub term: Term,
    /// Whether it has lost the leader of that term. From the leader itself, this is a resignation.
    pub is_leaderless: bool,
    /// Whether it would take requests as the leader. Release 0.3.0 does not say.
    pub accepts_requests: bool,
    /// Whether its link to the leader loses packets, or is much slower than those to a majority.
    pub is_link_slow: bool,
    /// Whether several writing clients reach it, but not the leader.
    pub has_partitioned_writers: bool,
    /// Whether a worker reaches it, but not the leader.
    pub has_partitioned_worker: bool,
    /// How much of the CPU time that its own machine asks for the hypervisor grants, if that is known.
    pub granted_cpu_percent: Option<u8>,
}

/// The TCP segments with data that one connection has sent so far. Both counts wrap around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SegmentCounts {
    /// All of them.
    pub sent: u32,
    /// The retransmissions that the peer did not report as duplicates.
    pub lost: u32,
}

impl SegmentCounts {
    /// Returns the segments since `earlier`. A late report of a duplicate counts as no loss.
    pub fn compute_difference(self, earlier: Self) -> Self {
        let lost = self.lost.wrapping_sub(earlier.lost).cast_signed().max(0).cast_unsigned();
        Self { sent: self.sent.wrapping_sub(earlier.sent), lost }
    }
}
