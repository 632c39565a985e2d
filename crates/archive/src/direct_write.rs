//! Writes a large buffer without delaying other users of the disk.
//!
//! A buffered write reaches the device all at once when it is synced, and page reads then queue
//! behind megabytes. See `journal/design/archive/archive-writes.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_setfl};
use surgepage_format::AlignedBuffer;

/// The most that is queued at the device: about 0.25 ms of writing.
pub const CHUNK_BYTES: usize = 256 << 10;

/// Writes `bytes` at `offset`, a multiple of the block size, and pads them to the next multiple.
pub fn write_direct(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    // A file system without direct I/O refuses the flag, and then takes the same writes buffered.
    let _ = fcntl_setfl(file, OFlags::DIRECT);
    let mut buffer = AlignedBuffer::default();
    for (chunk, offset) in bytes.chunks(CHUNK_BYTES).zip((offset..).step_by(CHUNK_BYTES)) {
        buffer.reset_length(chunk.len());
        buffer[..chunk.len()].copy_from_slice(chunk);
        file.write_all_at(&buffer, offset)?;
    }
    Ok(fcntl_setfl(file, OFlags::empty())?)
}
