//! Drives a worker's log sources with scripted replies.

mod slow_link;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use surgepage_config::{ClusterConfig, LogReplicaConfig};
use surgepage_format::Position;
use surgepage_format::native::NativeFormat;
use surgepage_protocol::control::log::{ReplicaStatus, Subscribe};
use surgepage_protocol::disk_counters::DiskCounters;
use surgepage_protocol::lineage::{Lineage, Origin};
use surgepage_protocol::records::RecordsHeader;
use surgepage_protocol::shard::{ShardCopies, ShardMap};
use surgepage_protocol::{Epoch, ServerId, Term, WorkerId};
use surgepage_store::simulated_disk::SimulatedDisk;
use surgepage_store::{IoRequest, Store, StoreConfig, StoreFile};

use crate::*;

const SAVED: Position = Position(100);

/// A host whose disk finishes no request.
pub(crate) struct StubHost {
    pub now: Instant,
    pub free_bytes: u64,
}

impl Host for StubHost {
    fn read_clock(&self) -> Instant {
        self.now
    }
    fn push_io(&mut self, _: IoRequest) {}
    fn submit_io(&mut self) {}
    fn take_io_completion(&mut self) -> Option<(IoRequest, io::Result<()>)> {
        None
    }
    fn get_background_backlog(&self) -> usize {
        0
    }
    fn set_target_queue_delay(&mut self, _: Duration) {}
    fn get_disk_counters(&self) -> DiskCounters {
        DiskCounters::default()
    }
    fn measure_disk_space(&self) -> io::Result<DiskSpace> {
        Ok(DiskSpace { free_bytes: self.free_bytes, total_bytes: 1 << 40 })
    }
    fn reserve_space(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }
    fn release_reserved_space(&mut self) {}
    fn punch_hole(&mut self, _: StoreFile, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }
    fn update_evictable_limit(&mut self, _: u64, _: Instant) -> u64 {
        u64::MAX
    }
    fn has_spare_memory(&self) -> bool {
        true
    }
}

/// Creates an empty worker that is to copy one shard from a peer.
fn create_worker() -> Worker<StubHost> {
    create_worker_with(2, |_| {})
}

/// Creates the first of the `copy_count` workers of one shard, with the store that `edit_store` leaves.
pub(crate) fn create_worker_with(
    copy_count: u32,
    edit_store: impl FnOnce(&mut Store),
) -> Worker<StubHost> {
    create_cluster_worker(ClusterConfig::default(), &[Vec::from_iter(0..copy_count)], edit_store)
}

/// Creates the worker of server 0, in a cluster in which each shard has these `shard_servers`.
#[expect(clippy::disallowed_methods, reason = "only differences from this instant matter")]
pub(crate) fn create_cluster_worker(
    config: ClusterConfig,
    shard_servers: &[Vec<u32>],
    edit_store: impl FnOnce(&mut Store),
) -> Worker<StubHost> {
    let shard_count = shard_servers.len() as u32;
    let mut log_replicas = config.log_replicas.clone();
    log_replicas.resize(log_replicas.len().max(1), LogReplicaConfig::default());
    let policy = "eager".to_owned();
    let config = ClusterConfig { shard_count, log_replicas, policy, ..config };
    let (id, format) = (WorkerId::default(), Arc::new(NativeFormat::default()));
    let store_config = StoreConfig::new(shard_count, Position(0), 64 << 20);
    let mut store = SimulatedDisk::default().open_store(store_config, format.clone()).unwrap();
    edit_store(&mut store);
    let settings = WorkerSettings {
        id,
        config: Arc::new(config),
        format,
        data_directory: Default::default(),
        worker_count: 1,
        reply_bytes: 1 << 20,
        index_step_bytes: INDEX_STEP_BYTES,
        seed: 0,
    };
    let (lineage, rebuild_reason, corrupt_store_path) = Default::default();
    let opened = OpenedStore { store, lineage, rebuild_reason, corrupt_store_path };
    let host = StubHost { now: Instant::now(), free_bytes: 1 << 40 };
    let mut worker = Worker::new(settings, opened, host).unwrap();
    let shards = shard_servers.iter().map(|servers| ShardCopies {
        serving: servers.iter().map(|&id| WorkerId { server: ServerId(id), index: 0 }).collect(),
        ..ShardCopies::default()
    });
    let map = ShardMap { version: 1, shards: shards.collect(), ..ShardMap::default() };
    worker.handle_shard_map(AssignedShards::new(Arc::new(map), id));
    worker
}

