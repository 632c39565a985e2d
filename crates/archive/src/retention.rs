//! Deletes the segments and snapshots that no position inside the retention needs.
//!
//! Each step leaves a consistent archive: `log-start` advances before segments are deleted, and a
//! manifest is deleted before its packs.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectMeta, PutMode};
use surgepage_format::Position;

use crate::backend::STAGING_DIRECTORY;
use crate::log_segment::{LOG_START_PATH, SegmentRange};
use crate::snapshot::{PACK_DIRECTORY, build_pack_directory};
use crate::{Archive, ArchiveError};

/// A snapshot without a manifest is abandoned once it has had no new pack for this long.
pub(crate) const ABANDONED_AGE: Duration = Duration::from_hours(24);

const PIN_DIRECTORY: &str = "pins";

impl Archive {
    /// Keeps the log after `position` past the retention, until the pin `name` is set again.
    pub async fn set_log_pin(&self, name: &str, position: Position) -> Result<(), ArchiveError> {
        self.write_json(&Path::from(PIN_DIRECTORY).join(name), &position, PutMode::Overwrite).await
    }

    /// Applies the retention as of `now`. Positions from `protected` on stay restorable regardless.
    pub async fn delete_expired(
        &self,
        now: SystemTime,
        mut protected: Position,
    ) -> Result<(), ArchiveError> {
        for pin in self.list_directory(&PIN_DIRECTORY.into()).await? {
            protected = protected.min(self.find_json(&pin.location).await?.unwrap_or(protected));
        }

        let segments = self.list_old_segments(now, protected).await?;
        if let Some((last, _)) = segments.last() {
            let names = self.list_snapshots(last.end).await?;
            let shards = self.list_shards();
            let needed = self.select_snapshots(&shards, &names).await?;
            let starts = shards.0.iter().map(|shard| self.get_replay_start(needed.get(shard)));
            let needed_start = starts.min().unwrap_or_default();
            let unneeded_count = segments.partition_point(|(range, _)| range.end <= needed_start);
            self.delete_segments(&segments[..unneeded_count]).await?;
            let needed_names: BTreeSet<_> = needed.values().map(|snapshot| snapshot.name).collect();
            for name in names.into_iter().filter(|name| !needed_names.contains(name)) {
                self.delete_path(&name.to_path()).await?;
                self.delete_all(self.list_directory(&build_pack_directory(name.id)).await?).await?;
            }
        }
        self.delete_abandoned(now).await
    }

    /// Returns the leading segments that are older than the retention and end by `protected`.
    async fn list_old_segments(
        &self,
        now: SystemTime,
        protected: Position,
    ) -> Result<Vec<(SegmentRange, ObjectMeta)>, ArchiveError> {
        let max_end = protected.min(self.find_log_end().await?);
        let mut old_segments = Vec::new();
        for directory in self.list_log_directories().await? {
            let mut objects = self.list_directory(&directory).await?;
            objects.sort_by(|left, right| left.location.cmp(&right.location));
            for object in objects {
                let Some(range) = SegmentRange::from_path(&object.location) else { continue };
                if range.end > max_end || compute_age(&object, now) < self.config.retention {
                    return Ok(old_segments);
                }
                old_segments.push((range, object));
            }
        }
        Ok(old_segments)
    }

    async fn delete_segments(
        &self,
        segments: &[(SegmentRange, ObjectMeta)],
    ) -> Result<(), ArchiveError> {
        let Some((last, _)) = segments.last() else { return Ok(()) };
        if last.end > self.read_log_start().await? {
            self.write_json(&LOG_START_PATH.into(), &last.end, PutMode::Overwrite).await?;
        }
        self.delete_all(segments.iter().map(|(_, object)| object.clone()).collect()).await
    }

    /// Deletes what crashed writers have left.
    async fn delete_abandoned(&self, now: SystemTime) -> Result<(), ArchiveError> {
        let is_abandoned = |object: &ObjectMeta| compute_age(object, now) > ABANDONED_AGE;
        let directories = self.backend.list_subdirectories(&PACK_DIRECTORY.into()).await?;
        let names = self.list_snapshots(Position::MAX).await?;
        let published: BTreeSet<_> =
            names.iter().map(|name| build_pack_directory(name.id)).collect();
        for directory in directories.iter().filter(|path| !published.contains(path)) {
            let packs = self.list_directory(directory).await?;
            if packs.iter().all(is_abandoned) {
                self.delete_all(packs).await?;
            }
        }
        let mut staged_objects = self.list_directory(&STAGING_DIRECTORY.into()).await?;
        staged_objects.retain(is_abandoned);
        self.delete_all(staged_objects).await
    }

    async fn delete_all(&self, objects: Vec<ObjectMeta>) -> Result<(), ArchiveError> {
        let delete = |object: ObjectMeta| async move { self.delete_path(&object.location).await };
        let request_count = self.backend.get_max_writes_in_flight();
        stream::iter(objects).map(delete).buffered(request_count).try_collect().await
    }
}

fn compute_age(object: &ObjectMeta, now: SystemTime) -> Duration {
    now.duration_since(object.last_modified.into()).unwrap_or_default()
}
