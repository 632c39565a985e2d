//! Ranks the log replicas as sources of records.

use std::collections::BTreeMap;

use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::{ReplicaId, ServerId};

/// A replica's state, best source first. Followers feed page servers, so that the leader's link
/// carries little more than replication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SourceClass {
    /// A follower at the end of the saved log.
    Follower,
    /// The leader.
    Leader,
    /// A replica that is behind, unproven or without a leader.
    Recovering,
    /// A replica that does not answer.
    Unreachable,
}

impl SourceClass {
    /// Returns the class of a replica that answered with `status`.
    pub fn from_status(status: &ReplicaStatus) -> Self {
        match status.leader {
            Some(leader) if leader == status.id => Self::Leader,
            Some(_) if status.is_current && !status.is_recovering => Self::Follower,
            _ => Self::Recovering,
        }
    }
}

#[derive(Default)]
pub(super) struct ReplicaHealth(pub BTreeMap<ReplicaId, SourceClass>);

impl ReplicaHealth {
    pub fn is_healthy(&self, replica: ReplicaId) -> bool {
        self.0.get(&replica).is_some_and(|class| *class <= SourceClass::Leader)
    }

    /// Returns the best of `candidates`, and the second best if that is healthy. Consecutive
    /// servers get different ones of equal quality.
    pub fn choose_sources(
        &self,
        server: ServerId,
        mut candidates: Vec<ReplicaId>,
    ) -> [Option<ReplicaId>; 2] {
        let get_class = |id: &ReplicaId| *self.0.get(id).unwrap_or(&SourceClass::Unreachable);
        candidates.sort_by_key(get_class);
        for group in candidates.chunk_by_mut(|left, right| get_class(left) == get_class(right)) {
            group.rotate_left(server.0 as usize % group.len());
        }
        let second_best = candidates.get(1).filter(|id| self.is_healthy(**id));
        [candidates.first().copied(), second_best.copied()]
    }
}

#[cfg(test)]
mod tests {
    use super::SourceClass::*;
    use super::*;

    #[test]
    fn servers_spread_over_followers_and_fall_back_on_the_leader() {
        let ids = [0, 1, 2].map(ReplicaId);
        let health = ReplicaHealth(ids.into_iter().zip([Follower, Leader, Follower]).collect());
        assert_eq!(health.choose_sources(ServerId(0), ids.into()), [Some(ids[0]), Some(ids[2])]);
        assert_eq!(health.choose_sources(ServerId(1), ids.into()), [Some(ids[2]), Some(ids[0])]);
        let health = ReplicaHealth(ids.into_iter().zip([Recovering, Leader]).collect());
        assert_eq!(health.choose_sources(ServerId(0), ids.into()), [Some(ids[1]), None]);
    }
}
