//! Finds the pages that take the most urgent replay, for `surgepage top`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use surgepage_format::PageId;
use surgepage_protocol::control::statistics::HotPage;

const INTERVAL: Duration = Duration::from_secs(2);
const MAX_TRACKED_PAGES: usize = 256;
const MAX_REPORTED_PAGES: usize = 5;

/// One replay in an interval can reach a lower rate with records that took minutes to collect.
const MIN_RECORDS_PER_SECOND: f64 = 200.0;

pub(crate) struct HotPageTracker {
    interval_start: Instant,
    record_counts: BTreeMap<PageId, u64>,
    /// The result of the last complete interval.
    pub hot_pages: Vec<HotPage>,
}

impl HotPageTracker {
    pub fn new(now: Instant) -> Self {
        Self { interval_start: now, record_counts: BTreeMap::new(), hot_pages: Vec::new() }
    }

    /// Takes the page and the record count of each urgent replay since the last call.
    pub fn add_replays(&mut self, now: Instant, replays: impl Iterator<Item = (PageId, u64)>) {
        for (page_id, record_count) in replays {
            *self.record_counts.entry(page_id).or_default() += record_count;
            if self.record_counts.len() > MAX_TRACKED_PAGES {
                self.record_counts = self.take_largest_counts(MAX_TRACKED_PAGES / 4).collect();
            }
        }
        let seconds = (now - self.interval_start).as_secs_f64();
        if seconds >= INTERVAL.as_secs_f64() {
            self.interval_start = now;
            self.hot_pages = self
                .take_largest_counts(MAX_REPORTED_PAGES)
                .map(|(page_id, count)| HotPage {
                    page_id,
                    records_per_second: count as f64 / seconds,
                })
                .filter(|page| page.records_per_second >= MIN_RECORDS_PER_SECOND)
                .collect();
        }
    }

    fn take_largest_counts(
        &mut self,
        page_count: usize,
    ) -> impl Iterator<Item = (PageId, u64)> + use<> {
        let mut counts: Vec<_> = std::mem::take(&mut self.record_counts).into_iter().collect();
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        counts.into_iter().take(page_count)
    }
}
