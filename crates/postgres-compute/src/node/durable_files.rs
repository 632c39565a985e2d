//! Makes the files that WAL does not cover durable: configuration, other user files and slots.
//!
//! The library requests a save wherever PostgreSQL acknowledges a change of one. A background task
//! saves all other changes.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use surgepage_format::Position;
use surgepage_postgres_preload::message::{
    AUTO_CONFIGURATION_PATH, FAILURE, FileChange, INVALID_CONFIGURATION, REPAIR_START_PATH,
};
use tokio::sync::{Mutex, watch};

use super::busy_files::BusyFileMonitor;
use super::configuration_check::{ConfigurationChecker, is_configuration_file};
use super::postmaster::Launcher;
use super::slot_files::{install_replication_files, upload_replication_files};
use super::slot_limits::check_slots;
use super::tls_fallback;
use super::user_files::{UserFiles, upload_user_files};
use super::{NodeContext, archive_watcher};
use crate::control_file::ControlFile;
use crate::error::{Result, WithPath, refuse};
use crate::snapshot::{
    Contents, DurableState, FileKind, FileSet, FileVersion, MetadataStore, PIECE_BYTES, PrimaryId,
    ProtectedChunks, Snapshot, StateVersion, compute_digests, list_changed_paths, list_chunks,
    list_node_files,
};

/// How often configuration files are checked for edits.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often all other small files are.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// How long PostgreSQL waits for the archive before its statement fails.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct DurableFiles {
    user_files: UserFiles,
    checker: ConfigurationChecker,
    /// Present once the node has taken over.
    published: Mutex<Option<PublishedState>>,
    /// Separate from `published`, which is locked during a save.
    primary: watch::Sender<Option<PrimaryId>>,
    /// Counts the saved changes of configuration files.
    configuration_version: AtomicU64,
}

enum SaveOutcome {
    Saved,
    /// An edit was not saved, because PostgreSQL would not start with it.
    InvalidConfiguration,
}

struct PublishedState {
    state: DurableState,
    version: StateVersion,
    /// Above that of `version` after a failure, when the archive may hold a later state.
    attempted_sequence: u64,
    /// The local user files from which `state` resulted, including invalid edits.
    checked_digests: BTreeMap<String, u64>,
    busy_files: BusyFileMonitor,
}

impl DurableFiles {
    pub fn new(user_files: UserFiles, launcher: Launcher) -> Result<Self> {
        let checker = ConfigurationChecker::new(launcher, user_files.data_directory.clone())?;
        let (published, primary, configuration_version) = Default::default();
        Ok(Self { user_files, checker, published, primary, configuration_version })
    }

    pub fn get_configuration_version(&self) -> u64 {
        self.configuration_version.load(Relaxed)
    }
}

/// Fills the data directory from the last snapshot before `position` and from the durable state.
pub async fn restore_files(
    store: &MetadataStore,
    user_files: &UserFiles,
    position: Position,
) -> Result<Snapshot> {
    let snapshot = store.restore_snapshot(position, &user_files.data_directory).await?;
    user_files.merge_cluster_files(store, &load_state(store, &snapshot).await?.user_files).await?;
    if !store.is_compute_snapshot(&snapshot) {
        write_repair_start(&user_files.data_directory, &snapshot)?;
    }
    Ok(snapshot)
}

/// Makes the library repair what a stock server's WAL omits, if the node becomes the primary without
/// the files of that server's shutdown.
fn write_repair_start(data_directory: &Path, snapshot: &Snapshot) -> Result<()> {
    // A shutdown checkpoint can be the end of a stream, and then it follows streamed WAL.
    let is_shutdown = ControlFile::read(data_directory)?.get_checkpoint() == snapshot.redo_start;
    let start = if is_shutdown { Position(0) } else { snapshot.redo_start };
    let path = data_directory.join(REPAIR_START_PATH);
    path.parent().map_or(Ok(()), fs::create_dir_all).with_path(&path)?;
    fs::write(&path, start.0.to_string()).with_path(&path)
}

