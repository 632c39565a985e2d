//! Damaged, missing, older and foreign objects end in repair, or in a refusal that names them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_process::{Installation, TemporaryServer};

use super::restored_stock_files::stream_until_shutdown;
use super::{
    block_replica_copies, check_restored_primary, create_database_without_copies, enlarge_state,
    list_objects, promote_node, publish_snapshot, shut_down_node,
};
use crate::harness::{TestDatabase, assert_error_contains};
use crate::stream_end::end_stream;

const FOREIGN_OBJECT: &[u8] =
    include_bytes!("../../../../postgres-compute/src/snapshot/version_1.snapshot");

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlippedBit,
    Missing,
    /// The object has the valid contents of an earlier one.
    Older,
    Foreign,
}

const DAMAGES: [Damage; 4] = [Damage::FlippedBit, Damage::Missing, Damage::Older, Damage::Foreign];

fn damage_object(path: &Path, damage: Damage, older_contents: &[u8]) -> Result<()> {
    let mut bytes = fs::read(path)?;
    *bytes.last_mut().context("the object is empty")? ^= 1;
    Ok(match damage {
        Damage::FlippedBit => fs::write(path, bytes),
        Damage::Missing => fs::remove_file(path),
        Damage::Older => fs::write(path, older_contents),
        Damage::Foreign => fs::write(path, FOREIGN_OBJECT),
    }?)
}

/// Returns both copies of the last object in `directory`, whose names must sort by age.
fn list_newest_copies(database: &TestDatabase, directory: &str) -> Result<[PathBuf; 2]> {
    Ok(list_objects(database, directory)?.last_chunk().context("no object exists")?.clone())
}

fn get_file_name(path: &Path) -> &str {
    path.file_name().unwrap().to_str().unwrap()
}

#[test]
fn one_bad_copy_of_every_object_loses_nothing() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let older_contents = fs::read(&list_objects(&database, "snapshots")?[0])?;
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create unlogged table t as select generate_series(1, 50000)")?;
    for (index, damage) in (1..).zip(DAMAGES) {
        primary.endpoint.run_sql(&format!("alter system set geqo_effort = {index}"))?;
        shut_down_node(&mut primary)?;
        for directory in ["snapshots", "state", "chunks", "primaries", "initial-wal"] {
            let paths = list_objects(&database, directory)?;
            for path in paths.iter().filter(|path| path.extension().is_none()) {
                damage_object(path, damage, &older_contents)?;
            }
        }
        primary = database.start_node(&[])?;
        let rows = primary.endpoint.run_sql("show geqo_effort; select count(*) from t")?;
        assert_eq!(rows, format!("{index}\n50000"), "{damage:?}");
    }
    Ok(())
}

#[test]
fn older_snapshot_replaces_one_without_a_good_copy() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let older_contents = fs::read(&list_objects(&database, "snapshots")?[0])?;
    let mut primary = database.start_node(&[])?;
    publish_snapshot(&primary)?;
    for (index, damage) in DAMAGES.into_iter().enumerate() {
        primary.endpoint.run_sql(&format!("create table t{index} as select 7"))?;
        publish_snapshot(&primary)?;
        drop(primary);
        for path in list_newest_copies(&database, "snapshots")? {
            damage_object(&path, damage, &older_contents)?;
        }
        primary = database.start_node(&[])?;
        assert_eq!(primary.endpoint.run_sql(&format!("table t{index}"))?, "7", "{damage:?}");
    }
    Ok(())
}

#[test]
fn irreplaceable_object_without_a_good_copy_is_named_in_a_refusal() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let older_chunk = fs::read(&list_objects(&database, "chunks")?[0])?;
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create unlogged table t as select generate_series(1, 50000)")?;
    enlarge_state(&primary)?;
    shut_down_node(&mut primary)?;
    let older_state = fs::read(&list_objects(&database, "state")?[0])?;
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("delete from t where ctid < '(100,0)'")?;
    let row_count = primary.endpoint.run_sql("select count(*) from t")?;
    publish_snapshot(&primary)?;
    // A chunk's name starts with a random uploader id, so the order of names is not that of age.
    let earlier_chunks = list_objects(&database, "chunks")?;
    shut_down_node(&mut primary)?;
    let mut shutdown_chunks = list_objects(&database, "chunks")?;
    shutdown_chunks.retain(|path| !earlier_chunks.contains(path));
    assert!(!shutdown_chunks.is_empty());
    let state = list_newest_copies(&database, "state")?;
    let chunks = shutdown_chunks.chunks(2).map(|paths| (paths, &older_chunk));
    for (paths, older_contents) in [(&state[..], &older_state)].into_iter().chain(chunks) {
        for damage in DAMAGES {
            let contents = fs::read(&paths[0])?;
            paths.iter().try_for_each(|path| damage_object(path, damage, older_contents))?;
            assert_error_contains(database.start_node(&[]), get_file_name(&paths[0]));
            paths.iter().try_for_each(|path| fs::write(path, &contents))?;
        }
    }
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("select count(*) from t")?, row_count);
    Ok(())
}

