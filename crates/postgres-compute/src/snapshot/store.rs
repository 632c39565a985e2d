//! PostgreSQL's objects in the archive, under `postgres/CLUSTER_ID/`.
//!
//! | Object | Content |
//! |---|---|
//! | `snapshots/CONSISTENT-REDO-TIME` | A [`Snapshot`] that is usable from `CONSISTENT` on. |
//! | `free-space` | Recent free space maps. |
//! | `initial-wal/START` | WAL that the first snapshot needs from before the start of the log. |
//!
//! An object is a format version byte and then postcard compressed with zstd. The archive adds a
//! checksum. The cluster id keeps a restored cluster from using snapshots of its source's future.

use std::io;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use surgepage_archive::{Archive, ArchiveError, Batch};
use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_protocol::config::ClusterConfig;

use super::{FileSet, Snapshot};
use crate::error::{Result, refuse};

const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 1;
/// How many of the newest snapshots are kept. Of older ones, the first of each hour is kept.
const RECENT_SNAPSHOT_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SnapshotName {
    consistent: Position,
    redo_start: Position,
    unix_seconds: u64,
}

impl SnapshotName {
    fn parse(name: &str) -> Option<Self> {
        let mut fields = name.rsplit('/').next()?.split('-');
        let mut parse_field = || u64::from_str_radix(fields.next()?, 16).ok();
        let (consistent, redo_start) = (Position(parse_field()?), Position(parse_field()?));
        Some(Self { consistent, redo_start, unix_seconds: parse_field()? })
    }

    fn to_object_name(self) -> String {
        format!(
            "snapshots/{:016x}-{:016x}-{:x}",
            self.consistent.0, self.redo_start.0, self.unix_seconds
        )
    }
}

#[derive(Clone)]
pub struct MetadataStore {
    pub archive: Archive,
    /// The cluster's `start_position`.
    pub log_start: Position,
    prefix: String,
    retention: Duration,
}

impl MetadataStore {
    pub async fn open(config: &ClusterConfig) -> Result<Self> {
        if config.record_format != "postgres" {
            refuse!(
                "the cluster's record_format is {:?}: create a PostgreSQL cluster with `surgepage \
                 postgres import`",
                config.record_format
            );
        }
        let archive = Archive::open(config).await?;
        let retention = config.archive.as_ref().map_or(Duration::MAX, |archive| archive.retention);
        Ok(Self {
            archive,
            log_start: config.start_position,
            prefix: format!("postgres/{}", config.cluster_id),
            retention,
        })
    }

    /// Returns the newest snapshot from which recovery can stop at `position`.
    pub async fn load_snapshot(&self, position: Position) -> Result<Snapshot> {
        let names = self.list_snapshots().await?;
        for name in names.iter().rev().filter(|name| name.consistent <= position) {
            // The primary may have deleted it since.
            if let Some(snapshot) = self.load_object(&name.to_object_name()).await? {
                return Ok(snapshot);
            }
        }
        match names.first() {
            Some(name) => {
                refuse!("LSN {} is too old: the oldest is {}", Lsn(position), Lsn(name.consistent))
            }
            None => {
                refuse!("the cluster has no PostgreSQL database: run `surgepage postgres import`")
            }
        }
    }

    /// Stores `snapshot`, for which the WAL up to `consistent` is saved, and deletes unneeded ones.
    pub async fn publish_snapshot(&self, snapshot: Snapshot, consistent: Position) -> Result<()> {
        let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let name = SnapshotName { consistent, redo_start: snapshot.redo_start, unix_seconds };
        self.store_object(&name.to_object_name(), snapshot).await?;
        let retention_start = unix_seconds.saturating_sub(self.retention.as_secs());
        let mut names = self.list_snapshots().await?;
        for unneeded_name in remove_unneeded_names(&mut names, retention_start) {
            self.archive.delete_object(&self.add_prefix(&unneeded_name.to_object_name())).await?;
        }
        let oldest_redo_start =
            names.iter().map(|name| name.redo_start).fold(name.redo_start, Ord::min);
        Ok(self.archive.set_log_pin("postgres", oldest_redo_start).await?)
    }

    pub async fn store_free_space_maps(&self, maps: FileSet) -> Result<()> {
        self.store_object("free-space", maps).await
    }

    pub async fn load_free_space_maps(&self) -> Result<FileSet> {
        Ok(self.load_object("free-space").await?.unwrap_or_default())
    }

    pub async fn store_initial_wal(&self, start: Position, wal: Bytes) -> Result<()> {
        self.store_object(&format!("initial-wal/{:016x}", start.0), wal).await
    }

