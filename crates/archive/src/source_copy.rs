//! Copies the pages of a branch's or a restore's source, as one snapshot of the start position for
//! each shard. A snapshot is published only after it has been read back.

use surgepage_protocol::shard::ShardSet;

use crate::branch_outcome::BranchOutcome;
use crate::import::{ShardSource, write_initial_snapshots};
use crate::paths::MANIFEST_DIRECTORY;
use crate::snapshot::build_pack_directory;
use crate::{Archive, ArchiveError, ReconstructOptions, TransferSummary};

impl Archive {
    /// Returns those of `shards` whose pages at the start position only the source has.
    pub async fn list_uncopied_shards(&self, shards: &ShardSet) -> Result<ShardSet, ArchiveError> {
        if self.source.is_none() {
            return Ok(ShardSet::default());
        }
        let snapshots = self.find_readable_snapshots(shards, self.identity.start_position).await?;
        // After the completion, retention can delete those snapshots.
        if self.is_import_complete().await? {
            return Ok(ShardSet::default());
        }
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
        let summary = self.copy_shards(shards, options, task_count).await?;
        self.try_complete_copy().await.map(|_| summary)
    }

    pub(crate) async fn copy_shards(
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
        Ok(TransferSummary { position, page_count, resumed_shard_count })
    }

    /// Makes the archive independent, and returns `false` if some shard is not copied yet.
    async fn try_complete_copy(&self) -> Result<bool, ArchiveError> {
        if !self.list_uncopied_shards(&self.list_shards()).await?.0.is_empty() {
            return Ok(false);
        }
        if self.is_branch() {
            self.claim_outcome(BranchOutcome::Detached).await?;
            self.check_identity().await?;
        } else {
            // After the mark, no page server would repeat the release.
            self.backend.sync_directory(&MANIFEST_DIRECTORY.into()).await?;
            self.try_unpin_source().await;
        }
        self.mark_import_complete().await.map(|()| true)
    }

    /// Makes the archive independent. Every shard must have been copied.
    pub(crate) async fn complete_copy(&self) -> Result<(), ArchiveError> {
        let damage = ArchiveError::DamagedCopy { object: format!("under {MANIFEST_DIRECTORY}/") };
        self.try_complete_copy().await?.then_some(()).ok_or(damage)
    }

    /// Reads the snapshots of an incomplete copy, and deletes the damaged ones, whose shards are then
    /// read from the source again.
    pub(crate) async fn delete_damaged_copies(&self) -> Result<(), ArchiveError> {
        if self.source.is_none() || self.is_import_complete().await? {
            return Ok(());
        }
        for name in self.list_snapshots(self.identity.start_position).await? {
            match self.verify_snapshot(name).await {
                Err(error) if !error.is_outage() => {
                    // Without the source, the snapshot's intact pages would be the last copy.
                    let source = self.open_source().await?.expect("the archive has a source");
                    source.check_sources(self.identity.start_position).await?;
                    if self.is_import_complete().await? {
                        return Err(error);
                    }
                    tracing::warn!(%error, "deleting a damaged part of the copy");
                    self.backend.delete(&name.to_path()).await?;
                    self.delete_directories(vec![build_pack_directory(name.id)]).await?;
                }
                result => result?,
            }
        }
        Ok(())
    }
}
