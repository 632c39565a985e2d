//! Brings a range of the archived log into a [`RecordSpill`].

use futures_util::{StreamExt, stream};
use surgepage_format::{RecordFormat, RecordSink};
use surgepage_protocol::shard::ShardSet;

use crate::backend::MAX_SMALL_REQUESTS_IN_FLIGHT;
use crate::record_spill::RecordSpill;
use crate::shared_segments::{SharedSegment, Sharing};
use crate::{
    Archive, ArchiveError, Batch, ReconstructOptions, SEGMENT_BYTES, SegmentRange, StoredSegment,
};

const MAX_BUFFERED_SEGMENT_BYTES: u64 = 8 * SEGMENT_BYTES;

/// With over one in this many shards, whole segments are cheaper than ranged reads.
const MIN_SHARD_LOG_SELECTIVITY: usize = 3;

impl Archive {
    /// Like [`Self::read_batches`], at least up to the archived `range.end`, with parallel requests.
    pub async fn read_batch_range(&self, range: SegmentRange) -> Result<Vec<Batch>, ArchiveError> {
        let mut batches = Vec::new();
        let push_batch = |batch: &Batch| {
            batches.push(batch.clone());
            Ok(())
        };
        visit_batches(self, range, range.end.bytes_since(range.start), Sharing::None, push_batch)
            .await?;
        Ok(batches)
    }
}

/// Adds the records of `shards` in `range` to `spill`, from the by-shard copy where there is one.
pub async fn download_log(
    archive: &Archive,
    options: &ReconstructOptions,
    shards: &ShardSet,
    spill: &mut RecordSpill,
    mut range: SegmentRange,
) -> Result<(), ArchiveError> {
    if shards.0.len() * MIN_SHARD_LOG_SELECTIVITY <= archive.identity.shard_count as usize {
        for (chunk, chunk_range) in archive.list_chunks().await? {
            let (start, end) = (chunk_range.start.max(range.start), chunk_range.end.min(range.end));
            if start >= end {
                continue;
            }
            download_segments(archive, options, spill, SegmentRange { end: start, ..range })
                .await?;
            let (shards, checkpoint) =
                (spill.filter_shards(shards, end), spill.create_checkpoint()?);
            match archive.download_chunk(chunk, &shards, spill, SegmentRange { start, end }).await {
                Ok(()) => range.start = end,
                Err(error) if error.is_missing_or_damaged() => {
                    spill.restore_checkpoint(checkpoint);
                    range.start = start;
                }
                Err(error) => return Err(error),
            }
        }
    }
    download_segments(archive, options, spill, range).await
}

/// Adds the selected records in `range` to `spill`, from whole segments.
pub async fn download_segments(
    archive: &Archive,
    options: &ReconstructOptions,
    spill: &mut RecordSpill,
    range: SegmentRange,
) -> Result<(), ArchiveError> {
    spill.set_window(range);
    let buffer_bytes = (spill.max_buffered_bytes as u64).min(MAX_BUFFERED_SEGMENT_BYTES);
    let push_batch = |batch: &Batch| {
        split_batch(&*options.format, batch, spill)?;
        spill.check_writes()
    };
    visit_batches(archive, range, buffer_bytes, Sharing::Process, push_batch).await
}

pub(crate) fn split_batch(
    format: &dyn RecordFormat,
    Batch { start, bytes }: &Batch,
    sink: &mut dyn RecordSink,
) -> Result<(), ArchiveError> {
    let result = format.split_batch(*start, bytes, sink);
    result.map_err(|error| ArchiveError::corrupt(format!("at position {start}"), error))
}

/// Passes each batch that overlaps `range` to `visit`, and perhaps some later ones. It reads as many
/// segments at once as fit in `buffer_bytes`.
pub(crate) async fn visit_batches(
    archive: &Archive,
    SegmentRange { start: mut cursor, end }: SegmentRange,
    buffer_bytes: u64,
    sharing: Sharing,
    mut visit: impl FnMut(&Batch) -> Result<(), ArchiveError>,
) -> Result<(), ArchiveError> {
    let mut previous = None::<(StoredSegment, Vec<Batch>)>;
    while cursor < end {
        let mut segments = archive.list_next_segments(cursor).await?;
        if segments.is_empty() {
            return Err(archive.explain_missing_log(cursor, end).await);
        }
        if let Some((segment, _)) = &previous
            && archive.remove_lost_objects(vec![*segment]).await?.is_empty()
        {
            return Err(ArchiveError::Invalid(format!(
                "a forced recovery has replaced the log at position {cursor} during this read"
            )));
        }
        segments.retain(|segment| segment.range.start < end);
        let lengths =
            segments.iter().map(|segment| segment.range.end.bytes_since(segment.range.start));
        // A full segment slightly exceeds its nominal size, but a very large batch multiplies it.
        let max_length = lengths.max().unwrap_or(0).max(1);
        let read_count =
            buffer_bytes / max_length.min(SEGMENT_BYTES) / (max_length / SEGMENT_BYTES).max(1);
        let read_count = (read_count as usize).clamp(1, MAX_SMALL_REQUESTS_IN_FLIGHT);
        let mut next_starts =
            Vec::from_iter(segments.iter().skip(1).map(|segment| segment.range.start)).into_iter();
        let reads = segments.into_iter().map(|segment| async move {
            let shared = SharedSegment::new(archive, segment, sharing);
            (segment, shared.read_batches().await, shared)
        });
        let mut segments = stream::iter(reads).buffered(read_count);
        while let Some((segment, result, _shared)) = segments.next().await {
            let next_start = next_starts.next();
            let mut current = match result {
                // The next segment, of another uploader, holds the same records.
                Err(error)
                    if error.is_damage() && next_start.is_some_and(|start| start <= cursor) =>
                {
                    continue;
                }
                // An earlier segment held all its records.
                Err(error) if error.is_damage() && segment.range.end <= cursor => continue,
                result => (segment, result?),
            };
            previous.iter().try_for_each(|previous| check_overlap(previous, &current))?;
            for batch in &current.1 {
                if batch.get_end() > cursor {
                    visit(batch)?;
                    cursor = batch.get_end();
                }
            }
            // The batches keep their whole segment in memory.
            if next_start.is_some_and(|start| start >= cursor) {
                current.1 = Vec::new();
            }
            previous = Some(current);
        }
    }
    Ok(())
}

/// Fails if two segments disagree, which only two copies of one epoch's replicas can cause.
pub(crate) fn check_overlap(
    (previous, previous_batches): &(StoredSegment, Vec<Batch>),
    (next, next_batches): &(StoredSegment, Vec<Batch>),
) -> Result<(), ArchiveError> {
    let mut pairs = (previous_batches.iter())
        .skip_while(|batch| batch.get_end() <= next.range.start)
        .zip(next_batches.iter().skip_while(|batch| batch.get_end() <= previous.range.start));
    pairs.find(|(left, right)| left != right).map_or(Ok(()), |(batch, _)| {
        let (next_path, position) = (next.to_path(), batch.start);
        let reason = format!("{next_path} holds different records at position {position}");
        Err(ArchiveError::corrupt(previous.to_path(), reason))
    })
}
