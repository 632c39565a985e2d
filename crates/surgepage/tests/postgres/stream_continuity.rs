//! A stream accepts only the server whose WAL it has saved, and none of that server's clones.
//!
//! A base backup that starts without a signal file keeps the system id and the timeline.

use std::os::unix::fs::FileExt;
use std::process::Stdio;

use anyhow::Result;
use surgepage_config::ClusterConfig;
use surgepage_postgres::Lsn;
use surgepage_postgres::wal::WAL_PAGE_BYTES;
use surgepage_postgres_compute::Backup;
use surgepage_postgres_process::{Endpoint, Installation, TemporaryServer};

use crate::harness::{ChildGuard, TestDatabase, wait_until, wait_until_true};
use crate::stream::create_stream_command;

const WAL_DIFFERS: &str = "WAL differs from the cluster's log";

/// Starts a server with 1 MiB segments that keeps them all.
fn start_primary(installation: &Installation) -> Result<TemporaryServer> {
    let mut primary = TemporaryServer::create(installation, &["--wal-segsize=1"])?;
    primary.append_settings(&["fsync = off", "autovacuum = off", "wal_keep_size = 1GB"])?;
    primary.start()?;
    Ok(primary)
}

fn write_segments(server: &Endpoint, segment_count: usize) -> Result<()> {
    let script = "create table filler (); drop table filler; select pg_switch_wal();";
    Ok(server.run_sql(&script.repeat(segment_count)).map(drop)?)
}

/// Removes every segment so far that no slot retains.
fn remove_old_segments(server: &mut TemporaryServer) -> Result<()> {
    server.append_settings(&["wal_keep_size = 0"])?;
    server.stop()?;
    server.start()?;
    write_segments(&server.endpoint, 8)?;
    Ok(server.endpoint.run_sql("checkpoint; checkpoint").map(drop)?)
}

fn start_stream(database: &TestDatabase, server: &Endpoint) -> Result<ChildGuard> {
    ChildGuard::spawn(create_stream_command(database, server).stderr(Stdio::piped()))
}

/// Runs `script`, and waits until the stream has saved its WAL.
fn run_and_wait_until_saved(server: &Endpoint, script: &str) -> Result<()> {
    server.run_sql(script)?;
    let lsn = server.run_sql("select pg_current_wal_flush_lsn()")?;
    wait_until_true(
        server,
        &format!("select bool_or(write_lsn >= '{lsn}') from pg_stat_replication"),
    )
}

fn assert_refusal(mut stream: ChildGuard, clone: &Endpoint, expected: &str) -> Result<()> {
    wait_until("the stream exits or accepts the clone", || {
        let has_slot = clone.run_sql("select count(*) from pg_replication_slots")? != "0";
        assert!(!has_slot, "the stream accepted the clone");
        Ok(stream.0.try_wait()?.is_some())
    })?;
    let message = std::io::read_to_string(stream.0.stderr.take().unwrap())?;
    assert!(message.contains(expected), "expected {expected:?} in: {message}");
    Ok(())
}

#[test]
fn stream_refuses_a_clone_that_forked_before_the_backup() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let primary = start_primary(&installation)?;
    let mut clone = primary.take_base_backup()?;
    clone.start()?;
    let database = TestDatabase::import(&primary.take_base_backup()?, |_| {})?;
    let log_end = database.cluster.get_config().start_position;
    assert!(log_end.0.is_multiple_of(1 << 20), "{} is no segment boundary", Lsn(log_end));

    write_segments(&clone.endpoint, 8)?;
    assert_refusal(start_stream(&database, &clone.endpoint)?, &clone.endpoint, WAL_DIFFERS)?;
    remove_old_segments(&mut clone)?;
    assert_refusal(
        start_stream(&database, &clone.endpoint)?,
        &clone.endpoint,
        "has removed its WAL",
    )
}

#[test]
fn stream_refuses_a_clone_that_replaces_the_primary_at_its_address() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut primary = start_primary(&installation)?;
    primary.endpoint.run_sql("create table t (n int)")?;
    let backup = primary.take_base_backup()?;
    let database = TestDatabase::import(&backup, |_| {})?;
    let stream = start_stream(&database, &primary.endpoint)?;
    // The two servers' last segments have equal records at equal positions.
    let format_script = |value| {
        let message =
            "select pg_switch_wal(); select pg_logical_emit_message(false, '', '', true);";
        format!("insert into t values ({value}); {}", message.repeat(2))
    };
    run_and_wait_until_saved(&primary.endpoint, &format_script(1))?;
    primary.stop_immediately()?;

    let mut clone = backup;
    clone.start()?;
    clone.endpoint.run_sql(&format_script(2))?;
    write_segments(&clone.endpoint, 4)?;
    clone.stop()?;
    clone.endpoint = primary.endpoint.clone();
    clone.start()?;
    assert_refusal(stream, &clone.endpoint, WAL_DIFFERS)
}

