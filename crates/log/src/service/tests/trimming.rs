//! What trimming and leases may assume about the page servers' copies.

use surgepage_protocol::control::progress::{DiskCondition, Resource};

use super::*;

const WORKERS: [WorkerId; 3] = [
    WorkerId { server: ServerId(0), index: 0 },
    WorkerId { server: ServerId(1), index: 0 },
    WorkerId { server: ServerId(2), index: 0 },
];

fn build_map_request(replica: &Replica, copy_count: usize) -> Request {
    let mut map = replica.get_shard_map().unwrap().decode_map().unwrap();
    let create_server = |id| PageServerConfig { id, worker_count: 1, ..Default::default() };
    map.servers = WORKERS.iter().map(|worker| (&create_server(worker.server)).into()).collect();
    (map.version, map.shards[0].serving) = (map.version + 1, WORKERS[..copy_count].into());
    Request::ReplaceShardMap(map.into())
}

/// Returns a leader whose shard has two copies, and whose log has records of `byte_count` bytes.
fn start_leader_with_records(byte_count: u64) -> Replica {
    start_leader_with_reports(byte_count, |_| {})
}

fn start_leader_with_reports(byte_count: u64, edit_report: fn(&mut ReportProgress)) -> Replica {
    let (mut replica, append) = start_leader();
    let request = build_map_request(&replica, 2);
    send_request(&mut replica, request).unwrap();
    let mut batch = Vec::new();
    for block in 0..64 {
        let operation = Operation::Write { offset: 0, data: &[1; 8000] };
        encode_record(&mut batch, PageId::new(1, block), operation).unwrap();
    }
    let batch = Bytes::from(batch);
    for sequence in 1..=byte_count.div_ceil(batch.len() as u64) {
        report_checkpoints(&mut replica, edit_report);
        let append = Append { sequence, batch: batch.clone(), ..append.clone() };
        send_request(&mut replica, Request::Append(append)).unwrap();
    }
    report_checkpoints(&mut replica, edit_report);
    replica
}

fn report_checkpoints(replica: &mut Replica, edit_report: impl Fn(&mut ReportProgress)) {
    let saved = replica.get_status().saved;
    for worker in WORKERS {
        let mut report = ReportProgress {
            worker,
            is_serving: true,
            received: saved,
            checkpointed: saved,
            applied: saved,
            saved,
            ..Default::default()
        };
        edit_report(&mut report);
        send_request(replica, Request::ReportProgress(report)).unwrap();
    }
}

fn run_second(replica: &mut Replica, second: u64) {
    run_timers(replica, Duration::from_secs(second)..Duration::from_secs(second + 1));
}

#[test]
fn log_is_either_trimmed_or_gives_up_its_second_copies() {
    for (byte_count, may_trim) in [(1 << 20, false), (40 << 20, true)] {
        let mut replica = start_leader_with_records(byte_count);
        run_second(&mut replica, 0);
        assert_eq!(replica.get_safe_trim_position() > Position(0), may_trim);
        let request = build_map_request(&replica, 1);
        assert_eq!(send_request(&mut replica, request).is_err(), may_trim);
    }
}

#[test]
fn checkpoint_in_the_first_segment_allows_no_trimming() {
    let limit_checkpoint = |report: &mut ReportProgress| {
        report.checkpointed = report.checkpointed.min(Position(100));
    };
    let mut replica = start_leader_with_reports(40 << 20, limit_checkpoint);
    run_second(&mut replica, 0);
    assert_eq!(replica.get_trim_position(), Position(100));
    assert!(!replica.is_trimming_committed());
}

#[test]
fn proposed_map_with_one_copy_already_prevents_trimming() {
    let mut replica = start_leader_with_records(40 << 20);
    replica.handle_request(TOKEN, build_map_request(&replica, 1));
    replica.advance_time(START_TIME + Duration::from_millis(500));
    replica.handle_tick();
    assert!(replica.get_trim_position() > Position(0));
    assert_eq!(replica.get_safe_trim_position(), Position(0));
    run_second(&mut replica, 1);
    assert_eq!(replica.get_shard_map().unwrap().decode_map().unwrap().shards[0].serving.len(), 1);
    assert_eq!(replica.get_safe_trim_position(), Position(0));
}

#[test]
fn only_a_shortage_that_would_slow_writers_ends_a_lease() {
    // Worker 2 has no shard, and a copy is excluded if only its own disk is full.
    for (full_ids, is_ended) in [(&[2][..], false), (&[1], false), (&[0, 1], true)] {
        let mut replica = start_leader_with_records(1);
        let (position, duration) = (Position(0), Duration::from_secs(3600));
        let request = AcquireLease { lease: None, position, duration, tag: None };
        let request = WithHolder { request, holder: Holder::default() };
        send_request(&mut replica, Request::AcquireLease(request)).unwrap();
        for second in 0..ClusterConfig::default().history.as_secs() + 10 {
            report_checkpoints(&mut replica, |report| {
                let is_full = full_ids.contains(&report.worker.server.0);
                let usage = if is_full { 1.0 } else { 0.1 };
                report.disk = Some(DiskCondition { usage, ..Default::default() });
                report.scarce_resource = is_full.then_some(Resource::DiskSpace);
                let (resource, position_limit) = (Resource::DiskSpace, report.saved);
                let limit = ResourceLimit { resource, position_limit, window_bytes: 1 << 20 };
                report.limits.extend(is_full.then_some(limit));
            });
            run_second(&mut replica, second);
        }
        assert_eq!(replica.get_log().get_state().leases.is_empty(), is_ended, "{full_ids:?}");
    }
}
