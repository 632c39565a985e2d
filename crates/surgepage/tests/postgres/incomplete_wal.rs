//! Pages that PostgreSQL's own WAL describes incompletely.

use std::fs;

use anyhow::Result;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::{Session, TestDatabase, assert_error_contains, wait_until};

/// Copies a database with a BRIN index and a sequence, rewrites another sequence, and uses both.
pub const COPY_SCRIPT: &str = "
    create database original; \\connect original
    create extension pageinspect; create extension pg_visibility;
    create table copied (id serial); insert into copied select from generate_series(1, 1000);
    create index summaries on copied using brin (id) with (pages_per_range = 1); vacuum copied;
    \\connect postgres
    create database copy template original; \\connect copy
    create unlogged table rewritten (id serial); insert into rewritten default values;
    alter table rewritten set logged;
    insert into copied default values; insert into rewritten default values";

/// Returns the number of duplicate ids of each table, and of ranges in the index's range map.
pub const COPY_QUERY: &str = "\\connect copy
    insert into copied default values; insert into rewritten default values;
    select count(*) - count(distinct id) from copied;
    select count(*) - count(distinct id) from rewritten;
    select count(*) from brin_revmap_data(get_raw_page('summaries', 1)) where pages <> '(0,0)'";
pub const COPY_RESULT: &str = "0\n0\n5";

#[test]
fn copied_maps_and_sequences_survive_a_crash() -> Result<()> {
    const MAP_QUERY: &str = "\\connect copy\n select pg_visibility_map_summary('pg_proc')";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off", "-ccheckpoint_timeout=1h"])?;
    primary.endpoint.run_sql(COPY_SCRIPT)?;
    let expected_map = primary.endpoint.run_sql(&MAP_QUERY.replace("copy", "original"))?;
    let primary = database.start_node(&["-cautovacuum=off"])?;
    assert_eq!(primary.endpoint.run_sql(COPY_QUERY)?, COPY_RESULT);
    assert_eq!(primary.endpoint.run_sql(MAP_QUERY)?, expected_map);
    Ok(())
}

/// The image could follow another session's truncation of the map, and undo it on the page servers.
#[test]
fn commit_logs_no_image_of_a_relation_whose_lock_it_has_released() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server =
        TemporaryServer::start_new(&installation, &["fsync = off", "autovacuum = off"])?;
    let map_path = server.data_directory.join(server.endpoint.run_sql(
        "create extension pg_walinspect; create table t as select 1; vacuum freeze t;
         select pg_relation_filepath('t') || '_vm'",
    )?);
    server.stop()?;
    fs::remove_file(map_path)?;
    let database = TestDatabase::import(&server, |_| {})?;
    let primary = database.start_node(&[])?;
    let mut session = Session::connect(&primary.endpoint)?;
    // The deletion creates the map's file, and VACUUM sets a bit in it.
    session.run_sql("begin; savepoint s; delete from t; rollback to s")?;
    let start = primary
        .endpoint
        .run_sql("vacuum t; create table before_commit (); select pg_current_wal_flush_lsn()")?;
    session.run_sql("commit; create table after_commit ()")?;
    session.check_rows(
        &format!(
            "select count(*) from pg_get_wal_block_info('{start}', pg_current_wal_flush_lsn())
             where relfilenode = pg_relation_filenode('t')"
        ),
        "0",
    )
}

#[test]
fn repair_of_a_visibility_map_survives_a_crash() -> Result<()> {
    check_repair_of_visibility_map(|primary| {
        primary.endpoint.run_sql(VACUUM)?;
        assert!(primary.read_log().contains(REPAIR_WARNING));
        Ok(())
    })
}

#[test]
fn repair_of_a_visibility_map_is_logged_if_its_warning_is_not() -> Result<()> {
    check_repair_of_visibility_map(|primary| {
        for level in ["error", "log", "fatal"] {
            let script = format!("set log_min_messages = {level}; {VACUUM}; show log_min_messages");
            assert_eq!(primary.endpoint.run_sql(&script)?, level);
        }
        assert!(!primary.read_log().contains(REPAIR_WARNING));
        Ok(())
    })
}

#[test]
fn repair_of_a_visibility_map_survives_a_cancelled_vacuum() -> Result<()> {
    check_repair_of_visibility_map(|primary| {
        let script = format!("set vacuum_cost_delay = 100; set vacuum_cost_limit = 1; {VACUUM}");
        std::thread::scope(|scope| {
            let vacuum = scope.spawn(|| primary.endpoint.run_sql(&script));
            wait_until("VACUUM warns", || Ok(primary.read_log().contains(REPAIR_WARNING)))?;
            primary
                .endpoint
                .run_sql("select pg_cancel_backend(pid) from pg_stat_progress_vacuum")?;
            assert_error_contains(vacuum.join().unwrap(), "canceling statement");
            Ok(())
        })
    })
}

const VACUUM: &str = "vacuum (disable_page_skipping, index_cleanup off) t";
const REPAIR_WARNING: &str = "page is not marked all-visible";

fn check_repair_of_visibility_map(run_vacuum: fn(&NodeProcess) -> Result<()>) -> Result<()> {
    const QUERY: &str = "select count(id) from t where id <= 100";
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server =
        TemporaryServer::start_new(&installation, &["fsync = off", "autovacuum = off"])?;
    let map_path = server.data_directory.join(server.endpoint.run_sql(
        "create table t (id int primary key); insert into t select generate_series(1, 100000);
         vacuum analyze t; checkpoint; select pg_relation_filepath('t') || '_vm'",
    )?);
    let outdated_map = fs::read(&map_path)?;
    server.endpoint.run_sql("delete from t where id <= 100")?;
    server.stop()?;
    fs::write(map_path, outdated_map)?;
    let database = TestDatabase::import(&server, |_| {})?;
    let primary = database.start_node(&[])?;
    assert_eq!(primary.endpoint.run_sql(QUERY)?, "100");
    run_vacuum(&primary)?;
    primary.endpoint.run_sql("create table u ()")?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(QUERY)?, "0");
    Ok(())
}

#[test]
fn functions_that_read_files_refuse_a_relation() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let absolute_path = primary.get_data_directory().join("global/1262");
    for function in ["pg_read_binary_file", "lo_import"] {
        primary.endpoint.run_sql(&format!("select {function}('global/pg_control')"))?;
        for path in ["global/1262", &absolute_path.to_string_lossy()] {
            let result = primary.endpoint.run_sql(&format!("select {function}('{path}')"));
            assert_error_contains(result, "not supported");
        }
    }
    Ok(())
}

#[test]
fn replication_session_cannot_read_a_relation_file() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let result = database.start_node(&[])?.endpoint.run_sql(
        "\\connect -reuse-previous=on 'dbname=postgres replication=database'
         select pg_read_binary_file('global/1262')",
    );
    assert_error_contains(result, "Operation not supported");
    Ok(())
}
