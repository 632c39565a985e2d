//! Writes page images to adjacent slots. An image's checksum is kept in the catalog, so a lost or
//! misdirected write is detected like bit rot.

use std::ops::Range;

use surgepage_format::{PAGE_SIZE, Page};

use super::compressed_image::{Compressor, decompress_image, select_range};
use super::{AlignedBuffer, ImageLifetime, IoQueue, SlotAllocator, StoreFile, TRANSFER_BYTES};
use crate::checksum::compute_content_checksum;
use crate::location::{Content, ImageAddress, MAX_COMPRESSED_SLOT_COUNT};

pub(crate) fn get_slot_offset(slot: u32) -> u64 {
    u64::from(slot) * PAGE_SIZE as u64
}

/// The next write of one lifetime, of raw or of compressed images.
#[derive(Default)]
struct Stream {
    /// The allocated slots. Their first `filled_bytes` have images.
    slots: Range<u32>,
    filled_bytes: usize,
    buffer: AlignedBuffer,
}

impl Stream {
    /// Makes sure that the stream has slots.
    #[inline]
    fn allocate_slots(&mut self, allocator: &mut SlotAllocator, lifetime: ImageLifetime) {
        if self.slots.is_empty() {
            self.slots = allocator.allocate_run((TRANSFER_BYTES / PAGE_SIZE) as u32, lifetime);
        }
    }

    /// Makes sure that the stream has slots and a buffer.
    #[inline]
    fn open_buffer(
        &mut self,
        allocator: &mut SlotAllocator,
        lifetime: ImageLifetime,
        io: &mut IoQueue,
    ) {
        self.allocate_slots(allocator, lifetime);
        if self.filled_bytes == 0 {
            self.buffer = io.take_buffer(self.slots.len() * PAGE_SIZE);
        }
    }

    /// Puts `image` at the start of `range`, with zeros around it. Returns its offset in the file.
    #[inline(always)]
    fn append_image(&mut self, image: &[u8], range: Range<usize>, io: &mut IoQueue) -> u64 {
        let offset = get_slot_offset(self.slots.start) + range.start as u64;
        self.buffer[self.filled_bytes..range.start].fill(0);
        self.buffer[range.start..][..image.len()].copy_from_slice(image);
        self.buffer[range.start + image.len()..range.end].fill(0);
        self.filled_bytes = range.end;
        if self.filled_bytes == self.buffer.len() {
            self.flush_buffer(io);
        }
        offset
    }

    fn flush_buffer(&mut self, io: &mut IoQueue) {
        if self.filled_bytes > 0 {
            let (mut buffer, slot_count) =
                (std::mem::take(&mut self.buffer), self.filled_bytes.div_ceil(PAGE_SIZE));
            buffer.truncate(slot_count * PAGE_SIZE);
            buffer[std::mem::take(&mut self.filled_bytes)..].fill(0);
            io.push_shared_write(StoreFile::Images, get_slot_offset(self.slots.start), buffer);
            self.slots.start += slot_count as u32;
        }
    }
}

pub(crate) struct ImageWriter {
    pub slots: SlotAllocator,
    /// See [`crate::StoreConfig::compresses_images`].
    compressor: Option<Compressor>,
    /// One for each [`ImageLifetime`].
    raw_streams: [Stream; 2],
    compressed_streams: [Stream; 2],
    /// The result of [`Self::find_unwritten_image`], if that image is compressed.
    decompressed_page: Box<Page>,
}

impl ImageWriter {
    pub fn new(slots: SlotAllocator, compresses_images: bool) -> Self {
        Self {
            slots,
            compressor: compresses_images.then(Compressor::default),
            raw_streams: Default::default(),
            compressed_streams: Default::default(),
            decompressed_page: Box::new([0; PAGE_SIZE]),
        }
    }

    pub fn has_buffered_images(&self) -> bool {
        self.raw_streams
            .iter()
            .chain(&self.compressed_streams)
            .any(|stream| stream.filled_bytes > 0)
    }

