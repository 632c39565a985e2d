//! The trait through which a database engine plugs in its log records.

use serde::{Deserialize, Serialize};

use crate::{FileId, Page, PageId, Position};

/// The largest payload of one per-page record.
pub const MAX_PAGE_RECORD_BYTES: usize = 96 * 1024;

/// The limit on the page records at one position, which a page server must index together.
pub const MAX_POSITION_BYTES: usize = 4 << 20;

/// What a record counts towards [`MAX_POSITION_BYTES`] besides its payload.
pub const RECORD_OVERHEAD_BYTES: usize = 160;

/// A log format. Every method must be deterministic, and must not panic on any input.
pub trait RecordFormat: Send + Sync {
    /// Splits `batch`, which occupies the log from `start` to `start + batch.len()`, into
    /// per-page records and truncations, in log order.
    ///
    /// The log leader calls this before it accepts a batch, so an error refuses the whole batch.
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError>;

    /// Like [`Self::split_batch`], for a batch that is not saved yet. A rule that depends on a
    /// setting or a release belongs here, because a saved batch must always split.
    fn split_new_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        self.split_batch(start, batch, sink)
    }

    /// Like [`Self::split_new_batch`], with the rules that relate a batch to the log before it.
    /// The log replicates the returned state, and passes it as the `tail` of the next batch.
    fn split_next_batch(
        &self,
        _tail: LogTail,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<Option<TailState>, RecordError> {
        self.split_new_batch(start, batch, sink).map(|()| None)
    }

    /// Returns whether a batch may have fewer than 13 bytes for each page that it changes. If so,
    /// the log leader splits every batch once more, to check that its pages fit in the indexes.
    fn has_compact_records(&self) -> bool {
        true
    }

    /// Returns whether the records of one batch may cost half a second of redo for one page. If so,
    /// the log leader splits every batch once more, to bound how long a read of that page waits.
    fn has_costly_records(&self) -> bool {
        true
    }

    /// Describes a `payload` from [`Self::split_batch`]. It runs for every indexed record.
    fn describe_record(&self, payload: &[u8]) -> RecordTraits;

    /// Applies `payload` to `page` in place. A page that was never written starts as zeros.
    ///
    /// After an error, reads of the page fail until a record initializes it.
    fn apply_record(
        &self,
        page_id: PageId,
        position: Position,
        payload: &[u8],
        page: &mut Page,
    ) -> Result<(), RedoError>;

    /// Completes the copy of a page that a client receives, for example with a checksum.
    fn finish_page(&self, _page_id: PageId, _page: &mut Page) {}
}

/// What precedes a new batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogTail {
    /// Nothing: the log is empty, and the cluster has no imported pages.
    Empty,
    /// A batch without a state, or an import. A format may refuse a batch that is valid only after
    /// a certain tail, which the writer must then declare.
    Unknown,
    /// The batch for which [`RecordFormat::split_next_batch`] returned this state, or any state
    /// that a writer has declared in place of an unknown one.
    Known(TailState),
}

/// What a format must know of the end of the log to check the next batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailState(pub [u64; 4]);

/// Receives the output of [`RecordFormat::split_batch`].
///
/// Positions are after the batch's start, at most its end, and never decrease. No page gets two
/// records at one position, or a record and a truncation that removes it. The records at one
/// position have at most [`MAX_POSITION_BYTES`]. The log leader refuses a batch that breaks a rule.
pub trait RecordSink {
    /// Takes a record for `page_id`. Its payload is the concatenation of `payload_parts`, and
    /// has at most [`MAX_PAGE_RECORD_BYTES`] bytes.
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]);

    /// Takes a truncation, which goes to every shard.
    fn push_truncation(&mut self, position: Position, truncation: Truncation);

    /// Returns whether the batch is refused whatever follows. A format in which one record can change
    /// a range of pages must test this for each page, and then return.
    fn is_closed(&self) -> bool {
        false
    }
}

/// Removes every page at or past `block_count` from a range of files. A drop has a count of 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Truncation {
    /// The first file of the range.
    pub first_file: FileId,
    /// The last file of the range, inclusive.
    pub last_file: FileId,
    /// How many leading blocks each file keeps.
    pub block_count: u32,
}

impl Truncation {
    /// Returns whether the truncation removes `page_id`.
    pub fn removes_page(&self, page_id: PageId) -> bool {
        (self.first_file..=self.last_file).contains(&page_id.file)
            && page_id.block >= self.block_count
    }
}

/// What a page server needs to know about a record without applying it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordTraits {
    /// The result does not depend on the page's earlier contents.
    pub initializes_page: bool,
    /// The nominal redo time. Page servers scale it by the times that they measure.
    pub cost_nanos: u32,
}

/// A batch that is not valid in its format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid record at batch offset {offset}: {reason}")]
pub struct RecordError {
    /// The offset of the record in the batch.
    pub offset: usize,
    /// The rule that the record breaks.
    pub reason: String,
}

/// A record that cannot be applied to its page.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct RedoError(pub String);
