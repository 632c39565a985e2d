//! Deletes the snapshots that no start or restore needs, and the chunks that nothing refers to.
//!
//! A primary decides what to delete, then checks that it is not replaced, and then deletes. A new
//! primary reuses only chunks of the newest snapshot and state, which its predecessor never deletes.
//!
//! A manifest that cannot be read may refer to any chunk, and replaces no other snapshot.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::Position;
use surgepage_postgres::WalIdentity;

use super::durable_state::{PrimaryId, StateVersion};
use super::file_set::{CONCURRENT_PIECE_COUNT, ChunkId, FileSet, list_chunks};
use super::objects::{CHUNK_DIRECTORY, Manifest, format_chunk_name};
use super::store::{FREE_SPACE_NAME, SnapshotName, is_damage};
use super::user_file_history::HistoryEntry;
use super::{MetadataStore, Snapshot};
use crate::error::{Result, refuse};

/// How many of the newest snapshots are kept. Of older ones, the first of each hour is kept.
const RECENT_SNAPSHOT_COUNT: usize = 16;

/// The chunks of each snapshot and history entry that has been read, since those never change.
#[derive(Default)]
pub struct ChunkReferences(BTreeMap<String, ManifestSummary>);

#[derive(Default)]
struct ManifestSummary {
    chunks: Vec<ChunkId>,
    /// Whether it is a snapshot of a stock server, which has files that no WAL reproduces.
    is_from_stock_server: bool,
    /// The `state_version` of a snapshot.
    state_version: Option<StateVersion>,
}

/// The chunks that a primary's durable state needs.
pub struct ProtectedChunks {
    pub primary: PrimaryId,
    pub chunks: BTreeSet<ChunkId>,
    /// This and the uploader's later chunks may belong to an upload in progress.
    pub next_chunk: ChunkId,
}

impl MetadataStore {
    /// Runs after a snapshot of a running primary, which makes earlier primaries' shutdown files
    /// obsolete. A read node has no `protected` chunks and no fence, so it deletes only the chunks of
    /// the snapshots that it deletes.
    /// Returns the argument for [`Self::pin_snapshot_wal`].
    pub async fn delete_unneeded_objects(
        &self,
        references: &mut ChunkReferences,
        protected: Option<ProtectedChunks>,
        identity: WalIdentity,
    ) -> Result<Position> {
        let retention_start = self.get_archive().await?.find_retention_start().await?;
        let list_manifests =
            async || tokio::try_join!(self.list_snapshots(), self.list_history_entries());
        let (mut names, mut entries) = list_manifests().await?;
        self.update_references(references, &names, &entries).await?;
        let free_space_maps: Option<FileSet> =
            self.load_undamaged_manifest(FREE_SPACE_NAME).await?;
        let chunks = self.list_names(CHUNK_DIRECTORY).await?;
        let mut unneeded_objects = self.list_expired_recovery_wal().await?;
        unneeded_objects.extend(self.list_lost_manifests().await?);
        if list_manifests().await? != (names.clone(), entries.clone()) {
            refuse!("two listings of the metadata snapshots differ");
        }

        let history = self.load_takeover_history(entries.clone()).await?;
        let lost_names = Vec::from_iter(names.extract_if(.., |name| {
            references.0.get(&name.to_object_name()).is_some_and(|summary| {
                history.is_manifest_lost(name.consistent, name.origin, summary.state_version)
            })
        }));
        let lost_entries =
            Vec::from_iter(entries.extract_if(.., |entry| history.is_entry_lost(entry)));
        let lost_objects = Vec::from_iter(list_object_names(&lost_names, &lost_entries));

        let is_readable = |name: &SnapshotName| references.0.contains_key(&name.to_object_name());
        let mut readable_names: Vec<_> = names.iter().copied().filter(is_readable).collect();
        let is_irreplaceable = |name: &SnapshotName| {
            references
                .0
                .get(&name.to_object_name())
                .is_some_and(|summary| summary.is_from_stock_server)
        };
        let mut unneeded_names =
            remove_unneeded_names(&mut names.clone(), retention_start, is_irreplaceable);
        unneeded_names.retain(|name| !is_readable(name));
        unneeded_names.extend(remove_unneeded_names(
            &mut readable_names,
            retention_start,
            is_irreplaceable,
        ));
        names.retain(|name| !unneeded_names.contains(name));
        let Some(oldest_redo_start) = names.iter().map(|name| name.redo_start).min() else {
            refuse!("the listing of the metadata snapshots is empty");
        };
        unneeded_objects.extend(unneeded_names.into_iter().map(SnapshotName::to_object_name));
        let expired_count = entries.partition_point(|entry| entry.position <= names[0].consistent);
        let expired_entries = entries.drain(..expired_count.saturating_sub(1));
        unneeded_objects.extend(expired_entries.map(HistoryEntry::to_object_name));

        let retained_chunks: Option<Vec<_>> =
            list_object_names(&names, &entries).map(|name| references.0.get(&name)).collect();
        let mut unneeded_chunks = Vec::new();
        if let (Some(retained_chunks), Some(maps)) = (retained_chunks, free_space_maps) {
            let mut needed_chunks = BTreeSet::from_iter(list_chunks(&maps));
            needed_chunks.extend(retained_chunks.into_iter().flat_map(|summary| &summary.chunks));
            let summaries = unneeded_objects.iter().filter_map(|name| references.0.get(name));
            let released_chunks =
                BTreeSet::from_iter(summaries.flat_map(|summary| &summary.chunks));
            for [uploader, sequence] in chunks {
                let id = ChunkId { uploader, sequence };
                let may_delete = match &protected {
                    Some(ProtectedChunks { chunks, next_chunk, .. }) => {
                        !chunks.contains(&id)
                            && (uploader != next_chunk.uploader || id < *next_chunk)
                    }
                    None => released_chunks.contains(&id),
                };
                if may_delete && !needed_chunks.contains(&id) {
                    unneeded_chunks.push(format_chunk_name(id));
                }
            }
        }
        if let Some(ProtectedChunks { primary, .. }) = protected {
            self.check_primary(primary).await?;
        }
        references
            .0
            .retain(|name, _| !unneeded_objects.contains(name) && !lost_objects.contains(name));
        // An expired entry can be the only proof that these are lost.
        self.delete_objects(lost_objects).await?;
        self.delete_objects(unneeded_objects).await?;
        self.delete_objects(unneeded_chunks).await?;
        Ok(identity.get_segment_start(oldest_redo_start))
    }

