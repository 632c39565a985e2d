//! The named objects that a restore copies.

use std::fs;

use anyhow::Result;
use futures_util::future::try_join_all;
use surgepage_archive::{Archive, ArchiveError};
use surgepage_format::compute_checksum;
use uuid::Uuid;

use crate::fixture::{Fixture, assert_error};
use crate::transfer::build_target;

async fn create_fixture(names: &[&str]) -> Result<Fixture> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..10, 10).await?;
    try_join_all(names.iter().map(|name| fixture.archive.put_object(name, "contents".into())))
        .await?;
    Ok(fixture)
}

/// Returns the names of the restored objects.
async fn restore_objects(fixture: &Fixture) -> Result<Vec<String>, ArchiveError> {
    let mut target = build_target(fixture, fixture.get_position(10));
    // Every call uses the same target directory.
    target.cluster_id = Uuid::from_u128(1);
    fixture.restore(&fixture.archive, &target).await?;
    Archive::open(&target).await?.list_objects("").await
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_copies_an_unlisted_named_object_or_fails() -> Result<()> {
    let names = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let fixture = create_fixture(&names).await?;
    let moved_path = fixture.directory.path().join("moved");
    for (path, name) in fixture.list_files("objects").iter().zip(names) {
        // Without its file, the directory's listing is valid and omits the object.
        fs::rename(path, &moved_path)?;
        assert_error(restore_objects(&fixture).await, &format!("objects/{name} is missing"));
        fs::rename(&moved_path, path)?;
    }
    assert_eq!(restore_objects(&fixture).await?, names);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_head_of_the_object_index_stops_no_write_or_restore() -> Result<()> {
    let fixture = create_fixture(&["engine/a", "engine/b"]).await?;
    let [_, head_path] = fixture.list_files("object-index").try_into().unwrap();
    fs::write(&head_path, [])?;
    fixture.archive.put_object("engine/c", "contents".into()).await?;
    assert!(!fs::read(&head_path)?.is_empty());

    fs::write(&head_path, [])?;
    assert_eq!(restore_objects(&fixture).await?, ["engine/a", "engine/b", "engine/c"]);
    fs::remove_file(&fixture.list_files("object-index")[0])?;
    fs::remove_dir_all(fixture.directory.path().join("target"))?;
    assert_error(restore_objects(&fixture).await, "object-index/0000000000000001 is missing");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_omits_a_deleted_named_object() -> Result<()> {
    let fixture = create_fixture(&["engine/a", "engine/b"]).await?;
    fixture.archive.delete_object("engine/a").await?;
    assert_eq!(restore_objects(&fixture).await?, ["engine/b"]);
    assert_eq!(fixture.list_files("object-index").len(), 2);
    Ok(())
}

async fn accept_unverified_snapshots(fixture: &mut Fixture) -> Result<()> {
    fixture.config.archive.as_mut().unwrap().accept_unverified_snapshots = true;
    fixture.archive = Archive::open(&fixture.config).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_without_the_whole_object_index_fails_until_that_is_accepted() -> Result<()> {
    let mut fixture = create_fixture(&["engine/a"]).await?;
    let [generation_path, head_path] = fixture.list_files("object-index").try_into().unwrap();
    fs::remove_file(generation_path)?;
    assert_error(restore_objects(&fixture).await, "object-index/0000000000000001 is missing");
    // An archive of 0.1.0 or 0.1.1 has no index.
    fs::remove_file(head_path)?;
    assert_error(restore_objects(&fixture).await, "objects/engine/a is not in object-index/");
    accept_unverified_snapshots(&mut fixture).await?;
    assert_eq!(restore_objects(&fixture).await?, ["engine/a"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_copies_an_unlisted_object_of_an_earlier_release_or_fails() -> Result<()> {
    let fixture = create_fixture(&["a", "b"]).await?;
    fixture.list_files("object-index").iter().try_for_each(fs::remove_file)?;
    // Without its file, the directory's listing is valid and omits the object.
    fs::remove_file(&fixture.list_files("objects")[1])?;
    assert_error(restore_objects(&fixture).await, "accept_unverified_snapshots");
    for name in ["a", "b"] {
        fixture.archive.put_object(name, "contents".into()).await?;
    }
    assert_eq!(restore_objects(&fixture).await?, ["a", "b"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn object_of_an_interrupted_write_stops_a_restore_only_in_an_old_archive() -> Result<()> {
    let mut fixture = create_fixture(&["a", "b"]).await?;
    let path = fixture.list_files("objects").remove(1);
    let object = fs::read(&path)?;
    fixture.archive.delete_object("b").await?;
    fs::write(path, object)?;
    assert_eq!(restore_objects(&fixture).await?, ["a", "b"]);

    // The identity of an archive before 0.3.0 lacks `indexes_objects`.
    let path = fixture.directory.path().join("archive/identity");
    let mut object = fs::read(&path)?;
    let json_start = 32 + 8 + 12;
    let mut identity: serde_json::Value = serde_json::from_slice(&object[json_start..])?;
    object.truncate(32);
    object[8..12].copy_from_slice(&2u32.to_le_bytes());
    identity.as_object_mut().unwrap().remove("indexes_objects").unwrap();
    object.extend(identity.to_string().bytes());
    let checksum = compute_checksum(&object[16..]) ^ compute_checksum(b"identity");
    object[12..16].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, object)?;
    fs::remove_dir_all(fixture.directory.path().join("target"))?;
    fixture.archive = Archive::open(&fixture.config).await?;
    assert_error(restore_objects(&fixture).await, "objects/b is not in object-index/");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn read_only_archive_is_restored_and_refuses_every_change() -> Result<()> {
    let mut fixture = create_fixture(&["a"]).await?;
    fixture.archive = Archive::open_read_only(&fixture.config).await?;
    assert_error(fixture.archive.put_object("b", "contents".into()).await, "read-only");
    assert_error(fixture.archive.delete_object("a").await, "read-only");
    assert_error(fixture.archive.delete_object("native/unindexed").await, "read-only");
    assert_eq!(restore_objects(&fixture).await?, ["a"]);
    Ok(())
}
