//! A log disk that fills up stops writes only until it has room again.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use bytesize::ByteSize;
use surgepage_client::Client;
use surgepage_disk::{DataDirectory, Identity};
use surgepage_local_cluster::{ClusterLayout, NodeId};
use surgepage_protocol::control::progress::Resource;
use surgepage_protocol::{ReplicaId, ServerId};

use super::{LogCluster, append_batch, generate_batch};
use crate::harness::{TestCluster, create_directory, wait_during_appends};
use crate::page_history::PageHistory;

/// Names the small file system, in the process that runs in a mount namespace of its own.
const MOUNT_VARIABLE: &str = "SURGEPAGE_TEST_MOUNT";

async fn wait_until_log_is_full(client: &Client) {
    wait_during_appends(client, "the status blames the log's disk", |status| {
        let mut problems = status.problems.iter().map(|entry| &entry.problem);
        let resource = Resource::LogSpace.to_string();
        problems
            .any(|problem| problem.is_cluster_failure() && problem.cause.contains(&resource))
            .then_some(())
    })
    .await
}

async fn restart_replicas(cluster: &TestCluster) {
    let nodes =
        cluster.get_config().log_replicas.iter().map(|replica| NodeId::LogReplica(replica.id));
    nodes.clone().for_each(|node| cluster.kill(node));
    nodes.for_each(|node| cluster.start(node).unwrap());
    cluster.connect().get_saved_position().await.unwrap();
}

/// Appends `megabyte_count` while `free_space` runs, and checks that all of the service returns.
async fn check_recovery(cluster: &TestCluster, megabyte_count: u64, free_space: impl Future) {
    let (client, mut history) = (cluster.connect(), PageHistory::new());
    let writer = client.open_writer().await.unwrap();
    tokio::join!(history.append_records(&writer, megabyte_count << 20), async {
        wait_until_log_is_full(&client).await;
        free_space.await
    });
    history.assert_pages_match(&client, history.end).await;
    cluster.run_command(&["ok-to-stop", "--wait", "1m", "log-replica:0"]).expect_success();
    cluster.check_processes().unwrap();
}

#[tokio::test]
async fn restarts_do_not_use_up_max_log_size() {
    let cluster = LogCluster::create(3, |config| config.max_log_size = Some(ByteSize::mib(192)));
    let mut batches = Vec::new();
    for _ in 0..12 {
        cluster.kill_all();
        cluster.start_all_replicas().await;
        let writer = cluster.client.open_writer().await.unwrap();
        let append = tokio::time::timeout(
            crate::harness::TIMEOUT,
            append_batch(&writer, generate_batch(10)),
        );
        batches.push(append.await.unwrap());
    }
    for id in cluster.list_replicas() {
        cluster.assert_replica_holds(id, &batches).await;
    }
}

#[tokio::test]
async fn writes_resume_below_max_log_size_with_and_without_restarts() {
    for restart_count in [0, 4] {
        let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
            (config.no_archive, config.max_log_size) = (true, Some(ByteSize::mib(192)));
            config.history = Duration::from_secs(1);
        })
        .await;
        // Without an archive, the log is kept for the paused server.
        let server = NodeId::PageServer(ServerId(0));
        cluster.pause(server);
        check_recovery(&cluster, 150, async {
            for _ in 0..restart_count {
                restart_replicas(&cluster).await;
            }
            cluster.resume(server);
        })
        .await;
    }
}

/// Returns a small file system, or `None` after the test has passed in a process that has one.
fn run_in_mount_namespace() -> Option<PathBuf> {
    let mount_point = std::env::var_os(MOUNT_VARIABLE).map(PathBuf::from);
    if mount_point.is_none() {
        let (directory, thread) = (create_directory(), std::thread::current());
        let script = format!(r#"mount -t tmpfs -o size=512m log "${MOUNT_VARIABLE}" && exec "$@""#);
        let output = Command::new("unshare")
            .args(["--map-root-user", "--mount", "sh", "-c", &script, "sh"])
            .arg(std::env::current_exe().unwrap())
            .args(["--exact", thread.name().unwrap()])
            .env(MOUNT_VARIABLE, directory.path())
            .output()
            .unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains("ok. 1 passed"), "{text}");
    }
    mount_point
}

fn fill_file_system(filler_path: &Path) {
    let error = std::io::copy(&mut std::io::repeat(1), &mut File::create(filler_path).unwrap());
    assert_eq!(error.unwrap_err().kind(), std::io::ErrorKind::StorageFull);
}

#[tokio::test]
async fn directory_version_is_raised_on_a_full_file_system() {
    let Some(mount_point) = run_in_mount_namespace() else { return };
    let path = mount_point.join("data");
    let cluster =
        LogCluster::start_with(1, |config| config.log_replicas[0].data_directory = path.clone())
            .await;
    let batch =
        append_batch(&cluster.client.open_writer().await.unwrap(), generate_batch(10)).await;
    cluster.kill_all();
    let open_directory = || DataDirectory::open_existing(&path).unwrap();
    let identity = open_directory().read_identity().unwrap();
    open_directory().write_identity(&Identity { format_version: 1, ..identity.clone() }).unwrap();
    fill_file_system(&mount_point.join("filler"));
    cluster.start_all_replicas().await;
    cluster.assert_replica_holds(ReplicaId(0), &[batch]).await;
    cluster.kill_all();
    assert_eq!(open_directory().read_identity().unwrap(), identity);
}

#[tokio::test]
async fn writes_resume_once_a_full_file_system_has_room() {
    let Some(mount_point) = run_in_mount_namespace() else { return };
    for restart_count in [0, 4] {
        // With one copy and no archive, the log is never trimmed.
        let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
            (config.no_archive, config.copies) = (true, 1);
            for replica in &mut config.log_replicas {
                replica.data_directory = mount_point.join("data").join(&replica.data_directory);
            }
        })
        .await;
        let filler_path = mount_point.join("filler");
        fill_file_system(&filler_path);
        check_recovery(&cluster, 48, async {
            for _ in 0..restart_count {
                restart_replicas(&cluster).await;
            }
            fs::remove_file(filler_path).unwrap();
        })
        .await;
        drop(cluster);
        fs::remove_dir_all(mount_point.join("data")).unwrap();
    }
}
