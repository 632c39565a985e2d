//! Signals that reach PostgreSQL's processes without passing through the agent.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_postgres_compute::request_promotion;
use surgepage_postgres_process::Installation;
use tempfile::TempDir;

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

fn find_process_id(session: &mut Session, backend_type: &str) -> Result<Pid> {
    let query = format!("select pid from pg_stat_activity where backend_type = '{backend_type}'");
    Ok(Pid::from_raw(session.run_sql(&query)?.parse()?))
}

/// Kills a process that a failed test leaves.
struct PausedProcess(Pid);

impl PausedProcess {
    fn pause(session: &mut Session, backend_type: &str) -> Result<Self> {
        Self::pause_by_id(find_process_id(session, backend_type)?)
    }

    fn pause_by_id(process_id: Pid) -> Result<Self> {
        let process = Self(process_id);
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

/// A postmaster that gets both signals of a promotion at once can forward the second one first.
#[test]
fn first_commit_after_a_promotion_waits_for_the_synchronous_standby() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let read_node = database.start_node(&["--read-node"])?;
    primary.endpoint.run_sql("alter system set synchronous_standby_names = 'absent'")?;
    let mut observer = Session::connect(&read_node.endpoint)?;
    let mut writer = Session::connect(&read_node.endpoint)?;
    let startup_id = find_process_id(&mut observer, "startup")?;
    let postmaster_id = read_status_field(startup_id, "PPid:").context("no startup process")?;
    let postmaster = PausedProcess::pause_by_id(Pid::from_raw(postmaster_id.parse()?))?;
    let directory = read_node.endpoint.socket_directory.clone();
    let promotion = database.runtime.spawn(async move { request_promotion(&directory).await });
    let request_path = read_node.get_data_directory().join("promote");
    wait_until("the agent requests the promotion", || Ok(request_path.exists()))?;
    kill(startup_id, Signal::SIGUSR2)?;
    wait_until(
        "recovery has ended",
        || Ok(observer.run_sql("select pg_is_in_recovery()")? == "f"),
    )?;

    let commit = std::thread::spawn(move || writer.run_sql("create table t ()"));
    wait_until("the commit waits for the standby", || {
        ensure!(!commit.is_finished(), "the commit did not wait for the standby");
        let query = "select count(*) from pg_stat_activity where wait_event = 'SyncRep'";
        Ok(observer.run_sql(query)? == "1")
    })?;
    kill(postmaster.0, Signal::SIGCONT)?;
    database.runtime.block_on(promotion)??;
    Ok(())
}

/// The first primary after a stream, whose startup process is paused.
struct PausedStart {
    agent: ChildGuard,
    postmaster_id: Pid,
    directory: TempDir,
    database: TestDatabase,
}

impl PausedStart {
    fn start() -> Result<Option<Self>> {
        let Some(installation) = Installation::find_for_test() else { return Ok(None) };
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
        let agent = ChildGuard::spawn(&mut command)?;
        wait_until("the startup process runs", || {
            Ok(fs::read_to_string(&log_path)?.contains("database system was shut down"))
        })?;
        let pid_file = fs::read_to_string(node_directory.join("data/postmaster.pid"))?;
        let postmaster_id = Pid::from_raw(pid_file.lines().next().unwrap_or_default().parse()?);
        Ok(Some(Self { agent, postmaster_id, directory, database }))
    }

    fn read_log(&self) -> Result<String> {
        Ok(fs::read_to_string(self.directory.path().join("log"))?)
    }

    fn signal_agent(&self) -> Result<()> {
        Ok(kill(Pid::from_raw(self.agent.0.id().cast_signed()), Signal::SIGTERM)?)
    }

    fn signal_postmaster(&self) -> Result<()> {
        kill(self.postmaster_id, Signal::SIGTERM)?;
        wait_until("the postmaster has signaled its children", || {
            Ok(self.read_log()?.contains("from PM_STOP_BACKENDS to PM_WAIT_BACKENDS"))
        })
    }

    /// Resumes the startup process, and returns whether the agent then exits with 0.
    fn resume_until_exit(&mut self) -> Result<bool> {
        fs::remove_file(self.directory.path().join("pause"))?;
        wait_until("the agent has exited", || Ok(self.agent.0.try_wait()?.is_some()))?;
        Ok(self.agent.0.wait()?.success())
    }

    fn check_next_primary(&self) -> Result<()> {
        let primary = self.database.start_node(&[])?;
        assert_eq!(primary.endpoint.run_sql("table t")?, "7", "{}", self.read_log()?);
        assert_eq!(primary.endpoint.run_sql(COPY_QUERY)?, COPY_RESULT);
        Ok(())
    }
}

/// The postmaster signals the heartbeat worker before that can log the restored BRIN pages.
#[test]
fn sigterm_during_the_first_start_keeps_the_stock_servers_files() -> Result<()> {
    let Some(mut start) = PausedStart::start()? else { return Ok(()) };
    start.signal_agent()?;
    start.signal_postmaster()?;
    assert!(start.resume_until_exit()?, "{}", start.read_log()?);
    start.check_next_primary()
}

/// The pause outlasts the agent's stall timeout of 60 s, as an outage of the log can.
#[test]
fn sigterm_during_a_stalled_first_start_keeps_the_stock_servers_files() -> Result<()> {
    let Some(mut start) = PausedStart::start()? else { return Ok(()) };
    start.signal_postmaster()?;
    std::thread::sleep(Duration::from_secs(62));
    assert!(!start.resume_until_exit()?);
    assert!(start.read_log()?.contains("made no progress"), "{}", start.read_log()?);
    start.check_next_primary()
}

#[test]
fn sigterm_during_a_first_start_that_fails_ends_the_node() -> Result<()> {
    let Some(mut start) = PausedStart::start()? else { return Ok(()) };
    start.signal_postmaster()?;
    fs::remove_dir(start.directory.path().join("node/data/pg_replslot"))?;
    assert!(!start.resume_until_exit()?);
    assert!(start.read_log()?.contains("could not open directory"), "{}", start.read_log()?);
    start.check_next_primary()
}
