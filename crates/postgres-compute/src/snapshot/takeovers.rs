//! Finds the primaries whose WAL a forced recovery has replaced with earlier, unsaved WAL.
//!
//! The surviving replica can have entries that a later leader had overwritten on the others. The
//! recovered log then reaches the positions of those primaries' snapshots, but with other WAL.

use surgepage_format::Position;
use surgepage_protocol::lineage::{Lineage, Origin};

use super::retention::list_object_names;
use super::store::format_name;
use super::{MetadataStore, PrimaryId};
use crate::error::Result;

const TAKEOVER_DIRECTORY: &str = "takeovers";

impl MetadataStore {
    /// Records the first leader of `lineage` that writes after `log_end`, where the WAL of `primary`
    /// starts. The newest leader can be a later one, if this node has stalled since its fence.
    pub async fn record_takeover(
        &self,
        primary: PrimaryId,
        log_end: Position,
        lineage: &Lineage,
    ) -> Result<()> {
        let Origin { epoch, term } = lineage.find_origin(log_end + 1).unwrap_or_default();
        let fields = [primary.generation, primary.writer, log_end.0, epoch, term];
        self.store_copies(&format_name(TAKEOVER_DIRECTORY, &fields), Default::default()).await
    }

    /// Deletes the snapshots and the history that follow a takeover in an ended epoch, if an earlier
    /// leader wrote that part of the log with `lineage`.
    pub async fn delete_diverged_manifests(&self, lineage: &Lineage) -> Result<()> {
        if lineage.get_epoch() == lineage.get_first_epoch() {
            return Ok(());
        }
        for [generation, writer, log_end, epoch, term] in
            self.list_names(TAKEOVER_DIRECTORY).await?
        {
            let is_diverged = |position: Position| {
                position.0 > log_end
                    && (lineage.find_origin(position))
                        .is_some_and(|origin| origin.epoch == epoch && origin.term < term)
            };
            if epoch == lineage.get_epoch() || !is_diverged(Position(log_end) + 1) {
                continue;
            }
            let (mut names, mut entries) =
                tokio::try_join!(self.list_snapshots(), self.list_history_entries())?;
            names.retain(|name| is_diverged(name.consistent));
            entries.retain(|entry| entry.version.primary == PrimaryId { generation, writer });
            self.delete_objects(list_object_names(&names, &entries).collect()).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use surgepage_archive::{Archive, Claimant};
    use surgepage_config::{ArchiveConfig, ClusterConfig};
    use surgepage_postgres::WalIdentity;
    use surgepage_protocol::ReplicaId;

    use super::*;
    use crate::snapshot::{FileSet, Snapshot, StateVersion};

    fn create_lineage(terms: &[(u64, u64, u64)]) -> Lineage {
        let mut lineage = Lineage::default();
        for &(start, epoch, term) in terms {
            lineage.start_term(Position(start), Origin { epoch, term });
        }
        lineage
    }

    /// The writer, the log's end, epoch and term at its takeover, and its snapshot's position.
    const PRIMARIES: [(u64, (u64, u64, u64), u64); 3] =
        [(1, (10, 7, 1), 100), (2, (100, 7, 2), 120), (3, (150, 8, 9), 160)];

    /// The log after a forced recovery that has replaced the WAL of the second of [`PRIMARIES`].
    const RECOVERED_TERMS: [(u64, u64, u64); 2] = [(10, 7, 1), (150, 8, 9)];

    fn create_snapshot(redo_start: u64, state_version: Option<StateVersion>) -> Snapshot {
        Snapshot {
            identity: WalIdentity { system_id: 5, timeline: 1, segment_bytes: 16 << 20 },
            redo_start: Position(redo_start),
            wal_headers: Vec::new(),
            files: FileSet::new(),
            user_files: FileSet::new(),
            state_version,
            shutdown: None,
        }
    }

    /// Returns a store in `directory` with the objects of the first `primary_count` [`PRIMARIES`].
    async fn create_store(
        directory: &Path,
        primary_count: usize,
    ) -> anyhow::Result<(MetadataStore, ClusterConfig)> {
        let config = ClusterConfig {
            cluster_id: uuid::Uuid::new_v4(),
            record_format: "postgres".to_owned(),
            archive: Some(ArchiveConfig::for_directory(directory)),
            ..ClusterConfig::default()
        };
        Archive::open_or_create(&config).await?;
        let store = MetadataStore::open(&config).await?;
        for &(writer, (log_end, epoch, term), consistent) in &PRIMARIES[..primary_count] {
            let primary = PrimaryId { generation: 0, writer };
            let (version, lineage) =
                (StateVersion { primary, sequence: 0 }, create_lineage(&[(log_end, epoch, term)]));
            store.record_takeover(primary, Position(log_end), &lineage).await?;
            store.record_user_files(Position(log_end), version, FileSet::new()).await?;
            let snapshot = create_snapshot(log_end, Some(version));
            store.publish_snapshot(snapshot, Position(consistent)).await?;
        }
        Ok((store, config))
    }

    #[tokio::test]
    async fn manifests_are_deleted_only_if_an_earlier_leader_wrote_their_positions()
    -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let (store, _) = create_store(directory.path(), 3).await?;
        for (terms, expected_snapshots, expected_entries) in [
            (
                &[(10, 7, 1), (100, 7, 2), (150, 8, 9)][..],
                &[100, 120, 160][..],
                &[10, 100, 150][..],
            ),
            (&RECOVERED_TERMS, &[100, 160], &[10, 150]),
        ] {
            store.delete_diverged_manifests(&create_lineage(terms)).await?;
            let positions = store.list_consistent_positions().await?;
            assert_eq!(Vec::from_iter(positions.iter().map(|end| end.0)), expected_snapshots);
            let entries = store.list_history_entries().await?;
            assert_eq!(
                Vec::from_iter(entries.iter().map(|entry| entry.position.0)),
                expected_entries
            );
        }
        Ok(())
    }

    #[tokio::test]
    async fn takeover_that_is_recorded_after_a_later_election_deletes_no_snapshot()
    -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let (store, _) = create_store(directory.path(), 1).await?;
        let (mut terms, stalled_primary) =
            (vec![(10, 7, 1), (100, 7, 2)], PrimaryId { generation: 0, writer: 0 });
        store.record_takeover(stalled_primary, Position(10), &create_lineage(&terms)).await?;
        terms.push((150, 8, 9));
        store.delete_diverged_manifests(&create_lineage(&terms)).await?;
        assert_eq!(store.list_consistent_positions().await?, [Position(100)]);
        Ok(())
    }

