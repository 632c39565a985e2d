//! Keeps the manifests of lost or replaced WAL from every start and restore.
//!
//! A manifest is published once its WAL is saved, which can be before that WAL is archived, and a
//! delayed request can store one at any time. So the name of a snapshot, and of an entry of the user
//! files' history, ends with the origin of its position.

use std::sync::Arc;
use std::time::Instant;

use surgepage_archive::format_origin;
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::lineage::{Lineage, Origin};
use surgepage_protocol::{Epoch, Term};
use tokio::sync::{Mutex, watch};

use super::MetadataStore;
use super::objects::{COPY_SUFFIX, parse_name_fields};
use super::user_file_history::HISTORY_DIRECTORY;
use crate::error::Result;

pub(super) const SNAPSHOT_DIRECTORY: &str = "snapshots";

/// The running log whose manifests a store reads and writes.
pub(super) struct FollowedLog {
    pub client: Client,
    /// The lineage at the start. Later terms of its epoch hide no manifest.
    pub initial_lineage: Lineage,
    /// A saved position, and a lineage that covers it.
    latest: Mutex<(Position, Lineage)>,
    /// Until then, objects are read from the replicas first.
    pub archive_bypass_end: watch::Sender<Instant>,
}

/// The `N` fields of a manifest's name, of which the first is its position, and its origin.
type ManifestName<const N: usize> = ([u64; N], Option<Origin>);

impl MetadataStore {
    /// Makes the store name the origins of new manifests, and hide those outside the log of `client`.
    /// The client must not follow epochs, or a lost position would get a later epoch's origin.
    pub async fn follow_log(mut self, client: &Client) -> Result<Self> {
        let (saved, lineage) = (client.get_saved_position().await?, client.get_lineage().await?);
        let (client, latest) = (client.clone(), Mutex::new((saved, lineage.clone())));
        self.log = Some(Arc::new(FollowedLog {
            client,
            initial_lineage: lineage,
            latest,
            archive_bypass_end: watch::Sender::new(Instant::now()),
        }));
        Ok(self)
    }

    /// Returns the origin of the saved `position`, or `None` for an import or a restore, which has no
    /// log. It asks the log only for a position past those of earlier calls.
    pub async fn find_origin(&self, position: Position) -> Result<Option<Origin>> {
        let Some(log) = &self.log else { return Ok(None) };
        let mut latest = log.latest.lock().await;
        if latest.0 < position {
            *latest = (position, log.client.get_lineage().await?);
        }
        Ok(Some(latest.1.name_origin(position)))
    }

    /// Returns whether the followed log has the WAL up to the snapshot `name`.
    pub(super) async fn has_wal_of_snapshot(&self, name: &str) -> Result<bool> {
        let (Some(log), Some(([consistent, _, _], origin))) =
            (&self.log, parse_manifest_name(name))
        else {
            return Ok(false);
        };
        let is_saved = consistent <= log.client.get_saved_position().await?.0;
        Ok(is_saved && self.find_origin(Position(consistent)).await? == origin)
    }

