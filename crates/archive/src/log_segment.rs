//! The archived log: immutable segments of whole batches.
//!
//! A segment's body is its `u64` start, then a `u32` length and the bytes of each batch. Only saved
//! log is archived, and listings omit the segments of a lost log, so those of different uploaders may
//! overlap but agree. Readers still compare them, and refuse both if they differ. Uploads run in
//! parallel, so a crash can leave a gap on S3. The archived log ends at the first gap, and no segment ends
//! more than [`MAX_UPLOAD_SPAN_BYTES`] past it.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use surgepage_format::Position;
use surgepage_protocol::message::MAX_BATCH_BYTES;

use crate::archive::parse_name_fields;
use crate::backend::MAX_SMALL_REQUESTS_IN_FLIGHT;
use crate::log_download::check_overlap;
use crate::paths::LOG_DIRECTORY;
use crate::segment_name::{DIRECTORY_SHIFT, build_directory_path};
use crate::{Archive, ArchiveError, SegmentRange, StoredSegment};

/// The log bytes at which a segment is full.
pub const SEGMENT_BYTES: u64 = 8 << 20;

const MAX_SEGMENT_BYTES: u64 = SEGMENT_BYTES + MAX_BATCH_BYTES as u64;
pub(crate) const MAX_UPLOAD_SPAN_BYTES: u64 = 20 * MAX_SEGMENT_BYTES;

/// The span that release 0.2.0 assumes. It lists only the segments without a stamp.
pub(crate) const MAX_UNSTAMPED_UPLOAD_SPAN_BYTES: u64 = 12 * MAX_SEGMENT_BYTES;

/// A smaller segment may be in memory twice, while it is decompressed or its request is hedged.
const MIN_CHUNKED_SEGMENT_BYTES: u64 = SEGMENT_BYTES * 3 / 2;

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

impl Archive {
    /// Returns the end of the gap-free archived log.
    pub async fn find_log_end(&self) -> Result<Position, ArchiveError> {
        let (log_start, last_end) = self.find_log_bounds().await?;
        let start = log_start.max(Position(last_end.0.saturating_sub(MAX_UPLOAD_SPAN_BYTES)));
        Ok(self.list_segments_after(start).await?.last().map_or(start, |last| last.range.end))
    }

    /// Returns the end of the newest segment, which a gap may precede, or else the log's start.
    pub async fn find_last_segment_end(&self) -> Result<Position, ArchiveError> {
        Ok(self.find_log_bounds().await?.1)
    }

    /// Returns the results of [`Self::read_log_start`] and [`Self::find_last_segment_end`].
    pub(crate) async fn find_log_bounds(&self) -> Result<(Position, Position), ArchiveError> {
        let find_last_end = async {
            for directory in self.list_log_directories().await?.iter().rev() {
                if let Some(last) = self.list_directory_segments(directory).await?.last() {
                    return Ok(last.range.end);
                }
            }
            Ok(Position(0))
        };
        let (log_start, last_end) = tokio::try_join!(self.read_log_start(), find_last_end)?;
        Ok((log_start, last_end.max(log_start)))
    }

