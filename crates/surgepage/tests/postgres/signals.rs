//! Signals that reach PostgreSQL's processes without passing through the agent.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_postgres_process::Installation;

use crate::harness::{ChildGuard, Session, TestDatabase, wait_until, wait_until_true};
use crate::incomplete_wal::{COPY_QUERY, COPY_RESULT, COPY_SCRIPT};
use crate::stream_end::{import_server, start_stream, stop_stream};

/// Returns the value of `field` in the status of the process, or `None` if there is no process.
fn read_status_field(process_id: Pid, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix(field)?.trim().to_owned()))
}

fn has_exited(process_id: Pid) -> bool {
    read_status_field(process_id, "State:").is_none_or(|state| state.starts_with('Z'))
}

/// Kills a process that a failed test leaves.
struct PausedProcess(Pid);

impl PausedProcess {
    fn pause(session: &mut Session, backend_type: &str) -> Result<Self> {
        let query =
            format!("select pid from pg_stat_activity where backend_type = '{backend_type}'");
        let process = Self(Pid::from_raw(session.run_sql(&query)?.parse()?));
        kill(process.0, Signal::SIGSTOP)?;
        wait_until("the process is paused", || {
            Ok(read_status_field(process.0, "State:").is_some_and(|state| state.starts_with('T')))
        })?;
        Ok(process)
    }

    /// Consumes the guard, because another process can get the id.
    fn wait_for_exit(self) -> Result<()> {
        wait_until("the process has exited", || Ok(has_exited(self.0)))
    }
}

impl Drop for PausedProcess {
    fn drop(&mut self) {
        if !has_exited(self.0) {
            let _ = kill(self.0, Signal::SIGKILL);
        }
    }
}

/// The kernel discards the postmaster's SIGTERM, because another one is pending.
#[test]
fn shutdown_ends_a_worker_with_a_pending_sigterm() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&["-clog_min_messages=debug1"])?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql("create unlogged table t as select 7")?;
    wait_until_true(
        &primary.endpoint,
        "select count(*) = 1 from pg_stat_activity where backend_type = 'surgepage heartbeat'",
    )?;
    let worker = PausedProcess::pause(&mut session, "surgepage heartbeat")?;
    kill(worker.0, Signal::SIGTERM)?;
    primary.send_signal(Signal::SIGTERM);
    wait_until("the postmaster has signaled its children", || {
        Ok(primary.read_log().contains("from PM_STOP_BACKENDS to PM_WAIT_BACKENDS"))
    })?;
    kill(worker.0, Signal::SIGCONT)?;
    worker.wait_for_exit()?;
    assert!(primary.wait_for_exit()?.success(), "{}", primary.read_log());
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

/// A paused process, like one that waits for a lightweight lock, cannot check the postmaster.
#[test]
fn killed_postmaster_leaves_no_process() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    let mut session = Session::connect(&primary.endpoint)?;
    session.run_sql("create table t as select 7")?;
    let checkpointer = PausedProcess::pause(&mut session, "checkpointer")?;
    let postmaster_id = read_status_field(checkpointer.0, "PPid:").context("no checkpointer")?;
    kill(Pid::from_raw(postmaster_id.parse()?), Signal::SIGKILL)?;
    assert!(!primary.wait_for_exit()?.success());
    checkpointer.wait_for_exit()?;
    // Otherwise the restart waits for the postmaster to remove it.
    fs::remove_file(primary.get_data_directory().join("postmaster.pid"))?;
    primary.restart(database.create_command("start"))?;
    assert_eq!(primary.endpoint.run_sql("table t")?, "7");
    Ok(())
}

/// The postmaster signals the heartbeat worker before that can log the restored BRIN pages.
#[test]
fn sigterm_during_the_first_start_keeps_the_stock_servers_files() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &[])?;
    let stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql(&format!("create unlogged table t as select 7; {COPY_SCRIPT}"))?;
    server.stop()?;
    stop_stream(stream)?;

    let directory = tempfile::tempdir()?;
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o755))?;
    let [node_directory, pause_path, log_path] =
        ["node", "pause", "log"].map(|name| directory.path().join(name));
    fs::write(&pause_path, "")?;
    let mut command = database.create_command("start");
    command.args(["--listen", "", "-clog_min_messages=debug1", "--dir"]).arg(&node_directory);
    command.env("SURGEPAGE_TEST_PAUSE_FILE", &pause_path).stderr(fs::File::create(&log_path)?);
    let mut agent = ChildGuard::spawn(&mut command)?;
    let wait_for_message =
        |text: &str| wait_until(text, || Ok(fs::read_to_string(&log_path)?.contains(text)));
    wait_for_message("database system was shut down")?;
    let pid_file = fs::read_to_string(node_directory.join("data/postmaster.pid"))?;
    let postmaster_id = pid_file.lines().next().unwrap_or_default().parse()?;
    for process_id in [agent.0.id().cast_signed(), postmaster_id] {
        kill(Pid::from_raw(process_id), Signal::SIGTERM)?;
    }
    wait_for_message("from PM_STOP_BACKENDS to PM_WAIT_BACKENDS")?;
    fs::remove_file(pause_path)?;
    assert!(agent.0.wait()?.success(), "{}", fs::read_to_string(&log_path)?);

    let primary = database.start_node(&[])?;
    assert_eq!(primary.endpoint.run_sql("table t")?, "7");
    assert_eq!(primary.endpoint.run_sql(COPY_QUERY)?, COPY_RESULT);
    Ok(())
}
