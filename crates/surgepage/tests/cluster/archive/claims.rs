//! The previous owner of a claimed archive, and an archive that was imported too late.

use std::fs;
use std::time::Duration;

use surgepage_archive::Archive;
use surgepage_client::{ClusterConfig, PageId, Position};
use surgepage_local_cluster::ClusterLayout;

use super::ownership::{
    assert_archive_continues, assert_refused, copy_data_directories, create_twin, remove_marks,
};
use super::{
    list_replicas, shorten_intervals, start_with_history, wait_for_replicas, wait_until_archived,
};
use crate::harness::{CommandOutput, TestCluster, encode_write, wait_until};

const CONFLICT: &str = "belongs to the log replicas at";

/// Returns a copy of `original` at other addresses. Both run.
async fn start_copy(original: &TestCluster) -> TestCluster {
    let copy = create_twin(original);
    copy_data_directories(original, &copy);
    original.start_and_wait().await;
    remove_marks(original);
    assert_refused(&copy, CONFLICT).await;
    copy
}

async fn start_as_owner(cluster: &TestCluster) {
    cluster.start_all().unwrap();
    wait_until("every replica owns the archive", async || {
        let replicas = list_replicas(&cluster.connect()).await.into_iter();
        (replicas.filter_map(|replica| replica.archive?.archive_id).count() == 3).then_some(())
    })
    .await;
    cluster.find_leader().await;
}

fn unmount_archive(cluster: &TestCluster) {
    let path = cluster.directory.path().join("archive");
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
}

#[tokio::test]
async fn claim_fences_the_old_replicas_before_it_returns_and_across_restarts() {
    let (original, _) = start_with_history(50_000).await;
    let copy = start_copy(&original).await;
    let client = original.connect();
    let writer = client.open_writer().await.unwrap();
    copy.run_command(&["archive", "claim"]).expect_success();
    let append = writer.append(encode_write(PageId::new(1, 0), 0, b"lost"));
    let result = tokio::time::timeout(Duration::from_secs(1), append).await;
    assert!(result.is_err(), "{result:?}");

    original.kill_all();
    unmount_archive(&original);
    remove_marks(&original);
    assert_refused(&original, CONFLICT).await;
}

#[tokio::test]
async fn fenced_replicas_serve_nothing_until_the_archive_at_a_new_url_accepts_them() {
    let (mut original, _) = start_with_history(50_000).await;
    let copy = start_copy(&original).await;
    copy.run_command(&["archive", "claim"]).expect_success();
    original.kill_all();
    original.update_config(|config| config.archive.as_mut().unwrap().url += "-other").unwrap();
    // The second start finds the new URL in the replicas' records.
    for _ in 0..2 {
        original.kill_all();
        remove_marks(&original);
        assert_refused(&original, "has not accepted it yet").await;
    }

    wait_until("the archive is created", async || {
        (original.run_command(&["archive", "create"]).exit_code == Some(0)).then_some(())
    })
    .await;
    wait_until_archived(&original.connect(), append_bytes(&original, b"saved").await).await;
}

#[tokio::test]
async fn fence_outlasts_a_start_with_other_addresses_and_another_archive_url() {
    let (mut original, _) = start_with_history(50_000).await;
    let copy = start_copy(&original).await;
    copy.run_command(&["archive", "claim"]).expect_success();
    original.kill_all();
    let (own_replicas, other) =
        (original.get_config().log_replicas.clone(), create_twin(&original));
    original.update_config(|config| config.archive.as_mut().unwrap().url += "-other").unwrap();
    for replicas in [&other.get_config().log_replicas, &own_replicas] {
        let set_addresses = |config: &mut ClusterConfig| {
            let pairs = config.log_replicas.iter_mut().zip(replicas);
            pairs.for_each(|(own, other)| own.address.clone_from(&other.address));
        };
        original.update_config(set_addresses).unwrap();
        remove_marks(&original);
        assert_refused(&original, "has not accepted it yet").await;
        original.kill_all();
    }
}

#[tokio::test]
async fn claim_is_refused_while_an_old_replica_is_silent_or_has_saved_more() {
    let (original, _) = start_with_history(50_000).await;
    let copy = start_copy(&original).await;
    let leader = original.find_leader().await;
    original.pause(leader);
    copy.run_command(&["archive", "claim"]).expect_error(1, "may still acknowledge appends");

    let mut original = original;
    original.kill_all();
    remove_marks(&original);
    let upload_interval = Duration::from_hours(1);
    original
        .update_config(|config| config.archive.as_mut().unwrap().upload_interval = upload_interval)
        .unwrap();
    original.start_and_wait().await;
    let writer = original.connect().open_writer().await.unwrap();
    writer.append(encode_write(PageId::new(1, 0), 0, b"saved")).await.unwrap();
    copy.run_command(&["archive", "claim"]).expect_error(1, "but this log ends at");
}

