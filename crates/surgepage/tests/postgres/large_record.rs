//! WAL records that exceed the log's batch size.

use anyhow::{Context, Result};
use surgepage_archive::Archive;
use surgepage_format::Position;
use surgepage_postgres::large_record::{MAX_PART_BYTES, encode_parts};
use surgepage_postgres::{Lsn, WalCutter, WalIdentity};
use surgepage_postgres_compute::{RestoredDatabase, request_promotion};
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};

use crate::harness::{BINARY, ChildGuard, TestDatabase, wait_until, wait_until_true};
use crate::stream::create_stream_command;

/// With `wal_level = logical`, the record of an update of this row holds its old 45 MB.
const SCHEMA: &str = "
    create table t (n int, padding text storage external);
    alter table t replica identity full;
    insert into t values (1, repeat(repeat('x', 1000), 45000))";

/// `SURGEPAGE_MESSAGE_MEGABYTES`, up to 1,000, enlarges the message.
#[test]
fn primary_saves_large_records_and_other_nodes_replay_them() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let megabytes = std::env::var("SURGEPAGE_MESSAGE_MEGABYTES").unwrap_or_else(|_| "22".into());
    let primary = database.start_node(&["-cwal_level=logical"])?;
    primary.endpoint.run_sql(SCHEMA)?;
    let read_node = database.start_node(&["--read-node"])?;
    assert_eq!(read_node.endpoint.run_sql("select n from t")?, "1");
    primary.endpoint.run_sql(&format!(
        "select pg_logical_emit_message(true, '', repeat(repeat('x', 1000000), {megabytes}));
         update t set n = 2"
    ))?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    for node in [read_node, database.start_node(&[])?] {
        assert_eq!(node.endpoint.run_sql("select n from t")?, "2");
    }
    Ok(())
}

#[test]
fn new_or_promoted_primary_abandons_a_partly_saved_record() -> Result<()> {
    for (part_count, is_promoted) in [(1, false), (2, true)] {
        let Some((database, _)) = save_parts_of_an_update(part_count)? else { return Ok(()) };
        let client = database.cluster.create_client()?;
        let log_end = database.runtime.block_on(client.get_saved_position())?;
        let fixed_node = database.start_node(&["--lsn", &Lsn(log_end).to_string()])?;
        let read_node = database.start_node(&["--read-node"])?;
        crate::stream_end::end_stream(&database, "--accept-loss")?;
        let options = ["-cmax_worker_processes=8", "--read-node"];
        let primary = database.start_node(&options[..=usize::from(is_promoted)])?;
        if is_promoted {
            database.runtime.block_on(request_promotion(&primary.endpoint.socket_directory))?;
        }
        primary.endpoint.run_sql("update t set n = n + 10")?;
        read_node.endpoint.wait_for_replay(&primary.endpoint)?;
        assert_eq!(fixed_node.endpoint.run_sql("select n from t")?, "1");
        for node in [read_node, database.start_node(&[])?] {
            assert_eq!(node.endpoint.run_sql("select n from t")?, "11");
        }
    }
    Ok(())
}

#[test]
fn stream_completes_a_partly_saved_record() -> Result<()> {
    let Some((database, server)) = save_parts_of_an_update(2)? else { return Ok(()) };
    let endpoint = &server.endpoint;
    let lsn = endpoint.run_sql("select pg_logical_emit_message(false, '', '', true)")?;
    let _stream = ChildGuard::spawn(&mut create_stream_command(&database, endpoint))?;
    wait_until_true(endpoint, &format!("select flush_lsn >= '{lsn}' from pg_stat_replication"))?;
    assert_eq!(database.start_node(&["--read-node"])?.endpoint.run_sql("select n from t")?, "2");
    Ok(())
}

/// Updates the row on a stock server, and appends its WAL as a writer would that fails after
/// `part_count` parts of the update's record.
fn save_parts_of_an_update(part_count: usize) -> Result<Option<(TestDatabase, TemporaryServer)>> {
    let Some(installation) = Installation::find_for_test() else { return Ok(None) };
    let mut server = TemporaryServer::create(&installation, &[])?;
    let database = TestDatabase::import(&server, |_| {})?;
    server.append_settings(&["wal_level = logical", "wal_keep_size = 1GB", "fsync = off"])?;
    server.start()?;
    server.endpoint.run_sql(&format!("{SCHEMA}; update t set n = 2"))?;
    let read_segment =
        |number| std::fs::read(server.data_directory.join(format!("pg_wal/00000001{number:016X}")));
    let identity = WalIdentity::from_segment(&read_segment(1)?).context("invalid WAL segment")?;
    let mut wal = (1..).map_while(|number| read_segment(number).ok()).collect::<Vec<_>>().concat();
    let mut cutter = WalCutter::new(identity, database.cluster.get_config().start_position);
    let mut wal =
        &mut wal[(cutter.get_position().0 - u64::from(identity.segment_bytes)) as usize..];
    let client = database.cluster.create_client()?;
    let writer = database.runtime.block_on(client.open_exclusive_writer())?;
    loop {
        let start = cutter.get_position();
        let batch_bytes = cutter.cut_batch(wal, 1 << 20)?;
        for length in encode_parts(start, &mut wal[..batch_bytes], 0)?.into_iter().take(part_count)
        {
            let part = wal.split_off_mut(..length).context("the WAL is too short")?;
            database.runtime.block_on(writer.append(part.to_vec()))?;
        }
        if batch_bytes > MAX_PART_BYTES {
            return Ok(Some((database, server)));
        }
    }
}

#[test]
fn restore_accepts_the_newest_position_of_a_log_that_ends_inside_a_record() -> Result<()> {
    let Some((database, _)) = save_parts_of_an_update(1)? else { return Ok(()) };
    let (config, runtime) = (database.cluster.get_config(), &database.runtime);
    let log_end = runtime.block_on(database.cluster.create_client()?.get_saved_position())?;
    let archive = runtime.block_on(Archive::open(config))?;
    wait_until("the log is archived", || {
        Ok(runtime.block_on(archive.find_last_segment_end())? == log_end)
    })?;
    let mut command = std::process::Command::new(BINARY);
    command
        .args(["archive", "range", "--json", "--cluster"])
        .arg(database.cluster.get_config_path());
    let range: serde_json::Value = serde_json::from_str(&run_command(&mut command)?)?;
    let newest = Position(range["newest"].as_u64().context("the range has no end")?);
    runtime.block_on(RestoredDatabase::prepare(config, newest))?;
    Ok(())
}
