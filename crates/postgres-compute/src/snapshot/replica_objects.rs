//! Reads the log replicas' copies of objects that the archive does not return at once.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::select_ok;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use surgepage_protocol::control::metadata::{GetMetadataProgress, HexBytes, ReadMetadataObject};
use tokio::time::{sleep, timeout};

use super::file_set::CONCURRENT_PIECE_COUNT;
use super::log_record::LogRecord;
use super::objects::{Manifest, decode_manifest};
use super::{DurableState, MetadataStore, Snapshot, is_damage, run_blocking};
use crate::error::Result;

/// The archive is read first, which finds and repairs its damage, but only for this long.
const ARCHIVE_TIMEOUT: Duration = Duration::from_millis(200);
/// How long after such a timeout the replicas are read first.
const ARCHIVE_BYPASS_DURATION: Duration = Duration::from_secs(10);
/// How long each replica is waited for before the next is asked too.
const REPLICA_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A silent replica delays the fallback to the archive by this much.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(3);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

impl MetadataStore {
    /// Like [`Self::load_copy`], for an object that replicas may have.
    pub(super) async fn load_replicated_object<T: Send + 'static>(
        &self,
        name: &str,
        decode: impl Fn(&[u8]) -> io::Result<T> + Clone + Send + 'static,
    ) -> Result<Option<T>> {
        match self.load_without_delay(name, decode.clone()).await {
            Some(result) => result,
            None => self.load_copy(name, decode).await,
        }
    }

    /// Like [`Self::load_manifest`], for an object that replicas may have.
    pub(super) async fn load_replicated_manifest<T: Manifest>(
        &self,
        name: &str,
    ) -> Result<Option<T>> {
        let full_name = self.add_prefix(name);
        self.load_replicated_object(name, move |bytes| decode_manifest(&full_name, bytes)).await
    }

    /// Like [`Self::load_manifest`], but returns `None` instead of waiting for a slow archive.
    pub(super) async fn load_manifest_without_delay<T: Manifest>(
        &self,
        name: &str,
    ) -> Option<Result<Option<T>>> {
        let full_name = self.add_prefix(name);
        self.load_without_delay(name, move |bytes| decode_manifest(&full_name, bytes)).await
    }

    /// Returns `None` if the archive is slow and no replica has the object.
    async fn load_without_delay<T: Send + 'static>(
        &self,
        name: &str,
        decode: impl Fn(&[u8]) -> io::Result<T> + Clone + Send + 'static,
    ) -> Option<Result<Option<T>>> {
        let log = self.log.as_ref()?;
        let mut archive_result = None;
        if *log.archive_bypass_end.borrow() <= Instant::now() {
            archive_result =
                timeout(ARCHIVE_TIMEOUT, self.load_copy(name, decode.clone())).await.ok();
            match archive_result {
                Some(Ok(Some(_))) => return archive_result,
                Some(_) => {}
                None => {
                    _ = log
                        .archive_bypass_end
                        .send_replace(Instant::now() + ARCHIVE_BYPASS_DURATION)
                }
            }
        }
        let Some((value, bytes)) = self.read_from_replicas(name, decode).await else {
            return archive_result;
        };
        if archive_result.is_some_and(|result| result.is_err_and(|error| is_damage(&error))) {
            // A read node may lack the permission to write.
            let is_repaired = self.store_copies(name, bytes).await.is_ok();
            tracing::warn!(name, is_repaired, "used a log replica's copy of a damaged object");
        }
        Some(Ok(Some(value)))
    }

    /// Returns the first copy that `decode` accepts, and its bytes.
    async fn read_from_replicas<T: Send + 'static>(
        &self,
        name: &str,
        decode: impl Fn(&[u8]) -> io::Result<T> + Clone + Send + 'static,
    ) -> Option<(T, Bytes)> {
        let client = &self.log.as_ref()?.client.with_timeout(REPLICA_TIMEOUT);
        let request = &ReadMetadataObject { name: name.to_owned() };
        let reads = (0..).zip(&client.get_config().log_replicas).map(|(index, replica)| {
            let decode = decode.clone();
            Box::pin(async move {
                sleep(REPLICA_HEDGE_DELAY * index).await;
                let reply = client.call_replica(replica.id, request).await?;
                let HexBytes(digits) = reply.ok_or_else(|| self.create_missing_error(name))?;
                run_blocking(move || {
                    let bytes = Bytes::from(hex::decode(digits).map_err(io::Error::other)?);
                    Ok((decode(&bytes)?, bytes))
                })
                .await
            })
        });
        select_ok(reads).await.ok().map(|(result, _)| result)
    }

    /// Waits until a majority of the replicas have tried to copy the snapshot `name`, or a timeout.
    pub async fn wait_for_replica_copies(&self, name: &str) {
        let Some(log) = &self.log else { return };
        let replicas = &log.client.get_config().log_replicas;
        let wait_for_replica = |id| async move {
            loop {
                let reply = log.client.call_replica(id, &GetMetadataProgress {}).await;
                if reply.is_ok_and(|attempted| attempted.as_deref() == Some(name)) {
                    return;
                }
                sleep(PROGRESS_POLL_INTERVAL).await;
            }
        };
        let waits = FuturesUnordered::from_iter(
            replicas.iter().map(|replica| wait_for_replica(replica.id)),
        );
        if timeout(PROGRESS_TIMEOUT, waits.take(replicas.len() / 2 + 1).count()).await.is_err() {
            tracing::warn!(name, "the log replicas have not copied the metadata snapshot yet");
        }
    }

    /// Gives a new archive the state of `record`, and its newest snapshot of which the replicas have
    /// all objects and the archive has the WAL. Returns false if there is no such snapshot.
    pub async fn publish_replica_copies(&self, record: &LogRecord) -> Result<bool> {
        let archive_start = self.get_archive().await?.read_log_start().await?;
        for (snapshot, _) in &record.snapshots {
            let (prefix, name) = (self.add_prefix(&snapshot.name), &snapshot.name);
            let decode = move |bytes: &[u8]| decode_manifest::<Snapshot>(&prefix, bytes);
            let Some((manifest, bytes)) = self.read_from_replicas(name, decode).await else {
                continue;
            };
            let mut parts = snapshot.objects.split(|object| object == name);
            if snapshot.replay_start.max(self.log_start) < archive_start
                || !self.copy_replica_objects(parts.next().unwrap_or_default()).await?
            {
                continue;
            }
            // A start names any of these that it needs and lacks.
            self.copy_replica_objects(parts.next().unwrap_or_default()).await?;
            self.copy_replica_objects(&record.state_objects).await?;
            // If the state was too large for the log, only its older user files are left.
            let (version, user_files) = (record.state.version, manifest.user_files);
            let state = record.state.state.clone();
            let mut state = state.unwrap_or(DurableState { user_files, ..DurableState::default() });
            if !record.is_current {
                // Consumers of the slots may have read WAL that a forced recovery has lost.
                state.replication_files.clear();
            }
            self.store_manifest(&version.to_object_name(), state).await?;
            self.pin_snapshot_wal(manifest.identity.get_segment_start(manifest.redo_start)).await?;
            // The snapshot goes last, so that an interrupted call is repeated.
            self.store_copies(name, bytes).await?;
            tracing::info!("gave the archive the metadata that the log replicas had kept");
            return Ok(true);
        }
        Ok(false)
    }

    /// Copies `names` from the replicas to the archive. Returns whether the replicas had them all.
    async fn copy_replica_objects(&self, names: &[String]) -> Result<bool> {
        stream::iter(names.to_vec())
            .map(|name| async move {
                let Some(((), bytes)) = self.read_from_replicas(&name, |_| Ok(())).await else {
                    return Ok(false);
                };
                self.store_copies(&name, bytes).await.map(|()| true)
            })
            .buffer_unordered(CONCURRENT_PIECE_COUNT)
            .try_fold(true, |has_all, has_object| async move { Ok(has_all && has_object) })
            .await
    }
}
