//! The segments in `pg_wal` and in replication streams.

use std::time::Duration;

use anyhow::{Context, Result};
use surgepage_archive::{Archive, ArchiveError};
use surgepage_format::Position;
use surgepage_postgres_process::Endpoint;
use surgepage_protocol::shard::{ShardId, ShardSet};
use tempfile::TempDir;

use super::{
    FAILOVERS, Failover, NodePair, SEGMENT_BYTES, check_segments, create_database,
    get_wal_directory, read_segments,
};
use crate::harness::{Session, TestDatabase, assert_error_contains, wait_until};

const SELECT_SEGMENT: &str = "select pg_walfile_name(pg_current_wal_lsn())";
const SWITCH_SEGMENT: &str = "select pg_walfile_name(pg_switch_wal() - 1)";

/// Runs `pg_receivewal` from the segment `first_name` up to `end_lsn`.
fn receive_wal(endpoint: &Endpoint, first_name: &str, end_lsn: &str) -> Result<TempDir> {
    let directory = TempDir::new()?;
    std::fs::write(directory.path().join(format!("{first_name}.partial")), "")?;
    endpoint.installation.account.take_ownership(directory.path())?;
    let path = directory.path().to_string_lossy();
    endpoint.run_program("pg_receivewal", &["-n", "--no-sync", "-E", end_lsn, "-D", &path])?;
    Ok(directory)
}

#[test]
fn every_node_has_true_wal_as_far_back_as_wal_keep_size() -> Result<()> {
    let Some(database) = create_database(&["wal_keep_size = 1GB"], |_| {})? else { return Ok(()) };
    let mut nodes = NodePair::start(&database)?;
    // This segment starts before the import.
    let first_name = nodes.run_sql(SELECT_SEGMENT)?;
    let start = nodes.run_sql(&format!(
        "select lsn - (lsn - '0/0') % {SEGMENT_BYTES} from pg_current_wal_lsn() lsn"
    ))?;
    nodes.run_sql("create extension pg_walinspect; create table t (n int)")?;
    for failover in FAILOVERS {
        nodes.run_sql("insert into t select generate_series(1, 50000)")?;
        let last_name = nodes.run_sql(SWITCH_SEGMENT)?;
        let expected = read_segments(&get_wal_directory(&nodes.primary), &first_name, &last_name)?;
        let end = nodes.run_sql(
            "insert into t select generate_series(1, 3000);
             select pg_logical_emit_message(false, '', ''); checkpoint",
        )?;
        let describe_records = |endpoint: &Endpoint| {
            endpoint.run_sql(&format!(
                "select count(*), md5(string_agg(record::text, ''))
                 from pg_get_wal_records_info('{start}', '{end}') record"
            ))
        };
        let expected_records = describe_records(&nodes.primary.endpoint)?;
        nodes.replace_primary(failover)?;
        nodes.read_node.endpoint.wait_for_replay(&nodes.primary.endpoint)?;
        let fixed_lsn = nodes.run_sql("select pg_logical_emit_message(false, '', '', true)")?;
        let fixed_node = database.start_node(&["--lsn", &fixed_lsn])?;
        for node in [&nodes.primary, &nodes.read_node, &fixed_node] {
            let directory = get_wal_directory(node);
            check_segments(&directory, &expected).with_context(|| format!("{failover:?}"))?;
            let arguments = ["-q", "-p", &directory.to_string_lossy(), "-s", &start, "-e", &end];
            node.endpoint.run_program("pg_waldump", &arguments)?;
            assert_eq!(describe_records(&node.endpoint)?, expected_records);
            check_segments(receive_wal(&node.endpoint, &first_name, &end)?.path(), &expected)?;
        }
    }
    Ok(())
}

#[test]
fn receiver_without_a_slot_resumes_after_a_clean_restart() -> Result<()> {
    let Some(database) = create_database(&[], |_| {})? else { return Ok(()) };
    let mut nodes = NodePair::start(&database)?;
    let mut session = Session::connect(&nodes.primary.endpoint)?;
    // The temporary slot keeps the segments until they are read here.
    let first_name = session.run_sql(
        "select pg_walfile_name(lsn) from pg_create_physical_replication_slot('test', true, true)",
    )?;
    nodes.run_sql("create table t as select generate_series(1, 50000)")?;
    let last_name = nodes.run_sql(SWITCH_SEGMENT)?;
    let expected = read_segments(&get_wal_directory(&nodes.primary), &first_name, &last_name)?;
    nodes.replace_primary(Failover::CleanRestart)?;
    assert!(!get_wal_directory(&nodes.primary).join(&first_name).exists());
    let end = nodes.run_sql("select pg_current_wal_flush_lsn() - 1")?;
    check_segments(receive_wal(&nodes.primary.endpoint, &first_name, &end)?.path(), &expected)
}

