//! Reads a directory of page files, the format of `import` and `export`.
//!
//! A file's name is its decimal file id, and block N is at offset N x 8,192. A hole in a sparse
//! file is a page that was never written. Names that start with a dot are ignored.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use surgepage_format::{FileId, PAGE_SIZE, Page, PageId, mix_bits};

use crate::export::{ExportProgress, FileSummaries, FileSummary, PROGRESS_FILE};
use crate::{ArchiveError, Extent, PageSource};

const PAGE_BYTES: u64 = PAGE_SIZE as u64;
const READER_THREAD_COUNT: usize = 8;

/// A validated directory of page files.
pub struct PageDirectory {
    path: PathBuf,
    extents: Vec<Extent>,
    /// A hash of the files' names, sizes and modification times.
    fingerprint: u64,
    /// Whether the files were compared with the checksums of an export.
    pub is_verified: bool,
}

impl PageDirectory {
    /// Lists the pages in the directory at `path`. If it is an export, every page is verified.
    pub fn open(path: &Path) -> Result<Self, ArchiveError> {
        let to_error = ArchiveError::for_file(path);
        let progress = ExportProgress::load(path).map_err(&to_error)?;
        if let Some(progress) = &progress
            && progress.exported_shard_count < progress.shard_count
        {
            let reason = "the export is not complete: run it again to resume it";
            return Err(to_error(io::Error::other(reason)));
        }
        let mut directory =
            Self { path: path.to_owned(), extents: Vec::new(), fingerprint: 0, is_verified: false };
        for entry in fs::read_dir(path).map_err(&to_error)? {
            let name = entry.map_err(&to_error)?.file_name().to_string_lossy().into_owned();
            if name != PROGRESS_FILE && !name.starts_with('.') {
                directory.add_file(&name).map_err(ArchiveError::for_file(&path.join(&name)))?;
            }
        }
        if let Some(expected_files) = progress.and_then(|progress| progress.files) {
            directory.verify_files(&expected_files)?;
            directory.is_verified = true;
        }
        if directory.extents.is_empty() {
            return Err(to_error(io::Error::other("the directory holds no pages")));
        }
        Ok(directory)
    }

    fn verify_files(&self, expected_files: &FileSummaries) -> Result<(), ArchiveError> {
        let files = self.summarize_files().map_err(ArchiveError::for_file(&self.path))?;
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

    fn summarize_files(&self) -> io::Result<FileSummaries> {
        let stripes = Mutex::new(self.extents.iter().copied().flat_map(Extent::split_stripes));
        let take_stripe = || stripes.lock().expect("no reader panics").next();
        let files = Mutex::new(FileSummaries::new());
        let read_stripes = || -> io::Result<()> {
            let mut pages = Vec::new();
            while let Some(Extent { first, page_count }) = take_stripe() {
                pages.resize(page_count as usize, [0; PAGE_SIZE]);
                self.read_pages(first, &mut pages)?;
                let summary = FileSummary::from_pages(first.block, &pages);
                let mut files = files.lock().expect("no reader panics");
                files.entry(first.file.to_string()).or_default().merge(summary);
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let readers = [(); READER_THREAD_COUNT].map(|()| scope.spawn(read_stripes));
            readers.into_iter().try_for_each(|reader| reader.join().expect("no reader panics"))
        })?;
        Ok(files.into_inner().expect("no reader panics"))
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
        let fields =
            [file_id.0 as u64, length, metadata.mtime() as u64, metadata.mtime_nsec() as u64];
        self.fingerprint ^=
            fields.iter().fold((file_id.0 >> 64) as u64, |hash, field| mix_bits(hash ^ field));
        let file = File::open(self.path.join(name))?;
        let mut offset = 0;
        while offset < length {
            let (data_start, data_end) = match seek(&file, SeekFrom::Data(offset)) {
                // The last page of a trailing hole is kept, because it sets the file's size.
                Err(Errno::NXIO) => (length - PAGE_BYTES, length),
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

impl PageSource for PageDirectory {
    fn describe(&self) -> String {
        format!("the page files with fingerprint {:016x}", self.fingerprint)
    }

    fn list_extents(&self) -> io::Result<Vec<Extent>> {
        Ok(self.extents.clone())
    }

    fn read_pages(&self, first: PageId, pages: &mut [Page]) -> io::Result<()> {
        let file = File::open(self.path.join(first.file.to_string()))?;
        file.read_exact_at(pages.as_flattened_mut(), u64::from(first.block) * PAGE_BYTES)
    }
}
