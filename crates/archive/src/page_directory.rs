//! Reads a directory of page files, the format of `import` and `export`.
//!
//! A file's name is its decimal file id, and block N is at offset N x 8,192. An export lists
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
use surgepage_format::{FileId, PAGE_SIZE, Page, PageId, compute_checksum, mix_bits};

use crate::export::{ExportProgress, FileSummaries, FileSummary, PROGRESS_FILE};
use crate::zero_pages::ZeroPages;
use crate::{ArchiveError, Extent, PageSource};

const PAGE_BYTES: u64 = PAGE_SIZE as u64;
const READER_THREAD_COUNT: usize = 8;

/// A validated directory of page files.
pub struct PageDirectory {
    path: PathBuf,
    extents: Vec<Extent>,
    /// A hash of each file's name, size and modification time.
    file_fingerprints: BTreeMap<FileId, u64>,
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
        if directory.extents.is_empty() {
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
        for entry in fs::read_dir(path).map_err(&to_error)? {
            let name = entry.map_err(&to_error)?.file_name().to_string_lossy().into_owned();
            if name != PROGRESS_FILE && !name.starts_with('.') {
                directory.add_file(&name).map_err(ArchiveError::for_file(&path.join(&name)))?;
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
                let summary = FileSummary::from_pages(first.block, &pages);
                let mut files = files.lock().expect("no reader panics");
                files.entry(first.file.to_string()).or_default().merge(summary);
            }
            Ok(nonzero_extents)
        };
        let extents: io::Result<Vec<_>> = std::thread::scope(|scope| {
            let readers = [(); READER_THREAD_COUNT].map(|()| scope.spawn(read_stripes));
            readers.into_iter().map(|reader| reader.join().expect("no reader panics")).collect()
        });
        Ok((files.into_inner().expect("no reader panics"), extents?.concat()))
    }

    fn add_file(&mut self, name: &str) -> io::Result<()> {
        let file_id = name.parse::<FileId>().ok().filter(|file_id| file_id.to_string() == name);
        let file_id = file_id.ok_or_else(|| {
            io::Error::other("the name is not a decimal file id without leading zeros")
        })?;
        let metadata = fs::metadata(self.path.join(name))?;
        let length = metadata.len();
        if !metadata.is_file() || length % PAGE_BYTES != 0 || length / PAGE_BYTES > u32::MAX.into()
        {
            return Err(io::Error::other(format!(
                "expected a regular file of whole {PAGE_SIZE}-byte pages, fewer than 2^32; its \
                 size is {length} bytes"
            )));
        }
        self.file_fingerprints.insert(file_id, compute_fingerprint(file_id, &metadata));
        let file = File::open(self.path.join(name))?;
        let mut offset = 0;
        while offset < length {
            let (data_start, data_end) = match seek(&file, SeekFrom::Data(offset)) {
                Err(Errno::NXIO) => {
                    let block = (length / PAGE_BYTES - 1) as u32;
                    self.padding_pages.insert(PageId { file: file_id, block });
                    (length - PAGE_BYTES, length)
                }
                result => (result?, seek(&file, SeekFrom::Hole(result?))?),
            };
            let (first_block, end_block) = (data_start / PAGE_BYTES, data_end.div_ceil(PAGE_BYTES));
            let first = PageId { file: file_id, block: first_block as u32 };
            self.extents.push(Extent { first, page_count: (end_block - first_block) as u32 });
            offset = end_block * PAGE_BYTES;
        }
        Ok(())
    }
}

fn compute_fingerprint(file_id: FileId, metadata: &Metadata) -> u64 {
    let fields =
        [file_id.0 as u64, metadata.len(), metadata.mtime() as u64, metadata.mtime_nsec() as u64];
    fields.iter().fold((file_id.0 >> 64) as u64, |hash, field| mix_bits(hash ^ field))
}

fn push_page(extents: &mut Vec<Extent>, page_id: PageId) {
    match extents.last_mut() {
        Some(Extent { first, page_count })
            if first.file == page_id.file
                && first.block.checked_add(*page_count) == Some(page_id.block) =>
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
        let file = File::open(self.path.join(first.file.to_string()))?;
        file.read_exact_at(pages.as_flattened_mut(), u64::from(first.block) * PAGE_BYTES)?;
        let fingerprint = compute_fingerprint(first.file, &file.metadata()?);
        if self.file_fingerprints.get(&first.file) != Some(&fingerprint) {
            let message = format!("the file {} has changed during the import", first.file);
            return Err(io::Error::other(message));
        }
        Ok(())
    }
}