/// Returns the cluster's current files. Until its first primary, those are in `snapshot`.
pub async fn load_state(store: &MetadataStore, snapshot: &Snapshot) -> Result<DurableState> {
    let state = store.load_state(snapshot.state_version).await?;
    let user_files = snapshot.user_files.clone();
    Ok(state.unwrap_or(DurableState { user_files, ..DurableState::default() }))
}

/// Fences the previous primary in the log and in the archive, and writes its last files to the data
/// directory. Returns the end of its WAL.
pub async fn take_over(context: &NodeContext) -> Result<Position> {
    let NodeContext { store, durable_files, .. } = context;
    archive_watcher::confirm_archive(context).await?;
    let mut published = durable_files.published.lock().await;
    // A state that the node cannot use is refused before the fence.
    let state = load_state(store, &store.load_snapshot(Position::MAX).await?).await?;
    check_slots(context, &state.replication_files).await?;
    store.check_stream_end(context.client.get_saved_position().await?).await?;
    context.metadata_backup.prepare_takeover().await?;
    let predecessor = store.find_last_primary().await?;
    let (log_end, writer) = context.flusher.open_writer(context).await?;
    store.check_stream_end(log_end).await?;
    let has_all_wal = has_wal_of_earlier_epochs(context, predecessor, log_end).await?;
    let primary = store.register_primary(predecessor, writer).await?;
    durable_files.primary.send_replace(Some(primary));
    store.delete_manifests_after(primary, log_end).await?;
    let snapshot = store.load_snapshot(log_end).await?;
    let mut state = load_state(store, &snapshot).await?;
    if !state.replication_files.is_empty()
        && (state.saved_position > log_end
            || (!has_all_wal && is_of_earlier_epoch(context, state.saved_position).await?))
    {
        // A consumer would skip the new commits up to its position in the lost WAL.
        tracing::error!(
            "dropping the replication slots: a forced recovery may have lost their WAL"
        );
        state.replication_files.clear();
    }
    state.saved_position = log_end;
    // From here on, no unacknowledged change of the previous primary can take effect.
    let version = StateVersion { primary, sequence: 0 };
    store_state(context, version, &state, true).await?;
    durable_files.user_files.merge_cluster_files(store, &state.user_files).await?;
    install_replication_files(context, &state.replication_files).await?;
    let checked_digests = compute_digests(&state.user_files);
    *published = Some(PublishedState {
        state,
        version,
        attempted_sequence: 0,
        checked_digests,
        busy_files: BusyFileMonitor::default(),
    });
    drop(published);
    if let Err(error) = save_files(context, None, None).await {
        abandon_takeover(context).await;
        return Err(error);
    }
    Ok(log_end)
}

/// Runs if the node stays a read node after [`take_over`]. Its changes are then its own again.
pub async fn abandon_takeover(context: &NodeContext) {
    *context.durable_files.published.lock().await = None;
}

/// Returns whether the last primary before the current epoch shut down cleanly at or before
/// `log_end`, so that no consumer has read lost WAL. It must run before a registration replaces
/// that of `predecessor`, and records its result for the next start in case this one fails.
async fn has_wal_of_earlier_epochs(
    context: &NodeContext,
    predecessor: Option<PrimaryId>,
    log_end: Position,
) -> Result<bool> {
    let (store, lineage) = (&context.store, context.client.get_lineage().await?);
    let epoch = lineage.get_epoch();
    if epoch == lineage.get_first_epoch() || store.is_lossless_epoch(epoch).await? {
        return Ok(true);
    }
    let snapshot = store.load_snapshot(log_end).await?;
    let is_lossless = snapshot.shutdown.is_some()
        && snapshot.state_version.map(|version| version.primary) == predecessor;
    if is_lossless {
        store.record_lossless_epoch(epoch).await?;
    }
    Ok(is_lossless)
}

async fn is_of_earlier_epoch(context: &NodeContext, position: Position) -> Result<bool> {
    let lineage = context.client.get_lineage().await?;
    let epoch =
        lineage.find_origin(position).map_or(lineage.get_first_epoch(), |origin| origin.epoch);
    Ok(epoch != lineage.get_epoch())
}

