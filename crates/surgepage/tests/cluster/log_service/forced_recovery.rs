//! What `log force-recover` checks first, and the epoch that it begins.

use std::fs;
use std::time::Duration;

use surgepage_archive::{Archive, SegmentBuilder, SnapshotWriter, StoredPage};
use surgepage_client::{ClusterConfig, PageId, Position};
use surgepage_local_cluster::{ClusterLayout, NodeId, PortReservation};
use surgepage_log_server::get_witness_path;
use surgepage_protocol::control::log::{ForceTrust, GetSavedPosition, JoinRecovery, ReplicaStatus};
use surgepage_protocol::control::page_server::GetServerStatus;
use surgepage_protocol::shard::ShardId;
use surgepage_protocol::{ReplicaId, ServerId, WorkerId};
use surgepage_transport::{Connector, Endpoint};

use super::commands::{append_uncommitted_batch, force_recovery};
use super::disks::damage_batch;
use super::membership::{append_text, start_replicas};
use super::{LogCluster, append_megabytes};
use crate::archive::wait_until_archived;
use crate::damage::backup::copy_path;
use crate::harness::{TestCluster, encode_write, wait_until};

async fn start_with_archive() -> LogCluster {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        config.shard_count = 16;
        config.archive.as_mut().unwrap().upload_interval = Duration::from_secs(3600)
    })
    .await;
    LogCluster { client: cluster.connect(), cluster }
}

pub(super) fn wipe_other_replicas(cluster: &LogCluster, survivor: ReplicaId) {
    cluster.list_replicas().into_iter().for_each(|id| cluster.kill_replica(id));
    let others = cluster.list_replicas().into_iter().filter(|id| *id != survivor);
    others.for_each(|id| cluster.wipe_replica(id));
}

/// Returns the one replica that keeps its disk, which holds the whole saved log.
async fn lose_two_disks(cluster: &LogCluster) -> ReplicaId {
    cluster.wait_for_all_replicas().await;
    let [_, follower, survivor] = cluster.find_roles().await;
    cluster.kill_replica(follower);
    cluster.connect().get_saved_position().await.unwrap();
    wipe_other_replicas(cluster, survivor);
    survivor
}

/// Leaves only the disk of `survivor`, without a batch that every worker has. Returns its start.
async fn lose_received_batch(cluster: &LogCluster, survivor: ReplicaId) -> Position {
    cluster.kill_replica(survivor);
    let batch = append_text(cluster, b"lost").await;
    wait_until("every worker has the batch", async || {
        let servers = cluster.client.get_cluster_status().await.page_servers.into_iter();
        let statuses: Vec<_> = servers.map(|server| server.status).collect::<Option<_>>()?;
        let mut workers = statuses.iter().flat_map(|status| &status.workers);
        workers.all(|worker| worker.received == batch.end).then_some(())
    })
    .await;
    wipe_other_replicas(cluster, survivor);
    batch.start
}

async fn archive_batch(cluster: &LogCluster, start: Position, text: &[u8]) {
    let mut segment = SegmentBuilder::new(start);
    segment.push_batch(&encode_write(PageId::new(1, 0), 0, text));
    Archive::open(cluster.get_config()).await.unwrap().replace_segment(segment).await.unwrap();
}

#[tokio::test]
async fn survivor_without_its_vote_file_begins_a_new_epoch() {
    let cluster = LogCluster::start().await;
    for _ in 0..2 {
        let end = append_text(&cluster, b"saved").await.end;
        let get_epoch =
            async || cluster.connect().call_leader(&GetSavedPosition {}).await.unwrap().epoch;
        let epoch = get_epoch().await;
        let survivor = lose_two_disks(&cluster).await;
        fs::remove_file(cluster.get_data_directory(survivor).join("vote")).unwrap();
        force_recovery(&cluster, end).await.expect_success();
        assert_ne!(get_epoch().await, epoch);
    }
}

