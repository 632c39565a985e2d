//! A heap buffer with the alignment that direct I/O requires.
//!
//! It is aligned inside a plain allocation. glibc cannot reuse a freed aligned block for the next
//! request of the same size, so aligned allocations fragment its heap without bound. See
//! `journal/design/store/page-server-memory.md`.

use std::ops::{Deref, DerefMut, Range};

use crate::Page;

/// The alignment of every disk request's offset, length and buffer.
pub const BLOCK_BYTES: usize = 4096;

/// Bytes whose address and length are multiples of [`BLOCK_BYTES`]. They do not move when it does.
#[derive(Default)]
pub struct AlignedBuffer {
    bytes: Box<[u8]>,
    range: Range<usize>,
}

impl AlignedBuffer {
    /// Creates a buffer of zeros, with `byte_count` rounded up to [`BLOCK_BYTES`].
    pub fn new(byte_count: usize) -> Self {
        let length = byte_count.next_multiple_of(BLOCK_BYTES);
        let bytes = vec![0; length + BLOCK_BYTES].into_boxed_slice();
        let start = bytes.as_ptr().align_offset(BLOCK_BYTES);
        Self { bytes, range: start..start + length }
    }

    /// Sets the length to `byte_count`, rounded up to [`BLOCK_BYTES`]. The contents become arbitrary.
    #[inline]
    pub fn reset_length(&mut self, byte_count: usize) {
        if byte_count > self.get_capacity() {
            *self = Self::new(byte_count);
        }
        self.range.end = self.range.start + byte_count.next_multiple_of(BLOCK_BYTES);
    }

    /// Shortens the buffer to `byte_count`, rounded up to [`BLOCK_BYTES`].
    #[inline]
    pub fn truncate(&mut self, byte_count: usize) {
        self.reset_length(byte_count.min(self.len()));
    }

    /// Returns the greatest length that needs no allocation.
    #[inline]
    pub fn get_capacity(&self) -> usize {
        self.bytes.len().saturating_sub(BLOCK_BYTES)
    }

    /// Returns the buffer's first page. It panics if the buffer is shorter.
    #[inline]
    pub fn as_page(&self) -> &Page {
        self.first_chunk().expect("the buffer holds a page")
    }

    /// The mutable form of [`Self::as_page`].
    #[inline]
    pub fn as_page_mut(&mut self) -> &mut Page {
        self.first_chunk_mut().expect("the buffer holds a page")
    }
}

impl Clone for AlignedBuffer {
    fn clone(&self) -> Self {
        let mut copy = Self::new(self.len());
        copy.copy_from_slice(self);
        copy
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[self.range.clone()]
    }
}

impl DerefMut for AlignedBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.range.clone()]
    }
}

impl AsRef<[u8]> for AlignedBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl AsMut<[u8]> for AlignedBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        self
    }
}
