//! Has the agent fill the cache ahead of a scan, and around random misses while a node warms up.
//!
//! A backend detects its own ascending reads. The reads of a stream, such as a sequential scan, are
//! spread over the I/O workers, and PostgreSQL keeps few of them in progress. So each long read of a
//! worker claims the following extents, and the other workers wait for those claims.
//!
//! A process sends its requests without waiting, and the agent answers them in order. A failure
//! only leaves pages out of the cache.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, Read};
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use crate::agent::AgentSocket;
use crate::descriptor::Segment;
use crate::message::{MAX_PENDING_READ_AHEADS, PAGE_SOCKET_NAME, PageRange, Request};
use crate::page_cache::{EXTENT_PAGES, FillTicket, PageCache, PageKey};
use crate::scan_detector::ScanDetector;
use crate::{cache, overlay, postgres};

/// In pages.
const MAX_DISTANCE: u32 = 512;
/// A stream doubles the length of its reads while they are consecutive.
const MIN_STREAM_READ_PAGES: u64 = 16;

/// A round trip costs as much as about 30 more pages in its reply, so two cost as much as an extent.
const MIN_WARM_UP_PAGES: usize = 2;

struct Connection {
    socket: AgentSocket,
    pending_ranges: VecDeque<PageRange>,
}

thread_local! {
    /// For each descriptor, the first page of the file that it last read.
    static DETECTORS: ManuallyDrop<RefCell<Vec<(PageKey, ScanDetector)>>> =
        const { ManuallyDrop::new(RefCell::new(Vec::new())) };
    static CONNECTION: ManuallyDrop<RefCell<Option<Connection>>> =
        const { ManuallyDrop::new(RefCell::new(None)) };
}

/// Records a read of the pages at `indexes`, in a file of `page_count` pages, and reads ahead.
pub fn record_read(
    segment: &Segment,
    indexes: Range<u64>,
    page_count: u64,
    is_miss: bool,
) -> io::Result<()> {
    if segment.first_page.fork != postgres::MAIN_FORK {
        return Ok(());
    }
    let max_distance = MAX_DISTANCE.min(cache::get_capacity() / 4);
    if !postgres::is_io_worker() {
        if let Some(next_indexes) = detect_scan(segment, indexes, is_miss, max_distance) {
            overlay::start_read_ahead(segment, next_indexes, cache::start_fill())?;
        }
    } else if indexes.end - indexes.start >= MIN_STREAM_READ_PAGES {
        claim_extents(segment, indexes.end..page_count.min(indexes.end + u64::from(max_distance)))?;
    }
    Ok(())
}

/// Requests the extents inside `indexes` that are neither cached nor claimed.
fn claim_extents(segment: &Segment, indexes: Range<u64>) -> io::Result<()> {
    let (Some(cache), extent_pages) = (cache::get_cache(), u64::from(EXTENT_PAGES)) else {
        return Ok(());
    };
    for number in indexes.start.div_ceil(extent_pages)..indexes.end / extent_pages {
        let extent = number * extent_pages..(number + 1) * extent_pages;
        let key = segment.get_page_key(extent.end - 1);
        if !cache.contains_page(key) && request_extent(cache, segment, extent)? == Some(false) {
            break;
        }
    }
    Ok(())
}

/// Runs after a miss of the pages at `indexes`. Requests the rest of their extent if it has had
/// another miss, within the budget that the agent has set.
pub fn complete_extent(segment: &Segment, indexes: Range<u64>) -> io::Result<()> {
    let Some(cache) = cache::get_cache() else { return Ok(()) };
    let (budget, extent_pages) = (cache.get_warm_up_budget(), u64::from(EXTENT_PAGES));
    let start = indexes.start - indexes.start % extent_pages;
    let is_cached = |index: &u64| cache.contains_page(segment.get_page_key(*index));
    if budget.load(Relaxed) == 0
        || segment.first_page.fork != postgres::MAIN_FORK
        || indexes.end - indexes.start > 1
        || (start..start + extent_pages).filter(is_cached).count() < MIN_WARM_UP_PAGES
    {
        return Ok(());
    }
    // A stream ascends, and all its workers would wait for one extent at a time.
    let distance = if postgres::is_io_worker() { MAX_DISTANCE.into() } else { 0 };
    for start in (start..=start + distance).step_by(EXTENT_PAGES as usize) {
        if request_extent(cache, segment, start..start + extent_pages)? == Some(true) {
            budget.update(Relaxed, Relaxed, |page_count| page_count.saturating_sub(extent_pages));
        }
    }
    Ok(())
}

