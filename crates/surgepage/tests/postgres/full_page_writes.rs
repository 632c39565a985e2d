//! Full-page images, which a primary writes only for stock consumers.

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use surgepage_postgres_compute::request_promotion;
use surgepage_postgres_process::{Endpoint, TemporaryServer};
use tempfile::TempDir;

use crate::harness::{
    ChildGuard, TestDatabase, assert_error_contains, run_amcheck, wait_until, wait_until_true,
};

const CREATE_TABLE: &str =
    "create table t (n int); insert into t values (0); create index on t using brin (n)";

/// Returns whether the first change of a page after a checkpoint has an image.
fn has_images(primary: &Endpoint) -> Result<bool> {
    let script = "checkpoint; explain (analyze, wal, format yaml) insert into t values (0)";
    let plan = primary.run_sql(script)?;
    let (_, count) = plan.split_once("WAL FPI: ").context("the plan has no count of images")?;
    Ok(!count.starts_with('0'))
}

/// Lets `primary` remove all its WAL, and gives its heartbeat worker a turn.
fn remove_wal(primary: &Endpoint) -> Result<()> {
    primary.run_sql(
        "insert into t values (0); select pg_switch_wal(); insert into t values (0); checkpoint;
         select pg_sleep(0.3)",
    )?;
    Ok(())
}

fn wait_until_off(primary: &Endpoint) -> Result<()> {
    wait_until("images are off", || remove_wal(primary).and_then(|()| Ok(!has_images(primary)?)))
}

/// Changes `primary` so that a stock server cannot restart without images, and checks `standby`.
fn check_standby(standby: &mut TemporaryServer, primary: &Endpoint) -> Result<()> {
    primary.run_sql(
        "checkpoint; insert into t select generate_series(1, 50000); vacuum t; reindex table t",
    )?;
    let query = "select count(*), sum(n) from t";
    standby.endpoint.wait_for_replay(primary)?;
    standby.stop_immediately()?;
    standby.start()?;
    standby.endpoint.wait_for_replay(primary)?;
    assert_eq!(standby.endpoint.run_sql(query)?, primary.run_sql(query)?);
    Ok(())
}

fn take_standby_backup(source: &Endpoint) -> Result<TemporaryServer> {
    let standby = source.take_base_backup(&["--write-recovery-conf"])?;
    standby.append_settings(&["fsync = off"])?;
    Ok(standby)
}

/// Returns a directory in which `pg_receivewal` resumes at the start of `segment_name`.
fn create_receiver_directory(source: &Endpoint, segment_name: &str) -> Result<TempDir> {
    let directory = tempfile::tempdir()?;
    let partial_path = directory.path().join(format!("{segment_name}.partial"));
    std::fs::File::create(&partial_path)?;
    for path in [directory.path(), &partial_path] {
        source.installation.account.take_ownership(path)?;
    }
    Ok(directory)
}

#[test]
fn standby_without_a_slot_has_images_from_its_backup_until_its_wal_is_removed() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql(CREATE_TABLE)?;
    wait_until_off(&primary.endpoint)?;
    let mut standby = take_standby_backup(&primary.endpoint)?;
    // Nothing is connected now, and the next primary has never seen a consumer.
    primary.send_signal(Signal::SIGKILL);
    primary.restart(database.create_command("start"))?;
    primary.endpoint.run_sql("select pg_sleep(0.5)")?;
    assert!(has_images(&primary.endpoint)?);
    standby.start()?;
    check_standby(&mut standby, &primary.endpoint)?;
    remove_wal(&primary.endpoint)?;
    assert!(has_images(&primary.endpoint)?);
    standby.stop()?;
    wait_until_off(&primary.endpoint)
}

#[test]
fn backup_and_standby_of_a_read_node_turn_images_on_at_the_primary() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (primary, read_node) = (database.start_node(&[])?, database.start_node(&["--read-node"])?);
    primary.endpoint.run_sql(CREATE_TABLE)?;
    wait_until_off(&primary.endpoint)?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    let mut standby = take_standby_backup(&read_node.endpoint)?;
    standby.start()?;
    check_standby(&mut standby, &primary.endpoint)?;
    remove_wal(&primary.endpoint)?;
    assert!(has_images(&primary.endpoint)?);
    standby.endpoint.run_sql("select pg_promote(wait_seconds => 180)")?;
    run_amcheck(&standby.endpoint)?;
    wait_until("images are off", || {
        read_node.endpoint.run_sql("checkpoint")?;
        remove_wal(&primary.endpoint).and_then(|()| Ok(!has_images(&primary.endpoint)?))
    })
}

#[test]
fn slot_keeps_images_on_through_a_promotion_and_its_receiver_starts_later() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (primary, node) = (database.start_node(&[])?, database.start_node(&["--read-node"])?);
    primary.endpoint.run_sql(CREATE_TABLE)?;
    wait_until_off(&primary.endpoint)?;
    primary.endpoint.run_sql("select pg_create_physical_replication_slot('receiver', true)")?;
    database.runtime.block_on(request_promotion(&node.endpoint.socket_directory))?;
    remove_wal(&node.endpoint)?;
    assert!(has_images(&node.endpoint)?);

    let directory = tempfile::tempdir()?;
    database.installation.account.take_ownership(directory.path())?;
    let mut command = node.endpoint.create_command("pg_receivewal");
    command.args(["--no-loop", "--synchronous", "--slot=receiver", "--directory"]);
    let mut receiver = ChildGuard::spawn(command.arg(directory.path()))?;
    wait_until("the receiver is current", || {
        ensure!(receiver.0.try_wait()?.is_none(), "the receiver has exited");
        let query = "select flush_lsn = pg_current_wal_lsn() from pg_stat_replication";
        Ok(node.endpoint.run_sql(query)? == "t")
    })?;
    drop(receiver);
    wait_until_true(&node.endpoint, "select not active from pg_replication_slots")?;
    node.endpoint.run_sql("select pg_drop_replication_slot('receiver')")?;
    wait_until_off(&node.endpoint)
}

