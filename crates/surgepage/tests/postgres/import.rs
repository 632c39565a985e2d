//! The import command.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};
use surgepage_protocol::config::ClusterConfig;

use crate::harness::{BINARY, assert_error_contains};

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
    File::options().write(true).open(backup.join(&table_path))?.write_all_at(b"damage", 8180)?;
    assert_error_contains(import_backup(backup, "b"), &format!("{table_path} fails its checksum"));
    fs::remove_dir_all(backup.join("pg_wal"))?;
    assert_error_contains(import_backup(backup, "b"), "before the backup is consistent");
    fs::write(backup.join("PG_VERSION"), "17\n")?;
    assert_error_contains(import_backup(backup, "b"), "from PostgreSQL 17");
    Ok(())
}
