//! A first-in, first-out queue of pages with positions, from which any entry can be removed.
//!
//! It grows and shrinks in small chunks, so no operation copies or scans the whole queue.

use std::collections::VecDeque;

use surgepage_format::Position;

use crate::ordinal::Ordinal;

const CHUNK_ENTRIES: u32 = 512;
const REMOVED: Ordinal = Ordinal::MAX;

/// Identifies an entry until it is removed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct QueueHandle(u32);

#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
struct Entry {
    position: Position,
    ordinal: Ordinal,
}

struct Chunk {
    /// Empty once a full chunk has no live entry.
    entries: Vec<Entry>,
    live_count: u32,
}

impl Chunk {
    /// Returns the live entry after `earlier_count` others. It searches from the nearer end.
    fn find_live_entry(&self, earlier_count: usize) -> Option<&Entry> {
        let later_count = (self.live_count as usize).checked_sub(earlier_count + 1)?;
        let mut entries = self.entries.iter().filter(|entry| entry.ordinal != REMOVED);
        if earlier_count <= later_count {
            entries.nth(earlier_count)
        } else {
            entries.nth_back(later_count)
        }
    }
}

#[derive(Default)]
pub(crate) struct PositionQueue {
    chunks: VecDeque<Chunk>,
    /// The handle of the first live entry, or of the next entry if there is none.
    front: u32,
    /// The handle of the next entry.
    end: u32,
    live_count: u64,
    allocated_chunk_count: usize,
}

impl PositionQueue {
    pub fn is_empty(&self) -> bool {
        self.front == self.end
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.allocated_chunk_count * CHUNK_ENTRIES as usize * size_of::<Entry>()
            + self.chunks.len() * size_of::<Chunk>()
    }

    #[inline]
    pub fn push_entry(&mut self, position: Position, ordinal: Ordinal) -> QueueHandle {
        if self.end.is_multiple_of(CHUNK_ENTRIES) {
            let entries = Vec::with_capacity(CHUNK_ENTRIES as usize);
            self.chunks.push_back(Chunk { entries, live_count: 0 });
            self.allocated_chunk_count += 1;
        }
        let chunk = self.chunks.back_mut().expect("the last chunk has room");
        chunk.entries.push(Entry { position, ordinal });
        chunk.live_count += 1;
        self.live_count += 1;
        self.end = self.end.wrapping_add(1);
        QueueHandle(self.end.wrapping_sub(1))
    }

    #[inline]
    pub fn peek_entry(&self) -> Option<(Position, Ordinal)> {
        let entry = self.chunks.front()?.entries.get((self.front % CHUNK_ENTRIES) as usize)?;
        Some((entry.position, entry.ordinal))
    }

    /// Removes the first entry if it is at or before `max_position`.
    #[inline]
    pub fn pop_entry(&mut self, max_position: Position) -> Option<(Position, Ordinal)> {
        let entry = self.peek_entry().filter(|(position, _)| *position <= max_position)?;
        self.remove_entry(QueueHandle(self.front));
        Some(entry)
    }

    pub fn get_position(&self, handle: QueueHandle) -> Position {
        let (chunk_index, offset) = self.locate_entry(handle);
        self.chunks[chunk_index].entries[offset].position
    }

    #[inline(always)]
    pub fn remove_entry(&mut self, handle: QueueHandle) {
        let (chunk_index, offset) = self.locate_entry(handle);
        let chunk = &mut self.chunks[chunk_index];
        assert_ne!({ chunk.entries[offset].ordinal }, REMOVED, "{handle:?} is removed twice");
        chunk.entries[offset].ordinal = REMOVED;
        chunk.live_count -= 1;
        self.live_count -= 1;
        if chunk.live_count == 0 && chunk.entries.len() == CHUNK_ENTRIES as usize {
            chunk.entries = Vec::new();
            self.allocated_chunk_count -= 1;
        }
        while let Some(chunk) = self.chunks.front().filter(|_| !self.is_empty()) {
            let offset = self.front % CHUNK_ENTRIES;
            let skipped_count = match chunk.entries.get(offset as usize) {
                None => CHUNK_ENTRIES - offset,
                Some(Entry { ordinal: REMOVED, .. }) => 1,
                Some(_) => break,
            };
            self.front = self.front.wrapping_add(skipped_count);
            self.chunks.pop_front_if(|_| offset + skipped_count == CHUNK_ENTRIES);
        }
    }

    /// Returns the entries of the first chunk.
    pub fn iter_first_entries(&self) -> impl Iterator<Item = (Position, Ordinal)> {
        let offset = (self.front % CHUNK_ENTRIES) as usize;
        let entries = self.chunks.front().map_or(&[][..], |chunk| &chunk.entries[offset..]);
        let live_entries = entries.iter().filter(|entry| entry.ordinal != REMOVED);
        live_entries.map(|entry| (entry.position, entry.ordinal))
    }

    /// Returns up to `sample_count` evenly spaced entries, each with the number of entries up to
    /// it. The last sample is the last entry.
    pub fn sample_entries(&self, sample_count: usize) -> Vec<(Position, Ordinal, u64)> {
        let sample_count = self.live_count.min(sample_count as u64);
        let (mut chunks, mut passed_count) = (self.chunks.iter().peekable(), 0);
        let ranks = (1..=sample_count).map(|index| index * self.live_count / sample_count);
        let samples = ranks.filter_map(|rank| {
            while let Some(chunk) =
                chunks.next_if(|chunk| passed_count + u64::from(chunk.live_count) < rank)
            {
                passed_count += u64::from(chunk.live_count);
            }
            let entry = chunks.peek()?.find_live_entry((rank - passed_count - 1) as usize)?;
            Some((entry.position, entry.ordinal, rank))
        });
        samples.collect()
    }

    #[inline]
    fn locate_entry(&self, handle: QueueHandle) -> (usize, usize) {
        let index = handle.0.wrapping_sub(self.front - self.front % CHUNK_ENTRIES);
        ((index / CHUNK_ENTRIES) as usize, (index % CHUNK_ENTRIES) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_matches_a_list_across_the_wraparound_of_handles() {
        let start = 0u32.wrapping_sub(4 * CHUNK_ENTRIES);
        let mut queue = PositionQueue { front: start, end: start, ..PositionQueue::default() };
        let (mut expected, mut random) = (Vec::new(), fastrand::Rng::with_seed(1));
        for ordinal in 0..40_000 {
            let (position, is_growing) = (Position(ordinal.into()), ordinal / 5000 % 2 == 0);
            if expected.is_empty() || random.u8(..10) < if is_growing { 8 } else { 1 } {
                expected.push((position, ordinal, queue.push_entry(position, ordinal)));
            } else {
                let (position, _, handle) = expected.remove(random.usize(..expected.len()));
                assert_eq!(queue.get_position(handle), position);
                queue.remove_entry(handle);
            }
            assert_eq!(queue.peek_entry(), expected.first().map(|entry| (entry.0, entry.1)));
            let samples = queue.sample_entries(2);
            assert_eq!(samples.last().map_or(0, |sample| sample.2), expected.len() as u64);
            assert!(samples.iter().all(|sample| expected[sample.2 as usize - 1].0 == sample.0));
        }
        assert!(queue.allocated_chunk_count <= 2);
    }
}
