//! An open file and its blocking operations.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::fs::{FallocateFlags, OFlags, StatFs};
use rustix::io::ReadWriteFlags;

use crate::{BLOCK_BYTES, sync_directory};

/// What a request does. Requests complete in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Fills the whole buffer. Bytes past the end of the file are zero.
    Read,
    /// Writes the whole buffer.
    Write,
    /// Writes the whole buffer and makes it durable, as with `O_DSYNC`.
    DurableWrite,
    /// Makes every completed write to the file durable. It ignores the buffer and the offset.
    Sync,
    /// Reserves this many bytes at the offset and extends the file. It ignores the buffer.
    Allocate(u64),
}

impl Operation {
    pub(crate) fn is_write(self) -> bool {
        matches!(self, Self::Write | Self::DurableWrite)
    }

    pub(crate) fn is_transfer(self) -> bool {
        self == Self::Read || self.is_write()
    }
}

const TMPFS_MAGIC: u64 = 0x0102_1994;
const MIN_PREALLOCATION_BYTES: u64 = 2 << 20;
const MAX_PREALLOCATION_BYTES: u64 = 64 << 20;

/// A shared handle to a file that bypasses the page cache, unless its file system is in memory.
#[derive(Clone)]
pub struct DiskFile(Arc<OpenFile>);

/// The payload of the error with which a [`DiskFile`] fails to open.
#[derive(Debug, thiserror::Error)]
#[error("cannot open {}: {error}", path.display())]
pub struct OpenFailure {
    path: PathBuf,
    /// The error of the operating system.
    pub error: io::Error,
}

struct OpenFile {
    file: File,
    path: PathBuf,
    is_direct: bool,
    /// The end of the space that is allocated, or whose allocation has been requested.
    allocated_end: AtomicU64,
}

/// Returns whether the file system keeps its files in memory.
pub fn is_memory_backed(file_system: &StatFs) -> bool {
    file_system.f_type as u64 == TMPFS_MAGIC
}

