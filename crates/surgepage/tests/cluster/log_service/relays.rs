//! Subscriptions that pass through another page server, as those of a large cluster do.

use surgepage_client::{LogChannel, Multiplexer};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::GetShardMap;
use surgepage_protocol::control::multiplexing::{MAX_DIRECT_SERVER_COUNT, OpenRelay};
use surgepage_protocol::shard::ServerEntry;
use surgepage_protocol::{ReplicaId, ServerId};
use surgepage_transport::{Connection, Connector, Endpoint};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::multiplexing::{REPLICA, SHARD_COUNT, build_request, open_channels, receive_records};
use super::{LogCluster, append_megabytes};
use crate::harness::{TIMEOUT, TestCluster, wait_until};
use crate::page_history::PageHistory;

/// The relay of the first group for the first replica.
const RELAY: ServerId = ServerId(0);

/// Starts the replicas of a cluster that has relays. Only four of its servers have a shard.
async fn start_replicas(log_replica_count: u32) -> LogCluster {
    let page_server_count = MAX_DIRECT_SERVER_COUNT as u32 + 1;
    let layout = ClusterLayout { log_replica_count, page_server_count, ..Default::default() };
    let cluster = TestCluster::create(layout, |config| {
        (config.no_archive, config.shard_count) = (true, SHARD_COUNT);
    });
    let cluster = LogCluster { client: cluster.connect(), cluster };
    cluster.start_all_replicas().await;
    cluster
}

fn create_multiplexer(cluster: &LogCluster, id: ServerId) -> Multiplexer {
    let servers = Vec::from_iter(cluster.get_config().page_servers.iter().map(ServerEntry::from));
    let multiplexer = Multiplexer::new(Handle::current());
    multiplexer.choose_relays(id, &servers, &cluster.list_replicas());
    multiplexer
}

async fn connect_to_relay(cluster: &LogCluster, id: ServerId) -> Connection {
    let config = cluster.get_config();
    let (connector, address) =
        (Connector::new(config).unwrap(), &config.page_servers[id.0 as usize].address);
    wait_until("the relay listens", async || {
        connector.connect(address, Endpoint::Relay(id)).await.ok()
    })
    .await
}

async fn wait_for_failure(channel: &mut LogChannel) -> String {
    let read_frames = async {
        loop {
            if let Err(error) = channel.read_frame().await {
                return error.to_string();
            }
        }
    };
    timeout(TIMEOUT, read_frames).await.unwrap()
}

#[tokio::test]
async fn relay_passes_every_record_beside_a_stalled_server_and_a_stalled_worker() {
    let cluster = start_replicas(1).await;
    cluster.cluster.start(NodeId::PageServer(RELAY)).unwrap();
    let stalled_server = wait_until("the relay reaches the replica", async || {
        let mut connection = connect_to_relay(&cluster, RELAY).await;
        connection.call(&OpenRelay { replica: REPLICA }).await.ok().map(|()| connection)
    })
    .await;
    (1..=8).for_each(|id| stalled_server.sender.send(|output| build_request(0).encode(output, id)));
    let batches = append_megabytes(&cluster.client.open_writer().await.unwrap(), 12).await;
    let multiplexer = create_multiplexer(&cluster, ServerId(1));
    // After a slow handshake the connection is direct, and soon ends.
    let channels = wait_until("both workers have all records", async || {
        let [mut stalled, mut active] = open_channels(&cluster, &multiplexer).await;
        receive_records(&mut active, 1, &batches).await.ok()?;
        receive_records(&mut stalled, 0, &batches).await.ok().map(|()| [stalled, active])
    })
    .await;
    drop((stalled_server, channels));
    cluster
        .wait_for_status(REPLICA, "feeds only the relay's worker", |status| {
            status.subscriber_count == 1
        })
        .await;
}

