//! The builder of the index against a plain replay, and the requests that its runs need.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use surgepage_archive::{IndexOptions, IndexWriter, PageReader, RunName, SegmentRange};
use surgepage_format::native::{NativeFormat, Operation};
use surgepage_format::{
    FileId, PAGE_SIZE, Page, PageId, Position, RecordError, RecordFormat, RecordSink, RecordTraits,
    RedoError, Truncation, mix_bits,
};
use surgepage_protocol::page_interval::PageContent;
use surgepage_protocol::shard::{STRIPE_PAGES, hash_stripe};
use tokio::sync::watch;

use crate::fixture::{Fixture, Pages};
use crate::lineage::{LOST_ORIGIN, NEW_ORIGIN, change_owner};
use crate::page_reader::{SMALL_BLOCKS, build_reader_options};

type Operations = Vec<(PageId, Operation<'static>)>;

/// The native format, except that the high half of a truncation's file counts further files, and
/// that each truncation has a redundant one at its position.
struct RangeFormat;

fn expand_truncation(PageId { file: FileId(file), block }: PageId) -> Truncation {
    let first = u128::from(file as u64);
    Truncation {
        first_file: FileId(first),
        last_file: FileId(first + (file >> 64)),
        block_count: block,
    }
}

struct RangeSink<'a>(&'a mut dyn RecordSink);

impl RecordSink for RangeSink<'_> {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        self.0.push_record(page_id, position, payload_parts);
    }

    fn push_truncation(
        &mut self,
        position: Position,
        Truncation { first_file, block_count, .. }: Truncation,
    ) {
        let truncation = expand_truncation(PageId { file: first_file, block: block_count });
        self.0.push_truncation(position, truncation);
        self.0.push_truncation(position, Truncation { block_count: u32::MAX, ..truncation });
    }
}

impl RecordFormat for RangeFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        NativeFormat::default().split_batch(start, batch, &mut RangeSink(sink))
    }

    fn describe_record(&self, payload: &[u8]) -> RecordTraits {
        NativeFormat::default().describe_record(payload)
    }

    fn apply_record(
        &self,
        page_id: PageId,
        position: Position,
        payload: &[u8],
        page: &mut Page,
    ) -> Result<(), RedoError> {
        NativeFormat::default().apply_record(page_id, position, payload, page)
    }
}

fn build_insert(page_id: PageId, index: u64) -> (PageId, Operation<'static>) {
    (page_id, Operation::InsertOrSplit { key: mix_bits(index), value: &[7; 20] })
}

/// An archive whose log is `operations`.
struct IndexedLog {
    fixture: Fixture,
    operations: Operations,
}

impl IndexedLog {
    async fn create(operations: Operations, segment_length: usize) -> Result<Self> {
        let mut fixture = Fixture::create().await?;
        fixture.set_operations(operations.iter().copied());
        fixture.upload_log(0..operations.len(), segment_length).await?;
        Ok(Self { fixture, operations })
    }

    fn create_writer(&self, options: IndexOptions) -> IndexWriter {
        let reader_options = build_reader_options(Arc::new(RangeFormat));
        IndexWriter::new(self.fixture.archive.clone(), reader_options, options)
    }

    fn create_reader(&self) -> PageReader {
        PageReader::new(self.fixture.archive.clone(), build_reader_options(Arc::new(RangeFormat)))
    }

    async fn build_run(&self, writer: &mut IndexWriter, indexes: Range<usize>) -> Result<RunName> {
        let [start, end] =
            [indexes.start, indexes.end].map(|index| self.fixture.get_position(index));
        Ok(writer.build_run(SegmentRange { start, end }, watch::channel(false).1).await?)
    }

    fn delete_segments(&self) -> Result<()> {
        Ok(self.fixture.list_files("log").into_iter().try_for_each(fs::remove_file)?)
    }

    /// Returns the bytes that were read since the last call.
    fn take_read_bytes(&self) -> u64 {
        self.fixture.archive.get_read_counters().byte_count.swap(0, Relaxed)
    }

    /// Returns those of `page_ids` that exist after `record_count` records.
    fn replay_pages(&self, record_count: usize, page_ids: &BTreeSet<PageId>) -> Result<Pages> {
        let (mut pages, mut record) = (Pages::new(), Vec::new());
        for &(page_id, operation) in &self.operations[..record_count] {
            if operation == Operation::Truncate {
                pages.retain(|other, _| !expand_truncation(page_id).removes_page(*other));
            } else if page_ids.contains(&page_id) {
                record.clear();
                surgepage_format::native::encode_record(&mut record, page_id, operation)?;
                let payload = &record[surgepage_format::native::RECORD_HEADER_BYTES..];
                let page = pages.entry(page_id).or_insert_with(|| Box::new([0; PAGE_SIZE]));
                RangeFormat.apply_record(page_id, Position(0), payload, page)?;
            }
        }
        Ok(pages)
    }

