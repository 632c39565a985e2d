//! Follows a stock primary from a base backup, and then replaces it with a compute node.

use std::io::{Read, Write};
use std::os::unix::net::UnixListener;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use surgepage_archive::{Archive, SEGMENT_BYTES};
use surgepage_format::Position;
use surgepage_local_cluster::PortReservation;
use surgepage_postgres_process::{Endpoint, Installation, TemporaryServer, run_command};
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::harness::{
    BINARY, ChildGuard, Session, TestDatabase, assert_error_contains, run_amcheck, wait_until,
    wait_until_true,
};
use crate::incomplete_wal::COPY_SCRIPT;
use crate::stream_end::{DESCENDING_SCRIPT, check_repaired_pages, end_stream};

const HAS_WAITING_COMMIT: &str =
    "select count(*) > 0 from pg_stat_activity where wait_event = 'SyncRep'";

pub fn create_stream_command(database: &TestDatabase, primary: &Endpoint) -> Command {
    let mut command = database.create_command("stream");
    let host = primary.socket_directory.display();
    command.arg(format!("--primary=host={host} port={}", primary.port));
    command
}

/// Creates the stream's slot and then a backup that does not use it, as `docs/postgres.md` says.
/// `pg_basebackup --slot` can move the slot past the WAL that the stream compares.
pub fn take_backup_for_stream(primary: &Endpoint) -> Result<TemporaryServer> {
    primary.run_sql("select pg_create_physical_replication_slot('surgepage', true)")?;
    Ok(primary.take_base_backup(&[])?)
}

fn get_page(database: &TestDatabase, arguments: &[&str]) -> Result<Vec<u8>> {
    let mut command = Command::new(BINARY);
    command.args(["get-page", "--json", "--cluster"]).arg(database.cluster.get_config_path());
    let output: serde_json::Value = serde_json::from_str(&run_command(command.args(arguments))?)?;
    Ok(hex::decode(output["hex"].as_str().unwrap_or_default())?)
}

#[test]
fn stream_saves_every_synchronous_commit_of_a_stock_primary() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut primary =
        TemporaryServer::create(&installation, &["--auth-host=scram-sha-256", "--wal-segsize=1"])?;
    let port = PortReservation::acquire()?;
    primary.endpoint.port = port.get_port();
    primary.append_settings(&["fsync = off", "listen_addresses = '127.0.0.1'"])?;
    primary.start()?;
    let endpoint = primary.endpoint.clone();
    let tablespace = primary.directory.path().join("tablespace");
    std::fs::create_dir(&tablespace)?;
    installation.account.take_ownership(&tablespace)?;
    endpoint.run_sql("create user replicator replication password 'secret'")?;
    endpoint.run_program("pgbench", &["--initialize"])?;
    let run_load = || endpoint.run_pgbench(&["--no-vacuum", "--client=2", "--time=2"]);
    let (backup, first_run) = thread::scope(|scope| {
        let load = scope.spawn(run_load);
        (take_backup_for_stream(&endpoint), load.join().unwrap())
    });
    let database = TestDatabase::import(&backup?, |_| {})?;
    let start_stream = || {
        let mut command = database.create_command("stream");
        command.arg(format!("--primary=postgres://replicator@127.0.0.1:{}", endpoint.port));
        ChildGuard::spawn(command.env("PGPASSWORD", "secret").stderr(Stdio::null()))
    };
    let stream = start_stream()?;
    endpoint.run_sql("checkpoint; alter system set synchronous_standby_names = surgepage; select pg_reload_conf()")?;
    wait_until_true(&endpoint, "select sync_state = 'sync' from pg_stat_replication")?;
    check_commit_waits_for_a_majority(&database, &endpoint)?;

    // The stream resumes after its own crash, and after the primary's.
    drop(stream);
    let mut stream = start_stream()?;
    endpoint.run_sql(&format!("create tablespace other location '{}'", tablespace.display()))?;
    primary.stop_immediately()?;
    primary.start()?;
    let transaction_count = first_run?.transaction_count + run_load()?.transaction_count;
    check_get_page(&database, &endpoint)?;
    let read_node = database.start_node(&["--read-node"])?;
    assert_eq!(read_node.endpoint.verify_pgbench_balances()?, transaction_count);

    crate::stream_end::end_stream(&database, "--accept-loss")?;
    let compute_primary = database.start_node(&[])?;
    assert_eq!(compute_primary.endpoint.verify_pgbench_balances()?, transaction_count);
    assert_eq!(compute_primary.endpoint.run_sql("select * from notes")?, "first\nsecond");
    run_amcheck(&compute_primary.endpoint)?;
    endpoint.run_sql("checkpoint")?;
    assert!(!stream.0.wait()?.success(), "the compute node fences the stream");
    assert!(run_command(&mut create_stream_command(&database, &endpoint)).is_err());
    compute_primary.endpoint.run_sql("drop table notes")?;
    Ok(())
}

