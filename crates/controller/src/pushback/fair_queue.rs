//! Start-time fair queueing of appends: backlogged writers get equal bytes, whatever their batch
//! sizes, and a writer below its share waits for at most one batch of each other writer.
//!
//! Invariant: a writer's items leave in the order in which they came, evicted ones included.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use surgepage_protocol::WriterId;

use super::BatchSize;

/// The memory that a queued item is assumed to need besides its batch.
const ITEM_OVERHEAD_BYTES: u64 = 256;

#[derive(Debug)]
struct WriterQueue<T> {
    /// Each item with its size. Never empty.
    items: VecDeque<(BatchSize, T)>,
    memory_bytes: u64,
    /// The virtual time, in bytes, at which the first item is due.
    start_tag: u64,
    /// Whether no item of the writer has left the queue before.
    is_new: bool,
    /// When the queue was created or last served.
    progress_time: Duration,
}

#[derive(Debug)]
pub(super) struct FairQueue<T> {
    writers: BTreeMap<WriterId, WriterQueue<T>>,
    /// Ties go to the writer that has waited longest.
    by_start_tag: BTreeSet<(u64, Duration, WriterId)>,
    by_progress_time: BTreeSet<(Duration, WriterId)>,
    /// The start tags of writers that have no item but were served ahead of `virtual_time`.
    idle_start_tags: BTreeMap<WriterId, u64>,
    evicted_items: VecDeque<(BatchSize, T)>,
    virtual_time: u64,
    memory_bytes: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            writers: BTreeMap::new(),
            by_start_tag: BTreeSet::new(),
            by_progress_time: BTreeSet::new(),
            idle_start_tags: BTreeMap::new(),
            evicted_items: VecDeque::new(),
            virtual_time: 0,
            memory_bytes: 0,
        }
    }
}

impl<T> FairQueue<T> {
    /// The bound on `idle_start_tags`. Forgetting a tag favours its writer by one batch.
    const MAX_IDLE_WRITERS: usize = 4096;

    pub fn is_empty(&self) -> bool {
        self.writers.is_empty() && self.evicted_items.is_empty()
    }

    pub fn push(&mut self, now: Duration, writer: WriterId, size: BatchSize, item: T) {
        let mut queue = self.remove_writer(writer).unwrap_or_else(|| WriterQueue {
            items: VecDeque::new(),
            memory_bytes: 0,
            is_new: !self.idle_start_tags.contains_key(&writer),
            start_tag: self.idle_start_tags.remove(&writer).unwrap_or(0).max(self.virtual_time),
            progress_time: now,
        });
        queue.items.push_back((size, item));
        queue.memory_bytes += size.byte_count + ITEM_OVERHEAD_BYTES;
        self.insert_writer(writer, queue);
    }

    /// Returns each writer with the size of its first item, in the order in which they are due.
    fn iter_first_sizes(&self) -> impl Iterator<Item = (WriterId, BatchSize)> {
        self.by_start_tag.iter().map(|(_, _, writer)| (*writer, self.writers[writer].items[0].0))
    }

    fn find_next_writer(&self, max_index_bytes: u64) -> Option<(WriterId, BatchSize)> {
        self.iter_first_sizes().find(|(_, size)| size.index_bytes <= max_index_bytes)
    }

    /// Returns whether [`Self::pop_next`] skips a writer.
    pub fn has_oversized_item(&self, max_index_bytes: u64) -> bool {
        self.iter_first_sizes().any(|(_, size)| size.index_bytes > max_index_bytes)
    }

    /// Returns the size of the item that [`Self::pop_next`] would return.
    pub fn peek_next_size(&self, max_index_bytes: u64) -> Option<BatchSize> {
        self.find_next_writer(max_index_bytes).map(|(_, size)| size)
    }

