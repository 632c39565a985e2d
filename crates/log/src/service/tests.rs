//! Tests of a single replica's leader, whose writes complete at once.

mod clients;
mod cluster_version;
mod conflicts;
mod log_creation;
mod lost_log;
mod metadata;
mod oversized_batches;
mod sessions;
mod trimming;

use std::ops::Range;

use bytes::Bytes;
use surgepage_config::{LogReplicaConfig, PageServerConfig};
use surgepage_format::native::{NativeFormat, Operation, encode_record};
use surgepage_format::{PageId, Position, RecordFormat};
use surgepage_protocol::control::holders::{CancelOpenWriter, Holder, WithHolder};
use surgepage_protocol::control::log::AcquireLease;
use surgepage_protocol::message::{Append, MAX_BATCH_BYTES};
use surgepage_protocol::{LeaseId, ReplicaId, ServerId, WorkerId};

use super::*;
use crate::storage::RecoveredLog;
use crate::{ArchiveEvent, LogState, Output, Replica, TICK_INTERVAL};

const TOKEN: RequestToken = RequestToken(0);
const START_TIME: Duration = Duration::from_millis(1200);

fn create_replica(id: u32, replica_count: u32) -> Replica {
    recover_replica(id, replica_count, |_| {})
}

fn recover_replica(
    id: u32,
    replica_count: u32,
    edit_log: impl FnOnce(&mut RecoveredLog),
) -> Replica {
    recover_replica_with_format(id, replica_count, Arc::new(NativeFormat::default()), edit_log)
}

fn recover_replica_with_format(
    id: u32,
    replica_count: u32,
    format: Arc<dyn RecordFormat>,
    edit_log: impl FnOnce(&mut RecoveredLog),
) -> Replica {
    let create_config = |id| LogReplicaConfig { id: ReplicaId(id), ..Default::default() };
    let config = ClusterConfig {
        log_replicas: (0..replica_count).map(create_config).collect(),
        page_servers: vec![PageServerConfig { worker_count: 1, ..PageServerConfig::default() }],
        shard_count: 1,
        ..ClusterConfig::default()
    };
    let (vote, commit, entries) = Default::default();
    let mut recovered = RecoveredLog {
        vote,
        state: LogState::new(Position(0)),
        commit,
        entries,
        damage: None,
        segment_start: None,
    };
    edit_log(&mut recovered);
    let mut replica = Replica::new(
        config.into(),
        ReplicaId(id),
        format,
        Limits::default(),
        recovered,
        1 + id as u64,
    );
    replica.gate.lease_duration = Duration::ZERO;
    replica
}

fn create_append(reply: Reply) -> Append {
    let Ok(Response::OpenedWriter(OpenedWriter { writer, .. })) = reply else {
        panic!("no session was opened: {reply:?}");
    };
    let mut batch = Vec::new();
    encode_record(&mut batch, PageId::new(1, 1), Operation::Truncate).unwrap();
    Append { writer, sequence: 1, expected_start: None, condition: None, batch: batch.into() }
}

/// Returns a leader, and the first append of an open session.
fn start_leader() -> (Replica, Append) {
    elect_leader(create_replica(0, 1))
}

/// Like [`start_leader`], for the only `replica` of a log.
fn elect_leader(mut replica: Replica) -> (Replica, Append) {
    replica.advance_time(Duration::from_secs(1));
    replica.advance_time(START_TIME);
    replica.handle_tick();
    run_until_idle(&mut replica);
    let reply = send_request(&mut replica, Request::OpenWriter(Default::default()));
    (replica, create_append(reply))
}

/// Completes every write, and returns the replies.
fn run_until_idle(replica: &mut Replica) -> Vec<(RequestToken, Reply)> {
    let mut output = Output::default();
    loop {
        replica.poll_output(&mut output);
        match output.writes.drain(..).count() {
            0 => return output.replies,
            write_count => replica.handle_writes_completed(write_count),
        }
    }
}

