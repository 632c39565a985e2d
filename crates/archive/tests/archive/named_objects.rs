//! The named objects that a restore copies.

use std::fs;

use anyhow::Result;
use futures_util::future::try_join_all;
use surgepage_archive::{Archive, ArchiveError, restore_cluster};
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
    restore_cluster(&fixture.archive, &target, fixture.build_options()).await?;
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

#[tokio::test(flavor = "multi_thread")]
async fn restore_fails_with_a_part_of_the_object_index_and_needs_none() -> Result<()> {
    let fixture = create_fixture(&["engine/a"]).await?;
    let [generation_path, head_path] = fixture.list_files("object-index").try_into().unwrap();
    fs::remove_file(generation_path)?;
    assert_error(restore_objects(&fixture).await, "object-index/0000000000000001 is missing");
    // An archive of an earlier release has no index.
    fs::remove_file(head_path)?;
    assert_eq!(restore_objects(&fixture).await?, ["engine/a"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a restore omits an unlisted object without an index entry")]
async fn restore_copies_an_unlisted_object_of_an_earlier_release_or_fails() {
    let fixture = create_fixture(&["a", "b"]).await.unwrap();
    // An archive of an earlier release has no index.
    fixture.list_files("object-index").iter().for_each(|path| fs::remove_file(path).unwrap());
    // Without its file, the directory's listing is valid and omits the object.
    fs::remove_file(&fixture.list_files("objects")[1]).unwrap();
    if let Ok(names) = restore_objects(&fixture).await {
        assert_eq!(names[0], "a");
        assert_eq!(
            names,
            ["a", "b"],
            "known issue: a restore omits an unlisted object without an index entry"
        );
    }
}
