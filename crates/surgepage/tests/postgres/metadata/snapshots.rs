//! A snapshot from the middle of an index build, and the size of snapshots.

use std::process::Command;
use std::{fs, thread};

use anyhow::Result;
use surgepage_local_cluster::LocalCluster;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::run_command;

use super::{list_objects, promote_node, publish_snapshot};
use crate::harness::{
    BINARY, Session, TIMEOUT, TestDatabase, run_amcheck, wait_until, wait_until_true,
};

#[test]
fn nodes_start_from_a_checkpoint_inside_an_unlogged_index_build() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql(
        "create unlogged table t as select 1 n;
         create function wait_for_lock(n int) returns int immutable language plpgsql
             as 'begin perform pg_advisory_xact_lock(1); return n; end'",
    )?;
    for is_promoted in [false, true] {
        let mut lock_holder = Session::connect(&primary.endpoint)?;
        lock_holder.run_sql("select pg_advisory_lock(1)")?;
        let mut session = Session::connect(&primary.endpoint)?;
        let build = thread::spawn(move || session.run_sql("create index on t (wait_for_lock(n))"));
        wait_until_true(&primary.endpoint, "select true from pg_locks where not granted")?;
        publish_snapshot(&primary)?;
        drop(lock_holder);
        build.join().unwrap()?;
        drop(primary);
        primary = database.start_node(if is_promoted { &["--read-node"] } else { &[] })?;
        if is_promoted {
            promote_node(&database, &primary)?;
        }
        let script = "insert into t values (2); set enable_seqscan = off;
                      select n from t where wait_for_lock(n) > 0";
        assert_eq!(primary.endpoint.run_sql(script)?, "2");
    }
    run_amcheck(&primary.endpoint)
}

#[test]
fn snapshots_share_unchanged_chunks_and_a_restore_copies_them() -> Result<()> {
    const FILE_COUNT: usize = 20;
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut random = fastrand::Rng::with_seed(1);
    let mut create_segment = || (0..256 << 10).map(|_| random.u8(..)).collect::<Vec<_>>();
    let mut segments = [(); FILE_COUNT].map(|()| create_segment());
    let format_path = |index: usize| format!("pg_multixact/members/1{index:03}");
    let primary = database.start_node(&[])?;
    for (index, segment) in segments.iter().enumerate() {
        fs::write(primary.get_data_directory().join(format_path(index)), segment)?;
    }
    publish_snapshot(&primary)?;
    let first_chunks = list_objects(&database, "chunks")?;
    let abandoned_chunk = first_chunks[0].with_file_name("0000000000000001-0000000000000001");
    drop(primary);
    fs::write(&abandoned_chunk, "")?;

    let primary = database.start_node(&[])?;
    publish_snapshot(&primary)?;
    segments[7] = create_segment();
    fs::write(primary.get_data_directory().join(format_path(7)), &segments[7])?;
    publish_snapshot(&primary)?;
    let mut new_chunks = list_objects(&database, "chunks")?;
    new_chunks.retain(|path| !first_chunks.contains(path));
    assert_eq!(new_chunks.len(), 2, "expected both copies of one chunk: {new_chunks:?}");
    for path in list_objects(&database, "snapshots")? {
        assert!(path.metadata()?.len() < 100_000);
    }
    let position =
        primary.endpoint.run_sql("select pg_logical_emit_message(false, '', '', true) - '0/0'")?;
    primary.endpoint.run_sql("select pg_switch_wal()")?;
    let directory = tempfile::tempdir()?;
    let mut command = Command::new(BINARY);
    command.args(["restore", "--position", &position, "--cluster"]);
    command.arg(database.cluster.get_config_path()).arg("--dir").arg(directory.path());
    wait_until("the position is archived", || Ok(run_command(&mut command).is_ok()))?;
    let mut cluster = LocalCluster::open(BINARY.as_ref(), directory.path())?;
    cluster.replace_ports()?;
    cluster.start_all()?;
    database.runtime.block_on(cluster.wait_until_ready(TIMEOUT))?;
    let mut command = Command::new(BINARY);
    command.args(["postgres", "start", "--cluster"]).arg(cluster.get_config_path());
    let restored_node = NodeProcess::start(command, &database.installation)?;
    for (index, segment) in segments.iter().enumerate() {
        assert!(fs::read(restored_node.get_data_directory().join(format_path(index)))? == *segment);
    }
    Ok(())
}
