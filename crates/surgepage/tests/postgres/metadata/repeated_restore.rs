//! A restore that repeats an interrupted one.

use std::process::Command;

use anyhow::{Context, Result};
use surgepage_local_cluster::LocalCluster;
use surgepage_local_postgres::NodeProcess;

use super::{
    list_objects, publish_snapshot, run_cluster_command, save_record_after, wait_until_restorable,
};
use crate::harness::{BINARY, TIMEOUT, TestDatabase, assert_error_contains, wait_until};

#[test]
fn repeated_restore_leaves_no_gap_in_the_wal_before_its_snapshot() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    publish_snapshot(&primary)?;
    let earlier_manifests = list_objects(&database, "snapshots")?;
    for _ in 0..3 {
        primary.endpoint.run_sql("create table t (); drop table t; select pg_switch_wal()")?;
    }
    publish_snapshot(&primary)?;
    let position = save_record_after(&primary, "create table t as select 7")?;
    drop(primary);
    wait_until_restorable(&database, position)?;
    let directory = tempfile::tempdir()?;
    let path = directory.path().to_str().context("the path is not UTF-8")?;
    let arguments = ["restore", "--position", &position.to_string(), "--dir", path];

    // The first restore sees only older snapshots, and fails at the second object of their WAL.
    let mut manifests = list_objects(&database, "snapshots")?;
    manifests.retain(|path| !earlier_manifests.contains(path));
    let contents = manifests.iter().map(std::fs::read).collect::<Result<Vec<_>, _>>()?;
    manifests.iter().try_for_each(std::fs::remove_file)?;
    run_cluster_command(&database, &arguments)?;
    let mut cluster = LocalCluster::open(BINARY.as_ref(), directory.path())?;
    let config = cluster.get_config();
    let archive_url = &config.archive.as_ref().context("the cluster has no archive")?.url;
    let objects = std::path::Path::new(archive_url.trim_start_matches("file://"))
        .join(format!("objects/postgres/{}", config.cluster_id));
    let wal_paths = objects.join("initial-wal").read_dir()?.map(|entry| Ok(entry?.path()));
    let mut wal_paths = wal_paths.collect::<Result<Vec<_>>>()?;
    wal_paths.sort();
    wal_paths[2..].iter().try_for_each(std::fs::remove_file)?;
    for name in ["snapshots", "mirror"] {
        std::fs::remove_dir_all(objects.join(name))?;
    }

    manifests.iter().zip(contents).try_for_each(|(path, bytes)| std::fs::write(path, bytes))?;
    run_cluster_command(&database, &arguments)?;
    cluster.replace_ports()?;
    cluster.start_all()?;
    database.runtime.block_on(cluster.wait_until_ready(TIMEOUT))?;
    let mut command = Command::new(BINARY);
    command.args(["postgres", "start", "-cwal_keep_size=1GB", "--cluster"]);
    command.arg(cluster.get_config_path());
    let primary = NodeProcess::start(command, &database.installation)?;
    assert_eq!(primary.endpoint.run_sql("table t")?, "7");
    assert!(!primary.read_log().contains("has no WAL at"), "{}", primary.read_log());
    Ok(())
}

#[test]
fn repeated_restore_keeps_its_position_and_adds_the_metadata_of_a_started_cluster() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off"])?;
    primary.endpoint.run_sql("create table t as select 7")?;
    let time = primary.endpoint.run_sql("select clock_timestamp()")?;
    let directory = tempfile::tempdir()?;
    let path = directory.path().to_str().context("the path is not UTF-8")?;
    let arguments = ["restore", "--at", &time, "--dir", path];
    run_cluster_command(&database, &[&arguments[..], &["--no-wait"]].concat())?;
    save_record_after(&primary, "insert into t values (8)")?;
    run_cluster_command(&database, &[&arguments[..], &["--no-wait"]].concat())?;

    // The upload was interrupted before the snapshot, and the nodes have completed the copy since.
    let mut cluster = LocalCluster::open(BINARY.as_ref(), directory.path())?;
    let archive_path = directory.path().join("archive");
    let objects =
        archive_path.join(format!("objects/postgres/{}", cluster.get_config().cluster_id));
    for name in ["snapshots", "mirror"] {
        std::fs::remove_dir_all(objects.join(name))?;
    }
    cluster.replace_ports()?;
    cluster.start_all()?;
    database.runtime.block_on(cluster.wait_until_ready(TIMEOUT))?;
    wait_until("the copy is complete", || {
        Ok(["owners", "import-complete"].iter().all(|name| archive_path.join(name).exists()))
    })?;
    assert_error_contains(run_cluster_command(&database, &arguments), "uploaded PostgreSQL's");
    let mut command = Command::new(BINARY);
    command.args(["postgres", "start", "--cluster"]).arg(cluster.get_config_path());
    let primary = NodeProcess::start(command, &database.installation)?;
    assert_eq!(primary.endpoint.run_sql("table t")?, "7");
    Ok(())
}
