//! The pages of a backup with its WAL applied. Changed pages are kept in a temporary file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{io, thread};

use surgepage_archive::{Extent, PageSource};
use surgepage_format::{PAGE_SIZE, Page, PageId, Position, RecordFormat, RecordSink, Truncation};
use surgepage_postgres::{Fork, Lsn, PostgresFormat, RelationFile};
use surgepage_postgres_preload::retention::{get_page_lsn, is_page_new};
use surgepage_protocol::records::{Change, decode_entry, encode_record_entry};

use super::source::compute_fingerprint;
use crate::control_file::ControlFile;
use crate::error::{Result, refuse};
use crate::snapshot::ListedFile;

/// Bounds memory. A page is read and written once for this much WAL.
const MAX_PENDING_WAL_BYTES: usize = 128 << 20;

struct SegmentFile {
    path: PathBuf,
    page_count: u32,
}

pub struct BackupPages {
    description: String,
    has_checksums: bool,
    /// The backup's segment files, by their first pages.
    segments: BTreeMap<PageId, SegmentFile>,
    /// The offsets in `changed_file` of the pages that the WAL has changed.
    changed_offsets: BTreeMap<PageId, u64>,
    changed_file: File,
    changed_file_bytes: u64,
    /// Each page's records that are not applied yet, from [`encode_record_entry`].
    pending_records: BTreeMap<PageId, Vec<u8>>,
    pending_wal_bytes: usize,
    /// Why each of these pages is invalid. A later truncation, drop or image makes that irrelevant:
    /// the backup may have copied the file after it.
    invalid_pages: Mutex<BTreeMap<PageId, String>>,
    /// The end of the backup's WAL, which no page's LSN may exceed.
    wal_end: Position,
}

impl BackupPages {
    pub fn new(directory: &Path, files: &[ListedFile], control_file: &ControlFile) -> Result<Self> {
        let forks: BTreeSet<_> =
            files.iter().filter_map(|file| Some(RelationFile::parse_path(&file.path)?.0)).collect();
        let segments = files.iter().filter_map(|ListedFile { path, length, .. }| {
            let (file, first_block) = RelationFile::parse_path(path)?;
            let page_count = ((*length)? / PAGE_SIZE as u64) as u32;
            let segment = SegmentFile { path: directory.join(path), page_count };
            // WAL maintains neither free space maps nor the data of unlogged relations.
            let is_logged = match file.fork {
                Fork::FreeSpaceMap => false,
                Fork::Init => true,
                Fork::Main | Fork::VisibilityMap => !forks.contains(&file.with_fork(Fork::Init)),
            };
            is_logged.then_some((file.get_page_id(first_block), segment))
        });
        let (system_id, checkpoint) =
            (control_file.get_identity().system_id, control_file.get_checkpoint());
        Ok(Self {
            description: format!(
                "PostgreSQL system {system_id} at checkpoint {} with files {}",
                Lsn(checkpoint),
                compute_fingerprint(files)
            ),
            has_checksums: control_file.has_page_checksums(),
            segments: segments.collect(),
            changed_offsets: BTreeMap::new(),
            changed_file: tempfile::tempfile()?,
            changed_file_bytes: 0,
            pending_records: BTreeMap::new(),
            pending_wal_bytes: 0,
            invalid_pages: Mutex::default(),
            wal_end: Position::MAX,
        })
    }

    /// Adds `batch`, which begins at `start`. Call [`Self::finish_replay`] after the last.
    pub fn add_batch(&mut self, start: Position, batch: &[u8]) -> Result<()> {
        if let Err(error) = PostgresFormat.split_batch(start, batch, self) {
            refuse!("the backup's WAL cannot be replayed: {}", error.reason);
        }
        self.pending_wal_bytes += batch.len();
        if self.pending_wal_bytes >= MAX_PENDING_WAL_BYTES {
            self.apply_pending_records()?;
        }
        Ok(())
    }

    /// Applies the remaining records of the WAL, which ends at `wal_end`.
    pub fn finish_replay(&mut self, wal_end: Position) -> Result<()> {
        self.apply_pending_records()?;
        self.wal_end = wal_end;
        match self.invalid_pages.get_mut().expect("redo does not panic").first_key_value() {
            Some((_, reason)) => refuse!("the backup's WAL cannot be replayed: {reason}"),
            None => Ok(()),
        }
    }

    /// Returns the length of `file` in pages. Call it after [`Self::finish_replay`].
    pub fn count_pages(&self, file: RelationFile) -> u32 {
        let range = file.get_page_id(0)..=file.get_page_id(u32::MAX);
        let segments = self.segments.range(range.clone()).filter(|(_, file)| file.page_count > 0);
        let ends = segments.map(|(first, segment)| first.block + segment.page_count);
        let last_change = self.changed_offsets.range(range).next_back();
        ends.chain(last_change.map(|(page_id, _)| page_id.block + 1)).max().unwrap_or(0)
    }