    /// Skips the writers whose first item exceeds `max_index_bytes`.
    pub fn pop_next(&mut self, now: Duration, max_index_bytes: u64) -> Option<T> {
        let (writer, BatchSize { byte_count, .. }) = self.find_next_writer(max_index_bytes)?;
        let mut queue = self.remove_writer(writer)?;
        let (_, item) = queue.items.pop_front()?;
        self.virtual_time = self.virtual_time.max(queue.start_tag);
        if std::mem::take(&mut queue.is_new) {
            self.advance_past_new_writer(byte_count);
        }
        queue.start_tag += byte_count;
        queue.memory_bytes -= byte_count + ITEM_OVERHEAD_BYTES;
        queue.progress_time = now;
        self.insert_writer(writer, queue);
        Some(item)
    }

    /// A new writer starts at the virtual time, so a series of them would keep that from ever reaching
    /// the tags of the others.
    fn advance_past_new_writer(&mut self, byte_count: u64) {
        let mut queues = self.by_start_tag.iter().map(|(_, _, writer)| &self.writers[writer]);
        if let Some(queue) = queues.find(|queue| !queue.is_new) {
            // The new writers that wait already are half a round behind, on average.
            let share_bytes = (2 * byte_count).div_ceil(self.writers.len() as u64);
            self.virtual_time =
                queue.start_tag.clamp(self.virtual_time, self.virtual_time + share_bytes);
        }
    }

    /// Returns an item of a writer without progress since `expiry_time` or, while the queue exceeds
    /// `max_bytes`, of the writer that holds the most. An evicted writer loses all its items.
    pub fn pop_evicted(&mut self, expiry_time: Duration, max_bytes: u64) -> Option<T> {
        if self.evicted_items.is_empty() {
            let writer = if self.memory_bytes > max_bytes {
                *self.writers.iter().max_by_key(|(_, queue)| queue.memory_bytes)?.0
            } else {
                self.by_progress_time.first().filter(|(time, _)| *time < expiry_time)?.1
            };
            let mut queue = self.remove_writer(writer)?;
            self.evicted_items = std::mem::take(&mut queue.items);
            self.insert_writer(writer, queue);
        }
        self.evicted_items.pop_front().map(|(_, item)| item)
    }

    /// Returns the total size of the items of `writer`.
    pub fn sum_writer_bytes(&self, writer: WriterId) -> u64 {
        let queue = self.writers.get(&writer);
        queue.map_or(0, |queue| queue.memory_bytes - ITEM_OVERHEAD_BYTES * queue.items.len() as u64)
    }

    pub fn iter_writer_items(&self, writer: WriterId) -> impl Iterator<Item = &T> {
        self.writers.get(&writer).into_iter().flat_map(|queue| &queue.items).map(|(_, item)| item)
    }

    /// Removes the items of `writer`, and returns them in order.
    pub fn take_writer_items(&mut self, writer: WriterId) -> Vec<T> {
        let items = self.remove_writer(writer).into_iter().flat_map(|queue| queue.items);
        items.map(|(_, item)| item).collect()
    }

    fn insert_writer(&mut self, writer: WriterId, queue: WriterQueue<T>) {
        if queue.items.is_empty() {
            if self.idle_start_tags.len() == Self::MAX_IDLE_WRITERS {
                self.idle_start_tags.pop_first();
            }
            self.idle_start_tags.insert(writer, queue.start_tag);
            return;
        }
        self.by_start_tag.insert((queue.start_tag, queue.progress_time, writer));
        self.by_progress_time.insert((queue.progress_time, writer));
        self.memory_bytes += queue.memory_bytes;
        self.writers.insert(writer, queue);
    }

    fn remove_writer(&mut self, writer: WriterId) -> Option<WriterQueue<T>> {
        let queue = self.writers.remove(&writer)?;
        self.by_start_tag.remove(&(queue.start_tag, queue.progress_time, writer));
        self.by_progress_time.remove(&(queue.progress_time, writer));
        self.memory_bytes -= queue.memory_bytes;
        Some(queue)
    }
}