#[tokio::test]
async fn operator_is_not_told_to_erase_the_last_copies() {
    let cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    append_megabytes(&cluster.client.open_writer().await.unwrap(), 70).await;
    let [.., survivor] = cluster.find_roles::<3>().await;
    cluster.wait_for_status(survivor, "has trimmed", |status| status.trimmed.0 > 0).await;
    let end = lose_received_batch(&cluster, survivor).await;
    force_recovery(&cluster, end).await.expect_error(1, "keep the page servers' files");
}

#[tokio::test]
async fn operator_is_not_told_to_erase_imported_pages() {
    let mut cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    let [.., survivor] = cluster.find_roles::<3>().await;
    let end = lose_received_batch(&cluster, survivor).await;
    cluster.cluster.update_config(|config| config.is_imported = Some(false)).unwrap();
    force_recovery(&cluster, end).await.expect_error(1, "restart it on an empty data directory");
    cluster.cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    force_recovery(&cluster, end).await.expect_error(1, "keep the page servers' files");
}

#[tokio::test]
async fn operator_is_not_told_to_erase_pages_that_the_archive_has_lost() {
    let cluster = start_with_archive().await;
    let (config, page_id) = (cluster.get_config(), PageId::new(2, 0));
    let mut snapshot = SnapshotWriter::new(Archive::open(config).await.unwrap(), Position(0));
    let pages = [StoredPage { page_id, image: Some(Box::new([1; 8192])) }];
    let shard = ShardId::for_page(page_id, config.shard_count);
    snapshot.write_pages(shard, Position(0), &pages).await.unwrap();
    snapshot.publish(Position(0)).await.unwrap();
    let [.., survivor] = cluster.find_roles::<3>().await;
    let end = lose_received_batch(&cluster, survivor).await;
    force_recovery(&cluster, end).await.expect_error(1, "restart it on an empty data directory");
    fs::remove_dir_all(cluster.directory.path().join("archive/packs")).unwrap();
    force_recovery(&cluster, end).await.expect_error(1, "keep the page servers' files");
}

#[tokio::test]
async fn operator_is_not_told_to_erase_pages_of_a_damaged_log_entry() {
    // With one copy, the log is never trimmed.
    let cluster = LogCluster::start_with(3, |config| config.copies = 1).await;
    cluster.start_and_wait().await;
    let batches = append_megabytes(&cluster.client.open_writer().await.unwrap(), 70).await;
    let [.., survivor] = cluster.find_roles::<3>().await;
    cluster.assert_replica_holds(survivor, &batches[69..]).await;
    let end = lose_received_batch(&cluster, survivor).await;
    force_recovery(&cluster, end).await.expect_error(1, "restart it on an empty data directory");
    damage_batch(&cluster.get_data_directory(survivor), &batches[1]);
    force_recovery(&cluster, end).await.expect_error(1, "cannot read its log");
}

#[tokio::test]
async fn operator_is_not_told_to_erase_pages_whose_history_the_archive_has_lost() {
    check_lost_pack(Position(0), "a rebuild fails until the horizon").await;
}

#[tokio::test]
async fn operator_is_not_told_to_erase_pages_while_a_snapshot_after_the_horizon_is_damaged() {
    check_lost_pack(Position(1), "move the manifest of a damaged snapshot").await;
}