    /// Compares the written pages and the sizes of `files` after `record_count` records.
    async fn assert_files_match(&self, record_count: usize, files: Range<u128>) -> Result<()> {
        let writes = self.operations.iter().filter(|(page_id, operation)| {
            files.contains(&page_id.file.0) && *operation != Operation::Truncate
        });
        let page_ids = writes.map(|(page_id, _)| *page_id).collect();
        let (pages, reader) = (self.replay_pages(record_count, &page_ids)?, self.create_reader());
        let (position, shards) =
            (self.fixture.get_position(record_count), self.fixture.archive.list_shards());
        for page_id in page_ids {
            let expected =
                pages.get(&page_id).cloned().map_or(PageContent::Absent, PageContent::Image);
            let content = reader.read_page(page_id, position, &[]).await?;
            assert!(content == expected, "page {page_id} differs after {record_count} records");
        }
        for file in files.map(FileId) {
            let last_page = pages.keys().rfind(|page_id| page_id.file == file);
            assert_eq!(
                reader.read_file_size(file, position, &shards, &[]).await?,
                last_page.map_or(0, |last| u64::from(last.block) + 1),
                "file {file} after {record_count} records"
            );
        }
        Ok(())
    }
}

/// Returns the first pages of two stripes in the files below 16 whose hashes have one high half.
fn find_colliding_stripes() -> [PageId; 2] {
    let mut stripes = HashMap::new();
    let mut page_ids =
        (0..).map(|index| PageId::new((index % 16).into(), index / 16 * STRIPE_PAGES));
    page_ids
        .find_map(|page_id| Some([stripes.insert(hash_stripe(page_id) >> 32, page_id)?, page_id]))
        .expect("32 bits collide")
}

fn generate_operations(seed: u64, colliding_stripes: [PageId; 2]) -> Operations {
    let generate_operation = |index| {
        let draw = |salt: u64, limit: u64| mix_bits(seed << 32 | index << 4 | salt) % limit;
        let (file, block) = (draw(0, 16), draw(1, 4).pow(draw(2, 8) as u32) as u32);
        let page_id = PageId::new(file.into(), block);
        match draw(4, 40) {
            0 | 1 => {
                let further_file_count = [0, 0, 3, 4, 9, u64::MAX][draw(5, 6) as usize];
                let file = u128::from(further_file_count) << 64 | u128::from(file);
                (PageId::new(file, block + draw(6, 2) as u32 * 100), Operation::Truncate)
            }
            2 => (PageId::new(15, draw(7, 3) as u32), Operation::Image(&[0; PAGE_SIZE])),
            3..10 => {
                let first = colliding_stripes[draw(8, 2) as usize];
                build_insert(PageId { block: first.block + draw(9, 4) as u32, ..first }, index)
            }
            10..25 => build_insert(PageId::new((file % 4 * 5).into(), draw(7, 3) as u32), index),
            _ => build_insert(page_id, index),
        }
    };
    (0..1200).map(generate_operation).collect()
}

