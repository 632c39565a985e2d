//! Nodes start, take over and run with only the log and the page servers.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use anyhow::Result;
use nix::sys::signal::Signal;
use surgepage_config::ArchiveConfig;
use surgepage_local_cluster::NodeId;
use surgepage_local_postgres::NodeProcess;
use surgepage_protocol::ReplicaId;
use tempfile::TempDir;

use super::new_archive::{restart_nodes, shorten_upload_interval, write_until_trimmed};
use super::{
    check_restored_primary, promote_node, publish_snapshot, save_record_after, shut_down_node,
    write_random_file,
};
use crate::epochs::force_recovery;
use crate::harness::{BINARY, Session, TIMEOUT, TestDatabase, assert_error_contains, wait_until};
use crate::log_proxy::{Partition, ProxiedNode};

/// A configuration of the cluster whose S3 service accepts connections and never replies.
struct SilentArchive {
    directory: TempDir,
    _listener: TcpListener,
}

impl SilentArchive {
    fn new(database: &TestDatabase) -> Result<Self> {
        let (directory, listener) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?);
        let credentials_path = directory.path().join("credentials.toml");
        fs::write(&credentials_path, "access_key_id = 'id'\nsecret_access_key = 'key'\n")?;
        let mut config = database.cluster.get_config().clone();
        config.archive = Some(ArchiveConfig {
            url: "s3://bucket/prefix".to_owned(),
            endpoint: Some(format!("http://{}", listener.local_addr()?)),
            credentials_file: Some(credentials_path),
            ..ArchiveConfig::default()
        });
        config.save(&directory.path().join("cluster.toml"))?;
        Ok(Self { directory, _listener: listener })
    }

    fn create_start_command(&self, options: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(["postgres", "start", "--cluster"]);
        command.arg(self.directory.path().join("cluster.toml")).args(options);
        command
    }

    fn start_node(&self, database: &TestDatabase, options: &[&str]) -> Result<NodeProcess> {
        Ok(NodeProcess::start(self.create_start_command(options), &database.installation)?)
    }
}

const LOGICAL_LEVEL: &str = "-cwal_level=logical";
const CONSUME_CHANGES: &str =
    "select count(*) from pg_logical_slot_get_changes('s', null, null) where data like 'table%'";

#[test]
fn takeovers_checkpoints_and_slots_need_no_archive() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let first = database.start_node(&[LOGICAL_LEVEL])?;
    let expected_file = write_random_file(&first, "root.crt", 200_000)?;
    first.endpoint.run_sql(
        "create table t (n int); select pg_create_logical_replication_slot('s', 'test_decoding')",
    )?;
    publish_snapshot(&first)?;
    first.endpoint.run_sql("insert into t values (1)")?;
    drop(first);

    let archive = SilentArchive::new(&database)?;
    let second = archive.start_node(&database, &[LOGICAL_LEVEL])?;
    assert!(fs::read(second.get_data_directory().join("root.crt"))? == expected_file);
    assert_eq!(second.endpoint.run_sql(CONSUME_CHANGES)?, "1");
    second.endpoint.run_sql(
        "select pg_create_physical_replication_slot('p', true); alter system set work_mem = '7MB';
         create table u (); checkpoint; drop table u; checkpoint; insert into t values (2)",
    )?;
    let position = save_record_after(&second, "")?;
    let third = archive.start_node(&database, &["--read-node", LOGICAL_LEVEL])?;
    promote_node(&database, &third)?;
    let query =
        format!("{CONSUME_CHANGES}; select count(*) from pg_replication_slots; show work_mem");
    assert_eq!(third.endpoint.run_sql(&query)?, "1\n2\n7MB");
    third.endpoint.run_sql("insert into t values (3); alter system set work_mem = '8MB'")?;
    drop((second, third));

    // The next primary that reaches the archive uploads what its predecessors could not.
    let fourth = database.start_node(&[LOGICAL_LEVEL])?;
    assert_eq!(fourth.endpoint.run_sql(&query)?, "1\n2\n8MB");
    publish_snapshot(&fourth)?;
    check_restored_primary(&database, position, |node| {
        assert_eq!(node.endpoint.run_sql("table t; show work_mem")?, "1\n2\n7MB");
        Ok(())
    })
}

