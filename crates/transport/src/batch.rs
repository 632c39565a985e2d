//! The encoded frames that a connection has yet to send.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, Bytes, BytesMut};

/// `parts`, followed by `buffer`.
#[derive(Default)]
pub(crate) struct Batch {
    /// None of them is empty.
    parts: VecDeque<Bytes>,
    part_bytes: usize,
    pub buffer: BytesMut,
}

impl Batch {
    /// Appends `parts` without copying them.
    pub fn push_parts(&mut self, parts: impl IntoIterator<Item = Bytes>) {
        let parts = [std::mem::take(&mut self.buffer).freeze()].into_iter().chain(parts);
        for part in parts.filter(|part| !part.is_empty()) {
            self.part_bytes += part.len();
            self.parts.push_back(part);
        }
    }
}

impl Buf for Batch {
    #[inline]
    fn remaining(&self) -> usize {
        self.part_bytes + self.buffer.len()
    }

    #[inline]
    fn chunk(&self) -> &[u8] {
        self.parts.front().map_or(&self.buffer, |part| part)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let chunks = self.parts.iter().map(|part| &part[..]).chain([&self.buffer[..]]);
        slices.iter_mut().zip(chunks).for_each(|(slice, chunk)| *slice = IoSlice::new(chunk));
        slices.len().min(self.parts.len() + 1)
    }

    fn advance(&mut self, mut byte_count: usize) {
        self.part_bytes = self.part_bytes.saturating_sub(byte_count);
        while let Some(part) = self.parts.pop_front_if(|part| part.len() <= byte_count) {
            byte_count -= part.len();
        }
        match self.parts.front_mut() {
            Some(part) => part.advance(byte_count),
            None => self.buffer.advance(byte_count),
        }
    }
}
