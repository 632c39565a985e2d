//! The pins of an archive's branches, and of its incomplete restores.
//!
//! A pin keeps one snapshot of each shard, and the log from there to its position. It names the
//! archive that holds it, is written before that archive can be opened, and is released only once
//! that archive is deleted, unlinked or copied. It has two copies, and either one keeps the position.
//!
//! A new pin races with retention. Each side writes its own object, the pin or the retention's start,
//! before it reads the other's. So either retention sees the pin, or the pin is refused.
//! A pass that cannot write deletes a marker instead.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use futures_util::future::try_join_all;
use object_store::PutMode;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use surgepage_protocol::lineage::ANY_EPOCH;
use tokio::time::timeout;
use uuid::Uuid;

use crate::paths::{BRANCH_PIN_DIRECTORIES, SOURCE_PINNED_PATH};
use crate::{Archive, ArchiveAddress, ArchiveError};

/// Limits how long another cluster's store can delay a retention pass.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(10);

/// The name and the contents of a pin. Retention needs only its name, `POSITION-CLUSTER_ID`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchPin {
    /// The position at which the branch leaves this archive's log.
    pub position: Position,
    /// The branch's cluster id.
    pub id: Uuid,
    /// `None` if no copy of the pin is intact.
    pub details: Option<BranchDetails>,
}

/// What a pin says about its branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchDetails {
    /// The branch's archive.
    pub address: ArchiveAddress,
    /// The id of that archive. Release 0.3.0 records none.
    archive_id: Option<Uuid>,
    /// When the pin was written.
    pub creation_time: SystemTime,
    /// Whether the cluster is a restore, which deletes the pin once it has copied the pages.
    #[serde(default)]
    pub is_restore: bool,
}

impl BranchDetails {
    /// Returns whether `archive` holds the pin. Another archive can have the same cluster id.
    pub(crate) fn is_held_by(&self, archive: &Archive) -> bool {
        match self.archive_id {
            Some(archive_id) => archive_id == archive.get_id(),
            None => self.address.archive.url == archive.config.url,
        }
    }

    /// Returns whether the archive that holds the pin is known to have copied its pages.
    async fn is_holder_independent(&self) -> bool {
        let check_holder = async {
            match Archive::find_unlinked(&self.address.to_config()).await? {
                Some(holder) if self.is_held_by(&holder) => holder.is_import_complete().await,
                _ => Ok(false),
            }
        };
        matches!(timeout(HOLDER_TIMEOUT, check_holder).await, Ok(Ok(true)))
    }
}

pub(crate) fn build_position_path(directory: &str, position: Position, id: Uuid) -> Path {
    format!("{directory}/{:016x}-{}", position.0, id.simple()).into()
}

fn parse_position_path(path: &Path) -> Option<(Position, Uuid)> {
    let (position, id) = path.filename()?.split_once('-')?;
    Some((Position(u64::from_str_radix(position, 16).ok()?), id.parse().ok()?))
}

fn build_pin_paths(position: Position, id: Uuid) -> [Path; 2] {
    BRANCH_PIN_DIRECTORIES.map(|directory| build_position_path(directory, position, id))
}

impl Archive {
    /// Returns the names under `directory` that [`build_position_path`] has built.
    pub(crate) async fn list_position_names(
        &self,
        directory: &str,
    ) -> Result<BTreeSet<(Position, Uuid)>, ArchiveError> {
        let objects = self.list_directory(&directory.into()).await?;
        Ok(objects.iter().filter_map(|object| parse_position_path(&object.location)).collect())
    }

    async fn list_pin_copies(&self) -> Result<[BTreeSet<(Position, Uuid)>; 2], ArchiveError> {
        let [first, second] = BRANCH_PIN_DIRECTORIES.map(|name| self.list_position_names(name));
        tokio::try_join!(first, second).map(Into::into)
    }

