//! Upgrades of a PostgreSQL cluster whose log release 0.2.0 has recovered by force.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use surgepage_local_cluster::NodeId;
use surgepage_postgres_process::run_command;
use surgepage_protocol::ReplicaId;

use super::UpgradedCluster;
use super::postgres::UpgradedDatabase;
use crate::harness::{BINARY, wait_until};

const SURVIVOR: ReplicaId = ReplicaId(0);

/// Returns the contents of PostgreSQL's objects in `directory` of the archive.
fn read_objects(cluster: &UpgradedCluster, directory: &str) -> BTreeMap<PathBuf, Vec<u8>> {
    let cluster_id = cluster.old.get_config().cluster_id;
    let path =
        cluster.directory.path().join(format!("archive/objects/postgres/{cluster_id}/{directory}"));
    let paths = fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

/// Returns `field` of each log replica that answers the old binary's `status`.
fn query_replicas(cluster: &UpgradedCluster, field: &str) -> Vec<Option<u64>> {
    let output = cluster.create_command(&cluster.old_binary, &["status", "--json"]).output();
    let status: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
    let replicas = status["log_replicas"].as_array().unwrap();
    replicas.iter().map(|replica| replica["status"][field].as_u64()).collect()
}

/// Returns the stopped database, whose archive ends after the late snapshot.
async fn store_late_snapshot_of_lost_wal() -> Option<UpgradedDatabase> {
    let database = UpgradedDatabase::create("0.2.0")?;
    let cluster = &database.cluster;
    let get_saved_position =
        || query_replicas(cluster, "saved").into_iter().max().flatten().unwrap();
    let query_survivor = |field| query_replicas(cluster, field)[SURVIVOR.0 as usize];
    // No WAL is archived before the loss.
    cluster.old.kill_all();
    let config_path = cluster.old.get_config_path();
    let config_text = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, config_text.replace("100ms", "1h")).unwrap();
    cluster.old.start_all().unwrap();

    let primary = database.start_node(&cluster.old_binary, &[]);
    primary.endpoint.run_sql("create table t as select 'kept' as kind").unwrap();
    let kept_end = get_saved_position();
    wait_until("the survivor has the table", async || {
        query_survivor("saved").filter(|saved| *saved >= kept_end)
    })
    .await;
    cluster.old.kill(NodeId::LogReplica(SURVIVOR));
    let insert =
        |kind, count| format!("insert into t select '{kind}' from generate_series(1, {count})");
    primary.endpoint.run_sql(&insert("lost", 5000)).unwrap();
    let lost_position = format!("{:016x}", get_saved_position());
    primary.endpoint.run_sql("checkpoint").unwrap();
    // A snapshot's name starts with its position.
    let list_late_snapshots = || {
        let mut snapshots = read_objects(cluster, "snapshots");
        snapshots.retain(|path, _| path.file_name().unwrap() > lost_position.as_str());
        snapshots
    };
    wait_until("both copies of the snapshot exist", async || {
        (list_late_snapshots().len() >= 2).then_some(())
    })
    .await;
    drop(primary);
    let (late_snapshots, chunks) = (list_late_snapshots(), read_objects(cluster, "chunks"));
    late_snapshots.keys().for_each(|path| fs::remove_file(path).unwrap());

    cluster.old.kill_all();
    let mut lost_nodes = cluster.old.list_nodes();
    lost_nodes.retain(|node| *node != NodeId::LogReplica(SURVIVOR));
    lost_nodes.into_iter().for_each(|node| cluster.old.wipe(node).unwrap());
    fs::write(&config_path, config_text).unwrap();
    cluster.old.start_all().unwrap();
    wait_until("the forced recovery succeeds", async || {
        let log_end = query_survivor("log_end")?.to_string();
        let arguments = ["log", "force-recover", "--accept-loss-after", &log_end];
        let output = cluster.create_command(&cluster.old_binary, &arguments).output().unwrap();
        output.status.success().then_some(())
    })
    .await;
    let primary = database.start_node(&cluster.old_binary, &[]);
    primary.endpoint.run_sql(&insert("new", 20_000)).unwrap();
    drop(primary);
    let end = get_saved_position();
    wait_until("the WAL is archived", async || (get_archived_end(cluster) >= end).then_some(()))
        .await;
    cluster.old.kill_all();
    chunks.iter().chain(&late_snapshots).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    Some(database)
}

fn get_archived_end(cluster: &UpgradedCluster) -> u64 {
    let arguments = ["archive", "range", "--json"];
    let output = run_command(&mut cluster.create_command(&cluster.old_binary, &arguments));
    serde_json::from_str::<serde_json::Value>(&output.unwrap()).unwrap()["newest"].as_u64().unwrap()
}

#[tokio::test]
async fn restore_refuses_a_snapshot_of_lost_wal_that_no_record_identifies() {
    let Some(database) = store_late_snapshot_of_lost_wal().await else { return };
    let cluster = &database.cluster;
    // As if no primary had taken over since the recovery.
    read_objects(cluster, "user-files").keys().for_each(|path| fs::remove_file(path).unwrap());
    let position = get_archived_end(cluster).to_string();
    let mut command = cluster.create_command(BINARY, &["restore", "--position", &position]);
    let result = run_command(command.arg("--dir").arg(cluster.directory.path().join("restored")));
    let error = result.unwrap_err().to_string();
    assert!(error.contains("is of WAL that a forced recovery has lost"), "{error}");
}

#[tokio::test]
async fn late_snapshot_of_lost_wal_is_skipped_after_the_upgrade() {
    let Some(database) = store_late_snapshot_of_lost_wal().await else { return };
    database.cluster.start_current_nodes().await;
    for arguments in [&["--read-node"][..], &[]] {
        let node = database.start_node(BINARY, arguments);
        let rows = node.endpoint.run_sql("select kind, count(*) from t group by 1 order by 1");
        assert_eq!(rows.unwrap(), "kept|1\nnew|20000");
    }
}
