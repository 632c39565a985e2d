//! Deletes the archive of a branch, in steps that any later command can continue.
//!
//! 1. The branch is unlinked, which is undone if it turns out to have a branch of its own.
//! 2. The deletion is recorded as the branch's [outcome](crate::branch_outcome), unless a detachment is.
//! 3. The tombstone is written, and `identity` is deleted, which fences the branch's nodes. While
//!    `identity` exists, no other object has been deleted.
//! 4. The other objects, the pin and the tombstone are deleted.
//!
//! A tombstone without an identity proves that the prefix holds only garbage. So it stays while nodes
//! may still upload, and the creator of the next archive there repeats the last step.

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::PutMode;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use surgepage_config::ClusterConfig;
use uuid::Uuid;

use crate::archive::Identity;
use crate::backend::MAX_SMALL_REQUESTS_IN_FLIGHT;
use crate::branch_outcome::BranchOutcome;
use crate::envelope::{HEADER_BYTES, parse_envelope_id};
use crate::paths::{
    DATA_DIRECTORIES, IDENTITY_PATH, MARKERS, SOURCE_LINKED_PATH, SOURCE_PINNED_PATH,
    TOMBSTONE_PATH, TOP_LEVEL_OBJECTS,
};
use crate::{Archive, ArchiveError, BranchPin};

#[derive(Serialize, Deserialize)]
struct Tombstone {
    cluster_id: Uuid,
    identity: Identity,
    has_started: bool,
}

/// A branch whose deletion is committed.
struct DeletedBranch {
    archive: Archive,
    /// Whether it had nodes, whose uploads can still arrive.
    has_started: bool,
}

impl DeletedBranch {
    async fn delete_objects(&self) -> Result<(), ArchiveError> {
        let mut paths = self.archive.list_data_objects().await?;
        paths.extend(MARKERS.map(Path::from));
        paths.push(self.archive.build_outcome_path());
        // Another command may have finished the deletion, and created the next archive.
        if self.is_current().await? { self.archive.delete_all(paths).await } else { Ok(()) }
    }

    async fn delete_tombstone(&self) -> Result<(), ArchiveError> {
        if self.is_current().await? {
            self.archive.backend.delete(&TOMBSTONE_PATH.into()).await?;
        }
        Ok(())
    }

    async fn is_current(&self) -> Result<bool, ArchiveError> {
        let current = self.archive.find_deleted_branch().await?;
        Ok(current.is_some_and(|current| current.archive.get_id() == self.archive.get_id()))
    }
}

/// Returns whether the name has a position or a generation, as segments, manifests and owners do.
fn has_generated_name(path: &Path) -> bool {
    let is_number = |field: &str| {
        u64::from_str_radix(field, 16).is_ok_and(|number| format!("{number:016x}") == field)
    };
    path.filename().is_some_and(|name| name.split('-').any(is_number))
}

impl Archive {
    /// Deletes the archive of the attached, stopped branch `config`, and then its pin. It can be
    /// repeated.
    pub async fn delete_branch(config: &ClusterConfig) -> Result<(), ArchiveError> {
        let branch = Self::open_for_deletion(config).await?.commit_deletion().await?;
        branch.delete_objects().await?;
        match branch.archive.unpin_source().await {
            // The parent may only be unmounted, and the tombstone lets a repetition release the pin.
            Err(
                error @ (ArchiveError::MissingSource { .. } | ArchiveError::ReplacedSource { .. }),
            ) => {
                branch.archive.warn_about_pin(&error);
                Ok(())
            }
            Err(error) => Err(error),
            Ok(()) => branch.delete_tombstone().await,
        }
    }

