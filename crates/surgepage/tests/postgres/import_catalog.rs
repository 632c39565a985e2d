//! Without a manifest, the catalogs show that an import's source lacks files.

use std::fs;

use anyhow::Result;
use nix::sys::signal::Signal;
use surgepage_postgres_compute::Backup;
use surgepage_postgres_process::{Installation, TemporaryServer};

use crate::harness::{TestDatabase, assert_error_contains};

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
fn import_refuses_an_emptied_relation_file() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server =
        TemporaryServer::start_new(&installation, &["fsync = off", "autovacuum = off"])?;
    // These relations are empty, or have an empty file, without any damage.
    server.endpoint.run_sql(
        "create table vacuumed (n int primary key); create table truncated (n text primary key);
         insert into vacuumed select generate_series(1, 5000); insert into truncated values ('');
         create materialized view unpopulated as select 1; create table duplicates (n int);
         insert into duplicates values (1), (1); analyze; truncate truncated; delete from vacuumed;
         vacuum vacuumed; refresh materialized view unpopulated with no data",
    )?;
    let result = server.endpoint.run_sql("create unique index concurrently on duplicates (n)");
    assert_error_contains(result, "could not create unique index");
    let names = ["analyzed", "indexed", "indexed_pkey", "indexed_n_seq", "pg_class"];
    let paths = server.endpoint.run_sql(&format!(
        "create table analyzed as select generate_series(1, 1000); analyze analyzed;
         create table indexed (n serial primary key); insert into indexed default values;
         select pg_relation_filepath(unnest('{{{}}}'::regclass[]))",
        names.join(",")
    ))?;
    let backup = server.endpoint.take_base_backup(&["--no-manifest"])?;
    server.stop()?;
    for source in [&server, &backup] {
        Backup::open(&source.data_directory)?;
        // The backup's WAL can have images of `pg_class`.
        let count = names.len() - usize::from(std::ptr::eq(source, &backup));
        for name in paths.lines().take(count) {
            let path = source.data_directory.join(name);
            let contents = fs::read(&path)?;
            for length in [0, contents.len()] {
                fs::write(&path, vec![0; length])?;
                assert_error_contains(Backup::open(&source.data_directory), "is empty, but");
            }
            fs::write(path, contents)?;
        }
    }
    Ok(())
}

#[test]
fn import_refuses_the_directory_of_a_compute_node() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.send_signal(Signal::SIGTERM);
    assert!(primary.wait_for_exit()?.success());
    assert_error_contains(Backup::open(&primary.get_data_directory()), "only pg_basebackup");
    Ok(())
}

#[test]
fn import_checks_the_catalog_pages_that_the_wal_of_a_backup_changes() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = ["fsync = off", "autovacuum = off", "wal_keep_size = 1GB"];
    let mut server = TemporaryServer::start_new(&installation, &settings)?;
    let kept_path = server.endpoint.run_sql(
        "create table kept (); create table dropped (); select pg_relation_filepath('kept')",
    )?;
    let backup = server.endpoint.take_base_backup(&["--no-manifest"])?;
    // The result equals a backup that copied `base` before these statements, and the rest later.
    server.endpoint.run_sql(
        "begin; alter table kept rename to other; rollback; drop table dropped;
         create table created (); checkpoint",
    )?;
    server.stop_immediately()?;
    for name in ["pg_wal", "pg_xact"] {
        fs::remove_dir_all(backup.data_directory.join(name))?;
        fs::rename(server.data_directory.join(name), backup.data_directory.join(name))?;
    }
    Backup::open(&backup.data_directory)?;
    fs::remove_file(backup.data_directory.join(kept_path))?;
    assert_error_contains(Backup::open(&backup.data_directory), "relation kept of database");
    Ok(())
}

#[test]
fn import_checks_a_backup_whose_wal_changes_relation_maps() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = ["fsync = off", "autovacuum = off", "wal_keep_size = 1GB"];
    let mut server = TemporaryServer::start_new(&installation, &settings)?;
    let kept_path = server.endpoint.run_sql(
        "create table kept (); select pg_relation_filepath('kept');
         \\connect template1
         create unlogged table copied (n serial primary key, t text)",
    )?;
    let backup = server.endpoint.take_base_backup(&["--no-manifest"])?;
    // The result equals a backup that copied `base` and `global` before these statements.
    server.endpoint.run_sql(
        "create database created; vacuum full pg_class; vacuum full pg_database; checkpoint",
    )?;
    server.stop_immediately()?;
    for name in ["pg_wal", "pg_xact"] {
        fs::remove_dir_all(backup.data_directory.join(name))?;
        fs::rename(server.data_directory.join(name), backup.data_directory.join(name))?;
    }
    Backup::open(&backup.data_directory)?;
    fs::remove_file(backup.data_directory.join(kept_path))?;
    assert_error_contains(Backup::open(&backup.data_directory), "relation kept of database");
    Ok(())
}

