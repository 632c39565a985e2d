//! Writes segments of the log.
//!
//! An upload checks no owner. If a forced recovery replaces the uploader's log meanwhile, the origin
//! in the segment's name hides it from every reader.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::BufMut;
use object_store::PutMode;
use surgepage_format::Position;
use surgepage_protocol::message::MAX_BATCH_BYTES;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::log_segment::{MAX_UNSTAMPED_UPLOAD_SPAN_BYTES, MAX_UPLOAD_SPAN_BYTES};
use crate::{Archive, ArchiveError, SEGMENT_BYTES, SegmentRange, SegmentStamp, envelope};

/// More compressions than this rarely overlap.
const MAX_FREE_BUFFER_COUNT: usize = 4;

/// The buffers of segments that have been compressed. The page faults of a new one would take half
/// of the time of the thread that fills it.
type FreeBuffers = Arc<Mutex<Vec<Vec<u8>>>>;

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
        bytes.clear();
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

/// Uploads consecutive segments in parallel. After an error it must be dropped.
pub struct LogUploader {
    archive: Archive,
    archived: Position,
    /// The end of each segment in flight, in log order.
    uploads: VecDeque<(Position, JoinHandle<Result<(), ArchiveError>>)>,
    write_permits: Arc<Semaphore>,
    free_buffers: FreeBuffers,
}

impl LogUploader {
    /// Creates an uploader that continues from `archived`, a result of [`Archive::find_log_end`].
    pub fn new(archive: Archive, archived: Position) -> Self {
        // A store that takes parallel writes gets twice as many segments as the log's rate needs, so
        // that the uploads catch up after a stall. See journal/design/archive/slow-requests.md.
        let write_count = archive.backend.get_max_writes_in_flight();
        let segment_count = if write_count > 1 { 2 * write_count } else { 1 };
        let write_permits = Arc::new(Semaphore::new(segment_count));
        Self {
            archive,
            archived,
            uploads: VecDeque::new(),
            write_permits,
            free_buffers: FreeBuffers::default(),
        }
    }

    /// Returns the position up to which every upload has finished.
    pub fn get_archived(&self) -> Position {
        self.archived
    }

    /// Returns an empty segment that follows the last submitted one.
    pub fn start_segment(&self) -> SegmentBuilder {
        let buffer = self.free_buffers.lock().expect("no holder of the lock panics").pop();
        SegmentBuilder::with_buffer(self.get_submitted_end(), buffer.unwrap_or_default())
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
        let Ok(permit) = self.write_permits.clone().acquire_owned().await else {
            let result = self.wait_for_uploads(Position::MAX).await;
            return Err(result.expect_err("only a failed upload closes the semaphore"));
        };
        let free_buffers = self.free_buffers.clone();
        let upload = async move {
            let result = archive.write_segment(segment, PutMode::Create, free_buffers).await;
            result.inspect_err(|_| permit.semaphore().close())
        };
        self.uploads.push_back((range.end, tokio::spawn(upload)));
        self.wait_for_uploads(self.archived).await
    }

    /// Waits for every upload, and returns the end of the archived log.
    pub async fn finish(mut self) -> Result<Position, ArchiveError> {
        self.wait_for_uploads(Position::MAX).await?;
        Ok(self.archived)
    }

    fn get_submitted_end(&self) -> Position {
        self.uploads.back().map_or(self.archived, |(end, _)| *end)
    }

    /// Advances `archived` over the finished uploads, and waits until it has reached `min_end`.
    async fn wait_for_uploads(&mut self, min_end: Position) -> Result<(), ArchiveError> {
        while let Some((end, upload)) =
            self.uploads.pop_front_if(|(_, upload)| self.archived < min_end || upload.is_finished())
        {
            upload.await.map_err(object_store::Error::from)??;
            self.archived = end;
        }
        Ok(())
    }
}

impl Archive {
    /// Replaces a damaged segment. `segment` must have its stamp, so that it gets the same name.
    pub async fn replace_segment(&self, segment: SegmentBuilder) -> Result<(), ArchiveError> {
        self.write_segment(segment, PutMode::Overwrite, FreeBuffers::default()).await
    }

    async fn write_segment(
        &self,
        SegmentBuilder { stamp, range, mut bytes }: SegmentBuilder,
        mode: PutMode,
        free_buffers: FreeBuffers,
    ) -> Result<(), ArchiveError> {
        let path = range.to_path(stamp);
        let envelope = self.get_envelope(&path);
        if stamp.is_some() {
            // Release 0.2.0 does not list a stamped segment.
            let path = path.clone();
            let compress = tokio::task::spawn_blocking(move || {
                let mut object = Vec::new();
                envelope.append_compressed(&mut object, &bytes[envelope::HEADER_BYTES..], &path);
                let mut buffers = free_buffers.lock().expect("no holder of the lock panics");
                if buffers.len() < MAX_FREE_BUFFER_COUNT {
                    buffers.push(bytes);
                }
                object
            });
            bytes = compress.await.map_err(object_store::Error::from)?;
        } else {
            envelope.write_header(&mut bytes, &path);
        }
        let header = bytes[..envelope::HEADER_BYTES].to_vec();
        if self.backend.put(&path, bytes, mode).await?
            || self.backend.get(&path, Some(0..header.len() as u64)).await? == header
        {
            return Ok(());
        }
        Err(ArchiveError::corrupt(path, "it exists with other contents than this log's"))
    }
}
