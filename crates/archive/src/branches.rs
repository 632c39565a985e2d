//! The pins of an archive's branches, and of its incomplete restores.
//!
//! A pin keeps one snapshot of each shard, and the log from there to the branch's position. It is
//! written before the branch exists, and deleted after the branch has stopped needing it.
//!
//! A new pin races with retention. Each side writes its own object, the pin or the retention's start,
//! before it reads the other's. So either retention sees the pin, or the branch is refused.
//! A pass that cannot write deletes a marker instead.

use std::time::SystemTime;

use futures_util::FutureExt;
use futures_util::future::try_join_all;
use object_store::PutMode;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_protocol::lineage::ANY_EPOCH;
use uuid::Uuid;

use crate::paths::{DATA_DIRECTORIES, IDENTITY_PATH, TOP_LEVEL_OBJECTS};
use crate::source::SOURCE_LINKED_PATH;
use crate::{Archive, ArchiveAddress, ArchiveError, ReconstructOptions, TransferSummary};

const BRANCH_DIRECTORY: &str = "branches";

/// The name and the contents of a pin. Retention needs only its name, `POSITION-CLUSTER_ID`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchPin {
    /// The position at which the branch leaves this archive's log.
    pub position: Position,
    /// The branch's cluster id.
    pub id: Uuid,
    /// `None` if the object is damaged.
    pub details: Option<BranchDetails>,
}

/// What a pin says about its branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchDetails {
    /// The branch's archive.
    pub address: ArchiveAddress,
    /// When the pin was written.
    pub creation_time: SystemTime,
    /// Whether the cluster is a restore, which deletes the pin once it has copied the pages.
    #[serde(default)]
    pub is_restore: bool,
}

fn build_pin_path(position: Position, id: Uuid) -> Path {
    format!("{BRANCH_DIRECTORY}/{:016x}-{}", position.0, id.simple()).into()
}

fn parse_pin_path(path: &Path) -> Option<(Position, Uuid)> {
    let (position, id) = path.filename()?.split_once('-')?;
    Some((Position(u64::from_str_radix(position, 16).ok()?), id.parse().ok()?))
}

impl Archive {
    pub(crate) async fn list_branch_pins(&self) -> Result<Vec<(Position, Uuid)>, ArchiveError> {
        let objects = self.list_directory(&BRANCH_DIRECTORY.into()).await?;
        Ok(objects.iter().filter_map(|object| parse_pin_path(&object.location)).collect())
    }

    /// Returns the branches that depend on this archive, in the order of their positions.
    pub async fn list_branches(&self) -> Result<Vec<BranchPin>, ArchiveError> {
        let read_pin =
            async |(position, id)| match self.find_json(&build_pin_path(position, id)).await {
                Err(error) if error.is_damage() => Ok(BranchPin { position, id, details: None }),
                result => Ok(BranchPin { position, id, details: result? }),
            };
        try_join_all(self.list_branch_pins().await?.into_iter().map(read_pin)).await
    }

    /// Writes the pin of `target` unless it exists, and returns whether it has. The pin holds only
    /// after [`Self::check_pin_is_timely`].
    pub(crate) async fn write_pin(
        &self,
        target: &ClusterConfig,
        is_restore: bool,
    ) -> Result<bool, ArchiveError> {
        let (lineage, unpinned_source, pins, target_result) = tokio::try_join!(
            self.read_lineage(),
            self.find_unpinned_source(),
            self.list_branch_pins(),
            self.check_target(target).map(Ok)
        )?;
        // Release 0.1.0 records no owner, and no release before 0.3.0 a creation time.
        let is_unused = lineage.get_epoch() == ANY_EPOCH && self.identity.creation_time.is_some();
        if !lineage.names_origins && !is_unused {
            return Err(ArchiveError::Invalid(
                "a log replica of release 0.2.0 or older would ignore the pin; finish the upgrade"
                    .to_owned(),
            ));
        }
        if let Some(url) = unpinned_source {
            return Err(ArchiveError::Invalid(format!(
                "cluster {} reads from the archive at {url} without a pin; complete its restore",
                self.cluster_id
            )));
        }
        let (position, id) = (target.start_position, target.cluster_id);
        if pins.contains(&(position, id)) {
            return Ok(false);
        }
        target_result?;
        let (address, creation_time) = (ArchiveAddress::new(target)?, SystemTime::now());
        let details = BranchDetails { address, creation_time, is_restore };
        self.write_json(&build_pin_path(position, id), &details, PutMode::Overwrite).await?;
        Ok(true)
    }

    pub(crate) async fn delete_pin(
        &self,
        position: Position,
        id: Uuid,
    ) -> Result<(), ArchiveError> {
        self.backend.delete(&build_pin_path(position, id)).await
    }

    /// Makes the new cluster `target` a branch at its `start_position`. It can be repeated.
    pub async fn create_branch(&self, target: &ClusterConfig) -> Result<(), ArchiveError> {
        let (position, is_new) = (target.start_position, self.write_pin(target, false).await?);
        let link_branch = async {
            let (pin_result, source_result) =
                tokio::join!(self.check_pin_is_timely(position), self.check_sources(position));
            // An earlier run may have crashed before this check, but then it has not linked the branch.
            if let Err(error) = pin_result
                && Self::open(target).await.is_err()
            {
                return Err(error);
            }
            source_result?;
            self.link_target(target, true).await
        };
        let result = link_branch.await;
        // After an outage, the branch may exist.
        if is_new && result.as_ref().is_err_and(|error| !error.is_outage()) {
            self.delete_pin(position, target.cluster_id).await?;
        }
        result?.check_unused().await
    }

