//! An archive that starts with the pages of another one, its source, and serves before they are copied.
//!
//! A shard without a snapshot is read from the source, at this archive's start position. The copy
//! writes a snapshot of that position for each shard, after which the source is no longer needed.
//! Nothing in the source changes, except for the pin of this archive.

use std::collections::BTreeSet;

use object_store::PutMode;
use serde::{Deserialize, Serialize};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::Position;
use surgepage_protocol::shard::{ShardId, ShardSet};
use uuid::Uuid;

use crate::import::{ShardSource, start_import, write_initial_snapshots};
use crate::paths::MANIFEST_DIRECTORY;
use crate::{Archive, ArchiveError, ReconstructOptions, TransferSummary};

/// Exists while the archive can serve from its source, and needs it.
pub(crate) const SOURCE_LINKED_PATH: &str = "source-linked";

/// What it takes to open the archive of another cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchiveAddress {
    /// The cluster that owns it.
    pub cluster_id: Uuid,
    /// That cluster's `[archive]` table.
    pub archive: ArchiveConfig,
    record_format: String,
    start_position: Position,
    shard_count: u32,
}

impl ArchiveAddress {
    pub(crate) fn new(config: &ClusterConfig) -> Result<Self, ArchiveError> {
        let mut archive = config.archive.clone().ok_or_else(ArchiveError::missing_table)?;
        if let Some(path) = &mut archive.credentials_file {
            *path = std::path::absolute(&*path).map_err(ArchiveError::for_file(path))?;
        }
        let ClusterConfig { cluster_id, start_position, shard_count, .. } = *config;
        let record_format = config.record_format.clone();
        Ok(Self { cluster_id, archive, record_format, start_position, shard_count })
    }

    /// Returns the settings with which [`Archive::open`] opens it.
    pub(crate) fn to_config(&self) -> ClusterConfig {
        let Self { cluster_id, archive, record_format, start_position, shard_count } = self.clone();
        let archive = Some(archive);
        ClusterConfig {
            cluster_id,
            archive,
            record_format,
            start_position,
            shard_count,
            ..ClusterConfig::default()
        }
    }
}

/// The source of an archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceLink {
    /// Where it is.
    pub address: ArchiveAddress,
    archive_id: Uuid,
    /// Whether the pages are copied only on request. The source then always has a pin.
    pub is_branch: bool,
}

/// Returns the shards out of `other_count` that share pages with `shards`, which are out of `count`.
pub(crate) fn convert_shards(
    shards: impl IntoIterator<Item = ShardId>,
    count: u32,
    other_count: u32,
) -> ShardSet {
    // A shard is a range of 32-bit hashes.
    let find_first_hash = |shard: u64| (shard << 32).div_ceil(count.into());
    let find_other_shard = |hash: u64| ((hash * u64::from(other_count)) >> 32) as u32;
    let convert_shard = |ShardId(shard)| {
        let (start, end) = (find_first_hash(shard.into()), find_first_hash(u64::from(shard) + 1));
        (find_other_shard(start)..=find_other_shard(end - 1)).map(ShardId)
    };
    ShardSet(BTreeSet::from_iter(shards.into_iter().flat_map(convert_shard)))
}

impl Archive {
    /// Returns the source, if this archive needed it when the handle was opened.
    pub fn get_source(&self) -> Option<&SourceLink> {
        self.source.as_ref()
    }

    pub(crate) fn get_cluster_config(&self) -> ClusterConfig {
        ClusterConfig {
            cluster_id: self.cluster_id,
            archive: Some(self.config.clone()),
            record_format: self.identity.record_format.clone(),
            start_position: self.identity.start_position,
            shard_count: self.identity.shard_count,
            ..ClusterConfig::default()
        }
    }

    /// Returns whether a shard without a snapshot has known pages at the start position.
    pub(crate) fn has_initial_pages(&self) -> bool {
        self.identity.starts_empty() || self.source.is_some()
    }

    /// Opens the source read-only, if there is one. Its reads count as this archive's.
    pub(crate) async fn open_source(&self) -> Result<Option<Self>, ArchiveError> {
        let mut source = self.open_writable_source().await?;
        source.iter_mut().for_each(|source| source.backend.is_read_only = true);
        Ok(source)
    }

    pub(crate) async fn open_writable_source(&self) -> Result<Option<Self>, ArchiveError> {
        let Some(link) = &self.source else { return Ok(None) };
        let mut source = match Self::open(&link.address.to_config()).await {
            Err(ArchiveError::NotCreated { url }) => Err(ArchiveError::MissingSource { url }),
            result => result,
        }?;
        if source.get_id() != link.archive_id {
            let url = &link.address.archive.url;
            return Err(ArchiveError::Invalid(format!(
                "the source archive at {url} has been replaced"
            )));
        }
        source.backend.read_counters = self.backend.read_counters.clone();
        Ok(Some(source))
    }

