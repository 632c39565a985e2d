//! Detects ascending reads of one file, and decides which pages to read ahead.

use std::ops::Range;

use crate::page_cache::EXTENT_PAGES;

/// The largest step of a scan. Pages in shared buffers, and index pages of other levels, leave gaps.
const MAX_STEP: u32 = 4;
/// How many ascending reads after the first make a scan.
const MIN_READ_COUNT: u32 = 2;
/// Read-ahead is at most this many times the pages that the scan has read, which bounds the waste.
const DISTANCE_FACTOR: u32 = 2;

#[derive(Clone, Copy, Default)]
struct Scan {
    read_end: u32,
    requested_end: u32,
    read_count: u32,
    page_count: u32,
    has_missed: bool,
}

/// One process's recent reads of one file.
#[derive(Clone, Copy, Default)]
pub struct ScanDetector {
    scan: Option<Scan>,
    /// Other reads start here, so that they do not end `scan`.
    candidate: Option<Scan>,
}

impl ScanDetector {
    /// Records a read of the pages at `indexes`. Returns the pages to read ahead, which end at most
    /// `max_distance` pages after those.
    pub fn record_read(
        &mut self,
        indexes: Range<u32>,
        is_miss: bool,
        max_distance: u32,
    ) -> Option<Range<u32>> {
        let try_advance =
            |scan: &mut Option<Scan>| scan.as_mut().is_some_and(|scan| scan.try_advance(&indexes));
        if !try_advance(&mut self.scan) {
            if !try_advance(&mut self.candidate) {
                self.candidate = Some(Scan { read_end: indexes.end, ..Scan::default() });
            }
            self.scan = Some(self.candidate.take_if(|scan| scan.read_count >= MIN_READ_COUNT)?);
        }
        let scan = self.scan.as_mut()?;
        scan.has_missed |= is_miss;
        let distance = max_distance.min(scan.page_count * DISTANCE_FACTOR);
        let start = scan.requested_end.max(scan.read_end);
        // A request ends with its extent, so that the cache stores it with one write.
        let end = (start + distance.div_ceil(2)).min((start + 1).next_multiple_of(EXTENT_PAGES));
        (scan.has_missed && start < end && end <= scan.read_end + distance).then(|| {
            scan.requested_end = end;
            start..end
        })
    }
}

impl Scan {
    fn try_advance(&mut self, indexes: &Range<u32>) -> bool {
        let limit = self.requested_end.max(self.read_end + MAX_STEP);
        let is_next = (self.read_end..limit).contains(&indexes.start);
        if is_next {
            // A longer step shrinks the distance, so a scan that becomes sparse stops reading ahead.
            let skipped_count = (indexes.start - self.read_end).saturating_sub(MAX_STEP);
            self.page_count =
                (self.page_count + indexes.len() as u32).saturating_sub(skipped_count / MAX_STEP);
            self.read_end = indexes.end;
            self.read_count += 1;
        }
        is_next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of misses and the requests, with a cache that starts empty.
    fn run_reads(
        indexes: impl Iterator<Item = u32>,
        max_distance: u32,
    ) -> (usize, Vec<Range<u32>>) {
        let (mut detector, mut miss_count) = (ScanDetector::default(), 0);
        let mut requests: Vec<Range<u32>> = Vec::new();
        for index in indexes {
            let is_miss = !requests.iter().any(|range| range.contains(&index));
            miss_count += usize::from(is_miss);
            let request = detector.record_read(index..index + 1, is_miss, max_distance);
            assert!(
                request
                    .iter()
                    .all(|range| index < range.start && range.end <= index + 1 + max_distance)
            );
            requests.extend(request);
        }
        (miss_count, requests)
    }

    #[test]
    fn ascending_scan_requests_each_page_once_before_it_reads_it() {
        for (step, max_distance) in [(1, 256), (2, 256), (1, 2)] {
            let (miss_count, requests) = run_reads((10..5000).step_by(step), max_distance);
            assert_eq!(miss_count, 3);
            assert!(requests.is_sorted_by(|left, right| left.end == right.start));
        }
        assert_eq!(run_reads(10..5000, 256).1.last().unwrap().len(), EXTENT_PAGES as usize);
    }

    #[test]
    fn other_reads_do_not_end_a_scan() {
        let indexes = (0..1000).flat_map(|index| [index, 100_000 - 50 * index]).skip(6);
        assert_eq!(run_reads((0..3).chain(indexes), 256).0, 3 + 997);
    }

    #[test]
    fn unused_requests_are_bounded() {
        assert_eq!(run_reads((0..5000).step_by(5), 256).1, []);
        assert_eq!(run_reads((0..5000).rev(), 256).1, []);
        assert_eq!(run_reads(0..5000, 0).1, []);
        assert!(run_reads(0..5, 256).1.last().unwrap().end <= 15);
        let sparse_tail = (1000..100_000).step_by(50);
        assert!(run_reads((0..1000).chain(sparse_tail), 256).1.last().unwrap().end < 10_000);
        let mut detector = ScanDetector::default();
        assert!((0..100).all(|index| detector.record_read(index..index + 1, false, 256).is_none()));
    }
}
