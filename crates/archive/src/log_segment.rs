//! The archived log: immutable segments of whole batches.
//!
//! A segment's body is its `u64` start, then a `u32` length and the bytes of each batch. Only saved
//! log is archived, so segments of different uploaders may overlap. They disagree only if a request
//! of a replaced log arrives late, and readers then refuse both. Uploads run in parallel, so a crash
//! can leave a gap. The archived log ends at the first gap, and no segment ends more than
//! [`MAX_UPLOAD_SPAN_BYTES`] past it.

use std::collections::{BTreeSet, VecDeque};

use bytes::{Buf, BufMut, Bytes};
use object_store::PutMode;
use object_store::path::Path;
use surgepage_format::Position;
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::message::MAX_BATCH_BYTES;
use tokio::task::JoinHandle;

use crate::archive::parse_name_fields;
use crate::backend::MAX_WRITES_IN_FLIGHT;
use crate::log_download::check_overlap;
use crate::paths::LOG_DIRECTORY;
use crate::{Archive, ArchiveError, Claimant, envelope};

/// The log bytes at which a segment is full.
pub const SEGMENT_BYTES: u64 = 8 << 20;

const MAX_SEGMENT_BYTES: u64 = SEGMENT_BYTES + MAX_BATCH_BYTES as u64;
const MAX_UPLOAD_SPAN_BYTES: u64 = MAX_WRITES_IN_FLIGHT as u64 * MAX_SEGMENT_BYTES;

/// A directory holds the segments that end in one GiB of log, which keeps listings short.
const DIRECTORY_SHIFT: u32 = 30;
pub(crate) const LOG_START_PATH: &str = "log-start";

/// One atomic append.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The end of the log before the batch.
    pub start: Position,
    /// Whole records in the cluster's format.
    pub bytes: Bytes,
}

impl Batch {
    /// Returns the position of the last record.
    pub fn get_end(&self) -> Position {
        self.start + self.bytes.len() as u64
    }
}

/// The range of the log that a segment holds, which is also its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentRange {
    /// The end of its last batch.
    pub end: Position,
    /// The end of the log before its first batch.
    pub start: Position,
}

/// A segment in a listing.
#[derive(Clone, Copy, Debug)]
pub struct StoredSegment {
    /// Its part of the log.
    pub range: SegmentRange,
    /// The size of its object.
    pub object_bytes: u64,
}

impl SegmentRange {
    pub(crate) fn from_path(path: &Path) -> Option<Self> {
        let [end, start] = parse_name_fields(path)?.map(Position);
        Some(Self { end, start })
    }

    /// Returns the name of the segment's object.
    pub fn to_path(self) -> Path {
        let name = format!("{:016x}-{:016x}", self.end.0, self.start.0);
        build_directory_path(self.end.0 >> DIRECTORY_SHIFT).join(name)
    }
}

fn build_directory_path(index: u64) -> Path {
    format!("{LOG_DIRECTORY}/{index:09x}").into()
}

/// Collects consecutive saved batches into a segment.
#[derive(PartialEq, Eq)]
pub struct SegmentBuilder {
    range: SegmentRange,
    bytes: Vec<u8>,
}

impl SegmentBuilder {
    /// Returns an empty segment that follows `start`.
    pub fn new(start: Position) -> Self {
        let bytes = [&[0; envelope::HEADER_BYTES][..], &start.0.to_le_bytes()].concat();
        Self { range: SegmentRange { end: start, start }, bytes }
    }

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
    owner: Option<(Claimant, Lineage)>,
    /// The end of each segment in flight, in log order.
    uploads: VecDeque<(Position, JoinHandle<Result<(), ArchiveError>>)>,
}

impl LogUploader {
    /// Creates an uploader that continues from `archived`, a result of [`Archive::find_log_end`].
    pub fn new(archive: Archive, archived: Position) -> Self {
        Self { archive, archived, owner: None, uploads: VecDeque::new() }
    }

    /// Makes each attempt to upload fail unless the log of `claimant`, which has `lineage`, still
    /// owns the archive. A forced recovery or a claim can end that during a pause or an outage.
    pub fn require_owner(self, claimant: Claimant, lineage: Lineage) -> Self {
        Self { owner: Some((claimant, lineage)), ..self }
    }

    /// Returns the position up to which every upload has finished.
    pub fn get_archived(&self) -> Position {
        self.archived
    }

    /// Returns an empty segment that follows the last submitted one.
    pub fn start_segment(&self) -> SegmentBuilder {
        SegmentBuilder::new(self.get_submitted_end())
    }

