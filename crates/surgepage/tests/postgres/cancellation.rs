//! Timeouts and cancel requests end a statement that waits for page servers.

use anyhow::Result;

use crate::harness::{Session, TestDatabase, WITHOUT_CACHE, assert_error_contains};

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
