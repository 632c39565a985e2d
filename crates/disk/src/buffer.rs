//! A heap buffer with the alignment that direct I/O requires.

use std::ops::{Deref, DerefMut};

/// The alignment of every buffer address, buffer length and file offset.
pub const ALIGNMENT: usize = 4096;

#[derive(Clone, Copy)]
#[repr(C, align(4096))]
struct Block([u8; ALIGNMENT]);

/// Bytes whose address and length are multiples of [`ALIGNMENT`].
#[derive(Clone, Default)]
pub struct AlignedBuffer(Vec<Block>);

impl AlignedBuffer {
    /// Creates a zeroed buffer of `byte_count` bytes, rounded up to [`ALIGNMENT`].
    pub fn new(byte_count: usize) -> Self {
        Self(vec![Block([0; ALIGNMENT]); byte_count.div_ceil(ALIGNMENT)])
    }

    /// Sets the length to `byte_count`, rounded up to [`ALIGNMENT`]. New bytes are zero.
    pub fn resize(&mut self, byte_count: usize) {
        self.0.resize(byte_count.div_ceil(ALIGNMENT), Block([0; ALIGNMENT]));
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the blocks are contiguous, initialized bytes without padding.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() * ALIGNMENT) }
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        let length = self.0.len() * ALIGNMENT;
        // SAFETY: as in `deref`, and every bit pattern is a valid block.
        unsafe { std::slice::from_raw_parts_mut(self.0.as_mut_ptr().cast(), length) }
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
