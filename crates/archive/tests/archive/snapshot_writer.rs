//! Snapshots whose packs or archive are lost before they are published.

use std::fs;

use anyhow::Result;
use surgepage_archive::{Archive, SnapshotWriter, StoredPage};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::shard::ShardId;

use crate::fixture::{Fixture, RECORD_COUNT, SHARD_COUNT, assert_error};
use crate::pages::expire_log;

/// Returns a writer that has uploaded one pack, and holds a part of the next one.
async fn start_snapshot(fixture: &Fixture) -> Result<SnapshotWriter> {
    let build_page = |block| StoredPage {
        page_id: PageId::new(1, block),
        image: Some(Box::new([1; PAGE_SIZE])),
    };
    let position = fixture.get_position(0);
    let mut writer = SnapshotWriter::new(fixture.archive.clone(), position);
    writer.write_pages(ShardId(0), position, &Vec::from_iter((0..600).map(build_page))).await?;
    Ok(writer)
}

async fn replace_archive(fixture: &mut Fixture) -> Result<()> {
    fs::remove_dir_all(fixture.directory.path().join("archive"))?;
    Archive::create_at(&fixture.config, fixture.get_position(0)).await?;
    fixture.archive = Archive::open(&fixture.config).await?;
    Ok(())
}

#[tokio::test]
async fn snapshot_that_lacks_a_pack_is_not_published() -> Result<()> {
    let fixture = Fixture::create().await?;
    let writer = start_snapshot(&fixture).await?;
    fs::remove_file(&fixture.list_files("packs")[0])?;
    assert_error(writer.publish(fixture.get_position(0)).await, "is missing");
    assert!(fixture.list_files("manifests").is_empty() && fixture.list_files("packs").is_empty());
    Ok(())
}

#[tokio::test]
async fn snapshot_is_not_published_in_a_new_archive() -> Result<()> {
    let mut fixture = Fixture::create().await?;
    let writer = start_snapshot(&fixture).await?;
    replace_archive(&mut fixture).await?;
    assert_error(writer.publish(fixture.get_position(0)).await, "has been replaced");
    assert!(fixture.list_files("manifests").is_empty());
    Ok(())
}

#[tokio::test]
async fn new_archive_ignores_a_late_manifest_of_the_lost_one() -> Result<()> {
    let mut fixture = Fixture::create().await?;
    fixture.write_snapshot(0..SHARD_COUNT, 500..600).await?;
    let path = fixture.list_files("manifests").remove(0);
    let contents = fs::read(&path)?;
    // The log of a database that is known to start empty would need no snapshot.
    fixture.config.is_imported = None;
    replace_archive(&mut fixture).await?;
    fs::create_dir(path.parent().unwrap())?;
    fs::write(&path, contents)?;
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    assert_eq!(fixture.archive.find_restorable_range().await?.oldest, None);
    for indexes in [100..200, 1000..1100] {
        fixture.write_snapshot(0..SHARD_COUNT, indexes).await?;
        expire_log(&fixture.archive, Position::MAX).await?;
        fixture.assert_pages_match(RECORD_COUNT).await?;
    }
    Ok(())
}
