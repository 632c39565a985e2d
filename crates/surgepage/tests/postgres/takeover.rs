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

#[test]
#[should_panic(expected = "known issue: no read node opens")]
fn read_node_opens_after_a_crash_inside_many_subtransactions() {
    let run_scenario = || {
        let Some(database) = TestDatabase::create(|_| {})? else { return Ok(false) };
        let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
        let mut session = Session::connect(&primary.endpoint)?;
        session.run_sql(&format!("begin; create table t (n int); {INSERT_IN_SUBTRANSACTIONS}"))?;
        let checkpoint =
            session.run_sql("checkpoint; select checkpoint_lsn from pg_control_checkpoint()")?;
        wait_until("the snapshot is published", || Ok(primary.read_log().contains(&checkpoint)))?;
        drop(primary);
        let result = database.start_node(&["--read-node"]);
        let has_opened = result.is_ok();
        if !has_opened {
            assert_error_contains(result, "over 64 subtransactions");
        }
        anyhow::Ok(has_opened)
    };
    assert!(run_scenario().unwrap(), "known issue: no read node opens");
}

#[test]
fn fixed_node_opens_and_answers_inside_open_transactions() -> Result<()> {
    let Some(database) = TestDatabase::create(|config| config.history = TIMEOUT)? else {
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
    let checkpoint = primary
        .endpoint
        .run_sql("checkpoint; select checkpoint_lsn from pg_control_checkpoint()")?;
    wait_until("the snapshot is published", || Ok(primary.read_log().contains(&checkpoint)))?;
    let after_checkpoint = mark_position()?;
    // Inside a record, and in the padding and the next header after a segment switch.
    let unaligned_lsns = primary.endpoint.run_sql(
        "select unnest(array[lsn - 3, lsn + 20000, segment_end, segment_end + 40])
         from pg_switch_wal() lsn, lateral (select lsn - (lsn - '0/0') % (1 << 24) + (1 << 24)) ends (segment_end)",
    )?;

    // As a stock standby, a read node cannot open before that transaction ends.
    assert_error_contains(
        database.start_node(&["--read-node", "--timeout=1s"]),
        "did not start within 1s",
    );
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
