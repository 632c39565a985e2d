//! Loads memory into the CPU cache ahead of its use. Nothing here affects a result.

/// Starts to load the cache line at `address`, which may be invalid. It does nothing on architectures
/// other than x86-64.
#[inline(always)]
pub fn prefetch_line(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch has no effect on memory.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
}
