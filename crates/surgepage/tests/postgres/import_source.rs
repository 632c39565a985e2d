//! An import gives its source's rows, or a refusal that names the cause.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_postgres_compute::Backup;
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};

use crate::harness::{BINARY, TestDatabase, assert_error_contains};

fn import_into(source: &TemporaryServer, cluster_directory: &Path) -> Result<String> {
    let mut command = Command::new(BINARY);
    command.args(["postgres", "import"]).arg(&source.data_directory);
    Ok(run_command(command.arg("--dir").arg(cluster_directory))?)
}

fn import_source(source: &TemporaryServer) -> Result<String> {
    import_into(source, tempfile::tempdir()?.path())
}

/// Returns a running server with the table `t`, and the table's path in the data directory.
fn start_server(installation: &Installation) -> Result<(TemporaryServer, String)> {
    let settings =
        ["fsync = off", "autovacuum = off", "max_prepared_transactions = 1", "wal_keep_size = 1GB"];
    let server = TemporaryServer::start_new(installation, &settings)?;
    let script = "create table t as select 1 n; vacuum freeze t; select pg_relation_filepath('t')";
    let path = server.endpoint.run_sql(script)?;
    Ok((server, path))
}

/// Moves `t` to a new tablespace, and returns that tablespace's location.
fn move_to_tablespace(server: &TemporaryServer) -> Result<PathBuf> {
    let location = server.directory.path().join("tablespace");
    fs::create_dir(&location)?;
    server.endpoint.installation.account.take_ownership(&location)?;
    server.endpoint.run_sql(&format!(
        "create tablespace other location '{}'; alter table t set tablespace other; checkpoint",
        location.display()
    ))?;
    Ok(location)
}

fn flip_last_bit(path: &Path) -> Result<()> {
    let mut bytes = fs::read(path)?;
    *bytes.last_mut().unwrap() ^= 1;
    Ok(fs::write(path, bytes)?)
}

#[test]
fn import_checks_every_database_file_against_the_manifest() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (server, _) = start_server(&installation)?;
    server.endpoint.run_sql("begin; insert into t values (2); prepare transaction 'a'")?;
    for option in ["--manifest-checksums=sha384", "--manifest-force-encode"] {
        let backup = server.endpoint.take_base_backup(&[option])?;
        let directory = &backup.data_directory;
        import_source(&backup)?;
        flip_last_bit(&directory.join("pg_xact/0000"))?;
        assert_error_contains(import_source(&backup), "pg_xact/0000 fails its checksum");
        flip_last_bit(&directory.join("pg_xact/0000"))?;
        fs::write(directory.join("base/5/99999"), "")?;
        assert_error_contains(import_source(&backup), "99999 is not in backup_manifest");
        fs::remove_file(directory.join("base/5/99999"))?;
        fs::remove_dir_all(directory.join("pg_twophase"))?;
        assert_error_contains(import_source(&backup), "pg_twophase");
    }
    Ok(())
}

#[test]
fn import_needs_the_current_version_directory_of_each_tablespace() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, _) = start_server(&installation)?;
    let location = move_to_tablespace(&server)?;
    let current_directory = location.read_dir()?.next().unwrap()?.path();
    // The order of a listing depends on the file system.
    for version in 0..18 {
        let old_directory = location.join(format!("PG_{version}_202406281"));
        run_command(Command::new("cp").arg("-a").arg(&current_directory).arg(old_directory))?;
    }
    server.endpoint.run_sql("update t set n = 2")?;
    server.stop()?;
    let moved_path = server.directory.path().join("moved");
    fs::rename(&current_directory, &moved_path)?;
    assert_error_contains(import_source(&server), "has no directory");
    fs::rename(&moved_path, &current_directory)?;
    let database = TestDatabase::import(&server, |_| {})?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "2");

    let link = server.data_directory.join("pg_tblspc").read_dir()?.next().unwrap()?;
    let map = format!("{} {}\n", link.file_name().display(), location.display());
    fs::write(server.data_directory.join("tablespace_map"), map)?;
    fs::remove_file(link.path())?;
    assert_error_contains(import_source(&server), "has no directory");
    Ok(())
}

