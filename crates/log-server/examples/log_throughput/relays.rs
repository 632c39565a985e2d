//! The shared connections and the relay of each page server.

use surgepage_client::{Client, Multiplexer, should_multiplex};
use surgepage_protocol::NodeId;
use surgepage_protocol::shard::{ServerEntry, ShardMap};
use surgepage_transport::{Connector, Listener};
use tokio::runtime::Handle;

/// Returns the multiplexer of `server`, if a page server in the cluster of `map` has one.
pub async fn start_multiplexer(
    client: &Client,
    map: &ShardMap,
    server: &ServerEntry,
    runtime: &Handle,
    has_relays: bool,
) -> anyhow::Result<Option<Multiplexer>> {
    if !should_multiplex(server.worker_count, &map.servers) {
        return Ok(None);
    }
    let (config, multiplexer) = (client.get_config(), Multiplexer::new(runtime.clone()));
    if has_relays {
        let replicas = Vec::from_iter(config.log_replicas.iter().map(|replica| replica.id));
        multiplexer.choose_relays(server.id, &map.servers, &replicas);
    }
    let mut listener = Listener::bind(config, NodeId::PageServer(server.id)).await?;
    let (relay, connector, client) = (multiplexer.clone(), Connector::new(config)?, client.clone());
    tokio::spawn(async move {
        loop {
            relay.serve_relay(listener.accept().await, connector.clone(), client.clone());
        }
    });
    Ok(Some(multiplexer))
}
