//! A node's bounded cache of pages, in unnamed files on its disk, with an index in shared memory.
//!
//! The agent creates it empty for each run, and PostgreSQL's processes inherit it. Any entry may be
//! lost at any time. An entry is never stale, provided that callers keep two orders:
//!
//! - Whoever changes a page first makes the new version the one that a miss would read, and then
//!   invalidates the page.
//! - Whoever fills a page first takes a [`FillTicket`], and then decides where to read it from.

mod extent_claims;
mod partition;
mod shared_index;
mod slot_file;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

pub use self::extent_claims::ExtentClaims;
use self::shared_index::SharedIndex;
use self::slot_file::{SlotFile, compute_checksum, mix_word};
use crate::retention::Page;
use crate::shared_memory::{describe_files, inherit_files};

/// The environment variable with the result of [`PageCache::describe_files`].
pub const PAGE_CACHE_VARIABLE: &str = "SURGEPAGE_PAGE_CACHE_FILES";

/// An aligned extent of this many pages is in one partition, so that a scan uses consecutive slots.
pub const EXTENT_PAGES: u32 = 64;

/// The identity of a page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct PageKey {
    /// The tablespace, the database and the relation file number.
    pub relation: [u32; 3],
    /// PostgreSQL's fork number.
    pub fork: u32,
    /// The block number.
    pub block: u32,
}

impl PageKey {
    /// Returns the key that is `page_count` pages after this one.
    pub fn add_pages(self, page_count: usize) -> Self {
        Self { block: self.block + page_count as u32, ..self }
    }

    fn compute_extent_hash(self) -> u64 {
        let [tablespace, database, relation] = self.relation;
        [(tablespace, database), (relation, self.block / EXTENT_PAGES), (0, self.fork)]
            .map(|(high, low)| u64::from(high) << 32 | u64::from(low))
            .into_iter()
            .fold(0, mix_word)
    }
}

/// The logical time at which a fill began. The fill omits pages that were invalidated since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FillTicket(pub u64);

/// One process's access to the cache.
pub struct PageCache {
    index: SharedIndex,
    /// The file of the index, and then those of the pages.
    files: Vec<File>,
    capacity: NonZeroU32,
}

impl PageCache {
    /// Opens a cache of `capacity` pages. The first of `files` is for the index, and there must be
    /// at least one more for the pages.
    ///
    /// # Safety
    /// The first file must start empty, and be changed only by caches of this `capacity`.
    pub unsafe fn open(capacity: NonZeroU32, files: Vec<File>) -> io::Result<Self> {
        // SAFETY: guaranteed by the caller.
        let index = unsafe { SharedIndex::map(&files[0], capacity.get() as usize) }?;
        Ok(Self { index, files, capacity })
    }

    /// Opens the cache of a parent process.
    ///
    /// # Safety
    /// `description` must come from [`Self::describe_files`], and nothing else may own those files.
    pub unsafe fn inherit(description: &str) -> io::Result<Self> {
        let (capacity, files) = description.split_once(' ').unwrap_or_default();
        // SAFETY: guaranteed by the caller.
        unsafe { Self::open(capacity.parse().map_err(io::Error::other)?, inherit_files(files)?) }
    }

    /// Returns the argument of [`Self::inherit`], for a child that inherits [`Self::get_files`].
    pub fn describe_files(&self) -> String {
        format!("{} {}", self.capacity, describe_files(&self.files))
    }

    /// Returns the files that the cache was opened with.
    pub fn get_files(&self) -> &[File] {
        &self.files
    }

    /// Returns the maximum number of pages.
    pub fn get_capacity(&self) -> u32 {
        self.capacity.get()
    }

    /// Returns the extents that are being read ahead for any process.
    pub fn get_claims(&self) -> &ExtentClaims {
        self.index.get_claims()
    }

    /// Returns how many more pages may be fetched only because their extent has had misses.
    pub fn get_warm_up_budget(&self) -> &AtomicU64 {
        self.index.get_warm_up_budget()
    }

    /// Returns whether the cache had the page a moment ago.
    pub fn contains_page(&self, key: PageKey) -> bool {
        self.index.run_locked(self.find_partition(key), |index| index.find_entry(key).is_some())
    }

    /// Reads the cached ones of consecutive `pages`, and returns which they are. The contents of
    /// the others are unspecified.
    pub fn read_pages(&self, first_key: PageKey, pages: &mut [&mut Page]) -> Vec<bool> {
        let mut is_hit = vec![false; pages.len()];
        for range in split_into_extents(first_key, pages.len()) {
            let key = first_key.add_pages(range.start);
            self.read_extent(key, &mut pages[range.clone()], &mut is_hit[range]);
        }
        is_hit
    }

