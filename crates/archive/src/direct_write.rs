//! Writes a large buffer without delaying other users of the disk.
//!
//! A buffered write reaches the device all at once when it is synced, and page reads then queue
//! behind megabytes. See `journal/design/archive/archive-writes.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_setfl, fstatfs};
use surgepage_disk::{is_memory_backed, yield_if_background};
use surgepage_format::{AlignedBuffer, BLOCK_BYTES};

/// The most that is queued at the device: about 0.25 ms of writing.
pub const CHUNK_BYTES: usize = 256 << 10;

/// The most that one system call copies into new memory. A virtual machine needs up to 0.15 ms for
/// its page faults, in which a background thread cannot yield.
const MEMORY_CHUNK_BYTES: usize = 32 << 10;

/// Writes `bytes` at `offset`, a multiple of the block size, and pads them to the next multiple.
pub fn write_direct(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    if is_memory_backed(&fstatfs(file)?) {
        return write_to_memory(file, offset, bytes);
    }
    // A file system without direct I/O refuses the flag, and then takes the same writes buffered.
    let _ = fcntl_setfl(file, OFlags::DIRECT);
    let mut buffer = AlignedBuffer::default();
    for (chunk, offset) in bytes.chunks(CHUNK_BYTES).zip((offset..).step_by(CHUNK_BYTES)) {
        buffer.reset_length(chunk.len());
        buffer[..chunk.len()].copy_from_slice(chunk);
        file.write_all_at(&buffer, offset)?;
        yield_if_background();
    }
    Ok(fcntl_setfl(file, OFlags::empty())?)
}

/// A file in memory needs no aligned copy of `bytes`.
fn write_to_memory(file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    for (chunk, offset) in
        bytes.chunks(MEMORY_CHUNK_BYTES).zip((offset..).step_by(MEMORY_CHUNK_BYTES))
    {
        file.write_all_at(chunk, offset)?;
        yield_if_background();
    }
    let padding_bytes = bytes.len().next_multiple_of(BLOCK_BYTES) - bytes.len();
    file.write_all_at(&[0; BLOCK_BYTES][..padding_bytes], offset + bytes.len() as u64)
}
