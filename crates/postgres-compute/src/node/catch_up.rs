//! Fetches what a new data directory needs besides its metadata snapshot.

use std::sync::Arc;

use surgepage_format::Position;

use super::{NodeContext, wal_history};
use crate::control_file::ControlFile;
use crate::error::Result;
use crate::log_reader::LogReader;
use crate::wal_directory::WalDirectory;
use crate::xlog_record::find_capacity_changes;

/// The WAL that a node replays before it accepts connections.
pub struct DownloadedWal {
    /// The end of the last record.
    pub end: Position,
    /// The lowest settings with which a hot standby can replay it.
    pub capacity_settings: [(&'static str, u32); 5],
}

/// Writes the WAL from the segment of `redo_start` up to `target` to `pg_wal`.
pub async fn download_wal(
    context: &NodeContext,
    redo_start: Position,
    target: Position,
) -> Result<DownloadedWal> {
    wal_history::restore_segment_prefix(context, redo_start).await?;
    let mut directory = WalDirectory::open_for_writing(&context.data_directory, context.identity);
    let mut capacity_settings =
        ControlFile::read(&context.data_directory)?.list_capacity_settings();
    let mut log = LogReader::new(Some(&context.client), &context.store, redo_start);
    // Part of a record could pass for all of it, since the rest of its file is zeros.
    while let Some((start, wal)) = log.read_records_until(target, context.identity).await? {
        for values in find_capacity_changes(start, &wal) {
            for ((_, capacity), value) in capacity_settings.iter_mut().zip(values) {
                *capacity = value.max(*capacity);
            }
        }
        directory.write_at(start, &wal)?;
    }
    Ok(DownloadedWal { end: log.get_record_end(), capacity_settings })
}

/// Fills in the free space maps, whose size grows with the database, while PostgreSQL starts.
///
/// That is safe without locks: the maps are unlogged hints, so PostgreSQL verifies every entry
/// that it uses, and treats an invalid page as empty.
pub async fn restore_free_space_maps(context: Arc<NodeContext>) -> Result<()> {
    let restore_maps = async {
        let maps = context.store.load_free_space_maps().await?;
        context.store.overwrite_files(&context.data_directory, &maps).await
    };
    if let Err(error) = restore_maps.await {
        tracing::warn!(%error, "cannot restore the free space maps; VACUUM rebuilds them");
    }
    Ok(())
}
