//! The oldest xmin of read nodes and stock standbys on the primary.

use anyhow::{Context, Result};
use surgepage_postgres_preload::slot_state::read_slots;

use super::{Failover, NodePair, create_database};
use crate::harness::{Session, wait_until, wait_until_true};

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

/// PostgreSQL itself saves these fields only at a checkpoint.
#[test]
fn first_feedback_of_a_standby_survives_a_failover_without_a_checkpoint() -> Result<()> {
    let Some(database) = create_database(&["checkpoint_timeout = 1h"], |_| {})? else {
        return Ok(());
    };
    let mut nodes = NodePair::start(&database)?;
    for (name, failover) in [("first", Failover::Promotion), ("second", Failover::Kill)] {
        let mut standby = nodes.primary.endpoint.take_base_backup(&["--write-recovery-conf"])?;
        nodes.run_sql(&format!("select pg_create_physical_replication_slot('{name}')"))?;
        standby.append_settings(&[
            &format!("primary_slot_name = '{name}'"),
            "hot_standby_feedback = on",
            "wal_receiver_status_interval = 1s",
        ])?;
        standby.start()?;
        let query = |condition| {
            format!("select {condition} from pg_replication_slots where slot_name = '{name}'")
        };
        wait_until_true(&nodes.primary.endpoint, &query("xmin is not null"))?;
        // The standby reports the `catalog_xmin` of its slots, synchronized or not.
        let mut session = Session::connect(&standby.endpoint)?;
        let creation = std::thread::spawn(move || {
            let call = "select pg_create_logical_replication_slot('decoder', 'pgoutput')";
            session.run_sql(call)
        });
        wait_until("the standby has a logical slot", || {
            nodes.run_sql("select pg_log_standby_snapshot()")?;
            Ok(creation.is_finished())
        })?;
        creation.join().expect("the thread does not panic")?;
        wait_until("the primary has saved the slot", || {
            let slots = read_slots(&nodes.primary.get_data_directory())?;
            let slot = slots.iter().find(|slot| slot.get_name().to_bytes() == name.as_bytes());
            Ok(slot.is_some_and(|slot| !slot.get_xmins().contains(&0)))
        })?;
        // This waits for the save in progress.
        nodes.run_sql("select pg_create_physical_replication_slot('barrier')")?;
        nodes.replace_primary(failover)?;
        let condition = "xmin is not null and catalog_xmin is not null and restart_lsn is not null";
        assert_eq!(nodes.run_sql(&query(condition))?, "t", "{failover:?}");
        nodes.run_sql("select pg_drop_replication_slot('barrier')")?;
    }
    Ok(())
}