    /// Returns the object from [`Self::store_initial_wal`] that starts last at or before `position`.
    pub async fn load_initial_wal(&self, position: Position) -> Result<Batch> {
        if let Some(bytes) = self.load_object(&format!("initial-wal/{:016x}", position.0)).await? {
            return Ok(Batch { start: position, bytes });
        }
        let names = self.archive.list_objects(&self.add_prefix("initial-wal")).await?;
        let starts =
            names.iter().filter_map(|name| u64::from_str_radix(name.rsplit('/').next()?, 16).ok());
        if let Some(start) = starts.filter(|&start| start < position.0).max()
            && let Some(bytes) = self.load_object(&format!("initial-wal/{start:016x}")).await?
        {
            return Ok(Batch { start: Position(start), bytes });
        }
        Err(ArchiveError::Expired { requested: position }.into())
    }

    /// Deletes the objects of other clusters that a restore has copied.
    pub async fn delete_inherited_objects(&self) -> Result<()> {
        for name in self.archive.list_objects("postgres").await? {
            if !name.starts_with(&self.prefix) {
                self.archive.delete_object(&name).await?;
            }
        }
        Ok(())
    }

    async fn list_snapshots(&self) -> Result<Vec<SnapshotName>> {
        let names = self.archive.list_objects(&self.add_prefix("snapshots")).await?;
        Ok(names.iter().filter_map(|name| SnapshotName::parse(name)).collect())
    }

    async fn store_object(&self, name: &str, value: impl Serialize + Send + 'static) -> Result<()> {
        let encode_value = move || {
            let mut bytes = vec![FORMAT_VERSION];
            let encoded = postcard::to_stdvec(&value).map_err(io::Error::other)?;
            zstd::stream::copy_encode(&encoded[..], &mut bytes, COMPRESSION_LEVEL).map(|()| bytes)
        };
        let bytes = tokio::task::spawn_blocking(encode_value).await.map_err(io::Error::from)??;
        Ok(self.archive.put_object(&self.add_prefix(name), bytes.into()).await?)
    }

    async fn load_object<T: DeserializeOwned + Send + 'static>(
        &self,
        name: &str,
    ) -> Result<Option<T>> {
        let name = self.add_prefix(name);
        let Some(bytes) = self.archive.get_object(&name).await? else { return Ok(None) };
        let version = bytes.first().copied().unwrap_or_default();
        if version != FORMAT_VERSION {
            refuse!("the object {name} has format version {version}; expected {FORMAT_VERSION}");
        }
        let decode_value =
            move || postcard::from_bytes(&zstd::decode_all(&bytes[1..])?).map_err(io::Error::other);
        let value = tokio::task::spawn_blocking(decode_value).await.map_err(io::Error::from)?;
        value.map(Some).or_else(|error| refuse!("the object {name} is invalid: {error}"))
    }

    fn add_prefix(&self, name: &str) -> String {
        format!("{}/{name}", self.prefix)
    }
}

/// Removes and returns those of the sorted `names` that no start or restore needs. The last
/// snapshot from before `retention_start` stays, because later positions recover from it.
fn remove_unneeded_names(names: &mut Vec<SnapshotName>, retention_start: u64) -> Vec<SnapshotName> {
    let old_count = names.len().saturating_sub(RECENT_SNAPSHOT_COUNT);
    let expired_count = names.iter().take_while(|name| name.unix_seconds < retention_start).count();
    let mut unneeded: Vec<_> =
        names.drain(..expired_count.saturating_sub(1).min(old_count)).collect();
    let mut previous_hour = None;
    unneeded.extend(names.extract_if(..old_count - unneeded.len(), |name| {
        previous_hour.replace(name.unix_seconds / 3600) == Some(name.unix_seconds / 3600)
    }));
    unneeded
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retention_keeps_recent_and_hourly_snapshots_and_one_expired() {
        let create_name = |minute: u64| SnapshotName {
            consistent: Position(minute),
            redo_start: Position(minute),
            unix_seconds: minute * 60,
        };
        let mut names: Vec<_> = (0..200).map(create_name).collect();
        assert_eq!(remove_unneeded_names(&mut names, 70 * 60).len(), 181);
        let expected: Vec<_> =
            [69, 120, 180].into_iter().chain(184..200).map(create_name).collect();
        assert_eq!(names, expected);

        remove_unneeded_names(&mut names, u64::MAX);
        assert_eq!(names, expected[3..]);
    }
}