impl DiskFile {
    /// Opens `path` for reading and writing. A missing file is created durably. It blocks.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = Self::open_with(path, File::options().read(true).write(true).create(true))?;
        if file.get_length()? == 0 {
            sync_directory(&path.with_file_name("."))?;
        }
        Ok(file)
    }

    /// Opens the existing file `path` for reading. It blocks.
    pub fn open_read_only(path: &Path) -> io::Result<Self> {
        Self::open_with(path, File::options().read(true))
    }

    fn open_with(path: &Path, options: &OpenOptions) -> io::Result<Self> {
        let open_file = || -> io::Result<OpenFile> {
            let file = crate::wait_for_descriptor(|| options.open(path))?;
            let is_direct = !is_memory_backed(&rustix::fs::fstatfs(&file)?);
            if is_direct {
                rustix::fs::fcntl_setfl(&file, OFlags::DIRECT)
                    .map_err(|error| io::Error::other(format!("O_DIRECT is refused: {error}")))?;
            }
            // A read that updates the access time can sleep on the file system's journal. The flag is
            // refused for another user's file.
            let _ =
                rustix::fs::fcntl_setfl(&file, rustix::fs::fcntl_getfl(&file)? | OFlags::NOATIME);
            let allocated_end = file.metadata()?.len().into();
            Ok(OpenFile { file, path: path.to_owned(), is_direct, allocated_end })
        };
        open_file().map(|file| Self(Arc::new(file))).map_err(|error| {
            io::Error::new(error.kind(), OpenFailure { path: path.to_owned(), error })
        })
    }

    /// Locks the file exclusively until this handle is closed and its last request has ended. It
    /// blocks, so it waits for a killed process's writes, which outlive that process in io_uring.
    pub fn acquire_lock(&self) -> io::Result<()> {
        match self.0.file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                let path = self.get_path().display();
                tracing::warn!(%path, "waiting for the lock of a file with another process's writes");
                self.0.file.lock()
            }
            result => Ok(result?),
        }
    }

    /// Returns the path with which the file was opened.
    pub fn get_path(&self) -> &Path {
        &self.0.path
    }

    /// Returns the file if its file system is in memory, where I/O needs no alignment.
    pub fn as_memory_file(&self) -> Option<&File> {
        (!self.0.is_direct).then_some(&self.0.file)
    }

    /// Returns the file's length, which includes preallocated space.
    pub fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.file.metadata()?.len())
    }

    /// Returns the space that the file takes, without its holes.
    pub fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(std::os::unix::fs::MetadataExt::blocks(&self.0.file.metadata()?) * 512)
    }

    /// Returns the space of `range` to the file system, and keeps the file's length. It blocks.
    pub fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        let length = range.end.min(self.get_length()?).saturating_sub(range.start);
        if length > 0 {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            rustix::fs::fallocate(&self.0.file, flags, range.start, length)?;
        }
        Ok(())
    }

    /// Performs a whole operation on the calling thread. It blocks.
    pub fn run_operation(
        &self,
        operation: Operation,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let mut finished_bytes = 0;
        loop {
            let (offset, range) = (offset + finished_bytes as u64, finished_bytes..buffer.len());
            let byte_count = self.run_system_call(operation, offset, buffer, range)?;
            finished_bytes = count_finished_bytes(operation, buffer, finished_bytes, byte_count)?;
            if finished_bytes == buffer.len() {
                return Ok(());
            }
        }
    }

    /// Performs one blocking call on `range` of `buffer`, and returns the bytes that it transferred.
    pub(crate) fn run_system_call(
        &self,
        operation: Operation,
        offset: u64,
        buffer: &mut (impl AsRef<[u8]> + AsMut<[u8]> + ?Sized),
        range: Range<usize>,
    ) -> io::Result<usize> {
        let file = &self.0.file;
        match operation {
            Operation::Read => {
                return Ok(rustix::io::pread(file, &mut buffer.as_mut()[range], offset)?);
            }
            Operation::Write => {
                return Ok(rustix::io::pwrite(file, &buffer.as_ref()[range], offset)?);
            }
            Operation::DurableWrite => {
                let slices = [IoSlice::new(&buffer.as_ref()[range])];
                return Ok(rustix::io::pwritev2(file, &slices, offset, ReadWriteFlags::DSYNC)?);
            }
            Operation::Sync => file.sync_data()?,
            Operation::Allocate(length) => {
                rustix::fs::fallocate(file, FallocateFlags::empty(), offset, length)?
            }
        }
        Ok(0)
    }

    /// Returns the range to allocate so that allocation stays ahead of a write to `written`.
    pub(crate) fn plan_preallocation(&self, written: Range<u64>) -> Option<Range<u64>> {
        let step_bytes = (written.end / 8).clamp(MIN_PREALLOCATION_BYTES, MAX_PREALLOCATION_BYTES);
        let allocated_end = self.0.allocated_end.load(Relaxed);
        (written.end + step_bytes / 2 > allocated_end).then(|| {
            let new_end = (written.end + step_bytes).next_multiple_of(MIN_PREALLOCATION_BYTES);
            self.0.allocated_end.store(new_end, Relaxed);
            allocated_end.max(written.start.saturating_sub(step_bytes))..new_end
        })
    }
}

impl AsRawFd for DiskFile {
    fn as_raw_fd(&self) -> RawFd {
        self.0.file.as_raw_fd()
    }
}

/// Returns how many leading bytes of `buffer` need no further system call, after one that
/// transferred `byte_count` from `start`. A read that reached the end of the file zeroes the rest.
#[inline(always)]
pub(crate) fn count_finished_bytes(
    operation: Operation,
    buffer: &mut (impl AsRef<[u8]> + AsMut<[u8]> + ?Sized),
    start: usize,
    byte_count: usize,
) -> io::Result<usize> {
    let length = buffer.as_ref().len();
    if !operation.is_transfer() || start == length {
        return Ok(length);
    }
    if operation == Operation::Read && (byte_count == 0 || !byte_count.is_multiple_of(BLOCK_BYTES))
    {
        buffer.as_mut()[start + byte_count..].fill(0);
        return Ok(length);
    }
    if byte_count == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(start + byte_count) }
}
