//! Reconstruction from snapshots and log, damaged objects, and retention.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use surgepage_archive::{Archive, ArchiveError};
use surgepage_format::native::NativeFormat;
use surgepage_format::{PageId, Position};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{ShardId, ShardSet};

use crate::fixture::{Fixture, Pages, RECORD_COUNT, SHARD_COUNT, assert_error};

/// Uploads the log, and snapshots by workers whose shards change between the generations.
pub async fn fill_archive(fixture: &Fixture) -> Result<()> {
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    fixture.write_snapshot(0..3, 100..400).await?;
    fixture.write_snapshot(3..SHARD_COUNT, 450..700).await?;
    fixture.write_snapshot((0..SHARD_COUNT).step_by(2), 1001..1300).await?;
    fixture.write_snapshot((1..SHARD_COUNT).step_by(2), 1250..1700).await
}

/// Applies the retention twice, a month of running time apart.
pub async fn expire_log(archive: &Archive, protected: Position) -> Result<(), ArchiveError> {
    archive.delete_expired(&mut Duration::default().into(), protected).await?;
    archive.delete_expired(&mut Duration::from_hours(30 * 24).into(), protected).await
}

pub async fn check_retention(fixture: &Fixture) -> Result<()> {
    let archive = &fixture.archive;
    archive.delete_expired(&mut Duration::default().into(), Position::MAX).await?;
    fixture.assert_pages_match(50).await?;

    expire_log(archive, fixture.get_position(650)).await?;
    fixture.assert_pages_match(650).await?;

    archive.set_log_pin("engine", fixture.get_position(1500)).await?;
    expire_log(archive, Position::MAX).await?;
    fixture.assert_pages_match(1500).await?;
    assert_error(fixture.read_pages(archive, fixture.get_position(50)).await, "older than");

    archive.set_log_pin("engine", Position::MAX).await?;
    expire_log(archive, Position::MAX).await?;
    fixture.assert_pages_match(1700).await?;
    assert_error(fixture.read_pages(archive, fixture.get_position(1500)).await, "older than");
    assert_eq!(archive.find_log_end().await?, fixture.get_position(RECORD_COUNT));
    Ok(())
}

#[tokio::test]
async fn pages_are_exact_before_during_and_after_snapshots() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    for record_count in (0..=RECORD_COUNT).step_by(37).chain([400, 700, 1300, 1700, RECORD_COUNT]) {
        fixture.assert_pages_match(record_count).await?;
    }
    Ok(())
}

#[tokio::test]
async fn retention_deletes_only_what_no_retained_position_needs() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.write_snapshot(0..SHARD_COUNT, 10..20).await?;
    // A writer that crashes before its manifest leaves only packs.
    fs::remove_file(&fixture.list_files("manifests")[0])?;
    fill_archive(&fixture).await?;
    check_retention(&fixture).await?;
    let file_counts = ["log", "manifests", "packs"].map(|name| fixture.list_files(name).len());
    assert_eq!(file_counts, [10, 2, 2]);
    Ok(())
}

#[tokio::test]
async fn only_running_time_expires_objects() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.write_snapshot(0..SHARD_COUNT, 10..20).await?;
    // A snapshot that is still being written has only packs.
    fs::remove_file(&fixture.list_files("manifests")[0])?;
    fill_archive(&fixture).await?;
    let run_for_hours = async |hour_count| {
        fixture
            .archive
            .delete_expired(&mut Duration::from_hours(hour_count).into(), Position::MAX)
            .await
    };
    run_for_hours(0).await?;
    // A clock that jumps 8 days ahead sees these modification times.
    let paths = fixture.list_files("");
    for path in &paths {
        fs::File::open(path)?.set_modified(SystemTime::now() - Duration::from_hours(8 * 24))?;
    }
    run_for_hours(1).await?;
    assert_eq!(fixture.list_files(""), paths);
    run_for_hours(7 * 24 - 2).await?;
    fixture.assert_pages_match(50).await?;
    run_for_hours(1).await?;
    assert_error(
        fixture.read_pages(&fixture.archive, fixture.get_position(50)).await,
        "older than",
    );
    Ok(())
}

#[tokio::test]
async fn slow_snapshot_does_not_supersede_one_that_started_later() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 600..700).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 200..1000).await?;
    for protected_count in [800, 1500] {
        expire_log(&fixture.archive, fixture.get_position(protected_count)).await?;
        fixture.assert_pages_match(protected_count).await?;
        fixture.assert_pages_match(RECORD_COUNT).await?;
    }
    let range = fixture.archive.find_restorable_range().await?;
    assert_eq!(range.oldest, Some(fixture.get_position(700)));
    Ok(())
}

