//! The page cache: one state of a page in each frame, evicted by a clock with use counts.
//!
//! A full cache admits a page only on its second miss within a while, so scans and pages that are
//! used once leave the cache as it is.

use surgepage_format::{PAGE_SIZE, Page};

use crate::BLOCK_BYTES;
use crate::catalog::{Ordinal, PageTable, Stamp};
use crate::memory::{Region, RegionPool};
use crate::prefetch::prefetch;

const MAX_USE_COUNT: u8 = 3;

/// The most frames that one eviction examines.
const MAX_SWEEP_FRAMES: usize = 256;

/// A page's frame index or, with the top bit set, the cache's miss count at the page's last miss.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct CacheHandle(u32);

impl CacheHandle {
    pub const UNCACHED: Self = Self(u32::MAX);
    const MISS_BIT: u32 = 1 << 31;

    fn get_frame_index(self) -> Option<usize> {
        (self.0 < Self::MISS_BIT).then_some(self.0 as usize)
    }
}

#[derive(Clone, Copy, Default)]
struct Frame {
    stamp: Stamp,
    ordinal: Option<Ordinal>,
    use_count: u8,
}

/// Whether a page that is not cached gets a frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Never,
    OnReuse,
    Always,
}

pub(crate) struct PageCache {
    slabs: Vec<Region>,
    frames: Vec<Frame>,
    frames_per_slab: usize,
    clock_hand: usize,
    miss_count: u32,
}

impl PageCache {
    pub fn new(region_bytes: usize) -> Self {
        Self {
            slabs: Vec::new(),
            frames: Vec::new(),
            frames_per_slab: region_bytes / PAGE_SIZE,
            clock_hand: 0,
            miss_count: 0,
        }
    }

    pub fn get_frame_count(&self) -> usize {
        self.frames.len()
    }

    pub fn get_metadata_bytes(&self) -> usize {
        self.frames.capacity() * size_of::<Frame>()
    }

    /// Returns the cached state of a page if `is_usable` accepts its stamp, and counts the use.
    pub fn get_page(
        &mut self,
        handle: CacheHandle,
        is_usable: impl FnOnce(Stamp) -> bool,
    ) -> Option<(Stamp, &Page)> {
        let index = handle.get_frame_index()?;
        let frame = &mut self.frames[index];
        let stamp = Some(frame.stamp).filter(|stamp| is_usable(*stamp))?;
        frame.use_count = (frame.use_count + 1).min(MAX_USE_COUNT);
        Some((stamp, self.get_frame_bytes(index)))
    }

    /// Returns the stamp of a page's cached state, or the default without one.
    pub fn get_stamp(&self, handle: CacheHandle) -> Stamp {
        handle.get_frame_index().map(|index| self.frames[index].stamp).unwrap_or_default()
    }

    /// Starts to load a frame's metadata, and the address translations of its bytes.
    #[inline]
    pub fn prefetch_frame(&self, handle: CacheHandle) {
        if let Some(index) = handle.get_frame_index() {
            prefetch(&self.frames[index]);
            let offset = index % self.frames_per_slab * PAGE_SIZE;
            let bytes = &self.slabs[index / self.frames_per_slab][offset..][..PAGE_SIZE];
            bytes.iter().step_by(BLOCK_BYTES).for_each(prefetch);
        }
    }

    /// Caches a state of a page, unless a newer one is cached or `admission` refuses it.
    pub fn offer_page(
        &mut self,
        ordinal: Ordinal,
        (stamp, page): (Stamp, &Page),
        admission: Admission,
        table: &mut PageTable,
        regions: &mut RegionPool,
    ) {
        let index = match table.get_cache_handle(ordinal).get_frame_index() {
            Some(index) if self.frames[index].stamp.position >= stamp.position => return,
            Some(index) => index,
            None => match self.admit_page(ordinal, admission, table, regions) {
                Some(index) => index,
                None => return,
            },
        };
        self.frames[index].stamp = stamp;
        *self.get_frame_bytes(index) = *page;
    }

    /// Removes the cached state of a page if `is_stale` accepts its stamp.
    pub fn remove_page(
        &mut self,
        ordinal: Ordinal,
        table: &mut PageTable,
        is_stale: impl FnOnce(Stamp) -> bool,
    ) {
        if let Some(index) = table.get_cache_handle(ordinal).get_frame_index()
            && is_stale(self.frames[index].stamp)
        {
            self.clear_frame(index, table);
        }
    }

    /// Evicts one slab of frames and returns its memory to `regions`. Returns whether there was one.
    pub fn release_slab(&mut self, table: &mut PageTable, regions: &mut RegionPool) -> bool {
        let Some(slab) = self.slabs.pop() else {
            return false;
        };
        regions.return_region(slab);
        let frame_count = self.slabs.len() * self.frames_per_slab;
        for index in frame_count..self.frames.len() {
            self.clear_frame(index, table);
        }
        self.frames.truncate(frame_count);
        true
    }

    fn admit_page(
        &mut self,
        ordinal: Ordinal,
        admission: Admission,
        table: &mut PageTable,
        regions: &mut RegionPool,
    ) -> Option<usize> {
        if admission == Admission::Never {
            return None;
        }
        if self.frames.len() == self.slabs.len() * self.frames_per_slab && regions.has_room() {
            self.slabs.push(regions.take_region());
        }
        let index = if self.frames.len() < self.slabs.len() * self.frames_per_slab {
            self.frames.push(Frame::default());
            self.frames.len() - 1
        } else if !self.frames.is_empty()
            && (self.record_miss(ordinal, table) || admission == Admission::Always)
        {
            self.evict_frame(table)
        } else {
            return None;
        };
        self.frames[index].ordinal = Some(ordinal);
        table.set_cache_handle(ordinal, CacheHandle(index as u32));
        Some(index)
    }

    /// Returns whether fewer misses than there are frames have passed since the page's last one.
    fn record_miss(&mut self, ordinal: Ordinal, table: &mut PageTable) -> bool {
        self.miss_count = self.miss_count.wrapping_add(1);
        let previous = table.get_cache_handle(ordinal);
        table.set_cache_handle(ordinal, CacheHandle(self.miss_count | CacheHandle::MISS_BIT));
        let distance = self.miss_count.wrapping_sub(previous.0) & !CacheHandle::MISS_BIT;
        previous != CacheHandle::UNCACHED && distance as usize <= self.frames.len()
    }

    fn evict_frame(&mut self, table: &mut PageTable) -> usize {
        for _ in 0..MAX_SWEEP_FRAMES {
            self.clock_hand = (self.clock_hand + 1) % self.frames.len();
            let frame = &mut self.frames[self.clock_hand];
            if frame.use_count == 0 {
                break;
            }
            frame.use_count -= 1;
        }
        self.clear_frame(self.clock_hand, table);
        self.clock_hand
    }

    fn clear_frame(&mut self, index: usize, table: &mut PageTable) {
        if let Some(ordinal) = std::mem::take(&mut self.frames[index]).ordinal {
            table.set_cache_handle(ordinal, CacheHandle::UNCACHED);
        }
    }

    fn get_frame_bytes(&mut self, index: usize) -> &mut Page {
        &mut self.slabs[index / self.frames_per_slab].as_chunks_mut().0
            [index % self.frames_per_slab]
    }
}