    /// Returns the blocks of `file`, below its length, that neither the backup nor its WAL has.
    pub fn list_absent_blocks(&self, file: RelationFile) -> BTreeSet<u32> {
        let is_absent = |block: &u32| {
            let page_id = file.get_page_id(*block);
            self.find_segment(page_id).is_none() && !self.changed_offsets.contains_key(&page_id)
        };
        (0..self.count_pages(file)).filter(is_absent).collect()
    }

    /// Rewrites each page that has pending records, on every core.
    fn apply_pending_records(&mut self) -> Result<()> {
        let pages = Vec::from_iter(std::mem::take(&mut self.pending_records));
        self.pending_wal_bytes = 0;
        for (page_id, _) in &pages {
            let offset = *self.changed_offsets.entry(*page_id).or_insert(self.changed_file_bytes);
            self.changed_file_bytes = self.changed_file_bytes.max(offset + PAGE_SIZE as u64);
        }
        let written_bytes = self.changed_file.metadata()?.len();
        let rewrite_pages = |pages: &[(PageId, Vec<u8>)]| {
            pages.iter().try_for_each(|(page_id, records)| {
                self.rewrite_page(*page_id, records, written_bytes)
            })
        };
        let pages_per_thread = pages.len() / thread::available_parallelism()? + 1;
        thread::scope(|scope| {
            let chunks = pages.chunks(pages_per_thread);
            let threads = Vec::from_iter(chunks.map(|pages| scope.spawn(|| rewrite_pages(pages))));
            threads.into_iter().try_for_each(|thread| thread.join().expect("redo does not panic"))
        })
    }

    /// Applies `records`. The first `written_bytes` of `changed_file` hold pages already.
    fn rewrite_page(&self, page_id: PageId, mut records: &[u8], written_bytes: u64) -> Result<()> {
        let (mut page, offset) = ([0; PAGE_SIZE], self.changed_offsets[&page_id]);
        let lock_invalid_pages = || self.invalid_pages.lock().expect("redo does not panic");
        let mut failure = if offset < written_bytes {
            self.changed_file.read_exact_at(&mut page, offset)?;
            lock_invalid_pages().remove(&page_id)
        } else {
            self.read_original_pages(page_id, std::slice::from_mut(&mut page))?;
            self.verify_checksum(page_id, &mut page).err().map(|error| error.to_string())
        };
        while let Ok((position, Change::Record(_, payload))) = decode_entry(&mut records) {
            if failure.is_none() || PostgresFormat.describe_record(payload).initializes_page {
                let result = PostgresFormat.apply_record(page_id, position, payload, &mut page);
                failure = result.err().map(|error| error.to_string());
            }
        }
        if let Some(reason) = failure {
            lock_invalid_pages().insert(page_id, reason);
        }
        self.changed_file
            .write_all_at(&page, offset)
            .or_else(|error| refuse!("cannot write a temporary file in TMPDIR: {error}"))
    }

    /// Returns the segment file that holds `page_id`, and the page's index in it.
    fn find_segment(&self, page_id: PageId) -> Option<(&SegmentFile, u32)> {
        let (first, segment) =
            self.segments.range(PageId { block: 0, ..page_id }..=page_id).next_back()?;
        let index = page_id.block - first.block;
        (index < segment.page_count).then_some((segment, index))
    }

    /// Reads consecutive pages of one segment file, if the backup has them.
    fn read_original_pages(&self, first: PageId, pages: &mut [Page]) -> io::Result<()> {
        let Some((segment, index)) = self.find_segment(first) else { return Ok(()) };
        File::open(&segment.path)?
            .read_exact_at(pages.as_flattened_mut(), u64::from(index) * PAGE_SIZE as u64)
    }

    fn verify_checksum(&self, page_id: PageId, page: &mut Page) -> io::Result<()> {
        // PostgreSQL accepts a page without a header only if all of it is zeros.
        let is_valid = if is_page_new(page) {
            *page == [0; PAGE_SIZE]
        } else if self.has_checksums {
            let stored_checksum = [page[8], page[9]];
            PostgresFormat.finish_page(page_id, page);
            stored_checksum == page[8..10]
        } else {
            true
        };
        // Serving the page would give the damage a valid checksum.
        if is_valid { Ok(()) } else { Err(self.create_page_error(page_id, "fails its checksum")) }
    }

    fn create_page_error(&self, page_id: PageId, problem: &str) -> io::Error {
        io::Error::other(match self.find_segment(page_id) {
            Some((segment, index)) => {
                format!("page {index} of {} {problem}", segment.path.display())
            }
            None => format!("page {page_id} {problem}"),
        })
    }
}