    /// Creates the archive of `target`, whose nodes can then start with the pages that this archive
    /// has at the `start_position` of `target`. It copies the named objects, except the directory
    /// named after the record format, which that format's engine restores. It can be repeated.
    pub(crate) async fn link_target(
        &self,
        target: &ClusterConfig,
        is_branch: bool,
    ) -> Result<Self, ArchiveError> {
        let (position, url) = (target.start_position, &self.config.url);
        let description = format!(
            "{}cluster {} at position {position}, from the archive {} at {url}",
            if is_branch { "a branch of " } else { "" },
            self.cluster_id,
            self.get_id(),
        );
        let address = ArchiveAddress::new(&self.get_cluster_config())?;
        let link = SourceLink { address, archive_id: self.get_id(), is_branch };
        let (mut archive, shards) = start_import(target, description, Some(link.clone())).await?;
        // The nodes of a linked archive may have changed its objects since.
        if !shards.0.is_empty() && !archive.has_marker(SOURCE_LINKED_PATH).await? {
            self.copy_objects(&archive).await?;
        }
        if !archive.is_import_complete().await? {
            // A restore that release 0.2.0 has begun names no source, and can only be completed.
            if archive.identity.source.is_some() {
                archive.write_body(&SOURCE_LINKED_PATH.into(), &[], PutMode::Overwrite).await?;
            }
            archive.source = Some(link);
        }
        Ok(archive)
    }

    /// Fails if a repeated command would pass a cluster that has taken writes off as a new one.
    pub async fn check_unused(&self) -> Result<(), ArchiveError> {
        if self.has_started().await? && self.find_unpinned_source().await?.is_none() {
            let url = &self.config.url;
            return Err(ArchiveError::Invalid(format!(
                "the archive at {url} already holds a started cluster"
            )));
        }
        Ok(())
    }

    /// Checks what a target needs to start from this archive, without reading pages or log.
    pub(crate) async fn check_target(&self, target: &ClusterConfig) -> Result<(), ArchiveError> {
        let record_format = &self.identity.record_format;
        if target.cluster_id == self.cluster_id || target.record_format != *record_format {
            return Err(ArchiveError::Invalid(format!(
                "the target needs its own cluster_id, and record_format = {record_format:?}"
            )));
        }
        let target_url = &target.archive.as_ref().ok_or_else(ArchiveError::missing_table)?.url;
        if self.config.url.starts_with(&format!("{}/", target_url.trim_end_matches('/'))) {
            return Err(ArchiveError::Invalid(format!(
                "the target's archive at {target_url} contains the source's; give it another url"
            )));
        }
        self.check_archived(target.start_position).await
    }

    /// Returns whether the nodes of this archive can start before its pages are copied.
    pub fn can_serve_from_source(&self) -> bool {
        self.identity.source.is_some()
    }

    /// Returns those of `shards` whose pages at the start position only the source has.
    pub async fn list_uncopied_shards(&self, shards: &ShardSet) -> Result<ShardSet, ArchiveError> {
        if self.source.is_none() || self.is_import_complete().await? {
            return Ok(ShardSet::default());
        }
        let snapshots = self.find_readable_snapshots(shards, self.identity.start_position).await?;
        Ok(ShardSet(
            shards.0.iter().copied().filter(|shard| !snapshots.contains_key(shard)).collect(),
        ))
    }

    /// Copies those of `shards` that are not copied yet from the source, with up to `task_count`
    /// at once. Once no shard remains, the archive is independent. Any number of copies may overlap.
    pub async fn copy_source_pages(
        &self,
        shards: &ShardSet,
        options: ReconstructOptions,
        task_count: usize,
    ) -> Result<TransferSummary, ArchiveError> {
        let (position, uncopied) =
            (self.identity.start_position, self.list_uncopied_shards(shards).await?);
        let resumed_shard_count = (shards.0.len() - uncopied.0.len()) as u32;
        let mut page_count = 0;
        if !uncopied.0.is_empty() {
            let reconstruction = self.reconstruct_pages(&uncopied, position, options).await?;
            let source = ShardSource::Archive(Box::new(reconstruction));
            page_count = write_initial_snapshots(self, uncopied, source, task_count).await?;
        }
        if let Some(link) = &self.source
            && self.list_uncopied_shards(&self.list_shards()).await?.0.is_empty()
        {
            // Nothing would repeat the deletion after the mark.
            if !link.is_branch {
                self.backend.sync_directory(&MANIFEST_DIRECTORY.into()).await?;
                self.unpin_source().await;
            }
            self.mark_import_complete().await?;
        }
        Ok(TransferSummary { position, page_count, resumed_shard_count })
    }
}

#[cfg(test)]
mod tests {
    use surgepage_format::PageId;

    use super::*;

    #[test]
    fn converted_shards_hold_every_page_and_an_equal_count_adds_none() {
        for (count, other_count) in [(7, 7), (4096, 4096), (3, 1000), (1000, 3), (64, 16), (1, 5)] {
            for page_id in (0..2000).map(|file| PageId::new(file, 0)) {
                let shards =
                    convert_shards([ShardId::for_page(page_id, count)], count, other_count);
                assert!(shards.0.contains(&ShardId::for_page(page_id, other_count)));
                assert!(count != other_count || shards.0.len() == 1);
            }
        }
    }
}
