//! Decides when a silent primary is replaced, and by which compute node.
//!
//! The state comes from the nodes' reports, and only a long silence of the primary outlasts the term.
//! Losing it only delays a takeover: a nominee becomes the primary through a fence that names the
//! session it replaces.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::control::failover::{
    Directive, Fence, FenceCondition, MIN_FAILOVER_AFTER, MIN_STORAGE_TIMEOUT, NodeEntry, NodeList,
    NodeReport, NodeRole, NodeState, Reachability, Switchover,
};
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::{ServiceError, WriterId};

use crate::annotations::PrimarySilence;

/// A tick advances the clock by this much at most, so a pause of the leader is nobody's silence.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(200);
/// A node is nominated only this long after its first report, so that its rivals are known too.
const COLLECTION_DELAY: Duration = Duration::from_millis(400);
/// A node whose report is older, or whose database has hung for longer, cannot take over.
const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the nominees have before another joins them. The first fence wins.
const NOMINATION_INTERVAL: Duration = Duration::from_secs(5);
const SWITCHOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that is further behind is nominated only after those that are not.
const MAX_PREFERRED_LAG_BYTES: u64 = 64 << 20;
/// Crashes are consecutive if each primary has lasted for less.
const STABLE_DURATION: Duration = Duration::from_secs(60);
const MIN_CRASH_DELAY: Duration = Duration::from_secs(1);
const MAX_CRASH_DELAY: Duration = Duration::from_secs(30);
/// A node without a report, or a cluster without a primary, is shown as such after this long.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Every running node has reported after this long.
const LISTING_DELAY: Duration = Duration::from_millis(1200);
/// A silence of at least [`LISTING_DELAY`] is replicated each time it has grown by this much.
const SILENCE_STEP: Duration = Duration::from_millis(250);
/// How long a takeover may stay at one position after its fence. It doubles with each consecutive
/// one, since all nodes may need that long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(60);
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(60);
/// The limit on the nodes that hold a session or are candidates, and separately on the others.
const MAX_NODE_COUNT: usize = 1024;

struct Node {
    state: NodeState,
    lag_bytes: u64,
    first_report_time: Duration,
    report_time: Duration,
}

/// What is known about the holder of the newest exclusive session.
#[derive(Default)]
struct Tenure {
    fence: Fence,
    start_time: Duration,
    /// When it last appended, or its database last answered.
    activity_time: Duration,
    /// Its silence under earlier leaders, until it shows any activity.
    earlier_silence: Duration,
    /// Its last [`NodeState::list_reachabilities`].
    reachabilities: [Reachability; 2],
    /// Until its database opens, its position and since when it has been there.
    takeover_progress: Option<(Position, Duration)>,
    /// How many of its predecessors have consecutively never opened.
    earlier_stall_count: u32,
    /// Its own timeout, once it has reported. Its renewals then no longer count as activity.
    failover_after: Option<Duration>,
    /// The time of its first append since its last report.
    unreported_append_time: Option<Duration>,
    resignation_time: Option<Duration>,
    /// The node, if its database has crashed.
    crashed_node: Option<u64>,
    /// How many of its predecessors have crashed consecutively.
    earlier_crash_count: u32,
}

impl Tenure {
    fn count_crashes(&self) -> u32 {
        let is_stable = self.activity_time - self.start_time >= STABLE_DURATION;
        let earlier_count = if is_stable { 0 } else { self.earlier_crash_count };
        self.crashed_node.map_or(0, |_| earlier_count + 1)
    }

    /// Takes a sign of life from `age` before `now`.
    fn record_activity(&mut self, now: Duration, age: Duration) {
        self.activity_time = self.activity_time.max(now.saturating_sub(age));
        self.earlier_silence = self.earlier_silence.min(age.saturating_sub(now));
    }

