//! Exports, imports and restores that must be complete, and of one source and one position.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use surgepage_archive::{
    Archive, ArchiveError, LogUploader, PageDirectory, PageSource, SnapshotWriter, StoredPage,
    export_pages, find_interrupted_export, import_pages,
};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::shard::ShardId;

use crate::fixture::{Fixture, Pages, SHARD_COUNT, assert_error};
use crate::pages::expire_log;
use crate::transfer::build_target;

async fn export_records(fixture: &Fixture, record_count: usize) -> Result<PathBuf, ArchiveError> {
    let (directory, position) =
        (fixture.directory.path().join("export"), fixture.get_position(record_count));
    export_pages(&fixture.archive, position, &directory, fixture.build_options()).await?;
    Ok(directory)
}

async fn create_with_log() -> Result<Fixture> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..90, 30).await?;
    Ok(fixture)
}

/// With one thread, the tasks of the first export cannot end before the second has started.
#[tokio::test]
async fn only_one_of_two_concurrent_exports_succeeds() -> Result<()> {
    let fixture = create_with_log().await?;
    let (first, second) = tokio::join!(export_records(&fixture, 30), export_records(&fixture, 90));
    assert_error(second, "another export");
    PageDirectory::open(&first?)?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_export_verifies_the_files_of_the_earlier_run() -> Result<()> {
    let fixture = create_with_log().await?;
    let directory = export_records(&fixture, 90).await?;
    export_records(&fixture, 90).await?;
    fs::remove_file(directory.join("1"))?;
    assert_error(export_records(&fixture, 90).await, "is missing or empty");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn export_resumes_after_a_crash_in_its_first_sync() -> Result<()> {
    let fixture = create_with_log().await?;
    fs::create_dir(fixture.directory.path().join("export"))?;
    fs::write(fixture.directory.path().join("export/.export.json"), "{")?;
    assert!(PageDirectory::open(&export_records(&fixture, 90).await?)?.is_verified);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn import_does_not_depend_on_the_holes_of_a_copy() -> Result<()> {
    for is_sparse in [false, true] {
        let fixture = Fixture::create().await?;
        let expected_pages: Pages = [(0, 1), (1, 0), (2, 0), (5, 2), (70, 0)]
            .map(|(block, byte)| (PageId::new(1, block), Box::new([byte; PAGE_SIZE])))
            .into();
        let position = fixture.get_position(0);
        let mut writer = SnapshotWriter::new(fixture.archive.clone(), position);
        for (&page_id, image) in &expected_pages {
            let page = StoredPage { page_id, image: Some(image.clone()) };
            writer.write_pages(ShardId::for_page(page_id, SHARD_COUNT), position, &[page]).await?;
        }
        writer.publish(position).await?;
        let directory = export_records(&fixture, 0).await?;
        let contents = fs::read(directory.join("1"))?;
        let file = File::create(directory.join("1"))?;
        file.set_len(contents.len() as u64)?;
        for (offset, page) in (0..).step_by(PAGE_SIZE).zip(contents.chunks(PAGE_SIZE)) {
            if !is_sparse || page[0] != 0 {
                file.write_all_at(page, offset)?;
            }
        }
        let target = build_target(&fixture, Position(0));
        import_pages(&target, Arc::new(PageDirectory::open(&directory)?)).await?;
        let pages = fixture.read_pages(&Archive::open(&target).await?, Position(0)).await?;
        assert!(pages == expected_pages, "{:?}", pages.keys());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn import_refuses_a_file_that_changes_after_its_verification() -> Result<()> {
    let fixture = create_with_log().await?;
    let directory = export_records(&fixture, 90).await?;
    let file = File::options().write(true).open(directory.join("1"))?;
    file.set_modified(SystemTime::UNIX_EPOCH)?;
    let source = Arc::new(PageDirectory::open(&directory)?);
    file.write_all_at(b"changed", 0)?;
    assert_error(import_pages(&build_target(&fixture, Position(0)), source).await, "has changed");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_resumes_only_from_the_same_archive_into_an_unused_target() -> Result<()> {
    let fixture = Fixture::create().await?;
    let target = build_target(&fixture, fixture.get_position(0));
    let restore_from = async |source| fixture.restore(source, &target).await;
    restore_from(&fixture.archive).await?;
    let archive = Some(ArchiveConfig::for_directory(&fixture.directory.path().join("copy")));
    let copy =
        Archive::open_or_create(&ClusterConfig { archive, ..fixture.config.clone() }).await?;
    let copy_result = restore_from(&copy).await;

    let mut uploader = LogUploader::new(Archive::open(&target).await?, target.start_position);
    let mut segment = uploader.start_segment();
    segment.push_batch(b"batch");
    uploader.submit_segment(segment).await?;
    uploader.finish().await?;
    let used_result = restore_from(&fixture.archive).await;
    assert_eq!((copy_result.is_ok(), used_result.is_ok()), (false, false));
    assert_error(copy_result, "already holds cluster");
    assert_error(used_result, "already holds a started cluster");
    Ok(())
}

#[tokio::test]
async fn position_at_a_time_is_never_late_with_whole_second_timestamps() -> Result<()> {
    let fixture = create_with_log().await?;
    let build_time = |millis| SystemTime::UNIX_EPOCH + Duration::from_millis(millis);
    for (path, millis) in fixture.list_files("log").iter().zip([10_000, 20_000, 30_500]) {
        File::open(path)?.set_modified(build_time(millis))?;
    }
    for (millis, record_count) in
        [(20_000, 30), (20_900, 30), (21_000, 60), (30_509, 60), (30_511, 90)]
    {
        let position = fixture.archive.find_position_at(build_time(millis)).await?;
        assert_eq!(position, Some(fixture.get_position(record_count)), "{millis}");
    }
    Ok(())
}

#[tokio::test]
async fn position_at_a_time_before_the_first_retained_segment_is_the_log_start() -> Result<()> {
    let fixture = create_with_log().await?;
    let time = SystemTime::now() + Duration::from_hours(1);
    for path in fixture.list_files("log") {
        File::open(path)?.set_modified(time + Duration::from_hours(1))?;
    }
    assert_eq!(fixture.archive.find_position_at(time).await?, Some(fixture.get_position(0)));
    fixture.write_snapshot(0..SHARD_COUNT, 60..60).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    assert_eq!(fixture.archive.find_position_at(time).await?, Some(fixture.get_position(60)));
    assert_eq!(fixture.archive.find_position_at(time - Duration::from_hours(2)).await?, None);
    Ok(())
}

#[tokio::test]
async fn position_of_an_idle_log_keeps_its_time_when_the_log_continues() -> Result<()> {
    let fixture = create_with_log().await?;
    let idle_time = SystemTime::now() - Duration::from_hours(1);
    for path in fixture.list_files("log") {
        File::open(path)?.set_modified(idle_time - Duration::from_hours(1))?;
    }
    fixture.write_snapshot(0..SHARD_COUNT, 90..90).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    fixture.upload_log(90..120, 30).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    assert_eq!(fixture.archive.find_position_at(idle_time).await?, Some(fixture.get_position(90)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn highest_blocks_are_exported_and_imported() -> Result<()> {
    let fixture = Fixture::create().await?;
    let blocks = [0, (1 << 30) - 1, 1 << 30, (1 << 31) - 1, 1 << 31, u32::MAX - 1, u32::MAX];
    let expected_pages: Pages = (blocks.into_iter().zip([1, 2, 3, 0, 4, 5, 6]))
        .map(|(block, byte)| (PageId::new(1, block), Box::new([byte; PAGE_SIZE])))
        .collect();
    let position = fixture.get_position(0);
    let mut writer = SnapshotWriter::new(fixture.archive.clone(), position);
    for (&page_id, image) in &expected_pages {
        let page = StoredPage { page_id, image: Some(image.clone()) };
        writer.write_pages(ShardId::for_page(page_id, SHARD_COUNT), position, &[page]).await?;
    }
    writer.publish(position).await?;
    let directory = export_records(&fixture, 0).await?;
    let target = build_target(&fixture, Position(0));
    import_pages(&target, Arc::new(PageDirectory::open(&directory)?)).await?;
    let pages = fixture.read_pages(&Archive::open(&target).await?, Position(0)).await?;
    assert!(pages == expected_pages, "{:?}", pages.keys());

    // Earlier releases wrote every block to the file without a suffix.
    fs::remove_file(directory.join("export.json"))?;
    let file = File::options().write(true).open(directory.join("1"))?;
    file.write_all_at(&[7; PAGE_SIZE], (PAGE_SIZE as u64) << 30)?;
    assert_error(PageDirectory::open(&directory), "overlaps");
    fs::rename(directory.join("1.part1"), directory.join("2.1"))?;
    assert_error(PageDirectory::open(&directory), "not a decimal file id");
    fs::remove_file(directory.join("2.1"))?;
    let mut page = [[0; PAGE_SIZE]];
    PageDirectory::open(&directory)?.read_pages(PageId::new(1, 1 << 30), &mut page)?;
    assert_eq!(page, [[7; PAGE_SIZE]]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn export_stays_incomplete_if_a_file_cannot_be_synced() -> Result<()> {
    let fixture = create_with_log().await?;
    let directory = export_records(&fixture, 90).await?;
    let progress_path = directory.join("export.json");
    let mut progress: serde_json::Value = serde_json::from_slice(&fs::read(&progress_path)?)?;
    (progress["exported_shard_count"], progress["files"]) = (0.into(), serde_json::json!({}));
    fs::write(progress_path, progress.to_string())?;
    // This device accepts every write, and fails `fsync`.
    fs::remove_file(directory.join("1"))?;
    symlink("/dev/null", directory.join("1"))?;
    assert_error(export_records(&fixture, 90).await, "os error 22");
    assert_eq!(find_interrupted_export(&directory)?, Some(fixture.get_position(90)));
    Ok(())
}

#[tokio::test]
async fn export_without_pages_is_imported_but_an_empty_directory_is_not() -> Result<()> {
    let fixture = create_with_log().await?;
    let directory = export_records(&fixture, 0).await?;
    let target = build_target(&fixture, Position(0));
    import_pages(&target, Arc::new(PageDirectory::open(&directory)?)).await?;
    Archive::open(&target).await?;
    fs::remove_file(directory.join("export.json"))?;
    assert_error(PageDirectory::open(&directory).map(drop), "holds no pages");
    Ok(())
}
