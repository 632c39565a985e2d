//! Reports which positions an archive can restore.

use std::time::{Duration, SystemTime};

use serde::Serialize;
use surgepage_format::Position;

use crate::log_segment::LOG_START_PATH;
use crate::paths::IDENTITY_PATH;
use crate::segment_name::{DIRECTORY_SHIFT, build_directory_path, get_latest_write_time};
use crate::{Archive, ArchiveError, SegmentRange, StoredSegment};

/// For a more recent time, a gap in the log can be an upload in flight.
const MAX_GAP_AGE: Duration = Duration::from_secs(5);

/// The positions that an archive can restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RestorableRange {
    /// The oldest one, or `None` while some shard lacks a snapshot that it needs.
    pub oldest: Option<Position>,
    /// The end of the archived log.
    pub newest: Position,
}

impl Archive {
    /// Returns the newest gap-free range of positions that the archive can restore.
    pub async fn find_restorable_range(&self) -> Result<RestorableRange, ArchiveError> {
        let log_start = self.read_log_start().await?;
        let mut runs = vec![SegmentRange { start: log_start, end: log_start }];
        for StoredSegment { range: mut run, .. } in self.list_segments_before(Position::MAX).await?
        {
            while let Some(previous) = runs.pop_if(|previous| previous.end >= run.start) {
                run.start = run.start.min(previous.start).max(log_start);
                run.end = run.end.max(previous.end);
            }
            runs.push(run);
        }
        // The log after a gap is of use only once every shard has a snapshot in it.
        for run in runs.iter().rev() {
            if let Some(oldest) = self.find_oldest_restorable(run.start, run.end).await? {
                return Ok(RestorableRange { oldest: Some(oldest), newest: run.end });
            }
        }
        Ok(RestorableRange { oldest: None, newest: runs[runs.len() - 1].end })
    }

    /// Like [`Self::find_restorable_range`], but `oldest` is not inside a batch, as a snapshot's end
    /// can be. It may download a segment, and skips the positions that need it if it is damaged.
    pub async fn find_restorable_batches(&self) -> Result<RestorableRange, ArchiveError> {
        let mut range = self.find_restorable_range().await?;
        while let Some(oldest) = range.oldest {
            let error = match self.find_enclosing_batch(oldest).await {
                Ok(batch) => {
                    range.oldest = Some(batch.map_or(oldest, |batch| batch.end));
                    break;
                }
                Err(error) => error,
            };
            let current_range = self.find_restorable_range().await?;
            if current_range.oldest > range.oldest {
                // Retention has deleted the segment since the listing.
                range = current_range;
            } else if error.is_damage()
                && let Some(later) = self.find_oldest_after_segment(oldest, range.newest).await?
            {
                range.oldest = Some(later);
            } else {
                return Err(error);
            }
        }
        Ok(range)
    }

    /// Returns the oldest position after `position` that needs no log of the segment that holds it.
    async fn find_oldest_after_segment(
        &self,
        position: Position,
        newest: Position,
    ) -> Result<Option<Position>, ArchiveError> {
        let segments = self.list_next_segments(Position(position.0.saturating_sub(1))).await?;
        let Some(segment) = segments.first() else { return Ok(None) };
        let oldest = self.find_oldest_restorable(segment.range.end, newest).await?;
        Ok(oldest.filter(|oldest| *oldest > position))
    }

