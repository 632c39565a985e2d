//! The read nodes' oldest xmin on the primary.

use anyhow::{Context, Result};

use super::{Failover, NodePair, create_database};
use crate::harness::{Session, wait_until_true};

#[test]
fn long_query_survives_failovers_while_all_slots_are_in_use() -> Result<()> {
    let settings = ["max_replication_slots = 1", "max_standby_streaming_delay = 0"];
    let Some(database) = create_database(&settings, |_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let read_node = database.start_node(&["--read-node", "-chot_standby_feedback=off"])?;
    let mut nodes = NodePair { database: &database, primary, read_node };
    nodes.run_sql(
        "select pg_create_physical_replication_slot('only');
         create table t as select generate_series(1, 1000) n",
    )?;
    let query_node = database.start_node(&["--read-node"])?;
    let mut session = Session::connect(&query_node.endpoint)?;
    session.run_sql("begin isolation level repeatable read; select 1")?;
    wait_until_true(
        &nodes.primary.endpoint,
        "select backend_xmin is not null from pg_stat_activity
         where backend_type = 'surgepage heartbeat'",
    )?;
    for failover in
        [None, Some(Failover::Kill), Some(Failover::CleanRestart), Some(Failover::Promotion)]
    {
        failover.map_or(Ok(()), |failover| nodes.replace_primary(failover))?;
        let mut primary_session = Session::connect(&nodes.primary.endpoint)?;
        primary_session.run_sql(
            "select pg_terminate_backend(pid, 200) from pg_stat_activity
             where backend_type = 'surgepage heartbeat'",
        )?;
        primary_session.run_sql("update t set n = n + 1")?;
        primary_session.run_sql("vacuum (truncate off) t")?;
        query_node.endpoint.wait_for_replay(&nodes.primary.endpoint)?;
        session
            .check_rows("select sum(n) from t", "500500")
            .with_context(|| format!("{failover:?}"))?;
    }
    Ok(())
}
