//! The files of a log replica.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use surgepage_client::SavedBatch;
use surgepage_local_cluster::{LocalClusterError, NodeId};
use surgepage_log_server::get_mark_path;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::{DiskTrust, ReplicaStatus};

use super::backup::ClusterBackup;
use super::{Damage, Outcome, Row, Scenario, check_damage_table};
use crate::harness::{BINARY, TIMEOUT, TestCluster, wait_until};
use crate::log_service::{LogCluster, append_megabytes};

const DAMAGED_REPLICA: ReplicaId = ReplicaId(0);

const ALL_SEGMENTS: Row = Row::new("all segments", |path| {
    path.extension().is_some_and(|extension| extension == "segment")
});

const OLDEST_SEGMENT: Row =
    Row { name: "oldest segment", select_files: select_segment::<1>, ..ALL_SEGMENTS };

struct LogReplicaScenario {
    cluster: LogCluster,
    batches: Vec<SavedBatch>,
}

/// Selects the segment whose sequence number is nearest to `SEQUENCE`. A spare file has 0.
fn select_segment<const SEQUENCE: u8>(paths: Vec<PathBuf>) -> Vec<PathBuf> {
    let compute_distance = |path: &PathBuf| {
        let mut header = [0; 17];
        File::open(path)
            .unwrap()
            .read_exact(&mut header)
            .map_or(u8::MAX, |()| header[16].abs_diff(SEQUENCE))
    };
    paths.into_iter().min_by_key(compute_distance).into_iter().collect()
}

impl LogReplicaScenario {
    async fn start(replica_count: u32, megabyte_count: usize) -> Self {
        let mut scenario =
            Self { cluster: LogCluster::create(replica_count, |_| {}), batches: Vec::new() };
        scenario.append_log(megabyte_count).await;
        scenario
    }

    async fn append_log(&mut self, megabyte_count: usize) {
        self.cluster.start_all_replicas().await;
        let writer = self.cluster.connect().open_writer().await.unwrap();
        self.batches.extend(append_megabytes(&writer, megabyte_count).await);
        for id in self.cluster.list_replicas() {
            self.cluster.assert_replica_holds(id, &self.batches[self.batches.len() - 1..]).await;
        }
    }

    /// A replica serves entries that its disk may lack, unless it was part of a later quorum.
    async fn wait_for_every_disk(&self) {
        let [_, followers @ ..] = self.cluster.find_roles::<3>().await;
        for node in followers.map(NodeId::LogReplica) {
            self.cluster.pause(node);
            self.cluster.connect().open_writer().await.unwrap();
            self.cluster.resume(node);
        }
    }

    /// Deletes the files of `row` on every replica.
    fn delete_everywhere(&self, row: &Row) {
        for id in self.cluster.list_replicas() {
            let paths = row.find_files(&self.cluster.get_data_directory(id));
            paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        }
    }

    /// Returns the last line of the first replica that exits.
    async fn wait_for_exit(&self) -> String {
        let error =
            wait_until("a replica exits", async || self.cluster.check_processes().err()).await;
        error.to_string().lines().last().unwrap().to_owned()
    }
}

impl Scenario for LogReplicaScenario {
    const ROWS: &[Row] = &[
        OLDEST_SEGMENT,
        Row { name: "middle segment", select_files: select_segment::<2>, ..ALL_SEGMENTS },
        Row { name: "newest segment", select_files: select_segment::<3>, ..ALL_SEGMENTS },
        Row { name: "spare segment", select_files: select_segment::<0>, ..ALL_SEGMENTS },
        ALL_SEGMENTS,
        Row::new("vote", |path| path.ends_with("vote")),
        Row {
            causes: &["cluster_id"],
            ..Row::new("identity", |path| path.ends_with("identity.toml"))
        },
        Row::new("settings", |path| path.ends_with("settings.toml")),
        Row::new("gate", |path| path.ends_with("gate.toml")),
    ];

    fn create() -> Self {
        Self { cluster: LogCluster::create(3, |_| {}), batches: Vec::new() }
    }

    fn get_cluster(&self) -> &TestCluster {
        &self.cluster
    }

    fn get_directory(&self) -> PathBuf {
        self.cluster.get_data_directory(DAMAGED_REPLICA)
    }

    async fn write_data(&mut self) {
        self.append_log(36).await;
    }

    async fn observe_outcome(&self, _: &Row, _: Damage) -> Outcome {
        let cluster = &self.cluster;
        cluster.list_replicas().into_iter().for_each(|id| cluster.start_replica(id));
        match cluster.wait_until_ready(TIMEOUT).await {
            Err(LocalClusterError::NodeExited { log_tail, .. }) => {
                return Outcome::Refused(log_tail);
            }
            result => result.unwrap(),
        }
        cluster.assert_replica_holds(DAMAGED_REPLICA, &self.batches).await;
        Outcome::Repaired
    }
}