#[test]
fn lost_snapshot_of_a_stream_end_fails_a_start_and_a_restore() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    stream_until_shutdown(&database, &mut server, "create unlogged table t as select 7")?;
    let position =
        database.runtime.block_on(database.cluster.create_client()?.get_saved_position())?;
    for damage in [Damage::FlippedBit, Damage::Missing] {
        for path in list_newest_copies(&database, "snapshots")? {
            damage_object(&path, damage, &[])?;
        }
        let result = check_restored_primary(&database, position, |_| Ok(()));
        assert_error_contains(result, "cannot restore the unlogged tables");
        assert_error_contains(database.start_node(&[]), "cannot restore the unlogged tables");
        if matches!(damage, Damage::FlippedBit) {
            list_newest_copies(&database, "snapshots")?.iter().try_for_each(fs::remove_file)?;
        }
        end_stream(&database, &server.data_directory)?;
    }
    assert_eq!(database.start_node(&[])?.endpoint.run_sql("table t")?, "7");
    Ok(())
}

#[test]
fn lost_snapshot_of_an_earlier_stream_end_fails_a_restore() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    let client = database.cluster.create_client()?;
    stream_until_shutdown(&database, &mut server, "create unlogged table t as select 7")?;
    let first_end = database.runtime.block_on(client.get_saved_position())?;
    // The end loses every object of its own, as if release 0.2.0 had recorded it.
    list_newest_copies(&database, "snapshots")?.iter().try_for_each(fs::remove_file)?;
    list_objects(&database, "stream-ends")
        .unwrap_or_default()
        .iter()
        .try_for_each(fs::remove_file)?;
    stream_until_shutdown(&database, &mut server, "insert into t values (8)")?;
    let second_end = database.runtime.block_on(client.get_saved_position())?;
    let result = check_restored_primary(&database, first_end, |_| Ok(()));
    assert_error_contains(result, "cannot restore the unlogged tables");
    check_restored_primary(&database, second_end, |node| {
        assert_eq!(node.endpoint.run_sql("table t")?, "7\n8");
        Ok(())
    })
}

#[test]
fn refusals_after_a_damaged_stream_end_name_a_remedy_that_works() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let mut server = TemporaryServer::start_new(&installation, &["fsync = off"])?;
    server.stop()?;
    let database = TestDatabase::import(&server, |_| {})?;
    stream_until_shutdown(&database, &mut server, "create table t as select 7")?;
    let copies = list_newest_copies(&database, "snapshots")?;
    copies.iter().try_for_each(|path| damage_object(path, Damage::FlippedBit, &[]))?;
    assert_error_contains(database.start_node(&[]), "end-stream --accept-loss");
    let read_node = database.start_node(&["--read-node"])?;
    assert_error_contains(promote_node(&database, &read_node), "end-stream --accept-loss");
    end_stream(&database, "--accept-loss")?;
    promote_node(&database, &read_node)?;
    assert_eq!(read_node.endpoint.run_sql("insert into t values (8); table t")?, "7\n8");
    Ok(())
}

#[test]
fn damaged_snapshot_of_a_shutdown_fails_only_a_start_of_a_primary() -> Result<()> {
    let Some(database) = create_database_without_copies()? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create unlogged table t as select 7; create table u as table t")?;
    publish_snapshot(&primary)?;
    shut_down_node(&mut primary)?;
    let copies = list_newest_copies(&database, "snapshots")?;
    copies.iter().try_for_each(|path| damage_object(path, Damage::FlippedBit, &[]))?;
    assert_error_contains(database.start_node(&[]), "cannot restore the unlogged tables");
    // Neither a restore nor a promotion uses the files of a compute node's shutdown.
    let check_rows = |node: &NodeProcess| {
        assert_eq!(node.endpoint.run_sql("table t; table u")?, "7");
        Ok(())
    };
    let position =
        database.runtime.block_on(database.cluster.create_client()?.get_saved_position())?;
    check_restored_primary(&database, position, check_rows)?;
    let read_node = database.start_node(&["--read-node"])?;
    promote_node(&database, &read_node)?;
    check_rows(&read_node)
}

#[test]
fn deleted_snapshot_of_a_shutdown_empties_no_unlogged_table() -> Result<()> {
    for has_replica_copies in [false, true] {
        let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
        if !has_replica_copies {
            block_replica_copies(&database)?;
        }
        let mut primary = database.start_node(&[])?;
        primary.endpoint.run_sql("create unlogged table t as select 7")?;
        publish_snapshot(&primary)?;
        let earlier_manifests = list_objects(&database, "snapshots")?;
        shut_down_node(&mut primary)?;
        let manifests = list_objects(&database, "snapshots")?.into_iter();
        manifests.filter(|path| !earlier_manifests.contains(path)).try_for_each(fs::remove_file)?;
        let result = database.start_node(&[]);
        if has_replica_copies {
            assert_eq!(result?.endpoint.run_sql("table t")?, "7");
        } else {
            assert_error_contains(result, "cannot restore the unlogged tables");
        }
    }
    Ok(())
}

#[test]
fn log_replaces_a_state_and_chunks_without_a_good_copy() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let mut primary = database.start_node(&[])?;
    primary.endpoint.run_sql(
        "create unlogged table t as select generate_series(1, 50000); alter system set jit = off",
    )?;
    shut_down_node(&mut primary)?;
    for directory in ["snapshots", "state", "chunks"] {
        let paths = list_objects(&database, directory)?;
        paths.iter().try_for_each(|path| damage_object(path, Damage::FlippedBit, &[]))?;
    }
    let rows = database.start_node(&[])?.endpoint.run_sql("select count(*) from t; show jit")?;
    assert_eq!(rows, "50000\noff");
    Ok(())
}
