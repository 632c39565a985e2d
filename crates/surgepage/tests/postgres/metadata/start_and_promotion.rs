//! Starts, promotions and snapshots that coincide with another event.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::fs::{CWD, Mode, mkfifoat};
use surgepage_local_postgres::NodeProcess;

use super::{promote_node, publish_snapshot, shut_down_node};
use crate::harness::{ChildGuard, Session, TestDatabase, wait_until, wait_until_true};

#[test]
fn sigterm_before_the_node_is_ready_keeps_unlogged_tables() -> Result<()> {
    check_stop_during_start(|agent_id, _| Ok(kill(agent_id, Signal::SIGTERM)?))
}

/// A service manager signals the postmaster too, which then never reports that it is ready.
#[test]
fn sigterm_to_the_postmaster_too_during_a_start_keeps_unlogged_tables() -> Result<()> {
    check_stop_during_start(|agent_id, data_directory| {
        let read_pid_file = || std::fs::read_to_string(data_directory.join("postmaster.pid"));
        let postmaster_id = read_pid_file()?.lines().next().unwrap_or_default().parse()?;
        kill(agent_id, Signal::SIGSTOP)?;
        kill(agent_id, Signal::SIGTERM)?;
        kill(Pid::from_raw(postmaster_id), Signal::SIGTERM)?;
        wait_until("the postmaster is stopping", || Ok(read_pid_file()?.contains("stopping")))?;
        Ok(kill(agent_id, Signal::SIGCONT)?)
    })
}

/// Calls `send_signals` with the id of a starting primary's agent, and its data directory.
fn check_stop_during_start(send_signals: fn(Pid, &std::path::Path) -> Result<()>) -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut first = database.start_node(&[])?;
    // The next start restores the slot's WAL between its first record and its report.
    first.endpoint.run_sql(
        "select pg_create_physical_replication_slot('s', true); create unlogged table t as select 7;
         select pg_logical_emit_message(false, '', repeat('x', 1000000)) from generate_series(1, 200)",
    )?;
    shut_down_node(&mut first)?;
    let client = database.cluster.create_client()?;
    let get_log_end = || database.runtime.block_on(client.get_saved_position());
    let shutdown_end = get_log_end()?;
    let mut command = database.create_command("start");
    command.args(["--listen", "", "--dir"]).arg(&first.endpoint.socket_directory);
    let mut agent = ChildGuard::spawn(&mut command)?;
    wait_until("the node has saved WAL", || Ok(get_log_end()? > shutdown_end))?;
    send_signals(Pid::from_raw(agent.0.id().cast_signed()), &first.get_data_directory())?;
    assert!(agent.0.wait()?.success());
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn promotion_ignores_old_bytes_between_the_end_of_the_log_and_of_its_page() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let client = database.cluster.create_client()?;
    let read_node = database.start_node(&["--read-node"])?;
    // A background process can add a record before the primary is killed.
    let log_end = loop {
        let primary = database.start_node(&["-cautovacuum=off"])?;
        Session::connect(&primary.endpoint)?.run_sql(
            "do $$ declare page_offset int; begin loop
                 page_offset := (pg_current_wal_insert_lsn() - '0/0') % 8192;
                 exit when page_offset = 8184;
                 perform pg_logical_emit_message(false, '', repeat('x',
                     case when page_offset < 7000 then 8184 - page_offset - 58 else 2000 end), true);
             end loop; end $$",
        )?;
        drop(primary);
        let log_end = database.runtime.block_on(client.get_saved_position())?.0;
        if log_end % 8192 == 8184 {
            break log_end;
        }
    };
    let endpoint = &read_node.endpoint;
    wait_until_true(endpoint, &format!("select pg_last_wal_replay_lsn() - '0/0' = {log_end}"))?;
    let path =
        read_node.get_data_directory().join(format!("pg_wal/00000001{:016X}", log_end >> 24));
    File::options().write(true).open(path)?.write_all_at(b"xxxxxxxx", log_end % (16 << 20))?;
    promote_node(&database, &read_node)?;
    endpoint.run_sql("create table t as select 7")?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn read_node_has_no_old_bytes_after_the_end_of_the_log() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let read_node = database.start_node(&["--read-node"])?;
    primary.endpoint.run_sql(
        "select pg_logical_emit_message(false, '', repeat('x', 50000000), true); checkpoint",
    )?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    read_node.endpoint.run_sql("checkpoint")?;
    let current_name = primary.endpoint.run_sql("select pg_walfile_name(pg_current_wal_lsn())")?;
    let future_names = read_node
        .endpoint
        .run_sql(&format!("select name from pg_ls_waldir() where name > '{current_name}'"))?;
    assert!(!future_names.is_empty());
    for name in future_names.lines() {
        let segment = fs::read(read_node.get_data_directory().join("pg_wal").join(name))?;
        assert!(segment == vec![0; 16 << 20], "segment {name} has old bytes");
    }
    Ok(())
}