/// Runs `worker` for a simulated second, and returns its last subscription. Its peer answers only
/// the first check.
fn run_worker(worker: &mut Worker<StubHost>) -> Option<(SourceId, SubscriptionId, Subscribe)> {
    let mut subscription = None;
    for _ in 0..50 {
        worker.get_host_mut().now += Duration::from_millis(20);
        let now = worker.get_host_mut().now;
        worker.run_turn(now).unwrap();
        while let Some(output) = worker.poll_output() {
            match output {
                Output::Log(source, LogCommand::Connect(_)) => {
                    worker.handle_log_event(source, LogEvent::Connected)
                }
                Output::Log(source, LogCommand::Subscribe(id, request)) => {
                    subscription = Some((source, id, request))
                }
                Output::Call(id, Call::GetLeaderStatus) => {
                    let status = ReplicaStatus {
                        saved: SAVED,
                        horizon: SAVED,
                        trimmed: SAVED,
                        ..Default::default()
                    };
                    worker.handle_call_result(now, id, Ok(CallReply::LeaderStatus(status.into())))
                }
                Output::Call(id, Call::ListPages { request, .. }) if request.cursor > 0 => {
                    worker.handle_call_result(now, id, Ok(CallReply::PageList(Default::default())))
                }
                Output::Call(id, Call::SaveLineage(_)) => {
                    worker.handle_call_result(now, id, Ok(CallReply::Done(())))
                }
                _ => {}
            }
        }
    }
    subscription
}

#[test]
fn skipped_position_takes_its_origin_only_from_a_replica_that_has_saved_it() {
    let origin = Origin { epoch: Epoch(7), term: Term(1) };
    for (replica_saved, expected_origin) in [(Position(50), None), (SAVED, Some(origin))] {
        let (mut worker, mut lineage) = (create_worker(), Lineage::default());
        let (source, id, request) = run_worker(&mut worker).unwrap();
        assert_eq!((request.start, request.origin), (SAVED, None));
        lineage.start_term(Position(0), origin);
        let shard_set_digest = request.shards.unwrap().compute_digest();
        let header = RecordsHeader {
            start: SAVED,
            end: SAVED,
            saved: replica_saved,
            shard_set_digest,
            ..Default::default()
        };
        for message in [
            SubscriptionMessage::Reply(Ok(lineage)),
            SubscriptionMessage::Records(header, Bytes::new()),
        ] {
            worker.handle_log_event(source, LogEvent::Message(id, message));
        }
        run_worker(&mut worker);
        worker.handle_log_event(source, LogEvent::Failed("the replica has stopped".to_owned()));
        assert_eq!(run_worker(&mut worker).unwrap().2.origin, expected_origin);
    }
}

/// Returns the lineage of epoch 7 that has `terms`, each with its start.
fn build_lineage(terms: &[(u64, u64)]) -> Lineage {
    let mut lineage = Lineage::default();
    for &(start, term) in terms {
        lineage.start_term(Position(start), Origin { epoch: Epoch(7), term: Term(term) });
    }
    lineage
}

#[test]
fn later_lineage_of_a_subscription_never_changes_the_origin_of_received_records() {
    for (term_start, is_refused) in [(SAVED.0 - 1, true), (SAVED.0, false)] {
        let mut worker = create_worker();
        let (source, id, request) = run_worker(&mut worker).unwrap();
        let shard_set_digest = request.shards.unwrap().compute_digest();
        let (start, end, saved) = (SAVED, SAVED, SAVED);
        let header = RecordsHeader { start, end, saved, shard_set_digest, ..Default::default() };
        for message in [
            SubscriptionMessage::Reply(Ok(build_lineage(&[(0, 1)]))),
            SubscriptionMessage::Records(header, Bytes::new()),
            SubscriptionMessage::Reply(Ok(build_lineage(&[(0, 1), (term_start, 2)]))),
        ] {
            worker.handle_log_event(source, LogEvent::Message(id, message));
        }
        let mut subscription = run_worker(&mut worker);
        if !is_refused {
            worker.handle_log_event(source, LogEvent::Failed("the replica has stopped".to_owned()));
            subscription = run_worker(&mut worker);
        }
        assert_eq!(subscription.unwrap().2.origin, Some(Origin { epoch: Epoch(7), term: Term(1) }));
    }
}
