//! A page cache that is exact at every position, without I/O (journal/design/client/page-cache.md).
//!
//! Each entry states the range of positions at which it is the page. An entry that no change has
//! closed is valid up to the end of the gap-free feed of page changes, and never beyond.

use std::collections::BTreeMap;

use bytes::Bytes;
use hashbrown::HashTable;
use slab::Slab;
use surgepage_format::{PageId, Position};
use surgepage_protocol::change_table::PageHash;
use surgepage_protocol::page_changes::PageChanges;
use surgepage_protocol::planted_bug::PlantedBug;

use super::recent_changes::RecentChanges;
use crate::PageVersion;

/// The memory of an entry beside its page, with the spare capacity of the tables.
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// The recent changes take this part of the cache, up to the limit. That is 260,000 records, or 100 ms
/// at 350 MB/s, whose scan costs about as much as a fetch.
const RECENT_CHANGES_DIVISOR: usize = 16;
const MAX_RECENT_CHANGES_BYTES: usize = 3 << 20;

struct Entry {
    page_id: PageId,
    version: PageVersion,
    /// The position of the read that has filled it. The feed may not have reached that.
    read_position: Position,
    /// The last position before the next change, if that is known.
    last_position: Option<Position>,
    is_referenced: bool,
}

impl Entry {
    fn get_byte_count(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.version.page.as_ref().map_or(0, Bytes::len)
    }

    fn apply_change(&mut self, position: Position) {
        if position > self.read_position {
            let before_change = Position(position.0 - 1);
            self.last_position = Some(before_change.min(self.last_position.unwrap_or(position)));
            self.is_referenced = false;
        }
    }
}

/// Keys of entries, with the hashes of their pages.
type Index = HashTable<(PageHash, usize)>;

/// The result of [`PageCache::find_page`].
#[derive(Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The page at the position.
    Hit(PageVersion),
    /// The feed has yet to show whether the cached page is the one at the position.
    AwaitsFeed,
    /// The cache lacks that version.
    Miss,
}

/// The cached pages of one history of the log. A gap in the feed needs a new cache.
pub struct PageCache {
    entries: Slab<Entry>,
    /// The keys of `entries`.
    index: Index,
    /// Those that no record has closed. Only they need the feed, and the most written pages are not
    /// among them.
    open_index: Index,
    /// Those that no truncation has closed, in the order in which a truncation finds them.
    untruncated_keys: BTreeMap<PageId, usize>,
    /// The key that the next eviction tests first.
    clock_key: usize,
    used_bytes: usize,
    capacity_bytes: usize,
    /// It tells whether a page has changed between its read and `feed_end`.
    recent_changes: RecentChanges,
    feed_end: Position,
}

impl PageCache {
    /// Creates an empty cache of at most `byte_count` bytes, whose feed begins after `feed_start`.
    pub fn new(byte_count: usize, feed_start: Position) -> Self {
        let change_bytes = MAX_RECENT_CHANGES_BYTES.min(byte_count / RECENT_CHANGES_DIVISOR);
        Self {
            entries: Slab::new(),
            index: Index::new(),
            open_index: Index::new(),
            untruncated_keys: BTreeMap::new(),
            clock_key: 0,
            used_bytes: 0,
            capacity_bytes: byte_count - change_bytes,
            recent_changes: RecentChanges::new(feed_start, change_bytes),
            feed_end: feed_start,
        }
    }

    /// Returns the position up to which the cache has every change.
    pub fn get_feed_end(&self) -> Position {
        self.feed_end
    }

    /// Returns the memory of the entries.
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    #[inline]
    fn find_key(&self, page_id: PageId, hash: PageHash) -> Option<usize> {
        let is_match =
            |slot: &(_, usize)| slot.0 == hash && self.entries[slot.1].page_id == page_id;
        self.index.find(hash.0, is_match).map(|(_, key)| *key)
    }

    /// Looks up the page at `position`.
    pub fn find_page(&mut self, page_id: PageId, position: Position) -> Lookup {
        let Some(key) = self.find_key(page_id, PageHash::new(page_id)) else { return Lookup::Miss };
        let entry = &mut self.entries[key];
        let range = entry.version.last_change..=entry.last_position.unwrap_or(Position::MAX);
        if !range.contains(&position) {
            return Lookup::Miss;
        } else if position > self.feed_end.max(entry.read_position) {
            return Lookup::AwaitsFeed;
        }
        entry.is_referenced = true;
        Lookup::Hit(entry.version.clone())
    }