#[test]
fn import_accepts_outdated_toast_statistics_and_an_update_of_every_database() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = ["fsync = off", "autovacuum = off", "wal_keep_size = 1GB"];
    let mut server = TemporaryServer::start_new(&installation, &settings)?;
    // A crash after VACUUM's truncation leaves such statistics.
    server.endpoint.run_sql(
        "create table t (body text); update pg_class set relpages = 9, reltuples = 9
         where oid = (select reltoastrelid from pg_class where relname = 't')",
    )?;
    let backup = server.endpoint.take_base_backup(&["--no-manifest"])?;
    Backup::open(&backup.data_directory)?;
    // The result equals a backup that copied every file before this statement.
    server.endpoint.run_sql(
        "revoke connect on database postgres, template0, template1 from public; checkpoint",
    )?;
    server.stop_immediately()?;
    fs::remove_dir_all(backup.data_directory.join("pg_wal"))?;
    fs::rename(server.data_directory.join("pg_wal"), backup.data_directory.join("pg_wal"))?;
    Backup::open(&backup.data_directory)?;
    Ok(())
}

#[test]
fn import_refuses_a_shortened_relation_file() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server =
        TemporaryServer::start_new(&installation, &["fsync = off", "autovacuum = off"])?;
    let cases = [
        ("indexed", "its index"),
        ("duplicates", "its index"),
        ("indexed_pkey", "its own links"),
        ("vacuumed", "its visibility map"),
        ("analyzed", "pg_class.relpages"),
        ("points", "pg_class.relpages"),
    ];
    // The table `shrunk` is short without any damage.
    let paths = server.endpoint.run_sql(&format!(
        "create table indexed (n int primary key); insert into indexed select generate_series(1, 9000);
         create table duplicates (n int); create index on duplicates (n);
         insert into duplicates select 1 from indexed; reindex table duplicates;
         create table vacuumed as table indexed; vacuum vacuumed;
         create table analyzed (n int); insert into analyzed table indexed;
         create index points on analyzed using gist (point(n, n)); analyze analyzed;
         create table shrunk (like indexed including all); insert into shrunk table indexed;
         vacuum shrunk; delete from shrunk where n > 300; vacuum shrunk;
         select pg_relation_filepath(unnest('{{{}}}'::regclass[]))",
        cases.map(|(name, _)| name).join(",")
    ))?;
    let backup = server.endpoint.take_base_backup(&["--no-manifest"])?;
    server.stop()?;
    for source in [&server, &backup] {
        Backup::open(&source.data_directory)?;
        for (name, (_, evidence)) in paths.lines().zip(cases) {
            let path = source.data_directory.join(name);
            let contents = fs::read(&path)?;
            fs::write(&path, &contents[..contents.len() - 8192])?;
            assert_error_contains(Backup::open(&source.data_directory), evidence);
            fs::write(path, contents)?;
        }
    }
    Ok(())
}

#[test]
fn import_refuses_a_shortened_table_that_is_unlogged_or_has_a_partial_index() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server =
        TemporaryServer::start_new(&installation, &["fsync = off", "autovacuum = off"])?;
    let paths = server.endpoint.run_sql(
        "create unlogged table u as select generate_series(1, 9000) n; create index on u (n);
         create table p as table u; create index on p (n) where n < 9; analyze p;
         create table restored (n int primary key);
         update pg_class set relpages = 900 where relname = 'restored';
         select pg_relation_filepath(unnest('{u,p}'::regclass[]))",
    )?;
    server.stop()?;
    Backup::open(&server.data_directory)?;
    for (name, evidence) in paths.lines().zip(["its index", "pg_class.relpages"]) {
        let path = server.data_directory.join(name);
        let contents = fs::read(&path)?;
        fs::write(&path, &contents[..8192])?;
        assert_error_contains(Backup::open(&server.data_directory), evidence);
        fs::write(path, contents)?;
    }
    Ok(())
}

#[test]
fn import_checks_the_lengths_of_tables_that_the_wal_of_a_backup_extends() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = ["fsync = off", "autovacuum = off", "wal_keep_size = 1GB"];
    let mut server = TemporaryServer::start_new(&installation, &settings)?;
    let path = server.endpoint.run_sql(
        "create table loaded (n int); create table indexed (n int primary key);
         insert into indexed select generate_series(1, 9000); select pg_relation_filepath('indexed')",
    )?;
    let backup = server.endpoint.take_base_backup(&["--no-manifest"])?;
    // The result equals a backup that copied `base` before these statements. COPY leaves empty pages.
    server.endpoint.run_sql(
        "copy loaded from program 'seq 100000'; analyze loaded; insert into indexed values (0);
         checkpoint",
    )?;
    server.stop_immediately()?;
    for name in ["pg_wal", "pg_xact"] {
        fs::remove_dir_all(backup.data_directory.join(name))?;
        fs::rename(server.data_directory.join(name), backup.data_directory.join(name))?;
    }
    Backup::open(&backup.data_directory)?;
    fs::File::options().write(true).open(backup.data_directory.join(path))?.set_len(8192)?;
    assert_error_contains(Backup::open(&backup.data_directory), "lacks page 1, by its index");
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: the import accepts a shortened table")]
fn import_refuses_a_shortened_table_without_an_index_or_statistics() {
    let Some(installation) = Installation::find_for_test() else {
        panic!("known issue: the import accepts a shortened table, which needs PostgreSQL to show")
    };
    let settings = ["fsync = off", "autovacuum = off"];
    let mut server = TemporaryServer::start_new(&installation, &settings).unwrap();
    let script =
        "create table t as select generate_series(1, 9000); select pg_relation_filepath('t')";
    let path = server.data_directory.join(server.endpoint.run_sql(script).unwrap());
    server.stop().unwrap();
    fs::File::options().write(true).open(path).unwrap().set_len(8192).unwrap();
    assert!(
        Backup::open(&server.data_directory).is_err(),
        "known issue: the import accepts a shortened table"
    );
}
