//! A read node whose last record is a WAL switch.

use std::time::Duration;

use anyhow::Result;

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