#[tokio::test]
async fn damaged_log_replica_file_is_repaired_or_refused() {
    check_damage_table::<LogReplicaScenario>().await;
}

#[tokio::test]
async fn damaged_high_water_mark_is_repaired() {
    let (mut scenario, other_scenario) =
        tokio::join!(LogReplicaScenario::start(3, 1), LogReplicaScenario::start(1, 1));
    let [path, other_path] = [&scenario, &other_scenario]
        .map(|s| get_mark_path(s.cluster.get_config(), DAMAGED_REPLICA));
    let older_path = scenario.cluster.directory.path().join("older.mark");
    fs::copy(&path, &older_path).unwrap();
    for damage in Damage::ALL {
        scenario.append_log(1).await;
        scenario.cluster.kill_all();
        damage.apply_to_file(&path, &older_path, &other_path);
        scenario.cluster.start_all_replicas().await;
        scenario.cluster.assert_replica_holds(DAMAGED_REPLICA, &scenario.batches).await;
    }
}

#[tokio::test]
async fn replicas_rebuilt_after_the_loss_of_an_oldest_segment_hold_the_whole_log() {
    let scenario = LogReplicaScenario::start(3, 72).await;
    let cluster = &scenario.cluster;
    cluster.stop(NodeId::LogReplica(DAMAGED_REPLICA)).await.unwrap();
    fs::remove_file(&OLDEST_SEGMENT.find_files(&scenario.get_directory())[0]).unwrap();
    cluster.start_all_replicas().await;
    for id in [1, 2, 1].map(ReplicaId) {
        cluster.wipe_replica(id);
        cluster.start_all_replicas().await;
    }
    for id in cluster.list_replicas() {
        cluster.assert_replica_holds(id, &scenario.batches).await;
    }
}

#[tokio::test]
async fn entry_that_no_replica_can_repair_is_reported_until_one_can() {
    let scenario = LogReplicaScenario::start(3, 36).await;
    let (cluster, backup) = (&scenario.cluster, ClusterBackup::create(&scenario.cluster));
    let find_path = |id| OLDEST_SEGMENT.find_files(&cluster.get_data_directory(id)).remove(0);
    for id in cluster.list_replicas() {
        let file = File::options().write(true).open(find_path(id)).unwrap();
        file.write_all_at(b"damage", 500_000).unwrap();
    }
    cluster.start_all_replicas().await;
    let has_problem = |status: &ReplicaStatus| {
        status.problems.iter().any(|problem| problem.cause.contains(".segment is damaged"))
    };
    for id in cluster.list_replicas() {
        cluster.wait_for_status(id, "reports the damage", has_problem).await;
    }
    let output = cluster.run_command(&["ok-to-stop", "log-replica:1"]);
    assert!(output.stdout.contains("healthy replicas, but would have 0"), "{output:?}");

    cluster.kill_replica(DAMAGED_REPLICA);
    let path = find_path(DAMAGED_REPLICA);
    fs::copy(backup.map_path(&path), path).unwrap();
    cluster.start_all_replicas().await;
    for id in cluster.list_replicas() {
        cluster.wait_for_status(id, "is repaired", |status| !has_problem(status)).await;
        cluster.assert_replica_holds(id, &scenario.batches).await;
    }
}

#[tokio::test]
async fn segment_that_no_replica_has_is_refused_until_the_loss_is_accepted() {
    let scenario = LogReplicaScenario::start(1, 36).await;
    let cluster = &scenario.cluster;
    scenario.delete_everywhere(&OLDEST_SEGMENT);
    let message = scenario.wait_for_exit().await;
    assert!(message.contains(".segment was deleted"), "{message}");

    let _process = start_accepting_loss(&scenario).await;
    cluster.assert_replica_holds(DAMAGED_REPLICA, &scenario.batches[34..]).await;
}

#[tokio::test]
async fn segment_that_only_the_archive_has_counts_as_trimmed() {
    let cluster = LogCluster::create(3, |config| config.no_archive = false);
    let mut scenario = LogReplicaScenario { cluster, batches: Vec::new() };
    scenario.append_log(36).await;
    scenario.wait_for_every_disk().await;
    let (cluster, client) = (&scenario.cluster, scenario.cluster.connect());
    let end = client.get_saved_position().await.unwrap();
    crate::archive::wait_until_archived(&client, end).await;
    cluster.kill_all();
    scenario.delete_everywhere(&OLDEST_SEGMENT);
    cluster.start_all_replicas().await;
    let writer = client.open_writer().await.unwrap();
    assert_eq!(append_megabytes(&writer, 1).await[0].start, end);
    cluster.assert_replica_holds(DAMAGED_REPLICA, &scenario.batches).await;
}

