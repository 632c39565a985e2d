//! Loading a new cluster from a base backup or from another cluster's archive.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use surgepage_config::ClusterConfig;
use surgepage_local_cluster::LocalCluster;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};

use crate::harness::{BINARY, TIMEOUT, TestDatabase, assert_error_contains, wait_until};

#[test]
fn import_updates_the_configuration_and_refuses_unusable_backups() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let directory = tempfile::tempdir()?;
    let import_backup = |backup: &Path, name| {
        run_command(
            Command::new(BINARY)
                .args(["postgres", "import"])
                .arg(backup)
                .arg("--dir")
                .arg(directory.path().join(name)),
        )
    };
    let primary = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    let table_path =
        primary.endpoint.run_sql("create table t as select 1; select pg_relation_filepath('t')")?;
    assert_error_contains(import_backup(&primary.data_directory, "a"), "running or has crashed");
    assert_error_contains(import_backup(directory.path(), "a"), "has no PG_VERSION");

    import_backup(&primary.take_base_backup()?.data_directory, "a")?;
    let config = ClusterConfig::load(&directory.path().join("a/cluster.toml"))?;
    assert_eq!((&config.record_format[..], config.start_position.0), ("postgres", 3 << 24));

    let backup = primary.take_base_backup()?;
    let backup = &backup.data_directory;
    assert_error_contains(import_backup(backup, "a"), "an unused archive");
    let table = fs::read(backup.join(&table_path))?;
    File::options().write(true).open(backup.join(&table_path))?.write_all_at(b"damage", 8180)?;
    assert_error_contains(import_backup(backup, "b"), &format!("{table_path} fails its checksum"));
    fs::write(backup.join(&table_path), table)?;
    fs::remove_dir_all(backup.join("pg_wal"))?;
    assert_error_contains(import_backup(backup, "b"), "before the backup is consistent");
    fs::write(backup.join(&table_path), "")?;
    assert_error_contains(
        import_backup(backup, "b"),
        "has 0 bytes, but backup_manifest lists 8192",
    );
    fs::remove_file(backup.join(&table_path))?;
    assert_error_contains(import_backup(backup, "b"), &format!("{table_path}: No such file"));
    fs::write(backup.join("PG_VERSION"), "17\n")?;
    assert_error_contains(import_backup(backup, "b"), "from PostgreSQL 17");
    Ok(())
}

#[test]
fn primary_starts_on_a_restore_from_before_a_drop() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off"])?;
    let script = "create table t as select generate_series(1, 1000) n;
                  select pg_logical_emit_message(false, '', '') - '0/0'";
    let position: u64 = primary.endpoint.run_sql(script)?.parse()?;
    primary.endpoint.run_sql("drop table t; checkpoint; select pg_switch_wal()")?;
    let directory = tempfile::tempdir()?;
    let restore_cluster = |position: u64| {
        let mut command = Command::new(BINARY);
        command.args(["restore", &format!("--position={position}"), "--cluster"]);
        run_command(
            command.arg(database.cluster.get_config_path()).arg("--dir").arg(directory.path()),
        )
    };
    wait_until("the position is archived", || Ok(restore_cluster(position).is_ok()))?;
    let mut cluster = LocalCluster::open(Path::new(BINARY), directory.path())?;
    cluster.replace_ports()?;
    assert_error_contains(restore_cluster(position - 8), "inside a WAL record");

    cluster.start_all()?;
    database.runtime.block_on(cluster.wait_until_ready(TIMEOUT))?;
    for expected_sum in ["500501", "500502"] {
        let mut command = Command::new(BINARY);
        command.args(["postgres", "start", "--cluster"]).arg(cluster.get_config_path());
        command.arg("-cwal_keep_size=1GB");
        let node = NodeProcess::start(command, &database.installation)?;
        let script =
            "insert into t values (1); select pg_switch_wal() \\gset\n select sum(n) from t";
        let name = node.endpoint.run_sql("select pg_walfile_name(pg_current_wal_lsn())")?;
        assert_eq!(node.endpoint.run_sql(script)?, expected_sum);
        let path = node.get_data_directory().join("pg_wal").join(name);
        node.endpoint.run_program("pg_waldump", &["--quiet", &path.to_string_lossy()])?;
    }
    Ok(())
}

