//! A page server's snapshot of records that a forced recovery has dropped.

use std::fs;
use std::time::Duration;

use bytesize::ByteSize;
use surgepage_client::{ClusterConfig, PageId};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::ServerId;
use surgepage_protocol::control::log::{ForceTrust, JoinRecovery};

use super::LogCluster;
use super::forced_recovery::wipe_other_replicas;
use super::membership::start_replicas;
use crate::archive::wait_until_archived;
use crate::harness::{TestCluster, encode_write, wait_until};

const SERVER: NodeId = NodeId::PageServer(ServerId(0));

#[tokio::test]
async fn paused_page_server_publishes_no_snapshot_of_an_ended_epoch() {
    let layout = ClusterLayout { page_server_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, |config| {
        config.shard_count = 1;
        let archive = config.archive.as_mut().unwrap();
        archive.upload_interval = Duration::from_hours(1);
        archive.min_snapshot_distance = ByteSize::kb(10);
    })
    .await;
    let mut cluster = LogCluster { client: cluster.connect(), cluster };
    let append_records = async |cluster: &LogCluster, byte, record_count| {
        let batch = encode_write(PageId::new(1, 0), 0, &[byte; 4000]).repeat(record_count);
        cluster.connect().open_writer().await.unwrap().append(batch).await.unwrap().end
    };
    let [_, other, survivor] = cluster.find_roles().await;
    cluster.kill_replica(survivor);
    append_records(&cluster, 1, 10).await;
    wait_until("the snapshot has its pages", async || {
        cluster.read_log(SERVER).contains("a snapshot waits for the archived log").then_some(())
    })
    .await;
    cluster.pause(SERVER);
    let log_length = cluster.read_log(SERVER).len();

    // `log force-recover` sends these requests once a replacement answers for the paused server.
    wipe_other_replicas(&cluster, survivor);
    let shorten_interval = |config: &mut ClusterConfig| {
        config.archive.as_mut().unwrap().upload_interval = Duration::from_millis(100)
    };
    cluster.cluster.update_config(shorten_interval).unwrap();
    start_replicas(&cluster, &cluster.list_replicas()).await;
    let highest_term = cluster.wait_for_status(survivor, "answers", |_| true).await.term;
    let client = cluster.connect();
    for id in cluster.list_replicas() {
        client
            .call_replica(id, &JoinRecovery { highest_term, last_term: None, replicas: Vec::new() })
            .await
            .unwrap();
    }
    for id in [survivor, other] {
        client.call_replica(id, &ForceTrust { last_term: None, incarnation: None }).await.unwrap();
    }
    wait_until_archived(&client, append_records(&cluster, 2, 20).await).await;

    cluster.resume(SERVER);
    wait_until("the snapshot has ended", async || {
        let log = cluster.read_log(SERVER).split_off(log_length);
        (log.contains("a snapshot failed") || log.contains("wrote a snapshot")).then_some(())
    })
    .await;
    let manifests = fs::read_dir(cluster.directory.path().join("archive/manifests"));
    assert_eq!(manifests.into_iter().flatten().count(), 0);
}
