//! The handle of an archive, its identity, and small named objects.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectMeta, PutMode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::Position;
use surgepage_protocol::shard::{ShardId, ShardSet};
use uuid::Uuid;

use crate::backend::{Backend, MAX_SMALL_REQUESTS_IN_FLIGHT};
use crate::envelope::{Envelope, FORMAT_VERSION};
use crate::lineage_filter::LineageCache;
use crate::paths::{
    IDENTITY_PATH, IMPORT_COMPLETE_PATH, MANIFEST_DIRECTORY, SOURCE_LINKED_PATH,
    SOURCE_PINNED_PATH, TOMBSTONE_PATH,
};
use crate::{ArchiveError, ReadCounters, SourceLink};

/// How long a request is retried if its failure would discard much work.
const LONG_RETRY_TIMEOUT: Duration = Duration::from_mins(5);

pub(crate) const OBJECT_DIRECTORY: &str = "objects";

/// The settings on which the meaning of the other objects depends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub record_format: String,
    pub start_position: Position,
    pub shard_count: u32,
    /// Describes the pages at `start_position`. With `None`, the database starts empty.
    pub import_source: Option<String>,
    /// Where the archived log begins, if the archive was created for a running cluster.
    pub first_archived: Option<Position>,
    /// Whether `first_archived` is `start_position` in a cluster that is known to have no import.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_whole_log: bool,
    /// A random id in every other object. Format version 1 has none.
    pub archive_id: Option<Uuid>,
    /// A time by which the log had reached its first archived position. Up to 0.2.0, there is none.
    pub creation_time: Option<SystemTime>,
    /// Whether every writer has indexed its named objects. Archives before 0.3.0 do not say.
    #[serde(default)]
    pub indexes_objects: bool,
    /// The archive that has the pages at `start_position` until the import is complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<SourceLink>,
}

impl Identity {
    /// Returns whether a shard without a snapshot is known to be empty at `start_position`.
    pub fn starts_empty(&self) -> bool {
        self.import_source.is_none() && (self.first_archived.is_none() || self.has_whole_log)
    }
}

/// The archive of one cluster. Clones share connections.
#[derive(Clone)]
pub struct Archive {
    pub(crate) backend: Backend,
    pub(crate) config: ArchiveConfig,
    pub(crate) cluster_id: Uuid,
    pub(crate) identity: Identity,
    pub(crate) lineage_cache: Arc<LineageCache>,
    /// The identity's source, unless the import is known to be complete.
    pub(crate) source: Option<SourceLink>,
}

impl Archive {
    /// Opens the existing archive of `config`. Its import, if it has one, must be complete,
    /// or able to serve from its source.
    pub async fn open(config: &ClusterConfig) -> Result<Self, ArchiveError> {
        let mut archive = Self::connect(config, false).await?.load_identity().await?;
        let Some(source) = &archive.identity.import_source else { return Ok(archive) };
        // The second marker is written before the first is deleted.
        let is_linked =
            archive.identity.source.is_some() && archive.has_marker(SOURCE_LINKED_PATH).await?;
        let is_complete = archive.is_import_complete().await?;
        if !is_complete && !is_linked {
            return Err(ArchiveError::Invalid(format!(
                "the import of {source} is not complete, since the archive object \
                 {IMPORT_COMPLETE_PATH} is missing: run the same command again to resume it"
            )));
        }
        archive.source = archive.identity.source.clone().filter(|_| !is_complete);
        Ok(archive)
    }

    /// Opens the existing archive of `config` with its stored keys, even if nodes cannot open it.
    pub(crate) async fn open_unlinked(config: ClusterConfig) -> Result<Self, ArchiveError> {
        let archive = Self::connect(&config, false).await?.adopt_identity().await?;
        Ok(Self { source: archive.identity.source.clone(), ..archive })
    }

