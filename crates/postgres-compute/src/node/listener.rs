//! Accepts connections on the agent's sockets without exhausting its descriptors.
//!
//! `max_connections` can exceed the agent's descriptor limit. The first connections of the library
//! stay open, and each further one carries a single request.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(100);

/// Returns the next connection. A failure, such as a lack of descriptors, only delays that.
pub async fn accept_connection(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_ERROR_DELAY).await;
    }
}

/// One of the library's two sockets. It uses at most a quarter of the descriptor limit.
pub struct LibraryListener {
    listener: UnixListener,
    open_connections: Arc<Semaphore>,
    persistent_connections: Arc<Semaphore>,
}

/// Counts a connection until it is dropped.
pub struct ConnectionPermit {
    _open: OwnedSemaphorePermit,
    persistent: Option<OwnedSemaphorePermit>,
}

impl ConnectionPermit {
    /// Returns whether the connection may stay open after its first reply.
    pub fn is_persistent(&self) -> bool {
        self.persistent.is_some()
    }
}

impl LibraryListener {
    pub fn new(listener: UnixListener) -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into()) as usize;
        let [open_connections, persistent_connections] =
            [limit / 4, limit / 8].map(|count| Arc::new(Semaphore::new(count)));
        Self { listener, open_connections, persistent_connections }
    }

    /// It is cancel-safe.
    pub async fn accept_connection(&self) -> (UnixStream, ConnectionPermit) {
        let permit = self.open_connections.clone().acquire_owned().await;
        let socket = accept_connection(&self.listener).await;
        let persistent = self.persistent_connections.clone().try_acquire_owned().ok();
        (socket, ConnectionPermit { _open: permit.expect("the semaphore is open"), persistent })
    }
}
