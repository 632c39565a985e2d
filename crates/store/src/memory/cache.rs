//! The page cache: one state of a page in each frame, evicted by a clock with use counts.
//!
//! A full cache admits a page only on its second miss within a while, so scans and pages that are
//! used once leave the cache as it is.

use surgepage_format::{PAGE_SIZE, Page, Position};

use super::arena::{Arena, SLAB_BYTES, Slab};
use crate::BLOCK_BYTES;
use crate::catalog::{CacheHandle, Ordinal, PageTable};
use crate::prefetch::prefetch;

const FRAMES_PER_SLAB: usize = SLAB_BYTES / PAGE_SIZE;

const MAX_USE_COUNT: u8 = 3;

/// The most frames that one eviction examines.
const MAX_SWEEP_FRAMES: usize = 256;

const NO_PAGE: Ordinal = Ordinal::MAX;

#[derive(Clone, Copy)]
struct Frame {
    /// The frame includes exactly the page's records up to this position.
    position: Position,
    ordinal: Ordinal,
    use_count: u8,
}

impl Frame {
    const EMPTY: Self = Self { position: Position(0), ordinal: NO_PAGE, use_count: 0 };
}

#[derive(Default)]
pub(crate) struct PageCache {
    slabs: Vec<Slab>,
    frames: Vec<Frame>,
    clock_hand: usize,
    miss_count: u32,
}

impl PageCache {
    pub fn get_frame_count(&self) -> usize {
        self.frames.len()
    }

    pub fn get_metadata_bytes(&self) -> usize {
        self.frames.capacity() * size_of::<Frame>()
    }

    /// Returns the position of a page's cached state.
    #[inline]
    pub fn get_position(&self, handle: CacheHandle) -> Option<Position> {
        Some(self.frames[handle.get_frame_index()?].position)
    }

    /// Returns the state of a cached page, and counts the use.
    #[inline]
    pub fn use_page<'a>(&mut self, handle: CacheHandle, arena: &'a Arena) -> &'a Page {
        let index = handle.get_frame_index().expect("the page is cached");
        let frame = &mut self.frames[index];
        frame.use_count = (frame.use_count + 1).min(MAX_USE_COUNT);
        arena.memory[self.get_frame_offset(index)..].first_chunk().expect("a frame holds a page")
    }

    /// Starts to load a frame's metadata, and the address translations of its bytes.
    #[inline]
    pub fn prefetch_frame(&self, handle: CacheHandle, arena: &Arena) {
        if let Some(index) = handle.get_frame_index() {
            prefetch(&self.frames[index]);
            let bytes = &arena.memory[self.get_frame_offset(index)..][..PAGE_SIZE];
            bytes.iter().step_by(BLOCK_BYTES).for_each(prefetch);
        }
    }

    /// Caches a state of a page, unless a newer one is cached or `admission` refuses it.
    pub fn offer_page(
        &mut self,
        ordinal: Ordinal,
        (position, page): (Position, &Page),
        admission: Admission,
        table: &mut PageTable,
        arena: &mut Arena,
    ) {
        let index = match table.get_cache_handle(ordinal).get_frame_index() {
            Some(index) if self.frames[index].position >= position => return,
            Some(index) => index,
            None => match self.admit_page(ordinal, admission, table, arena) {
                Some(index) => index,
                None => return,
            },
        };
        self.frames[index].position = position;
        arena.memory[self.get_frame_offset(index)..][..PAGE_SIZE].copy_from_slice(page);
    }

    /// Removes the cached state of a page if it precedes `position`.
    #[inline]
    pub fn remove_older_page(
        &mut self,
        ordinal: Ordinal,
        position: Position,
        table: &mut PageTable,
    ) {
        if let Some(index) = table.get_cache_handle(ordinal).get_frame_index()
            && self.frames[index].position < position
        {
            self.clear_frame(index, table);
        }
    }

    /// Evicts one slab of frames and returns it to `arena`. Returns whether there was one.
    pub fn release_slab(&mut self, table: &mut PageTable, arena: &mut Arena) -> bool {
        let Some(slab) = self.slabs.pop() else {
            return false;
        };
        arena.return_slab(slab);
        let frame_count = self.slabs.len() * FRAMES_PER_SLAB;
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
        arena: &mut Arena,
    ) -> Option<usize> {
        if admission == Admission::Never {
            return None;
        }
        if self.frames.len() == self.slabs.len() * FRAMES_PER_SLAB
            && arena.get_used_count() < arena.max_used_count
        {
            self.slabs.push(arena.take_slab());
        }
        let index = if self.frames.len() < self.slabs.len() * FRAMES_PER_SLAB {
            self.frames.push(Frame::EMPTY);
            self.frames.len() - 1
        } else if !self.frames.is_empty()
            && (self.record_miss(ordinal, table) || admission == Admission::Always)
        {
            self.evict_frame(table)
        } else {
            return None;
        };
        self.frames[index].ordinal = ordinal;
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
        let ordinal = std::mem::replace(&mut self.frames[index], Frame::EMPTY).ordinal;
        if ordinal != NO_PAGE {
            table.set_cache_handle(ordinal, CacheHandle::UNCACHED);
        }
    }

    #[inline]
    fn get_frame_offset(&self, index: usize) -> usize {
        self.slabs[index / FRAMES_PER_SLAB].get_offset() + index % FRAMES_PER_SLAB * PAGE_SIZE
    }
}

/// Whether a page that is not cached gets a frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Never,
    OnReuse,
    Always,
}