    /// Makes `references` hold the readable ones of `names` and `entries`. Fails if the listing has
    /// omitted a manifest that an earlier call read.
    async fn update_references(
        &self,
        references: &mut ChunkReferences,
        names: &[SnapshotName],
        entries: &[HistoryEntry],
    ) -> Result<()> {
        let listed_names: BTreeSet<_> = list_object_names(names, entries).collect();
        let known_names: BTreeSet<_> = references.0.keys().cloned().collect();
        let omitted_names = &known_names - &listed_names;
        for name in &omitted_names {
            if !self.has_copy(name).await? {
                references.0.remove(name);
            }
        }
        if let Some(name) = omitted_names.first() {
            refuse!("the listing of the archive omits {name}");
        }
        for name in names.iter().copied().map(SnapshotName::to_object_name) {
            if !known_names.contains(&name)
                && let Some(mut snapshot) = self.load_undamaged_manifest::<Snapshot>(&name).await?
            {
                // A restore at a stock server's shutdown uses the files of that shutdown.
                let is_from_stock_server =
                    !self.is_compute_snapshot(&snapshot) && snapshot.find_repair_start().is_none();
                snapshot.shutdown.take_if(|_| !is_from_stock_server);
                let chunks = snapshot.list_file_sets().into_iter().flat_map(list_chunks).collect();
                let state_version = snapshot.state_version;
                let summary = ManifestSummary { chunks, is_from_stock_server, state_version };
                references.0.insert(name, summary);
            }
        }
        for name in entries.iter().copied().map(HistoryEntry::to_object_name) {
            if !known_names.contains(&name)
                && let Some(files) = self.load_undamaged_manifest::<FileSet>(&name).await?
            {
                let chunks = list_chunks(&files).collect();
                references.0.insert(name, ManifestSummary { chunks, ..Default::default() });
            }
        }
        Ok(())
    }

