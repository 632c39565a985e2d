//! Finds the snapshot from which each shard is rebuilt, whichever worker wrote it.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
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

/// The result of [`Archive::select_snapshots`].
#[derive(Default)]
pub(crate) struct SnapshotSelection {
    pub snapshots: BTreeMap<ShardId, ShardSnapshot>,
    /// A listed manifest that does not exist, and may have held a newer snapshot of some shard.
    missing_name: Option<SnapshotName>,
    /// The error of each damaged manifest, with the shards of which it may hold a newer snapshot.
    damaged_manifests: Vec<(ArchiveError, Vec<ShardId>)>,
}

impl SnapshotSelection {
    /// Returns the snapshots, or fails if a missing or damaged manifest may supersede one of them.
    pub fn into_newest(mut self) -> Result<BTreeMap<ShardId, ShardSnapshot>, ArchiveError> {
        match (self.damaged_manifests.pop(), self.missing_name) {
            (Some((error, _)), _) => Err(error),
            (_, Some(name)) => Err(ArchiveError::Missing { object: name.to_path().to_string() }),
            (None, None) => Ok(self.snapshots),
        }
    }
}

impl Archive {
    /// Returns the start of the newest snapshot with a readable manifest, for each of `shards` that
    /// has one.
    pub async fn find_replay_starts(
        &self,
        shards: &ShardSet,
    ) -> Result<BTreeMap<ShardId, Position>, ArchiveError> {
        let snapshots = self.select_readable_snapshots(shards, |_| true).await?;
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
        self.remove_lost_objects(self.list_all_snapshots(position).await?).await
    }

