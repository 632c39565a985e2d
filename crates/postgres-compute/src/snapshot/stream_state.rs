//! Records whether the log has everything that a streamed primary wrote.

use std::path::PathBuf;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use surgepage_config::file_access::run_unrestricted;
use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_postgres_preload::message::INHERITED_SUBSCRIPTIONS_PATH;

use super::objects::Manifest;
use super::store::format_name;
use super::{MetadataStore, PrimaryId, Snapshot, is_damage};
use crate::control_file::ControlFile;
use crate::error::{ComputeError, Result};

const OBJECT_NAME: &str = "stream";
const END_DIRECTORY: &str = "stream-ends";
const REQUEST_DIRECTORY: &str = "requested-stream-ends";

/// The position at which a stream was proven complete, or at which the operator accepted its loss.
#[derive(Serialize, Deserialize)]
pub struct StreamEnd {
    pub position: Position,
    /// The stopped server's data directory, on the machine that read it.
    pub data_directory: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct StreamState {
    /// The last compute node that had registered. One can fail before it writes any WAL.
    last_primary: Option<PrimaryId>,
    end: Option<StreamEnd>,
}

impl Manifest for StreamState {}

impl MetadataStore {
    /// With `None`, records that a stream runs.
    pub async fn store_stream_end(&self, end: Option<StreamEnd>) -> Result<()> {
        let last_primary = self.find_last_primary().await?;
        let previous_end = match self.load_manifest::<StreamState>(OBJECT_NAME).await {
            Err(error) if is_damage(&error) => None,
            result => result?.and_then(|state| state.end),
        };
        // The previous end may be of release 0.2.0, or may have lost its marker.
        for end in previous_end.iter().chain(&end).filter(|end| end.data_directory.is_some()) {
            self.store_copies(&format_name(END_DIRECTORY, &[end.position.0]), Bytes::new()).await?;
        }
        self.store_manifest(OBJECT_NAME, StreamState { last_primary, end }).await
    }

    /// Returns whether a stream has begun, and has neither been ended nor been replaced by a node.
    pub async fn is_stream_open(&self) -> Result<bool> {
        let last_primary = self.find_last_primary().await?;
        let state = self.load_manifest::<StreamState>(OBJECT_NAME).await?;
        Ok(state.is_some_and(|state| state.end.is_none() && state.last_primary == last_primary))
    }

    /// Returns whether the last stream ended at `position`, with a snapshot of the stopped server.
    pub(super) async fn has_archived_stream_end(&self, position: Position) -> Result<bool> {
        let end = self.load_manifest::<StreamState>(OBJECT_NAME).await?.and_then(|state| state.end);
        Ok(end.is_some_and(|end| end.position == position && end.data_directory.is_some()))
    }

    /// Fails if any stream has ended at `position` with a snapshot of the stopped server. The caller
    /// has found no such snapshot.
    pub async fn check_absence_of_stream_end(&self, position: Position) -> Result<()> {
        if self.list_names(END_DIRECTORY).await?.contains(&[position.0]) {
            let prefix = format_name("snapshots", &[position.0]);
            return Err(self.create_missing_error(&format!("{prefix}-*")));
        }
        Ok(())
    }

    /// Returns whether a compute primary took `snapshot`. Those of format version 1 have no durable
    /// state, and unlike one from the end of a stream, no files of a shutdown.
    pub fn is_compute_snapshot(&self, snapshot: &Snapshot) -> bool {
        snapshot.state_version.is_some()
            || (snapshot.redo_start >= self.log_start
                && snapshot.shutdown.is_none()
                && snapshot.find_repair_start().is_none())
    }

    /// Records that an operator has ended the stream at `position`.
    pub async fn record_requested_stream_end(&self, position: Position) -> Result<()> {
        self.store_copies(&format_name(REQUEST_DIRECTORY, &[position.0]), Bytes::new()).await
    }

