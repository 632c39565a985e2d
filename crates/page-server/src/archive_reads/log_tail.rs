//! The saved log after the archived log, for reads of shards that no store has loaded.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use surgepage_archive::{LogSorter, SegmentRange, SortedLog};
use surgepage_client::{Client, Subscription};
use surgepage_format::{Position, RecordSink};
use surgepage_protocol::records::{Change, decode_entry};
use surgepage_protocol::shard::ShardSet;
use surgepage_protocol::{Epoch, ServiceError};
use tokio::sync::{Mutex, Notify};
use tokio::time::sleep;

/// The log that is sorted at once. Each read searches every part.
const MAX_PART_BYTES: u64 = 4 << 20;

/// Sorted small records take several times their length, so a part is also this fraction of the limit.
const MIN_PARTS_PER_LIMIT: u64 = 16;

/// Archived parts are dropped only beyond this count. Cached pages stay valid until then.
const MIN_KEPT_PART_COUNT: usize = 512;

/// How often a full tail checks whether the archive or the end of a read has freed some of it.
const FULL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Consecutive ranges of the log.
pub(super) type TailParts = Rc<[Arc<SortedLog>]>;

/// The parts of all tails. One counts until its tail and its last read have dropped it.
#[derive(Default)]
pub(super) struct TailMemory(RefCell<Vec<Weak<SortedLog>>>);

impl TailMemory {
    pub fn count_bytes(&self) -> u64 {
        let parts = &mut *self.0.borrow_mut();
        parts.retain(|part| part.strong_count() > 0);
        parts.iter().flat_map(Weak::upgrade).map(|part| part.get_memory_bytes() as u64).sum()
    }
}

/// Why a tail has stopped growing.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TailLimit {
    SavedEnd,
    Memory,
}

pub(super) struct LogTail {
    pub shards: ShardSet,
    history_key: Epoch,
    /// A read takes it for one part. After an error or a cancellation, it is `None` for good, since
    /// the records of that part are lost.
    subscription: Mutex<Option<Subscription>>,
    /// From an archived position to `end`.
    parts: RefCell<TailParts>,
    end: Cell<Position>,
    /// That of the last step.
    limit: Cell<Option<TailLimit>>,
    has_failed: Cell<bool>,
    step_finished: Notify,
}

impl LogTail {
    /// Follows `shards` from `archived` on, as long as the log has `history_key`.
    pub fn start(
        client: &Client,
        archived: Position,
        shards: ShardSet,
        history_key: Epoch,
    ) -> Self {
        Self {
            subscription: Some(client.subscribe_to_shards(archived, shards.clone())).into(),
            shards,
            history_key,
            parts: RefCell::default(),
            end: archived.into(),
            limit: Cell::default(),
            has_failed: Cell::default(),
            step_finished: Notify::new(),
        }
    }

    /// Returns whether it serves `shards`, and is not far behind the archive.
    pub fn can_continue(&self, archived: Position, shards: &ShardSet) -> bool {
        !self.has_failed.get()
            && shards.0.is_subset(&self.shards.0)
            && archived.bytes_since(self.end.get()) < MAX_PART_BYTES
    }

    pub fn get_end(&self) -> Position {
        self.end.get()
    }

    /// Returns the parts, if they have all records of `shards` up to `position`, which is not archived.
    pub fn find_parts(&self, position: Position, shards: &ShardSet) -> Option<TailParts> {
        (position <= self.end.get() && shards.0.is_subset(&self.shards.0))
            .then(|| self.parts.borrow().clone())
    }

    /// Drops the parts up to `archived`, if they are many or `memory` exceeds half of `max_bytes`.
    pub fn drop_archived_parts(&self, archived: Position, memory: &TailMemory, max_bytes: u64) {
        if memory.count_bytes() > max_bytes / 2 || self.parts.borrow().len() > MIN_KEPT_PART_COUNT {
            // One step to the archive's end outdates the cached pages once.
            self.parts.replace_with(|parts| {
                parts.iter().skip_while(|part| part.range.end <= archived).cloned().collect()
            });
        }
    }

    /// Reads one part towards `position`, or waits while another read does. Returns the limit that
    /// this step has reached. `memory` may grow to `max_bytes`, plus one part.
    pub async fn advance(
        &self,
        position: Position,
        archived: Position,
        (memory, max_bytes): (&TailMemory, u64),
    ) -> Result<Option<TailLimit>, ServiceError> {
        struct StepGuard<'a>(&'a Notify);

        impl Drop for StepGuard<'_> {
            fn drop(&mut self) {
                self.0.notify_waiters();
            }
        }

        let Ok(mut idle_subscription) = self.subscription.try_lock() else {
            self.step_finished.notified().await;
            return Ok(self.limit.get());
        };
        let _guard = StepGuard(&self.step_finished);
        self.drop_archived_parts(archived, memory, max_bytes);
        if memory.count_bytes() > max_bytes {
            sleep(FULL_POLL_INTERVAL).await;
            self.limit.set(Some(TailLimit::Memory));
            return Ok(self.limit.get());
        }
        let Some(mut subscription) = idle_subscription.take() else {
            self.has_failed.set(true);
            return Ok(None);
        };
        let start = self.end.get();
        let max_end = start + MAX_PART_BYTES.min(max_bytes / MIN_PARTS_PER_LIMIT);
        let result = self.read_part(&mut subscription, start, position.min(max_end)).await;
        let (part, is_at_end) = result.inspect_err(|_| self.has_failed.set(true))?;
        *idle_subscription = Some(subscription);
        if part.range.end > start {
            let part = Arc::new(part);
            memory.0.borrow_mut().push(Arc::downgrade(&part));
            self.end.set(part.range.end);
            self.parts.replace_with(|parts| parts.iter().cloned().chain([part]).collect());
        }
        self.limit.set(is_at_end.then_some(TailLimit::SavedEnd));
        Ok(self.limit.get())
    }

    /// Returns the log from `start` to `min_end` or beyond, or to the end of the saved log, and
    /// whether it has reached the latter.
    async fn read_part(
        &self,
        subscription: &mut Subscription,
        start: Position,
        min_end: Position,
    ) -> Result<(SortedLog, bool), ServiceError> {
        let (mut end, mut is_at_end) = (start, false);
        let mut sorter = LogSorter::new(SegmentRange { start, end: Position::MAX });
        while !is_at_end && end < min_end {
            let range = subscription.read_range().await.map_err(ServiceError::unavailable)?;
            if subscription.get_known_lineage().get_history_key() != self.history_key {
                return Err(ServiceError::unavailable("the log has begun another history"));
            }
            let mut entries = &range.entries[..];
            while !entries.is_empty() {
                match decode_entry(&mut entries)? {
                    (position, Change::Record(page_id, payload)) => {
                        sorter.push_record(page_id, position, &[payload])
                    }
                    (position, Change::Truncation(truncation)) => {
                        sorter.push_truncation(position, truncation)
                    }
                }
            }
            (end, is_at_end) = (range.header.end, range.header.end >= range.header.saved);
        }
        Ok((sorter.finish(end), is_at_end))
    }
}
