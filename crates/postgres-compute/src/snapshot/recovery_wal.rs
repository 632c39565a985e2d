//! WAL outside the archived log: a primary's local copy, and the part of it that a new archive gets.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use surgepage_archive::{ArchiveError, Batch};
use surgepage_format::Position;

use super::objects::{Manifest, parse_name_fields};
use super::store::format_name;
use super::{LocalObjects, MetadataStore};
use crate::error::{Result, refuse};

const WAL_DIRECTORY: &str = "recovery-wal";
/// A shorter local file is rewritten with the WAL that follows it, which bounds the file count.
const MIN_FILE_BYTES: u64 = 256 << 10;
const OBJECT_BYTES: u64 = 16 << 20;

/// Batches of the log with their starts, without a gap. They may overlap.
#[derive(Default, Serialize, Deserialize)]
struct WalBatches(Vec<(Position, Bytes)>);

impl Manifest for WalBatches {}

impl WalBatches {
    fn get_range(&self) -> [u64; 2] {
        let ends = self.0.iter().map(|(start, bytes)| start.0 + bytes.len() as u64);
        [self.0.first().map_or(0, |(start, _)| start.0), ends.max().unwrap_or(0)]
    }
}

pub struct LocalWal {
    objects: LocalObjects,
    /// The start and the end of each file.
    ranges: BTreeSet<[u64; 2]>,
}

impl LocalWal {
    pub(super) async fn open(objects: LocalObjects) -> Result<Self> {
        let (names, temporary_names): (Vec<_>, Vec<_>) =
            (objects.list_names(WAL_DIRECTORY).await?)
                .into_iter()
                .partition(|name| parse_name_fields::<2>(name).is_some());
        objects.delete_objects(temporary_names).await?;
        let ranges = names.iter().filter_map(|name| parse_name_fields(name)).collect();
        Ok(Self { objects, ranges })
    }

    /// Returns the first part of `range` that the copy lacks.
    pub fn find_gap(&self, mut range: Range<Position>) -> Option<Range<Position>> {
        for &[start, end] in &self.ranges {
            if start > range.start.0 {
                range.end = range.end.min(Position(start));
                break;
            }
            range.start = range.start.max(Position(end));
        }
        (!range.is_empty()).then_some(range)
    }

    /// Durably adds consecutive `batches`.
    pub async fn add_batches(&mut self, batches: Vec<Batch>) -> Result<()> {
        let Some(first_start) = batches.first().map(|batch| batch.start.0) else { return Ok(()) };
        let (mut file, mut replaced_range) = (WalBatches::default(), None);
        if let Some(&[start, end]) = self.ranges.last()
            && end == first_start
            && end - start < MIN_FILE_BYTES
            && let Ok(previous) = self.read_file([start, end]).await
        {
            (file, replaced_range) = (previous, Some([start, end]));
        }
        file.0.extend(batches.into_iter().map(|batch| (batch.start, batch.bytes)));
        let range = file.get_range();
        self.objects.write_manifest(&format_name(WAL_DIRECTORY, &range), file).await?;
        self.ranges.insert(range);
        self.delete_files(|range| Some(*range) == replaced_range).await
    }

    /// Adds the WAL that `source` has before `end`.
    pub async fn add_prefix(&mut self, source: &Self, end: Position) -> Result<()> {
        for &range in source.ranges.range(..[end.0, 0]) {
            if self.find_gap(Position(range[0])..end.min(Position(range[1]))).is_some() {
                let batches = source.read_file(range).await?.0.into_iter();
                let batches =
                    batches.filter(|(start, _)| *start < end).map(|(start, mut bytes)| {
                        bytes.truncate(end.bytes_since(start) as usize);
                        Batch { start, bytes }
                    });
                self.add_batches(batches.collect()).await?;
            }
        }
        Ok(())
    }

    /// Deletes the files that end at or before `position`.
    pub async fn trim_before(&mut self, position: Position) -> Result<()> {
        self.delete_files(|&[_, end]| end <= position.0).await
    }

    /// Copies the files that start before `position` to `store`.
    pub async fn publish_before(&self, store: &MetadataStore, position: Position) -> Result<()> {
        let mut ranges = self.ranges.range(..[position.0, 0]).peekable();
        let mut object = WalBatches::default();
        while let Some(&range) = ranges.next() {
            object.0.extend(self.read_file(range).await?.0);
            let [start, end] = object.get_range();
            if end - start >= OBJECT_BYTES || ranges.peek().is_none_or(|next| next[0] > end) {
                let name = format_name(WAL_DIRECTORY, &[start, end]);
                store.store_manifest(&name, std::mem::take(&mut object)).await?;
            }
        }
        Ok(())
    }

