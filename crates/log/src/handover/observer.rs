//! A follower's observations of the leader.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::leader_health::LeaderHealth;

use super::OBSERVATION_WINDOW;

/// A slow link has at least this round trip, and this multiple of the other links'.
const MIN_SLOW_ROUND_TRIP: Duration = Duration::from_millis(20);
const MIN_ROUND_TRIP_RATIO: u32 = 8;
const MIN_SAMPLE_COUNT: usize = 3;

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
    /// The end and the duration of the probes that span the latest window, for each peer.
    round_trips: BTreeMap<ReplicaId, VecDeque<(Duration, Duration)>>,
    /// The latest two distinct clients that reported a partition, each with the report's expiry time.
    writer_reports: [(u64, Duration); 2],
    worker_report_expiry: Duration,
}

impl LeaderObserver {
    pub fn add_round_trip(&mut self, now: Duration, peer: ReplicaId, round_trip: Duration) {
        let samples = self.round_trips.entry(peer).or_default();
        samples.push_back((now, round_trip));
        while samples.len() > MIN_SAMPLE_COUNT && now - samples[0].0 >= OBSERVATION_WINDOW {
            samples.pop_front();
        }
    }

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
        term: u64,
        required_peer_count: usize,
    ) -> LeaderHealth {
        let leader_samples =
            self.round_trips.get(&leader).filter(|samples| samples.len() >= MIN_SAMPLE_COUNT);
        let min_round_trip = leader_samples.into_iter().flatten().map(|sample| sample.1).min();
        let min_round_trip = min_round_trip.unwrap_or_default();
        let fast_peers = self.round_trips.values().filter(|samples| {
            let fast_samples = samples.iter().filter(|&&(time, round_trip)| {
                now - time < OBSERVATION_WINDOW
                    && round_trip * MIN_ROUND_TRIP_RATIO <= min_round_trip
            });
            2 * fast_samples.count() > samples.len()
        });
        LeaderHealth {
            term,
            is_link_slow: min_round_trip >= MIN_SLOW_ROUND_TRIP
                && fast_peers.count() >= required_peer_count,
            has_partitioned_writers: now < self.writer_reports[1].1,
            has_partitioned_worker: now < self.worker_report_expiry,
        }
    }
}
