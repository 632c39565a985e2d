//! The logging collector's files stay on their node, wherever `log_directory` points.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use surgepage_postgres_process::{Installation, TemporaryServer};

use super::{append_line, promote_node, publish_snapshot, shut_down_node};
use crate::harness::{TestDatabase, wait_until};

fn check_server_logs(log_directory: &str) -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = [
        "logging_collector = on",
        &format!("log_directory = '{log_directory}'"),
        "log_filename = 'postgresql-%Y.log'",
        "log_statement = all",
    ];
    let mut server = TemporaryServer::start_new(&installation, &settings)?;
    server.endpoint.run_sql("select 'on the stock server'")?;
    server.stop()?;
    let [rotated_path, user_path] =
        ["postgresql-1999.log.1.gz", "notes.log"].map(|name| format!("{log_directory}/{name}"));
    fs::write(server.data_directory.join(&rotated_path), "")?;
    let database = TestDatabase::import(&server, |_| {})?;

    let mut primary = database.start_node(&[])?;
    assert!(!primary.get_data_directory().join(&rotated_path).exists());
    primary.endpoint.run_sql("select 'on the previous primary'")?;
    let primary_log =
        primary.get_data_directory().join(primary.endpoint.run_sql("select pg_current_logfile()")?);
    shut_down_node(&mut primary)?;
    primary.restart(database.create_command("start"))?;
    assert!(fs::read_to_string(primary_log)?.contains("on the previous primary"));
    let read_node = database.start_node(&["--read-node"])?;
    append_line(&primary, &user_path, "text")?;
    publish_snapshot(&primary)?;

    promote_node(&database, &read_node)?;
    let data_directory = read_node.get_data_directory();
    let query = "select pg_current_logfile() as \"after the promotion\"";
    let log_path = data_directory.join(read_node.endpoint.run_sql(query)?);
    assert!(!read_node.endpoint.socket_directory.join("replaced").exists());
    wait_until("the statement is logged", || {
        Ok(fs::read_to_string(&log_path)?.contains("after the promotion"))
    })?;
    let log = fs::read_to_string(log_path)?;
    assert!(!log.contains("on the stock server") && !log.contains("on the previous primary"));
    assert!(data_directory.join(user_path).exists());
    Ok(())
}

#[test]
fn logs_in_a_subdirectory_stay_on_their_node() -> Result<()> {
    check_server_logs("pg_log")
}

#[test]
fn logs_in_the_data_directory_stay_on_their_node() -> Result<()> {
    check_server_logs(".")
}

/// Version 0.2.0 archived logs as it did any other file.
#[test]
fn archived_file_that_becomes_a_log_is_neither_replaced_nor_passed_on() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    append_line(&primary, "server.log", "first line")?;
    publish_snapshot(&primary)?;
    let settings = ["-clogging_collector=on", "-clog_directory=.", "-clog_filename=server.log"];
    let read_node = database.start_node(&[&["--read-node"], &settings[..]].concat())?;
    append_line(&primary, "server.log", "second line")?;
    publish_snapshot(&primary)?;
    promote_node(&database, &read_node)?;
    assert!(!read_node.endpoint.socket_directory.join("replaced").exists());
    assert!(!database.start_node(&[])?.get_data_directory().join("server.log").exists());
    Ok(())
}

#[test]
fn names_that_are_not_utf_8_reach_later_nodes_unless_they_are_logs() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let [directory, file, log] =
        [&b"d\xe9"[..], b"d\xe9/r\xe9sum\xe9.csv", b"journ\xe9e.log"].map(OsStr::from_bytes);
    let mut primary = database.start_node(&["-clogging_collector=on", "-clog_directory=."])?;
    let data_directory = primary.get_data_directory();
    fs::create_dir(data_directory.join(directory))?;
    fs::write(data_directory.join(file), "rows")?;
    primary.endpoint.run_sql("select pg_reload_conf()")?;
    fs::write(
        data_directory.join("postgresql.auto.conf"),
        [b"log_filename = '", log.as_bytes(), b"'\n"].concat(),
    )?;
    primary.endpoint.run_sql("select pg_reload_conf()")?;
    wait_until("the log exists", || Ok(data_directory.join(log).exists()))?;
    shut_down_node(&mut primary)?;
    let successor = database.start_node(&[])?;
    assert_eq!(fs::read(successor.get_data_directory().join(file))?, b"rows");
    assert!(!successor.get_data_directory().join(log).exists());
    Ok(())
}