#[tokio::test]
async fn unmounted_directory_does_not_read_as_an_empty_archive() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    let [path, moved_path] = ["archive", "moved"].map(|name| fixture.directory.path().join(name));
    fs::rename(&path, &moved_path)?;
    fs::create_dir(&path)?;
    let archive = &fixture.archive;
    assert_error(archive.find_log_end().await, "has disappeared");
    assert_error(archive.list_objects("").await, "has disappeared");
    assert_error(archive.get_object("name").await, "has disappeared");
    assert_error(archive.put_object("name", "contents".into()).await, "is the storage mounted");
    assert_error(expire_log(archive, Position::MAX).await, "is the storage mounted");
    fs::rename(&moved_path, &path)?;
    fixture.assert_pages_match(RECORD_COUNT).await
}

#[tokio::test]
async fn damaged_objects_give_errors() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..200, 200).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 20..40).await?;
    for path in ["log", "manifests", "packs"].into_iter().flat_map(|name| fixture.list_files(name))
    {
        let original = fs::read(&path)?;
        for offset in [0, 8, 12, 20, 33, original.len() / 2, original.len() - 1] {
            let mut flipped = original.clone();
            flipped[offset] ^= 4;
            for damaged in [&flipped[..], &original[..offset]] {
                fs::write(&path, damaged)?;
                let result = fixture.read_pages(&fixture.archive, fixture.get_position(200)).await;
                assert!(result.is_err(), "damage at offset {offset} of {path:?} was not detected");
            }
        }
        fs::write(&path, original)?;
    }
    fixture.assert_pages_match(200).await
}

#[tokio::test]
async fn histories_are_exact_across_truncations_and_newer_snapshots() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    let shards = ShardSet((0..SHARD_COUNT).map(ShardId).collect());
    let positions = fixture.get_position(800)..=fixture.get_position(RECORD_COUNT);
    let reconstruction =
        fixture.archive.reconstruct_history(&shards, positions, fixture.build_options()).await?;
    let mut histories = Vec::new();
    for shard in shards.0 {
        let mut next_page = Some(PageId::default());
        while let Some(first_page) = next_page {
            let mut window;
            (window, next_page) = reconstruction.read_histories(shard, first_page).await?;
            for (page_id, intervals) in &mut window {
                while !intervals[0].is_oldest {
                    let end = Position(intervals[0].start.0 - 1);
                    let mut pages =
                        reconstruction.read_earlier_history(shard, *page_id, end).await?;
                    intervals.splice(..0, pages.remove(0).1);
                }
            }
            histories.extend(window);
        }
    }
    for record_count in (800..RECORD_COUNT).step_by(37).chain([RECORD_COUNT]) {
        let position = fixture.get_position(record_count);
        let mut pages = Pages::new();
        for (page_id, intervals) in &histories {
            let interval = intervals.iter().rfind(|interval| interval.start <= position).unwrap();
            let mut content = interval.content.clone();
            for record in interval.iter_records().take_while(|record| record.0 <= position) {
                content.apply_record(&NativeFormat::default(), *page_id, record.0, record.1);
            }
            if let PageContent::Image(image) = content {
                pages.insert(*page_id, image);
            }
        }
        assert!(pages == fixture.compute_pages(record_count), "after {record_count} records");
    }
    Ok(())
}

#[tokio::test]
async fn retention_frees_space_in_a_store_that_refuses_writes() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    fixture.archive.delete_expired(&mut Duration::default().into(), Position::MAX).await?;
    let staging_path = fixture.directory.path().join("archive/staging");
    fs::remove_dir(&staging_path)?;
    fs::write(&staging_path, [])?;
    let mut elapsed = Duration::from_hours(30 * 24).into();
    assert_error(
        fixture.archive.delete_expired(&mut elapsed, Position::MAX).await,
        "Not a directory",
    );
    let file_counts = ["log", "manifests", "packs"].map(|name| fixture.list_files(name).len());
    assert_eq!(file_counts, [10, 2, 2]);
    let range = fixture.archive.find_restorable_range().await?;
    assert_eq!(range.oldest, Some(fixture.get_position(1700)));
    fixture.assert_pages_match(1700).await
}

#[tokio::test]
async fn shard_that_exceeds_the_memory_is_downloaded_once() -> Result<()> {
    let source = Fixture::create().await?;
    source.upload_log(0..RECORD_COUNT, 500).await?;
    source.write_snapshot(0..SHARD_COUNT, RECORD_COUNT..RECORD_COUNT).await?;
    let pack_sizes =
        source.list_files("packs").into_iter().map(|path| path.metadata().unwrap().len());
    let pack_bytes: u64 = pack_sizes.sum();
    let branch = source.create_branch(RECORD_COUNT, SHARD_COUNT, 1).await?;
    for fixture in [&source, &branch] {
        let byte_count = &fixture.archive.get_read_counters().byte_count;
        byte_count.store(0, Relaxed);
        fixture.assert_pages_match(RECORD_COUNT).await?;
        let byte_count = byte_count.load(Relaxed);
        assert!(byte_count < pack_bytes * 11 / 10, "{byte_count} bytes for packs of {pack_bytes}");
    }
    Ok(())
}
