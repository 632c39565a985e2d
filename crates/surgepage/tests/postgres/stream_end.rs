//! The move from a streamed primary keeps everything, or is refused.

use std::process::Stdio;

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};

use crate::harness::{
    ChildGuard, TestDatabase, assert_error_contains, wait_until, wait_until_true,
};
use crate::incomplete_wal::{COPY_QUERY, COPY_RESULT, COPY_SCRIPT};
use crate::metadata::check_restored_primary;
use crate::stream::create_stream_command;
use crate::takeover::promote_node;

const UNKNOWN_END: &str = "not known to have shut down";

fn import_server(
    installation: &Installation,
    settings: &[&str],
) -> Result<(TemporaryServer, TestDatabase)> {
    let settings = [&["fsync = off", "autovacuum = off", "wal_keep_size = 1GB"], settings].concat();
    let mut server = TemporaryServer::start_new(installation, &settings)?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    Ok((server, database))
}

fn start_stream(database: &TestDatabase, server: &mut TemporaryServer) -> Result<ChildGuard> {
    server.start()?;
    let stream = ChildGuard::spawn(&mut create_stream_command(database, &server.endpoint))?;
    wait_until_true(
        &server.endpoint,
        "select state = 'streaming' from pg_replication_slots join pg_stat_replication on pid = active_pid",
    )?;
    Ok(stream)
}

fn stop_stream(mut stream: ChildGuard) -> Result<()> {
    kill(Pid::from_raw(stream.0.id().cast_signed()), Signal::SIGTERM)?;
    anyhow::ensure!(stream.0.wait()?.success(), "the stream has failed");
    Ok(())
}

pub fn end_stream(database: &TestDatabase, argument: impl AsRef<std::ffi::OsStr>) -> Result<()> {
    Ok(run_command(database.create_command("end-stream").arg(argument)).map(drop)?)
}

#[test]
fn move_keeps_what_the_wal_lacks() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &[])?;
    let stream = start_stream(&database, &mut server)?;
    server.stop()?;
    stop_stream(stream)?;
    server.start()?;
    server
        .endpoint
        .run_sql("create unlogged table cache as select 7; alter system set work_mem = '9MB'")?;
    server.endpoint.run_sql(COPY_SCRIPT)?;
    server.stop()?;
    assert_error_contains(database.start_node(&[]), "has run since it shut down");
    assert_error_contains(end_stream(&database, &server.data_directory), "but the log ends at");

    let stream = start_stream(&database, &mut server)?;
    server.stop()?;
    stop_stream(stream)?;
    let primary = database.start_node(&[])?;
    assert_eq!(
        primary.endpoint.run_sql("table cache; show work_mem; create table t ()")?,
        "7\n9MB"
    );
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(COPY_QUERY)?, COPY_RESULT);
    Ok(())
}

#[test]
fn move_by_promotion_is_refused() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &[])?;
    let stream = start_stream(&database, &mut server)?;
    let read_node = database.start_node(&["--read-node"])?;
    server.endpoint.run_sql(COPY_SCRIPT)?;
    server.stop()?;
    stop_stream(stream)?;
    assert_error_contains(promote_node(&database, &read_node), "use `surgepage postgres start`");
    database.start_node(&[])?.endpoint.run_sql("create table t ()")?;
    promote_node(&database, &read_node)?;
    assert_eq!(read_node.endpoint.run_sql(COPY_QUERY)?, COPY_RESULT);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: the primary has a stock standby's pages")]
fn move_by_promotion_keeps_what_the_wal_lacks() {
    let run_scenario = || {
        let Some(installation) = Installation::find_for_test() else { return Ok(String::new()) };
        let (mut server, database) = import_server(&installation, &[])?;
        let stream = start_stream(&database, &mut server)?;
        let read_node = database.start_node(&["--read-node"])?;
        server.endpoint.run_sql(COPY_SCRIPT)?;
        server.stop()?;
        stop_stream(stream)?;
        end_stream(&database, "--accept-loss")?;
        promote_node(&database, &read_node)?;
        anyhow::Ok(read_node.endpoint.run_sql(COPY_QUERY)?)
    };
    let rows = run_scenario().unwrap();
    assert_eq!(rows, COPY_RESULT, "known issue: the primary has a stock standby's pages");
}