#[test]
fn import_of_a_stopped_server_keeps_unlogged_tables_and_refuses_slots() -> Result<()> {
    const QUERY: &str = "select n_tup_ins from pg_stat_user_tables order by relname;
        insert into cache default values returning id;
        set enable_seqscan = off; select count(*) from cache where id > 10; table elsewhere";
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    let tablespace = server.directory.path().join("tablespace");
    fs::create_dir(&tablespace)?;
    installation.account.take_ownership(&tablespace)?;
    server.endpoint.run_sql(&format!(
        "create tablespace other location '{}';
         create unlogged table elsewhere tablespace other as select 7;
         create unlogged table cache (id serial primary key);
         insert into cache select from generate_series(1, 50000);
         select pg_create_physical_replication_slot('standby')",
        tablespace.display()
    ))?;
    server.stop()?;
    assert_error_contains(TestDatabase::import(&server, |_| {}).map(drop), "slot standby");
    server.start()?;
    server.endpoint.run_sql("select pg_drop_replication_slot('standby')")?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    server.start()?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(QUERY)?, server.endpoint.run_sql(QUERY)?);
    Ok(())
}

#[test]
fn rows_of_an_unlogged_table_do_not_reappear_when_it_grows() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::create(&installation, &["--no-data-checksums"])?;
    server.start()?;
    server.endpoint.run_sql("create unlogged table t as select generate_series(1, 100000)")?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    // A crash empties the table.
    drop(database.start_node(&[])?);
    // COPY extends the table by more pages than it fills, and those are never written.
    let script = "copy t from program 'seq 20000'; create extension pg_buffercache;
                  select from pg_buffercache_evict_all(); select count(*) from t";
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(script)?.trim(), "20000");
    Ok(())
}

#[test]
fn backup_of_a_standby_on_a_later_timeline_serves_a_primary_and_a_read_node() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::create(&installation, &[])?;
    let mut reset_command = installation.create_command("pg_resetwal");
    run_command(reset_command.arg("-l00000001000012FF000000FE").arg(&server.data_directory))?;
    // pg_resetwal leaves wal_level = minimal in the control file until the next start.
    server.start()?;
    server.stop()?;
    fs::write(server.data_directory.join("standby.signal"), "")?;
    server.start()?;
    server.endpoint.run_sql("select pg_promote(); create table t as select 1 n")?;
    let mut standby = server.endpoint.take_base_backup(&["--write-recovery-conf"])?;
    standby.start()?;
    server.endpoint.run_sql("insert into t values (2)")?;
    standby.endpoint.wait_for_replay(&server.endpoint)?;

    let database = TestDatabase::import(&standby.take_base_backup()?, |_| {})?;
    let (read_node, primary) = (database.start_node(&["--read-node"])?, database.start_node(&[])?);
    primary.endpoint.run_sql("insert into t values (4)")?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    assert_eq!(read_node.endpoint.run_sql("select sum(n) from t")?, "7");
    Ok(())
}

#[test]
fn restore_accepts_both_ends_of_the_archive_range() -> Result<()> {
    let shorten_retention = |config: &mut ClusterConfig| {
        let archive = config.archive.as_mut().unwrap();
        (archive.retention, archive.upload_interval) =
            (Duration::from_secs(1), Duration::from_millis(100));
    };
    let Some(database) = TestDatabase::create(shorten_retention)? else { return Ok(()) };
    let run_on_cluster = |arguments: &[&str]| {
        let config_path = database.cluster.get_config_path();
        run_command(Command::new(BINARY).args(arguments).arg("--cluster").arg(config_path))
    };
    let get_range = || -> Result<serde_json::Value> {
        Ok(serde_json::from_str(&run_on_cluster(&["archive", "range", "--json"])?)?)
    };
    let import_position = get_range()?["oldest"].as_u64();
    let primary = database.start_node(&[])?;
    wait_until("the first metadata snapshot has expired", || {
        primary.endpoint.run_sql("select pg_logical_emit_message(true, '', ''); checkpoint")?;
        Ok(get_range().is_ok_and(|range| range["oldest"].as_u64() > import_position))
    })?;
    drop(primary);
    let range = get_range()?;
    for position in [&range["oldest"], &range["newest"]].map(ToString::to_string) {
        let directory = tempfile::tempdir()?;
        run_on_cluster(&[
            "restore",
            "--position",
            &position,
            "--dir",
            directory.path().to_str().unwrap(),
        ])?;
    }
    Ok(())
}
