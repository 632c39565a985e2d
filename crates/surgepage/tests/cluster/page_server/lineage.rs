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
            let log = cluster.read_log(SERVER);
            let page = client.get_page(page_id, end).await;
            assert!(page.is_err(), "it served {:?}", str::from_utf8(&page.unwrap().unwrap()[..6]));
            log.split_once(expected_text)?.1.contains("not part of this log").then_some(())
        })
        .await;
        // The replica refuses every later subscription too, which must not flood the log.
        let count_refusals = || cluster.read_log(SERVER).matches("changing the log source").count();
        let (start_time, initial_count) = (Instant::now(), count_refusals());
        tokio::time::sleep(Duration::from_secs(1)).await;
        let count = (count_refusals() - initial_count) as u64;
        assert!(count <= 1 + start_time.elapsed().as_secs(), "{count} refusals were logged");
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

#[tokio::test]
async fn worker_forgets_the_saved_position_of_a_log_that_a_forced_recovery_shortened() {
    let layout = ClusterLayout { page_server_count: 1, ..ClusterLayout::default() };
    let mut cluster = TestCluster::start_with(layout, |config| config.no_archive = true).await;
    // With this bound and without commits, the worker hears of far more log than it receives.
    let max_apply_lag = cluster.get_config().max_apply_lag;
    cluster.kill(SERVER);
    cluster.update_config(|config| config.max_apply_lag = ByteSize::mib(1)).unwrap();
    cluster.start_and_wait().await;
    cluster.update_config(|config| config.max_apply_lag = max_apply_lag).unwrap();
    let mut scenario = Scenario::connect(cluster).await;
    scenario.inject_fault(InjectedFault::FullDisk, LONG_HISTORY).await;
    scenario.cluster.pause(SERVER);
    // A new leader has none of the paused worker's limits.
    scenario.cluster.kill(scenario.cluster.find_leader().await);
    scenario.cluster.start_all().unwrap();
    scenario.append_records(2 << 20).await;

    let (cluster, end) = (&scenario.cluster, scenario.history.end);
    let survivor = cluster.find_leader().await;
    cluster.kill(survivor);
    let lost_batch = encode_write(PageId::new(2, 0), 0, &[1; 4000]).repeat(2000);
    scenario.writer.append(lost_batch.clone()).await.unwrap();
    let lost_end = scenario.writer.append(lost_batch).await.unwrap().end;
    cluster.resume(SERVER);
    scenario.wait_for_status("it hears of the log", |status| status.replay.saved == lost_end).await;
    let lost_nodes =
        cluster.list_nodes().into_iter().filter(|node| ![survivor, SERVER].contains(node));
    lost_nodes.for_each(|node| cluster.wipe(node).unwrap());
    cluster.start_all().unwrap();
    let arguments = ["log", "force-recover", "--accept-loss-after", &end.to_string()];
    let recover = async || (cluster.run_command(&arguments).exit_code == Some(0)).then_some(());
    wait_until("the forced recovery succeeds", recover).await;

    scenario.client = cluster.connect();
    scenario.inject_fault(InjectedFault::FullDisk, Duration::ZERO).await;
    scenario.wait_for_status("it forgets the lost log", |status| status.replay.saved == end).await;
    scenario.writer = scenario.client.open_writer().await.unwrap();
    scenario.append_records(2 << 20).await;
    scenario.history.assert_pages_match(&scenario.client, scenario.history.end).await;
}
