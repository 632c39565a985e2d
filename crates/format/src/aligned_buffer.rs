//! A heap buffer with the alignment that direct I/O requires.

use std::ops::{Deref, DerefMut};

use bytemuck::{Pod, Zeroable};

use crate::Page;

/// The alignment of every disk request's offset, length and buffer.
pub const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4096))]
struct Block([u8; BLOCK_BYTES]);

/// Bytes whose address and length are multiples of [`BLOCK_BYTES`]. They do not move when it does.
#[derive(Clone, Default)]
pub struct AlignedBuffer {
    blocks: Box<[Block]>,
    length: usize,
}

impl AlignedBuffer {
    /// Creates a buffer of zeros, with `byte_count` rounded up to [`BLOCK_BYTES`].
    pub fn new(byte_count: usize) -> Self {
        let block_count = byte_count.div_ceil(BLOCK_BYTES);
        Self { blocks: bytemuck::zeroed_slice_box(block_count), length: block_count * BLOCK_BYTES }
    }

    /// Sets the length to `byte_count`, rounded up to [`BLOCK_BYTES`]. The contents become arbitrary.
    #[inline]
    pub fn reset_length(&mut self, byte_count: usize) {
        if byte_count > self.get_capacity() {
            *self = Self::new(byte_count);
        }
        self.length = byte_count.next_multiple_of(BLOCK_BYTES);
    }

    /// Shortens the buffer to `byte_count`, rounded up to [`BLOCK_BYTES`].
    #[inline]
    pub fn truncate(&mut self, byte_count: usize) {
        self.length = self.length.min(byte_count.next_multiple_of(BLOCK_BYTES));
    }

    /// Returns the greatest length that needs no allocation.
    #[inline]
    pub fn get_capacity(&self) -> usize {
        self.blocks.len() * BLOCK_BYTES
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

impl Deref for AlignedBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.blocks)[..self.length]
    }
}

impl DerefMut for AlignedBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut bytemuck::cast_slice_mut(&mut self.blocks)[..self.length]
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
