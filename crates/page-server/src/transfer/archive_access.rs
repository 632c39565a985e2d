//! A page server's access to the archive, which it trusts only as far as its log's leader does.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::Duration;

use surgepage_archive::{Archive, ReconstructOptions, SEGMENT_BYTES};
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_protocol::control::log::{GetReplicaStatus, GetSavedPosition};
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::shard::ShardMap;
use surgepage_protocol::{Epoch, ServiceError};
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::TransferError;
use super::reconstruction::build_reconstruct_options;
use crate::memory::{MAX_BLOCKING_THREADS, make_room};
use crate::server::Server;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_PROBLEM: &str = "archive_stalled";

const SMALL_DOWNLOAD_BYTES: usize = 32 << 20;

/// From this many workers on, snapshots are staggered and the log is also archived by shard. In a
/// smaller cluster, each server's part of that sorting would be a large share of its work.
const LARGE_CLUSTER_WORKER_COUNT: usize = 64;

pub(super) fn is_large_cluster(map: &ShardMap) -> bool {
    let worker_counts = map.servers.iter().map(|server| usize::from(server.worker_count));
    worker_counts.sum::<usize>() >= LARGE_CLUSTER_WORKER_COUNT
}

/// Opens the archive, unless the log replicas use another one or refuse it.
pub(super) async fn open_archive(server: &Server) -> Result<Archive, TransferError> {
    let archive = report_stall(server, Archive::open(&server.config)).await?;
    find_verified_end(server, &archive).await.map(|_| archive)
}

/// Returns how far `archive` holds this cluster's log.
pub(super) async fn find_verified_end(
    server: &Server,
    archive: &Archive,
) -> Result<Position, TransferError> {
    Ok(archive.get_verified_end(&server.client.call_leader(&GetReplicaStatus {}).await?)?)
}

/// Returns the positions of this cluster's log at which a reconstruction from `archive` can start.
pub(super) async fn find_archive_range(
    server: &Server,
    archive: &Archive,
) -> Result<RangeInclusive<Position>, TransferError> {
    // Retention keeps the history from the horizon on, but a new archive never had it.
    let oldest = match archive.get_first_archived() {
        Some(_) => archive.find_restorable_range().await?.oldest.unwrap_or_default(),
        None => Default::default(),
    };
    Ok(oldest..=find_verified_end(server, archive).await?)
}

/// Returns the positions of this cluster's log at which the archive has every shard.
pub(super) async fn find_restorable_range(
    server: &Server,
) -> Result<RangeInclusive<Position>, TransferError> {
    let archive = report_stall(server, Archive::open(&server.config)).await?;
    let end = find_verified_end(server, &archive).await?;
    // Retention keeps the history from the horizon on, but a new archive never had it.
    let oldest = match archive.get_first_archived() {
        Some(_) => archive.find_restorable_range().await?.oldest,
        None => Some(Position::default()),
    };
    Ok(oldest.ok_or_else(|| ServiceError::unavailable("a shard has no snapshot yet"))?..=end)
}

pub(super) async fn wait_until_archived(
    server: &Server,
    archive: &Archive,
    position: Position,
) -> Result<(), TransferError> {
    while find_verified_end(server, archive).await? < position {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Fails unless the log is still in `epoch`. A later epoch has other records at the same positions.
pub(super) async fn check_log_epoch(client: &Client, epoch: Epoch) -> Result<(), TransferError> {
    if client.call_leader(&GetSavedPosition {}).await?.epoch != epoch {
        return Err(ServiceError::unavailable(format!("log epoch {epoch} has ended")).into());
    }
    Ok(())
}

/// Like [`wait_until_archived`], but fails once the archived log has stopped growing.
pub(super) async fn wait_while_archive_advances(
    server: &Server,
    archive: &Archive,
    position: Position,
) -> Result<(), TransferError> {
    let config = server.config.archive.as_ref().expect("the archive is open");
    let (max_silence, mut previous_end) =
        (config.upload_interval.saturating_add(STALL_TIMEOUT), None);
    loop {
        let archived = find_verified_end(server, archive).await?;
        if previous_end.replace(archived) == Some(archived) {
            return Err(TransferError::ArchiveBehind { archived, timeout: max_silence });
        }
        if let Ok(result) =
            timeout(max_silence, wait_until_archived(server, archive, position)).await
        {
            return result;
        }
    }
}

/// Frees the memory for reading the archived log with `options`. Returns whether there is enough.
pub(super) async fn make_room_for_download(
    server: &Server,
    options: &ReconstructOptions,
) -> Result<bool, TransferError> {
    // A segment ends with a whole batch, so it can be longer than its nominal size.
    let byte_count = options.memory_limit_bytes as u64 + 2 * SEGMENT_BYTES;
    make_room(&server.own_config, byte_count).await.map_err(TransferError::MemoryMeasurement)
}

/// Frees the memory for a reconstruction beside a full store, and returns its options.
pub(super) async fn reserve_download_memory(
    server: &Server,
) -> Result<ReconstructOptions, TransferError> {
    let mut options = build_reconstruct_options(server);
    options.memory_limit_bytes = options.memory_limit_bytes.min(SMALL_DOWNLOAD_BYTES);
    // An unreadable page is worse than a smaller margin, so the download starts regardless.
    make_room_for_download(server, &options).await.map(|_| options)
}

/// Runs a reconstruction away from the main thread, which accepts connections. Dropping the future
/// cancels it.
pub(super) async fn run_on_new_thread<T: Send + 'static>(
    run: impl AsyncFnOnce() -> Result<T, TransferError> + Send + 'static,
) -> Result<T, TransferError> {
    let (mut sender, result) = oneshot::channel();
    std::thread::Builder::new().name("archive-load".into()).spawn(move || {
        let run_until_cancelled = async {
            tokio::select! {
                result = run() => result,
                () = sender.closed() => Err(TransferError::Cancelled),
            }
        };
        let runtime = (Builder::new_current_thread().enable_all())
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .build();
        let result = runtime.map(|runtime| runtime.block_on(run_until_cancelled));
        drop(sender.send(result));
    })?;
    result.await.expect("the reconstruction does not panic")?
}

/// Waits for a short `request` to the archive, and shows a problem while it is overdue.
pub(super) async fn report_stall<T>(server: &Server, request: impl Future<Output = T>) -> T {
    let mut request = pin!(request);
    if let Ok(result) = timeout(STALL_TIMEOUT, &mut request).await {
        return result;
    }
    let cause = format!("the archive has not answered for over {STALL_TIMEOUT:?}");
    server.problems.set_problem(Problem::new(STALL_PROBLEM, Impact::Degraded, cause));
    let result = request.await;
    server.problems.clear_problem(STALL_PROBLEM);
    result
}

/// Shows the error of `result` as the problem `kind`, or clears that problem.
pub(super) fn report_result(
    server: &Server,
    kind: &'static str,
    result: &Result<(), TransferError>,
) {
    match result {
        Ok(()) => server.problems.clear_problem(kind),
        Err(error) => server.problems.set_problem(Problem::new(kind, Impact::Degraded, error)),
    }
}
