//! Configuration and other user files through kills, restarts and promotions.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use anyhow::Result;
use nix::sys::signal::Signal;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::{append_line, list_objects, promote_node, publish_snapshot, shut_down_node};
use crate::harness::{Session, TestDatabase, assert_error_contains};
use crate::log_proxy::{Partition, ProxiedNode};

#[test]
fn acknowledged_changes_survive_an_immediate_kill() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    for megabytes in 11..15 {
        let is_promoted = megabytes % 2 == 0;
        let read_node = is_promoted.then(|| database.start_node(&["--read-node"])).transpose()?;
        let mut session = Session::connect(&primary.endpoint)?;
        let name = if megabytes < 13 {
            session.run_sql(&format!("alter system set work_mem = '{megabytes}MB'"))?;
            "work_mem"
        } else {
            append_line(&primary, "included", &format!("temp_buffers = {megabytes}MB"))?;
            append_line(&primary, "postgresql.conf", "include 'included'")?;
            session.check_rows("select pg_reload_conf()", "t")?;
            "temp_buffers"
        };
        drop(primary);
        primary = match read_node {
            Some(node) => promote_node(&database, &node).map(|()| node)?,
            None => database.start_node(&[])?,
        };
        assert_eq!(primary.endpoint.run_sql(&format!("show {name}"))?, format!("{megabytes}MB"));
    }
    Ok(())
}

#[test]
fn replaced_primary_cannot_change_the_configuration() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let old_primary = ProxiedNode::start(&database, &[])?;
    let mut session = Session::connect(&old_primary.endpoint)?;
    let (statement, path) = ("alter system set work_mem = '7MB'", "postgresql.auto.conf");
    session.run_sql("set statement_timeout = '5s'")?;
    old_primary.set_partition(Partition::Both);
    drop(database.start_node(&[])?);
    assert!(session.run_sql(statement).is_err());
    assert!(!fs::read_to_string(old_primary.get_data_directory().join(path))?.contains("7MB"));
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("show work_mem")?, "4MB");
    Ok(())
}

#[test]
fn replaced_primary_answers_no_query_from_its_old_state() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let old_primary = ProxiedNode::start(&database, &[])?;
    let mut session = Session::connect(&old_primary.endpoint)?;
    session.check_rows("create table t as select 1 n; table t", "1")?;
    old_primary.set_partition(Partition::Both);
    database.start_node(&[])?.endpoint.run_sql("update t set n = 2")?;
    session.run_sql("set statement_timeout = '300ms'")?;
    assert_error_contains(session.run_sql("table t"), "statement timeout");
    assert_error_contains(session.run_sql("copy t to '/dev/null'"), "statement timeout");
    Ok(())
}

#[test]
fn promotion_applies_the_primarys_files_and_keeps_the_nodes_own_edits() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    let read_node = database.start_node(&["--read-node"])?;
    append_line(&read_node, "pg_hba.conf", "# conflicting edit")?;
    append_line(&read_node, "postgresql.conf", "work_mem = 9MB")?;
    let rules = "local all contractor reject\nlocal all all trust\n";
    fs::write(primary.get_data_directory().join("pg_hba.conf"), rules)?;
    primary.endpoint.run_sql("create role contractor login; select pg_reload_conf()")?;
    publish_snapshot(&primary)?;
    promote_node(&database, &read_node)?;
    assert_error_contains(read_node.endpoint.run_sql("\\connect - contractor"), "rejects");
    append_line(&read_node, "postgresql.conf", "temp_buffers = 10MB")?;
    publish_snapshot(&read_node)?;

    // The first primary's directory is out of date by now.
    primary.restart(database.create_command("start"))?;
    assert_error_contains(primary.endpoint.run_sql("\\connect - contractor"), "rejects");
    assert_eq!(primary.endpoint.run_sql("show work_mem; show temp_buffers")?, "9MB\n10MB");
    shut_down_node(&mut primary)?;
    fs::remove_file(primary.get_data_directory().join("pg_hba.conf"))?;
    primary.restart(database.create_command("start"))?;
    assert_error_contains(primary.endpoint.run_sql("\\connect - contractor"), "rejects");
    let backup =
        read_node.endpoint.socket_directory.join("replaced").read_dir()?.next().unwrap()?;
    assert!(fs::read_to_string(backup.path().join("pg_hba.conf"))?.contains("conflicting edit"));
    Ok(())
}

#[test]
fn promotion_merges_the_alter_system_changes_of_both_nodes() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("alter system set geqo = off")?;
    let read_node = database.start_node(&["--read-node"])?;
    read_node.endpoint.run_sql(
        "alter system reset geqo; alter system set geqo_effort = 1; alter system set jit = off",
    )?;
    primary.endpoint.run_sql("alter system set geqo_effort = 2; alter system set geqo_seed = 1")?;
    promote_node(&database, &read_node)?;
    let script = "show geqo; show geqo_effort; show jit; show geqo_seed";
    for node in [database.start_node(&["--read-node"])?, read_node] {
        assert_eq!(node.endpoint.run_sql(script)?, "on\n2\noff\n1");
    }
    Ok(())
}

