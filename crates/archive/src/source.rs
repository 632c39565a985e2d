//! An archive that starts with the pages of another one, its source, and serves before they are copied.
//!
//! A shard without a snapshot is read from the source, at this archive's start position. The copy
//! writes a snapshot of that position for each shard, after which the source is no longer needed.
//! Nothing in the source changes, except for the pin of this archive.
//!
//! The archive is claimed and given its named objects first, then pinned, and linked last. Nothing
//! opens it before the link. See journal/design/archive/branch-states.md.

use std::collections::BTreeSet;

use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::Position;
use surgepage_protocol::shard::{ShardId, ShardSet};
use uuid::Uuid;

use crate::import::claim_import;
use crate::paths::SOURCE_LINKED_PATH;
use crate::{Archive, ArchiveError};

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
    /// The time or transaction that the command has resolved to the start position. Resolving it
    /// again can give another position, or none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    position_request: Option<String>,
}

impl SourceLink {
    /// Opens the source with `open`, and checks that it is the same archive.
    pub(crate) async fn open_archive<Opening: Future<Output = Result<Archive, ArchiveError>>>(
        &self,
        open: impl FnOnce(ClusterConfig) -> Opening,
    ) -> Result<Archive, ArchiveError> {
        let url = self.address.archive.url.clone();
        match open(self.address.to_config()).await {
            Ok(source) if source.get_id() == self.archive_id => Ok(source),
            Ok(_) | Err(ArchiveError::OtherCluster { .. }) => {
                Err(ArchiveError::ReplacedSource { url })
            }
            Err(ArchiveError::NotCreated { .. }) => Err(ArchiveError::MissingSource { url }),
            Err(error) => Err(error),
        }
    }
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
        let mut source = link.open_archive(async |config| Self::open(&config).await).await?;
        source.backend.read_counters = self.backend.read_counters.clone();
        Ok(Some(source))
    }

    /// Returns whether this archive has started with the pages of `source`.
    pub fn has_source(&self, source: &Self) -> bool {
        self.identity.source.as_ref().is_some_and(|link| link.archive_id == source.get_id())
    }

    /// Returns the start position, if an earlier command has asked for it as `position`, or as
    /// `position_request`.
    pub fn find_requested_position(
        &self,
        position: Option<Position>,
        position_request: Option<&str>,
    ) -> Option<Position> {
        let stored_request = self.identity.source.as_ref()?.position_request.as_deref();
        Some(self.identity.start_position).filter(|start| {
            position == Some(*start)
                || stored_request.is_some() && stored_request == position_request
        })
    }

    /// Returns whether nodes or branches may have opened this branch or restore.
    pub async fn has_been_linked(&self) -> Result<bool, ArchiveError> {
        let (is_linked, has_started, pins) = tokio::try_join!(
            self.has_marker(SOURCE_LINKED_PATH),
            self.has_started(),
            self.list_branch_pins()
        )?;
        if is_linked || has_started || !pins.is_empty() {
            return Ok(true);
        }
        // `import-complete` precedes the deletion of the link. A detached branch that has lost it
        // still has its snapshots.
        Ok(self.is_import_complete().await?
            || self.is_branch() && !self.list_snapshots(Position::MAX).await?.is_empty())
    }

    /// Creates the unlinked archive of `target`, with the pages that this archive has at the
    /// `start_position` of `target`. It copies the named objects, except the directory named after
    /// the record format, which that format's engine restores. It can be repeated.
    pub(crate) async fn claim_target(
        &self,
        target: &ClusterConfig,
        is_branch: bool,
        position_request: Option<String>,
    ) -> Result<Self, ArchiveError> {
        let (position, url) = (target.start_position, &self.config.url);
        self.check_target(target)?;
        let earlier = Self::find_unlinked(target).await?.filter(|earlier| {
            earlier.has_source(self) && earlier.identity.start_position == position
        });
        match &earlier {
            // An earlier run has checked the position, which may have left the retention since.
            Some(earlier) if earlier.is_pinned_in(self).await.unwrap_or(false) => {}
            Some(earlier) if earlier.has_been_linked().await? => {
                // A restore is also linked without a pin, so its pages may have expired.
                if !earlier.is_branch() && !earlier.is_import_complete().await? {
                    self.check_sources(position).await?;
                }
            }
            _ => {
                if is_branch {
                    self.check_grants_pins().await?;
                }
                let check_sources = self.check_sources(position).map(Ok);
                tokio::try_join!(self.check_archived(position), check_sources)?.1?;
            }
        }
        let description = format!(
            "{}cluster {} at position {position}, from the archive {} at {url}",
            if is_branch { "a branch of " } else { "" },
            self.cluster_id,
            self.get_id(),
        );
        let address = ArchiveAddress::new(&self.get_cluster_config())?;
        let link = SourceLink { address, archive_id: self.get_id(), is_branch, position_request };
        let mut archive = claim_import(target, description, Some(link.clone())).await?;
        // The nodes of a linked archive may have changed its objects since.
        if !archive.has_been_linked().await? {
            self.copy_objects(&archive).await?;
        }
        if !archive.is_import_complete().await? {
            archive.source = Some(link);
        }
        Ok(archive)
    }

    /// Lets nodes and branches open this claimed branch or restore.
    pub async fn link_source(&self) -> Result<(), ArchiveError> {
        // A restore that release 0.2.0 has begun names no source, and can only be completed.
        if self.source.is_some() && self.can_serve_from_source() {
            self.check_no_deletion().await?;
            self.write_marker(SOURCE_LINKED_PATH).await?;
        }
        self.check_identity().await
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

    /// Checks the configuration of a target that is to start from this archive.
    fn check_target(&self, target: &ClusterConfig) -> Result<(), ArchiveError> {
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
        Ok(())
    }

    /// Returns whether the nodes of this archive can start before its pages are copied.
    pub fn can_serve_from_source(&self) -> bool {
        self.identity.source.is_some()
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
