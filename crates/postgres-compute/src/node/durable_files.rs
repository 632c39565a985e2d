//! Makes the files that WAL does not cover durable: configuration, other user files and slots.
//!
//! The library requests a save wherever PostgreSQL acknowledges a change of one. A background task
//! saves all other changes.

use std::collections::{BTreeMap, BTreeSet};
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
use super::{NodeContext, archive_watcher, state_log};
use crate::control_file::ControlFile;
use crate::error::{Result, WithPath, refuse};
use crate::snapshot::{
    ChunkId, Contents, DurableState, FileKind, FileSet, FileVersion, LogRecord, MetadataStore,
    PIECE_BYTES, PrimaryId, ProtectedChunks, Snapshot, StateVersion, compute_digests,
    list_changed_paths, list_chunks, list_node_files,
};

/// How often configuration files are checked for edits.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often all other small files are.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// How long PostgreSQL waits for a save before its statement fails.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a saved change of the configuration also waits for its upload. A read node with a
/// reader's credential sees only the archive.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(1);

pub struct DurableFiles {
    user_files: UserFiles,
    pub checker: ConfigurationChecker,
    /// The local user files from which the state resulted, including invalid edits. It is locked
    /// before `published`, and while those files are uploaded, which the save of a slot is spared.
    checked_digests: Mutex<BTreeMap<String, u64>>,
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

/// What a save of every file needs from the archive. It is obtained without a lock, so that an outage
/// delays no other save.
struct FullSave {
    large_files: FileSet,
    /// The chunks of the saved files that the archive does not have completely.
    unusable_chunks: BTreeSet<ChunkId>,
}

impl FullSave {
    fn retain_usable_files(&self, files: &mut FileSet) {
        files.retain(|_, contents| {
            !contents.list_chunks().any(|id| self.unusable_chunks.contains(&id))
        });
    }
}

struct PublishedState {
    state: DurableState,
    version: StateVersion,
    /// Above that of `version` after a failure, when a later state may have been saved.
    attempted_sequence: u64,
    busy_files: BusyFileMonitor,
}

impl DurableFiles {
    pub fn new(user_files: UserFiles, launcher: Launcher) -> Result<Self> {
        let checker = ConfigurationChecker::new(launcher, user_files.data_directory.clone())?;
        let (checked_digests, published, primary, configuration_version) = Default::default();
        Ok(Self { user_files, checker, checked_digests, published, primary, configuration_version })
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
        write_repair_start(store, &user_files.data_directory, &snapshot).await?;
    }
    Ok(snapshot)
}

/// Makes the library repair what a stock server's WAL omits, if the node becomes the primary without
/// the files of that server's shutdown.
async fn write_repair_start(
    store: &MetadataStore,
    data_directory: &Path,
    snapshot: &Snapshot,
) -> Result<()> {
    // A shutdown checkpoint can be the end of a stream, and then it follows streamed WAL.
    let is_shutdown = ControlFile::read(data_directory)?.get_checkpoint() == snapshot.redo_start;
    let start = if is_shutdown { Position(0) } else { snapshot.redo_start };
    let text = match snapshot.find_repair_start() {
        Some(contents) => store.read_file(contents).await?,
        None => start.0.to_string().into(),
    };
    let path = data_directory.join(REPAIR_START_PATH);
    path.parent().map_or(Ok(()), fs::create_dir_all).with_path(&path)?;
    fs::write(&path, text).with_path(&path)
}

/// Returns the cluster's current files. Until its first primary, those are in `snapshot`.
pub async fn load_state(store: &MetadataStore, snapshot: &Snapshot) -> Result<DurableState> {
    let state = store.load_state(snapshot.state_version).await?;
    let user_files = snapshot.user_files.clone();
    Ok(state.unwrap_or(DurableState { user_files, ..DurableState::default() }))
}

/// Fences the previous primary, and writes its last files to the data directory. Returns the end of
/// its WAL. It needs the archive only if the log has no complete record.
pub async fn take_over(context: &NodeContext) -> Result<Position> {
    let NodeContext { store, durable_files, .. } = context;
    let has_complete_record = store.read_complete_record().await?.is_some();
    match has_complete_record {
        true => archive_watcher::confirm_opened_archive(context).await?,
        false => archive_watcher::confirm_archive(context).await?,
    }
    let mut checked_digests = durable_files.checked_digests.lock().await;
    let mut published = durable_files.published.lock().await;
    // A state that the node cannot use is refused before the fence.
    let state = load_state(store, &store.load_snapshot(Position::MAX).await?).await?;
    check_slots(context, &state.replication_files).await?;
    let saved_position = context.client.get_saved_position().await?;
    match context.member.get_run().fence_condition.and_then(|condition| condition.nominee) {
        Some(_) => store.check_requested_stream_end(saved_position).await?,
        None => drop(store.check_stream_end(saved_position).await?),
    }
    context.metadata_backup.prepare_takeover(has_complete_record).await?;
    let predecessor = find_predecessor(store).await?;
    let (log_end, writer) = context.flusher.open_writer(context).await?;
    store.check_stream_end(log_end).await?;
    let (primary, record) = (PrimaryId::new(predecessor, writer), store.read_log_record().await?);
    let mut has_all_wal = true;
    if !record.as_ref().is_some_and(LogRecord::is_complete) {
        has_all_wal = has_wal_of_earlier_epochs(context, predecessor, log_end).await?;
        store.register_primary(primary).await?;
        store.delete_manifests_after(primary, log_end).await?;
    }
    durable_files.primary.send_replace(Some(primary));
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
    state_log::commit_first_state(context, version, &state, record).await?;
    if snapshot.shutdown.is_some() && !state.replication_files.is_empty() {
        // Otherwise `has_wal_of_earlier_epochs` could take that shutdown for the end of the WAL.
        state_log::wait_for_recoverable_state(context).await?;
    }
    durable_files.user_files.merge_cluster_files(store, &state.user_files).await?;
    install_replication_files(context, &state.replication_files).await?;
    *checked_digests = compute_digests(&state.user_files);
    *published = Some(PublishedState {
        state,
        version,
        attempted_sequence: 0,
        busy_files: BusyFileMonitor::default(),
    });
    drop((checked_digests, published));
    if let Err(error) = save_files(context, None, None).await {
        abandon_takeover(context).await;
        return Err(error);
    }
    Ok(log_end)
}

async fn find_predecessor(store: &MetadataStore) -> Result<Option<PrimaryId>> {
    let record = store.read_log_record().await?;
    let logged_primary = record.as_ref().map(|record| record.state.version.primary);
    if record.is_some_and(|record| record.is_complete()) {
        return Ok(logged_primary);
    }
    Ok(store.find_last_primary().await?.max(logged_primary))
}

/// Runs if the node stays a read node after [`take_over`]. Its changes are then its own again.
pub async fn abandon_takeover(context: &NodeContext) {
    *context.durable_files.published.lock().await = None;
    state_log::abandon_takeover(context);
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

/// Fails if a later primary has registered in the archive, or has set the log's record.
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
        Ok(SaveOutcome::Saved) if change == FileChange::Slot => 0,
        Ok(SaveOutcome::Saved) => {
            let _ =
                tokio::time::timeout(UPLOAD_TIMEOUT, state_log::upload_saved_state(context)).await;
            0
        }
        Ok(SaveOutcome::InvalidConfiguration) => INVALID_CONFIGURATION,
        Err(error) => {
            tracing::error!(?change, %error, "cannot save a changed file");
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
                tracing::warn!(%error, "cannot save edited files");
            }
            (saved_versions, save_time) = (versions, Instant::now());
        }
    }
}

