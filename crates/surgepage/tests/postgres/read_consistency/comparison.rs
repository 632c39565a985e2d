//! A statement returns the primary's result, 40001 or 57014, and its wait never stops replay.

use anyhow::Result;
use surgepage_postgres_process::Endpoint;

use super::connection::PipelinedConnection;
use crate::harness::{Session, TestDatabase, wait_until, wait_until_true};

const LATEST: &str = "-csurgepage.read_consistency=latest";
const ISOLATION_LEVELS: [&str; 2] = ["read committed", "repeatable read"];
const CONNECTION_KINDS: [&[&str]; 2] = [&[], &["replication", "database"]];

fn pause_replay(node: &Endpoint) -> Result<()> {
    node.run_sql("select pg_wal_replay_pause()")?;
    wait_until_true(node, "select pg_get_wal_replay_pause_state() = 'paused'")
}

#[test]
fn first_and_later_statements_of_each_kind_of_connection_see_the_last_commit() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let mut writer = Session::connect(&primary.endpoint)?;
    writer.run_sql("create table t as select 0 n")?;
    writer.run_sql(
        "create function read_table() returns event_trigger language plpgsql
             as 'begin perform from t; end';
         create event trigger on_login on login execute function read_table()",
    )?;
    let options = ["--read-node", "-crecovery_min_apply_delay=200ms", LATEST];
    let node = database.start_node(&options)?;
    let other_node = database.start_node(&options[..2])?;
    let sources: [(_, &[&str]); 2] = [(&node, &[]), (&other_node, &["options", LATEST])];
    for (node, setting) in sources {
        for kind in CONNECTION_KINDS {
            let mut reader = PipelinedConnection::open(&node.endpoint, &[kind, setting].concat())?;
            for _ in 0..2 {
                let expected = writer.run_sql("update t set n = n + 1 returning n")?;
                assert_eq!(reader.run_query("table t")?, expected, "{kind:?}, {setting:?}");
            }
        }
    }
    Ok(())
}

#[test]
fn failed_wait_hides_the_old_catalog_and_the_old_snapshot() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let mut writer = Session::connect(&primary.endpoint)?;
    writer.run_sql("create table t as select 0 n")?;
    let node = database.start_node(&["--read-node"])?;
    let node = &node.endpoint;
    let cases =
        CONNECTION_KINDS.iter().flat_map(|kind| ISOLATION_LEVELS.map(|level| (kind, level)));
    for (index, (kind, level)) in cases.enumerate() {
        let mut reader =
            PipelinedConnection::open(node, &[kind, &["options", LATEST][..]].concat())?;
        reader.run_query("set statement_timeout = '300ms'")?;
        pause_replay(node)?;
        let expected = writer.run_sql(&format!(
            "alter table t add c{index} int; create table t{index} ();
             create function f{index}() returns int return 1; update t set n = n + 1 returning n"
        ))?;
        let queries = [
            &format!("select c{index} from t"),
            &format!("table t{index}"),
            &format!("select f{index}()"),
            &format!("copy t{index} to stdout"),
            "select n from t",
        ];
        assert_eq!(reader.run_queries(&queries)?, ["!57014"; 5], "{kind:?}");
        if kind.is_empty() {
            assert_eq!(reader.prepare_query("table t")?, "!57014");
        }
        // One wait precedes these queries. The timeout can also cancel the first two.
        let begin = format!("begin isolation level {level}; savepoint s; select n from t");
        wait_until("only the select fails", || {
            let results = reader.run_queries(&["rollback", "set statement_timeout = 0", &begin])?;
            assert!(results[2].starts_with('!'), "{results:?}");
            Ok(results == ["", "", "!57014"])
        })?;
        node.run_sql("select pg_wal_replay_resume()")?;
        let retry_result = if level == "read committed" { &expected } else { "!40001" };
        for _ in 0..2 {
            assert_eq!(reader.run_query("rollback to s; select n from t")?, retry_result);
        }
        let begin = format!("rollback; begin isolation level {level}; select n from t");
        assert_eq!(reader.run_query(&begin)?, expected);
        assert_eq!(reader.run_query("select n from t")?, expected);
        assert_eq!(reader.run_query("table missing")?, "!42P01");
    }
    Ok(())
}

