//! The handle of an archive, its ownership by one cluster, and small named objects.

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt, PutMode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use surgepage_protocol::config::{ArchiveConfig, ClusterConfig};
use surgepage_protocol::shard::{ShardId, ShardSet};
use uuid::Uuid;

use crate::backend::Backend;
use crate::{ArchiveError, envelope};

pub(crate) const IDENTITY_PATH: &str = "identity";
const IMPORT_COMPLETE_PATH: &str = "import-complete";
const OBJECT_DIRECTORY: &str = "objects";

/// The settings on which the meaning of the other objects depends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub record_format: String,
    pub start_position: Position,
    pub shard_count: u32,
    /// Describes the pages at `start_position`. With `None`, the database starts empty.
    pub import_source: Option<String>,
    /// Where the archived log begins, if the archive was created for a running cluster.
    pub first_archived: Option<Position>,
}

impl Identity {
    /// Returns whether a shard without a snapshot is known to be empty at `start_position`.
    pub fn starts_empty(&self) -> bool {
        self.import_source.is_none() && self.first_archived.is_none()
    }
}

/// The archive of one cluster. Clones share connections.
#[derive(Clone)]
pub struct Archive {
    pub(crate) backend: Backend,
    pub(crate) config: ArchiveConfig,
    pub(crate) cluster_id: Uuid,
    pub(crate) identity: Identity,
}

impl Archive {
    /// Opens the existing archive of `config`. Its import, if it has one, must be complete.
    pub async fn open(config: &ClusterConfig) -> Result<Self, ArchiveError> {
        let archive = Self::connect(config, false)?.load_identity().await?;
        if let Some(source) = &archive.identity.import_source
            && !archive.is_import_complete().await?
        {
            return Err(ArchiveError::Invalid(format!(
                "the import of {source} is not complete: run the same command again to resume it"
            )));
        }
        Ok(archive)
    }

    /// Like [`Self::open`], but first claims an unused prefix for an empty database.
    pub async fn open_or_create(config: &ClusterConfig) -> Result<Self, ArchiveError> {
        // A new archive would pass for complete although it lacks the imported pages.
        if !config.is_imported {
            Self::claim_prefix(config, None).await?;
        }
        Self::open(config).await
    }

    /// Claims an unused prefix for a running cluster, whose log is archived from `saved` on. The
    /// archive can restore nothing until every shard has a snapshot.
    pub async fn create_at(config: &ClusterConfig, saved: Position) -> Result<(), ArchiveError> {
        let archive = Self::connect(config, true)?;
        if archive.find_body(&IDENTITY_PATH.into()).await?.is_some() {
            let url = archive.config.url;
            return Err(ArchiveError::Invalid(format!("there is already an archive at {url}")));
        }
        let identity = Identity { first_archived: Some(saved), ..archive.identity.clone() };
        archive.write_json(&IDENTITY_PATH.into(), &identity, PutMode::Create).await
    }

    /// Checks that the prefix still holds the archive that was opened.
    pub async fn check_identity(&self) -> Result<(), ArchiveError> {
        if self.clone().load_identity().await?.identity != self.identity {
            return Err(ArchiveError::Invalid("the archive has been replaced".to_owned()));
        }
        Ok(())
    }

    /// Writes the identity unless there is one, and opens the archive with the stored identity.
    pub(crate) async fn claim_prefix(
        config: &ClusterConfig,
        import_source: Option<String>,
    ) -> Result<Self, ArchiveError> {
        let archive = Self::connect(config, true)?;
        let path = IDENTITY_PATH.into();
        // Reading first keeps the owner on a store that ignores conditional writes.
        if archive.find_body(&path).await?.is_none() {
            let identity = Identity { import_source, ..archive.identity.clone() };
            archive.write_json(&path, &identity, PutMode::Create).await?;
        }
        archive.load_identity().await
    }

    fn connect(cluster: &ClusterConfig, may_create: bool) -> Result<Self, ArchiveError> {
        let config = cluster.archive.clone().ok_or_else(|| {
            ArchiveError::Invalid("the cluster configuration has no [archive] table".to_owned())
        })?;
        let identity = Identity {
            record_format: cluster.record_format.clone(),
            start_position: cluster.start_position,
            shard_count: cluster.shard_count,
            import_source: None,
            first_archived: None,
        };
        let backend = Backend::open(&config, may_create)?;
        Ok(Self { backend, config, cluster_id: cluster.cluster_id, identity })
    }

    async fn load_identity(mut self) -> Result<Self, ArchiveError> {
        let Some(stored) = self.find_json::<Identity>(&IDENTITY_PATH.into()).await? else {
            return Err(ArchiveError::NotCreated { url: self.config.url });
        };
        self.identity.import_source.clone_from(&stored.import_source);
        self.identity.first_archived = stored.first_archived;
        if stored != self.identity {
            return Err(ArchiveError::Invalid(format!(
                "the archive at {} was created with record_format = {:?}, start_position = {} and \
                 shard_count = {}; these keys cannot change",
                self.config.url, stored.record_format, stored.start_position, stored.shard_count
            )));
        }
        Ok(self)
    }

