//! How turns and the steps of started reads share a worker, on a simulated clock.

#![allow(clippy::disallowed_methods, reason = "any start time will do")]

use surgepage_config::ClusterConfig;
use surgepage_format::PageId;
use surgepage_format::native::{NativeFormat, Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_protocol::WorkerId;
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_protocol::records::{RecordsFrame, RecordsHeader, encode_record_entry};
use surgepage_protocol::shard::ShardId;
use surgepage_store::StoreConfig;
use surgepage_store::simulated_disk::SimulatedDisk;

use super::tests::UnusedSink;
use super::*;
use crate::commits::CommitPacer;
use crate::disk_space::DiskSpaceMonitor;
use crate::log_state::LogState;
use crate::readiness::Readiness;

const CLIENT_COUNT: u32 = 32;
const TURN_PAGES: u32 = PAGES_PER_TURN as u32;

/// Returns a store in which a read of any page takes several steps of redo.
fn create_store(format: Arc<dyn RecordFormat>) -> Store {
    let config = StoreConfig::new(1, Position(0), 256 << 20);
    let mut store = SimulatedDisk::default().open_store(config, format).unwrap();
    store.add_shards([ShardId(0)]);
    store.finish_loading(ShardId(0), Position(0));
    let (mut record, mut entries, mut end) = (Vec::new(), Vec::new(), Position(0));
    let operation = Operation::Write { offset: 0, data: &[1] };
    encode_record(&mut record, PageId::new(1, 0), operation).unwrap();
    for block in (0..CLIENT_COUNT * TURN_PAGES).flat_map(|block| [block; 300]) {
        end = end + 1;
        let payload = &record[RECORD_HEADER_BYTES..];
        encode_record_entry(&mut entries, PageId::new(1, block), end, &[payload]);
    }
    let shard_set_digest = store.list_shards().compute_digest();
    let header = RecordsHeader { end, shard_set_digest, ..RecordsHeader::default() };
    store.ingest(&RecordsFrame { header, entries: &entries }).unwrap();
    store
}

/// Returns a worker in which each client has queued a whole turn of different pages.
fn create_loaded_worker(now: Instant) -> (ReadQueue, SharedState) {
    let format = Arc::new(NativeFormat::default());
    let (mut queue, store) = (ReadQueue::new(format.clone(), 64 << 20, now), create_store(format));
    let position = store.get_positions().received;
    for index in 0..CLIENT_COUNT {
        let client = queue.clients.add_client(Box::new(UnusedSink));
        let blocks = index * TURN_PAGES..(index + 1) * TURN_PAGES;
        let page_ids = &Vec::from_iter(blocks.map(|block| PageId::new(1, block).to_bytes()));
        let message =
            GetPages { position, epoch: ANY_EPOCH, wait_timeout: Duration::ZERO, page_ids };
        queue.clients.push_request(client, Request::for_pages(0, &message, ReadKind::Client, now));
    }
    let state = SharedState {
        id: WorkerId::default(),
        config: Arc::new(ClusterConfig::default()),
        store,
        assignment: Default::default(),
        log: LogState::new(position, None, now),
        readiness: Readiness::CatchingUp,
        expects_peer_versions: false,
        commits: CommitPacer::new(1 << 30, now),
        disk_space: DiskSpaceMonitor::new(1, now),
        peer_mismatches: Default::default(),
        outbox: Default::default(),
    };
    (queue, state)
}

#[test]
fn reads_of_several_short_steps_do_not_accumulate() {
    let mut now = Instant::now();
    let (mut queue, mut state) = create_loaded_worker(now);
    while queue.run_step(&mut state, now) {
        let started_count = queue.encoder.count_loading_reads();
        assert!(started_count <= 2 * PAGES_PER_TURN, "{started_count} reads are started");
        now += Duration::from_micros(10);
    }
    assert_eq!(queue.get_counters().pages_served, u64::from(CLIENT_COUNT * TURN_PAGES));
}

#[test]
fn costly_reads_delay_the_next_turn_for_a_bounded_time() {
    let start = Instant::now();
    let (mut queue, mut state) = create_loaded_worker(start);
    queue.run_step(&mut state, start);
    let started_count = queue.encoder.count_loading_reads();
    queue.run_step(&mut state, start + MAX_CONTINUATION_TIME);
    assert_eq!([started_count, queue.encoder.count_loading_reads()], [16, 32]);
}