    /// Returns the sorted names in `directory` that belong to the log.
    pub(super) async fn list_manifest_names<const N: usize>(
        &self,
        directory: &str,
    ) -> Result<Vec<ManifestName<N>>> {
        let names = self.partition_manifest_names::<N>(directory).await?.0;
        let mut names = Vec::from_iter(names.iter().filter_map(|name| parse_manifest_name(name)));
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// Returns the names of the snapshots and history entries that do not belong to the log.
    pub(super) async fn list_lost_manifests(&self) -> Result<Vec<String>> {
        let ((_, snapshots), (_, entries)) = tokio::try_join!(
            self.partition_manifest_names::<3>(SNAPSHOT_DIRECTORY),
            self.partition_manifest_names::<4>(HISTORY_DIRECTORY)
        )?;
        Ok([snapshots, entries].concat())
    }

    /// Returns the names in `directory` that belong to the log, and the others, once for each copy.
    async fn partition_manifest_names<const N: usize>(
        &self,
        directory: &str,
    ) -> Result<(Vec<String>, Vec<String>)> {
        let archive = self.get_archive().await?;
        let names = archive.list_objects(&self.add_prefix(directory)).await?;
        let lineage = match &self.log {
            Some(log) => archive.compute_lineage_for(&log.initial_lineage).await?,
            None => archive.read_lineage().await?,
        };
        let names = names.iter().map(|name| &name[self.prefix.len() + 1..]);
        let (mut included, mut excluded): (Vec<_>, Vec<_>) =
            names.map(|name| name.trim_end_matches(COPY_SUFFIX).to_owned()).partition(|name| {
                parse_manifest_name::<N>(name).is_none_or(|(fields, origin)| {
                    lineage.includes_object(Position(fields[0]), origin) == Some(true)
                })
            });
        let find_unnamed_position = |name: &str| Some(Position(parse_name_fields::<N>(name)?[0]));
        if excluded.iter().any(|name| find_unnamed_position(name).is_some()) {
            let ranges = self.list_kept_unnamed_ranges(&lineage).await?;
            included.extend(excluded.extract_if(.., |name| {
                let position = find_unnamed_position(name);
                position
                    .is_some_and(|position| ranges.iter().any(|range| range.contains(&position)))
            }));
        }
        Ok((included, excluded))
    }
}

fn parse_manifest_name<const N: usize>(name: &str) -> Option<ManifestName<N>> {
    if let Some(fields) = parse_name_fields(name) {
        return Some((fields, None));
    }
    let suffix_length = format_origin(Some(Origin::default())).len();
    let (name, suffix) = name.split_at_checked(name.len().checked_sub(suffix_length)?)?;
    let [epoch, term] = parse_name_fields(suffix.strip_prefix('-')?)?;
    Some((parse_name_fields(name)?, Some(Origin { epoch: Epoch(epoch), term: Term(term) })))
}

#[cfg(test)]
mod tests {
    use surgepage_archive::Archive;
    use surgepage_config::{ArchiveConfig, ClusterConfig};
    use surgepage_postgres::WalIdentity;
    use tempfile::TempDir;

    use super::*;
    use crate::snapshot::store::{SnapshotName, format_name};
    use crate::snapshot::unnamed_manifests::TAKEOVER_DIRECTORY;
    use crate::snapshot::user_file_history::HistoryEntry;
    use crate::snapshot::{Contents, FileSet, PrimaryId, Snapshot, StateVersion};

    /// The survivor had unsaved WAL of term 1 from 100 to 150, which term 2 had replaced elsewhere.
    const RECOVERED_TERMS: [(u64, u64, u64); 2] = [(10, 7, 1), (150, 8, 9)];

    const IDENTITY: WalIdentity =
        WalIdentity { system_id: 5, timeline: 1, segment_bytes: 16 << 20 };

    fn create_lineage(terms: &[(u64, u64, u64)]) -> Lineage {
        let mut lineage = Lineage::default();
        for &(start, epoch, term) in terms {
            lineage.start_term(Position(start), Origin { epoch: Epoch(epoch), term: Term(term) });
        }
        lineage
    }

    /// An archive that epoch 7 owns, with an import's snapshot at 10 and no archived log.
    struct Fixture {
        _directory: TempDir,
        config: ClusterConfig,
        store: MetadataStore,
    }

    impl Fixture {
        async fn create() -> anyhow::Result<Self> {
            Self::create_with_owner(&RECOVERED_TERMS[..1]).await
        }

        /// A first owner with several epochs is what an upgrade makes of a recovery of release 0.2.0.
        async fn create_with_owner(terms: &[(u64, u64, u64)]) -> anyhow::Result<Self> {
            let directory = tempfile::tempdir()?;
            let replica =
                serde_json::json!({"id": 0, "address": "127.13.0.1:1", "data_directory": "a"});
            let node = serde_json::json!({"id": 0, "address": "127.13.0.2:1", "data_directory": "b", "worker_count": 1, "memory_limit": "1GiB"});
            let config = ClusterConfig {
                cluster_id: uuid::Uuid::new_v4(),
                record_format: "postgres".to_owned(),
                start_position: Position(10),
                archive: Some(ArchiveConfig::for_directory(directory.path())),
                log_replicas: vec![serde_json::from_value(replica)?],
                page_servers: vec![serde_json::from_value(node)?],
                copies: 1,
                ..ClusterConfig::default()
            };
            Archive::open_or_create(&config).await?;
            let fixture =
                Self { store: MetadataStore::open(&config).await?, _directory: directory, config };
            fixture.change_owner(terms).await?;
            fixture.store_manifests(10, None).await?;
            Ok(fixture)
        }

