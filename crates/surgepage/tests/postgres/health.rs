//! What `status` says about a primary or a stream that runs, was stopped, or has died.

use std::process::Command;

use anyhow::Result;
use nix::sys::signal::Signal;
use surgepage_postgres_process::Installation;

use crate::harness::{BINARY, TestDatabase, wait_until};
use crate::stream_end::{end_stream, import_server, start_stream, stop_stream};

/// Waits until `status` has `exit_code`, and `expected_kind` is its only condition of the writer.
fn wait_for_status(database: &TestDatabase, exit_code: i32, expected_kind: &str) -> Result<()> {
    wait_until(&format!("status exits with {exit_code} and names {expected_kind:?}"), || {
        let mut command = Command::new(BINARY);
        command.args(["status", "--cluster"]).arg(database.cluster.get_config_path());
        let output = command.output()?;
        let text = String::from_utf8(output.stdout)?;
        let has_expected_kind = (["no_primary", "exclusive_writer_silent"].into_iter())
            .all(|kind| text.contains(kind) == (kind == expected_kind));
        Ok(output.status.code() == Some(exit_code) && has_expected_kind)
    })
}

#[test]
fn dead_primary_fails_status_and_a_stopped_one_is_a_warning() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    wait_for_status(&database, 0, "no_primary")?;
    let primary = database.start_node(&[])?;
    wait_for_status(&database, 0, "")?;
    drop(primary);
    wait_for_status(&database, 1, "exclusive_writer_silent")?;

    // The agent outlives this crash, and exits with an error.
    let mut primary = database.start_node(&[])?;
    wait_for_status(&database, 0, "")?;
    let pid_file = std::fs::read_to_string(primary.get_data_directory().join("postmaster.pid"))?;
    let pid = nix::unistd::Pid::from_raw(pid_file.lines().next().unwrap().parse()?);
    nix::sys::signal::kill(pid, Signal::SIGKILL)?;
    assert!(!primary.wait_for_exit()?.success());
    wait_for_status(&database, 1, "exclusive_writer_silent")?;

    let mut primary = database.start_node(&[])?;
    primary.send_signal(Signal::SIGTERM);
    assert!(primary.wait_for_exit()?.success());
    wait_for_status(&database, 0, "no_primary")
}

#[test]
fn dead_stream_fails_status_and_a_stopped_one_is_a_warning() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &[])?;
    let stream = start_stream(&database, &mut server)?;
    wait_for_status(&database, 0, "")?;
    stop_stream(stream)?;
    wait_for_status(&database, 0, "no_primary")?;

    server.stop()?;
    let stream = start_stream(&database, &mut server)?;
    server.stop()?;
    drop(stream);
    wait_for_status(&database, 1, "exclusive_writer_silent")?;
    end_stream(&database, &server.data_directory)?;
    wait_for_status(&database, 0, "no_primary")
}