    /// Returns `None` if `name` has no usable copy.
    async fn load_undamaged_manifest<T: Manifest>(&self, name: &str) -> Result<Option<T>> {
        match self.load_manifest(name).await {
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "no chunk is deleted while a manifest is damaged");
                Ok(None)
            }
            Ok(None) if name != FREE_SPACE_NAME => Err(self.create_missing_error(name)),
            result => result,
        }
    }

    /// Deletes the snapshots and the history past `log_end`, whose WAL is lost. The lineage hides
    /// them, unless a forced recovery of release 0.2.0 or older disks of a majority have lost it.
    pub async fn delete_manifests_after(
        &self,
        primary: PrimaryId,
        log_end: Position,
    ) -> Result<()> {
        let (mut names, mut entries) =
            tokio::try_join!(self.list_snapshots(), self.list_history_entries())?;
        names.retain(|name| name.consistent > log_end);
        entries.retain(|entry| entry.position > log_end);
        self.check_primary(primary).await?;
        self.delete_objects(list_object_names(&names, &entries).collect()).await
    }

    /// Removes those of `files` that lack a good copy of a chunk, so that they are uploaded again.
    pub async fn retain_complete_files(&self, files: &mut FileSet) -> Result<()> {
        if list_chunks(files).next().is_none() {
            return Ok(());
        }
        let copies = self.list_copies::<2>(CHUNK_DIRECTORY).await?;
        let pairs = copies.windows(2).filter(|pair| pair[0] == pair[1]);
        let complete_chunks: BTreeSet<_> = pairs.map(|pair| pair[0]).collect();
        let damaged_chunks = self.list_damaged_chunks().await?;
        files.retain(|_, contents| {
            contents.list_chunks().all(|id| {
                complete_chunks.contains(&[id.uploader, id.sequence])
                    && !damaged_chunks.contains(&id)
            })
        });
        Ok(())
    }

    /// Keeps the WAL from `start` on, which recovery from the oldest snapshot replays.
    pub async fn pin_snapshot_wal(&self, start: Position) -> Result<()> {
        Ok(self.get_archive().await?.set_log_pin("postgres", start).await?)
    }

    pub async fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        stream::iter(names)
            .map(|name| async move { self.delete_copies(&name).await })
            .buffer_unordered(CONCURRENT_PIECE_COUNT)
            .try_collect()
            .await
    }
}

fn list_object_names(
    names: &[SnapshotName],
    entries: &[HistoryEntry],
) -> impl Iterator<Item = String> {
    let snapshot_names = names.iter().copied().map(SnapshotName::to_object_name);
    snapshot_names.chain(entries.iter().copied().map(HistoryEntry::to_object_name))
}

/// Removes and returns those of the sorted `names` that no start or restore needs. The last
/// snapshot up to `retention_start` stays, because later positions recover from it.
fn remove_unneeded_names(
    names: &mut Vec<SnapshotName>,
    retention_start: Position,
    is_irreplaceable: impl Fn(&SnapshotName) -> bool,
) -> Vec<SnapshotName> {
    let old_count = names.len().saturating_sub(RECENT_SNAPSHOT_COUNT);
    let expired_count = names.iter().take_while(|name| name.consistent <= retention_start).count();
    let mut unneeded: Vec<_> =
        names.drain(..expired_count.saturating_sub(1).min(old_count)).collect();
    let mut previous_hour = None;
    unneeded.extend(names.extract_if(..old_count - unneeded.len(), |name| {
        previous_hour.replace(name.unix_seconds / 3600) == Some(name.unix_seconds / 3600)
            && !is_irreplaceable(name)
    }));
    unneeded
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retention_keeps_recent_and_hourly_snapshots_and_one_expired() {
        let create_name = |minute: u64| SnapshotName {
            consistent: Position(minute),
            redo_start: Position(minute),
            unix_seconds: minute * 60,
            origin: None,
        };
        let is_irreplaceable = |name: &SnapshotName| [5, 77].contains(&name.consistent.0);
        let mut names: Vec<_> = (0..200).map(create_name).collect();
        assert_eq!(remove_unneeded_names(&mut names, Position(69), is_irreplaceable).len(), 180);
        let expected: Vec<_> =
            [69, 77, 120, 180].into_iter().chain(184..200).map(create_name).collect();
        assert_eq!(names, expected);

        remove_unneeded_names(&mut names, Position::MAX, is_irreplaceable);
        assert_eq!(names, expected[4..]);
    }
}
