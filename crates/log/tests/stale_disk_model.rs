//! An exhaustive model check of the stale-disk rule, with the shipped quorum function.
//!
//! A request and its reply are one step, but candidates and leaders keep the votes and
//! acknowledgements that they have collected, also after the sender has forgotten them. A leader
//! hears of a restart only when it next contacts that replica. Any replica may lose its high-water
//! mark at any time. One replica at a time may also go back to any earlier term, vote and prefix
//! of its log, without knowing it. The next may do so as soon as the first is proven again.
//! [`Scenario`] varies these faults.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use rayon::prelude::*;
use surgepage_log::has_quorum;
use surgepage_protocol::control::log::DiskTrust;

const MAX_LOG_LENGTH: usize = 3;
const PARALLEL_STATE_COUNT: usize = 50_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Shipped,
    /// Every disk is trusted.
    PlainRaft,
    /// Holding everything that a leader has committed counts as proof, without a new entry.
    ProofByCatchUp,
    /// A process that started after an election or an entry began counts for it.
    CountLateProcesses,
    /// A quorum with a stale disk trusts every unproven one.
    TrustUnprovenBesideStale,
    /// The log does not record which disk of a replica was proven last.
    CountReplacedDisk,
}

#[derive(Clone, Copy, PartialEq)]
enum Scenario {
    Rollback,
    /// Any replica may also lose its whole disk.
    RollbackAndWipe,
    /// No disk goes back. Instead, a second process for one replica starts at any time, on an empty
    /// disk or a copy. The first keeps running, and every other replica may reach either of them.
    Replacement,
}

/// Which of a replica's hosts a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Host {
    Only,
    Old,
    /// The new host, before its process starts.
    Spare,
    New,
}

/// The term of each entry, followed by zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Log([u8; MAX_LOG_LENGTH]);

impl Log {
    fn get_length(self) -> u8 {
        self.0.iter().take_while(|term| **term != 0).count() as u8
    }

    fn get_prefix(mut self, length: u8) -> Self {
        self.0[length as usize..].fill(0);
        self
    }

    fn starts_with(self, prefix: Self) -> bool {
        self.get_prefix(prefix.get_length()) == prefix
    }

    /// Returns the last term and the length, by which Raft compares logs.
    fn get_rank(self) -> (u8, u8) {
        (self.0.into_iter().max().unwrap_or(0), self.get_length())
    }
}

