//! Reads a directory of page files, the format of `import` and `export`.
//!
//! A file has consecutive pages from the one that [`crate::page_file`] names on. An export lists
//! its written pages that hold only zeros. Without that list, a hole in a sparse file is a page that
//! was never written. Names that start with a dot are ignored.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use surgepage_format::{PAGE_SIZE, Page, PageId, compute_checksum, mix_bits};

use crate::export::{ExportProgress, FileSummaries, FileSummary, PROGRESS_FILE};
use crate::page_file::{BLOCKS_PER_FILE, format_file_name, parse_file_name};
use crate::zero_pages::ZeroPages;
use crate::{ArchiveError, Extent, PageSource};

const PAGE_BYTES: u64 = PAGE_SIZE as u64;
const READER_THREAD_COUNT: usize = 8;

/// A validated directory of page files.
pub struct PageDirectory {
    path: PathBuf,
    extents: Vec<Extent>,
    /// A hash of each file's name, size and modification time, by its first page.
    file_fingerprints: BTreeMap<PageId, u64>,
    /// A checksum of the progress file, if that lists the zero pages.
    progress_checksum: u32,
    /// Whether the files were compared with the checksums of an export.
    pub is_verified: bool,
    /// The last page of each trailing hole. The extents include it only to set its file's size.
    pub padding_pages: BTreeSet<PageId>,
}

impl PageDirectory {
    /// Lists the pages in the directory at `path`. If it is an export, every page is verified.
    pub fn open(path: &Path) -> Result<Self, ArchiveError> {
        let directory = Self::list_and_verify(path)?;
        // Only an export can show that it is meant to be empty.
        if directory.extents.is_empty() && !directory.is_verified {
            let error = io::Error::other("the directory holds no pages");
            return Err(ArchiveError::for_file(path)(error));
        }
        Ok(directory)
    }

    pub(crate) fn list_and_verify(path: &Path) -> Result<Self, ArchiveError> {
        let to_error = ArchiveError::for_file(path);
        let progress = ExportProgress::load(path).map_err(&to_error)?;
        if let Some(progress) = &progress
            && progress.exported_shard_count < progress.shard_count
        {
            let reason = "the export is not complete: run it again to resume it";
            return Err(to_error(io::Error::other(reason)));
        }
        let mut directory = Self {
            path: path.to_owned(),
            extents: Vec::new(),
            file_fingerprints: BTreeMap::new(),
            progress_checksum: 0,
            is_verified: false,
            padding_pages: BTreeSet::new(),
        };
        let mut file_ranges = Vec::new();
        for entry in fs::read_dir(path).map_err(&to_error)? {
            let name = entry.map_err(&to_error)?.file_name().to_string_lossy().into_owned();
            if name != PROGRESS_FILE && !name.starts_with('.') {
                let range = directory.add_file(&name);
                file_ranges.push(range.map_err(ArchiveError::for_file(&path.join(&name)))?);
            }
        }
        for (start, last_page) in file_ranges {
            if directory.find_file_start(last_page) != start {
                let [name, other_name] =
                    [start, directory.find_file_start(last_page)].map(format_file_name);
                return Err(to_error(io::Error::other(format!("{name} overlaps {other_name}"))));
            }
        }
        if let Some(progress @ ExportProgress { files: Some(expected_files), .. }) = &progress {
            let (files, nonzero_extents) = directory.summarize_files().map_err(&to_error)?;
            directory.verify_files(&files, expected_files)?;
            directory.is_verified = true;
            if let Some(zero_pages) = &progress.zero_pages {
                directory.extents =
                    add_zero_pages(nonzero_extents, zero_pages).map_err(&to_error)?;
                directory.padding_pages.clear();
                let text = serde_json::to_vec(progress).expect("the progress serializes to JSON");
                directory.progress_checksum = compute_checksum(&text);
            }
        }
        Ok(directory)
    }

    fn verify_files(
        &self,
        files: &FileSummaries,
        expected_files: &FileSummaries,
    ) -> Result<(), ArchiveError> {
        for name in expected_files.keys().chain(files.keys()) {
            let reason = match (expected_files.get(name), files.get(name)) {
                (expected, actual) if expected == actual => continue,
                (None, _) => "is not part of the export".to_owned(),
                (_, None) => "is missing or empty".to_owned(),
                (Some(expected), Some(actual)) if expected.page_count != actual.page_count => {
                    format!("has {} pages instead of {}", actual.page_count, expected.page_count)
                }
                _ => "fails its checksum".to_owned(),
            };
            let error =
                io::Error::other(format!("according to {PROGRESS_FILE}, the file {reason}"));
            return Err(ArchiveError::for_file(&self.path.join(name))(error));
        }
        Ok(())
    }

