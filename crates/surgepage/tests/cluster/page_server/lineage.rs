//! A store must never continue with another log, or under another identity.

use surgepage_protocol::ReplicaId;

use super::*;

const REPLICA: NodeId = NodeId::LogReplica(ReplicaId(0));

#[tokio::test]
async fn store_of_a_lost_log_is_refused_whatever_its_lineage_file_says() {
    let mut scenario = Scenario::start(1, LONG_HISTORY).await;
    let (cluster, directory) = (&scenario.cluster, scenario.get_data_directory());
    let (store_path, old_store_path) =
        (directory.join("worker-0"), directory.with_extension("old"));
    let page_id = PageId::new(2, 0);
    let end = scenario.writer.append(encode_write(page_id, 0, b"old")).await.unwrap().end;
    scenario.client.get_page(page_id, end).await.unwrap();
    cluster.stop(SERVER).await.unwrap();
    fs::rename(&store_path, &old_store_path).unwrap();
    [SERVER, REPLICA].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    cluster.start_and_wait().await;
    scenario.client = cluster.connect();
    let batch = [encode_write(page_id, 0, b"new"), encode_write(page_id, 3, b"log")].concat();
    let end = scenario.client.open_writer().await.unwrap().append(batch).await.unwrap().end;
    cluster.stop(SERVER).await.unwrap();
    fs::remove_dir_all(&store_path).unwrap();
    fs::rename(old_store_path, store_path).unwrap();

    // The first start has the lineage file of the new log, and the second has none.
    for expected_text in ["lineage-0.toml does not match", "lineage-0.toml is missing"] {
        cluster.start(SERVER).unwrap();
        let client = scenario.client.with_timeout(Duration::from_millis(200));
        wait_until("the server refuses the new log", async || {
            let log = cluster.read_log_tail(SERVER);
            let page = client.get_page(page_id, end).await;
            assert!(page.is_err(), "it served {:?}", str::from_utf8(&page.unwrap().unwrap()[..6]));
            log.split_once(expected_text)?.1.contains("not part of this log").then_some(())
        })
        .await;
        cluster.kill(SERVER);
        fs::remove_file(directory.join("lineage-0.toml")).unwrap();
    }
}

#[tokio::test]
async fn directory_of_another_cluster_is_refused_without_its_toml_files() {
    let (scenario, other) =
        tokio::join!(Scenario::start(1, LONG_HISTORY), Scenario::start(1, LONG_HISTORY));
    let (directory, other_directory) = (scenario.get_data_directory(), other.get_data_directory());
    let own_directory = directory.with_extension("own");
    other.cluster.stop(SERVER).await.unwrap();
    scenario.cluster.stop(SERVER).await.unwrap();
    fs::rename(&directory, &own_directory).unwrap();
    fs::create_dir(&directory).unwrap();
    fs::rename(other_directory.join("worker-0"), directory.join("worker-0")).unwrap();
    for (expected_text, restored_file) in [
        ("holds worker-0 but no identity.toml", "identity.toml"),
        ("has no server.toml", "server.toml"),
        (&other.cluster.get_config().cluster_id.to_string(), "lineage-0.toml"),
    ] {
        scenario.cluster.start(SERVER).unwrap();
        let error = scenario.cluster.wait_until_ready(TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
        scenario.cluster.kill(SERVER);
        fs::copy(own_directory.join(restored_file), directory.join(restored_file)).unwrap();
    }
}
