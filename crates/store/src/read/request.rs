//! Requests for pages, and their answers.

use surgepage_format::{Page, PageId, Position};
use surgepage_protocol::page_interval::PageInterval;

use crate::ReadError;
use crate::reconstruction::LoadFailure;

/// Who reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadKind {
    /// A client. The read's I/O has priority, and its page may enter the cache.
    Client,
    /// A snapshot.
    Background,
    /// A transfer to another copy: a background read whose reply has an `interval`.
    History,
    /// A scrub: a background read that bypasses the cache, so that it verifies the disk.
    Scrub,
}

/// A request for one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadRequest {
    /// Any value by which the caller knows the reply.
    pub token: u64,
    /// The page.
    pub page_id: PageId,
    /// The reply includes exactly the records up to this position.
    pub position: Position,
    /// Who reads.
    pub kind: ReadKind,
}

/// What a read waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitCause {
    /// An image or a record on disk.
    Disk,
    /// The replay of a chain above the limit.
    Chain,
}

/// The answer to a [`ReadRequest`].
pub struct ReadReply<'a> {
    /// The request.
    pub request: ReadRequest,
    /// The page before [`surgepage_format::RecordFormat::finish_page`], or `None` if it is absent.
    pub result: Result<Option<&'a Page>, ReadError>,
    /// The page is the same from here to the request's position.
    pub last_change: Position,
    /// For [`ReadKind::History`], the interval that ends at the position. `result` then has no page.
    pub interval: Option<&'a PageInterval>,
    /// If that interval is damaged, the end of the one before it, unless none is retained.
    pub previous_interval_end: Option<Position>,
    /// The cause of the read's first wait.
    pub wait_cause: Option<WaitCause>,
}

/// A read that has not been answered.
#[derive(Clone, Copy)]
pub(crate) struct OpenRead {
    pub request: ReadRequest,
    pub wait_cause: Option<WaitCause>,
    /// How often its data has failed to load.
    pub failure_count: u8,
    /// The last of those failures, once the read looks for a record that initializes the page.
    pub lasting_failure: Option<LoadFailure>,
}

impl OpenRead {
    #[inline]
    pub fn build_reply(self, result: Result<Option<&Page>, ReadError>) -> ReadReply<'_> {
        ReadReply {
            request: self.request,
            result,
            last_change: self.request.position,
            interval: None,
            previous_interval_end: None,
            wait_cause: self.wait_cause,
        }
    }
}
