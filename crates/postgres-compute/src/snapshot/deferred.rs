//! Selects the old SLRU segments that a node restores after its start.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use surgepage_postgres_preload::slru::{SLRU_DIRECTORIES, SlruPath};

use super::file_set::ChunkId;
use super::store::format_name;
use super::{Contents, FileSet, MetadataStore, read_identical_file};
use crate::error::Result;

/// How many of each directory's most recently written segments a node restores before it starts.
const RECENT_SEGMENT_COUNT: usize = 32;
const DAMAGE_DIRECTORY: &str = "damaged";
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the directory that has the previous run's SLRU segments, until they are restored.
pub fn get_segment_cache_directory(data_directory: &Path) -> PathBuf {
    data_directory.with_extension("segments")
}

impl MetadataStore {
    /// Returns those of a snapshot's `files` that must exist before PostgreSQL starts. These are all
    /// of them if one is reported as damaged and is not cached beside `data_directory`, so that the
    /// start can fall back to an older snapshot.
    pub(super) async fn select_initial_files(
        &self,
        files: &FileSet,
        data_directory: &Path,
    ) -> Result<FileSet> {
        let initial_files = remove_old_segments(files);
        if initial_files.len() < files.len() {
            // Without the reports, a start that meets damage fails, and the next one tries again.
            let listing = tokio::time::timeout(LISTING_TIMEOUT, self.list_damaged_chunks()).await;
            let damaged_chunks = listing.ok().and_then(Result::ok).unwrap_or_default();
            let cache_directory = get_segment_cache_directory(data_directory);
            if files.iter().any(|(path, contents)| {
                contents.list_chunks().any(|id| damaged_chunks.contains(&id))
                    && read_identical_file(&cache_directory.join(path), contents).is_none()
            }) {
                return Ok(files.clone());
            }
        }
        Ok(initial_files)
    }

    pub(super) async fn list_damaged_chunks(&self) -> Result<BTreeSet<ChunkId>> {
        let names = self.list_names(DAMAGE_DIRECTORY).await?;
        Ok(names.into_iter().map(|[uploader, sequence]| ChunkId { uploader, sequence }).collect())
    }

    /// Tells the primary and later nodes that a chunk of `contents` had no usable copy.
    pub async fn report_damage(&self, contents: &Contents) -> Result<()> {
        for id in contents.list_chunks() {
            let name = format_name(DAMAGE_DIRECTORY, &[id.uploader, id.sequence]);
            self.store_copies(&name, Bytes::new()).await?;
        }
        Ok(())
    }
}

fn remove_old_segments(files: &FileSet) -> FileSet {
    let mut directories = SLRU_DIRECTORIES.map(|_| Vec::new());
    for (path, contents) in files {
        if let Some(SlruPath { directory_index, segment: Some(segment) }) = SlruPath::parse(path)
            && let Contents::File { version, .. } = contents
        {
            let unix_time = version.map_or(Duration::MAX, |version| version.unix_time);
            directories[directory_index].push((Reverse((unix_time, segment)), path));
        }
    }
    let mut initial_files = files.clone();
    for mut segments in directories {
        segments.sort_unstable();
        for (_, path) in segments.into_iter().skip(RECENT_SEGMENT_COUNT) {
            initial_files.remove(path);
        }
    }
    initial_files
}
