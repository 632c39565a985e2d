//! Address space that occupies memory only where it has been written.

use std::ops::{Deref, DerefMut, Range};

use memmap2::{Advice, MmapMut, MmapOptions, UncheckedAdvice};

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

pub(crate) struct Reservation(MmapMut);

impl Reservation {
    /// Reserves far more than `expected_bytes`.
    pub fn new(expected_bytes: u64) -> std::io::Result<Self> {
        let byte_count =
            (8 * expected_bytes.min(1 << 38) as usize + (1 << 29)).next_multiple_of(1 << 30);
        let reservation = Self(MmapOptions::new().len(byte_count).no_reserve_swap().map_anon()?);
        reservation.use_huge_pages(false);
        Ok(reservation)
    }

    /// Sets the size of later page faults. A huge page is faster to fill and to use, but its fault
    /// can stall reads for milliseconds.
    pub fn use_huge_pages(&self, uses_huge_pages: bool) {
        // A kernel without transparent huge pages refuses the advice, which only costs speed.
        let _ = self.0.advise(if uses_huge_pages { Advice::HugePage } else { Advice::NoHugePage });
    }

    /// Makes the huge page at `offset` resident as a whole, with its contents, if the kernel can.
    /// That can take milliseconds.
    pub fn make_huge_page(&mut self, offset: usize) {
        /// Linux has this advice from 6.1 on, and libc only for glibc.
        const MADV_COLLAPSE: libc::c_int = 25;
        self.use_huge_pages(true);
        // The fault gives an unused range its huge page, and the collapse replaces small pages.
        let _ = self.0.advise_range(Advice::PopulateWrite, offset, 1);
        let bytes = &mut self.0[offset..][..HUGE_PAGE_BYTES];
        // SAFETY: the range is inside the mapping, and the advice changes no contents.
        unsafe { libc::madvise(bytes.as_mut_ptr().cast(), bytes.len(), MADV_COLLAPSE) };
        self.use_huge_pages(false);
    }

    /// Gives the memory of `range`, which is whole pages, to the kernel.
    pub fn release_range(&mut self, range: Range<usize>) {
        // SAFETY: the range becomes zeros, and `&mut self` excludes any reference to it.
        let result = unsafe {
            self.0.unchecked_advise_range(UncheckedAdvice::DontNeed, range.start, range.len())
        };
        result.expect("the range is inside an anonymous mapping");
    }
}

impl Deref for Reservation {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for Reservation {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}
