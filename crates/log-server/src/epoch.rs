//! Opens the epoch gate for each new epoch, and reports the epoch to clients.

use std::time::Duration;

use surgepage_log::Replica;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::discovery::{EPOCH_LEASE, GetLogView, LogView};
use surgepage_protocol::lineage::ANY_EPOCH;
use surgepage_transport::{Connection, TransportError};
use tokio::time::{Instant, sleep};

use crate::LogHandle;
use crate::epoch_gate::find_end_epoch;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Opens the gate for each new epoch. It never returns.
pub(crate) async fn run_epoch_gate(handle: LogHandle) {
    let mut open_epoch = handle.step_replica(|driver| driver.epoch_gate.open_epoch);
    loop {
        sleep(CHECK_INTERVAL).await;
        let (epoch, end_epoch) =
            handle.inspect_replica(|replica| (replica.get_epoch(), find_end_epoch(replica)));
        if epoch != open_epoch && epoch == end_epoch {
            let start_time = Instant::now();
            while start_time.elapsed() < EPOCH_LEASE && !are_all_workers_empty(&handle).await {
                sleep(CHECK_INTERVAL).await;
            }
            handle.step_replica(|driver| driver.epoch_gate.open_for_epoch(epoch));
            open_epoch = epoch;
        }
    }
}

/// Returns whether every worker reports that it holds no record, as in a new cluster.
async fn are_all_workers_empty(handle: &LogHandle) -> bool {
    let Ok(map) = handle.load_shard_map().await else { return false };
    let mut reports = handle.inspect_replica(Replica::list_reports).unwrap_or_default();
    reports.retain(|(_, report)| {
        report.received <= handle.get_config().start_position
            && map.find_server(report.worker.server).is_some()
    });
    reports.len() >= map.servers.iter().map(|server| usize::from(server.worker_count)).sum()
}

/// Fails unless the replica on `connection` is in this replica's epoch. The committed entries of
/// two epochs can differ, although they have the same index, term and position.
pub(crate) async fn check_peer_epoch(
    handle: &LogHandle,
    connection: &mut Connection,
) -> Result<(), TransportError> {
    let peer_epoch = connection.call(&GetLogView {}).await?.epoch;
    let epoch = handle.inspect_replica(find_end_epoch);
    if peer_epoch != epoch {
        let reason = format!("the peer's log has epoch {peer_epoch}, but this log has {epoch}");
        return Err(ServiceError::Unavailable { reason }.into());
    }
    Ok(())
}

pub(crate) fn build_log_view(handle: &LogHandle) -> LogView {
    let moved_replicas = handle.0.client.list_moved_replicas();
    // A copy of the log that owns the archive gives out other positions in the same epoch.
    let is_fenced = handle.0.archive.has_conflict();
    handle.inspect_replica(|replica| LogView {
        epoch: if is_fenced { ANY_EPOCH } else { find_end_epoch(replica) },
        is_proven: replica.check_proven().is_ok(),
        shard_map_version: replica.get_log().get_state().get_shard_map().get_id().version,
        cluster_version: replica.get_cluster_version(),
        has_read_caps: replica.get_log().get_state().has_read_caps(),
        moved_replicas,
    })
}
