//! The leader's side of replication: commits, flow control and leadership transfer.

use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::DiskTrust;

use super::message::{Body, Replicate};
use super::peer::{EntryRead, Notification, Peer};
use super::{
    Consensus, DiskProof, ELECTION_TIMEOUT, HEARTBEAT_INTERVAL, MAX_TRANSFER_EXTENSION, Role,
};
use crate::entry::{Entry, LogPoint};
use crate::storage::{ReadError, ReadStart};

/// How long a leader that has resigned leaves the election to the others.
const RESIGNATION_DURATION: Duration = Duration::from_millis(1500);

pub(super) struct Leader {
    peers: Vec<Peer>,
    /// The first index of this term. Earlier entries commit only together with it.
    first_index: u64,
    transfer: Option<Transfer>,
}

struct Transfer {
    successor: ReplicaId,
    deadline: Duration,
    is_notified: bool,
    resigns_on_timeout: bool,
}

impl Leader {
    pub fn get_successor(&self) -> Option<ReplicaId> {
        self.transfer.as_ref().map(|transfer| transfer.successor)
    }

    fn find_peer(&mut self, id: ReplicaId) -> &mut Peer {
        self.peers.iter_mut().find(|peer| peer.id == id).expect("the id is that of a peer")
    }

    fn iterate_live_peers(&self, now: Duration) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(move |peer| {
            peer.incarnation.is_some() && now - peer.last_reply_time < ELECTION_TIMEOUT
        })
    }

    /// Returns the trust of each peer whose disk holds `index`, other than `excluded_peer`.
    fn iterate_holders(
        &self,
        index: u64,
        excluded_peer: Option<ReplicaId>,
    ) -> impl Iterator<Item = DiskTrust> {
        let peers = self.peers.iter().filter(move |peer| Some(peer.id) != excluded_peer);
        peers.filter(move |peer| peer.counts_for_index(index)).map(|peer| peer.counted_trust)
    }
}

impl Consensus {
    pub(super) fn become_leader(&mut self) {
        let log_end = self.log.get_end();
        // A lost replica rejects this boundary, and so states its log before it gets any entry.
        let first_end = LogPoint { term: self.vote.term, index: log_end.index + 1, ..log_end };
        let create_peer = |&id| {
            Peer::new(id, if self.is_declared_lost(id) { first_end } else { log_end }, self.now)
        };
        let peers = self.peer_ids.iter().map(create_peer).collect();
        self.role = Role::Leader(Leader { peers, first_index: first_end.index, transfer: None });
        (self.election_deadline, self.vote_count) = (self.now + 2 * ELECTION_TIMEOUT, 0);
    }

    /// Steps down without a live quorum, and abandons a transfer that has timed out.
    pub(super) fn check_leadership(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        let failed_transfer = leader.transfer.take_if(|transfer| self.now >= transfer.deadline);
        if failed_transfer.is_some_and(|transfer| transfer.resigns_on_timeout) {
            self.become_leaderless();
            self.election_deadline = self.now + RESIGNATION_DURATION;
            return;
        }
        let Role::Leader(leader) = &self.role else { return };
        let live_peers = leader.iterate_live_peers(self.now).map(|peer| peer.counted_trust);
        if self.has_quorum(live_peers.chain([self.get_counted_trust()])) {
            let transfer_times = leader
                .iterate_live_peers(self.now)
                .map(|peer| peer.last_reply_time - peer.last_progress_time);
            let extension = MAX_TRANSFER_EXTENSION.min(transfer_times.max().unwrap_or_default());
            self.election_deadline = self.now + ELECTION_TIMEOUT + extension;
            self.last_current_time = Some(self.now);
        } else if self.now >= self.election_deadline {
            self.become_leaderless();
        }
    }

