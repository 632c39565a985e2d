//! Keeps and serves a copy of the archive objects that the committed metadata record names.
//!
//! With the log that maintenance keeps for them, they let a database open while the archive is
//! unreachable or lost, so an object that the archive does not provide comes from another replica.
//! A failure to copy stops nothing, and is reported as a warning.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::select_ok;
use futures_util::{StreamExt, stream};
use surgepage_archive::{Archive, ArchiveError};
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::metadata::{
    COPY_SUFFIX, HexBytes, MetadataRecord, ReadMetadataObject, check_object_name,
};
use surgepage_protocol::control::problem::Warning;
use surgepage_protocol::frame::MAX_BODY_BYTES;
use tokio::time::{sleep, timeout};

use super::object_directory::{ObjectDirectory, compute_free_bytes};
use crate::LogHandle;
use crate::archive_link::MetadataCopyStatus;
use crate::disk::METADATA_DIRECTORY;
use crate::handle::connect_to_peer;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How often an unchanged copy is checked for missing files, and a failed one is repeated.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The same after a failure without a verified archive, when only the replicas have the objects.
const PEER_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_secs(30);
/// Each further replica is asked this much later, unless an earlier one has sent the object.
const PEER_HEDGE_DELAY: Duration = Duration::from_millis(50);
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;
/// A reply has two digits for each byte. A client reads a larger object from the archive.
const MAX_SERVED_BYTES: usize = MAX_BODY_BYTES / 2 - 1024;

/// Returns a warning if the loss of the archive would leave this replica without usable metadata.
pub(crate) fn find_metadata_warning(handle: &LogHandle) -> Option<Warning> {
    let replay_start = handle.inspect_replica(|replica| {
        Some(replica.get_log().get_state().get_metadata()?.snapshots.first()?.replay_start)
    })?;
    let trimmed = handle.0.storage.get_log_start().position;
    let cause = if trimmed > replay_start.max(handle.get_config().start_position) {
        format!(
            "the newest snapshot needs the log from position {replay_start}, which took over half of \
             the replica's space and is trimmed: run a checkpoint on a primary, or add space"
        )
    } else {
        handle.0.metadata_copy.borrow().error.clone()?
    };
    Some(Warning::new("metadata_copy_incomplete", cause))
}

