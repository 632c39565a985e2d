//! Import records, which carry a base backup's pages in the log below its first WAL record.
//!
//! A record is a marker that no WAL record or page starts with, a version (`u16`), the image's
//! length (`u16`), the page id, the image, and zeros up to a multiple of 8 bytes. An image shorter
//! than a page is an LZ4 block.

use surgepage_format::{PAGE_SIZE, Page, PageId};

use crate::bytes::{Fields, Result, check_field};
use crate::image::{LZ4, PageImage};

pub(crate) const IMPORT_MARKER: [u8; 4] = [0xff; 4];
const VERSION: u16 = 1;
const HEADER_BYTES: usize = 8 + PageId::ENCODED_BYTES;

/// Appends a record that sets the page `page_id` to `page`, without changing the page's LSN.
pub fn encode_import_record(batch: &mut Vec<u8>, page_id: PageId, page: &Page) {
    let compressed = lz4_flex::block::compress(page);
    let image = if compressed.len() < PAGE_SIZE { &compressed[..] } else { page };
    let end = batch.len() + (HEADER_BYTES + image.len()).next_multiple_of(8);
    batch.extend_from_slice(&IMPORT_MARKER);
    batch.extend_from_slice(&VERSION.to_le_bytes());
    batch.extend_from_slice(&(image.len() as u16).to_le_bytes());
    batch.extend_from_slice(&page_id.to_bytes());
    batch.extend_from_slice(image);
    batch.resize(end, 0);
}

/// Decodes the import record at the start of `bytes` into its page id, image and total length.
pub(crate) fn decode_import_record(bytes: &[u8]) -> Result<(PageId, PageImage<'_>, usize)> {
    let (version, image_length) = (bytes.read_u16(4)?, usize::from(bytes.read_u16(6)?));
    check_field(version == VERSION, "import record version", version)?;
    let record = bytes.get_range(0, (HEADER_BYTES + image_length).next_multiple_of(8))?;
    let image = PageImage {
        compression: if image_length < PAGE_SIZE { LZ4 } else { 0 },
        hole_offset: 0,
        hole_length: 0,
        bytes: record.get_range(HEADER_BYTES, image_length)?,
    };
    Ok((PageId::from_bytes(&record.read_array(8)?), image, record.len()))
}
