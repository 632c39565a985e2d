//! Archived log that no run holds. It stays in log order, so that it takes little more memory than
//! its segments, and a reader applies each record without a copy.

use surgepage_format::{FileId, PageId, Position, RecordFormat, RecordSink, Truncation, mix_bits};

use crate::log_download::split_batch;
use crate::{ArchiveError, Batch, SegmentRange};

/// The hash under which the batches with a truncation are listed.
const TRUNCATION_HASH: u32 = 0;

/// Consecutive batches.
pub(crate) struct UnindexedLog {
    batches: Vec<Batch>,
    /// The hash of each page and file that a batch writes, with the index of that batch. Sorted.
    batch_indexes: Vec<(u32, u32)>,
}

/// One change of a file.
pub(super) enum FileChange {
    Record { block: u32 },
    Truncation { block_count: u32 },
}

/// Returns the hash of a page, or without `block`, of a file.
fn hash_target(FileId(file): FileId, block: Option<u32>) -> u32 {
    let file_hash = mix_bits(mix_bits((file >> 64) as u64) ^ file as u64);
    mix_bits(file_hash ^ block.map_or(u64::MAX, u64::from)) as u32
}

#[derive(Default)]
struct HashCollector {
    hashes: Vec<u32>,
    last_file: Option<FileId>,
}

impl RecordSink for HashCollector {
    fn push_record(&mut self, PageId { file, block }: PageId, _: Position, _: &[&[u8]]) {
        self.hashes.push(hash_target(file, Some(block)));
        if self.last_file.replace(file) != Some(file) {
            self.hashes.push(hash_target(file, None));
        }
    }

    fn push_truncation(&mut self, _: Position, _: Truncation) {
        self.hashes.push(TRUNCATION_HASH);
    }
}

struct FileFilter<Visit> {
    file: FileId,
    block: Option<u32>,
    window: SegmentRange,
    visit: Visit,
}

impl<Visit: FnMut(Position, FileChange)> RecordSink for FileFilter<Visit> {
    fn push_record(&mut self, page_id: PageId, position: Position, _: &[&[u8]]) {
        if self.block.is_none_or(|block| block == page_id.block)
            && page_id.file == self.file
            && self.window.contains(position)
        {
            (self.visit)(position, FileChange::Record { block: page_id.block });
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        let Truncation { first_file, last_file, block_count } = truncation;
        if (first_file..=last_file).contains(&self.file) && self.window.contains(position) {
            (self.visit)(position, FileChange::Truncation { block_count });
        }
    }
}

pub(super) fn overlaps_window(batch: &Batch, window: SegmentRange) -> bool {
    batch.start < window.end && batch.get_end() > window.start
}

impl UnindexedLog {
    pub(super) fn new(
        format: &dyn RecordFormat,
        mut batches: Vec<Batch>,
    ) -> Result<Self, ArchiveError> {
        let (mut batch_indexes, mut collector) = (Vec::new(), HashCollector::default());
        for (index, batch) in (0..).zip(&batches) {
            collector.last_file = None;
            split_batch(format, batch, &mut collector)?;
            collector.hashes.sort_unstable();
            collector.hashes.dedup();
            batch_indexes.extend(collector.hashes.drain(..).map(|hash| (hash, index)));
        }
        batch_indexes.sort_unstable();
        batch_indexes.shrink_to_fit();
        batches.shrink_to_fit();
        Ok(Self { batches, batch_indexes })
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let log_bytes = self.batches.iter().map(|batch| batch.bytes.len()).sum::<usize>();
        log_bytes + size_of_val(&self.batches[..]) + size_of_val(&self.batch_indexes[..])
    }

    /// Passes the changes of `file` in `window` to `visit`, in log order. With `block`, it omits
    /// the records of other blocks.
    pub(super) fn visit_changes(
        &self,
        format: &dyn RecordFormat,
        (file, block): (FileId, Option<u32>),
        window: SegmentRange,
        visit: impl FnMut(Position, FileChange),
    ) -> Result<(), ArchiveError> {
        let mut filter = FileFilter { file, block, window, visit };
        (self.find_batches([hash_target(file, block)]).into_iter())
            .filter(|batch| overlaps_window(batch, window))
            .try_for_each(|batch| split_batch(format, batch, &mut filter))
    }

    /// Returns the batches that may change one of `page_ids`, in log order.
    pub(super) fn select_batches(&self, page_ids: impl Iterator<Item = PageId>) -> Vec<&Batch> {
        self.find_batches(page_ids.map(|page_id| hash_target(page_id.file, Some(page_id.block))))
    }

    /// Returns the batches that have one of `hashes` or a truncation, in log order.
    fn find_batches(&self, hashes: impl IntoIterator<Item = u32>) -> Vec<&Batch> {
        let list_indexes = |hash| {
            let start = self.batch_indexes.partition_point(|entry| entry.0 < hash);
            let entries = self.batch_indexes[start..].iter();
            entries.take_while(move |entry| entry.0 == hash).map(|entry| entry.1 as usize)
        };
        let hashes = hashes.into_iter().chain([TRUNCATION_HASH]);
        let mut indexes = Vec::from_iter(hashes.flat_map(list_indexes));
        indexes.sort_unstable();
        indexes.dedup();
        indexes.into_iter().map(|index| &self.batches[index]).collect()
    }
}
