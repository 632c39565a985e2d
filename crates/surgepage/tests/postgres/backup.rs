//! Base backups from compute nodes under load, restored to stock servers.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use surgepage_postgres_compute::request_promotion;
use surgepage_postgres_process::{Endpoint, Installation, TemporaryServer};

use crate::harness::{
    ChildGuard, TestDatabase, assert_error_contains, run_amcheck, wait_until_true,
};
use crate::stream::{create_stream_command, take_backup_for_stream};

/// Takes a backup of `source` with each WAL method while pgbench runs on `primary`, and checks it.
fn check_backups(source: &Endpoint, primary: &Endpoint) -> Result<()> {
    let initial_count = primary.verify_pgbench_balances()?;
    let mut pgbench = primary.create_command("pgbench");
    pgbench.args(["--no-vacuum", "--client=2", "--time=600"]).stderr(Stdio::null());
    let load = ChildGuard::spawn(pgbench.stdout(Stdio::null()))?;
    let min_count = initial_count + 50;
    wait_until_true(source, &format!("select count(*) >= {min_count} from pgbench_history"))?;
    let backups =
        ["fetch", "stream"].map(|method| (method, source.take_base_backup(&["-X", method])));
    drop(load);

    let is_standby = source.run_sql("select pg_is_in_recovery()")? == "t";
    let check_backup = |mut backup: TemporaryServer| -> Result<()> {
        let endpoint = backup.endpoint.clone();
        endpoint.run_program("pg_verifybackup", &[&backup.data_directory.to_string_lossy()])?;
        let has_signal = backup.data_directory.join("standby.signal").exists();
        ensure!(has_signal == is_standby, "only a standby's backup has standby.signal");
        backup.append_settings(&["fsync = off"])?;
        backup.start()?;
        if is_standby {
            endpoint.run_sql("select pg_promote(wait_seconds => 180)")?;
        }
        run_amcheck(&endpoint)?;
        ensure!(endpoint.verify_pgbench_balances()? >= min_count, "the backup lacks commits");
        Ok(())
    };
    backups.into_iter().try_for_each(|(method, backup)| {
        check_backup(backup?).with_context(|| format!("the backup with -X {method}"))
    })
}

#[test]
fn backups_from_a_read_node_of_a_streamed_primary_restore() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let primary = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    primary.endpoint.run_program("pgbench", &["--initialize"])?;
    let backup = take_backup_for_stream(&primary.endpoint)?;
    let database = TestDatabase::import(&backup, |_| {})?;
    let _stream = ChildGuard::spawn(&mut create_stream_command(&database, &primary.endpoint))?;
    check_backups(&database.start_node(&["--read-node"])?.endpoint, &primary.endpoint)
}

#[test]
fn backups_from_a_primary_a_read_node_and_a_promoted_primary_restore() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cshared_buffers=4MB"])?;
    primary.endpoint.run_program("pgbench", &["--initialize"])?;
    let read_node = database.start_node(&["--read-node"])?;
    // This backup starts at the node's initial checkpoint, and the later ones at a restartpoint.
    read_node.endpoint.take_base_backup(&[])?;
    check_backups(&primary.endpoint, &primary.endpoint).context("the primary")?;
    check_backups(&read_node.endpoint, &primary.endpoint).context("the read node")?;
    database.runtime.block_on(request_promotion(&read_node.endpoint.socket_directory))?;
    check_backups(&read_node.endpoint, &read_node.endpoint).context("the promoted primary")?;

    // A copy of the node's files would have holes for pages.
    let result = read_node.endpoint.run_sql("select pg_backup_start('copy', true)");
    assert_error_contains(result, "use pg_basebackup");
    Ok(())
}

#[test]
fn stock_servers_replay_the_wal_of_a_rebuilt_brin_index() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h"])?;
    let read_node = database.start_node(&["--read-node"])?;
    let mut standby = primary.endpoint.take_base_backup(&["--write-recovery-conf"])?;
    standby.append_settings(&["fsync = off"])?;
    standby.start()?;
    // Without an image, BRIN's redo crashes on a record whose file is already dropped.
    primary.endpoint.run_sql(
        "create table t as select 1 n; create index on t using brin (n); checkpoint;
         insert into t select generate_series(2, 100000); vacuum t; reindex table t",
    )?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    standby.endpoint.wait_for_replay(&primary.endpoint)?;
    standby.stop()?;
    for mut server in [standby, read_node.endpoint.take_base_backup(&[])?] {
        server.append_settings(&["fsync = off"])?;
        server.start()?;
        wait_until_true(&server.endpoint, "select count(*) = 100000 from t")?;
    }
    Ok(())
}

#[test]
fn wal_receiver_of_a_read_node_keeps_its_stream_through_the_promotion() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let node = database.start_node(&["--read-node"])?;
    let directory = tempfile::tempdir()?;
    database.installation.account.take_ownership(directory.path())?;
    let mut command = node.endpoint.create_command("pg_receivewal");
    command.args(["--no-loop", "--synchronous", "--directory"]).arg(directory.path());
    let mut receiver = ChildGuard::spawn(&mut command)?;
    wait_until_true(
        &node.endpoint,
        "select flush_lsn = sent_lsn from pg_stat_replication where state = 'streaming'",
    )?;
    database.runtime.block_on(request_promotion(&node.endpoint.socket_directory))?;
    let lsn = node.endpoint.run_sql("select pg_logical_emit_message(true, '', '')")?;
    crate::harness::wait_until("the receiver has the new WAL", || {
        ensure!(receiver.0.try_wait()?.is_none(), "the receiver has exited");
        Ok(node
            .endpoint
            .run_sql(&format!("select flush_lsn >= '{lsn}' from pg_stat_replication"))?
            == "t")
    })
}

#[test]
fn read_node_refuses_a_backup_without_full_page_writes() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cfull_page_writes=off"])?;
    primary.endpoint.run_sql("create table t ()")?;
    let read_node = database.start_node(&["--read-node"])?;
    assert_error_contains(read_node.endpoint.take_base_backup(&[]), "full_page_writes=off");
    Ok(())
}
