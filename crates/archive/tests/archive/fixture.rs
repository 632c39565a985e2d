//! An archive in a temporary directory, with a random log and a model of its pages.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use surgepage_archive::{
    Archive, ArchiveError, LogSorter, LogUploader, ReconstructOptions, SegmentRange, SegmentStamp,
    SnapshotWriter, SortedLog, StoredPage, TransferSummary, link_restore,
};
use surgepage_config::{ArchiveConfig, ClusterConfig};
use surgepage_format::native::{NativeFormat, Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_format::{PAGE_SIZE, Page, PageId, Position, RecordFormat, mix_bits};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::shard::{ShardId, ShardSet};
use tempfile::TempDir;
use uuid::Uuid;

pub const SHARD_COUNT: u32 = 8;
pub const RECORD_COUNT: usize = 2000;
const START: Position = Position((1 << 30) - 30_000);

pub type Pages = BTreeMap<PageId, Box<Page>>;

#[derive(Clone)]
struct Record {
    page_id: PageId,
    is_truncation: bool,
    bytes: Vec<u8>,
}

/// A log of [`RECORD_COUNT`] order-sensitive records that crosses a directory boundary.
pub struct Fixture {
    pub directory: TempDir,
    pub config: ClusterConfig,
    pub archive: Archive,
    /// With it, segments and snapshots name their origins.
    pub log: Option<Lineage>,
    /// In a branch, they begin with its parent's.
    records: Vec<Record>,
}

pub fn build_config(archive: ArchiveConfig, start_position: Position) -> ClusterConfig {
    ClusterConfig {
        cluster_id: Uuid::new_v4(),
        shard_count: SHARD_COUNT,
        start_position,
        archive: Some(archive),
        ..ClusterConfig::default()
    }
}

fn generate_record(index: usize) -> Record {
    let key = mix_bits(index as u64 + 1);
    let page_id = PageId::new((key % 3).into(), (key >> 8) as u32 % 200);
    let is_truncation = index % 97 == 96;
    let insert = Operation::InsertOrSplit { key, value: &key.to_le_bytes() };
    encode_operation(page_id, if is_truncation { Operation::Truncate } else { insert })
}

fn encode_operation(page_id: PageId, operation: Operation) -> Record {
    let (is_truncation, mut bytes) = (matches!(operation, Operation::Truncate), Vec::new());
    encode_record(&mut bytes, page_id, operation).unwrap();
    Record { page_id, is_truncation, bytes }
}

impl Fixture {
    pub async fn create() -> Result<Self> {
        Self::create_with(ArchiveConfig::for_directory).await
    }

    pub async fn create_with(configure: impl FnOnce(&Path) -> ArchiveConfig) -> Result<Self> {
        let directory = TempDir::new()?;
        let config = build_config(configure(&directory.path().join("archive")), START);
        let archive = Archive::open_or_create(&config).await?;
        let records = (0..RECORD_COUNT).map(generate_record).collect();
        Ok(Self { directory, config, archive, log: None, records })
    }

    /// Returns a branch after `record_count` records, whose later ones depend on `seed`.
    pub async fn create_branch(
        &self,
        record_count: usize,
        shard_count: u32,
        seed: usize,
    ) -> Result<Self, ArchiveError> {
        let directory = TempDir::new().unwrap();
        let archive = ArchiveConfig::for_directory(&directory.path().join("archive"));
        let config =
            ClusterConfig { shard_count, ..build_config(archive, self.get_position(record_count)) };
        self.archive.create_branch(&config).await?;
        Ok(Self { directory, ..self.open_descendant(&config, record_count, seed).await? })
    }

    /// Opens the branch or restore `config`, whose records after `record_count` depend on `seed`.
    pub async fn open_descendant(
        &self,
        config: &ClusterConfig,
        record_count: usize,
        seed: usize,
    ) -> Result<Self, ArchiveError> {
        let (directory, config) = (TempDir::new().unwrap(), config.clone());
        let own_records =
            (record_count..RECORD_COUNT).map(|index| generate_record(seed * RECORD_COUNT + index));
        let records = self.records[..record_count].iter().cloned().chain(own_records).collect();
        Ok(Self { directory, archive: Archive::open(&config).await?, config, log: None, records })
    }

    /// Copies the `start_position` of `target` from `source`.
    pub async fn restore(
        &self,
        source: &Archive,
        target: &ClusterConfig,
    ) -> Result<TransferSummary, ArchiveError> {
        link_restore(source, target).await?.complete_restore(self.build_options()).await
    }

    pub fn set_record_count(&mut self, record_count: usize) {
        self.records = (0..record_count).map(generate_record).collect();
    }

    /// Returns the position after the first `record_count` records.
    pub fn get_position(&self, record_count: usize) -> Position {
        START + self.records[..record_count].iter().map(|record| record.bytes.len() as u64).sum()
    }

    /// Replaces the log with `operations`.
    pub fn set_operations<'a>(
        &mut self,
        operations: impl Iterator<Item = (PageId, Operation<'a>)>,
    ) {
        self.records =
            operations.map(|(page_id, operation)| encode_operation(page_id, operation)).collect();
    }

    /// Returns the records at `indexes`, sorted in memory.
    pub fn sort_records(&self, indexes: Range<usize>) -> Arc<SortedLog> {
        let (start, end) = (self.get_position(indexes.start), self.get_position(indexes.end));
        let mut sorter = LogSorter::new(SegmentRange { start, end });
        let batch =
            Vec::from_iter(self.records[indexes].iter().flat_map(|record| record.bytes.clone()));
        NativeFormat::default().split_batch(start, &batch, &mut sorter).unwrap();
        Arc::new(sorter.finish(end))
    }

    pub fn compute_pages(&self, record_count: usize) -> Pages {
        let mut pages = Pages::new();
        for Record { page_id, is_truncation, bytes } in &self.records[..record_count] {
            if *is_truncation {
                pages.retain(|other, _| other.file != page_id.file || other.block < page_id.block);
            } else {
                let page = pages.entry(*page_id).or_insert_with(|| Box::new([0; PAGE_SIZE]));
                let payload = &bytes[RECORD_HEADER_BYTES..];
                NativeFormat::default().apply_record(*page_id, START, payload, page).unwrap();
            }
        }
        pages
    }

    /// Uploads `indexes` in batches of 10 records, with `segment_length` records in each segment.
    pub async fn upload_log(&self, indexes: Range<usize>, segment_length: usize) -> Result<()> {
        let mut uploader = LogUploader::new(self.archive.clone(), self.get_position(indexes.start));
        for records in self.records[indexes.clone()].chunks(segment_length) {
            let mut segment = uploader.start_segment();
            for batch in records.chunks(10) {
                segment.push_batch(
                    &batch.iter().flat_map(|record| record.bytes.clone()).collect::<Vec<_>>(),
                );
            }
            let origin = self.log.as_ref().map(|log| log.name_origin(segment.get_end()));
            segment.stamp = origin.map(|origin| SegmentStamp { origin, time: SystemTime::now() });
            uploader.submit_segment(segment).await?;
        }
        assert_eq!(uploader.finish().await?, self.get_position(indexes.end));
        Ok(())
    }

    /// Snapshots `shards` while the records at `indexes` arrive: each page is read at another time.
    pub async fn write_snapshot(
        &self,
        shards: impl Iterator<Item = u32>,
        indexes: Range<usize>,
    ) -> Result<()> {
        let middle = indexes.start.midpoint(indexes.end);
        let versions = [indexes.start, middle, indexes.end].map(|record_count| {
            (self.get_position(record_count), self.compute_pages(record_count))
        });
        let mut writer = SnapshotWriter::new(self.archive.clone(), versions[0].0);
        for shard in shards.map(ShardId) {
            writer.write_pages(shard, versions[0].0, &[]).await?;
            let listed =
                versions[1].1.keys().filter(|&&id| ShardId::for_page(id, SHARD_COUNT) == shard);
            for (&page_id, (position, pages)) in listed.zip(versions.iter().cycle()) {
                if let Some(image) = pages.get(&page_id) {
                    let page = StoredPage { page_id, image: Some(image.clone()) };
                    writer.write_pages(shard, *position, &[page]).await?;
                }
            }
        }
        match &self.log {
            Some(log) => writer.publish_from_log(versions[2].0, log).await?,
            None => writer.publish(versions[2].0).await?,
        }
        Ok(())
    }

    /// Returns options with so little memory that records spill and shards take several reads.
    pub fn build_options(&self) -> ReconstructOptions {
        ReconstructOptions {
            format: Arc::new(NativeFormat::default()),
            scratch_directory: self.directory.path().to_owned(),
            memory_limit_bytes: 5 * PAGE_SIZE,
        }
    }

    pub async fn read_pages(
        &self,
        archive: &Archive,
        position: Position,
    ) -> Result<Pages, ArchiveError> {
        self.read_shards(archive, 0..self.config.shard_count, position).await
    }

    pub async fn read_shards(
        &self,
        archive: &Archive,
        shards: Range<u32>,
        position: Position,
    ) -> Result<Pages, ArchiveError> {
        let shards = ShardSet(shards.map(ShardId).collect());
        let reconstruction =
            archive.reconstruct_pages(&shards, position, self.build_options()).await?;
        let mut all_pages = Pages::new();
        for shard in shards.0 {
            let mut next_page = Some(PageId::default());
            while let Some(first_page) = next_page {
                let pages;
                (pages, next_page) = reconstruction.read_pages(shard, first_page).await?;
                assert!(pages.len() <= 5);
                for page in pages {
                    assert!(all_pages.insert(page.page_id, page.image.unwrap()).is_none());
                }
            }
        }
        Ok(all_pages)
    }

    pub async fn assert_pages_match(&self, record_count: usize) -> Result<()> {
        let pages = self.read_pages(&self.archive, self.get_position(record_count)).await?;
        assert!(
            pages == self.compute_pages(record_count),
            "pages differ after {record_count} records"
        );
        Ok(())
    }

    /// Returns the sorted files under a directory of the archive.
    pub fn list_files(&self, directory: impl AsRef<Path>) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.directory.path().join("archive").join(directory));
        let paths = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
        let mut files: Vec<_> = paths
            .flat_map(|path| if path.is_dir() { self.list_files(path) } else { vec![path] })
            .collect();
        files.sort();
        files
    }
}

#[track_caller]
pub fn assert_error<T>(result: Result<T, ArchiveError>, expected_text: &str) {
    let message = result.err().expect("the call must fail").to_string();
    assert!(message.contains(expected_text), "{message}");
}
