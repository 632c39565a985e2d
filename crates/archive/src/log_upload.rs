//! Writes segments of the log.
//!
//! An upload checks no owner. If a forced recovery replaces the uploader's log meanwhile, the origin
//! in the segment's name hides it from every reader.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use bytes::{BufMut, Bytes};
use object_store::PutMode;
use surgepage_format::Position;
use surgepage_protocol::message::MAX_BATCH_BYTES;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::log_segment::{MAX_UNSTAMPED_UPLOAD_SPAN_BYTES, MAX_UPLOAD_SPAN_BYTES};
use crate::{Archive, ArchiveError, SEGMENT_BYTES, SegmentRange, SegmentStamp, envelope};

/// An uploader keeps at most this many unused buffers.
const MAX_FREE_BUFFER_COUNT: usize = 8;

/// Enough for 700 MB/s of the slowest input. More would only compete with commits for the CPUs.
const MAX_COMPRESSIONS_IN_FLIGHT: usize = 3;

/// What the uploads of one uploader share.
struct UploadResources {
    /// The page faults of a new buffer would take longer than its contents' upload.
    free_buffers: Mutex<Vec<Vec<u8>>>,
    compression_permits: Semaphore,
}

impl UploadResources {
    fn new() -> Arc<Self> {
        let compression_permits = Semaphore::new(MAX_COMPRESSIONS_IN_FLIGHT);
        Arc::new(Self { free_buffers: Mutex::default(), compression_permits })
    }

    /// Returns an empty buffer.
    fn take_buffer(&self) -> Vec<u8> {
        self.free_buffers.lock().expect("no holder of the lock panics").pop().unwrap_or_default()
    }
}

/// A buffer that becomes free when it is dropped, which the last attempt of its upload does.
struct PooledBuffer {
    bytes: Vec<u8>,
    resources: Arc<UploadResources>,
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let mut buffers = self.resources.free_buffers.lock().expect("no holder of the lock panics");
        if buffers.len() < MAX_FREE_BUFFER_COUNT && self.bytes.capacity() > 0 {
            self.bytes.clear();
            buffers.push(std::mem::take(&mut self.bytes));
        }
    }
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
    /// The end of each segment in flight, in log order.
    uploads: VecDeque<(Position, JoinHandle<Result<(), ArchiveError>>)>,
    write_permits: Arc<Semaphore>,
    resources: Arc<UploadResources>,
}

impl LogUploader {
    /// Creates an uploader that continues from `archived`, a result of [`Archive::find_log_end`].
    pub fn new(archive: Archive, archived: Position) -> Self {
        let write_permits = Arc::new(Semaphore::new(archive.backend.get_max_segments_in_flight()));
        let resources = UploadResources::new();
        Self { archive, archived, uploads: VecDeque::new(), write_permits, resources }
    }

    /// Returns the position up to which every upload has finished.
    pub fn get_archived(&self) -> Position {
        self.archived
    }

    /// Returns an empty segment that follows the last submitted one.
    pub fn start_segment(&self) -> SegmentBuilder {
        SegmentBuilder::with_buffer(self.get_submitted_end(), self.resources.take_buffer())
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
        let resources = self.resources.clone();
        let upload = async move {
            let result = archive.write_segment(segment, PutMode::Create, resources).await;
            result.inspect_err(|_| permit.semaphore().close())
        };
        self.uploads.push_back((range.end, tokio::spawn(upload)));
        self.wait_for_uploads(self.archived).await
    }

    /// Waits for every upload, and returns the end of the archived log. It may be cancelled, and
    /// more segments may follow.
    pub async fn finish(&mut self) -> Result<Position, ArchiveError> {
        self.wait_for_uploads(Position::MAX).await?;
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
            upload.await.map_err(object_store::Error::from)??;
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
        self.write_segment(segment, PutMode::Overwrite, UploadResources::new()).await
    }

    async fn write_segment(
        &self,
        SegmentBuilder { stamp, range, bytes }: SegmentBuilder,
        mode: PutMode,
        resources: Arc<UploadResources>,
    ) -> Result<(), ArchiveError> {
        let path = range.to_path(stamp);
        let (envelope, object_path) = (self.get_envelope(&path), path.clone());
        let mut plain = PooledBuffer { bytes, resources: resources.clone() };
        let encode_object = move || {
            let resources = plain.resources.clone();
            let mut compressed = PooledBuffer { bytes: resources.take_buffer(), resources };
            let body = &plain.bytes[envelope::HEADER_BYTES..];
            // Release 0.2.0 does not list a stamped segment.
            if stamp.is_some()
                && envelope.try_append_compressed(&mut compressed.bytes, body, &object_path)
            {
                return compressed;
            }
            envelope.write_header(&mut plain.bytes, &object_path);
            plain
        };
        let permit = resources.compression_permits.acquire().await;
        let object = tokio::task::spawn_blocking(encode_object).await;
        drop(permit);
        let object = Bytes::from_owner(object.map_err(object_store::Error::from)?);
        let header = object[..envelope::HEADER_BYTES].to_vec();
        if self.backend.put(&path, object, mode).await?
            || self.backend.get(&path, Some(0..header.len() as u64)).await? == header
        {
            return Ok(());
        }
        Err(ArchiveError::corrupt(path, "it exists with other contents than this log's"))
    }
}