fn send_request(replica: &mut Replica, request: Request) -> Reply {
    replica.handle_request(TOKEN, request);
    run_until_idle(replica).into_iter().find(|(token, _)| *token == TOKEN).unwrap().1
}

#[test]
fn retry_of_a_saved_append_gets_its_position_while_the_backlog_is_full() {
    let (mut replica, append) = start_leader();
    let original_response = send_request(&mut replica, Request::Append(append.clone())).unwrap();
    let batch = Bytes::from(vec![0; MAX_BATCH_BYTES]);
    for sequence in 2..20 {
        let large_append = Append { sequence, batch: batch.clone(), ..append.clone() };
        replica.handle_request(RequestToken(sequence), Request::Append(large_append));
    }
    replica.handle_request(TOKEN, Request::Append(append));
    let replies = run_until_idle(&mut replica);
    assert!(replies.iter().any(|(_, reply)| matches!(reply, Err(ServiceError::Pushback { .. }))));
    assert!(replies.contains(&(TOKEN, Ok(original_response))), "{replies:?}");
}

#[test]
fn diverged_worker_stops_appends_until_its_server_leaves_the_shard_map() {
    let (mut replica, append) = start_leader();
    let map = replica.get_shard_map().unwrap().decode_map().unwrap();
    let server = PageServerConfig { id: ServerId(1), worker_count: 1, ..Default::default() };
    let servers = vec![map.servers[0].clone(), (&server).into()];
    let larger_map = ShardMap { version: 2, servers, ..map.clone() };
    send_request(&mut replica, Request::ReplaceShardMap(larger_map.into())).unwrap();
    let worker = WorkerId { server: server.id, index: 0 };
    let report = ReportProgress { worker, received: Position(1), ..ReportProgress::default() };
    send_request(&mut replica, Request::ReportProgress(report)).unwrap_err();
    send_request(&mut replica, Request::Append(append.clone())).unwrap_err();

    send_request(&mut replica, Request::ReplaceShardMap(ShardMap { version: 3, ..map }.into()))
        .unwrap();
    send_request(&mut replica, Request::Append(append)).unwrap();
}

/// Runs the timers during `elapsed`, which counts from [`START_TIME`].
fn run_timers(replica: &mut Replica, elapsed: Range<Duration>) {
    let mut now = elapsed.start;
    while now < elapsed.end {
        now += TICK_INTERVAL;
        replica.advance_time(START_TIME + now);
        replica.handle_tick();
        run_until_idle(replica);
    }
}

#[test]
fn removed_server_with_a_longer_log_stops_no_append() {
    let (mut replica, append) = start_leader();
    let worker = WorkerId { server: ServerId(1), index: 0 };
    let report = ReportProgress { worker, received: Position(1), ..ReportProgress::default() };
    let _ = send_request(&mut replica, Request::ReportProgress(report));
    send_request(&mut replica, Request::Append(append)).unwrap();
}

#[test]
fn diverged_worker_is_a_problem_until_it_stops_reporting() {
    let (mut replica, append) = start_leader();
    let report = ReportProgress { received: Position(1), ..ReportProgress::default() };
    send_request(&mut replica, Request::ReportProgress(report)).unwrap_err();
    assert_eq!(replica.get_status().problems[0].impact, Impact::Diverged);
    run_timers(&mut replica, Duration::ZERO..Duration::from_secs(4));
    assert_eq!(replica.get_status().problems, []);
    send_request(&mut replica, Request::Append(append)).unwrap();
}

#[test]
fn checkpoint_in_a_lost_log_is_not_counted() {
    let (mut replica, append) = start_leader();
    let end = Position(append.batch.len() as u64);
    send_request(&mut replica, Request::Append(append)).unwrap();
    for (epoch, expected) in [(Epoch(2), Position(0)), (replica.get_epoch(), end)] {
        let report =
            ReportProgress { epoch, received: end, checkpointed: end, ..Default::default() };
        send_request(&mut replica, Request::ReportProgress(report)).unwrap();
        assert_eq!(replica.list_reports().unwrap()[0].1.checkpointed, expected);
    }
}

