//! Sessions across leaders and delayed requests.

use surgepage_protocol::control::failover::{
    Candidacy, Directive, FenceCondition, NodeReply, NodeReport, NodeRole, NodeState,
    REPORT_INTERVAL,
};
use surgepage_protocol::control::holders::RenewWriter;

use super::*;

#[test]
fn new_leader_continues_the_idle_time_of_an_exclusive_writer() {
    let open_shared_writer =
        |mut replica: Replica| send_request(&mut replica, Request::OpenWriter(Default::default()));
    let (mut replica, _) = start_leader();
    let holder = Holder { idle_timeout_micros: Some(8_000_000), ..Holder::default() };
    let request = WithHolder { request: OpenWriter { is_exclusive: true }, holder };
    let writer = create_append(send_request(&mut replica, Request::OpenWriter(request))).writer;
    run_timers(&mut replica, Duration::ZERO..Duration::from_secs(5));
    let reply = open_shared_writer(restart_leader(&replica, |_| {}));
    assert!(matches!(reply, Err(ServiceError::Unavailable { .. })), "{reply:?}");

    run_timers(&mut replica, Duration::from_secs(5)..Duration::from_secs(9));
    let next_leader = restart_leader(&replica, |_| {});
    open_shared_writer(restart_leader(&next_leader, |_| {})).unwrap();

    // A leader of an earlier release leaves the value of the term before its own.
    let silence = replica.get_log().get_state().get_annotations().silence;
    let reply = open_shared_writer(restart_leader(&next_leader, |state| {
        state.apply_control(ControlCommand::Annotate(Annotation::Silence(silence)))
    }));
    assert!(matches!(reply, Err(ServiceError::Fenced { .. })), "{reply:?}");

    send_request(&mut replica, Request::RenewWriter(RenewWriter { writer })).unwrap();
    let reply = open_shared_writer(restart_leader(&replica, |_| {}));
    assert!(matches!(reply, Err(ServiceError::Fenced { .. })), "{reply:?}");
}

#[test]
fn exclusive_writer_expires_although_the_leader_changes_every_2_seconds() {
    let (mut replica, _) = start_leader();
    let holder = Holder { idle_timeout_micros: Some(8_000_000), ..Holder::default() };
    let request = WithHolder { request: OpenWriter { is_exclusive: true }, holder };
    send_request(&mut replica, Request::OpenWriter(request)).unwrap();
    for _ in 0..20 {
        replica = restart_leader(&replica, |_| {});
        run_timers(&mut replica, Duration::from_secs(1)..Duration::from_millis(1900));
    }
    send_request(&mut replica, Request::OpenWriter(Default::default())).unwrap();
}

/// Returns whether a read node is nominated within 20 terms of `term_duration`, while the primary is silent.
fn is_successor_nominated(term_duration: Duration) -> bool {
    let (mut replica, _) = start_leader();
    let request = OpenWriter { is_exclusive: true };
    let request = WithHolder { request, holder: Holder::default() };
    send_request(&mut replica, Request::OpenWriter(request)).unwrap();
    let candidacy =
        Candidacy { priority: 1, failover_after: Duration::from_secs(3), failure: None };
    let state =
        NodeState { role: NodeRole::ReadNode, candidacy: Some(candidacy), ..NodeState::default() };
    let report = Box::new(NodeReport { id: 1, state, resignation: None });
    for _ in 0..20 {
        replica = restart_leader(&replica, |state| {
            let version = surgepage_protocol::ProtocolVersion::V0_3;
            state.apply_control(ControlCommand::Annotate(Annotation::ClusterVersion(version)))
        });
        let mut elapsed = Duration::from_secs(1);
        while elapsed < term_duration {
            run_timers(&mut replica, elapsed..elapsed + REPORT_INTERVAL);
            elapsed += REPORT_INTERVAL;
            let request = crate::FailoverRequest::Report(report.clone()).into();
            let Ok(Response::NodeReply(reply)) = send_request(&mut replica, request) else {
                panic!("the leader has refused the report");
            };
            if matches!(reply.directive, Directive::TakeOver(_)) {
                return true;
            }
        }
    }
    false
}

#[test]
fn successor_is_nominated_although_the_leader_changes_every_2_seconds() {
    assert!(is_successor_nominated(Duration::from_secs(5)));
    assert!(is_successor_nominated(Duration::from_secs(2)));
}

