//! Gives the arena the memory that the catalog and the I/O buffers leave.

use surgepage_format::PAGE_SIZE;
use surgepage_protocol::control::progress::MemoryHeadroom;

use crate::catalog::Catalog;
use crate::memory::SLAB_BYTES;
use crate::pages::Pages;
use crate::storage::MAX_UNFINISHED_WRITE_BYTES;

/// The memory that is set aside for I/O buffers and running reconstructions.
const IO_MEMORY_BYTES: u64 = 3 * MAX_UNFINISHED_WRITE_BYTES as u64;

/// The state of recent changes always gets this fraction of the limit.
const BYTES_PER_RECENT_BYTE: u64 = 16;

/// How far past the limit the page records that accompany truncations may go. It fits in the memory
/// that the process keeps free.
const BYTES_PER_RESERVE_BYTE: u64 = 16;
const MIN_RESERVE_BYTES: u64 = 5 << 20;
const MAX_RESERVE_BYTES: u64 = 128 << 20;

const MIN_SLAB_COUNT: usize = 4;

/// One slab in this many is slack, so that fluctuations cause no system calls and page faults.
const SLABS_PER_SLACK_SLAB: usize = 64;

/// The page table gets huge pages while the arena may have this many bytes, and the store has as
/// many in pages. It frees their unused part once the arena is down to half of that.
const MIN_ARENA_BYTES_FOR_HUGE_PAGES: usize = 128 << 20;

/// Those pages have room for this many bytes of active pages, which only a burst needs.
const PREFAULTED_ACTIVE_BYTES: usize = 16 << 20;

pub(crate) struct MemoryLimit {
    pub total_bytes: u64,
}

impl MemoryLimit {
    pub fn new(total_bytes: u64) -> Self {
        Self { total_bytes }
    }

    /// Returns the memory outside the arena.
    pub fn get_pinned_bytes(&self, pages: &Pages) -> u64 {
        self.get_fixed_bytes(pages)
            + get_recent_bytes(pages, pages.catalog.table.get_active_bytes())
            + pages.catalog.table.get_spare_bytes() as u64
    }

    /// See [`crate::Store::compute_memory_usage`].
    pub fn compute_usage(&self, pages: &Pages) -> f64 {
        let fixed_bytes = self.get_fixed_bytes(pages);
        let recent_bytes = get_recent_bytes(pages, pages.catalog.table.get_used_active_bytes());
        let max_recent_bytes = self
            .total_bytes
            .saturating_sub(fixed_bytes)
            .max(self.total_bytes / BYTES_PER_RECENT_BYTE);
        ((fixed_bytes - get_reusable_bytes(pages) + recent_bytes) as f64 / self.total_bytes as f64)
            .max(recent_bytes as f64 / max_recent_bytes as f64)
    }

    /// See [`crate::Store::compute_memory_headroom`].
    pub fn compute_headroom(&self, pages: &Pages) -> MemoryHeadroom {
        let total_bytes = self.total_bytes;
        let fixed_bytes = self.get_fixed_bytes(pages) - get_reusable_bytes(pages);
        let size_bytes = pages.catalog.file_sizes.get_memory_bytes() as u64;
        let recent_bytes = get_recent_bytes(pages, pages.catalog.table.get_used_active_bytes());
        let reserve_bytes =
            (total_bytes / BYTES_PER_RESERVE_BYTE).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
        MemoryHeadroom {
            free_bytes: ((1.0 - self.compute_usage(pages)) * total_bytes as f64).ceil() as u64,
            index_bytes: total_bytes.saturating_sub(fixed_bytes + size_bytes),
            reserve_bytes: total_bytes
                .saturating_add(reserve_bytes)
                .saturating_sub(fixed_bytes + recent_bytes),
        }
    }

    fn get_fixed_bytes(&self, pages: &Pages) -> u64 {
        get_index_bytes(pages)
            + (pages.cache.get_metadata_bytes()
                + pages.slot_owners.get_memory_bytes()
                + pages.storage.images.slots.get_memory_bytes()) as u64
            + IO_MEMORY_BYTES.min(self.total_bytes / 4)
    }

    /// Sets how many slabs may be in use. Returns how many may be resident.
    pub fn update_arena_limit(&self, pages: &mut Pages) -> usize {
        let available_bytes = self.total_bytes.saturating_sub(self.get_pinned_bytes(pages));
        let max_bytes = pages.get_policy().max_evictable_bytes;
        let slab_count = MIN_SLAB_COUNT.max(available_bytes.min(max_bytes) as usize / SLAB_BYTES);
        pages.catalog.arena.max_used_count = slab_count - slab_count / SLABS_PER_SLACK_SLAB;
        slab_count
    }

    /// Frees memory that is unused or past the limit. Returns whether there was any.
    pub(super) fn run_step(&self, pages: &mut Pages) -> bool {
        let max_resident_count = self.update_arena_limit(pages);
        let has_shrunk_cache = pages.shrink_cache();
        let Catalog { table, buffers, arena, .. } = &mut pages.catalog;
        // The next burst needs the unused active pages again, and their page faults would stall it.
        let is_memory_short = 2 * buffers.get_used_bytes() > arena.get_limit_bytes();
        let bytes_per_unused_byte = if is_memory_short { 32 } else { 8 };
        if arena.get_limit_bytes() < MIN_ARENA_BYTES_FOR_HUGE_PAGES / 2
            && table.get_spare_bytes() > 0
        {
            table.release_spare_memory();
        }
        has_shrunk_cache
            | (arena.get_resident_count() > max_resident_count && arena.release_idle_slab())
            | buffers.compact_blocks(arena, |ordinal, update| {
                update(&mut table.activate_page(ordinal).buffer)
            })
            | table.trim_packed_queue()
            | table.compact_entries()
            | table.compact_active_pages(self.total_bytes as usize / bytes_per_unused_byte)
    }
}

/// See [`crate::Store::prefault_region`].
pub(crate) fn prefault_region(catalog: &mut Catalog) -> bool {
    let Catalog { totals, table, arena, .. } = catalog;
    let page_bytes = totals.present_count as usize * PAGE_SIZE;
    (page_bytes.min(arena.get_limit_bytes()) >= MIN_ARENA_BYTES_FOR_HUGE_PAGES
        && table.prefault_huge_page(PREFAULTED_ACTIVE_BYTES))
        || arena.prefault_huge_page(page_bytes / SLAB_BYTES)
}

/// Returns the memory that replay and expiry can free, of which active pages have `active_bytes`.
fn get_recent_bytes(pages: &Pages, active_bytes: usize) -> u64 {
    let Catalog { totals, truncations, file_sizes, .. } = &pages.catalog;
    let queue_bytes = pages.expiry_queue.get_memory_bytes()
        + pages.backlog.get_memory_bytes()
        + pages.retained_truncation_bytes;
    (active_bytes + queue_bytes + truncations.get_memory_bytes() + file_sizes.get_memory_bytes())
        as u64
        + totals.heap_bytes
}

fn get_reusable_bytes(pages: &Pages) -> u64 {
    pages.catalog.table.get_reusable_bytes(pages.directory.unused_stripes.len()) as u64
}

pub(crate) fn get_index_bytes(pages: &Pages) -> u64 {
    (pages.catalog.table.get_index_bytes() + pages.directory.get_memory_bytes()) as u64
}