/// Fails unless the node is the last primary that has registered in the archive.
pub async fn check_registration(context: &NodeContext) -> Result<()> {
    let Some(primary) = *context.durable_files.primary.borrow() else {
        refuse!("the node is not the primary");
    };
    context.store.check_primary(primary).await
}

/// Answers the library's request to make `change` durable.
pub async fn handle_request(context: &NodeContext, change: FileChange) -> u64 {
    let result =
        tokio::time::timeout(REQUEST_TIMEOUT, save_files(context, Some(change), None)).await;
    match result.unwrap_or_else(|error| Err(std::io::Error::from(error).into())) {
        Ok(SaveOutcome::Saved) => 0,
        Ok(SaveOutcome::InvalidConfiguration) => INVALID_CONFIGURATION,
        Err(error) => {
            tracing::error!(?change, %error, "cannot save a changed file in the archive");
            FAILURE
        }
    }
}

/// Saves the changes that PostgreSQL does not report, such as an editor's.
pub async fn save_edits(context: Arc<NodeContext>) -> Result<()> {
    let (mut saved_versions, mut save_time) = (Vec::new(), Instant::now());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if context.flusher.get_saved_position().is_none() {
            continue;
        }
        let files = list_node_files(&context.data_directory, FileKind::User).await;
        let versions: Vec<_> = (files.into_iter().flatten())
            .filter(|file| is_configuration_file(&file.path))
            .map(|file| (FileVersion::from_metadata(&file.metadata), file.path))
            .collect();
        if versions != saved_versions || save_time.elapsed() >= SAVE_INTERVAL {
            if let Err(error) = save_files(&context, None, None).await {
                tracing::warn!(%error, "cannot save edited files in the archive");
            }
            (saved_versions, save_time) = (versions, Instant::now());
        }
    }
}

/// Saves every file, and adds the user's files to `snapshot`. Only this call uploads large ones, so
/// that they delay no statement.
pub async fn save_all_files(context: &NodeContext, snapshot: &mut Snapshot) -> Result<()> {
    let NodeContext { store, data_directory, .. } = context;
    let (_, mut previous_files) = get_published_files(context).await?;
    store.retain_complete_files(&mut previous_files).await?;
    let mut files = list_node_files(data_directory, FileKind::User).await?;
    files.retain(|file| file.length > Some(PIECE_BYTES));
    let large_files = store.upload_files(data_directory, &files, &previous_files).await?;
    save_files(context, None, Some(&large_files)).await?;
    let (version, user_files) = get_published_files(context).await?;
    (snapshot.state_version, snapshot.user_files) = (Some(version), user_files);
    Ok(())
}

/// Returns the chunks that the durable state refers to, or may soon.
pub async fn list_protected_chunks(context: &NodeContext) -> Result<ProtectedChunks> {
    let published = context.durable_files.published.lock().await;
    let Some(PublishedState { state, version, .. }) = &*published else {
        refuse!("the node is not the primary");
    };
    let archived_state = context.store.load_state(Some(*version)).await?;
    let chunks = (archived_state.iter().chain([state]))
        .flat_map(DurableState::list_file_sets)
        .flat_map(list_chunks)
        .collect();
    let next_chunk = context.store.get_next_chunk();
    Ok(ProtectedChunks { primary: version.primary, chunks, next_chunk })
}

async fn get_published_files(context: &NodeContext) -> Result<(StateVersion, FileSet)> {
    match &*context.durable_files.published.lock().await {
        Some(published) => Ok((published.version, published.state.user_files.clone())),
        None => refuse!("the node is not the primary"),
    }
}

/// Writes `state` to the archive and the local copy, and its user files to the history if requested.
async fn store_state(
    context: &NodeContext,
    version: StateVersion,
    state: &DurableState,
    records_history: bool,
) -> Result<()> {
    let store = &context.store;
    store.store_state(version, state.clone()).await?;
    if records_history {
        store.record_user_files(state.saved_position, version, state.user_files.clone()).await?;
    }
    context.metadata_backup.save_state(version, state).await
}

