//! Commits a primary's durable state and the names of its snapshots to the log, and uploads the state
//! to the archive afterwards.
//!
//! A state goes to the archive first if it is too large for the log.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_postgres::wal::WAL_PAGE_BYTES;
use surgepage_postgres_preload::message::ServerPhase;
use surgepage_protocol::WriterId;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::metadata::{
    MAX_METADATA_SNAPSHOTS, MetadataSnapshot, SetMetadata,
};
use tokio::sync::{Mutex, watch};

use super::{NodeContext, archive_watcher};
use crate::error::{ComputeError, Result, refuse};
use crate::snapshot::{
    ChunkId, DurableState, LogRecord, LoggedState, MAX_SLOT_WAL_BYTES, StateVersion, list_chunks,
};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct StateLog {
    /// Locked during a request to the log.
    session: Mutex<Session>,
    /// The last state that the node has saved, with the entries that it has not uploaded.
    saved: watch::Sender<Option<LoggedState>>,
    /// The last version that the node has uploaded. It is locked during an upload.
    archived_version: Mutex<Option<StateVersion>>,
    has_log_record: AtomicBool,
}

impl StateLog {
    /// Returns whether this node has committed a metadata record to the log.
    pub fn has_log_record(&self) -> bool {
        self.has_log_record.load(SeqCst)
    }
}

#[derive(Default)]
struct Session {
    request_count: u64,
    snapshots: Vec<MetadataSnapshot>,
    /// Whether the log is known to have `snapshots`.
    has_committed_snapshots: bool,
    /// The WAL that the replicas keep until the node has opened and has a snapshot.
    initial_log_start: Position,
}

/// Saves the first `state` of a takeover, which continues the `record` that it read after its fence.
pub async fn commit_first_state(
    context: &NodeContext,
    version: StateVersion,
    state: &DurableState,
    record: Option<LogRecord>,
) -> Result<()> {
    // The first checkpoint can be the previous primary's last record.
    let start = Position(state.saved_position.0.saturating_sub(WAL_PAGE_BYTES));
    let initial_log_start = context.identity.get_segment_start(start);
    let (mut session, mut entries) =
        (Session { initial_log_start, ..Session::default() }, Vec::new());
    let is_complete = record.as_ref().is_some_and(LogRecord::is_complete);
    if let Some(record) = record {
        session.initial_log_start = initial_log_start.min(record.log_start);
        session.snapshots = record.snapshots.into_iter().map(|(snapshot, _)| snapshot).collect();
        entries = record.state.unarchived_entries;
        entries.retain(|(position, ..)| *position <= state.saved_position);
    }
    entries.push((state.saved_position, version, state.user_files.clone()));
    let mut session_guard = context.state_log.session.lock().await;
    *session_guard = session;
    let (state, timeline) = (Some(state.clone()), context.store.timeline.get().copied());
    let state = LoggedState { version, state, unarchived_entries: entries, timeline };
    if !is_complete {
        // The takeover needs the archive anyway, so a fault of it is found before the node opens.
        upload_state(context, &state).await?;
    }
    session_guard.commit_state(context, state).await
}

