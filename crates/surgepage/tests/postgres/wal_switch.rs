//! Nodes whose last record is a WAL switch.

use std::time::Duration;

use anyhow::{Context, Result};
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::{Session, TestDatabase, WITHOUT_CACHE, wait_until_true};

#[test]
fn read_node_keeps_its_history_after_a_wal_switch() -> Result<()> {
    const HISTORY: Duration = Duration::from_secs(1);
    let Some(database) = TestDatabase::create(|config| config.history = HISTORY)? else {
        return Ok(());
    };
    let primary = database.start_node(&["-cautovacuum=off", "-cbgwriter_delay=10s"])?;
    primary.endpoint.run_sql("create extension pg_buffercache; create table t as select 7")?;
    let read_node = database.start_node(&["--read-node", WITHOUT_CACHE])?;
    let lsn = primary.endpoint.run_sql("select pg_switch_wal()")?;
    wait_until_true(&read_node.endpoint, &format!("select pg_last_wal_replay_lsn() >= '{lsn}'"))?;
    drop(primary);
    // The reads span several renewals of the lease, and several times the history.
    let mut session = Session::connect(&read_node.endpoint)?;
    for _ in 0..15 {
        session.run_sql("select pg_buffercache_evict_relation('t')")?;
        session.check_rows("table t", "7")?;
        std::thread::sleep(HISTORY);
    }
    Ok(())
}

/// Pads a segment of 1 MiB until its last 24 bytes take the switch record. An empty message's record
/// has 51 bytes. Another process's record can interfere, and then the next segment is used.
const SWITCH_AT_SEGMENT_END: &str = "do $$ declare remaining int; begin loop
    remaining := 1048576 - (pg_current_wal_insert_lsn() - '0/0') % 1048576;
    if remaining = 24 then
        exit when (pg_switch_wal() - '0/0') % 1048576 <= 40;
    else
        perform pg_logical_emit_message(false, '',
            repeat('x', case when remaining between 80 and 280 then remaining - 75 else 100 end));
    end if;
end loop; end $$";

#[test]
fn primary_survives_a_switch_record_that_ends_its_segment() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let server = TemporaryServer::create(&installation, &["--wal-segsize=1"])?;
    let database = TestDatabase::import(&server, |_| {})?;
    // With more buffers, the WAL writer has usually initialized the next segment's first page.
    let settings = ["-cautovacuum=off", "-cbgwriter_delay=10s", "-cwal_buffers=64kB"];
    let primary = database.start_node(&settings)?;
    let mut session = Session::connect(&primary.endpoint)?;
    for _ in 0..3 {
        // The WAL writer handles the commit while no record follows.
        (session.run_sql(SWITCH_AT_SEGMENT_END))
            .and_then(|_| session.run_sql("select pg_sleep(0.5)"))
            .with_context(|| primary.read_log())?;
    }
    session.run_sql("create table t as select 7")?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn read_node_takes_over_after_a_switch_record_that_ends_its_segment() -> Result<()> {
    const GET_REMAINDER: &str = "select 1048576 - (pg_current_wal_insert_lsn() - '0/0') % 1048576";
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let server = TemporaryServer::create(&installation, &["--wal-segsize=1"])?;
    let database = TestDatabase::import(&server, |_| {})?;
    let primary = database.start_node(&["-cautovacuum=off", "-cbgwriter_delay=10s"])?;
    let read_node = database.start_node(&["--read-node"])?;
    let mut session = Session::connect(&primary.endpoint)?;
    // The read node must get the switch record alone, and no record may follow it.
    let padding =
        SWITCH_AT_SEGMENT_END.replace("when (pg_switch_wal() - '0/0') % 1048576 <= 40", "");
    loop {
        session.run_sql(&padding)?;
        let lsn = session.run_sql("select pg_current_wal_insert_lsn()")?;
        wait_until_true(
            &read_node.endpoint,
            &format!("select pg_last_wal_replay_lsn() >= '{lsn}'"),
        )?;
        if session.run_sql(GET_REMAINDER)? == "24" {
            break;
        }
    }
    session.run_sql("select pg_switch_wal()")?;
    drop(primary);
    read_node.endpoint.run_sql("set surgepage.read_consistency = 'latest'; select 1")?;
    crate::takeover::promote_node(&database, &read_node)?;
    Ok(read_node.endpoint.run_sql("create table t ()").map(drop)?)
}
