//! Timeouts and cancel requests end a statement that waits for page servers.

use std::thread;

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_local_postgres::NodeProcess;

use crate::harness::{
    Session, TestDatabase, WITHOUT_CACHE, assert_error_contains, run_amcheck, wait_until,
};

#[test]
fn statement_timeout_ends_a_read_from_paused_page_servers() -> Result<()> {
    const QUERIES: [&str; 3] = [
        "set local debug_parallel_query = on; select count(*) from t",
        "select count(*) from t",
        "select n from t where n = 30000",
    ];
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off", WITHOUT_CACHE])?;
    primary.endpoint.run_sql(
        "create extension pg_buffercache; create table t (n int primary key);
         insert into t select generate_series(1, 30000)",
    )?;
    let read_node = database.start_node(&["--read-node", "-cio_method=sync", WITHOUT_CACHE])?;
    let nodes = database.cluster.list_nodes();
    let page_servers = &nodes[database.cluster.get_config().log_replicas.len()..];
    for node in [&primary, &read_node] {
        let mut session = Session::connect(&node.endpoint)?;
        QUERIES.iter().try_for_each(|query| session.check_rows(query, "30000"))?;
        session
            .run_sql("select pg_buffercache_evict_relation(unnest('{t,t_pkey}'::regclass[]))")?;
        page_servers.iter().for_each(|&server| database.cluster.pause(server));
        for query in QUERIES {
            let result = session.run_sql(&format!("set local statement_timeout = 300; {query}"));
            assert_error_contains(result, "canceling statement due to statement timeout");
        }
        assert!(!node.read_log().contains("cannot read pages"), "a read ran to its own timeout");
        page_servers.iter().for_each(|&server| database.cluster.resume(server));
        QUERIES.iter().try_for_each(|query| session.check_rows(query, "30000"))?;
    }
    Ok(())
}

/// Splits the first leaf, and reads its right sibling after it has filled the new page.
const SPLIT: &str = "insert into t values (15)";

/// Returns a primary and a session in which [`SPLIT`] needs only the sibling from a page server.
fn prepare_split(database: &TestDatabase) -> Result<(NodeProcess, Session)> {
    let primary =
        database.start_node(&["-cautovacuum=off", "-cfull_page_writes=off", WITHOUT_CACHE])?;
    let warm_up = "insert into t values (1000000); select pg_backend_pid() from t where n = 10";
    primary.endpoint.run_sql(&format!(
        "create table t as select generate_series(10, 50000, 10) n;
         create index i on t (n) with (fillfactor = 100); {warm_up}"
    ))?;
    let path = primary.endpoint.run_sql("select pg_relation_filepath('i')")?;
    let path = primary.get_data_directory().join(path);
    wait_until("the index is swept", || {
        Ok(std::os::unix::fs::MetadataExt::blocks(&path.metadata()?) == 0)
    })?;
    Session::connect(&primary.endpoint)?.run_sql(warm_up)?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql(warm_up)?;
    Ok((primary, session))
}

fn check_index_after_vacuum(database: &TestDatabase, primary: &NodeProcess) -> Result<()> {
    primary.endpoint.run_sql("delete from t where n % 100 = 0; vacuum (index_cleanup on) t")?;
    run_amcheck(&database.start_node(&[])?.endpoint)
}

#[test]
fn btree_split_outlasts_a_cancel_request_and_the_read_timeout() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (primary, mut session) = prepare_split(&database)?;
    let backend = Pid::from_raw(session.run_sql("select pg_backend_pid()")?.parse()?);
    let mut monitor = Session::connect(&primary.endpoint)?;
    let query = format!("select wait_event from pg_stat_activity where pid = {backend}");
    monitor.run_sql(&query)?;
    let nodes = database.cluster.list_nodes();
    let page_servers = &nodes[database.cluster.get_config().log_replicas.len()..];
    page_servers.iter().for_each(|&server| database.cluster.pause(server));
    let insertion = thread::spawn(move || session.run_sql(SPLIT));
    wait_until("the split reads", || Ok(monitor.run_sql(&query)? == "DataFileRead"))?;
    kill(backend, Signal::SIGINT)?;
    wait_until("the read has timed out", || {
        Ok(insertion.is_finished() || primary.read_log().contains("cannot read pages"))
    })?;
    page_servers.iter().for_each(|&server| database.cluster.resume(server));
    if let result @ Err(_) = insertion.join().unwrap() {
        assert_error_contains(result, "canceling statement due to user request");
    }
    check_index_after_vacuum(&database, &primary)
}

#[test]
fn failed_read_in_a_btree_split_stops_the_node() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (mut primary, mut session) = prepare_split(&database)?;
    // The session has read no page, so it has no connection to this socket yet.
    std::fs::remove_file(primary.get_data_directory().join("pages.sock"))?;
    assert!(session.run_sql(SPLIT).is_err());
    assert!(primary.read_log().contains("I/O failed during a change of a page"));
    assert!(!primary.wait_for_exit()?.success());
    check_index_after_vacuum(&database, &database.start_node(&[])?)
}

#[test]
fn redo_outlasts_the_read_timeout() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off", "-cfull_page_writes=off"])?;
    let mut session = Session::connect(&primary.endpoint)?;
    // The in-place update of `pg_class` is never skipped.
    let update_statistics = "insert into t values (1); analyze t";
    session.run_sql("create table t (n int)")?;
    (0..3).try_for_each(|_| session.run_sql(update_statistics).map(drop))?;
    let read_node = database.start_node(&["--read-node", WITHOUT_CACHE])?;
    let nodes = database.cluster.list_nodes();
    let page_servers = &nodes[database.cluster.get_config().log_replicas.len()..];
    page_servers.iter().for_each(|&server| database.cluster.pause(server));
    session.run_sql(update_statistics)?;
    wait_until("the read has timed out", || {
        Ok(read_node.read_log().contains("cannot read pages"))
    })?;
    page_servers.iter().for_each(|&server| database.cluster.resume(server));
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    assert_eq!(read_node.endpoint.run_sql("select count(*) from t")?, "4");
    Ok(())
}
