//! The raise of `cluster_version` in a log that release 0.2.0 began.

use surgepage_protocol::ProtocolVersion;

use super::*;

fn find_upgrade_warning(replica: &Replica) -> Option<String> {
    let mut warnings = replica.list_warnings().into_iter();
    warnings.find(|warning| warning.kind == "upgrade_incomplete").map(|warning| warning.cause)
}

/// Returns the `cluster_version` in the reply.
fn report_version(replica: &mut Replica, protocol_version: ProtocolVersion) -> ProtocolVersion {
    let report = ReportProgress { protocol_version, ..ReportProgress::default() };
    match send_request(replica, Request::ReportProgress(report)) {
        Ok(Response::Progress(reply)) => reply.cluster_version,
        reply => panic!("the report was refused: {reply:?}"),
    }
}

#[test]
fn new_log_begins_at_the_current_version() {
    let (replica, _) = start_leader();
    assert_eq!(replica.get_cluster_version(), ProtocolVersion::CURRENT);
    assert_eq!(find_upgrade_warning(&replica), None);
}

#[test]
fn raise_waits_for_a_silent_or_outdated_page_server() {
    let map = start_leader().0.get_shard_map().unwrap();
    let (mut replica, _) = elect_leader(recover_replica(0, 1, |log| {
        log.state.apply_control(ControlCommand::SetShardMap(map))
    }));
    let second = Duration::from_secs(1);
    run_timers(&mut replica, Duration::ZERO..second);
    assert_eq!(report_version(&mut replica, ProtocolVersion::PREVIOUS), ProtocolVersion::V0_2);
    run_timers(&mut replica, second..2 * second);
    assert!(find_upgrade_warning(&replica).unwrap().ends_with(": page-server:0"));

    assert_eq!(report_version(&mut replica, ProtocolVersion::CURRENT), ProtocolVersion::V0_2);
    run_timers(&mut replica, 2 * second..3 * second);
    assert_eq!(report_version(&mut replica, ProtocolVersion::CURRENT), ProtocolVersion::CURRENT);
    assert_eq!(find_upgrade_warning(&replica), None);
}
