//! A node that cannot take over fences nobody, and no command waits without end.

use anyhow::Result;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::request_promotion;

use crate::harness::{
    Session, TIMEOUT, TestDatabase, assert_error_contains, wait_until, wait_until_true,
};

const IS_PAUSED: &str = "select pg_get_wal_replay_pause_state() = 'paused'";
/// More subtransactions than a record of running transactions can list.
const INSERT_IN_SUBTRANSACTIONS: &str = "do $$ begin for n in 1..100 loop
    begin insert into t values (n); exception when others then raise; end; end loop; end $$";

pub fn promote_node(database: &TestDatabase, node: &NodeProcess) -> Result<()> {
    let promotion = request_promotion(&node.endpoint.socket_directory);
    database.runtime.block_on(async { tokio::time::timeout(TIMEOUT, promotion).await })??;
    Ok(())
}

#[test]
fn promotion_ends_a_pause_a_delay_and_a_conflict_of_replay() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create table t as select 1 n")?;
    let read_node = database.start_node(&[
        "--read-node",
        "-crecovery_min_apply_delay=1h",
        "-cmax_standby_streaming_delay=-1",
        "-cwal_receiver_status_interval=0",
    ])?;
    let mut reader = Session::connect(&read_node.endpoint)?;
    reader.run_sql("select pg_wal_replay_pause(); begin; lock t in access share mode")?;
    // This is more than a read node receives ahead of its replay.
    primary.endpoint.run_sql(
        "truncate t;
         select count(pg_logical_emit_message(true, '', repeat('x', 1 << 20)))
             from generate_series(1, 270);
         insert into t values (2)",
    )?;
    wait_until_true(&read_node.endpoint, IS_PAUSED)?;
    promote_node(&database, &read_node)?;
    assert_eq!(read_node.endpoint.run_sql("insert into t values (3); select sum(n) from t")?, "5");
    Ok(())
}

#[test]
fn node_with_lower_limits_than_the_primary_causes_no_outage() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let read_node = database.start_node(&["--read-node"])?;
    let primary = database.start_node(&["-cmax_prepared_transactions=2"])?;
    wait_until_true(&read_node.endpoint, IS_PAUSED)?;
    assert_error_contains(promote_node(&database, &read_node), "max_prepared_transactions is 0");
    primary.endpoint.run_sql("begin; create table t as select 1; prepare transaction 'a'")?;

    let primary = database.start_node(&[])?;
    assert_eq!(primary.endpoint.run_sql("commit prepared 'a'; select * from t")?, "1");
    Ok(())
}

/// Makes later nodes start from a checkpoint that follows every open transaction's changes.
fn publish_checkpoint(primary: &NodeProcess) -> Result<()> {
    let script = "checkpoint; select checkpoint_lsn from pg_control_checkpoint()";
    let checkpoint = primary.endpoint.run_sql(script)?;
    wait_until("the snapshot is published", || Ok(primary.read_log().contains(&checkpoint)))
}

#[test]
fn read_node_opens_after_a_crash_inside_many_subtransactions() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    primary.endpoint.run_sql("create table t as select 0 n")?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql(&format!("begin; {INSERT_IN_SUBTRANSACTIONS}"))?;
    publish_checkpoint(&primary)?;
    drop(primary);
    let read_node = database.start_node(&["--read-node"])?;
    assert_eq!(read_node.endpoint.run_sql("select count(*) from t")?, "1");
    promote_node(&database, &read_node)?;
    assert_eq!(read_node.endpoint.run_sql("insert into t values (0); table t")?, "0\n0");
    Ok(())
}

#[test]
fn promotion_ends_a_crashed_subtransaction_beside_prepared_ones() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let settings = ["-cmax_prepared_transactions=2", "-ccheckpoint_timeout=1h"];
    let primary = database.start_node(&settings)?;
    primary.endpoint.run_sql(&format!(
        "create table t (n int); create table jobs as select 1 n;
         begin; {INSERT_IN_SUBTRANSACTIONS}; prepare transaction 'a'"
    ))?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql("begin; savepoint s; update jobs set n = 2")?;
    publish_checkpoint(&primary)?;
    let read_node = database.start_node(&[settings[0], "--read-node"])?;
    assert_eq!(read_node.endpoint.run_sql("select count(*) from t")?, "0");
    drop(primary);
    promote_node(&database, &read_node)?;
    let script = "select n from jobs for update skip locked; select count(*) from t;
                  commit prepared 'a'; select count(*) from t";
    assert_eq!(read_node.endpoint.run_sql(script)?, "1\n0\n100");
    Ok(())
}

