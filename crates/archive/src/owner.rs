//! Which log owns the archive.
//!
//! The owner is an epoch. Each change is the next object under `owners/`, which the store lets only
//! one writer create, so of two forced recoveries from one log only one continues the archive.
//! Every reader needs the newest one, so each has a copy that replaces it if it is damaged.

use object_store::PutMode;
use object_store::path::Path;
use surgepage_format::Position;
use surgepage_protocol::Epoch;
use surgepage_protocol::control::archive::ArchiveStatus;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::lineage::{ArchiveLineage, Lineage};

use crate::archive::parse_name_fields;
use crate::paths::OWNER_DIRECTORY;
use crate::{Archive, ArchiveError};

impl Archive {
    /// Returns the epoch that owns the archive, or [`surgepage_protocol::lineage::ANY_EPOCH`].
    pub async fn read_owner_epoch(&self) -> Result<Epoch, ArchiveError> {
        Ok(self.read_owner().await?.1.unwrap_or_default().get_epoch())
    }

    /// Returns whether the archive holds imported pages, and has recorded each of its owners.
    pub fn is_import_with_owner_history(&self) -> bool {
        self.identity.import_source.is_some() && self.identity.archive_id.is_some()
    }

    /// Makes the epoch of `lineage` the owner, as release 0.2.0 did: later objects name no origin.
    pub async fn claim_ownership(&self, lineage: &Lineage) -> Result<(), ArchiveError> {
        self.record_owner(lineage, Position(0), false).await
    }

    /// Makes the epoch of `lineage` the owner, whose log equals the archive up to `verified_end`. It
    /// fails if the owner is no epoch of `lineage`.
    pub async fn claim_verified_ownership(
        &self,
        lineage: &Lineage,
        verified_end: Position,
    ) -> Result<(), ArchiveError> {
        self.record_owner(lineage, verified_end, true).await
    }

    async fn record_owner(
        &self,
        lineage: &Lineage,
        verified_end: Position,
        names_origins: bool,
    ) -> Result<(), ArchiveError> {
        let archived_end = self.find_recovered_end(lineage).await?;
        self.change_owner(|owner| {
            let mut owner = owner.unwrap_or_default();
            if !lineage.includes_epoch(owner.get_epoch()) {
                return Err(ArchiveError::OtherLog { owner_epoch: owner.get_epoch() });
            }
            owner.infer_missing_owner(lineage, verified_end);
            owner.advance(lineage, archived_end);
            owner.names_origins |= names_origins;
            Ok(owner)
        })
        .await
    }

    /// Returns how far this archive is known to hold the log of the replica that has `status`.
    pub fn get_verified_end(&self, status: &ReplicaStatus) -> Result<Position, ArchiveError> {
        let ArchiveStatus { archive_id, archived, error, .. } =
            status.archive.clone().unwrap_or_default();
        let (url, replica) = (&self.config.url, status.id);
        match (archive_id, error) {
            (Some(id), _) if id != self.get_id() => Err(ArchiveError::Invalid(format!(
                "the archive at {url} has the identity {}, but log replica {replica} uses {id}",
                self.get_id()
            ))),
            (None, Some(error)) => Err(ArchiveError::Invalid(format!(
                "log replica {replica} has not verified the archive: {error}"
            ))),
            _ => Ok(archived.max(status.trimmed)),
        }
    }

    /// Applies the idempotent `change` to the newest owner atomically.
    async fn change_owner(
        &self,
        change: impl Fn(Option<ArchiveLineage>) -> Result<ArchiveLineage, ArchiveError>,
    ) -> Result<(), ArchiveError> {
        loop {
            let (generation, owner) = self.read_owner().await?;
            let new_owner = change(owner.clone())?;
            if owner.as_ref() == Some(&new_owner) {
                // A full store refuses the write, and each retention pass repeats it.
                let _ = self.repair_owner_objects(generation, &new_owner).await;
                return Ok(());
            }
            self.write_json(&build_owner_path(generation + 1), &new_owner, PutMode::Create).await?;
        }
    }

    /// Returns the newest generation, or 0, and its owner.
    pub(crate) async fn read_owner(&self) -> Result<(u64, Option<ArchiveLineage>), ArchiveError> {
        let objects = self.list_directory(&OWNER_DIRECTORY.into()).await?;
        let (mut generation, mut owner) = (0, None);
        let newest_name =
            objects.iter().rev().find_map(|object| parse_name_fields(&object.location));
        if let Some([listed_generation]) = newest_name {
            let path = build_owner_path(listed_generation);
            let missing_error = ArchiveError::Missing { object: path.to_string() };
            (generation, owner) = (
                listed_generation,
                Some(self.find_owner(listed_generation).await?.ok_or(missing_error)?),
            );
        }
        // A copy follows its owner, so that owner is lost if the listing is current.
        let copies = objects.iter().filter_map(|object| parse_copy_generation(&object.location));
        if let Some(copy_generation) = copies.max().filter(|copy| *copy > generation) {
            match self.find_json(&build_copy_path(copy_generation)).await {
                Ok(Some(copy)) => (generation, owner) = (copy_generation, Some(copy)),
                // It is a late upload of an earlier archive on the prefix.
                Ok(None) | Err(ArchiveError::ForeignObject { .. }) => {}
                Err(error) if self.find_owner(copy_generation).await?.is_none() => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        // The listing may lack the newest objects.
        while let Some(next_owner) = self.find_owner(generation + 1).await? {
            (generation, owner) = (generation + 1, Some(next_owner));
        }
        self.lineage_cache.store_lineage(owner.clone().unwrap_or_default());
        Ok((generation, owner))
    }

    async fn find_owner(&self, generation: u64) -> Result<Option<ArchiveLineage>, ArchiveError> {
        match self.find_json(&build_owner_path(generation)).await {
            Err(error) if error.is_damage() => {
                match self.find_json(&build_copy_path(generation)).await {
                    Ok(None) => Err(error),
                    Err(copy_error) if copy_error.is_damage() => Err(error),
                    result => result,
                }
            }
            result => result,
        }
    }

    /// Writes the newest owner or its copy, if it is missing or damaged.
    pub(crate) async fn repair_owner(&self) -> Result<(), ArchiveError> {
        let (generation, Some(owner)) = self.read_owner().await? else { return Ok(()) };
        self.repair_owner_objects(generation, &owner).await
    }

    async fn repair_owner_objects(
        &self,
        generation: u64,
        owner: &ArchiveLineage,
    ) -> Result<(), ArchiveError> {
        let (path, copy_path) = (build_owner_path(generation), build_copy_path(generation));
        if self.find_body(&path).await.map_or_else(|error| error.is_damage(), |body| body.is_none())
        {
            self.write_json(&path, owner, PutMode::Overwrite).await?;
        }
        match self.find_json::<ArchiveLineage>(&copy_path).await {
            Ok(Some(copy)) if copy == *owner => Ok(()),
            Err(error) if error.is_outage() => Err(error),
            _ => self.write_json(&copy_path, owner, PutMode::Overwrite).await,
        }
    }
}

/// With it, a name is no generation, and sorts before all of them.
const COPY_PREFIX: &str = "0-copy-";

fn build_copy_path(generation: u64) -> Path {
    format!("{OWNER_DIRECTORY}/{COPY_PREFIX}{generation:016x}").into()
}

fn parse_copy_generation(path: &Path) -> Option<u64> {
    u64::from_str_radix(path.filename()?.strip_prefix(COPY_PREFIX)?, 16).ok()
}

fn build_owner_path(generation: u64) -> Path {
    format!("{OWNER_DIRECTORY}/{generation:016x}").into()
}
