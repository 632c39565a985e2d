//! The archived log: immutable segments of whole batches.
//!
//! A segment's body is its `u64` start, then a `u32` length and the bytes of each batch. Only saved
//! log is archived, so segments of different uploaders may overlap but never disagree. Uploads run
//! in parallel, so a crash can leave a gap. The archived log ends at the first gap, and no segment
//! ends more than [`MAX_UPLOAD_SPAN_BYTES`] past it.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures_util::TryStreamExt;
use object_store::PutMode;
use object_store::path::Path;
use surgepage_format::Position;
use surgepage_protocol::message::MAX_BATCH_BYTES;
use tokio::task::JoinHandle;

use crate::archive::parse_name_fields;
use crate::backend::MAX_WRITES_IN_FLIGHT;
use crate::{Archive, ArchiveError, envelope};

/// The log bytes at which a segment is full.
pub const SEGMENT_BYTES: u64 = 8 << 20;

const MAX_UPLOAD_SPAN_BYTES: u64 =
    MAX_WRITES_IN_FLIGHT as u64 * (SEGMENT_BYTES + MAX_BATCH_BYTES as u64);

/// A directory holds the segments that end in one GiB of log, which keeps listings short.
const DIRECTORY_SHIFT: u32 = 30;
const LOG_DIRECTORY: &str = "log";
pub(crate) const LOG_START_PATH: &str = "log-start";

/// One atomic append.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The end of the log before the batch.
    pub start: Position,
    /// Whole records in the cluster's format.
    pub bytes: Bytes,
}

/// The range of the log that a segment holds, which is also its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentRange {
    pub end: Position,
    pub start: Position,
}

impl SegmentRange {
    pub fn from_path(path: &Path) -> Option<Self> {
        let [end, start] = parse_name_fields(path)?.map(Position);
        Some(Self { end, start })
    }

    fn to_path(self) -> Path {
        let name = format!("{:016x}-{:016x}", self.end.0, self.start.0);
        build_directory_path(self.end.0 >> DIRECTORY_SHIFT).join(name)
    }
}

fn build_directory_path(index: u64) -> Path {
    format!("{LOG_DIRECTORY}/{index:09x}").into()
}

/// Collects consecutive saved batches into a segment.
pub struct SegmentBuilder {
    range: SegmentRange,
    bytes: Vec<u8>,
}

impl SegmentBuilder {
    /// Appends the batch that starts at [`Self::get_end`]. The segment must not be full.
    pub fn push_batch(&mut self, batch: &[u8]) {
        assert!(!self.is_full() && batch.len() <= MAX_BATCH_BYTES);
        self.bytes.put_u32_le(batch.len() as u32);
        self.bytes.put_slice(batch);
        self.range.end = self.range.end + batch.len() as u64;
    }

    /// Returns the end of the last batch.
    pub fn get_end(&self) -> Position {
        self.range.end
    }

    /// Returns whether the segment has reached [`SEGMENT_BYTES`].
    pub fn is_full(&self) -> bool {
        self.range.end.bytes_since(self.range.start) >= SEGMENT_BYTES
    }
}

/// Uploads consecutive segments in parallel. After an error it must be dropped.
pub struct LogUploader {
    archive: Archive,
    archived: Position,
    /// The end of each segment in flight, in log order.
    uploads: VecDeque<(Position, JoinHandle<Result<(), ArchiveError>>)>,
}

impl LogUploader {
    /// Creates an uploader that continues from `archived`, a result of [`Archive::find_log_end`].
    pub fn new(archive: Archive, archived: Position) -> Self {
        Self { archive, archived, uploads: VecDeque::new() }
    }

    /// Returns the position up to which every upload has finished.
    pub fn get_archived(&self) -> Position {
        self.archived
    }

    /// Returns an empty segment that follows the last submitted one.
    pub fn start_segment(&self) -> SegmentBuilder {
        let start = self.get_submitted_end();
        let range = SegmentRange { end: start, start };
        SegmentBuilder { range, bytes: vec![0; envelope::HEADER_BYTES + 8] }
    }

    /// Starts the upload of `segment`, after waiting for earlier uploads if too many are in flight.
    pub async fn submit_segment(&mut self, segment: SegmentBuilder) -> Result<(), ArchiveError> {
        let SegmentBuilder { range, mut bytes } = segment;
        assert!(range.start == self.get_submitted_end() && range.end > range.start);
        self.wait_for_uploads(self.archive.backend.get_max_writes_in_flight() - 1).await?;
        bytes[envelope::HEADER_BYTES..][..8].copy_from_slice(&range.start.0.to_le_bytes());
        envelope::write_header(&mut bytes, self.archive.cluster_id);
        let backend = self.archive.backend.clone();
        let upload = async move { backend.put(&range.to_path(), bytes, PutMode::Overwrite).await };
        self.uploads.push_back((range.end, tokio::spawn(upload)));
        Ok(())
    }

    /// Waits for every upload, and returns the end of the archived log.
    pub async fn finish(mut self) -> Result<Position, ArchiveError> {
        self.wait_for_uploads(0).await?;
        Ok(self.archived)
    }

    fn get_submitted_end(&self) -> Position {
        self.uploads.back().map_or(self.archived, |(end, _)| *end)
    }

