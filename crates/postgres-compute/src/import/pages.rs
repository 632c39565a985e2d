//! The pages of a backup with its WAL applied. Changed pages are kept in a temporary file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use surgepage_archive::{Extent, PageSource};
use surgepage_format::{PAGE_SIZE, Page, PageId, Position, RecordFormat, RecordSink, Truncation};
use surgepage_postgres::{Fork, Lsn, PostgresFormat, RelationFile};
use surgepage_postgres_preload::retention::is_page_new;

use crate::control_file::ControlFile;
use crate::error::{Result, refuse};
use crate::snapshot::ListedFile;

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
    /// The first failure in the current batch, since a [`RecordSink`] cannot return one.
    batch_result: Result<()>,
}

impl BackupPages {
    pub fn new(directory: &Path, files: &[ListedFile], control_file: &ControlFile) -> Result<Self> {
        let forks: BTreeSet<_> =
            files.iter().filter_map(|file| Some(RelationFile::parse_path(&file.path)?.0)).collect();
        let segments = files.iter().filter_map(|ListedFile { path, length }| {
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
            description: format!("PostgreSQL system {system_id} at checkpoint {}", Lsn(checkpoint)),
            has_checksums: control_file.has_page_checksums(),
            segments: segments.collect(),
            changed_offsets: BTreeMap::new(),
            changed_file: tempfile::tempfile()?,
            changed_file_bytes: 0,
            batch_result: Ok(()),
        })
    }

    pub fn apply_batch(&mut self, start: Position, batch: &[u8]) -> Result<()> {
        if let Err(error) = PostgresFormat.split_batch(start, batch, self) {
            refuse!("the backup's WAL cannot be replayed: {}", error.reason);
        }
        std::mem::replace(&mut self.batch_result, Ok(()))
    }

    fn apply_record(&mut self, page_id: PageId, position: Position, payload: &[u8]) -> Result<()> {
        let mut page = [0; PAGE_SIZE];
        if let Some(&offset) = self.changed_offsets.get(&page_id) {
            self.changed_file.read_exact_at(&mut page, offset)?;
        } else if !PostgresFormat.describe_record(payload).initializes_page {
            self.read_original_pages(page_id, std::slice::from_mut(&mut page))?;
        }
        if let Err(error) = PostgresFormat.apply_record(page_id, position, payload, &mut page) {
            refuse!(
                "redo of the backup's WAL record that ends at {} failed: {error}",
                Lsn(position)
            );
        }
        let offset = *self.changed_offsets.entry(page_id).or_insert(self.changed_file_bytes);
        self.changed_file_bytes = self.changed_file_bytes.max(offset + PAGE_SIZE as u64);
        Ok(self.changed_file.write_all_at(&page, offset)?)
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
        if !self.has_checksums || is_page_new(page) {
            return Ok(());
        }
        let stored_checksum = [page[8], page[9]];
        PostgresFormat.finish_page(page_id, page);
        match self.find_segment(page_id) {
            // Serving the page would give the damage a valid checksum.
            Some((segment, index)) if stored_checksum != page[8..10] => {
                let path = segment.path.display();
                Err(io::Error::other(format!("page {index} of {path} fails its checksum")))
            }
            _ => Ok(()),
        }
    }
}

impl RecordSink for BackupPages {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        if self.batch_result.is_ok() {
            self.batch_result = self.apply_record(page_id, position, &payload_parts.concat());
        }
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
                Some(&offset) => self.changed_file.read_exact_at(page, offset),
                None => self.verify_checksum(page_id, page),
            }
        })
    }
}
