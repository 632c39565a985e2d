//! Unlogged indexes whose pages have real LSNs.

use anyhow::{Context, Result};
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::{TestDatabase, WITHOUT_CACHE};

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
