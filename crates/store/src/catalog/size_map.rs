//! An ordered map from a file and a position to a block count.
//!
//! A growing file has a change for each new page. Consecutive ones share a B-tree entry, which
//! takes a tenth of the memory.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use surgepage_format::{FileId, Position};

/// The memory of an entry in a B-tree that ascending insertions leave half full.
const ENTRY_MEMORY_BYTES: usize = 112;

/// The memory of a [`LaterChanges`] besides its items.
const LIST_MEMORY_BYTES: usize = 48;

const MAX_LATER_CHANGES: usize = 64;

pub(crate) type SizeKey = (FileId, Position);

/// Each change's distance from the start of its group, and its block count.
#[derive(Default)]
struct LaterChanges(Vec<(u32, u32)>);

/// Consecutive changes of one file. The first is at the group's key.
struct ChangeGroup {
    first_block_count: u64,
    later_changes: Option<Box<LaterChanges>>,
}

impl ChangeGroup {
    fn get_later_changes(&self) -> &[(u32, u32)] {
        self.later_changes.as_ref().map_or(&[], |changes| &changes.0)
    }

    /// Returns all the changes of the group at `start`.
    fn iter_changes(&self, start: Position) -> impl DoubleEndedIterator<Item = (Position, u64)> {
        let later = self.get_later_changes().iter();
        std::iter::once((start, self.first_block_count))
            .chain(later.map(move |&(distance, count)| (start + u64::from(distance), count.into())))
    }

    fn get_memory_bytes(&self) -> usize {
        let capacity = self.later_changes.as_ref().map(|changes| changes.0.capacity());
        ENTRY_MEMORY_BYTES
            + capacity.map_or(0, |count| LIST_MEMORY_BYTES + count * size_of::<(u32, u32)>())
    }
}

#[derive(Default)]
pub(super) struct SizeMap {
    groups: BTreeMap<SizeKey, ChangeGroup>,
    pub change_count: usize,
    pub memory_bytes: usize,
}

impl SizeMap {
    /// Returns the file's newest change at or before `position`.
    pub fn find_change(&self, file: FileId, position: Position) -> Option<(Position, u64)> {
        let entry = self.groups.range(..=(file, position)).next_back();
        let (key, group) = entry.filter(|(key, _)| key.0 == file)?;
        group.iter_changes(key.1).rfind(|change| change.0 <= position)
    }

    /// Returns the changes from `first_key` on.
    pub fn iter_changes(&self, first_key: SizeKey) -> impl Iterator<Item = (SizeKey, u64)> {
        let start = self.groups.range(..=first_key).next_back().map_or(first_key, |(key, _)| *key);
        let changes = self.groups.range(start..).flat_map(|(&key, group)| {
            group
                .iter_changes(key.1)
                .map(move |(position, block_count)| ((key.0, position), block_count))
        });
        changes.skip_while(move |(key, _)| *key < first_key)
    }

    pub fn insert_change(&mut self, key @ (file, position): SizeKey, block_count: u64) {
        let entry = self.groups.range_mut(..=key).next_back().filter(|(start, _)| start.0 == file);
        if let Some((start, group)) = entry {
            if group.iter_changes(start.1).next_back().is_some_and(|last| last.0 >= position) {
                self.remove_changes(file, position..=position);
                return self.insert_change(key, block_count);
            }
            if group.get_later_changes().len() < MAX_LATER_CHANGES
                && let Ok(distance) = position.bytes_since(start.1).try_into()
                && let Ok(block_count) = block_count.try_into()
            {
                self.memory_bytes -= group.get_memory_bytes();
                group.later_changes.get_or_insert_default().0.push((distance, block_count));
                self.memory_bytes += group.get_memory_bytes();
                self.change_count += 1;
                return;
            }
        }
        self.insert_group(key, ChangeGroup { first_block_count: block_count, later_changes: None });
        self.change_count += 1;
    }

    pub fn remove_changes(&mut self, file: FileId, positions: RangeInclusive<Position>) {
        let (first, last) = positions.into_inner();
        first.0.checked_sub(1).inspect(|previous| self.split_group((file, Position(*previous))));
        self.split_group((file, last));
        for (_, group) in self.groups.extract_if((file, first)..=(file, last), |_, _| true) {
            self.change_count -= 1 + group.get_later_changes().len();
            self.memory_bytes -= group.get_memory_bytes();
        }
    }

    /// Makes the file's first change after `position` the start of a group.
    fn split_group(&mut self, key @ (file, position): SizeKey) {
        let entry = self.groups.range_mut(..=key).next_back().filter(|(start, _)| start.0 == file);
        let Some((&(_, old_start), ChangeGroup { later_changes: Some(changes), .. })) = entry
        else {
            return;
        };
        let kept_count =
            changes.0.partition_point(|item| old_start + u64::from(item.0) <= position);
        let mut moved = changes.0.split_off(kept_count);
        if !moved.is_empty() {
            let (distance, block_count) = moved.remove(0);
            moved.iter_mut().for_each(|item| item.0 -= distance);
            let (start, first_block_count) = (old_start + u64::from(distance), block_count.into());
            let later_changes = (!moved.is_empty()).then(|| Box::new(LaterChanges(moved)));
            self.insert_group((file, start), ChangeGroup { first_block_count, later_changes });
        }
    }

    fn insert_group(&mut self, key: SizeKey, group: ChangeGroup) {
        self.memory_bytes += group.get_memory_bytes();
        self.groups.insert(key, group);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn map_matches_a_plain_tree() {
        let (mut map, mut expected) = (SizeMap::default(), BTreeMap::new());
        let mut random = fastrand::Rng::with_seed(1);
        for end in 1..4000 {
            let [first, last] = [(); 2].map(|()| Position(random.u64(..end)));
            let file = FileId(random.u128(..3));
            if random.u8(..50) == 0 {
                let positions = first..=first + random.u64(..300);
                map.remove_changes(file, positions.clone());
                expected.retain(|key: &SizeKey, _| key.0 != file || !positions.contains(&key.1));
            } else {
                let key = (file, if random.u8(..50) == 0 { first } else { Position(end) });
                map.insert_change(key, end);
                expected.insert(key, end);
            }
            let changes = expected.range((file, last)..).map(|(key, count)| (*key, *count));
            assert!(map.iter_changes((file, last)).eq(changes));
            let change = expected.range((file, Position(0))..=(file, last)).next_back();
            assert_eq!(map.find_change(file, last), change.map(|(key, count)| (key.1, *count)));
            assert_eq!(map.change_count, expected.len());
        }
        (0..3).for_each(|file| map.remove_changes(FileId(file), Position(0)..=Position::MAX));
        assert_eq!((map.change_count, map.memory_bytes), (0, 0));
    }

    #[test]
    fn distances_and_block_counts_above_32_bits_are_kept() {
        let (mut map, changes) = (SizeMap::default(), [(1, 1), (2, 1 << 32), (3, 5), (1 << 40, 6)]);
        let changes = changes.map(|(position, count)| ((FileId(1), Position(position)), count));
        changes.iter().for_each(|&(key, block_count)| map.insert_change(key, block_count));
        assert!(map.iter_changes((FileId(0), Position(0))).eq(changes));
    }

    #[test]
    fn a_growing_file_takes_under_twenty_bytes_for_each_change() {
        let mut map = SizeMap::default();
        (0..10_000).for_each(|index| map.insert_change((FileId(1), Position(index)), index));
        assert!(map.memory_bytes < 20 * 10_000, "{} bytes", map.memory_bytes);
    }
}
