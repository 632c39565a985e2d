//! Cases in which PostgreSQL's own recovery from a checkpoint would not give the primary's state.

use std::process::Command;
use std::thread;

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_local_cluster::NodeId;
use surgepage_postgres_process::{Endpoint, Installation, TemporaryServer, run_command};

use crate::harness::{
    Session, TestDatabase, assert_error_contains, compile_extension, disable_primary_lease,
    wait_until, wait_until_true,
};
use crate::metadata::publish_snapshot;
use crate::stream_end::start_stream;
use crate::takeover::promote_node;

/// Returns once `checkpoint` has ended, or waits for another process.
fn wait_until_ended_or_delayed<T>(
    endpoint: &Endpoint,
    checkpoint: &thread::JoinHandle<T>,
) -> Result<()> {
    let query = "select wait_event in ('Extension', 'BufferContent', 'CheckpointDelayStart')
                 from pg_stat_activity where backend_type = 'checkpointer'";
    wait_until(query, || Ok(checkpoint.is_finished() || endpoint.run_sql(query)? == "t"))
}

fn start_statement(
    mut session: Session,
    statement: &'static str,
) -> thread::JoinHandle<Result<String>> {
    thread::spawn(move || session.run_sql(statement))
}

#[test]
fn rollback_of_a_prepared_transaction_outlasts_a_checkpoint_that_overlaps_it() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let settings = ["-cmax_prepared_transactions=1", "-ccheckpoint_timeout=1h", "-cautovacuum=off"];
    let primary = database.start_node(&settings)?;
    disable_primary_lease(&primary.endpoint)?;
    let [mut session, mut observer] =
        [(); 2].map(|()| Session::connect(&primary.endpoint).unwrap());
    session.run_sql("create table t (n int)")?;
    session.run_sql("begin; insert into t values (1); prepare transaction 'p'")?;
    let process_id = session.run_sql("select pg_backend_pid()")?;
    // With the log paused, the statement stops between its record and its update of `pg_xact`.
    let is_waiting =
        format!("select wait_event = 'WalSync' from pg_stat_activity where pid = {process_id}");
    observer.run_sql(&is_waiting)?;
    let mut replicas = database.cluster.list_nodes();
    replicas.retain(|node| matches!(node, NodeId::LogReplica(_)));
    replicas.iter().for_each(|&node| database.cluster.pause(node));
    let rollback = start_statement(session, "rollback prepared 'p'");
    // A second sample shows that the process has released `WALWriteLock`.
    let mut sample_count = 0;
    wait_until(&is_waiting, || {
        sample_count += usize::from(observer.run_sql(&is_waiting)? == "t");
        Ok(sample_count == 2)
    })?;
    let backend = Pid::from_raw(process_id.parse()?);
    kill(backend, Signal::SIGSTOP)?;
    replicas.iter().for_each(|&node| database.cluster.resume(node));
    let checkpoint = start_statement(observer, "checkpoint");
    let result = wait_until_ended_or_delayed(&primary.endpoint, &checkpoint);
    let wait_for_snapshot = || {
        let lsn = primary.endpoint.run_sql("select checkpoint_lsn from pg_control_checkpoint()")?;
        let line = format!("snapshot checkpoint={lsn}");
        wait_until(&line, || Ok(primary.read_log().contains(&line)))
    };
    if result.is_ok() && checkpoint.is_finished() {
        wait_for_snapshot()?;
    }
    kill(backend, Signal::SIGCONT)?;
    result?;
    [rollback, checkpoint].into_iter().try_for_each(|thread| thread.join().unwrap().map(drop))?;
    wait_for_snapshot()?;
    drop(primary);
    let query = "select count(*) from pg_prepared_xacts";
    assert_eq!(database.start_node(&settings)?.endpoint.run_sql(query)?, "0");
    Ok(())
}

/// `truncate_table` has the effect of an interrupted `VACUUM`. `lock_page` holds the lock of a
/// table's first page, as the creator of a multixact does, until the file `release` exists.
const EXTENSION_SOURCE: &str = r#"
void *table_open(int, int), table_close(void *, int), RelationTruncate(void *, int);
void LockBuffer(int, int), UnlockReleaseBuffer(int);
int ReadBuffer(void *, int), access(char *, int), usleep(int), creat(char *, int);
int version = 1;
int *pg_finfo_truncate_table(void) { return &version; }
int *pg_finfo_lock_page(void) { return &version; }
long truncate_table(long *call) {
    void *table = table_open(call[4], 8);
    RelationTruncate(table, call[6]);
    table_close(table, 0);
    return 0;
}
long lock_page(long *call) {
    void *table = table_open(call[4], 1);
    int buffer = ReadBuffer(table, 0);
    LockBuffer(buffer, 2);
    creat("surgepage/locked", 0600);
    while (access("surgepage/release", 0)) usleep(10000);
    UnlockReleaseBuffer(buffer);
    table_close(table, 0);
    return 0;
}
"#;

#[test]
fn checkpoint_waits_for_a_process_that_may_be_creating_a_multixact() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-ccheckpoint_timeout=1h", "-cautovacuum=off"])?;
    let (endpoint, directory) = (&primary.endpoint, primary.get_data_directory().join("surgepage"));
    if endpoint.run_sql("select current_setting('server_version_num')::int >= 180007")? == "t" {
        return Ok(());
    }
    let library = compile_extension(&directory, EXTENSION_SOURCE)?;
    // The checkpoint leaves the locked page clean, so that no later one needs to write it.
    endpoint.run_sql(&format!(
        "create function lock_page(regclass) returns void language c as '{library}';
         create table clean as select 1; create table t as select 1 n; checkpoint;
         begin; select from t for share; savepoint s; update t set n = 2; commit"
    ))?;
    let holder = start_statement(Session::connect(endpoint)?, "select lock_page('clean')");
    wait_until("the page is locked", || Ok(directory.join("locked").exists()))?;
    let checkpoint = start_statement(Session::connect(endpoint)?, "checkpoint");
    wait_until_ended_or_delayed(endpoint, &checkpoint)?;
    assert!(!checkpoint.is_finished());
    std::fs::write(directory.join("release"), "")?;
    [holder, checkpoint].into_iter().try_for_each(|thread| thread.join().unwrap().map(drop))
}

