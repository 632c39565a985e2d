//! Writes page images to adjacent slots. An image's checksum is kept in the catalog, so a lost or
//! misdirected write is detected like bit rot.

use std::ops::Range;

use surgepage_format::{PAGE_SIZE, Page};

use super::{AlignedBuffer, ImageLifetime, IoQueue, SlotAllocator, StoreFile, TRANSFER_BYTES};
use crate::checksum::compute_content_checksum;
use crate::location::Content;

pub(crate) fn get_slot_offset(slot: u32) -> u64 {
    u64::from(slot) * PAGE_SIZE as u64
}

/// The next write of one lifetime.
#[derive(Default)]
struct Stream {
    /// The allocated slots. The first `filled_count` have an image.
    slots: Range<u32>,
    filled_count: u32,
    buffer: AlignedBuffer,
}

impl Stream {
    fn flush_buffer(&mut self, io: &mut IoQueue) {
        if self.filled_count > 0 {
            self.buffer.truncate(self.filled_count as usize * PAGE_SIZE);
            let (offset, buffer) =
                (get_slot_offset(self.slots.start), std::mem::take(&mut self.buffer));
            io.push_shared_write(StoreFile::Images, offset, buffer);
            self.slots.start += std::mem::take(&mut self.filled_count);
        }
    }
}

pub(crate) struct ImageWriter {
    pub slots: SlotAllocator,
    streams: [Stream; 2],
}

impl ImageWriter {
    pub fn new(slots: SlotAllocator) -> Self {
        Self { slots, streams: Default::default() }
    }

    pub fn has_buffered_images(&self) -> bool {
        self.streams.iter().any(|stream| stream.filled_count > 0)
    }

    pub fn write_image(
        &mut self,
        image: &Page,
        lifetime: ImageLifetime,
        io: &mut IoQueue,
    ) -> Content {
        let stream = &mut self.streams[lifetime as usize];
        if stream.slots.is_empty() {
            stream.slots = self.slots.allocate_run((TRANSFER_BYTES / PAGE_SIZE) as u32, lifetime);
        }
        if stream.filled_count == 0 {
            stream.buffer = io.take_buffer(stream.slots.len() * PAGE_SIZE);
        }
        let slot = stream.slots.start + stream.filled_count;
        stream.buffer.as_chunks_mut().0[stream.filled_count as usize] = *image;
        stream.filled_count += 1;
        if slot + 1 == stream.slots.end {
            stream.flush_buffer(io);
        }
        Content { slot, checksum: compute_content_checksum(image) }
    }

    pub fn flush_images(&mut self, io: &mut IoQueue) {
        self.streams.iter_mut().for_each(|stream| stream.flush_buffer(io));
        let unused_slots = std::mem::take(&mut self.streams[ImageLifetime::Short as usize].slots);
        unused_slots.for_each(|slot| self.slots.free_slot(slot));
    }

    #[inline]
    pub fn get_unwritten_image<'a>(&'a self, slot: u32, io: &'a IoQueue) -> Option<&'a Page> {
        if let Some(stream) = self.streams.iter().find(|stream| stream.slots.contains(&slot)) {
            return stream.buffer.as_chunks().0.get((slot - stream.slots.start) as usize);
        }
        io.get_unwritten_bytes(StoreFile::Images, get_slot_offset(slot))?.first_chunk()
    }
}