/// A vote, or the acknowledgement of `log_length` entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Support {
    trust: DiskTrust,
    log_length: u8,
    /// The leader's proof index for the process that sent it, or 0 if it has none.
    proof_index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Role {
    Follower,
    Candidate,
    Leader { commit_index: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node<const COUNT: usize> {
    host: Host,
    /// The index of the first entry of `log` that records a proof of [`Host::New`].
    replacement_index: Option<u8>,
    term: u8,
    has_voted: bool,
    log: Log,
    trust: DiskTrust,
    role: Role,
    supporters: [Option<Support>; COUNT],
    /// Which replicas have restarted since the election began, or since their acknowledgement.
    has_restarted: [bool; COUNT],
    /// Whether it has lost data, and is not proven yet. The replica itself cannot see this.
    is_rolled_back: bool,
}

impl<const COUNT: usize> Node<COUNT> {
    fn new(host: Host, trust: DiskTrust) -> Self {
        Self {
            host,
            replacement_index: None,
            term: 0,
            has_voted: false,
            log: Log::default(),
            trust,
            role: Role::Follower,
            supporters: [None; COUNT],
            has_restarted: [false; COUNT],
            is_rolled_back: false,
        }
    }

    fn become_follower(&mut self, term: u8) {
        self.has_voted &= term == self.term;
        (self.term, self.role, self.supporters) = (term, Role::Follower, [None; COUNT]);
        self.has_restarted = [false; COUNT];
    }

    fn has_quorum_at(&self, log_length: u8, rule: Rule) -> bool {
        let supporters = self.supporters.iter().flatten().filter(|support| {
            support.log_length >= log_length
                && (support.proof_index <= log_length || rule == Rule::CountLateProcesses)
        });
        let trusts_unproven = rule == Rule::TrustUnprovenBesideStale
            && supporters.clone().any(|support| support.trust == DiskTrust::Stale);
        let trust_levels = supporters.map(|support| match support.trust {
            DiskTrust::Unproven if trusts_unproven => DiskTrust::Proven,
            trust => trust,
        });
        // An even `COUNT` includes the second host of one replica.
        has_quorum(trust_levels, (COUNT - 1) | 1, false)
    }

    /// Returns how this node counts `supporter`.
    fn assess_trust(&self, supporter: &Self, rule: Rule) -> DiskTrust {
        let is_replaced = supporter.host == Host::Old && self.replacement_index.is_some();
        if is_replaced && rule != Rule::CountReplacedDisk {
            DiskTrust::Stale
        } else {
            supporter.trust
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State<const COUNT: usize> {
    nodes: [Node<COUNT>; COUNT],
    committed: Log,
    is_violated: bool,
}

impl<const COUNT: usize> State<COUNT> {
    /// Sorts the replicas, since their ids do not matter.
    fn canonicalize(mut self) -> Self {
        let mut order: [usize; COUNT] = std::array::from_fn(|index| index);
        order.sort_by_key(|&index| {
            let Node { host, term, has_voted, log, trust, role, is_rolled_back, .. } =
                self.nodes[index];
            let describe =
                |support: Support| (support.trust as u8, support.log_length, support.proof_index);
            let mut given_support = self.nodes.map(|node| {
                (node.term, node.supporters[index].map(describe), node.has_restarted[index])
            });
            given_support.sort_unstable();
            (host, role, term, has_voted, log, trust as u8, is_rolled_back, given_support)
        });
        self.nodes = order.map(|index| {
            let node = self.nodes[index];
            Node {
                supporters: order.map(|index| node.supporters[index]),
                has_restarted: order.map(|index| node.has_restarted[index]),
                ..node
            }
        });
        self
    }

    /// Records `support`, which replaces that of the supporter's other host.
    fn add_support(&mut self, index: usize, supporter_index: usize, support: Support) {
        for other in 0..COUNT {
            if self.is_other_host(other, supporter_index) {
                self.nodes[index].supporters[other] = None;
            }
        }
        self.nodes[index].supporters[supporter_index] = Some(support);
    }

    fn is_other_host(&self, index: usize, other: usize) -> bool {
        index != other && [index, other].iter().all(|index| self.nodes[*index].host != Host::Only)
    }

    fn start_election(&mut self, index: usize, rule: Rule) {
        let node = &mut self.nodes[index];
        node.become_follower(node.term + 1);
        node.role = Role::Candidate;
        self.request_vote(index, index, rule);
    }

    fn request_vote(&mut self, candidate_index: usize, voter_index: usize, rule: Rule) {
        let (candidate @ Node { term, log, .. }, voter) =
            (self.nodes[candidate_index], &mut self.nodes[voter_index]);
        if voter.term < term {
            voter.become_follower(term);
        }
        if voter.term > term || voter.has_voted || voter.log.get_rank() > log.get_rank() {
            return;
        }
        voter.has_voted = true;
        let support =
            Support { trust: candidate.assess_trust(voter, rule), log_length: 0, proof_index: 0 };
        let is_late = candidate.has_restarted[voter_index] && support.trust != DiskTrust::Proven;
        if is_late && rule != Rule::CountLateProcesses {
            return;
        }
        self.add_support(candidate_index, voter_index, support);
        let candidate = &mut self.nodes[candidate_index];
        if candidate.has_quorum_at(0, rule) {
            candidate.has_restarted = [false; COUNT];
            (candidate.role, candidate.supporters) =
                (Role::Leader { commit_index: 0 }, [None; COUNT]);
            // Raft's leader completeness.
            self.is_violated |=
                term >= self.committed.get_rank().0 && !log.starts_with(self.committed);
        }
    }

    fn append_entry(&mut self, index: usize, rule: Rule) {
        self.replicate_log(index, index, rule);
        let new_host = self.nodes.iter().position(|node| node.host == Host::New);
        let leader = &mut self.nodes[index];
        leader.log.0[leader.log.get_length() as usize] = leader.term;
        if new_host.is_some_and(|new_host| leader.supporters[new_host].is_some()) {
            leader.replacement_index.get_or_insert(leader.log.get_length());
        }
        self.replicate_log(index, index, rule);
    }

    fn replicate_log(&mut self, leader_index: usize, follower_index: usize, rule: Rule) {
        let (leader, follower) = (self.nodes[leader_index], &mut self.nodes[follower_index]);
        let (Role::Leader { commit_index }, true) = (leader.role, follower.term <= leader.term)
        else {
            return;
        };
        if follower_index != leader_index {
            follower.become_follower(leader.term);
        }
        if !follower.log.starts_with(leader.log) {
            (follower.log, follower.replacement_index) = (leader.log, leader.replacement_index);
        }
        let log_length = leader.log.get_length();
        let mut proof_index = match leader.supporters[follower_index] {
            Some(Support { proof_index: proof_index @ 1.., .. })
                if !leader.has_restarted[follower_index] =>
            {
                proof_index
            }
            // The leader's own process precedes every entry of its term.
            _ if follower_index == leader_index => {
                1 + leader.log.0.iter().filter(|term| (1..leader.term).contains(*term)).count()
                    as u8
            }
            _ => log_length + 1,
        };
        let is_caught_up = rule == Rule::ProofByCatchUp && commit_index > 0;
        if commit_index >= proof_index || is_caught_up || follower.trust == DiskTrust::Proven {
            (follower.trust, follower.is_rolled_back, proof_index) = (DiskTrust::Proven, false, 0);
        }
        let support =
            Support { trust: leader.assess_trust(follower, rule), log_length, proof_index };
        self.add_support(leader_index, follower_index, support);
        self.nodes[leader_index].has_restarted[follower_index] = false;
        self.advance_commit(leader_index, commit_index, rule);
    }

    fn advance_commit(&mut self, leader_index: usize, commit_index: u8, rule: Rule) {
        let leader = &mut self.nodes[leader_index];
        for index in commit_index + 1..=leader.log.get_length() {
            if leader.log.0[index as usize - 1] == leader.term && leader.has_quorum_at(index, rule)
            {
                leader.role = Role::Leader { commit_index: index };
                let prefix = leader.log.get_prefix(index);
                if prefix.starts_with(self.committed) {
                    self.committed = prefix;
                }
                self.is_violated |= !self.committed.starts_with(prefix);
            }
        }
    }

    fn reboot_node(&mut self, index: usize, rule: Rule) {
        let node = &mut self.nodes[index];
        node.become_follower(node.term);
        if rule != Rule::PlainRaft && node.trust == DiskTrust::Proven {
            node.trust = DiskTrust::Unproven;
        }
        for node in &mut self.nodes {
            node.has_restarted[index] = node.role == Role::Candidate
                || node.supporters[index].is_some_and(|support| support.proof_index > 0);
        }
    }
}

struct Model {
    rule: Rule,
    scenario: Scenario,
    max_term: u8,
    max_log_length: u8,
}

impl Model {
    fn visit_successors<const COUNT: usize>(
        &self,
        state: State<COUNT>,
        mut visit: impl FnMut(State<COUNT>),
    ) {
        let mut take_step = |step: &dyn Fn(&mut State<COUNT>)| {
            let mut successor = state;
            step(&mut successor);
            if successor != state {
                visit(successor.canonicalize());
            }
        };
        for (index, node) in state.nodes.into_iter().enumerate() {
            let restart_as = |state: &mut State<COUNT>, node| {
                state.nodes[index] = node;
                state.reboot_node(index, self.rule);
            };
            if node.host == Host::Spare {
                let old = state.nodes.into_iter().find(|node| node.host == Host::Old).unwrap();
                take_step(&|state| restart_as(state, Node::new(Host::New, DiskTrust::Stale)));
                take_step(&|state| restart_as(state, Node { host: Host::New, ..old }));
                continue;
            }
            if node.term < self.max_term {
                take_step(&|state| state.start_election(index, self.rule));
            }
            for other in 0..COUNT {
                match node.role {
                    _ if state.nodes[other].host == Host::Spare
                        || state.is_other_host(index, other) => {}
                    Role::Follower => {}
                    Role::Candidate => {
                        take_step(&|state| state.request_vote(index, other, self.rule))
                    }
                    Role::Leader { .. } => {
                        take_step(&|state| state.replicate_log(index, other, self.rule))
                    }
                }
            }
            if matches!(node.role, Role::Leader { .. })
                && node.log.get_length() < self.max_log_length
            {
                take_step(&|state| state.append_entry(index, self.rule));
            }
            if self.scenario == Scenario::Replacement {
                continue;
            }
            take_step(&|state| state.reboot_node(index, self.rule));
            if self.scenario == Scenario::RollbackAndWipe {
                let empty = Node {
                    is_rolled_back: node.is_rolled_back,
                    ..Node::new(node.host, DiskTrust::Stale)
                };
                take_step(&|state| restart_as(state, empty));
            }
            if !node.is_rolled_back && state.nodes.iter().any(|node| node.is_rolled_back) {
                continue;
            }
            for log in (0..=node.log.get_length()).map(|length| node.log.get_prefix(length)) {
                // The lowest term that the log allows, with no vote, can do whatever a later one can.
                let term = log.get_rank().0;
                let older = Node { term, has_voted: false, log, is_rolled_back: true, ..node };
                take_step(&|state| restart_as(state, older));
            }
        }
    }

    /// Returns the number of reachable states, or a state in which a committed entry is lost.
    fn check_all_states<const COUNT: usize>(&self) -> Result<usize, Box<State<COUNT>>> {
        let mut nodes = [Node::new(Host::Only, DiskTrust::Proven); COUNT];
        if self.scenario == Scenario::Replacement {
            (nodes[0].host, nodes[1].host) = (Host::Old, Host::Spare);
        }
        let initial_state = State { nodes, committed: Log::default(), is_violated: false };
        // States are remembered by 64-bit fingerprints, as in TLC.
        let hasher = RandomState::new();
        let (mut seen_states, mut stack) = (HashSet::new(), vec![initial_state]);
        while !stack.is_empty() {
            let states = stack.split_off(stack.len().saturating_sub(PARALLEL_STATE_COUNT));
            let successors = states.into_par_iter().flat_map_iter(|state| {
                let mut successors = Vec::new();
                self.visit_successors(state, |next| successors.push((hasher.hash_one(next), next)));
                successors.into_iter().filter(|(fingerprint, _)| !seen_states.contains(fingerprint))
            });
            for (fingerprint, state) in successors.collect::<Vec<_>>() {
                if state.is_violated {
                    return Err(state.into());
                }
                stack.extend(seen_states.insert(fingerprint).then_some(state));
            }
        }
        println!("{COUNT} replicas: {} states", seen_states.len());
        Ok(seen_states.len())
    }
}

#[test]
fn shipped_rule_loses_no_committed_entry() {
    Model { rule: Rule::Shipped, scenario: Scenario::Rollback, max_term: 2, max_log_length: 2 }
        .check_all_states::<3>()
        .unwrap();
}

#[test]
fn weaker_rules_lose_a_committed_entry() {
    for rule in [Rule::PlainRaft, Rule::ProofByCatchUp] {
        let result = Model { rule, scenario: Scenario::Rollback, max_term: 2, max_log_length: 2 }
            .check_all_states::<3>();
        assert!(result.is_err(), "the model does not refute {rule:?}");
    }
}

#[test]
#[ignore = "takes minutes and several GB of memory, even with --release"]
fn shipped_rule_loses_no_committed_entry_in_larger_models() {
    Model { rule: Rule::Shipped, scenario: Scenario::Rollback, max_term: 3, max_log_length: 3 }
        .check_all_states::<3>()
        .unwrap();
    Model { rule: Rule::Shipped, scenario: Scenario::Rollback, max_term: 1, max_log_length: 2 }
        .check_all_states::<5>()
        .unwrap();
    Model { rule: Rule::Shipped, scenario: Scenario::Rollback, max_term: 2, max_log_length: 1 }
        .check_all_states::<5>()
        .unwrap();
}

#[test]
#[ignore = "takes minutes without --release"]
fn five_replicas_must_not_count_late_processes() {
    let model = Model {
        rule: Rule::CountLateProcesses,
        scenario: Scenario::Rollback,
        max_term: 1,
        max_log_length: 2,
    };
    assert!(model.check_all_states::<5>().is_err());
}

#[test]
fn empty_disks_beside_an_older_one_lose_no_committed_entry() {
    let check_rule = |rule| {
        Model { rule, scenario: Scenario::RollbackAndWipe, max_term: 2, max_log_length: 2 }
            .check_all_states::<3>()
    };
    check_rule(Rule::Shipped).unwrap();
    assert!(check_rule(Rule::TrustUnprovenBesideStale).is_err());
}

#[test]
fn replaced_process_that_keeps_running_loses_no_committed_entry() {
    let check_rule = |rule| {
        Model { rule, scenario: Scenario::Replacement, max_term: 3, max_log_length: 2 }
            .check_all_states::<4>()
    };
    check_rule(Rule::Shipped).unwrap();
    assert!(check_rule(Rule::CountReplacedDisk).is_err());
}
