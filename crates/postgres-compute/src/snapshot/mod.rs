//! Metadata snapshots: everything that a new compute node needs besides pages and WAL.
//!
//! A snapshot is copied after a checkpoint, while the server runs, as a base backup is. Crash
//! recovery from that checkpoint makes it consistent once it has replayed all WAL that was inserted
//! during the copy. Files that WAL does not cover are in the [`DurableState`].

mod deferred;
mod download;
mod durable_state;
mod file_set;
mod lineage_filter;
mod listing;
mod local_copy;
mod local_objects;
mod log_record;
mod mirror;
mod objects;
mod prepared_transactions;
mod recovery_wal;
mod replica_objects;
mod retention;
mod shutdown;
mod store;
mod stream_state;
mod timeline;
mod unnamed_manifests;
mod upload;
mod user_file_history;
mod version_1;

use std::fs;
use std::path::Path;

pub use deferred::get_segment_cache_directory;
pub use download::{create_complete_file, create_relation_files};
pub use durable_state::{DurableState, PrimaryId, StateVersion};
pub use file_set::{
    ChunkId, Contents, FileSet, FileVersion, PIECE_BYTES, compute_digests, list_changed_paths,
    list_chunks,
};
pub use listing::{FileKind, ListedFile, classify_path, list_files, list_node_files};
pub use local_copy::{LocalCopy, LocalState};
pub use local_objects::LocalObjects;
pub use log_record::{LogRecord, LoggedState, MAX_SLOT_WAL_BYTES};
use prepared_transactions::{capture_prepared_transactions, is_prepared_transaction};
pub use prepared_transactions::{exclude_incomplete_prepared_transactions, parse_prepared_xid};
pub use recovery_wal::LocalWal;
pub use retention::{ChunkReferences, ProtectedChunks};
use serde::{Deserialize, Serialize};
pub use shutdown::ShutdownFiles;
pub use store::{MetadataStore, is_damage};
pub use stream_state::StreamEnd;
use surgepage_config::file_access::run_restricted;
use surgepage_format::{PAGE_SIZE, Position};
use surgepage_postgres::wal::WAL_PAGE_BYTES;
use surgepage_postgres::{Fork, RelationFile, SEGMENT_BLOCKS, WalIdentity};
use surgepage_postgres_preload::message::REPAIR_START_PATH;
pub use upload::{MAX_INLINE_FILE_BYTES, compute_local_digest, read_identical_file};

use crate::control_file::{CONTROL_FILE_PATH, ControlFile};
use crate::error::{Result, WithPath};
use crate::symbolic_links::refuse_links;
use crate::wal_directory::WalDirectory;

#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    pub identity: WalIdentity,
    /// Where recovery starts.
    pub redo_start: Position,
    /// The WAL before `redo_start` that recovery validates: the start of its segment and its page.
    wal_headers: Vec<(Position, Vec<u8>)>,
    /// The database's files. All forks but init forks are only lengths.
    pub files: FileSet,
    /// The user's files at the time. They apply to a cluster that has no durable state yet.
    pub user_files: FileSet,
    /// The durable state at the time. If the archive has only an older one, it is damaged.
    pub state_version: Option<StateVersion>,
    pub shutdown: Option<ShutdownFiles>,
}

impl Snapshot {
    /// Archives the database's `files`, which must have been listed after `control_file` was read.
    pub async fn capture(
        store: &MetadataStore,
        data_directory: &Path,
        control_file: ControlFile,
        files: Vec<ListedFile>,
        previous_files: &FileSet,
    ) -> Result<Self> {
        let (identity, redo_start) = (control_file.get_identity(), control_file.get_redo_start());
        let path = data_directory.to_owned();
        let (prepared_files, files): (Vec<_>, Vec<_>) =
            files.into_iter().partition(is_prepared_transaction);
        let (wal_headers, (mut files, copied_files)) = run_blocking(move || {
            Ok((read_wal_headers(&path, identity, redo_start)?, separate_holes(files)))
        })
        .await?;
        files.extend(
            capture_prepared_transactions(data_directory, prepared_files, previous_files).await?,
        );
        files.extend(store.upload_files(data_directory, &copied_files, previous_files).await?);
        let control_file = Contents::from_bytes(&control_file.encode_as_crashed())?;
        files.insert(CONTROL_FILE_PATH.to_owned(), control_file);
        let (user_files, state_version, shutdown) = Default::default();
        Ok(Self { identity, redo_start, wal_headers, files, user_files, state_version, shutdown })
    }

    /// Returns the file [`REPAIR_START_PATH`], which only a read node's snapshot of a stream has.
    pub fn find_repair_start(&self) -> Option<&Contents> {
        self.files.get(REPAIR_START_PATH)
    }

    pub fn list_file_sets(&self) -> Vec<&FileSet> {
        let shutdown_files = self.shutdown.iter().map(|shutdown| &shutdown.files);
        [&self.files, &self.user_files].into_iter().chain(shutdown_files).collect()
    }