#[test]
fn import_refuses_a_source_that_changes_or_is_incomplete() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, table_path) = start_server(&installation)?;
    let earlier_backup = server.endpoint.take_base_backup(&["--no-manifest"])?;
    server.stop()?;
    let (backup, directory) = (Backup::open(&server.data_directory)?, tempfile::tempdir()?);
    let layout = ClusterLayout::default();
    let cluster = LocalCluster::create(Path::new(BINARY), directory.path(), &layout, |config| {
        backup.configure_cluster(config)
    })?;
    server.start()?;
    // With statistics, the import of the empty file below would be refused.
    server.endpoint.run_sql("update t set n = 2; select pg_clear_relation_stats('public', 't')")?;
    server.stop()?;
    let result = tokio::runtime::Runtime::new()?.block_on(backup.upload(cluster.get_config()));
    assert_error_contains(result, "changed while it was read");

    let table = server.data_directory.join(&table_path);
    fs::copy(&table, earlier_backup.data_directory.join(&table_path))?;
    assert_error_contains(import_source(&earlier_backup), "was changed after the WAL's end");

    // A copy of the directory is unfinished at the first import, and complete at the second.
    let (contents, directory) = (fs::read(&table)?, tempfile::tempdir()?);
    fs::remove_file(&table)?;
    assert_error_contains(import_source(&server), "main fork");
    fs::write(&table, "")?;
    import_into(&server, directory.path())?;
    fs::write(&table, contents)?;
    assert_error_contains(import_into(&server, directory.path()), "an unused archive");
    Ok(())
}

#[test]
fn import_replays_wal_without_images_as_postgres_does() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, table_path) = start_server(&installation)?;
    let dropped_path = server
        .endpoint
        .run_sql("create table dropped as select 1; select pg_relation_filepath('dropped')")?;
    server.append_settings(&["full_page_writes = off"])?;
    server.stop()?;
    server.start()?;
    let backup = server.endpoint.take_base_backup(&["--no-manifest"])?;
    let segment_name = server.endpoint.run_sql(
        "insert into t values (2); insert into dropped values (2);
         select pg_walfile_name(pg_switch_wal())",
    )?;
    server.endpoint.run_sql(
        "select pg_logical_emit_message(true, '', repeat('x', 1 << 20)) from generate_series(1, 150);
         drop table dropped; insert into t values (4)",
    )?;
    server.stop_immediately()?;
    // The backup is now as if it had lasted until here, on a standby with recycled segments.
    let directory = &backup.data_directory;
    fs::remove_file(directory.join(dropped_path))?;
    fs::remove_dir_all(directory.join("pg_wal"))?;
    fs::rename(server.data_directory.join("pg_wal"), directory.join("pg_wal"))?;
    let segment = File::options().write(true).open(directory.join("pg_wal").join(segment_name))?;
    segment.write_all_at(&[7; 20000], 1 << 20)?;
    let database = TestDatabase::import(&backup, |_| {})?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("select sum(n) from t")?, "7");

    flip_last_bit(&directory.join(&table_path))?;
    assert_error_contains(import_source(&backup), &format!("{table_path} fails its checksum"));
    flip_last_bit(&directory.join(&table_path))?;
    // The WAL does not change `pg_database`.
    flip_last_bit(&directory.join("global/1262"))?;
    assert_error_contains(import_source(&backup), "global/1262 fails its checksum");
    Ok(())
}

#[test]
fn base_backup_succeeds_after_the_import_of_a_partial_page() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, path) = start_server(&installation)?;
    server.stop()?;
    File::options().write(true).open(server.data_directory.join(path))?.set_len(8192 + 4096)?;
    let database = TestDatabase::import(&server, |_| {})?;
    let mut backup = database.start_node(&[])?.endpoint.take_base_backup(&[])?;
    backup.start()?;
    assert_eq!(backup.endpoint.run_sql("table t")?, "1");
    Ok(())
}

#[test]
fn rows_survive_in_the_block_of_a_partial_page() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, path) = start_server(&installation)?;
    server.stop()?;
    // A full disk has cut an extension short.
    File::options().write(true).open(server.data_directory.join(path))?.set_len(8192 + 4096)?;
    let database = TestDatabase::import(&server, |_| {})?;
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    let read_node = database.start_node(&["--read-node"])?;
    primary.endpoint.run_sql("insert into t select generate_series(2, 300)")?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    assert_eq!(read_node.endpoint.run_sql("select count(*) from t")?, "300");
    drop(primary);
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("select count(*) from t")?, "300");
    Ok(())
}
