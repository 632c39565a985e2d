//! Reads every retained version from disk once a day, so that bit rot is found while the other copy
//! is still intact. The store reports damage, and the repairer replaces the page.

use std::time::{Duration, Instant};

use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::shard::ShardId;
use surgepage_store::Store;

use crate::reads::InternalReads;

const PASS_DURATION: Duration = Duration::from_secs(24 * 3600);

/// A small store is read at this rate, but starts a pass only once in [`MIN_PASS_INTERVAL`].
const MIN_PAGES_PER_SECOND: f64 = 50.0;
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(60);

const MAX_READS_IN_FLIGHT: usize = 8;
const MAX_LISTINGS_PER_TICK: usize = 128;
const STRIPES_PER_LISTING: usize = 8;

pub(crate) struct Scrubber {
    shard_count: u32,
    /// It is random, so that frequent restarts leave no shard out.
    first_shard: u32,
    finished_shard_count: u32,
    /// The cursor of the current shard's next listing.
    cursor: u32,
    listed_pages: Vec<PageId>,
    /// The page and the position of the last read.
    last_read: Option<(PageId, Position)>,
    pass_start: Instant,
    next_read_time: Instant,
    pub scrubbed_count: u64,
}

impl Scrubber {
    pub fn new(shard_count: u32, random: &mut fastrand::Rng, now: Instant) -> Self {
        Self {
            shard_count,
            first_shard: random.u32(..shard_count),
            finished_shard_count: 0,
            cursor: 0,
            listed_pages: Vec::new(),
            last_read: None,
            pass_start: now,
            next_read_time: now,
            scrubbed_count: 0,
        }
    }

    pub fn start_due_reads(&mut self, store: &mut Store, reads: &mut InternalReads, now: Instant) {
        let usage = store.get_usage();
        let max_image_count =
            usage.disk_bytes.saturating_sub(usage.reusable_disk_bytes) / PAGE_SIZE as u64;
        let page_count = usage.stored_page_count.max(max_image_count) as f64;
        let pages_per_second = (page_count / PASS_DURATION.as_secs_f64()).max(MIN_PAGES_PER_SECOND);
        for _ in reads.get_scrub_read_count()..MAX_READS_IN_FLIGHT {
            if now < self.next_read_time {
                return;
            }
            self.last_read = self.find_next_read(store, now);
            let Some((page_id, position)) = self.last_read else { break };
            reads.start_scrub_read(store, page_id, position);
            self.next_read_time += Duration::from_secs_f64(1.0 / pages_per_second);
        }
        self.next_read_time = self.next_read_time.max(now);
    }

    /// A read at the last position before each version covers the previous version and its records.
    fn find_next_read(&mut self, store: &Store, now: Instant) -> Option<(PageId, Position)> {
        if let Some((page_id, position)) = self.last_read
            && let Some(end) = store.find_previous_interval_end(page_id, position)
        {
            return Some((page_id, end));
        }
        let page_id = self.find_next_page(store, now)?;
        self.scrubbed_count += 1;
        Some((page_id, store.get_positions().received))
    }

    fn find_next_page(&mut self, store: &Store, now: Instant) -> Option<PageId> {
        for _ in 0..MAX_LISTINGS_PER_TICK {
            if let Some(page_id) = self.listed_pages.pop() {
                return Some(page_id);
            }
            if self.finished_shard_count == self.shard_count {
                self.finished_shard_count = 0;
                self.pass_start = now.max(self.pass_start + MIN_PASS_INTERVAL);
                self.next_read_time = self.pass_start;
                return None;
            }
            let shard = ShardId((self.first_shard + self.finished_shard_count) % self.shard_count);
            let list = store.list_stripes(shard, self.cursor, STRIPES_PER_LISTING);
            self.listed_pages.extend(list.iter_pages());
            self.cursor = list.next_cursor.unwrap_or(0);
            self.finished_shard_count += u32::from(list.next_cursor.is_none());
        }
        None
    }
}