#[test]
fn stream_of_wal_without_images_is_refused_also_by_a_later_primary() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql(CREATE_TABLE)?;
    wait_until_off(&primary.endpoint)?;
    let segment_name = primary.endpoint.run_sql("select pg_walfile_name(pg_current_wal_lsn())")?;
    primary.endpoint.run_sql("alter system set wal_keep_size = '1GB'; select pg_reload_conf()")?;
    wait_until("images are on", || has_images(&primary.endpoint))?;
    let directory = create_receiver_directory(&primary.endpoint, &segment_name)?;
    for _ in 0..2 {
        let arguments = ["--no-loop", "--directory", &directory.path().to_string_lossy()];
        let result = primary.endpoint.run_program("pg_receivewal", &arguments);
        assert_error_contains(result, "lacks full-page images");
        // The next primary replays no record of a change.
        primary.send_signal(Signal::SIGTERM);
        primary.restart(database.create_command("start"))?;
    }
    Ok(())
}

/// After its lease has expired, a read node is in the same state for a shorter time.
#[test]
fn read_node_refuses_a_stream_of_wal_without_images_before_it_replays_that() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let (primary, node) = (database.start_node(&[])?, database.start_node(&["--read-node"])?);
    let (primary, node) = (&primary.endpoint, &node.endpoint);
    primary.run_sql(CREATE_TABLE)?;
    primary.run_sql("select pg_create_physical_replication_slot('unused')")?;
    remove_wal(primary)?;
    node.wait_for_replay(primary)?;
    node.run_sql("select pg_wal_replay_pause()")?;
    wait_until_true(node, "select pg_get_wal_replay_pause_state() = 'paused'")?;
    let segment_name = primary.run_sql("select pg_walfile_name(pg_current_wal_lsn())")?;
    let directory = create_receiver_directory(node, &segment_name)?;
    primary.run_sql("select pg_drop_replication_slot('unused')")?;
    wait_until_off(primary)?;
    let end = primary.run_sql("select pg_current_wal_flush_lsn()")?;
    primary.run_sql("insert into t values (0)")?;
    wait_until_true(node, &format!("select pg_last_wal_receive_lsn() > '{end}'"))?;
    let path = directory.path().to_string_lossy();
    let arguments = ["--no-loop", "--endpos", &end, "--directory", &path];
    assert_error_contains(node.run_program("pg_receivewal", &arguments), "lacks full-page images");
    Ok(())
}

#[test]
fn node_at_a_fixed_position_requests_no_images() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql(CREATE_TABLE)?;
    wait_until_off(&primary.endpoint)?;
    let lsn = primary.endpoint.run_sql("select pg_current_wal_flush_lsn()")?;
    let node = database.start_node(&["--lsn", &lsn])?;
    assert_error_contains(take_standby_backup(&node.endpoint), "full_page_writes=off");
    // A request would reach the primary within 350 ms.
    node.endpoint.run_sql("select pg_sleep(1)")?;
    assert!(!has_images(&primary.endpoint)?);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: a backup without a primary is refused")]
fn read_node_without_a_primary_gives_a_backup() {
    let take_backup = || -> Result<_> {
        let Some(database) = TestDatabase::create(|_| {})? else { return Ok(false) };
        let primary = database.start_node(&[])?;
        primary.endpoint.run_sql(CREATE_TABLE)?;
        wait_until_off(&primary.endpoint)?;
        drop(primary);
        let read_node = database.start_node(&["--read-node"])?;
        match take_standby_backup(&read_node.endpoint) {
            Err(error) if format!("{error:#}").contains("full_page_writes=off") => Ok(false),
            result => result.map(|_| true),
        }
    };
    assert!(take_backup().unwrap(), "known issue: a backup without a primary is refused");
}

#[test]
fn explicit_setting_has_its_stock_meaning() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let node = database.start_node(&[])?;
    let primary = &node.endpoint;
    primary.run_sql(CREATE_TABLE)?;
    wait_until_off(primary)?;
    // The checkpointer turns them on at a reload.
    primary.run_sql("select pg_reload_conf(), pg_sleep(0.3)")?;
    wait_until("images are off", || Ok(!has_images(primary)?))?;
    primary.run_sql("alter system set full_page_writes = on; select pg_reload_conf()")?;
    wait_until("images are on", || has_images(primary))?;
    remove_wal(primary)?;
    assert!(has_images(primary)?);
    primary.run_sql("select pg_create_physical_replication_slot('unused')")?;
    primary.run_sql("alter system set full_page_writes = off; select pg_reload_conf()")?;
    wait_until_off(primary)?;
    primary.run_sql("alter system reset full_page_writes; select pg_reload_conf()")?;
    wait_until("images are on", || has_images(primary))
}