    /// Takes a report of the holder.
    fn record_state(&mut self, now: Duration, state: &NodeState) {
        let timeout = state.candidacy.as_ref().map(|candidacy| candidacy.failover_after);
        (self.failover_after, self.reachabilities) =
            (Some(timeout.unwrap_or_default()), state.list_reachabilities());
        self.unreported_append_time = None;
        let progress = self.takeover_progress.filter(|(position, _)| *position == state.position);
        self.takeover_progress =
            (state.role == NodeRole::TakingOver).then(|| progress.unwrap_or((state.position, now)));
        let takeover_timeout = TAKEOVER_TIMEOUT * (1 << self.earlier_stall_count.min(16));
        // A shutdown has as long as a silent primary.
        if state.role != NodeRole::Stopping
            && self.takeover_progress.is_none_or(|(_, time)| now - time < takeover_timeout)
        {
            self.record_activity(now, state.hang_duration);
        }
    }

    fn has_ended(&self) -> bool {
        !self.fence.is_open || self.resignation_time.is_some()
    }

    /// Returns the time from which a node with the timeout `failover_after` may take over.
    fn compute_expiry_time(&self, failover_after: Duration) -> Duration {
        let crash_delay = self.count_crashes().checked_sub(2).map_or(Duration::ZERO, |exponent| {
            MAX_CRASH_DELAY.min(MIN_CRASH_DELAY * (1 << exponent.min(16)))
        });
        match self.resignation_time {
            Some(time) => time + crash_delay,
            None if !self.fence.is_open => Duration::ZERO,
            None => {
                // The replicated silence may be outdated, so the holder still has time for a report.
                let timeout = self.select_timeout(failover_after);
                let remainder = timeout.saturating_sub(self.earlier_silence);
                self.activity_time.saturating_add(remainder.max(timeout.min(LISTING_DELAY)))
            }
        }
    }

    fn select_timeout(&self, failover_after: Duration) -> Duration {
        failover_after.max(self.failover_after.unwrap_or_default()).max(MIN_FAILOVER_AFTER)
    }

    /// Returns whether page servers, or a copy of every shard, have long answered `candidate`, whose
    /// timeout is `failover_after`, but not the holder.
    fn lacks_storage(&self, candidate: &NodeState, failover_after: Duration) -> bool {
        let timeout = self.select_timeout(failover_after).max(MIN_STORAGE_TIMEOUT);
        let mut pairs = self.reachabilities.into_iter().zip(candidate.list_reachabilities());
        !self.has_ended()
            && pairs.any(|(own, other)| {
                own.silence.saturating_sub(other.silence).min(other.uptime) >= timeout
            })
    }
}

/// An operator's choice of the next primary.
struct PendingSwitchover {
    node_id: u64,
    expiry_time: Duration,
    /// When the node had passed its checks, and the primary was asked to shut down.
    shutdown_start_time: OnceCell<Duration>,
}

#[derive(Default)]
pub(super) struct Election {
    /// The time for which this leader has run.
    clock: Duration,
    tick_time: Option<Duration>,
    nodes: BTreeMap<u64, Node>,
    tenure: Tenure,
    nominees: Vec<u64>,
    nomination_time: Duration,
    switchover: Option<PendingSwitchover>,
    /// The node that would be nominated first.
    pub successor: Option<u64>,
}

impl Election {
    /// Creates the election of a new leader, whose log ends with `fence` and `silence`.
    pub fn new(fence: Fence, silence: PrimarySilence) -> Self {
        let earlier_silence =
            if silence.writer == fence.writer { silence.duration } else { Duration::ZERO };
        Self { tenure: Tenure { fence, earlier_silence, ..Tenure::default() }, ..Self::default() }
    }

    /// Returns the silence to replicate in place of `replicated`, if that is outdated.
    pub fn find_silence_change(&self, replicated: PrimarySilence) -> Option<PrimarySilence> {
        let Tenure { fence: Fence { writer, .. }, activity_time, earlier_silence, .. } =
            self.tenure;
        let duration = self.clock - activity_time + earlier_silence;
        if !replicated.is_zero() && (replicated.writer != writer || duration < replicated.duration)
        {
            return Some(PrimarySilence::default());
        }
        let awaits_expiry =
            !self.tenure.has_ended() && self.successor.is_some() && self.nominees.is_empty();
        (awaits_expiry && duration >= LISTING_DELAY.max(replicated.duration + SILENCE_STEP))
            .then_some(PrimarySilence { writer, duration })
    }

