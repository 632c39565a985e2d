//! The outgoing connection to each other replica. Messages in the other direction arrive on that
//! replica's own connection, so a replica only ever answers to a peer's configured address.

use std::time::Duration;

use surgepage_protocol::control::log::{GetReplicaStatus, SetReplicaAddress};
use surgepage_protocol::{ReplicaId, ServiceError};
use surgepage_transport::{Connection, Endpoint, TransportError};
use tokio::time::{sleep, timeout};

use crate::LogHandle;

const RECONNECT_DELAY: Duration = Duration::from_millis(20);

/// After a partition heals, TCP's own retransmission can take minutes. A connection that does not
/// answer a probe in this time is replaced instead.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn spawn_peer_links(handle: &LogHandle) {
    for &peer in handle.0.peer_addresses.keys() {
        tokio::spawn(maintain_link(handle.clone(), peer));
    }
}

/// Refuses while the replica answers at its old address: two processes must never share an id.
pub(crate) async fn set_peer_address(
    handle: &LogHandle,
    SetReplicaAddress { replica, address }: SetReplicaAddress,
) -> Result<(), ServiceError> {
    let current_address = handle.0.peer_addresses.get(&replica).ok_or_else(|| {
        ServiceError::invalid(format!("{replica} is not the id of another log replica"))
    })?;
    let old_address = current_address.borrow().clone();
    if old_address != address && connect_to_peer(handle, replica).await.is_ok() {
        let reason = format!("log replica {replica} still answers at {old_address}; stop it first");
        return Err(ServiceError::Invalid { reason });
    }
    tracing::info!(%replica, address, "a log replica's address changed");
    current_address.send_replace(address);
    Ok(())
}

pub(crate) async fn connect_to_peer(
    handle: &LogHandle,
    peer: ReplicaId,
) -> Result<Connection, TransportError> {
    let address = handle.0.peer_addresses[&peer].borrow().clone();
    let handshake = handle.0.connector.connect(&address, Endpoint::LogReplica(peer));
    timeout(CONNECT_TIMEOUT, handshake).await.map_err(std::io::Error::from)?
}

async fn maintain_link(handle: LogHandle, peer: ReplicaId) {
    let mut address = handle.0.peer_addresses[&peer].subscribe();
    let mut logged_error = String::new();
    loop {
        tokio::select! {
            Err(error) = run_link(&handle, peer) => {
                if std::mem::replace(&mut logged_error, error.to_string()) != logged_error {
                    tracing::warn!(%peer, %error, "no connection to a log replica");
                }
            }
            _ = address.changed() => {}
        }
        handle.step_replica(|driver| driver.peer_senders.remove(&peer));
        sleep(RECONNECT_DELAY).await;
    }
}

async fn run_link(handle: &LogHandle, peer: ReplicaId) -> Result<(), TransportError> {
    let mut connection = connect_to_peer(handle, peer).await?;
    handle.step_replica(|driver| driver.peer_senders.insert(peer, connection.sender.clone()));
    loop {
        // Nothing arrives between probes, so this read ends only if the peer closes.
        if let Ok(result) = timeout(PROBE_INTERVAL, connection.reader.read_frame()).await {
            result?;
        }
        let probe = timeout(PROBE_TIMEOUT, connection.call(&GetReplicaStatus {}));
        probe.await.map_err(std::io::Error::from)??;
    }
}
