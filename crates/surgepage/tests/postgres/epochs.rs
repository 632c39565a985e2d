//! Compute nodes that outlast the epoch of their log.

use anyhow::{Context, Result};
use surgepage_client::Client;
use surgepage_local_cluster::NodeId;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::ReplicaStatus;

use crate::harness::{BINARY, TIMEOUT, TestDatabase, wait_until};

fn get_survivor_status(database: &TestDatabase, client: &Client) -> Result<ReplicaStatus> {
    let mut status = database.runtime.block_on(client.get_cluster_status());
    status.log_replicas.remove(0).status.context("log replica 0 does not answer")
}

/// Wipes two log replicas, and recovers the whole log from the third.
pub fn force_recovery(database: &TestDatabase) -> Result<()> {
    let (cluster, client) = (&database.cluster, database.cluster.create_client()?);
    wait_until("log replica 0 has the whole log", || {
        let saved = database.runtime.block_on(client.get_saved_position())?;
        Ok(get_survivor_status(database, &client).is_ok_and(|status| status.saved == saved))
    })?;
    (1..3).try_for_each(|id| cluster.wipe(NodeId::LogReplica(ReplicaId(id))))?;
    force_recovery_from_survivor(database)
}

/// Starts every node, and continues the log of replica 0. The other replicas must be empty.
pub fn force_recovery_from_survivor(database: &TestDatabase) -> Result<()> {
    let (cluster, client) = (&database.cluster, database.cluster.create_client()?);
    cluster.start_all()?;
    wait_until("the forced recovery succeeds", || {
        let Ok(status) = get_survivor_status(database, &client) else { return Ok(false) };
        let mut command = std::process::Command::new(BINARY);
        command.args(["log", "force-recover", "--accept-loss-after", &status.log_end.to_string()]);
        Ok(command.arg("--cluster").arg(cluster.get_config_path()).output()?.status.success())
    })
}

#[test]
fn node_exits_after_a_forced_recovery_of_the_log() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let lsn = primary.endpoint.run_sql("create table t (); select pg_current_wal_flush_lsn()")?;
    let mut node = database.start_node(&["--lsn", &lsn])?;
    drop(primary);
    force_recovery(&database)?;
    wait_until("the node names the cause", || Ok(node.read_log().contains("has ended: a forced")))?;
    assert!(!node.wait_for_exit()?.success());
    Ok(())
}

#[test]
fn forced_recovery_drops_the_slots_of_a_crashed_primary_once() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let create_slot = |name| format!("select pg_create_physical_replication_slot('{name}', true)");
    database.start_node(&[])?.endpoint.run_sql(&create_slot("earlier"))?;
    force_recovery(&database)?;
    database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?;
    database.start_node(&[])?.endpoint.run_sql(&create_slot("later"))?;
    let query = "select slot_name from pg_replication_slots";
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(query)?, "later");
    Ok(())
}
