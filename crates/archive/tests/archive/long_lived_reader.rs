//! A reader must answer as a new one does, whatever has happened to the archive since it was opened.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use surgepage_archive::{Archive, ArchiveError, PageReader, SegmentBuilder};
use surgepage_format::native::Operation;
use surgepage_format::{FileId, PageId, Position, mix_bits};
use surgepage_protocol::page_interval::PageContent;

use crate::branches::create_parent;
use crate::fixture::{Fixture, RECORD_COUNT, SHARD_COUNT};
use crate::page_reader::{assert_positions_match, build_reader_options, build_run, create_reader};
use crate::pages::expire_log;

/// Compares a few reads after `record_count` records with the model, and returns whether each of them
/// has succeeded.
async fn check_reads(fixture: &Fixture, reader: &PageReader, record_count: usize) -> Vec<bool> {
    let (position, pages) =
        (fixture.get_position(record_count), fixture.compute_pages(record_count));
    let mut successes = Vec::new();
    for (&page_id, image) in pages.iter().step_by(pages.len() / 4 + 1) {
        let result = reader.read_page(page_id, position, &[]).await;
        assert!(
            !result.as_ref().is_ok_and(|content| *content != PageContent::Image(image.clone()))
        );
        successes.push(result.is_ok());
    }
    let file = FileId(record_count as u128 % 3);
    let last_page = pages.keys().rfind(|page_id| page_id.file == file);
    let size =
        reader.read_file_size(file, position, &fixture.archive.list_shards(), &[]).await.ok();
    assert!(size.is_none_or(|size| size == last_page.map_or(0, |last| u64::from(last.block) + 1)));
    successes.push(size.is_some());
    successes
}

