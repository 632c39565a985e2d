//! The election's rules, with one primary and the candidates 2 and 3.

use surgepage_protocol::control::failover::{Candidacy, REPORT_INTERVAL, Resignation};

use super::*;

const FAILOVER_AFTER: Duration = Duration::from_secs(3);
const LOG_END: Position = Position(1 << 30);

struct Scenario {
    election: Election,
    now: Duration,
    reports: BTreeMap<u64, NodeReport>,
}

impl Scenario {
    fn start() -> Self {
        let create_report = |id: u64| {
            let candidacy =
                Candidacy { priority: 1, failover_after: FAILOVER_AFTER, failure: None };
            let state = NodeState {
                name: format!("node-{id}"),
                role: NodeRole::ReadNode,
                position: LOG_END,
                candidacy: Some(candidacy),
                ..NodeState::default()
            };
            (id, NodeReport { id, state, resignation: None })
        };
        let reports = (1..=3).map(create_report).collect();
        let mut scenario = Self { election: Election::default(), now: Duration::ZERO, reports };
        scenario.promote_node(1);
        assert_eq!(scenario.wait_for_nominees(10 * FAILOVER_AFTER), None);
        scenario
    }

    fn get_state(&mut self, id: u64) -> &mut NodeState {
        &mut self.reports.get_mut(&id).unwrap().state
    }

    fn promote_node(&mut self, id: u64) {
        let writer = WriterId(self.election.tenure.fence.writer.0 + 1);
        self.election.observe_fence(Fence { writer, is_open: true, last_writer: writer });
        let state = self.get_state(id);
        (state.role, state.writer) = (NodeRole::Primary, Some(writer));
    }

    fn crash_node(&mut self, id: u64) {
        let report = self.reports.get_mut(&id).unwrap();
        let writer = report.state.writer.take().unwrap();
        report.state.role = NodeRole::Waiting;
        report.resignation = Some(Resignation { writer, has_crashed: true });
    }

    /// Returns the nodes that are told to take over.
    fn run_step(&mut self) -> Vec<u64> {
        self.now += REPORT_INTERVAL;
        self.election.handle_tick(self.now);
        let nominees = self.reports.values().filter(|report| {
            let directive = self.election.handle_report((*report).clone(), LOG_END).unwrap();
            matches!(directive, Directive::TakeOver(_))
        });
        nominees.map(|report| report.id).collect()
    }

    /// Returns the first nominees, and the whole seconds until their nomination.
    fn wait_for_nominees(&mut self, timeout: Duration) -> Option<(Vec<u64>, u64)> {
        let start_time = self.now;
        while self.now - start_time < timeout {
            let nominees = self.run_step();
            if !nominees.is_empty() {
                return Some((nominees, (self.now - start_time).as_secs()));
            }
        }
        None
    }

    fn is_fence_accepted(&self, id: u64) -> bool {
        let condition = FenceCondition::new(self.election.tenure.fence.writer);
        let condition = FenceCondition { nominee: Some(id), ..condition };
        self.election.check_condition(condition, LOG_END).is_ok()
    }
}

#[test]
fn current_node_with_the_highest_priority_replaces_a_silent_primary() {
    for (priority, lag_bytes, expected) in [(1, 0, 2), (2, 0, 3), (2, 1 << 29, 2)] {
        let mut scenario = Scenario::start();
        scenario.get_state(3).candidacy.as_mut().unwrap().priority = priority;
        scenario.get_state(3).position = Position(LOG_END.0 - lag_bytes);
        scenario.reports.remove(&1);
        assert_eq!(scenario.wait_for_nominees(Duration::MAX), Some((vec![expected], 3)));
        assert_eq!(
            [2, 3].map(|id| scenario.is_fence_accepted(id)),
            [2, 3].map(|id| id == expected)
        );
    }
}

#[test]
fn candidate_that_appends_without_reports_is_replaced() {
    let mut scenario = Scenario::start();
    scenario.reports.remove(&1);
    let step_count = (0..1000).position(|_| {
        scenario.election.record_append(WriterId(1));
        !scenario.run_step().is_empty()
    });
    assert!(matches!(step_count, Some(30..=60)), "{step_count:?}");
}

#[test]
fn primary_that_returns_cancels_the_nomination() {
    let mut scenario = Scenario::start();
    scenario.reports.remove(&1);
    scenario.wait_for_nominees(Duration::MAX).unwrap();
    assert_eq!(scenario.election.find_problem().unwrap().kind, "no_primary");
    scenario.election.record_append(WriterId(1));
    assert!(!scenario.is_fence_accepted(2));
    assert_eq!(scenario.election.find_problem(), None);
}

#[test]
fn pause_of_the_leader_is_no_silence() {
    let mut scenario = Scenario::start();
    scenario.reports.remove(&1);
    scenario.now += Duration::from_secs(60);
    assert_eq!(scenario.wait_for_nominees(Duration::MAX), Some((vec![2], 2)));
}

