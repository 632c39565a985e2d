//! Checks that the shard map's address for this server's id leads to this process.
//!
//! A process that was replaced while it was paused or cut off has the same id as its replacement,
//! but no client reaches it. If its reports counted, they would hide the replacement's failure.

use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use surgepage_protocol::WorkerId;
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::control::problem::{Impact, Problem};
use surgepage_transport::{Endpoint, TransportError};
use tokio::time::timeout;

use crate::server::Server;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Tells this process from any other with its server id. 53 bits survive every JSON parser.
pub(crate) static INCARNATION: LazyLock<u64> = LazyLock::new(|| fastrand::u64(..1 << 53));

pub(super) async fn watch_own_address(server: Arc<Server>) {
    let is_superseded = &server.cluster.is_superseded;
    let (mut maps, mut address) = (server.cluster.shard_map.subscribe(), None);
    loop {
        let map = maps.borrow_and_update().clone();
        let mapped_address = map.find_server(server.own_config.id).map(|entry| &entry.address);
        if address.as_ref() != mapped_address {
            address = mapped_address.cloned();
            // Two spellings can name one socket and a name can move, so a probe overrides this.
            let is_different = |address: &String| *address != server.own_config.address;
            is_superseded.store(mapped_address.is_some_and(is_different), Relaxed);
        }
        if let Some(address) = &address
            && let Ok(Some(is_own)) = timeout(PROBE_TIMEOUT, probe_address(&server, address)).await
        {
            is_superseded.store(!is_own, Relaxed);
        }
        let _ = timeout(PROBE_INTERVAL, maps.changed()).await;
    }
}

/// Returns whether `address` leads to this process, unless the failure proves nothing.
async fn probe_address(server: &Server, address: &str) -> Option<bool> {
    let endpoint = Endpoint::Worker(WorkerId { server: server.own_config.id, index: 0 });
    let call = async {
        server.connector.connect(address, endpoint).await?.call(&GetServerStatus {}).await
    };
    match call.await {
        Ok(status) => Some(status.workers.first()?.incarnation == Some(*INCARNATION)),
        // Behind address translation, a server may be unable to reach its own public address.
        Err(TransportError::Io(error)) if server.own_config.listen_address.is_none() => {
            (error.kind() == ErrorKind::ConnectionRefused).then_some(false)
        }
        Err(_) => None,
    }
}

impl Server {
    /// Returns this process's own address, if clients are sent to another.
    pub fn find_superseded_address(&self) -> Option<String> {
        self.cluster.is_superseded.load(Relaxed).then(|| self.own_config.address.clone())
    }

    /// Returns the problem of a process to which clients are not sent.
    pub fn find_identity_problem(&self) -> Option<Problem> {
        let (id, address) = (self.own_config.id, self.find_superseded_address()?);
        let cause = format!(
            "the shard map's address for page server {id} does not lead to this process at \
             {address}; stop it, or run `servers add {id}` if the server has moved here"
        );
        Some(Problem::new("superseded_process", Impact::NodeUnavailable, cause))
    }
}