    /// Starts the upload of `segment`, after waiting for earlier uploads if too many are in flight.
    pub async fn submit_segment(&mut self, segment: SegmentBuilder) -> Result<(), ArchiveError> {
        let (range, archive, owner) = (segment.range, self.archive.clone(), self.owner.clone());
        assert!(range.start == self.get_submitted_end() && range.end > range.start);
        self.wait_for_uploads(self.archive.backend.get_max_writes_in_flight() - 1).await?;
        let upload = async move { archive.write_segment(segment, PutMode::Create, owner).await };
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
    /// Replaces a damaged segment.
    pub async fn replace_segment(&self, segment: SegmentBuilder) -> Result<(), ArchiveError> {
        self.write_segment(segment, PutMode::Overwrite, None).await
    }

    async fn write_segment(
        &self,
        SegmentBuilder { range, mut bytes }: SegmentBuilder,
        mode: PutMode,
        owner: Option<(Claimant, Lineage)>,
    ) -> Result<(), ArchiveError> {
        let path = range.to_path();
        let check_owner = || async {
            let Some((claimant, lineage)) = &owner else { return Ok(()) };
            // `lineage` may be outdated, so this is no proof of a conflict. Nor is it retried again.
            self.check_owner(claimant, lineage).await.map(drop).map_err(|error| {
                ArchiveError::Invalid(format!("cannot confirm the owner to upload {path}: {error}"))
            })
        };
        self.get_envelope(&path).write_header(&mut bytes, &path);
        let header = bytes[..envelope::HEADER_BYTES].to_vec();
        if self.backend.put_checked(&path, bytes, mode, check_owner).await?
            || self.backend.get(&path, Some(0..header.len() as u64)).await? == header
        {
            return Ok(());
        }
        Err(ArchiveError::corrupt(path, "it exists with other contents than this log's"))
    }

    /// Returns the end of the gap-free archived log.
    pub async fn find_log_end(&self) -> Result<Position, ArchiveError> {
        let log_start = self.read_log_start().await?;
        let last_end = self.find_last_segment_end().await?;
        let start = log_start.max(Position(last_end.0.saturating_sub(MAX_UPLOAD_SPAN_BYTES)));
        Ok(self.list_segments_after(start).await?.last().map_or(start, |last| last.range.end))
    }

    /// Returns the end of the newest segment, which a gap may precede, or else the log's start.
    pub async fn find_last_segment_end(&self) -> Result<Position, ArchiveError> {
        let log_start = self.read_log_start().await?;
        for directory in self.list_log_directories().await?.iter().rev() {
            let objects = self.list_directory(directory).await?;
            let mut paths = objects.iter().rev().map(|object| &object.location);
            if let Some(last) = paths.find_map(SegmentRange::from_path) {
                return Ok(last.end.max(log_start));
            }
        }
        Ok(log_start)
    }

    /// Returns the segments that continue the log from `after`, up to the first gap.
    pub async fn list_segments_after(
        &self,
        mut after: Position,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        let mut chain = Vec::new();
        loop {
            let segments = self.list_next_segments(after).await?;
            let Some(last) = segments.last() else { return Ok(chain) };
            after = last.range.end;
            chain.extend(segments);
        }
    }

    /// Makes `segments` durable. Their uploader may have failed or crashed before it did.
    pub async fn sync_segments(&self, segments: &[StoredSegment]) -> Result<(), ArchiveError> {
        let indexes = segments.iter().map(|segment| segment.range.end.0 >> DIRECTORY_SHIFT);
        for index in BTreeSet::from_iter(indexes) {
            self.backend.sync_directory(&build_directory_path(index)).await?;
        }
        Ok(())
    }

    /// Checks that `position` is archived, and is not inside a batch.
    pub async fn check_batch_end(&self, position: Position) -> Result<(), ArchiveError> {
        if let Some(SegmentRange { start, end }) = self.find_enclosing_batch(position).await? {
            return Err(ArchiveError::Invalid(format!(
                "position {position} is inside an atomic batch: use position {start}, which \
                 precedes the batch, or {end}, which includes it"
            )));
        }
        Ok(())
    }

    /// Returns the range of the batch that the archived `position` splits, if there is one.
    pub(crate) async fn find_enclosing_batch(
        &self,
        position: Position,
    ) -> Result<Option<SegmentRange>, ArchiveError> {
        self.check_archived(position).await?;
        let next_segments = self.list_next_segments(position).await?;
        if position == self.read_log_start().await?
            || next_segments.first().is_some_and(|next| next.range.start == position)
        {
            return Ok(None);
        }
        let previous_position = Position(position.0 - 1);
        let segments = self.list_next_segments(previous_position).await?;
        if segments.first().is_some_and(|segment| segment.range.end == position) {
            return Ok(None);
        }
        let batches = self.read_batches(previous_position).await?;
        let (start, end) = (batches[0].start, batches[0].get_end());
        Ok((end != position).then_some(SegmentRange { start, end }))
    }

    /// Returns consecutive batches from one segment. The first is the first that ends after `after`.
    pub async fn read_batches(&self, after: Position) -> Result<Vec<Batch>, ArchiveError> {
        let mut segments = self.list_next_segments(after).await?;
        // The segments of different uploaders may overlap.
        segments.retain(|segment| segment.range.start <= after);
        let (mut first_batches, mut damage) = (None::<Vec<Batch>>, None);
        for segment in segments {
            match (self.read_segment(segment.range).await, &first_batches) {
                (Err(error), _) if error.is_damage() => damage = Some(error),
                (result, Some(first_batches)) => check_overlap(first_batches, &result?)?,
                (result, None) => first_batches = Some(result?),
            }
        }
        match (first_batches, damage) {
            (Some(mut batches), _) => {
                batches.retain(|batch| batch.get_end() > after);
                Ok(batches)
            }
            (None, Some(error)) => Err(error),
            (None, None) => Err(self.explain_missing_log(after, after + 1).await),
        }
    }

    /// Returns the error for a read up to `requested` that finds no segment after `gap_start`.
    pub(crate) async fn explain_missing_log(
        &self,
        gap_start: Position,
        requested: Position,
    ) -> ArchiveError {
        match tokio::try_join!(self.read_log_start(), self.find_last_segment_end()) {
            Ok((log_start, _)) if gap_start < log_start => ArchiveError::Expired { requested },
            Ok((_, last_end)) if gap_start < last_end => {
                ArchiveError::MissingLog { after: gap_start }
            }
            Ok(_) => ArchiveError::NotYetArchived { requested, archived: gap_start },
            Err(error) => error,
        }
    }

    /// Returns the position before which the log was never archived, or has expired.
    pub async fn read_log_start(&self) -> Result<Position, ArchiveError> {
        let first_archived = self.identity.first_archived.unwrap_or(self.identity.start_position);
        match self.find_json(&LOG_START_PATH.into()).await {
            // Expired log then reads as missing, until retention writes the object again.
            Err(error) if error.is_damage() => Ok(first_archived),
            result => Ok(result?.unwrap_or(first_archived)),
        }
    }

    /// Returns the directories of segments in log order.
    pub(crate) async fn list_log_directories(&self) -> Result<Vec<Path>, ArchiveError> {
        let mut directories = self.backend.list_subdirectories(&LOG_DIRECTORY.into()).await?;
        directories.retain(|directory| parse_name_fields::<1>(directory).is_some());
        Ok(directories)
    }

    /// Returns every segment that ends at or before `position`, sorted.
    pub async fn list_segments_before(
        &self,
        position: Position,
    ) -> Result<Vec<SegmentRange>, ArchiveError> {
        let mut directories = self.list_log_directories().await?;
        let last_directory = build_directory_path(position.0 >> DIRECTORY_SHIFT);
        directories.retain(|directory| *directory <= last_directory);
        let listings = self.list_directories(directories).await?;
        let ranges = listings.iter().flatten().filter_map(SegmentRange::from_path);
        Ok(ranges.filter(|range| range.end <= position).collect())
    }

    /// Returns segments of one or two directories that continue the log from `after` without a gap.
    pub async fn list_next_segments(
        &self,
        after: Position,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        let offset = SegmentRange { end: after, start: after }.to_path();
        let first_index = after.0 >> DIRECTORY_SHIFT;
        let mut chain: Vec<StoredSegment> = Vec::new();
        for directory in [first_index, first_index + 1].map(build_directory_path) {
            // With an offset outside the directory, some servers list the rest of the bucket.
            let offset = Some(&offset).filter(|offset| offset.prefix_matches(&directory));
            for object in self.backend.list_objects(&directory, offset).await? {
                let chain_end = chain.last().map_or(after, |last| last.range.end);
                // A segment that ends with the chain adds no log, but may contradict it.
                if let Some(range) = SegmentRange::from_path(&object.location)
                    && range.end > after
                    && (range.start..=range.end).contains(&chain_end)
                {
                    chain.push(StoredSegment { range, object_bytes: object.size });
                }
            }
            // Near a directory's end, the next one may have another segment that holds `after`.
            let last_index = after.0.saturating_add(MAX_SEGMENT_BYTES) >> DIRECTORY_SHIFT;
            if !chain.is_empty() && last_index == first_index {
                break;
            }
        }
        Ok(chain)
    }

    /// Returns the batches of the segment with `range`.
    pub async fn read_segment(&self, range: SegmentRange) -> Result<Vec<Batch>, ArchiveError> {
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
