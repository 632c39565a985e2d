//! A restore: an archive that serves from its source while it copies that source's pages.
//!
//! Its log takes no record that could outlive the pages below it. So it takes none until the copy is
//! complete, unless the source has a pin for it. The pin ends with the copy.

use std::time::Duration;

use futures_util::FutureExt;
use object_store::PutMode;
use surgepage_config::ClusterConfig;
use tokio::time::sleep;

use crate::source::SOURCE_LINKED_PATH;
use crate::{Archive, ArchiveError, ReconstructOptions, TransferSummary};

/// Exists from the time at which the source's retention keeps the start position.
pub(crate) const SOURCE_PINNED_PATH: &str = "source-pinned";

const COMPLETION_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// Creates the archive of the new cluster `target`, which serves the pages that `source` has at the
/// `start_position` of `target`. It fails if `source` lacks a snapshot or a segment for that.
pub async fn link_restore(
    source: &Archive,
    target: &ClusterConfig,
) -> Result<Archive, ArchiveError> {
    let check_sources = source.check_sources(target.start_position).map(Ok);
    tokio::try_join!(source.check_target(target), check_sources)?.1?;
    source.link_target(target, false).await
}

impl Archive {
    /// Returns the URL of the source, if this archive needs it and nothing keeps its objects.
    pub async fn find_unpinned_source(&self) -> Result<Option<String>, ArchiveError> {
        let Some(link) = self.source.as_ref().filter(|link| !link.is_branch) else {
            return Ok(None);
        };
        // The second marker is written before the first is deleted.
        let is_safe =
            self.has_marker(SOURCE_PINNED_PATH).await? || self.is_import_complete().await?;
        Ok((!is_safe).then(|| link.address.archive.url.clone()))
    }

    /// Pins the start position of this restore in its source, after which its log takes records.
    pub async fn pin_source(&self) -> Result<(), ArchiveError> {
        if self.find_unpinned_source().await?.is_none() {
            return Ok(());
        }
        let source = self.open_writable_source().await?.expect("an unpinned source exists");
        let (config, position) = (self.get_cluster_config(), self.identity.start_position);
        source.write_pin(&config, true).await?;
        if let Err(error) = source.check_pin_is_timely(position).await {
            // A concurrent run may have passed the same check earlier.
            if self.find_unpinned_source().await?.is_some() {
                source.delete_pin(position, self.cluster_id).await?;
                return Err(error);
            }
        }
        self.write_body(&SOURCE_PINNED_PATH.into(), &[], PutMode::Overwrite).await
    }

    /// Deletes the pin of this restore. A failure only costs the source space, so it is logged.
    pub(crate) async fn unpin_source(&self) {
        let (position, id) = (self.identity.start_position, self.cluster_id);
        let delete_pin = async {
            match self.open_writable_source().await? {
                Some(source) if source.list_branch_pins().await?.contains(&(position, id)) => {
                    source.delete_pin(position, id).await
                }
                _ => Ok(()),
            }
        };
        if let Err(error) = delete_pin.await {
            tracing::warn!(%error, "cannot delete the pin in the source; run `branch delete {id}` on it");
        }
    }

    /// Copies the pages that remain in the source. If the source lacks one, and no node has started,
    /// none can start until the restore is repeated.
    pub async fn complete_restore(
        &self,
        options: ReconstructOptions,
    ) -> Result<TransferSummary, ArchiveError> {
        let shards = self.list_shards();
        let result = tokio::select! {
            result = self.copy_source_pages(&shards, options, usize::MAX) => Some(result),
            () = self.wait_for_other_copy() => None,
        };
        match result {
            Some(Ok(summary)) => Ok(summary),
            // The source may expire the pages as soon as another copy is complete.
            Some(Err(error)) if !self.is_import_complete().await? => {
                if !error.is_outage() && self.unlink_source().await? {
                    self.unpin_source().await;
                }
                Err(error)
            }
            _ => Ok(TransferSummary {
                position: self.identity.start_position,
                page_count: 0,
                resumed_shard_count: self.identity.shard_count,
            }),
        }
    }

    /// Returns one interval after the completion, so that the caller's own copy would return first.
    async fn wait_for_other_copy(&self) {
        while !self.is_import_complete().await.unwrap_or(false) {
            sleep(COMPLETION_POLL_INTERVAL).await;
        }
        sleep(COMPLETION_POLL_INTERVAL).await
    }

    /// Keeps the nodes of an incomplete restore from starting, and returns `false` if one already has.
    pub(crate) async fn unlink_source(&self) -> Result<bool, ArchiveError> {
        if self.has_started().await? {
            return Ok(false);
        }
        // A log replica writes the owner before it reads the pin's marker.
        let mut deleted_paths = Vec::new();
        for path in [SOURCE_PINNED_PATH, SOURCE_LINKED_PATH] {
            if self.has_marker(path).await? {
                self.backend.delete(&path.into()).await?;
                deleted_paths.push(path);
            }
        }
        let has_started = self.has_started().await?;
        for path in deleted_paths.into_iter().filter(|_| has_started) {
            self.write_body(&path.into(), &[], PutMode::Overwrite).await?;
        }
        Ok(!has_started)
    }
}