/// Checks the refusal after the snapshot at `pack_position`, which is not the newest, lost its pack.
async fn check_lost_pack(pack_position: Position, expected_error: &str) {
    let cluster = TestCluster::start_with(ClusterLayout::default(), |config| {
        (config.shard_count, config.history) = (1, Duration::from_secs(3600));
        config.archive.as_mut().unwrap().upload_interval = Duration::from_secs(3600)
    })
    .await;
    let cluster = LogCluster { client: cluster.connect(), cluster };
    let saved = append_text(&cluster, b"saved").await.end;
    cluster.wait_for_all_replicas().await;
    let [.., survivor] = cluster.find_roles::<3>().await;
    cluster.wait_for_status(survivor, "has the batch", |status| status.saved == saved).await;
    let end = lose_received_batch(&cluster, survivor).await;
    archive_batch(&cluster, Position(0), b"saved").await;
    let archive = Archive::open(cluster.get_config()).await.unwrap();
    let pages = [StoredPage { page_id: PageId::new(2, 0), image: Some(Box::new([1; 8192])) }];
    // Only the snapshot at `pack_position` has a pack.
    for position in [Position(0), Position(1), end] {
        let pages = if position == pack_position { &pages[..] } else { &[] };
        let mut snapshot = SnapshotWriter::new(archive.clone(), position);
        snapshot.write_pages(ShardId(0), position, pages).await.unwrap();
        snapshot.publish(position).await.unwrap();
    }
    force_recovery(&cluster, end).await.expect_error(1, "restart it on an empty data directory");
    fs::remove_dir_all(cluster.directory.path().join("archive/packs")).unwrap();
    force_recovery(&cluster, end).await.expect_error(1, expected_error);
}

#[tokio::test]
async fn archive_that_only_the_command_cannot_find_is_not_taken_for_lost() {
    let mut cluster = start_with_archive().await;
    let end = append_text(&cluster, b"saved").await.end;
    let survivor = lose_two_disks(&cluster).await;
    cluster.start_replica(survivor);
    cluster.wait_for_status(survivor, "answers", |_| true).await;
    let edit_url =
        |config: &mut ClusterConfig| config.archive.as_mut().unwrap().url += "-unmounted";
    cluster.cluster.update_config(edit_url).unwrap();
    force_recovery(&cluster, end).await.expect_error(1, "where the archive is mounted");
    cluster.run_command(&["archive", "create"]).expect_error(1, "where the archive is mounted");
}

#[tokio::test]
async fn archive_that_the_survivor_cannot_read_is_not_taken_for_lost() {
    let mut cluster = start_with_archive().await;
    let end = append_text(&cluster, b"saved").await.end;
    let survivor = lose_two_disks(&cluster).await;
    fs::write(cluster.directory.path().join("archive/identity"), "damaged").unwrap();
    cluster.start_replica(survivor);
    let has_error = |status: &ReplicaStatus| {
        status.archive.as_ref().is_some_and(|archive| archive.error.is_some())
    };
    cluster.wait_for_status(survivor, "reports an archive error", has_error).await;
    let edit_url =
        |config: &mut ClusterConfig| config.archive.as_mut().unwrap().url += "-unmounted";
    cluster.cluster.update_config(edit_url).unwrap();
    force_recovery(&cluster, end).await.expect_error(1, "where the archive is mounted");
}

#[tokio::test]
async fn operator_is_not_told_to_erase_a_copy_for_an_unconfirmed_store() {
    let mut cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    append_text(&cluster, b"saved").await;
    cluster.wait_for_all_replicas().await;
    let [ahead_server, unconfirmed_server] = [0, 1].map(|id| NodeId::PageServer(ServerId(id)));
    cluster.stop(unconfirmed_server).await.unwrap();
    let [.., survivor] = cluster.find_roles::<3>().await;
    cluster.kill_replica(survivor);
    let batch = append_text(&cluster, b"lost").await;
    cluster.connect().get_page(PageId::new(1, 0), batch.end).await.unwrap();
    cluster.stop(ahead_server).await.unwrap();
    wipe_other_replicas(&cluster, survivor);
    // Imported pages are in no log, so only a copy can rebuild a shard.
    cluster.cluster.update_config(|config| config.is_imported = Some(true)).unwrap();
    let marker_path =
        cluster.get_config().page_servers[1].data_directory.join("worker-0.unverified");
    fs::write(&marker_path, "").unwrap();
    force_recovery(&cluster, batch.start).await.expect_error(1, "keep the page servers' files");

    cluster.kill(unconfirmed_server);
    fs::remove_file(marker_path).unwrap();
    force_recovery(&cluster, batch.start).await.expect_error(1, "on an empty data directory first");
}

