//! Replication slots through archive outages and promotions.

use std::fs;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_local_postgres::NodeProcess;

use super::{get_archive_directory, list_objects, promote_node, publish_snapshot};
use crate::harness::{Session, TestDatabase, assert_error_contains, wait_until, wait_until_true};

const LOGICAL: &str = "-cwal_level=logical";
const CREATE_SLOT: &str =
    "create table t (n int); select pg_create_logical_replication_slot('s', 'test_decoding')";
const COUNT_CHANGES: &str =
    "select count(*) from pg_logical_slot_get_changes('s', null, null) where data like 'table%'";
const LIST_SLOTS: &str = "select slot_name from pg_replication_slots";

/// Starts a node that waits in a restartpoint, and in the save or the load of a slot, while its file `pause` exists.
fn start_pausable_node(database: &TestDatabase, arguments: &[&str]) -> Result<NodeProcess> {
    let mut command = database.create_command("start");
    command.env("SURGEPAGE_TEST_PAUSE_FILE", "pause").arg("-ccheckpoint_timeout=1h");
    command.args(arguments);
    Ok(NodeProcess::start(command, &database.installation)?)
}

#[test]
fn slot_named_state_passes_to_the_next_primary() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let script = "select pg_create_physical_replication_slot('state', true)";
    database.start_node(&[])?.endpoint.run_sql(script)?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(LIST_SLOTS)?, "state");
    Ok(())
}

#[test]
fn call_that_fails_in_an_archive_outage_consumes_no_changes() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[LOGICAL])?;
    super::enlarge_state(&primary)?;
    primary
        .endpoint
        .run_sql(&format!("{CREATE_SLOT}; insert into t values (0); {COUNT_CHANGES}"))?;
    primary.endpoint.run_sql(
        "insert into t values (1); select pg_log_standby_snapshot(); insert into t values (2)",
    )?;
    let archive = get_archive_directory(&database);
    fs::rename(&archive, archive.with_extension("unmounted"))?;
    assert_error_contains(primary.endpoint.run_sql(COUNT_CHANGES), "could not rename");
    fs::rename(archive.with_extension("unmounted"), &archive)?;
    assert_eq!(primary.endpoint.run_sql(COUNT_CHANGES)?, "2");
    Ok(())
}

#[test]
fn call_that_is_cancelled_during_a_slow_save_consumes_no_changes() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = start_pausable_node(&database, &[LOGICAL])?;
    let endpoint = &primary.endpoint;
    endpoint.run_sql(CREATE_SLOT)?;
    endpoint.run_sql(
        "insert into t values (1); select pg_log_standby_snapshot(); insert into t values (2)",
    )?;
    let [path, pause_path] =
        ["pg_replslot/s/state", "pause"].map(|name| primary.get_data_directory().join(name));
    let (state, mut session) = (fs::read(&path)?, Session::connect(endpoint)?);
    let backend = Pid::from_raw(session.run_sql("select pg_backend_pid()")?.parse()?);
    fs::write(&pause_path, "")?;
    let call = std::thread::spawn(move || session.run_sql(COUNT_CHANGES));
    wait_until("the save begins", || Ok(fs::read(&path)? != state))?;
    kill(backend, Signal::SIGINT)?;
    fs::remove_file(pause_path)?;
    assert_error_contains(call.join().unwrap(), "canceling statement due to user request");
    assert_eq!(endpoint.run_sql(&COUNT_CHANGES.replace("get_", "peek_"))?, "2");
    assert_eq!(database.start_node(&[LOGICAL])?.endpoint.run_sql(COUNT_CHANGES)?, "2");
    Ok(())
}

