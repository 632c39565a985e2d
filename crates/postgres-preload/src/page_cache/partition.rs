//! The index of one partition of the cache: a chained hash table over slots, with clock eviction.
//!
//! Zeroed memory is an empty index. A link is a slot's index plus 1, or 0 for none.

use super::{FillTicket, PageKey};

/// Bounds the time for which an eviction holds the partition's lock.
const MAX_CLOCK_STEPS: usize = 256;

#[derive(Clone, Default)]
#[repr(C)]
pub struct Header {
    /// The logical time of the last [`Partition::clear`].
    clear_time: u64,
    /// Slots from this index on have never been used.
    used_slot_count: u32,
    free_list: u32,
    clock_hand: u32,
}

#[derive(Clone, Default)]
#[repr(C)]
pub struct Bucket {
    /// The logical time of the last invalidation of any key of the bucket.
    invalidation_time: u64,
    chain: u32,
}

#[derive(Clone, Default)]
#[repr(C)]
pub struct Slot {
    checksum: u64,
    key: PageKey,
    next: u32,
    generation: u32,
    /// Otherwise the slot is free, or a fill is writing it.
    is_linked: bool,
    is_referenced: bool,
}

/// One version of a page in a slot. The slot holds that version while a lookup returns this value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Entry {
    pub slot_index: u32,
    pub checksum: u64,
    generation: u32,
}

/// Exclusive access to an index.
pub struct Partition<'a> {
    pub header: &'a mut Header,
    pub buckets: &'a mut [Bucket],
    pub slots: &'a mut [Slot],
}

impl Partition<'_> {
    pub fn find_entry(&mut self, key: PageKey) -> Option<Entry> {
        let slot_index = self.find_link(key).checked_sub(1)?;
        let Slot { checksum, generation, .. } = self.slots[slot_index as usize];
        Some(Entry { slot_index, checksum, generation })
    }

    /// Ends a read of `entry`, and returns whether its slot held it throughout. If it did but the
    /// bytes were not `is_intact`, removes it.
    pub fn finish_read(&mut self, key: PageKey, entry: Entry, is_intact: bool) -> bool {
        if self.find_entry(key) != Some(entry) {
            return false;
        }
        let slot = &mut self.slots[entry.slot_index as usize];
        if !is_intact {
            self.remove_entry(key);
        } else if !slot.is_referenced {
            // An unconditional store would take the cache line from other cores.
            slot.is_referenced = true;
        }
        is_intact
    }

    /// Removes the entry of `key`, and refuses its fills with a ticket up to `time`.
    pub fn invalidate(&mut self, key: PageKey, time: u64) {
        self.get_bucket(key).invalidation_time = time;
        self.remove_entry(key);
    }

    pub fn list_keys(&self) -> Vec<PageKey> {
        let slots = self.slots[..self.header.used_slot_count as usize].iter();
        slots.filter(|slot| slot.is_linked).map(|slot| slot.key).collect()
    }

    /// Invalidates every key.
    pub fn clear(&mut self, time: u64) {
        self.header.clear_time = time;
        for index in 0..self.header.used_slot_count as usize {
            self.remove_entry(self.slots[index].key);
        }
    }

    /// Returns a slot that only the caller may write, unless the fill is stale or unnecessary.
    pub fn start_fill(&mut self, key: PageKey, ticket: FillTicket) -> Option<u32> {
        if !self.accepts_fill(key, ticket) {
            return None;
        }
        if self.header.free_list == 0 {
            self.reclaim_slot();
        }
        let index = self.header.free_list.checked_sub(1)?;
        self.header.free_list = self.slots[index as usize].next;
        Some(index)
    }

    /// Publishes the slot of [`Self::start_fill`]. `checksum` is `None` if the write has failed.
    pub fn finish_fill(
        &mut self,
        key: PageKey,
        ticket: FillTicket,
        slot_index: u32,
        checksum: Option<u64>,
    ) {
        let Some(checksum) = checksum.filter(|_| self.accepts_fill(key, ticket)) else {
            return self.free_slot(slot_index);
        };
        let next = std::mem::replace(&mut self.get_bucket(key).chain, slot_index + 1);
        let slot = &mut self.slots[slot_index as usize];
        let generation = slot.generation.wrapping_add(1);
        *slot = Slot { checksum, key, next, generation, is_linked: true, is_referenced: false };
    }

    fn accepts_fill(&mut self, key: PageKey, FillTicket(time): FillTicket) -> bool {
        time > self.header.clear_time.max(self.get_bucket(key).invalidation_time)
            && self.find_entry(key).is_none()
    }

    /// Frees an unused slot or evicts a page, unless fills are writing all the slots that it visits.
    fn reclaim_slot(&mut self) {
        if (self.header.used_slot_count as usize) < self.slots.len() {
            self.free_slot(self.header.used_slot_count);
            self.header.used_slot_count += 1;
            return;
        }
        for step in 1..=MAX_CLOCK_STEPS {
            let index = self.header.clock_hand as usize;
            self.header.clock_hand = ((index + 1) % self.slots.len()) as u32;
            let Slot { key, is_linked, ref mut is_referenced, .. } = self.slots[index];
            if is_linked && (!std::mem::take(is_referenced) || step == MAX_CLOCK_STEPS) {
                return self.remove_entry(key);
            }
        }
    }

    fn remove_entry(&mut self, key: PageKey) {
        if let Some(index) = self.find_link(key).checked_sub(1) {
            *self.find_link(key) = self.slots[index as usize].next;
            self.free_slot(index);
        }
    }

    fn free_slot(&mut self, index: u32) {
        let slot = &mut self.slots[index as usize];
        slot.is_linked = false;
        slot.next = std::mem::replace(&mut self.header.free_list, index + 1);
    }

    /// Returns the link to the slot of `key`, or else the last link of its chain.
    fn find_link(&mut self, key: PageKey) -> &mut u32 {
        let (mut link, mut previous_index) = (self.get_bucket(key).chain, None);
        while let Some(index) = (link as usize).checked_sub(1)
            && self.slots[index].key != key
        {
            (link, previous_index) = (self.slots[index].next, Some(index));
        }
        match previous_index {
            Some(index) => &mut self.slots[index].next,
            None => &mut self.get_bucket(key).chain,
        }
    }

    /// The pages of an extent have adjacent buckets.
    fn get_bucket(&mut self, key: PageKey) -> &mut Bucket {
        let hash = (key.compute_extent_hash() >> 32) as u32;
        &mut self.buckets[(hash.wrapping_add(key.block) % self.buckets.len() as u32) as usize]
    }
}