    async fn read_file(&self, range: [u64; 2]) -> Result<WalBatches> {
        let name = format_name(WAL_DIRECTORY, &range);
        match self.objects.read_manifest(&name).await? {
            Some(batches) => Ok(batches),
            None => refuse!("{} is missing", self.objects.directory.join(name).display()),
        }
    }

    async fn delete_files(&mut self, is_selected: impl FnMut(&[u64; 2]) -> bool) -> Result<()> {
        let ranges = self.ranges.extract_if(.., is_selected);
        let names = ranges.map(|range| format_name(WAL_DIRECTORY, &range)).collect();
        self.objects.delete_objects(names).await
    }

    /// Forgets the files that another program has deleted, so that they are copied again.
    pub async fn rescan_files(&mut self) -> Result<()> {
        *self = Self::open(LocalObjects { directory: self.objects.directory.clone() }).await?;
        Ok(())
    }
}

impl MetadataStore {
    /// Returns batches from before the archive's log, one of which contains `position`.
    pub async fn load_recovery_wal(&self, position: Position) -> Result<Vec<Batch>> {
        let ranges = self.list_names(WAL_DIRECTORY).await?;
        let Some(range) = ranges.iter().find(|&&[start, end]| (start..end).contains(&position.0))
        else {
            return Err(ArchiveError::Expired { requested: position }.into());
        };
        let batches: WalBatches =
            self.load_listed_manifest(&format_name(WAL_DIRECTORY, range)).await?;
        // The last object can extend past `log_start`, with WAL that a forced recovery has lost since.
        let log_start = self.get_archive().await?.read_log_start().await?;
        let batches = batches.0.into_iter().filter(|(start, _)| *start < log_start);
        Ok(batches.map(|(start, bytes)| Batch { start, bytes }).collect())
    }

    /// Returns the first position in `range` at which an import's or a primary's WAL objects start.
    pub async fn find_stored_wal_start(&self, range: Range<Position>) -> Result<Option<Position>> {
        let (initial_names, ranges) =
            tokio::try_join!(self.list_names("initial-wal"), self.list_names(WAL_DIRECTORY))?;
        let initial_starts = initial_names.into_iter().map(|[start]| start);
        let starts = initial_starts.chain(ranges.into_iter().map(|[start, _]| start));
        Ok(starts.map(Position).filter(|start| range.contains(start)).min())
    }

    /// Returns the names of the objects once log after them has expired, which pins prevent.
    pub(super) async fn list_expired_recovery_wal(&self) -> Result<Vec<String>> {
        let ranges = self.list_names(WAL_DIRECTORY).await?;
        match ranges.iter().map(|&[_, end]| end).max() {
            Some(end) if end < self.get_archive().await?.read_log_start().await?.0 => {
                Ok(ranges.iter().map(|range| format_name(WAL_DIRECTORY, range)).collect())
            }
            _ => Ok(Vec::new()),
        }
    }
}

#[cfg(test)]
mod tests {
    use surgepage_archive::Archive;
    use surgepage_config::{ArchiveConfig, ClusterConfig};

    use super::*;

    #[tokio::test]
    async fn recovery_wal_has_no_batch_after_the_start_of_the_archived_log() -> anyhow::Result<()> {
        let (archive_directory, copy_directory) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let config = ClusterConfig {
            cluster_id: uuid::Uuid::new_v4(),
            record_format: "postgres".to_owned(),
            archive: Some(ArchiveConfig::for_directory(archive_directory.path())),
            ..ClusterConfig::default()
        };
        Archive::create_at(&config, Position(120)).await?;
        let store = MetadataStore::open(&config).await?;
        let create_batch = |start| Batch { start: Position(start), bytes: vec![1; 10].into() };
        let mut wal =
            LocalWal::open(LocalObjects { directory: copy_directory.path().to_owned() }).await?;
        wal.add_batches([100, 110, 120, 130].map(create_batch).into()).await?;
        wal.publish_before(&store, Position(120)).await?;
        assert_eq!(store.load_recovery_wal(Position(100)).await?, [100, 110].map(create_batch));
        Ok(())
    }
}