    /// Like [`Self::delete_branch`], for one of [`Self::list_branches`], which may be running. It
    /// cancels a restore that has not started, and keeps its archive.
    ///
    /// An archive that cannot be checked may only be unmounted, so its pin is deleted only with
    /// `is_lost`.
    pub async fn delete_listed_branch(
        &self,
        pin: &BranchPin,
        is_lost: bool,
    ) -> Result<(), ArchiveError> {
        match self.delete_pin_holder(pin).await {
            result @ (Ok(()) | Err(ArchiveError::InUse(_))) => result,
            Err(error) if is_lost => {
                tracing::warn!(%error, "deleting only the pin of cluster {}", pin.id);
                self.delete_pin(pin.position, pin.id).await
            }
            Err(error) => Err(ArchiveError::Invalid(format!(
                "cluster {} or a branch of it may still need its pin: {error}\nrepeat this where its \
                 archive is reachable, or add --is-lost if that archive is lost for good",
                pin.id
            ))),
        }
    }

    async fn delete_pin_holder(&self, pin: &BranchPin) -> Result<(), ArchiveError> {
        let details = pin.details.as_ref().ok_or_else(|| {
            ArchiveError::Invalid("the pin is damaged, so its archive is unknown".to_owned())
        })?;
        let url = &details.address.archive.url;
        let holder = match Self::open_for_deletion(&details.address.to_config()).await {
            Err(ArchiveError::NotCreated { .. }) => {
                Err(ArchiveError::Invalid(format!("there is no archive at {url}")))
            }
            result => result,
        }?;
        if !details.is_held_by(&holder)
            || !holder.has_source(self)
            || holder.identity.start_position != pin.position
        {
            return Err(ArchiveError::Invalid(format!("there is another archive at {url}")));
        } else if !holder.is_branch() {
            return holder.cancel_restore(self).await;
        }
        let branch = holder.commit_deletion().await?;
        branch.delete_objects().await?;
        self.release_pin_of(&branch.archive).await?;
        if branch.has_started { Ok(()) } else { branch.delete_tombstone().await }
    }

    /// Frees the prefix of this handle, if it holds the remains of a deleted branch.
    pub(crate) async fn finish_branch_deletion(&self) -> Result<(), ArchiveError> {
        let Some(branch) = self.find_deleted_branch().await? else { return Ok(()) };
        branch.delete_objects().await?;
        branch.archive.try_unpin_source().await;
        branch.delete_tombstone().await
    }

    /// Opens the archive of `config` with the keys of its identity, or else of its tombstone.
    async fn open_for_deletion(config: &ClusterConfig) -> Result<Self, ArchiveError> {
        if let Some(archive) = Self::find_unlinked(config).await? {
            return Ok(archive);
        }
        let archive = Self::connect(config, false).await?;
        match archive.find_deleted_branch().await? {
            Some(branch) if branch.archive.cluster_id == config.cluster_id => Ok(branch.archive),
            _ => Err(ArchiveError::NotCreated { url: archive.config.url }),
        }
    }