    pub(crate) async fn list_branch_pins(
        &self,
    ) -> Result<BTreeSet<(Position, Uuid)>, ArchiveError> {
        let [first, second] = self.list_pin_copies().await?;
        Ok(&first | &second)
    }

    /// Returns the branches that depend on this archive, in the order of their positions.
    pub async fn list_branches(&self) -> Result<Vec<BranchPin>, ArchiveError> {
        let names = self.list_branch_pins().await?.into_iter();
        let pins = try_join_all(names.map(|(position, id)| self.find_pin(position, id))).await?;
        Ok(pins.into_iter().flatten().collect())
    }

    /// Returns `Some(None)` for a copy without intact details.
    async fn find_pin_copy(
        &self,
        path: &Path,
    ) -> Result<Option<Option<BranchDetails>>, ArchiveError> {
        match self.find_json(path).await {
            Err(error) if error.is_damage() => Ok(Some(None)),
            result => result,
        }
    }

    async fn find_pin(
        &self,
        position: Position,
        id: Uuid,
    ) -> Result<Option<BranchPin>, ArchiveError> {
        let [first, second] = &build_pin_paths(position, id);
        match tokio::try_join!(self.find_pin_copy(first), self.find_pin_copy(second))? {
            (None, None) => Ok(None),
            (first, second) => {
                Ok(Some(BranchPin { position, id, details: first.flatten().or(second.flatten()) }))
            }
        }
    }

    /// Returns whether there is a pin with the position and the cluster id of `target`. It fails
    /// with [`ArchiveError::InUse`] if another archive holds that pin.
    pub(crate) async fn has_pin_for(&self, target: &Self) -> Result<bool, ArchiveError> {
        let (position, id) = (target.identity.start_position, target.cluster_id);
        match self.find_pin(position, id).await?.map(|pin| pin.details) {
            Some(Some(details)) if !details.is_held_by(target) => {
                Err(ArchiveError::InUse(format!(
                    "the source's pin for cluster {id} at position {position} belongs to another \
                     archive, at {}; give each cluster its own cluster_id, or remove that one with \
                     `branch delete {id}`",
                    details.address.archive.url
                )))
            }
            details => Ok(details.is_some()),
        }
    }

