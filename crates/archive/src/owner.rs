//! Which log owns the archive.
//!
//! A copy of a configuration has the same cluster id, and a copy of the data directories also has
//! the same log epoch. So the owner is an epoch together with the locations of its replicas. Each
//! change is the next object under `owners/`, which the store lets only one writer create.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;

use object_store::PutMode;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::archive::ArchiveStatus;
use surgepage_protocol::control::log::ReplicaStatus;
use surgepage_protocol::lineage::{ArchiveLineage, Lineage};
use uuid::Uuid;

use crate::archive::parse_name_fields;
use crate::paths::OWNER_DIRECTORY;
use crate::{Archive, ArchiveError};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner {
    #[serde(flatten)]
    lineage: ArchiveLineage,
    addresses: BTreeMap<ReplicaId, String>,
    /// Each replica's [`Claimant::directory`].
    directories: BTreeMap<ReplicaId, String>,
    /// The random id of the last `archive claim`, which only the claiming replicas were given.
    #[serde(default)]
    claim_id: Option<Uuid>,
    /// The replicas from which that claim took the archive.
    #[serde(default)]
    previous_addresses: BTreeMap<ReplicaId, String>,
}

/// The end of a replica's log, after it has learned that the claim `claim_id` replaces it.
#[derive(Serialize, Deserialize)]
struct ReplacedLog {
    claim_id: Uuid,
    end: Position,
}

/// A log replica that claims an archive for its log.
#[derive(Clone)]
pub struct Claimant {
    id: ReplicaId,
    addresses: BTreeMap<ReplicaId, String>,
    /// The host name, path and inode of the data directory, which most copies of it do not share.
    directory: String,
    /// The id of the last `archive claim` for this replica's cluster.
    pub claim_id: Option<Uuid>,
    /// Whether a replica of the owner has confirmed that this process is its peer.
    pub is_confirmed: bool,
    /// Whether most replicas have moved at once. A cloned volume can then have the same `directory`.
    pub is_relocated: bool,
}

impl Claimant {
    /// Describes the replica `id` of `config`, whose files are in `data_directory`.
    pub fn new(
        config: &ClusterConfig,
        id: ReplicaId,
        data_directory: &std::path::Path,
    ) -> Result<Self, ArchiveError> {
        let to_error = ArchiveError::for_file(data_directory);
        let path = data_directory.canonicalize().map_err(&to_error)?;
        let inode = path.metadata().map_err(&to_error)?.ino();
        let directory = format!("{}:{}:{inode}", get_host_name(), path.display());
        Ok(Self {
            id,
            addresses: list_addresses(config),
            directory,
            claim_id: None,
            is_confirmed: false,
            is_relocated: false,
        })
    }

    /// Returns what distinguishes the data directory from a copy of it.
    pub fn get_directory(&self) -> &str {
        &self.directory
    }

    /// Returns `owner` with this replica's location, if the replica belongs to it.
    fn update_owner(&self, mut owner: Owner, lineage: &Lineage) -> Result<Owner, ArchiveError> {
        let owner_addresses = Vec::from_iter(owner.addresses.values().cloned());
        if !lineage.includes_epoch(owner.lineage.get_epoch()) {
            return Err(ArchiveError::OtherLog { owner_addresses });
        }
        // Two clusters that share only a minority of addresses can both have a leader.
        let shared_addresses = self.addresses.values().filter(|own| owner_addresses.contains(own));
        let is_member = 2 * shared_addresses.count() > self.addresses.len()
            || !self.is_relocated && owner.directories.get(&self.id) == Some(&self.directory)
            || self.is_confirmed;
        if !is_member || owner.claim_id.is_some_and(|id| self.claim_id != Some(id)) {
            return Err(ArchiveError::OtherReplicas { owner_addresses });
        }
        owner.addresses.insert(self.id, self.addresses[&self.id].clone());
        owner.directories.insert(self.id, self.directory.clone());
        Ok(owner)
    }
}

fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

fn list_addresses(config: &ClusterConfig) -> BTreeMap<ReplicaId, String> {
    config.log_replicas.iter().map(|replica| (replica.id, replica.address.clone())).collect()
}

impl Owner {
    /// Returns the replicas that a claim for `addresses` replaces, also when it is repeated.
    fn get_replaced_addresses(
        &self,
        addresses: &BTreeMap<ReplicaId, String>,
    ) -> BTreeMap<ReplicaId, String> {
        let mut replaced =
            if self.addresses == *addresses { &self.previous_addresses } else { &self.addresses }
                .clone();
        replaced.retain(|_, address| !addresses.values().any(|own| own == address));
        replaced
    }
}

impl Archive {
    /// Returns whether any log has owned the archive.
    pub async fn has_owner(&self) -> Result<bool, ArchiveError> {
        Ok(self.read_owner().await?.1.is_some())
    }

    /// Returns whether the log of the epoch `epoch` owns the archive.
    pub async fn is_owned_by_epoch(&self, epoch: u64) -> Result<bool, ArchiveError> {
        Ok(self.read_owner().await?.1.is_some_and(|owner| owner.lineage.get_epoch() == epoch))
    }

    /// Returns whether the archive holds imported pages, and has recorded each of its owners.
    pub fn is_import_with_owner_history(&self) -> bool {
        self.identity.import_source.is_some() && self.identity.archive_id.is_some()
    }

    /// Lists the replicas at other addresses from which [`Self::move_ownership`] takes the archive.
    pub async fn list_replaced_replicas(
        &self,
        config: &ClusterConfig,
    ) -> Result<BTreeMap<ReplicaId, String>, ArchiveError> {
        let owner = self.read_owner().await?.1.unwrap_or_default();
        Ok(owner.get_replaced_addresses(&list_addresses(config)))
    }