#[test]
fn lease_is_refused_at_a_position_that_every_worker_has_reclaimed() {
    let (mut replica, append) = start_leader();
    send_request(&mut replica, Request::Append(append)).unwrap();
    let end = replica.get_log().get_end().position;
    let report = ReportProgress { received: end, oldest_readable: end, ..Default::default() };
    send_request(&mut replica, Request::ReportProgress(report)).unwrap();
    run_timers(&mut replica, Duration::ZERO..TICK_INTERVAL);
    let [old_reply, new_reply] = [Position(0), end].map(|position| {
        let request =
            AcquireLease { lease: None, position, duration: START_TIME, tag: Default::default() };
        let request = WithHolder { request, holder: Default::default() };
        send_request(&mut replica, Request::AcquireLease(request))
    });
    assert_eq!(
        old_reply,
        Err(ServiceError::TooOld { requested: Position(0), oldest_readable: end })
    );
    new_reply.unwrap();
}

#[test]
fn renewal_moves_no_lease_behind_what_every_worker_has_reclaimed() {
    let (mut replica, append) = start_leader();
    send_request(&mut replica, Request::Append(append)).unwrap();
    let end = replica.get_log().get_end().position;
    let report = ReportProgress { received: end, oldest_readable: end, ..Default::default() };
    send_request(&mut replica, Request::ReportProgress(report)).unwrap();
    run_timers(&mut replica, Duration::ZERO..TICK_INTERVAL);
    let mut acquire_lease = |lease, position| {
        let request = AcquireLease { lease, position, duration: START_TIME, tag: None };
        send_request(&mut replica, Request::AcquireLease(request.into()))
    };
    let Ok(Response::Lease(lease)) = acquire_lease(None, end) else { panic!("no lease") };
    assert_eq!(
        acquire_lease(Some(lease), Position(0)),
        Err(ServiceError::TooOld { requested: Position(0), oldest_readable: end })
    );
    assert_eq!(acquire_lease(Some(lease), end), Ok(Response::Lease(lease)));
}

/// Completes every write and delivers every message. Returns the replies.
fn run_replicas(replicas: &mut [Replica], mut output: Output) -> Vec<Reply> {
    for index in (0..replicas.len()).cycle().take(100) {
        replicas[index].poll_output(&mut output);
        replicas[index].handle_writes_completed(output.writes.drain(..).count());
        for (receiver, message) in output.messages.drain(..) {
            replicas[receiver.0 as usize].handle_message(message);
        }
    }
    output.replies.into_iter().map(|(_, reply)| reply).collect()
}

/// Returns replicas of which the first leads.
fn start_three_replicas() -> [Replica; 3] {
    let mut replicas = [0, 1, 2].map(|id| create_replica(id, 3));
    for time in [Duration::from_secs(1), START_TIME] {
        replicas.iter_mut().for_each(|replica| replica.advance_time(time));
    }
    replicas[0].handle_tick();
    run_replicas(&mut replicas, Output::default());
    replicas
}

#[test]
fn successor_wins_its_election_although_an_append_awaited_group_commit() {
    let mut replicas = start_three_replicas();
    let appends = [(); 2].map(|()| {
        replicas[0].handle_request(TOKEN, Request::OpenWriter(Default::default()));
        create_append(run_replicas(&mut replicas, Output::default()).remove(0))
    });
    for (append, expected_reply_count) in appends.into_iter().zip([1, 0]) {
        replicas[0].handle_request(TOKEN, Request::Append(append));
        assert_eq!(run_replicas(&mut replicas, Output::default()).len(), expected_reply_count);
    }
    let mut output = Output::default();
    replicas[0].begin_shutdown();
    replicas[0].poll_output(&mut output);
    replicas[0].advance_time(START_TIME + TICK_INTERVAL);
    let replies = run_replicas(&mut replicas, output);
    assert!(replicas[1..].iter().any(Replica::is_leader));
    assert!(matches!(replies[..], [Ok(Response::Appended(_))]), "{replies:?}");
}

