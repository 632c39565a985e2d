//! Reads and writes the segment files of a `pg_wal` directory by position.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use surgepage_format::Position;
use surgepage_postgres::WalIdentity;

use crate::error::{Result, WithPath};
use crate::symbolic_links::open_without_links;

pub struct WalDirectory {
    path: PathBuf,
    identity: WalIdentity,
    /// The number, path and file of the segment that was used last.
    open_segment: Option<(u64, PathBuf, File)>,
    is_writable: bool,
}

impl WalDirectory {
    pub fn open_for_reading(data_directory: &Path, identity: WalIdentity) -> Self {
        Self {
            path: data_directory.join("pg_wal"),
            identity,
            open_segment: None,
            is_writable: false,
        }
    }

    pub fn open_for_writing(data_directory: &Path, identity: WalIdentity) -> Self {
        Self { is_writable: true, ..Self::open_for_reading(data_directory, identity) }
    }

    pub fn read_at(&mut self, mut position: Position, mut buffer: &mut [u8]) -> Result<()> {
        while !buffer.is_empty() {
            let (offset, length) = self.locate_range(position, buffer.len());
            let (_, path, file) = self.open_segment(position)?;
            file.read_exact_at(&mut buffer[..length], offset).with_path(path)?;
            (position, buffer) = (position + length as u64, &mut buffer[length..]);
        }
        Ok(())
    }

    /// Writes `bytes`, and creates missing segments at their full size.
    pub fn write_at(&mut self, mut position: Position, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let (offset, length) = self.locate_range(position, bytes.len());
            let (_, path, file) = self.open_segment(position)?;
            file.write_all_at(&bytes[..length], offset).with_path(path)?;
            (position, bytes) = (position + length as u64, &bytes[length..]);
        }
        Ok(())
    }

    /// Returns the offset of `position` in its segment, and how much of `length` fits there.
    pub fn locate_range(&self, position: Position, length: usize) -> (u64, usize) {
        let segment_bytes = u64::from(self.identity.segment_bytes);
        let offset = position.0 % segment_bytes;
        (offset, length.min((segment_bytes - offset) as usize))
    }

    pub fn get_segment_path(&self, position: Position) -> PathBuf {
        self.path.join(self.identity.format_segment_name(position))
    }

    fn open_segment(&mut self, position: Position) -> Result<&(u64, PathBuf, File)> {
        let segment_bytes = u64::from(self.identity.segment_bytes);
        let number = position.0 / segment_bytes;
        if let Some(segment) = self.open_segment.take().filter(|segment| segment.0 == number) {
            return Ok(self.open_segment.insert(segment));
        }
        let path = self.get_segment_path(position);
        let mut options = File::options();
        options.read(true).write(self.is_writable).create(self.is_writable);
        // The `pg_wal` of an imported server can be a link.
        let file = if self.is_writable {
            open_without_links(&mut options, &path)
        } else {
            options.open(&path)
        };
        let file = file.with_path(&path)?;
        if self.is_writable {
            file.set_len(segment_bytes).with_path(&path)?;
        }
        Ok(self.open_segment.insert((number, path, file)))
    }
}