pub(crate) async fn read_metadata_object(
    handle: &LogHandle,
    ReadMetadataObject { name }: ReadMetadataObject,
) -> Result<Option<HexBytes>, ServiceError> {
    check_object_name(&name)?;
    let read_file = handle.run_blocking(move |node| {
        let directory = ObjectDirectory::new(&node.disk, METADATA_DIRECTORY);
        match directory.read_file(&name) {
            Ok(bytes) => (bytes.len() <= MAX_SERVED_BYTES).then(|| HexBytes::encode(&bytes)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => {
                tracing::warn!(%error, name, "cannot read the copy of a metadata object");
                // The next check copies it again.
                if error.kind() == io::ErrorKind::InvalidData {
                    let _ = directory.delete_file(&name);
                }
                None
            }
        }
    });
    Ok(read_file.await)
}

pub(super) async fn copy_metadata(handle: &LogHandle) {
    let (mut seen_version, mut attempted_names, mut check_time) =
        (None, Vec::new(), Instant::now());
    let mut had_archive = false;
    loop {
        sleep(POLL_INTERVAL).await;
        let archive = handle.0.archive.verified.borrow().clone().map(|(archive, _)| archive);
        let has_failed = handle.0.metadata_copy.borrow().error.is_some();
        let is_due = check_time.elapsed() >= CHECK_INTERVAL
            || (has_failed && !had_archive && check_time.elapsed() >= PEER_RETRY_INTERVAL)
            || had_archive != archive.is_some();
        let record = handle.inspect_replica(|replica| {
            let record = replica.get_log().get_state().get_metadata()?;
            (is_due || seen_version != Some((record.writer, record.sequence)))
                .then(|| record.clone())
        });
        let Some(record) = record else { continue };
        seen_version = Some((record.writer, record.sequence));
        let names = list_distinct_objects(&record);
        if !is_due && names == attempted_names {
            continue;
        }
        let result = update_directory(handle, archive.as_ref(), &names).await;
        (attempted_names, check_time, had_archive) = (names, Instant::now(), archive.is_some());
        handle.0.metadata_copy.send_replace(MetadataCopyStatus {
            attempted_snapshot: record.snapshots.first().map(|snapshot| snapshot.name.clone()),
            error: result.err().map(|error| format!("cannot copy the metadata: {error}")),
        });
    }
}

fn list_distinct_objects(record: &MetadataRecord) -> Vec<String> {
    let mut seen_names = BTreeSet::new();
    record.iterate_objects().filter(|name| seen_names.insert(*name)).cloned().collect()
}

/// Makes the directory hold `names`, or as many of the first ones as fit. A missing object does
/// not keep the others from being copied.
///
/// Without a verified `archive`, nothing is deleted: `names` may come from an outdated state, and the
/// directory may hold the last copies of newer objects.
async fn update_directory(
    handle: &LogHandle,
    archive: Option<&Archive>,
    names: &[String],
) -> io::Result<()> {
    let directory = ObjectDirectory::new(&handle.0.disk, METADATA_DIRECTORY);
    let (expected_names, listed_directory) =
        (BTreeSet::from_iter(names.to_vec()), directory.clone());
    let may_delete = archive.is_some();
    let remove_obsolete_files = handle.run_blocking(move |node| {
        let local_names = listed_directory.list_names()?;
        let mut obsolete_names = local_names.difference(&expected_names).filter(|_| may_delete);
        obsolete_names.try_for_each(|name| listed_directory.delete_file(name))?;
        compute_free_bytes(&node.disk).map(|free_bytes| (local_names, free_bytes))
    });
    let (local_names, mut free_bytes) = remove_obsolete_files.await?;
    let mut missing_names = names.to_vec();
    missing_names.retain(|name| !local_names.contains(name));
    let mut downloads = stream::iter(missing_names)
        .map(|name| async move {
            let download = fetch_object(handle, archive, &name).await;
            (name, download)
        })
        .buffered(CONCURRENT_DOWNLOAD_COUNT);
    let mut result = Ok(());
    while let Some((name, download)) = downloads.next().await {
        let Some(contents) = download? else {
            let reason = format!("neither the archive nor another replica provides {name}");
            result = Err(io::Error::other(reason));
            continue;
        };
        free_bytes = free_bytes.checked_sub(contents.len() as u64).ok_or_else(|| {
            io::Error::other(format!("{name} does not fit in half of the log's space"))
        })?;
        let directory = directory.clone();
        handle.run_blocking(move |node| directory.store_object(node, &name, &contents)).await?;
    }
    result
}

/// Returns the object `name` from the archive or another replica, or `None` if none has it.
async fn fetch_object(
    handle: &LogHandle,
    archive: Option<&Archive>,
    name: &str,
) -> io::Result<Option<Bytes>> {
    // A request to a failing archive may take its whole timeout.
    let asks_peers_first = archive.is_none() || handle.0.archive.status.borrow().error.is_some();
    if asks_peers_first && let Some(contents) = fetch_from_peers(handle, name).await {
        return Ok(Some(contents));
    }
    let (Some(archive), config) = (archive, handle.get_config()) else { return Ok(None) };
    let path = format!("{}/{}/{name}", config.record_format, config.cluster_id);
    let result = download_object(archive, path).await;
    if matches!(result, Ok(Some(_))) || asks_peers_first {
        return result;
    }
    fetch_from_peers(handle, name).await.map_or(result, |contents| Ok(Some(contents)))
}

/// A replica verifies the checksum of its copy before it sends it.
async fn fetch_from_peers(handle: &LogHandle, name: &str) -> Option<Bytes> {
    let request = &ReadMetadataObject { name: name.to_owned() };
    let reads = Vec::from_iter((0..).zip(&handle.0.peer_ids).map(|(index, &peer)| {
        Box::pin(async move {
            sleep(PEER_HEDGE_DELAY * index).await;
            let mut connection = connect_to_peer(handle, peer).await.map_err(drop)?;
            connection.call(request).await.map_err(drop)?.ok_or(())?.decode().map_err(drop)
        })
    }));
    if reads.is_empty() {
        return None;
    }
    let (contents, _) = timeout(PEER_TIMEOUT, select_ok(reads)).await.ok()?.ok()?;
    Some(contents.into())
}

/// Returns `None` if neither copy of the object is intact.
async fn download_object(archive: &Archive, name: String) -> io::Result<Option<Bytes>> {
    for name in [name.clone(), name + COPY_SUFFIX] {
        match archive.get_object(&name).await {
            Ok(Some(contents)) => return Ok(Some(contents)),
            Ok(None) | Err(ArchiveError::Corrupt { .. } | ArchiveError::ForeignObject { .. }) => {}
            Err(error) => return Err(io::Error::other(error)),
        }
    }
    Ok(None)
}
