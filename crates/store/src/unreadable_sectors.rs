//! Tells an unreadable sector, which is damage, from a disk that fails every read for a while.

use std::io;
use std::ops::Range;

use crate::storage::{AlignedBuffer, BLOCK_BYTES, BlockingIo, IoKind, MANIFEST_FILE_BYTES};
use crate::{OpenError, StoreFile};

/// `EIO`, and the `ENODATA` of a medium error.
const SECTOR_ERROR_CODES: [i32; 2] = [5, 61];

/// How often a read must fail, each time followed by a successful read of the manifest.
const ATTEMPT_COUNT: usize = 3;

/// The disk of a store that is being opened.
pub(crate) struct CheckedDisk<'a> {
    disk: &'a mut dyn BlockingIo,
    has_unreadable_sector: bool,
}

/// Runs `open` on `disk`. A sector that stays unreadable makes the store corrupt.
pub(crate) fn check_sectors<T>(
    disk: &mut dyn BlockingIo,
    open: impl FnOnce(&mut CheckedDisk) -> Result<T, OpenError>,
) -> Result<T, OpenError> {
    let mut disk = CheckedDisk { disk, has_unreadable_sector: false };
    match open(&mut disk) {
        Err(OpenError::Io(error)) if disk.has_unreadable_sector => {
            Err(OpenError::Corrupt(error.to_string()))
        }
        result => result,
    }
}

impl CheckedDisk<'_> {
    fn read_range(&mut self, file: StoreFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut attempt_count = 0;
        loop {
            self.has_unreadable_sector = false;
            let Err(error) = self.disk.run_operation(IoKind::Read, file, offset, buffer) else {
                return Ok(());
            };
            attempt_count += 1;
            self.has_unreadable_sector =
                error.raw_os_error().is_some_and(|code| SECTOR_ERROR_CODES.contains(&code))
                    && self.can_read_manifest();
            if !self.has_unreadable_sector || attempt_count == ATTEMPT_COUNT {
                let name = file.get_name();
                let message = format!("cannot read the file {name} from offset {offset}: {error}");
                return Err(io::Error::new(error.kind(), message));
            }
        }
    }

    fn can_read_manifest(&mut self) -> bool {
        let mut block = AlignedBuffer::new(BLOCK_BYTES);
        (0..MANIFEST_FILE_BYTES as u64).step_by(BLOCK_BYTES).any(|offset| {
            self.disk.run_operation(IoKind::Read, StoreFile::Manifest, offset, &mut block).is_ok()
        })
    }

    /// Each commit has two equal blocks, so one can stand in for the other.
    fn read_manifest(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        for (offset, block) in (offset..).step_by(BLOCK_BYTES).zip(buffer.chunks_mut(BLOCK_BYTES)) {
            match self.read_range(StoreFile::Manifest, offset, block) {
                Err(_) if self.has_unreadable_sector => {
                    self.read_range(StoreFile::Manifest, offset ^ BLOCK_BYTES as u64, block)?
                }
                result => result?,
            }
        }
        Ok(())
    }
}

impl BlockingIo for CheckedDisk<'_> {
    fn run_operation(
        &mut self,
        kind: IoKind,
        file: StoreFile,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        match (kind, file) {
            (IoKind::Read, StoreFile::Manifest) => self.read_manifest(offset, buffer),
            (IoKind::Read, _) => self.read_range(file, offset, buffer),
            _ => self.disk.run_operation(kind, file, offset, buffer),
        }
    }

    fn announce_journal_read(&mut self, offset: u64, byte_count: usize) {
        self.disk.announce_journal_read(offset, byte_count);
    }

    fn announce_memory_use(&mut self, addresses: Range<usize>) {
        self.disk.announce_memory_use(addresses);
    }

    fn get_length(&mut self, file: StoreFile) -> io::Result<u64> {
        self.disk.get_length(file)
    }
}
