//! A worker whose preferred replica is behind a congested link, such as that of a relay.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::progress::ProgressReply;
use surgepage_protocol::shard::ShardId;

use super::*;

/// The leader slows writers once every copy of a shard is this far behind.
const THROTTLED_LAG_MILLIS: u64 = 250;

const FAULT_MILLIS: Range<u64> = 1000..15_000;
const FINAL_MILLIS: Range<u64> = 21_000..25_000;

/// A connection to a replica. The log grows by one byte in each millisecond.
#[derive(Default)]
struct Link {
    replica: ReplicaId,
    /// With the digest of its shards, and the end of its last frame.
    subscription: Option<(SubscriptionId, u64, Position)>,
    /// Each with the time of its arrival.
    events: VecDeque<(u64, LogEvent)>,
}

/// Runs a worker whose messages from replica 0 take `delay_millis` during the fault. Returns its
/// longest lag, and the replicas that feed it in [`FINAL_MILLIS`].
/// All other messages take `base_millis`.
fn run_fault(delay_millis: u64, base_millis: u64) -> (u64, Vec<ReplicaId>) {
    let log_replicas = Vec::from_iter(
        (0..3).map(|id| LogReplicaConfig { id: ReplicaId(id), ..Default::default() }),
    );
    let config = ClusterConfig { log_replicas, ..Default::default() };
    let mut worker = create_cluster_worker(config, &[vec![0]], |store| {
        store.add_shards([ShardId(0)]);
        store.finish_loading(ShardId(0), Position(0));
    });
    for (id, class) in
        (0..).zip([SourceClass::Follower, SourceClass::Follower, SourceClass::Leader])
    {
        worker.handle_replica_class(ReplicaId(id), class);
    }
    let (mut links, mut max_lag_millis) = (BTreeMap::<SourceId, Link>::new(), 0);
    let mut final_replicas = BTreeSet::new();
    for millis in 0..FINAL_MILLIS.end {
        worker.get_host_mut().now += Duration::from_millis(1);
        let (now, saved) = (worker.get_host_mut().now, Position(millis));
        let get_arrival_time = |replica| {
            let is_slow = replica == ReplicaId(0) && FAULT_MILLIS.contains(&millis);
            millis + if is_slow { delay_millis } else { base_millis }
        };
        worker.run_turn(now).unwrap();
        while let Some(output) = worker.poll_output() {
            match output {
                Output::Log(source, LogCommand::Connect(replica)) => {
                    let events = [(get_arrival_time(replica), LogEvent::Connected)].into();
                    links.insert(source, Link { replica, subscription: None, events });
                }
                Output::Log(source, LogCommand::Subscribe(id, request)) => {
                    let link = links.get_mut(&source).unwrap();
                    let digest = request.shards.unwrap().compute_digest();
                    link.subscription = Some((id, digest, request.start));
                    let reply = SubscriptionMessage::Reply(Ok(build_lineage(&[(0, 1)])));
                    let event = LogEvent::Message(id, reply);
                    link.events.push_back((get_arrival_time(link.replica), event));
                }
                Output::Log(source, LogCommand::Unsubscribe) => {
                    links.get_mut(&source).unwrap().subscription = None
                }
                Output::Log(source, LogCommand::Disconnect) => drop(links.remove(&source)),
                Output::Call(id, Call::ReportProgress(_)) => {
                    let saved = Position(millis.saturating_sub(base_millis));
                    let reply = ProgressReply { saved, epoch: Epoch(7), ..Default::default() };
                    worker.handle_call_result(now, id, Ok(CallReply::Progress(reply)))
                }
                Output::Call(id, Call::SaveLineage(_)) => {
                    worker.handle_call_result(now, id, Ok(CallReply::Done(())))
                }
                _ => {}
            }
        }
        for (&source, link) in &mut links {
            if let Some((id, shard_set_digest, start)) = link.subscription {
                final_replicas.extend(FINAL_MILLIS.contains(&millis).then_some(link.replica));
                let header = RecordsHeader {
                    start,
                    end: saved,
                    saved,
                    shard_set_digest,
                    ..Default::default()
                };
                let event =
                    LogEvent::Message(id, SubscriptionMessage::Records(header, Bytes::new()));
                link.events.push_back((get_arrival_time(link.replica), event));
                link.subscription = Some((id, shard_set_digest, saved));
            }
            while let Some((_, event)) = link.events.pop_front_if(|(time, _)| *time <= millis) {
                worker.handle_log_event(source, event);
            }
        }
        let lag_millis = saved.bytes_since(worker.get_store().get_positions().received);
        max_lag_millis = max_lag_millis.max(lag_millis);
    }
    (max_lag_millis, final_replicas.into_iter().collect())
}

#[test]
fn return_to_a_source_that_is_still_slow_slows_no_writer() {
    for delay_millis in [150, 300, 900] {
        let (max_lag_millis, replicas) = run_fault(delay_millis, 0);
        assert!(max_lag_millis < THROTTLED_LAG_MILLIS, "{delay_millis}: {max_lag_millis} ms");
        assert_eq!(replicas, [ReplicaId(0)]);
    }
}

#[test]
fn worker_that_is_far_from_all_replicas_returns_to_its_source() {
    let (_, replicas) = run_fault(2000, 150);
    assert_eq!(replicas, [ReplicaId(0)]);
}
