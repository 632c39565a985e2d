//! What only a clean shutdown preserves: unlogged relations, the exact values of sequences, and
//! cumulative statistics.
//!
//! The files are valid while the log ends at the shutdown checkpoint. A primary that restores them
//! saves a WAL record before it accepts a connection, so they are restored at most once.

use std::collections::HashSet;
use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use surgepage_postgres::{Fork, RelationFile};
use surgepage_postgres_preload::retention::{PAGE_BYTES, is_brin_metapage, is_sequence_page};

use super::file_set::{Contents, FileSet};
use super::listing::{FileKind, ListedFile, list_files};
use super::store::{SnapshotName, format_name, is_damage};
use super::upload::read_piece;
use super::{MetadataStore, Snapshot, get_fork, run_blocking};
use crate::control_file::{CONTROL_FILE_PATH, ControlFile};
use crate::error::{Result, WithPath, refuse};

const UNRECORDED_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub struct ShutdownFiles {
    /// The end of the shutdown checkpoint's record.
    pub log_end: Position,
    pub(super) files: FileSet,
}

impl ShutdownFiles {
    /// Archives the files of a server that has shut down at `log_end`. See [`ListedFile`] for
    /// `follows_links`.
    pub async fn capture(
        store: &MetadataStore,
        data_directory: &Path,
        control_file: ControlFile,
        log_end: Position,
        follows_links: bool,
    ) -> Result<Self> {
        let path = data_directory.to_owned();
        let files = run_blocking(move || list_shutdown_files(&path, follows_links)).await?;
        let mut files = store.upload_files(data_directory, &files, &FileSet::new()).await?;
        let control_file = Contents::from_bytes(&control_file.encode_for_clean_start())?;
        files.insert(CONTROL_FILE_PATH.to_owned(), control_file);
        Ok(Self { log_end, files })
    }

    /// Adds the BRIN indexes among a stock server's `files`. Its `CREATE DATABASE` logs their range
    /// maps as empty, and the primary that restores them logs them again.
    pub async fn add_brin_indexes(
        &mut self,
        store: &MetadataStore,
        data_directory: &Path,
        files: &[ListedFile],
    ) -> Result<()> {
        let mut indexes = Vec::new();
        for file in files {
            if get_fork(&file.path) == Some(Fork::Main) && file.length > Some(PAGE_BYTES as u64) {
                let (path, mut page) = (data_directory.join(&file.path), [0; PAGE_BYTES]);
                File::open(&path)
                    .and_then(|mut file| file.read_exact(&mut page))
                    .with_path(&path)?;
                indexes.extend(is_brin_metapage(&page).then(|| file.clone()));
            }
        }
        self.files.extend(store.upload_files(data_directory, &indexes, &FileSet::new()).await?);
        Ok(())
    }

    /// Writes the files if nothing has followed the shutdown in the fenced log up to `log_end`.
    pub async fn restore(
        &self,
        store: &MetadataStore,
        data_directory: &Path,
        log_end: Position,
    ) -> Result<()> {
        if log_end != self.log_end {
            return Ok(());
        }
        match store.download_files(data_directory, &self.files).await {
            Err(error) if is_damage(&error) => Self::refuse_start(error),
            result => result,
        }
    }

    /// Fails the start of a primary that lacks the files of the last shutdown for `reason`.
    pub fn refuse_start(reason: impl Display) -> Result<()> {
        refuse!(
            "cannot restore the unlogged tables: {reason}. To continue with empty ones, start a read \
             node and promote it. After a stream, repeat `surgepage postgres end-stream \
             DATA_DIRECTORY` instead, or run `surgepage postgres end-stream --accept-loss` before \
             that promotion"
        )
    }
}

impl MetadataStore {
    /// Runs if the WAL ends with a shutdown whose checkpoint record occupies `checkpoint`, and its
    /// files were not found. Returns a damage error if they were archived, since an older snapshot
    /// cannot replace them. Returns their snapshot if the primary ended before it told the log.
    pub async fn check_shutdown_manifest(
        &self,
        checkpoint: Range<Position>,
    ) -> Result<Option<(String, Snapshot)>> {
        let record = self.read_log_record().await?;
        let mut snapshots = record.iter().flat_map(|record| &record.snapshots);
        if let Some((snapshot, _)) = snapshots
            .find(|(_, summary)| summary.has_shutdown_files && summary.consistent == checkpoint.end)
        {
            self.load_listed_manifest::<Snapshot>(&snapshot.name).await?;
        }
        let search = self.find_shutdown_manifest(checkpoint);
        if !record.is_some_and(|record| record.is_complete()) {
            return search.await.map(|_| None);
        }
        // That primary has not reported a clean shutdown, so nothing depends on the archive.
        match tokio::time::timeout(UNRECORDED_SHUTDOWN_TIMEOUT, search).await {
            Ok(Ok(manifest)) => Ok(manifest),
            _ => Ok(None),
        }
    }

    async fn find_shutdown_manifest(
        &self,
        checkpoint: Range<Position>,
    ) -> Result<Option<(String, Snapshot)>> {
        let mut names = self.list_snapshots().await?;
        names.retain(|name| (name.redo_start..name.consistent) == checkpoint);
        if names.is_empty() && self.has_archived_stream_end(checkpoint.end).await? {
            let prefix = format_name("snapshots", &[checkpoint.end.0, checkpoint.start.0]);
            return Err(self.create_missing_error(&format!("{prefix}-*")));
        }
        let mut manifest = None;
        for name in names.into_iter().map(SnapshotName::to_object_name) {
            let snapshot: Snapshot = self.load_listed_manifest(&name).await?;
            manifest = snapshot.shutdown.is_some().then_some((name, snapshot)).or(manifest);
        }
        Ok(manifest)
    }
}

fn list_shutdown_files(data_directory: &Path, follows_links: bool) -> Result<Vec<ListedFile>> {
    let find_relation = |file: &ListedFile| {
        let (file, _) = RelationFile::parse_path(&file.path)?;
        Some((file.tablespace, file.database, file.relation))
    };
    let (init_forks, other_files): (Vec<_>, Vec<_>) =
        list_files(data_directory, FileKind::Database, follows_links)?
            .into_iter()
            .partition(|file| get_fork(&file.path) == Some(Fork::Init));
    let unlogged_relations: HashSet<_> = init_forks.iter().filter_map(find_relation).collect();
    let mut files = list_files(data_directory, FileKind::Statistics, follows_links)?;
    for file in other_files {
        if let Some(relation) = find_relation(&file)
            && (unlogged_relations.contains(&relation) || is_local_sequence(data_directory, &file)?)
        {
            files.push(file);
        }
    }
    Ok(files)
}

/// The WAL of a sequence runs ahead of the page that the primary retains.
fn is_local_sequence(data_directory: &Path, file: &ListedFile) -> Result<bool> {
    if file.length != Some(PAGE_BYTES as u64) || file.metadata.blocks() == 0 {
        return Ok(false);
    }
    let path = data_directory.join(&file.path);
    Ok(read_piece(&path, 0, file.follows_links)
        .with_path(&path)?
        .as_array()
        .is_some_and(is_sequence_page))
}