    /// Takes the newest fence, which may be uncommitted.
    pub fn observe_fence(&mut self, fence: Fence) {
        if fence.writer != self.tenure.fence.writer {
            let (start_time, earlier_crash_count) = (self.clock, self.tenure.count_crashes());
            let activity_time = start_time;
            let Tenure { takeover_progress, earlier_stall_count, .. } = self.tenure;
            self.tenure = Tenure {
                start_time,
                activity_time,
                earlier_crash_count,
                earlier_stall_count: takeover_progress.map_or(0, |_| earlier_stall_count + 1),
                ..Tenure::default()
            };
            (self.nominees, self.switchover) = (Vec::new(), None);
        }
        self.tenure.fence = fence;
    }

    /// A candidate whose reports fail for its `failover_after` refuses every session, although it may
    /// still append.
    pub fn record_append(&mut self, writer: WriterId) {
        let (clock, tenure) = (self.clock, &mut self.tenure);
        if writer != tenure.fence.writer {
            return;
        }
        let unreported_duration = clock - *tenure.unreported_append_time.get_or_insert(clock);
        let timeout = tenure.failover_after.filter(|timeout| !timeout.is_zero());
        if timeout.is_none_or(|timeout| unreported_duration < timeout) {
            tenure.record_activity(clock, Duration::ZERO);
        }
    }

