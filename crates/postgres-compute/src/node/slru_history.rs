//! Restores the old SLRU segments that the start has left out.
//!
//! Such a file is either absent or complete. The agent restores them in the background, and at once
//! when PostgreSQL or a takeover needs one. Each is restored once, before PostgreSQL can change or
//! remove it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_postgres_preload::message::ServerPhase;
use surgepage_postgres_preload::slru::SlruPath;
use tokio::sync::OnceCell;

use super::NodeContext;
use crate::error::{ComputeError, Result, WithPath, refuse};
use crate::snapshot::{
    Contents, FileSet, MetadataStore, create_complete_file, get_segment_cache_directory, is_damage,
    read_identical_file, run_blocking,
};

const CONCURRENT_SEGMENT_COUNT: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

struct DeferredSegment {
    path: String,
    contents: Contents,
    restoration: OnceCell<()>,
}

pub struct SlruHistory {
    store: MetadataStore,
    data_directory: PathBuf,
    /// The previous run's segments, and temporary files.
    cache_directory: PathBuf,
    segments: BTreeMap<SlruPath, DeferredSegment>,
}

impl SlruHistory {
    /// Takes the segments among a snapshot's `files` that `data_directory` lacks.
    pub fn new(store: &MetadataStore, data_directory: &Path, files: &FileSet) -> Self {
        let segments = files.iter().filter_map(|(path, contents)| {
            let key = SlruPath::parse(path).filter(|_| !data_directory.join(path).exists())?;
            let (path, contents) = (path.clone(), contents.clone());
            Some((key, DeferredSegment { path, contents, restoration: OnceCell::new() }))
        });
        Self {
            store: store.clone(),
            data_directory: data_directory.to_owned(),
            cache_directory: get_segment_cache_directory(data_directory),
            segments: segments.collect(),
        }
    }

    /// Returns once the segment or the directory at `path` is restored.
    pub async fn restore_path(&self, path: SlruPath) -> Result<()> {
        match path.segment {
            Some(_) => self.restore_segment(path).await,
            None => self.restore_segments(|key| key.directory_index == path.directory_index).await,
        }
    }

    /// Restores every segment, so that no damaged one ends the node after it has fenced the primary.
    pub async fn restore_before_takeover(&self) -> Result<()> {
        let count_restored =
            || self.segments.values().filter(|segment| segment.restoration.initialized()).count();
        let mut restoration = pin!(self.restore_all_segments());
        loop {
            let restored_count = count_restored();
            match tokio::time::timeout(STALL_TIMEOUT, &mut restoration).await {
                Ok(result) => return result,
                Err(_) if count_restored() > restored_count => {}
                Err(_) => refuse!("the archive has returned no SLRU segment for {STALL_TIMEOUT:?}"),
            }
        }
    }

    async fn restore_all_segments(&self) -> Result<()> {
        self.restore_segments(|_| true).await
    }

    async fn restore_segments(&self, is_selected: impl Fn(&SlruPath) -> bool) -> Result<()> {
        let keys: Vec<_> = self.segments.keys().copied().filter(is_selected).collect();
        stream::iter(keys)
            .map(|key| self.restore_segment(key))
            .buffer_unordered(CONCURRENT_SEGMENT_COUNT)
            .try_collect()
            .await
    }

    async fn restore_segment(&self, key: SlruPath) -> Result<()> {
        let Some(segment) = self.segments.get(&key) else { return Ok(()) };
        segment.restoration.get_or_try_init(|| self.write_segment(segment)).await.copied()
    }

    /// A cached file was never synced, so only its checksum shows that it is unchanged. It is copied
    /// instead of renamed, because a process of the previous run may still have it open.
    async fn write_segment(&self, segment: &DeferredSegment) -> Result<()> {
        let cached_path = self.cache_directory.join(&segment.path);
        let contents = segment.contents.clone();
        let take_cached_bytes = move || {
            let bytes = read_identical_file(&cached_path, &contents);
            Ok(fs::remove_file(&cached_path).ok().and(bytes))
        };
        let bytes = match run_blocking(take_cached_bytes).await? {
            Some(bytes) => bytes,
            None => self.download_segment(segment).await?,
        };
        let path = self.data_directory.join(&segment.path);
        let (staging_directory, contents) =
            (self.cache_directory.clone(), segment.contents.clone());
        run_blocking(move || {
            create_complete_file(&path, &staging_directory, &bytes, Some(&contents))
                .with_path(&path)
        })
        .await
    }

    /// Waits out an archive outage, because PostgreSQL reads segments in critical sections.
    async fn download_segment(&self, segment: &DeferredSegment) -> Result<Vec<u8>> {
        let DeferredSegment { path, contents, .. } = segment;
        loop {
            match self.store.read_file(contents).await {
                Err(error) if is_damage(&error) => {
                    if let Err(error) = self.store.report_damage(contents).await {
                        tracing::warn!(%error, "cannot record the damage in the archive");
                    }
                    refuse!("cannot restore {path}: {error}; start the node again")
                }
                Err(ComputeError::Archive(error)) => {
                    tracing::warn!(%error, path, "cannot restore an SLRU segment; retrying");
                }
                result => return result,
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// Restores the remaining segments once the server has opened.
pub async fn restore_old_segments(context: Arc<NodeContext>) -> Result<()> {
    let mut phases = context.restored_wal_phase.subscribe();
    phases.wait_for(|phase| *phase != ServerPhase::Starting).await.map_err(io::Error::other)?;
    context.slru_history.restore_all_segments().await?;
    let path = context.slru_history.cache_directory.clone();
    run_blocking(move || fs::remove_dir_all(&path).with_path(&path)).await
}
