//! The disk locations of images and runs, which the storage allocates and the catalog holds.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use surgepage_format::{BLOCK_BYTES, PAGE_SIZE, Position};

pub(crate) const LENGTH_BITS: u32 = 18;

/// Raw images fill at most 16 TiB, and compressed ones are in the first 4 TiB.
pub(crate) const MAX_SLOT_COUNT: u64 = COMPRESSED_BIT as u64;
pub(crate) const MAX_COMPRESSED_SLOT_COUNT: u64 = (1 << 29) - 1024;

const COMPRESSED_BIT: u32 = 1 << 31;

/// The addresses from here on stand for something other than an image.
const FIRST_MARKER: u32 = u32::MAX - 255;

/// Where an image is in its file. For a raw image that is a slot. For a compressed one it is
/// [`COMPRESSED_BIT`], the index of its first block, and in bit 0 whether it has a second block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ImageAddress(pub u32);

impl ImageAddress {
    #[inline]
    pub fn from_slot(slot: u32) -> Self {
        Self(slot)
    }

    pub fn from_compressed_range(offset: u64, length: usize) -> Self {
        let (block, has_second_block) =
            (offset / BLOCK_BYTES as u64, offset as usize % BLOCK_BYTES + length > BLOCK_BYTES);
        Self(COMPRESSED_BIT | (block as u32) << 1 | u32::from(has_second_block))
    }

    /// Returns one of the 256 addresses that no image has.
    pub const fn from_marker(index: u8) -> Self {
        Self(u32::MAX - index as u32)
    }

    #[inline]
    pub fn is_compressed(self) -> bool {
        self.0 >= COMPRESSED_BIT
    }

    /// Returns the offset of the image's first block.
    #[inline]
    pub fn get_offset(self) -> u64 {
        match self.0.checked_sub(COMPRESSED_BIT) {
            Some(bits) => u64::from(bits >> 1) * BLOCK_BYTES as u64,
            None => u64::from(self.0) * PAGE_SIZE as u64,
        }
    }

    /// Returns the length of the image's blocks.
    #[inline]
    pub fn get_length(self) -> usize {
        if self.is_compressed() && self.0 & 1 == 0 { BLOCK_BYTES } else { PAGE_SIZE }
    }

    /// Returns the one or two slots that the image keeps in use.
    #[inline]
    pub fn get_slots(self) -> Range<u32> {
        let (offset, slot_bytes) = (self.get_offset(), PAGE_SIZE as u64);
        (offset / slot_bytes) as u32
            ..(offset + self.get_length() as u64).div_ceil(slot_bytes) as u32
    }
}

/// The state of a page in one version: a stored image, or one of the constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Content {
    pub address: ImageAddress,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl Content {
    /// The page is unwritten or truncated.
    pub const ABSENT: Self = Self { address: ImageAddress::from_marker(0), checksum: 0 };
    /// The marker of a record that failed in redo.
    pub const REDO_FAILED: Self = Self { address: ImageAddress::from_marker(1), checksum: 0 };
    /// The marker of stored data that failed its checksum.
    pub const DAMAGED: Self = Self { address: ImageAddress::from_marker(2), checksum: 0 };

    /// Returns the address of the image, if there is one.
    #[inline]
    pub fn get_address(self) -> Option<ImageAddress> {
        (self.address.0 < FIRST_MARKER).then_some(self.address)
    }
}

impl Default for Content {
    fn default() -> Self {
        Self::ABSENT
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    /// No record of the run is newer, and the page's next run has only newer ones that it needs.
    pub end: Position,
    /// The offset in the file, shifted left by [`LENGTH_BITS`], plus the length.
    #[serde(with = "postcard::fixint::le")]
    pub location: u64,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
    pub cost_nanos: u32,
}

impl Run {
    #[inline]
    pub fn get_offset(&self) -> u64 {
        self.location >> LENGTH_BITS
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        (self.location % (1 << LENGTH_BITS)) as usize
    }
}

/// Disk space that is waiting to become free.
#[derive(Default)]
pub(crate) struct RetiredSpace {
    pub images: Vec<ImageAddress>,
    pub run_offsets: Vec<u64>,
    pub journal_segments: Vec<u32>,
}

impl RetiredSpace {
    #[inline]
    pub fn add_image(&mut self, content: Content) {
        if let Some(address) = content.get_address() {
            self.images.push(address);
        }
    }

    #[inline]
    pub fn add_run(&mut self, run: Run) {
        self.run_offsets.push(run.get_offset());
    }

    pub fn is_empty(&self) -> bool {
        self.images.is_empty() && self.run_offsets.is_empty() && self.journal_segments.is_empty()
    }
}