#[test]
fn archived_log_expires_while_a_stream_and_a_read_node_run() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut primary = TemporaryServer::create(&installation, &[])?;
    primary.append_settings(&["fsync = off"])?;
    primary.start()?;
    let database = TestDatabase::import(&take_backup_for_stream(&primary.endpoint)?, |config| {
        config.shard_count = 4;
        let archive = config.archive.as_mut().unwrap();
        archive.min_snapshot_distance = ByteSize::mib(1);
        archive.upload_interval = Duration::from_millis(100);
    })?;
    let start_stream =
        || ChildGuard::spawn(&mut create_stream_command(&database, &primary.endpoint));
    let stream = start_stream()?;
    let read_node = database.start_node(&["--read-node"])?;
    primary.endpoint.run_sql(&format!("{COPY_SCRIPT}; {DESCENDING_SCRIPT}"))?;
    primary
        .endpoint
        .run_sql("create unlogged table u (n int primary key); create table t (n int)")?;
    let (config, runtime) = (database.cluster.get_config(), &database.runtime);
    let archive = runtime.block_on(Archive::open(config))?;
    let mut row_count = 0;
    let mut run_checkpoint = || {
        row_count += 1;
        primary.endpoint.run_sql(
            "begin; insert into t values (1); rollback; insert into t values (0);
             select pg_logical_emit_message(false, '', repeat('x', 2000000)); checkpoint",
        )?;
        read_node.endpoint.wait_for_replay(&primary.endpoint)?;
        read_node.endpoint.run_sql("checkpoint")
    };
    let shards = ShardSet((0..config.shard_count).map(ShardId).collect());
    let expired_position = config.start_position + 2 * SEGMENT_BYTES;
    wait_until("every shard has a later snapshot", || {
        run_checkpoint()?;
        let starts = runtime.block_on(archive.find_replay_starts(&shards))?;
        Ok(starts.values().all(|start| *start > expired_position))
    })?;
    // A jump of the time also discards unfinished page snapshots, so it cannot come earlier.
    wait_until("the start of the archived log expires", || {
        run_checkpoint()?;
        for elapsed in [Duration::ZERO, Duration::from_hours(30 * 24)] {
            runtime.block_on(archive.delete_expired(&mut elapsed.into(), Position::MAX))?;
        }
        Ok(runtime.block_on(archive.read_log_start())? > config.start_position)
    })?;

    // The stream continues from a read node's snapshot, which does not pass for a primary's.
    drop((stream, read_node));
    let stream = start_stream()?;
    primary.endpoint.run_sql("insert into t values (0)")?;
    database.start_node(&["--read-node"])?.endpoint.wait_for_replay(&primary.endpoint)?;
    drop(stream);
    assert_error_contains(database.start_node(&[]), "not known to have shut down");
    end_stream(&database, "--accept-loss")?;
    let node = database.start_node(&[])?;
    let rows = node
        .endpoint
        .run_sql("select count(*), sum(n) from t; insert into u values (7); table u")?;
    assert_eq!(rows, format!("{}|0\n7", row_count + 1));
    check_repaired_pages(&node.endpoint)
}

fn check_commit_waits_for_a_majority(database: &TestDatabase, primary: &Endpoint) -> Result<()> {
    let replicas = &database.cluster.list_nodes()[..2];
    replicas.iter().for_each(|&replica| database.cluster.pause(replica));
    let mut session = Session::connect(primary)?;
    let commit = thread::spawn(move || session.run_sql("create table waiting ()"));
    wait_until_true(primary, HAS_WAITING_COMMIT)?;
    thread::sleep(Duration::from_millis(1500));
    assert!(!commit.is_finished(), "a commit was confirmed without a majority");
    replicas.iter().for_each(|&replica| database.cluster.resume(replica));
    commit.join().unwrap().map(drop)
}

