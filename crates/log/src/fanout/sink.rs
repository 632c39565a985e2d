//! Copies the records of one batch to their subscribers.
//!
//! A record's number of subscribers is unpredictable, and known only after its hash. So records are
//! staged, and each step runs for all of them without a branch on that number
//! (journal/design/log/fan-out.md).

use surgepage_format::{FileId, PageId, Position, RecordSink, Truncation, prefetch_line};
use surgepage_protocol::records::{
    encode_padded_record_entry, encode_record_entry, encode_truncation_entry,
};
use surgepage_protocol::shard::{ShardId, StripeHasher};

use super::{FrameTarget, Router};

/// This many staged records and their payloads fit into the L1 cache.
const MAX_STAGED_RECORDS: usize = 64;

/// How many routes are read for each record, whether it has them or not. `Router::routes` ends with
/// as much padding.
pub(super) const UNCONDITIONAL_ROUTE_COUNT: usize = 2;

/// A payload of up to this size is copied with the bytes that follow it.
const PADDED_PAYLOAD_BYTES: usize = 192;

/// Another thread has received the batch, and a split finds each record only from the previous one.
/// So each record prefetches the cache lines at these distances.
const PREFETCH_OFFSETS: [usize; 3] = [1024, 1088, 1152];

/// A record whose payload is a range of the batch.
#[derive(Clone, Copy, Default)]
struct StagedRecord {
    file: FileId,
    position: Position,
    block: u32,
    payload_offset: u32,
    payload_length: u32,
}

/// The buffers of a [`BatchSink`], which outlast a batch.
pub(super) struct StagingArea {
    records: [StagedRecord; MAX_STAGED_RECORDS],
    /// The record index and the subscriber index of each copy.
    deliveries: Vec<(u32, u32)>,
}

impl Default for StagingArea {
    fn default() -> Self {
        Self { records: [StagedRecord::default(); MAX_STAGED_RECORDS], deliveries: Vec::new() }
    }
}

pub(super) struct BatchSink<'a, Target> {
    router: &'a mut Router<Target>,
    staging: &'a mut StagingArea,
    batch: &'a [u8],
    record_count: usize,
}

impl<'a, Target: FrameTarget> BatchSink<'a, Target> {
    pub fn new(
        router: &'a mut Router<Target>,
        staging: &'a mut StagingArea,
        batch: &'a [u8],
    ) -> Self {
        Self { router, staging, batch, record_count: 0 }
    }

    /// Copies the staged records. It must be called at the end of the batch.
    #[inline(never)]
    pub fn flush_records(&mut self) {
        let StagingArea { records, deliveries } = &mut *self.staging;
        let staged_records = &records[..std::mem::take(&mut self.record_count)];
        let delivery_count = list_deliveries(self.router, staged_records, deliveries);
        let Router { subscribers, progress, .. } = &mut *self.router;
        let (subscribers, batch) = (&mut subscribers[..], self.batch);
        for &(record_index, subscriber_index) in &deliveries[..delivery_count] {
            let StagedRecord { file, position, block, payload_offset, payload_length } =
                records[record_index as usize % MAX_STAGED_RECORDS];
            let subscriber = &mut subscribers[subscriber_index as usize];
            let Some(entries) = subscriber.prepare_entry(position, progress) else { continue };
            let (bytes, length) = (&batch[payload_offset as usize..], payload_length as usize);
            let page_id = PageId { file, block };
            match bytes.first_chunk::<PADDED_PAYLOAD_BYTES>() {
                Some(payload) if length <= PADDED_PAYLOAD_BYTES => {
                    encode_padded_record_entry(entries, page_id, position, payload, length)
                }
                _ => encode_record_entry(entries, page_id, position, &[&bytes[..length]]),
            }
        }
    }

