//! Decides when a leader that still has a quorum hands over, because a follower would serve better.
//!
//! Every rule compares the leader with a follower, since slowness alone may be an overload that any
//! leader would have. Only the leader acts, through the ordinary transfer, so safety is unaffected.

mod links;
mod observer;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use surgepage_protocol::control::leader_health::LeaderHealth;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::{ReplicaId, Term};

pub use self::links::LinkSample;
use self::links::{LONG_WINDOW, OBSERVATION_WINDOW, PeerLinks};
pub(crate) use self::observer::LeaderObserver;
pub use self::observer::PartitionReporter;

/// How long a replica waits between two probes of a peer.
pub const HEALTH_PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// With fewer of a window's 50 ticks, the process is short of CPU, which explains slow answers.
const MIN_TICK_COUNT: usize = 33;

/// A slow disk trails the followers' by this much.
const MIN_SLOW_DISK_DELAY: Duration = Duration::from_millis(40);
/// It must do so for this long, because single writes stall on healthy disks too.
const SLOW_DISK_TIMEOUT: Duration = Duration::from_secs(1);

/// A follower stays named for this long, because it sends too few packets to always see their loss.
const LINK_FAULT_LIFETIME: Duration = Duration::from_secs(3);

const WRITER_SILENCE_TIMEOUT: Duration = Duration::from_millis(250);

/// A leader may take this much longer than a follower to check the archive.
const NOT_SERVING_TIMEOUT: Duration = Duration::from_secs(2);

/// Each leader change or attempt within this time doubles the wait for the next handover.
const BACKOFF_WINDOW: Duration = Duration::from_secs(600);
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF_EXPONENT: usize = 8;

/// A slow CPU gets this many times less of the time that it asks for than a follower's.
const MIN_GRANTED_CPU_RATIO: u8 = 2;
/// From this many recent leader changes on it causes no handover, since each delays those for faults.
const MAX_CHANGES_FOR_SLOW_CPU: usize = 4;

/// Why a leader hands over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoverCause {
    /// No writer reaches it, and several reach a follower.
    WriterPartition,
    /// Most page servers are silent, and one of them reaches a follower.
    PageServerPartition,
    /// The followers reach each other much faster than they reach it, or its links lose packets.
    SlowLink,
    /// The followers commit long before its own disk has synced.
    SlowDisk,
    /// Its hypervisor withholds much more CPU time than a follower's. Unlike a busy CPU, that does
    /// not move with the leadership.
    SlowCpu,
    /// It takes no requests, as without its archive, and a follower would.
    NotServing,
}

#[derive(Default)]
pub(crate) struct HandoverPolicy {
    /// This machine's [`LeaderHealth::granted_cpu_percent`].
    pub granted_cpu_percent: Option<u8>,
    /// The time and the commit index of each tick in the latest window.
    ticks: VecDeque<(Duration, u64)>,
    /// When the disk last kept up with the commits of this replica as the leader.
    disk_current_time: Duration,
    /// When the process was last short of CPU.
    overload_time: Duration,
    last_writer_time: Duration,
    /// When the replica last took requests, did not lead, or had evidence against its log.
    pub serving_time: Duration,
    /// Each peer's latest observations, with their arrival time.
    observations: BTreeMap<ReplicaId, (Duration, LeaderHealth)>,
    /// The latest term whose leader was known.
    term: Term,
    change_times: VecDeque<Duration>,
    /// Since when each follower of this leader has lacked the settled index.
    trailing_followers: BTreeMap<ReplicaId, Duration>,
    /// When each follower last found its link to this leader faulty.
    link_fault_times: BTreeMap<ReplicaId, Duration>,
}

impl HandoverPolicy {
    /// `leader_term` is the current term if it has a known leader. `durable_index` is given only
    /// by that leader.
    pub fn add_tick(
        &mut self,
        now: Duration,
        leader_term: Option<Term>,
        commit_index: u64,
        durable_index: Option<u64>,
    ) {
        self.ticks.push_back((now, commit_index));
        while self.ticks.pop_front_if(|(time, _)| now - *time >= OBSERVATION_WINDOW).is_some() {}
        if self.ticks.len() < MIN_TICK_COUNT {
            self.overload_time = now;
        }
        if durable_index.is_none_or(|index| index >= self.get_settled_index(now)) {
            self.disk_current_time = now;
        }
        if let Some(term) = leader_term.filter(|term| *term != self.term) {
            self.term = term;
            self.add_leader_change(now);
            self.trailing_followers.clear();
            self.link_fault_times.clear();
        }
    }

    pub fn add_writer_request(&mut self, now: Duration) {
        self.last_writer_time = now;
    }

