//! Opens the object store that an `[archive]` table names, and writes objects durably.
//!
//! S3 always gets an explicit endpoint and static keys, so no request goes to any other address.

use std::fs::{self, File};
use std::io;
use std::path::{Path as FilePath, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, PutMode, RetryConfig};
use serde::Deserialize;
use surgepage_protocol::config::{ArchiveConfig, read_text};

use crate::ArchiveError;
use crate::archive::IDENTITY_PATH;
use crate::direct_write::write_direct;

/// Holds the objects of a directory archive while they are written.
pub const STAGING_DIRECTORY: &str = "staging";

/// Enough parallel requests for 700 MB/s at 60 MB/s for each connection.
pub const MAX_WRITES_IN_FLIGHT: usize = 12;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    access_key_id: String,
    secret_access_key: String,
}

/// An object store whose root is the archive's prefix.
#[derive(Clone)]
pub struct Backend {
    pub store: Arc<dyn ObjectStore>,
    /// The root, if it is a directory.
    directory: Option<PathBuf>,
}

impl Backend {
    /// Opens the store without a request. With `may_create`, a missing directory is created.
    pub fn open(config: &ArchiveConfig, may_create: bool) -> Result<Self, ArchiveError> {
        config.validate().map_err(ArchiveError::Invalid)?;
        let (scheme, location) = config.url.split_once("://").unwrap_or_default();
        match config
            .endpoint
            .as_ref()
            .zip(config.credentials_file.as_ref())
            .filter(|_| scheme == "s3")
        {
            None => {
                let directory = PathBuf::from(location);
                if may_create {
                    fs::create_dir_all(&directory).map_err(ArchiveError::for_file(&directory))?;
                } else if !directory.exists() {
                    return Err(ArchiveError::NotCreated { url: config.url.clone() });
                }
                let store = LocalFileSystem::new_with_prefix(&directory)?;
                let store = Arc::new(store.with_automatic_cleanup(true));
                Ok(Self { store, directory: Some(directory) })
            }
            Some((endpoint, credentials_file)) => {
                let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
                let store = configure_s3(config, endpoint, credentials_file)?
                    .with_bucket_name(bucket)
                    .build()?;
                Ok(Self { store: Arc::new(PrefixStore::new(store, prefix)), directory: None })
            }
        }
    }

    /// A directory may share its disk with page reads, so it takes one write at a time.
    pub fn get_max_writes_in_flight(&self) -> usize {
        if self.directory.is_some() { 1 } else { MAX_WRITES_IN_FLIGHT }
    }

    /// Fails if a directory archive has disappeared. It would otherwise read as an empty one, from
    /// which retention would conclude that no snapshot needs the packs.
    pub fn check_mounted(&self) -> Result<(), ArchiveError> {
        let Some(root) = &self.directory else { return Ok(()) };
        check_identity_file(root).map_err(ArchiveError::for_file(root))
    }

    /// Returns the directories that are directly under `path`.
    pub async fn list_subdirectories(&self, path: &Path) -> Result<Vec<Path>, ArchiveError> {
        let listing = self.store.list_with_delimiter(Some(path)).await?;
        self.check_mounted().map(|()| listing.common_prefixes)
    }

    /// Writes an object atomically and durably. With [`PutMode::Create`], an existing object is
    /// kept and the call succeeds.
    pub async fn put(
        &self,
        path: &Path,
        bytes: Vec<u8>,
        mode: PutMode,
    ) -> Result<(), ArchiveError> {
        let Some(root) = self.directory.clone() else {
            return match self.store.put_opts(path, bytes.into(), mode.clone().into()).await {
                Err(object_store::Error::AlreadyExists { .. }) if mode == PutMode::Create => Ok(()),
                result => Ok(result.map(drop)?),
            };
        };
        let destination = root.join(path.as_ref());
        let write = move || {
            write_file(&root, &destination, &bytes, &mode)
                .map_err(ArchiveError::for_file(&destination))
        };
        tokio::task::spawn_blocking(write).await.map_err(object_store::Error::from)?
    }
}

fn configure_s3(
    config: &ArchiveConfig,
    endpoint: &str,
    credentials_file: &FilePath,
) -> Result<AmazonS3Builder, ArchiveError> {
    let to_error = ArchiveError::for_file(credentials_file);
    let text = File::open(credentials_file).and_then(read_text).map_err(&to_error)?;
    // The full TOML error quotes the line, which may hold the secret.
    let credentials: Credentials =
        toml::from_str(&text).map_err(|error| to_error(io::Error::other(error.message())))?;
    // Nodes retry by themselves, and report an outage only once a request has failed.
    let retry_timeout = Duration::from_secs(10);
    Ok(AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(endpoint.starts_with("http://"))
        // TLS already protects the payload.
        .with_unsigned_payload(endpoint.starts_with("https://"))
        .with_region(config.region.as_deref().unwrap_or("us-east-1"))
        .with_access_key_id(credentials.access_key_id)
        .with_secret_access_key(credentials.secret_access_key)
        .with_retry(RetryConfig { max_retries: 5, retry_timeout, ..RetryConfig::default() }))
}

fn check_identity_file(root: &FilePath) -> io::Result<()> {
    if fs::exists(root.join(IDENTITY_PATH))? {
        return Ok(());
    }
    Err(io::Error::other("the archive has disappeared; is its file system mounted?"))
}

/// Like [`fs::create_dir_all`], but never creates `root`, which may have just disappeared.
fn create_subdirectory(root: &FilePath, directory: &FilePath) -> io::Result<()> {
    let Some(parent) = directory.parent().filter(|_| directory != root) else { return Ok(()) };
    create_subdirectory(root, parent)?;
    match fs::create_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

fn write_file(
    root: &FilePath,
    destination: &FilePath,
    bytes: &[u8],
    mode: &PutMode,
) -> io::Result<()> {
    if *destination != root.join(IDENTITY_PATH) {
        check_identity_file(root)?;
    }
    let staging_directory = root.join(STAGING_DIRECTORY);
    create_subdirectory(root, &staging_directory)?;
    let staged = tempfile::NamedTempFile::new_in(staging_directory)?;
    write_direct(staged.as_file(), 0, bytes)?;
    staged.as_file().set_len(bytes.len() as u64)?;
    staged.as_file().sync_all()?;
    let directory = destination.parent().unwrap_or(root);
    create_subdirectory(root, directory)?;
    let persisted = match mode {
        PutMode::Create => staged.persist_noclobber(destination),
        _ => staged.persist(destination),
    };
    if let Err(failure) = persisted
        && failure.error.kind() != io::ErrorKind::AlreadyExists
    {
        return Err(failure.error);
    }
    let mut directories = directory.ancestors().take_while(|ancestor| ancestor.starts_with(root));
    directories.try_for_each(|directory| File::open(directory)?.sync_all())?;
    // After an unmount since the first check, the object is in the mount point's own file system.
    check_identity_file(root)
}