impl RecordSink for BackupPages {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let records = self.pending_records.entry(page_id).or_default();
        encode_record_entry(records, page_id, position, payload_parts);
    }

    fn push_truncation(&mut self, _position: Position, truncation: Truncation) {
        let range = PageId { file: truncation.first_file, block: 0 }..=PageId {
            file: truncation.last_file,
            block: u32::MAX,
        };
        for (first, segment) in self.segments.range_mut(range.clone()) {
            segment.page_count =
                segment.page_count.min(truncation.block_count.saturating_sub(first.block));
        }
        self.pending_records
            .extract_if(range.clone(), |&page_id, _| truncation.removes_page(page_id))
            .for_each(drop);
        (self.invalid_pages.get_mut().expect("redo does not panic"))
            .extract_if(range.clone(), |&page_id, _| truncation.removes_page(page_id))
            .for_each(drop);
        self.changed_offsets
            .extract_if(range, |&page_id, _| truncation.removes_page(page_id))
            .for_each(drop);
    }
}

impl PageSource for BackupPages {
    fn describe(&self) -> String {
        self.description.clone()
    }

    fn list_extents(&self) -> io::Result<Vec<Extent>> {
        let original = self
            .segments
            .iter()
            .map(|(&first, segment)| Extent { first, page_count: segment.page_count });
        let added_ids =
            self.changed_offsets.keys().filter(|&&page_id| self.find_segment(page_id).is_none());
        let added = added_ids.map(|&first| Extent { first, page_count: 1 });
        Ok(original.filter(|extent| extent.page_count > 0).chain(added).collect())
    }

    fn read_pages(&self, first: PageId, pages: &mut [Page]) -> io::Result<()> {
        self.read_original_pages(first, pages)?;
        pages.iter_mut().zip(first.block..).try_for_each(|(page, block)| {
            let page_id = PageId { block, ..first };
            match self.changed_offsets.get(&page_id) {
                Some(&offset) => self.changed_file.read_exact_at(page, offset)?,
                None => self.verify_checksum(page_id, page)?,
            }
            if get_page_lsn(page) > self.wal_end.0 {
                let problem = format!("was changed after the WAL's end, {}", Lsn(self.wal_end));
                return Err(self.create_page_error(page_id, &problem));
            }
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use surgepage_postgres::capture::{CapturedWal, PageSet};
    use surgepage_postgres_process::{Installation, TemporaryServer};

    use super::*;
    use crate::snapshot::{FileKind, list_files};

    #[test]
    fn grouped_replay_equals_sequential_replay() -> anyhow::Result<()> {
        let Some(installation) = Installation::find_for_test() else { return Ok(()) };
        let settings = ["fsync = off", "full_page_writes = off", "wal_keep_size = 1GB"];
        let mut primary = TemporaryServer::start_new(&installation, &settings)?;
        primary.endpoint.run_sql(
            "create table kept as select generate_series(1, 20000) n; create index on kept (n);
             create table dropped as table kept",
        )?;
        let backup = primary.take_base_backup()?;
        primary.endpoint.run_sql(
            "update kept set n = -n where n % 7 = 0; delete from kept where abs(n) > 5000;
             vacuum kept; insert into kept table dropped; delete from dropped; drop table dropped;
             select pg_switch_wal()",
        )?;
        primary.stop_immediately()?;
        let directory = &backup.data_directory;
        std::fs::remove_dir_all(directory.join("pg_wal"))?;
        std::fs::rename(primary.data_directory.join("pg_wal"), directory.join("pg_wal"))?;

        for batch_bytes in [100_000, usize::MAX] {
            let (files, control_file) =
                (list_files(directory, FileKind::Database, true)?, ControlFile::read(directory)?);
            let mut pages = BackupPages::new(directory, &files, &control_file)?;
            let (mut expected, mut wal) =
                (PageSet::read_directory(directory)?, CapturedWal::open(directory)?);
            while let Some((start, batch)) = wal.read_batch(batch_bytes)? {
                expected.apply_batch(start, batch)?;
                pages.add_batch(start, batch)?;
                pages.apply_pending_records()?;
            }
            for Extent { first, page_count } in pages.list_extents()? {
                let mut images = vec![[0; PAGE_SIZE]; page_count as usize];
                pages.read_pages(first, &mut images)?;
                for (image, block) in images.iter().zip(first.block..) {
                    let page_id = PageId { block, ..first };
                    assert!(expected.pages.remove(&page_id).as_deref() == Some(image), "{page_id}");
                }
            }
            let mut omitted_files =
                expected.pages.keys().flat_map(|id| RelationFile::from_file_id(id.file));
            assert_eq!(omitted_files.find(|file| file.fork != Fork::FreeSpaceMap), None);
        }
        Ok(())
    }
}