fn check_get_page(database: &TestDatabase, primary: &Endpoint) -> Result<()> {
    let path = primary.run_sql("create table notes tablespace other as select 'first' note; select pg_relation_filepath('notes')")?;
    let lsn = primary.run_sql(
        "select pg_current_wal_flush_lsn(); vacuum notes; insert into notes values ('second')",
    )?;
    let read_page = |option| get_page(database, &["--relation", &path, "--block=0", option]);
    let list_notes = |page: Vec<u8>| {
        ["first", "second"].map(|note| String::from_utf8_lossy(&page).contains(note))
    };
    let lsn_option = format!("--lsn={lsn}");
    assert_eq!(list_notes(read_page(&lsn_option)?), [true, false]);
    assert_eq!(list_notes(read_page("--fork=main")?), [true, true]);
    assert_eq!(read_page("--fork=vm")?.len(), 8192);
    let early_option = format!("--position={}", database.cluster.get_config().start_position.0 - 1);
    assert_error_contains(read_page(&early_option), "too old");
    Ok(())
}

#[test]
fn pushback_delays_the_commits_of_a_stock_primary() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = ["fsync = off", "synchronous_standby_names = surgepage"];
    let primary = TemporaryServer::start_new(&installation, &settings)?;
    let endpoint = &primary.endpoint;
    let backup = take_backup_for_stream(endpoint)?;
    let database = TestDatabase::import(&backup, |config| config.max_apply_lag.0 = 8 << 20)?;
    let _stream = ChildGuard::spawn(&mut create_stream_command(&database, endpoint))?;
    endpoint.run_sql("create table t (n int)")?;

    let nodes = database.cluster.list_nodes();
    let page_servers = &nodes[database.cluster.get_config().log_replicas.len()..];
    page_servers.iter().for_each(|&server| database.cluster.pause(server));
    let mut session = Session::connect(endpoint)?;
    let commit =
        thread::spawn(move || session.run_sql("insert into t select generate_series(1, 300000)"));
    wait_until_true(endpoint, HAS_WAITING_COMMIT)?;
    thread::sleep(Duration::from_secs(2));
    assert!(!commit.is_finished(), "19 MB of WAL were confirmed with max_apply_lag = 8 MiB");
    page_servers.iter().for_each(|&server| database.cluster.resume(server));
    commit.join().unwrap().map(drop)
}

#[test]
fn stream_refuses_another_system_timeline_or_version() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::create(&installation, &[])?;
    let database = TestDatabase::import(&server, |_| {})?;
    let run_stream =
        |primary: &Endpoint| run_command(&mut create_stream_command(&database, primary));

    let mut other_server = TemporaryServer::start_new(&installation, &[])?;
    assert_error_contains(run_stream(&other_server.endpoint), "has system id");

    std::fs::write(server.data_directory.join("standby.signal"), "")?;
    server.start()?;
    server.endpoint.run_sql("select pg_promote()")?;
    assert_error_contains(run_stream(&server.endpoint), "is on timeline 2");

    // A mock at the stopped server's socket accepts the login and reports another version.
    other_server.stop()?;
    let endpoint = &other_server.endpoint;
    let listener =
        UnixListener::bind(endpoint.socket_directory.join(format!(".s.PGSQL.{}", endpoint.port)))?;
    for (version, expected) in [("19.0", "runs PostgreSQL 19.0"), ("18.9", "reported: accepted")] {
        let listener = listener.try_clone()?;
        thread::spawn(move || {
            let (mut socket, _) = listener.accept()?;
            write!(socket, "R\0\0\0\x08\0\0\0\0S\0\0\0\x18server_version\0{version}\0")?;
            socket.write_all(b"Z\0\0\0\x05IE\0\0\0\x0fMaccepted\0\0")?;
            socket.read_to_end(&mut Vec::new())
        });
        assert_error_contains(run_stream(endpoint), expected);
    }
    Ok(())
}
