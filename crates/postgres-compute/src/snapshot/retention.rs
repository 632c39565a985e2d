//! Deletes the snapshots that no start or restore needs, and the chunks that nothing refers to.
//!
//! A primary decides what to delete, then checks that it is not replaced, and then deletes. A new
//! primary reuses only chunks of the newest snapshot and state, which its predecessor never deletes.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::Position;
use surgepage_postgres::WalIdentity;

use super::durable_state::PrimaryId;
use super::file_set::{CONCURRENT_PIECE_COUNT, ChunkId, FileSet, list_chunks};
use super::objects::{CHUNK_DIRECTORY, format_chunk_name};
use super::store::{SnapshotName, is_damage};
use super::{MetadataStore, Snapshot};
use crate::error::Result;

/// How many of the newest snapshots are kept. Of older ones, the first of each hour is kept.
const RECENT_SNAPSHOT_COUNT: usize = 16;

/// The chunks of each snapshot that has been read, since snapshots never change.
#[derive(Default)]
pub struct ChunkReferences(BTreeMap<SnapshotName, Vec<ChunkId>>);

/// The chunks that a primary's durable state needs.
pub struct ProtectedChunks {
    pub primary: PrimaryId,
    pub chunks: BTreeSet<ChunkId>,
    /// This and the uploader's later chunks may belong to an upload in progress.
    pub next_chunk: ChunkId,
}

impl MetadataStore {
    /// Runs after a snapshot of a running primary, which makes all shutdown files obsolete.
    pub async fn delete_unneeded_objects(
        &self,
        references: &mut ChunkReferences,
        protected: ProtectedChunks,
        identity: WalIdentity,
    ) -> Result<()> {
        let ProtectedChunks { primary, chunks: mut needed_chunks, next_chunk } = protected;
        let retention_start = self.archive.find_retention_start().await?;
        let mut names = self.list_snapshots().await?;
        let unneeded_names = remove_unneeded_names(&mut names, retention_start);
        references.0.retain(|name, _| names.binary_search(name).is_ok());
        for name in &names {
            if !references.0.contains_key(name) {
                let snapshot: Option<Snapshot> =
                    ignore_damage(self.load_manifest(&name.to_object_name()).await)?;
                let sets = snapshot.iter().flat_map(|value| [&value.files, &value.user_files]);
                references.0.insert(*name, sets.flat_map(list_chunks).collect());
            }
        }
        needed_chunks.extend(references.0.values().flatten());
        needed_chunks.extend(list_chunks(&ignore_damage(self.load_free_space_maps().await)?));
        let mut unneeded_objects: Vec<_> =
            unneeded_names.into_iter().map(SnapshotName::to_object_name).collect();
        let snapshot_count = unneeded_objects.len();
        for [uploader, sequence] in self.list_names(CHUNK_DIRECTORY).await? {
            let id = ChunkId { uploader, sequence };
            if !needed_chunks.contains(&id) && (uploader != next_chunk.uploader || id < next_chunk)
            {
                unneeded_objects.push(format_chunk_name(id));
            }
        }
        self.check_primary(primary).await?;
        let unneeded_chunks = unneeded_objects.split_off(snapshot_count);
        self.delete_objects(unneeded_objects).await?;
        self.pin_log(&names, identity).await?;
        self.delete_objects(unneeded_chunks).await
    }

    /// Deletes the snapshots past `log_end`. A forced recovery of the log has lost their WAL.
    pub async fn delete_orphaned_snapshots(
        &self,
        primary: PrimaryId,
        log_end: Position,
    ) -> Result<()> {
        let mut names = self.list_snapshots().await?;
        names.retain(|name| name.consistent > log_end);
        self.check_primary(primary).await?;
        self.delete_objects(names.into_iter().map(SnapshotName::to_object_name).collect()).await
    }

    /// Removes those of `files` that lack a good copy of a chunk, so that they are uploaded again.
    pub async fn retain_complete_files(&self, files: &mut FileSet) -> Result<()> {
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

    /// Keeps the WAL segments that recovery from any of `names` replays.
    pub(super) async fn pin_log(
        &self,
        names: &[SnapshotName],
        identity: WalIdentity,
    ) -> Result<()> {
        if let Some(oldest_redo_start) = names.iter().map(|name| name.redo_start).min() {
            self.archive
                .set_log_pin("postgres", identity.get_segment_start(oldest_redo_start))
                .await?;
        }
        Ok(())
    }

    async fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        stream::iter(names)
            .map(|name| async move { self.delete_copies(&name).await })
            .buffer_unordered(CONCURRENT_PIECE_COUNT)
            .try_collect()
            .await
    }
}

/// Treats a damaged manifest as an empty one, since nothing can use its chunks.
fn ignore_damage<T: Default>(result: Result<T>) -> Result<T> {
    result.or_else(|error| if is_damage(&error) { Ok(T::default()) } else { Err(error) })
}

/// Removes and returns those of the sorted `names` that no start or restore needs. The last
/// snapshot up to `retention_start` stays, because later positions recover from it.
fn remove_unneeded_names(
    names: &mut Vec<SnapshotName>,
    retention_start: Position,
) -> Vec<SnapshotName> {
    let old_count = names.len().saturating_sub(RECENT_SNAPSHOT_COUNT);
    let expired_count = names.iter().take_while(|name| name.consistent <= retention_start).count();
    let mut unneeded: Vec<_> =
        names.drain(..expired_count.saturating_sub(1).min(old_count)).collect();
    let mut previous_hour = None;
    unneeded.extend(names.extract_if(..old_count - unneeded.len(), |name| {
        previous_hour.replace(name.unix_seconds / 3600) == Some(name.unix_seconds / 3600)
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
        };
        let mut names: Vec<_> = (0..200).map(create_name).collect();
        assert_eq!(remove_unneeded_names(&mut names, Position(69)).len(), 181);
        let expected: Vec<_> =
            [69, 120, 180].into_iter().chain(184..200).map(create_name).collect();
        assert_eq!(names, expected);

        remove_unneeded_names(&mut names, Position::MAX);
        assert_eq!(names, expected[3..]);
    }
}