    /// Adds the database's files to `data_directory`, except for sparse relation files, old SLRU
    /// segments and the WAL from `redo_start` on. A failed download adds nothing.
    async fn restore(&self, store: &MetadataStore, data_directory: &Path) -> Result<()> {
        let staging = create_staging_directory(data_directory)?;
        let mut files = store.select_initial_files(&self.files, data_directory).await?;
        files.retain(|path, contents| {
            path != REPAIR_START_PATH && !matches!(contents, Contents::Hole { .. })
        });
        store.download_files(staging.path(), &files).await?;
        for name in self.files.keys().filter(|path| !path.contains('/')) {
            let path = data_directory.join(name);
            fs::rename(staging.path().join(name), &path).with_path(&path)?;
        }
        let mut wal_directory = WalDirectory::open_for_writing(data_directory, self.identity);
        self.wal_headers.iter().try_for_each(|(start, bytes)| wal_directory.write_at(*start, bytes))
    }
}

/// Creates a temporary directory among the transient files of `data_directory`.
pub fn create_staging_directory(data_directory: &Path) -> Result<tempfile::TempDir> {
    let parent = data_directory.join("surgepage");
    refuse_links(&parent).with_path(&parent)?;
    fs::create_dir_all(&parent).and_then(|()| tempfile::tempdir_in(&parent)).with_path(&parent)
}

/// Runs `action` on a blocking thread, since the runtime's own thread serves commits. In an
/// agent, it has only the rights of PostgreSQL's account.
pub async fn run_blocking<T: Send + 'static>(
    action: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(|| run_restricted(action)).await.map_err(std::io::Error::from)?
}

fn read_wal_headers(
    data_directory: &Path,
    identity: WalIdentity,
    redo_start: Position,
) -> Result<Vec<(Position, Vec<u8>)>> {
    let mut wal_directory = WalDirectory::open_for_reading(data_directory, identity);
    let read_header = |alignment: u64| {
        let offset = redo_start.0 % alignment;
        let start = Position(redo_start.0 - offset);
        let mut bytes = vec![0; offset.min(WAL_PAGE_BYTES) as usize];
        wal_directory.read_at(start, &mut bytes).map(|()| (start, bytes))
    };
    [identity.segment_bytes.into(), WAL_PAGE_BYTES].into_iter().map(read_header).collect()
}

/// Splits `files` into the relation files of which only lengths are kept, and the files to copy.
fn separate_holes(files: Vec<ListedFile>) -> (FileSet, Vec<ListedFile>) {
    let (mut holes, mut copied_files) = (FileSet::new(), Vec::new());
    for file in files.into_iter().filter(|file| file.path != CONTROL_FILE_PATH) {
        match (file.length, get_fork(&file.path)) {
            (Some(length), Some(fork)) if fork != Fork::Init => {
                holes.insert(file.path, Contents::Hole { length });
            }
            _ => copied_files.push(file),
        }
    }
    empty_inactive_segments(&mut holes);
    (holes, copied_files)
}

/// Empties each segment that follows an incomplete one. A listing can see the old length of a later
/// segment and the truncated length of an earlier one, and replay then skips that truncation.
fn empty_inactive_segments(holes: &mut FileSet) {
    const SEGMENT_BYTES: u64 = SEGMENT_BLOCKS as u64 * PAGE_SIZE as u64;
    let mut segments = Vec::from_iter(holes.iter_mut().filter_map(|(path, contents)| {
        let Contents::Hole { length } = contents else { return None };
        Some((RelationFile::parse_path(path)?, length))
    }));
    segments.sort_unstable_by_key(|(segment, _)| *segment);
    let mut active_segment = None;
    for ((file, first_block), length) in segments {
        if first_block > 0 && active_segment != Some((file, first_block)) {
            *length = 0;
        }
        let next_block =
            first_block.checked_add(SEGMENT_BLOCKS).filter(|_| *length >= SEGMENT_BYTES);
        active_segment = next_block.map(|block| (file, block));
    }
}

fn get_fork(path: &str) -> Option<Fork> {
    RelationFile::parse_path(path).map(|(file, _)| file.fork)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_keeps_no_length_past_a_truncated_segment() -> anyhow::Result<()> {
        const FULL: u64 = 1 << 30;
        let directory = tempfile::tempdir()?;
        let mut lengths = vec![("7".to_owned(), FULL, FULL), ("7.1".to_owned(), 8192, 8192)];
        lengths.extend([("7.2".to_owned(), FULL, 0), ("7.3".to_owned(), 8192, 0)]);
        lengths.push(("8".to_owned(), FULL, FULL));
        lengths.extend((1..12).map(|index| (format!("8.{index}"), FULL, FULL)));
        fs::create_dir_all(directory.path().join("base/5"))?;
        for (name, length, _) in &lengths {
            fs::File::create(directory.path().join("base/5").join(name))?.set_len(*length)?;
        }
        let files = list_files(directory.path(), FileKind::Database, true)?;
        let (holes, _) = separate_holes(files);
        for (name, _, length) in lengths {
            assert!(holes[&format!("base/5/{name}")] == Contents::Hole { length }, "{name}");
        }
        Ok(())
    }
}
