//! The slotted page that the native insert and delete operations maintain.
//!
//! | Offset | Field |
//! |---|---|
//! | 0 | `u64` digest of the operations so far, in order |
//! | 8 | `u16` slot count |
//! | 10 | `u16` heap size: values fill this many bytes at the page's end |
//! | 12 | slots in key order: `u64` key, `u16` value offset, `u16` value length |
//!
//! A page of zeros is empty. So is a page whose slots and heap overlap.

use std::ops::Range;

use crate::{PAGE_SIZE, Page};

/// The largest value of one entry.
pub const MAX_VALUE_BYTES: usize = PAGE_SIZE - HEADER_BYTES - SLOT_BYTES;

const HEADER_BYTES: usize = 12;
const SLOT_BYTES: usize = 12;

type Slot = [u8; SLOT_BYTES];

#[derive(Clone, Copy, Default)]
struct Header {
    slot_count: usize,
    heap_bytes: usize,
}

impl Header {
    fn read(page: &Page) -> Self {
        let header = Self {
            slot_count: u16::from_le_bytes([page[8], page[9]]).into(),
            heap_bytes: u16::from_le_bytes([page[10], page[11]]).into(),
        };
        if header.has_free_bytes(0) { header } else { Self::default() }
    }

    fn write(self, page: &mut Page) {
        page[8..10].copy_from_slice(&(self.slot_count as u16).to_le_bytes());
        page[10..12].copy_from_slice(&(self.heap_bytes as u16).to_le_bytes());
    }

    fn has_free_bytes(self, byte_count: usize) -> bool {
        get_slot_offset(self.slot_count) + self.heap_bytes + byte_count <= PAGE_SIZE
    }

    fn get_slots(self, page: &Page) -> &[Slot] {
        page[HEADER_BYTES..get_slot_offset(self.slot_count)].as_chunks().0
    }

    /// Adds `value` to the heap and overwrites the slot at `index`. The caller checks the space.
    #[inline(always)]
    fn store_entry(&mut self, page: &mut Page, index: usize, key: u64, value: &[u8]) {
        self.slot_count += 1;
        self.heap_bytes += value.len();
        let value_offset = PAGE_SIZE - self.heap_bytes;
        page[value_offset..][..value.len()].copy_from_slice(value);
        let slot = &mut page[get_slot_offset(index)..][..SLOT_BYTES];
        slot[..8].copy_from_slice(&key.to_le_bytes());
        slot[8..10].copy_from_slice(&(value_offset as u16).to_le_bytes());
        slot[10..].copy_from_slice(&(value.len() as u16).to_le_bytes());
    }
}

fn get_slot_offset(index: usize) -> usize {
    HEADER_BYTES + index * SLOT_BYTES
}

fn get_key(slot: &Slot) -> u64 {
    let [key @ .., _, _, _, _] = *slot;
    u64::from_le_bytes(key)
}

fn get_value_range(slot: &Slot) -> Range<usize> {
    let offset = usize::from(u16::from_le_bytes([slot[8], slot[9]]));
    offset..offset + usize::from(u16::from_le_bytes([slot[10], slot[11]]))
}

/// Returns the keys and values of `page` in slot order, without values that end outside the page.
pub fn list_entries(page: &Page) -> impl Iterator<Item = (u64, &[u8])> {
    let slots = Header::read(page).get_slots(page);
    slots.iter().filter_map(|slot| Some((get_key(slot), page.get(get_value_range(slot))?)))
}

/// Returns the index of the first slot whose key fails `is_before`. The probe sequence is part of
/// the format, because a byte-range write can leave the slots unsorted.
#[inline(always)]
fn search_slots(slots: &[Slot], is_before: impl Fn(u64) -> bool) -> usize {
    let (mut low, mut high) = (0, slots.len());
    while low < high {
        let middle = (low + high) / 2;
        (low, high) = std::hint::select_unpredictable(
            is_before(get_key(&slots[middle])),
            (middle + 1, high),
            (low, middle),
        );
    }
    low
}

/// Inserts an entry, after compacting the heap if necessary. Returns whether the entry fits.
#[inline(always)]
pub(super) fn try_insert_entry(page: &mut Page, key: u64, value: &[u8]) -> bool {
    let entry_bytes = SLOT_BYTES + value.len();
    let mut header = Header::read(page);
    if !header.has_free_bytes(entry_bytes) {
        header = compact_heap(page);
        if !header.has_free_bytes(entry_bytes) {
            return false;
        }
    }
    let index = search_slots(header.get_slots(page), |slot_key| slot_key <= key);
    page.copy_within(
        get_slot_offset(index)..get_slot_offset(header.slot_count),
        get_slot_offset(index + 1),
    );
    header.store_entry(page, index, key, value);
    header.write(page);
    true
}

pub(super) fn delete_entry(page: &mut Page, key: u64) {
    let mut header = Header::read(page);
    let slots = header.get_slots(page);
    let index = search_slots(slots, |slot_key| slot_key < key);
    if slots.get(index).is_some_and(|slot| get_key(slot) == key) {
        page.copy_within(
            get_slot_offset(index + 1)..get_slot_offset(header.slot_count),
            get_slot_offset(index),
        );
        header.slot_count -= 1;
        header.write(page);
    }
}

pub(super) fn remove_upper_half(page: &mut Page) {
    let mut header = Header::read(page);
    header.slot_count /= 2;
    header.write(page);
}

/// Stores the entries again in slot order, without those that no longer fit.
#[cold]
fn compact_heap(page: &mut Page) -> Header {
    let (mut header, slots) = (Header::default(), Header::read(page).get_slots(page));
    // Storing these first entries would change no byte. After a split, that is all of them.
    for range in slots.iter().map(get_value_range) {
        if range.end != PAGE_SIZE - header.heap_bytes
            || !header.has_free_bytes(SLOT_BYTES + range.len())
        {
            break;
        }
        header.slot_count += 1;
        header.heap_bytes += range.len();
    }
    if header.slot_count < slots.len() {
        let original = *page;
        for (key, value) in list_entries(&original).skip(header.slot_count) {
            if header.has_free_bytes(SLOT_BYTES + value.len()) {
                header.store_entry(page, header.slot_count, key, value);
            }
        }
    }
    header.write(page);
    header
}
