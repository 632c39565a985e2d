//! Nodes whose `cluster.toml` differs from the one with which the log was written.

use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{ClusterConfig, PageId, Position};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::Subscribe;

use super::{SERVERS, append_text, assert_text};
use crate::harness::{TestCluster, wait_until};
use crate::log_service::LogCluster;

type ConfigEdit = fn(&mut ClusterConfig);

const CHANGED_SETTINGS: [(&str, ConfigEdit); 3] = [
    ("record_format = postgres", |config| config.record_format = "postgres".to_owned()),
    ("start_position = 8", |config| config.start_position = Position(8)),
    ("shard_count = 8192", |config| config.shard_count = 8192),
];

#[tokio::test]
async fn empty_page_server_with_another_fixed_setting_exits() {
    let mut cluster = TestCluster::start().await;
    let (client, correct_config) = (cluster.connect(), cluster.get_config().clone());
    let position = append_text(&client, b"saved page").await;
    for (setting, edit_config) in CHANGED_SETTINGS {
        cluster.wipe(SERVERS[1]).unwrap();
        cluster.update_config(edit_config).unwrap();
        cluster.start(SERVERS[1]).unwrap();
        let error = wait_until("the server exits", async || cluster.check_processes().err()).await;
        assert!(error.to_string().contains(setting), "{error}");
        assert_text(&client, position, b"saved page").await;
        cluster.update_config(|config| config.clone_from(&correct_config)).unwrap();
    }
}

#[tokio::test]
async fn empty_replica_with_another_fixed_setting_gets_no_entry() {
    let mut cluster = LogCluster::start().await;
    let (id, correct_config) = (ReplicaId(2), cluster.get_config().clone());
    append_text(&cluster.connect(), b"saved page").await;
    for (setting, edit_config) in CHANGED_SETTINGS {
        cluster.wipe_replica(id);
        cluster.update_config(edit_config).unwrap();
        cluster.start_replica(id);
        let status = cluster.wait_for_status(id, "names the setting", |status| {
            status.last_index > 0
                || status.problems.iter().any(|problem| problem.cause.contains(setting))
        });
        assert_eq!(status.await.last_index, 0, "{setting}");
        let request = Subscribe { start: Position(0), shards: None, ..Subscribe::default() };
        cluster.connect().call_replica(id, &request).await.unwrap_err();
        cluster.update_config(|config| config.clone_from(&correct_config)).unwrap();
    }
}

#[tokio::test]
async fn saved_compute_record_is_replayed_without_test_features() {
    let mut cluster = TestCluster::start().await;
    let (client, mut batch) = (cluster.connect(), Vec::new());
    let operation = Operation::Compute { round_count: 10, data: &[] };
    encode_record(&mut batch, PageId::new(2, 0), operation).unwrap();
    SERVERS.into_iter().for_each(|node| cluster.kill(node));
    client.open_writer().await.unwrap().append(batch.clone()).await.unwrap();
    let position = append_text(&client, b"saved page").await;
    cluster.kill_all();
    cluster.update_config(|config| config.enable_test_features = false).unwrap();
    cluster.start_all().unwrap();
    assert_text(&client, position, b"saved page").await;
    let error = client.open_writer().await.unwrap().append(batch).await.unwrap_err();
    assert!(error.to_string().contains("needs enable_test_features"), "{error}");
}
