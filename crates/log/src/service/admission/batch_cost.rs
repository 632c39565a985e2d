//! Bounds the work that batches cause before any worker can report it: the leader's split, and the
//! redo for which a read of one page waits.

use std::collections::BTreeMap;
use std::time::Duration;

use surgepage_format::{PageId, Position, RecordFormat, RecordSink, Truncation, mix_bits};
use surgepage_protocol::ServiceError;

/// The page records and truncations of one batch. It takes compact records to have this many.
const MAX_CHANGE_COUNT: u64 = 1 << 21;

/// The nominal redo time that one page may have in a batch, and in recent batches together.
const MAX_PAGE_REDO_TIME: Duration = Duration::from_millis(500);

/// A batch with less redo for a page does not count towards that. A window of them is harmless.
const MIN_PAGE_REDO_TIME: Duration = Duration::from_millis(1);

/// Redo is assumed to be this many times as fast as its nominal time. The workers' own limit on long
/// chains then sets the lasting rate.
const REDO_SPEED_FACTOR: u32 = 2;

struct CappedSink<'a, Sink> {
    sink: &'a mut Sink,
    change_count: u64,
}

impl<Sink: RecordSink> RecordSink for CappedSink<'_, Sink> {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        self.change_count += 1;
        if !self.is_closed() {
            self.sink.push_record(page_id, position, payload_parts);
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        self.change_count += 1;
        if !self.is_closed() {
            self.sink.push_truncation(position, truncation);
        }
    }

    fn is_closed(&self) -> bool {
        self.change_count > MAX_CHANGE_COUNT
    }
}

/// Like [`RecordFormat::split_batch`], but fails after [`MAX_CHANGE_COUNT`] changes.
pub(super) fn split_within_limit(
    format: &dyn RecordFormat,
    start: Position,
    batch: &[u8],
    sink: &mut impl RecordSink,
) -> Result<(), ServiceError> {
    let mut sink = CappedSink { sink, change_count: 0 };
    let result = format.split_batch(start, batch, &mut sink);
    if sink.is_closed() {
        return Err(ServiceError::invalid(format!(
            "the batch has more than {MAX_CHANGE_COUNT} page records and truncations; split it"
        )));
    }
    result.map_err(ServiceError::invalid)
}

/// Passes each record's page and nominal redo time to `add_cost`.
struct CostSink<'a, F> {
    format: &'a dyn RecordFormat,
    add_cost: F,
}

impl<F: FnMut(PageId, u64)> RecordSink for CostSink<'_, F> {
    fn push_record(&mut self, page_id: PageId, _: Position, payload_parts: &[&[u8]]) {
        let traits = match payload_parts {
            [payload] => self.format.describe_record(payload),
            parts => self.format.describe_record(&parts.concat()),
        };
        (self.add_cost)(page_id, traits.cost_nanos.into());
    }

    fn push_truncation(&mut self, _: Position, _: Truncation) {}
}

/// The pages for which one batch has at least [`MIN_PAGE_REDO_TIME`].
#[derive(Default)]
pub(super) struct CostlyPages(Vec<(PageId, Duration)>);

/// When each page's recent redo is assumed to be finished.
#[derive(Default)]
pub(super) struct RedoLimiter(BTreeMap<PageId, Duration>);

impl RedoLimiter {
    /// Refuses a batch that is too costly for good, and one that is too costly at `now` as pushback.
    pub fn check_batch(
        &self,
        now: Duration,
        format: &dyn RecordFormat,
        start: Position,
        batch: &[u8],
    ) -> Result<CostlyPages, ServiceError> {
        let pages = find_costly_pages(format, start, batch)?;
        if let Some((page_id, time)) = pages.0.iter().find(|entry| entry.1 > MAX_PAGE_REDO_TIME) {
            return Err(ServiceError::invalid(format!(
                "the batch has {time:?} of redo for page {page_id}, for which its reads would wait; \
                 the limit is {MAX_PAGE_REDO_TIME:?}, so split the batch"
            )));
        }
        for (page_id, time) in &pages.0 {
            let end_time = self.0.get(page_id).copied().unwrap_or_default();
            let delay =
                end_time.saturating_sub(now + (MAX_PAGE_REDO_TIME - *time) / REDO_SPEED_FACTOR);
            if !delay.is_zero() {
                return Err(ServiceError::Pushback {
                    retry_after_micros: delay.as_micros() as u64,
                    reason: format!("page {page_id} has {MAX_PAGE_REDO_TIME:?} of recent redo"),
                });
            }
        }
        Ok(pages)
    }

    /// Takes the result of [`Self::check_batch`] for a batch that has entered the log.
    pub fn record_batch(&mut self, now: Duration, pages: CostlyPages) {
        if !pages.0.is_empty() {
            self.0.retain(|_, end_time| *end_time > now);
        }
        for (page_id, time) in pages.0 {
            *self.0.entry(page_id).or_insert(now) += time / REDO_SPEED_FACTOR;
        }
    }
}

fn find_costly_pages(
    format: &dyn RecordFormat,
    start: Position,
    batch: &[u8],
) -> Result<CostlyPages, ServiceError> {
    let mut total_nanos = 0;
    if format.has_compact_records() || format.has_costly_records() {
        let add_cost = |_, nanos| total_nanos += nanos;
        split_within_limit(format, start, batch, &mut CostSink { format, add_cost })?;
    }
    if Duration::from_nanos(total_nanos) < MIN_PAGE_REDO_TIME {
        return Ok(CostlyPages::default());
    }
    // A table of a million pages would take longer than the election timeout. Only the pages of a
    // costly bucket can be costly.
    let mut bucket_nanos = vec![0; (total_nanos / 50_000).clamp(64, 1 << 16) as usize];
    let bucket_count = bucket_nanos.len();
    let find_bucket = |PageId { file, block }: PageId| {
        let key = mix_bits(file.0 as u64 ^ (file.0 >> 64) as u64);
        mix_bits(key ^ u64::from(block)) as usize % bucket_count
    };
    let add_cost = |page_id, nanos| bucket_nanos[find_bucket(page_id)] += nanos;
    split_within_limit(format, start, batch, &mut CostSink { format, add_cost })?;
    let mut page_times = BTreeMap::<PageId, Duration>::new();
    let add_cost = |page_id, nanos| {
        if Duration::from_nanos(bucket_nanos[find_bucket(page_id)]) >= MIN_PAGE_REDO_TIME {
            *page_times.entry(page_id).or_default() += Duration::from_nanos(nanos);
        }
    };
    split_within_limit(format, start, batch, &mut CostSink { format, add_cost })?;
    Ok(CostlyPages(page_times.into_iter().filter(|entry| entry.1 >= MIN_PAGE_REDO_TIME).collect()))
}