#[test]
fn hung_database_is_replaced_although_its_node_renews() {
    let mut scenario = Scenario::start();
    scenario.get_state(1).hang_duration = Duration::MAX;
    assert_eq!(scenario.wait_for_nominees(FAILOVER_AFTER - REPORT_INTERVAL), None);
    scenario.election.record_renewal(WriterId(1));
    assert_eq!(scenario.run_step(), [2]);
    assert!(scenario.election.find_problem().unwrap().cause.contains("node-1 does not answer"));
}

#[test]
fn stalled_or_failed_nominee_gets_a_rival() {
    let mut scenario = Scenario::start();
    scenario.reports.remove(&1);
    scenario.wait_for_nominees(Duration::MAX).unwrap();
    let step_count = (1..).find(|_| scenario.run_step() == [2, 3]).unwrap();
    assert_eq!(REPORT_INTERVAL * step_count, NOMINATION_INTERVAL);

    let mut scenario = Scenario::start();
    scenario.reports.remove(&1);
    scenario.wait_for_nominees(Duration::MAX).unwrap();
    scenario.get_state(2).candidacy.as_mut().unwrap().failure = Some("no space".to_owned());
    assert_eq!([scenario.run_step(), scenario.run_step()], [vec![], vec![3]]);
}

#[test]
fn repeated_crashes_back_off_on_one_node() {
    let (mut scenario, mut primary) = (Scenario::start(), 1);
    for expected_seconds in [0, 1, 2, 4, 8, 16, 30, 30] {
        scenario.crash_node(primary);
        assert_eq!(scenario.wait_for_nominees(Duration::MAX), Some((vec![2], expected_seconds)));
        primary = 2;
        scenario.promote_node(primary);
    }
    assert_eq!(scenario.wait_for_nominees(2 * STABLE_DURATION), None);
    scenario.crash_node(primary);
    assert_eq!(scenario.wait_for_nominees(Duration::MAX), Some((vec![3], 0)));
}

#[test]
fn switchover_expires_and_applies_only_to_the_session_that_it_names() {
    let mut scenario = Scenario::start();
    let request = Switchover { name: "node-3".to_owned(), replaced_writer: WriterId(1) };
    scenario.election.start_switchover(&request).unwrap();
    let step_count = (1..).find(|_| scenario.run_step() != [3]).unwrap();
    assert_eq!(REPORT_INTERVAL * step_count, SWITCHOVER_TIMEOUT);

    scenario.get_state(3).candidacy.as_mut().unwrap().priority = 0;
    scenario.run_step();
    assert!(scenario.election.start_switchover(&request).is_err());
    scenario.get_state(3).candidacy.as_mut().unwrap().priority = 1;
    scenario.promote_node(2);
    scenario.election.start_switchover(&request).unwrap();
    assert_eq!(scenario.wait_for_nominees(FAILOVER_AFTER), None);
}

#[test]
fn switchover_waits_for_the_shutdown_that_the_first_fence_of_its_node_starts() {
    let request = Switchover { name: "node-3".to_owned(), replaced_writer: WriterId(1) };
    for shutdown_step_count in [5, 1000] {
        let mut scenario = Scenario::start();
        scenario.get_state(1).accepts_shutdown_request = true;
        scenario.run_step();
        scenario.election.start_switchover(&request).unwrap();
        let directive = scenario.election.handle_report(scenario.reports[&3].clone(), LOG_END);
        let Ok(Directive::TakeOver(dry_run)) = directive else { panic!("{directive:?}") };
        assert!(!scenario.election.is_shutdown_requested());
        scenario.election.check_condition(dry_run, LOG_END).unwrap_err();
        assert!(scenario.election.is_shutdown_requested());
        scenario.get_state(1).role = NodeRole::Stopping;

        let step_count = (1..).find(|&step_count| {
            assert!(!scenario.is_fence_accepted(3));
            if step_count == shutdown_step_count {
                let fence = Fence { is_open: false, ..scenario.election.tenure.fence };
                scenario.election.observe_fence(fence);
            }
            scenario.election.start_switchover(&request).unwrap();
            !scenario.run_step().is_empty()
        });
        let expected = FAILOVER_AFTER.min(REPORT_INTERVAL * shutdown_step_count);
        assert_eq!(REPORT_INTERVAL * step_count.unwrap(), expected);
        // The node has not yet seen that shutdown when it sends this condition.
        scenario.election.check_condition(dry_run, LOG_END).unwrap_err();
        for _ in 0..100 {
            scenario.election.start_switchover(&request).unwrap();
            assert_eq!(scenario.run_step(), [3]);
        }
        assert!(scenario.is_fence_accepted(3));

        scenario.get_state(3).candidacy.as_mut().unwrap().failure = Some("no space".to_owned());
        assert_eq!(scenario.wait_for_nominees(FAILOVER_AFTER), Some((vec![2], 0)));
    }
}

