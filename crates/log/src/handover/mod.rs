//! Decides when a leader that still has a quorum hands over, because a follower would serve better.
//!
//! Every rule compares the leader with a follower, since slowness alone may be an overload that any
//! leader would have. Only the leader acts, through the ordinary transfer, so safety is unaffected.

mod observer;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::leader_health::LeaderHealth;

pub(crate) use self::observer::LeaderObserver;
pub use self::observer::PartitionReporter;

/// How long a replica waits between two probes of a peer.
pub const HEALTH_PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// A link or a disk must be slow for this long.
const OBSERVATION_WINDOW: Duration = Duration::from_millis(500);

/// With fewer of a window's 50 ticks, the process is short of CPU, which explains slow answers.
const MIN_TICK_COUNT: usize = 33;

/// A slow disk trails the followers' by this much.
const MIN_SLOW_DISK_DELAY: Duration = Duration::from_millis(40);
/// It must do so for this long, because single writes stall on healthy disks too.
const SLOW_DISK_TIMEOUT: Duration = Duration::from_secs(1);

const WRITER_SILENCE_TIMEOUT: Duration = Duration::from_millis(250);

/// Each leader change or attempt within this time doubles the wait for the next handover.
const BACKOFF_WINDOW: Duration = Duration::from_secs(600);
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF_EXPONENT: usize = 8;

/// Why a leader hands over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoverCause {
    /// No writer reaches it, and several reach a follower.
    WriterPartition,
    /// Most page servers are silent, and one of them reaches a follower.
    PageServerPartition,
    /// The followers reach each other much faster than they reach it.
    SlowLink,
    /// The followers commit long before its own disk has synced.
    SlowDisk,
}

#[derive(Default)]
pub(crate) struct HandoverPolicy {
    /// The time and the commit index of each tick in the latest window.
    ticks: VecDeque<(Duration, u64)>,
    /// When the disk last kept up with the commits of this replica as the leader.
    disk_current_time: Duration,
    last_writer_time: Duration,
    /// Each peer's latest observations, with their arrival time.
    observations: BTreeMap<ReplicaId, (Duration, LeaderHealth)>,
    /// The latest term whose leader was known.
    term: u64,
    change_times: VecDeque<Duration>,
}

impl HandoverPolicy {
    /// `leader_term` is the current term if it has a known leader. `durable_index` is given only
    /// by that leader.
    pub fn add_tick(
        &mut self,
        now: Duration,
        leader_term: Option<u64>,
        commit_index: u64,
        durable_index: Option<u64>,
    ) {
        self.ticks.push_back((now, commit_index));
        while self.ticks.pop_front_if(|(time, _)| now - *time >= OBSERVATION_WINDOW).is_some() {}
        if durable_index.is_none_or(|index| index >= self.get_settled_index(now)) {
            self.disk_current_time = now;
        }
        if let Some(term) = leader_term.filter(|term| *term != self.term) {
            self.term = term;
            self.add_leader_change(now);
        }
    }

    pub fn add_writer_request(&mut self, now: Duration) {
        self.last_writer_time = now;
    }

    pub fn add_observation(&mut self, now: Duration, peer: ReplicaId, health: LeaderHealth) {
        self.observations.insert(peer, (now, health));
    }

    /// Returns an index that every replica with a healthy disk and link holds by now.
    pub fn get_settled_index(&self, now: Duration) -> u64 {
        let tick = self.ticks.iter().rfind(|(time, _)| now - *time >= MIN_SLOW_DISK_DELAY);
        tick.map_or(0, |(_, commit_index)| *commit_index)
    }

    /// Counts a new leader or an attempt to hand over. One that directly follows another is the same.
    pub fn add_leader_change(&mut self, now: Duration) {
        self.change_times.retain(|time| now - *time >= 2 * MIN_BACKOFF);
        self.change_times.push_front(now);
        self.change_times.truncate(MAX_BACKOFF_EXPONENT);
    }

    /// Returns why the leader should hand over now, and the followers that would serve better.
    pub fn find_successors(
        &self,
        now: Duration,
        peers: &[ReplicaId],
        are_most_servers_silent: impl FnOnce() -> bool,
    ) -> Option<(HandoverCause, Vec<ReplicaId>)> {
        let recent_changes = self.change_times.iter().filter(|time| now - **time < BACKOFF_WINDOW);
        let backoff = MIN_BACKOFF * (1 << recent_changes.count());
        if self.ticks.len() < MIN_TICK_COUNT || now < *self.change_times.front()? + backoff {
            return None;
        }
        let list_witnesses = |has_observed: fn(&LeaderHealth) -> bool| {
            let entries = self.observations.iter().filter(|(_, (time, health))| {
                now - *time < OBSERVATION_WINDOW && health.term == self.term && has_observed(health)
            });
            Vec::from_iter(entries.map(|(peer, _)| *peer))
        };
        let witnesses = list_witnesses(|health| health.has_partitioned_writers);
        if !witnesses.is_empty() && now - self.last_writer_time >= WRITER_SILENCE_TIMEOUT {
            return Some((HandoverCause::WriterPartition, witnesses));
        }
        let witnesses = list_witnesses(|health| health.has_partitioned_worker);
        if !witnesses.is_empty() && are_most_servers_silent() {
            return Some((HandoverCause::PageServerPartition, witnesses));
        }
        // With fewer witnesses, the other followers still give the leader a fast quorum.
        let witnesses = list_witnesses(|health| health.is_link_slow);
        if 2 * witnesses.len() > peers.len() {
            return Some((HandoverCause::SlowLink, witnesses));
        }
        (now - self.disk_current_time >= SLOW_DISK_TIMEOUT)
            .then(|| (HandoverCause::SlowDisk, peers.to_vec()))
    }
}