#[tokio::test]
async fn archive_with_another_batch_than_the_survivor_is_refused() {
    let cluster = start_with_archive().await;
    let records = encode_write(PageId::new(1, 0), 0, b"tail");
    let end = Position(records.len() as u64);
    wipe_other_replicas(&cluster, append_uncommitted_batch(&cluster, &records).await);
    archive_batch(&cluster, Position(0), b"lost").await;
    force_recovery(&cluster, end).await.expect_error(1, "differs from the surviving log");
    archive_batch(&cluster, Position(0), b"tail").await;
    force_recovery(&cluster, end).await.expect_success();
}

#[tokio::test]
async fn archived_log_after_an_upload_gap_is_refused() {
    let cluster = start_with_archive().await;
    let end = append_text(&cluster, b"saved").await.end;
    lose_two_disks(&cluster).await;
    archive_batch(&cluster, end + 100, b"lost").await;
    force_recovery(&cluster, end).await.expect_error(1, "use `surgepage restore` instead");
}

#[tokio::test]
async fn recovery_is_refused_if_the_archive_belongs_to_a_later_epoch() {
    let cluster = start_with_archive().await;
    let end = append_text(&cluster, b"saved").await.end;
    let survivor = lose_two_disks(&cluster).await;
    let directory = cluster.get_data_directory(survivor);
    copy_path(&directory, &directory.with_extension("ended"));
    force_recovery(&cluster, end).await.expect_success();
    cluster.kill_all();
    cluster.list_replicas().into_iter().for_each(|id| cluster.wipe_replica(id));
    fs::rename(directory.with_extension("ended"), directory).unwrap();
    force_recovery(&cluster, end).await.expect_error(1, "the archive belongs to epoch");
}

#[tokio::test]
async fn survivor_drops_the_tail_that_a_page_server_shows_to_be_replaced() {
    let cluster = LogCluster::start_with(3, |config| config.is_imported = Some(false)).await;
    let page_id = PageId::new(1, 0);
    let survivor = append_uncommitted_batch(&cluster, &encode_write(page_id, 0, b"tail")).await;
    let others = cluster.list_replicas().into_iter().filter(|id| *id != survivor);
    others.for_each(|id| cluster.start_replica(id));
    let server = NodeId::PageServer(ServerId(0));
    cluster.cluster.start(server).unwrap();
    let end = append_text(&cluster, b"longer than the tail").await.end;
    cluster.connect().get_page(page_id, end).await.unwrap();
    wipe_other_replicas(&cluster, survivor);
    force_recovery(&cluster, end).await.expect_error(1, "add --accept-loss-after 0");
    force_recovery(&cluster, Position(0)).await.expect_error(1, "on an empty data directory");
    cluster.wipe(server).unwrap();
    force_recovery(&cluster, Position(0)).await.expect_success();
    assert_eq!(cluster.connect().get_saved_position().await.unwrap(), Position(0));
}

#[tokio::test]
async fn evidence_of_a_replaced_tail_outlasts_a_subscription_to_the_survivor() {
    let cluster = LogCluster::start_with(3, |config| config.is_imported = Some(false)).await;
    let page_id = PageId::new(1, 0);
    let survivor = append_uncommitted_batch(&cluster, &encode_write(page_id, 0, b"tail")).await;
    let others = cluster.list_replicas().into_iter().filter(|id| *id != survivor);
    others.for_each(|id| cluster.start_replica(id));
    let server = NodeId::PageServer(ServerId(0));
    cluster.cluster.start(server).unwrap();
    // The next term writes no record, as if it only refused the batch.
    assert_eq!(cluster.connect().get_page(page_id, Position(0)).await.unwrap(), None);
    cluster.stop(server).await.unwrap();
    wipe_other_replicas(&cluster, survivor);
    start_replicas(&cluster, &[survivor]).await;
    // This refusal follows the subscription's reply, which has the survivor's lineage.
    let refusal = format!("log replica {survivor} is behind or has no leader");
    let count_refusals = || cluster.read_log(server).matches(&refusal).count();
    let earlier_count = count_refusals();
    cluster.cluster.start(server).unwrap();
    let has_subscribed = async || (count_refusals() > earlier_count).then_some(());
    wait_until("the page server subscribes to the survivor", has_subscribed).await;
    force_recovery(&cluster, Position(0)).await.expect_success();
    assert_eq!(cluster.connect().get_saved_position().await.unwrap(), Position(0));
}

