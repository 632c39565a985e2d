//! Writes segments of the log.
//!
//! An upload checks no owner. If a forced recovery replaces the uploader's log meanwhile, the origin
//! in the segment's name hides it from every reader.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BufMut;
use object_store::PutMode;
use surgepage_format::Position;
use surgepage_protocol::message::MAX_BATCH_BYTES;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::backend::{BufferPool, WriteOrder, WriteSequence};
use crate::log_segment::{MAX_UNSTAMPED_UPLOAD_SPAN_BYTES, MAX_UPLOAD_SPAN_BYTES};
use crate::{Archive, ArchiveError, SEGMENT_BYTES, SegmentRange, SegmentStamp, envelope};

/// An uploader without an upload in flight keeps at most this many buffers.
const MAX_IDLE_BUFFER_COUNT: usize = 8;

/// It holds a segment, unless that ends with a very large batch.
const BUFFER_BYTES: usize = 2 * SEGMENT_BYTES as usize;

/// Enough for 700 MB/s of the slowest input. More would only compete with commits for the CPUs.
static COMPRESSION_PERMITS: Semaphore = Semaphore::const_new(3);

/// Segments that share a disk finish together, and another replica takes over after 3 s without
/// one. So a directory gets no more at once than it has shown to write in this time.
const MAX_WINDOW_TIME: Duration = Duration::from_secs(1);

/// Returns how many segments may be in flight after one of `log_bytes` has taken `upload_time`.
fn compute_window(log_bytes: u64, upload_time: Duration) -> usize {
    let window_bytes = log_bytes as f64 * MAX_WINDOW_TIME.div_duration_f64(upload_time);
    ((window_bytes / SEGMENT_BYTES as f64) as usize).max(1)
}

fn take_empty_buffer(buffer_pool: &BufferPool) -> Vec<u8> {
    let mut buffer = buffer_pool.take_buffer(BUFFER_BYTES);
    buffer.clear();
    buffer
}

/// Collects consecutive saved batches into a segment.
#[derive(PartialEq, Eq)]
pub struct SegmentBuilder {
    /// The rest of its name. Without it, the segment has a name of release 0.2.0.
    pub stamp: Option<SegmentStamp>,
    range: SegmentRange,
    bytes: Vec<u8>,
}

impl SegmentBuilder {
    /// Returns an empty segment that follows `start`.
    pub fn new(start: Position) -> Self {
        Self::with_buffer(start, Vec::new())
    }

