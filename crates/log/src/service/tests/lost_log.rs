//! A leader on an older disk, and the processes that know of the records that it lacks.

use surgepage_protocol::control::log::{
    BatchId, ConfirmAppend, DiskTrust, INTERRUPTED_RECOVERY_PROBLEM, LOST_RECORDS_PROBLEM,
};

use super::*;
use crate::tests::{force_trust, join_recovery};
use crate::{RecoveryPlan, ReplicaLog};

/// Returns the leader that starts from the state of `replica` without its high-water mark.
fn reboot_leader(replica: &Replica) -> Replica {
    let log = replica.get_log();
    let mut replica = recover_replica(0, 1, |recovered| {
        (recovered.vote, recovered.commit) = (log.get_durable_vote(), log.get_commit());
        recovered.vote.trust = DiskTrust::Unproven;
        recovered.state = log.get_state().clone();
    });
    run_timers(&mut replica, Duration::ZERO..Duration::from_secs(3));
    replica
}

/// Returns the reply to `request`, after group commit has sealed every entry.
fn call_leader(replica: &mut Replica, request: Request) -> Reply {
    replica.handle_request(TOKEN, request);
    let mut replies = run_until_idle(replica);
    while let Some(time) = replica.get_next_poll_time() {
        replica.advance_time(time);
        replies.extend(run_until_idle(replica));
    }
    replies.pop().unwrap().1
}

fn open_writer(replica: &mut Replica) -> Append {
    create_append(call_leader(replica, Request::OpenWriter(Default::default())))
}

/// Saves `append`, and returns the requests by which its writer and a fenced worker report it.
fn save_append(replica: &mut Replica, append: Append) -> [Request; 2] {
    let batch = Some(BatchId { writer: append.writer, sequence: append.sequence });
    let Ok(Response::Appended(appended)) = call_leader(replica, Request::Append(append)) else {
        panic!("the batch was not saved")
    };
    let (position, epoch) = (appended.end, replica.get_epoch());
    let report = ReportProgress {
        received: position,
        epoch,
        is_diverged: true,
        diverged_origin: replica.compute_end_lineage().find_origin(position).map(Box::new),
        ..ReportProgress::default()
    };
    let confirmation = ConfirmAppend {
        acknowledged: SavedPosition { position, epoch },
        batch,
        ended_epochs: Vec::new(),
    };
    [Request::ConfirmAppend(confirmation), Request::ReportProgress(report)]
}

/// Sends `request` once, and returns whether the next leader gives its position.
fn gives_position_after(replica: &mut Replica, request: Request) -> bool {
    let _ = call_leader(replica, request);
    call_leader(&mut reboot_leader(replica), Request::GetSavedPosition).is_ok()
}

#[test]
fn older_disk_gives_no_position_once_a_late_writer_or_worker_has_reported() {
    for (is_session_lost, other_record_count) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        for request_index in [0, 1] {
            let (mut replica, append) = start_leader();
            let mut older = reboot_leader(&replica);
            let append = if is_session_lost { open_writer(&mut replica) } else { append };
            let request = save_append(&mut replica, append)[request_index].clone();
            let mut append = open_writer(&mut older);
            if other_record_count > 0 {
                append.batch = append.batch.repeat(other_record_count).into();
                save_append(&mut older, append);
            }
            assert!(!gives_position_after(&mut older, request.clone()), "{request:?}");
            let problems = older.get_status().problems;
            assert!(problems.iter().any(|problem| problem.kind == LOST_RECORDS_PROBLEM));

            let mut older = reboot_leader(&older);
            let term = older.get_status().term;
            join_recovery(&mut older, term);
            force_trust(&mut older);
            run_timers(&mut older, Duration::from_secs(3)..Duration::from_secs(6));
            assert_ne!(older.get_epoch(), replica.get_epoch());
            assert!(gives_position_after(&mut older, request));
        }
    }
}

