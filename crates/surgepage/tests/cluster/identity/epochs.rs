//! Clients and replicas that could take one epoch's log for another's.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Instant;

use surgepage_client::{ClientError, PAGE_SIZE, PageId, Position};
use surgepage_local_cluster::ClusterLayout;
use surgepage_protocol::control::discovery::EPOCH_LEASE;
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::{ReplicaId, ServerId, WorkerId};

use super::{REFUSED_CALL_TIMEOUT, REPLICAS, SERVERS, append_text, assert_text};
use crate::harness::{TIMEOUT, TestCluster, wait_until};
use crate::log_service::{LogCluster, append_megabytes};

#[tokio::test]
async fn only_a_pinned_client_reads_without_a_majority_of_replicas() {
    let cluster = TestCluster::start().await;
    let (client, pinned_client) = (cluster.connect(), cluster.connect());
    let position = append_text(&client, b"old").await;
    pinned_client.pin_epoch().await.unwrap();
    assert_text(&client, position, b"old").await;
    REPLICAS[1..].iter().for_each(|node| cluster.pause(*node));
    for stopped_nodes in [&[], &REPLICAS[1..], &REPLICAS] {
        stopped_nodes.iter().for_each(|node| cluster.kill(*node));
        tokio::time::sleep(EPOCH_LEASE).await;
        let client = client.with_timeout(REFUSED_CALL_TIMEOUT);
        assert!(client.get_page(PageId::new(1, 0), position).await.unwrap_err().is_retryable());
        assert!(client.subscribe(Position(0)).read_batch().await.unwrap_err().is_retryable());
        assert_text(&pinned_client, position, b"old").await;
    }
    REPLICAS[1..].iter().for_each(|node| cluster.start(*node).unwrap());
    assert_text(&client, position, b"old").await;
}

#[tokio::test]
async fn pinned_client_gets_no_subscription_or_lease_of_a_new_epoch() {
    let cluster = LogCluster::start_with(1, |_| {}).await;
    let [subscriber, lease_holder] = [(); 2].map(|()| cluster.connect());
    let position = append_text(&subscriber, b"old").await;
    for client in [&subscriber, &lease_holder] {
        client.pin_epoch().await.unwrap();
    }
    cluster.wipe_replica(ReplicaId(0));
    cluster.start_replica(ReplicaId(0));
    for _ in 0..2 {
        append_text(&cluster.connect(), b"new").await;
    }
    let batch = subscriber.subscribe(position).read_batch().await;
    assert!(matches!(batch, Err(ClientError::EpochEnded { .. })), "{batch:?}");
    let lease = lease_holder.acquire_lease(position, TIMEOUT).await;
    assert!(matches!(lease, Err(ClientError::EpochEnded { .. })), "{lease:?}");
}

#[tokio::test]
async fn restart_does_not_skip_a_new_epochs_wait_for_leases() {
    let (cluster, id) = (LogCluster::create(1, |_| {}), ReplicaId(0));
    let start_time = Instant::now();
    cluster.start_all_replicas().await;
    cluster.kill_replica(id);
    cluster.start_replica(id);
    cluster.connect().open_writer().await.unwrap();
    assert!(start_time.elapsed() >= EPOCH_LEASE, "{:?}", start_time.elapsed());
}

/// Returns the file of the replica `id` whose first MiB holds `text`, and the offset of `text`.
fn find_text(cluster: &LogCluster, id: ReplicaId, text: &[u8]) -> Option<(PathBuf, u64)> {
    fs::read_dir(cluster.get_data_directory(id)).unwrap().find_map(|entry| {
        let (path, mut bytes) = (entry.unwrap().path(), vec![0; 1 << 20]);
        fs::File::open(&path).ok()?.read_exact_at(&mut bytes, 0).ok()?;
        Some((path, bytes.windows(text.len()).position(|window| window == text)? as u64))
    })
}

