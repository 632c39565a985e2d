//! Drives a store as a worker would, and checks every reply against the model.

use std::sync::Arc;

use fastrand::Rng;
use surgepage_format::native::Operation;
use surgepage_format::{PageId, Position};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};
use surgepage_protocol::shard::ShardId;
use surgepage_store::simulated_disk::SimulatedDisk;
use surgepage_store::{
    IoKind, IoRequest, ReadError, ReadKind, ReadReply, ReadRequest, Store, StoreConfig, StoreFile,
};

use crate::model::{ModelLog, TestFormat};

pub const SHARD_COUNT: u32 = 4;

pub fn list_all_shards() -> impl Iterator<Item = ShardId> {
    (0..SHARD_COUNT).map(ShardId)
}

#[derive(Default)]
pub struct Replies {
    pub unanswered_count: usize,
    pub checked_count: usize,
    pub errors: Vec<(ReadRequest, ReadError)>,
}

impl Replies {
    fn check_reply(&mut self, log: &ModelLog, reply: ReadReply<'_>) {
        self.unanswered_count -= 1;
        let ReadRequest { page_id, position, .. } = reply.request;
        if let Some(interval) = reply.interval {
            let mut content = interval.content.clone();
            assert!(content == log.get_page(page_id, interval.start), "{:?}", reply.request);
            for (position, payload) in interval.iter_records() {
                content.apply_record(&TestFormat, page_id, position, payload);
            }
            return assert!(content == log.get_page(page_id, position), "{:?}", reply.request);
        }
        let actual = match reply.result {
            Ok(None) => PageContent::Absent,
            Ok(Some(page)) => PageContent::Image(Box::new(*page)),
            Err(ReadError::RedoFailed) => PageContent::RedoFailed,
            Err(error) => return self.errors.push((reply.request, error)),
        };
        self.checked_count += 1;
        let expected = log.get_page(page_id, position);
        assert!(actual == expected, "wrong page for {:?}", reply.request);
        if reply.request.kind == ReadKind::Client && reply.last_change != position {
            let earlier_page = log.get_page(page_id, reply.last_change);
            assert!(actual == earlier_page, "wrong last_change for {:?}", reply.request);
        }
    }
}

pub struct Harness {
    pub store: Store,
    pub config: StoreConfig,
    pub disk: SimulatedDisk,
    pub log: ModelLog,
    pub horizon: Position,
    pub replies: Replies,
    pub random: Rng,
    /// How many of the next disk reads fail.
    pub failing_read_count: u32,
    /// Whether those reads return zeros instead of an error.
    pub is_read_failure_silent: bool,
    /// Every read that includes this offset of the image file fails.
    pub unreadable_image_offset: Option<u64>,
    /// The disk reads that [`Self::complete_request`] has completed.
    pub read_request_count: u64,
    unfinished_requests: Vec<IoRequest>,
}

impl Harness {
    pub fn new(seed: u64, memory_limit_bytes: u64) -> Self {
        let config = StoreConfig {
            segment_bytes: 128 << 10,
            ..StoreConfig::new(SHARD_COUNT, Position(0), memory_limit_bytes)
        };
        let mut disk = SimulatedDisk::default();
        let mut store = disk.open_store(config, Arc::new(TestFormat)).unwrap();
        store.add_shards(list_all_shards());
        list_all_shards().for_each(|shard| store.finish_loading(shard, Position(0)));
        let mut harness = Self {
            store,
            config,
            disk,
            log: ModelLog::default(),
            horizon: Position(0),
            replies: Replies::default(),
            random: Rng::with_seed(seed),
            failing_read_count: 0,
            is_read_failure_silent: false,
            unreadable_image_offset: None,
            read_request_count: 0,
            unfinished_requests: Vec::new(),
        };
        harness.commit();
        harness
    }

    pub fn append_insert(&mut self, page_id: PageId) {
        let value = vec![self.random.u8(..); self.random.usize(..200)];
        self.log.append_record(
            page_id,
            Operation::InsertOrSplit { key: self.random.u64(..), value: &value },
        );
    }

    pub fn ingest_frame(&mut self, max_record_count: usize) {
        let (start, shards) = (self.store.get_positions().received, self.store.list_shards());
        let is_held = |page_id| shards.0.contains(&ShardId::for_page(page_id, SHARD_COUNT));
        let (end, entries) = self.log.encode_entries(start, max_record_count, is_held);
        let header = RecordsHeader {
            start,
            end,
            horizon: self.horizon,
            shard_set_digest: shards.compute_digest(),
            ..RecordsHeader::default()
        };
        self.store.ingest(&RecordsFrame { header, entries: &entries }).unwrap();
    }

