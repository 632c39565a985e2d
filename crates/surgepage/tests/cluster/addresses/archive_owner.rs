//! The archive's owner, when the log replicas' addresses change or refuse connections.

use std::fs;
use std::time::Duration;

use surgepage_client::{PageId, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId, PortReservation};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::discovery::MovedReplica;
use surgepage_protocol::control::log::{GetReplicaStatus, ReplicaStatus};

use super::replacement::{claim_archive, publish_address};
use crate::archive::wait_until_archived;
use crate::damage::backup::copy_path;
use crate::harness::{CommandOutput, TestCluster, encode_write, wait_until};

async fn append_batch(cluster: &TestCluster) -> Position {
    let writer = cluster.connect().open_writer().await.unwrap();
    writer.append(encode_write(PageId::new(1, 0), 0, b"saved")).await.unwrap().end
}

async fn wait_for_status(
    cluster: &TestCluster,
    id: ReplicaId,
    condition: &str,
    predicate: impl Fn(&ReplicaStatus) -> bool,
) {
    let get_status = async || cluster.connect().call_replica(id, &GetReplicaStatus {}).await.ok();
    wait_until(condition, async || get_status().await.filter(&predicate)).await;
}

/// Moves each replica in turn while the archive is unmounted, and then mounts it, with
/// `has_new_url` at another path.
async fn check_moves_in_outage(is_replaced: bool, has_new_url: bool) {
    let ports = [(); 3].map(|()| PortReservation::acquire().unwrap());
    let mut cluster =
        TestCluster::start_with(ClusterLayout::default(), super::shorten_intervals).await;
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
    let path = cluster.directory.path().join("archive");
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    for (id, port) in (0..).map(ReplicaId).zip(&ports) {
        let node = NodeId::LogReplica(id);
        cluster.kill(node);
        cluster.set_address(node, &port.get_address(), None);
        if is_replaced {
            let rename_directory = |config: &mut surgepage_client::ClusterConfig| {
                config.log_replicas[id.0 as usize].data_directory.as_mut_os_string().push("-new")
            };
            cluster.update_config(rename_directory).unwrap();
        }
        publish_address(&cluster, node);
        cluster.start(node).unwrap();
        wait_for_status(&cluster, id, "the replica serves without the archive", |status| {
            let mut kinds = status.problems.iter().map(|problem| &problem.kind);
            status.is_current
                && !status.is_recovering
                && kinds.any(|kind| kind == "archive_failing")
        })
        .await;
    }
    // Its previous configuration shares a majority of addresses with the owner.
    cluster.kill(cluster.list_nodes()[0]);
    let mount_path = if has_new_url { path.with_extension("new") } else { path.clone() };
    if has_new_url {
        cluster.kill_all();
        let url = format!("file://{}", mount_path.display());
        cluster.update_config(|config| config.archive.as_mut().unwrap().url = url).unwrap();
    }
    cluster.start_all().unwrap();
    fs::rename(path.with_extension("unmounted"), mount_path).unwrap();
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
}

#[tokio::test]
async fn replicas_that_move_in_turn_during_an_outage_keep_serving() {
    check_moves_in_outage(false, false).await;
}

#[tokio::test]
async fn replicas_that_are_replaced_in_turn_during_an_outage_keep_the_archive() {
    check_moves_in_outage(true, false).await;
}