#[test]
fn rows_survive_in_unlogged_pages_that_a_truncation_has_kept() -> Result<()> {
    const SIZE: &str = "select pg_relation_size('t') / 8192";
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&["-cautovacuum=off"])?;
    let read_node = database.start_node(&["--read-node"])?;
    let library =
        compile_extension(&primary.get_data_directory().join("surgepage"), EXTENSION_SOURCE)?;
    // `COPY` extends the file by more pages than it fills.
    primary.endpoint.run_sql(&format!(
        "create function truncate_table(regclass, int) returns void language c as '{library}';
         create table t (body text); alter table t alter body set storage plain"
    ))?;
    let mut row_count = 0;
    let count_unused = format!("select ({SIZE}) - max((ctid::text::point)[0]) - 1 from t");
    while row_count == 0 || primary.endpoint.run_sql(&count_unused)?.parse::<u32>()? < 8 {
        row_count = row_count.max(600) + 50;
        primary.endpoint.run_sql(&format!(
            "truncate t; copy t from program 'yes {} | head -n {row_count}'",
            "x".repeat(1900)
        ))?;
    }
    primary.endpoint.run_sql(&format!("select truncate_table('t', ({SIZE})::int - 1)"))?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    assert_eq!(read_node.endpoint.run_sql(SIZE)?, primary.endpoint.run_sql(SIZE)?);
    primary.endpoint.run_sql(
        "vacuum (truncate off) t; insert into t select repeat('y', 1900) from generate_series(1, 16)",
    )?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    for node in [read_node, database.start_node(&[])?] {
        assert_eq!(node.endpoint.run_sql("select count(*) from t")?, (row_count + 16).to_string());
    }
    Ok(())
}

#[test]
fn import_keeps_a_transaction_that_was_prepared_during_the_backup() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = ["fsync = off", "max_prepared_transactions = 1", "wal_keep_size = 1GB"];
    let server = TemporaryServer::start_new(&installation, &settings)?;
    server.endpoint.run_sql("create table t (n int)")?;
    let backup = TemporaryServer::create(&installation, &[])?;
    std::fs::remove_dir_all(&backup.data_directory)?;
    let copy_directory = |name: &str| {
        let paths = [&server, &backup].map(|server| server.data_directory.join(name));
        run_command(Command::new("cp").arg("-aT").args(paths))
    };
    let mut session = Session::connect(&server.endpoint)?;
    session.run_sql("select pg_backup_start('', true)")?;
    server.endpoint.run_sql(
        "create table u (); begin; insert into t values (1); prepare transaction 'p'; checkpoint",
    )?;
    copy_directory("")?;
    let label = session.run_sql("select labelfile from pg_backup_stop(false)")?;
    std::fs::write(backup.data_directory.join("backup_label"), label)?;
    copy_directory("pg_wal")?;
    let database = TestDatabase::import(&backup, |_| {})?;
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("commit prepared 'p'; table t")?, "1");
    Ok(())
}

const MINIMAL_LEVEL: [&str; 2] = ["wal_level = minimal", "max_wal_senders = 0"];

/// Imports a server that last ran with `wal_level = minimal`, and has the table `t`.
fn import_minimal_server(installation: &Installation) -> Result<(TemporaryServer, TestDatabase)> {
    let mut server = TemporaryServer::start_new(installation, &MINIMAL_LEVEL)?;
    server.endpoint.run_sql("create table t as select 7 n")?;
    server.stop()?;
    server.append_settings(&[
        "wal_level = replica",
        "max_wal_senders = 10",
        "wal_log_hints = on",
    ])?;
    let database = TestDatabase::import(&server, |_| {})?;
    Ok((server, database))
}

#[test]
fn every_kind_of_node_starts_from_an_import_with_the_minimal_wal_level() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (_server, database) = import_minimal_server(&installation)?;
    let start = surgepage_postgres::Lsn(database.cluster.get_config().start_position);
    let [promoted, follower] = [(); 2].map(|()| database.start_node(&["--read-node"]));
    let (promoted, follower) = (promoted?, follower?);
    promote_node(&database, &promoted)?;
    promoted.endpoint.run_sql("create table u as table t")?;
    follower.endpoint.wait_for_replay(&promoted.endpoint)?;
    assert_eq!(follower.endpoint.run_sql("table u")?, "7");
    publish_snapshot(&promoted)?;
    let fixed_node = database.start_node(&[&format!("--lsn={start}")])?;
    assert_eq!(fixed_node.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn open_read_node_replays_no_commit_with_the_minimal_wal_level() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let (mut server, database) = import_minimal_server(&installation)?;
    let mut read_node = database.start_node(&["--read-node"])?;
    server.append_settings(&MINIMAL_LEVEL)?;
    server.start()?;
    server.endpoint.run_sql("alter table t rename to renamed")?;
    server.stop()?;
    server.append_settings(&["wal_level = replica", "max_wal_senders = 10"])?;
    let _stream = start_stream(&database, &mut server)?;
    assert!(!read_node.wait_for_exit()?.success());
    assert_error_contains(Err::<(), _>(read_node.read_log()), "start the read node again");
    let read_node = database.start_node(&["--read-node"])?;
    wait_until_true(&read_node.endpoint, "select to_regclass('renamed') is not null")
}
