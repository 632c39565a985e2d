//! A branch: an archive that serves from its parent, and copies the pages only on request.

use surgepage_config::ClusterConfig;

use crate::{Archive, ArchiveError, ReconstructOptions, TransferSummary};

impl Archive {
    pub(crate) fn is_branch(&self) -> bool {
        self.identity.source.as_ref().is_some_and(|link| link.is_branch)
    }

    pub(crate) fn check_is_branch(&self) -> Result<(), ArchiveError> {
        let reason = || format!("cluster {} is not a branch", self.cluster_id);
        self.is_branch().then_some(()).ok_or_else(|| ArchiveError::Invalid(reason()))
    }

    /// Returns the archive of `target`, if it is a branch that nothing has been able to open.
    pub(crate) async fn find_unused_branch(
        target: &ClusterConfig,
    ) -> Result<Option<Self>, ArchiveError> {
        match Self::find_unlinked(target).await? {
            Some(branch) if branch.is_branch() && !branch.has_been_linked().await? => {
                Ok(Some(branch))
            }
            _ => Ok(None),
        }
    }

    /// Makes the new cluster `target` a branch at its `start_position`. It can be repeated.
    pub async fn create_branch(&self, target: &ClusterConfig) -> Result<(), ArchiveError> {
        let branch = self.claim_branch(target, None).await?;
        branch.link_source().await?;
        branch.check_unused().await
    }

    /// Like [`Self::create_branch`], but nothing can open the branch before [`Self::link_source`].
    /// `position_request` is as in [`crate::SourceLink`].
    pub async fn claim_branch(
        &self,
        target: &ClusterConfig,
        position_request: Option<String>,
    ) -> Result<Self, ArchiveError> {
        if let Some(earlier) = Self::find_unused_branch(target).await? {
            let same_keys = (earlier.identity.start_position, earlier.identity.shard_count)
                == (target.start_position, target.shard_count);
            if same_keys && earlier.has_source(self) && earlier.find_outcome().await?.is_none() {
                // Release 0.3.0 leaves this state after a deletion that is interrupted.
                let paths = earlier.list_data_objects().await?;
                if !earlier.has_been_linked().await? {
                    earlier.delete_all(paths).await?;
                }
            } else {
                Self::delete_branch(target).await?;
            }
        }
        let branch = self.claim_target(target, true, position_request).await?;
        let result = branch.pin_source().await;
        if result.as_ref().is_err_and(|error| !error.is_outage())
            && !branch.has_been_linked().await?
        {
            Self::delete_branch(target).await?;
        }
        result.map(|()| branch)
    }

    /// Copies the pages that this branch still reads from its parent, and then deletes its pin.
    /// The branch may be running. It can be repeated.
    pub async fn detach_branch(
        &self,
        options: ReconstructOptions,
    ) -> Result<TransferSummary, ArchiveError> {
        self.check_is_branch()?;
        self.check_no_deletion().await?;
        self.delete_damaged_copies().await?;
        let summary = self.copy_shards(&self.list_shards(), options, usize::MAX).await?;
        if self.is_import_complete().await? {
            // Release 0.3.0 completes the copy before it verifies it.
            self.verify_initial_snapshots().await?;
        } else {
            self.delete_damaged_copies().await?;
            self.complete_copy().await?;
        }
        match self.unpin_source().await {
            Err(
                error @ (ArchiveError::MissingSource { .. } | ArchiveError::ReplacedSource { .. }),
            ) => self.warn_about_pin(&error),
            result => result?,
        }
        Ok(summary)
    }
}