    /// Returns whether a follower waits for a new entry as proof that its disk is current.
    pub fn needs_proof_entry(&self) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let last_index = self.log.get_end().index;
        leader.peers.iter().filter_map(Peer::get_proof).any(|(_, index)| index > last_index)
    }

    /// Returns the proofs that the next entry must record: those that it gives, and those that a
    /// forced recovery or a leader of 0.1.x has given.
    pub fn list_unrecorded_proofs(&self) -> Vec<(ReplicaId, DiskProof)> {
        let Role::Leader(leader) = &self.role else { return Vec::new() };
        let select_proof = |trust, stated_proof, index, incarnation| match trust {
            DiskTrust::Proven => stated_proof,
            _ => DiskProof { term: self.vote.term, index, incarnation },
        };
        let own_proof =
            select_proof(self.vote.trust, self.vote.proof, leader.first_index, self.incarnation);
        let peer_proofs = leader.peers.iter().filter_map(|peer| {
            let proof = match peer.incarnation {
                Some(incarnation) => {
                    select_proof(peer.trust, peer.stated_proof, peer.proof_index, incarnation)
                }
                None => self.find_lost_disk_proof(peer.id)?,
            };
            Some((peer.id, proof))
        });
        let proofs = peer_proofs.chain([(self.id, own_proof)]);
        let is_unrecorded = |(id, proof): &(ReplicaId, DiskProof)| {
            // A process's second record in a row would supersede the proof that it may just have got.
            let latest_proof = self.log.get_latest_proof(*id);
            *proof > latest_proof && proof.incarnation != latest_proof.incarnation
        };
        proofs.filter(is_unrecorded).collect()
    }

    /// Returns whether this replica leads, and `peer` has recently answered during a large message.
    pub fn has_live_follower(&self, peer: ReplicaId) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        leader.peers.iter().any(|follower| {
            follower.id == peer
                && follower.stream.awaits_large_message()
                && self.now - follower.last_reply_time < MAX_TRANSFER_EXTENSION - ELECTION_TIMEOUT
        })
    }

    /// Iterates over the live followers with a committed entry that this leader lacks, each with that
    /// entry's end.
    pub fn iterate_conflicting_followers(&self) -> impl Iterator<Item = (ReplicaId, LogPoint)> {
        let leader = if let Role::Leader(leader) = &self.role { Some(leader) } else { None };
        let peers = leader.into_iter().flat_map(|leader| leader.iterate_live_peers(self.now));
        peers.filter_map(|peer| Some((peer.id, peer.conflicting_commit?)))
    }

    /// Iterates over the live followers that keep records which this log lacks, each with their end.
    pub fn iterate_lost_tails(&self) -> impl Iterator<Item = (ReplicaId, Position)> {
        let leader = if let Role::Leader(leader) = &self.role { Some(leader) } else { None };
        let peers = leader.into_iter().flat_map(|leader| leader.iterate_live_peers(self.now));
        peers.filter_map(|peer| Some((peer.id, peer.lost_tail_end?.position)))
    }

    /// Returns whether the leader, and enough followers for a majority, have room for records.
    pub fn has_quorum_with_space(&self) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let count_peers = |has_space| {
            leader.iterate_live_peers(self.now).filter(|peer| peer.has_space == has_space).count()
        };
        self.has_space && (count_peers(false) == 0 || count_peers(true) >= leader.peers.len() / 2)
    }

    /// Starts to hand over to the most advanced healthy follower that `is_candidate`, and whose disk
    /// holds `min_index`.
    pub fn start_transfer(&mut self, min_index: u64, is_candidate: impl Fn(ReplicaId) -> bool) {
        let Role::Leader(leader) = &mut self.role else { return };
        let candidates = leader.iterate_live_peers(self.now).filter(|peer| {
            peer.has_space
                && peer.trust == DiskTrust::Proven
                && peer.durable_index >= min_index
                && is_candidate(peer.id)
        });
        let successor = candidates.max_by_key(|peer| (peer.durable_index, peer.last_reply_time));
        if let Some(successor) = successor.map(|peer| peer.id) {
            let deadline = self.now + ELECTION_TIMEOUT;
            leader.transfer.get_or_insert(Transfer {
                successor,
                deadline,
                is_notified: false,
                resigns_on_timeout: false,
            });
        }
    }

    /// Makes the leader step down if the running transfer times out. A faulty link may never deliver
    /// the rest of the log to the successor.
    pub fn resign_on_transfer_timeout(&mut self) {
        if let Role::Leader(Leader { transfer: Some(transfer), .. }) = &mut self.role {
            transfer.resigns_on_timeout = true;
        }
    }

    /// Returns the proven followers that answer this leader, but whose disks lack `index`.
    pub fn list_trailing_followers(&self, index: u64) -> Vec<ReplicaId> {
        let Role::Leader(leader) = &self.role else { return Vec::new() };
        let peers = (leader.iterate_live_peers(self.now))
            .filter(|peer| peer.trust == DiskTrust::Proven && peer.durable_index < index);
        peers.map(|peer| peer.id).collect()
    }

    pub(super) fn handle_follower_reply(
        &mut self,
        sender: ReplicaId,
        incarnation: u64,
        trust: DiskTrust,
        proof: DiskProof,
        body: &Body,
    ) {
        let counted_trust = self.apply_attestation(sender, incarnation, trust);
        let Role::Leader(leader) = &mut self.role else { return };
        let known_tail_end = leader.find_peer(sender).lost_tail_end;
        let lost_tail_end = match *body {
            Body::Reject { log_end, commit, .. } => (known_tail_end == Some(log_end)
                || self.has_lost_tail(sender, commit, log_end))
            .then_some(log_end),
            _ => None,
        };
        let Role::Leader(leader) = &mut self.role else { return };
        let leader_end = self.log.get_end();
        let peer = leader.find_peer(sender);
        let is_replaced = peer.trust == DiskTrust::Proven
            && trust == DiskTrust::Stale
            && proof == peer.stated_proof;
        if peer.incarnation != Some(incarnation) || is_replaced {
            // The restarted follower's disk may lack what it acknowledged before.
            peer.incarnation = Some(incarnation);
            (peer.durable_index, peer.notification) = (0, Notification::default());
            peer.proof_index = leader_end.index + 1;
        }
        (peer.trust, peer.stated_proof, peer.last_reply_time) = (trust, proof, self.now);
        (peer.counted_trust, peer.conflicting_commit) = (counted_trust, None);
        peer.lost_tail_end = lost_tail_end;
        peer.has_longer_log =
            matches!(*body, Body::Reject { log_end, .. } if log_end.position > leader_end.position);
        let previous_index = peer.durable_index;
        match *body {
            Body::Acknowledge { durable_index, has_space } if durable_index <= leader_end.index => {
                peer.has_space = has_space;
                peer.durable_index = peer.durable_index.max(durable_index);
                peer.stream.release_window(peer.durable_index);
            }
            Body::Reject { commit, .. } if self.log.lacks_point(commit) => {
                peer.conflicting_commit = Some(commit)
            }
            Body::Reject { .. } if lost_tail_end.is_some() => {}
            Body::Reject { stream_id, log_end, commit } if stream_id == peer.stream.id => {
                let is_matching =
                    log_end.term == self.vote.term || self.log.contains_point(log_end);
                if is_matching || !self.has_lost_records || log_end.position == commit.position {
                    peer.stream.restart_at(if is_matching { log_end } else { commit });
                }
            }
            _ => {}
        }
        if peer.durable_index > previous_index || !peer.stream.awaits_large_message() {
            peer.last_progress_time = self.now;
        }
        if peer.has_longer_log {
            let peers = leader.iterate_live_peers(self.now).filter(|peer| peer.has_longer_log);
            if 2 * peers.count() > self.peer_ids.len() + 1 {
                self.leave_stopped_log();
            }
        }
    }

    pub fn handle_entries_read(&mut self, read: EntryRead, result: Result<Vec<Entry>, ReadError>) {
        let Role::Leader(leader) = &mut self.role else { return };
        let stream = &mut leader.find_peer(read.peer).stream;
        if stream.pending_read.take_if(|pending_read| *pending_read == read).is_none() {
            return;
        }
        match result {
            Ok(entries) => stream.read_entries = entries,
            Err(ReadError::Trimmed { log_start }) if log_start.index <= read.last_index => {
                stream.restart_at(log_start);
                stream.needs_snapshot = true;
            }
            Err(_) => stream.next_read_time = self.now + HEARTBEAT_INTERVAL,
        }
    }

    /// Returns the largest index of this term that a quorum holds, assuming that `assumed_holder`
    /// is proven and holds everything.
    fn find_quorum_index(&self, leader: &Leader, assumed_holder: Option<ReplicaId>) -> u64 {
        let own_index = self.log.get_durable_index();
        let indexes = leader.peers.iter().map(|peer| peer.durable_index).chain([own_index]);
        let quorum_indexes = indexes.filter(|index| {
            let holders = leader
                .iterate_holders(*index, assumed_holder)
                .chain((own_index >= *index).then_some(self.get_counted_trust()))
                .chain(assumed_holder.map(|_| DiskTrust::Proven));
            *index >= leader.first_index && self.has_quorum(holders)
        });
        quorum_indexes.max().unwrap_or(0)
    }

    pub(super) fn update_leader_commit(&mut self) {
        let Role::Leader(leader) = &self.role else { return };
        let (commit_index, first_index) =
            (self.find_quorum_index(leader, None), leader.first_index);
        self.log.advance_commit(commit_index);
        self.check_proof(first_index);
    }

    pub(super) fn replicate_to_peers(&mut self, reads: &mut Vec<EntryRead>) {
        for peer_index in 0..self.peer_ids.len() {
            let peer_id = self.peer_ids[peer_index];
            while let Some(replicate) = self.build_replicate(peer_id, reads) {
                self.send_message(peer_id, Body::Replicate(replicate));
            }
        }
        self.continue_transfer();
    }

    /// Returns the next message for `peer_id`, if it has anything to learn or a heartbeat is due.
    fn build_replicate(
        &mut self,
        peer_id: ReplicaId,
        reads: &mut Vec<EntryRead>,
    ) -> Option<Replicate> {
        let Role::Leader(leader) = &self.role else { return None };
        let conditional_commit_index = self.find_quorum_index(leader, Some(peer_id));
        let Role::Leader(leader) = &mut self.role else { return None };
        let peer = leader.find_peer(peer_id);
        let (stream, commit) = (&mut peer.stream, self.log.get_commit());
        let previous = stream.sent;
        let entries = stream.take_entries(&self.log, self.limits.window_bytes);
        if entries.is_none() && stream.pending_read.is_none() && self.now >= stream.next_read_time {
            let start = ReadStart::AfterIndex(previous.index);
            let last_index = self.log.get_stable_index();
            reads.push(*stream.pending_read.insert(EntryRead { peer: peer_id, start, last_index }));
        }
        let entries = entries.unwrap_or_default();
        let needs_snapshot = std::mem::take(&mut stream.needs_snapshot);
        let needs_reply = self.now >= peer.next_heartbeat_time;
        let has_commit_news = peer.notification.lacks_commit(
            commit.index.min(previous.index),
            conditional_commit_index.min(previous.index),
            if peer.trust == DiskTrust::Proven { peer.durable_index } else { 0 },
        );
        if entries.is_empty() && !needs_snapshot && !needs_reply && !has_commit_news {
            return None;
        }
        peer.notification = Notification { commit_index: commit.index, conditional_commit_index };
        if needs_reply {
            peer.next_heartbeat_time = self.now + HEARTBEAT_INTERVAL;
        }
        Some(Replicate {
            stream_id: peer.stream.id,
            previous,
            commit,
            conditional_commit_index,
            proof: peer.get_proof(),
            trim_position: self.trim_position,
            needs_reply,
            snapshot: needs_snapshot.then(|| Box::new(self.log.get_state().clone())),
            entries,
        })
    }

    /// Tells the successor to start its election, once it holds the whole log and that is committed.
    fn continue_transfer(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        let Some(successor) = leader.get_successor() else { return };
        let successor_index = leader.find_peer(successor).durable_index;
        if successor_index.min(self.log.get_commit().index) == self.log.get_end().index
            && let Some(transfer) = &mut leader.transfer
            && !std::mem::replace(&mut transfer.is_notified, true)
        {
            self.send_message(successor, Body::StartElection);
        }
    }
}
