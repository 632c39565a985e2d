//! A snapshot from the middle of an index build, and the size of snapshots.

use std::{fs, thread};

use anyhow::Result;

use super::{list_objects, promote_node, publish_snapshot};
use crate::harness::{Session, TestDatabase, run_amcheck, wait_until_true};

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
fn snapshot_uploads_only_changed_pieces_and_unneeded_ones_are_deleted() -> Result<()> {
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
    let read_node = database.start_node(&["--read-node"])?;
    for (index, segment) in segments.iter().enumerate() {
        assert!(fs::read(read_node.get_data_directory().join(format_path(index)))? == *segment);
    }
    Ok(())
}
