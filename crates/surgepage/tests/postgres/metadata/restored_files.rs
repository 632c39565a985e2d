//! A restore has the files of its position, although the source thins out its snapshots.

use std::fs;

use anyhow::{Context, Result};
use surgepage_archive::Archive;
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_local_postgres::NodeProcess;
use surgepage_postgres_compute::RestoredDatabase;

use super::{
    check_restored_primary, publish_snapshot, save_record_after, wait_until_restorable,
    write_random_file,
};
use crate::harness::{TestDatabase, assert_error_contains};

/// Publishes more snapshots than the primary keeps of one hour.
fn replace_recent_snapshots(primary: &NodeProcess) -> Result<()> {
    (0..20).try_for_each(|_| publish_snapshot(primary))
}

#[test]
fn restore_has_the_configuration_that_was_in_force_at_its_position() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    publish_snapshot(&primary)?;
    let rules = "local all contractor reject\nlocal all all trust\n";
    fs::write(primary.get_data_directory().join("pg_hba.conf"), rules)?;
    let script =
        "create role contractor login; select pg_reload_conf(); alter system set geqo_effort = 1";
    let position = save_record_after(&primary, script)?;
    primary.endpoint.run_sql("create table t (); alter system set geqo_effort = 2")?;
    let check_node = |node: &NodeProcess| {
        assert_error_contains(node.endpoint.run_sql("\\connect - contractor"), "rejects");
        assert_eq!(node.endpoint.run_sql("show geqo_effort")?, "1");
        Ok(())
    };
    check_restored_primary(&database, position, check_node)?;
    replace_recent_snapshots(&primary)?;
    check_restored_primary(&database, position, check_node)
}

#[test]
fn restore_completes_after_the_source_has_deleted_its_snapshot() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    write_random_file(&primary, "pg_multixact/members/1000", 200_000)?;
    publish_snapshot(&primary)?;
    let position = save_record_after(&primary, "")?;
    wait_until_restorable(&database, position)?;
    let source = database.cluster.get_config();
    let restored = database.runtime.block_on(RestoredDatabase::prepare(source, position))?;
    write_random_file(&primary, "pg_multixact/members/1000", 200_000)?;
    replace_recent_snapshots(&primary)?;

    let names = upload_to_new_archive(&database, restored, position)?;
    // The third copy is in the mirror.
    assert_eq!(names.iter().filter(|name| name.contains("/chunks/")).count(), 3);
    Ok(())
}

#[test]
fn restore_joins_the_wal_of_small_commits_into_one_object() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let primary = database.start_node(&[])?;
    primary.endpoint.run_sql("create table t (n int)")?;
    publish_snapshot(&primary)?;
    let position = save_record_after(&primary, &"insert into t values (1);\n".repeat(200))?;
    wait_until_restorable(&database, position)?;
    let source = database.cluster.get_config();
    let restored = database.runtime.block_on(RestoredDatabase::prepare(source, position))?;
    let names = upload_to_new_archive(&database, restored, position)?;
    // That object and the prefix of its segment have three copies each.
    let object_count = names.iter().filter(|name| name.contains("/initial-wal/")).count();
    assert!(object_count <= 6, "{object_count}");
    check_restored_primary(&database, position, |node| {
        assert_eq!(node.endpoint.run_sql("select count(*) from t")?, "200");
        Ok(())
    })
}

/// Returns the names of the objects that `restored` writes to an empty archive.
fn upload_to_new_archive(
    database: &TestDatabase,
    restored: Option<RestoredDatabase>,
    position: Position,
) -> Result<Vec<String>> {
    let (source, directory) = (database.cluster.get_config(), tempfile::tempdir()?);
    let mut target =
        ClusterConfig { start_position: position, is_imported: Some(false), ..source.clone() };
    target.archive.as_mut().unwrap().url = format!("file://{}", directory.path().display());
    let archive = database.runtime.block_on(Archive::open_or_create(&target))?;
    database.runtime.block_on(restored.context("the source is PostgreSQL")?.upload(&target))?;
    Ok(database.runtime.block_on(archive.list_objects("postgres"))?)
}

#[test]
fn restore_leaves_a_damaged_copy_in_its_source_unchanged() -> Result<()> {
    let Some(database) = TestDatabase::create(|_| {})? else { return Ok(()) };
    let source = database.cluster.get_config();
    let names = database.runtime.block_on(async {
        Archive::open_read_only(source).await?.list_objects("postgres").await
    })?;
    let prefix = format!("postgres/{}/snapshots/", source.cluster_id);
    let name = names.iter().find(|name| name.starts_with(&prefix)).context("no snapshot")?;
    let root = source.archive.as_ref().unwrap().url.trim_start_matches("file://");
    let path = format!("{root}/objects/{name}");
    fs::write(&path, "damaged")?;
    let restored = RestoredDatabase::prepare(source, source.start_position);
    upload_to_new_archive(&database, database.runtime.block_on(restored)?, source.start_position)?;
    assert!(fs::read(&path)? == b"damaged", "the restore has written {name}");
    Ok(())
}
