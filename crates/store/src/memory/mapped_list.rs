//! A list in reserved address space. Unlike a `Vec` of gigabytes, it never moves as it grows.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut, Range};

use super::reservation::{HUGE_PAGE_BYTES, Reservation};

/// Expected growth is this fraction of a list, up to this size.
const BYTES_PER_EXPECTED_BYTE: usize = 4;
const MAX_EXPECTED_BYTES: usize = 16 << 20;

pub(crate) struct MappedList<T> {
    /// Invariant: it begins with `length` initialized items.
    memory: Reservation,
    length: usize,
    /// The largest `length` since the memory after the items was last released.
    peak_length: usize,
    /// The end of the memory that [`Self::pop_expected_page`] has returned.
    expected_bytes: usize,
    /// The end of the memory that [`Self::prefault_huge_page`] has made resident.
    prefaulted_bytes: usize,
    items: PhantomData<T>,
}

impl<T> MappedList<T> {
    pub fn new(memory: Reservation) -> Self {
        assert!(memory.as_ptr().cast::<T>().is_aligned(), "a mapping is aligned to a page");
        let (length, peak_length, expected_bytes, prefaulted_bytes, items) = Default::default();
        Self { memory, length, peak_length, expected_bytes, prefaulted_bytes, items }
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        let bytes = &mut self.memory[self.length * size_of::<T>()..][..size_of::<T>()];
        // SAFETY: `bytes` is the aligned and unused space of the next item.
        unsafe { bytes.as_mut_ptr().cast::<T>().write(item) };
        self.length += 1;
    }

    pub fn pop(&mut self) -> Option<T> {
        self.peak_length = self.peak_length.max(self.length);
        self.length = self.length.checked_sub(1)?;
        // SAFETY: the item is initialized, and no longer part of the list.
        Some(unsafe { self.memory.as_ptr().cast::<T>().add(self.length).read() })
    }

    /// Gives the memory of the removed items to the kernel.
    pub fn release_unused_memory(&mut self) {
        const MAX_PAGE_BYTES: usize = 64 << 10;
        let get_offset = |length: usize| (length * size_of::<T>()).next_multiple_of(MAX_PAGE_BYTES);
        let peak_length = std::mem::take(&mut self.peak_length).max(self.length);
        let end = get_offset(peak_length).max(std::mem::take(&mut self.expected_bytes));
        self.memory.release_range(get_offset(self.length)..end.max(self.prefaulted_bytes));
        let full_page_count = self.length * size_of::<T>() / HUGE_PAGE_BYTES;
        self.prefaulted_bytes = self.prefaulted_bytes.min(full_page_count * HUGE_PAGE_BYTES);
    }

    /// Returns, once each, the addresses of the huge pages that the list will soon fill if it grows.
    #[inline]
    pub fn pop_expected_page(&mut self) -> Option<Range<usize>> {
        let byte_count = self.length * size_of::<T>();
        let start = self.expected_bytes.max(byte_count.next_multiple_of(HUGE_PAGE_BYTES));
        let growth_bytes = (byte_count / BYTES_PER_EXPECTED_BYTE).min(MAX_EXPECTED_BYTES);
        let page = self.memory.get(start..byte_count + growth_bytes)?.get(..HUGE_PAGE_BYTES)?;
        self.expected_bytes = start + HUGE_PAGE_BYTES;
        Some(page.as_ptr().addr()..page.as_ptr_range().end.addr())
    }

    /// Makes one more huge page resident, until they cover the items and `min_bytes`. Returns
    /// whether it did.
    pub fn prefault_huge_page(&mut self, min_bytes: usize) -> bool {
        let is_needed = self.prefaulted_bytes < min_bytes.max(self.length * size_of::<T>());
        if is_needed {
            self.memory.make_huge_page(self.prefaulted_bytes);
            self.prefaulted_bytes += HUGE_PAGE_BYTES;
        }
        is_needed
    }

    /// Returns the prefaulted memory that holds no item, which [`Self::release_unused_memory`] frees.
    #[inline]
    pub fn get_spare_bytes(&self) -> usize {
        self.prefaulted_bytes.saturating_sub(self.length * size_of::<T>())
    }

    pub fn use_huge_pages(&self, uses_huge_pages: bool) {
        self.memory.use_huge_pages(uses_huge_pages);
    }
}

impl<T: Copy> MappedList<T> {
    #[inline]
    pub fn extend_from_slice(&mut self, items: &[T]) {
        let bytes = &mut self.memory[self.length * size_of::<T>()..][..size_of_val(items)];
        // SAFETY: `bytes` is the aligned and unused space of the next items.
        unsafe {
            bytes.as_mut_ptr().cast::<T>().copy_from_nonoverlapping(items.as_ptr(), items.len())
        };
        self.length += items.len();
    }

    /// Removes up to `max_bytes` of items, and frees their memory. Returns whether there were any.
    pub fn release_last_items(&mut self, max_bytes: usize) -> bool {
        let old_length = self.length;
        self.peak_length = self.peak_length.max(old_length);
        self.length = old_length.saturating_sub(max_bytes / size_of::<T>());
        self.release_unused_memory();
        old_length > 0
    }
}

impl MappedList<u8> {
    /// Appends `byte_count` arbitrary bytes, and returns them.
    #[inline]
    pub fn extend_bytes(&mut self, byte_count: usize) -> &mut [u8] {
        let bytes = &mut self.memory[self.length..][..byte_count];
        self.length += byte_count;
        bytes
    }
}

impl<T> Deref for MappedList<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: see the invariant of `memory`.
        unsafe { std::slice::from_raw_parts(self.memory.as_ptr().cast(), self.length) }
    }
}

impl<T> DerefMut for MappedList<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: see the invariant of `memory`.
        unsafe { std::slice::from_raw_parts_mut(self.memory.as_mut_ptr().cast(), self.length) }
    }
}

impl<T> Drop for MappedList<T> {
    fn drop(&mut self) {
        // SAFETY: the items are initialized, and are never used again.
        unsafe { std::ptr::drop_in_place::<[T]>(&mut **self) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expected_pages_are_consecutive_and_just_ahead_of_the_items() {
        let (mut list, mut previous_end) = (MappedList::new(Reservation::new(0).unwrap()), None);
        while list.len() < 200 << 20 {
            let end = list.extend_bytes(100_000).as_ptr_range().end.addr();
            while let Some(page) = list.pop_expected_page() {
                assert!(page.start >= end && page.end <= end + MAX_EXPECTED_BYTES);
                assert!(previous_end.replace(page.end).is_none_or(|end| end == page.start));
            }
        }
        assert!(previous_end > Some(list.as_ptr_range().end.addr()));
    }
}
