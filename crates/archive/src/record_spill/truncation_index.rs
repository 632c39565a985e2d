//! The truncations of a spill by file, so that a shard reads only those of its own files.

use std::collections::BTreeSet;
use std::path::Path;

use surgepage_format::{FileId, Position, Truncation, mix_bits};
use surgepage_protocol::records::{Change, decode_entry, encode_truncation_entry};

use super::RecordSpill;
use crate::ArchiveError;
use crate::spill_file::{SpillFile, SpillStream};

/// The mean number of truncations in a bucket, which is one read.
const BUCKET_TRUNCATION_COUNT: usize = 32;

/// The limit on the number of buckets, whose locations are in memory.
const MAX_BUCKET_COUNT: usize = 1 << 19;

/// A bound on the memory of one truncation, encoded or decoded.
const TRUNCATION_BYTES: usize = 64;

/// A truncation, after its index in the log's order.
pub type IndexedTruncation = (usize, (Position, Truncation));

pub struct TruncationIndex {
    file: SpillFile,
    /// The truncations of single files, by the file's hash. The last has those of several files.
    buckets: Vec<SpillStream>,
    /// How many truncations may be in memory at once.
    max_loaded_count: usize,
}

impl TruncationIndex {
    /// Returns `None` if `spill` has so few truncations that a shard can read them all.
    pub fn build(spill: &RecordSpill, directory: &Path) -> Result<Option<Self>, ArchiveError> {
        let bucket_count = spill.get_truncation_count() / BUCKET_TRUNCATION_COUNT;
        if bucket_count < 4 {
            return Ok(None);
        }
        let mut this = Self {
            file: SpillFile::create(directory)?,
            buckets: vec![SpillStream::default(); bucket_count.min(MAX_BUCKET_COUNT) + 1],
            max_loaded_count: (spill.max_buffered_bytes / TRUNCATION_BYTES).max(1 << 14),
        };
        for (index, entry) in spill.read_truncations()?.enumerate() {
            let (position, truncation) = entry?;
            let bucket_index = match truncation.first_file == truncation.last_file {
                true => this.locate_file(truncation.first_file),
                false => this.buckets.len() - 1,
            };
            let buffer = &mut this.buckets[bucket_index].buffer;
            postcard::to_io(&index, &mut *buffer).expect("a vector accepts every write");
            encode_truncation_entry(buffer, position, truncation);
            if (index + 1).is_multiple_of(this.max_loaded_count) {
                this.file.flush_streams(this.buckets.iter_mut())?;
            }
        }
        this.file.flush_streams(this.buckets.iter_mut())?;
        Ok(Some(this))
    }

    fn locate_file(&self, FileId(file): FileId) -> usize {
        let hash = mix_bits(mix_bits((file >> 64) as u64) ^ file as u64);
        (hash % (self.buckets.len() as u64 - 1)) as usize
    }

    /// With more files than this, reading every truncation is as fast.
    pub fn get_max_file_count(&self) -> usize {
        self.buckets.len() / 2
    }

    /// Returns the truncations that may concern `files` in log order, unless they exceed the memory.
    pub fn find_truncations(
        &self,
        files: &BTreeSet<FileId>,
    ) -> Result<Option<Vec<IndexedTruncation>>, ArchiveError> {
        let bucket_indexes = files.iter().map(|file| self.locate_file(*file));
        let mut truncations = Vec::new();
        for bucket_index in BTreeSet::from_iter(bucket_indexes.chain([self.buckets.len() - 1])) {
            for run in self.file.read_stream(&self.buckets[bucket_index])? {
                let mut entries = &run?[..];
                while !entries.is_empty() {
                    let index;
                    (index, entries) = postcard::take_from_bytes(entries)
                        .expect("the run has passed its checksum");
                    let Ok((position, Change::Truncation(truncation))) = decode_entry(&mut entries)
                    else {
                        unreachable!("the run has passed its checksum");
                    };
                    let first_file = files.range(truncation.first_file..).next();
                    if first_file.is_some_and(|file| *file <= truncation.last_file) {
                        truncations.push((index, (position, truncation)));
                    }
                }
                if truncations.len() > self.max_loaded_count {
                    return Ok(None);
                }
            }
        }
        truncations.sort_unstable_by_key(|(index, _)| *index);
        Ok(Some(truncations))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use surgepage_format::native::NativeFormat;
    use surgepage_format::{PageId, RecordSink};
    use surgepage_protocol::page_interval::PageContent;
    use surgepage_protocol::shard::ShardId;

    use super::*;
    use crate::page_window::PageWindow;
    use crate::{ReconstructOptions, SegmentRange};

    #[test]
    fn shard_reads_only_the_truncations_of_its_files() -> Result<(), ArchiveError> {
        const SHARD_COUNT: u32 = 256;
        let (directory, format) = (tempfile::tempdir().unwrap(), NativeFormat::default());
        let options = ReconstructOptions {
            format: Arc::new(NativeFormat::default()),
            scratch_directory: directory.path().to_owned(),
            memory_limit_bytes: 1 << 20,
        };
        let mut spill = RecordSpill::create(&options, SHARD_COUNT, 1)?;
        (0..SHARD_COUNT).for_each(|shard| spill.select_records(ShardId(shard), Position(0)));
        spill.set_window(SegmentRange { start: Position(0), end: Position::MAX });
        let (mut truncations, mut page_ids) = (Vec::new(), Vec::new());
        for index in 0..40_000 {
            let (file, position) = (u128::from(mix_bits(index) % 8000), Position(index + 1));
            let last_file = FileId(file + if index % 100 == 0 { 500 } else { 0 });
            let truncation = Truncation { first_file: FileId(file), last_file, block_count: 0 };
            page_ids.push(PageId::new(file, 0));
            spill.push_record(PageId::new(file, 0), position, &[b"x"]);
            spill.push_truncation(position, truncation);
            truncations.push((index as usize, (position, truncation)));
        }
        spill.finish(directory.path())?;
        for shard in (0..SHARD_COUNT).step_by(16).map(ShardId) {
            let mut window = PageWindow::new(&format, Position(0), PageId::default(), 1 << 20);
            let stored_page = PageId::new(shard.0.into(), 9);
            window.insert_page(stored_page, Position(0), PageContent::RedoFailed);
            let mut own_pages = BTreeSet::from([stored_page]);
            own_pages
                .extend(page_ids.iter().filter(|id| ShardId::for_page(**id, SHARD_COUNT) == shard));
            let expected =
                Vec::from_iter(truncations.iter().copied().filter(|(_, (_, truncation))| {
                    own_pages.iter().any(|page_id| truncation.removes_page(*page_id))
                }));
            let selected: Result<Vec<_>, _> = spill.select_truncations(shard, &window)?.collect();
            assert!(selected? == expected, "shard {shard:?} gets other truncations");
        }
        Ok(())
    }
}
