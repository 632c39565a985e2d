//! Finds the state of a shard from which a reader applies the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardId, ShardSet};

use super::PageReader;
use super::cache::CacheKey;
use crate::catalog::filter_shards;
use crate::snapshot::{BlockLocation, Manifest, SnapshotName, list_extents};
use crate::{ArchiveError, Extent, StoredPage};

/// An older listing only costs a longer range of the log.
const MAX_LISTING_AGE: Duration = Duration::from_secs(60);

const MAX_MANIFEST_READS_IN_FLIGHT: usize = 32;
const MAX_BLOCK_READS_IN_FLIGHT: usize = 16;

pub(super) struct SnapshotListing {
    /// Oldest first.
    names: Vec<SnapshotName>,
    log_start: Position,
}

/// The pages of a shard before the log that follows `start`.
pub(super) struct ShardBase {
    pub shard: ShardId,
    pub start: Position,
    /// With `None`, the shard is as it was at the start of the cluster.
    pub snapshot: Option<(SnapshotName, Arc<Manifest>)>,
}

impl PageReader {
    /// Returns the base of each of `shards` for a read at `position`, other than `damaged_names`.
    ///
    /// A missing or damaged manifest holds no shard, since the log from any older base gives the
    /// same pages. An unverified snapshot is the last resort.
    pub(super) async fn select_bases(
        &self,
        shards: &ShardSet,
        position: Position,
        damaged_names: &[SnapshotName],
    ) -> Result<Vec<ShardBase>, ArchiveError> {
        let (archive, identity) = (&self.archive, &self.archive.identity);
        let list_snapshots = async {
            let (names, log_start) =
                tokio::try_join!(archive.list_snapshots(Position::MAX), archive.read_log_start())?;
            Ok(SnapshotListing { names, log_start })
        };
        let listing = self.snapshots.load(MAX_LISTING_AGE, list_snapshots).await?;
        let mut names = (listing.names.iter().copied().rev())
            .filter(|name| name.end <= position && !damaged_names.contains(name));
        let (mut missing_shards, mut bases) = (shards.0.clone(), Vec::new());
        let mut unverified_bases = BTreeMap::new();
        while !missing_shards.is_empty() {
            let candidates = names
                .by_ref()
                .filter(|name| filter_shards(&missing_shards, *name).next().is_some());
            let reads = candidates
                .take(MAX_MANIFEST_READS_IN_FLIGHT)
                .map(async |name| self.load_manifest(name).await.map(|manifest| (name, manifest)));
            let manifests = try_join_all(reads).await?;
            if manifests.is_empty() {
                break;
            }
            for (name, manifest) in manifests {
                let mut shards = Vec::from_iter(filter_shards(&missing_shards, name));
                shards.retain(|shard| manifest.shards.contains_key(shard));
                for shard in shards {
                    let snapshot = Some((name, manifest.clone()));
                    let base = ShardBase { shard, start: name.start, snapshot };
                    if archive.is_snapshot_verified(name, &manifest) {
                        missing_shards.remove(&shard);
                        bases.push(base);
                    } else {
                        unverified_bases.entry(shard).or_insert(base);
                    }
                }
            }
        }
        let start = identity.start_position;
        bases.extend(missing_shards.into_iter().map(|shard| ShardBase {
            shard,
            start,
            snapshot: None,
        }));
        for base in &mut bases {
            let exists = base.snapshot.is_some() || archive.has_initial_pages();
            match unverified_bases.remove(&base.shard) {
                Some(_) if exists && base.start >= listing.log_start => {}
                Some(unverified) if archive.config.accept_unverified_snapshots => {
                    *base = unverified
                }
                Some(_) => {
                    return Err(ArchiveError::UnverifiedSnapshot {
                        shard: base.shard,
                        requested: position,
                    });
                }
                None if exists => {}
                None => return Err(ArchiveError::NoSnapshot { requested: position }),
            }
        }
        Ok(bases)
    }