    /// Also returns the pages that are not all zero.
    fn summarize_files(&self) -> io::Result<(FileSummaries, Vec<Extent>)> {
        let stripes = Mutex::new(self.extents.iter().copied().flat_map(Extent::split_stripes));
        let take_stripe = || stripes.lock().expect("no reader panics").next();
        let files = Mutex::new(FileSummaries::new());
        let read_stripes = || -> io::Result<Vec<Extent>> {
            let (mut pages, mut nonzero_extents) = (Vec::new(), Vec::new());
            while let Some(Extent { first, page_count }) = take_stripe() {
                pages.resize(page_count as usize, [0; PAGE_SIZE]);
                self.read_pages(first, &mut pages)?;
                for (page, block) in pages.iter().zip(first.block..=u32::MAX) {
                    if *page != [0; PAGE_SIZE] {
                        push_page(&mut nonzero_extents, PageId { block, ..first });
                    }
                }
                let start = self.find_file_start(first);
                let summary = FileSummary::from_pages(first.block - start.block, &pages);
                let mut files = files.lock().expect("no reader panics");
                files.entry(format_file_name(start)).or_default().merge(summary);
            }
            Ok(nonzero_extents)
        };
        let extents: io::Result<Vec<_>> = std::thread::scope(|scope| {
            let readers = [(); READER_THREAD_COUNT].map(|()| scope.spawn(read_stripes));
            readers.into_iter().map(|reader| reader.join().expect("no reader panics")).collect()
        });
        Ok((files.into_inner().expect("no reader panics"), extents?.concat()))
    }

    /// Returns the first page of the file that holds `page_id`. A file that an earlier release has
    /// written can have more than [`BLOCKS_PER_FILE`] pages.
    fn find_file_start(&self, page_id: PageId) -> PageId {
        let first_page = PageId { block: 0, ..page_id };
        let mut files = self.file_fingerprints.range(first_page..=page_id);
        files.next_back().map_or(first_page, |(start, _)| *start)
    }

    /// Returns the file's first and last page, which for an empty file is also the first.
    fn add_file(&mut self, name: &str) -> io::Result<(PageId, PageId)> {
        let start = parse_file_name(name).ok_or_else(|| {
            io::Error::other("the name is not a decimal file id without leading zeros, alone or with .part1 to .part3")
        })?;
        let metadata = fs::metadata(self.path.join(name))?;
        let length = metadata.len();
        let max_page_count = u32::MAX - start.block.saturating_sub(1);
        let is_too_long = length / PAGE_BYTES > max_page_count.into();
        if !metadata.is_file() || length % PAGE_BYTES != 0 || is_too_long {
            return Err(io::Error::other(format!(
                "expected a regular file of whole {PAGE_SIZE}-byte pages, at most \
                 {max_page_count}; its size is {length} bytes"
            )));
        }
        self.file_fingerprints.insert(start, compute_fingerprint(start, &metadata));
        let last_block = start.block + (length / PAGE_BYTES).saturating_sub(1) as u32;
        let last_page = PageId { block: last_block, ..start };
        let file = File::open(self.path.join(name))?;
        let mut offset = 0;
        while offset < length {
            let (data_start, data_end) = match seek(&file, SeekFrom::Data(offset)) {
                Err(Errno::NXIO) => {
                    self.padding_pages.insert(last_page);
                    (length - PAGE_BYTES, length)
                }
                result => (result?, seek(&file, SeekFrom::Hole(result?))?),
            };
            let (first_block, end_block) = (data_start / PAGE_BYTES, data_end.div_ceil(PAGE_BYTES));
            let first = PageId { block: start.block + first_block as u32, ..start };
            self.extents.push(Extent { first, page_count: (end_block - first_block) as u32 });
            offset = end_block * PAGE_BYTES;
        }
        Ok((start, last_page))
    }
}

fn compute_fingerprint(PageId { file: file_id, block }: PageId, metadata: &Metadata) -> u64 {
    let fields =
        [file_id.0 as u64, metadata.len(), metadata.mtime() as u64, metadata.mtime_nsec() as u64];
    let seed = (file_id.0 >> 64) as u64 ^ u64::from(block);
    fields.iter().fold(seed, |hash, field| mix_bits(hash ^ field))
}

fn push_page(extents: &mut Vec<Extent>, page_id: PageId) {
    match extents.last_mut() {
        Some(Extent { first, page_count })
            if first.file == page_id.file
                && first.block.checked_add(*page_count) == Some(page_id.block)
                && !page_id.block.is_multiple_of(BLOCKS_PER_FILE) =>
        {
            *page_count += 1
        }
        _ => extents.push(Extent { first: page_id, page_count: 1 }),
    }
}

fn add_zero_pages(mut extents: Vec<Extent>, zero_pages: &ZeroPages) -> io::Result<Vec<Extent>> {
    if !zero_pages.is_intact() {
        return Err(io::Error::other(format!("zero_pages in {PROGRESS_FILE} fails its checksum")));
    }
    zero_pages.list_pages().for_each(|page_id| push_page(&mut extents, page_id));
    extents.sort();
    Ok(extents)
}

impl PageSource for PageDirectory {
    fn describe(&self) -> String {
        let fingerprints = self.file_fingerprints.values();
        let fingerprint =
            fingerprints.fold(u64::from(self.progress_checksum), |sum, term| sum ^ term);
        format!("the page files with fingerprint {fingerprint:016x}")
    }

    fn list_extents(&self) -> io::Result<Vec<Extent>> {
        Ok(self.extents.clone())
    }

    fn read_pages(&self, first: PageId, pages: &mut [Page]) -> io::Result<()> {
        let start = self.find_file_start(first);
        let name = format_file_name(start);
        let file = File::open(self.path.join(&name))?;
        let offset = u64::from(first.block - start.block) * PAGE_BYTES;
        file.read_exact_at(pages.as_flattened_mut(), offset)?;
        let fingerprint = compute_fingerprint(start, &file.metadata()?);
        if self.file_fingerprints.get(&start) != Some(&fingerprint) {
            let message = format!("the file {name} has changed during the import");
            return Err(io::Error::other(message));
        }
        Ok(())
    }
}