    #[tokio::test]
    #[should_panic(expected = "known issue: a restore uses a snapshot of replaced WAL")]
    async fn snapshot_of_replaced_wal_is_skipped_before_any_node_has_started() {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut config) = create_store(directory.path(), 2).await.unwrap();
        let replica = serde_json::json!({"id": 0, "address": "a:1", "data_directory": ""});
        config.log_replicas.push(serde_json::from_value(replica).unwrap());
        // The recovered log owns the archive. A restore then calls only `load_snapshot`.
        let claimant = Claimant::new(&config, ReplicaId(0), directory.path()).unwrap();
        let lineage = create_lineage(&RECOVERED_TERMS);
        store.get_archive().claim_ownership(&claimant, &lineage).await.unwrap();
        assert_eq!(
            store.load_snapshot(Position(150)).await.unwrap().redo_start,
            Position(10),
            "known issue: a restore uses a snapshot of replaced WAL"
        );
    }

    #[tokio::test]
    #[should_panic(expected = "known issue: a start uses a snapshot of replaced WAL")]
    async fn snapshot_of_replaced_wal_is_skipped_without_a_recorded_takeover() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = create_store(directory.path(), 2).await.unwrap();
        // Primaries of earlier releases store none of these objects.
        let takeovers = store.list_names::<5>(TAKEOVER_DIRECTORY).await.unwrap();
        let names = takeovers.iter().map(|fields| format_name(TAKEOVER_DIRECTORY, fields));
        store.delete_objects(names.collect()).await.unwrap();
        store.delete_diverged_manifests(&create_lineage(&RECOVERED_TERMS)).await.unwrap();
        assert_eq!(
            store.load_snapshot(Position(150)).await.unwrap().redo_start,
            Position(10),
            "known issue: a start uses a snapshot of replaced WAL"
        );
    }

    #[tokio::test]
    #[should_panic(expected = "known issue: a late snapshot without a primary is not orphaned")]
    async fn late_snapshot_of_lost_wal_is_skipped_although_it_names_no_primary() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = create_store(directory.path(), 3).await.unwrap();
        // The last primary has written WAL from 150 on, so this snapshot's WAL is lost. Those of
        // `end-stream` and of version 1 have no `state_version`.
        store.publish_snapshot(create_snapshot(165, None), Position(170)).await.unwrap();
        assert_eq!(
            store.load_snapshot(Position(180)).await.unwrap().redo_start,
            Position(150),
            "known issue: a late snapshot without a primary is not orphaned"
        );
    }
}
