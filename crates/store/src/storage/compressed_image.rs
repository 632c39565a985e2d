//! The encoding of compressed images, several of which share a slot. See
//! `journal/design/store/fewer-disk-bytes.md`.
//!
//! | Offset | Field of an image, little-endian |
//! |---|---|
//! | 0 | `u32` checksum of the page, as in the catalog |
//! | 4 | `u16` length of the rest |
//! | 6 | The page as one LZ4 block |
//!
//! The catalog names only the block in which an image starts. The image is at that block's first
//! aligned offset that has its checksum, and ends in the same block or the next.

use std::ops::Range;

use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};
use surgepage_format::{PAGE_SIZE, Page};

use super::BLOCK_BYTES;
use crate::checksum::compute_content_checksum;

const HEADER_BYTES: usize = 6;
const ALIGNMENT_BYTES: usize = 128;

/// A page that saves less is stored raw.
const MAX_ENCODED_BYTES: usize = PAGE_SIZE * 7 / 8;

/// After this many incompressible pages in a row, each further one doubles the number of pages that
/// are not tried, up to 2 to the power of the second value.
const TOLERATED_FAILURE_COUNT: u32 = 4;
const MAX_BACKOFF_EXPONENT: u32 = 8;

#[derive(Default)]
pub(super) struct Compressor {
    output: Vec<u8>,
    failure_count: u32,
    remaining_skip_count: u32,
}

impl Compressor {
    /// Returns the encoding of `page`, unless it or the recent pages are incompressible.
    pub fn compress_page(&mut self, page: &Page, checksum: u32) -> Option<&[u8]> {
        if self.remaining_skip_count > 0 {
            self.remaining_skip_count -= 1;
            return None;
        }
        self.output.resize(HEADER_BYTES + get_maximum_output_size(PAGE_SIZE), 0);
        let (header, body) = self.output.split_at_mut(HEADER_BYTES);
        let length = compress_into(page, body).expect("the output has the maximum size");
        if HEADER_BYTES + length > MAX_ENCODED_BYTES {
            self.failure_count = self.failure_count.saturating_add(1);
            let exponent = self.failure_count.saturating_sub(TOLERATED_FAILURE_COUNT);
            self.remaining_skip_count = (1 << exponent.min(MAX_BACKOFF_EXPONENT)) - 1;
            return None;
        }
        self.failure_count = 0;
        header[..4].copy_from_slice(&checksum.to_le_bytes());
        header[4..].copy_from_slice(&(length as u16).to_le_bytes());
        Some(&self.output[..HEADER_BYTES + length])
    }
}

/// Returns where `image` can follow the earlier images in `filled`, which starts at a block and ends
/// at an aligned offset. The range also ends at an aligned offset.
pub(super) fn select_range(filled: &[u8], image: &[u8]) -> Range<usize> {
    let last_block = &filled[filled.len() - filled.len() % BLOCK_BYTES..];
    let checksum = image.first_chunk().expect("an image has a header");
    let needs_new_block = last_block.len() + image.len() > 2 * BLOCK_BYTES
        || find_header(last_block, *checksum).is_some();
    let start = filled.len().next_multiple_of(if needs_new_block { BLOCK_BYTES } else { 1 });
    start..start + image.len().next_multiple_of(ALIGNMENT_BYTES)
}

/// Fills `page` from the image with `checksum` that starts in the first of `blocks`. Returns `None`
/// if that is missing or damaged.
pub(crate) fn decompress_image(blocks: &[u8], checksum: u32, page: &mut Page) -> Option<()> {
    let offset = find_header(&blocks[..BLOCK_BYTES], checksum.to_le_bytes())?;
    let (&[.., low, high], body) = blocks[offset..].split_first_chunk::<HEADER_BYTES>()?;
    let length = decompress_into(body.get(..u16::from_le_bytes([low, high]).into())?, page).ok()?;
    (length == PAGE_SIZE && compute_content_checksum(page) == checksum).then_some(())
}

fn find_header(block: &[u8], checksum: [u8; 4]) -> Option<usize> {
    (0..block.len()).step_by(ALIGNMENT_BYTES).find(|offset| block[*offset..].starts_with(&checksum))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn image_starts_a_new_block_if_earlier_bytes_look_like_its_header() {
        let (image, mut filled) = ([7; 200], vec![0; BLOCK_BYTES + 512]);
        assert_eq!(select_range(&filled, &image), filled.len()..filled.len() + 256);
        filled[BLOCK_BYTES + ALIGNMENT_BYTES..][..4].fill(7);
        assert_eq!(select_range(&filled, &image).start, 2 * BLOCK_BYTES);
    }

    #[test]
    fn incompressible_pages_are_rarely_tried_and_compression_resumes_after_them() {
        let (mut compressor, mut page) = (Compressor::default(), [0; PAGE_SIZE]);
        fastrand::Rng::with_seed(1).fill(&mut page);
        (0..10_000).for_each(|_| assert!(compressor.compress_page(&page, 0).is_none()));
        assert!(compressor.failure_count < 60, "{} attempts", compressor.failure_count);
        assert!((0..256).any(|_| compressor.compress_page(&[0; PAGE_SIZE], 0).is_some()));
    }

    #[test]
    fn no_damaged_byte_gives_another_page() {
        let page: Page = std::array::from_fn(|index| (index * index / 5000) as u8);
        let checksum = compute_content_checksum(&page);
        let mut blocks = Compressor::default().compress_page(&page, checksum).unwrap().to_vec();
        let (length, mut output) = (blocks.len(), [0; PAGE_SIZE]);
        blocks.resize(2 * BLOCK_BYTES, 0);
        for index in 0..length {
            blocks[index] ^= 0x41;
            assert!(decompress_image(&blocks, checksum, &mut output).is_none() || output == page);
            blocks[index] ^= 0x41;
        }
        decompress_image(&blocks, checksum, &mut output).unwrap();
        assert_eq!(output, page);
    }
}
