//! Loads memory into the CPU cache ahead of its use.
//!
//! A prefetch that misses the TLB stalls the core like a load, and overlaps only with misses that
//! are a few hundred instructions away. So callers give each level of pointers a tight loop of its
//! own over a batch of pages. Nothing here affects a result.

/// The most pages in a batch.
pub(crate) const BATCH_PAGES: usize = 32;

const CACHE_LINE_BYTES: usize = 64;

/// The hardware's own prefetcher continues after this many sequential bytes.
const MAX_PREFETCHED_BYTES: usize = 512;

/// Starts to load `value` into the CPU cache. It does nothing on architectures other than x86-64.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for line_index in 0..=(size_of::<T>() - 1).div_ceil(CACHE_LINE_BYTES) {
        let _address = start.wrapping_add((line_index * CACHE_LINE_BYTES).min(size_of::<T>() - 1));
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 CPU has SSE, and a prefetch has no effect on memory.
        unsafe {
            std::arch::x86_64::_mm_prefetch(_address, std::arch::x86_64::_MM_HINT_T0);
        }
    }
}

/// Starts to load the first of `bytes`.
#[inline]
pub(crate) fn prefetch_bytes(bytes: &[u8]) {
    bytes.iter().take(MAX_PREFETCHED_BYTES).step_by(CACHE_LINE_BYTES).for_each(prefetch);
}
