//! The batches that fit in no index if every page that the recent log lacks is new.
//!
//! The caller asks the workers which of their pages exist. That either admits a batch, or shows that
//! it really does not fit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use surgepage_controller::pushback::PeakIndexEstimator;
use surgepage_format::{PageId, Position, RecordFormat, RecordSink, Truncation};
use surgepage_protocol::WriterId;
use surgepage_protocol::message::Append;
use surgepage_protocol::shard::ServingTopology;

/// The bound on the batches that are kept. Further ones wait until one of them has an outcome.
const MAX_BATCH_COUNT: usize = 8;

/// A batch is forgotten if its writer does not send it again within this time.
const RESEND_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a batch that is known not to fit waits for more memory.
pub(super) const INDEX_SHORTAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// A writer's next batch, which waits for the workers' answer or for their memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OversizedBatch {
    append: Append,
    /// A position at which it is valid.
    start: Position,
}

struct PageCollector(BTreeSet<PageId>);

impl RecordSink for PageCollector {
    fn push_record(&mut self, page_id: PageId, _: Position, _: &[&[u8]]) {
        self.0.insert(page_id);
    }

    fn push_truncation(&mut self, _: Position, _: Truncation) {}
}

impl OversizedBatch {
    /// Returns the pages that it changes. It takes time in proportion to the batch.
    pub fn list_pages(&self, format: &dyn RecordFormat) -> BTreeSet<PageId> {
        self.split_records(format, PageCollector(BTreeSet::new())).0
    }

    /// Returns the memory that it adds to an index with `indexed_pages`. It takes as long.
    pub fn measure_index_bytes(
        &self,
        format: &dyn RecordFormat,
        indexed_pages: &BTreeSet<PageId>,
        topology: ServingTopology,
    ) -> u64 {
        let estimator =
            PeakIndexEstimator::new(|page_id| indexed_pages.contains(&page_id), topology);
        self.split_records(format, estimator).get_peak_bytes()
    }

    fn split_records<Sink: RecordSink>(&self, format: &dyn RecordFormat, mut sink: Sink) -> Sink {
        let result = format.split_batch(self.start, &self.append.batch, &mut sink);
        result.expect("admission has split the batch at this position");
        sink
    }
}

struct BatchState {
    batch: OversizedBatch,
    arrival_time: Duration,
    /// The latest result of [`OversizedBatch::measure_index_bytes`], if the workers have answered.
    index_bytes: Option<u64>,
    /// Since when every such result has been too large.
    shortage_start: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct OversizedBatches(BTreeMap<WriterId, BatchState>);

impl OversizedBatches {
    pub fn list_batches(&self) -> Vec<OversizedBatch> {
        self.0.values().map(|state| state.batch.clone()).collect()
    }

    pub fn set_index_bytes(&mut self, batch: &OversizedBatch, index_bytes: Option<u64>) {
        let state = self.0.get_mut(&batch.append.writer);
        if let Some(state) = state.filter(|state| state.batch == *batch) {
            state.index_bytes = index_bytes;
            state.shortage_start.take_if(|_| index_bytes.is_none());
        }
    }

    /// Returns the memory that `append` needs according to the workers.
    pub(super) fn find_index_bytes(&self, append: &Append) -> Option<u64> {
        self.0.get(&append.writer).filter(|state| state.batch.append == *append)?.index_bytes
    }

    /// Takes an arrival of `append`, which does not fit at `start`. Returns for how long the
    /// workers' answers have confirmed that.
    pub(super) fn record_arrival(
        &mut self,
        now: Duration,
        append: &Append,
        start: Position,
    ) -> Duration {
        if self.0.get(&append.writer).is_none_or(|state| state.batch.append != *append) {
            self.remove_batch(append.writer);
            if self.0.len() < MAX_BATCH_COUNT {
                let batch = OversizedBatch { append: append.clone(), start };
                let state = BatchState {
                    batch,
                    arrival_time: now,
                    index_bytes: None,
                    shortage_start: None,
                };
                self.0.insert(append.writer, state);
            }
        }
        let Some(state) = self.0.get_mut(&append.writer) else { return Duration::ZERO };
        state.arrival_time = now;
        state.index_bytes.map_or(Duration::ZERO, |_| now - *state.shortage_start.get_or_insert(now))
    }

    pub(super) fn remove_batch(&mut self, writer: WriterId) {
        self.0.remove(&writer);
    }

    pub(super) fn remove_expired_batches(&mut self, now: Duration) {
        self.0.retain(|_, state| now - state.arrival_time < RESEND_TIMEOUT);
    }
}