/// Saves every file, and adds the user's files to `snapshot`. Only this call uploads large ones, so
/// that they delay no statement.
pub async fn save_all_files(context: &NodeContext, snapshot: &mut Snapshot) -> Result<()> {
    let NodeContext { store, data_directory, .. } = context;
    let (_, DurableState { mut user_files, mut replication_files, .. }) =
        get_published_state(context).await?;
    let mut unusable_chunks = BTreeSet::new();
    for files in [&mut user_files, &mut replication_files] {
        let mut incomplete_files = files.clone();
        store.retain_complete_files(files).await?;
        incomplete_files.retain(|path, _| !files.contains_key(path));
        unusable_chunks.extend(list_chunks(&incomplete_files));
    }
    let mut files = list_node_files(data_directory, FileKind::User).await?;
    files.retain(|file| file.length > Some(PIECE_BYTES));
    let large_files = store.upload_files(data_directory, &files, &user_files).await?;
    save_files(context, None, Some(&FullSave { large_files, unusable_chunks })).await?;
    let (version, DurableState { user_files, .. }) = get_published_state(context).await?;
    (snapshot.state_version, snapshot.user_files) = (Some(version), user_files);
    // An archive that has a snapshot without its state counts as damaged.
    state_log::upload_saved_state(context).await
}

