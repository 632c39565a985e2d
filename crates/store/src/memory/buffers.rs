//! The allocator of record buffers, each of which holds one page's newest records side by side.
//!
//! A buffer is a block of the smallest size class that fits it, or its expected length. A block begins
//! with its page's ordinal, so compaction can move the last blocks of a class into its holes and free whole slabs.

use std::ops::Range;

use super::arena::{Arena, SLAB_BYTES, Slab};
use crate::ordinal::Ordinal;
use crate::prefetch::{CACHE_LINE_BYTES, prefetch_line};

const OWNER_BYTES: usize = size_of::<Ordinal>();
const NO_OWNER: Ordinal = Ordinal::MAX;

pub(crate) const MAX_BUFFER_BYTES: usize = SLAB_BYTES - OWNER_BYTES;

/// The block sizes are the powers of two from this one, and 1.5 times each.
const MIN_BLOCK_BYTES: usize = 64;
const CLASS_COUNT: usize = 2 * (SLAB_BYTES / MIN_BLOCK_BYTES).ilog2() as usize + 1;

/// A block's number is its slab's index in the class times this, plus its index in the slab.
const NUMBERS_PER_SLAB: u32 = (SLAB_BYTES / MIN_BLOCK_BYTES) as u32;

/// A class is compacted once its holes exceed one slab and this fraction of its blocks.
const BLOCKS_PER_TOLERATED_HOLE: usize = 16;

const MAX_COMPACTED_BLOCKS_PER_STEP: usize = 128;

/// Blocks have room for an expected length only while they fill less than this fraction of the arena.
const ARENA_BYTES_PER_RESERVED_BYTE: usize = 5;

/// [`Buffer::length_and_class`] has the index of the block's size class above this many bits.
const LENGTH_BITS: u32 = 24;

/// A page's buffer. An empty one, such as the default, has no block. Its class is then the smallest
/// one for its last length, because a page usually gets as many records as before its last replay.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Buffer {
    /// The offset of its bytes in the arena, which follows from the other fields.
    start: usize,
    block_number: u32,
    length_and_class: u32,
}

impl Buffer {
    #[inline]
    pub fn get_length(self) -> usize {
        (self.length_and_class % (1 << LENGTH_BITS)) as usize
    }

    /// Returns the greatest length that the buffer's block holds.
    #[inline]
    pub fn get_capacity(self) -> usize {
        let capacity = get_block_bytes(self.get_class_index()) - OWNER_BYTES;
        if self.get_length() > 0 { capacity } else { 0 }
    }

    #[inline]
    pub fn get_bytes(self, arena: &Arena) -> &[u8] {
        &arena.memory[self.get_range()]
    }

    /// Starts to load what the append of a short record writes.
    #[inline]
    pub fn prefetch_end(self, arena: &Arena) {
        let end = arena.memory.as_ptr().wrapping_add(self.get_range().end);
        (0..3).for_each(|index| prefetch_line(end.wrapping_add(index * CACHE_LINE_BYTES)));
    }

    #[inline]
    fn get_class_index(self) -> usize {
        (self.length_and_class >> LENGTH_BITS) as usize
    }

    #[inline]
    fn set_length(&mut self, length: usize) {
        self.length_and_class = (self.get_class_index() as u32) << LENGTH_BITS | length as u32;
    }

    #[inline]
    fn get_range(self) -> Range<usize> {
        self.start..self.start + self.get_length()
    }
}

#[inline]
fn get_class_index(buffer_bytes: usize) -> usize {
    let last_offset = (buffer_bytes + OWNER_BYTES).max(MIN_BLOCK_BYTES) - 1;
    let exponent = last_offset.ilog2();
    2 * (exponent + 1 - MIN_BLOCK_BYTES.ilog2()) as usize + (last_offset >> (exponent - 1) & 1) - 1
}

#[inline]
fn get_block_bytes(class_index: usize) -> usize {
    ((2 + class_index % 2) * MIN_BLOCK_BYTES / 2) << (class_index / 2)
}

#[inline]
fn get_owner_mut(arena: &mut Arena, block_offset: usize) -> &mut [u8; OWNER_BYTES] {
    arena.memory[block_offset..].first_chunk_mut().expect("the arena is large")
}

struct SizeClass {
    index: u32,
    block_bytes: usize,
    blocks_per_slab: u32,
    slabs: Vec<Slab>,
    /// The number after the last block that has been handed out.
    end_number: u32,
    /// Compaction leaves numbers from `end_number` on, which are skipped.
    free_numbers: Vec<u32>,
    used_count: usize,
}

impl SizeClass {
    #[inline]
    fn get_block_offset(&self, number: u32) -> usize {
        self.slabs[(number / NUMBERS_PER_SLAB) as usize].get_offset()
            + (number % NUMBERS_PER_SLAB) as usize * self.block_bytes
    }