    /// Fails if the archive has an owner other than the log of `claimant`, which has `lineage`.
    /// Returns whether there is an owner with the current epoch.
    pub async fn check_owner(
        &self,
        claimant: &Claimant,
        lineage: &Lineage,
    ) -> Result<bool, ArchiveError> {
        let (_, Some(owner)) = self.read_owner().await? else { return Ok(false) };
        Ok(claimant.update_owner(owner, lineage)?.lineage.get_epoch() == lineage.get_epoch())
    }

    /// Like [`Self::check_owner`], and records the epoch and the location of `claimant`.
    pub async fn claim_ownership(
        &self,
        claimant: &Claimant,
        lineage: &Lineage,
    ) -> Result<(), ArchiveError> {
        let first_owner = Owner { addresses: claimant.addresses.clone(), ..Owner::default() };
        let archived_end = self.find_recovered_end(lineage).await?;
        self.change_owner(|owner| {
            let owner = owner.unwrap_or_else(|| first_owner.clone());
            let mut owner = claimant.update_owner(owner, lineage)?;
            owner.lineage.advance(lineage, archived_end);
            Ok(owner)
        })
        .await
    }

    /// Makes later segments and page manifests name their origin, once no node of release 0.2.0
    /// needs to read them. The archive must have an owner.
    pub async fn enable_origin_names(&self) -> Result<(), ArchiveError> {
        self.change_owner(|owner| {
            let object = OWNER_DIRECTORY.to_owned();
            let mut owner = owner.ok_or(ArchiveError::Missing { object })?;
            owner.lineage.names_origins = true;
            Ok(owner)
        })
        .await
    }

    /// Declares that the owning log has moved to the replicas of `config`, which have `lineage`.
    /// From then on, only a [`Claimant`] with `claim_id` belongs to the owner.
    pub async fn move_ownership(
        &self,
        config: &ClusterConfig,
        lineage: &Lineage,
        claim_id: Uuid,
    ) -> Result<(), ArchiveError> {
        self.change_owner(|owner| {
            let (owner, addresses) = (owner.unwrap_or_default(), list_addresses(config));
            if !lineage.includes_epoch(owner.lineage.get_epoch()) {
                let owner_addresses = owner.addresses.into_values().collect();
                Err(ArchiveError::OtherLog { owner_addresses })
            } else if owner.claim_id == Some(claim_id) {
                Ok(owner)
            } else {
                Ok(Owner {
                    lineage: owner.lineage.clone(),
                    previous_addresses: owner.get_replaced_addresses(&addresses),
                    addresses,
                    directories: BTreeMap::new(),
                    claim_id: Some(claim_id),
                })
            }
        })
        .await
    }

    /// Records that the log of `claimant` ends at `end`, if the last claim has replaced that replica.
    pub async fn report_replaced_log(
        &self,
        claimant: &Claimant,
        end: Position,
    ) -> Result<(), ArchiveError> {
        let (owner, id) = (self.read_owner().await?.1.unwrap_or_default(), claimant.id);
        if let Some(claim_id) = owner.claim_id
            && owner.previous_addresses.get(&id) == claimant.addresses.get(&id)
            && self.find_replaced_log_end(id, claim_id).await? != Some(end)
        {
            let report = ReplacedLog { claim_id, end };
            self.write_json(&build_replaced_log_path(id), &report, PutMode::Overwrite).await?;
        }
        Ok(())
    }

    /// Returns what the old replica `id` has passed to [`Self::report_replaced_log`] after `claim_id`.
    pub async fn find_replaced_log_end(
        &self,
        id: ReplicaId,
        claim_id: Uuid,
    ) -> Result<Option<Position>, ArchiveError> {
        let report = self.find_json::<ReplacedLog>(&build_replaced_log_path(id)).await?;
        Ok(report.filter(|report| report.claim_id == claim_id).map(|report| report.end))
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
        change: impl Fn(Option<Owner>) -> Result<Owner, ArchiveError>,
    ) -> Result<(), ArchiveError> {
        loop {
            let (generation, owner) = self.read_owner().await?;
            let new_owner = change(owner.clone())?;
            if owner.as_ref() == Some(&new_owner) {
                return Ok(());
            }
            self.write_json(&build_owner_path(generation + 1), &new_owner, PutMode::Create).await?;
        }
    }

    /// Returns the newest generation, or 0, and its owner.
    pub(crate) async fn read_owner(&self) -> Result<(u64, Option<Owner>), ArchiveError> {
        let objects = self.list_directory(&OWNER_DIRECTORY.into()).await?;
        let (mut generation, mut owner) = (0, None);
        let newest_name =
            objects.iter().rev().find_map(|object| parse_name_fields(&object.location));
        if let Some([listed_generation]) = newest_name {
            let path = build_owner_path(listed_generation);
            let missing_error = ArchiveError::Missing { object: path.to_string() };
            (generation, owner) =
                (listed_generation, Some(self.find_json(&path).await?.ok_or(missing_error)?));
        }
        // The listing may lack the newest objects.
        while let Some(next_owner) = self.find_json(&build_owner_path(generation + 1)).await? {
            (generation, owner) = (generation + 1, Some(next_owner));
        }
        let lineage = owner.as_ref().map(|owner: &Owner| owner.lineage.clone());
        self.lineage_cache.store_lineage(lineage.unwrap_or_default());
        Ok((generation, owner))
    }
}

fn build_owner_path(generation: u64) -> Path {
    format!("{OWNER_DIRECTORY}/{generation:016x}").into()
}

fn build_replaced_log_path(id: ReplicaId) -> Path {
    format!("replaced-logs/{id}").into()
}