#[tokio::test(flavor = "multi_thread")]
async fn append_that_the_old_replicas_acknowledge_during_a_claim_is_kept() {
    let (original, _) = start_with_history(50_000).await;
    let copy = start_copy(&original).await;
    let leader = original.find_leader().await;
    let follower = original.list_nodes()[..3].iter().copied().find(|node| *node != leader).unwrap();
    let writer = original.connect().open_writer().await.unwrap();
    // The claim's first check waits 5 s for this replica, after the others have answered.
    original.pause(follower);
    let append = tokio::spawn(async move {
        tokio::time::sleep(Duration::from_secs(3)).await;
        let append = writer.append(encode_write(PageId::new(1, 0), 0, b"saved"));
        tokio::time::timeout(Duration::from_secs(20), append).await
    });
    let output = copy.run_command(&["archive", "claim", "--old-replicas-are-stopped"]);
    // On a slow machine, the fence can precede the append.
    let Ok(Ok(range)) = append.await.unwrap() else { return };
    output.expect_error(1, "but this log ends at");
    let arguments = ["archive", "claim", "--old-replicas-are-stopped"];
    copy.run_command(&arguments).expect_error(1, "but this log ends at");

    original.resume(follower);
    original.find_leader().await;
    original.run_command(&["archive", "claim"]).expect_success();
    start_as_owner(&original).await;
    assert_eq!(original.connect().get_saved_position().await.unwrap(), range.end);
}

fn set_upload_interval(cluster: &mut TestCluster, upload_interval: Duration) {
    cluster
        .update_config(|config| config.archive.as_mut().unwrap().upload_interval = upload_interval)
        .unwrap();
}

async fn append_bytes(cluster: &TestCluster, bytes: &[u8]) -> Position {
    // Until its last error has ended, a replica uploads without waiting for `upload_interval`.
    wait_for_replicas(&cluster.connect(), "no replica has an archive error", |replica| {
        replica.archive.as_ref().unwrap().error.is_none()
    })
    .await;
    let writer = cluster.connect().open_writer().await.unwrap();
    writer.append(encode_write(PageId::new(1, 0), 0, bytes)).await.unwrap().end
}

/// Runs `archive claim` with `options`, until it meets a leader that knows the saved log.
async fn run_claim(cluster: &TestCluster, options: &[&str]) -> CommandOutput {
    wait_for_replicas(&cluster.connect(), "the whole log is saved", |replica| {
        replica.leader.is_some() && replica.saved == replica.log_end
    })
    .await;
    wait_until("the command finds the leader", async || {
        let output = cluster.run_command(&[&["archive", "claim"], options].concat());
        (!output.stderr.contains("has no leader")).then_some(output)
    })
    .await
}

/// Returns a cluster and its copy, which are stopped and upload nothing, and the end of their log.
/// Its last record is not archived.
async fn create_copy_with_unarchived_log() -> (TestCluster, TestCluster, Position) {
    let mut original = TestCluster::create(ClusterLayout::default(), shorten_intervals);
    let mut copy = create_twin(&original);
    set_upload_interval(&mut original, Duration::from_hours(1));
    set_upload_interval(&mut copy, Duration::from_hours(1));
    start_as_owner(&original).await;
    let end = append_bytes(&original, b"shared").await;
    wait_for_replicas(&original.connect(), "each has the record", |replica| replica.saved == end)
        .await;
    copy_data_directories(&original, &copy);
    (original, copy, end)
}

#[tokio::test]
async fn claim_is_refused_if_a_shorter_old_log_holds_other_records() {
    let (original, mut copy, shared_end) = create_copy_with_unarchived_log().await;
    start_as_owner(&original).await;
    let original_end = append_bytes(&original, &[1; 500]).await;
    original.kill_all();
    remove_marks(&original);
    assert_refused(&copy, CONFLICT).await;
    let accept_loss = format!("--accept-loss-after={shared_end}");
    run_claim(&copy, &["--old-replicas-are-stopped", &accept_loss]).await.expect_success();
    start_as_owner(&copy).await;
    let copy_end = append_bytes(&copy, &[2; 100]).await;
    assert!(copy_end < original_end);
    assert_refused(&original, CONFLICT).await;

    // The original's end is after the difference, so it does not accept that loss.
    let accept_later_loss = format!("--accept-loss-after={original_end}");
    for options in [&[][..], &[accept_later_loss.as_str()]] {
        run_claim(&original, options).await.expect_error(1, "holds other records");
    }
    copy.kill_all();

    // The copy still owns the archive, and uploads its record.
    set_upload_interval(&mut copy, Duration::from_millis(100));
    start_as_owner(&copy).await;
    wait_until_archived(&copy.connect(), copy_end).await;
    run_claim(&original, &[&accept_loss]).await.expect_error(1, "the archive's log differs");
    wait_until_archived(&copy.connect(), append_bytes(&copy, b"later").await).await;
}

