//! Manifests that do not belong to the log: those of lost WAL, and those of a failed takeover.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use surgepage_local_cluster::NodeId;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{Installation, TemporaryServer};
use surgepage_protocol::ReplicaId;

use super::restored_stock_files::stream_until_shutdown;
use super::{check_restored_primary, list_objects, publish_snapshot, save_record_after};
use crate::epochs::force_recovery_from_survivor;
use crate::harness::{TIMEOUT, TestDatabase, assert_error_contains, wait_until};

#[test]
fn late_manifests_of_lost_wal_are_ignored_and_deleted() -> Result<()> {
    // No WAL is archived before the loss.
    let Some(database) = TestDatabase::create(|config| {
        config.archive.as_mut().unwrap().upload_interval = Duration::from_secs(3600);
    })?
    else {
        return Ok(());
    };
    let (cluster, client) = (&database.cluster, database.cluster.create_client()?);
    let list_manifests = || -> Result<_> {
        Ok([list_objects(&database, "snapshots")?, list_objects(&database, "user-files")?].concat())
    };
    let primary = database.start_node(&[])?;
    let kept_end = save_record_after(&primary, "create table t as select 'kept' as kind")?;
    publish_snapshot(&primary)?;
    wait_until("log replica 0 has the table", || {
        let status = database.runtime.block_on(client.get_cluster_status()).log_replicas.remove(0);
        Ok(status.status.is_some_and(|status| status.saved >= kept_end))
    })?;
    cluster.kill(NodeId::LogReplica(ReplicaId(0)));
    let kept_manifests = list_manifests()?;
    primary.endpoint.run_sql("insert into t select 'lost' from generate_series(1, 1000)")?;
    primary.endpoint.run_sql("alter system set geqo_effort = 1")?;
    publish_snapshot(&primary)?;
    let lost_end = save_record_after(&primary, "")?;
    drop(primary);
    let mut late_manifests = Vec::new();
    for path in list_manifests()?.into_iter().filter(|path| !kept_manifests.contains(path)) {
        late_manifests.push((fs::read(&path)?, path));
    }
    cluster.kill_all();
    for node in cluster.list_nodes() {
        if node != NodeId::LogReplica(ReplicaId(0)) {
            cluster.wipe(node)?;
        }
    }
    let mut config = cluster.get_config().clone();
    config.archive.as_mut().unwrap().upload_interval = Duration::from_millis(200);
    config.save(&cluster.get_config_path())?;
    force_recovery_from_survivor(&database)?;
    database.runtime.block_on(cluster.wait_until_ready(TIMEOUT))?;

    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("alter system set geqo_effort = 2")?;
    publish_snapshot(&primary)?;
    let script = "insert into t select 'new' from generate_series(1, 10000)";
    let position = save_record_after(&primary, script)?;
    assert!(position > lost_end);
    drop(primary);
    late_manifests.iter().try_for_each(|(bytes, path)| fs::write(path, bytes))?;

    let query = "select kind, count(*) from t group by 1 order by 1; show geqo_effort";
    let expected = "kept|1\nnew|10000\n2";
    check_restored_primary(&database, position, |node| {
        assert_eq!(node.endpoint.run_sql(query)?, expected);
        Ok(())
    })?;
    let primary = database.start_node(&[])?;
    assert_eq!(primary.endpoint.run_sql(query)?, expected);
    wait_until("the late manifests are deleted", || {
        publish_snapshot(&primary)?;
        Ok(late_manifests.iter().all(|(_, path)| !path.exists()))
    })
}

#[test]
fn start_that_fails_after_its_takeover_hides_nothing_of_a_later_stream_end() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    let import_manifests = list_objects(&database, "snapshots")?;
    stream_until_shutdown(&database, &mut server, "create unlogged table t as select 1")?;
    let manifests = list_objects(&database, "snapshots")?.into_iter();
    manifests.filter(|path| !import_manifests.contains(path)).try_for_each(fs::remove_file)?;
    assert_error_contains(database.start_node(&[]), "cannot restore the unlogged tables");
    let mut entries = Vec::new();
    for path in list_objects(&database, "user-files")? {
        entries.push((fs::read(&path)?, path));
    }
    assert!(!entries.is_empty());

    let script = "insert into t values (2); alter system set geqo_effort = 2";
    stream_until_shutdown(&database, &mut server, script)?;
    let check_node = |node: &NodeProcess| {
        assert_eq!(node.endpoint.run_sql("table t; show geqo_effort")?, "1\n2\n2");
        Ok(())
    };
    let position =
        database.runtime.block_on(database.cluster.create_client()?.get_saved_position())?;
    check_restored_primary(&database, position, check_node)?;
    // Earlier releases leave the failed node's entries.
    fs::create_dir_all(entries[0].1.parent().unwrap())?;
    entries.iter().try_for_each(|(bytes, path)| fs::write(path, bytes))?;
    check_node(&database.start_node(&[])?)
}
