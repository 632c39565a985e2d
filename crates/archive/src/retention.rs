//! Deletes the segments and snapshots that no position inside the retention needs.
//!
//! Ages are sums of the running times that leaders report, so no wall clock can expire anything.
//! The objects of a lost log expire by position, as all others do.
//! Each step leaves a consistent archive: a manifest is deleted before its packs, and segments are
//! deleted oldest first. No deletion depends on a write, which a full store would refuse.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::PutMode;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use surgepage_protocol::shard::ShardId;
use uuid::Uuid;

use crate::archive::parse_name_fields;
use crate::branch_pins::build_position_path;
use crate::catalog::{ShardSnapshot, SnapshotSelection};
use crate::log_segment::LOG_START_PATH;
use crate::paths::{MANIFEST_DIRECTORY, RETENTION_START_DIRECTORY};
use crate::snapshot::{ABANDONED_AGE, PACK_DIRECTORY, SnapshotName, build_pack_directory};
use crate::{Archive, ArchiveError, SegmentRange};

/// How many ends of the log are remembered over one retention.
const SAMPLE_COUNT: u32 = 200;

const PIN_DIRECTORY: &str = "pins";
const AGES_PATH: &str = "ages";

/// Exists only while no pass deletes past the recorded start of the retention.
const AGES_CURRENT_PATH: &str = "ages-current";

/// How many leaders' last additions of time are remembered.
const MAX_ADDED_TIME_COUNT: usize = 8;

/// Running time that the archive is not known to have recorded.
#[derive(Clone, Serialize, Deserialize)]
pub struct UnrecordedTime {
    /// It lets a pass recognize the time that a write with a lost reply has added.
    id: Uuid,
    /// The caller increases it.
    pub elapsed: Duration,
}

impl From<Duration> for UnrecordedTime {
    fn from(elapsed: Duration) -> Self {
        Self { id: Uuid::new_v4(), elapsed }
    }
}

