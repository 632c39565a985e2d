//! Discards a log whose recovery needs a block that the disk cannot read.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use surgepage_config::ClusterConfig;
use surgepage_protocol::Epoch;

use super::reader::UnreadableEntry;
use super::{BLOCK_BYTES, LogDisk, LogFile, LogStorage, RecoveredLog, StorageError};

/// `EIO`, `ENODATA`, `EBADMSG`, `EILSEQ` and `EUCLEAN`, with which devices and file systems report
/// damage. The standard library gives them the same kind as `EMFILE`.
const MEDIA_ERROR_CODES: [i32; 5] = [5, 61, 74, 84, 117];

/// A disk whose unreadable blocks read as zeros.
struct ZeroFillingDisk(Arc<dyn LogDisk>);

impl LogDisk for ZeroFillingDisk {
    fn read_bytes(&self, file: LogFile, offset: usize, byte_count: usize) -> io::Result<Bytes> {
        let (end, next_block) = (offset + byte_count, (offset + 1).next_multiple_of(BLOCK_BYTES));
        match self.0.read_bytes(file, offset, byte_count) {
            Err(error) if !is_media_error(&error) => Err(error),
            Err(_) if end <= next_block => Ok(vec![0; byte_count].into()),
            Err(_) => {
                let middle = next_block.max((offset + byte_count / 2) / BLOCK_BYTES * BLOCK_BYTES);
                let first_half = self.read_bytes(file, offset, middle - offset)?;
                Ok([first_half, self.read_bytes(file, middle, end - middle)?].concat().into())
            }
            bytes => bytes,
        }
    }

    fn list_segment_files(&self) -> io::Result<Vec<u32>> {
        self.0.list_segment_files()
    }

    fn get_file_length(&self, file: LogFile) -> io::Result<usize> {
        self.0.get_file_length(file)
    }

    fn allocate_file(&self, file: LogFile, byte_count: usize) -> io::Result<()> {
        self.0.allocate_file(file, byte_count)
    }

    fn remove_file(&self, file: LogFile) -> io::Result<()> {
        self.0.remove_file(file)
    }

    fn write_blocks(&self, file: LogFile, offset: usize, parts: &[&[u8]]) -> io::Result<()> {
        self.0.write_blocks(file, offset, parts)
    }

    fn sync_file(&self, file: LogFile) -> io::Result<()> {
        self.0.sync_file(file)
    }

    fn read_mark(&self) -> io::Result<Vec<u8>> {
        self.0.read_mark()
    }

    fn write_mark(&self, mark: &[u8]) -> io::Result<()> {
        self.0.write_mark(mark)
    }
}

/// The payload with which a [`LogDisk`] marks a media error that has no error number of its own.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct MediaError(pub io::Error);

/// Returns whether the device failed, as opposed to the permissions or the process's resources.
pub fn is_media_error(error: &io::Error) -> bool {
    let entry = error.get_ref().and_then(|payload| payload.downcast_ref::<UnreadableEntry>());
    let error = entry.map_or(error, |entry| &entry.1);
    error.raw_os_error().is_some_and(|code| MEDIA_ERROR_CODES.contains(&code))
        || error.get_ref().is_some_and(|payload| payload.is::<MediaError>())
}

/// The readable part of a log that [`LogStorage::open`] has refused with a media error.
pub struct UnreadableLog {
    storage: Arc<LogStorage>,
    recovered: RecoveredLog,
}

impl UnreadableLog {
    /// Reads the log on `disk` without changing anything.
    pub fn open(
        disk: Arc<dyn LogDisk>,
        config: &ClusterConfig,
        segment_bytes: usize,
    ) -> Result<Self, StorageError> {
        let disk = Arc::new(ZeroFillingDisk(disk));
        let (storage, recovered) = LogStorage::open(disk, config, segment_bytes)?;
        Ok(Self { storage, recovered })
    }

    /// Returns the epoch of the readable part.
    pub fn compute_epoch(&self) -> Epoch {
        self.recovered.compute_epoch()
    }

    /// Marks the disk as stale, and removes the segment files so that their blocks are not reused.
    /// Returns the argument for [`LogStorage::skip_file_numbers`].
    pub fn discard_log(mut self) -> Result<u32, StorageError> {
        let (storage, disk) = (&self.storage, &self.storage.disk);
        let (file, intact_end) = (LogFile::Segment(0), storage.lock_catalog().origin.position);
        self.recovered.damage.get_or_insert(super::LogDamage::MissingEnd { file, intact_end });
        storage.discard_log(&mut self.recovered)?;
        // The writer would sync these files, and one of them may not open.
        storage.lock_catalog().spare_files.clear();
        // This writes the vote file. The writer starts no segment, so it needs no random seed.
        storage.start_writer(&self.recovered, 0)?;
        for number in disk.list_segment_files()? {
            disk.remove_file(LogFile::Segment(number))?;
        }
        Ok(storage.lock_catalog().next_file_number)
    }
}

impl LogStorage {
    /// Gives no new segment file a number below `next_number`, because such a path has failed.
    pub fn skip_file_numbers(&self, next_number: u32) {
        let mut catalog = self.lock_catalog();
        catalog.next_file_number = catalog.next_file_number.max(next_number);
    }
}
