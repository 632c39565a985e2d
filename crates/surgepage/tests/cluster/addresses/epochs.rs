//! Page servers that are cut off while the log starts again from empty disks.

use std::time::Duration;

use surgepage_client::{Client, ClientError, PageId, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ReplicaId;

use super::proxy::Proxy;
use crate::harness::{TestCluster, encode_write};

const REPLICAS: [NodeId; 3] = [
    NodeId::LogReplica(ReplicaId(0)),
    NodeId::LogReplica(ReplicaId(1)),
    NodeId::LogReplica(ReplicaId(2)),
];

/// How long a read that must not succeed may try.
const REFUSED_READ_TIMEOUT: Duration = Duration::from_secs(1);

async fn append_text(client: &Client, text: &[u8]) -> Position {
    let writer = client.open_writer().await.unwrap();
    writer.append(encode_write(PageId::new(1, 0), 0, text)).await.unwrap().end
}

async fn read_text(client: &Client, position: Position) -> Result<String, ClientError> {
    let page = client.get_page(PageId::new(1, 0), position).await?.unwrap();
    Ok(String::from_utf8_lossy(&page[..3]).into_owned())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn position_of_a_new_log_is_never_read_from_the_lost_one() {
    let mut cluster =
        TestCluster::create(ClusterLayout::default(), |config| config.no_archive = true);
    let direct_config = cluster.get_config().clone();
    REPLICAS.into_iter().for_each(|node| cluster.start(node).unwrap());
    // A first leader needs every replica, so all have read `cluster.toml` before it changes.
    cluster.find_leader().await;
    let [writing_client, other_client, pinned_client] = [(); 3].map(|()| cluster.connect());
    let mut proxies = Vec::new();
    for node in REPLICAS {
        let proxy = proxies.push_mut(Proxy::start(&cluster.get_address(node)).await);
        cluster.set_address(node, &proxy.address, None);
    }
    cluster.start_and_wait().await;
    let (cut_off_client, fresh_cut_off_client) = (cluster.connect(), cluster.connect());
    cluster.update_config(|config| *config = direct_config).unwrap();
    let sibling = writing_client.create_sibling();
    let position = append_text(&writing_client, b"old").await;
    pinned_client.pin_epoch().await.unwrap();
    for client in [&sibling, &other_client, &cut_off_client, &pinned_client] {
        assert_eq!(read_text(client, position).await.unwrap(), "old");
    }

    proxies.iter().for_each(|proxy| proxy.set_target(None));
    REPLICAS.into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.start_all().unwrap();
    assert_eq!(append_text(&writing_client, b"new").await, position);

    let clients =
        [cut_off_client, other_client.clone(), sibling, fresh_cut_off_client, cluster.connect()];
    let assert_refused = async |client: Client| {
        let client = client.with_timeout(REFUSED_READ_TIMEOUT);
        let file_size = client.get_file_size(PageId::new(1, 0).file, position);
        let results = tokio::join!(read_text(&client, position), file_size);
        assert!(results.0.unwrap_err().is_retryable() && results.1.unwrap_err().is_retryable());
    };
    futures_util::future::join_all(clients.map(assert_refused)).await;
    let position_text = position.to_string();
    let arguments = ["get-page", "--page", "1:0", "--position", &position_text, "--timeout", "1s"];
    assert_eq!(cluster.run_command(&arguments).exit_code, Some(1));

    for node in cluster.list_nodes().into_iter().filter(|node| !REPLICAS.contains(node)) {
        cluster.wipe(node).unwrap();
    }
    cluster.start_and_wait().await;
    assert_eq!(read_text(&other_client, position).await.unwrap(), "new");
    let error = read_text(&pinned_client, position).await.unwrap_err();
    assert!(matches!(error, ClientError::EpochEnded { .. }), "{error}");
    assert_eq!(pinned_client.wait_for_epoch_end().await, error);
    assert_eq!(pinned_client.open_exclusive_writer().await.err(), Some(error));
}
