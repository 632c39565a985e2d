//! The disk locations of images and runs, which the storage allocates and the catalog holds.

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

pub(crate) const LENGTH_BITS: u32 = 18;

/// The state of a page in one version: a stored image, or one of the constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Content {
    pub slot: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl Content {
    /// The page is unwritten or truncated.
    pub const ABSENT: Self = Self { slot: u32::MAX, checksum: 0 };
    /// The marker of a record that failed in redo.
    pub const REDO_FAILED: Self = Self { slot: u32::MAX - 1, checksum: 0 };
    /// The marker of stored data that failed its checksum.
    pub const DAMAGED: Self = Self { slot: u32::MAX - 2, checksum: 0 };

    #[inline]
    pub fn get_slot(self) -> Option<u32> {
        (self.slot < Self::DAMAGED.slot).then_some(self.slot)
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
    pub slots: Vec<u32>,
    pub run_offsets: Vec<u64>,
    pub journal_segments: Vec<u32>,
}

impl RetiredSpace {
    #[inline]
    pub fn add_image(&mut self, content: Content) {
        self.slots.extend(content.get_slot());
    }

    #[inline]
    pub fn add_run(&mut self, run: Run) {
        self.run_offsets.push(run.get_offset());
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.run_offsets.is_empty() && self.journal_segments.is_empty()
    }
}