    /// Like [`Self::list_snapshots`], with the snapshots of lost logs.
    pub(crate) async fn list_all_snapshots(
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
    /// A damaged manifest is an error, unless each shard that it may hold has a newer snapshot, or
    /// an older verified one.
    pub(crate) async fn find_snapshots(
        &self,
        shards: &ShardSet,
        position: Position,
    ) -> Result<BTreeMap<ShardId, ShardSnapshot>, ArchiveError> {
        let names = self.list_snapshots(position).await?;
        // Retention may delete a manifest after the listing.
        let SnapshotSelection { snapshots, damaged_manifests, .. } =
            self.select_snapshots(shards, &names, |_| true).await?;
        let has_verified_snapshot =
            |shard: &ShardId| snapshots.get(shard).is_some_and(|snapshot| snapshot.is_verified);
        for (error, shards) in damaged_manifests {
            if !shards.iter().all(has_verified_snapshot) {
                return Err(error);
            }
        }
        Ok(snapshots)
    }

    /// Like [`Self::find_snapshots`], but a damaged manifest holds no shard.
    pub(crate) async fn find_readable_snapshots(
        &self,
        shards: &ShardSet,
        position: Position,
    ) -> Result<BTreeMap<ShardId, ShardSnapshot>, ArchiveError> {
        let names = self.list_snapshots(position).await?;
        Ok(self.select_snapshots(shards, &names, |_| true).await?.snapshots)
    }

    /// Selects the newest snapshots, to decide which are due. A manifest that is damaged, or whose read
    /// fails while the archive answers, holds no shard, which at worst causes one more snapshot.
    pub(crate) async fn select_readable_snapshots(
        &self,
        shards: &ShardSet,
        predicate: fn(&ShardSnapshot) -> bool,
    ) -> Result<BTreeMap<ShardId, ShardSnapshot>, ArchiveError> {
        let mut names = self.list_snapshots(Position::MAX).await?;
        loop {
            match self.read_manifests(shards, &names, predicate).await {
                Ok(selection) => return Ok(selection.snapshots),
                Err((failed_name, _)) => names.retain(|name| *name != failed_name),
            }
            self.check_identity().await?;
        }
    }

    /// Reads every snapshot that ends after `position`, and fails if one is damaged.
    pub async fn verify_snapshots_after(&self, position: Position) -> Result<(), ArchiveError> {
        let names = self.clone().with_long_retries().list_snapshots(Position::MAX).await?;
        for name in names.into_iter().filter(|name| name.end > position) {
            self.verify_snapshot(name).await?;
        }
        Ok(())
    }

    pub(crate) async fn verify_snapshot(&self, name: SnapshotName) -> Result<(), ArchiveError> {
        let archive = self.clone().with_long_retries();
        let shards = archive.find_manifest(name).await?.unwrap_or_default().shards;
        archive.verify_blocks(name, shards.into_values().flatten().collect()).await
    }

    /// Returns whether the snapshot lacks no page. An import does not list those of a page server.
    pub(crate) fn is_snapshot_verified(&self, name: SnapshotName, manifest: &Manifest) -> bool {
        manifest.is_verified
            || (self.identity.import_source.is_some() && name.end == self.identity.start_position)
    }

    /// Reads every shard's snapshot of the start position, unless retention has replaced them.
    pub(crate) async fn verify_initial_snapshots(&self) -> Result<(), ArchiveError> {
        let snapshots =
            self.find_snapshots(&self.list_shards(), self.identity.start_position).await?;
        self.verify_snapshots(snapshots).await
    }

    pub(crate) async fn verify_snapshots(
        &self,
        snapshots: BTreeMap<ShardId, ShardSnapshot>,
    ) -> Result<(), ArchiveError> {
        let mut blocks = BTreeMap::<_, Vec<_>>::new();
        for snapshot in snapshots.into_values() {
            blocks.entry(snapshot.name).or_default().extend(snapshot.blocks);
        }
        let archive = self.clone().with_long_retries();
        for (name, blocks) in blocks {
            archive.verify_blocks(name, blocks).await?;
        }
        Ok(())
    }

    /// In an archive that may have replaced a lost or deleted one, a late manifest of that one holds
    /// no shard.
    pub(crate) async fn find_manifest(
        &self,
        name: SnapshotName,
    ) -> Result<Option<Manifest>, ArchiveError> {
        match self.find_json(&name.to_path()).await {
            Err(ArchiveError::ForeignObject { .. }) if self.may_have_predecessor() => {
                Ok(Some(Manifest::default()))
            }
            result => result,
        }
    }

    /// Selects, for each of `shards` that has one, the last of `names` that holds it and satisfies
    /// `predicate`. The read of a manifest has no effect if later ones hold every shard of its range.
    pub(crate) async fn select_snapshots(
        &self,
        shards: &ShardSet,
        names: &[SnapshotName],
        predicate: fn(&ShardSnapshot) -> bool,
    ) -> Result<SnapshotSelection, ArchiveError> {
        self.read_manifests(shards, names, predicate).await.map_err(|(_, error)| error)
    }

    /// Like [`Self::select_snapshots`], and names the manifest whose read has failed.
    async fn read_manifests(
        &self,
        shards: &ShardSet,
        names: &[SnapshotName],
        predicate: fn(&ShardSnapshot) -> bool,
    ) -> Result<SnapshotSelection, (SnapshotName, ArchiveError)> {
        let mut names = names.iter().copied().rev();
        let (mut missing_shards, mut selection) = (shards.0.clone(), SnapshotSelection::default());
        loop {
            let may_hold_missing_shard =
                |name: &SnapshotName| filter_shards(&missing_shards, *name).next().is_some();
            let candidates = names.by_ref().filter(may_hold_missing_shard);
            let mut reads: FuturesOrdered<_> = (candidates.take(MAX_SMALL_REQUESTS_IN_FLIGHT))
                .map(|name| async move { (name, self.find_manifest(name).await) })
                .collect();
            if reads.is_empty() {
                return Ok(selection);
            }
            while !missing_shards.is_empty()
                && let Some((name, result)) = reads.next().await
            {
                if filter_shards(&missing_shards, name).next().is_none() {
                    continue;
                }
                let manifest = match result {
                    Ok(Some(manifest)) => manifest,
                    Ok(None) => {
                        selection.missing_name = Some(name);
                        continue;
                    }
                    Err(error) if error.is_damage() => {
                        let shards = filter_shards(&missing_shards, name).collect();
                        selection.damaged_manifests.push((error, shards));
                        continue;
                    }
                    Err(error) => return Err((name, error)),
                };
                let is_verified = self.is_snapshot_verified(name, &manifest);
                for (shard, blocks) in manifest.shards {
                    let snapshot = ShardSnapshot { name, blocks, is_verified };
                    if predicate(&snapshot) && missing_shards.remove(&shard) {
                        selection.snapshots.insert(shard, snapshot);
                    }
                }
            }
        }
    }
}

/// Returns those of `shards` that are inside the shard range of `name`.
pub(crate) fn filter_shards(
    shards: &BTreeSet<ShardId>,
    name: SnapshotName,
) -> impl Iterator<Item = ShardId> {
    shards.range(name.first_shard..).copied().take_while(move |shard| *shard <= name.last_shard)
}
