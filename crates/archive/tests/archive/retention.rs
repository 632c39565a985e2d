//! Retention passes that meet faults and foreign objects.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use anyhow::Result;
use surgepage_archive::UnrecordedTime;
use surgepage_config::ArchiveConfig;
use surgepage_format::Position;

use crate::fixture::{Fixture, RECORD_COUNT, SHARD_COUNT, assert_error};
use crate::pages::{expire_log, fill_archive};

#[tokio::test]
async fn listed_object_that_cannot_be_read_fails_the_pass() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    fixture.archive.set_log_pin("engine", fixture.get_position(800)).await?;
    let moved_path = fixture.directory.path().join("moved");
    for path in [fixture.list_files("pins"), fixture.list_files("manifests")].concat() {
        fs::rename(&path, &moved_path)?;
        symlink("missing", &path)?;
        let expected_files = fixture.list_files("log");
        assert!(expire_log(&fixture.archive, Position::MAX).await.is_err(), "{path:?}");
        assert_eq!(fixture.list_files("log"), expected_files);
        fs::rename(&moved_path, &path)?;
    }
    fixture.assert_pages_match(800).await
}

#[tokio::test]
async fn lost_pin_keeps_its_log_until_it_is_set_again() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    fixture.archive.set_log_pin("engine", fixture.get_position(800)).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    fs::remove_file(&fixture.list_files("pins")[0])?;
    expire_log(&fixture.archive, Position::MAX).await?;
    fixture.assert_pages_match(800).await?;
    fixture.archive.set_log_pin("engine", Position::MAX).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    assert_error(fixture.archive.check_archived(fixture.get_position(800)).await, "older than");
    Ok(())
}

#[tokio::test]
async fn damaged_pin_keeps_the_log_of_a_position_that_no_pass_has_seen() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    fixture.archive.set_log_pin("engine", Position::MAX).await?;
    fixture.archive.delete_expired(&mut UnrecordedTime::default(), Position::MAX).await?;
    fixture.archive.set_log_pin("engine", fixture.get_position(800)).await?;
    fs::write(&fixture.list_files("pins")[0], "damaged")?;
    assert_error(expire_log(&fixture.archive, Position::MAX).await, "pins/engine");
    fixture.assert_pages_match(800).await?;
    fixture.archive.set_log_pin("engine", fixture.get_position(800)).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    fixture.assert_pages_match(800).await
}

#[tokio::test]
async fn time_of_a_pass_whose_reply_was_lost_counts_once() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    fixture.archive.delete_expired(&mut UnrecordedTime::default(), Position::MAX).await?;
    let unrecorded_time = UnrecordedTime::from(Duration::from_hours(6 * 24));
    for _ in 0..3 {
        fixture.archive.delete_expired(&mut unrecorded_time.clone(), Position::MAX).await?;
    }
    fixture.assert_pages_match(50).await
}

#[tokio::test]
async fn log_start_is_recorded_once_the_store_accepts_writes() -> Result<()> {
    for snapshot_start in [1050, RECORD_COUNT] {
        let fixture = Fixture::create().await?;
        fixture.upload_log(0..RECORD_COUNT, 100).await?;
        fixture.write_snapshot(0..SHARD_COUNT, snapshot_start..RECORD_COUNT).await?;
        fixture.archive.delete_expired(&mut UnrecordedTime::default(), Position::MAX).await?;
        let staging_path = fixture.directory.path().join("archive/staging");
        fs::remove_dir(&staging_path)?;
        fs::write(&staging_path, [])?;
        let mut unrecorded_time = UnrecordedTime::from(Duration::from_hours(30 * 24));
        assert!(fixture.archive.delete_expired(&mut unrecorded_time, Position::MAX).await.is_err());
        assert!(fixture.list_files("log").len() <= 10);
        fs::remove_file(&staging_path)?;
        fixture.archive.delete_expired(&mut unrecorded_time, Position::MAX).await?;
        let expected_start = fixture.get_position(snapshot_start / 100 * 100);
        assert_eq!(fixture.archive.read_log_start().await?, expected_start);
        assert_eq!(fixture.archive.find_log_end().await?, fixture.get_position(RECORD_COUNT));
    }
    Ok(())
}

