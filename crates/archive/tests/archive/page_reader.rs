//! Single pages and file sizes at any position, with and without the index.

use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use surgepage_archive::{
    Archive, ArchiveError, IndexOptions, IndexWriter, PageReader, ReaderOptions, RunName,
    SegmentRange, SortedLog,
};
use surgepage_format::native::{NativeFormat, Operation};
use surgepage_format::{
    FileId, Page, PageId, Position, RecordError, RecordFormat, RecordSink, RecordTraits, RedoError,
    mix_bits,
};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::ShardSet;
use tokio::sync::watch;

use crate::fixture::{Fixture, Pages, RECORD_COUNT, SHARD_COUNT, assert_error};
use crate::pages::expire_log;

/// Runs of these tests have several levels of directory blocks, and many images.
pub const SMALL_BLOCKS: IndexOptions = IndexOptions {
    block_bytes: 200,
    pointers_per_directory: 4,
    max_chain_bytes: 100,
    max_chain_nanos: u64::MAX,
    max_root_truncation_count: 4,
    is_compressed: true,
    uploads_in_flight: 2,
};

pub fn build_reader_options(format: Arc<dyn RecordFormat>) -> ReaderOptions {
    ReaderOptions { format, cache_bytes: 4 << 20, runs_in_flight: 4, segments_in_flight: 2 }
}

pub fn create_reader(archive: &Archive) -> PageReader {
    PageReader::new(archive.clone(), build_reader_options(Arc::new(NativeFormat::default())))
}

async fn build_run_with(
    fixture: &Fixture,
    indexes: Range<usize>,
    options: IndexOptions,
) -> Result<RunName, ArchiveError> {
    let (start, end) = (fixture.get_position(indexes.start), fixture.get_position(indexes.end));
    let reader_options = build_reader_options(Arc::new(NativeFormat::default()));
    let mut writer = IndexWriter::new(fixture.archive.clone(), reader_options, options);
    writer.build_run(SegmentRange { start, end }, watch::channel(false).1).await
}

pub async fn build_run(fixture: &Fixture, indexes: Range<usize>) -> Result<RunName, ArchiveError> {
    build_run_with(fixture, indexes, SMALL_BLOCKS).await
}

/// Compares the pages and the file sizes at `position` with `expected`. The files are 0 to 2.
pub async fn assert_reader_matches(
    reader: &PageReader,
    (position, tail): (Position, &[Arc<SortedLog>]),
    expected: &Pages,
) -> Result<()> {
    for file in (0..3).map(FileId) {
        let last_page = expected.keys().rfind(|page_id| page_id.file == file);
        let mut size = 0;
        let (even, odd) =
            reader.get_archive().list_shards().0.into_iter().partition(|shard| shard.0 % 2 == 0);
        for shards in [even, odd].map(ShardSet) {
            size = size.max(reader.read_file_size(file, position, &shards, tail).await?);
        }
        assert_eq!(
            size,
            last_page.map_or(0, |last| u64::from(last.block) + 1),
            "{file} at {position}"
        );
        for page_id in (0..200).map(|block| PageId { file, block }) {
            let expected =
                expected.get(&page_id).cloned().map_or(PageContent::Absent, PageContent::Image);
            let content = reader.read_page(page_id, position, tail).await?;
            assert!(content == expected, "page {page_id} differs at position {position}");
        }
    }
    Ok(())
}