#[test]
fn worker_ahead_of_the_log_is_no_problem_until_a_majority_confirms_the_leader() {
    let mut replicas = start_three_replicas();
    let has_diverged = |replica: &Replica| {
        replica.get_status().problems.iter().any(|problem| problem.impact == Impact::Diverged)
    };
    let report = ReportProgress { received: Position(1), ..ReportProgress::default() };
    replicas[0].handle_request(TOKEN, Request::ReportProgress(report));
    let mut undelivered_output = Output::default();
    replicas[0].advance_time(START_TIME + TICK_INTERVAL);
    replicas[0].poll_output(&mut undelivered_output);
    assert!(!has_diverged(&replicas[0]));
    run_replicas(&mut replicas, undelivered_output);
    assert!(has_diverged(&replicas[0]));
}

#[test]
fn control_entries_of_a_full_log_start_no_segment() {
    let (mut replica, _) = start_leader();
    replica.set_has_space(false);
    let max_count = (Limits::default().segment_bytes / crate::entry::ENTRY_HEADER_BYTES) as u32;
    let count = (1..max_count).find(|count| {
        replica.advance_time(START_TIME + Duration::from_millis(100) * *count);
        send_request(&mut replica, Request::GetSavedPosition).is_err()
    });
    assert!(count.is_some_and(|count| count > max_count / 10 * 9), "{count:?}");
    replica.set_has_space(true);
    send_request(&mut replica, Request::GetSavedPosition).unwrap();
}

#[test]
fn resent_sequence_number_gets_a_true_reply() {
    let (mut replica, append) = start_leader();
    let mut send_append = |sequence, batch: &Bytes| {
        send_request(
            &mut replica,
            Request::Append(Append { sequence, batch: batch.clone(), ..append.clone() }),
        )
    };
    let replies =
        Vec::from_iter((1..=65).map(|sequence| send_append(sequence, &append.batch).unwrap()));
    let mut other_batch = Vec::new();
    encode_record(&mut other_batch, PageId::new(1, 2), Operation::Truncate).unwrap();
    let other_batch = Bytes::from(other_batch);
    for sequence in [2, 65] {
        assert_eq!(send_append(sequence, &append.batch).unwrap(), replies[sequence as usize - 1]);
        assert!(matches!(send_append(sequence, &other_batch), Err(ServiceError::Invalid { .. })));
    }
    let expected_error = ServiceError::SequenceTooOld { expected_sequence: 66 };
    assert_eq!(send_append(1, &append.batch), Err(expected_error));

    let snapshot = crate::encode_postcard(replica.get_log().get_state());
    let state: LogState = postcard::from_bytes(&snapshot).unwrap();
    assert!(state.check_append(&Append { sequence: 2, batch: other_batch, ..append }).is_err());
}

#[test]
fn waiting_append_is_not_saved_while_the_archive_has_another_owner() {
    let (mut replica, append) = start_leader();
    replica.handle_request(TOKEN, Request::Append(append));
    replica.gate.has_archive = true;
    replica.handle_archive_event(ArchiveEvent::Conflict("another log".to_owned()));
    run_until_idle(&mut replica);
    assert_eq!(replica.get_status().log_end, Position(0));
    replica.handle_archive_event(ArchiveEvent::Verified(replica.get_epoch()));
    assert!(matches!(run_until_idle(&mut replica)[..], [(TOKEN, Ok(Response::Appended(_)))]));
}