    pub fn start_read(&mut self, page_id: PageId, position: Position, kind: ReadKind) {
        self.replies.unanswered_count += 1;
        let request = ReadRequest { token: 0, page_id, position, kind };
        self.store.prefetch_reads([page_id]);
        self.store.start_read(request, |reply| self.replies.check_reply(&self.log, reply));
    }

    pub fn run_read_step(&mut self) -> bool {
        self.store.run_read_step(|reply| self.replies.check_reply(&self.log, reply))
    }

    /// Completes a random one of the outstanding disk requests.
    pub fn complete_request(&mut self) -> bool {
        self.unfinished_requests.extend(std::iter::from_fn(|| self.store.poll_io()));
        let Some(index) = self.random.choice(0..self.unfinished_requests.len()) else {
            return false;
        };
        let mut request = self.unfinished_requests.swap_remove(index);
        self.disk.execute_request(&mut request);
        self.read_request_count += u64::from(request.kind == IoKind::Read);
        let has_failed = request.kind == IoKind::Read && self.failing_read_count > 0;
        self.failing_read_count -= u32::from(has_failed);
        let range = request.offset..request.offset + request.buffer.len() as u64;
        let is_unreadable = (request.kind, request.file) == (IoKind::Read, StoreFile::Images)
            && self.unreadable_image_offset.is_some_and(|offset| range.contains(&offset));
        if has_failed {
            request.buffer.fill(0);
        }
        let has_error = is_unreadable || (has_failed && !self.is_read_failure_silent);
        self.store.complete_io(request.tag, request.buffer, !has_error);
        true
    }

    /// Zeroes the space that the store calls free, as a worker on a full disk does.
    pub fn deallocate_free_space(&mut self) {
        for file in StoreFile::ALL {
            let mut offset = 0;
            while let Some(range) = self.store.find_free_range(file, offset) {
                offset = range.end;
                self.disk.zero_range(file, range);
            }
        }
    }

    /// Runs until nothing is left to do, with oldest-first replay up to `max_position`.
    pub fn run_until_idle(&mut self, max_position: Position) {
        while self.run_read_step()
            | self.store.run_urgent_step()
            | self.store.run_maintenance_step()
            | self.store.run_oldest_step(max_position)
            | self.complete_request()
        {}
        assert_eq!(self.replies.unanswered_count, 0);
    }

    pub fn commit(&mut self) {
        while self.complete_request() {}
        self.store.assert_invariants();
        self.store.start_commit();
        while self.complete_request() {}
    }

    pub fn apply_everything(&mut self) {
        self.ingest_frame(usize::MAX);
        self.store.resume_suspended_replay();
        self.run_until_idle(Position::MAX);
        self.commit();
        assert_eq!(self.store.get_positions().applied, self.log.end);
        assert_eq!(self.store.get_usage().pending_cost_nanos, 0);
    }

    /// Reads a page and compares it with the model. Returns an error that the model cannot give.
    pub fn read_page(&mut self, page_id: PageId, position: Position) -> Result<(), ReadError> {
        self.start_read(page_id, position, ReadKind::Client);
        self.run_until_idle(Position(0));
        self.replies.errors.pop().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Reads a page of an idle store in at most one round trip. Returns its disk reads.
    pub fn count_disk_reads(&mut self, page_id: PageId, position: Position) -> usize {
        self.start_read(page_id, position, ReadKind::Client);
        let requests: Vec<_> = std::iter::from_fn(|| self.store.poll_io()).collect();
        let request_count = requests.len();
        for mut request in requests {
            self.disk.execute_request(&mut request);
            self.store.complete_io(request.tag, request.buffer, true);
        }
        while self.run_read_step() {}
        assert_eq!(self.replies.unanswered_count, 0, "the read needs a second round trip");
        assert_eq!(self.replies.errors, []);
        request_count
    }

    pub fn append_uniform_records(&mut self, page_count: u32, record_count: usize) {
        for _ in 0..record_count {
            let block = self.random.u32(..page_count);
            self.append_insert(PageId::new(1, block));
        }
    }

    pub fn list_page_ids(&self) -> Vec<PageId> {
        self.log.pages.keys().copied().collect()
    }

    pub fn restart(&mut self, loses_power: bool) {
        let before = self.store.get_positions();
        if loses_power {
            self.disk.lose_power(|| self.random.bool());
        }
        self.unfinished_requests.clear();
        self.replies.unanswered_count = 0;
        self.store = self.disk.open_store(self.config, Arc::new(TestFormat)).unwrap();
        self.store.assert_invariants();
        let after = self.store.get_positions();
        assert!(after.received >= before.checkpointed && after.applied >= before.applied);
    }
}
