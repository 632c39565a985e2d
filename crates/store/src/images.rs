//! Writes page images in runs of adjacent slots. An image's checksum is kept in the catalog, so a
//! lost or misdirected write is detected like bit rot.

use std::ops::Range;

use hashbrown::HashMap;
use surgepage_format::{PAGE_SIZE, Page, compute_checksum};

use crate::catalog::Content;
use crate::io::{AlignedBuffer, IoPurpose, IoQueue, StoreFile, TRANSFER_BYTES};
use crate::slots::SlotAllocator;

pub(crate) fn get_slot_offset(slot: u32) -> u64 {
    u64::from(slot) * PAGE_SIZE as u64
}

pub(crate) struct ImageWriter {
    pub slots: SlotAllocator,
    /// The allocated slots of the next write. The first `filled_count` have an image.
    open_run: Range<u32>,
    filled_count: u32,
    /// The images whose writes have not completed, by slot.
    unwritten_images: HashMap<u32, AlignedBuffer>,
    /// The slots that the catalog no longer names, but the last commit may.
    pub retired_slots: Vec<u32>,
}

impl ImageWriter {
    pub fn new(slots: SlotAllocator) -> Self {
        Self {
            slots,
            open_run: 0..0,
            filled_count: 0,
            unwritten_images: HashMap::new(),
            retired_slots: Vec::new(),
        }
    }

    pub fn write_image(&mut self, image: AlignedBuffer, io: &mut IoQueue) -> Content {
        if self.open_run.is_empty() {
            self.open_run = self.slots.allocate_run((TRANSFER_BYTES / PAGE_SIZE) as u32);
        }
        let slot = self.open_run.start + self.filled_count;
        let checksum = compute_checksum(&image);
        self.unwritten_images.insert(slot, image);
        self.filled_count += 1;
        if slot + 1 == self.open_run.end {
            self.flush_run(io);
        }
        Content::Stored { slot, checksum }
    }

    pub fn flush_run(&mut self, io: &mut IoQueue) {
        if self.filled_count == 0 {
            return;
        }
        let first_slot = self.open_run.start;
        let mut buffer = io.take_buffer(self.filled_count as usize * PAGE_SIZE);
        for (slot, page) in (first_slot..).zip(buffer.chunks_exact_mut(PAGE_SIZE)) {
            page.copy_from_slice(&self.unwritten_images[&slot]);
        }
        io.push_write(
            IoPurpose::WriteImages { first_slot },
            StoreFile::Images,
            get_slot_offset(first_slot),
            buffer,
        );
        self.open_run.start += std::mem::take(&mut self.filled_count);
    }

    pub fn finish_write(&mut self, first_slot: u32, byte_count: usize, io: &mut IoQueue) {
        for slot in (first_slot..).take(byte_count / PAGE_SIZE) {
            io.recycle_buffer(
                self.unwritten_images.remove(&slot).expect("the slot was being written"),
            );
        }
    }

    pub fn get_unwritten_image(&self, slot: u32) -> Option<&Page> {
        self.unwritten_images.get(&slot).map(AlignedBuffer::as_page)
    }
}
