//! Drives a worker's loads and repairs with scripted replies.

use std::time::Duration;

use bytes::Bytes;
use surgepage_config::ClusterConfig;
use surgepage_format::native::{Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_format::{PageId, Position};
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::records::{RecordsFrame, RecordsHeader, encode_record_entry};
use surgepage_protocol::shard::ShardId;
use surgepage_store::Store;

use crate::follower::tests::{StubHost, create_cluster_worker, create_worker_with};
use crate::*;

const PAGE_ID: PageId = PageId::new(1, 0);

/// Returns the frame after the received position of `store`, with one record of [`PAGE_ID`].
fn build_next_frame(store: &Store) -> (RecordsHeader, Bytes) {
    let (mut record, mut entries) = (Vec::new(), Vec::new());
    encode_record(&mut record, PAGE_ID, Operation::Write { offset: 0, data: &[1] }).unwrap();
    let start = store.get_positions().received;
    let end = start + record.len() as u64;
    encode_record_entry(&mut entries, PAGE_ID, end, &[&record[RECORD_HEADER_BYTES..]]);
    let shard_set_digest = store.list_shards().compute_digest();
    (
        RecordsHeader { start, end, saved: end, shard_set_digest, ..Default::default() },
        entries.into(),
    )
}

/// Runs `worker` for `duration` of simulated time. Returns the outputs that it has not answered.
fn run_worker(worker: &mut Worker<StubHost>, duration: Duration) -> Vec<Output> {
    let (end, mut outputs) = (worker.get_host_mut().now + duration, Vec::new());
    while worker.get_host_mut().now < end {
        worker.get_host_mut().now += Duration::from_millis(20);
        let now = worker.get_host_mut().now;
        worker.run_turn(now).unwrap();
        while let Some(output) = worker.poll_output() {
            match output {
                Output::Log(source, LogCommand::Connect(_)) => {
                    worker.handle_log_event(source, LogEvent::Connected)
                }
                output => outputs.push(output),
            }
        }
    }
    outputs
}

#[test]
fn repair_that_waits_for_disk_space_does_not_stop_replay() {
    let mut worker = create_worker_with(1, |store| {
        store.add_shards([ShardId(0)]);
        let marker = PageInterval::new(Position(0), true, PageContent::Damaged);
        store.install_page(PAGE_ID, Position(0), &marker).unwrap();
        store.finish_loading(ShardId(0), Position(0));
        let (header, entries) = build_next_frame(store);
        store.ingest(&RecordsFrame { header, entries: &entries }).unwrap();
    });
    let (mut subscription, mut call_id) = (None, None);
    for output in run_worker(&mut worker, Duration::from_millis(200)) {
        match output {
            Output::Log(source, LogCommand::Subscribe(id, _)) => subscription = Some((source, id)),
            Output::Call(id, Call::ReconstructPages { .. }) => call_id = Some(id),
            _ => {}
        }
    }
    let end = worker.reserve_repair_end([PAGE_ID].into());
    let ((source, id), (header, entries)) =
        (subscription.unwrap(), build_next_frame(worker.get_store()));
    for message in [
        SubscriptionMessage::Reply(Ok(Lineage::default())),
        SubscriptionMessage::Records(header, entries),
    ] {
        worker.handle_log_event(source, LogEvent::Message(id, message));
    }
    // This much allows replay, but no installation.
    worker.get_host_mut().free_bytes = 12 << 20;
    run_worker(&mut worker, Duration::from_millis(200));
    assert_eq!(worker.get_store().get_positions().received, header.end);
    assert_eq!(worker.get_store().get_usage().pending_page_count, 1);

    let pages = vec![(PAGE_ID, vec![PageInterval::new(end, true, PageContent::Absent)])];
    let reply = CallReply::ReconstructedPages(ReconstructedPages { end, pages });
    let now = worker.get_host_mut().now;
    worker.handle_call_result(now, call_id.unwrap(), Ok(reply));
    run_worker(&mut worker, Duration::from_secs(5));
    assert_eq!(worker.get_status().pages_repaired, 0);
    assert_eq!(worker.get_store().get_replayed_position(), header.end);

    worker.get_host_mut().free_bytes = 1 << 30;
    run_worker(&mut worker, Duration::from_secs(5));
    assert_eq!(
        (worker.get_status().pages_repaired, worker.get_status().pending_page_count),
        (1, 0)
    );
}

#[test]
fn empty_store_copies_from_a_peer_only_if_the_leader_will_trim_the_whole_log() {
    let saved = Position(100);
    for is_limit_withdrawn in [false, true] {
        let (mut worker, mut has_asked_peer) = (create_worker_with(2, |_| {}), false);
        for round in 0..100 {
            let trim_limit = if is_limit_withdrawn && round >= 3 { Position(0) } else { saved };
            for output in run_worker(&mut worker, Duration::from_millis(100)) {
                has_asked_peer |= matches!(output, Output::Call(_, Call::ListPages { .. }));
                if let Output::Call(id, Call::GetLeaderStatus) = output {
                    let status = ReplicaStatus {
                        saved,
                        horizon: saved,
                        trim_limit,
                        has_started_empty: true,
                        ..Default::default()
                    };
                    let now = worker.get_host_mut().now;
                    worker.handle_call_result(now, id, Ok(CallReply::LeaderStatus(status.into())));
                }
            }
        }
        assert_eq!(has_asked_peer, !is_limit_withdrawn);
        assert_eq!(worker.get_store().list_shards().0.len(), usize::from(is_limit_withdrawn));
    }
}

#[test]
fn one_load_takes_all_lost_shards_although_their_peers_answer_after_the_survey() {
    const REPLY_DELAY_TURNS: usize = 40;
    let config = ClusterConfig { archive: Some(Default::default()), ..ClusterConfig::default() };
    let shard_servers = Vec::from_iter((0..64).map(|shard| vec![0, 1 + shard % 8]));
    let (mut worker, saved) =
        (create_cluster_worker(config, &shard_servers, |_| {}), Position(100));
    let mut replies = Vec::new();
    for turn in 0..10 * REPLY_DELAY_TURNS {
        for output in run_worker(&mut worker, Duration::from_millis(20)) {
            let Output::Call(id, call) = output else { continue };
            let (delay, result) = match call {
                Call::GetLeaderStatus => {
                    let status = ReplicaStatus { saved, horizon: saved, ..Default::default() };
                    (0, Ok(CallReply::LeaderStatus(status.into())))
                }
                Call::ListPages { .. } => (REPLY_DELAY_TURNS, Err(CallError("empty".to_owned()))),
                Call::FindArchiveRange => (0, Ok(CallReply::ArchiveRange(Position(0)..=saved))),
                Call::StartReconstruction { shards, .. } => return assert_eq!(shards.0.len(), 64),
                _ => continue,
            };
            replies.push((turn + delay, id, result));
        }
        let now = worker.get_host_mut().now;
        for (_, id, result) in replies.extract_if(.., |(due_turn, ..)| *due_turn == turn) {
            worker.handle_call_result(now, id, result);
        }
    }
    panic!("no load from the archive started");
}

#[test]
fn shards_without_a_copy_are_loaded_before_those_that_a_peer_serves() {
    let config = ClusterConfig { archive: Some(Default::default()), ..ClusterConfig::default() };
    // Server 2 is down too.
    let shard_servers = Vec::from_iter((0..64).map(|shard| vec![0, 1 + u32::from(shard == 7)]));
    let (mut worker, saved) =
        (create_cluster_worker(config, &shard_servers, |_| {}), Position(100));
    for _ in 0..20 {
        for output in run_worker(&mut worker, Duration::from_millis(20)) {
            let Output::Call(id, call) = output else { continue };
            let result = match call {
                Call::GetLeaderStatus => {
                    let status = ReplicaStatus { saved, horizon: saved, ..Default::default() };
                    Ok(CallReply::LeaderStatus(status.into()))
                }
                Call::ListPages { peer, .. } if peer.server.0 == 2 => {
                    Err(CallError("connection refused".to_owned()))
                }
                Call::ListPages { .. } => Ok(CallReply::PageList(Default::default())),
                Call::FindArchiveRange => Ok(CallReply::ArchiveRange(Position(0)..=saved)),
                Call::StartReconstruction { .. } => {
                    return assert_eq!(worker.get_store().list_shards().0, [ShardId(7)].into());
                }
                _ => continue,
            };
            let now = worker.get_host_mut().now;
            worker.handle_call_result(now, id, result);
        }
    }
    panic!("no load from the archive started");
}