    /// Returns the segments that continue the log from `after`, up to the first gap. It may omit
    /// those that are uploaded during the call.
    pub async fn list_segments_after(
        &self,
        mut after: Position,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        let mut chain = Vec::new();
        loop {
            let segments = self.list_next_segments(after).await?;
            let Some(last) = segments.last() else { return Ok(chain) };
            let listed_index = after.0 >> DIRECTORY_SHIFT;
            after = last.range.end;
            chain.extend(segments);
            // Under a fast log, every further listing of that directory would have new segments.
            if after.0.saturating_add(MAX_SEGMENT_BYTES) >> DIRECTORY_SHIFT == listed_index {
                return Ok(chain);
            }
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
        let ((), next_segments, log_start) = tokio::try_join!(
            self.check_archived(position),
            self.list_next_segments(position),
            self.read_log_start()
        )?;
        if position == log_start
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
        let (mut first, mut damage) = (None, None);
        for segment in segments {
            match (self.read_segment(segment).await, &first) {
                (Err(error), _) if error.is_damage() => damage = Some(error),
                (result, Some(first)) => check_overlap(first, &(segment, result?))?,
                (result, None) => first = Some((segment, result?)),
            }
        }
        match (first, damage) {
            (Some((_, mut batches)), _) => {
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
        match self.find_log_bounds().await {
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

    /// Returns the sorted segments in one of [`Self::list_log_directories`].
    pub(crate) async fn list_directory_segments(
        &self,
        directory: &Path,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        self.remove_lost_objects(self.list_all_segments(directory, None).await?).await
    }

    /// Returns every segment that ends at or before `position`, sorted.
    pub async fn list_segments_before(
        &self,
        position: Position,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        self.remove_lost_objects(self.list_all_segments_before(position).await?).await
    }

    /// Checks that segments hold all of `range`. It lists its directories in parallel.
    pub(crate) async fn check_contiguous_log(
        &self,
        range: SegmentRange,
    ) -> Result<(), ArchiveError> {
        let last_index = range.end.0.saturating_add(MAX_SEGMENT_BYTES) >> DIRECTORY_SHIFT;
        let indexes =
            (range.start.0 >> DIRECTORY_SHIFT..=last_index).filter(|_| range.start < range.end);
        let list_segments =
            |index| async move { self.list_directory_segments(&build_directory_path(index)).await };
        let mut listings =
            stream::iter(indexes).map(list_segments).buffered(MAX_SMALL_REQUESTS_IN_FLIGHT);
        let mut cursor = range.start;
        while let Some(segments) = listings.try_next().await? {
            for segment in segments {
                cursor =
                    if segment.range.contains(cursor + 1) { segment.range.end } else { cursor };
            }
        }
        if cursor < range.end {
            Err(self.explain_missing_log(cursor, range.end).await)
        } else {
            Ok(())
        }
    }

    /// Like [`Self::list_segments_before`], with the segments of lost logs.
    pub(crate) async fn list_all_segments_before(
        &self,
        position: Position,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        let mut directories = self.list_log_directories().await?;
        let last_directory = build_directory_path(position.0 >> DIRECTORY_SHIFT);
        directories.retain(|directory| *directory <= last_directory);
        let list_segments =
            |directory| async move { self.list_all_segments(&directory, None).await };
        let listings = stream::iter(directories).map(list_segments);
        let mut segments: Vec<_> =
            listings.buffered(MAX_SMALL_REQUESTS_IN_FLIGHT).try_concat().await?;
        segments.retain(|segment| segment.range.end <= position);
        Ok(segments)
    }

    async fn list_all_segments(
        &self,
        directory: &Path,
        offset: Option<&Path>,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        let objects = self.backend.list_objects(directory, offset).await?;
        Ok(objects.iter().filter_map(StoredSegment::from_object).collect())
    }

    /// Returns segments of one or two directories that continue the log from `after` without a gap.
    pub async fn list_next_segments(
        &self,
        after: Position,
    ) -> Result<Vec<StoredSegment>, ArchiveError> {
        let offset = SegmentRange { end: after, start: after }.to_path(None);
        let first_index = after.0 >> DIRECTORY_SHIFT;
        let (mut segments, mut chain) = (Vec::new(), Vec::<StoredSegment>::new());
        for directory in [first_index, first_index + 1].map(build_directory_path) {
            // With an offset outside the directory, some servers list the rest of the bucket.
            let offset = Some(&offset).filter(|offset| offset.prefix_matches(&directory));
            segments.extend(self.list_all_segments(&directory, offset).await?);
            // The second listing may show a new owner, which can have lost segments of the first.
            segments = self.remove_lost_objects(segments).await?;
            chain.clear();
            for &segment in &segments {
                let (range, chain_end) =
                    (segment.range, chain.last().map_or(after, |last| last.range.end));
                // A segment that ends with the chain adds no log, but may contradict it.
                if range.end > after && (range.start..=range.end).contains(&chain_end) {
                    chain.push(segment);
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

    /// Returns the batches of `segment`.
    pub async fn read_segment(&self, segment: StoredSegment) -> Result<Vec<Batch>, ArchiveError> {
        let (path, log_bytes) =
            (segment.to_path(), segment.range.end.bytes_since(segment.range.start));
        let body = match log_bytes {
            ..MIN_CHUNKED_SEGMENT_BYTES => self.read_body(&path).await?,
            // The body has its start, and a length for each batch of at least one byte.
            _ => {
                Box::pin(
                    self.read_body_in_chunks(&path, log_bytes.saturating_mul(5).saturating_add(8)),
                )
                .await?
            }
        };
        decode_batches(body, segment.range)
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
