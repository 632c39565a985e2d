//! The outgoing connection to each other replica. Messages in the other direction arrive on that
//! replica's own connection, so a replica only ever answers to a peer's current address.

use std::collections::BTreeMap;
use std::sync::MutexGuard;
use std::time::Duration;

use surgepage_log::{HEALTH_PROBE_INTERVAL, LinkSample, Replica};
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::discovery::{GetLogView, ShareLogView};
use surgepage_protocol::control::leader_health::{GetLeaderHealth, SegmentCounts};
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_protocol::frame::Frame;
use surgepage_protocol::{NodeId, ReplicaId};
use surgepage_transport::{Connection, TransportError};
use tokio::runtime;
use tokio::time::{Instant, sleep, timeout};

use crate::LogHandle;
use crate::handle::connect_to_peer;
use crate::placement::record_fault_timers;
use crate::threads::spawn_runtime_thread;

const RECONNECT_DELAY: Duration = Duration::from_millis(20);

/// After a partition heals, TCP's own retransmission can take minutes. A connection that does not
/// answer a probe in this time is replaced instead.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// A peer without a connection for this long is reported as unreachable.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(3);

const MAX_NAMED_NODES: usize = 10;

/// Starts the thread of the outgoing connections, and returns its runtime for the incoming ones
/// (journal/design/log/commit-tail.md).
pub(crate) fn spawn_peer_thread(handle: &LogHandle) -> std::io::Result<runtime::Handle> {
    let runtime = spawn_runtime_thread("log-peers")?;
    for &peer in &handle.0.peer_ids {
        runtime.spawn(maintain_link(handle.clone(), peer));
    }
    Ok(runtime)
}

impl LogHandle {
    pub(crate) fn lock_unreachable_nodes(&self) -> MutexGuard<'_, BTreeMap<NodeId, String>> {
        self.0.unreachable_nodes.lock().expect("no holder panics")
    }

    pub(crate) fn find_address_problem(&self) -> Option<Problem> {
        let nodes = self.lock_unreachable_nodes();
        let causes: Vec<&str> = nodes.values().take(MAX_NAMED_NODES).map(String::as_str).collect();
        (!causes.is_empty())
            .then(|| Problem::new("unreachable_address", Impact::Degraded, causes.join("; ")))
    }
}

async fn maintain_link(handle: LogHandle, peer: ReplicaId) {
    let mut records = handle.0.gate_record.subscribe();
    let mut disconnect_time = Instant::now();
    let mut logged_error = String::new();
    loop {
        let address = handle.find_peer_address(&records.borrow(), peer);
        tokio::select! {
            Err(error) = run_link(&handle, peer), if address.is_some() => {
                if std::mem::replace(&mut logged_error, error.to_string()) != logged_error {
                    tracing::warn!(%peer, %error, "no connection to a log replica");
                }
                if handle.step_replica(|driver| driver.peer_senders.contains_key(&peer)) {
                    disconnect_time = Instant::now();
                } else if disconnect_time.elapsed() >= UNREACHABLE_TIMEOUT {
                    let address = address.as_deref().unwrap_or_default();
                    let cause = format!("log replica {peer} is not at {address}: {error}");
                    handle.lock_unreachable_nodes().insert(NodeId::LogReplica(peer), cause);
                }
            }
            _ = records.wait_for(|record| handle.find_peer_address(record, peer) != address) => {
                disconnect_time = Instant::now();
            }
        }
        handle.step_replica(|driver| driver.peer_senders.remove(&peer));
        sleep(RECONNECT_DELAY).await;
    }
}