/// Returns the chunks that the durable state refers to, or may soon.
pub async fn list_protected_chunks(context: &NodeContext) -> Result<ProtectedChunks> {
    let list_state_chunks = |state: &DurableState| {
        Vec::from_iter(state.list_file_sets().into_iter().flat_map(list_chunks))
    };
    let mut protected = {
        let _checked_digests = context.durable_files.checked_digests.lock().await;
        let published = context.durable_files.published.lock().await;
        let Some(PublishedState { state, version, .. }) = &*published else {
            refuse!("the node is not the primary");
        };
        let chunks = state_log::list_unarchived_chunks(context)?;
        let chunks = chunks.into_iter().chain(list_state_chunks(state)).collect();
        ProtectedChunks {
            primary: version.primary,
            chunks,
            next_chunk: context.store.get_next_chunk(),
        }
    };
    let archived_state = context.store.load_archived_state(None).await?;
    protected.chunks.extend(archived_state.iter().flat_map(list_state_chunks));
    Ok(protected)
}

async fn get_published_state(context: &NodeContext) -> Result<(StateVersion, DurableState)> {
    match &*context.durable_files.published.lock().await {
        Some(published) => Ok((published.version, published.state.clone())),
        None => refuse!("the node is not the primary"),
    }
}

/// `change` is what PostgreSQL waits for, if anything. With `full_save`, the state is written
/// even if it is unchanged, which repairs a damaged one and replaces its lost chunks.
async fn save_files(
    context: &NodeContext,
    change: Option<FileChange>,
    full_save: Option<&FullSave>,
) -> Result<SaveOutcome> {
    let NodeContext { store, durable_files, .. } = context;
    let mut last_checked_digests = match change {
        Some(FileChange::Slot) => None,
        _ => Some(durable_files.checked_digests.lock().await),
    };
    let state =
        durable_files.published.lock().await.as_ref().map(|published| published.state.clone());
    // A read node's changes stay in its directory.
    let Some(DurableState { mut user_files, mut replication_files, .. }) = state else {
        return Ok(SaveOutcome::Saved);
    };
    if let Some(full_save) = full_save {
        full_save.retain_usable_files(&mut replication_files);
    }
    let mut edits = None;
    if let Some(digests) = &last_checked_digests {
        edits = apply_edits(context, change, full_save, digests, &mut user_files).await?;
        if edits.is_none() {
            return Ok(SaveOutcome::InvalidConfiguration);
        }
    }
    let mut published = durable_files.published.lock().await;
    let Some(published) = &mut *published else { return Ok(SaveOutcome::Saved) };
    let mut state = published.state.clone();
    if edits.is_some() {
        state.user_files = user_files;
    }
    // Until the end of recovery, a promotion is still recreating the slots.
    if context.flusher.get_saved_position().is_some() {
        let reusable = full_save.map_or(&state.replication_files, |_| &replication_files);
        state.replication_files = upload_replication_files(context, reusable).await?;
    }
    let [digests, published_digests] = [&state, &published.state]
        .map(|state| [&state.user_files, &state.replication_files].map(compute_digests));
    let changed_paths = list_changed_paths(&published.state.user_files, &state.user_files);
    let records_history =
        !changed_paths.is_empty() || published.attempted_sequence != published.version.sequence;
    if digests != published_digests
        || records_history
        || full_save.is_some()
        || change == Some(FileChange::AlterSystem)
    {
        state.saved_position = context.flusher.get_saved_position().unwrap_or(state.saved_position);
        published.attempted_sequence += 1;
        let version = StateVersion { sequence: published.attempted_sequence, ..published.version };
        state_log::commit_state(context, version, &state, records_history).await?;
        published.busy_files.record_changes(changed_paths);
        durable_files.user_files.write_baseline(store, &state.user_files).await?;
        (published.state, published.version) = (state, version);
        let [new, old] = [digests, published_digests].map(|[user_digests, _]| {
            user_digests.into_iter().filter(|(path, _)| is_configuration_file(path))
        });
        durable_files.configuration_version.fetch_add(new.ne(old).into(), Relaxed);
    }
    let (Some(edits), Some(last_checked_digests)) = (edits, &mut last_checked_digests) else {
        return Ok(SaveOutcome::Saved);
    };
    if edits.removes_tls_fallback {
        tls_fallback::remove_file(&context.data_directory)?;
    }
    let has_rejected_edit = change == Some(FileChange::Edit)
        && edits.checked_digests != compute_digests(&published.state.user_files);
    **last_checked_digests = edits.checked_digests;
    Ok(if has_rejected_edit { SaveOutcome::InvalidConfiguration } else { SaveOutcome::Saved })
}