#[test]
fn neither_wal_sender_nor_slot_passes_the_saved_wal() -> Result<()> {
    let Some(database) = create_database(&["wal_buffers = 64kB"], |_| {})? else { return Ok(()) };
    let primary = database.start_node(&[
        "-cautovacuum=off",
        // The paused heartbeat worker could not turn them on.
        "-cfull_page_writes=on",
        "-cwal_writer_delay=10s",
        "-ccheckpoint_timeout=1h",
    ])?;
    let endpoint = &primary.endpoint;
    // These processes would soon flush the rest of the record.
    let _paused_processes = pause_wal_flushers(endpoint)?;
    let first_name = endpoint.run_sql(SELECT_SEGMENT)?;
    endpoint.run_sql("select pg_create_physical_replication_slot('advanced', true)")?;
    let client = database.runtime.block_on(async { database.cluster.create_client() })?;
    for advances_slot in [false, true] {
        let row = endpoint.run_sql(&format!(
            "select pg_logical_emit_message(false, '', repeat('x', 2 * {SEGMENT_BYTES})) \\gset
             select lsn - 1, lsn - '0/0' from pg_current_wal_flush_lsn() lsn"
        ))?;
        let (end_lsn, flushed) = row.split_once('|').context("expected two columns")?;
        let flushed = Position(flushed.parse()?);
        assert!(database.runtime.block_on(client.get_saved_position())? < flushed);
        if advances_slot {
            endpoint.run_sql(&format!(
                "select pg_replication_slot_advance('advanced', '{end_lsn}');
                 select pg_copy_physical_replication_slot('advanced', 'saved')"
            ))?;
        } else {
            receive_wal(endpoint, &first_name, end_lsn)?;
        }
        assert!(database.runtime.block_on(client.get_saved_position())? >= flushed);
    }
    Ok(())
}

/// Pauses the heartbeat and the WAL writer in their sleep. During a flush they hold `WALWriteLock`.
fn pause_wal_flushers(endpoint: &Endpoint) -> Result<PausedProcesses> {
    const QUERY: &str = "select pid from pg_stat_activity where (backend_type, wait_event)
        in (('surgepage heartbeat', 'Extension'), ('walwriter', 'WalWriterMain')) order by pid";
    let (mut session, mut processes) = (Session::connect(endpoint)?, None);
    wait_until("both processes are paused in their sleep", || {
        let id_lines = session.run_sql(QUERY)?;
        let paused = PausedProcesses::pause(&id_lines)?;
        if paused.0.len() == 2 && session.run_sql(QUERY)? == id_lines {
            processes = Some(paused);
        }
        Ok(processes.is_some())
    })?;
    Ok(processes.unwrap())
}

/// Processes that continue when this is dropped.
struct PausedProcesses(Vec<nix::unistd::Pid>);

impl PausedProcesses {
    fn pause(id_lines: &str) -> Result<Self> {
        let ids = id_lines.lines().map(|line| line.parse().map(nix::unistd::Pid::from_raw));
        let processes = Self(ids.collect::<Result<_, _>>()?);
        processes.send_signal(nix::sys::signal::SIGSTOP);
        for id in &processes.0 {
            wait_until("the process has stopped", || {
                Ok(std::fs::read_to_string(format!("/proc/{id}/status"))?.contains("State:\tT"))
            })?;
        }
        Ok(processes)
    }

    fn send_signal(&self, signal: nix::sys::signal::Signal) {
        for &id in &self.0 {
            let _ = nix::sys::signal::kill(id, signal);
        }
    }
}

impl Drop for PausedProcesses {
    fn drop(&mut self) {
        self.send_signal(nix::sys::signal::SIGCONT);
    }
}

