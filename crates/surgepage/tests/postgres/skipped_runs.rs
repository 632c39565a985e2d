//! Read nodes replay backlogs of small transactions, whose commits and prunings join skipped runs.

use std::thread;

use anyhow::Result;
use surgepage_postgres_process::Endpoint;

use crate::harness::{Session, TestDatabase, wait_until_true};

/// Runs `script` on `primary` while the replay of `node` is paused, and resumes it.
fn write_backlog(primary: &Endpoint, node: &Endpoint, script: &str) -> Result<()> {
    node.run_sql("select pg_wal_replay_pause()")?;
    wait_until_true(node, "select pg_get_wal_replay_pause_state() = 'paused'")?;
    primary.run_sql(script)?;
    let end = primary.run_sql("select pg_logical_emit_message(false, '', '', true)")?;
    wait_until_true(node, &format!("select pg_last_wal_receive_lsn() >= '{end}'"))?;
    Ok(node.run_sql("select pg_wal_replay_resume()").map(drop)?)
}

#[test]
fn queries_see_a_prefix_of_whole_transactions_during_a_backlog() -> Result<()> {
    const TRANSFERS: &str = "set synchronous_commit = off;
        do $$ declare source int; target int; begin for number in 1..2000 loop
        source = random(1, 4000); target = random(1, 4000);
        update accounts set balance = balance - number, change_count = change_count + 1 where id = source;
        update accounts set balance = balance + number, change_count = change_count + 1 where id = target;
        if number % 7 = 0 then rollback; continue; end if;
        insert into transfers select count + 1 from counter;
        update counter set count = count + 1;
        commit; end loop; end $$";
    const CHECK: &str =
        "select sum(balance), sum(change_count) - 2 * (select count(*) from transfers),
        (select coalesce(max(number), 0) - count(*) from transfers) from accounts";
    const EVICTION: &str = "select from pg_buffercache_evict_all()";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    // Each level has its own form of the commit record.
    for (wal_level, cache_size) in [("replica", "64MiB"), ("logical", "0")] {
        let level_option = format!("-cwal_level={wal_level}");
        let primary = database.start_node(&[&level_option, "-ctrack_commit_timestamp=on"])?;
        let primary = &primary.endpoint;
        primary.run_sql(
            "create extension if not exists pg_buffercache;
             drop table if exists accounts, transfers, counter;
             create table transfers (number int); create table counter as select 0 count;
             create table accounts as
                 select generate_series(1, 4000) id, 0 balance, 0 change_count, repeat('x', 450);
             create index on accounts (id)",
        )?;
        let options = [
            "--read-node",
            "-cshared_buffers=1MB",
            "-cmax_standby_streaming_delay=-1",
            "-ctrack_commit_timestamp=on",
            "--page-cache-size",
            cache_size,
        ];
        let node = database.start_node(&options)?;
        let (node, mut reader) = (&node.endpoint, Session::connect(&node.endpoint)?);
        for _ in 0..3 {
            write_backlog(primary, node, TRANSFERS)?;
            thread::scope(|scope| {
                let replay = scope.spawn(|| node.wait_for_replay(primary));
                while !replay.is_finished() {
                    reader.check_rows(CHECK, "0|0|0")?;
                    reader.run_sql(EVICTION)?;
                }
                anyhow::Ok(replay.join().expect("the thread does not panic")?)
            })?;
            reader.check_rows(CHECK, "0|0|0")?;
        }
        let query =
            "select md5(string_agg(pg_xact_commit_timestamp(xmin)::text, '' order by number))
                     from transfers";
        reader.check_rows(query, &primary.run_sql(query)?)?;
        let query = "select pg_last_xact_replay_timestamp() >= max(pg_xact_commit_timestamp(xmin))
                     from transfers";
        reader.check_rows(query, "t")?;
    }
    Ok(())
}

#[test]
fn pruning_among_small_transactions_cancels_an_older_snapshot() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off"])?;
    primary.endpoint.run_sql("create table t as select 0 n; create table u ()")?;
    let options = ["--read-node", "-chot_standby_feedback=off", "-cmax_standby_streaming_delay=0"];
    let node = database.start_node(&options)?;
    let mut reader = Session::connect(&node.endpoint)?;
    reader.check_rows("begin isolation level repeatable read; select count(*) from u", "0")?;
    // The page fills, and is pruned, once.
    let script = "set synchronous_commit = off; do $$ begin
                  for number in 1..300 loop update t set n = number; commit; end loop; end $$";
    write_backlog(&primary.endpoint, &node.endpoint, script)?;
    node.endpoint.wait_for_replay(&primary.endpoint)?;
    assert!(reader.run_sql("table t").is_err(), "the snapshot has outlasted its row");
    assert!(node.read_log().contains("conflict with recovery"));
    Ok(())
}
