//! Skips the snapshots that lack a pack. A bucket's replica can have a manifest before its packs, and
//! an older snapshot with the later log gives the same pages.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::Position;
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::catalog::ShardSnapshot;
use crate::snapshot::{build_pack_directory, build_pack_path};
use crate::{Archive, ArchiveError, SegmentRange};

type Snapshots = BTreeMap<ShardId, ShardSnapshot>;

impl Archive {
    async fn list_incomplete_shards(
        &self,
        snapshots: &Snapshots,
    ) -> Result<ShardSet, ArchiveError> {
        let snapshots_with_pages =
            snapshots.values().filter(|snapshot| !snapshot.blocks.is_empty());
        let ids = BTreeSet::from_iter(snapshots_with_pages.map(|snapshot| snapshot.name.id));
        let listings = self.list_directories(ids.into_iter().map(build_pack_directory).collect());
        let packs = BTreeSet::from_iter(listings.await?.concat());
        let lacks_pack = |(_, ShardSnapshot { name, blocks, .. }): &(&ShardId, &ShardSnapshot)| {
            let mut groups = blocks.chunk_by(|left, right| left.pack_index == right.pack_index);
            groups.any(|group| !packs.contains(&build_pack_path(name.id, group[0].pack_index)))
        };
        Ok(ShardSet(snapshots.iter().filter(lacks_pack).map(|(shard, _)| *shard).collect()))
    }

    /// Returns whether `snapshot` has pages that precede the log, which the empty start would lose.
    fn contradicts_empty_start(&self, snapshot: &ShardSnapshot) -> bool {
        self.identity.starts_empty() && snapshot.name.end == self.identity.start_position
    }

    /// Like [`Self::find_readable_snapshots`], but a snapshot holds no shard of which it lacks a pack,
    /// unless it [contradicts the empty start](Self::contradicts_empty_start).
    pub(crate) async fn find_complete_snapshots(
        &self,
        mut shards: ShardSet,
        position: Position,
    ) -> Result<Snapshots, ArchiveError> {
        let (mut names, mut complete) = (self.list_snapshots(position).await?, Snapshots::new());
        while !shards.0.is_empty() {
            let mut snapshots = self.select_snapshots(&shards, &names, |_| true).await?.snapshots;
            shards = self.list_incomplete_shards(&snapshots).await?;
            shards.0.retain(|shard| !self.contradicts_empty_start(&snapshots[shard]));
            let incomplete = shards.0.iter().filter_map(|shard| snapshots.remove(shard));
            let incomplete_names = BTreeSet::from_iter(incomplete.map(|snapshot| snapshot.name));
            names.retain(|name| !incomplete_names.contains(name));
            complete.extend(snapshots);
        }
        Ok(complete)
    }

    /// Replaces each of `snapshots` that lacks a pack with an older one, or with the start of the
    /// cluster, if the archive has all the log from there to `position`.
    pub(crate) async fn replace_incomplete_snapshots(
        &self,
        snapshots: &mut Snapshots,
        position: Position,
    ) -> Result<(), ArchiveError> {
        let shards = self.list_incomplete_shards(snapshots).await?;
        if shards.0.is_empty() {
            return Ok(());
        }
        let mut older = self.find_complete_snapshots(shards.clone(), position).await?;
        let starts = shards.0.iter().map(|shard| self.get_replay_start(older.get(shard)));
        let check_log = |start| async move {
            match self.check_contiguous_log(SegmentRange { start, end: position }).await {
                Err(error) if error.is_outage() => Err(error),
                result => Ok((start, result.is_ok())),
            }
        };
        let checks = stream::iter(BTreeSet::from_iter(starts)).then(check_log);
        let has_log: BTreeMap<_, _> = checks.try_collect().await?;
        for shard in shards.0 {
            let snapshot = older.remove(&shard);
            if snapshot.as_ref().map_or(self.has_initial_pages(), |snapshot| snapshot.is_verified)
                && has_log[&self.get_replay_start(snapshot.as_ref())]
            {
                snapshots.remove(&shard);
                snapshots.extend(snapshot.map(|snapshot| (shard, snapshot)));
            }
        }
        Ok(())
    }
}
