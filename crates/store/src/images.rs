//! Writes page images in runs of adjacent slots. An image's checksum is kept in the catalog, so a
//! lost or misdirected write is detected like bit rot.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use surgepage_format::{PAGE_SIZE, Page, compute_checksum};

use crate::catalog::Content;
use crate::io::{AlignedBuffer, IoBuffer, IoPurpose, IoQueue, StoreFile, TRANSFER_BYTES};
use crate::slots::SlotAllocator;

pub(crate) fn get_slot_offset(slot: u32) -> u64 {
    u64::from(slot) * PAGE_SIZE as u64
}

pub(crate) struct ImageWriter {
    pub slots: SlotAllocator,
    /// The allocated slots of the next write. The first `filled_count` have an image.
    open_run: Range<u32>,
    filled_count: u32,
    open_buffer: AlignedBuffer,
    /// The runs whose writes have not completed, by first slot.
    unwritten_runs: BTreeMap<u32, Arc<AlignedBuffer>>,
    /// The slots that the catalog no longer names, but the last commit may.
    pub retired_slots: Vec<u32>,
}

impl ImageWriter {
    pub fn new(slots: SlotAllocator) -> Self {
        Self {
            slots,
            open_run: 0..0,
            filled_count: 0,
            open_buffer: AlignedBuffer::default(),
            unwritten_runs: BTreeMap::new(),
            retired_slots: Vec::new(),
        }
    }

    pub fn write_image(&mut self, image: &Page, io: &mut IoQueue) -> Content {
        if self.open_run.is_empty() {
            self.open_run = self.slots.allocate_run((TRANSFER_BYTES / PAGE_SIZE) as u32);
        }
        if self.filled_count == 0 {
            self.open_buffer = io.take_buffer(self.open_run.len() * PAGE_SIZE);
        }
        let slot = self.open_run.start + self.filled_count;
        self.open_buffer.as_chunks_mut().0[self.filled_count as usize] = *image;
        let checksum = compute_checksum(image);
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
        self.open_buffer.truncate(self.filled_count as usize * PAGE_SIZE);
        let buffer = Arc::new(std::mem::take(&mut self.open_buffer));
        self.unwritten_runs.insert(first_slot, buffer.clone());
        io.push_write(
            IoPurpose::WriteImages { first_slot },
            StoreFile::Images,
            get_slot_offset(first_slot),
            IoBuffer::Shared(buffer),
        );
        self.open_run.start += std::mem::take(&mut self.filled_count);
    }

    pub fn finish_write(&mut self, first_slot: u32) {
        self.unwritten_runs.remove(&first_slot).expect("the run was being written");
    }

    pub fn get_unwritten_image(&self, slot: u32) -> Option<&Page> {
        let (first_slot, buffer) = if self.open_run.contains(&slot) {
            (self.open_run.start, &self.open_buffer)
        } else {
            let (first_slot, buffer) = self.unwritten_runs.range(..=slot).next_back()?;
            (*first_slot, &**buffer)
        };
        buffer.as_chunks().0.get((slot - first_slot) as usize)
    }
}