#[tokio::test]
async fn nested_archive_is_neither_deleted_nor_read() -> Result<()> {
    for name in ["staging", "packs", "log", "manifests", "shard-log/packs"] {
        let fixture = Fixture::create().await?;
        let nested_path = fixture.directory.path().join("archive").join(name);
        let nested = Fixture::create_with(|_| ArchiveConfig::for_directory(&nested_path)).await?;
        fill_archive(&nested).await?;
        fs::write(nested_path.join("notes.txt"), "foreign")?;
        let nested_files = fixture.list_files(name);
        fixture.upload_log(0..1000, 100).await?;
        fixture.write_snapshot(0..SHARD_COUNT, 500..600).await?;
        expire_log(&fixture.archive, Position::MAX).await?;
        assert!(nested_files.iter().all(|path| path.exists()), "{name}");
        let range = fixture.archive.find_restorable_range().await?;
        let expected = (Some(fixture.get_position(600)), fixture.get_position(1000));
        assert_eq!((range.oldest, range.newest), expected, "{name}");
    }
    Ok(())
}

#[tokio::test]
async fn abandoned_staged_file_is_deleted() -> Result<()> {
    let fixture = Fixture::create().await?;
    let staged = tempfile::NamedTempFile::new_in(fixture.directory.path().join("archive/staging"))?;
    expire_log(&fixture.archive, Position::MAX).await?;
    assert!(!staged.path().exists());
    Ok(())
}

#[tokio::test]
async fn damaged_snapshot_supersedes_neither_a_snapshot_nor_the_log() -> Result<()> {
    for (has_older_snapshot, is_missing) in [(true, true), (true, false), (false, false)] {
        let fixture = Fixture::create().await?;
        fixture.upload_log(0..RECORD_COUNT, 100).await?;
        if has_older_snapshot {
            fixture.write_snapshot(0..SHARD_COUNT, 200..300).await?;
            expire_log(&fixture.archive, Position::MAX).await?;
        }
        let older_packs = fixture.list_files("packs");
        fixture.write_snapshot(0..SHARD_COUNT, 1000..1100).await?;
        let mut packs = fixture.list_files("packs").into_iter();
        let path = packs.find(|path| !older_packs.contains(path)).unwrap();
        let mut contents = fs::read(&path)?;
        *contents.last_mut().unwrap() ^= 1;
        if is_missing { fs::remove_file(&path) } else { fs::write(&path, contents) }?;
        assert_error(expire_log(&fixture.archive, Position::MAX).await, "packs/");
        fixture.assert_pages_match(1099).await?;

        fixture.write_snapshot(0..SHARD_COUNT, 1500..1600).await?;
        expire_log(&fixture.archive, Position::MAX).await?;
        assert_eq!(fixture.list_files("manifests").len(), 1);
        fixture.assert_pages_match(RECORD_COUNT).await?;
    }
    Ok(())
}

#[tokio::test]
async fn wal_pin_keeps_the_log_but_no_superseded_snapshot() -> Result<()> {
    let fixture = Fixture::create().await?;
    fill_archive(&fixture).await?;
    let (archive, start) = (&fixture.archive, fixture.get_position(200));
    archive.set_log_pin("native-wal", start).await?;
    expire_log(archive, Position::MAX).await?;
    assert_eq!(fixture.list_files("manifests").len(), 2);
    assert_eq!(archive.read_log_start().await?, start);
    assert_eq!(archive.read_batches(start).await?[0].start, start);
    assert_eq!(archive.find_restorable_range().await?.oldest, Some(fixture.get_position(1700)));
    assert_error(fixture.read_pages(archive, fixture.get_position(800)).await, "older than");
    fixture.assert_pages_match(1700).await
}