    /// Returns the payload's offset and length, if it is one range of the batch.
    #[inline]
    fn find_in_batch(&self, payload_parts: &[&[u8]]) -> Option<(u32, u32)> {
        let [payload] = payload_parts else { return None };
        let offset = payload.as_ptr().addr().wrapping_sub(self.batch.as_ptr().addr());
        // An entry has under 4 GiB, and a payload that starts in its batch ends there too.
        (offset < self.batch.len()).then_some((offset as u32, payload.len() as u32))
    }

    #[inline(never)]
    fn copy_unstaged_record(&mut self, page_id: PageId, position: Position, parts: &[&[u8]]) {
        if self.record_count > 0 {
            self.flush_records();
        }
        let Router { shard_count, route_starts, routes, subscribers, progress } = &mut *self.router;
        let shard = ShardId::for_page(page_id, *shard_count).0 as usize;
        for &index in &routes[route_starts[shard] as usize..route_starts[shard + 1] as usize] {
            if let Some(entries) = subscribers[index as usize].prepare_entry(position, progress) {
                encode_record_entry(entries, page_id, position, parts);
            }
        }
    }
}

/// Writes the deliveries of `records` to the start of `deliveries`, and returns their count.
#[inline]
fn list_deliveries<Target>(
    Router { shard_count, route_starts, routes, .. }: &Router<Target>,
    records: &[StagedRecord],
    deliveries: &mut Vec<(u32, u32)>,
) -> usize {
    let (route_starts, routes) = (&route_starts[..], &routes[..]);
    let (mut hasher, mut ranges) = (StripeHasher::new(FileId(0)), [[0; 2]; MAX_STAGED_RECORDS]);
    let mut required_count = UNCONDITIONAL_ROUTE_COUNT;
    for (&StagedRecord { file, block, .. }, range) in records.iter().zip(&mut ranges) {
        let hash = hasher.hash_stripe(PageId { file, block });
        let shard = ShardId::for_stripe_hash(hash, *shard_count).0 as usize;
        range.copy_from_slice(&route_starts[shard..shard + 2]);
        required_count += (range[1] - range[0]) as usize;
    }
    if deliveries.len() < required_count {
        deliveries.resize(required_count, (0, 0));
    }
    let (deliveries, mut delivery_count) = (&mut deliveries[..], 0);
    for (record_index, &[start, end]) in (0..).zip(&ranges[..records.len()]) {
        let (start, route_count) = (start as usize, (end - start) as usize);
        let mut add_deliveries = |count| {
            let slots = &mut deliveries[delivery_count..delivery_count + count];
            for (slot, &subscriber_index) in slots.iter_mut().zip(&routes[start..start + count]) {
                *slot = (record_index, subscriber_index);
            }
        };
        add_deliveries(UNCONDITIONAL_ROUTE_COUNT);
        if route_count > UNCONDITIONAL_ROUTE_COUNT {
            add_deliveries(route_count);
        }
        delivery_count += route_count;
    }
    delivery_count
}

impl<Target: FrameTarget> RecordSink for BatchSink<'_, Target> {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let Some((payload_offset, payload_length)) = self.find_in_batch(payload_parts) else {
            return self.copy_unstaged_record(page_id, position, payload_parts);
        };
        let payload_end = payload_parts[0].as_ptr_range().end;
        for offset in PREFETCH_OFFSETS {
            prefetch_line(payload_end.wrapping_add(offset));
        }
        let PageId { file, block } = page_id;
        self.staging.records[self.record_count % MAX_STAGED_RECORDS] =
            StagedRecord { file, position, block, payload_offset, payload_length };
        self.record_count += 1;
        if self.record_count == MAX_STAGED_RECORDS {
            self.flush_records();
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        self.flush_records();
        for subscriber in self.router.subscribers.iter_mut().filter(|entry| entry.shards.is_some())
        {
            if let Some(entries) = subscriber.prepare_entry(position, &self.router.progress) {
                encode_truncation_entry(entries, position, truncation);
            }
        }
    }
}