#[test]
fn new_leader_continues_a_silence_but_waits_for_one_report() {
    for (is_primary_alive, expected) in [(false, Some((vec![2], 0))), (true, None)] {
        let mut scenario = Scenario::start();
        let report = scenario.reports.remove(&1).unwrap();
        assert_eq!(scenario.wait_for_nominees(FAILOVER_AFTER - 2 * REPORT_INTERVAL), None);
        let silence = scenario.election.find_silence_change(PrimarySilence::default()).unwrap();
        scenario.election = Election::new(scenario.election.tenure.fence, silence);
        assert_eq!(scenario.wait_for_nominees(Duration::from_secs(1)), None);
        if is_primary_alive {
            scenario.election.handle_report(report, LOG_END).unwrap();
            let change = scenario.election.find_silence_change(silence);
            assert_eq!(change, Some(PrimarySilence::default()));
        }
        let nominees = scenario.wait_for_nominees(FAILOVER_AFTER - 2 * REPORT_INTERVAL);
        assert_eq!(nominees, expected);
    }
}

#[test]
fn primary_without_page_servers_is_replaced_only_by_a_node_that_has_long_had_them() {
    // The seconds of the primary's silence, and of the silence and the uptime of node 3.
    for (seconds, expected) in
        [([4, 0, 60], true), ([2, 0, 60], false), ([9, 8, 60], false), ([9, 0, 1], false)]
    {
        let mut scenario = Scenario::start();
        let [primary_silence, silence, uptime] = seconds.map(Duration::from_secs);
        for id in [1, 2] {
            let state = scenario.get_state(id);
            (state.storage_silence, state.storage_uptime) = (primary_silence, STABLE_DURATION);
        }
        let state = scenario.get_state(3);
        (state.storage_silence, state.storage_uptime) = (silence, uptime);
        let nominees = scenario.wait_for_nominees(FAILOVER_AFTER);
        assert_eq!(nominees, expected.then(|| (vec![3], 0)), "{seconds:?}");
        assert_eq!(scenario.is_fence_accepted(3), expected);
    }
}

#[test]
fn primary_without_some_shard_is_replaced_only_by_a_node_that_has_long_had_all() {
    // The seconds of the silence and the uptime of node 3. A node of release 0.3.0 states neither.
    for (seconds, expected) in [([0, 60], true), ([8, 60], false), ([0, 1], false), ([0, 0], false)]
    {
        let mut scenario = Scenario::start();
        for (id, seconds) in [(1, [9, 60]), (2, [9, 60]), (3, seconds)] {
            let [silence, uptime] = seconds.map(Duration::from_secs);
            scenario.get_state(id).shard_reachability = Reachability { silence, uptime };
        }
        let nominees = scenario.wait_for_nominees(FAILOVER_AFTER);
        assert_eq!(nominees, expected.then(|| (vec![3], 0)), "{seconds:?}");
    }
}

#[test]
fn node_that_hangs_after_its_fence_is_replaced_and_its_successor_gets_longer() {
    let mut scenario = Scenario::start();
    scenario.reports.remove(&1);
    for (id, other_id, expected_seconds) in [(2, 3, 63), (3, 2, 123)] {
        scenario.promote_node(id);
        scenario.get_state(id).role = NodeRole::TakingOver;
        let state = scenario.get_state(other_id);
        (state.role, state.writer) = (NodeRole::ReadNode, None);
        for _ in 0..4 {
            assert_eq!(scenario.wait_for_nominees(TAKEOVER_TIMEOUT / 2), None);
            scenario.get_state(id).position.0 += 1;
        }
        let nominees = scenario.wait_for_nominees(Duration::MAX);
        assert_eq!(nominees, Some((vec![other_id], expected_seconds)));
    }
}

#[test]
fn fence_is_refused_after_its_max_log_end() {
    let election = Scenario::start().election;
    let condition =
        FenceCondition { max_log_end: Some(LOG_END), ..FenceCondition::new(WriterId(1)) };
    assert_eq!(election.check_condition(condition, LOG_END), Ok(()));
    let result = election.check_condition(condition, LOG_END + 1);
    assert!(matches!(result, Err(ServiceError::Fenced { .. })), "{result:?}");
}

#[test]
fn switchover_chooses_the_new_process_of_a_restarted_node() {
    let mut scenario = Scenario::start();
    let report = scenario.reports.remove(&3).unwrap();
    scenario.reports.insert(4, NodeReport { id: 4, ..report.clone() });
    scenario.run_step();
    let request = Switchover { name: "node-3".to_owned(), replaced_writer: WriterId(1) };
    scenario.election.start_switchover(&request).unwrap();
    assert_eq!(scenario.run_step(), [4]);

    scenario.reports.insert(3, report);
    scenario.run_step();
    let error = scenario.election.start_switchover(&request).unwrap_err();
    assert!(error.to_string().contains("several nodes"), "{error}");
}