pub async fn assert_positions_match(
    fixture: &Fixture,
    reader: &PageReader,
    record_counts: impl IntoIterator<Item = usize>,
) -> Result<()> {
    for count in record_counts {
        let position = fixture.get_position(count);
        assert_reader_matches(reader, (position, &[]), &fixture.compute_pages(count)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn pages_and_sizes_match_in_every_state_of_the_index() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..1800, 100).await?;
    fixture.upload_log(150..450, 300).await?;
    fixture.write_snapshot(0..3, 500..700).await?;
    fixture.write_snapshot(2..SHARD_COUNT, 905..1200).await?;
    for (step, runs) in [
        vec![],
        vec![0..215, 215..430, 900..1111],
        vec![430..650, 650..900, 1111..1500],
        vec![0..900, 1111..1700],
        vec![0..1700, 1700..1720],
    ]
    .into_iter()
    .enumerate()
    {
        for indexes in runs {
            build_run(&fixture, indexes).await?;
        }
        let reader = create_reader(&fixture.archive);
        assert_positions_match(&fixture, &reader, (step * 47..1800).step_by(291)).await?;
        let tail = [1750..1930, 1930..RECORD_COUNT].map(|indexes| fixture.sort_records(indexes));
        let (position, expected) = (fixture.get_position(1945), fixture.compute_pages(1945));
        assert_reader_matches(&reader, (position, &tail), &expected).await?;
    }
    Ok(())
}

#[tokio::test]
async fn size_of_a_truncated_sparse_file_is_its_highest_remaining_block() -> Result<()> {
    let mut fixture = Fixture::create().await?;
    let write = |block| (PageId::new(1, block), Operation::InsertOrSplit { key: 1, value: &[1] });
    let truncate = |block| (PageId::new(1, block), Operation::Truncate);
    let operations = (0..120).map(|index| {
        let key = mix_bits(index);
        let block = (key >> 32) as u32 >> [0, 12, 26, 29][key as usize % 4];
        if index % 5 == 4 { truncate(block.max(2)) } else { write(block) }
    });
    fixture.set_operations(operations);
    fixture.upload_log(0..120, 40).await?;
    fixture.write_snapshot(0..4, 50..70).await?;
    for indexes in [0..33, 33..60, 60..100, 0..60] {
        build_run(&fixture, indexes).await?;
    }
    assert_positions_match(&fixture, &create_reader(&fixture.archive), (0..=120).step_by(5)).await
}

/// Counts the records that it applies.
#[derive(Default)]
struct CountingFormat(NativeFormat, AtomicU64);

impl RecordFormat for CountingFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        self.0.split_batch(start, batch, sink)
    }

    fn describe_record(&self, payload: &[u8]) -> RecordTraits {
        self.0.describe_record(payload)
    }

    fn apply_record(
        &self,
        page_id: PageId,
        position: Position,
        payload: &[u8],
        page: &mut Page,
    ) -> Result<(), RedoError> {
        self.1.fetch_add(1, Relaxed);
        self.0.apply_record(page_id, position, payload, page)
    }
}

#[tokio::test]
async fn hot_page_needs_bounded_redo_and_requests_without_the_segments() -> Result<()> {
    const HOT_RECORD_COUNT: usize = 50_000;
    let (mut fixture, page_id) = (Fixture::create().await?, PageId::new(1, 7));
    let insert = |index| Operation::InsertOrSplit { key: mix_bits(index as u64), value: &[7; 40] };
    fixture.set_operations((0..HOT_RECORD_COUNT).map(|index| (page_id, insert(index))));
    fixture.upload_log(0..HOT_RECORD_COUNT, 5000).await?;
    // No part is long enough for an image, so the merge must add them.
    for start in (0..HOT_RECORD_COUNT).step_by(5000) {
        let options = IndexOptions { max_chain_bytes: u64::MAX, ..IndexOptions::default() };
        build_run_with(&fixture, start..start + 5000, options).await?;
    }
    for indexes in [0..25_000, 25_000..HOT_RECORD_COUNT] {
        build_run_with(&fixture, indexes, IndexOptions::default()).await?;
    }
    fixture.list_files("log").into_iter().try_for_each(fs::remove_file)?;
    let request_count = &fixture.archive.get_read_counters().request_count;
    for record_count in [24_999, 25_001, 37_123, HOT_RECORD_COUNT] {
        let format = Arc::new(CountingFormat::default());
        let reader = PageReader::new(fixture.archive.clone(), build_reader_options(format.clone()));
        request_count.store(0, Relaxed);
        let content = reader.read_page(page_id, fixture.get_position(record_count), &[]).await?;
        assert!(
            content == PageContent::Image(fixture.compute_pages(record_count)[&page_id].clone())
        );
        assert!(format.1.load(Relaxed) < 5000 && request_count.load(Relaxed) <= 4);
    }
    Ok(())
}