#[tokio::test]
async fn log_gives_no_position_after_every_replica_lost_its_newest_segment() {
    let cluster = LogCluster::create(3, |config| config.no_archive = false);
    let mut scenario = LogReplicaScenario { cluster, batches: Vec::new() };
    scenario.append_log(1).await;
    scenario.wait_for_every_disk().await;
    let (cluster, client) = (&scenario.cluster, scenario.cluster.connect());
    crate::archive::wait_until_archived(&client, scenario.batches[0].end).await;
    cluster.kill_all();
    scenario.delete_everywhere(&ALL_SEGMENTS);
    for id in cluster.list_replicas() {
        cluster.start_replica(id);
        cluster.wait_for_status(id, "answers", |_| true).await;
    }
    let result = client.with_timeout(Duration::from_secs(5)).get_saved_position().await;
    assert!(result.as_ref().is_err_and(|error| error.is_retryable()), "{result:?}");
    // The archive does not show the end of the saved log, so only an operator can continue.
    for id in cluster.list_replicas() {
        let status = cluster.wait_for_status(id, "answers", |_| true).await;
        assert_eq!((status.leader, status.disk_trust), (None, DiskTrust::Stale), "{status:?}");
    }
    cluster.run_command(&["status"]).expect_error(1, "no_leader");
    cluster.run_command(&["log", "force-recover"]).expect_error(1, "surgepage restore");
}

async fn start_accepting_loss(scenario: &LogReplicaScenario) -> tokio::process::Child {
    let cluster = &scenario.cluster;
    cluster.start_replica(DAMAGED_REPLICA);
    let message = scenario.wait_for_exit().await;
    assert!(message.contains(".segment is missing"), "{message}");
    let option = message.split(' ').skip_while(|word| *word != "--accept-loss-before").take(2);
    tokio::process::Command::new(BINARY)
        .args(["log-server", "--id", "0", "--log-filter", "off", "--cluster"])
        .arg(cluster.get_config_path())
        .args(option)
        .kill_on_drop(true)
        .spawn()
        .unwrap()
}

#[tokio::test]
async fn repair_does_not_adopt_the_start_of_a_peer_that_has_lost_log() {
    let scenario = LogReplicaScenario::start(3, 72).await;
    scenario.wait_for_every_disk().await;
    let (cluster, repairing_replica) = (&scenario.cluster, ReplicaId(1));
    cluster.kill_all();
    let find_path = |id| OLDEST_SEGMENT.find_files(&cluster.get_data_directory(id)).remove(0);
    fs::remove_file(find_path(DAMAGED_REPLICA)).unwrap();
    let file = File::options().write(true).open(find_path(repairing_replica)).unwrap();
    file.write_all_at(b"damage", 500_000).unwrap();
    let _process = start_accepting_loss(&scenario).await;
    cluster.wait_for_status(DAMAGED_REPLICA, "answers", |_| true).await;
    [ReplicaId(2), repairing_replica].into_iter().for_each(|id| cluster.start_replica(id));
    let status = cluster
        .wait_for_status(repairing_replica, "is repaired", |status| status.repair_count > 0)
        .await;
    assert_eq!(status.trimmed.0, 0);
}

#[tokio::test]
async fn files_lost_on_every_replica_across_a_reboot_start_no_shorter_log() {
    let scenario = LogReplicaScenario::start(3, 36).await;
    scenario.wait_for_every_disk().await;
    let (cluster, backup) = (&scenario.cluster, ClusterBackup::create(&scenario.cluster));
    let all_but_toml = Row::new("vote and segments", |path| {
        path.extension().is_none_or(|extension| extension != "toml")
    });
    let newest_segment = Row { select_files: select_segment::<2>, ..ALL_SEGMENTS };
    for (row, expected_text) in [
        (ALL_SEGMENTS, ".segment is missing"),
        (newest_segment, ".segment is missing"),
        (all_but_toml, "vote is missing"),
    ] {
        backup.restore(cluster);
        scenario.delete_everywhere(&row);
        for _ in 0..2 {
            cluster.kill_all();
            for id in cluster.list_replicas() {
                cluster.remove_mark(id);
                cluster.start_replica(id);
                let problems = cluster.wait_for_status(id, "answers", |_| true).await.problems;
                assert!(
                    problems.iter().any(|problem| problem.cause.contains(expected_text)),
                    "{problems:?}"
                );
            }
        }
        cluster.assert_no_leader().await;
    }
}