#[test]
fn slot_in_the_segment_of_the_import_needs_no_archive() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let first = database.start_node(&[LOGICAL_LEVEL])?;
    first.endpoint.run_sql(
        "create table t (n int); select pg_create_logical_replication_slot('s', 'test_decoding')",
    )?;
    // The replicas keep two snapshots.
    for _ in 0..3 {
        first.endpoint.run_sql("insert into t values (1); select pg_switch_wal()")?;
        publish_snapshot(&first)?;
    }
    drop(first);
    let archive = SilentArchive::new(&database)?;
    let second = archive.start_node(&database, &[LOGICAL_LEVEL])?;
    assert_eq!(second.endpoint.run_sql(CONSUME_CHANGES)?, "3");
    Ok(())
}

#[test]
fn successor_of_a_clean_shutdown_opens_only_if_any_forced_recovery_drops_its_slots() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut first = database.start_node(&[LOGICAL_LEVEL])?;
    first.endpoint.run_sql("select pg_create_logical_replication_slot('s', 'test_decoding')")?;
    shut_down_node(&mut first)?;
    let archive = SilentArchive::new(&database)?;
    let second = archive.start_node(&database, &["--read-node", LOGICAL_LEVEL])?;
    let survivor = NodeId::LogReplica(ReplicaId(0));
    database.cluster.kill(survivor);
    std::thread::scope(|scope| {
        let promotion = scope.spawn(|| promote_node(&database, &second));
        let result = wait_until("the promotion waits or ends", || {
            Ok(second.read_log().contains("has recorded the takeover") || promotion.is_finished())
        });
        let is_read_node = second.endpoint.run_sql("select pg_is_in_recovery()");
        database.cluster.start(survivor)?;
        assert_eq!(result.and(Ok(is_read_node?))?, "t");
        promotion.join().unwrap()
    })?;
    drop(second);
    force_recovery(&database)?;
    database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?;
    let third = database.start_node(&[LOGICAL_LEVEL])?;
    assert_eq!(third.endpoint.run_sql("select count(*) from pg_replication_slots")?, "0");
    Ok(())
}

#[test]
fn start_has_unlogged_tables_only_if_the_shutdown_was_archived() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut first = database.start_node(&[])?;
    first.endpoint.run_sql("create unlogged table t as select generate_series(1, 50000)")?;
    shut_down_node(&mut first)?;
    let archive = SilentArchive::new(&database)?;
    let mut second = archive.start_node(&database, &[])?;
    assert_eq!(second.endpoint.run_sql("select count(*) from t")?, "50000");
    second.send_signal(Signal::SIGTERM);
    wait_until("PostgreSQL has shut down", || Ok(second.read_log().contains("is shut down")))?;
    drop(second);
    let third = archive.start_node(&database, &[])?;
    assert_eq!(third.endpoint.run_sql("select count(*) from t")?, "0");
    Ok(())
}

#[test]
fn upload_of_a_large_file_delays_no_checkpoint() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    publish_snapshot(&database.start_node(&[])?)?;
    let archive = SilentArchive::new(&database)?;
    let primary = archive.start_node(&database, &[])?;
    write_random_file(&primary, "root.crt", 200_000)?;
    let mut session = Session::connect(&primary.endpoint)?;
    let reload = std::thread::spawn(move || session.run_sql("select pg_reload_conf()"));
    wait_until("the reload is requested", || Ok(primary.read_log().contains("received SIGHUP")))?;
    primary
        .endpoint
        .run_sql("select pg_create_physical_replication_slot('s', true); checkpoint")?;
    assert!(!reload.is_finished());
    Ok(())
}

#[test]
fn upload_of_a_large_file_delays_no_other_save() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let first = database.start_node(&[])?;
    let expected_file = write_random_file(&first, "old.csv", 200_000)?;
    publish_snapshot(&first)?;
    let archive = SilentArchive::new(&database)?;
    let second = archive.start_node(&database, &[])?;
    write_random_file(&second, "report.csv", 200_000)?;
    let directory = second.get_data_directory();
    fs::rename(directory.join("old.csv"), directory.join("new.csv"))?;
    second.endpoint.run_sql("alter system set jit = off")?;
    drop(second);

    // The renamed file keeps its old name until the archive has it under the new one.
    let third = archive.start_node(&database, &[])?;
    assert_eq!(third.endpoint.run_sql("show jit")?, "off");
    assert!(fs::read(third.get_data_directory().join("old.csv"))? == expected_file);
    Ok(())
}

