//! Full-page images: decompression and the hole between the line pointers and the items.

use std::cell::RefCell;

use surgepage_format::{PAGE_SIZE, Page};

use crate::bytes::{Result, check_field, reject_field};

const PGLZ: u8 = 0x04;
pub(crate) const LZ4: u8 = 0x08;
const ZSTD: u8 = 0x10;
pub(crate) const COMPRESSION_MASK: u8 = PGLZ | LZ4 | ZSTD;

thread_local! {
    static ZSTD_DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// A page as the WAL stores it.
#[derive(Clone, Copy, Debug)]
pub struct PageImage<'a> {
    pub(crate) compression: u8,
    pub(crate) hole_offset: u16,
    pub(crate) hole_length: u16,
    pub(crate) bytes: &'a [u8],
}

impl PageImage<'_> {
    /// Overwrites all of `page` with the image.
    pub fn restore_page(&self, page: &mut Page) -> Result {
        let hole_start = usize::from(self.hole_offset);
        let hole_end = hole_start + usize::from(self.hole_length);
        check_field(hole_end <= PAGE_SIZE, "end of the image's hole", hole_end)?;
        let length = PAGE_SIZE - usize::from(self.hole_length);
        if self.compression == 0 {
            check_field(self.bytes.len() == length, "image length", self.bytes.len())?;
            let (head, tail) = self.bytes.split_at(hole_start);
            page[..hole_start].copy_from_slice(head);
            page[hole_end..].copy_from_slice(tail);
        } else {
            self.decompress_into(&mut page[..length])?;
            page.copy_within(hole_start..length, hole_end);
        }
        page[hole_start..hole_end].fill(0);
        Ok(())
    }

    fn decompress_into(&self, output: &mut [u8]) -> Result {
        let length = match self.compression {
            PGLZ => decompress_pglz(self.bytes, output),
            LZ4 => lz4_flex::block::decompress_into(self.bytes, output).ok(),
            ZSTD => ZSTD_DECOMPRESSOR
                .with_borrow_mut(|context| context.decompress_to_buffer(self.bytes, output).ok()),
            flags => return reject_field("image compression flags", flags),
        };
        check_field(length == Some(output.len()), "compressed image of length", self.bytes.len())
    }
}

/// Decompresses PostgreSQL's own LZ format, and returns the output's length. Each control byte
/// says which of the next eight elements are back-references and which are literal bytes.
fn decompress_pglz(input: &[u8], output: &mut [u8]) -> Option<usize> {
    let mut input = input.iter().copied();
    let mut length = 0;
    while let Some(control) = input.next() {
        for bit in 0..8 {
            let Some(first) = input.next() else { break };
            if control >> bit & 1 == 0 {
                *output.get_mut(length)? = first;
                length += 1;
                continue;
            }
            let distance = usize::from(first >> 4) << 8 | usize::from(input.next()?);
            let extra_length = if first & 0x0f == 0x0f { input.next()? } else { 0 };
            let end = length + 3 + usize::from(first & 0x0f) + usize::from(extra_length);
            if distance == 0 || end > output.len() {
                return None;
            }
            let source = length.checked_sub(distance)?;
            // A match may overlap its own output, so each step copies only what exists.
            while length < end {
                let step = (length - source).min(end - length);
                output.copy_within(source..source + step, length);
                length += step;
            }
        }
    }
    Some(length)
}