#[tokio::test]
async fn damaged_entry_is_not_repaired_from_another_epoch() {
    let cluster = LogCluster::start().await;
    let (outdated, damaged) = (ReplicaId(0), ReplicaId(1));
    let append_to_full_segment = async |text| {
        let client = cluster.connect();
        append_text(&client, text).await;
        let batches = append_megabytes(&client.open_writer().await.unwrap(), 150).await;
        let end = batches.last().unwrap().end;
        for id in cluster.list_replicas() {
            cluster.wait_for_status(id, "has the log", |status| status.saved == end).await;
        }
    };
    append_to_full_segment(b"old epoch").await;
    cluster.kill_all();
    let directory = cluster.get_data_directory(outdated);
    fs::rename(&directory, directory.with_extension("old")).unwrap();
    cluster.list_replicas().into_iter().for_each(|id| cluster.wipe_replica(id));
    cluster.start_all_replicas().await;
    append_to_full_segment(b"new epoch").await;
    cluster.wipe_replica(outdated);
    cluster.remove_mark(outdated);
    fs::rename(directory.with_extension("old"), directory).unwrap();
    cluster.start_replica(outdated);
    cluster.wait_for_status(outdated, "answers", |_| true).await;

    // The scrub of the next start finds the damage, while only the outdated replica answers.
    cluster.kill_replica(ReplicaId(2));
    cluster.kill_replica(damaged);
    let (path, offset) = find_text(&cluster, damaged, b"new epoch").unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"?", offset).unwrap();
    cluster.start_replica(damaged);
    let has_refused = || cluster.read_log(REPLICAS[1]).contains("the peer's log has epoch");
    let status = cluster.wait_for_status(damaged, "has tried a repair", |status| {
        status.repair_count > 0 || has_refused()
    });
    assert_eq!(status.await.repair_count, 0);
    cluster.start_replica(ReplicaId(2));
    cluster.wait_for_status(damaged, "has repaired", |status| status.repair_count > 0).await;
    assert!(find_text(&cluster, damaged, b"new epoch").is_some());
}

#[tokio::test]
async fn store_of_an_earlier_import_does_not_serve_the_next_one() {
    let layout = ClusterLayout { log_replica_count: 1, ..Default::default() };
    let cluster = TestCluster::create(layout, |config| config.shard_count = 8);
    let directory = cluster.directory.path();
    let import_page = |name: &str| {
        fs::create_dir(directory.join(name)).unwrap();
        fs::write(directory.join(name).join("1"), format!("{name:PAGE_SIZE$}")).unwrap();
        cluster.run_command(&["import", directory.join(name).to_str().unwrap()]).expect_success();
    };
    import_page("first");
    cluster.start_and_wait().await;
    cluster.stop_all().await.unwrap();
    fs::remove_dir_all(directory.join("archive")).unwrap();
    [REPLICAS[0], SERVERS[0]].into_iter().for_each(|node| cluster.wipe(node).unwrap());
    fs::remove_file(surgepage_log_server::get_mark_path(cluster.get_config(), ReplicaId(0))).ok();
    import_page("second");
    cluster.start(REPLICAS[0]).unwrap();
    let client = cluster.connect();
    for _ in 0..2 {
        cluster.start(SERVERS[1]).unwrap();
        wait_until("the old store has diverged", async || {
            let worker = WorkerId { server: ServerId(1), index: 0 };
            let status = client.call_worker(worker, &GetServerStatus {}).await.ok()?;
            assert!(!status.workers[0].is_serving);
            status.workers[0]
                .problems
                .iter()
                .find(|problem| problem.kind == "store_diverged")
                .map(drop)
        })
        .await;
        let position = client.get_saved_position().await.unwrap();
        let result =
            client.with_timeout(REFUSED_CALL_TIMEOUT).get_page(PageId::new(1, 0), position).await;
        assert!(result.is_err(), "the old store has answered");
        cluster.stop(SERVERS[1]).await.unwrap();
    }
    cluster.start(SERVERS[0]).unwrap();
    assert_text(&client, Position(0), b"second").await;
}