    pub fn add_observation(&mut self, now: Duration, peer: ReplicaId, health: LeaderHealth) {
        self.observations.insert(peer, (now, health));
        if health.is_link_slow && health.term == self.term {
            self.link_fault_times.insert(peer, now);
        }
    }

    /// Returns an index that every replica with a healthy disk and link holds by now.
    pub fn get_settled_index(&self, now: Duration) -> u64 {
        let tick = self.ticks.iter().rfind(|(time, _)| now - *time >= MIN_SLOW_DISK_DELAY);
        tick.map_or(0, |(_, commit_index)| *commit_index)
    }

    /// Takes the followers that now lack [`Self::get_settled_index`].
    pub fn set_trailing_followers(&mut self, now: Duration, followers: Vec<ReplicaId>) {
        self.trailing_followers.retain(|id, _| followers.contains(id));
        followers.into_iter().for_each(|id| _ = self.trailing_followers.entry(id).or_insert(now));
    }

    /// Returns what makes the follower `peer` slower than the others, as this leader sees it.
    pub fn find_follower_problem(
        &self,
        now: Duration,
        peer: ReplicaId,
        links: &PeerLinks,
    ) -> Option<Problem> {
        let symptom = if links.is_faulty(now, peer, 1)
            || self
                .link_fault_times
                .get(&peer)
                .is_some_and(|time| now - *time < LINK_FAULT_LIFETIME)
        {
            "has a slow or lossy link to the leader"
        } else if now - *self.trailing_followers.get(&peer)? >= SLOW_DISK_TIMEOUT {
            "syncs the log much later than the others; check its disk"
        } else {
            return None;
        };
        let cause = format!("log replica {peer} {symptom}");
        Some(Problem::new("slow_follower", Impact::Degraded, cause))
    }

    fn find_observation(&self, now: Duration, peer: ReplicaId) -> Option<&LeaderHealth> {
        let (time, health) = self.observations.get(&peer)?;
        (now - *time < OBSERVATION_WINDOW && health.term == self.term).then_some(health)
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
        links: &PeerLinks,
        are_most_servers_silent: impl FnOnce() -> bool,
    ) -> Option<(HandoverCause, Vec<ReplicaId>)> {
        let recent_changes = self.change_times.iter().filter(|time| now - **time < BACKOFF_WINDOW);
        let change_count = recent_changes.count();
        if now < *self.change_times.front()? + MIN_BACKOFF * (1 << change_count) {
            return None;
        }
        let list_witnesses = |has_observed: &dyn Fn(&LeaderHealth) -> bool| {
            let is_witness = |peer: &_| self.find_observation(now, *peer).is_some_and(has_observed);
            Vec::from_iter(peers.iter().copied().filter(is_witness))
        };
        let witnesses = list_witnesses(&|health| health.accepts_requests);
        if !witnesses.is_empty() && now - self.serving_time >= NOT_SERVING_TIMEOUT {
            return Some((HandoverCause::NotServing, witnesses));
        }
        let witnesses = list_witnesses(&|health| {
            let percents = self.granted_cpu_percent.zip(health.granted_cpu_percent);
            percents.is_some_and(|(own, other)| own < other / MIN_GRANTED_CPU_RATIO)
        });
        if !witnesses.is_empty() && change_count < MAX_CHANGES_FOR_SLOW_CPU {
            return Some((HandoverCause::SlowCpu, witnesses));
        }
        if self.ticks.len() < MIN_TICK_COUNT {
            return None;
        }
        let witnesses = list_witnesses(&|health| health.has_partitioned_writers);
        if !witnesses.is_empty() && now - self.last_writer_time >= WRITER_SILENCE_TIMEOUT {
            return Some((HandoverCause::WriterPartition, witnesses));
        }
        let witnesses = list_witnesses(&|health| health.has_partitioned_worker);
        if !witnesses.is_empty() && are_most_servers_silent() {
            return Some((HandoverCause::PageServerPartition, witnesses));
        }
        // With fewer witnesses, the other followers still give the leader a fast quorum.
        // Only the sender of lost packets counts them.
        let observers = list_witnesses(&|health| health.is_link_slow);
        let mut witnesses = peers.to_vec();
        witnesses.retain(|peer| observers.contains(peer) || links.is_lossy(now, *peer));
        if 2 * witnesses.len() > peers.len() && now - self.overload_time >= LONG_WINDOW {
            return Some((HandoverCause::SlowLink, witnesses));
        }
        (now - self.disk_current_time >= SLOW_DISK_TIMEOUT)
            .then(|| (HandoverCause::SlowDisk, peers.to_vec()))
    }
}