impl Default for UnrecordedTime {
    fn default() -> Self {
        Duration::ZERO.into()
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Ages {
    /// The newest end of the log that has been older than the retention.
    retention_start: Position,
    /// Later ends of the log with their ages, oldest first.
    log_ends: Vec<(Position, Duration)>,
    /// The ages of staged files, and of the newest pack of each snapshot without a manifest.
    unpublished_objects: BTreeMap<String, Duration>,
    /// The latest times that the ages include, newest first.
    #[serde(default)]
    added_times: Vec<UnrecordedTime>,
    /// The last known position of each pin. No holder deletes its pin, so a missing one is lost.
    #[serde(default)]
    pins: BTreeMap<String, Position>,
}

impl Ages {
    fn advance_time(&mut self, time: &UnrecordedTime, log_end: Position, retention: Duration) {
        let added_times = self.added_times.extract_if(.., |added| added.id == time.id);
        let elapsed = time.elapsed.saturating_sub(added_times.map(|added| added.elapsed).sum());
        self.added_times.insert(0, time.clone());
        self.added_times.truncate(MAX_ADDED_TIME_COUNT);
        let log_ages = self.log_ends.iter_mut().map(|(_, age)| age);
        log_ages.chain(self.unpublished_objects.values_mut()).for_each(|age| *age += elapsed);
        for (position, _) in self.log_ends.extract_if(.., |(_, age)| *age >= retention) {
            self.retention_start = self.retention_start.max(position);
        }
        if (self.log_ends.last())
            .is_none_or(|&(position, age)| position < log_end && age >= retention / SAMPLE_COUNT)
        {
            self.log_ends.push((log_end, Duration::ZERO));
        }
    }
}

impl Archive {
    /// Keeps the log after `position` past the retention, until the pin `name` is set again. Its
    /// positions also stay restorable, unless `name` is the record format's name followed by `-wal`.
    pub async fn set_log_pin(&self, name: &str, position: Position) -> Result<(), ArchiveError> {
        let archive = self.clone().load_identity().await?;
        let path = Path::from(PIN_DIRECTORY).join(name);
        archive.write_json(&path, &position, PutMode::Overwrite).await
    }

    /// Returns the oldest position that is inside the retention.
    pub async fn find_retention_start(&self) -> Result<Position, ArchiveError> {
        Ok(self.read_ages().await?.retention_start)
    }

    /// Fails if a pass that has not seen the pin of `position`, which must exist, may expire it.
    pub(crate) async fn check_pin_is_timely(&self, position: Position) -> Result<(), ArchiveError> {
        let is_current = self.has_marker(AGES_CURRENT_PATH).await?;
        let Ages { retention_start, log_ends, .. } = self.read_ages().await?;
        if position < retention_start {
            return Err(ArchiveError::Expired { requested: position });
        }
        // Only a recorded end of the log can expire.
        match log_ends.last() {
            Some((end, _)) if !is_current && position < *end => {
                Err(ArchiveError::Invalid(format!(
                    "the last retention pass has not recorded what it expires, so no position before \
                 {end} can be pinned; retry once a pass has succeeded"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Applies the retention. Positions from `protected` on stay restorable regardless.
    ///
    /// `unrecorded_time` is reset once it is recorded.
    pub async fn delete_expired(
        &self,
        unrecorded_time: &mut UnrecordedTime,
        protected: Position,
    ) -> Result<(), ArchiveError> {
        self.check_identity().await?;
        let mut ages = self.read_ages().await?;
        self.read_pins(&mut ages.pins).await?;
        ages.advance_time(unrecorded_time, self.find_log_end().await?, self.config.retention);
        self.delete_abandoned(&mut ages.unpublished_objects).await?;
        let mut write_result = self.write_json(&AGES_PATH.into(), &ages, PutMode::Overwrite).await;
        if write_result.is_ok() {
            *unrecorded_time = UnrecordedTime::default();
            write_result = self.record_retention_start(ages.retention_start).await;
        }
        if write_result.is_ok() {
            write_result = self.write_marker(AGES_CURRENT_PATH).await;
        } else {
            self.backend.delete(&AGES_CURRENT_PATH.into()).await?;
        }
        write_result = write_result.and(self.repair_pins().await).and(self.repair_owner().await);
        let wal_pin = format!("{PIN_DIRECTORY}/{}-wal", self.identity.record_format);
        let wal_start = ages.pins.remove(&wal_pin).unwrap_or(Position::MAX);
        let oldest = ages.pins.into_values().fold(ages.retention_start, Position::min);
        // The copy from a source is complete once every shard has a snapshot of the start position.
        if self.source.is_none() || self.is_import_complete().await? {
            self.delete_before(oldest.min(protected), wal_start).await?;
        }
        self.delete_unneeded_chunks(protected).await.and(write_result)
    }

    /// Without a readable object, every age starts again from zero.
    async fn read_ages(&self) -> Result<Ages, ArchiveError> {
        let mut ages: Ages = match self.find_json(&AGES_PATH.into()).await {
            Err(error) if error.is_damage() => Ages::default(),
            result => result?.unwrap_or_default(),
        };
        let starts = self.list_position_names(RETENTION_START_DIRECTORY).await?.into_iter();
        let own_starts = starts.filter(|(_, id)| *id == self.get_id()).map(|(start, _)| start);
        ages.retention_start = own_starts.fold(ages.retention_start, Position::max);
        Ok(ages)
    }

    /// Records `start` in the name of an object, since a late write can replace [`AGES_PATH`] with
    /// an earlier version.
    async fn record_retention_start(&self, start: Position) -> Result<(), ArchiveError> {
        let build_path = |(start, id)| build_position_path(RETENTION_START_DIRECTORY, start, id);
        let names = self.list_position_names(RETENTION_START_DIRECTORY).await?;
        if start > Position(0) && !names.contains(&(start, self.get_id())) {
            self.write_marker(build_path((start, self.get_id())).as_ref()).await?;
        }
        let superseded = names.into_iter().filter(|name| name.0 < start || name.1 != self.get_id());
        self.delete_all(superseded.map(build_path).collect()).await
    }

    async fn read_pins(&self, pins: &mut BTreeMap<String, Position>) -> Result<(), ArchiveError> {
        for pin in self.list_directory(&PIN_DIRECTORY.into()).await? {
            let object = pin.location.to_string();
            match self.find_json(&pin.location).await? {
                Some(position) => pins.insert(object, position),
                None => return Err(ArchiveError::Missing { object }),
            };
        }
        Ok(())
    }

    /// Returns the snapshots from which `position` is rebuilt, and the names of all that it may need.
    async fn select_needed_snapshots(
        &self,
        names: &[SnapshotName],
        position: Position,
    ) -> Result<(BTreeMap<ShardId, ShardSnapshot>, BTreeSet<SnapshotName>), ArchiveError> {
        let names = Vec::from_iter(names.iter().copied().filter(|name| name.end <= position));
        let mut needed =
            self.select_snapshots(&self.list_shards(), &names, |_| true).await?.into_newest()?;
        let mut needed_names: BTreeSet<_> = needed.values().map(|snapshot| snapshot.name).collect();
        self.replace_unverified_snapshots(&mut needed, position).await?;
        needed_names.extend(needed.values().map(|snapshot| snapshot.name));
        Ok((needed, needed_names))
    }

    /// Deletes what only positions before `oldest` need, except for the log from `wal_start` on, and
    /// for what the branches need.
    async fn delete_before(
        &self,
        oldest: Position,
        wal_start: Position,
    ) -> Result<(), ArchiveError> {
        let (shards, all_names) = (self.list_shards(), self.list_all_snapshots(oldest).await?);
        let mut names = self.remove_lost_objects(all_names.clone()).await?;
        let lost_names = &BTreeSet::from_iter(all_names) - &names.iter().copied().collect();
        let (needed, needed_names) = self.select_needed_snapshots(&names, oldest).await?;
        if !needed.is_empty() {
            self.backend.sync_directory(&MANIFEST_DIRECTORY.into()).await?;
        }
        let (mut pinned_names, mut pinned_ranges) = (BTreeSet::new(), Vec::new());
        let mut pin_result = Ok(());
        let positions = self.list_branch_pins().await?.into_iter().map(|(position, _)| position);
        for end in BTreeSet::from_iter(positions.filter(|position| *position < oldest)) {
            let (snapshots, snapshot_names) = self.select_needed_snapshots(&names, end).await?;
            let mut start = self.get_oldest_replay_start(&shards, &snapshots);
            pinned_names.extend(snapshot_names);
            let mut superseded =
                Vec::from_iter(names.iter().copied().filter(|name| name.end <= end));
            superseded.retain(|name| !pinned_names.contains(name) && !needed_names.contains(name));
            match self.verify_replacements(snapshots, &superseded, start).await {
                // No later snapshot serves the pin, so the rest of the pass must not wait for one.
                Err(error @ ArchiveError::DamagedSnapshot { .. }) => {
                    pinned_names.extend(superseded);
                    (start, pin_result) = (Position(0), Err(error));
                }
                result => result?,
            }
            pinned_ranges.push(SegmentRange { start, end });
        }
        let replay_start = self.get_oldest_replay_start(&shards, &needed).min(wal_start);
        // A pinned snapshot stops serving later positions in the pass that deletes its later log.
        let log_start = self.read_log_start().await?;
        names.retain(|name| {
            !needed_names.contains(name)
                && (!pinned_names.contains(name) || name.start >= log_start)
        });
        self.verify_replacements(needed, &names, replay_start).await?;
        names.retain(|name| !pinned_names.contains(name));
        names.extend(lost_names.into_iter().filter(|name| name.end < replay_start));
        self.delete_all(names.iter().map(|name| name.to_path()).collect()).await?;
        self.delete_directories(names.iter().map(|name| build_pack_directory(name.id)).collect())
            .await?;
        self.delete_log_before(replay_start, &pinned_ranges).await?;
        self.delete_expired_runs(self.read_log_start().await?, &pinned_ranges).await.and(pin_result)
    }

    /// Reads back the parts of `needed` that replace the `superseded` snapshots, or the empty start
    /// of the database, which is lost with the first segment before `replay_start`.
    async fn verify_replacements(
        &self,
        mut needed: BTreeMap<ShardId, ShardSnapshot>,
        superseded: &[SnapshotName],
        replay_start: Position,
    ) -> Result<(), ArchiveError> {
        let deletes_empty_start = self.identity.starts_empty()
            && self.read_log_start().await? == self.identity.start_position
            && !self.list_segments_before(replay_start).await?.is_empty();
        if !deletes_empty_start {
            let selection = self.select_snapshots(&self.list_shards(), superseded, |_| true).await;
            // An unreadable manifest may have held any shard.
            if let Ok(replaced) = selection.and_then(SnapshotSelection::into_newest) {
                needed.retain(|shard, _| replaced.contains_key(shard));
            }
        }
        self.verify_snapshots(needed).await
    }

    /// One segment always shows where the log starts, so a later pass can repeat a failed write.
    async fn delete_log_before(
        &self,
        position: Position,
        pinned_ranges: &[SegmentRange],
    ) -> Result<(), ArchiveError> {
        let mut segments = self.list_all_segments_before(position).await?;
        let last_segment = self.remove_lost_objects(segments.clone()).await?.pop();
        let expired_end = last_segment.map(|last| last.range.end);
        let next_start =
            self.list_next_segments(position).await?.first().map(|next| next.range.start);
        // Only the time of the segment that ends at `position` dates that restorable position.
        if next_start.is_none() || expired_end == Some(position) {
            // Two uploaders can have written that end at different times.
            segments.retain(|segment| Some(segment.range.end) != expired_end);
        }
        segments.retain(|segment| !pinned_ranges.iter().any(|range| range.overlaps(segment.range)));
        let (path, stored_start) = (LOG_START_PATH.into(), self.read_log_start().await?);
        let log_start = stored_start.max(expired_end.max(next_start).unwrap_or_default());
        if segments.is_empty() && log_start == stored_start {
            return Ok(());
        }
        let write_log_start = || self.write_json(&path, &log_start, PutMode::Overwrite);
        let is_written = write_log_start().await.is_ok();
        self.delete_all(segments.iter().map(|segment| segment.to_path()).collect()).await?;
        self.delete_delays_before(log_start).await?;
        if is_written { Ok(()) } else { write_log_start().await }
    }

    /// Deletes what crashed writers have left, and updates `ages` to the objects that remain.
    async fn delete_abandoned(
        &self,
        ages: &mut BTreeMap<String, Duration>,
    ) -> Result<(), ArchiveError> {
        let mut directories = self.backend.list_subdirectories(&PACK_DIRECTORY.into()).await?;
        let names = self.list_all_snapshots(Position::MAX).await?;
        let published: BTreeSet<_> =
            names.iter().map(|name| build_pack_directory(name.id)).collect();
        directories.retain(|directory| {
            parse_name_fields::<1>(directory).is_some() && !published.contains(directory)
        });
        let mut groups = self.list_directories(directories).await?;
        let staged_objects = self.backend.list_staged_objects().await?;
        groups.extend(staged_objects.into_iter().map(|path| vec![path]));
        let (old_ages, mut abandoned) = (std::mem::take(ages), Vec::new());
        for paths in groups {
            let Some(newest_path) = paths.last().map(Path::to_string) else { continue };
            match old_ages.get(&newest_path).copied().unwrap_or_default() {
                age if age > ABANDONED_AGE => abandoned.extend(paths),
                age => drop(ages.insert(newest_path, age)),
            }
        }
        self.delete_all(abandoned).await
    }

    pub(crate) async fn delete_directories(
        &self,
        directories: Vec<Path>,
    ) -> Result<(), ArchiveError> {
        self.delete_all(self.list_directories(directories).await?.concat()).await
    }

    pub(crate) async fn delete_all(&self, paths: Vec<Path>) -> Result<(), ArchiveError> {
        let delete = |path| async move { self.backend.delete(&path).await };
        let request_count = self.backend.get_max_writes_in_flight();
        stream::iter(paths).map(delete).buffered(request_count).try_collect().await
    }
}