    /// Returns the oldest position that snapshots and the log from `log_start` to `newest` restore.
    async fn find_oldest_restorable(
        &self,
        log_start: Position,
        newest: Position,
    ) -> Result<Option<Position>, ArchiveError> {
        let ends = self.list_snapshots(newest).await?.into_iter().map(|name| name.end);
        let mut candidates: Vec<_> =
            std::iter::once(log_start).chain(ends.filter(|end| *end > log_start)).collect();
        candidates.sort();
        let (mut low, mut high) = (0, candidates.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.has_snapshots_for(candidates[middle], log_start).await? {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        Ok(candidates.get(low).copied())
    }

    async fn has_snapshots_for(
        &self,
        position: Position,
        log_start: Position,
    ) -> Result<bool, ArchiveError> {
        let shards = self.list_shards();
        let snapshots = self.find_complete_snapshots(shards.clone(), position).await?;
        Ok(shards.0.iter().map(|shard| snapshots.get(shard)).all(|snapshot| {
            (snapshot.is_some() || self.has_initial_pages())
                && self.get_replay_start(snapshot) >= log_start
        }))
    }

    /// Returns the end of the archived log at `time`, if that position is retained.
    /// It fails if later log was uploaded late.
    pub async fn find_position_at(
        &self,
        time: SystemTime,
    ) -> Result<Option<Position>, ArchiveError> {
        let position = self.find_position_before(time).await?;
        if let Some(position) = position {
            self.check_upload_delays(position).await?;
        }
        Ok(position)
    }

    /// Fails if the segment after `position` is lost, since it may have been archived by `time` too.
    pub async fn check_no_gap_after(
        &self,
        position: Position,
        time: SystemTime,
    ) -> Result<(), ArchiveError> {
        if time.elapsed().is_ok_and(|age| age > MAX_GAP_AGE)
            && self.find_last_segment_end().await? > position
            && self.list_next_segments(position).await?.is_empty()
        {
            return Err(self.explain_missing_log(position, position).await);
        }
        Ok(())
    }

    /// Like [`Self::find_position_at`], but after a late upload the position is much earlier.
    pub async fn find_position_before(
        &self,
        time: SystemTime,
    ) -> Result<Option<Position>, ArchiveError> {
        // In a copy of the archive, only stamped segments keep their times. They follow the others.
        let search_start = self.read_log_start().await?;
        let mut position = self.search_segment_times(time, true, search_start).await?;
        if position.is_none() {
            position = self.search_segment_times(time, false, search_start).await?;
        }
        // Retention may have advanced, and a branch's pin keeps segments from before the start.
        let log_start = self.read_log_start().await?;
        if position.is_none_or(|position| position < log_start) {
            // The log had reached its start by the time that the start was recorded.
            let start_time = match self.find_write_time(LOG_START_PATH).await? {
                None if self.identity.creation_time.is_some() => self.identity.creation_time,
                None => self.find_write_time(IDENTITY_PATH).await?,
                start_time => start_time,
            };
            let is_recorded = start_time.is_some_and(|start_time| start_time <= time);
            position = is_recorded.then_some(log_start);
        }
        Ok(position)
    }

    async fn find_write_time(&self, path: &str) -> Result<Option<SystemTime>, ArchiveError> {
        Ok(self.backend.find_metadata(&path.into()).await?.as_ref().map(get_latest_write_time))
    }

    /// Returns the last end of a segment whose time is at or before `time`. It searches either the
    /// segments that have a stamp, or the others.
    async fn search_segment_times(
        &self,
        time: SystemTime,
        is_stamped: bool,
        log_start: Position,
    ) -> Result<Option<Position>, ArchiveError> {
        let mut directories = self.list_log_directories().await?;
        // A versioned bucket lists every expired directory, and a branch's pin keeps old segments.
        let first_directory = build_directory_path(log_start.0 >> DIRECTORY_SHIFT);
        directories.retain(|directory| *directory >= first_directory);
        let (mut low, mut high, mut position) = (0, directories.len(), None);
        while low < high {
            let middle = low.midpoint(high);
            let mut segments = self.list_directory_segments(&directories[middle]).await?;
            if segments.is_empty() {
                directories.remove(middle);
                high -= 1;
                continue;
            }
            let precedes_stamps = segments.last().is_some_and(|last| last.stamp.is_none());
            segments
                .retain(|segment| segment.stamp.is_some() == is_stamped && segment.time <= time);
            match segments.last() {
                Some(last) => (low, position) = (middle + 1, Some(last.range.end)),
                None if is_stamped && precedes_stamps => low = middle + 1,
                None => high = middle,
            }
        }
        Ok(position)
    }
}