#[tokio::test]
async fn copy_with_the_unarchived_old_log_claims_without_accepting_a_loss() {
    let (original, copy, end) = create_copy_with_unarchived_log().await;
    start_as_owner(&original).await;
    assert_refused(&copy, CONFLICT).await;
    let archive = Archive::open(copy.get_config()).await.unwrap();
    assert!(archive.find_last_segment_end().await.unwrap() < end);
    run_claim(&copy, &[]).await.expect_success();
    start_as_owner(&copy).await;
    assert_eq!(copy.connect().get_saved_position().await.unwrap(), end);
}

#[tokio::test]
async fn old_replicas_are_refused_whatever_addresses_they_share_with_the_claimant() {
    for shared_count in [1, 3] {
        let (original, mut history) = start_with_history(50_000).await;
        let mut copy = create_twin(&original);
        copy.update_config(|config| {
            let replicas = config.log_replicas.iter_mut().zip(&original.get_config().log_replicas);
            replicas.take(shared_count).for_each(|(own, old)| own.address.clone_from(&old.address));
        })
        .unwrap();
        copy_data_directories(&original, &copy);
        if shared_count == 1 {
            assert_refused(&copy, CONFLICT).await;
        } else {
            start_as_owner(&copy).await;
        }
        copy.run_command(&[
            "archive",
            "claim",
            "--old-replicas-are-stopped",
            "--accept-loss-after=0",
        ])
        .expect_success();
        start_as_owner(&copy).await;
        // An empty replica learns the claim's id from its peers.
        copy.wipe(copy.list_nodes()[2]).unwrap();
        start_as_owner(&copy).await;
        copy.kill_all();
        remove_marks(&copy);
        assert_refused(&original, CONFLICT).await;
        original.kill_all();
        remove_marks(&original);
        start_as_owner(&copy).await;
        assert_archive_continues(&copy, &mut history).await;
    }
}

#[tokio::test]
async fn replicas_that_keep_or_rename_their_directories_must_accept_a_loss() {
    let (original, mut history) = start_with_history(50_000).await;
    original.kill_all();
    remove_marks(&original);
    let mut moved = create_twin(&original);
    let old_replicas = &original.get_config().log_replicas;
    let keep_directory = |config: &mut ClusterConfig| {
        config.log_replicas[0].data_directory.clone_from(&old_replicas[0].data_directory)
    };
    moved.update_config(keep_directory).unwrap();
    for (old, new) in original.get_config().list_nodes().zip(moved.get_config().list_nodes()) {
        fs::rename(old.data_directory, new.data_directory).unwrap();
    }
    assert_refused(&moved, CONFLICT).await;
    run_claim(&moved, &["--old-replicas-are-stopped"])
        .await
        .expect_error(1, "add --accept-loss-after");
    run_claim(&moved, &["--old-replicas-are-stopped", "--accept-loss-after=0"])
        .await
        .expect_success();
    assert_archive_continues(&moved, &mut history).await;
}

#[tokio::test]
async fn copy_at_other_addresses_does_not_serve_during_an_outage_of_the_archive() {
    let (original, _) = start_with_history(50_000).await;
    let copy = create_twin(&original);
    copy_data_directories(&original, &copy);
    unmount_archive(&original);
    copy.start_all().unwrap();
    copy.find_leader().await;
    let client = copy.connect();
    wait_for_replicas(&client, "the archive has failed", |replica| {
        replica.archive.as_ref().unwrap().error.is_some()
    })
    .await;
    assert!(client.with_timeout(Duration::from_secs(1)).open_writer().await.is_err());
}

#[tokio::test]
async fn started_cluster_refuses_an_archive_that_was_imported_afterwards() {
    for no_archive in [false, true] {
        let mut archive = None;
        let mut cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
            shorten_intervals(config);
            (archive, config.no_archive) = (config.archive.clone(), no_archive);
        })
        .await;
        cluster.kill_all();
        archive.as_mut().unwrap().url += "-imported";
        cluster
            .update_config(|config| (config.archive, config.no_archive) = (archive, false))
            .unwrap();
        let input_directory = cluster.directory.path().join("pages");
        fs::create_dir(&input_directory).unwrap();
        fs::write(input_directory.join("1"), [1; 8192]).unwrap();
        // The import runs where the data directories are not visible.
        let arguments = ["import", input_directory.to_str().unwrap()];
        create_twin(&cluster).run_command(&arguments).expect_success();
        assert_refused(&cluster, "imported after this log").await;
    }
}