#[test]
fn replaced_primary_answers_no_query_although_the_archive_knows_no_successor() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let old_primary = ProxiedNode::start(&database, &[])?;
    let mut session = Session::connect(&old_primary.endpoint)?;
    session.check_rows("create table t as select 1 n; table t", "1")?;
    publish_snapshot(&old_primary)?;
    old_primary.set_partition(Partition::Both);
    let archive = SilentArchive::new(&database)?;
    archive.start_node(&database, &[])?.endpoint.run_sql("update t set n = 2")?;
    session.run_sql("set statement_timeout = '2s'")?;
    assert_error_contains(session.run_sql("table t"), "statement timeout");
    Ok(())
}

#[test]
fn switchover_without_unlogged_tables_needs_no_archive() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    publish_snapshot(&database.start_node(&[])?)?;
    let archive = SilentArchive::new(&database)?;
    let mut first = archive.start_node(&database, &[])?;
    let second =
        archive.start_node(&database, &["--role=auto", "--name=b", "--failover-after=1h"])?;
    first.endpoint.run_sql("create table t as select 7")?;
    crate::failover::switch_over(&database, "b")?;
    assert_eq!(second.endpoint.run_sql("insert into t values (8); table t")?, "7\n8");
    assert!(first.wait_for_exit()?.success());
    Ok(())
}

#[test]
fn start_needs_no_wal_of_an_earlier_tenure_or_of_old_summaries() -> Result<()> {
    let Some(database) = TestDatabase::create(shorten_upload_interval)? else { return Ok(()) };
    let mut first = database.start_node(&["-csummarize_wal=on"])?;
    first.endpoint.run_sql("create table t as select 7")?;
    wait_until("a summary exists", || {
        publish_snapshot(&first)?;
        Ok(first.endpoint.run_sql("select count(*) from pg_available_wal_summaries()")? != "0")
    })?;
    publish_snapshot(&first)?;
    let second = database.start_node(&[])?;
    let position = save_record_after(&second, "select pg_switch_wal()")?;
    // The replicas keep the WAL of two snapshots.
    for _ in 0..3 {
        save_record_after(&second, "select pg_switch_wal()")?;
        publish_snapshot(&second)?;
    }
    write_until_trimmed(&database, &second, position)?;
    // A replica also keeps recent WAL in memory.
    restart_nodes(&database, true)?;
    database.runtime.block_on(database.cluster.wait_until_ready(TIMEOUT))?;
    assert_ne!(second.endpoint.run_sql("select count(*) from pg_available_wal_summaries()")?, "0");
    let archive = SilentArchive::new(&database)?;
    first.restart(archive.create_start_command(&["--timeout=2m"]))?;
    assert_eq!(first.endpoint.run_sql("insert into t values (8); table t")?, "7\n8");
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: a save waits for the archive")]
fn history_of_edits_delays_no_save() {
    let Some(database) = TestDatabase::create(|_| {}).unwrap() else {
        panic!("known issue: a save waits for the archive, which needs PostgreSQL to show")
    };
    publish_snapshot(&database.start_node(&[]).unwrap()).unwrap();
    let archive = SilentArchive::new(&database).unwrap();
    let primary = archive.start_node(&database, &[]).unwrap();
    // Each version is 120 KB, and all together exceed the limit of the log's record.
    for _ in 0..12 {
        for name in ["first.crl", "second.crl"] {
            write_random_file(&primary, name, 60_000).unwrap();
        }
        let mut session = Session::connect(&primary.endpoint).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            sender.send(session.run_sql("alter system set jit = off")).is_ok()
        });
        let result = receiver.recv_timeout(std::time::Duration::from_secs(15));
        result.expect("known issue: a save waits for the archive").unwrap();
    }
}