#[test]
fn resend_that_cannot_be_compared_ends_its_session() {
    let (mut replica, append) = start_leader();
    send_request(&mut replica, Request::Append(append.clone())).unwrap();
    let mut replica = restart_leader(&replica, |state| {
        // An earlier release has neither the packed sessions of version 4 nor such a member.
        let version = surgepage_protocol::ProtocolVersion::V0_3;
        state.apply_control(ControlCommand::Annotate(Annotation::ClusterVersion(version)));
        let mut snapshot = crate::encode_postcard(state);
        let offset = snapshot.windows(15).position(|name| name == b"batch_checksums").unwrap();
        snapshot[offset] = b'_';
        *state = postcard::from_bytes(&snapshot).unwrap();
    });
    for sequence in [1, 2] {
        let request = Request::Append(Append { sequence, ..append.clone() });
        let reply = send_request(&mut replica, request);
        assert!(matches!(reply, Err(ServiceError::Fenced { .. })), "{reply:?}");
    }
}

/// Returns the leader of the next term, which starts from an edited snapshot of `replica`.
fn restart_leader(replica: &Replica, edit_state: impl FnOnce(&mut LogState)) -> Replica {
    let log = replica.get_log();
    let mut replica = recover_replica(0, 1, |recovered| {
        (recovered.vote, recovered.commit) = (log.get_durable_vote(), log.get_commit());
        recovered.state = postcard::from_bytes(&crate::encode_postcard(log.get_state())).unwrap();
        edit_state(&mut recovered.state);
    });
    run_timers(&mut replica, Duration::ZERO..Duration::from_secs(1));
    replica
}

#[test]
fn late_request_for_an_ended_session_opens_nothing_in_a_later_term() {
    let open_session = |replica: &mut Replica, key| {
        let holder = Holder { request_key: Some(key), ..Holder::default() };
        let request = OpenWriter { is_exclusive: true };
        send_request(replica, Request::OpenWriter(WithHolder { request, holder }))
    };
    let (mut replica, _) = start_leader();
    open_session(&mut replica, 1).unwrap();
    for request_key in [1, 2] {
        send_request(&mut replica, Request::CancelOpenWriter(CancelOpenWriter { request_key }))
            .unwrap();
    }
    let mut replica = restart_leader(&replica, |_| {});
    for key in [1, 2] {
        assert!(matches!(open_session(&mut replica, key), Err(ServiceError::Fenced { .. })));
    }
}

#[test]
fn ended_lease_of_version_1_is_known_to_have_been_granted() {
    let mut replica = restart_leader(&start_leader().0, |state| state.last_lease = LeaseId(1));
    let mut acquire_lease = |lease| {
        let request = AcquireLease {
            lease,
            position: Position(0),
            duration: Duration::from_secs(1),
            tag: None,
        };
        send_request(
            &mut replica,
            Request::AcquireLease(WithHolder { request, holder: Holder::default() }),
        )
    };
    for _ in 0..2 {
        assert!(matches!(acquire_lease(Some(LeaseId(1))), Err(ServiceError::LeaseEnded { .. })));
        assert!(matches!(acquire_lease(Some(LeaseId(2))), Err(ServiceError::Invalid { .. })));
        acquire_lease(None).unwrap();
    }
}