async fn check_random_history(seed: u64) -> Result<()> {
    const BRANCH_COUNT: usize = 250;
    let parent = Fixture::create().await?;
    parent.upload_log(0..300, 50).await?;
    parent.write_snapshot(0..SHARD_COUNT, 100..150).await?;
    let branch = parent.create_branch(BRANCH_COUNT, 3, 1).await?;
    let readers = [&parent, &branch].map(|fixture| create_reader(&fixture.archive));
    let (mut random_index, mut log_count) = (seed << 32, 300);
    let mut draw_number = |limit: usize| {
        random_index += 1;
        mix_bits(random_index) as usize % limit
    };
    // Damaged, lost and late objects, with their contents.
    let mut absent_objects = Vec::new();
    for step in 0..40 {
        let start = draw_number(log_count - 50);
        match draw_number(8) {
            0 => {
                parent.upload_log(log_count..log_count + 100, 50).await?;
                log_count = (log_count + 100).min(RECORD_COUNT - 100);
            }
            1 => {
                let older_paths = parent.list_files("manifests");
                parent.write_snapshot(0..SHARD_COUNT, log_count - 150..log_count - 110).await?;
                drop(expire_log(&parent.archive, Position::MAX).await);
                // The readers first see this manifest while it is damaged.
                let mut paths = parent.list_files("manifests").into_iter();
                if let Some(path) = paths.find(|path| !older_paths.contains(path)) {
                    absent_objects.push((path.clone(), fs::read(&path)?));
                    fs::write(path, [])?;
                }
            }
            2 => drop(build_run(&parent, start..(start + 200).min(log_count)).await),
            3 => drop(expire_log(&parent.archive, parent.get_position(start + 50)).await),
            4 | 5 => {
                let files =
                    parent.list_files(["manifests", "packs", "log", "page-index"][draw_number(4)]);
                let Some(path) = files.get(draw_number(files.len().max(1))) else { continue };
                absent_objects.push((path.clone(), fs::read(path)?));
                if draw_number(2) == 0 { fs::remove_file(path) } else { fs::write(path, []) }?;
            }
            _ => {
                while let Some((path, contents)) = absent_objects.pop() {
                    fs::create_dir_all(path.parent().unwrap())?;
                    fs::write(path, contents)?;
                }
            }
        }
        for (fixture, reader, end) in
            [(&parent, &readers[0], log_count), (&branch, &readers[1], BRANCH_COUNT)]
        {
            let record_count = end - draw_number(110);
            let expected =
                check_reads(fixture, &create_reader(&fixture.archive), record_count).await;
            let actual = check_reads(fixture, reader, record_count).await;
            assert!(
                actual.iter().zip(&expected).all(|(actual, expected)| actual >= expected),
                "seed {seed}, step {step}: {actual:?} after {record_count} records, expected {expected:?}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn reader_answers_as_a_new_one_under_retention_damage_repair_and_late_uploads() -> Result<()>
{
    for seed in 0..8 {
        check_random_history(seed).await?;
    }
    Ok(())
}

#[tokio::test]
async fn branch_is_read_after_retention_has_deleted_the_rest_of_a_listed_group() -> Result<()> {
    let parent = Fixture::create().await?;
    parent.upload_log(0..RECORD_COUNT, 100).await?;
    parent.write_snapshot(0..SHARD_COUNT, 1700..1750).await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    // A cache of this size keeps the listing, but not the log.
    let mut options = build_reader_options(branch.build_options().format);
    options.cache_bytes = 20_000;
    let reader = PageReader::new(branch.archive.clone(), options);
    assert!(!check_reads(&branch, &reader, 600).await.contains(&false));
    expire_log(&parent.archive, Position::MAX).await?;
    assert!(!check_reads(&branch, &reader, 650).await.contains(&false));
    Ok(())
}

#[tokio::test]
async fn run_that_starts_inside_another_has_its_own_file_sizes() -> Result<()> {
    let mut fixture = Fixture::create().await?;
    let write = |block| (PageId::new(1, block), Operation::InsertOrSplit { key: 1, value: &[1] });
    let truncation = (PageId::new(1, 80), Operation::Truncate);
    fixture.set_operations([write(100), write(60), truncation].into_iter());
    fixture.upload_log(0..3, 1).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 1..1).await?;
    build_run(&fixture, 0..2).await?;
    build_run(&fixture, 1..3).await?;
    assert_positions_match(&fixture, &create_reader(&fixture.archive), [3]).await
}

#[tokio::test]
async fn unmount_is_an_outage_and_no_damage_of_the_index() -> Result<()> {
    let fixture = create_parent().await?;
    let reader = create_reader(&fixture.archive);
    assert_positions_match(&fixture, &reader, [1200]).await?;
    let [path, moved_path] = ["archive", "moved"].map(|name| fixture.directory.path().join(name));
    fs::rename(&path, &moved_path)?;
    let result = reader.read_page(PageId::new(1, 1), fixture.get_position(1600), &[]).await;
    assert!(result.is_err_and(|error| error.is_outage()));
    fs::rename(&moved_path, &path)?;
    fs::remove_dir_all(path.join("log"))?;
    assert_positions_match(&fixture, &reader, [1600]).await
}

#[tokio::test]
async fn position_before_a_detached_branch_expires_with_its_parent() -> Result<()> {
    let parent = create_parent().await?;
    let branch = parent.create_branch(650, 8, 1).await?;
    let reader = create_reader(&branch.archive);
    reader.read_page(PageId::new(2, 199), branch.config.start_position, &[]).await?;
    Archive::open(&branch.config).await?.detach_branch(branch.build_options()).await?;
    fs::remove_dir_all(parent.directory.path().join("archive"))?;
    let result = reader.read_page(PageId::new(1, 1), parent.get_position(100), &[]).await;
    assert!(matches!(result, Err(ArchiveError::Expired { .. })));
    Ok(())
}

#[tokio::test]
async fn time_is_resolved_among_directories_without_segments() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    let mut segment = SegmentBuilder::new(Position(5 << 30));
    segment.push_batch(&[1]);
    let (end, time) = (segment.get_end(), SystemTime::now() + Duration::from_hours(1));
    fixture.archive.replace_segment(segment).await?;
    for index in 2..5 {
        fs::create_dir(fixture.directory.path().join(format!("archive/log/{index:09x}")))?;
        assert_eq!(fixture.archive.find_position_at(time).await?, Some(end));
    }
    Ok(())
}

#[tokio::test]
async fn manifest_is_used_once_it_is_put_back() -> Result<()> {
    let fixture = create_parent().await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    let (reader, path) = (create_reader(&fixture.archive), &fixture.list_files("manifests")[0]);
    let contents = fs::read(path)?;
    fs::write(path, "damaged")?;
    assert!(!check_reads(&fixture, &reader, RECORD_COUNT).await.contains(&true));
    fs::write(path, contents)?;
    assert_positions_match(&fixture, &reader, [RECORD_COUNT]).await
}
