//! A follower's observations of the leader.

use std::time::Duration;

use surgepage_protocol::control::leader_health::LeaderHealth;
use surgepage_protocol::{ReplicaId, Term};

use super::links::PeerLinks;

/// Clients and workers repeat a report of a partition more often than this.
const PARTITION_REPORT_LIFETIME: Duration = Duration::from_millis(250);

/// Who reports that the leader is unreachable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartitionReporter {
    /// A writing client, with its random id.
    Writer(u64),
    /// A worker of a page server.
    Worker,
}

#[derive(Default)]
pub(crate) struct LeaderObserver {
    pub links: PeerLinks,
    /// The latest two distinct clients that reported a partition, each with the report's expiry time.
    writer_reports: [(u64, Duration); 2],
    worker_report_expiry: Duration,
}

impl LeaderObserver {
    pub fn add_partition_report(&mut self, now: Duration, reporter: PartitionReporter) {
        let expiry_time = now + PARTITION_REPORT_LIFETIME;
        match reporter {
            PartitionReporter::Worker => self.worker_report_expiry = expiry_time,
            PartitionReporter::Writer(client_id) => {
                if self.writer_reports[0].0 != client_id {
                    self.writer_reports.swap(0, 1);
                }
                self.writer_reports[0] = (client_id, expiry_time);
            }
        }
    }

    /// A leader in this replica's place would need `required_peer_count` followers for a commit.
    pub fn assess_leader(
        &self,
        now: Duration,
        leader: ReplicaId,
        term: Term,
        required_peer_count: usize,
    ) -> LeaderHealth {
        LeaderHealth {
            term,
            is_link_slow: self.links.is_faulty(now, leader, required_peer_count),
            has_partitioned_writers: now < self.writer_reports[1].1,
            has_partitioned_worker: now < self.worker_report_expiry,
            ..LeaderHealth::default()
        }
    }
}
