//! `surgepage.read_consistency = 'latest'`.

mod comparison;
mod connection;

use anyhow::Result;
use surgepage_postgres_compute::request_promotion;

use crate::harness::{Session, TestDatabase, assert_error_contains, wait_until_true};

const SET_LATEST: &str = "set surgepage.read_consistency = 'latest'";

/// Without a wait, every read that follows a commit at once misses it.
const DELAYED_READ_NODE: [&str; 2] = ["--read-node", "-crecovery_min_apply_delay=30ms"];

#[test]
fn each_kind_of_statement_sees_the_last_commit_through_a_promotion() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create table t as select 0 n")?;
    let (successor, node) =
        (database.start_node(&["--read-node"])?, database.start_node(&DELAYED_READ_NODE)?);
    let (mut writer, mut reader) =
        (Session::connect(&primary.endpoint)?, Session::connect(&node.endpoint)?);
    let mut config = postgres::Config::new();
    config.host_path(&node.endpoint.socket_directory).user("postgres");
    let mut client =
        config.options("-c surgepage.read_consistency=latest").connect(postgres::NoTls)?;
    let statement = client.prepare("select n from t")?;
    let long_comment = format!("/* {} */", "x".repeat(100_000));
    let mut values = 1..;
    for round in 0..2 {
        let mut commit_value = || -> Result<i32> {
            let value = values.next().unwrap();
            writer.run_sql(&format!("update t set n = {value}")).map(|_| value)
        };
        for script in [
            &format!("{SET_LATEST}; select n from t"),
            "select n from t",
            &format!("{long_comment} select n from t"),
            "begin isolation level repeatable read; select n from t; commit; begin",
            "select n from t",
            "select n from t; commit; reset surgepage.read_consistency",
        ] {
            let value = commit_value()?;
            reader.check_rows(script, &value.to_string())?;
        }
        // PostgreSQL changes to a generic plan after five executions.
        for _ in 0..7 {
            let value = commit_value()?;
            assert_eq!(client.query_one(&statement, &[])?.get::<_, i32>(0), value);
        }
        writer.run_sql(&format!("create table t{round} as select 1 n"))?;
        assert_eq!(client.query(&format!("select n from t{round}"), &[])?.len(), 1);
        // The log now ends before the padding of a segment.
        writer.run_sql("select pg_switch_wal()")?;
        client.query_one(&statement, &[])?;
        if round == 0 {
            database.runtime.block_on(request_promotion(&successor.endpoint.socket_directory))?;
            writer = Session::connect(&successor.endpoint)?;
            writer.check_rows(&format!("{SET_LATEST}; select count(*) from t"), "1")?;
        }
    }
    Ok(())
}

#[test]
fn statement_fails_if_the_node_cannot_reach_the_end_of_the_log() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let lsn =
        primary.endpoint.run_sql("create table t as select 0 n; select pg_current_wal_lsn()")?;
    let fixed_node = database.start_node(&["--lsn", &lsn])?;
    let result = fixed_node.endpoint.run_sql(&format!("{SET_LATEST}; select n from t"));
    assert_error_contains(result, "the node is at a fixed position");

    let node = database.start_node(&["--read-node"])?;
    node.endpoint.run_sql("select pg_wal_replay_pause()")?;
    wait_until_true(&node.endpoint, "select pg_get_wal_replay_pause_state() = 'paused'")?;
    primary.endpoint.run_sql("update t set n = 1")?;
    let mut reader = Session::connect(&node.endpoint)?;
    reader.check_rows("select n from t; set statement_timeout = '2s'", "0")?;
    let result = reader.run_sql(&format!("{SET_LATEST}; select n from t"));
    assert_error_contains(result, "canceling statement");
    reader.run_sql("set statement_timeout = 0")?;
    node.endpoint.run_sql("select pg_wal_replay_resume()")?;
    reader.check_rows(&format!("{SET_LATEST}; select n from t"), "1")?;

    reader.run_sql("set statement_timeout = '500ms'")?;
    database.cluster.kill_all();
    assert_error_contains(reader.run_sql("select 1"), "the log did not answer in time");
    Ok(())
}

#[test]
fn transaction_whose_lock_blocks_replay_does_not_wait_for_replay() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create table t as select 0 n")?;
    let node = database.start_node(&["--read-node"])?;
    let mut reader = Session::connect(&node.endpoint)?;
    reader.run_sql(SET_LATEST)?;

    reader.check_rows("begin; select n from t", "0")?;
    primary.endpoint.run_sql("truncate t; insert into t values (1)")?;
    reader.run_sql("commit")?;

    reader.check_rows("begin; select n from t", "1")?;
    primary.endpoint.run_sql("truncate t; insert into t values (2)")?;
    let result = reader.run_sql("select n from t");
    assert_error_contains(result, "replay waits for a lock of this transaction");
    reader.run_sql("rollback")?;
    reader.check_rows("select n from t", "2")
}

#[test]
fn transaction_whose_snapshot_or_pin_blocks_replay_does_not_wait_for_replay() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off"])?;
    let primary = &primary.endpoint;
    primary.run_sql("create table t as select generate_series(1, 10) n")?;
    let node = database.start_node(&["--read-node", "-chot_standby_feedback=off"])?;
    let mut reader = Session::connect(&node.endpoint)?;
    reader.run_sql(SET_LATEST)?;

    reader.check_rows("begin isolation level repeatable read; select count(*) from t", "10")?;
    primary.run_sql("delete from t where n > 5; vacuum t; create table u ()")?;
    let result = reader.run_sql("select count(*) from t");
    assert_error_contains(result, "replay waits for a snapshot of this transaction");
    reader.run_sql("rollback")?;

    // The removal of an aborted row conflicts with no snapshot.
    primary.run_sql("begin; insert into t values (6); rollback; drop table u")?;
    reader.check_rows("begin; declare c cursor for table t; fetch c", "1")?;
    primary.run_sql("vacuum t; create table u ()")?;
    assert_error_contains(reader.run_sql("fetch c"), "waits for a buffer pin of this transaction");
    reader.run_sql("rollback")?;
    reader.check_rows("select count(*) from t", "5")
}