    /// Like [`Self::check_stream_end`], before a takeover that no operator has started. The stock
    /// server may be restarting or may await its stream, and no fence stops its commits.
    pub async fn check_requested_stream_end(&self, log_end: Position) -> Result<()> {
        if self.is_unstreamed_base_backup(log_end).await? {
            return Err(ComputeError::StockServerMayRun(String::from(
                "the database is a backup of a server that may still run: start `surgepage postgres \
                 stream`. To give up that server's later commits, run `surgepage postgres end-stream \
                 --accept-loss`, or `surgepage postgres start` without --role",
            )));
        }
        if self.check_stream_end(log_end).await?
            && !self.list_names(REQUEST_DIRECTORY).await?.contains(&[log_end.0])
        {
            return Err(ComputeError::StockServerMayRun(format!(
                "the streamed primary has shut down at LSN {}, but may start again: to move to \
                 compute nodes, disable it and run `surgepage postgres end-stream DATA_DIRECTORY`",
                Lsn(log_end)
            )));
        }
        Ok(())
    }

    /// Returns whether the cluster is an import of a running server, and has had no writer.
    async fn is_unstreamed_base_backup(&self, log_end: Position) -> Result<bool> {
        Ok(log_end == self.log_start
            && self.read_complete_record().await?.is_none()
            && self.find_last_primary().await?.is_none()
            && self.load_manifest::<StreamState>(OBJECT_NAME).await?.is_none()
            && self.load_snapshot(log_end).await.map(|snapshot| {
                // Only a restore or a branch has the last file.
                snapshot.shutdown.is_none()
                    && !self.is_compute_snapshot(&snapshot)
                    && !snapshot.user_files.contains_key(INHERITED_SUBSCRIPTIONS_PATH)
            })?)
    }

    /// Fails if a stream was the log's last writer, and is not known to be complete at `log_end`.
    /// Returns whether the next primary must restore the stopped server's files.
    pub async fn check_stream_end(&self, log_end: Position) -> Result<bool> {
        if self.read_complete_record().await?.is_some() {
            return Ok(false);
        }
        let last_primary = self.find_last_primary().await?;
        let is_log_end = |end: &StreamEnd| end.position == log_end;
        let end = match self.load_manifest::<StreamState>(OBJECT_NAME).await {
            Ok(Some(state)) if state.last_primary == last_primary => state.end,
            // The compute nodes that have registered since have failed before their first WAL.
            Ok(Some(state)) if state.end.as_ref().is_some_and(is_log_end) => state.end,
            // Earlier releases did not record their streams.
            Ok(None) if last_primary.is_none() && log_end > self.log_start => None,
            Err(error) if last_primary.is_none() || !is_damage(&error) => return Err(error),
            _ => return Ok(false),
        };
        let snapshot = self.load_snapshot(log_end).await?;
        if self.is_compute_snapshot(&snapshot) {
            return Ok(false);
        }
        let Some(end) = end.filter(is_log_end) else {
            return Err(ComputeError::StockServerMayRun(format!(
                "the streamed primary is not known to have shut down at LSN {}, so a new primary \
                 could lose its last commits, its unlogged tables and its configuration: shut it \
                 down cleanly while the stream runs, and run `surgepage postgres end-stream \
                 DATA_DIRECTORY`. If it is lost, run `surgepage postgres end-stream --accept-loss`",
                Lsn(log_end)
            )));
        };
        // Only a node on the server's own machine can see this.
        if let Some(path) = &end.data_directory
            && let Ok(control_file) = run_unrestricted(|| ControlFile::read(path))
            && control_file.get_identity().system_id == snapshot.identity.system_id
            && (control_file.is_in_production() || control_file.get_checkpoint() >= log_end)
        {
            return Err(ComputeError::StockServerMayRun(format!(
                "the streamed primary in {} has run since it shut down at LSN {}: stream the rest \
                 of its WAL, or run `surgepage postgres end-stream --accept-loss`",
                path.display(),
                Lsn(log_end)
            )));
        }
        Ok(end.data_directory.is_some())
    }
}
