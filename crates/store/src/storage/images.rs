//! Writes page images to adjacent slots. An image's checksum is kept in the catalog, so a lost or
//! misdirected write is detected like bit rot.

use std::ops::Range;

use surgepage_format::{PAGE_SIZE, Page, compute_checksum};

use super::{AlignedBuffer, IoQueue, SlotAllocator, StoreFile, TRANSFER_BYTES};
use crate::location::Content;

pub(crate) fn get_slot_offset(slot: u32) -> u64 {
    u64::from(slot) * PAGE_SIZE as u64
}

pub(crate) struct ImageWriter {
    pub slots: SlotAllocator,
    /// The allocated slots of the next write. The first `filled_count` have an image.
    open_slots: Range<u32>,
    pub(super) filled_count: u32,
    open_buffer: AlignedBuffer,
}

impl ImageWriter {
    pub fn new(slots: SlotAllocator) -> Self {
        Self { slots, open_slots: 0..0, filled_count: 0, open_buffer: AlignedBuffer::default() }
    }

    pub fn write_image(&mut self, image: &Page, io: &mut IoQueue) -> Content {
        if self.open_slots.is_empty() {
            self.open_slots = self.slots.allocate_run((TRANSFER_BYTES / PAGE_SIZE) as u32);
        }
        if self.filled_count == 0 {
            self.open_buffer = io.take_buffer(self.open_slots.len() * PAGE_SIZE);
        }
        let slot = self.open_slots.start + self.filled_count;
        self.open_buffer.as_chunks_mut().0[self.filled_count as usize] = *image;
        self.filled_count += 1;
        if slot + 1 == self.open_slots.end {
            self.flush_images(io);
        }
        Content { slot, checksum: compute_checksum(image) }
    }

    pub fn flush_images(&mut self, io: &mut IoQueue) {
        if self.filled_count > 0 {
            self.open_buffer.truncate(self.filled_count as usize * PAGE_SIZE);
            let (offset, buffer) =
                (get_slot_offset(self.open_slots.start), std::mem::take(&mut self.open_buffer));
            io.push_shared_write(StoreFile::Images, offset, buffer);
            self.open_slots.start += std::mem::take(&mut self.filled_count);
        }
    }

    #[inline]
    pub fn get_unwritten_image<'a>(&'a self, slot: u32, io: &'a IoQueue) -> Option<&'a Page> {
        if self.open_slots.contains(&slot) {
            return self.open_buffer.as_chunks().0.get((slot - self.open_slots.start) as usize);
        }
        io.get_unwritten_bytes(StoreFile::Images, get_slot_offset(slot))?.first_chunk()
    }
}
