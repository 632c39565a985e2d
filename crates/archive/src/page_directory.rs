//! Reads a directory of page files, the format of `import` and `export`.
//!
//! A file's name is its decimal file id, and block N is at offset N x 8,192. A hole in a sparse
//! file is a page that was never written. Names that start with a dot are ignored.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use surgepage_format::{FileId, PAGE_SIZE, Page, PageId, mix_bits};

use crate::export::{ExportProgress, PROGRESS_FILE};
use crate::{ArchiveError, Extent, PageSource};

const PAGE_BYTES: u64 = PAGE_SIZE as u64;

/// A validated directory of page files.
pub struct PageDirectory {
    path: PathBuf,
    extents: Vec<Extent>,
    /// A hash of the files' names, sizes and modification times.
    fingerprint: u64,
}

impl PageDirectory {
    /// Lists the pages in the directory at `path`.
    pub fn open(path: &Path) -> Result<Self, ArchiveError> {
        let to_error = ArchiveError::for_file(path);
        if let Some(progress) = ExportProgress::load(path).map_err(&to_error)?
            && progress.exported_shard_count < progress.shard_count
        {
            let reason = "the export is not complete: run it again to resume it";
            return Err(to_error(io::Error::other(reason)));
        }
        let mut directory = Self { path: path.to_owned(), extents: Vec::new(), fingerprint: 0 };
        for entry in fs::read_dir(path).map_err(&to_error)? {
            let name = entry.map_err(&to_error)?.file_name().to_string_lossy().into_owned();
            if name != PROGRESS_FILE && !name.starts_with('.') {
                directory.add_file(&name).map_err(ArchiveError::for_file(&path.join(&name)))?;
            }
        }
        if directory.extents.is_empty() {
            return Err(to_error(io::Error::other("the directory holds no pages")));
        }
        Ok(directory)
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
