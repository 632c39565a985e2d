//! Loads memory into the CPU cache ahead of its use.
//!
//! A prefetch that misses the TLB stalls the core like a load, and overlaps only with misses that
//! are a few hundred instructions away. So callers give each level of pointers a tight loop of its
//! own over a batch of pages. Nothing here affects a result.

pub(crate) use surgepage_format::prefetch_line;

/// The pages in a batch, and in a batch of records, which has many repeated pages.
pub(crate) const BATCH_PAGES: usize = 32;
pub(crate) const MAX_BATCH_PAGES: usize = 64;

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// The hardware's own prefetcher continues after this many sequential bytes.
const MAX_PREFETCHED_BYTES: usize = 512;

/// Starts to load `value` into the CPU cache.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let last_offset = size_of::<T>() - align_of::<T>().min(CACHE_LINE_BYTES);
    for line_index in 0..=last_offset.div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add((line_index * CACHE_LINE_BYTES).min(last_offset)));
    }
}

/// Starts to load the first of `bytes`.
#[inline]
pub(crate) fn prefetch_bytes(bytes: &[u8]) {
    // Most inputs are short, and a fixed count spares them a mispredicted branch.
    const UNCONDITIONAL_BYTES: usize = 3 * CACHE_LINE_BYTES;
    let prefetch_range = |offsets: std::ops::Range<usize>| {
        for offset in offsets.step_by(CACHE_LINE_BYTES) {
            prefetch_line(bytes.as_ptr().wrapping_add(offset.min(bytes.len().saturating_sub(1))));
        }
    };
    prefetch_range(0..UNCONDITIONAL_BYTES);
    if bytes.len() > UNCONDITIONAL_BYTES - CACHE_LINE_BYTES / 2 {
        prefetch_range(UNCONDITIONAL_BYTES..MAX_PREFETCHED_BYTES);
    }
}

/// Starts to load what a loop over `bytes` needs soon after `offset`, in steps of up to three lines.
#[inline]
pub(crate) fn prefetch_ahead(bytes: &[u8], offset: usize) {
    for line_index in 0..3 {
        let offset = offset + MAX_PREFETCHED_BYTES + line_index * CACHE_LINE_BYTES;
        prefetch_line(bytes.as_ptr().wrapping_add(offset.min(bytes.len() - 1)));
    }
}