    /// Copies the pages that this branch still reads from its parent, and then deletes its pin.
    /// The branch may be running. It can be repeated.
    pub async fn detach_branch(
        &self,
        options: ReconstructOptions,
    ) -> Result<TransferSummary, ArchiveError> {
        let parent = self.get_parent_config()?;
        let summary = self.copy_source_pages(&self.list_shards(), options, usize::MAX).await?;
        // The pin is the only other way to these pages.
        self.verify_initial_snapshots().await?;
        delete_parent_pin(&parent, self.identity.start_position, self.cluster_id).await?;
        Ok(summary)
    }

    fn get_parent_config(&self) -> Result<ClusterConfig, ArchiveError> {
        let link = self.identity.source.as_ref().filter(|link| link.is_branch);
        let link = link.ok_or_else(|| {
            ArchiveError::Invalid(format!("cluster {} is not a branch", self.cluster_id))
        })?;
        Ok(link.address.to_config())
    }

    /// Deletes the archive of the attached branch `config`, and then its pin. It can be repeated.
    pub async fn delete_branch(config: &ClusterConfig) -> Result<(), ArchiveError> {
        let archive = Self::connect(config, false).await?.load_identity().await?;
        let (parent, id) = (archive.get_parent_config()?, archive.cluster_id);
        if archive.is_import_complete().await? {
            return Err(ArchiveError::Invalid(format!(
                "cluster {id} is detached, so it is no longer a branch; if its parent still lists \
                 it, run `branch detach` again"
            )));
        }
        archive.check_no_branches().await?;
        // No node or new branch can open the archive from here on.
        archive.backend.delete(&SOURCE_LINKED_PATH.into()).await?;
        if let Err(error) = archive.check_no_branches().await {
            archive.write_body(&SOURCE_LINKED_PATH.into(), &[], PutMode::Overwrite).await?;
            return Err(error);
        }
        for directory in DATA_DIRECTORIES {
            archive.delete_all(archive.backend.list_descendants(&directory.into()).await?).await?;
        }
        archive.delete_all(TOP_LEVEL_OBJECTS.map(Path::from).into()).await?;
        delete_parent_pin(&parent, config.start_position, id).await?;
        archive.backend.delete(&IDENTITY_PATH.into()).await
    }

    /// Like [`Self::delete_branch`], for one of [`Self::list_branches`]. If that branch's archive is
    /// gone or unknown, it deletes only the pin. So it does for a restore that can do without it.
    /// A restore's missing archive may only be unmounted, so that needs `is_restore_lost`.
    pub async fn delete_listed_branch(
        &self,
        pin: &BranchPin,
        is_restore_lost: bool,
    ) -> Result<(), ArchiveError> {
        if let Some(BranchDetails { address, is_restore, .. }) = &pin.details {
            let result = match is_restore {
                true => Self::cancel_restore(&address.to_config()).await,
                false => Self::delete_branch(&address.to_config()).await,
            };
            match result {
                Err(ArchiveError::NotCreated { url }) if *is_restore && !is_restore_lost => {
                    return Err(ArchiveError::Invalid(format!(
                        "cluster {} is a restore that may have taken writes; run this where its \
                         archive at {url} is mounted, or add --restore-is-lost if that is deleted",
                        pin.id
                    )));
                }
                Err(ArchiveError::NotCreated { .. } | ArchiveError::OtherCluster { .. }) => {}
                result => result?,
            }
        }
        self.delete_pin(pin.position, pin.id).await
    }

    /// Ends the restore `config` unless it is complete. It fails if its nodes may have taken writes.
    async fn cancel_restore(config: &ClusterConfig) -> Result<(), ArchiveError> {
        let archive = Self::connect(config, false).await?.load_identity().await?;
        if archive.is_import_complete().await? {
            return Ok(());
        }
        archive.check_no_branches().await?;
        if archive.unlink_source().await? {
            return Ok(());
        }
        Err(ArchiveError::Invalid(format!(
            "cluster {} is a started restore that has not copied its pages; let it finish, or stop \
             it and delete its archive at {}",
            archive.cluster_id, archive.config.url
        )))
    }

    async fn check_no_branches(&self) -> Result<(), ArchiveError> {
        self.list_branch_pins().await?.first().map_or(Ok(()), |(_, id)| {
            Err(ArchiveError::Invalid(format!(
                "branch {id} depends on cluster {}; detach or delete it first",
                self.cluster_id
            )))
        })
    }
}

/// A parent that no longer exists has no pin.
async fn delete_parent_pin(
    parent: &ClusterConfig,
    position: Position,
    id: Uuid,
) -> Result<(), ArchiveError> {
    match Archive::open(parent).await {
        Err(ArchiveError::NotCreated { .. }) => Ok(()),
        result => result?.delete_pin(position, id).await,
    }
}