#[test]
fn snapshot_has_no_file_that_its_checkpoint_removes() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary =
        database.start_node(&["-cmax_locks_per_transaction=1024", "-ccheckpoint_timeout=1h"])?;
    primary.endpoint.run_sql(
        "do $$ begin for i in 1..6000 loop
             execute format('create table t%s (note text); drop table t%1$s', i);
         end loop; end $$",
    )?;
    publish_snapshot(&primary)?;
    let query = "select count(*) from pg_ls_dir('base/5') name where name ~ '^[0-9]+$'";
    let read_node = database.start_node(&["--read-node"])?;
    assert_eq!(read_node.endpoint.run_sql(query)?, primary.endpoint.run_sql(query)?);
    Ok(())
}

#[test]
fn start_restores_no_free_space_page_from_past_the_end_of_the_log() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (name, future_lsn) = ("base/5/1259_fsm", [0x7f; 8]);
    let mut primary = database.start_node(&["-cautovacuum=off"])?;
    let read_map = |node: &NodeProcess| fs::read(node.get_data_directory().join(name));
    let wait_for_map = |node: &NodeProcess| {
        wait_until("the map is restored", || Ok(read_map(node)?.iter().any(|&byte| byte != 0)))
    };
    wait_for_map(&primary)?;
    File::options()
        .write(true)
        .open(primary.get_data_directory().join(name))?
        .write_all_at(&future_lsn, 0)?;
    shut_down_node(&mut primary)?;
    let primary = database.start_node(&[])?;
    wait_for_map(&primary)?;
    assert!(!read_map(&primary)?.starts_with(&future_lsn));
    Ok(())
}

#[test]
fn start_restores_no_torn_free_space_page() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let wait_for_map = |node: &NodeProcess| {
        let path = node.get_data_directory().join("base/1/1259_fsm");
        wait_until("the map is restored", || Ok(fs::read(&path)?.iter().any(|&byte| byte != 0)))
            .map(|()| path)
    };
    let mut primary = database.start_node(&["-cautovacuum=off"])?;
    File::options().write(true).open(wait_for_map(&primary)?)?.write_all_at(b"torn", 4096)?;
    shut_down_node(&mut primary)?;
    let primary = database.start_node(&["-cautovacuum=off"])?;
    wait_for_map(&primary)?;
    Ok(primary.endpoint.run_sql("create database copy").map(drop)?)
}

#[test]
fn start_that_overlaps_a_clean_shutdown_gets_its_unlogged_tables() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut first = database.start_node(&[])?;
    first.endpoint.run_sql("create unlogged table t as select 7")?;
    let second = start_with_pause(&database, &mut first, shut_down_node)?;
    assert_eq!(second.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn start_loads_the_libraries_of_an_overlapping_alter_system() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let second = start_with_pause(&database, &mut database.start_node(&[])?, |first| {
        let statement = "alter system set shared_preload_libraries = auto_explain";
        Ok(first.endpoint.run_sql(statement).map(drop)?)
    })?;
    let query = "select count(*) from pg_settings where name = 'auto_explain.log_analyze'";
    assert_eq!(second.endpoint.run_sql(query)?, "1");
    Ok(())
}

/// Starts a primary that replaces `first`, and runs `action` before it fences that one.
fn start_with_pause(
    database: &TestDatabase,
    first: &mut NodeProcess,
    action: impl FnOnce(&mut NodeProcess) -> Result<()>,
) -> Result<NodeProcess> {
    // The dry run, between the choice of a snapshot and the fence, waits for this pipe.
    let pipe_path = first.endpoint.socket_directory.with_file_name("rules");
    mkfifoat(CWD, &pipe_path, Mode::from(0o644))?;
    let setting = format!("-chba_file={}", pipe_path.display());
    std::thread::scope(|scope| {
        let start = scope.spawn(|| database.start_node(&[&setting]));
        let mut pipe = None;
        wait_until("the dry run reads the pipe", || {
            pipe = File::options()
                .write(true)
                .custom_flags(nix::libc::O_NONBLOCK)
                .open(&pipe_path)
                .ok();
            Ok(pipe.is_some())
        })?;
        action(first)?;
        let rules = b"local all all trust\n";
        fs::remove_file(&pipe_path).and_then(|()| fs::write(&pipe_path, rules))?;
        pipe.unwrap().write_all(rules)?;
        anyhow::Ok(start.join().unwrap()?)
    })
}
