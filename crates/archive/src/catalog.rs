//! Finds the snapshot from which each shard is rebuilt, whichever worker wrote it.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use object_store::path::Path;
use surgepage_format::Position;
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::backend::MAX_SMALL_REQUESTS_IN_FLIGHT;
use crate::paths::MANIFEST_DIRECTORY;
use crate::snapshot::{BlockLocation, Manifest, SnapshotName};
use crate::{Archive, ArchiveError};

/// One shard's part of a snapshot.
pub(crate) struct ShardSnapshot {
    pub name: SnapshotName,
    pub blocks: Vec<BlockLocation>,
    /// Whether its writer has verified that it lacks no page.
    pub is_verified: bool,
}

impl Archive {
    /// Returns the start of the newest snapshot of each of `shards` that has one.
    pub async fn find_replay_starts(
        &self,
        shards: &ShardSet,
    ) -> Result<BTreeMap<ShardId, Position>, ArchiveError> {
        let snapshots = self.find_snapshots(shards, Position::MAX).await?;
        Ok(snapshots.into_iter().map(|(shard, snapshot)| (shard, snapshot.name.start)).collect())
    }

    pub(crate) fn get_replay_start(&self, snapshot: Option<&ShardSnapshot>) -> Position {
        snapshot.map_or(self.identity.start_position, |snapshot| snapshot.name.start)
    }

    /// Returns the position after which `shards` need the log, given their `snapshots`.
    pub(crate) fn get_oldest_replay_start(
        &self,
        shards: &ShardSet,
        snapshots: &BTreeMap<ShardId, ShardSnapshot>,
    ) -> Position {
        let starts = shards.0.iter().map(|shard| self.get_replay_start(snapshots.get(shard)));
        starts.min().unwrap_or(Position::MAX)
    }

    /// Returns the snapshots that end at or before `position`, oldest first.
    pub(crate) async fn list_snapshots(
        &self,
        position: Position,
    ) -> Result<Vec<SnapshotName>, ArchiveError> {
        let objects = self.list_directory(&MANIFEST_DIRECTORY.into()).await?;
        let names = objects.iter().filter_map(|object| SnapshotName::from_path(&object.location));
        let mut names: Vec<_> = names.filter(|name| name.end <= position).collect();
        names.sort();
        Ok(names)
    }

    /// Returns, for each of `shards` that has one, the newest snapshot that is usable at `position`.
    pub(crate) async fn find_snapshots(
        &self,
        shards: &ShardSet,
        position: Position,
    ) -> Result<BTreeMap<ShardId, ShardSnapshot>, ArchiveError> {
        // Retention may delete a manifest after the listing.
        Ok(self.select_snapshots(shards, &self.list_snapshots(position).await?, |_| true).await?.0)
    }

    /// In an archive that replaced a lost one, a late manifest of the lost one holds no shard.
    async fn find_manifest(&self, path: &Path) -> Result<Option<Manifest>, ArchiveError> {
        match self.find_json(path).await {
            Err(ArchiveError::ForeignObject { .. }) if self.identity.first_archived.is_some() => {
                Ok(Some(Manifest::default()))
            }
            result => result,
        }
    }

    /// Returns, for each of `shards` that has one, the last of `names` that holds it and satisfies
    /// `predicate`. It also returns a name that it skipped because the manifest is missing, if any.
    pub(crate) async fn select_snapshots(
        &self,
        shards: &ShardSet,
        names: &[SnapshotName],
        predicate: fn(&ShardSnapshot) -> bool,
    ) -> Result<(BTreeMap<ShardId, ShardSnapshot>, Option<SnapshotName>), ArchiveError> {
        let mut names = names.iter().copied().rev();
        let mut missing_shards = shards.0.clone();
        let (mut snapshots, mut skipped_name) = (BTreeMap::new(), None);
        loop {
            let may_hold_missing_shard = |name: &SnapshotName| {
                let next_missing = missing_shards.range(name.first_shard..).next();
                next_missing.is_some_and(|&shard| shard <= name.last_shard)
            };
            let candidates = names.by_ref().filter(may_hold_missing_shard);
            let candidates: Vec<_> = candidates.take(MAX_SMALL_REQUESTS_IN_FLIGHT).collect();
            if candidates.is_empty() {
                return Ok((snapshots, skipped_name));
            }
            let paths: Vec<_> = candidates.iter().map(|name| name.to_path()).collect();
            let reads = paths.iter().map(|path| self.find_manifest(path));
            for (name, manifest) in candidates.into_iter().zip(try_join_all(reads).await?) {
                if manifest.is_none() {
                    skipped_name = Some(name);
                }
                let manifest = manifest.unwrap_or_default();
                // An import does not list the pages of a page server.
                let is_verified = manifest.is_verified
                    || (self.identity.import_source.is_some()
                        && name.end == self.identity.start_position);
                for (shard, blocks) in manifest.shards {
                    let snapshot = ShardSnapshot { name, blocks, is_verified };
                    if predicate(&snapshot) && missing_shards.remove(&shard) {
                        snapshots.insert(shard, snapshot);
                    }
                }
            }
        }
    }
}
