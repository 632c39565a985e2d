//! An agent under root uses its directory with the rights of PostgreSQL's account.

use std::fs;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, symlink};

use anyhow::Result;
use nix::sys::signal::Signal;
use surgepage_postgres_process::run_command;

use super::{append_line, publish_snapshot, shut_down_node};
use crate::harness::{TestDatabase, assert_error_contains, wait_until};

#[test]
fn agent_uses_only_the_files_that_the_account_can() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    publish_snapshot(&primary)?;
    let directory = primary.endpoint.socket_directory.clone();
    let owner = directory.metadata()?.uid();
    let mut command = std::process::Command::new("find");
    command.arg(directory.join("metadata")).args([
        "-ignore_readdir_race",
        "!",
        "-uid",
        &owner.to_string(),
    ]);
    assert_eq!(run_command(&mut command)?, "");

    let path = primary.get_data_directory().join("private");
    fs::write(directory.join("private"), "text")?;
    fs::set_permissions(directory.join("private"), fs::Permissions::from_mode(0o000))?;
    fs::rename(directory.join("private"), &path)?;
    publish_snapshot(&primary)?;
    assert!(!database.start_node(&["--read-node"])?.get_data_directory().join("private").exists());

    // A start gives the account what root has written meanwhile.
    shut_down_node(&mut primary)?;
    append_line(&primary, "added.conf", "jit = off")?;
    fs::set_permissions(path.with_file_name("added.conf"), fs::Permissions::from_mode(0o600))?;
    append_line(&primary, "postgresql.conf", "include 'added.conf'")?;
    primary.restart(database.create_command("start"))?;
    assert_eq!(primary.endpoint.run_sql("show jit")?, "off");
    Ok(())
}

#[test]
fn file_of_root_among_the_database_files_stops_no_snapshot() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create unlogged table t as select 7")?;
    publish_snapshot(&primary)?;
    let directory = primary.get_data_directory();
    fs::DirBuilder::new().mode(0o700).create(directory.join("pg_replslot/backup"))?;
    primary.endpoint.run_sql("select pg_create_physical_replication_slot('s', true)")?;
    // A copy has the caller as its owner, and mode 0600.
    fs::copy(directory.join("global/pg_control"), directory.join("global/first.bak"))?;
    publish_snapshot(&primary)?;
    fs::copy(directory.join("global/pg_control"), directory.join("global/second.bak"))?;
    shut_down_node(&mut primary)?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

/// PostgreSQL accepts a key with mode 0640 only while root owns it.
#[test]
fn private_key_of_root_is_valid_for_every_node() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql(
        "copy (select where false) to program 'openssl req -new -x509 -nodes \
         -subj /CN=localhost -keyout server.key -out server.crt'",
    )?;
    // Only root can give the key to root.
    if database.installation.account.get_ids().is_some() {
        let path = primary.get_data_directory().join("server.key");
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640))?;
        std::os::unix::fs::chown(path, Some(0), None)?;
    }
    primary.endpoint.run_sql("alter system set ssl = on")?;
    assert_eq!(database.start_node(&["--read-node"])?.endpoint.run_sql("show ssl")?, "on");
    shut_down_node(&mut primary)?;
    primary.restart(database.create_command("start"))?;
    assert_eq!(primary.endpoint.run_sql("show ssl")?, "on");
    Ok(())
}

#[test]
fn shutdown_waits_until_an_unreadable_file_is_removed() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create unlogged table t as select 7")?;
    let path = primary.get_data_directory().join("global/unreadable");
    fs::File::options().write(true).create_new(true).mode(0o000).open(&path)?;
    primary.send_signal(Signal::SIGTERM);
    wait_until("the shutdown waits for the file", || {
        Ok(primary.read_log().contains("until PostgreSQL's account can access the file"))
    })?;
    fs::remove_file(path)?;
    assert!(primary.wait_for_exit()?.success());
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn only_a_link_of_root_leads_to_a_directory_of_root() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let account = &database.installation.account;
    let mut primary = database.start_node(&[])?;
    shut_down_node(&mut primary)?;
    let (link, target) = (primary.endpoint.socket_directory.clone(), tempfile::tempdir()?);
    fs::remove_dir_all(&link)?;
    // Without root, the agent has no other rights than the account.
    if account.get_ids().is_some() {
        symlink(target.path(), &link)?;
        account.take_ownership(&link)?;
        let result = primary.restart(database.create_command("start"));
        assert_error_contains(result, "symbolic link of PostgreSQL's account");
        assert_eq!(target.path().metadata()?.uid(), 0);
        fs::remove_file(&link)?;
    }
    symlink(target.path(), &link)?;
    primary.restart(database.create_command("start"))?;
    shut_down_node(&mut primary)
}
