//! Starts the thread that receives the log for the workers of a large cluster's server, and relays
//! it to other servers.

use std::borrow::Cow;
use std::io;

use surgepage_client::{Multiplexer, should_multiplex};
use surgepage_protocol::shard::{ServerEntry, ShardMap};
use surgepage_transport::IncomingConnection;

use crate::server::Server;

/// Returns the servers of `map`, or those of the configuration before the first map.
fn list_servers<'a>(server: &Server, map: &'a ShardMap) -> Cow<'a, [ServerEntry]> {
    match &map.servers[..] {
        [] => server.config.page_servers.iter().map(ServerEntry::from).collect(),
        servers => servers.into(),
    }
}

/// Returns the server's multiplexer, with the current relays, if the cluster is large enough.
pub(crate) async fn prepare_multiplexer(server: &Server) -> io::Result<Option<&Multiplexer>> {
    let map = server.cluster.shard_map.borrow().clone();
    let servers = list_servers(server, &map);
    if !should_multiplex(server.own_config.worker_count, &servers) {
        return Ok(None);
    }
    let multiplexer = start_multiplexer(server).await?;
    update_relays(server, &servers);
    Ok(Some(multiplexer))
}

pub(super) fn update_relays(server: &Server, servers: &[ServerEntry]) {
    if let Some(multiplexer) = server.multiplexer.get() {
        let replicas = Vec::from_iter(server.config.log_replicas.iter().map(|replica| replica.id));
        multiplexer.choose_relays(server.own_config.id, servers, &replicas);
    }
}

async fn start_multiplexer(server: &Server) -> io::Result<&Multiplexer> {
    // On a worker's thread, a stall of that worker would delay the log of all others.
    let start_thread = async || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let multiplexer = Multiplexer::new(runtime.handle().clone());
        let builder = std::thread::Builder::new().name("log-receiver".into());
        let pool_bytes = server.memory.receive_pool_bytes;
        builder.spawn(move || {
            // The thread has inherited the one CPU of a pinned worker.
            let _ = surgepage_disk::unpin_thread();
            surgepage_transport::prefault_receive_buffers(pool_bytes);
            runtime.block_on(std::future::pending::<()>())
        })?;
        Ok(multiplexer)
    };
    server.multiplexer.get_or_try_init(start_thread).await
}

/// Relays the log over `incoming`, in the background.
pub(crate) async fn serve_relay(server: &Server, incoming: IncomingConnection) {
    match start_multiplexer(server).await {
        Ok(multiplexer) => {
            multiplexer.serve_relay(incoming, server.connector.clone(), server.client.clone())
        }
        Err(error) => tracing::warn!(%error, "cannot start the thread that relays the log"),
    }
}
