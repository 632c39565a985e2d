//! `log recover` after a reboot with a lost replica, and `--mark-dir`, which spares containers that.

use std::fs;
use std::path::Path;

use surgepage_client::{PageId, SavedBatch};
use surgepage_local_cluster::NodeId;
use surgepage_log_server::get_mark_path;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::{DiskTrust, GetSavedPosition, LOST_RECORDS_PROBLEM};
use tokio::process::{Child, Command};

use super::LogCluster;
use super::membership::append_text;
use crate::damage::backup::copy_path;
use crate::harness::{BINARY, create_directory, wait_until};

const SURVIVORS: [ReplicaId; 2] = [ReplicaId(0), ReplicaId(1)];
const LOST: ReplicaId = ReplicaId(2);
const RECOVER: [&str; 4] = ["log", "recover", "--lost-replica=2", "--disks-not-rolled-back"];

fn lose_power(cluster: &LogCluster) {
    cluster.kill_all();
    cluster.list_replicas().into_iter().for_each(|id| cluster.remove_mark(id));
}

async fn start_survivors(cluster: &LogCluster) {
    for id in SURVIVORS {
        cluster.start_replica(id);
        cluster.wait_for_status(id, "answers", |_| true).await;
    }
}

fn list_page_servers(cluster: &LogCluster) -> Vec<NodeId> {
    cluster.get_config().page_servers.iter().map(|server| NodeId::PageServer(server.id)).collect()
}

async fn wait_for_checkpoints(cluster: &LogCluster, batch: &SavedBatch) {
    wait_until("every worker has stored the batch", async || {
        let servers = cluster.connect().get_cluster_status().await.page_servers.into_iter();
        let statuses: Vec<_> = servers.map(|server| server.status).collect::<Option<_>>()?;
        let mut workers = statuses.iter().flat_map(|status| &status.workers);
        workers.all(|worker| worker.checkpointed >= batch.end).then_some(())
    })
    .await;
}

#[tokio::test]
async fn two_rebooted_replicas_continue_their_epoch_on_the_command_that_status_names() {
    let cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    cluster.run_command(&RECOVER).expect_error(1, "needs no recovery");
    let batch = append_text(&cluster, b"saved").await;
    let saved = cluster.client.call_leader(&GetSavedPosition {}).await.unwrap();
    let mark_path = get_mark_path(cluster.get_config(), LOST);
    cluster.kill_replica(LOST);
    let mark = fs::read(&mark_path).unwrap();
    lose_power(&cluster);
    start_survivors(&cluster).await;
    list_page_servers(&cluster).into_iter().for_each(|node| cluster.start(node).unwrap());

    let command = "`surgepage log recover --lost-replica 2 --disks-not-rolled-back`";
    cluster.run_command(&["status"]).expect_error(1, command);
    cluster.run_command(&["log", "recover", "--lost-replica=1"]).expect_error(1, "is not lost");
    cluster.run_command(&["log", "recover", "--lost-replica=7"]).expect_error(2, "7");
    cluster.run_command(&RECOVER[..3]).expect_error(1, "add --disks-not-rolled-back");
    cluster.assert_no_leader().await;
    cluster.run_command(&RECOVER).expect_success();

    assert_eq!(cluster.client.call_leader(&GetSavedPosition {}).await.unwrap(), saved);
    let page = cluster.client.get_page(PageId::new(1, 0), batch.end).await.unwrap().unwrap();
    assert_eq!(&page[..5], b"saved");
    let later_batch = append_text(&cluster, b"later").await;

    // The lost replica was only cut off, but its disk counts only once it has caught up.
    cluster.wait_for_status(SURVIVORS[0], "is proven", |status| !status.is_recovering).await;
    cluster.kill_replica(SURVIVORS[1]);
    fs::write(&mark_path, mark).unwrap();
    cluster.start_replica(LOST);
    cluster.wait_for_status(LOST, "is stale", |status| status.disk_trust == DiskTrust::Stale).await;
    cluster.start_replica(SURVIVORS[1]);
    cluster.assert_replica_holds(LOST, &[batch, later_batch]).await;
}

#[tokio::test]
async fn false_statement_is_refused_by_a_page_server_or_stops_the_log_once_that_returns() {
    let cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    append_text(&cluster, b"first").await;
    let get_copy_path = |id| cluster.get_data_directory(id).with_extension("copy");
    for id in SURVIVORS {
        cluster.kill_replica(id);
        copy_path(&cluster.get_data_directory(id), &get_copy_path(id));
    }
    start_survivors(&cluster).await;
    wait_for_checkpoints(&cluster, &append_text(&cluster, b"lost").await).await;
    lose_power(&cluster);
    for id in SURVIVORS {
        fs::remove_dir_all(cluster.get_data_directory(id)).unwrap();
        fs::rename(get_copy_path(id), cluster.get_data_directory(id)).unwrap();
    }
    start_survivors(&cluster).await;

    let server = list_page_servers(&cluster)[0];
    cluster.start(server).unwrap();
    wait_until("the page server answers", async || {
        cluster.connect().get_cluster_status().await.page_servers.swap_remove(0).status
    })
    .await;
    cluster.run_command(&RECOVER).expect_error(1, "after the surviving log's end");
    cluster.kill(server);
    cluster.run_command(&RECOVER).expect_success();
    append_text(&cluster, b"another record at the lost position").await;

    cluster.start(server).unwrap();
    wait_until("the log records the loss", async || {
        let problems = cluster.connect().get_cluster_status().await.problems;
        problems.iter().any(|entry| entry.problem.kind == LOST_RECORDS_PROBLEM).then_some(())
    })
    .await;
    cluster.kill(server);
    cluster.assert_no_leader().await;
}

