//! Unlogged indexes whose pages have real LSNs.

use anyhow::{Context, Result};
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::{Session, TestDatabase, WITHOUT_CACHE, wait_until};

/// The method of each index, its column, and a condition that one row meets.
const INDEXES: [(&str, &str, &str); 6] = [
    ("btree", "a", "a = 7"),
    ("hash", "b", "b = 7"),
    ("brin", "c", "c = 7"),
    ("gin", "d", "d @> '{7}'"),
    ("gist", "e", "e <@ box '7,7,7,7'"),
    ("spgist", "f", "f = '7'"),
];

#[test]
fn imported_unlogged_indexes_survive_evictions_and_copies() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    let definitions =
        INDEXES.map(|(method, column, _)| format!("create index on t using {method} ({column});"));
    server.endpoint.run_sql(&format!(
        "create extension pg_buffercache;
         create unlogged table t (a int, b int, c int, d int[], e point, f text); {}",
        definitions.concat()
    ))?;
    // Crash recovery copies each init fork, with its LSNs.
    server.stop_immediately()?;
    server.start()?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    let primary = database.start_node(&[WITHOUT_CACHE, "-callow_in_place_tablespaces=on"])?;
    let queries = INDEXES.map(|(_, _, condition)| format!("select a from t where {condition};"));
    for change in [
        "insert into t select n, n, n, array[n], point(n, n), n from generate_series(1, 5000) n",
        "create tablespace other location '';
         alter index all in tablespace pg_default set tablespace other",
        "create database copied template postgres; \\connect copied\n",
    ] {
        let rows = primary.endpoint.run_sql(&format!(
            "{change}; select from pg_buffercache_evict_all(); set enable_seqscan = off; {}",
            queries.concat()
        ));
        assert_eq!(rows.context(change)?.trim(), ["7"; 6].join("\n"), "{change}");
    }
    Ok(())
}

#[test]
fn init_fork_survives_a_checkpoint_between_its_records() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut command = database.create_command("start");
    command.env("SURGEPAGE_TEST_PAUSE_FILE", "pause").arg("-ccheckpoint_timeout=1h");
    let primary = NodeProcess::start(command, &database.installation)?;
    let read_node = database.start_node(&["--read-node"])?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql("create unlogged table t (n int)")?;
    let pause_path = primary.get_data_directory().join("pause");
    std::fs::write(&pause_path, "")?;
    let build = std::thread::spawn(move || session.run_sql("create index on t using hash (n)"));
    let query =
        "select count(*) from pg_ls_dir('base/5') name, pg_stat_file('base/5/' || name, true)
                 where name like '%init' and size = 16384";
    wait_until("the init fork has two pages", || Ok(primary.endpoint.run_sql(query)? == "1"))?;
    let checkpoint = primary
        .endpoint
        .run_sql("checkpoint; select checkpoint_lsn from pg_control_checkpoint()")?;
    wait_until("the snapshot is published", || Ok(primary.read_log().contains(&checkpoint)))?;
    std::fs::remove_file(pause_path)?;
    build.join().unwrap()?;
    drop(primary);
    let script = "insert into t select generate_series(1, 100); select count(*) from t";
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(script)?, "100");
    crate::takeover::promote_node(&database, &read_node)?;
    assert_eq!(read_node.endpoint.run_sql(script)?, "100");
    Ok(())
}

/// PostgreSQL writes no WAL for the init fork of this index.
#[test]
fn unlogged_bloom_index_survives_a_crash_and_a_promotion() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    let read_node = database.start_node(&["--read-node"])?;
    primary.endpoint.run_sql(
        "create extension bloom; create unlogged table t (n int); create index on t using bloom (n);
         begin; savepoint a; create index on t using bloom (n); rollback to a;
         create index dropped on t using bloom (n); drop index dropped;
         create index on t using bloom (n); commit;
         create index concurrently on t using bloom (n);
         create index rebuilt on t using bloom (n); reindex index concurrently rebuilt",
    )?;
    drop(primary);
    let script = "insert into t select generate_series(1, 100); set enable_seqscan = off;
         select n from t where n = 7";
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(script)?, "7");
    crate::takeover::promote_node(&database, &read_node)?;
    assert_eq!(read_node.endpoint.run_sql(script)?, "7");
    Ok(())
}
