//! Fetches what a new data directory needs besides its metadata snapshot.

use std::fs;
use std::sync::Arc;

use surgepage_format::Position;
use tokio::sync::watch;

use super::progress::StartStep;
use super::{NodeContext, Role, wal_history};
use crate::control_file::{CONTROL_FILE_PATH, ControlFile};
use crate::error::{Result, WithPath};
use crate::log_reader::LogReader;
use crate::snapshot::{FileSet, parse_prepared_xid};
use crate::wal_directory::WalDirectory;
use crate::xlog_record::WalSummary;

/// Writes the WAL that a node replays before it accepts connections to `pg_wal`.
pub struct WalDownload<'a> {
    context: &'a NodeContext,
    progress: &'a watch::Sender<StartStep>,
    directory: WalDirectory,
    log: LogReader,
    pub summary: WalSummary,
}

impl<'a> WalDownload<'a> {
    /// Starts at the segment of `redo_start`.
    pub async fn start(
        context: &'a NodeContext,
        redo_start: Position,
        progress: &'a watch::Sender<StartStep>,
    ) -> Result<Self> {
        wal_history::restore_segment_prefix(context, redo_start).await?;
        let directory = WalDirectory::open_for_writing(&context.data_directory, context.identity);
        let log = LogReader::new(Some(&context.client), &context.store, redo_start);
        let summary = WalSummary::new(&ControlFile::read(&context.data_directory)?);
        Ok(Self { context, progress, directory, log, summary })
    }

    /// Downloads up to `end`, and no record that ends after `limit`. Returns the last record's end.
    /// The download can continue only if it has not passed `limit`.
    pub async fn download_wal(&mut self, end: Position, limit: Position) -> Result<Position> {
        while self.log.get_position() < end {
            self.progress
                .send_replace(StartStep::DownloadingWal { position: self.log.get_position(), end });
            // Part of a record could pass for all of it, since the rest of its file is zeros.
            if let Some((start, wal)) =
                self.log.read_records_until(limit, self.context.identity).await?
            {
                self.summary.add_batch(start, &wal);
                self.directory.write_at(start, &wal)?;
            }
        }
        Ok(self.log.get_record_end())
    }

    /// Adapts the restored `files` to the downloaded WAL, so that PostgreSQL's recovery from them
    /// gives a node of `role` the primary's state.
    pub fn prepare_recovery(&self, role: Role, files: &FileSet) -> Result<()> {
        let NodeContext { data_directory, file_inventory, .. } = self.context;
        // A later checkpoint wrote these files during the snapshot's copy. Recovery skips the record
        // of a transaction that has a file, and also the file if its id is newer than the checkpoint.
        let is_replayed = |xid| self.summary.prepared_xids.contains(&xid);
        for name in files.keys().filter(|name| parse_prepared_xid(name).is_some_and(is_replayed)) {
            file_inventory.record_removal(name)?;
            let path = data_directory.join(name);
            fs::remove_file(&path).with_path(&path)?;
        }
        // A standby refuses that level even if only its snapshot's checkpoint has it.
        let control_file = ControlFile::read(data_directory)?;
        if role != Role::Primary && control_file.has_minimal_wal_level() {
            self.summary.check_wal_level()?;
            let path = data_directory.join(CONTROL_FILE_PATH);
            fs::write(&path, control_file.encode_with_replica_level()).with_path(&path)?;
        }
        Ok(())
    }

    /// Returns the lowest capacity settings with which a node of `role` can replay the WAL.
    pub fn list_minimum_settings(&self, role: Role) -> Result<[(&'static str, u32); 5]> {
        let path = self.context.data_directory.join("pg_twophase");
        let has_prepared_transaction = !self.summary.prepared_xids.is_empty()
            || path.read_dir().with_path(&path)?.next().is_some();
        let mut settings =
            ControlFile::read(&self.context.data_directory)?.list_capacity_settings();
        for ((name, minimum), value) in settings.iter_mut().zip(self.summary.capacity_changes) {
            let is_needed = role != Role::Primary
                || (*name == "max_prepared_transactions" && has_prepared_transaction);
            *minimum = if is_needed { value.max(*minimum) } else { 0 };
        }
        Ok(settings)
    }
}

/// Fills in the free space maps, whose size grows with the database, while PostgreSQL starts.
///
/// That is safe without locks: the maps are unlogged hints, so PostgreSQL verifies every entry
/// that it uses, and treats an invalid page as empty.
pub async fn restore_free_space_maps(context: Arc<NodeContext>, log_end: Position) -> Result<()> {
    let restore_maps = async {
        let maps = context.store.load_free_space_maps().await?;
        context.store.overwrite_files(&context.data_directory, &maps, log_end).await
    };
    if let Err(error) = restore_maps.await {
        tracing::warn!(%error, "cannot restore the free space maps; VACUUM rebuilds them");
    }
    Ok(())
}
