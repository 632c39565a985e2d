//! Admits messages only from the process that a peer's address leads to.
//!
//! A replica that was replaced while it was paused or cut off still has its id and a proven disk.
//! Its acknowledgements and votes must not count for the replacement, which has other entries.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::{ProtocolVersion, ReplicaId};

/// A restarted peer is rejected only until it has been probed, which takes less than this.
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(2);

/// Why a peer's message is not handled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rejection {
    OtherProcess,
    OtherEpoch,
}

/// The incarnation at each peer's address, and the rejected messages.
#[derive(Debug, Default)]
pub struct PeerProcesses {
    incarnations: BTreeMap<ReplicaId, Option<u64>>,
    versions: BTreeMap<ReplicaId, ProtocolVersion>,
    /// The times of the first and the latest message of each peer's latest run of rejections.
    rejections: BTreeMap<(ReplicaId, Rejection), RangeInclusive<Duration>>,
}

impl PeerProcesses {
    /// Takes the `incarnation` that answered at the address of `peer`.
    pub fn set_incarnation(&mut self, peer: ReplicaId, incarnation: Option<u64>) {
        if self.incarnations.insert(peer, incarnation) != Some(incarnation) {
            self.rejections.retain(|(id, _), _| *id != peer);
        }
    }

    /// Takes the `version` of the latest handshake with the process at the address of `peer`.
    pub fn set_version(&mut self, peer: ReplicaId, version: ProtocolVersion) {
        self.versions.insert(peer, version);
    }

    pub(crate) fn find_version(&self, peer: ReplicaId) -> Option<ProtocolVersion> {
        self.versions.get(&peer).copied()
    }

    /// Returns whether no other process than `incarnation` is known at the address of `peer`.
    pub fn is_current(&self, peer: ReplicaId, incarnation: u64) -> bool {
        self.incarnations.get(&peer).copied().flatten().is_none_or(|known| known == incarnation)
    }

    /// Returns [`Self::is_current`] for the sender of a message, and records a rejection.
    pub fn admit_message(&mut self, now: Duration, peer: ReplicaId, incarnation: u64) -> bool {
        let is_current = self.is_current(peer, incarnation);
        if !is_current {
            self.add_rejection(now, peer, Rejection::OtherProcess);
        }
        is_current
    }

    /// Records a message from a log of another epoch.
    pub fn reject_other_epoch(&mut self, now: Duration, peer: ReplicaId, incarnation: u64) {
        if self.admit_message(now, peer, incarnation) {
            self.add_rejection(now, peer, Rejection::OtherEpoch);
        }
    }

    fn add_rejection(&mut self, now: Duration, peer: ReplicaId, rejection: Rejection) {
        let key = (peer, rejection);
        let times = self.rejections.remove(&key).filter(|times| is_recent(now, times));
        self.rejections.insert(key, times.map_or(now, |times| *times.start())..=now);
    }

    /// Returns when a second process last used the id `peer`.
    pub fn find_rejection_time(&self, peer: ReplicaId) -> Option<Duration> {
        self.rejections.get(&(peer, Rejection::OtherProcess)).map(|times| *times.end())
    }

    /// Returns a problem for each peer whose messages keep being rejected.
    pub fn list_problems(&self, now: Duration) -> Vec<Problem> {
        let runs = self.rejections.iter().filter(|(_, times)| {
            is_recent(now, times) && *times.end() - *times.start() >= DUPLICATE_TIMEOUT
        });
        runs.map(|(&(peer, rejection), _)| create_problem(peer, rejection)).collect()
    }
}

fn create_problem(peer: ReplicaId, rejection: Rejection) -> Problem {
    match rejection {
        Rejection::OtherProcess => {
            let cause = format!(
                "a process sends messages as log replica {peer}, but that replica's address does \
                 not lead to it; stop it, or run `log replace-replica` if the replica has moved"
            );
            Problem::new("duplicate_log_replica", Impact::Degraded, cause)
        }
        Rejection::OtherEpoch => {
            let cause = format!(
                "log replica {peer} holds a log of another epoch, and either may be the last copy \
                 of saved records; compare them with `log dump`, and move the obsolete log's \
                 directory aside"
            );
            Problem::new("log_epoch_mismatch", Impact::Diverged, cause)
        }
    }
}

fn is_recent(now: Duration, times: &RangeInclusive<Duration>) -> bool {
    now - *times.end() < DUPLICATE_TIMEOUT
}
