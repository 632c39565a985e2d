//! Gives each history of the log its own timeline.
//!
//! A restore or a forced recovery reuses LSNs, and PostgreSQL's tools tell histories apart only by
//! timeline. The nodes of such an epoch therefore present all snapshots and WAL, older ones too, on
//! a timeline that the epoch determines. It has no parent, so every consumer of another history is
//! refused. Stored data keeps the timeline with which it was written.

use bytes::Bytes;
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_postgres::wal::replace_timeline;
use surgepage_protocol::Epoch;
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};

use super::store::format_name;
use super::{Contents, MetadataStore, Snapshot};
use crate::control_file::{CONTROL_FILE_PATH, ControlFile};
use crate::error::Result;

pub const EPOCH_DIRECTORY: &str = "epochs";
const LOSSLESS_EPOCH_DIRECTORY: &str = "lossless-epochs";

/// The result is above the timelines that promotions reach, and leaves room for those.
fn compute_timeline(epoch: Epoch) -> u32 {
    (1 << 24) + (epoch.0 % (1 << 30)) as u32
}

/// Returns the timeline of an epoch that a forced recovery began. A primary of an earlier release
/// keeps its timeline in such an epoch, and its consumers must be able to follow its successors.
///
/// `snapshot` is the newest, and was loaded after `log_end` was read. The snapshots of lost WAL are
/// hidden, or deleted before a primary writes, so none of those starts in this epoch before `log_end`.
fn choose_recovered_timeline(lineage: &Lineage, snapshot: &Snapshot, log_end: Position) -> u32 {
    let epoch = lineage.get_epoch();
    let is_from_compute_primary = snapshot.state_version.is_some();
    let is_from_current_epoch = snapshot.redo_start < log_end
        && lineage.find_origin(snapshot.redo_start + 1).is_some_and(|origin| origin.epoch == epoch);
    if is_from_compute_primary && is_from_current_epoch {
        snapshot.identity.timeline
    } else {
        compute_timeline(epoch)
    }
}

impl MetadataStore {
    /// Runs before a writer's first WAL. A log that is rebuilt from the archive may not know of
    /// earlier epochs.
    pub async fn record_epoch(&self, client: &Client) -> Result<()> {
        self.store_epoch(client.get_lineage().await?.get_epoch()).await
    }

    /// Records that the cluster continues a part of another cluster's history.
    pub async fn record_restore(&self) -> Result<()> {
        self.store_epoch(ANY_EPOCH).await
    }

    /// Records that the forced recovery that began `epoch` lost no WAL.
    pub async fn record_lossless_epoch(&self, epoch: Epoch) -> Result<()> {
        self.store_copies(&format_name(LOSSLESS_EPOCH_DIRECTORY, &[epoch.0]), Bytes::new()).await
    }

    pub async fn is_lossless_epoch(&self, epoch: Epoch) -> Result<bool> {
        Ok(self.list_names(LOSSLESS_EPOCH_DIRECTORY).await?.contains(&[epoch.0]))
    }

    async fn store_epoch(&self, epoch: Epoch) -> Result<()> {
        self.store_copies(&format_name(EPOCH_DIRECTORY, &[epoch.0]), Bytes::new()).await
    }

    /// Selects the current epoch's timeline if the history has forked.
    pub async fn select_timeline(&self, client: &Client) -> Result<()> {
        if let Some(record) = self.read_complete_record().await? {
            record.state.timeline.inspect(|timeline| _ = self.timeline.set(*timeline));
            return Ok(());
        }
        let log_end = client.get_saved_position().await?;
        let snapshot = self.load_snapshot(Position::MAX).await?;
        let lineage = client.get_lineage().await?;
        let epoch = lineage.get_epoch();
        if snapshot.identity.timeline == compute_timeline(epoch)
            || self.list_names(EPOCH_DIRECTORY).await?.iter().any(|name| *name != [epoch.0])
        {
            self.timeline.get_or_init(|| compute_timeline(epoch));
        } else if lineage.get_first_epoch() != epoch {
            self.timeline.get_or_init(|| choose_recovered_timeline(&lineage, &snapshot, log_end));
        }
        Ok(())
    }

    pub async fn read_control_file(&self, files: &super::FileSet) -> Result<ControlFile> {
        let bytes = self.read_file(&files[CONTROL_FILE_PATH]).await?;
        ControlFile::decode(bytes, CONTROL_FILE_PATH.as_ref())
    }

    /// Moves `snapshot` to the selected timeline.
    pub(super) async fn apply_timeline(&self, snapshot: &mut Snapshot) -> Result<()> {
        let Some(&timeline) = self.timeline.get().filter(|id| **id != snapshot.identity.timeline)
        else {
            return Ok(());
        };
        snapshot.identity.timeline = timeline;
        for (start, wal) in &mut snapshot.wal_headers {
            replace_timeline(*start, wal, timeline);
        }
        // These are the other timelines' history files and WAL summaries.
        snapshot.files.retain(|path, _| !(path.starts_with("pg_wal/") && path.contains('.')));
        let history =
            Contents::from_bytes(b"# A restore or a forced recovery began this timeline.\n")?;
        snapshot.files.insert(format!("pg_wal/{timeline:08X}.history"), history);
        let shutdown_files = snapshot.shutdown.iter_mut().map(|shutdown| &mut shutdown.files);
        for files in shutdown_files.chain([&mut snapshot.files]) {
            let bytes = self.read_control_file(files).await?.encode_with_timeline(timeline);
            files.insert(CONTROL_FILE_PATH.to_owned(), Contents::from_bytes(&bytes)?);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use surgepage_postgres::WalIdentity;
    use surgepage_protocol::Term;
    use surgepage_protocol::lineage::Origin;

    use super::*;
    use crate::snapshot::{FileSet, PrimaryId, StateVersion};

    #[test]
    fn recovered_epoch_keeps_only_the_timeline_of_its_own_primary() {
        let mut lineage = Lineage::default();
        lineage.start_term(Position(0), Origin { epoch: Epoch(7), term: Term(1) });
        lineage.start_term(Position(100), Origin { epoch: Epoch(8), term: Term(2) });
        let choose_timeline = |redo_start, state_version, log_end| {
            let snapshot = Snapshot {
                identity: WalIdentity { system_id: 5, timeline: 1, segment_bytes: 16 << 20 },
                redo_start: Position(redo_start),
                wal_headers: Vec::new(),
                files: FileSet::new(),
                user_files: FileSet::new(),
                state_version,
                shutdown: None,
            };
            choose_recovered_timeline(&lineage, &snapshot, Position(log_end))
        };
        let version =
            Some(StateVersion { primary: PrimaryId { generation: 0, writer: 1 }, sequence: 0 });
        assert_eq!(choose_timeline(100, version, 200), 1);
        assert_eq!(choose_timeline(99, version, 200), compute_timeline(Epoch(8)), "previous epoch");
        assert_eq!(choose_timeline(100, version, 100), compute_timeline(Epoch(8)), "lost WAL");
        assert_eq!(choose_timeline(150, None, 200), compute_timeline(Epoch(8)), "stock primary");
    }
}
