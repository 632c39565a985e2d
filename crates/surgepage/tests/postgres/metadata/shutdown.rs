//! What a clean restart keeps and a crash discards, with a stock server as the oracle.

use anyhow::Result;
use surgepage_postgres_process::TemporaryServer;

use super::{promote_node, shut_down_node};
use crate::harness::{Session, TestDatabase, run_amcheck};

const SCHEMA: &str = "
    create extension pg_stat_statements;
    create unlogged table cache (id serial primary key, location point, tags int[], body text);
    create index on cache using gist (location);
    create index on cache using spgist (body) where id < 0;
    create index on cache using gin (tags);
    create index on cache using hash ((id + 1));
    create index on cache using brin ((id + 2));
    create unlogged sequence unlogged_counter;
    create table payments (id serial)";

const WORKLOAD: &str = "
    select n_tup_ins from pg_stat_user_tables order by relname;
    select calls from pg_stat_statements where query like 'insert into payments%';
    insert into cache (location, tags, body)
        select point(n, n), array[n % 10], repeat('x', case n when 1 then 1000000 else 9 end)
        from generate_series(1, 12000) n;
    insert into payments default values;
    select nextval('unlogged_counter'), max(id) from payments;
    select count(*), max(id), sum(length(body)) from cache;
    set enable_seqscan = off;
    select count(*) from cache where location <@ box '0,0,500,500';
    select count(*) from cache where tags @> '{3}';
    select count(*) from cache where id + 1 = 12500 or id + 2 < 100";

#[test]
fn unlogged_tables_sequences_and_statistics_follow_stock_through_restarts() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let options = [
        "-cshared_buffers=1MB",
        "-cshared_preload_libraries=pg_stat_statements",
        "-ccheckpoint_timeout=1h",
    ];
    let settings = options.map(|option| &option[2..]);
    let mut stock = TemporaryServer::start_new(&database.installation, &settings)?;
    let mut primary = database.start_node(&options)?;
    let script = format!("{SCHEMA}; {WORKLOAD}");
    assert_eq!(primary.endpoint.run_sql(&script)?, stock.endpoint.run_sql(&script)?);
    for is_clean in [true, true, false, true] {
        if is_clean {
            stock.stop()?;
            shut_down_node(&mut primary)?;
        } else {
            stock.stop_immediately()?;
            // The postmaster writes this file in an immediate shutdown, but not in a crash.
            std::fs::remove_file(stock.data_directory.join("pg_stat/pg_stat_statements.stat"))?;
        }
        drop(primary);
        stock.start()?;
        primary = database.start_node(&options)?;
        assert_eq!(primary.endpoint.run_sql(WORKLOAD)?, stock.endpoint.run_sql(WORKLOAD)?);
    }
    run_amcheck(&primary.endpoint)
}

#[test]
fn unlogged_rows_are_restored_only_once() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create unlogged table t as select 1 n")?;
    shut_down_node(&mut primary)?;
    let mut read_node = database.start_node(&["--read-node"])?;
    let primary = database.start_node(&["-cwal_writer_delay=10s"])?;
    Session::connect(&primary.endpoint)?.check_rows("delete from t returning n", "1")?;
    drop(primary);
    let mut primary = database.start_node(&[])?;
    assert_eq!(primary.endpoint.run_sql("insert into t values (2); table t")?, "2");

    // A promoted standby has empty unlogged tables, and the rows from before it never return.
    shut_down_node(&mut primary)?;
    promote_node(&database, &read_node)?;
    assert_eq!(read_node.endpoint.run_sql("insert into t values (3); table t")?, "3");
    shut_down_node(&mut read_node)?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "3");
    Ok(())
}
