//! Ranks the log replicas as sources of records.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use surgepage_client::Client;
use surgepage_protocol::control::log::{GetReplicaStatus, ReplicaStatus};
use surgepage_protocol::{ReplicaId, ServerId};
use tokio::time::sleep;

use crate::server::Server;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A replica gets at most one status request in this time, from all servers together.
const POLL_SPACING: Duration = Duration::from_millis(10);

/// A replica's state, best source first. Followers feed page servers, so that the leader's link
/// carries little more than replication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum SourceClass {
    Follower,
    Leader,
    Recovering,
    Unreachable,
}

impl SourceClass {
    fn classify(status: &ReplicaStatus) -> Self {
        match status.leader {
            Some(leader) if leader == status.id => Self::Leader,
            Some(_) if status.is_current && !status.is_recovering => Self::Follower,
            _ => Self::Recovering,
        }
    }
}

#[derive(Default)]
pub(crate) struct ReplicaHealth(BTreeMap<ReplicaId, SourceClass>);

impl ReplicaHealth {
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
        let second_best = candidates.get(1).filter(|id| get_class(id) <= SourceClass::Leader);
        [candidates.first().copied(), second_best.copied()]
    }
}

pub(crate) async fn watch_log_replicas(server: Arc<Server>, client: Client) {
    let client = client.with_timeout(Duration::from_secs(1));
    let watch_replica = async |id: ReplicaId| {
        loop {
            let status = client.call_replica(id, &GetReplicaStatus {}).await;
            let class =
                status.map_or(SourceClass::Unreachable, |status| SourceClass::classify(&status));
            server.cluster.replica_health.lock().expect("no holder panics").0.insert(id, class);
            let server_count = server.config.page_servers.len() as u32;
            sleep(MIN_POLL_INTERVAL.max(POLL_SPACING * server_count)).await;
        }
    };
    join_all(server.config.log_replicas.iter().map(|replica| watch_replica(replica.id))).await;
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
