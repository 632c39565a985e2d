//! Reads the archive back, so that damage is found before a restore needs the object.

use surgepage_format::Position;

use crate::archive::parse_name_fields;
use crate::page_index::Cursor;
use crate::segment_name::{DIRECTORY_SHIFT, build_directory_path};
use crate::snapshot::SnapshotName;
use crate::{Archive, ArchiveError, RunName, SegmentRange};

/// The index entries after which a scrub reports its progress.
const ENTRY_BYTES_PER_STEP: u64 = 1 << 20;

/// A part of the archive that is checked by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScrubItem(Part);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    LogDirectory(u64),
    Snapshot(SnapshotName),
    Run(RunName),
}

impl ScrubItem {
    /// Returns a number by which several scrubbers can divide the items.
    pub fn get_number(self) -> u64 {
        match self.0 {
            Part::LogDirectory(index) => index,
            Part::Snapshot(name) => name.id,
            Part::Run(run) => run.id,
        }
    }
}

impl Archive {
    /// Returns the log, the snapshots and the index.
    pub async fn list_scrub_items(&self) -> Result<Vec<ScrubItem>, ArchiveError> {
        let (directories, snapshots, runs) = tokio::try_join!(
            self.list_log_directories(),
            self.list_snapshots(Position::MAX),
            self.list_runs()
        )?;
        let indexes = Vec::from_iter(directories.iter().filter_map(parse_name_fields::<1>));
        // A directory that has lost every segment is not listed.
        let first_index = self.read_log_start().await?.0 >> DIRECTORY_SHIFT;
        let pinned_indexes =
            indexes.iter().map(|[index]| *index).filter(|index| *index < first_index);
        let log_indexes = indexes.last().into_iter().flat_map(|[last]| first_index..=*last);
        let log = pinned_indexes.chain(log_indexes).map(Part::LogDirectory);
        let parts = log
            .chain(snapshots.into_iter().map(Part::Snapshot))
            .chain(runs.into_iter().map(Part::Run));
        Ok(parts.map(ScrubItem).collect())
    }

    /// Reads `item`, and returns its damage, if it has any. It deletes a damaged run of the index
    /// instead, which is then built again. The log must have no gap up to `log_end`. It awaits `pace`
    /// with the bytes of each step.
    pub async fn scrub_item(
        &self,
        item: ScrubItem,
        log_end: Position,
        pace: &mut impl AsyncFnMut(u64),
    ) -> Result<Option<ArchiveError>, ArchiveError> {
        let result = match item.0 {
            Part::LogDirectory(index) => self.scrub_log_directory(index, log_end, pace).await,
            Part::Snapshot(name) => self.scrub_snapshot(name, pace).await,
            Part::Run(run) => self.scrub_run(run, pace).await,
        };
        let Err(error) = result else { return Ok(None) };
        if error.is_outage() {
            return Err(error);
        }
        // In a replaced archive, every object is foreign.
        self.check_identity().await?;
        Ok(match (item.0, error) {
            (Part::Run(run), _) => self.delete_runs(&[run]).await.map(|()| None)?,
            // Retention has deleted them since the listing.
            (Part::Snapshot(name), _)
                if self.backend.find_metadata(&name.to_path()).await?.is_none() =>
            {
                None
            }
            (_, ArchiveError::Expired { .. }) => None,
            (_, error) => Some(error),
        })
    }

    async fn scrub_log_directory(
        &self,
        index: u64,
        log_end: Position,
        pace: &mut impl AsyncFnMut(u64),
    ) -> Result<(), ArchiveError> {
        for segment in self.list_directory_segments(&build_directory_path(index)).await? {
            match self.read_segment(segment).await {
                // The check for gaps tells a loss from an expiry.
                Err(ArchiveError::Missing { .. }) => {}
                result => drop(result?),
            }
            pace(segment.range.end.bytes_since(segment.range.start)).await;
        }
        let log_start = self.read_log_start().await?;
        let start = Position(index << DIRECTORY_SHIFT);
        let end = (start + (1 << DIRECTORY_SHIFT)).min(log_end);
        self.check_contiguous_log(SegmentRange { start: start.max(log_start), end }).await
    }

    async fn scrub_snapshot(
        &self,
        name: SnapshotName,
        pace: &mut impl AsyncFnMut(u64),
    ) -> Result<(), ArchiveError> {
        let manifest = self.find_manifest(name).await?.unwrap_or_default();
        let mut blocks = Vec::from_iter(manifest.shards.into_values().flatten());
        blocks.sort_by_key(|block| block.pack_index);
        for pack in blocks.chunk_by(|left, right| left.pack_index == right.pack_index) {
            self.verify_blocks(name, pack.to_vec()).await?;
            pace(pack.iter().map(|block| block.bytes.end - block.bytes.start).sum()).await;
        }
        Ok(())
    }

    async fn scrub_run(
        &self,
        run: RunName,
        pace: &mut impl AsyncFnMut(u64),
    ) -> Result<(), ArchiveError> {
        let (mut cursor, mut byte_count) =
            (Cursor::open(self, &self.read_root(run).await?).await?, 0);
        while let Some(entry) = cursor.get_entry() {
            byte_count += size_of_val(&entry) as u64 + entry.payload.len() as u64;
            if byte_count >= ENTRY_BYTES_PER_STEP {
                pace(std::mem::take(&mut byte_count)).await;
            }
            cursor.advance().await?;
        }
        Ok(())
    }
}