#[test]
fn takeover_after_a_stream_needs_its_end_or_an_accepted_loss() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    for is_clean in [true, false] {
        let (mut server, database) = import_server(&installation, &[])?;
        let stream = start_stream(&database, &mut server)?;
        let read_node = database.start_node(&["--read-node"])?;
        server.endpoint.run_sql("create table t as select 1; alter system set work_mem = '9MB'")?;
        read_node.endpoint.wait_for_replay(&server.endpoint)?;
        assert_error_contains(end_stream(&database, &server.data_directory), "is running");
        if is_clean {
            server.stop()?
        } else {
            server.stop_immediately()?
        }
        drop(stream);
        assert_error_contains(database.start_node(&[]), UNKNOWN_END);
        assert_error_contains(promote_node(&database, &read_node), UNKNOWN_END);
        end_stream(
            &database,
            if is_clean { server.data_directory.as_os_str() } else { "--accept-loss".as_ref() },
        )?;
        if is_clean {
            database.start_node(&[])?;
        }
        promote_node(&database, &read_node)?;
        let expected = if is_clean { "1\n9MB" } else { "1\n4MB" };
        assert_eq!(read_node.endpoint.run_sql("table t; show work_mem")?, expected);
    }
    Ok(())
}

#[test]
fn stream_refuses_a_table_that_was_loaded_at_the_minimal_level() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) =
        import_server(&installation, &["wal_level = minimal", "max_wal_senders = 0"])?;
    server.start()?;
    server.endpoint.run_sql("create table t as select generate_series(1, 100000)")?;
    server.stop()?;
    server.append_settings(&["wal_level = replica", "max_wal_senders = 10"])?;
    server.start()?;
    let mut command = create_stream_command(&database, &server.endpoint);
    let mut stream = ChildGuard::spawn(command.stderr(Stdio::piped()))?;
    wait_until("the stream exits", || Ok(stream.0.try_wait()?.is_some()))?;
    let message = std::io::read_to_string(stream.0.stderr.take().unwrap())?;
    assert!(message.contains("wal_level = minimal"), "{message}");
    assert_error_contains(database.start_node(&["-cwal_level=replica"]), UNKNOWN_END);
    Ok(())
}

#[test]
fn file_copy_that_never_committed_does_not_block_the_move() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &[])?;
    server.start()?;
    let location = server.endpoint.run_sql(
        "create extension pg_walinspect; select pg_current_wal_lsn() start \\gset
         create database copied strategy file_copy;
         select file_name, file_offset
         from pg_get_wal_records_info(:'start', 'FF/0'), pg_walfile_name_offset(start_lsn)
         where record_type = 'COMMIT'",
    )?;
    // The server crashes as if it had not yet written that record.
    server.stop_immediately()?;
    let (name, offset) = location.split_once('|').unwrap();
    let segment = std::fs::File::options()
        .write(true)
        .open(server.data_directory.join("pg_wal").join(name))?;
    segment.set_len(offset.parse()?)?;
    segment.set_len(16 << 20)?;
    let stream = start_stream(&database, &mut server)?;
    let read_node = database.start_node(&["--read-node"])?;
    server.stop()?;
    stop_stream(stream)?;
    database.start_node(&[])?.endpoint.run_sql("create table u ()")?;
    promote_node(&database, &read_node)
}

/// Streams a committed `ALTER DATABASE ... SET TABLESPACE` and the shutdown checkpoint after it.
fn stream_database_move(installation: &Installation) -> Result<(TemporaryServer, TestDatabase)> {
    let (mut server, database) = import_server(installation, &["allow_in_place_tablespaces = on"])?;
    let stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql(
        "create tablespace other location ''; create database moved;
         alter database moved set tablespace other",
    )?;
    server.stop()?;
    drop(stream);
    Ok((server, database))
}

#[test]
fn database_in_a_new_tablespace_blocks_the_move_after_a_shutdown() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (server, database) = stream_database_move(&installation)?;
    assert_error_contains(end_stream(&database, &server.data_directory), "SET TABLESPACE");
    end_stream(&database, "--accept-loss")?;
    assert_error_contains(database.start_node(&[]), "SET TABLESPACE");
    Ok(())
}

#[test]
fn database_in_a_new_tablespace_blocks_base_backups_after_a_shutdown() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = stream_database_move(&installation)?;
    let _stream = start_stream(&database, &mut server)?;
    let read_node = database.start_node(&["--read-node"])?;
    server.endpoint.run_sql("create table t (); checkpoint")?;
    read_node.endpoint.wait_for_replay(&server.endpoint)?;
    assert!(read_node.endpoint.take_base_backup(&[]).is_err());
    assert!(read_node.read_log().contains("copied_without_wal"));
    Ok(())
}

#[test]
fn restore_at_the_end_of_a_stream_keeps_what_the_wal_lacks() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &[])?;
    let stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql(COPY_SCRIPT)?;
    server.stop()?;
    stop_stream(stream)?;
    let client = database.cluster.create_client()?;
    let position = database.runtime.block_on(client.get_saved_position())?;
    check_restored_primary(&database, position, |primary| {
        assert_eq!(primary.endpoint.run_sql(COPY_QUERY)?, COPY_RESULT);
        Ok(())
    })
}
