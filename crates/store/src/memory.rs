//! The equal-sized memory regions that the journal and the page cache share.

use memmap2::{Advice, MmapMut};
use surgepage_format::PAGE_SIZE;

use crate::{BLOCK_BYTES, Store};

/// A journal segment in memory, or a slab of cache frames.
pub(crate) type Region = MmapMut;

/// Regions move between the journal and the cache through this pool, so a store at its memory
/// limit takes no page faults.
pub(crate) struct RegionPool {
    region_bytes: usize,
    idle_regions: Vec<Region>,
    /// The regions that exist, idle ones included.
    pub region_count: usize,
    /// How many regions fit in the memory limit beside the index.
    pub max_region_count: usize,
    /// See [`Store::set_max_evictable_bytes`].
    pub max_bytes: u64,
}

impl RegionPool {
    pub fn new(region_bytes: usize) -> Self {
        Self {
            region_bytes,
            idle_regions: Vec::new(),
            region_count: 0,
            max_region_count: 0,
            max_bytes: u64::MAX,
        }
    }

    pub fn has_room(&self) -> bool {
        self.region_count - self.idle_regions.len() < self.max_region_count
    }

    /// Returns a region with arbitrary contents, even past the limit. A new one has small pages,
    /// whose faults are spread over its use.
    pub fn take_region(&mut self) -> Region {
        self.idle_regions.pop().unwrap_or_else(|| self.map_region(Advice::NoHugePage))
    }

    fn map_region(&mut self, advice: Advice) -> Region {
        self.region_count += 1;
        let region = MmapMut::map_anon(self.region_bytes).expect("out of memory");
        // A kernel without transparent huge pages refuses the advice, which only costs speed.
        let _ = region.advise(advice);
        region
    }

    pub fn return_region(&mut self, region: Region) {
        self.idle_regions.push(region);
    }

    /// Returns an idle region to the kernel. Returns whether there was one.
    pub fn free_idle_region(&mut self) -> bool {
        let was_freed = self.idle_regions.pop().is_some();
        self.region_count -= usize::from(was_freed);
        was_freed
    }
}

impl Store {
    /// Returns the memory of the resident journal and the page cache.
    pub fn get_evictable_bytes(&self) -> u64 {
        (self.regions.region_count * self.regions.region_bytes) as u64
    }

    /// Returns whether the journals alone exceed the memory limit while a write is unfinished. One
    /// slow write keeps every later segment resident, however fast the later writes complete.
    pub(crate) fn is_eviction_overdue(&self) -> bool {
        self.journal.resident_count + self.history.resident_count > self.regions.max_region_count
            && self.io.unfinished_write_bytes > 0
    }

    /// Caps [`Self::get_evictable_bytes`], for a caller that measures the rest of the process.
    pub fn set_max_evictable_bytes(&mut self, max_bytes: u64) {
        self.regions.max_bytes = max_bytes;
    }

    /// Faults in one huge page ahead of its use, until the store has as much memory as pages or
    /// is at its limit. Returns whether it did.
    ///
    /// In a virtual machine this can take 6 ms, so call it only while no client reads. See
    /// `journal/page-faults.md`.
    pub fn prefault_region(&mut self) -> bool {
        let regions = &mut self.regions;
        let useful_count =
            self.ingest.present_page_count as usize * PAGE_SIZE / regions.region_bytes;
        if regions.region_count >= useful_count.min(regions.max_region_count) {
            return false;
        }
        let mut region = regions.map_region(Advice::HugePage);
        region.iter_mut().step_by(BLOCK_BYTES).for_each(|byte| *byte = 0);
        regions.return_region(region);
        true
    }
}
