//! Every request to the object store that an `[archive]` table names, with timeouts and retries.
//!
//! No call blocks its thread, even if the file system of a directory archive hangs.

mod buffer_pool;
mod credentials;
mod directory;
mod hedging;
mod reply_check;
mod retry;
mod s3;
#[cfg(test)]
mod tests;
mod write_order;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
pub use directory::STAGING_DIRECTORY;
use futures_util::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    GetOptions, GetResult, GetResultPayload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode,
    PutPayload,
};
use surgepage_config::ArchiveConfig;

pub use self::buffer_pool::BufferPool;
use self::hedging::{Hedging, RequestClass};
use self::retry::{STALL_TIMEOUT, collect_items, wait_for_reply};
pub use self::write_order::{WriteOrder, WriteSequence};
use crate::ArchiveError;
use crate::paths::{
    IDENTITY_PATH, LOG_DIRECTORY, MANIFEST_DIRECTORY, OWNER_DIRECTORY, TOMBSTONE_PATH,
};

/// Enough parallel segments for 880 MB/s, at 50 ms for each request and 60 MB/s for each connection.
pub const MAX_WRITES_IN_FLIGHT: usize = 20;

/// Enough parallel segments for 1 GB/s, at 2 ms for each chunk that a network file system writes.
const MAX_DIRECTORY_SEGMENTS_IN_FLIGHT: usize = 8;

/// How many listings, deletions or small reads run at once.
pub const MAX_SMALL_REQUESTS_IN_FLIGHT: usize = 64;

/// An upload shows no progress before its reply, so its first attempt also gets the time for its
/// bytes at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 128 << 10;

/// A reply's stated length is trusted up to this size.
const MAX_PREALLOCATED_BYTES: u64 = 64 << 20;

/// How long a request is retried after its first failure, unless the caller sets another time.
const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(5);

/// The reads of objects through one opened archive and its clones.
#[derive(Debug, Default)]
pub struct ReadCounters {
    /// How many succeeded.
    pub request_count: AtomicU64,
    /// The bytes that they returned.
    pub byte_count: AtomicU64,
}

/// An object store whose root is the archive's prefix.
#[derive(Clone)]
pub struct Backend {
    store: Arc<dyn ObjectStore>,
    /// The root, if it is a directory.
    directory: Option<PathBuf>,
    hedging: Option<Arc<Hedging>>,
    pub retry_timeout: Duration,
    /// Whether every write and deletion fails without a request.
    pub is_read_only: bool,
    /// The body of the opened archive's `identity`. A write is repeated only while that is stored.
    pub identity_body: Option<Bytes>,
    pub read_counters: Arc<ReadCounters>,
    /// Provides the buffers of reads.
    pub buffer_pool: BufferPool,
}

impl Backend {
    /// Opens the store without a request. With `may_create`, a missing directory is created.
    pub async fn open(config: ArchiveConfig, may_create: bool) -> Result<Self, ArchiveError> {
        config.validate().map_err(ArchiveError::Invalid)?;
        run_blocking(move || {
            let (scheme, location) = config.url.split_once("://").unwrap_or_default();
            if let ("s3", Some(endpoint)) = (scheme, &config.endpoint) {
                let store = s3::open_store(&config, location, endpoint)?;
                let hedging = Some(Arc::new(Hedging::new()));
                return Ok(Self { hedging, ..Self::new(store, None) });
            }
            let root = PathBuf::from(location);
            if may_create {
                directory::create_root(&root).map_err(ArchiveError::for_file(&root))?;
            } else if !root.try_exists().map_err(ArchiveError::for_file(&root))? {
                return Err(ArchiveError::NotCreated { url: config.url });
            }
            let store = LocalFileSystem::new_with_prefix(&root)?.with_automatic_cleanup(true);
            Ok(Self::new(store, Some(root)))
        })
        .await
    }

    fn new(store: impl ObjectStore, directory: Option<PathBuf>) -> Self {
        let (store, read_counters) = (Arc::new(store), Arc::default());
        Self {
            store,
            directory,
            hedging: None,
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            is_read_only: false,
            identity_body: None,
            read_counters,
            buffer_pool: BufferPool::default(),
        }
    }

    /// A directory may share its disk with page reads, so a snapshot or a run writes one object
    /// at a time.
    pub fn get_max_writes_in_flight(&self) -> usize {
        if self.directory.is_some() { 1 } else { MAX_WRITES_IN_FLIGHT }
    }

    /// Returns how many segments are uploaded at once if the log's rate needs it. S3 gets twice as
    /// many as other writes, to catch up after a stall (journal/design/archive/slow-requests.md).
    pub fn get_max_segments_in_flight(&self) -> usize {
        match self.directory {
            Some(_) => MAX_DIRECTORY_SEGMENTS_IN_FLIGHT,
            None => 2 * MAX_WRITES_IN_FLIGHT,
        }
    }