#[tokio::test]
async fn runs_that_are_built_in_any_order_and_merged_match_a_replay() -> Result<()> {
    let colliding_stripes = find_colliding_stripes();
    for seed in 0..6 {
        let log = IndexedLog::create(generate_operations(seed, colliding_stripes), 130).await?;
        let mut writer = log.create_writer(IndexOptions {
            block_bytes: [20, 200, 3000][seed as usize % 3],
            max_root_truncation_count: [0, 40][seed as usize % 2],
            ..SMALL_BLOCKS
        });
        let mut starts = Vec::from_iter((0..1200).step_by(100));
        starts.sort_by_key(|start| mix_bits((seed * *start as u64) / 3));
        let first_level =
            starts.into_iter().filter(|start| *start != 500).map(|start| start..start + 100);
        let levels = [first_level.collect(), vec![800..1200, 0..400, 400..800], vec![0..1200; 1]];
        for (level, runs) in levels.into_iter().enumerate() {
            for indexes in runs {
                log.build_run(&mut writer, indexes).await?;
            }
            if level == 2 {
                log.delete_segments()?;
            }
            for record_count in (1200 - 331 * 3 - 50 * level..=1200).step_by(331) {
                log.assert_files_match(record_count, 0..16).await?;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn run_behind_a_gap_reads_only_its_own_segments_and_its_long_chain_is_readable() -> Result<()>
{
    let operations = (0..60_000).map(|index| build_insert(PageId::new(1, 7), index)).collect();
    let log = IndexedLog::create(operations, 7000).await?;
    let mut writer = log.create_writer(IndexOptions::default());
    log.take_read_bytes();
    for start in (14_000..56_000).step_by(6000) {
        log.build_run(&mut writer, start..start + 6000).await?;
    }
    let own_segments = log.fixture.list_files("log")[2..8].to_vec();
    let own_bytes: u64 = own_segments.iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!((own_bytes..own_bytes + 1000).contains(&log.take_read_bytes()));
    own_segments.iter().try_for_each(fs::remove_file)?;
    log.assert_files_match(55_555, 1..2).await
}

#[tokio::test]
async fn page_with_most_of_a_run_gets_its_images_behind_a_gap() -> Result<()> {
    let operations = (0..90_000).map(|index| build_insert(PageId::new(1, 7), index)).collect();
    let log = IndexedLog::create(operations, 10_000).await?;
    let run =
        log.build_run(&mut log.create_writer(IndexOptions::default()), 10_000..90_000).await?;
    log.take_read_bytes();
    log.create_reader().read_page(PageId::new(1, 7), run.range.end, &[]).await?;
    assert!(log.take_read_bytes() < 200_000, "a read needs only the last block");
    log.assert_files_match(77_777, 1..2).await
}

#[tokio::test]
async fn log_beyond_the_limits_of_one_sort_gives_one_run() -> Result<()> {
    let build_operation = |index: u64| match (index % 7, u128::from(mix_bits(index) % 30_000)) {
        (0, file) => (PageId::new(3 << 64 | file, index as u32 % 3), Operation::Truncate),
        (block, file) => (PageId::new(file, block as u32), Operation::Delete { key: index }),
    };
    let log = IndexedLog::create((0..250_000).map(build_operation).collect(), 90_000).await?;
    let run = log.build_run(&mut log.create_writer(IndexOptions::default()), 0..250_000).await?;
    let archive = &log.fixture.archive;
    assert_eq!(archive.list_runs().await?, [run]);
    assert_eq!(archive.list_unfinished_runs(&[run]).await?, []);
    log.delete_segments()?;
    for record_count in [120_000, 250_000] {
        log.assert_files_match(record_count, 100..130).await?;
    }
    log.take_read_bytes();
    log.create_reader().read_page(PageId::new(100, 1), run.range.end, &[]).await?;
    assert!(log.take_read_bytes() < 100_000, "a read needs one block of the truncations");
    Ok(())
}

#[tokio::test]
async fn size_of_a_sparse_file_reads_only_the_stripes_of_its_hole_and_only_once() -> Result<()> {
    let build_operation = |index: u64| match index {
        0 | 1 => build_insert(PageId::new(2, 1000 * index as u32), index),
        // Each run has a block that the truncation removes.
        _ if index.is_multiple_of(10_001) => build_insert(PageId::new(2, 900), index),
        39_999 => (PageId::new(2, 500), Operation::Truncate),
        _ => build_insert(PageId::new(1, mix_bits(index) as u32), index),
    };
    let log = IndexedLog::create((0..40_000).map(build_operation).collect(), 10_000).await?;
    let options = IndexOptions { block_bytes: 500, pointers_per_directory: 32, ..SMALL_BLOCKS };
    let mut writer = log.create_writer(options);
    for start in (0..40_000).step_by(10_000) {
        log.build_run(&mut writer, start..start + 10_000).await?;
    }
    let packs = log.fixture.list_files("page-index/packs");
    let pack_bytes: u64 = packs.iter().map(|path| path.metadata().unwrap().len()).sum();
    let (reader, shards) = (log.create_reader(), log.fixture.archive.list_shards());
    for max_bytes in [pack_bytes / 8, 0] {
        log.take_read_bytes();
        let position = log.fixture.get_position(40_000);
        assert_eq!(reader.read_file_size(FileId(2), position, &shards, &[]).await?, 1);
        assert!(log.take_read_bytes() <= max_bytes);
    }
    Ok(())
}

#[tokio::test]
async fn writer_drops_the_batches_that_it_has_kept_of_a_lost_log() -> Result<()> {
    let build_operations = |fork: u64| -> Operations {
        let page_id = PageId::new(1, 0);
        (0..300)
            .map(|index| build_insert(page_id, index + fork * u64::from(index >= 100)))
            .collect()
    };
    let mut log = IndexedLog { fixture: Fixture::create().await?, operations: Vec::new() };
    let mut writer = log.create_writer(SMALL_BLOCKS);
    let mut terms = Vec::new();
    for (origin, first_index, indexes) in [(LOST_ORIGIN, 0, 0..100), (NEW_ORIGIN, 100, 100..200)] {
        log.operations = build_operations(origin.epoch.0 * 1000);
        log.fixture.set_operations(log.operations.iter().copied());
        terms.push((log.fixture.get_position(first_index), origin));
        log.fixture.log = Some(change_owner(&log.fixture, &terms).await?);
        log.fixture.upload_log(0..300, 300).await?;
        log.build_run(&mut writer, indexes).await?;
    }
    log.assert_files_match(200, 1..2).await
}
