//! An agent under root uses its directory with the rights of PostgreSQL's account.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};

use anyhow::Result;
use surgepage_postgres_process::run_command;

use super::{append_line, publish_snapshot, shut_down_node};
use crate::harness::{TestDatabase, assert_error_contains};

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