    /// Returns whether [`Self::put_in_order`] keeps the order.
    pub fn publishes_in_order(&self) -> bool {
        self.directory.is_some()
    }

    /// Fails if a directory archive has disappeared. It would otherwise read as an empty one, from
    /// which retention would conclude that no snapshot needs the packs.
    pub async fn check_mounted(&self) -> Result<(), ArchiveError> {
        let Some(root) = self.directory.clone() else { return Ok(()) };
        run_blocking(move || directory::check_mounted(&root).map_err(ArchiveError::for_file(&root)))
            .await
    }

    /// Returns whether the root holds log, snapshots or owners, with or without an identity.
    /// It fails on a store without conditional writes.
    pub async fn has_archive_directory(&self) -> Result<bool, ArchiveError> {
        let names = [LOG_DIRECTORY, MANIFEST_DIRECTORY, OWNER_DIRECTORY];
        if let Some(root) = self.directory.clone() {
            // An upload to a replaced archive can leave empty directories in its successor.
            let check_directory = move |is_found, name: &str| {
                let result = directory::holds_object(&root, &name.into());
                Ok(is_found || result.map_err(ArchiveError::for_file(&root.join(name)))?)
            };
            return run_blocking(move || names.into_iter().try_fold(false, check_directory)).await;
        }
        // Some servers create a bucket at its first write, and cannot list it before.
        let path = Path::from(STAGING_DIRECTORY).join(uuid::Uuid::new_v4().to_string());
        self.put(&path, Vec::new(), PutMode::Overwrite).await?;
        let ignores_condition = self.put(&path, Vec::new(), PutMode::Create).await;
        let deletion = self.delete(&path).await;
        if ignores_condition? {
            let reason =
                "the object store ignores If-None-Match, so it cannot enforce the archive's owner";
            return Err(ArchiveError::Invalid(reason.to_owned()));
        }
        deletion?;
        // A versioned bucket still lists a directory whose objects are all deleted.
        for directory in self.request_subdirectories(&Path::default()).await? {
            if names.contains(&directory.as_ref())
                && !self.list_descendants(&directory).await?.is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the sorted directories that are directly under `path`.
    pub async fn list_subdirectories(&self, path: &Path) -> Result<Vec<Path>, ArchiveError> {
        let mut directories = self.request_subdirectories(path).await?;
        directories.sort();
        self.check_mounted().await.map(|()| directories)
    }

    async fn request_subdirectories(&self, path: &Path) -> Result<Vec<Path>, ArchiveError> {
        if let Some(root) = &self.directory {
            return Ok(list_entries(root.clone(), path.clone(), None).await?.1);
        }
        let list = |timeout| wait_for_reply(timeout, self.store.list_with_delimiter(Some(path)));
        Ok(self.retry_read(RequestClass::new("LIST", path, 0), list).await?.common_prefixes)
    }

    /// Returns the sorted objects that are directly under `path`, or with `offset`, those that sort
    /// after it. Deeper objects may belong to another archive.
    pub async fn list_objects(
        &self,
        path: &Path,
        offset: Option<&Path>,
    ) -> Result<Vec<ObjectMeta>, ArchiveError> {
        let list = |timeout| match offset {
            Some(offset) => collect_items(timeout, self.store.list_with_offset(Some(path), offset)),
            None => collect_items(timeout, self.store.list(Some(path))),
        };
        let mut objects = match &self.directory {
            Some(root) => list_entries(root.clone(), path.clone(), offset.cloned()).await?.0,
            None => self.retry_read(RequestClass::new("LIST", path, 0), list).await?,
        };
        objects.retain(|object| object.location.parent().as_ref() == Some(path));
        objects.sort_by(|left, right| left.location.cmp(&right.location));
        self.check_mounted().await.map(|()| objects)
    }

    /// Returns the sorted paths of the objects at any depth under `path`.
    pub async fn list_descendants(&self, path: &Path) -> Result<Vec<Path>, ArchiveError> {
        let mut objects = Vec::new();
        if let Some(root) = &self.directory {
            let mut directories = vec![path.clone()];
            while let Some(directory) = directories.pop() {
                let (files, subdirectories) = list_entries(root.clone(), directory, None).await?;
                objects.extend(files);
                directories.extend(subdirectories);
            }
        } else {
            let list = |timeout| collect_items(timeout, self.store.list(Some(path)));
            objects = self.retry_read(RequestClass::new("LIST", path, 0), list).await?;
            // S3 tools write empty objects as directory markers.
            objects.retain(|object| object.size > 0);
        }
        let mut paths: Vec<_> = objects.into_iter().map(|object| object.location).collect();
        paths.sort();
        self.check_mounted().await.map(|()| paths)
    }

    /// Returns the files that this archive's writers have left in [`STAGING_DIRECTORY`].
    pub async fn list_staged_objects(&self) -> Result<Vec<Path>, ArchiveError> {
        let is_staged = |name: &str| {
            name.starts_with(directory::STAGED_FILE_PREFIX) || uuid::Uuid::try_parse(name).is_ok()
        };
        let objects = self.list_objects(&STAGING_DIRECTORY.into(), None).await?;
        let paths = objects.into_iter().map(|object| object.location);
        Ok(paths.filter(|path| path.filename().is_some_and(is_staged)).collect())
    }

    /// Makes the listed objects in the directory `path` durable. In a directory archive, an object
    /// is visible before its writer has synced it, and stays so if that fails.
    pub async fn sync_directory(&self, path: &Path) -> Result<(), ArchiveError> {
        let Some(root) = self.directory.clone() else { return Ok(()) };
        let directory = root.join(path.as_ref());
        run_blocking(move || {
            directory::sync_directory(&root, &directory).map_err(ArchiveError::for_file(&directory))
        })
        .await
    }

    /// Returns the object at `path`, or a non-empty `range` of it.
    pub async fn get(&self, path: &Path, range: Option<Range<u64>>) -> Result<Bytes, ArchiveError> {
        let download = |timeout| self.download_object(path, range.clone(), timeout);
        let byte_count = range.as_ref().map_or(0, |range| range.end - range.start);
        let bytes = self.retry_read(RequestClass::new("GET", path, byte_count), download).await?;
        self.read_counters.request_count.fetch_add(1, Relaxed);
        self.read_counters.byte_count.fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes)
    }

    async fn download_object(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        timeout: Duration,
    ) -> Result<Bytes, ArchiveError> {
        let options = GetOptions::new().with_range(range.clone());
        match wait_for_reply(timeout, self.store.get_opts(path, options)).await {
            Ok(GetResult { payload: GetResultPayload::File(file, path), range, .. }) => {
                let buffer = self.buffer_pool.take_buffer((range.end - range.start) as usize);
                let read = move || {
                    directory::read_range(&file, range, buffer).map_err(|error| {
                        let source = ArchiveError::File { path, error }.into();
                        object_store::Error::Generic { store: "directory", source }.into()
                    })
                };
                run_blocking(read).await.map(|buffer| self.buffer_pool.share_buffer(buffer))
            }
            Ok(reply) => {
                let byte_count = (reply.range.end - reply.range.start).min(MAX_PREALLOCATED_BYTES);
                let (mut body, mut chunks) =
                    (self.buffer_pool.take_buffer(byte_count as usize), reply.into_stream());
                body.clear();
                while let Some(chunk) = wait_for_reply(timeout, chunks.try_next()).await? {
                    body.extend_from_slice(&chunk);
                }
                Ok(self.buffer_pool.share_buffer(body))
            }
            Err(ArchiveError::Store(object_store::Error::NotFound { .. })) => {
                self.confirm_absence(path, timeout).await?;
                Err(ArchiveError::Missing { object: path.to_string() })
            }
            Err(error) => {
                // The library has no distinct error for a range past the end.
                if let (Some(range), ArchiveError::Store(_)) = (range, &error)
                    && let Ok(object) = wait_for_reply(timeout, self.store.head(path)).await
                    && object.size < range.end
                {
                    return Err(ArchiveError::corrupt(path, "it is truncated"));
                }
                Err(error)
            }
        }
    }

    /// Returns the metadata of the object at `path`, if it exists.
    pub async fn find_metadata(&self, path: &Path) -> Result<Option<ObjectMeta>, ArchiveError> {
        let request = |timeout| async move {
            match wait_for_reply(timeout, self.store.head(path)).await {
                Err(ArchiveError::Store(object_store::Error::NotFound { .. })) => {
                    self.confirm_absence(path, timeout).await.map(|()| None)
                }
                result => result.map(Some),
            }
        };
        self.retry_read(RequestClass::new("HEAD", path, 0), request).await
    }

    /// Fails if `path` may exist although its request has found nothing: a directory can be
    /// unmounted, and a gateway can answer 404 for an object that it lists.
    async fn confirm_absence(&self, path: &Path, timeout: Duration) -> Result<(), ArchiveError> {
        let precedes_archive = [IDENTITY_PATH, TOMBSTONE_PATH].contains(&path.as_ref());
        if self.directory.is_some() {
            return if precedes_archive { Ok(()) } else { self.check_mounted().await };
        }
        match self.check_unlisted(path, timeout).await {
            // Some servers create a bucket at its first write. The library has no distinct error.
            Err(error) if precedes_archive && error.to_string().contains("NoSuchBucket") => Ok(()),
            result => result,
        }
    }

    async fn check_unlisted(&self, path: &Path, timeout: Duration) -> Result<(), ArchiveError> {
        let mut offset = path.to_string();
        offset.pop();
        let mut objects = self.store.list_with_offset(path.parent().as_ref(), &offset.into());
        while let Some(object) = wait_for_reply(timeout, objects.try_next()).await?
            && object.location <= *path
        {
            if object.location == *path && object.size > 0 {
                let source = format!("status 404 for the listed object {path}").into();
                return Err(object_store::Error::Generic { store: "S3", source }.into());
            }
        }
        Ok(())
    }

    /// Writes an object atomically and durably. It returns `false` if `mode` is
    /// [`PutMode::Create`] and the object exists, which an earlier attempt may have caused.
    pub async fn put(
        &self,
        path: &Path,
        bytes: impl Into<Bytes>,
        mode: PutMode,
    ) -> Result<bool, ArchiveError> {
        self.put_in_order(path, bytes.into(), mode, WriteOrder::default()).await
    }

    /// Like [`Self::put`]. In a directory, the object appears only after those before `order`.
    pub async fn put_in_order(
        &self,
        path: &Path,
        bytes: Bytes,
        mode: PutMode,
        order: WriteOrder,
    ) -> Result<bool, ArchiveError> {
        self.check_writable(path)?;
        if let Some(root) = self.directory.clone() {
            let destination = root.join(path.as_ref());
            return run_blocking(move || {
                directory::write_file(&root, &destination, &bytes, &mode, order)
                    .map_err(ArchiveError::for_file(&destination))
            })
            .await;
        }
        let transfer_time = Duration::from_secs(bytes.len() as u64 / MIN_UPLOAD_BYTES_PER_SECOND);
        // A cancelled attempt can still be stored later, which is harmless only for a new segment.
        let class = (mode == PutMode::Create && path.prefix_matches(&LOG_DIRECTORY.into()))
            .then(|| RequestClass::new("PUT", path, bytes.len() as u64));
        let payload = PutPayload::from(bytes);
        let is_repeated = AtomicBool::new(false);
        let upload = |timeout| {
            let (payload, options) = (payload.clone(), mode.clone().into());
            let is_repeated = is_repeated.swap(true, Relaxed);
            async move {
                if is_repeated {
                    self.check_identity_body(timeout).await?;
                }
                wait_for_reply(timeout, self.store.put_opts(path, payload, options)).await
            }
        };
        match self.retry_request(class, STALL_TIMEOUT + transfer_time, upload).await {
            Err(ArchiveError::Store(object_store::Error::AlreadyExists { .. }))
                if mode == PutMode::Create =>
            {
                Ok(false)
            }
            result => result.map(|_| true),
        }
    }

    fn check_writable(&self, path: &Path) -> Result<(), ArchiveError> {
        if self.is_read_only {
            return Err(ArchiveError::ReadOnly { object: path.to_string() });
        }
        Ok(())
    }

    /// Fails if the store has returned from an outage empty, or with another archive.
    async fn check_identity_body(&self, timeout: Duration) -> Result<(), ArchiveError> {
        let Some(body) = &self.identity_body else { return Ok(()) };
        if !self.download_object(&IDENTITY_PATH.into(), None, timeout).await?.ends_with(body) {
            return Err(ArchiveError::Invalid("the archive has been replaced".to_owned()));
        }
        Ok(())
    }

    /// Deletes the object at `path` durably, if it exists.
    pub async fn delete(&self, path: &Path) -> Result<(), ArchiveError> {
        self.check_writable(path)?;
        let delete = |timeout| wait_for_reply(timeout, self.store.delete(path));
        let start = Instant::now();
        match self.retry_request(None, STALL_TIMEOUT, delete).await {
            Err(ArchiveError::Store(object_store::Error::NotFound { .. })) => {}
            result => result?,
        }
        let Some(root) = self.directory.clone() else { return Ok(()) };
        let (file, deletion_time) = (root.join(path.as_ref()), start.elapsed());
        run_blocking(move || {
            directory::pause_after_deletion(deletion_time);
            directory::sync_deletion(&root, &file).map_err(ArchiveError::for_file(&file))
        })
        .await
    }
}

async fn list_entries(
    root: PathBuf,
    path: Path,
    offset: Option<Path>,
) -> Result<(Vec<ObjectMeta>, Vec<Path>), ArchiveError> {
    run_blocking(move || {
        directory::list_entries(&root, &path, offset.as_ref())
            .map_err(ArchiveError::for_file(&root.join(path.as_ref())))
    })
    .await
}

async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, ArchiveError> + Send + 'static,
) -> Result<T, ArchiveError> {
    let work = || surgepage_disk::run_blocking_work(work);
    tokio::task::spawn_blocking(work).await.map_err(object_store::Error::from)?
}