    /// Returns the buffer of a new block.
    #[inline]
    fn allocate_block(&mut self, arena: &mut Arena, owner: Ordinal, length: usize) -> Buffer {
        let end_number = self.end_number;
        let mut free_numbers = std::iter::from_fn(|| self.free_numbers.pop());
        let free_number = free_numbers.find(|number| *number < end_number);
        let block_number = free_number.unwrap_or_else(|| self.add_block(arena));
        let offset = self.get_block_offset(block_number);
        *get_owner_mut(arena, offset) = owner.to_ne_bytes();
        self.used_count += 1;
        if let Some(&next_number) = self.free_numbers.last().filter(|next| **next < end_number) {
            let block = arena.memory.as_ptr().wrapping_add(self.get_block_offset(next_number));
            (0..3).for_each(|index| prefetch_line(block.wrapping_add(index * CACHE_LINE_BYTES)));
        }
        Buffer {
            start: offset + OWNER_BYTES,
            block_number,
            length_and_class: self.index << LENGTH_BITS | length as u32,
        }
    }

    fn add_block(&mut self, arena: &mut Arena) -> u32 {
        let next_slab_number = self.slabs.len() as u32 * NUMBERS_PER_SLAB;
        if self.end_number + NUMBERS_PER_SLAB >= next_slab_number + self.blocks_per_slab {
            self.slabs.push(arena.take_slab());
            self.end_number = next_slab_number;
        }
        self.end_number += 1;
        self.end_number - 1
    }

    #[inline]
    fn free_block(&mut self, arena: &mut Arena, buffer: Buffer) {
        *get_owner_mut(arena, buffer.start - OWNER_BYTES) = NO_OWNER.to_ne_bytes();
        self.free_numbers.push(buffer.block_number);
        self.used_count -= 1;
    }

    fn needs_compaction(&self) -> bool {
        let hole_count = self.slabs.len() * self.blocks_per_slab as usize - self.used_count;
        hole_count >= self.blocks_per_slab as usize + self.used_count / BLOCKS_PER_TOLERATED_HOLE
    }

    /// Removes the last block. If it was in use, returns its owner and its new block.
    fn remove_last_block(&mut self, arena: &mut Arena) -> Option<(Ordinal, Buffer)> {
        self.end_number -= 1;
        let (number, offset) = (self.end_number, self.get_block_offset(self.end_number));
        let owner = Ordinal::from_ne_bytes(*get_owner_mut(arena, offset));
        let moved_block = (owner != NO_OWNER).then(|| {
            let block = self.allocate_block(arena, owner, self.block_bytes - OWNER_BYTES);
            arena.memory.copy_within(offset + OWNER_BYTES..offset + self.block_bytes, block.start);
            self.used_count -= 1;
            (owner, block)
        });
        if number.is_multiple_of(NUMBERS_PER_SLAB) {
            arena.return_slab(self.slabs.pop().expect("the block was in a slab"));
            self.end_number = number
                .checked_sub(NUMBERS_PER_SLAB)
                .map_or(0, |first| first + self.blocks_per_slab);
        }
        if self.slabs.is_empty() {
            self.free_numbers = Vec::new();
        }
        moved_block
    }
}

pub(crate) struct RecordBuffers {
    classes: [SizeClass; CLASS_COUNT],
    used_bytes: usize,
    /// One bit for each class. Only a class whose bit is set can need compaction.
    unchecked_classes: u32,
}

impl RecordBuffers {
    pub fn new() -> Self {
        let classes = std::array::from_fn(|index| {
            let block_bytes = get_block_bytes(index);
            SizeClass {
                index: index as u32,
                block_bytes,
                blocks_per_slab: (SLAB_BYTES / block_bytes) as u32,
                slabs: Vec::new(),
                end_number: 0,
                free_numbers: Vec::new(),
                used_count: 0,
            }
        });
        Self { classes, used_bytes: 0, unchecked_classes: 0 }
    }

    /// Returns the size of the blocks that are in use.
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Returns whether the buffers occupy more slabs than `arena` allows, and compaction can free some.
    pub fn is_compaction_overdue(&self, arena: &Arena) -> bool {
        arena.get_used_count() > arena.max_used_count
            && self.classes.iter().map(|class| class.slabs.len()).sum::<usize>()
                > arena.max_used_count
            && self.classes.iter().any(SizeClass::needs_compaction)
    }

    /// Returns a capacity such that the buffers with a greater capacity occupy at least half of the used memory.
    pub fn find_median_capacity(&self) -> usize {
        let mut larger_bytes = 0;
        let median_class = self.classes.iter().rev().find(|class| {
            let is_below_median = 2 * larger_bytes >= self.used_bytes;
            larger_bytes += class.used_count * class.block_bytes;
            is_below_median
        });
        median_class.map_or(0, |class| class.block_bytes - OWNER_BYTES)
    }

