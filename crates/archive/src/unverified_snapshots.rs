//! Snapshots of 0.1.0 and 0.1.1 may lack pages. They are used only where nothing else has the shard,
//! and only under `accept_unverified_snapshots`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::catalog::ShardSnapshot;
use crate::shard_tasks::run_shard_tasks;
use crate::{Archive, ArchiveError, ReconstructOptions};

type Snapshots = BTreeMap<ShardId, ShardSnapshot>;

fn filter_unverified_shards(snapshots: &Snapshots) -> ShardSet {
    let entries = snapshots.iter().filter(|(_, snapshot)| !snapshot.is_verified);
    ShardSet(entries.map(|(shard, _)| *shard).collect())
}

impl Archive {
    /// Returns a handle whose reconstructions use unverified snapshots whatever the configuration.
    /// Its caller must check [`crate::Reconstruction::is_verified`] before it trusts a page's absence.
    pub fn with_unverified_snapshots(mut self) -> Self {
        self.config.accept_unverified_snapshots = true;
        self
    }

    /// Returns those of `shards` that have an unverified snapshot, and no verified one as new.
    pub async fn list_unverified_shards(
        &self,
        shards: &ShardSet,
    ) -> Result<Vec<ShardId>, ArchiveError> {
        let newest = self.select_readable_snapshots(shards, |_| true).await?;
        let shards = filter_unverified_shards(&newest);
        let verified =
            self.select_readable_snapshots(&shards, |snapshot| snapshot.is_verified).await?;
        let needs_snapshot = |shard: &ShardId| {
            verified
                .get(shard)
                .is_none_or(|snapshot| snapshot.name.start < newest[shard].name.start)
        };
        Ok(shards.0.into_iter().filter(needs_snapshot).collect())
    }

    /// Reads what a rebuild of every shard over `positions` would, and fails if a part of that is
    /// damaged, missing or unverified.
    pub async fn verify_all_shards(
        &self,
        positions: RangeInclusive<Position>,
        options: ReconstructOptions,
    ) -> Result<(), ArchiveError> {
        let shards = self.list_shards();
        let archive = self.clone().with_unverified_snapshots();
        let reconstruction =
            Arc::new(archive.reconstruct_history(&shards, positions, options).await?);
        if let Some(shard) = shards.0.iter().find(|shard| !reconstruction.is_verified(**shard)) {
            return Err(ArchiveError::Invalid(format!(
                "shard {} has only a snapshot of 0.1.0 or 0.1.1, which may lack pages",
                shard.0
            )));
        }
        let read_shards = |queue| {
            let reconstruction = reconstruction.clone();
            async move {
                for shard in queue {
                    // Each part reads all of the shard's blocks and records.
                    reconstruction.read_pages(shard, PageId::default()).await?;
                }
                Ok(0)
            }
        };
        run_shard_tasks(shards, read_shards).await.map(drop)
    }

    /// Replaces each unverified one of `snapshots` with an older verified one, or with the empty
    /// start of the database, if the archive has all the log from there to `position`.
    pub(crate) async fn replace_unverified_snapshots(
        &self,
        snapshots: &mut Snapshots,
        position: Position,
    ) -> Result<(), ArchiveError> {
        let shards = filter_unverified_shards(snapshots);
        if shards.0.is_empty() {
            return Ok(());
        }
        let names = self.list_snapshots(position).await?;
        let selection = self.select_snapshots(&shards, &names, |snapshot| snapshot.is_verified);
        let mut verified = selection.await?.into_newest()?;
        let log_start = self.find_contiguous_log_start(position).await?;
        for shard in shards.0 {
            let snapshot = verified.remove(&shard);
            if (snapshot.is_some() || self.identity.starts_empty())
                && self.get_replay_start(snapshot.as_ref()) >= log_start
            {
                snapshots.remove(&shard);
                snapshots.extend(snapshot.map(|snapshot| (shard, snapshot)));
            }
        }
        Ok(())
    }

    /// Returns the oldest position from which the archived log has no gap up to `position`.
    async fn find_contiguous_log_start(
        &self,
        position: Position,
    ) -> Result<Position, ArchiveError> {
        let mut start = position;
        let segments = self.list_segments_before(Position::MAX).await?;
        for range in segments.iter().rev().map(|segment| segment.range) {
            if range.end >= start {
                start = start.min(range.start);
            }
        }
        Ok(start.max(self.read_log_start().await?))
    }
}