#[test]
fn report_of_a_retained_batch_stops_no_rebooted_log() {
    for is_session_closed in [false, true] {
        let (mut replica, append) = start_leader();
        let writer = append.writer;
        let requests = save_append(&mut replica, append);
        let mut replica = reboot_leader(&replica);
        let append = open_writer(&mut replica);
        let later_requests = save_append(&mut replica, append);
        if is_session_closed {
            let request = surgepage_protocol::control::log::CloseWriter { writer };
            call_leader(&mut replica, Request::CloseWriter(request)).unwrap();
        }
        for request in requests.into_iter().chain(later_requests) {
            assert!(gives_position_after(&mut replica, request));
        }
    }
}

/// Returns the report of a worker that follows `replica`, and has received nothing.
fn create_report(replica: &Replica) -> ReportProgress {
    let lineage = replica.compute_end_lineage();
    let (epoch, ended_epochs) = (lineage.get_epoch(), lineage.list_ended_epochs());
    ReportProgress { epoch, ended_epochs, ..ReportProgress::default() }
}

/// Returns the leader of the epoch that a forced recovery begins from the state of `replica`.
fn recover_leader(replica: &Replica) -> Replica {
    let mut replica = reboot_leader(replica);
    let term = replica.get_status().term;
    join_recovery(&mut replica, term);
    force_trust(&mut replica);
    run_timers(&mut replica, Duration::from_secs(3)..Duration::from_secs(6));
    replica
}

fn has_problem(replica: &Replica, kind: &str) -> bool {
    replica.get_status().problems.iter().any(|problem| problem.kind == kind)
}

#[test]
fn worker_or_replica_of_a_later_epoch_stops_the_log() {
    for is_worker in [false, true] {
        let (mut replica, _) = start_leader();
        let later = recover_leader(&replica);
        if is_worker {
            let _ = call_leader(&mut replica, Request::ReportProgress(create_report(&later)));
        } else {
            replica.handle_peer_view(ReplicaId(1), &later.build_log_view());
        }
        call_leader(&mut replica, Request::GetSavedPosition).unwrap_err();
        assert!(has_problem(&replica, LOST_RECORDS_PROBLEM));
        let map = replica.get_shard_map().unwrap().decode_map().unwrap();
        let request = Request::ReplaceShardMap(ShardMap { version: 2, ..map }.into());
        call_leader(&mut replica, request).unwrap_err();
    }
}

#[test]
fn worker_of_an_ended_epoch_stops_no_rebooted_log() {
    let (replica, _) = start_leader();
    let report = ReportProgress { received: Position(1000), ..create_report(&replica) };
    let mut later = reboot_leader(&recover_leader(&replica));
    call_leader(&mut later, Request::ReportProgress(report)).unwrap_err();
    call_leader(&mut later, Request::GetSavedPosition).unwrap();
    assert!(has_problem(&later, "store_diverged"));
}

#[test]
fn shard_map_that_the_log_lacks_allows_a_forced_recovery() {
    let (mut replica, _) = start_leader();
    for (shard_map_version, expected) in [(1, false), (2, true)] {
        let report = ReportProgress { shard_map_version, ..create_report(&replica) };
        call_leader(&mut replica, Request::ReportProgress(report)).unwrap();
        let log = ReplicaLog {
            status: replica.get_status().into_replica_status(Position(0)),
            lineage: replica.compute_end_lineage(),
        };
        assert_eq!(RecoveryPlan::new(vec![log]).is_needed(), expected);
    }
    // The log still takes appends, which other disks would lose.
    call_leader(&mut replica, Request::GetSavedPosition).unwrap();
    assert!(
        replica.get_status().problems.iter().all(|problem| !problem.cause.contains("put back"))
    );
}

#[test]
fn replica_that_restarts_in_a_forced_recovery_begins_no_epoch() {
    let (mut replica, _) = start_leader();
    let term = replica.get_status().term;
    join_recovery(&mut replica, term);
    force_trust(&mut replica);
    run_until_idle(&mut replica);
    let restarted = reboot_leader(&replica);
    assert!(!restarted.is_leader() && has_problem(&restarted, INTERRUPTED_RECOVERY_PROBLEM));
    assert!(recover_leader(&restarted).is_leader());
}
