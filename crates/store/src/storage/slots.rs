//! The allocator of 8 KiB slots in the image file.
//!
//! It sweeps the file and fills the holes of its emptier extents, so writes are runs of adjacent
//! slots and no live image is ever copied. Its state is not stored: the catalog implies it.

use std::ops::Range;

use crate::location::{ImageAddress, MAX_SLOT_COUNT};

const EXTENT_SLOTS: u32 = u64::BITS;

/// Small files may have this many free slots, so that their writes are long runs too.
const MIN_SPARE_SLOTS: f64 = 1024.0;

/// [`SlotAllocator::max_spare_count`] leaves this spare fraction.
const MIN_CAPPED_SPARE_FRACTION: f64 = 0.02;

/// An extent with this many free slots, in runs of this mean length, is used before the file grows.
const MIN_PREFERRED_SLOTS: u32 = 24;
const MIN_PREFERRED_RUN_LENGTH: u32 = 4;

fn has_long_runs(extent: u64) -> bool {
    let run_count = (extent & !(extent << 1)).count_ones();
    extent.count_ones() >= MIN_PREFERRED_SLOTS.max(MIN_PREFERRED_RUN_LENGTH * run_count)
}

/// When an image is expected to be replaced. Short-lived images share extents, which then become
/// free in long runs. See `journal/design/store/slow-seconds.md`.
#[derive(Clone, Copy)]
pub(crate) enum ImageLifetime {
    Long,
    Short,
}

pub(crate) struct SlotAllocator {
    /// One bit for each slot, set if the slot is free.
    extents: Vec<u64>,
    /// How many compressed images each slot has besides its first. Missing elements are 0.
    share_counts: Vec<u8>,
    /// Extents whose free slots came to form long runs. The sweep may have used some of them since.
    preferred_extents: Vec<u32>,
    /// One for each [`ImageLifetime`].
    current_extents: [usize; 2],
    sweep_extent: usize,
    free_count: u64,
    spare_fraction: f64,
    /// Caps the free slots that `spare_fraction` allows.
    pub max_spare_count: u64,
}

impl SlotAllocator {
    pub fn new(spare_fraction: f64) -> Self {
        Self {
            extents: vec![u64::MAX],
            share_counts: Vec::new(),
            preferred_extents: Vec::new(),
            current_extents: [0; 2],
            sweep_extent: 0,
            free_count: EXTENT_SLOTS.into(),
            spare_fraction,
            max_spare_count: u64::MAX,
        }
    }

    pub fn set_spare_fraction(&mut self, spare_fraction: f64) {
        self.spare_fraction = spare_fraction;
    }

    pub fn get_slot_count(&self) -> u64 {
        self.extents.len() as u64 * u64::from(EXTENT_SLOTS)
    }

    pub fn get_free_count(&self) -> u64 {
        self.free_count
    }

    pub fn is_free(&self, slot: u32) -> bool {
        self.extents[(slot / EXTENT_SLOTS) as usize] & 1 << (slot % EXTENT_SLOTS) != 0
    }

    /// Returns the slot after the last used one.
    pub fn find_used_end(&self) -> u32 {
        self.extents.iter().rposition(|extent| *extent != u64::MAX).map_or(0, |index| {
            (index as u32 + 1) * EXTENT_SLOTS - self.extents[index].leading_ones()
        })
    }

    /// Returns the first run of free slots from `first_slot`, within one extent.
    pub fn find_free_run(&self, first_slot: u32) -> Option<Range<u32>> {
        (first_slot / EXTENT_SLOTS..self.extents.len() as u32).find_map(|index| {
            let slot = first_slot.max(index * EXTENT_SLOTS);
            let free_bits = self.extents[index as usize] >> (slot % EXTENT_SLOTS);
            let start = slot + free_bits.trailing_zeros();
            Some(start..start + free_bits.checked_shr(start - slot)?.trailing_ones())
        })
    }

    /// Marks `slot` as used during recovery. Returns whether it was free.
    #[inline]
    pub fn claim_slot(&mut self, slot: u32) -> bool {
        while self.get_slot_count() <= slot.into() {
            self.add_extent();
        }
        let (extent, bit) = self.locate_slot(slot);
        let was_free = *extent & bit != 0;
        *extent &= !bit;
        self.free_count -= u64::from(was_free);
        was_free
    }