/// Waits until the archive or every log replica has the saved state, so that the first primary after
/// any forced recovery knows of this one.
pub async fn wait_for_recoverable_state(context: &NodeContext) -> Result<()> {
    let (client, request) = (&context.client, &GetReplicaStatus {});
    let leader = client.call_leader(request).await?;
    let wait_for_replicas = async {
        for replica in &client.get_config().log_replicas {
            while !client.call_replica(replica.id, request).await.is_ok_and(|status| {
                (status.last_term, status.last_index) >= (leader.last_term, leader.last_index)
            }) {
                tokio::time::sleep(REPLICA_POLL_INTERVAL).await;
            }
        }
    };
    let wait_for_archive = async {
        tokio::time::sleep(RETRY_DELAY).await;
        tracing::warn!("waiting until the archive or every log replica has recorded the takeover");
        while let Err(error) = upload_saved_state(context).await {
            tracing::warn!(%error, "cannot record the takeover in the archive; retrying");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    };
    tokio::select! {
        () = wait_for_replicas => Ok(()),
        () = wait_for_archive => Ok(()),
    }
}

/// Saves `state`, and adds its user files to the history if requested. After success, every later
/// primary finds this state or a later one.
pub async fn commit_state(
    context: &NodeContext,
    version: StateVersion,
    state: &DurableState,
    records_history: bool,
) -> Result<()> {
    let mut session = context.state_log.session.lock().await;
    let mut logged =
        LoggedState { version, state: Some(state.clone()), ..get_saved_state(context)? };
    if records_history {
        logged.unarchived_entries.push((state.saved_position, version, state.user_files.clone()));
    }
    session.commit_state(context, logged).await
}

/// Makes `snapshot` the one from which nodes start, and waits until the replicas have copied it. It
/// waits out an outage of the log.
pub async fn commit_snapshot(context: &NodeContext, snapshot: MetadataSnapshot) -> Result<()> {
    let try_commit = async || {
        let mut session = context.state_log.session.lock().await;
        if session.snapshots.first() != Some(&snapshot) {
            session.snapshots.insert(0, snapshot.clone());
            session.snapshots.truncate(MAX_METADATA_SNAPSHOTS);
            session.has_committed_snapshots = false;
        }
        session.commit_state(context, get_saved_state(context)?).await?;
        drop(session);
        context.store.wait_for_replica_copies(&snapshot.name).await;
        Ok(())
    };
    loop {
        match try_commit().await {
            Err(ComputeError::Client(error)) if error.is_retryable() => {
                tracing::warn!(%error, "cannot record the metadata snapshot in the log; retrying");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// Runs if the node stays a read node after a takeover.
pub fn abandon_takeover(context: &NodeContext) {
    context.state_log.saved.send_replace(None);
}

fn get_saved_state(context: &NodeContext) -> Result<LoggedState> {
    let Some(state) = context.state_log.saved.borrow().clone() else {
        refuse!("the node is not the primary");
    };
    Ok(state)
}

/// Returns the chunks of the history entries that the archive lacks.
pub fn list_unarchived_chunks(context: &NodeContext) -> Result<Vec<ChunkId>> {
    let entries = get_saved_state(context)?.unarchived_entries;
    Ok(entries.iter().flat_map(|(.., files)| list_chunks(files)).collect())
}

impl Session {
    async fn commit_state(&mut self, context: &NodeContext, mut logged: LoggedState) -> Result<()> {
        let log_start = self.compute_log_start(context);
        let mut encoded = logged.encode(log_start)?;
        if encoded.is_none() {
            upload_state(context, &logged).await?;
            logged.unarchived_entries.clear();
            let reference = LoggedState { state: None, ..logged.clone() };
            encoded = reference.encode(log_start)?;
        }
        if let Some(state) = encoded {
            self.request_count += 1;
            let request = SetMetadata {
                writer: WriterId(logged.version.primary.writer),
                sequence: self.request_count,
                state,
                snapshots: (!self.has_committed_snapshots).then(|| self.snapshots.clone()),
            };
            context.client.call_leader(&request).await?;
            self.has_committed_snapshots = true;
            context.state_log.has_log_record.store(true, SeqCst);
        }
        context.state_log.saved.send_replace(Some(logged));
        Ok(())
    }

    /// Returns the start of the WAL that the snapshots and, within a limit, the slots need.
    fn compute_log_start(&self, context: &NodeContext) -> Position {
        let heartbeat = *context.heartbeat.borrow();
        let Some(oldest) = self.snapshots.last() else { return self.initial_log_start };
        let slot_start = match heartbeat.phase {
            ServerPhase::Primary => heartbeat.retained_start,
            _ => self.initial_log_start,
        };
        let limit = Position(oldest.replay_start.0.saturating_sub(MAX_SLOT_WAL_BYTES));
        context.identity.get_segment_start(slot_start.clamp(limit, oldest.replay_start))
    }
}

/// Uploads each saved state, and waits out an outage of the archive.
pub async fn upload_states(context: Arc<NodeContext>) -> Result<()> {
    let mut changes = context.state_log.saved.subscribe();
    loop {
        let is_primary = changes.borrow_and_update().is_some();
        if is_primary && let Err(error) = upload_saved_state(&context).await {
            tracing::warn!(%error, "cannot upload the saved files to the archive; the log has them");
            tokio::time::sleep(RETRY_DELAY).await;
        } else {
            let _ = changes.changed().await;
        }
    }
}

/// Returns once the archive has the state that was saved before the call, or a later one.
pub async fn upload_saved_state(context: &NodeContext) -> Result<()> {
    let logged = get_saved_state(context)?;
    upload_state(context, &logged).await?;
    context.state_log.saved.send_if_modified(|saved| {
        if let Some(saved) = saved {
            saved.unarchived_entries.retain(|(_, version, _)| *version > logged.version);
        }
        false
    });
    Ok(())
}

/// Writes `logged` to the archive and to the local copy, unless they have it or a later state.
async fn upload_state(context: &NodeContext, logged: &LoggedState) -> Result<()> {
    let (store, version) = (&context.store, logged.version);
    let mut archived_version = context.state_log.archived_version.lock().await;
    let Some(state) = logged.state.as_ref().filter(|_| *archived_version < Some(version)) else {
        return Ok(());
    };
    if archived_version.map(|archived| archived.primary) != Some(version.primary) {
        archive_watcher::confirm_archive(context).await?;
        store.register_primary(version.primary).await?;
    }
    store.store_state(version, state.clone()).await?;
    for (position, entry_version, files) in &logged.unarchived_entries {
        if Some(*entry_version) > *archived_version {
            store.record_user_files(*position, *entry_version, files.clone()).await?;
        }
    }
    context.metadata_backup.save_state(version, state).await?;
    *archived_version = Some(version);
    Ok(())
}
