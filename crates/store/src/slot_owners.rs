//! Maps image slots to pending pages, so that replay can find a page's neighbors on disk.
//!
//! The table is only a hint. It is never cleared, slots may share an entry, and a restart empties
//! it. So a caller must check that the page still has that image. Where images are compressed,
//! each half of a slot has an entry.

use surgepage_format::{BLOCK_BYTES, PAGE_SIZE};

use crate::StoreConfig;
use crate::location::Content;
use crate::memory::Reservation;
use crate::ordinal::Ordinal;

/// The table takes at most this fraction of the memory limit.
const LIMIT_BYTES_PER_TABLE_BYTE: u64 = 128;

const ENTRY_BYTES: usize = size_of::<Ordinal>();

pub(crate) struct SlotOwners {
    memory: Reservation,
    /// The length of the image file that one entry stands for.
    pub unit_bytes: u64,
    /// A power of two, minus 1.
    index_mask: u64,
    /// The entries from here on have never been written, and take no memory.
    used_count: usize,
}

impl SlotOwners {
    pub fn new(config: &StoreConfig) -> std::io::Result<Self> {
        let unit_bytes = if config.compresses_images { BLOCK_BYTES } else { PAGE_SIZE } as u64;
        let max_bytes = (config.memory_limit_bytes / LIMIT_BYTES_PER_TABLE_BYTE).min(1 << 32);
        let index_mask = (1 << (max_bytes / ENTRY_BYTES as u64).max(1).ilog2()) - 1;
        Ok(Self { memory: Reservation::new(max_bytes)?, unit_bytes, index_mask, used_count: 0 })
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.used_count * ENTRY_BYTES
    }

    /// Records that the page at `ordinal` has `content`, if that is an image.
    #[inline]
    pub fn set_owner(&mut self, content: Content, ordinal: Ordinal) {
        if let Some(address) = content.get_address() {
            let index = self.get_index(address.get_offset());
            self.memory.as_chunks_mut().0[index] = ordinal.to_ne_bytes();
            self.used_count = self.used_count.max(index + 1);
        }
    }

    /// Returns a page that exists in the page table, if that has any.
    #[inline]
    pub fn get_owner(&self, offset: u64) -> Ordinal {
        Ordinal::from_ne_bytes(self.memory.as_chunks().0[self.get_index(offset)])
    }

    #[inline]
    fn get_index(&self, offset: u64) -> usize {
        (offset >> self.unit_bytes.trailing_zeros() & self.index_mask) as usize
    }
}