#[test]
fn slot_keeps_wal_past_log_trimming_and_archive_retention() -> Result<()> {
    // Otherwise the slot would start after a WAL switch, and not at the start of the log.
    let database = create_database(&["full_page_writes = on"], |config| {
        config.history = Duration::from_secs(1);
        config.max_record_age = Duration::from_secs(1);
        // Replicas keep a slot's WAL in up to half of their space.
        config.max_log_size = Some(surgepage_config::MIN_LOG_SIZE);
        let archive = config.archive.as_mut().expect("a local cluster has an archive");
        archive.upload_interval = Duration::from_millis(100);
        archive.min_snapshot_distance = bytesize::ByteSize::mib(1);
    })?;
    let Some(database) = database else { return Ok(()) };
    let mut nodes = NodePair::start(&database)?;
    let first_name = nodes.run_sql(
        "select pg_walfile_name(lsn) from pg_create_physical_replication_slot('slow', true)",
    )?;
    nodes.run_sql(
        "select pg_logical_emit_message(false, '', repeat(md5(n::text), 30000))
         from generate_series(1, 110) n",
    )?;
    let last_name = nodes.run_sql(SWITCH_SEGMENT)?;
    let expected = read_segments(&get_wal_directory(&nodes.primary), &first_name, &last_name)?;
    nodes.remove_old_wal()?;

    let (runtime, config) = (&database.runtime, database.cluster.get_config());
    let client = runtime.block_on(async { database.cluster.create_client() })?;
    wait_until("the log is trimmed", || {
        let replicas = runtime.block_on(client.get_cluster_status()).log_replicas;
        Ok((replicas.into_iter())
            .all(|node| node.status.is_some_and(|status| status.trimmed > config.start_position)))
    })?;
    let mut expiry_config = config.clone();
    expiry_config.archive.as_mut().context("there is no archive")?.retention = Duration::ZERO;
    let archive = runtime.block_on(Archive::open(&expiry_config))?;
    // Once the retention has passed, only the newest metadata snapshot still pins WAL.
    let expire_first_wal = |nodes: &NodePair| {
        let redo_start = nodes.run_sql(
            "select pg_switch_wal() \\gset
             checkpoint; select redo_lsn - '0/0' from pg_control_checkpoint()",
        )?;
        let pin = Position(redo_start.parse::<u64>()?);
        runtime.block_on(async {
            archive.set_log_pin("postgres", pin).await?;
            archive.delete_expired(&mut Duration::from_hours(1).into(), pin).await?;
            let batches = archive.read_batches(config.start_position).await;
            anyhow::Ok(matches!(batches, Err(ArchiveError::Expired { .. })))
        })
    };
    let shards = ShardSet((0..config.shard_count).map(ShardId).collect());
    wait_until("no page needs the slot's first WAL", || {
        assert!(!expire_first_wal(&nodes)?);
        let starts = runtime.block_on(archive.find_replay_starts(&shards))?;
        Ok(starts.values().all(|&start| start > config.start_position + 20 * SEGMENT_BYTES))
    })?;
    for failover in [Failover::Promotion, Failover::Kill] {
        assert!(!expire_first_wal(&nodes)?);
        nodes.replace_primary(failover)?;
        check_segments(&get_wal_directory(&nodes.primary), &expected)?;
        let end = nodes.run_sql("select pg_current_wal_flush_lsn() - 1")?;
        check_segments(receive_wal(&nodes.primary.endpoint, &first_name, &end)?.path(), &expected)?;
    }
    assert!(!expire_first_wal(&nodes)?);
    nodes.run_sql("select pg_drop_replication_slot('slow')")?;
    wait_until("the slot's WAL expires", || expire_first_wal(&nodes))
}

/// The first version imported no WAL from before the checkpoint.
#[test]
fn wal_that_the_cluster_never_had_is_an_error() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    database.runtime.block_on(async {
        let archive = Archive::open(database.cluster.get_config()).await?;
        let segment_start = database.cluster.get_config().start_position.0 >> 24 << 24;
        for name in archive.list_objects("postgres").await? {
            if name.contains(&format!("initial-wal/{segment_start:016x}")) {
                archive.delete_object(&name).await?;
            }
        }
        anyhow::Ok(())
    })?;
    // Turning images on for the receiver would take a checkpoint, which removes the first segment.
    let primary = database.start_node(&["-cfull_page_writes=on"])?;
    let receive_current_segment = || {
        let end =
            primary.endpoint.run_sql("select pg_logical_emit_message(false, '', '', true) - 1")?;
        receive_wal(&primary.endpoint, &primary.endpoint.run_sql(SELECT_SEGMENT)?, &end)
    };
    assert_error_contains(receive_current_segment(), "the cluster has no WAL before");
    primary.endpoint.run_sql(SWITCH_SEGMENT)?;
    receive_current_segment().map(drop)
}

#[test]
fn wal_summaries_have_no_gap_after_a_failover() -> Result<()> {
    let Some(database) = create_database(&["summarize_wal = on"], |_| {})? else { return Ok(()) };
    let mut nodes = NodePair::start(&database)?;
    nodes.run_sql("create table t (n int)")?;
    let full_backup = nodes.primary.endpoint.take_base_backup(&[])?;
    for failover in FAILOVERS.into_iter().chain([Failover::Promotion]) {
        nodes.run_sql("insert into t select generate_series(1, 20000)")?;
        nodes.remove_old_wal()?;
        nodes.replace_primary(failover)?;
    }
    // The last summary ends several segments before this shutdown checkpoint.
    nodes.run_sql(&"select pg_logical_emit_message(true, '', ''), pg_switch_wal();".repeat(3))?;
    nodes.replace_primary(Failover::CleanRestart)?;
    let manifest_path = full_backup.data_directory.join("backup_manifest");
    let mut backup = (nodes.primary.endpoint)
        .take_base_backup(&["--incremental", &manifest_path.to_string_lossy()])?;
    let increment_path = backup.directory.path().join("increment");
    std::fs::rename(&backup.data_directory, &increment_path)?;
    let paths = [&full_backup.data_directory, &increment_path, &backup.data_directory];
    let [full, increment, output] = paths.map(|path| path.to_string_lossy().into_owned());
    backup.endpoint.run_program("pg_combinebackup", &["-N", &full, &increment, "-o", &output])?;
    backup.start()?;
    assert_eq!(backup.endpoint.run_sql("select count(*) from t")?, "80000");
    Ok(())
}