    /// Takes the reply to a read at `position`, however long ago that began.
    pub fn insert_page(&mut self, page_id: PageId, position: Position, version: PageVersion) {
        let hash = PageHash::new(page_id);
        let old_key = self.find_key(page_id, hash);
        if old_key.is_some_and(|key| self.entries[key].read_position >= position) {
            return;
        }
        old_key.inspect(|key| self.remove_entry(*key));
        let is_open = self.recent_changes.is_unchanged(page_id, position)
            || PlantedBug::IgnoreChangesDuringFill.is_active();
        let entry = Entry {
            page_id,
            version,
            read_position: position,
            last_position: (!is_open).then_some(position),
            is_referenced: old_key.is_some(),
        };
        let Some(max_used_bytes) = self.capacity_bytes.checked_sub(entry.get_byte_count()) else {
            return;
        };
        while self.used_bytes > max_used_bytes {
            self.advance_clock();
        }
        self.used_bytes += entry.get_byte_count();
        let key = self.entries.insert(entry);
        self.untruncated_keys.insert(page_id, key);
        self.index.insert_unique(hash.0, (hash, key), |(hash, _)| hash.0);
        if is_open {
            self.open_index.insert_unique(hash.0, (hash, key), |(hash, _)| hash.0);
        }
    }

    /// Evicts the next entry, unless it has had a hit since the last pass.
    fn advance_clock(&mut self) {
        self.clock_key = (self.clock_key + 1) % self.entries.capacity();
        let entry = self.entries.get_mut(self.clock_key);
        if entry.is_some_and(|entry| !std::mem::take(&mut entry.is_referenced)) {
            self.remove_entry(self.clock_key);
        }
    }

    fn remove_entry(&mut self, key: usize) {
        let entry = self.entries.remove(key);
        self.used_bytes -= entry.get_byte_count();
        let (hash, is_match) = (PageHash::new(entry.page_id).0, |slot: &(_, usize)| slot.1 == key);
        self.index.find_entry(hash, is_match).expect("the index has every entry").remove();
        if let Ok(slot) = self.open_index.find_entry(hash, is_match) {
            slot.remove();
        }
        self.untruncated_keys.remove(&entry.page_id);
    }

    /// Takes the next range of the feed.
    pub fn apply_changes(&mut self, changes: &PageChanges) {
        assert_eq!(changes.start, self.feed_end, "the feed must have no gap");
        for &(page_id, position) in &changes.pages {
            let hash = PageHash::new(page_id);
            self.recent_changes.add_record(hash, position);
            let is_match =
                |slot: &(_, usize)| slot.0 == hash && self.entries[slot.1].page_id == page_id;
            if let Ok(slot) = self.open_index.find_entry(hash.0, is_match) {
                let entry = &mut self.entries[slot.get().1];
                entry.apply_change(position);
                if entry.last_position.is_some() {
                    slot.remove();
                }
            }
        }
        for &(truncation, position) in &changes.truncations {
            self.recent_changes.add_truncation(position, truncation);
            let first_page = PageId { file: truncation.first_file, block: truncation.block_count };
            let last_page = PageId { file: truncation.last_file, block: u32::MAX };
            let close_entry = |page_id: &PageId, key: &mut usize| {
                let entry = &mut self.entries[*key];
                truncation.removes_page(*page_id) && {
                    entry.apply_change(position);
                    position > entry.read_position
                }
            };
            self.untruncated_keys.extract_if(first_page..=last_page, close_entry).for_each(drop);
        }
        self.feed_end = changes.end;
    }
}

#[cfg(test)]
mod tests {
    use surgepage_format::Truncation;

    use super::*;