    /// Marks the image's slots as used during recovery. Returns `false` if a raw image's was in use.
    #[inline]
    pub fn claim_image(&mut self, address: ImageAddress) -> bool {
        if !address.is_compressed() {
            return self.claim_slot(address.get_slots().start);
        }
        for slot in address.get_slots() {
            if !self.claim_slot(slot) {
                self.share_slot(slot);
            }
        }
        true
    }

    /// Counts one more compressed image in a used `slot`.
    pub fn share_slot(&mut self, slot: u32) {
        self.share_counts.resize(self.share_counts.len().max(slot as usize + 1), 0);
        self.share_counts[slot as usize] += 1;
    }

    /// Returns how many images keep `slot` in use.
    pub fn count_images(&self, slot: u32) -> usize {
        let share_count = self.share_counts.get(slot as usize).copied().unwrap_or(0);
        usize::from(!self.is_free(slot)) + usize::from(share_count)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.share_counts.len()
    }

    /// Frees the image's slots that no other image shares.
    #[inline]
    pub fn free_image(&mut self, address: ImageAddress) {
        for slot in address.get_slots() {
            match self.share_counts.get_mut(slot as usize) {
                Some(count @ 1..) => *count -= 1,
                _ => self.free_slot(slot),
            }
        }
    }

    pub fn free_slot(&mut self, slot: u32) {
        let (extent, bit) = self.locate_slot(slot);
        assert_eq!(*extent & bit, 0, "image slot {slot} is freed twice");
        *extent |= bit;
        if has_long_runs(*extent) && !has_long_runs(*extent & !bit) {
            self.preferred_extents.push(slot / EXTENT_SLOTS);
        }
        self.free_count += 1;
    }

    /// Allocates between 1 and `max_length` adjacent slots. `max_length` is below 64.
    pub fn allocate_run(&mut self, max_length: u32, lifetime: ImageLifetime) -> Range<u32> {
        let mut index = self.current_extents[lifetime as usize];
        while self.extents[index] == 0 {
            index = self.select_extent();
        }
        self.current_extents[lifetime as usize] = index;
        let extent = &mut self.extents[index];
        let first_bit = extent.trailing_zeros();
        let length = (*extent >> first_bit).trailing_ones().min(max_length);
        *extent &= !(((1 << length) - 1) << first_bit);
        self.free_count -= u64::from(length);
        let first_slot = index as u32 * EXTENT_SLOTS + first_bit;
        first_slot..first_slot + length
    }

    fn select_extent(&mut self) -> usize {
        if let Some(index) = self.preferred_extents.pop() {
            return index as usize;
        }
        let used_count = (self.get_slot_count() - self.free_count) as f64;
        let max_count = (self.max_spare_count as f64).max(used_count * MIN_CAPPED_SPARE_FRACTION);
        if (self.free_count as f64)
            < (used_count * self.spare_fraction).min(max_count).max(MIN_SPARE_SLOTS)
        {
            return self.add_extent();
        }
        let mean_free_count = self.free_count.div_ceil(self.extents.len() as u64);
        loop {
            self.sweep_extent = (self.sweep_extent + 1) % self.extents.len();
            if u64::from(self.extents[self.sweep_extent].count_ones()) >= mean_free_count {
                return self.sweep_extent;
            }
        }
    }

    fn add_extent(&mut self) -> usize {
        self.extents.push(u64::MAX);
        assert!(
            self.get_slot_count() <= MAX_SLOT_COUNT,
            "a worker's image file is limited to 16 TiB"
        );
        self.free_count += u64::from(EXTENT_SLOTS);
        self.extents.len() - 1
    }

    fn locate_slot(&mut self, slot: u32) -> (&mut u64, u64) {
        (&mut self.extents[(slot / EXTENT_SLOTS) as usize], 1 << (slot % EXTENT_SLOTS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_does_not_grow_while_whole_stripes_are_rewritten() {
        let mut slots = SlotAllocator::new(0.5);
        assert!((0..64_000).all(|slot| slots.claim_slot(slot)));
        for stripe in (0..2000).map(|index| index * 7 % 2000) {
            (32 * stripe..32 * stripe + 32).for_each(|slot| slots.free_slot(slot));
            assert_eq!(slots.allocate_run(32, ImageLifetime::Long).len(), 32);
        }
        assert_eq!(slots.get_slot_count(), 64_000);
    }
}
