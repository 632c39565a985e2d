//! A page server worker as the log sees it: it follows its shards' records, checkpoints, reports,
//! and now and then restarts from its checkpoint.

use surgepage_format::native::NativeFormat;
use surgepage_format::{PageId, Position, RecordFormat, RecordSink, Truncation};
use surgepage_log::{Reply, Request};
use surgepage_protocol::control::progress::{ReportProgress, Resource, ResourceLimit};
use surgepage_protocol::records::{RecordsHeader, encode_record_entry, encode_truncation_entry};
use surgepage_protocol::shard::{ShardId, ShardMap, ShardSet};
use surgepage_protocol::{ServerId, WorkerId};

use crate::log::checker::LogChecker;
use crate::log::follow_redirect;
use crate::log::replica::ReplicaMachine;
use crate::world::{Address, Event, World};

pub struct SimulatedSubscriber {
    index: usize,
    shards: ShardSet,
    source: usize,
    leader: usize,
    unanswered_report_count: u32,
    report: ReportProgress,
}

impl SimulatedSubscriber {
    pub fn new(index: usize, world: &mut World) -> Self {
        world.schedule_within(0..10_000, Event::Tick(Address::Subscriber(index)));
        let worker = WorkerId { server: ServerId(index as u32), index: 0 };
        let start = world.config.start_position;
        let report = ReportProgress {
            worker,
            is_serving: true,
            received: start,
            checkpointed: start,
            applied: start,
            ..ReportProgress::default()
        };
        let shards = ShardMap::build_initial(&world.config).list_shards(worker);
        Self { index, shards, source: 0, leader: 0, unanswered_report_count: 0, report }
    }

    pub fn get_received(&self) -> Position {
        self.report.received
    }

    pub fn handle_tick(
        &mut self,
        replicas: &mut [ReplicaMachine],
        world: &mut World,
        log: &LogChecker,
    ) {
        let address = Address::Subscriber(self.index);
        let checkpointed = self.report.checkpointed;
        assert!(
            log.trim_position <= checkpointed,
            "P1: the log is trimmed past checkpoint {checkpointed}"
        );
        if world.draw_bool(0.002) {
            self.report.received = checkpointed;
            return world.schedule_within(0..1_500_000, Event::Tick(address));
        }
        world.schedule_within(0..20_000, Event::Tick(address));
        while self.receive_frames(replicas, world, log) {}
        if world.draw_bool(0.05) {
            self.report.applied = checkpointed;
            self.report.checkpointed = self.report.received;
        }
        let window_bytes = world.config.max_apply_lag.as_u64();
        let position_limit = self.report.applied + window_bytes;
        self.report.limits =
            vec![ResourceLimit { resource: Resource::ApplyLag, position_limit, window_bytes }];
        self.unanswered_report_count += 1;
        if self.unanswered_report_count.is_multiple_of(10) {
            self.leader = world.draw_replica();
        }
        world.send_request(address, self.leader, Request::ReportProgress(self.report.clone()));
    }

    pub fn handle_reply(&mut self, reply: Reply, world: &mut World) {
        self.unanswered_report_count = 0;
        follow_redirect(&mut self.leader, &reply, world);
    }

    /// Returns whether the received position advanced.
    fn receive_frames(
        &mut self,
        replicas: &mut [ReplicaMachine],
        world: &mut World,
        log: &LogChecker,
    ) -> bool {
        let start = self.report.received;
        let is_connected =
            world.is_connected(Address::Replica(self.source), Address::Subscriber(self.index));
        match replicas[self.source].read_frames(start, &self.shards, world) {
            Ok(frames) if is_connected => {
                for (header, entries) in frames {
                    assert_eq!(header.start, self.report.received, "P2: a gap between frames");
                    check_frame(&header, &entries, &self.shards, world, log);
                    self.report.received = header.end;
                }
            }
            _ => self.source = world.draw_replica(),
        }
        self.report.received > start
    }
}

/// Checks that a frame holds exactly the saved records of `shards` in its range.
fn check_frame(
    header: &RecordsHeader,
    entries: &[u8],
    shards: &ShardSet,
    world: &World,
    log: &LogChecker,
) {
    let saved = log.get_commit().position.max(world.config.start_position);
    assert!(header.end <= saved, "P2: a frame ends at {}, past the saved log", header.end);
    let mut expected =
        ExpectedEntries { shards, shard_count: world.config.shard_count, entries: Vec::new() };
    for batch in
        log.iterate_batches_after(header.start).take_while(|batch| batch.start < header.end)
    {
        let result = NativeFormat::default().split_batch(batch.start, batch.records, &mut expected);
        result.expect("saved batches are valid");
    }
    assert!(entries == expected.entries, "P2: wrong records in the frame {header:?}");
}

struct ExpectedEntries<'a> {
    shards: &'a ShardSet,
    shard_count: u32,
    entries: Vec<u8>,
}

impl RecordSink for ExpectedEntries<'_> {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        if self.shards.0.contains(&ShardId::for_page(page_id, self.shard_count)) {
            encode_record_entry(&mut self.entries, page_id, position, payload_parts);
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        encode_truncation_entry(&mut self.entries, position, truncation);
    }
}