#[test]
fn read_node_that_opens_inside_many_subtransactions_sees_whole_transactions() -> Result<()> {
    const COUNT: &str = "select count(*) from t";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let settings = ["-cmax_prepared_transactions=2", "-ccheckpoint_timeout=1h"];
    let primary = database.start_node(&settings)?;
    primary.endpoint.run_sql("create table t (n int)")?;
    // Each transaction, oldest first, with its end and the rows that are visible after it.
    let mut steps = Vec::new();
    for (end, row_count) in [
        ("commit", 200),
        ("rollback", 200),
        ("commit", 100),
        ("prepare transaction 'a'; commit prepared 'a'", 300),
        ("prepare transaction 'b'", 300),
        ("", 300),
    ] {
        let mut session = Session::connect(&primary.endpoint)?;
        session.run_sql(&format!("begin; {INSERT_IN_SUBTRANSACTIONS}"))?;
        steps.push((session, end, row_count));
    }
    publish_checkpoint(&primary)?;
    let read_node = database.start_node(&[settings[0], "--read-node"])?;
    let mut snapshots = Vec::new();
    let mut take_snapshot = |primary: &NodeProcess, row_count: u32| {
        primary.endpoint.run_sql("select pg_logical_emit_message(true, '', '')")?;
        read_node.endpoint.wait_for_replay(&primary.endpoint)?;
        let mut reader = Session::connect(&read_node.endpoint)?;
        reader.run_sql("begin isolation level repeatable read")?;
        snapshots.push((reader, row_count.to_string()));
        snapshots.iter_mut().try_for_each(|(reader, expected)| reader.check_rows(COUNT, expected))
    };
    take_snapshot(&primary, 0)?;
    for index in [2, 0, 1, 3, 4] {
        let (session, end, row_count) = &mut steps[index];
        end.split(';').try_for_each(|statement| session.run_sql(statement).map(drop))?;
        take_snapshot(&primary, *row_count)?;
    }
    let primary = database.start_node(&settings)?;
    take_snapshot(&primary, 300)?;
    primary.endpoint.run_sql("commit prepared 'b'")?;
    take_snapshot(&primary, 400)
}

#[test]
fn fixed_node_opens_and_answers_inside_open_transactions() -> Result<()> {
    // The positions must stay readable through the starts of six nodes.
    let Some(database) = TestDatabase::create(|config| config.history = 20 * TIMEOUT)? else {
        return Ok(());
    };
    let primary =
        database.start_node(&["-cmax_prepared_transactions=2", "-ccheckpoint_timeout=1h"])?;
    primary.endpoint.run_sql(
        "create table t (n int primary key); insert into t values (0);
         create table dropped as select 1; create table truncated as select 1;
         begin; truncate truncated; prepare transaction 'a'",
    )?;
    let mark_position =
        || primary.endpoint.run_sql("select pg_logical_emit_message(false, '', '', true)");
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql(&format!("begin; drop table dropped; {INSERT_IN_SUBTRANSACTIONS}"))?;
    let before_checkpoint = mark_position()?;
    publish_checkpoint(&primary)?;
    let after_checkpoint = mark_position()?;
    // Inside a record, and in the padding and the next header after a segment switch.
    let unaligned_lsns = primary.endpoint.run_sql(
        "select unnest(array[lsn - 3, lsn + 20000, segment_end, segment_end + 40])
         from pg_switch_wal() lsn, lateral (select lsn - (lsn - '0/0') % (1 << 24) + (1 << 24)) ends (segment_end)",
    )?;

    session.run_sql("commit")?;
    primary.endpoint.run_sql("commit prepared 'a'; vacuum")?;
    for lsn in [&*before_checkpoint, &after_checkpoint].into_iter().chain(unaligned_lsns.lines()) {
        let node = database.start_node(&["--lsn", lsn])?;
        let counts = node.endpoint.run_sql(
            "set lock_timeout = '10s'; select count(*) from t; select count(*) from dropped, truncated",
        )?;
        assert_eq!(counts, "1\n1");
    }
    Ok(())
}