/// Returns whether it has requested pages of `extent`, or `None` if another process has the claim.
fn request_extent(
    cache: &PageCache,
    segment: &Segment,
    extent: Range<u64>,
) -> io::Result<Option<bool>> {
    let key = segment.get_page_key(extent.start);
    if !cache.get_claims().try_claim(key) {
        return Ok(None);
    }
    // The agent releases the claim of a request.
    let result = overlay::start_read_ahead(segment, extent, cache::start_fill());
    if !matches!(result, Ok(true)) {
        cache.get_claims().release_claim(key);
    }
    result.map(Some)
}

/// Returns the pages to read ahead of this process's scan.
fn detect_scan(
    segment: &Segment,
    indexes: Range<u64>,
    is_miss: bool,
    max_distance: u32,
) -> Option<Range<u64>> {
    let range = DETECTORS.with(|detectors| {
        let (mut detectors, descriptor) = (detectors.borrow_mut(), segment.file.0 as usize);
        if descriptor >= detectors.len() {
            detectors.resize(descriptor + 1, Default::default());
        }
        let (first_key, detector) = &mut detectors[descriptor];
        if *first_key != segment.get_page_key(0) {
            (*first_key, *detector) = (segment.get_page_key(0), ScanDetector::default());
        }
        detector.record_read(indexes.start as u32..indexes.end as u32, is_miss, max_distance)
    })?;
    Some(range.start.into()..range.end.into())
}

/// Returns whether the agent has got the request.
pub fn request_pages(range: PageRange, position: u64, ticket: FillTicket) -> bool {
    update_connection(|connection| {
        let is_new = connection.is_none();
        let mut connection = connection.or_else(|| {
            let socket = AgentSocket::connect(PAGE_SOCKET_NAME).ok()?;
            Some(Connection { socket, pending_ranges: VecDeque::new() })
        })?;
        if connection.pending_ranges.len() == MAX_PENDING_READ_AHEADS {
            connection = connection.receive_replies(1)?;
        }
        connection.socket.write_request(Request::ReadAhead { range, position, ticket }).ok()?;
        connection.pending_ranges.push_back(range);
        // An agent that is short of descriptors closes a new connection, and releases no claim.
        connection.receive_replies(usize::from(is_new && postgres::is_io_worker()))
    })
}

/// Waits for the requests that overlap `range`, and returns whether there were any.
pub fn wait_for_pages(range: PageRange) -> bool {
    if postgres::is_io_worker() {
        let keys =
            [0, range.page_count as usize - 1].map(|offset| range.first_key.add_pages(offset));
        let claims = cache::get_cache().map(|cache| cache.get_claims());
        return claims
            .is_some_and(|claims| keys.map(|key| claims.wait_for_release(key)).contains(&true));
    }
    let mut reply_count = 0;
    update_connection(|connection| {
        let connection = connection?;
        let last_index = connection.pending_ranges.iter().rposition(|other| other.overlaps(range));
        reply_count = last_index.map_or(0, |index| index + 1);
        connection.receive_replies(reply_count)
    });
    reply_count > 0
}

/// Returns whether a connection remains.
fn update_connection(update: impl FnOnce(Option<Connection>) -> Option<Connection>) -> bool {
    CONNECTION.with(|connection| {
        connection.replace(update(connection.take()));
        connection.borrow().is_some()
    })
}

impl Connection {
    fn receive_replies(mut self, count: usize) -> Option<Self> {
        self.socket.read_exact(&mut [0; 8 * MAX_PENDING_READ_AHEADS][..8 * count]).ok()?;
        self.pending_ranges.drain(..count);
        Some(self)
    }
}