    /// Returns the archive at the URL of `config`, if there is one, with its stored keys and even if
    /// nodes cannot open it.
    pub async fn find_unlinked(config: &ClusterConfig) -> Result<Option<Self>, ArchiveError> {
        match Self::open_unlinked(config.clone()).await {
            Err(ArchiveError::NotCreated { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Like [`Self::open`], but every write and deletion through the handle or its clones fails.
    pub async fn open_read_only(config: &ClusterConfig) -> Result<Self, ArchiveError> {
        let mut archive = Self::open(config).await?;
        archive.backend.is_read_only = true;
        Ok(archive)
    }

    /// Like [`Self::open`], but first claims an unused prefix for an empty database.
    pub async fn open_or_create(config: &ClusterConfig) -> Result<Self, ArchiveError> {
        // A new archive would pass for complete although it lacks the imported pages.
        if config.is_imported != Some(true) {
            Self::claim_prefix(config, None, None).await?;
        }
        Self::open(config).await
    }

    /// Claims an unused prefix for a running cluster, whose log is archived from `start` on. The
    /// archive can restore nothing until every shard has a snapshot, unless that log has every page.
    pub async fn create_at(config: &ClusterConfig, start: Position) -> Result<(), ArchiveError> {
        let archive = Self::connect(config, true).await?;
        if archive.find_body(&IDENTITY_PATH.into()).await?.is_some() {
            let url = archive.config.url;
            return Err(ArchiveError::Invalid(format!("there is already an archive at {url}")));
        }
        let has_whole_log = start == config.start_position && config.is_imported == Some(false);
        let identity =
            Identity { first_archived: Some(start), has_whole_log, ..archive.identity.clone() };
        archive.create_identity(identity.clone()).await?;
        Self { identity, ..archive }.check_identity().await
    }

    /// Returns the id that distinguishes this archive from others with the same cluster id.
    pub fn get_id(&self) -> Uuid {
        self.identity.archive_id.unwrap_or(self.cluster_id)
    }

    /// Returns the `url` of its configuration.
    pub fn get_url(&self) -> &str {
        &self.config.url
    }

    /// Describes the imported pages with which the archive began, if it did.
    pub fn get_import_source(&self) -> Option<&str> {
        self.identity.import_source.as_deref()
    }

    /// Returns where the archived log begins, if [`Self::create_at`] created the archive.
    pub fn get_first_archived(&self) -> Option<Position> {
        self.identity.first_archived
    }

    /// Returns whether the prefix may have held a lost or deleted archive, whose uploads can be late.
    pub(crate) fn may_have_predecessor(&self) -> bool {
        self.identity.first_archived.is_some() || self.identity.source.is_some()
    }

    /// Returns the counters of this handle and its clones.
    pub fn get_read_counters(&self) -> &ReadCounters {
        &self.backend.read_counters
    }

    /// Returns a handle whose requests outlast an outage of minutes.
    pub(crate) fn with_long_retries(mut self) -> Self {
        self.backend.retry_timeout = LONG_RETRY_TIMEOUT;
        self
    }

    pub(crate) fn get_envelope(&self, path: &Path) -> Envelope {
        if path.as_ref() == TOMBSTONE_PATH {
            // The next cluster on the prefix reads it, whatever its id is.
            return Envelope { version: FORMAT_VERSION, id: Uuid::nil() };
        }
        let version = if self.identity.archive_id.is_some() { FORMAT_VERSION } else { 1 };
        let id = if path.as_ref() == IDENTITY_PATH { self.cluster_id } else { self.get_id() };
        Envelope { version, id }
    }

    /// Writes `identity` unless the prefix has one. The objects of an archive must not precede it.
    async fn create_identity(&self, identity: Identity) -> Result<(), ArchiveError> {
        let path = IDENTITY_PATH.into();
        self.finish_branch_deletion().await?;
        if !self.backend.has_archive_directory().await? {
            let body = serde_json::to_vec(&identity).expect("an identity serializes to JSON");
            return self.write_identity(&body, PutMode::Create).await;
        }
        self.read_body(&path).await.map(drop)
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
        source: Option<SourceLink>,
    ) -> Result<Self, ArchiveError> {
        let archive = Self::connect(config, true).await?;
        // Reading first keeps the owner on a store that ignores conditional writes.
        if let Err(ArchiveError::NotCreated { .. }) = archive.clone().load_identity().await {
            let identity = Identity { import_source, source, ..archive.identity.clone() };
            archive.create_identity(identity).await?;
        }
        archive.load_identity().await
    }

    pub(crate) async fn connect(
        cluster: &ClusterConfig,
        may_create: bool,
    ) -> Result<Self, ArchiveError> {
        let config = cluster.archive.clone().ok_or_else(ArchiveError::missing_table)?;
        let identity = Identity {
            record_format: cluster.record_format.clone(),
            start_position: cluster.start_position,
            shard_count: cluster.shard_count,
            import_source: None,
            first_archived: None,
            has_whole_log: false,
            archive_id: Some(Uuid::new_v4()),
            creation_time: Some(SystemTime::now()),
            indexes_objects: true,
            source: None,
        };
        let backend = Backend::open(config.clone(), may_create).await?;
        Ok(Self {
            backend,
            config,
            cluster_id: cluster.cluster_id,
            identity,
            lineage_cache: Arc::default(),
            source: None,
        })
    }

    /// Adopts the stored identity, which `archive create` may have replaced. It must have the
    /// configuration's keys.
    pub(crate) async fn load_identity(self) -> Result<Self, ArchiveError> {
        let get_keys = |identity: &Identity| {
            (identity.record_format.clone(), identity.start_position, identity.shard_count)
        };
        let expected_keys = get_keys(&self.identity);
        let archive = self.adopt_identity().await?;
        let stored = &archive.identity;
        if get_keys(stored) != expected_keys {
            return Err(ArchiveError::Invalid(format!(
                "the archive at {} was created with record_format = {:?}, start_position = {} and \
                 shard_count = {}; these keys cannot change",
                archive.config.url, stored.record_format, stored.start_position, stored.shard_count
            )));
        }
        Ok(archive)
    }

    async fn adopt_identity(mut self) -> Result<Self, ArchiveError> {
        let body = match self.find_body(&IDENTITY_PATH.into()).await {
            Ok(Some(body)) => body,
            Ok(None) => return Err(ArchiveError::NotCreated { url: self.config.url }),
            Err(ArchiveError::ForeignObject { id, .. }) => {
                return Err(ArchiveError::OtherCluster { owner: id, cluster_id: self.cluster_id });
            }
            Err(error) => return Err(error),
        };
        let stored: Identity = serde_json::from_slice(&body)
            .map_err(|error| ArchiveError::corrupt(IDENTITY_PATH, error))?;
        self.backend.identity_body = Some(body);
        if self.identity.archive_id != stored.archive_id {
            self.lineage_cache = Arc::default();
        }
        self.identity = stored;
        Ok(self)
    }

    /// Returns whether the archive has all its pages at the start position. It must be an import.
    pub async fn is_import_complete(&self) -> Result<bool, ArchiveError> {
        self.has_marker(IMPORT_COMPLETE_PATH).await
    }

    pub(crate) async fn has_marker(&self, path: &str) -> Result<bool, ArchiveError> {
        match self.find_body(&path.into()).await {
            // The object has no body, and its write starts only after what it marks.
            Err(ArchiveError::Corrupt { .. }) => Ok(true),
            // It is a late write of an earlier archive on the prefix.
            Err(ArchiveError::ForeignObject { .. }) => Ok(false),
            result => Ok(result?.is_some()),
        }
    }

    pub(crate) async fn write_marker(&self, path: &str) -> Result<(), ArchiveError> {
        self.write_body(&path.into(), &[], PutMode::Overwrite).await
    }

    pub(crate) async fn mark_import_complete(&self) -> Result<(), ArchiveError> {
        // An earlier run may have crashed before its last manifest was durable.
        self.backend.sync_directory(&MANIFEST_DIRECTORY.into()).await?;
        self.write_marker(IMPORT_COMPLETE_PATH).await?;
        if self.identity.source.is_some() {
            self.backend.delete(&SOURCE_LINKED_PATH.into()).await?;
            self.backend.delete(&SOURCE_PINNED_PATH.into()).await?;
        }
        Ok(())
    }

    /// Returns every shard.
    pub fn list_shards(&self) -> ShardSet {
        ShardSet((0..self.identity.shard_count).map(ShardId).collect())
    }

    /// Returns this archive, or its successor from `archive create`. Another import, restore or
    /// branch on the prefix is another cluster, even with the same `cluster_id`.
    async fn load_current_identity(&self) -> Result<Self, ArchiveError> {
        let current = self.clone().load_identity().await?;
        if current.get_id() != self.get_id() && current.identity.import_source.is_some() {
            let url = &self.config.url;
            return Err(ArchiveError::Invalid(format!(
                "the archive at {url} has been replaced by that of another cluster"
            )));
        }
        Ok(current)
    }

    /// Stores or replaces a small object. `/` in `name` separates directories.
    pub async fn put_object(&self, name: &str, contents: Bytes) -> Result<(), ArchiveError> {
        let archive = self.load_current_identity().await?;
        archive.write_body(&build_object_path(name)?, &contents, PutMode::Overwrite).await?;
        if archive.is_copied_by_restore(name) {
            archive.update_object_index(name, true).await?;
        }
        Ok(())
    }

    /// Returns the contents of an object from [`Self::put_object`], if it exists.
    pub async fn get_object(&self, name: &str) -> Result<Option<Bytes>, ArchiveError> {
        self.find_body(&build_object_path(name)?).await
    }

    /// Returns the full names of the objects under `directory`, sorted. `""` lists them all.
    pub async fn list_objects(&self, directory: &str) -> Result<Vec<String>, ArchiveError> {
        let paths = self.backend.list_descendants(&build_object_path(directory)?).await?;
        Ok(paths
            .iter()
            .map(|path| path.as_ref()[OBJECT_DIRECTORY.len() + 1..].to_owned())
            .collect())
    }

    /// Deletes an object from [`Self::put_object`], if it exists.
    pub async fn delete_object(&self, name: &str) -> Result<(), ArchiveError> {
        let (path, archive) = (build_object_path(name)?, self.load_current_identity().await?);
        if self.is_copied_by_restore(name) {
            archive.update_object_index(name, false).await?;
        }
        self.backend.delete(&path).await
    }

    /// Returns the sorted objects that are directly under `path`.
    pub(crate) async fn list_directory(
        &self,
        path: &Path,
    ) -> Result<Vec<ObjectMeta>, ArchiveError> {
        self.backend.list_objects(path, None).await
    }

    /// Returns the sorted paths under each of `directories`, which it lists in parallel.
    pub(crate) async fn list_directories(
        &self,
        directories: Vec<Path>,
    ) -> Result<Vec<Vec<Path>>, ArchiveError> {
        let list_paths = |directory| async move {
            let objects = self.list_directory(&directory).await?;
            Ok(objects.into_iter().map(|object| object.location).collect())
        };
        let listings = stream::iter(directories).map(list_paths);
        listings.buffered(MAX_SMALL_REQUESTS_IN_FLIGHT).try_collect().await
    }

    pub(crate) async fn read_body(&self, path: &Path) -> Result<Bytes, ArchiveError> {
        self.get_envelope(path).extract_body(self.backend.get(path, None).await?, path)
    }

    /// Returns the non-empty range `bytes` of the object at `path`.
    pub(crate) async fn read_exact_range(
        &self,
        path: &Path,
        bytes: Range<u64>,
    ) -> Result<Bytes, ArchiveError> {
        let contents = self.backend.get(path, Some(bytes.clone())).await?;
        if contents.len() as u64 != bytes.end - bytes.start {
            return Err(ArchiveError::corrupt(path, "it is truncated"));
        }
        Ok(contents)
    }

    pub(crate) async fn find_body(&self, path: &Path) -> Result<Option<Bytes>, ArchiveError> {
        match self.read_body(path).await {
            Err(ArchiveError::Missing { .. }) => Ok(None),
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

    pub(crate) async fn write_body(
        &self,
        path: &Path,
        body: &[u8],
        mode: PutMode,
    ) -> Result<(), ArchiveError> {
        let mut bytes = Vec::new();
        self.get_envelope(path).append_plain(&mut bytes, body, path);
        self.backend.put(path, bytes, mode).await.map(drop)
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
