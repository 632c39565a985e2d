//! Without a manifest, the catalogs show that an import's source lacks files.

use std::fs;

use anyhow::Result;
use surgepage_postgres_compute::Backup;
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::assert_error_contains;

/// Leaves rows of relations that have no files.
const SCRIPT: &str = "
    create tablespace other location ''; create database second; create database dropped;
    drop database dropped; create table moved (n int) tablespace other; create table t (n int);
    create view v as select; create table partitioned (n int) partition by list (n);
    create unlogged table u (n serial primary key); create table rewritten (n text);
    vacuum full rewritten; vacuum full pg_class; create table dropped (); drop table dropped;
    begin; create table aborted (); rollback; begin; drop table t; rollback;
    create table prepared (); begin; drop table prepared; prepare transaction 'p';
    create temporary table temporary (); checkpoint;
    select pg_relation_filepath('t');
    select 'pg_tblspc/' || oid from pg_tablespace where spcname = 'other';
    select 'base/' || oid from pg_database where datname = 'second';
    select pg_relation_filepath('pg_proc_oid_index')";

#[test]
fn import_refuses_a_source_without_a_relation_a_tablespace_or_a_database() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = [
        "fsync = off",
        "autovacuum = off",
        "max_prepared_transactions = 1",
        "allow_in_place_tablespaces = on",
    ];
    let mut server = TemporaryServer::start_new(&installation, &settings)?;
    let paths = server.endpoint.run_sql(SCRIPT)?;
    // The backup's own queries then set no hint bits, so its WAL changes no catalog.
    server.endpoint.run_sql("select count(*) from pg_class, pg_database")?;
    let backup = server.endpoint.take_base_backup(&["--no-manifest"])?;
    server.stop()?;
    for source in [&server, &backup] {
        Backup::open(&source.data_directory)?;
        let errors = [
            "relation t of database postgres",
            "relation moved",
            "no files of database second",
            "catalog 2690",
        ];
        for (name, expected) in paths.lines().zip(errors) {
            let (path, moved_path) =
                (source.data_directory.join(name), source.directory.path().join("moved"));
            fs::rename(&path, &moved_path)?;
            assert_error_contains(Backup::open(&source.data_directory), expected);
            fs::rename(moved_path, path)?;
        }
    }
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: an import accepts an emptied relation file")]
fn import_refuses_an_emptied_relation_file() {
    let run_scenario = || {
        let Some(installation) = Installation::find_for_test() else { return Ok(false) };
        let mut server = TemporaryServer::start_new(&installation, &["fsync = off"])?;
        let path = server.endpoint.run_sql(
            "create table t as select generate_series(1, 1000); analyze t;
             select pg_relation_filepath('t')",
        )?;
        server.stop()?;
        Backup::open(&server.data_directory)?;
        let path = server.data_directory.join(path);
        assert!(fs::metadata(&path)?.len() > 0);
        fs::write(path, [])?;
        anyhow::Ok(Backup::open(&server.data_directory).is_err())
    };
    assert!(run_scenario().unwrap(), "known issue: an import accepts an emptied relation file");
}