    /// Iterates over the partitions, each with the pages that it had a moment ago.
    pub fn iterate_partition_keys(&self) -> impl Iterator<Item = Vec<PageKey>> {
        (0..self.index.partition_count)
            .map(|partition| self.index.run_locked(partition, |index| index.list_keys()))
    }

    /// Begins a fill.
    pub fn take_ticket(&self) -> FillTicket {
        FillTicket(self.index.get_clock().fetch_add(1, SeqCst) + 1)
    }

    /// Adds those of consecutive `pages` that are absent and were not invalidated since `ticket`.
    pub fn fill_pages(&self, first_key: PageKey, pages: &[&Page], ticket: FillTicket) {
        for range in split_into_extents(first_key, pages.len()) {
            self.fill_extent(first_key.add_pages(range.start), &pages[range], ticket);
        }
    }

    /// Removes the page, and excludes it from the fills that have begun.
    pub fn invalidate_page(&self, key: PageKey) {
        self.index.run_locked(self.find_partition(key), |index| {
            index.invalidate(key, self.index.get_clock().load(SeqCst))
        });
    }

    /// Invalidates every page.
    pub fn clear(&self) {
        for partition in 0..self.index.partition_count {
            self.index
                .run_locked(partition, |index| index.clear(self.index.get_clock().load(SeqCst)));
        }
    }

    fn read_extent(&self, first_key: PageKey, pages: &mut [&mut Page], is_hit: &mut [bool]) {
        let partition = self.find_partition(first_key);
        let keys = (0..pages.len()).map(|offset| first_key.add_pages(offset));
        let entries: Vec<_> = self
            .index
            .run_locked(partition, |index| keys.clone().map(|key| index.find_entry(key)).collect());
        let slots = entries.iter().map(|entry| entry.map(|entry| entry.slot_index));
        for (first_slot, range) in group_consecutive_slots(slots) {
            let is_read =
                self.get_slot_file(partition).read_slots(first_slot, &mut pages[range.clone()]);
            let run = range.clone().zip(entries[range].iter().flatten());
            for (offset, entry) in run.clone() {
                is_hit[offset] = is_read && compute_checksum(pages[offset]) == entry.checksum;
            }
            self.index.run_locked(partition, |index| {
                for (offset, &entry) in run {
                    is_hit[offset] =
                        index.finish_read(first_key.add_pages(offset), entry, is_hit[offset]);
                }
            });
        }
    }

    fn fill_extent(&self, first_key: PageKey, pages: &[&Page], ticket: FillTicket) {
        let partition = self.find_partition(first_key);
        let keys = (0..pages.len()).map(|offset| first_key.add_pages(offset));
        let slots: Vec<_> = self
            .index
            .run_locked(partition, |index| keys.map(|key| index.start_fill(key, ticket)).collect());
        for (first_slot, range) in group_consecutive_slots(slots.into_iter()) {
            let pages = &pages[range.clone()];
            let checksums: Vec<_> = pages.iter().map(|page| compute_checksum(page)).collect();
            let is_written = self.get_slot_file(partition).write_slots(first_slot, pages);
            self.index.run_locked(partition, |index| {
                for ((offset, checksum), slot) in range.zip(checksums).zip(first_slot..) {
                    let checksum = is_written.then_some(checksum);
                    index.finish_fill(first_key.add_pages(offset), ticket, slot, checksum);
                }
            });
        }
    }

    fn find_partition(&self, key: PageKey) -> usize {
        (key.compute_extent_hash() as u32 % self.index.partition_count as u32) as usize
    }

    fn get_slot_file(&self, partition: usize) -> SlotFile<'_> {
        let files = &self.files[1..];
        let start_index = partition / files.len() * self.index.slots_per_partition;
        SlotFile { file: &files[partition % files.len()], start_index }
    }
}

/// Returns ranges of offsets from `first_key`.
fn split_into_extents(first_key: PageKey, page_count: usize) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, block) = (end, first_key.block as usize + end);
        end = page_count.min(start + EXTENT_PAGES as usize - block % EXTENT_PAGES as usize);
        (start < end).then_some(start..end)
    })
}

/// Returns the first slot of each run of consecutive `slots`, and the run's offsets.
fn group_consecutive_slots(
    slots: impl Iterator<Item = Option<u32>>,
) -> impl Iterator<Item = (u32, Range<usize>)> {
    let mut slots = slots.enumerate().peekable();
    std::iter::from_fn(move || {
        let (start, first_slot) = slots.find_map(|(offset, slot)| Some((offset, slot?)))?;
        let mut length = 1;
        while slots.next_if(|&(_, slot)| slot == Some(first_slot + length)).is_some() {
            length += 1;
        }
        Some((first_slot, start..start + length as usize))
    })
}