/// Starts every node, and waits until `survivor` reports that there is no archive.
async fn wait_for_missing_archive(cluster: &LogCluster, survivor: ReplicaId) {
    start_at_configured_addresses(cluster).await;
    let has_error = |status: &ReplicaStatus| {
        let error = status.archive.as_ref().and_then(|archive| archive.error.as_ref());
        error.is_some_and(|error| error.contains("there is no archive at"))
    };
    cluster.wait_for_status(survivor, "reports the missing archive", has_error).await;
}

#[tokio::test]
async fn log_recovers_without_its_lost_archive() {
    let cluster = TestCluster::start().await;
    let cluster = LogCluster { client: cluster.connect(), cluster };
    let end = append_text(&cluster, b"saved").await.end;
    let survivor = lose_two_disks(&cluster).await;
    cluster.kill_all();
    let directory = cluster.directory.path().join("archive");
    fs::remove_dir_all(&directory).unwrap();
    fs::create_dir(directory).unwrap();
    wait_for_missing_archive(&cluster, survivor).await;
    cluster.run_command(&["archive", "create"]).expect_success();
    force_recovery(&cluster, end).await.expect_success();
    wait_until_archived(&cluster.connect(), end).await;
    let page = cluster.connect().get_page(PageId::new(1, 0), end).await.unwrap();
    assert!(page.unwrap().starts_with(b"saved"));
}

#[tokio::test]
async fn page_servers_rebuild_from_a_new_archive_that_starts_with_the_log() {
    let mut cluster = start_with_archive().await;
    cluster.cluster.update_config(|config| config.is_imported = Some(false)).unwrap();
    let saved = append_text(&cluster, b"saved").await.end;
    cluster.wait_for_all_replicas().await;
    let [.., survivor] = cluster.find_roles::<3>().await;
    cluster.wait_for_status(survivor, "has the batch", |status| status.saved == saved).await;
    let end = lose_received_batch(&cluster, survivor).await;
    let directory = cluster.directory.path().join("archive");
    fs::remove_dir_all(&directory).unwrap();
    fs::create_dir(directory).unwrap();
    wait_for_missing_archive(&cluster, survivor).await;
    cluster.run_command(&["archive", "create"]).expect_success();
    force_recovery(&cluster, end).await.expect_error(1, "restart it on an empty data directory");
    for server in &cluster.get_config().page_servers {
        cluster.wipe(NodeId::PageServer(server.id)).unwrap();
    }
    force_recovery(&cluster, end).await.expect_success();
    let page = cluster.connect().get_page(PageId::new(1, 0), end).await.unwrap();
    assert!(page.unwrap().starts_with(b"saved"));
}

#[tokio::test]
async fn disks_from_before_the_first_writer_create_no_second_archive() {
    let cluster = start_with_archive().await;
    let directories = cluster.list_replicas().into_iter().map(|id| cluster.get_data_directory(id));
    let directories = Vec::from_iter(directories);
    cluster.kill_all();
    directories.iter().for_each(|path| copy_path(path, &path.with_extension("older")));
    cluster.start_and_wait().await;
    append_text(&cluster, b"saved").await;
    for id in cluster.list_replicas() {
        let witness_path = get_witness_path(cluster.get_config(), id).unwrap();
        wait_until("the witness exists", async || witness_path.exists().then_some(())).await;
    }
    cluster.kill_all();
    for (id, path) in cluster.list_replicas().into_iter().zip(directories) {
        fs::remove_dir_all(&path).unwrap();
        fs::rename(path.with_extension("older"), path).unwrap();
        cluster.remove_mark(id);
    }
    let path = cluster.directory.path().join("archive");
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    fs::create_dir(&path).unwrap();
    wait_for_missing_archive(&cluster, ReplicaId(0)).await;
    assert!(!path.join("identity").exists());
}

