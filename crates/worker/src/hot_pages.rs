//! Finds the pages that take the most urgent replay or the most reads, for `surgepage top`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_format::PageId;
use surgepage_protocol::control::statistics::{HotPage, HotReadPage};
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::message::GetPages;

const INTERVAL: Duration = Duration::from_secs(2);
const MAX_TRACKED_PAGES: usize = 256;
const MAX_REPORTED_PAGES: usize = 5;

/// One read request in this many is sampled. A prime does not follow a client's pattern.
const REQUESTS_PER_SAMPLE: u64 = 61;

/// A few sampled reads can reach a lower rate, and so can one replay of old records.
const MIN_COUNT_PER_SECOND: f64 = 200.0;

pub(crate) struct HotPageTracker {
    interval_start: Instant,
    page_counts: BTreeMap<PageId, u64>,
    /// The pages of the last complete interval, each with its count per second.
    hot_pages: Vec<(PageId, f64)>,
}

impl HotPageTracker {
    pub fn new(now: Instant) -> Self {
        Self { interval_start: now, page_counts: BTreeMap::new(), hot_pages: Vec::new() }
    }

    pub fn list_replayed_pages(&self) -> Vec<HotPage> {
        let pages = self.hot_pages.iter().copied();
        pages.map(|(page_id, records_per_second)| HotPage { page_id, records_per_second }).collect()
    }

    /// Takes the pages' counts of records or reads since the last call.
    pub fn add_counts(&mut self, now: Instant, counts: impl Iterator<Item = (PageId, u64)>) {
        for (page_id, count) in counts {
            *self.page_counts.entry(page_id).or_default() += count;
            if self.page_counts.len() > MAX_TRACKED_PAGES {
                self.page_counts = self.take_largest_counts(MAX_TRACKED_PAGES / 4).collect();
            }
        }
        let seconds = (now - self.interval_start).as_secs_f64();
        if seconds >= INTERVAL.as_secs_f64() {
            self.interval_start = now;
            self.hot_pages = self
                .take_largest_counts(MAX_REPORTED_PAGES)
                .map(|(page_id, count)| (page_id, count as f64 / seconds))
                .filter(|(_, rate)| *rate >= MIN_COUNT_PER_SECOND)
                .collect();
        }
    }

    fn take_largest_counts(
        &mut self,
        page_count: usize,
    ) -> impl Iterator<Item = (PageId, u64)> + use<> {
        let mut counts: Vec<_> = std::mem::take(&mut self.page_counts).into_iter().collect();
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        counts.into_iter().take(page_count)
    }
}

pub(crate) struct ReadSampler {
    request_count: u64,
    tracker: HotPageTracker,
}

impl ReadSampler {
    pub fn new(now: Instant) -> Self {
        Self { request_count: 0, tracker: HotPageTracker::new(now) }
    }

    #[inline]
    pub fn add_request(&mut self, now: Instant, frame: &Frame) {
        self.request_count += 1;
        if self.request_count.is_multiple_of(REQUESTS_PER_SAMPLE)
            && matches!(frame.kind, FrameKind::GetPages | FrameKind::GetPageVersions)
            && let Ok(GetPages { page_ids: [page_id, ..], .. }) = GetPages::decode(&frame.body)
        {
            let sample = (PageId::from_bytes(page_id), REQUESTS_PER_SAMPLE);
            self.tracker.add_counts(now, std::iter::once(sample));
        }
    }

    pub fn list_hot_pages(&self, now: Instant) -> Vec<HotReadPage> {
        // Only a sample ends an interval.
        let is_current = now - self.tracker.interval_start < 2 * INTERVAL;
        let pages = self.tracker.hot_pages.iter().copied().filter(|_| is_current);
        pages.map(|(page_id, reads_per_second)| HotReadPage { page_id, reads_per_second }).collect()
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any start time will do")]
mod tests {
    use bytes::BytesMut;
    use surgepage_protocol::frame::HEADER_BYTES;

    use super::*;

    #[test]
    fn page_with_a_tenth_of_the_reads_is_listed_until_they_stop() {
        let (start_time, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
        let (mut sampler, mut now) = (ReadSampler::new(start_time), start_time);
        for index in 0..50_000 {
            let block = if index % 10 == 0 { 7 } else { random.u32(..) };
            let (position, epoch, wait_timeout, mut bytes) = Default::default();
            let page_ids = &[PageId::new(1, block).to_bytes()];
            GetPages { position, epoch, wait_timeout, page_ids }.encode(&mut bytes, 0);
            let body = BytesMut::freeze(bytes).slice(HEADER_BYTES..);
            now += Duration::from_micros(50);
            sampler.add_request(
                now,
                &Frame { kind: FrameKind::GetPages, request_id: 0, item_index: 0, body },
            );
        }
        let [page] = sampler.list_hot_pages(now)[..] else { panic!("expected one hot page") };
        assert_eq!(page.page_id, PageId::new(1, 7));
        assert!((1900.0..2100.0).contains(&page.reads_per_second), "{page:?}");
        assert_eq!(sampler.list_hot_pages(now + 2 * INTERVAL), []);
    }
}