    pub(crate) async fn is_import_complete(&self) -> Result<bool, ArchiveError> {
        Ok(self.find_body(&IMPORT_COMPLETE_PATH.into()).await?.is_some())
    }

    pub(crate) async fn mark_import_complete(&self) -> Result<(), ArchiveError> {
        self.write_body(&IMPORT_COMPLETE_PATH.into(), &[], PutMode::Overwrite).await
    }

    pub(crate) fn list_shards(&self) -> ShardSet {
        ShardSet((0..self.identity.shard_count).map(ShardId).collect())
    }

    /// Stores or replaces a small object. `/` in `name` separates directories.
    pub async fn put_object(&self, name: &str, contents: Bytes) -> Result<(), ArchiveError> {
        self.write_body(&build_object_path(name)?, &contents, PutMode::Overwrite).await
    }

    /// Returns the contents of an object from [`Self::put_object`], if it exists.
    pub async fn get_object(&self, name: &str) -> Result<Option<Bytes>, ArchiveError> {
        self.find_body(&build_object_path(name)?).await
    }

    /// Returns the full names of the objects under `directory`, sorted. `""` lists them all.
    pub async fn list_objects(&self, directory: &str) -> Result<Vec<String>, ArchiveError> {
        let objects = self.list_directory(&build_object_path(directory)?).await?;
        let mut names: Vec<String> = (objects.iter())
            .map(|object| object.location.as_ref()[OBJECT_DIRECTORY.len() + 1..].to_owned())
            .collect();
        names.sort();
        Ok(names)
    }

    /// Deletes an object from [`Self::put_object`], if it exists.
    pub async fn delete_object(&self, name: &str) -> Result<(), ArchiveError> {
        self.delete_path(&build_object_path(name)?).await
    }

    pub(crate) async fn delete_path(&self, path: &Path) -> Result<(), ArchiveError> {
        match self.backend.store.delete(path).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) async fn list_directory(
        &self,
        path: &Path,
    ) -> Result<Vec<ObjectMeta>, ArchiveError> {
        let objects = self.backend.store.list(Some(path)).try_collect().await?;
        self.backend.check_mounted().map(|()| objects)
    }

    pub(crate) async fn read_body(&self, path: &Path) -> Result<Bytes, ArchiveError> {
        let bytes = self.backend.store.get(path).await?.bytes().await?;
        envelope::extract_body(bytes, path, self.cluster_id)
    }

    async fn find_body(&self, path: &Path) -> Result<Option<Bytes>, ArchiveError> {
        match self.read_body(path).await {
            Err(ArchiveError::Store(object_store::Error::NotFound { .. })) => {
                if path.as_ref() != IDENTITY_PATH {
                    self.backend.check_mounted()?;
                }
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    pub(crate) async fn find_json<T: DeserializeOwned>(
        &self,
        path: &Path,
    ) -> Result<Option<T>, ArchiveError> {
        let value = self.find_body(path).await?.map(|body| serde_json::from_slice(&body));
        value.transpose().map_err(|error| ArchiveError::corrupt(path, error))
    }

    async fn write_body(
        &self,
        path: &Path,
        body: &[u8],
        mode: PutMode,
    ) -> Result<(), ArchiveError> {
        let mut bytes = [&[0; envelope::HEADER_BYTES], body].concat();
        envelope::write_header(&mut bytes, self.cluster_id);
        self.backend.put(path, bytes, mode).await
    }

    pub(crate) async fn write_json(
        &self,
        path: &Path,
        value: &impl Serialize,
        mode: PutMode,
    ) -> Result<(), ArchiveError> {
        let body = serde_json::to_vec(value).expect("archive types serialize to JSON");
        self.write_body(path, &body, mode).await
    }
}

fn build_object_path(name: &str) -> Result<Path, ArchiveError> {
    let is_allowed =
        |character: char| character.is_ascii_alphanumeric() || "/._-".contains(character);
    let path = Path::parse(format!("{OBJECT_DIRECTORY}/{name}")).ok();
    path.filter(|_| name.chars().all(is_allowed)).ok_or_else(|| {
        ArchiveError::Invalid(format!(
            "the object name {name:?} is not a relative path of letters, digits, '.', '_' and '-'"
        ))
    })
}

/// Parses the file name of `path` as `N` hexadecimal fields that `-` separates.
pub(crate) fn parse_name_fields<const N: usize>(path: &Path) -> Option<[u64; N]> {
    let fields = path.filename()?.split('-').map(|field| u64::from_str_radix(field, 16).ok());
    fields.collect::<Option<Vec<u64>>>()?.try_into().ok()
}
