//! The move from a streamed primary keeps everything, or is refused.

use std::os::unix::fs::MetadataExt;
use std::process::Stdio;

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_postgres_process::{Endpoint, Installation, TemporaryServer, run_command};

use crate::harness::{
    ChildGuard, Session, TestDatabase, WITHOUT_CACHE, assert_error_contains, wait_until,
    wait_until_true,
};
use crate::incomplete_wal::{COPY_QUERY, COPY_RESULT, COPY_SCRIPT};
use crate::metadata::check_restored_primary;
use crate::stream::create_stream_command;
use crate::takeover::promote_node;

const UNKNOWN_END: &str = "not known to have shut down";

pub fn import_server(
    installation: &Installation,
    settings: &[&str],
) -> Result<(TemporaryServer, TestDatabase)> {
    let settings = [&["fsync = off", "autovacuum = off", "wal_keep_size = 1GB"], settings].concat();
    let mut server = TemporaryServer::start_new(installation, &settings)?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    Ok((server, database))
}

pub fn start_stream(database: &TestDatabase, server: &mut TemporaryServer) -> Result<ChildGuard> {
    server.start()?;
    let stream = ChildGuard::spawn(&mut create_stream_command(database, &server.endpoint))?;
    wait_until_true(
        &server.endpoint,
        "select state = 'streaming' from pg_replication_slots join pg_stat_replication on pid = active_pid",
    )?;
    Ok(stream)
}

pub fn stop_stream(mut stream: ChildGuard) -> Result<()> {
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
fn first_primary_reads_restored_pages_after_their_images() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &[])?;
    let stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql(COPY_SCRIPT)?;
    let path =
        server.endpoint.run_sql("\\connect copy\n select pg_relation_filepath('summaries')")?;
    server.stop()?;
    stop_stream(stream)?;
    let primary = database.start_node(&["-cautovacuum=off", WITHOUT_CACHE])?;
    // The sequence's page stays local, so it shows the LSN at which a swept page is read.
    let query = "\\connect copy\n select lsn from page_header(get_raw_page('copied_id_seq', 0))";
    let local_lsn = primary.endpoint.run_sql(query)?;
    primary.endpoint.run_sql("select pg_logical_emit_message(false, '', '', true)")?;
    assert_eq!(database.start_node(&["--read-node"])?.endpoint.run_sql(query)?, local_lsn);
    let path = primary.get_data_directory().join(path);
    wait_until("the index is swept", || Ok(path.metadata()?.blocks() == 0))?;
    assert_eq!(primary.endpoint.run_sql(COPY_QUERY)?, COPY_RESULT);
    Ok(())
}

/// Follows [`COPY_SCRIPT`]. The sequence has a dead row in `pg_sequence`, and descends.
pub const DESCENDING_SCRIPT: &str = "
    create unlogged sequence descending increment -1; alter sequence descending increment -1000;
    select nextval('descending'); alter sequence descending set logged; create table used (n bigint);
    insert into used select nextval('descending') from generate_series(1, 20)";

/// Checks the pages of [`COPY_SCRIPT`] on the primary at `endpoint`.
pub fn check_repaired_pages(endpoint: &Endpoint) -> Result<()> {
    // The range map grows to a second page, which moves the summaries of the first ranges.
    let rows = endpoint.run_sql(
        "\\connect copy
         insert into copied default values; insert into rewritten default values;
         select count(*) - count(distinct id) from copied;
         select count(*) - count(distinct id) from rewritten;
         select nextval('descending') < min(n) from used;
         insert into copied values (-7);
         insert into copied select 5000 from generate_series(1, 1400 * 226);
         select brin_summarize_range('summaries', 1370);
         set enable_seqscan = off; select count(*) from copied where id = -7",
    )?;
    assert_eq!(rows, "0\n0\nt\n1\n1");
    Ok(())
}

fn stream_copies(
    installation: &Installation,
) -> Result<(TemporaryServer, TestDatabase, ChildGuard)> {
    let (mut server, database) = import_server(installation, &[])?;
    let stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql(&format!("{COPY_SCRIPT}; {DESCENDING_SCRIPT}"))?;
    Ok((server, database, stream))
}

#[test]
fn move_by_promotion_keeps_what_the_wal_lacks() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database, stream) = stream_copies(&installation)?;
    let read_node = database.start_node(&["--read-node"])?;
    read_node.endpoint.run_sql("\\connect copy\n table copied_id_seq")?;
    server.stop()?;
    stop_stream(stream)?;
    end_stream(&database, "--accept-loss")?;
    promote_node(&database, &read_node)?;
    check_repaired_pages(&read_node.endpoint)
}

#[test]
fn repair_of_a_prepared_sequence_ignores_an_aborted_alter_sequence() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &["max_prepared_transactions = 1"])?;
    let stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql(
        "create unlogged sequence s; create table used as select nextval('s') n;
         begin; alter sequence s increment -1; rollback;
         begin; alter sequence s set logged;
         insert into used select nextval('s') from generate_series(1, 20); prepare transaction 'p'",
    )?;
    server.stop()?;
    drop(stream);
    end_stream(&database, "--accept-loss")?;
    let script = "commit prepared 'p'; select nextval('s') > max(n) from used";
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(script)?, "t");
    Ok(())
}