#[tokio::test]
async fn replicas_that_are_replaced_in_turn_keep_an_archive_that_returns_at_another_url() {
    check_moves_in_outage(true, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn claim_fails_if_an_old_replica_that_refuses_connections_holds_more_log() {
    let layout = || ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let mut original = TestCluster::create(layout(), |config| {
        config.archive.as_mut().unwrap().upload_interval = Duration::from_hours(1)
    });
    let (id, node) = (ReplicaId(0), NodeId::LogReplica(ReplicaId(0)));
    let (listen_address, port) = (original.get_address(node), PortReservation::acquire().unwrap());
    let client = original.connect();
    original.set_address(node, &port.get_address(), Some(&listen_address));
    original.start(node).unwrap();
    client.open_writer().await.unwrap().close().await.unwrap();
    original.kill(node);
    let copy = TestCluster::create(layout(), |config| {
        config.cluster_id = original.get_config().cluster_id;
        config.archive.clone_from(&original.get_config().archive);
    });
    let [source, target] =
        [&original, &copy].map(|cluster| &cluster.get_config().log_replicas[0].data_directory);
    copy_path(source, target);
    copy.start(node).unwrap();
    wait_for_status(&copy, id, "the copy leads", |status| status.leader.is_some()).await;
    original.start(node).unwrap();
    let writer = client.open_writer().await.unwrap();
    writer.append(encode_write(PageId::new(1, 0), 0, b"saved")).await.unwrap();

    // The command waits only for a limited time, so a busy machine can need another one.
    wait_until("the claim fails", async || {
        let output = copy.run_command(&[
            "archive",
            "claim",
            "--old-replicas-are-stopped",
            "--accept-loss-after=0",
        ]);
        output.stderr.contains("but this log ends at").then_some(())
    })
    .await;
}

/// Returns a stopped cluster with one log replica, and the end of its log, which is archived.
async fn create_archived_single_replica_cluster() -> (TestCluster, Position) {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let cluster = TestCluster::start_with(layout, super::shorten_intervals).await;
    let end = append_batch(&cluster).await;
    wait_until_archived(&cluster.connect(), end).await;
    cluster.kill_all();
    (cluster, end)
}

/// Returns a stopped cluster with an unarchived batch, a running copy that lacks it, and the end of
/// the archived log. The copy's files are also in the original's directory with the extension `image`.
async fn start_outdated_copy() -> (TestCluster, TestCluster, Position) {
    let (original, archived_end) = create_archived_single_replica_cluster().await;
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let copy = TestCluster::create(layout, |config| {
        super::shorten_intervals(config);
        config.cluster_id = original.get_config().cluster_id;
        config.archive.clone_from(&original.get_config().archive);
    });
    let [source, target] =
        [&original, &copy].map(|cluster| &cluster.get_config().log_replicas[0].data_directory);
    copy_path(source, target);
    copy_path(source, &source.with_extension("image"));

    // The archive is unmounted, so that the original cannot upload its second batch.
    let path = original.directory.path().join("archive");
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    original.start_all().unwrap();
    append_batch(&original).await;
    original.kill_all();
    fs::rename(path.with_extension("unmounted"), &path).unwrap();

    let id = ReplicaId(0);
    copy.start(NodeId::LogReplica(id)).unwrap();
    wait_for_status(&copy, id, "the copy leads and refuses the archive", |status| {
        (status.leader, status.saved) == (Some(id), archived_end) && has_archive_conflict(status)
    })
    .await;
    (original, copy, archived_end)
}

async fn run_claim(cluster: &TestCluster, options: &[&str]) -> CommandOutput {
    wait_until("the command finds the leader", async || {
        let output = cluster
            .run_command(&[&["archive", "claim", "--old-replicas-are-stopped"], options].concat());
        (!output.stderr.contains("has no leader")).then_some(output)
    })
    .await
}

#[tokio::test]
async fn claim_on_a_clone_of_the_old_machine_drops_no_unarchived_log() {
    let (original, copy, _) = start_outdated_copy().await;
    // On a clone, the older files are in a directory with the original's host, path and inode.
    let directory = &original.get_config().log_replicas[0].data_directory;
    let original_disk = directory.with_extension("original");
    fs::create_dir(&original_disk).unwrap();
    for entry in fs::read_dir(directory).unwrap().collect::<Result<Vec<_>, _>>().unwrap() {
        fs::rename(entry.path(), original_disk.join(entry.file_name())).unwrap();
    }
    copy_path(&directory.with_extension("image"), directory);
    let output = run_claim(&copy, &[]).await;
    output.expect_error(1, "--accept-loss-after");
}

#[tokio::test]
async fn claim_fails_if_a_stopped_old_replica_holds_unarchived_log() {
    let (original, copy, archived_end) = start_outdated_copy().await;
    let accept_loss = format!("--accept-loss-after={archived_end}");
    let output = copy.run_command(&["archive", "claim", &accept_loss]);
    output.expect_error(1, "add --old-replicas-are-stopped");
    let advice = format!("start them, or add --accept-loss-after {archived_end} ");
    let later_position = (archived_end + 1).to_string();
    for options in [&[][..], &["--accept-loss-after", &later_position]] {
        run_claim(&copy, options).await.expect_error(1, &advice);
    }

    // The refusals have left the archive to the original.
    original.start_all().unwrap();
    wait_until_archived(&original.connect(), append_batch(&original).await).await;
}

/// The directory keeps host, path and inode, as that of a cloned volume does. Unlike a move, the
/// new address is not published with `log replace-replica`.
#[tokio::test]
async fn clone_of_the_only_replica_does_not_own_the_archive() {
    let (mut cluster, _) = create_archived_single_replica_cluster().await;
    let (id, port) = (ReplicaId(0), PortReservation::acquire().unwrap());
    cluster.set_address(NodeId::LogReplica(id), &port.get_address(), None);
    cluster.start_all().unwrap();
    assert!(!wait_for_owner_check(&cluster, id).await, "the clone owns the archive");

    // The command declares it to be the moved replica.
    wait_until("the move is announced", async || {
        let output = cluster.run_command(&["log", "replace-replica", "--id", "0"]);
        (output.exit_code == Some(0)).then_some(())
    })
    .await;
    cluster.start_and_wait().await;
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
}

#[tokio::test]
async fn moved_only_replica_reports_no_conflict_while_the_page_servers_are_down() {
    let layout = ClusterLayout { log_replica_count: 1, ..ClusterLayout::default() };
    let mut cluster = TestCluster::start_with(layout, super::shorten_intervals).await;
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
    let (id, port) = (ReplicaId(0), PortReservation::acquire().unwrap());
    let node = NodeId::LogReplica(id);
    cluster.kill(node);
    cluster.set_address(node, &port.get_address(), None);
    publish_address(&cluster, node);
    cluster.kill_all();
    cluster.start(node).unwrap();
    assert_owner_is_unconfirmed(&cluster, id).await;
    cluster.start_and_wait().await;
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
}

fn has_archive_conflict(status: &ReplicaStatus) -> bool {
    status.problems.iter().any(|problem| problem.kind == "archive_diverged")
}

/// Waits until each replica has failed to use the archive, and reports a problem of this `kind`.
async fn wait_for_archive_problem(cluster: &TestCluster, kind: &str) {
    for id in (0..3).map(ReplicaId) {
        wait_for_status(cluster, id, kind, |status| {
            status.archive.as_ref().is_some_and(|archive| archive.error.is_some())
                && status.problems.iter().any(|problem| problem.kind == kind)
        })
        .await;
    }
}

/// Gives `moved_count` replicas new addresses at once. Their directories keep host, path and inode,
/// as those of cloned volumes do. Returns the cluster, which refuses the archive, and its new ports.
async fn check_unannounced_majority(moved_count: usize) -> (TestCluster, [PortReservation; 3]) {
    let ports = [(); 3].map(|()| PortReservation::acquire().unwrap());
    let mut cluster =
        TestCluster::start_with(ClusterLayout::default(), super::shorten_intervals).await;
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
    // Each replica then has its record, and the archive has its directory.
    for id in (0..3).map(ReplicaId) {
        assert!(wait_for_owner_check(&cluster, id).await);
    }
    cluster.kill_all();
    for (node, port) in cluster.list_nodes().into_iter().zip(&ports[..moved_count]) {
        cluster.set_address(node, &port.get_address(), None);
    }
    let path = cluster.directory.path().join("archive");
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    cluster.start_all().unwrap();
    wait_for_archive_problem(&cluster, "archive_unverified").await;
    fs::rename(path.with_extension("unmounted"), &path).unwrap();
    wait_for_archive_problem(&cluster, "archive_diverged").await;
    (cluster, ports)
}

#[tokio::test]
async fn equal_directories_at_new_addresses_do_not_own_the_archive() {
    check_unannounced_majority(3).await;
}

#[tokio::test]
async fn replica_that_stays_does_not_confirm_a_majority_that_has_moved_at_once() {
    check_unannounced_majority(2).await;
}

#[tokio::test]
async fn replicas_that_move_at_once_serve_nothing_until_a_new_archive_url_is_checked() {
    let (mut cluster, _ports) = check_unannounced_majority(3).await;
    cluster.kill_all();
    let url = format!("file://{}", cluster.directory.path().join("other-mount").display());
    cluster.update_config(|config| config.archive.as_mut().unwrap().url = url).unwrap();
    cluster.start_all().unwrap();
    wait_for_archive_problem(&cluster, "archive_diverged").await;

    // A copy gets its own archive in this way.
    wait_until("the archive is created", async || {
        (cluster.run_command(&["archive", "create"]).exit_code == Some(0)).then_some(())
    })
    .await;
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
}

/// Waits for the result of the owner check of the replica `id`, and returns whether it passed.
pub(super) async fn wait_for_owner_check(cluster: &TestCluster, id: ReplicaId) -> bool {
    wait_until("the replica has checked the archive's owner", async || {
        let status = cluster.connect().call_replica(id, &GetReplicaStatus {}).await.ok()?;
        let is_owner = status.archive.as_ref()?.archive_id.is_some();
        (is_owner || has_archive_conflict(&status)).then_some(is_owner)
    })
    .await
}

/// Waits until the archive has refused the replica `id`, and asserts that it reports no conflict.
async fn assert_owner_is_unconfirmed(cluster: &TestCluster, id: ReplicaId) {
    let status = wait_until("the archive refuses the replica", async || {
        let status = cluster.connect().call_replica(id, &GetReplicaStatus {}).await.ok()?;
        let mut causes = status.problems.iter().map(|problem| &problem.cause);
        causes.any(|cause| cause.contains("belongs to the log replicas at")).then_some(status)
    })
    .await;
    let mut kinds = status.problems.iter().map(|problem| &problem.kind);
    assert!(kinds.any(|kind| kind == "archive_unverified"), "{:?}", status.problems);
}

#[tokio::test]
async fn replica_that_reaches_no_peer_reports_no_conflict() {
    let (id, ports) = (ReplicaId(2), [(); 2].map(|()| PortReservation::acquire().unwrap()));
    let mut cluster =
        TestCluster::start_with(ClusterLayout::default(), super::shorten_intervals).await;
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
    assert!(wait_for_owner_check(&cluster, id).await);
    cluster.kill_all();
    for (node, port) in cluster.list_nodes().into_iter().zip(&ports) {
        cluster.set_address(node, &port.get_address(), None);
    }
    cluster.start(NodeId::LogReplica(id)).unwrap();
    assert_owner_is_unconfirmed(&cluster, id).await;
}

#[tokio::test]
async fn empty_directory_of_a_clone_does_not_own_the_archive() {
    let id = ReplicaId(2);
    let (cluster, _ports) = check_unannounced_majority(3).await;
    cluster.kill(NodeId::LogReplica(id));
    // The directory keeps its inode, as the root of a new volume does.
    for entry in fs::read_dir(&cluster.get_config().log_replicas[2].data_directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }.unwrap();
    }
    cluster.start(NodeId::LogReplica(id)).unwrap();
    assert!(!wait_for_owner_check(&cluster, id).await, "the empty replica owns the archive");
}

#[tokio::test]
async fn empty_replica_of_a_copy_serves_nothing_while_the_archive_is_unreachable() {
    let id = ReplicaId(2);
    let (cluster, _ports) = check_unannounced_majority(3).await;
    cluster.wipe(NodeId::LogReplica(id)).unwrap();
    let path = cluster.directory.path().join("archive");
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    cluster.start(NodeId::LogReplica(id)).unwrap();
    let status = wait_until("the replica has the log, and finds no archive", async || {
        let status = cluster.connect().call_replica(id, &GetReplicaStatus {}).await.ok()?;
        let mut causes = status.problems.iter().map(|problem| &problem.cause);
        causes.any(|cause| cause.contains("there is no archive at")).then_some(status)
    })
    .await;
    let mut kinds = status.problems.iter().map(|problem| &problem.kind);
    assert!(kinds.any(|kind| kind == "archive_unverified"), "{:?}", status.problems);
}

/// Returns the address table that the replica `id` has stored, or no entries.
fn read_stored_moves(cluster: &TestCluster, id: usize) -> Vec<MovedReplica> {
    let path = cluster.get_config().log_replicas[id].data_directory.join("replica-addresses.json");
    fs::read(path).map(|bytes| serde_json::from_slice(&bytes).unwrap()).unwrap_or_default()
}

/// Waits until the replica `id` has stored a published move to `address`.
async fn wait_for_stored_move(cluster: &TestCluster, id: usize, address: &str) {
    wait_until("the replica has stored the move", async || {
        let moves = read_stored_moves(cluster, id);
        moves.iter().any(|moved| moved.address == address && moved.version > 0).then_some(())
    })
    .await;
}

/// Moves replica 2 with `log replace-replica`, and then the others at once while the archive is
/// unmounted. Returns once replica 2 has got the addresses that they publish. With `should_restart`,
/// it has restarted with the new configuration.
async fn move_majority_after_announced_move(
    should_restart: bool,
) -> (TestCluster, [PortReservation; 3]) {
    let ports = [(); 3].map(|()| PortReservation::acquire().unwrap());
    let addresses = ports.each_ref().map(PortReservation::get_address);
    let mut cluster =
        TestCluster::start_with(ClusterLayout::default(), super::shorten_intervals).await;
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
    for id in (0..3).map(ReplicaId) {
        assert!(wait_for_owner_check(&cluster, id).await);
    }
    let (id, node) = (ReplicaId(2), NodeId::LogReplica(ReplicaId(2)));
    cluster.kill(node);
    cluster.set_address(node, &addresses[2], None);
    publish_address(&cluster, node);
    cluster.start(node).unwrap();
    assert!(wait_for_owner_check(&cluster, id).await);
    for peer in 0..2 {
        wait_for_stored_move(&cluster, peer, &addresses[2]).await;
    }
    let announced_version = read_stored_moves(&cluster, 0)[2].version;

    let stopped_nodes = cluster.list_nodes().into_iter();
    stopped_nodes
        .filter(|&other| should_restart || other != node)
        .for_each(|node| cluster.kill(node));
    for (peer, address) in (0..2).map(ReplicaId).zip(&addresses) {
        cluster.set_address(NodeId::LogReplica(peer), address, None);
    }
    let path = cluster.directory.path().join("archive");
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    cluster.start_all().unwrap();
    wait_until("replica 2 has stored the published version", async || {
        (read_stored_moves(&cluster, 2).get(2)?.version > announced_version).then_some(())
    })
    .await;
    (cluster, ports)
}

fn mount_archive(cluster: &TestCluster) {
    let path = cluster.directory.path().join("archive");
    fs::rename(path.with_extension("unmounted"), &path).unwrap();
}

#[tokio::test]
async fn restart_does_not_confirm_a_majority_that_has_moved_after_an_announced_move() {
    let (cluster, _ports) = move_majority_after_announced_move(true).await;
    let (id, node) = (ReplicaId(2), NodeId::LogReplica(ReplicaId(2)));
    cluster.kill(node);
    mount_archive(&cluster);
    cluster.start(node).unwrap();
    assert!(!wait_for_owner_check(&cluster, id).await, "the restarted replica owns the archive");
}

#[tokio::test]
async fn running_replica_does_not_confirm_a_majority_that_has_moved_after_an_announced_move() {
    let (cluster, ports) = move_majority_after_announced_move(false).await;
    // A replica replicates with, and confirms, only the processes at the addresses in its table.
    for (moved, port) in read_stored_moves(&cluster, 2).iter().zip(&ports[..2]) {
        assert_ne!(moved.address, port.get_address(), "the running replica follows the move");
    }
    mount_archive(&cluster);
    for id in (0..2).map(ReplicaId) {
        assert!(!wait_for_owner_check(&cluster, id).await, "replica {id} owns the archive");
    }

    claim_archive(&cluster).await;
    cluster.kill(NodeId::LogReplica(ReplicaId(2)));
    cluster.start_and_wait().await;
    wait_until_archived(&cluster.connect(), append_batch(&cluster).await).await;
}
