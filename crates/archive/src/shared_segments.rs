//! Lets the threads of a process share the download of a segment.
//!
//! The workers of an empty server read the same log at the same time. A worker that finds a segment
//! decoded is faster than the one that decodes it, so they stay together. Nothing is kept beyond the
//! readers' own buffers. See journal/design/archive/loading.md.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use object_store::path::Path;
use tokio::sync::OnceCell;
use uuid::Uuid;

use crate::{Archive, ArchiveError, Batch, StoredSegment};

type SegmentCell = OnceCell<Vec<Batch>>;

/// The archive's id and URL, and the segment's path.
type SegmentKey = (Uuid, String, Path);

static SEGMENTS: Mutex<BTreeMap<SegmentKey, Weak<SegmentCell>>> = Mutex::new(BTreeMap::new());

/// Who else may wait for a download.
#[derive(Clone, Copy)]
pub(crate) enum Sharing {
    None,
    /// The caller must keep polling its future, or drop it.
    Process,
}

/// While it exists, other readers of its segment get the same batches.
pub(crate) struct SharedSegment<'a> {
    archive: &'a Archive,
    segment: StoredSegment,
    cell: Arc<SegmentCell>,
}

impl<'a> SharedSegment<'a> {
    pub fn new(archive: &'a Archive, segment: StoredSegment, sharing: Sharing) -> Self {
        if let Sharing::None = sharing {
            return Self { archive, segment, cell: Arc::default() };
        }
        let key = (archive.get_id(), archive.config.url.clone(), segment.to_path());
        let mut segments = SEGMENTS.lock().expect("no holder of the lock panics");
        segments.retain(|_, cell| cell.strong_count() > 0);
        let cell = segments.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        segments.insert(key, Arc::downgrade(&cell));
        Self { archive, segment, cell }
    }

    /// Has the contract of [`Archive::read_segment`]. If a download fails or is cancelled, the next
    /// reader starts its own.
    pub async fn read_batches(&self) -> Result<Vec<Batch>, ArchiveError> {
        self.cell.get_or_try_init(|| self.archive.read_segment(self.segment)).await.cloned()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use surgepage_config::{ArchiveConfig, ClusterConfig};
    use surgepage_format::Position;

    use super::*;
    use crate::SegmentBuilder;

    #[tokio::test]
    async fn segment_is_downloaded_again_only_after_a_failure_or_its_last_reader() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Some(ArchiveConfig::for_directory(directory.path()));
        let config = ClusterConfig { archive, is_imported: Some(false), ..Default::default() };
        let (archive, mut builder) =
            (Archive::open_or_create(&config).await.unwrap(), SegmentBuilder::new(Position(0)));
        builder.push_batch(b"records");
        archive.replace_segment(builder).await.unwrap();
        let segment = archive.list_next_segments(Position(0)).await.unwrap()[0];
        let create_readers =
            || [(); 2].map(|()| SharedSegment::new(&archive, segment, Sharing::Process));
        let (path, readers) = (directory.path().join(segment.to_path().as_ref()), create_readers());
        let object = std::fs::read(&path).unwrap();
        std::fs::write(&path, []).unwrap();
        assert!(readers[0].read_batches().await.is_err());
        std::fs::write(&path, object).unwrap();
        let count_requests = async |[first, second]: [SharedSegment; 2]| {
            let request_count = &archive.get_read_counters().request_count;
            request_count.store(0, Relaxed);
            let (left, right) =
                tokio::try_join!(first.read_batches(), second.read_batches()).unwrap();
            assert!(left == right && left[0].bytes == b"records"[..]);
            request_count.load(Relaxed)
        };
        assert_eq!(count_requests(readers).await, 1);
        assert_eq!(count_requests(create_readers()).await, 1);
    }
}
