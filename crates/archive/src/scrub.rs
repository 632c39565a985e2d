//! Reads the archive back, so that damage is found before a restore needs the object.

use surgepage_format::Position;

use crate::archive::{OBJECT_DIRECTORY, parse_name_fields};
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
    /// The objects of [`Archive::put_object`].
    NamedObjects,
    /// The manifests and segments from which the retention's start is rebuilt.
    RetentionStart,
    /// The same for the position of a pin.
    Pin(Position),
}

impl ScrubItem {
    /// Returns a number by which several scrubbers can divide the items.
    pub fn get_number(self) -> u64 {
        match self.0 {
            Part::LogDirectory(index) => index,
            Part::Snapshot(name) => name.id,
            Part::Run(run) => run.id,
            Part::NamedObjects | Part::RetentionStart => 0,
            Part::Pin(position) => position.0,
        }
    }
}

impl Archive {
    /// Returns the stored objects, and the positions that must be restorable.
    pub async fn list_scrub_items(&self) -> Result<Vec<ScrubItem>, ArchiveError> {
        let (directories, snapshots, runs, pins) = tokio::try_join!(
            self.list_log_directories(),
            self.list_snapshots(Position::MAX),
            self.list_runs(),
            self.list_branch_pins()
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
            .chain(runs.into_iter().map(Part::Run))
            .chain(pins.into_iter().map(|(position, _)| Part::Pin(position)))
            .chain([Part::NamedObjects, Part::RetentionStart]);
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
            Part::NamedObjects => self.scrub_named_objects(pace).await,
            Part::RetentionStart => self.scrub_retention_start(log_end).await,
            Part::Pin(position) => self.scrub_pin(position).await,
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

    async fn scrub_named_objects(
        &self,
        pace: &mut impl AsyncFnMut(u64),
    ) -> Result<(), ArchiveError> {
        for path in self.backend.list_descendants(&OBJECT_DIRECTORY.into()).await? {
            match self.find_body(&path).await {
                // It is a late upload to an earlier archive on the prefix.
                Err(ArchiveError::ForeignObject { .. }) if self.may_have_predecessor() => {}
                result => pace(result?.map_or(0, |body| body.len() as u64)).await,
            }
        }
        Ok(())
    }

    /// A later position needs only the log after it, which the other items check.
    async fn scrub_retention_start(&self, log_end: Position) -> Result<(), ArchiveError> {
        let (start, log_start) =
            tokio::try_join!(self.find_retention_start(), self.read_log_start())?;
        // A new archive has no snapshots yet, and retention deletes no log before it has them.
        if self.identity.first_archived == Some(log_start) {
            return Ok(());
        }
        // If retention has deleted log after its start, it has lost its ages since.
        let has_lost_ages = start < log_start && log_start > self.identity.start_position;
        let position = log_start.max(if has_lost_ages { log_end } else { start });
        let result = self.check_position(position).await;
        // The items of the log report its gaps after the log's start.
        let is_unchanged = !matches!(result, Ok(()) | Err(ArchiveError::MissingLog { .. }))
            && (start, log_start)
                == (self.find_retention_start().await?, self.read_log_start().await?);
        if is_unchanged { result } else { Ok(()) }
    }

    async fn scrub_pin(&self, position: Position) -> Result<(), ArchiveError> {
        let result = self.check_position(position).await;
        let is_pinned =
            result.is_err() && self.list_branch_pins().await?.iter().any(|pin| pin.0 == position);
        if is_pinned { result } else { Ok(()) }
    }

    async fn check_position(&self, position: Position) -> Result<(), ArchiveError> {
        let mut result = self.check_sources(position).await;
        if result.is_err() {
            // Retention, or the completion of a copy, may have changed the objects meanwhile.
            let archive = Self::open(&self.get_cluster_config()).await?;
            result = archive.check_sources(position).await;
        }
        match result {
            // The scrub of its own objects must go on while a source is unreachable.
            Err(error) if error.is_outage() && self.source.is_some() => Ok(()),
            // The item of that object reports it.
            Err(error) if error.is_damage() => Ok(()),
            Err(ArchiveError::UnverifiedSnapshot { .. }) => Ok(()),
            Err(ArchiveError::Expired { .. } | ArchiveError::NoSnapshot { .. }) => {
                Err(ArchiveError::UnrestorablePosition { position })
            }
            result => result,
        }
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
        let (log, mut byte_count) = (self.read_root(run).await?, 0);
        for entries in [&log.truncations, &log.entries] {
            let mut cursor = Cursor::open(self, entries, None).await?;
            while let Some(entry) = cursor.get_entry() {
                byte_count += size_of_val(&entry) as u64 + entry.payload.len() as u64;
                if byte_count >= ENTRY_BYTES_PER_STEP {
                    pace(std::mem::take(&mut byte_count)).await;
                }
                cursor.advance().await?;
            }
        }
        Ok(())
    }
}