/// `change` is what PostgreSQL waits for, if anything. With `large_files`, the state is written
/// even if it is unchanged, which repairs a damaged one and replaces its lost chunks.
async fn save_files(
    context: &NodeContext,
    change: Option<FileChange>,
    large_files: Option<&FileSet>,
) -> Result<SaveOutcome> {
    let NodeContext { store, durable_files, .. } = context;
    let mut published = durable_files.published.lock().await;
    // A read node's changes stay in its directory.
    let Some(published) = &mut *published else { return Ok(SaveOutcome::Saved) };
    let mut state = published.state.clone();
    let mut checked_digests = published.checked_digests.clone();
    let mut reusable = state.clone();
    let mut removes_tls_fallback = false;
    if large_files.is_some() {
        store.retain_complete_files(&mut reusable.user_files).await?;
        store.retain_complete_files(&mut reusable.replication_files).await?;
    }
    if change != Some(FileChange::Slot) {
        let is_alter_system = change == Some(FileChange::AlterSystem);
        if is_alter_system {
            tls_fallback::create_file(context, &durable_files.checker, &state.user_files).await?;
        }
        let edited =
            upload_user_files(context, &state.user_files, &reusable.user_files, large_files)
                .await?;
        checked_digests = compute_digests(&edited);
        for (path, contents) in &mut state.user_files {
            if checked_digests.get(path) == Some(&contents.compute_digest()) {
                *contents = edited[path].clone();
            }
        }
        if checked_digests != published.checked_digests || large_files.is_some() || change.is_some()
        {
            let checker = &durable_files.checker;
            state.user_files =
                checker.exclude_invalid_edits(store, state.user_files, edited).await?;
            removes_tls_fallback =
                tls_fallback::exclude_unneeded_file(store, checker, &mut state.user_files).await?
                    && checked_digests.remove(tls_fallback::FILE_NAME).is_some();
        }
        let auto_configuration = state.user_files.get(AUTO_CONFIGURATION_PATH);
        if is_alter_system
            && auto_configuration.map(Contents::compute_digest).as_ref()
                != checked_digests.get(AUTO_CONFIGURATION_PATH)
        {
            return Ok(SaveOutcome::InvalidConfiguration);
        }
    }
    // Until the end of recovery, a promotion is still recreating the slots.
    if context.flusher.get_saved_position().is_some() {
        state.replication_files =
            upload_replication_files(context, &reusable.replication_files).await?;
    }
    let [digests, published_digests] = [&state, &published.state]
        .map(|state| [&state.user_files, &state.replication_files].map(compute_digests));
    let changed_paths = list_changed_paths(&published.state.user_files, &state.user_files);
    let records_history =
        !changed_paths.is_empty() || published.attempted_sequence != published.version.sequence;
    if digests != published_digests
        || records_history
        || large_files.is_some()
        || change == Some(FileChange::AlterSystem)
    {
        state.saved_position = context.flusher.get_saved_position().unwrap_or(state.saved_position);
        published.attempted_sequence += 1;
        let version = StateVersion { sequence: published.attempted_sequence, ..published.version };
        store_state(context, version, &state, records_history).await?;
        published.busy_files.record_changes(changed_paths);
        durable_files.user_files.write_baseline(store, &state.user_files).await?;
        (published.state, published.version) = (state, version);
        let [new, old] = [digests, published_digests].map(|[user_digests, _]| {
            user_digests.into_iter().filter(|(path, _)| is_configuration_file(path))
        });
        durable_files.configuration_version.fetch_add(new.ne(old).into(), Relaxed);
    }
    if removes_tls_fallback {
        tls_fallback::remove_file(&context.data_directory)?;
    }
    let has_rejected_edit = change == Some(FileChange::Edit)
        && checked_digests != compute_digests(&published.state.user_files);
    published.checked_digests = checked_digests;
    Ok(if has_rejected_edit { SaveOutcome::InvalidConfiguration } else { SaveOutcome::Saved })
}
