//! Has the agent fill the cache ahead of a scan for which PostgreSQL does not prefetch.
//!
//! A process sends its requests without waiting, and the agent answers them in order. A failure
//! only leaves pages out of the cache.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::Read;
use std::mem::ManuallyDrop;
use std::ops::Range;

use crate::agent::AgentSocket;
use crate::descriptor::Segment;
use crate::message::{MAX_PENDING_READ_AHEADS, PAGE_SOCKET_NAME, PageRange, Request};
use crate::page_cache::{FillTicket, PageKey};
use crate::scan_detector::ScanDetector;
use crate::{cache, postgres};

/// In pages.
const MAX_DISTANCE: u32 = 512;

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

/// Records a read of the pages at `indexes`, and returns those to read ahead.
pub fn record_read(segment: &Segment, indexes: Range<u64>, is_miss: bool) -> Option<Range<u64>> {
    if segment.first_page.fork != postgres::MAIN_FORK || postgres::is_io_worker() {
        return None;
    }
    let max_distance = MAX_DISTANCE.min(cache::get_capacity() / 4);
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

pub fn request_pages(range: PageRange, position: u64, ticket: FillTicket) {
    update_connection(|connection| {
        let mut connection = connection.or_else(|| {
            let socket = AgentSocket::connect(PAGE_SOCKET_NAME).ok()?;
            Some(Connection { socket, pending_ranges: VecDeque::new() })
        })?;
        if connection.pending_ranges.len() == MAX_PENDING_READ_AHEADS {
            connection = connection.receive_replies(1)?;
        }
        connection.socket.write_request(Request::ReadAhead { range, position, ticket }).ok()?;
        connection.pending_ranges.push_back(range);
        Some(connection)
    });
}

/// Waits for this process's requests that overlap `range`, and returns whether there were any.
pub fn wait_for_pages(range: PageRange) -> bool {
    let mut reply_count = 0;
    update_connection(|connection| {
        let connection = connection?;
        let last_index = connection.pending_ranges.iter().rposition(|other| other.overlaps(range));
        reply_count = last_index.map_or(0, |index| index + 1);
        connection.receive_replies(reply_count)
    });
    reply_count > 0
}

fn update_connection(update: impl FnOnce(Option<Connection>) -> Option<Connection>) {
    CONNECTION.with(|connection| connection.replace(update(connection.take())));
}

impl Connection {
    fn receive_replies(mut self, count: usize) -> Option<Self> {
        self.socket.read_exact(&mut [0; 8 * MAX_PENDING_READ_AHEADS][..8 * count]).ok()?;
        self.pending_ranges.drain(..count);
        Some(self)
    }
}