    /// Lengthens `buffer` by `byte_count`, and returns the new bytes. If that needs another block and
    /// memory is plentiful, it has room for the buffer's last length and for `get_expected_length`.
    #[inline(always)]
    pub fn extend_buffer<'a>(
        &mut self,
        arena: &'a mut Arena,
        (owner, buffer): (Ordinal, &mut Buffer),
        byte_count: usize,
        get_expected_length: impl FnOnce() -> usize,
    ) -> &'a mut [u8] {
        let (old_length, length) = (buffer.get_length(), buffer.get_length() + byte_count);
        if length > buffer.get_capacity() {
            let has_memory =
                ARENA_BYTES_PER_RESERVED_BYTE * self.used_bytes < arena.get_limit_bytes();
            let last_length = get_block_bytes(buffer.get_class_index()) - OWNER_BYTES;
            let expected_length =
                if has_memory { get_expected_length().max(last_length) } else { 0 };
            self.move_buffer(arena, (owner, buffer), 0, length.max(expected_length));
        }
        buffer.set_length(length);
        &mut arena.memory[buffer.start + old_length..][..byte_count]
    }

    /// Removes the first `byte_count` bytes of `buffer`.
    #[inline]
    pub fn remove_prefix(
        &mut self,
        arena: &mut Arena,
        (owner, buffer): (Ordinal, &mut Buffer),
        byte_count: usize,
    ) {
        if byte_count > 0 {
            let length = buffer.get_length() - byte_count;
            self.move_buffer(arena, (owner, buffer), byte_count, length);
        }
    }

    /// Does one step of compaction, and reports each moved buffer to `relocate`, which must call
    /// the function that it gets on the owner's buffer. Returns whether there was work.
    pub fn compact_blocks(
        &mut self,
        arena: &mut Arena,
        mut relocate: impl FnMut(Ordinal, &dyn Fn(&mut Buffer)),
    ) -> bool {
        let class = loop {
            let index = self.unchecked_classes.trailing_zeros() as usize;
            match self.classes.get_mut(index) {
                None => return false,
                Some(class) if class.needs_compaction() => break class,
                Some(_) => self.unchecked_classes &= !(1 << index),
            }
        };
        let slab_count = class.slabs.len();
        for _ in 0..MAX_COMPACTED_BLOCKS_PER_STEP {
            if let Some((owner, block)) = class.remove_last_block(arena) {
                relocate(owner, &|buffer| {
                    *buffer = Buffer { length_and_class: buffer.length_and_class, ..block }
                });
            }
            if class.slabs.len() < slab_count {
                break;
            }
        }
        true
    }

    /// Moves the bytes of `buffer` from `kept_offset` on to a new block for `length`, which becomes its length.
    #[inline]
    fn move_buffer(
        &mut self,
        arena: &mut Arena,
        (owner, buffer): (Ordinal, &mut Buffer),
        kept_offset: usize,
        length: usize,
    ) {
        let old_buffer = std::mem::take(buffer);
        if length > 0 {
            let class = &mut self.classes[get_class_index(length)];
            self.used_bytes += class.block_bytes;
            *buffer = class.allocate_block(arena, owner, length);
        } else {
            buffer.length_and_class =
                (get_class_index(old_buffer.get_length()) as u32) << LENGTH_BITS;
        }
        if kept_offset < old_buffer.get_length() {
            let Range { start, end } = old_buffer.get_range();
            arena.memory.copy_within(start + kept_offset..end, buffer.start);
        }
        if old_buffer.get_length() > 0 {
            let class = &mut self.classes[old_buffer.get_class_index()];
            self.used_bytes -= class.block_bytes;
            self.unchecked_classes |= 1 << class.index;
            class.free_block(arena, old_buffer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_length_gets_the_smallest_class_that_fits() {
        let classes = RecordBuffers::new().classes;
        for length in 1..=MAX_BUFFER_BYTES {
            let expected =
                classes.iter().position(|class| class.block_bytes >= length + OWNER_BYTES);
            assert_eq!(Some(get_class_index(length)), expected);
        }
    }

    #[test]
    fn buffers_keep_their_bytes_through_growth_and_compaction() {
        let (mut arena, mut allocator) =
            (Arena::new(crate::memory::Reservation::new(0).unwrap()), RecordBuffers::new());
        arena.max_used_count = 200;
        let mut buffers = vec![(Buffer::default(), Vec::new()); 6000];
        let mut random = fastrand::Rng::with_seed(1);
        for kept_share in [0.9, 0.5, 0.1, 0.0] {
            for (owner, (buffer, expected)) in (0..).zip(&mut buffers) {
                let bytes = vec![random.u8(..); random.usize(1..2 << (owner % 14))];
                allocator
                    .extend_buffer(&mut arena, (owner, buffer), bytes.len(), || {
                        random.usize(..2000)
                    })
                    .copy_from_slice(&bytes);
                expected.extend(bytes);
                let length = expected.len();
                let removed_count =
                    if random.f64() < kept_share { random.usize(..length) } else { length };
                allocator.remove_prefix(&mut arena, (owner, buffer), removed_count);
                expected.drain(..removed_count);
            }
            while allocator
                .compact_blocks(&mut arena, |owner, update| update(&mut buffers[owner as usize].0))
            {
            }
            for (buffer, expected) in &buffers {
                assert_eq!(buffer.get_bytes(&arena), expected);
            }
            assert!(
                arena.get_used_count() <= allocator.used_bytes * 5 / 4 / SLAB_BYTES + CLASS_COUNT
            );
        }
        assert_eq!(arena.get_used_count(), 0);
    }
}