#[tokio::test]
async fn false_statement_stops_the_log_once_the_lost_replica_returns() {
    let cluster = LogCluster::start().await;
    append_text(&cluster, b"first").await;
    let get_copy_path = |id| cluster.get_data_directory(id).with_extension("copy");
    // An election after the copies would give the lost replica other evidence.
    let [_, followers @ ..] = cluster.find_roles::<3>().await;
    let nodes = Vec::from_iter(cluster.list_replicas().into_iter().map(NodeId::LogReplica));
    nodes.iter().for_each(|node| cluster.pause(*node));
    SURVIVORS
        .into_iter()
        .for_each(|id| copy_path(&cluster.get_data_directory(id), &get_copy_path(id)));
    nodes.iter().for_each(|node| cluster.resume(*node));
    // Every commit now needs the lost replica's disk.
    cluster.kill_replica(followers.into_iter().find(|id| *id != LOST).unwrap());
    append_text(&cluster, b"lost").await;
    append_text(&cluster, b"lost, and after the commit of the previous batch").await;
    let dump = ["log", "dump", "--offline-replica=2", "--json"];
    lose_power(&cluster);
    let expected_dump = cluster.run_command(&dump).expect_success();
    for id in SURVIVORS {
        fs::remove_dir_all(cluster.get_data_directory(id)).unwrap();
        fs::rename(get_copy_path(id), cluster.get_data_directory(id)).unwrap();
    }
    start_survivors(&cluster).await;
    cluster.run_command(&RECOVER).expect_success();
    append_text(&cluster, b"another record at the lost position").await;

    cluster.start_replica(LOST);
    wait_until("the log records the loss", async || {
        let problems = cluster.connect().get_cluster_status().await.problems;
        problems.iter().any(|entry| entry.problem.kind == LOST_RECORDS_PROBLEM).then_some(())
    })
    .await;
    cluster.kill_replica(LOST);
    cluster.assert_no_leader().await;
    assert_eq!(cluster.run_command(&dump).expect_success(), expected_dump);
}

fn spawn_replica(cluster: &LogCluster, id: ReplicaId, mark_directory: &Path) -> Child {
    let mut command = Command::new(BINARY);
    command.args(["log-server", "--log-filter=off", &format!("--id={id}"), "--mark-dir"]);
    command.arg(mark_directory).arg("--cluster").arg(cluster.get_config_path());
    command.stderr(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn mark_directory_proves_a_disk_within_one_boot_and_is_not_on_that_disk() {
    let (cluster, id) = (LogCluster::start().await, SURVIVORS[0]);
    append_text(&cluster, b"saved").await;
    cluster.kill_all();
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let measure_trust = async || {
        let mut replica = spawn_replica(&cluster, id, directory.path());
        let status = cluster.wait_for_status(id, "answers", |_| true).await;
        replica.kill().await.unwrap();
        status.disk_trust
    };
    // The first start takes the mark from /dev/shm.
    assert_eq!(measure_trust().await, DiskTrust::Proven);
    assert!(!get_mark_path(cluster.get_config(), id).exists());
    assert_eq!(measure_trust().await, DiskTrust::Proven);

    let mark_path = fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id").unwrap();
    let mark = fs::read(&mark_path).unwrap();
    let other_boot_id = vec![b'0'; boot_id.len()];
    fs::write(&mark_path, [mark.strip_suffix(&boot_id[..]).unwrap(), &other_boot_id].concat())
        .unwrap();
    assert_eq!(measure_trust().await, DiskTrust::Unproven);

    let data_disk_directory = create_directory();
    let file_system = rustix::fs::statfs(data_disk_directory.path()).unwrap();
    if !surgepage_disk::is_memory_backed(&file_system) {
        let replica = spawn_replica(&cluster, id, data_disk_directory.path());
        let stderr = String::from_utf8(replica.wait_with_output().await.unwrap().stderr).unwrap();
        assert!(stderr.contains("on the file system of the data directory"), "{stderr}");
    }
}

#[tokio::test]
async fn mark_that_an_earlier_start_left_in_another_directory_does_not_make_a_disk_stale() {
    let (cluster, id) = (LogCluster::start().await, SURVIVORS[0]);
    append_text(&cluster, b"saved").await;
    cluster.kill_all();
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let measure_trust = async || {
        let mut replica = spawn_replica(&cluster, id, directory.path());
        let status = cluster.wait_for_status(id, "answers", |_| true).await;
        replica.kill().await.unwrap();
        status.disk_trust
    };
    assert_eq!(measure_trust().await, DiskTrust::Proven);
    for _ in 0..2 {
        cluster.start_and_wait().await;
        let end = append_text(&cluster, b"saved without the option").await.end;
        cluster.wait_for_status(id, "has the batch", |status| status.log_end >= end).await;
        cluster.kill_all();
    }
    // A new container has an empty /dev/shm.
    fs::remove_file(get_mark_path(cluster.get_config(), id)).unwrap();
    assert_eq!(measure_trust().await, DiskTrust::Unproven);
}