#[test]
#[should_panic(expected = "known issue: the stream refuses the true primary")]
fn stream_accepts_a_primary_whose_slot_is_at_the_end_of_the_backup() {
    let run_scenario = || {
        let Some(installation) = Installation::find_for_test() else { return Ok(false) };
        let mut primary = start_primary(&installation)?;
        let backup = primary.endpoint.take_base_backup(&["--create-slot", "--slot=surgepage"])?;
        let database = TestDatabase::import(&backup, |_| {})?;
        // A late status message of `pg_basebackup` does this.
        let end = Lsn(database.cluster.get_config().start_position);
        primary
            .endpoint
            .run_sql(&format!("select pg_replication_slot_advance('surgepage', '{end}')"))?;
        remove_old_segments(&mut primary)?;
        let mut stream = start_stream(&database, &primary.endpoint)?;
        wait_until("the stream exits or uses the slot", || {
            Ok(stream.0.try_wait()?.is_some()
                || primary.endpoint.run_sql("select active from pg_replication_slots")? == "t")
        })?;
        anyhow::Ok(stream.0.try_wait()?.is_none())
    };
    assert!(run_scenario().unwrap(), "known issue: the stream refuses the true primary");
}

#[test]
fn slot_retains_the_wal_that_the_next_connection_compares() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut primary = start_primary(&installation)?;
    let database = TestDatabase::import(&primary.take_base_backup()?, |_| {})?;
    let stream = start_stream(&database, &primary.endpoint)?;
    run_and_wait_until_saved(
        &primary.endpoint,
        "create table t (); select pg_logical_emit_message(false, '', repeat('x', 3000000));
         select pg_switch_wal()",
    )?;
    let has_retained_wal =
        "select write_lsn - restart_lsn > 1000000 from pg_stat_replication, pg_replication_slots";
    wait_until_true(&primary.endpoint, has_retained_wal)?;
    drop(stream);
    remove_old_segments(&mut primary)?;

    let _stream = ChildGuard::spawn(&mut create_stream_command(&database, &primary.endpoint))?;
    run_and_wait_until_saved(&primary.endpoint, "drop table t")
}

/// Stops `server` so that its WAL ends at a page boundary inside a segment.
fn stop_at_page_boundary(server: &mut TemporaryServer) -> Result<()> {
    // A segment's header has 40 bytes, this message 55 and its text, and the checkpoint 120.
    let script = "select pg_switch_wal();
         select pg_logical_emit_message(false, '', repeat('x', 8192 - 40 - 55 - 120), true)";
    wait_until("no other record has followed the segment switch", || {
        server.endpoint.run_sql(script)?;
        server.stop()?;
        let mut config = ClusterConfig::default();
        Backup::open(&server.data_directory)?.configure_cluster(&mut config);
        let is_aligned = config.start_position.0.is_multiple_of(WAL_PAGE_BYTES);
        if !is_aligned {
            server.start()?;
        }
        Ok(is_aligned)
    })
}

/// The log cannot tell these zeros from padding, because it lacks the imported WAL.
#[test]
fn stream_refuses_a_zeroed_first_page_after_an_import() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut primary = start_primary(&installation)?;
    stop_at_page_boundary(&mut primary)?;
    let database = TestDatabase::import(&primary, |_| {})?;
    let log_end = database.cluster.get_config().start_position;
    primary.start()?;
    let location = primary.endpoint.run_sql(&format!(
        "create table t as select generate_series(1, 1000);
         select * from pg_walfile_name_offset('{}')",
        Lsn(log_end)
    ))?;
    primary.stop()?;
    let (name, offset) = location.split_once('|').unwrap();
    let path = primary.data_directory.join("pg_wal").join(name);
    let segment = std::fs::File::options().write(true).open(path)?;
    segment.write_all_at(&[0; WAL_PAGE_BYTES as usize], offset.parse()?)?;
    primary.start()?;
    let mut stream = start_stream(&database, &primary.endpoint)?;
    wait_until("the stream exits", || Ok(stream.0.try_wait()?.is_some()))?;
    let message = std::io::read_to_string(stream.0.stderr.take().unwrap())?;
    assert!(message.contains("zeros instead of a record"), "{message}");
    let client = database.cluster.create_client()?;
    assert_eq!(database.runtime.block_on(client.get_saved_position())?, log_end);
    Ok(())
}
