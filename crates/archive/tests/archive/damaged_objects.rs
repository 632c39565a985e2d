//! Damaged objects whose contents are superseded or redundant.

use std::fs;
use std::os::unix::net::UnixListener;
use std::path::Path;

use anyhow::Result;
use surgepage_archive::Archive;
use surgepage_format::Position;
use surgepage_protocol::lineage::{Lineage, Origin};
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_protocol::{Epoch, Term};

use crate::fixture::{Fixture, RECORD_COUNT, SHARD_COUNT, assert_error};
use crate::pages::{expire_log, fill_archive};
use crate::transfer::build_target;

fn flip_last_bit(path: &Path) -> Result<()> {
    let mut contents = fs::read(path)?;
    *contents.last_mut().unwrap() ^= 1;
    Ok(fs::write(path, contents)?)
}

#[tokio::test]
async fn damaged_superseded_manifest_stops_no_read_and_expires() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    let damaged_path = &fixture.list_files("manifests")[0];
    flip_last_bit(damaged_path)?;
    fixture.assert_pages_match(RECORD_COUNT).await?;
    let range = fixture.archive.find_restorable_range().await?;
    assert_eq!(range.newest, fixture.get_position(RECORD_COUNT));
    expire_log(&fixture.archive, Position::MAX).await?;
    assert!(!damaged_path.exists());
    fixture.assert_pages_match(RECORD_COUNT).await
}

#[tokio::test]
async fn damaged_newest_manifest_keeps_older_snapshots_until_it_is_superseded() -> Result<()> {
    let fixture = Fixture::create().await?;
    let (archive, shards) = (&fixture.archive, ShardSet((0..SHARD_COUNT).map(ShardId).collect()));
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 200..300).await?;
    expire_log(archive, Position::MAX).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 1000..1100).await?;
    flip_last_bit(&fixture.list_files("manifests")[1])?;
    assert_error(expire_log(archive, Position::MAX).await, "manifests/");
    fixture.assert_pages_match(RECORD_COUNT).await?;
    let starts = archive.find_replay_starts(&shards).await?;
    assert_eq!(Vec::from_iter(starts.into_values()), [fixture.get_position(200); 8]);

    fixture.write_snapshot(0..SHARD_COUNT, 1500..1600).await?;
    expire_log(archive, Position::MAX).await?;
    assert_eq!(fixture.list_files("manifests").len(), 1);
    fixture.assert_pages_match(RECORD_COUNT).await
}

#[tokio::test]
async fn read_error_of_the_newest_manifest_stops_no_snapshot() -> Result<()> {
    let fixture = Fixture::create().await?;
    let (archive, shards) = (&fixture.archive, ShardSet((0..SHARD_COUNT).map(ShardId).collect()));
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 200..300).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 1000..1100).await?;
    // A socket is listed as an object, and no user can open it.
    let socket_path = fixture.directory.path().join("socket");
    UnixListener::bind(&socket_path)?;
    fs::rename(socket_path, &fixture.list_files("manifests")[1])?;
    let expected_files = fixture.list_files("log");
    assert!(expire_log(archive, Position::MAX).await.is_err());
    assert_eq!(fixture.list_files("log"), expected_files);
    assert!(archive.list_unverified_shards(&shards).await?.is_empty());
    let starts = archive.find_replay_starts(&shards).await?;
    assert_eq!(Vec::from_iter(starts.into_values()), [fixture.get_position(200); 8]);

    fixture.write_snapshot(0..SHARD_COUNT, 1500..1600).await?;
    expire_log(archive, Position::MAX).await?;
    assert_eq!(fixture.list_files("manifests").len(), 1);
    fixture.assert_pages_match(RECORD_COUNT).await
}