    pub fn write_image(
        &mut self,
        image: &Page,
        lifetime: ImageLifetime,
        io: &mut IoQueue,
    ) -> Content {
        let checksum = compute_content_checksum(image);
        let address = (self.try_write_compressed((image, checksum), lifetime, io))
            .unwrap_or_else(|| ImageAddress::from_slot(self.write_raw(image, lifetime, io)));
        Content { address, checksum }
    }

    /// Like [`Self::write_image`]. An image that is a write of its own is not copied.
    #[inline]
    pub fn write_buffer(
        &mut self,
        image: AlignedBuffer,
        lifetime: ImageLifetime,
        io: &mut IoQueue,
    ) -> Content {
        let stream = &mut self.raw_streams[lifetime as usize];
        if self.compressor.is_none() && stream.filled_bytes == 0 {
            stream.allocate_slots(&mut self.slots, lifetime);
            if stream.slots.len() == 1 && image.len() == PAGE_SIZE {
                let (slot, checksum) =
                    (std::mem::take(&mut stream.slots).start, compute_content_checksum(&image));
                io.push_shared_write(StoreFile::Images, get_slot_offset(slot), image);
                return Content { address: ImageAddress::from_slot(slot), checksum };
            }
        }
        let content = self.write_image(image.as_page(), lifetime, io);
        io.recycle_buffer(image);
        content
    }

    /// Returns the image's slot.
    #[inline]
    pub fn write_raw(&mut self, image: &Page, lifetime: ImageLifetime, io: &mut IoQueue) -> u32 {
        let stream = &mut self.raw_streams[lifetime as usize];
        stream.open_buffer(&mut self.slots, lifetime, io);
        let range = stream.filled_bytes..stream.filled_bytes + PAGE_SIZE;
        (stream.append_image(image, range, io) / PAGE_SIZE as u64) as u32
    }

    #[inline]
    fn try_write_compressed(
        &mut self,
        (page, checksum): (&Page, u32),
        lifetime: ImageLifetime,
        io: &mut IoQueue,
    ) -> Option<ImageAddress> {
        let is_addressable = self.slots.get_slot_count() < MAX_COMPRESSED_SLOT_COUNT;
        let compressor = self.compressor.as_mut().filter(|_| is_addressable)?;
        let (image, stream) = (
            compressor.compress_page(page, checksum)?,
            &mut self.compressed_streams[lifetime as usize],
        );
        let mut range = select_range(&stream.buffer[..stream.filled_bytes], image);
        if range.end > stream.buffer.len() {
            stream.flush_buffer(io);
            stream.open_buffer(&mut self.slots, lifetime, io);
            range = 0..range.len();
        }
        let (first_index, length) = (range.start / PAGE_SIZE, image.len());
        if first_index * PAGE_SIZE < stream.filled_bytes {
            self.slots.share_slot(stream.slots.start + first_index as u32);
        }
        Some(ImageAddress::from_compressed_range(stream.append_image(image, range, io), length))
    }

    pub fn flush_images(&mut self, io: &mut IoQueue) {
        let [long_lived_stream, short_lived_stream] = &mut self.raw_streams;
        long_lived_stream.flush_buffer(io);
        for stream in self.compressed_streams.iter_mut().chain([short_lived_stream]) {
            stream.flush_buffer(io);
            std::mem::take(&mut stream.slots).for_each(|slot| self.slots.free_slot(slot));
        }
    }

    /// Returns the page of `content`, if that is an image whose write has not completed.
    #[inline]
    pub fn find_unwritten_image<'a>(
        &'a mut self,
        content: Content,
        io: &'a IoQueue,
    ) -> Option<&'a Page> {
        let address = content.get_address()?;
        let streams =
            if address.is_compressed() { &self.compressed_streams } else { &self.raw_streams };
        let (slot, offset) = (address.get_slots().start, address.get_offset());
        let bytes = match streams.iter().find(|stream| stream.slots.contains(&slot)) {
            Some(stream) => {
                &stream.buffer[(offset - get_slot_offset(stream.slots.start)) as usize..]
            }
            None => io.get_unwritten_bytes(StoreFile::Images, offset)?,
        };
        if !address.is_compressed() {
            return bytes.first_chunk();
        }
        decompress_image(bytes, content.checksum, &mut self.decompressed_page)
            .expect("an image that has not left memory is intact");
        Some(&self.decompressed_page)
    }
}
