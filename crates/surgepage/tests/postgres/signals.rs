//! Signals that reach PostgreSQL's processes without passing through the agent.

use std::fs;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::harness::{Session, TestDatabase, wait_until, wait_until_true};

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