#[tokio::test]
async fn server_connects_directly_only_while_its_relay_is_down() {
    let (cluster, relay) = (start_replicas(1).await, NodeId::PageServer(RELAY));
    let batches = append_megabytes(&cluster.client.open_writer().await.unwrap(), 1).await;
    let multiplexer = create_multiplexer(&cluster, ServerId(1));
    let [mut channel, _] = open_channels(&cluster, &multiplexer).await;
    receive_records(&mut channel, 0, &batches).await.unwrap();
    cluster.cluster.start(relay).unwrap();
    assert_eq!(wait_for_failure(&mut channel).await, "the relay answers again");

    let mut channel = wait_until("a channel fails with its relay", async || {
        connect_to_relay(&cluster, RELAY).await;
        let [mut channel, _] = open_channels(&cluster, &multiplexer).await;
        receive_records(&mut channel, 0, &batches).await.ok()?;
        cluster.kill(relay);
        channel.subscribe(2, &build_request(0));
        if receive_records(&mut channel, 0, &batches).await.is_ok() {
            // The handshake was slow, so this connection is direct.
            cluster.cluster.start(relay).unwrap();
            wait_for_failure(&mut channel).await;
            return None;
        }
        open_channels(&cluster, &multiplexer).await.into_iter().next()
    })
    .await;
    receive_records(&mut channel, 0, &batches).await.unwrap();
}

#[tokio::test]
async fn relay_names_the_cause_of_a_refusal() {
    let cluster = start_replicas(1).await;
    cluster.cluster.start(NodeId::PageServer(RELAY)).unwrap();
    let connect = || connect_to_relay(&cluster, RELAY);
    let error = connect().await.call(&build_request(0)).await.unwrap_err();
    assert!(error.to_string().contains("first request must be open_relay"), "{error}");
    let error = connect().await.call(&OpenRelay { replica: ReplicaId(9) }).await.unwrap_err();
    assert!(error.to_string().contains("no log replica 9"), "{error}");
    wait_until("the relay refuses a method of the replica", async || {
        let mut connection = connect().await;
        connection.call(&OpenRelay { replica: REPLICA }).await.ok()?;
        let error = connection.call(&GetShardMap {}).await.unwrap_err();
        error.to_string().contains("has no method \"get_shard_map\"").then_some(())
    })
    .await;
}

#[tokio::test]
async fn pages_are_right_through_faults_of_relays_and_replicas() {
    let cluster = start_replicas(3).await;
    let map = cluster.client.get_shard_map().await.unwrap();
    let workers = map.shards.iter().flat_map(|copies| &copies.serving);
    let servers = Vec::from_iter(workers.map(|worker| worker.server));
    let multiplexer = create_multiplexer(&cluster, servers[1]);
    let relays = cluster.list_replicas().into_iter().filter_map(|id| multiplexer.find_relay(id));
    let relays = Vec::from_iter(relays.map(|relay| relay.id).filter(|id| !servers.contains(id)));
    assert!(relays.len() >= 2, "{relays:?}");
    for &id in relays.iter().chain(&servers) {
        cluster.cluster.start(NodeId::PageServer(id)).unwrap();
        connect_to_relay(&cluster, id).await;
    }
    let mut history = PageHistory::new();
    let mut append_and_check = async || {
        let client = cluster.connect();
        history.append_records(&client.open_writer().await.unwrap(), 200_000).await;
        history.assert_pages_match(&client, history.end).await;
    };
    append_and_check().await;
    // From here on, only the relayed server has the first shard.
    cluster.kill(NodeId::PageServer(servers[0]));
    let relays = Vec::from_iter(relays.into_iter().map(NodeId::PageServer));
    relays.iter().for_each(|relay| cluster.pause(*relay));
    append_and_check().await;
    relays.iter().for_each(|relay| cluster.resume(*relay));
    for replica in cluster.list_replicas() {
        cluster.kill_replica(replica);
        append_and_check().await;
        cluster.start_all_replicas().await;
    }
    for relay in relays {
        cluster.kill(relay);
        append_and_check().await;
    }
}
