//! Reads the WAL that a backup contains, in batches of whole records.

use std::path::Path;

use bytes::{Bytes, BytesMut};
use surgepage_format::Position;
use surgepage_postgres::{WalCutter, WalError};

use crate::control_file::ControlFile;
use crate::error::Result;
use crate::wal_directory::WalDirectory;

const BATCH_BYTES: usize = 16 << 20;

pub struct BackupWal {
    directory: WalDirectory,
    cutter: WalCutter,
    /// The WAL from the cutter's position on.
    buffer: BytesMut,
}

impl BackupWal {
    pub fn new(data_directory: &Path, control_file: &ControlFile) -> Self {
        let identity = control_file.get_identity();
        Self {
            directory: WalDirectory::open_for_reading(data_directory, identity),
            cutter: WalCutter::new(identity, control_file.get_redo_start()),
            buffer: BytesMut::new(),
        }
    }

    /// Returns the next batch and its start, or `None` at the end of the valid WAL.
    pub fn read_batch(&mut self) -> Result<Option<(Position, Bytes)>> {
        let start = self.cutter.get_position();
        loop {
            match self.cutter.cut_batch(&self.buffer, BATCH_BYTES) {
                Ok(0) => {}
                Ok(length) => return Ok(Some((start, self.buffer.split_to(length).freeze()))),
                // A standby can copy a recycled segment before it has received the padding.
                Err(_) if self.cutter.clear_padding(&mut self.buffer) => continue,
                Err(WalError::Corrupt { .. }) => return Ok(None),
                Err(error) => return Err(error.into()),
            }
            let buffered_bytes = self.buffer.len();
            let position = start + buffered_bytes as u64;
            if !self.directory.get_segment_path(position).exists() {
                return Ok(None);
            }
            let (_, length) = self.directory.locate_range(position, BATCH_BYTES);
            self.buffer.resize(buffered_bytes + length, 0);
            self.directory.read_at(position, &mut self.buffer[buffered_bytes..])?;
        }
    }
}

/// Returns the WAL that precedes the redo start in its segment, if there is any, and its start.
/// Physical replication sends whole segments.
pub fn read_segment_prefix(
    data_directory: &Path,
    control_file: &ControlFile,
) -> Result<Option<(Position, Bytes)>> {
    let (identity, redo_start) = (control_file.get_identity(), control_file.get_redo_start());
    let start = identity.get_segment_start(redo_start);
    let mut prefix = vec![0; redo_start.bytes_since(start) as usize];
    WalDirectory::open_for_reading(data_directory, identity).read_at(start, &mut prefix)?;
    Ok((start < redo_start).then(|| (start, prefix.into())))
}