        async fn change_owner(&self, terms: &[(u64, u64, u64)]) -> anyhow::Result<()> {
            let archive = Archive::open(&self.config).await?;
            Ok(archive.claim_ownership(&create_lineage(terms)).await?)
        }

        /// Stores a snapshot that names no primary, and an entry, at `position`.
        async fn store_manifests(&self, position: u64, origin: Option<(u64, u64)>) -> Result<()> {
            self.store_manifests_of(None, position, origin).await
        }

        /// Like [`Self::store_manifests`], for the primary with the id `writer`.
        async fn store_manifests_of(
            &self,
            writer: Option<u64>,
            position: u64,
            origin: Option<(u64, u64)>,
        ) -> Result<()> {
            let origin =
                origin.map(|(epoch, term)| Origin { epoch: Epoch(epoch), term: Term(term) });
            let position = Position(position);
            let primary = PrimaryId { generation: 0, writer: writer.unwrap_or(1) };
            let version = StateVersion { primary, sequence: position.0 };
            let snapshot = Snapshot {
                identity: IDENTITY,
                redo_start: position,
                wal_headers: Vec::new(),
                files: FileSet::new(),
                user_files: FileSet::new(),
                state_version: writer.map(|_| version),
                shutdown: None,
            };
            let name = SnapshotName::new(&snapshot, position, origin).to_object_name();
            self.store.store_manifest(&name, snapshot).await?;
            let name = HistoryEntry { position, version, origin }.to_object_name();
            let files = FileSet::from([(position.to_string(), Contents::Directory)]);
            self.store.store_manifest(&name, files).await
        }

        /// Returns the positions of the snapshot and of the entry that a restore at `position` uses.
        async fn find_restored_positions(&self, position: u64) -> Result<(u64, u64)> {
            let mut snapshot = self.store.load_snapshot(Position(position)).await?;
            snapshot.state_version = None;
            self.store.update_user_files(&mut snapshot, Position(position)).await?;
            let entry_position = snapshot.user_files.into_keys().next().unwrap();
            Ok((snapshot.redo_start.0, entry_position.parse().unwrap()))
        }

