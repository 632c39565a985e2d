//! Writes a large buffer without delaying other users of the disk.
//!
//! A buffered write reaches the device all at once when it is synced, and page reads then queue
//! behind megabytes. See `journal/archive-writes.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_setfl};

/// The alignment of direct I/O.
pub const ALIGNMENT: usize = 4096;

/// The most that is queued at the device: about 0.25 ms of writing.
const CHUNK_BYTES: usize = 256 << 10;

/// Writes `bytes` at `offset`, a multiple of [`ALIGNMENT`], and pads them to the next multiple.
pub fn write_direct(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    // A file system without direct I/O refuses the flag, and then takes the same writes buffered.
    let _ = fcntl_setfl(file, OFlags::DIRECT);
    let mut allocation = vec![0; bytes.len().min(CHUNK_BYTES) + 2 * ALIGNMENT];
    let aligned_start = allocation.as_ptr().align_offset(ALIGNMENT);
    let buffer = &mut allocation[aligned_start..];
    for (chunk, offset) in bytes.chunks(CHUNK_BYTES).zip((offset..).step_by(CHUNK_BYTES)) {
        buffer[..chunk.len()].copy_from_slice(chunk);
        file.write_all_at(&buffer[..chunk.len().next_multiple_of(ALIGNMENT)], offset)?;
    }
    Ok(fcntl_setfl(file, OFlags::empty())?)
}