#[tokio::test]
async fn archive_that_is_unmounted_on_the_survivor_is_not_taken_for_lost() {
    let cluster = start_with_archive().await;
    let end = append_text(&cluster, b"saved").await.end;
    let survivor = lose_two_disks(&cluster).await;
    cluster.kill_all();
    archive_batch(&cluster, end, b"only archived").await;
    let path = cluster.directory.path().join("archive");
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    fs::create_dir(&path).unwrap();
    wait_for_missing_archive(&cluster, survivor).await;
    force_recovery(&cluster, end).await.expect_error(1, "run `surgepage archive create` first");
    fs::rename(path.with_extension("unmounted"), path).unwrap();
    force_recovery(&cluster, end).await.expect_error(1, "use `surgepage restore` instead");
}

#[tokio::test]
async fn replica_of_an_ended_epoch_is_named() {
    let cluster = LogCluster::start().await;
    let end = append_text(&cluster, b"saved").await.end;
    let survivor = lose_two_disks(&cluster).await;
    let directory = cluster.get_data_directory(survivor);
    copy_path(&directory, &directory.with_extension("prefix"));
    force_recovery(&cluster, end).await.expect_success();
    cluster.wait_for_all_replicas().await;
    cluster.kill_all();
    let mut others = cluster.list_replicas().into_iter().filter(|id| *id != survivor);
    let (outdated, survivor) = (survivor, others.next().unwrap());
    wipe_other_replicas(&cluster, survivor);
    fs::rename(directory.with_extension("prefix"), directory).unwrap();
    let advice = format!("restart log replica {outdated}, whose epoch has ended");
    force_recovery(&cluster, end).await.expect_error(1, &advice);
    cluster.wipe_replica(outdated);
    force_recovery(&cluster, end).await.expect_success();
}

#[tokio::test]
async fn delayed_copy_of_a_forced_recovery_begins_no_further_epoch() {
    let cluster = LogCluster::start().await;
    let end = append_text(&cluster, b"saved").await.end;
    let survivor = lose_two_disks(&cluster).await;
    cluster.start_replica(survivor);
    let client = cluster.connect();
    let status = cluster.wait_for_status(survivor, "answers", |_| true).await;
    force_recovery(&cluster, end).await.expect_success();
    let has_new_term = |later: &ReplicaStatus| later.last_term > status.last_term;
    cluster.wait_for_status(survivor, "has the new epoch", has_new_term).await;
    let (highest_term, last_term) = (status.term, Some(status.last_term));
    for reply in [
        client
            .call_replica(survivor, &JoinRecovery { highest_term, last_term, replicas: Vec::new() })
            .await,
        client.call_replica(survivor, &ForceTrust { last_term, incarnation: None }).await,
    ] {
        assert!(reply.unwrap_err().to_string().contains("the log has continued"));
    }
}

/// Starts every node, and waits until each answers at its configured address.
async fn start_at_configured_addresses(cluster: &LogCluster) {
    cluster.start_all().unwrap();
    for id in cluster.list_replicas() {
        cluster.wait_for_status(id, "answers", |_| true).await;
    }
    let connector = Connector::new(cluster.get_config()).unwrap();
    for server in &cluster.get_config().page_servers {
        let endpoint = Endpoint::Worker(WorkerId { server: server.id, index: 0 });
        wait_until("every page server answers", async || {
            let mut connection = connector.connect(&server.address, endpoint).await.ok()?;
            connection.call(&GetServerStatus {}).await.ok()
        })
        .await;
    }
}