    fn with_buffer(start: Position, mut bytes: Vec<u8>) -> Self {
        bytes.put_bytes(0, envelope::HEADER_BYTES);
        bytes.put_u64_le(start.0);
        Self { stamp: None, range: SegmentRange { end: start, start }, bytes }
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

/// Uploads consecutive segments in parallel. After an error it must be dropped, which cancels the
/// remaining uploads.
pub struct LogUploader {
    archive: Archive,
    archived: Position,
    /// The end of each segment in flight, in log order. An upload returns its duration.
    uploads: VecDeque<(Position, JoinHandle<Result<Duration, ArchiveError>>)>,
    /// The last result of [`compute_window`].
    window: usize,
    write_permits: Arc<Semaphore>,
    write_sequence: WriteSequence,
    buffer_pool: BufferPool,
}

impl LogUploader {
    /// Creates an uploader that continues from `archived`, a result of [`Archive::find_log_end`].
    pub fn new(archive: Archive, archived: Position) -> Self {
        let write_permits = Arc::new(Semaphore::new(archive.backend.get_max_segments_in_flight()));
        let (write_sequence, buffer_pool) =
            (WriteSequence::default(), BufferPool::create_enabled());
        Self {
            archive,
            archived,
            uploads: VecDeque::new(),
            window: 1,
            write_permits,
            write_sequence,
            buffer_pool,
        }
    }

    /// Returns the position up to which every upload has finished.
    pub fn get_archived(&self) -> Position {
        self.archived
    }

    /// Returns an empty segment that follows the last submitted one.
    pub fn start_segment(&self) -> SegmentBuilder {
        SegmentBuilder::with_buffer(self.get_submitted_end(), take_empty_buffer(&self.buffer_pool))
    }

    /// Starts the upload of `segment`, once a connection is free and the oldest upload in flight is
    /// not too far behind. A slow upload therefore delays no other.
    pub async fn submit_segment(&mut self, segment: SegmentBuilder) -> Result<(), ArchiveError> {
        let (range, archive) = (segment.range, self.archive.clone());
        assert!(range.start == self.get_submitted_end() && range.end > range.start);
        let max_span_bytes = match segment.stamp {
            Some(_) => MAX_UPLOAD_SPAN_BYTES,
            None => MAX_UNSTAMPED_UPLOAD_SPAN_BYTES,
        };
        self.wait_for_uploads(Position(range.end.0.saturating_sub(max_span_bytes))).await?;
        while self.archive.backend.publishes_in_order() && self.uploads.len() >= self.window {
            self.wait_for_uploads(self.archived + 1).await?;
        }
        let Ok(permit) = self.write_permits.clone().acquire_owned().await else {
            let result = self.wait_for_uploads(Position::MAX).await;
            return Err(result.expect_err("only a failed upload closes the semaphore"));
        };
        let (order, buffer_pool) = (self.write_sequence.add_write(), self.buffer_pool.clone());
        let upload = async move {
            let start_time = Instant::now();
            let result = archive.write_segment(segment, PutMode::Create, order, buffer_pool).await;
            result.inspect_err(|_| permit.semaphore().close()).map(|()| start_time.elapsed())
        };
        self.uploads.push_back((range.end, tokio::spawn(upload)));
        self.wait_for_uploads(self.archived).await
    }

    /// Waits for every upload, and returns the end of the archived log. It may be cancelled, and
    /// more segments may follow.
    pub async fn finish(&mut self) -> Result<Position, ArchiveError> {
        self.wait_for_uploads(Position::MAX).await?;
        self.buffer_pool.free_idle_buffers(MAX_IDLE_BUFFER_COUNT);
        Ok(self.archived)
    }

    fn get_submitted_end(&self) -> Position {
        self.uploads.back().map_or(self.archived, |(end, _)| *end)
    }

    /// Advances `archived` over the finished uploads, and waits until it has reached `min_end`.
    async fn wait_for_uploads(&mut self, min_end: Position) -> Result<(), ArchiveError> {
        while let Some((end, upload)) = self.uploads.front_mut()
            && (self.archived < min_end || upload.is_finished())
        {
            let upload_time = upload.await.map_err(object_store::Error::from)??;
            self.window = compute_window(end.bytes_since(self.archived), upload_time);
            self.archived = *end;
            self.uploads.pop_front();
        }
        Ok(())
    }
}

impl Drop for LogUploader {
    /// Stalled uploads would otherwise keep their buffers, beside those of every later uploader.
    fn drop(&mut self) {
        self.uploads.iter().for_each(|(_, upload)| upload.abort());
    }
}

impl Archive {
    /// Replaces a damaged segment. `segment` must have its stamp, so that it gets the same name.
    pub async fn replace_segment(&self, segment: SegmentBuilder) -> Result<(), ArchiveError> {
        self.write_segment(
            segment,
            PutMode::Overwrite,
            WriteOrder::default(),
            BufferPool::default(),
        )
        .await
    }

    async fn write_segment(
        &self,
        SegmentBuilder { stamp, range, mut bytes }: SegmentBuilder,
        mode: PutMode,
        order: WriteOrder,
        buffer_pool: BufferPool,
    ) -> Result<(), ArchiveError> {
        let path = range.to_path(stamp);
        let (envelope, object_path) = (self.get_envelope(&path), path.clone());
        let encode_object = move || {
            let (mut other, body) =
                (take_empty_buffer(&buffer_pool), &bytes[envelope::HEADER_BYTES..]);
            // Release 0.2.0 does not list a stamped segment.
            if stamp.is_some() && envelope.try_append_compressed(&mut other, body, &object_path) {
                std::mem::swap(&mut bytes, &mut other);
            } else {
                envelope.write_header(&mut bytes, &object_path);
            }
            drop(buffer_pool.share_buffer(other));
            buffer_pool.share_buffer(bytes)
        };
        let permit = COMPRESSION_PERMITS.acquire().await;
        let object = tokio::task::spawn_blocking(encode_object).await;
        drop(permit);
        let object = object.map_err(object_store::Error::from)?;
        let header = object[..envelope::HEADER_BYTES].to_vec();
        if self.backend.put_in_order(&path, object, mode, order).await?
            || self.backend.get(&path, Some(0..header.len() as u64)).await? == header
        {
            return Ok(());
        }
        Err(ArchiveError::corrupt(path, "it exists with other contents than this log's"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_gets_no_more_segments_than_it_writes_in_a_second() {
        let compute_after = |log_bytes, milliseconds| {
            compute_window(log_bytes, Duration::from_millis(milliseconds))
        };
        let windows = [8000, 900, 400, 64].map(|time| compute_after(SEGMENT_BYTES, time));
        assert_eq!(windows, [1, 1, 2, 15]);
        // A small segment is quick on any disk.
        assert_eq!(compute_after(1000, 1), 1);
    }
}