    /// Takes the only sign of life of an idle holder that sends no reports, such as a stream.
    pub fn record_renewal(&mut self, writer: WriterId) {
        if self.tenure.failover_after.is_none() {
            self.record_append(writer);
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        let step = now - self.tick_time.replace(now).unwrap_or(now);
        self.clock += match PlantedBug::CountLeaderlessTime.is_active() {
            true if step.is_zero() => now,
            true => step,
            false => step.min(MAX_CLOCK_STEP),
        };
        let clock = self.clock;
        self.nodes.retain(|_, node| {
            let is_stopping = node.state.role == NodeRole::Stopping;
            clock - node.report_time < if is_stopping { CANDIDATE_TIMEOUT } else { REMOVAL_TIMEOUT }
        });
        self.switchover.take_if(|switchover| switchover.expiry_time <= clock);
        self.successor = self.choose_candidate(|_| true);
        let nominees = std::mem::take(&mut self.nominees).into_iter();
        self.nominees = nominees.filter(|id| self.may_replace_primary(*id)).collect();
        if (self.nominees.is_empty() || clock - self.nomination_time >= NOMINATION_INTERVAL)
            && let Some(id) = self.choose_candidate(|id| !self.nominees.contains(&id))
            && self.may_replace_primary(id)
        {
            self.nominees.push(id);
            self.nomination_time = clock;
        }
    }

    pub fn handle_report(
        &mut self,
        report: NodeReport,
        log_end: Position,
    ) -> Result<Directive, ServiceError> {
        report.validate()?;
        let (NodeReport { id, state, resignation }, clock) = (report, self.clock);
        let first_report_time = match self.nodes.get(&id) {
            Some(node) => node.first_report_time,
            None => self.make_room(&state).map(|()| clock)?,
        };
        let tenure = &mut self.tenure;
        if let Some(resignation) = resignation.filter(|ended| ended.writer == tenure.fence.writer) {
            tenure.resignation_time.get_or_insert(clock);
            tenure.crashed_node = resignation.has_crashed.then_some(id);
        } else if state.writer == Some(tenure.fence.writer) {
            tenure.record_state(clock, &state);
        }
        let lag_bytes = log_end.bytes_since(state.position);
        self.nodes.insert(id, Node { state, lag_bytes, first_report_time, report_time: clock });
        let (nominee, condition) = (Some(id), FenceCondition::new(self.tenure.fence.writer));
        Ok(if self.is_nominated(id) {
            Directive::TakeOver(FenceCondition { nominee, ..condition })
        } else if let Some(switchover) = self.find_switchover(id) {
            match switchover.shutdown_start_time.get() {
                None => {
                    Directive::TakeOver(FenceCondition { nominee, is_dry_run: true, ..condition })
                }
                Some(_) => Directive::Wait,
            }
        } else if self.tenure.has_ended() && self.nominees.is_empty() && self.can_take_over(id) {
            Directive::Wait
        } else {
            Directive::Follow
        })
    }

    /// Fails unless a session with `condition` may open now, at `log_end`. The first request of a
    /// switchover's node fails, and starts the primary's shutdown.
    pub fn check_condition(
        &self,
        condition: FenceCondition,
        log_end: Position,
    ) -> Result<(), ServiceError> {
        let (FenceCondition { replaced_writer, nominee, max_log_end, is_dry_run, .. }, last_writer) =
            (condition, self.tenure.fence.writer);
        let reason = if PlantedBug::IgnoreFenceCondition.is_active() {
            return Ok(());
        } else if replaced_writer != last_writer {
            format!("exclusive session {last_writer} has opened since {replaced_writer}")
        } else if let Some(id) = nominee.filter(|id| !self.is_nominated(*id))
            && let Some(switchover) = self.find_switchover(id)
        {
            switchover.shutdown_start_time.get_or_init(|| self.clock);
            format!("the holder of session {last_writer} shuts down first")
        } else if is_dry_run || nominee.is_some_and(|id| !self.is_nominated(id)) {
            format!("the node is no longer nominated to replace session {last_writer}")
        } else if let Some(max_log_end) = max_log_end.filter(|max| log_end > *max) {
            format!("session {last_writer} has appended after max_log_end {max_log_end}")
        } else {
            return Ok(());
        };
        Err(ServiceError::Fenced { reason })
    }

    pub fn start_switchover(&mut self, request: &Switchover) -> Result<(), ServiceError> {
        let Switchover { name, replaced_writer } = request;
        if *replaced_writer != self.tenure.fence.writer {
            return Ok(());
        }
        let mut matches = self.list_current_nodes().into_iter().filter(|(_, node)| {
            [&node.state.name, &node.state.address].contains(&name) && self.is_reachable(node)
        });
        let reason = match (matches.next(), matches.next()) {
            (None, _) if self.clock < LISTING_DELAY => {
                return Err(ServiceError::unavailable("the leader is collecting the nodes"));
            }
            (None, _) => "is not a running node: see `postgres nodes`".to_owned(),
            (Some(_), Some(_)) => "is the name of several nodes: give each a --name".to_owned(),
            (Some((&id, Node { state, .. })), None) => match &state.candidacy {
                _ if state.writer == Some(*replaced_writer) => return Ok(()),
                None => "was not started with --role auto".to_owned(),
                Some(candidacy) if candidacy.priority == 0 => "has --priority 0".to_owned(),
                Some(candidacy) => match &candidacy.failure {
                    Some(failure) => format!("cannot take over: {failure}"),
                    None => {
                        // A primary that shuts down for one node does so for another too.
                        let previous = self.switchover.take();
                        self.switchover = Some(PendingSwitchover {
                            node_id: id,
                            expiry_time: self.clock + SWITCHOVER_TIMEOUT,
                            shutdown_start_time: previous
                                .map(|previous| previous.shutdown_start_time)
                                .unwrap_or_default(),
                        });
                        return Ok(());
                    }
                },
            },
        };
        Err(ServiceError::invalid(format!("{name:.100} {reason}")))
    }

    /// Returns whether the primary must shut down, because a switchover's node is ready.
    pub fn is_shutdown_requested(&self) -> bool {
        self.switchover.as_ref().is_some_and(|switchover| {
            switchover.shutdown_start_time.get().is_some() && self.can_take_over(switchover.node_id)
        })
    }

    /// Returns the switchover to the node `id`, if that can take over.
    fn find_switchover(&self, id: u64) -> Option<&PendingSwitchover> {
        self.switchover
            .as_ref()
            .filter(|switchover| switchover.node_id == id && self.can_take_over(id))
    }

    /// Returns whether the node of `switchover` must wait for the primary's clean shutdown.
    fn awaits_shutdown(&self, switchover: &PendingSwitchover) -> bool {
        let is_holder = |node: &&Node| node.state.writer == Some(self.tenure.fence.writer);
        let candidacy = self.nodes[&switchover.node_id].state.candidacy.as_ref();
        let failover_after = candidacy.map(|terms| terms.failover_after).unwrap_or_default();
        match (switchover.shutdown_start_time.get(), self.nodes.values().find(is_holder)) {
            _ if self.tenure.has_ended() => false,
            (Some(&time), _) => self.clock - time < self.tenure.select_timeout(failover_after),
            (None, Some(node)) => node.state.accepts_shutdown_request && self.is_reachable(node),
            // The first report of a running primary may still come.
            (None, None) => self.clock - self.tenure.start_time < UNREACHABLE_TIMEOUT,
        }
    }

    /// Returns whether the primary has made way for another node than `id`, which has not failed.
    fn is_reserved_for_other_node(&self, id: u64) -> bool {
        let is_working = |node: &Node| {
            self.is_reachable(node)
                && node.state.candidacy.as_ref().is_some_and(|terms| terms.failure.is_none())
        };
        self.switchover.as_ref().is_some_and(
            |PendingSwitchover { node_id, shutdown_start_time, .. }| {
                *node_id != id
                    && shutdown_start_time.get().is_some()
                    && self.nodes.get(node_id).is_some_and(is_working)
            },
        )
    }

    /// Returns the nodes by name. A restarted node replaces the entry of its previous process.
    fn list_current_nodes(&self) -> Vec<(&u64, &Node)> {
        let mut nodes = Vec::from_iter(self.nodes.iter());
        nodes.sort_by_key(|(_, node)| (&node.state.name, Reverse(node.report_time)));
        nodes.dedup_by(|(_, older), (_, newer)| {
            older.state.name == newer.state.name && older.report_time <= newer.first_report_time
        });
        nodes
    }

    pub fn list_nodes(&self) -> NodeList {
        let create_entry = |(&id, node): (&u64, &Node)| {
            let is_fenced = node.state.writer.is_some_and(|id| self.tenure.fence.has_ended(id));
            let role = match (self.is_reachable(node), is_fenced) {
                (false, _) => NodeRole::Unreachable,
                (true, true) => NodeRole::Stopping,
                (true, false) => node.state.role,
            };
            let state = NodeState { role, ..node.state.clone() };
            NodeEntry {
                state,
                lag_bytes: node.lag_bytes,
                is_successor: self.successor == Some(id),
                report_time: node.report_time,
                report_age: self.clock - node.report_time,
            }
        };
        let nodes = self.list_current_nodes().into_iter().map(create_entry).collect();
        NodeList { nodes, is_complete: self.clock >= LISTING_DELAY }
    }

    /// Returns the problem of a primary that hangs, or of candidates that have none. Without
    /// either, a primary has crashed, which is another problem, or an operator has stopped it.
    pub fn find_problem(&self) -> Option<Problem> {
        let Tenure { fence, activity_time, .. } = self.tenure;
        if !self.tenure.has_ended() && self.clock - activity_time < UNREACHABLE_TIMEOUT {
            return None;
        }
        let states = self.nodes.values().filter(|node| self.is_reachable(node));
        let states = states.map(|node| &node.state).filter(|node| node.role != NodeRole::Stopping);
        let find_failure = |state: &NodeState| {
            let failure = state.candidacy.as_ref()?.failure.as_ref()?;
            Some(format!("{} cannot take over: {failure}", state.name))
        };
        let holder =
            states.clone().find(|state| fence.is_open && state.writer == Some(fence.writer));
        let cause = if let Some(NodeState { name, .. }) = holder {
            format!("PostgreSQL on the primary {name} does not answer; restart or replace it")
        } else if let count @ 2.. = self.tenure.count_crashes() {
            format!("{count} consecutive primaries have crashed, so the next waits; see their logs")
        } else {
            states.clone().find(|state| state.candidacy.is_some())?;
            let failure = states.clone().find_map(find_failure);
            failure.unwrap_or_else(|| "no node has taken over; see `postgres nodes`".to_owned())
        };
        Some(Problem::new("no_primary", Impact::WritesStopped, cause))
    }

    /// Removes the entry that has been silent for longest if there is no room for one with `state`.
    fn make_room(&mut self, state: &NodeState) -> Result<(), ServiceError> {
        let has_writer_role =
            |state: &NodeState| state.writer.is_some() || state.candidacy.is_some();
        let nodes = (self.nodes.iter())
            .filter(|(_, node)| has_writer_role(&node.state) == has_writer_role(state));
        if nodes.clone().count() < MAX_NODE_COUNT {
            return Ok(());
        }
        match nodes.min_by_key(|(_, node)| node.report_time) {
            Some((&id, node)) if !self.is_reachable(node) => drop(self.nodes.remove(&id)),
            _ => return Err(ServiceError::unavailable(format!("{MAX_NODE_COUNT} nodes run"))),
        }
        Ok(())
    }

    fn is_reachable(&self, node: &Node) -> bool {
        self.clock - node.report_time < UNREACHABLE_TIMEOUT
    }

    fn is_nominated(&self, id: u64) -> bool {
        self.find_switchover(id).is_some_and(|switchover| !self.awaits_shutdown(switchover))
            || (self.nominees.contains(&id) && self.may_replace_primary(id))
    }

    fn can_take_over(&self, id: u64) -> bool {
        let Some(Node { state, report_time, .. }) = self.nodes.get(&id) else { return false };
        state.candidacy.as_ref().is_some_and(|terms| terms.priority > 0 && terms.failure.is_none())
            && [NodeRole::Waiting, NodeRole::Starting, NodeRole::ReadNode].contains(&state.role)
            && state.hang_duration.max(self.clock - *report_time) < CANDIDATE_TIMEOUT
    }

    fn may_replace_primary(&self, id: u64) -> bool {
        let Some(Node { state, .. }) = self.nodes.get(&id) else { return false };
        self.can_take_over(id)
            && !self.is_reserved_for_other_node(id)
            && state.candidacy.as_ref().is_some_and(|terms| {
                self.tenure.compute_expiry_time(terms.failover_after) <= self.clock
                    || self.tenure.lacks_storage(state, terms.failover_after)
            })
    }

    /// Returns the best candidate among those that `is_included` accepts.
    fn choose_candidate(&self, is_included: impl Fn(u64) -> bool) -> Option<u64> {
        // A query that crashes one primary after another keeps to one node, and spares the others.
        let repeated_node = self.tenure.crashed_node.filter(|_| self.tenure.count_crashes() > 1);
        let candidates = self.nodes.iter().filter(|&(&id, node)| {
            is_included(id)
                && self.can_take_over(id)
                && self.clock - node.first_report_time >= COLLECTION_DELAY
        });
        let (id, _) = candidates.max_by_key(|&(&id, Node { state, lag_bytes, .. })| {
            let is_open = state.role == NodeRole::ReadNode;
            let is_current = is_open && *lag_bytes <= MAX_PREFERRED_LAG_BYTES;
            let priority = state.candidacy.as_ref().map(|candidacy| candidacy.priority);
            // The lag of current nodes is ignored, so that the successor stays the same.
            let position = (!is_current).then_some(state.position);
            (
                state.list_reachabilities().map(|own| own.silence < MIN_STORAGE_TIMEOUT),
                repeated_node == Some(id),
                is_current,
                priority,
                is_open,
                position,
                Reverse(&state.name),
            )
        })?;
        Some(*id)
    }
}

#[cfg(test)]
#[path = "tests/election.rs"]
mod tests;
