//! The delay and the packet loss of a replica's connections to its peers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::leader_health::SegmentCounts;

/// A link or a disk must be slow for this long.
pub(super) const OBSERVATION_WINDOW: Duration = Duration::from_millis(500);

/// The same for jitter and loss, which leave some probes fast.
pub(super) const LONG_WINDOW: Duration = Duration::from_millis(1500);

/// A slow link has at least this round trip, and this multiple of the other links' median.
const MIN_SLOW_ROUND_TRIP: Duration = Duration::from_millis(20);
const MIN_ROUND_TRIP_RATIO: u32 = 8;
const MIN_SAMPLE_COUNT: usize = 3;

/// A lossy link loses one of this many segments, in [`MIN_SAMPLE_COUNT`] separate samples.
const SEGMENTS_PER_LOSS: u64 = 50;

/// One probe of a peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkSample {
    /// How long the probe took.
    pub round_trip: Duration,
    /// What its connection has sent since the previous probe.
    pub segments: SegmentCounts,
}

/// The samples of the long window with their end times, oldest first.
#[derive(Default)]
struct Link(VecDeque<(Duration, LinkSample)>);

impl Link {
    /// Returns the round trips of `window`, and older ones if those are too few.
    fn list_round_trips(&self, now: Duration, window: Duration) -> Vec<Duration> {
        let samples = (self.0.iter().rev().enumerate())
            .take_while(|(rank, (time, _))| *rank < MIN_SAMPLE_COUNT || now - *time < window);
        let mut round_trips = Vec::from_iter(samples.map(|(_, (_, sample))| sample.round_trip));
        round_trips.sort_unstable();
        round_trips
    }

    fn find_median(&self, now: Duration, window: Duration) -> Duration {
        let round_trips = self.list_round_trips(now, window);
        round_trips[round_trips.len() / 2]
    }

    fn is_lossy(&self) -> bool {
        let segments = self.0.iter().map(|(_, sample)| sample.segments);
        let lost_count: u64 = segments.clone().map(|counts| u64::from(counts.lost)).sum();
        let sent_count: u64 = segments.clone().map(|counts| u64::from(counts.sent)).sum();
        segments.filter(|counts| counts.lost > 0).count() >= MIN_SAMPLE_COUNT
            && lost_count * SEGMENTS_PER_LOSS >= sent_count
    }

    fn is_measured(&self, now: Duration, max_age: Duration) -> bool {
        self.0.len() >= MIN_SAMPLE_COUNT
            && self.0.back().is_some_and(|(time, _)| now - *time < max_age)
    }
}

#[derive(Default)]
pub(crate) struct PeerLinks(BTreeMap<ReplicaId, Link>);

impl PeerLinks {
    pub fn add_sample(&mut self, now: Duration, peer: ReplicaId, sample: LinkSample) {
        let samples = &mut self.0.entry(peer).or_default().0;
        samples.push_back((now, sample));
        while samples.len() > MIN_SAMPLE_COUNT && now - samples[0].0 >= LONG_WINDOW {
            samples.pop_front();
        }
    }

    /// Returns whether the link to `peer` loses packets.
    pub fn is_lossy(&self, now: Duration, peer: ReplicaId) -> bool {
        self.find_link(now, peer).is_some_and(Link::is_lossy)
    }

    /// Returns whether the link to `peer` is lossy or slow, unlike `required_count` others.
    pub fn is_faulty(&self, now: Duration, peer: ReplicaId, required_count: usize) -> bool {
        let Some(link) = self.find_link(now, peer) else { return false };
        let min_round_trip = link.list_round_trips(now, OBSERVATION_WINDOW)[0];
        let round_trip = min_round_trip.max(link.find_median(now, LONG_WINDOW));
        let is_faster = |other: &Link| {
            let medians =
                [OBSERVATION_WINDOW, LONG_WINDOW].map(|window| other.find_median(now, window));
            round_trip >= MIN_SLOW_ROUND_TRIP.max(medians[0].max(medians[1]) * MIN_ROUND_TRIP_RATIO)
        };
        let better_links = self.0.values().filter(|other| {
            other.is_measured(now, OBSERVATION_WINDOW)
                && !other.is_lossy()
                && (link.is_lossy() || is_faster(other))
        });
        better_links.count() >= required_count.max(1)
    }

    fn find_link(&self, now: Duration, peer: ReplicaId) -> Option<&Link> {
        self.0.get(&peer).filter(|link| link.is_measured(now, 2 * LONG_WINDOW))
    }
}