#[tokio::test]
async fn segments_replace_a_damaged_run_and_a_merge_deletes_it() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..600, 100).await?;
    let other_run = build_run(&fixture, 300..600).await?;
    for directory in ["page-index/roots", "page-index/packs"] {
        for damage in 0..3 {
            build_run(&fixture, 0..300).await?;
            let path = fixture.list_files(directory).remove(0);
            let mut bytes = fs::read(&path)?;
            let middle = bytes.len() / 2;
            match damage {
                0 => bytes[middle] ^= 1,
                1 => bytes.truncate(middle),
                _ => bytes.clear(),
            }
            fs::write(path, bytes)?;
            assert_positions_match(&fixture, &create_reader(&fixture.archive), [450]).await?;
            assert_error(build_run(&fixture, 0..600).await, "is unusable");
            assert_eq!(fixture.archive.list_runs().await?, [other_run]);
        }
    }
    Ok(())
}

#[tokio::test]
async fn segments_replace_any_number_of_damaged_runs() -> Result<()> {
    for directory in ["page-index/roots", "page-index/packs"] {
        let fixture = Fixture::create().await?;
        fixture.upload_log(0..600, 100).await?;
        for start in (0..600).step_by(20) {
            build_run(&fixture, start..start + 20).await?;
        }
        fixture.list_files(directory).iter().try_for_each(|path| fs::write(path, []))?;
        assert_positions_match(&fixture, &create_reader(&fixture.archive), [590]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn reader_outlives_merges_and_retention() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..RECORD_COUNT, 100).await?;
    let mut runs = Vec::new();
    for start in (0..RECORD_COUNT).step_by(500) {
        runs.push(build_run(&fixture, start..start + 500).await?);
    }
    fixture.write_snapshot(0..SHARD_COUNT, 300..400).await?;
    let reader = create_reader(&fixture.archive);
    assert_positions_match(&fixture, &reader, [0]).await?;
    let merged_run = build_run(&fixture, 1000..RECORD_COUNT).await?;
    fixture.archive.delete_runs(&runs[2..]).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 1100..1200).await?;
    expire_log(&fixture.archive, fixture.get_position(1250)).await?;

    assert_positions_match(&fixture, &reader, [1200, 1777]).await?;
    assert_eq!(fixture.archive.list_runs().await?, [merged_run]);
    assert_eq!(fixture.list_files("page-index").len(), 2);
    let expired = fixture.get_position(700);
    assert_error(reader.read_page(PageId::new(1, 1), expired, &[]).await, "older than the archive");
    Ok(())
}

#[tokio::test]
async fn newest_position_without_its_manifest_is_not_too_old() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..600, 100).await?;
    fixture.write_snapshot(0..SHARD_COUNT, 300..400).await?;
    expire_log(&fixture.archive, Position::MAX).await?;
    fixture.list_files("manifests").into_iter().try_for_each(fs::remove_file)?;
    let reader = create_reader(&fixture.archive);
    assert_error(reader.find_oldest_position(fixture.get_position(600)).await, "under manifests/");
    Ok(())
}

#[tokio::test]
async fn missing_segment_is_an_error_and_no_absent_page() -> Result<()> {
    let fixture = Fixture::create().await?;
    fixture.upload_log(0..300, 100).await?;
    fs::remove_file(&fixture.list_files("log")[1])?;
    let (reader, position) = (create_reader(&fixture.archive), fixture.get_position(250));
    assert_error(reader.read_page(PageId::new(1, 1), position, &[]).await, "is missing");
    assert_error(build_run(&fixture, 0..300).await, "is missing");
    Ok(())
}
