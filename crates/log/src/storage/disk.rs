//! The blocking file operations that the log needs, so that a simulator can supply them.

use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The unit of every write. A power loss keeps or loses each 512-byte sector as a whole.
pub const BLOCK_BYTES: usize = surgepage_format::BLOCK_BYTES;

/// A file in a replica's data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LogFile {
    /// The term and the vote.
    Vote,
    /// A segment or a spare. Files are recycled, so the number says nothing about log order.
    Segment(u32),
}

impl fmt::Display for LogFile {
    /// Writes the file's name.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Vote => formatter.write_str("vote"),
            Self::Segment(number) => write!(formatter, "{number:08}.segment"),
        }
    }
}

/// A replica's data directory and its high-water mark.
pub trait LogDisk: Send + Sync {
    /// Returns the numbers of the segment files.
    fn list_segment_files(&self) -> io::Result<Vec<u32>>;

    /// Returns the length of `file`, which is 0 if it is missing.
    fn get_file_length(&self, file: LogFile) -> io::Result<usize>;

    /// Durably creates `file` with `byte_count` reserved bytes, keeping any existing contents.
    fn allocate_file(&self, file: LogFile, byte_count: usize) -> io::Result<()>;

    /// Removes `file`.
    fn remove_file(&self, file: LogFile) -> io::Result<()>;

    /// Reads `byte_count` bytes at any offset. Bytes past the end of the file, or of a missing
    /// file, are zero.
    fn read_bytes(&self, file: LogFile, offset: usize, byte_count: usize) -> io::Result<Bytes>;

    /// Writes `parts`, followed by zeros up to a block boundary, at the block boundary `offset`.
    fn write_blocks(&self, file: LogFile, offset: usize, parts: &[&[u8]]) -> io::Result<()>;

    /// Makes every write to `file` durable.
    fn sync_file(&self, file: LogFile) -> io::Result<()>;

    /// Reads the high-water mark, which is empty if there is none.
    fn read_mark(&self) -> io::Result<Vec<u8>>;

    /// Replaces the high-water mark. It is outside the data directory, and survives a crash of the
    /// process, but not a reboot.
    fn write_mark(&self, mark: &[u8]) -> io::Result<()>;
}