#[tokio::test]
async fn damaged_only_manifest_fails_reads_but_not_the_next_snapshot() -> Result<()> {
    let fixture = Fixture::create().await?;
    let (archive, shards) = (&fixture.archive, ShardSet((0..SHARD_COUNT).map(ShardId).collect()));
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 200..300).await?;
    expire_log(archive, Position::MAX).await?;
    flip_last_bit(&fixture.list_files("manifests")[0])?;
    assert_error(fixture.read_pages(archive, fixture.get_position(400)).await, "checksum");
    assert_eq!(archive.find_restorable_range().await?.oldest, None);
    // A page server makes these two calls before it writes a snapshot.
    assert!(archive.list_unverified_shards(&shards).await?.is_empty());
    assert!(archive.find_replay_starts(&shards).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn damaged_segment_is_skipped_only_if_another_holds_its_records() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..100, 100).await?;
    fixture.upload_log(0..200, 200).await?;
    fixture.upload_log(150..300, 150).await?;
    let paths = fixture.list_files("log");
    flip_last_bit(&paths[0])?;
    fixture.archive.check_batch_end(fixture.get_position(50)).await?;
    fixture.assert_pages_match(50).await?;
    fixture.assert_pages_match(300).await?;
    flip_last_bit(&paths[1])?;
    assert_error(fixture.archive.check_batch_end(fixture.get_position(50)).await, "checksum");
    assert_error(fixture.read_pages(&fixture.archive, fixture.get_position(300)).await, "checksum");
    Ok(())
}

#[tokio::test]
async fn redundant_segment_that_is_damaged_or_foreign_stops_no_read() -> Result<()> {
    for is_foreign in [false, true] {
        let (fixture, other) = (Fixture::create().await?, Fixture::create().await?);
        fixture.upload_log(0..200, 200).await?;
        fixture.upload_log(100..200, 100).await?;
        other.upload_log(100..200, 100).await?;
        let path = &fixture.list_files("log")[1];
        if is_foreign {
            fs::copy(&other.list_files("log")[0], path)?;
        } else {
            flip_last_bit(path)?;
        }
        let position = fixture.get_position(150);
        assert_eq!(fixture.archive.read_batches(position).await?[0].start, position);
        fixture.assert_pages_match(200).await?;
    }
    Ok(())
}

#[tokio::test]
async fn foreign_segment_that_a_later_one_covers_stops_no_read() -> Result<()> {
    let (fixture, other) = (Fixture::create().await?, Fixture::create().await?);
    fixture.upload_log(0..100, 100).await?;
    fixture.upload_log(0..200, 200).await?;
    other.upload_log(0..100, 100).await?;
    fs::copy(&other.list_files("log")[0], &fixture.list_files("log")[0])?;
    fixture.assert_pages_match(200).await
}

#[tokio::test]
async fn damaged_owner_stops_a_running_log_only_after_a_forced_recovery() -> Result<()> {
    let (fixture, mut log) = (Fixture::create().await?, Lineage::default());
    let directory = fixture.directory.path().join("archive/owners");
    fs::create_dir(&directory)?;
    fs::write(directory.join("0000000000000001"), "damaged")?;
    log.start_term(fixture.get_position(0), Origin { epoch: Epoch(7), term: Term(1) });
    assert_eq!(fixture.archive.compute_lineage_for(&log).await?.get_epoch(), Epoch(7));
    log.start_term(fixture.get_position(10), Origin { epoch: Epoch(8), term: Term(2) });
    assert_error(fixture.archive.compute_lineage_for(&log).await, "owners/0000000000000001");
    Ok(())
}

#[tokio::test]
async fn snapshot_at_the_log_end_needs_no_segment() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..100, 100).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 100..100).await?;
    flip_last_bit(&fixture.list_files("log")[0])?;
    fixture.archive.check_batch_end(fixture.get_position(100)).await?;
    fixture.assert_pages_match(100).await
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_opens_with_a_damaged_import_complete_object() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..100, 100).await?;
    let target = build_target(&fixture, fixture.get_position(100));
    fixture.restore(&fixture.archive, &target).await?;
    let path = fixture.directory.path().join("target/import-complete");
    flip_last_bit(&path)?;
    let archive = Archive::open(&target).await?;
    assert!(
        fixture.read_pages(&archive, target.start_position).await? == fixture.compute_pages(100)
    );
    fs::remove_file(path)?;
    assert_error(Archive::open(&target).await, "is not complete");
    Ok(())
}