    async fn find_deleted_branch(&self) -> Result<Option<DeletedBranch>, ArchiveError> {
        let tombstone = match self.find_json(&TOMBSTONE_PATH.into()).await {
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        let Some(Tombstone { cluster_id, identity, has_started }) = tombstone else {
            return Ok(None);
        };
        if self.backend.find_metadata(&IDENTITY_PATH.into()).await?.is_some() {
            return Ok(None);
        }
        let archive =
            Self { cluster_id, identity, lineage_cache: Default::default(), ..self.clone() };
        match archive.read_owner().await {
            // The tombstone has arrived late, in a later archive that has lost its identity.
            Err(ArchiveError::ForeignObject { .. }) => Ok(None),
            Err(error) if error.is_outage() => Err(error),
            _ => Ok(Some(DeletedBranch { archive, has_started })),
        }
    }

    async fn commit_deletion(self) -> Result<DeletedBranch, ArchiveError> {
        if let Some(branch) = self.find_deleted_branch().await? {
            return Ok(branch);
        }
        self.check_is_branch()?;
        self.unlink_source().await?;
        match self.claim_outcome(BranchOutcome::Deleted).await {
            // The detachment may be interrupted before `import-complete` replaces the link.
            Err(error @ ArchiveError::InUse(_)) => return self.link_source().await.and(Err(error)),
            result => result?,
        }
        // The branch may have been linked again. A new branch of it reads the outcome after its pin.
        self.check_unneeded().await?;
        // Damage of the branch's objects must not prevent their deletion.
        let has_started = self.has_started().await.unwrap_or(true);
        let tombstone =
            Tombstone { cluster_id: self.cluster_id, identity: self.identity.clone(), has_started };
        self.write_json(&TOMBSTONE_PATH.into(), &tombstone, PutMode::Overwrite).await?;
        // Another command may have finished the deletion, and created the next archive.
        self.check_identity().await?;
        self.backend.delete(&IDENTITY_PATH.into()).await?;
        Ok(DeletedBranch { archive: self, has_started })
    }

    /// Returns the paths of what this archive's nodes and engines have written. Some may not exist.
    /// A user's files and nested archives can share its directories. The outcome is omitted.
    pub(crate) async fn list_data_objects(&self) -> Result<Vec<Path>, ArchiveError> {
        let directories = DATA_DIRECTORIES.map(Path::from);
        let listings = directories.iter().map(|path| self.backend.list_descendants(path));
        let reads = stream::iter(try_join_all(listings).await?.concat())
            .map(|path| async move { self.find_envelope_id(&path).await.map(|id| (path, id)) });
        let objects: Vec<_> = reads.buffered(MAX_SMALL_REQUESTS_IN_FLIGHT).try_collect().await?;
        let nested_roots = Vec::from_iter(objects.iter().filter_map(|(path, id)| {
            let is_root = matches!(path.filename(), Some(IDENTITY_PATH | TOMBSTONE_PATH));
            path.parent().filter(|_| is_root && *id != Some(self.get_id()))
        }));
        // Any other object with another id is a late upload of an earlier archive on the prefix, and
        // one with a generated name and no id is damaged.
        let is_garbage = |(path, id): &(Path, Option<Uuid>)| {
            *id == Some(self.get_id())
                || (id.is_some() || has_generated_name(path))
                    && !nested_roots.iter().any(|root| path.prefix_matches(root))
        };
        let mut paths =
            Vec::from_iter(objects.into_iter().filter(is_garbage).map(|(path, _)| path));
        paths.retain(|path| *path != self.build_outcome_path());
        paths.extend(TOP_LEVEL_OBJECTS.map(Path::from));
        paths.extend(self.backend.list_staged_objects().await?);
        Ok(paths)
    }

    async fn find_envelope_id(&self, path: &Path) -> Result<Option<Uuid>, ArchiveError> {
        match self.read_exact_range(path, 0..HEADER_BYTES as u64).await {
            Err(error) if error.is_missing_or_damaged() => Ok(None),
            result => Ok(parse_envelope_id(&result?)),
        }
    }

    /// Keeps nodes and new branches from opening this branch or restore, after which its pin can be
    /// released. It fails with [`ArchiveError::InUse`] if something needs the pages.
    pub(crate) async fn unlink_source(&self) -> Result<(), ArchiveError> {
        self.check_unneeded().await?;
        // A log replica writes the owner, and a new branch its pin, before it reads these markers.
        let markers = [SOURCE_PINNED_PATH, SOURCE_LINKED_PATH];
        let mut deleted_markers = Vec::new();
        for path in markers {
            if self.has_marker(path).await? {
                self.backend.delete(&path.into()).await?;
                deleted_markers.push(path);
            }
        }
        let result = self.check_unneeded().await;
        for path in deleted_markers.into_iter().filter(|_| result.is_err()) {
            self.write_marker(path).await?;
        }
        result
    }

    async fn check_unneeded(&self) -> Result<(), ArchiveError> {
        let (id, url) = (self.cluster_id, &self.config.url);
        if self.is_import_complete().await?
            || self.find_outcome().await? == Some(BranchOutcome::Detached)
        {
            return Err(self.describe_outcome(BranchOutcome::Detached));
        }
        let reason = if let Some((_, branch_id)) = self.list_branch_pins().await?.first() {
            format!("branch {branch_id} depends on cluster {id}; detach or delete it first")
        } else if !self.is_branch() && self.has_started().await? {
            format!(
                "cluster {id} is a started restore that has not copied its pages; let it finish, or \
                 stop it and delete its archive at {url}"
            )
        } else {
            return Ok(());
        };
        Err(ArchiveError::InUse(reason))
    }
}
