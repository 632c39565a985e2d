//! The saved log after the archived log, for reads of shards that no store has loaded.

use std::collections::VecDeque;
use std::sync::Arc;

use surgepage_archive::{LogSorter, SegmentRange, SortedLog};
use surgepage_client::{Client, Subscription};
use surgepage_format::{Position, RecordSink};
use surgepage_protocol::records::{Change, decode_entry};
use surgepage_protocol::shard::ShardSet;
use surgepage_protocol::{Epoch, ServiceError};

/// The log that is sorted at once. Each read searches every part.
const MAX_PART_BYTES: u64 = 4 << 20;

/// Archived parts are dropped only beyond this count. Cached pages stay valid until then.
const MIN_KEPT_PART_COUNT: usize = 512;

pub(super) struct LogTail {
    subscription: Subscription,
    shards: ShardSet,
    history_key: Epoch,
    /// Consecutive, from an archived position to `end`.
    parts: VecDeque<Arc<SortedLog>>,
    end: Position,
    memory_bytes: usize,
}

impl LogTail {
    /// Follows `shards` from `archived` on, as long as the log has `history_key`.
    pub fn start(
        client: &Client,
        archived: Position,
        shards: ShardSet,
        history_key: Epoch,
    ) -> Self {
        let subscription = client.subscribe_to_shards(archived, shards.clone());
        Self {
            subscription,
            shards,
            history_key,
            parts: VecDeque::new(),
            end: archived,
            memory_bytes: 0,
        }
    }

    /// Returns whether it serves `shards`, and is not far behind the archive.
    pub fn can_continue(&self, archived: Position, shards: &ShardSet) -> bool {
        shards.0.is_subset(&self.shards.0) && archived.bytes_since(self.end) < MAX_PART_BYTES
    }

    pub fn get_end(&self) -> Position {
        self.end
    }

    pub fn list_parts(&self) -> Vec<Arc<SortedLog>> {
        self.parts.iter().cloned().collect()
    }

    /// Reads one part, towards `position`. Returns whether it has reached the end of the saved log.
    /// After an error it must be dropped.
    pub async fn read_frames(
        &mut self,
        position: Position,
        archived: Position,
        max_bytes: usize,
    ) -> Result<bool, ServiceError> {
        if self.memory_bytes > max_bytes / 2 || self.parts.len() > MIN_KEPT_PART_COUNT {
            // One step to the archive's end invalidates the cached pages once.
            while let Some(part) = self.parts.pop_front_if(|part| part.range.end <= archived) {
                self.memory_bytes -= part.get_memory_bytes();
            }
        }
        if self.memory_bytes > max_bytes {
            return Err(ServiceError::unavailable(format!(
                "the log after position {archived} is not archived, and exceeds {max_bytes} bytes"
            )));
        }
        let (start, mut is_at_end) = (self.end, false);
        let mut sorter = LogSorter::new(SegmentRange { start, end: Position::MAX });
        while !is_at_end && self.end < position && self.end.bytes_since(start) < MAX_PART_BYTES {
            let range = self.subscription.read_range().await.map_err(ServiceError::unavailable)?;
            if self.subscription.get_known_lineage().get_history_key() != self.history_key {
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
            (self.end, is_at_end) = (range.header.end, range.header.end >= range.header.saved);
        }
        if self.end > start {
            let part = sorter.finish(self.end);
            self.memory_bytes += part.get_memory_bytes();
            self.parts.push_back(Arc::new(part));
        }
        Ok(is_at_end)
    }
}
