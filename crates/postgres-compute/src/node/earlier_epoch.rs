//! Finds the local copy of the metadata that a primary wrote before a forced recovery of the log.
//!
//! The recovered log may lack the end of that copy's WAL, or have other bytes there.

use std::path::{Path, PathBuf};

use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalIdentity};
use surgepage_protocol::Epoch;
use surgepage_protocol::lineage::Lineage;

use super::directory::METADATA_DIRECTORY_NAME;
use crate::error::{Result, WithPath, refuse};
use crate::log_reader::LogReader;
use crate::snapshot::{LocalCopy, MetadataStore};
use crate::wal_directory::WalDirectory;

/// Returns the directory of the copy that the primaries in `node_directory` write during `epoch`.
pub fn get_copy_path(client: &Client, node_directory: &Path, epoch: Epoch) -> PathBuf {
    let name = format!("{}-{epoch}", client.get_config().cluster_id);
    node_directory.join(METADATA_DIRECTORY_NAME).join(name)
}

/// Returns the path of a file that exists if `pg_wal` ends with the WAL of a primary of `epoch`.
pub fn get_primary_marker_path(data_directory: &Path, epoch: Epoch) -> PathBuf {
    data_directory.join(format!("surgepage/primary-{epoch}"))
}

/// A copy whose snapshot belongs to the history of the current log.
pub struct EarlierCopy {
    pub copy: LocalCopy,
    /// From the snapshot's start up to here, the copy's WAL is complete and equals the log.
    pub shared_end: Position,
    epoch: Epoch,
    identity: WalIdentity,
}

impl EarlierCopy {
    /// Returns the newest complete copy of an earlier epoch. Fails if its snapshot is not usable.
    pub async fn find(client: &Client, node_directory: &Path) -> Result<Option<Self>> {
        let log_end = client.get_saved_position().await?;
        let lineage = client.get_lineage().await?;
        for epoch in lineage.list_epochs().rev().skip(1) {
            let copy = LocalCopy::open(&get_copy_path(client, node_directory, epoch)).await?;
            let (Some(local), Some(_)) = (copy.read_snapshot().await?, copy.read_state().await?)
            else {
                continue;
            };
            // A copy of an earlier release has no lineage, and so no known origin.
            let copy_lineage = copy.read_lineage().await?.unwrap_or_default();
            let gap = copy.wal.lock().await.find_gap(local.snapshot.redo_start..log_end);
            let limit = gap.map_or(log_end, |gap| gap.start);
            // No leader wrote the start of the log, at which an import's snapshot is consistent.
            let log_start = client.get_config().start_position;
            let Some(shared_end) =
                find_shared_end([&lineage, &copy_lineage], local.consistent, limit)
                    .or((local.consistent == log_start).then_some(log_start))
            else {
                refuse!(
                    "the archive has no metadata snapshot, and the one in {} needs the WAL up \
                     to LSN {}, which the log is not known to have since its forced recovery",
                    copy.directory.display(),
                    Lsn(local.consistent)
                );
            };
            return Ok(Some(Self { copy, shared_end, epoch, identity: local.snapshot.identity }));
        }
        Ok(None)
    }

    /// Returns whether the copy's primary wrote the end of the log. A forced recovery closes every
    /// session, so only the WAL shows that: the copy has its start, and `pg_wal` the rest.
    pub async fn is_current(
        &self,
        client: &Client,
        store: &MetadataStore,
        data_directory: &Path,
    ) -> Result<bool> {
        if self.copy.read_writer_id().await?.is_none() {
            return Ok(false);
        }
        let log_end = client.get_saved_position().await?;
        let start = self.shared_end.max(store.get_archive().await?.read_log_start().await?);
        let marker_path = get_primary_marker_path(data_directory, self.epoch);
        if start >= log_end || !marker_path.try_exists().with_path(&marker_path)? {
            return Ok(self.shared_end == log_end);
        }
        let mut log = LogReader::new(Some(client), store, start);
        let mut directory = WalDirectory::open_for_reading(data_directory, self.identity);
        while log.get_position() < log_end {
            let (position, saved_wal) = (log.get_position(), log.read_wal().await?);
            let mut local_wal = vec![0; saved_wal.len()];
            if directory.read_at(position, &mut local_wal).is_err() || local_wal != saved_wal {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Returns the last position from `start` to `limit` up to which both logs are known to be equal.
fn find_shared_end(lineages: [&Lineage; 2], start: Position, limit: Position) -> Option<Position> {
    let is_shared = |position| {
        let [first, second] = lineages.map(|lineage| lineage.find_origin(position));
        first.is_some() && first == second
    };
    let (mut shared, mut unknown_end) = (start, limit);
    while shared < unknown_end {
        let middle = shared + unknown_end.bytes_since(shared).div_ceil(2);
        if is_shared(middle) {
            shared = middle;
        } else {
            unknown_end = Position(middle.0 - 1);
        }
    }
    (start <= limit && is_shared(shared)).then_some(shared)
}

#[cfg(test)]
mod tests {
    use surgepage_protocol::Term;
    use surgepage_protocol::lineage::Origin;

    use super::*;

    #[test]
    fn shared_history_ends_where_the_leaders_differ() {
        let create_lineage = |terms: [(u64, u64, u64); 2]| {
            let mut lineage = Lineage::default();
            for (start, epoch, term) in terms {
                lineage
                    .start_term(Position(start), Origin { epoch: Epoch(epoch), term: Term(term) });
            }
            lineage
        };
        // The surviving replica had unsaved entries of term 1, which term 2 had replaced elsewhere.
        let recovered = create_lineage([(10, 7, 1), (150, 8, 3)]);
        let copy = create_lineage([(10, 7, 1), (100, 7, 2)]);
        for (start, limit, expected) in
            [(10, 200, Some(100)), (50, 80, Some(80)), (101, 200, None), (90, 80, None)]
        {
            let end = find_shared_end([&recovered, &copy], Position(start), Position(limit));
            assert_eq!(end, expected.map(Position), "{start} to {limit}");
        }
    }
}