    /// Fails unless this archive can keep a position for another one.
    pub(crate) async fn check_grants_pins(&self) -> Result<(), ArchiveError> {
        let (lineage, unpinned_source, ()) = tokio::try_join!(
            self.read_lineage(),
            self.find_unpinned_source(),
            self.check_no_deletion()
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
        Ok(())
    }

    /// Writes the pin of `target`. The pin holds only after [`Self::check_pin_is_timely`].
    pub(crate) async fn write_pin(&self, target: &Self) -> Result<(), ArchiveError> {
        let details = BranchDetails {
            address: ArchiveAddress::new(&target.get_cluster_config())?,
            archive_id: Some(target.get_id()),
            creation_time: SystemTime::now(),
            is_restore: !target.is_branch(),
        };
        let [first, second] = build_pin_paths(target.identity.start_position, target.cluster_id);
        // The first copy decides between two archives with one cluster id.
        self.write_json(&first, &details, PutMode::Create).await?;
        self.has_pin_for(target).await?;
        self.write_json(&second, &details, PutMode::Overwrite).await
    }

    /// Deletes the pin of `target`, which must no longer need it. It keeps that of another archive.
    pub(crate) async fn release_pin_of(&self, target: &Self) -> Result<(), ArchiveError> {
        match self.has_pin_for(target).await {
            Ok(true) => self.delete_pin(target.identity.start_position, target.cluster_id).await,
            Ok(false) | Err(ArchiveError::InUse(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn delete_pin(
        &self,
        position: Position,
        id: Uuid,
    ) -> Result<(), ArchiveError> {
        let [first, second] = build_pin_paths(position, id);
        // A retention pass can repair the first copy until the second one is deleted.
        for path in [&first, &second, &first] {
            self.backend.delete(path).await?;
        }
        Ok(())
    }

    /// Writes the missing copy of each pin that has only one, as the pins of release 0.3.0 do.
    pub(crate) async fn repair_pins(&self) -> Result<(), ArchiveError> {
        let [first_names, second_names] = self.list_pin_copies().await?;
        for name in first_names.symmetric_difference(&second_names) {
            let mut paths = build_pin_paths(name.0, name.1);
            if second_names.contains(name) {
                paths.reverse();
            }
            let [listed_path, missing_path] = &paths;
            let Some(details) = self.find_pin_copy(listed_path).await? else { continue };
            // A release by 0.3.0 deletes only the first copy.
            if second_names.contains(name)
                && let Some(details) = &details
                && details.is_holder_independent().await
            {
                self.delete_pin(name.0, name.1).await?;
                continue;
            }
            self.write_json(missing_path, &details, PutMode::Create).await?;
            // The pin has been released since the listing.
            if self.find_pin_copy(listed_path).await?.is_none() {
                self.backend.delete(missing_path).await?;
            }
        }
        Ok(())
    }

    /// Returns whether the pin of this archive in `source` is known to keep its start position.
    pub(crate) async fn is_pinned_in(&self, source: &Self) -> Result<bool, ArchiveError> {
        // Only a pinned archive gets branches. Release 0.3.0 writes no marker for a branch.
        Ok(source.has_pin_for(self).await?
            && (self.has_marker(SOURCE_PINNED_PATH).await?
                || !self.list_branch_pins().await?.is_empty()
                || (self.is_branch() && self.has_been_linked().await?)))
    }

    /// Pins the start position of this branch or restore in its source, after which its log takes
    /// records.
    pub async fn pin_source(&self) -> Result<(), ArchiveError> {
        if !self.can_serve_from_source() || self.is_import_complete().await? {
            return Ok(());
        }
        let Some(source) = self.open_writable_source().await? else { return Ok(()) };
        let (marker_path, position) = (SOURCE_PINNED_PATH.into(), self.identity.start_position);
        match self.is_pinned_in(&source).await {
            Ok(true) => return self.write_marker(SOURCE_PINNED_PATH).await,
            Err(error) if error.is_outage() => return Err(error),
            // The marker can outlive the pin.
            result => self.backend.delete(&marker_path).await.and(result)?,
        };
        tokio::try_join!(source.check_grants_pins(), source.check_pin_is_timely(position))?;
        source.write_pin(self).await?;
        // A deletion of the source unlinks it, and records its outcome, before it lists its pins.
        let check_source = async {
            let source = self.open_writable_source().await?.expect("the source has been opened");
            source.check_grants_pins().await
        };
        if let Err(error) = tokio::try_join!(source.check_pin_is_timely(position), check_source) {
            // A concurrent run may have passed the same checks earlier.
            if !self.is_pinned_in(&source).await? {
                source.release_pin_of(self).await?;
                return Err(error);
            }
        }
        self.write_marker(SOURCE_PINNED_PATH).await?;
        // A cancellation deletes the marker after the pin.
        if !source.has_pin_for(self).await? && !self.is_import_complete().await? {
            self.backend.delete(&marker_path).await?;
            return Err(ArchiveError::Invalid("another command has deleted the pin".to_owned()));
        }
        Ok(())
    }

    /// Releases the pin of this archive, which must no longer need it.
    pub(crate) async fn unpin_source(&self) -> Result<(), ArchiveError> {
        let Some(link) = &self.identity.source else { return Ok(()) };
        link.open_archive(Self::open_unlinked).await?.release_pin_of(self).await
    }

    /// Like [`Self::unpin_source`]. A failure only costs the source space, so it is logged.
    pub(crate) async fn try_unpin_source(&self) {
        if let Err(error) = self.unpin_source().await {
            self.warn_about_pin(&error);
        }
    }

    pub(crate) fn warn_about_pin(&self, error: &ArchiveError) {
        let id = self.cluster_id;
        tracing::warn!(%error, "the source may keep the pin of {id}; see its `branch list`");
    }
}
