//! A restore: an archive that serves from its source while it copies that source's pages.
//!
//! Its log takes no record that could outlive the pages below it. So it takes none until the copy is
//! complete, unless the source has a pin for it. The pin ends with the copy.

use std::time::Duration;

use surgepage_config::ClusterConfig;
use tokio::time::sleep;

use crate::paths::{SOURCE_LINKED_PATH, SOURCE_PINNED_PATH};
use crate::{Archive, ArchiveError, ReconstructOptions, TransferSummary};

const COMPLETION_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// Creates the archive of the new cluster `target`, which serves the pages that `source` has at the
/// `start_position` of `target`. It fails if `source` lacks a snapshot or a segment for that.
pub async fn link_restore(
    source: &Archive,
    target: &ClusterConfig,
) -> Result<Archive, ArchiveError> {
    let archive = source.claim_restore(target, None).await?;
    archive.link_source().await.map(|()| archive)
}

impl Archive {
    /// Like [`link_restore`], but nothing can open the restore before [`Self::link_source`].
    /// `position_request` is as in [`crate::SourceLink`].
    pub async fn claim_restore(
        &self,
        target: &ClusterConfig,
        position_request: Option<String>,
    ) -> Result<Self, ArchiveError> {
        if Self::find_unused_branch(target).await?.is_some() {
            Self::delete_branch(target).await?;
        }
        self.claim_target(target, false, position_request).await
    }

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

    /// Copies the pages that remain in the source. If the source lacks one, and neither a node nor a
    /// branch uses this archive, none can until the restore is repeated.
    pub async fn complete_restore(
        &self,
        options: ReconstructOptions,
    ) -> Result<TransferSummary, ArchiveError> {
        let copy_pages = async {
            self.delete_damaged_copies().await?;
            let summary = self.copy_shards(&self.list_shards(), options, usize::MAX).await?;
            self.complete_copy().await.map(|()| summary)
        };
        let result = tokio::select! {
            result = copy_pages => Some(result),
            () = self.wait_for_other_copy() => None,
        };
        match result {
            Some(Ok(summary)) => Ok(summary),
            // The source may expire the pages as soon as another copy is complete.
            Some(Err(error)) if !self.is_import_complete().await? => {
                if !error.is_outage() && !matches!(error, ArchiveError::DamagedCopy { .. }) {
                    self.cancel_failed_restore().await;
                }
                Err(error)
            }
            _ => {
                self.try_unpin_source().await;
                Ok(TransferSummary {
                    position: self.identity.start_position,
                    page_count: 0,
                    resumed_shard_count: self.identity.shard_count,
                })
            }
        }
    }

    /// Returns one interval after the completion, so that the caller's own copy would return first.
    async fn wait_for_other_copy(&self) {
        while !self.is_import_complete().await.unwrap_or(false) {
            sleep(COMPLETION_POLL_INTERVAL).await;
        }
        sleep(COMPLETION_POLL_INTERVAL).await
    }

    async fn cancel_failed_restore(&self) {
        let Some(link) = &self.identity.source else { return };
        let cancel =
            async { self.cancel_restore(&link.open_archive(Self::open_unlinked).await?).await };
        match cancel.await {
            Ok(()) | Err(ArchiveError::InUse(_)) => {}
            Err(error) => self.warn_about_pin(&error),
        }
    }

    /// Releases the pin in `source`. An incomplete restore must be unused, and is unlinked first.
    pub(crate) async fn cancel_restore(&self, source: &Self) -> Result<(), ArchiveError> {
        if self.is_import_complete().await? {
            return source.release_pin_of(self).await;
        }
        self.unlink_source().await?;
        source.release_pin_of(self).await?;
        // A concurrent `restore` may have seen the pin, and written either marker since.
        if self.has_marker(SOURCE_PINNED_PATH).await? || self.has_marker(SOURCE_LINKED_PATH).await?
        {
            let result = self.unlink_source().await;
            if result.is_err() && !self.is_import_complete().await? {
                source.write_pin(self).await?;
            }
            return result;
        }
        Ok(())
    }
}
