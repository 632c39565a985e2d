//! Gives each history of the log its own timeline.
//!
//! A restore or a forced recovery reuses LSNs, and PostgreSQL's tools tell histories apart only by
//! timeline. The nodes of such an epoch therefore present all snapshots and WAL, older ones too, on
//! a timeline that the epoch determines. It has no parent, so every consumer of another history is
//! refused. Stored data keeps the timeline with which it was written.

use bytes::Bytes;
use surgepage_client::Client;
use surgepage_postgres::wal::replace_timeline;
use surgepage_protocol::lineage::ANY_EPOCH;

use super::store::format_name;
use super::{Contents, MetadataStore, Snapshot};
use crate::control_file::{CONTROL_FILE_PATH, ControlFile};
use crate::error::Result;

const EPOCH_DIRECTORY: &str = "epochs";

/// The result is above the timelines that promotions reach, and leaves room for those.
fn compute_timeline(epoch: u64) -> u32 {
    (1 << 24) + (epoch % (1 << 30)) as u32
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

    async fn store_epoch(&self, epoch: u64) -> Result<()> {
        self.store_copies(&format_name(EPOCH_DIRECTORY, &[epoch]), Bytes::new()).await
    }

    /// Selects the current epoch's own timeline if the history has forked. `snapshot` is the newest.
    pub async fn select_timeline(&self, client: &Client, snapshot: &Snapshot) -> Result<()> {
        let lineage = client.get_lineage().await?;
        let epoch = lineage.get_epoch();
        if lineage.get_first_epoch() != epoch
            || snapshot.identity.timeline == compute_timeline(epoch)
            || self.list_names(EPOCH_DIRECTORY).await?.iter().any(|name| *name != [epoch])
        {
            self.timeline.get_or_init(|| compute_timeline(epoch));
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