#[tokio::test]
async fn log_recovers_with_a_replaced_page_server_at_a_new_address() {
    check_replaced_page_server(false).await;
}

/// A rebooted survivor serves no shard map, so only the other page server knows the old address.
#[tokio::test]
async fn old_page_server_is_not_taken_for_lost_after_a_reboot_of_the_survivor() {
    check_replaced_page_server(true).await;
}

#[tokio::test]
async fn log_recovers_if_page_servers_have_taken_each_others_addresses() {
    let mut cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    let end = append_text(&cluster, b"saved").await.end;
    lose_two_disks(&cluster).await;
    cluster.kill_all();
    let exchange_addresses = |config: &mut ClusterConfig| {
        let [first, second] = &mut config.page_servers[..] else { unreachable!() };
        std::mem::swap(&mut first.address, &mut second.address);
    };
    cluster.cluster.update_config(exchange_addresses).unwrap();
    start_at_configured_addresses(&cluster).await;
    let arguments = ["log", "force-recover", "--accept-loss-after", &end.to_string()];
    cluster.run_command(&arguments).expect_error(1, "--old-page-servers-are-stopped");
    let arguments = [&arguments[..], &["--old-page-servers-are-stopped"]].concat();
    cluster.run_command(&arguments).expect_success();
}

async fn check_replaced_page_server(is_survivor_rebooted: bool) {
    let mut cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    let end = append_text(&cluster, b"saved").await.end;
    let survivor = lose_two_disks(&cluster).await;
    if is_survivor_rebooted {
        cluster.remove_mark(survivor);
    }
    cluster.wipe(NodeId::PageServer(ServerId(0))).unwrap();
    let port = PortReservation::acquire().unwrap();
    let set_address =
        |config: &mut ClusterConfig| config.page_servers[0].address = port.get_address();
    cluster.cluster.update_config(set_address).unwrap();
    start_at_configured_addresses(&cluster).await;
    let arguments = ["log", "force-recover", "--accept-loss-after", &end.to_string()];
    // A firewall also refuses connections, to a process that runs.
    cluster.run_command(&arguments).expect_error(1, "may hold later records");
    cluster
        .run_command(&[&arguments[..], &["--old-page-servers-are-stopped"]].concat())
        .expect_success();
    let page = cluster.connect().get_page(PageId::new(1, 0), end).await.unwrap();
    assert!(page.unwrap().starts_with(b"saved"));
}

#[tokio::test]
async fn old_page_servers_are_not_taken_for_lost_if_all_are_replaced_after_a_reboot() {
    let mut cluster = LogCluster::start().await;
    cluster.start_and_wait().await;
    let end = append_text(&cluster, b"saved").await.end;
    cluster.remove_mark(lose_two_disks(&cluster).await);
    cluster.kill_all();
    let ports = [(); 2].map(|()| PortReservation::acquire().unwrap());
    let replace_servers = |config: &mut ClusterConfig| {
        for (server, port) in config.page_servers.iter_mut().zip(&ports) {
            server.address = port.get_address();
            server.data_directory.as_mut_os_string().push("-new");
        }
    };
    cluster.cluster.update_config(replace_servers).unwrap();
    start_at_configured_addresses(&cluster).await;
    let arguments = ["log", "force-recover", "--accept-loss-after", &end.to_string()];
    cluster.run_command(&arguments).expect_error(1, "the old process of page server 0");

    cluster.list_replicas().into_iter().for_each(|id| cluster.wipe_replica(id));
    cluster.kill_all();
    // The witness keeps the empty replicas from beginning a log, which would have a shard map.
    std::fs::write(get_witness_path(cluster.get_config(), ReplicaId(0)).unwrap(), "").unwrap();
    start_at_configured_addresses(&cluster).await;
    cluster.run_command(&arguments).expect_error(1, "no node has a shard map");
}
