//! Copies the records of one batch to their subscribers.
//!
//! A record's number of subscribers is unpredictable, and known only after its hash. So records are
//! staged, and each step runs for all of them without a branch on that number
//! (journal/design/log/fan-out.md).

use surgepage_format::{PageId, Position, RecordSink, Truncation};
use surgepage_protocol::records::{encode_record_entry, encode_truncation_entry};
use surgepage_protocol::shard::ShardId;

use super::{FrameTarget, Router};

/// This many staged records and their payloads fit into the L1 cache.
const MAX_STAGED_RECORDS: usize = 64;

/// How many routes are read for each record, whether it has them or not. `Router::routes` ends with
/// as much padding.
pub(super) const UNCONDITIONAL_ROUTE_COUNT: usize = 2;

#[derive(Clone, Copy, Default)]
struct StagedRecord<'a> {
    page_id: PageId,
    position: Position,
    payload: &'a [u8],
    route_start: u32,
    route_end: u32,
}

pub(super) struct BatchSink<'a, Target> {
    router: &'a mut Router<Target>,
    batch: &'a [u8],
    records: [StagedRecord<'a>; MAX_STAGED_RECORDS],
    record_count: usize,
}

impl<'a, Target: FrameTarget> BatchSink<'a, Target> {
    pub fn new(router: &'a mut Router<Target>, batch: &'a [u8]) -> Self {
        Self {
            router,
            batch,
            records: [StagedRecord::default(); MAX_STAGED_RECORDS],
            record_count: 0,
        }
    }

    /// Copies the staged records. It must be called at the end of the batch.
    #[inline(never)]
    pub fn flush_records(&mut self) {
        let records = &self.records[..std::mem::take(&mut self.record_count)];
        let Router { routes, deliveries, subscribers, progress, .. } = &mut *self.router;
        deliveries.clear();
        for (record_index, record) in (0..).zip(records) {
            let (start, end) = (record.route_start as usize, record.route_end as usize);
            let (delivery_count, middle) =
                (deliveries.len() + end - start, start + UNCONDITIONAL_ROUTE_COUNT);
            deliveries.extend(routes[start..middle].iter().map(|index| (record_index, *index)));
            if end > middle {
                deliveries.extend(routes[middle..end].iter().map(|index| (record_index, *index)));
            }
            deliveries.truncate(delivery_count);
        }
        for &(record_index, subscriber_index) in &*deliveries {
            let StagedRecord { page_id, position, payload, .. } = records[record_index as usize];
            if let Some(entries) =
                subscribers[subscriber_index as usize].prepare_entry(position, progress)
            {
                encode_record_entry(entries, page_id, position, &[payload]);
            }
        }
    }

    /// Returns the payload with the batch's lifetime, if it is one range of the batch.
    #[inline]
    fn find_in_batch(&self, payload_parts: &[&[u8]]) -> Option<&'a [u8]> {
        let [payload] = payload_parts else { return None };
        let offset = payload.as_ptr().addr().checked_sub(self.batch.as_ptr().addr())?;
        self.batch.get(offset..)?.get(..payload.len())
    }

    #[inline(never)]
    fn copy_unstaged_record(&mut self, record: StagedRecord, payload_parts: &[&[u8]]) {
        if self.record_count > 0 {
            self.flush_records();
        }
        let Router { routes, subscribers, progress, .. } = &mut *self.router;
        for &index in &routes[record.route_start as usize..record.route_end as usize] {
            if let Some(entries) =
                subscribers[index as usize].prepare_entry(record.position, progress)
            {
                encode_record_entry(entries, record.page_id, record.position, payload_parts);
            }
        }
    }
}

impl<Target: FrameTarget> RecordSink for BatchSink<'_, Target> {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let shard = ShardId::for_page(page_id, self.router.shard_count).0 as usize;
        let (route_end, route_start) =
            (self.router.route_starts[shard + 1], self.router.route_starts[shard]);
        let build_record =
            |payload| StagedRecord { page_id, position, payload, route_start, route_end };
        let Some(payload) = self.find_in_batch(payload_parts) else {
            return self.copy_unstaged_record(build_record(&[]), payload_parts);
        };
        self.records[self.record_count] = build_record(payload);
        self.record_count += usize::from(route_start < route_end);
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