/// Replay would wait without a limit here, so only the session's own check ends each conflict.
#[test]
fn each_kind_of_conflict_ends_the_wait_of_only_the_conflicting_session() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off", "-callow_in_place_tablespaces=on"])?;
    let primary = &primary.endpoint;
    primary.run_sql("create table t as select 0 n; create table u ()")?;
    let options = ["--read-node", "-chot_standby_feedback=off", "-cmax_standby_streaming_delay=-1"];
    let node = database.start_node(&options)?;
    let node = &node.endpoint;
    let open_reader = |name| {
        let options = format!("{LATEST} -cstatement_timeout=1h");
        PipelinedConnection::open(node, &["database", name, "options", &options])
    };
    let wait_for_conflict = |event: &str| {
        let condition = format!("backend_type = 'startup' and wait_event = '{event}'");
        wait_until_true(
            node,
            &format!("select count(*) = 1 from pg_stat_activity where {condition}"),
        )
    };
    for (index, level) in ISOLATION_LEVELS.into_iter().enumerate() {
        let (mut reader, begin) =
            (open_reader("postgres")?, format!("begin isolation level {level}"));
        reader.run_queries(&[&begin, "table u"])?;
        primary.run_sql(&format!("alter table u add c{index} int"))?;
        assert_eq!(reader.run_query(&format!("select c{index} from u"))?, "!40001");
        reader.run_query("rollback")?;

        // Replay meets the snapshot of a statement that then ends.
        let mut lock_holder = Session::connect(node)?;
        lock_holder.run_sql("select pg_advisory_lock(1)")?;
        reader.run_query(&begin)?;
        reader.send_queries(&["select pg_advisory_xact_lock(1)"])?;
        wait_until_true(node, "select count(*) = 1 from pg_locks where not granted")?;
        primary.run_sql("update t set n = n + 1; vacuum (truncate off) t; create table v ()")?;
        wait_for_conflict("RecoveryConflictSnapshot")?;
        drop(lock_holder);
        assert_eq!(reader.read_result()?, "");
        assert_eq!(reader.run_query("table t")?, "!40001", "{level}");
        reader.run_query("rollback")?;

        primary.run_sql("drop table v; create tablespace s location ''")?;
        let spill = "set local temp_tablespaces = s; set local work_mem = 64;
            declare c cursor for select generate_series(1, 100000) order by 1 desc; fetch c";
        assert_eq!(reader.run_queries(&[&begin, spill])?[1], "100000");
        primary.run_sql("drop tablespace s")?;
        assert_eq!(reader.run_query("fetch c")?, "!40001", "{level}");
        reader.run_query("rollback")?;
    }

    // Replay does not wait for a transaction between two statements.
    let (mut reader, mut blocker) = (open_reader("postgres")?, Session::connect(node)?);
    reader.run_query("begin; select 1; set local statement_timeout = '300ms'")?;
    blocker.run_sql("begin isolation level repeatable read; select 1")?;
    primary.run_sql("update t set n = 7; vacuum (truncate off) t; create database d")?;
    wait_for_conflict("RecoveryConflictSnapshot")?;
    assert_eq!(reader.run_query("table t")?, "!57014");
    drop(blocker);

    node.wait_for_replay(primary)?;
    let mut dropped_reader = open_reader("d")?;
    dropped_reader.run_query("select 1")?;
    pause_replay(node)?;
    primary.run_sql("drop database d")?;
    dropped_reader.send_queries(&["select 1"])?;
    node.run_sql("select pg_wal_replay_resume()")?;
    assert_eq!(dropped_reader.read_result()?, "!57P04");
    Ok(())
}

#[test]
fn wait_counts_toward_no_idle_timeout() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let node = database.start_node(&["--read-node", "-crecovery_min_apply_delay=5s"])?;
    primary.endpoint.run_sql("create table t as select 7")?;
    let options = format!("{LATEST} -cidle_session_timeout=2s");
    let mut reader = PipelinedConnection::open(&node.endpoint, &["options", &options])?;
    assert_eq!(reader.run_query("table t")?, "7");
    // The timeout still ends the session afterwards.
    let query = "select count(*) = 1 from pg_stat_activity where backend_type = 'client backend'";
    wait_until_true(&node.endpoint, query)
}
