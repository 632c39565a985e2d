//! The equal-sized slabs of memory that record buffers and the page cache share.
//!
//! Slabs move between the two without a system call, so a store at its memory limit takes no page
//! faults.

use super::reservation::{HUGE_PAGE_BYTES, Reservation};
use crate::BLOCK_BYTES;

pub(crate) const SLAB_BYTES: usize = 128 << 10;

#[derive(Clone, Copy)]
pub(crate) struct Slab(u32);

impl Slab {
    /// Returns the slab's offset in [`Arena::memory`].
    #[inline]
    pub fn get_offset(self) -> usize {
        self.0 as usize * SLAB_BYTES
    }
}

pub(crate) struct Arena {
    /// Only the slabs that are in use or idle occupy memory.
    pub memory: Reservation,
    /// The slabs from this index on have never been used.
    created_count: usize,
    idle_slabs: Vec<Slab>,
    /// The slabs whose memory the kernel has taken back.
    released_slabs: Vec<Slab>,
    /// How many slabs may be in use.
    pub max_used_count: usize,
}

impl Arena {
    pub fn new(memory: Reservation) -> Self {
        Self {
            memory,
            created_count: 0,
            idle_slabs: Vec::new(),
            released_slabs: Vec::new(),
            max_used_count: 0,
        }
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.max_used_count * SLAB_BYTES
    }

    pub fn get_resident_count(&self) -> usize {
        self.created_count - self.released_slabs.len()
    }

    pub fn get_used_count(&self) -> usize {
        self.get_resident_count() - self.idle_slabs.len()
    }

    /// Returns a slab with arbitrary contents, even past the limit.
    pub fn take_slab(&mut self) -> Slab {
        self.idle_slabs.pop().or_else(|| self.released_slabs.pop()).unwrap_or_else(|| {
            self.created_count += 1;
            Slab(self.created_count as u32 - 1)
        })
    }

    pub fn return_slab(&mut self, slab: Slab) {
        self.idle_slabs.push(slab);
    }

    /// Gives an idle slab's memory to the kernel. Returns whether there was one.
    pub fn release_idle_slab(&mut self) -> bool {
        let Some(slab) = self.idle_slabs.pop() else { return false };
        self.memory.release_range(slab.get_offset()..slab.get_offset() + SLAB_BYTES);
        self.released_slabs.push(slab);
        true
    }

    /// Faults in the new slabs up to the end of a huge page, unless that makes more than
    /// `max_slab_count`. Returns whether it did.
    pub fn prefault_huge_page(&mut self, max_slab_count: usize) -> bool {
        let start = self.created_count * SLAB_BYTES;
        let end = (start + 1).next_multiple_of(HUGE_PAGE_BYTES);
        if end / SLAB_BYTES > max_slab_count.min(self.max_used_count) {
            return false;
        }
        self.memory.use_huge_pages(true);
        self.memory[start..end].iter_mut().step_by(BLOCK_BYTES).for_each(|byte| *byte = 0);
        self.memory.use_huge_pages(false);
        self.idle_slabs
            .extend((self.created_count..end / SLAB_BYTES).map(|index| Slab(index as u32)));
        self.created_count = end / SLAB_BYTES;
        true
    }
}