    async fn load_manifest(&self, name: SnapshotName) -> Result<Arc<Manifest>, ArchiveError> {
        let read_manifest = async {
            let manifest = self.archive.find_manifest(name).await?;
            manifest.ok_or_else(|| ArchiveError::Missing { object: name.to_path().to_string() })
        };
        let key = CacheKey::Manifest(name.id);
        match self.cache.load_value(key, read_manifest, Manifest::get_memory_bytes).await {
            Err(error) if error.is_missing_or_damaged() => Ok(Arc::default()),
            result => result,
        }
    }

    /// Returns the page in `base`, and the position after which it lacks records.
    pub(super) async fn read_base_page(
        &self,
        base: &ShardBase,
        page_id: PageId,
    ) -> Result<(PageContent, Position), ArchiveError> {
        if base.snapshot.is_none()
            && let Some(source) = self.open_source().await?
        {
            let content = source.read_archived_page(page_id, base.start).await?;
            return Ok((PageContent::clone(&content), base.start));
        }
        self.run_search(|| self.read_snapshot_page(base, page_id)).await
    }

    async fn read_snapshot_page(
        &self,
        base: &ShardBase,
        page_id: PageId,
    ) -> Result<(PageContent, Position), ArchiveError> {
        let mut found = None;
        let select_block = |location, extent: &Extent| {
            found = found.or(extent.contains(page_id).then_some(location));
        };
        self.visit_extents(base, select_block).await?;
        let Some(((name, _), location)) = base.snapshot.as_ref().zip(found) else {
            return Ok((PageContent::Absent, base.start));
        };
        let (position, pages) = &*self.load_block(*name, base.shard, location).await?;
        let page = pages.iter().find(|page| page.page_id == page_id).ok_or_else(|| {
            ArchiveError::corrupt(name.to_path(), format!("its block lacks page {page_id}"))
        })?;
        Ok((page.image.clone().map_or(PageContent::RedoFailed, PageContent::Image), *position))
    }

    /// Passes each extent of the snapshot of `base` to `visit`, with its block.
    pub(super) async fn visit_extents<'a>(
        &self,
        base: &'a ShardBase,
        mut visit: impl FnMut(&'a BlockLocation, &Extent),
    ) -> Result<(), ArchiveError> {
        let Some((name, manifest)) = &base.snapshot else { return Ok(()) };
        let mut unlisted_blocks = Vec::new();
        for location in manifest.shards[&base.shard].iter() {
            match &location.extents {
                Some(extents) => extents.iter().for_each(|extent| visit(location, extent)),
                None => unlisted_blocks.push(location),
            }
        }
        // The manifests of releases up to 0.2.0 do not say which pages a block holds.
        let reads = stream::iter(unlisted_blocks).map(async |location| {
            let key = CacheKey::SnapshotExtents(name.id, location.pack_index, location.bytes.start);
            let read =
                async { Ok(list_extents(&self.load_block(*name, base.shard, location).await?.1)) };
            let extents =
                self.cache.load_value(key, read, |extents| size_of_val(&extents[..])).await?;
            Ok::<_, ArchiveError>((location, extents))
        });
        let mut reads = reads.buffer_unordered(MAX_BLOCK_READS_IN_FLIGHT);
        while let Some((location, extents)) = reads.try_next().await? {
            extents.iter().for_each(|extent| visit(location, extent));
        }
        Ok(())
    }

    async fn load_block(
        &self,
        name: SnapshotName,
        shard: ShardId,
        location: &BlockLocation,
    ) -> Result<Arc<(Position, Vec<StoredPage>)>, ArchiveError> {
        let key = CacheKey::SnapshotBlock(name.id, location.pack_index, location.bytes.start);
        let read = self.archive.read_block(name, shard, location);
        self.cache.load_value(key, read, |(_, pages)| pages.len() * PAGE_SIZE).await
    }
}