    /// Runs reads that race with a feed. A page's contents are the position of its last change.
    /// Returns the counts of hits and of stale pages.
    fn run_model(seed: u64) -> (usize, usize) {
        let mut random = fastrand::Rng::with_seed(seed);
        let byte_count = [300, 4000, 1 << 20][random.usize(..3)];
        let draw_page =
            |random: &mut fastrand::Rng| PageId::new(random.u128(..2), random.u32(..12));
        // The change at index n has position n + 1.
        let log = Vec::from_iter((0..2000).map(|_| (draw_page(&mut random), random.u8(..20) == 0)));
        let to_truncation = |PageId { file, block }| Truncation {
            first_file: file,
            last_file: file,
            block_count: block,
        };
        let read_page = |page_id: PageId, position: Position| {
            let index = log[..position.0 as usize].iter().rposition(|&(id, is_truncation)| {
                if is_truncation { to_truncation(id).removes_page(page_id) } else { id == page_id }
            });
            let last_change = Position(index.map_or(0, |index| index as u64 + 1));
            let page = index.filter(|index| !log[*index].1).map(|index| index.to_string().into());
            PageVersion { page, last_change }
        };
        let mut cache = PageCache::new(byte_count, Position(20));
        let (mut reads_in_flight, mut hit_count, mut stale_count) = (Vec::new(), 0, 0);
        while cache.feed_end < Position(1900) {
            let start = cache.feed_end;
            match random.u32(..200) {
                0 => cache = PageCache::new(byte_count, start + random.u64(..10)),
                1..20 => {
                    let end = start + random.u64(..4);
                    let mut changes = PageChanges { start, end, ..PageChanges::default() };
                    for position in (start.0 + 1..=end.0).map(Position) {
                        match log[position.0 as usize - 1] {
                            (id, true) => changes.truncations.push((to_truncation(id), position)),
                            (id, false) => changes.pages.push((id, position)),
                        }
                    }
                    cache.apply_changes(&changes);
                }
                20..100 if !reads_in_flight.is_empty() => {
                    let index = random.usize(..reads_in_flight.len());
                    let (page_id, position) = reads_in_flight.swap_remove(index);
                    cache.insert_page(page_id, position, read_page(page_id, position));
                    assert!(cache.get_used_bytes() <= byte_count);
                }
                _ => {
                    let page_id = draw_page(&mut random);
                    let position = Position(start.0 + random.u64(..16) - 10);
                    match cache.find_page(page_id, position) {
                        Lookup::Hit(version) => {
                            hit_count += 1;
                            stale_count += usize::from(version != read_page(page_id, position));
                        }
                        _ => reads_in_flight.push((page_id, position)),
                    }
                }
            }
        }
        (hit_count, stale_count)
    }

    #[test]
    fn every_hit_is_the_page_at_its_position() {
        let (hit_counts, stale_counts): (Vec<_>, Vec<_>) = (0..30).map(run_model).unzip();
        assert_eq!(stale_counts, [0; 30]);
        assert!(hit_counts.iter().sum::<usize>() > 10_000, "{hit_counts:?}");
    }

    /// A scan of all entries for each truncation would take hours.
    #[test]
    fn truncation_visits_only_the_entries_that_it_closes() {
        const COUNT: u32 = 500_000;
        for get_page_id in
            [|index: u32| PageId::new(index.into(), 0), |index| PageId::new(1, index)]
        {
            let mut cache = PageCache::new(1 << 30, Position(0));
            let mut changes = PageChanges { end: Position(COUNT.into()), ..PageChanges::default() };
            for (index, page_id) in (0..COUNT).map(|index| (index, get_page_id(index))) {
                cache.insert_page(
                    page_id,
                    Position(0),
                    PageVersion { page: None, last_change: Position(0) },
                );
                let truncation = Truncation {
                    first_file: page_id.file,
                    last_file: page_id.file,
                    block_count: 0,
                };
                changes.truncations.push((truncation, Position(u64::from(index) + 1)));
            }
            cache.apply_changes(&changes);
            assert_eq!(cache.find_page(get_page_id(COUNT - 1), changes.end), Lookup::Miss);
            assert!(cache.untruncated_keys.is_empty());
        }
    }

    #[cfg(debug_assertions)]
    #[test]
    fn model_detects_planted_bugs() {
        for bug in [PlantedBug::IgnoreChangesDuringFill, PlantedBug::IgnoreTruncationAsChange] {
            surgepage_protocol::planted_bug::set_planted_bug(Some(bug));
            assert!((0..30).any(|seed| run_model(seed).1 > 0), "no seed detects {bug:?}");
        }
    }
}