#[test]
fn abandoned_request_that_arrives_late_fences_no_later_session() {
    let (mut replica, _) = start_leader();
    let Ok(Response::Fence(fence)) = send_request(&mut replica, Request::GetLastFence) else {
        panic!("the leader has returned no fence");
    };
    let [abandoned_request, later_request] = [1, 2].map(|key| {
        let fence_condition = Some(FenceCondition::new(fence.writer));
        let holder = Holder { request_key: Some(key), fence_condition, ..Holder::default() };
        Request::OpenWriter(WithHolder { request: OpenWriter { is_exclusive: true }, holder })
    });
    let append = create_append(send_request(&mut replica, later_request.clone()));
    let reply = send_request(&mut replica, abandoned_request);
    assert!(matches!(reply, Err(ServiceError::Fenced { .. })), "{reply:?}");
    let cancellation = CancelOpenWriter { request_key: 1 };
    send_request(&mut replica, Request::CancelOpenWriter(cancellation)).unwrap();
    // A repeated request gets its session, although its own fence has changed the condition.
    assert_eq!(create_append(send_request(&mut replica, later_request)).writer, append.writer);
    send_request(&mut replica, Request::Append(append)).unwrap();
}

#[test]
fn exclusive_request_fences_no_later_shared_session_and_its_repetition_does_not_starve() {
    let create_request = |replica: &mut Replica| {
        let Ok(Response::Fence(fence)) = send_request(replica, Request::GetLastFence) else {
            panic!("the leader has returned no fence");
        };
        let last_writer = Some(fence.last_writer);
        let fence_condition =
            Some(FenceCondition { last_writer, ..FenceCondition::new(fence.writer) });
        let holder = Holder { fence_condition, ..Holder::default() };
        Request::OpenWriter(WithHolder { request: OpenWriter { is_exclusive: true }, holder })
    };
    let open_shared_writer = |replica: &mut Replica| {
        let (request, holder) = (OpenWriter { is_exclusive: false }, Holder::default());
        send_request(replica, Request::OpenWriter(WithHolder { request, holder }))
    };
    for changes_leader in [false, true] {
        let mut replica = restart_leader(&start_leader().0, |_| {});
        let request = create_request(&mut replica);
        // The request arrives at once, and again ever later.
        for steps in [10..60, 60..600] {
            let append = create_append(open_shared_writer(&mut replica));
            if changes_leader {
                replica = restart_leader(&replica, |_| {});
            }
            let reply = send_request(&mut replica, request.clone());
            assert!(matches!(reply, Err(ServiceError::Fenced { .. })), "{reply:?}");
            send_request(&mut replica, Request::Append(append)).unwrap();
            run_timers(&mut replica, REPORT_INTERVAL * steps.start..REPORT_INTERVAL * steps.end);
        }

        send_request(&mut replica, request).unwrap_err();
        let repetition = create_request(&mut replica);
        assert!(open_shared_writer(&mut replica).unwrap_err().is_retryable());
        send_request(&mut replica, repetition).unwrap();
    }
}

#[test]
fn renewals_keep_a_stream_but_not_an_elected_primary_that_sends_no_reports() {
    let candidacy = Candidacy { priority: 1, ..Candidacy::default() };
    let state =
        NodeState { role: NodeRole::ReadNode, candidacy: Some(candidacy), ..NodeState::default() };
    // Returns the nomination of the node `id` within 5 s, in which `writer` keeps renewing.
    let wait_for_nomination = |replica: &mut Replica, id, writer: Option<_>| {
        (10..60).find_map(|step| {
            run_timers(replica, REPORT_INTERVAL * step..REPORT_INTERVAL * (step + 1));
            if let Some(writer) = writer {
                send_request(replica, Request::RenewWriter(RenewWriter { writer })).unwrap();
            }
            let report = Box::new(NodeReport { id, state: state.clone(), resignation: None });
            match send_request(replica, crate::FailoverRequest::Report(report).into()) {
                Ok(Response::NodeReply(NodeReply {
                    directive: Directive::TakeOver(condition),
                    ..
                })) => Some(condition),
                _ => None,
            }
        })
    };
    for is_elected in [false, true] {
        let mut replica = restart_leader(&start_leader().0, |_| {});
        let fence_condition = wait_for_nomination(&mut replica, 1, None).filter(|_| is_elected);
        let holder = Holder { fence_condition, ..Holder::default() };
        let request = WithHolder { request: OpenWriter { is_exclusive: true }, holder };
        let writer = create_append(send_request(&mut replica, Request::OpenWriter(request))).writer;
        let nomination =
            wait_for_nomination(&mut restart_leader(&replica, |_| {}), 2, Some(writer));
        assert_eq!(nomination.is_some(), is_elected);
    }
}
