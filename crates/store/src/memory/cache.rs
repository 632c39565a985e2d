//! The page cache: one state of a page in each frame, evicted by a clock with use counts.
//!
//! A full cache admits a page only on its second miss within a while, so scans and pages that are
//! used once leave the cache as it is.
//!
//! The page table names the frame of a page's newest state. Records cannot be undone, so a page that
//! is read at earlier positions also gets frames for older states, which leave with the newest.
//! See `journal/design/store/older-cached-states.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use surgepage_format::{PAGE_SIZE, Page, Position};

use super::arena::{Arena, SLAB_BYTES, Slab};
use crate::BLOCK_BYTES;
use crate::catalog::{CacheHandle, Ordinal, PageTable};
use crate::prefetch::prefetch;

const FRAMES_PER_SLAB: usize = SLAB_BYTES / PAGE_SIZE;

const MAX_USE_COUNT: u8 = 3;

/// The most frames that one eviction examines.
const MAX_SWEEP_FRAMES: usize = 256;

/// Older states take a quarter of the frames, within this range.
const MIN_OLDER_STATE_COUNT: usize = 64;
const MAX_OLDER_STATE_COUNT: usize = 512;

const NO_PAGE: Ordinal = Ordinal::MAX;

#[derive(Clone, Copy)]
struct Frame {
    /// The frame includes exactly the page's records up to this position.
    position: Position,
    ordinal: Ordinal,
    use_count: u8,
    kind: FrameKind,
}

#[derive(Clone, Copy, PartialEq)]
enum FrameKind {
    /// The page has no other cached state.
    Only,
    /// The page may have older ones.
    Newest,
    Older,
}

impl Frame {
    const EMPTY: Self =
        Self { position: Position(0), ordinal: NO_PAGE, use_count: 0, kind: FrameKind::Only };
}

/// A page, and the position of one of its states.
type StateKey = (Ordinal, Position);

#[derive(Default)]
pub(crate) struct PageCache {
    slabs: Vec<Slab>,
    frames: Vec<Frame>,
    clock_hand: usize,
    miss_count: u32,
    /// The frame of each older state, and the position up to which the page is known to be the same.
    older_states: BTreeMap<StateKey, (usize, Position)>,
    /// Their keys in the order of admission, including some that have been removed.
    older_keys: VecDeque<StateKey>,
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

    /// Returns the frame from which a read at `target` should start, and the position up to which
    /// that state is known to hold. The position is after `target` if every cached state is too new.
    #[inline]
    pub fn find_state(
        &self,
        handle: CacheHandle,
        target: Position,
    ) -> Option<(CacheHandle, Position)> {
        let Frame { position, ordinal, kind, .. } = self.frames[handle.get_frame_index()?];
        if position > target
            && kind == FrameKind::Newest
            && let Some((_, &(index, end))) =
                self.older_states.range((ordinal, Position(0))..=(ordinal, target)).next_back()
        {
            return Some((CacheHandle(index as u32), end.min(target)));
        }
        Some((handle, position))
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

    /// Caches the state that a page has at all `positions`, if its newest cached state is later.
    pub fn offer_older_state(
        &mut self,
        ordinal: Ordinal,
        (positions, page): (RangeInclusive<Position>, &Page),
        table: &mut PageTable,
        arena: &mut Arena,
    ) {
        let (key, end) = ((ordinal, *positions.start()), *positions.end());
        let handle = table.get_cache_handle(ordinal);
        let Some(newest_index) =
            handle.get_frame_index().filter(|index| self.frames[*index].position > end)
        else {
            return;
        };
        if let Some((_, known_end)) = self.older_states.get_mut(&key) {
            *known_end = end.max(*known_end);
            return;
        }
        let max_count = (self.frames.len() / 4).clamp(MIN_OLDER_STATE_COUNT, MAX_OLDER_STATE_COUNT);
        let is_full = self.older_keys.len() >= max_count;
        let replaced_state = (self.older_keys.pop_front_if(|_| is_full))
            .and_then(|key| self.older_states.remove(&key));
        let index = (replaced_state.map(|(index, _)| index))
            .or_else(|| self.add_frame(arena))
            .unwrap_or_else(|| self.evict_frame(table));
        if index == newest_index {
            return;
        }
        self.frames[newest_index].kind = FrameKind::Newest;
        self.frames[index] =
            Frame { position: key.1, ordinal, use_count: 0, kind: FrameKind::Older };
        self.older_states.insert(key, (index, end));
        self.older_keys.push_back(key);
        arena.memory[self.get_frame_offset(index)..][..PAGE_SIZE].copy_from_slice(page);
    }

    /// Removes the cached states of a page that precede `position`.
    #[inline]
    pub fn remove_older_page(
        &mut self,
        ordinal: Ordinal,
        position: Position,
        table: &mut PageTable,
    ) {
        let Some(index) = table.get_cache_handle(ordinal).get_frame_index() else { return };
        if self.frames[index].position < position {
            self.clear_frame(index, table);
        } else if self.frames[index].kind == FrameKind::Newest {
            self.remove_older_states(ordinal, position);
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
        let index = if let Some(index) = self.add_frame(arena) {
            index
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

    /// Returns the index of a new frame, unless the cache is full.
    fn add_frame(&mut self, arena: &mut Arena) -> Option<usize> {
        let index = self.frames.len();
        if index == self.slabs.len() * FRAMES_PER_SLAB {
            if arena.get_used_count() >= arena.max_used_count {
                return None;
            }
            self.slabs.push(arena.take_slab());
        }
        self.frames.push(Frame::EMPTY);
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
        let Frame { position, ordinal, kind, .. } =
            std::mem::replace(&mut self.frames[index], Frame::EMPTY);
        if kind == FrameKind::Older {
            self.older_states.remove(&(ordinal, position));
        } else if ordinal != NO_PAGE {
            table.set_cache_handle(ordinal, CacheHandle::UNCACHED);
        }
        if kind == FrameKind::Newest {
            self.remove_older_states(ordinal, Position::MAX);
        }
    }

    /// Empties the frames of the page's older states that precede `position`.
    fn remove_older_states(&mut self, ordinal: Ordinal, position: Position) {
        let keys = (ordinal, Position(0))..(ordinal, position);
        for (_, (index, _)) in self.older_states.extract_if(keys, |_, _| true) {
            self.frames[index] = Frame::EMPTY;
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