struct AppliedEdits {
    checked_digests: BTreeMap<String, u64>,
    removes_tls_fallback: bool,
}

/// Uploads the user's local files, and applies their valid edits to `user_files`. Returns `None` if
/// `change` is an `ALTER SYSTEM` with which PostgreSQL would not start.
async fn apply_edits(
    context: &NodeContext,
    change: Option<FileChange>,
    full_save: Option<&FullSave>,
    last_checked_digests: &BTreeMap<String, u64>,
    user_files: &mut FileSet,
) -> Result<Option<AppliedEdits>> {
    let (store, checker) = (&context.store, &context.durable_files.checker);
    let mut reusable = user_files.clone();
    if let Some(full_save) = full_save {
        full_save.retain_usable_files(&mut reusable);
    }
    let large_files = full_save.map(|full_save| &full_save.large_files);
    let is_alter_system = change == Some(FileChange::AlterSystem);
    if is_alter_system {
        tls_fallback::create_file(context, checker, user_files).await?;
    }
    let edited = upload_user_files(context, user_files, &reusable, large_files).await?;
    let (mut checked_digests, mut removes_tls_fallback) = (compute_digests(&edited), false);
    for (path, contents) in &mut *user_files {
        if checked_digests.get(path) == Some(&contents.compute_digest()) {
            *contents = edited[path].clone();
        }
    }
    if checked_digests != *last_checked_digests || large_files.is_some() || change.is_some() {
        *user_files = checker.exclude_invalid_edits(store, user_files.clone(), edited).await?;
        removes_tls_fallback = tls_fallback::exclude_unneeded_file(store, checker, user_files)
            .await?
            && checked_digests.remove(tls_fallback::FILE_NAME).is_some();
    }
    let auto_digest = user_files.get(AUTO_CONFIGURATION_PATH).map(Contents::compute_digest);
    let is_valid =
        !is_alter_system || auto_digest.as_ref() == checked_digests.get(AUTO_CONFIGURATION_PATH);
    Ok(is_valid.then_some(AppliedEdits { checked_digests, removes_tls_fallback }))
}