#[test]
fn repair_of_a_prepared_sequence_ignores_an_alter_sequence_that_a_crash_interrupted() -> Result<()>
{
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = ["fsync = off", "autovacuum = off", "max_prepared_transactions = 2"];
    let mut server = TemporaryServer::start_new(&installation, &settings)?;
    server.endpoint.run_sql(
        "create unlogged sequence s; create unlogged sequence altered; create table used (n int)",
    )?;
    let mut session = Session::connect(&server.endpoint)?;
    session.run_sql("begin; alter sequence s increment -1; checkpoint")?;
    server.stop_immediately()?;
    server.start()?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    let stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql(
        "select nextval('s'); begin; alter sequence s set logged;
         insert into used select nextval('s') from generate_series(1, 20);
         savepoint first; alter sequence altered increment 5;
         alter sequence altered increment -1 minvalue -1000;
         select nextval('altered');
         savepoint second; alter sequence altered set logged;
         insert into used select nextval('altered') from generate_series(1, 20);
         prepare transaction 'p'",
    )?;
    server.stop()?;
    drop(stream);
    end_stream(&database, "--accept-loss")?;
    let script =
        "commit prepared 'p'; select nextval('s') > max(n), nextval('altered') < min(n) from used";
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(script)?, "t|t");
    Ok(())
}

#[test]
fn repair_of_a_prepared_sequence_ignores_options_that_a_savepoint_replaced() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &["max_prepared_transactions = 1"])?;
    let stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql(
        "create unlogged sequence s start 1000 minvalue -100000; create table used (n int);
         begin; alter sequence s increment -5;
         savepoint a; alter sequence s owned by none; release a;
         savepoint b; alter sequence s increment 1; release b;
         select nextval('s'); alter sequence s set logged;
         insert into used select nextval('s') from generate_series(1, 20);
         prepare transaction 'p'",
    )?;
    server.stop()?;
    drop(stream);
    end_stream(&database, "--accept-loss")?;
    let script = "commit prepared 'p'; select nextval('s') > max(n) from used";
    assert_eq!(database.start_node(&[])?.endpoint.run_sql(script)?, "t");
    Ok(())
}

#[test]
fn repair_accepts_an_orphaned_database_directory_that_is_older_than_pg_xact() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server =
        TemporaryServer::start_new(&installation, &["fsync = off", "autovacuum = off"])?;
    // A crash during `CREATE DATABASE` also leaves a directory without a row in `pg_database`.
    server.endpoint.run_sql(
        "create database orphan;
         \\connect orphan
         create sequence s; select nextval('s'); begin; alter sequence s increment 2; rollback;
         \\connect postgres
         delete from pg_database where datname = 'orphan'",
    )?;
    server.stop()?;
    let mut command = installation.create_command("pg_resetwal");
    run_command(command.arg("--next-transaction-id=0x100000").arg(&server.data_directory))?;
    server.start()?;
    server.endpoint.run_sql(
        "alter database template0 allow_connections true; vacuum freeze;
         \\connect template0
         vacuum freeze;
         \\connect template1
         vacuum freeze",
    )?;
    server.stop()?;
    assert!(!server.data_directory.join("pg_xact/0000").exists());
    let database = TestDatabase::import(&server, |_| {})?;
    let stream = start_stream(&database, &mut server)?;
    server.stop()?;
    drop(stream);
    end_stream(&database, "--accept-loss")?;
    let primary = database.start_node(&[])?;
    assert!(primary.read_log().contains("\"pg_xact/0000\" doesn't exist, reading as zeroes"));
    primary.endpoint.run_sql("create table t ()")?;
    Ok(())
}

#[test]
fn repair_after_the_end_of_a_stream_survives_a_crash() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database, stream) = stream_copies(&installation)?;
    server.stop()?;
    stop_stream(stream)?;
    end_stream(&database, "--accept-loss")?;
    // This node starts from the stream's last snapshot, and replays none of the copies.
    let read_node = database.start_node(&["--read-node"])?;
    promote_node(&database, &read_node)?;
    wait_until("a snapshot is published", || Ok(read_node.read_log().contains("published a")))?;
    drop(read_node);
    let primary = database.start_node(&[])?;
    assert!(!primary.read_log().contains("WAL is incomplete"));
    check_repaired_pages(&primary.endpoint)
}

#[test]
fn restore_inside_a_stream_repairs_what_the_wal_lacks() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (server, database, _stream) = stream_copies(&installation)?;
    check_restore_at_log_end(&database, &server)
}

#[test]
fn restore_inside_a_resumed_stream_repairs_what_the_wal_lacks() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database, stream) = stream_copies(&installation)?;
    server.stop()?;
    stop_stream(stream)?;
    let _stream = start_stream(&database, &mut server)?;
    server.endpoint.run_sql("create table t ()")?;
    check_restore_at_log_end(&database, &server)
}

fn check_restore_at_log_end(database: &TestDatabase, server: &TemporaryServer) -> Result<()> {
    let end = server.endpoint.run_sql("select pg_current_wal_flush_lsn()")?;
    let query = format!("select write_lsn >= '{end}' from pg_stat_replication");
    wait_until_true(&server.endpoint, &query)?;
    let client = database.cluster.create_client()?;
    let position = database.runtime.block_on(client.get_saved_position())?;
    check_restored_primary(database, position, |primary| check_repaired_pages(&primary.endpoint))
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

#[test]
fn read_node_of_the_stream_gets_the_init_fork_that_stock_wal_lacks() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_server(&installation, &[])?;
    let stream = start_stream(&database, &mut server)?;
    let read_node = database.start_node(&["--read-node"])?;
    server.endpoint.run_sql(
        "create extension bloom; create unlogged table t (n int); create index on t using bloom (n)",
    )?;
    server.stop()?;
    stop_stream(stream)?;
    database.start_node(&[])?.endpoint.run_sql("insert into t values (1); create table u ()")?;
    promote_node(&database, &read_node)?;
    let script = "insert into t values (2); set enable_seqscan = off; select n from t where n = 2";
    assert_eq!(read_node.endpoint.run_sql(script)?, "2");
    Ok(())
}