#[test]
fn alter_system_of_a_large_state_fails_and_changes_nothing_in_an_archive_outage() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    super::enlarge_state(&primary)?;
    publish_snapshot(&primary)?;
    let state_directory = list_objects(&database, "state")?[0].parent().unwrap().to_owned();
    let moved_directory = state_directory.with_extension("moved");
    fs::write(&moved_directory, "")?;
    let exchange_paths =
        || renameat_with(CWD, &state_directory, CWD, &moved_directory, RenameFlags::EXCHANGE);
    exchange_paths()?;
    assert_error_contains(
        primary.endpoint.run_sql("alter system set geqo = off"),
        "could not rename",
    );
    exchange_paths()?;
    primary.endpoint.run_sql("alter system set jit = off")?;
    drop(primary);
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("show geqo; show jit")?, "on\noff");
    Ok(())
}

#[test]
fn typo_stays_in_its_directory_and_the_correction_reaches_later_nodes() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    for (index, (name, typo, correction)) in (1..).zip([
        ("postgresql.conf", "work_mem = 64 MB", "work_mem = 64MB"),
        ("postgresql.conf", "shared_preload_libraries = 'absent'", ""),
        ("pg_hba.conf", "local all all trusted", ""),
    ]) {
        append_line(&primary, name, typo)?;
        primary.endpoint.run_sql(&format!("alter system set geqo_effort = {index}"))?;
        shut_down_node(&mut primary)?;
        let other_node = database.start_node(&["--read-node"])?;
        assert_eq!(other_node.endpoint.run_sql("show geqo_effort")?, index.to_string());
        assert!(primary.restart(database.create_command("start")).is_err(), "{typo}");
        let path = primary.get_data_directory().join(name);
        fs::write(&path, fs::read_to_string(&path)?.replace(typo, correction))?;
        primary.restart(database.create_command("start"))?;
    }

    append_line(&primary, "postgresql.auto.conf", "shared_preload_libraries = 'absent'")?;
    primary.send_signal(Signal::SIGKILL);
    assert_error_contains(primary.restart(database.create_command("start")), "absent");
    fs::write(primary.get_data_directory().join("postgresql.auto.conf"), "")?;
    primary.restart(database.create_command("start"))?;
    drop(primary);
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("show work_mem")?, "64MB");
    Ok(())
}

#[test]
fn logs_stay_on_their_machine_and_other_files_reach_every_node() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&["-clogging_collector=on", "-clog_filename=first"])?;
    primary.endpoint.run_sql(
        "do $$ begin raise log 'audit record'; end $$;
         select lo_from_bytea(7, repeat('row', 1000000)::bytea); select lo_export(7, 'export')",
    )?;
    let data_directory = primary.get_data_directory();
    fs::create_dir(data_directory.join("scripts"))?;
    append_line(&primary, "scripts/promote", "exit")?;
    fs::set_permissions(data_directory.join("scripts/promote"), fs::Permissions::from_mode(0o750))?;
    symlink("scripts/promote", data_directory.join("link"))?;
    shut_down_node(&mut primary)?;
    primary.restart(database.create_command("start"))?;
    assert!(fs::read_to_string(data_directory.join("log/first"))?.contains("audit record"));

    // Deleting the data directory is no edit of its files.
    shut_down_node(&mut primary)?;
    fs::remove_dir_all(&data_directory)?;
    primary.restart(database.create_command("start"))?;
    for node in [primary, database.start_node(&["--read-node"])?] {
        let [export, link] = ["export", "link"].map(|name| node.get_data_directory().join(name));
        assert!(fs::read_to_string(export)? == "row".repeat(1_000_000));
        assert_eq!(fs::read_to_string(&link)?, "exit\n");
        assert_eq!(
            (link.is_symlink(), link.metadata()?.permissions().mode() & 0o777),
            (true, 0o750)
        );
    }
    Ok(())
}

#[test]
fn restore_has_the_last_of_several_versions_of_a_file() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    super::publish_snapshot(&primary)?;
    for text in ["first", "second"] {
        std::fs::write(primary.get_data_directory().join("words"), text)?;
        // This statement saves every file. It changes none, and is no reload.
        primary.endpoint.run_sql("alter system reset jit")?;
    }
    super::check_restored_primary(&database, super::save_record_after(&primary, "")?, |node| {
        assert_eq!(std::fs::read_to_string(node.get_data_directory().join("words"))?, "second");
        Ok(())
    })
}