async fn run_link(handle: &LogHandle, peer: ReplicaId) -> Result<(), TransportError> {
    let mut connection = connect_to_peer(handle, peer).await?;
    let version = connection.get_protocol_version();
    let cluster_version = handle.inspect_replica(Replica::get_cluster_version);
    version.check_node(NodeId::LogReplica(peer), cluster_version)?;
    let incarnation = probe_incarnation(&mut connection).await?;
    handle.step_replica(|driver| {
        driver.replica.peer_processes.set_version(peer, version);
        driver.replica.peer_processes.set_incarnation(peer, incarnation);
        driver.peer_senders.insert(peer, connection.sender.clone())
    });
    handle.lock_unreachable_nodes().remove(&NodeId::LogReplica(peer));
    let (mut checked_rejection_time, mut segment_counts) = (None, SegmentCounts::default());
    loop {
        exchange_views(handle, peer, &mut connection).await?;
        let start_time = Instant::now();
        while start_time.elapsed() < PROBE_INTERVAL {
            // Nothing arrives between probes, so this read ends only if the peer closes.
            if let Ok(result) = timeout(HEALTH_PROBE_INTERVAL, connection.reader.read_frame()).await
            {
                result?;
            }
            probe_health(handle, peer, &mut connection, &mut segment_counts).await?;
        }
        let status = call_peer(handle, peer, &mut connection, &GetReplicaStatus {}).await?;
        status.placement.inspect(|placement| record_fault_timers(handle, placement));
        // A second process uses the peer's id. The address may be a name that has moved to it.
        let time =
            handle.inspect_replica(|replica| replica.peer_processes.find_rejection_time(peer));
        if std::mem::replace(&mut checked_rejection_time, time) != time
            && let Ok(mut new_connection) = connect_to_peer(handle, peer).await
            && probe_incarnation(&mut new_connection).await? != incarnation
        {
            return Err(std::io::Error::other("the address now leads to another process").into());
        }
    }
}

/// Learns the epoch and the moves of `peer`, and gives it the moves that it lacks. A misplaced peer
/// dials nobody, and one that has missed every move reaches nobody.
async fn exchange_views(
    handle: &LogHandle,
    peer: ReplicaId,
    connection: &mut Connection,
) -> Result<(), TransportError> {
    let peer_view = call_peer(handle, peer, connection, &GetLogView {}).await?;
    let own_view = handle.step_replica(|driver| {
        driver.replica.handle_peer_view(peer, &peer_view).then(|| driver.replica.build_log_view())
    });
    match own_view {
        Some(view) => {
            call_peer(handle, peer, connection, &ShareLogView { sender: handle.get_id(), view })
                .await
        }
        None => Ok(()),
    }
}

/// A follower's probe and its reply use the connection that carries no entries, so they never queue
/// behind the log.
async fn probe_health(
    handle: &LogHandle,
    peer: ReplicaId,
    connection: &mut Connection,
    segment_counts: &mut SegmentCounts,
) -> Result<(), TransportError> {
    let start_time = Instant::now();
    let health = call_peer(handle, peer, connection, &GetLeaderHealth {}).await?;
    let earlier_counts = std::mem::replace(segment_counts, connection.get_segment_counts()?);
    let segments = segment_counts.compute_difference(earlier_counts);
    let sample = LinkSample { round_trip: start_time.elapsed(), segments };
    handle.step_replica(|driver| driver.replica.handle_probe_reply(peer, sample, health));
    Ok(())
}

async fn probe_incarnation(connection: &mut Connection) -> Result<Option<u64>, TransportError> {
    let probe = timeout(PROBE_TIMEOUT, connection.call(&GetReplicaStatus {}));
    Ok(probe.await.map_err(std::io::Error::from)??.incarnation)
}

/// Makes a call on the link to `peer`. The call can queue behind a large entry, so it has no timeout
/// while the follower reports progress.
async fn call_peer<Call: ControlRequest>(
    handle: &LogHandle,
    peer: ReplicaId,
    connection: &mut Connection,
    request: &Call,
) -> Result<Call::Response, TransportError> {
    let mut call = std::pin::pin!(connection.call(request));
    loop {
        match timeout(PROBE_TIMEOUT, &mut call).await {
            Err(_) if handle.inspect_replica(|replica| replica.has_live_follower(peer)) => {}
            result => return result.map_err(std::io::Error::from)?,
        }
    }
}

/// Reads a frame of an incoming connection. If the replica and incarnation `sender` uses it, the
/// progress of a large frame counts as a heartbeat.
pub(crate) async fn read_incoming_frame(
    handle: &LogHandle,
    connection: &mut Connection,
    sender: Option<(ReplicaId, u64)>,
) -> Result<Frame, TransportError> {
    let reader = &mut connection.reader;
    let Some((peer, incarnation)) = sender else { return reader.read_frame().await };
    loop {
        let buffered_bytes = reader.get_buffered_bytes();
        if let Ok(result) = timeout(HEALTH_PROBE_INTERVAL, reader.read_frame()).await {
            return result;
        }
        if reader.get_buffered_bytes() > buffered_bytes {
            handle.step_replica(|driver| driver.replica.handle_partial_message(peer, incarnation));
        }
    }
}