#[test]
fn loading_copy_must_checkpoint_past_every_earlier_trim_position() {
    let (mut replica, append) = start_leader();
    send_request(&mut replica, Request::Append(append)).unwrap();
    let saved = replica.get_status().saved;
    let mut map = replica.get_shard_map().unwrap().decode_map().unwrap();
    let create_server = |id| PageServerConfig { id, worker_count: 1, ..Default::default() };
    let workers = [0, 1, 2].map(|id| WorkerId { server: ServerId(id), index: 0 });
    map.servers = workers.iter().map(|worker| (&create_server(worker.server)).into()).collect();
    (map.version, map.shards[0].serving) = (2, workers[..2].into());
    replica.handle_request(TOKEN, Request::ReplaceShardMap(map.clone().into()));
    run_timers(&mut replica, Duration::ZERO..Duration::from_millis(100));
    let report = ReportProgress { is_serving: true, checkpointed: saved, ..Default::default() };
    for worker in map.shards[0].serving.clone() {
        let report = ReportProgress { worker, ..report.clone() };
        send_request(&mut replica, Request::ReportProgress(report)).unwrap();
    }
    run_timers(&mut replica, Duration::from_millis(100)..Duration::from_secs(1));
    assert_eq!(replica.get_trim_position(), saved);

    (map.version, map.shards[0].loading) = (3, workers[2..].into());
    replica.handle_request(TOKEN, Request::ReplaceShardMap(map.into()));
    run_timers(&mut replica, Duration::from_secs(1)..Duration::from_secs(2));
    assert_eq!(replica.get_trim_position(), Position(0));
    for (checkpointed, is_loaded) in [(Position(saved.0 - 1), false), (saved, true)] {
        let report = ReportProgress { shard_map_version: 3, checkpointed, ..report.clone() };
        assert_eq!(report.is_loaded(3, replica.get_min_checkpoint()), is_loaded);
    }
}

/// Returns a leader whose only shard has two serving copies and a loading one, with those workers.
fn start_leader_with_move() -> (Replica, [WorkerId; 3]) {
    let (mut replica, _) = start_leader();
    let mut map = replica.get_shard_map().unwrap().decode_map().unwrap();
    let create_server = |id| PageServerConfig { id, worker_count: 1, ..Default::default() };
    let workers = [0, 1, 2].map(|id| WorkerId { server: ServerId(id), index: 0 });
    map.servers = workers.iter().map(|worker| (&create_server(worker.server)).into()).collect();
    (map.shards[0].serving, map.shards[0].loading) = (workers[..2].into(), workers[2..].into());
    let map = ShardMap { version: 2, ..map };
    send_request(&mut replica, Request::ReplaceShardMap(map.into())).unwrap();
    (replica, workers)
}

#[test]
fn move_holds_only_the_log_that_its_target_needs() {
    let (mut replica, workers) = start_leader_with_move();
    let [source_checkpoint, target_checkpoint] = [200 << 20, 100 << 20].map(Position);
    for (second, is_load_deferred, expected) in
        [(0, false, target_checkpoint), (1, true, source_checkpoint)]
    {
        let checkpointed = source_checkpoint;
        let report = ReportProgress { is_serving: true, checkpointed, ..Default::default() };
        let target_report = ReportProgress {
            checkpointed: target_checkpoint,
            loading_shard_count: 1,
            is_load_deferred,
            ..report.clone()
        };
        for (worker, report) in workers.into_iter().zip([report.clone(), report, target_report]) {
            let request = Request::ReportProgress(ReportProgress { worker, ..report });
            send_request(&mut replica, request).unwrap();
        }
        run_timers(&mut replica, Duration::from_secs(second)..Duration::from_secs(second + 1));
        assert_eq!(replica.get_trim_position(), expected);
    }
}

/// Small batches can fill many segments with less than one segment's bytes of records.
#[test]
fn deferred_move_holds_a_short_log_only_while_it_has_space() {
    let (mut replica, workers) = start_leader_with_move();
    let checkpointed = Position(1 << 20);
    let report = ReportProgress { is_serving: true, checkpointed, ..Default::default() };
    let target_report =
        ReportProgress { loading_shard_count: 1, is_load_deferred: true, ..report.clone() };
    for (worker, report) in workers.into_iter().zip([report.clone(), report, target_report]) {
        let request = Request::ReportProgress(ReportProgress { worker, ..report });
        send_request(&mut replica, request).unwrap();
    }
    for (second, has_space, expected) in [(0, true, Position(0)), (1, false, checkpointed)] {
        replica.set_has_space(has_space);
        run_timers(&mut replica, Duration::from_secs(second)..Duration::from_secs(second + 1));
        assert_eq!(replica.get_trim_position(), expected);
    }
}