    async fn wait_for_uploads(&mut self, max_remaining_count: usize) -> Result<(), ArchiveError> {
        while self.uploads.len() > max_remaining_count
            && let Some((end, upload)) = self.uploads.pop_front()
        {
            upload.await.map_err(object_store::Error::from)??;
            self.archived = end;
        }
        Ok(())
    }
}

impl Archive {
    /// Returns the end of the gap-free archived log.
    pub async fn find_log_end(&self) -> Result<Position, ArchiveError> {
        let mut gap_free_end = self.read_log_start().await?;
        for directory in self.list_log_directories().await?.iter().rev() {
            let objects = self.list_directory(directory).await?;
            let ranges =
                objects.iter().filter_map(|object| SegmentRange::from_path(&object.location));
            if let Some(last) = ranges.max() {
                let before_any_gap = Position(last.end.0.saturating_sub(MAX_UPLOAD_SPAN_BYTES));
                gap_free_end = gap_free_end.max(before_any_gap);
                break;
            }
        }
        self.refresh_log_end(gap_free_end).await
    }

    /// Like [`Self::find_log_end`], but lists only what follows `known_end`, an earlier result.
    pub async fn refresh_log_end(&self, mut known_end: Position) -> Result<Position, ArchiveError> {
        while let Some(last) = self.list_next_segments(known_end).await?.last() {
            known_end = last.end;
        }
        Ok(known_end)
    }

    /// Waits, without a timeout, until the archived log reaches `position`.
    pub async fn wait_until_archived(&self, position: Position) -> Result<(), ArchiveError> {
        let mut archived = self.find_log_end().await?;
        while archived < position {
            tokio::time::sleep(Duration::from_millis(250)).await;
            archived = self.refresh_log_end(archived).await?;
        }
        Ok(())
    }

    /// Returns consecutive batches from one segment. The first is the first that ends after `after`.
    pub async fn read_batches(&self, after: Position) -> Result<Vec<Batch>, ArchiveError> {
        let Some(&range) = self.list_next_segments(after).await?.first() else {
            return Err(self.explain_missing_log(after, after + 1).await);
        };
        let mut batches = self.read_segment(range).await?;
        batches.retain(|batch| batch.start + batch.bytes.len() as u64 > after);
        Ok(batches)
    }

    /// Returns the error for a read up to `requested` that finds no segment after `gap_start`.
    pub(crate) async fn explain_missing_log(
        &self,
        gap_start: Position,
        requested: Position,
    ) -> ArchiveError {
        match self.read_log_start().await {
            Ok(log_start) if gap_start < log_start => ArchiveError::Expired { requested },
            Ok(_) => ArchiveError::NotYetArchived { requested, archived: gap_start },
            Err(error) => error,
        }
    }

    pub(crate) async fn read_log_start(&self) -> Result<Position, ArchiveError> {
        let first_archived = self.identity.first_archived.unwrap_or(self.identity.start_position);
        Ok(self.find_json(&LOG_START_PATH.into()).await?.unwrap_or(first_archived))
    }

    /// Returns the directories of segments in log order.
    pub(crate) async fn list_log_directories(&self) -> Result<Vec<Path>, ArchiveError> {
        let mut directories = self.backend.list_subdirectories(&LOG_DIRECTORY.into()).await?;
        directories.sort();
        Ok(directories)
    }

    /// Returns segments of one directory that continue the log from `after` without a gap.
    pub(crate) async fn list_next_segments(
        &self,
        after: Position,
    ) -> Result<Vec<SegmentRange>, ArchiveError> {
        let offset = SegmentRange { end: after, start: after }.to_path();
        let first_index = after.0 >> DIRECTORY_SHIFT;
        let mut chain: Vec<SegmentRange> = Vec::new();
        for directory in [first_index, first_index + 1].map(build_directory_path) {
            let listing = self.backend.store.list_with_offset(Some(&directory), &offset);
            let objects: Vec<_> = listing.try_collect().await?;
            let mut ranges: Vec<_> = objects
                .iter()
                .filter_map(|object| SegmentRange::from_path(&object.location))
                .collect();
            ranges.sort();
            for range in ranges {
                let chain_end = chain.last().map_or(after, |last| last.end);
                if (range.start..range.end).contains(&chain_end) {
                    chain.push(range);
                }
            }
            if !chain.is_empty() {
                break;
            }
        }
        Ok(chain)
    }

    pub(crate) async fn read_segment(
        &self,
        range: SegmentRange,
    ) -> Result<Vec<Batch>, ArchiveError> {
        let path = range.to_path();
        decode_batches(self.read_body(&path).await?, range)
            .ok_or_else(|| ArchiveError::corrupt(path, "its batches do not match its name"))
    }
}

fn decode_batches(mut body: Bytes, range: SegmentRange) -> Option<Vec<Batch>> {
    let start = Position(body.try_get_u64_le().ok()?);
    let (mut end, mut batches) = (start, Vec::new());
    while body.has_remaining() {
        let length = body.try_get_u32_le().ok().filter(|&length| length as usize <= body.len())?;
        batches.push(Batch { start: end, bytes: body.split_to(length as usize) });
        end = end + u64::from(length);
    }
    (SegmentRange { end, start } == range).then_some(batches)
}