        /// Checks the positions of the manifests from which a start or a restore chooses.
        async fn assert_listed_positions(&self, expected: &[u64]) -> Result<()> {
            let expected = Vec::from_iter(expected.iter().copied().map(Position));
            assert_eq!(self.store.list_consistent_positions().await?, expected);
            let entries = self.store.list_history_entries().await?;
            assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.position)), expected);
            Ok(())
        }

        /// Also checks that the newest one is chosen, which a store with a log would ask its leader.
        async fn assert_positions(&self, expected: &[u64]) -> Result<()> {
            self.assert_listed_positions(expected).await?;
            let snapshot = self.store.load_snapshot(Position::MAX).await?;
            assert_eq!(Some(&snapshot.redo_start.0), expected.last());
            Ok(())
        }
    }

    #[tokio::test]
    async fn snapshot_of_replaced_wal_is_skipped_before_any_node_has_started() -> anyhow::Result<()>
    {
        let fixture = Fixture::create().await?;
        fixture.store_manifests(100, Some((7, 1))).await?;
        fixture.store_manifests(120, Some((7, 2))).await?;
        fixture.assert_positions(&[10, 100, 120]).await?;
        fixture.change_owner(&RECOVERED_TERMS).await?;
        Ok(fixture.assert_positions(&[10, 100]).await?)
    }

    #[tokio::test]
    async fn snapshot_of_replaced_wal_is_skipped_although_it_names_no_origin() -> anyhow::Result<()>
    {
        let fixture = Fixture::create().await?;
        fixture.store_manifests(120, None).await?;
        fixture.assert_positions(&[10, 120]).await?;
        fixture.change_owner(&RECOVERED_TERMS).await?;
        Ok(fixture.assert_positions(&[10]).await?)
    }

    #[tokio::test]
    async fn late_snapshot_of_lost_wal_is_skipped_although_it_names_no_primary()
    -> anyhow::Result<()> {
        let fixture = Fixture::create().await?;
        fixture.change_owner(&RECOVERED_TERMS).await?;
        for (position, origin) in [(160, Some((8, 9))), (170, Some((7, 1))), (180, None)] {
            fixture.store_manifests(position, origin).await?;
        }
        fixture.assert_positions(&[10, 160]).await?;
        fixture.store.delete_objects(fixture.store.list_lost_manifests().await?).await?;
        // Two manifests for each position that remains, each with two copies.
        assert_eq!(fixture.store.get_archive().await?.list_objects("postgres").await?.len(), 8);
        Ok(())
    }

    #[tokio::test]
    async fn late_manifests_of_a_recovery_before_the_upgrade_are_skipped_and_deleted()
    -> anyhow::Result<()> {
        let fixture = Fixture::create_with_owner(&RECOVERED_TERMS).await?;
        // Primary 2 took over at 150, and the WAL of primary 1 after that is lost.
        for (writer, position) in [(1, 100), (2, 150), (1, 170), (2, 200)] {
            fixture.store_manifests_of(Some(writer), position, None).await?;
        }
        for (position, expected) in [(149, 100), (199, 150), (200, 200)] {
            assert_eq!(fixture.find_restored_positions(position).await?, (expected, expected));
        }
        fixture.store.delete_unneeded_objects(&mut Default::default(), None, IDENTITY).await?;
        Ok(fixture.assert_positions(&[10, 100, 150, 200]).await?)
    }

    #[tokio::test]
    async fn manifests_of_wal_that_a_recovery_before_the_upgrade_replaced_are_skipped()
    -> anyhow::Result<()> {
        let kept_terms = [(10, 7, 1), (100, 7, 2), (150, 8, 9)];
        for (terms, expected) in [(&RECOVERED_TERMS[..], 100), (&kept_terms, 120)] {
            let fixture = Fixture::create_with_owner(terms).await?;
            for (writer, position) in [(1, 100), (2, 120)] {
                fixture.store_manifests_of(Some(writer), position, None).await?;
            }
            // Primary 2 took over at 100, in term 2 of epoch 7.
            let name = format_name(TAKEOVER_DIRECTORY, &[0, 2, 100, 7, 2]);
            fixture.store.store_copies(&name, Default::default()).await?;
            assert_eq!(fixture.find_restored_positions(150).await?, (expected, expected));
        }
        Ok(())
    }

    #[tokio::test]
    async fn manifests_of_0_2_0_past_the_archived_log_count_where_their_wal_has_survived()
    -> anyhow::Result<()> {
        let fixture = Fixture::create().await?;
        let record_takeover = async |writer, position, epoch, term| {
            let name = format_name(TAKEOVER_DIRECTORY, &[0, writer, position, epoch, term]);
            fixture.store.store_copies(&name, Default::default()).await
        };
        record_takeover(1, 20, 7, 1).await?;
        for position in [20, 140, 170] {
            fixture.store_manifests_of(Some(1), position, None).await?;
        }
        fixture.change_owner(&RECOVERED_TERMS).await?;
        fixture.assert_positions(&[10, 20, 140]).await?;

        // Another primary of that release continues the new epoch.
        record_takeover(2, 150, 8, 9).await?;
        for position in [150, 200] {
            fixture.store_manifests_of(Some(2), position, None).await?;
        }
        for (position, expected) in [(149, 140), (199, 150), (200, 200)] {
            assert_eq!(fixture.find_restored_positions(position).await?, (expected, expected));
        }
        fixture.store.delete_unneeded_objects(&mut Default::default(), None, IDENTITY).await?;
        Ok(fixture.assert_positions(&[10, 20, 140, 150, 200]).await?)
    }

    #[tokio::test]
    async fn node_skips_a_snapshot_of_replaced_wal_before_the_owner_has_changed()
    -> anyhow::Result<()> {
        let mut fixture = Fixture::create().await?;
        for (position, origin) in [(100, Some((7, 1))), (120, Some((7, 2))), (130, None)] {
            fixture.store_manifests(position, origin).await?;
        }
        let (client, latest) = (Client::new(&fixture.config)?, Mutex::default());
        let initial_lineage = create_lineage(&RECOVERED_TERMS);
        fixture.store.log = Some(Arc::new(FollowedLog {
            client,
            initial_lineage,
            latest,
            archive_bypass_end: watch::Sender::new(Instant::now()),
        }));
        Ok(fixture.assert_listed_positions(&[10, 100]).await?)
    }
}