#[test]
fn restartpoint_during_a_promotion_invalidates_no_slot() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("select pg_create_physical_replication_slot('s', true)")?;
    let read_node = start_pausable_node(&database, &["--read-node", "-clog_checkpoints=on"])?;
    let endpoint = &read_node.endpoint;
    primary.endpoint.run_sql("create table t (); select pg_switch_wal(); drop table t")?;
    publish_snapshot(&primary)?;
    endpoint.wait_for_replay(&primary.endpoint)?;
    let pause_path = read_node.get_data_directory().join("pause");
    let query = "select pid from pg_stat_activity where backend_type = 'startup'";
    let startup_id = Pid::from_raw(endpoint.run_sql(query)?.parse()?);
    let is_true = |condition: &str| {
        let query = format!(
            "select exists (select from pg_stat_activity
                            where wait_event in ('surgepage', 'ReplicationSlotDrop')) or {condition}"
        );
        Ok(endpoint.run_sql(&query)? == "t")
    };
    fs::write(&pause_path, "")?;
    std::thread::scope(|scope| {
        let restartpoint = scope.spawn(|| endpoint.run_sql("checkpoint"));
        let has_begun = || Ok(read_node.read_log().contains("restartpoint starting: immediate"));
        let result = wait_until("the restartpoint begins", has_begun);
        let promotion = scope.spawn(|| promote_node(&database, &read_node));
        let has_slot = "exists (select from pg_replication_slots where restart_lsn > '0/0')";
        let result = result.and(wait_until("the load waits or begins", || is_true(has_slot)));
        // Only the restartpoint continues, until it ends or waits for the startup process.
        let result = result.and(kill(startup_id, Signal::SIGSTOP).map_err(Into::into));
        fs::remove_file(&pause_path)?;
        let result = result.and(wait_until("the restartpoint ends or waits", || {
            Ok(restartpoint.is_finished() || is_true("false")?)
        }));
        kill(startup_id, Signal::SIGCONT)?;
        result.and(promotion.join().unwrap())
    })?;
    assert_eq!(endpoint.run_sql("select wal_status from pg_replication_slots")?, "reserved");
    Ok(())
}

#[test]
fn promotion_drops_the_slot_files_of_an_earlier_attempt() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    let read_node = database.start_node(&["--read-node"])?;
    primary.endpoint.run_sql("select pg_create_physical_replication_slot('s', true)")?;
    let [source, target] =
        [&primary, &read_node].map(|node| node.get_data_directory().join("pg_replslot/s"));
    fs::create_dir(&target)?;
    fs::copy(source.join("state"), target.join("state"))?;
    database.installation.account.take_ownership(&target)?;
    primary.endpoint.run_sql("select pg_drop_replication_slot('s')")?;
    promote_node(&database, &read_node)?;
    assert_eq!(read_node.endpoint.run_sql(LIST_SLOTS)?, "");
    Ok(())
}

#[test]
fn restartpoint_during_a_promotion_keeps_old_decoding_snapshots() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[LOGICAL])?;
    // Decoding reads only flushed WAL, and `pg_log_standby_snapshot` does not flush its record.
    primary.endpoint.run_sql(&format!(
        "{CREATE_SLOT}; insert into t values (0); select pg_log_standby_snapshot();
         select pg_logical_emit_message(false, '', '', true); {COUNT_CHANGES}"
    ))?;
    let name = primary.endpoint.run_sql(
        "select 'pg_logical/snapshots/' || replace(restart_lsn::text, '/', '-') || '.snap'
         from pg_replication_slots",
    )?;
    fs::File::open(primary.get_data_directory().join(&name))?.set_modified(UNIX_EPOCH)?;
    let read_node = database.start_node(&[LOGICAL, "--read-node", "-ccheckpoint_timeout=1h"])?;
    publish_snapshot(&primary)?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    let query = "select pid from pg_stat_activity where backend_type = 'startup'";
    let startup_id = Pid::from_raw(read_node.endpoint.run_sql(query)?.parse()?);
    drop(primary);
    // The promotion waits for replay, and background processes can have added records.
    let log_end =
        database.runtime.block_on(database.cluster.create_client()?.get_saved_position())?;
    let query = format!("select pg_last_wal_replay_lsn() - '0/0' >= {}", log_end.0);
    wait_until_true(&read_node.endpoint, &query)?;
    std::thread::scope(|scope| {
        kill(startup_id, Signal::SIGSTOP)?;
        let promotion = scope.spawn(|| promote_node(&database, &read_node));
        let signal_path = read_node.get_data_directory().join("promote");
        let restartpoint = wait_until("the slots are restored", || Ok(signal_path.exists()))
            .and_then(|()| Ok(read_node.endpoint.run_sql("checkpoint")?));
        kill(startup_id, Signal::SIGCONT)?;
        restartpoint.and(promotion.join().unwrap())
    })?;
    assert!(read_node.get_data_directory().join(name).exists());
    Ok(())
}

#[test]
fn slot_keeps_its_wal_in_a_segment_whose_start_was_not_imported() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    // An import by 0.1.0 has no object for the WAL before its redo start.
    list_objects(&database, "initial-wal")?[..2].iter().try_for_each(fs::remove_file)?;
    let primary = database.start_node(&[LOGICAL])?;
    primary
        .endpoint
        .run_sql(&format!("{CREATE_SLOT}; insert into t values (0); select pg_switch_wal()"))?;
    publish_snapshot(&primary)?;
    assert_eq!(database.start_node(&[LOGICAL])?.endpoint.run_sql(COUNT_CHANGES)?, "1");
    Ok(())
}
