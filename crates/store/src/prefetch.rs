//! Loads the state of many pages into the CPU cache at once.
//!
//! A prefetch that misses the TLB stalls the core like a load, and overlaps only with misses that
//! are a few hundred instructions away. So each level of pointers gets a tight loop of its own over
//! a batch of pages. Nothing here affects a result.

use arrayvec::ArrayVec;
use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::ShardId;

use crate::Store;
use crate::catalog::Ordinal;
use crate::journal::{Address, Journal, get_stated_length, peek_links};

/// The most pages in a batch.
pub(crate) const BATCH_PAGES: usize = 32;

/// A larger batch of replays leaves the CPU cache before its last page has its turn.
const OLDEST_BATCH_PAGES: usize = 16;

/// Every record links to the page's last anchor: a pending record whose index is a multiple of
/// this. The parts of a chain between anchors can then be loaded side by side.
pub(crate) const ANCHOR_INTERVAL: u64 = 8;

/// The most records that one call loads.
const MAX_RECORD_COUNT: usize = 640;

const CACHE_LINE_BYTES: usize = 64;

/// A part of a chain: the record at `address`, and the earlier ones after `floor`.
#[derive(Clone, Copy)]
pub(crate) struct ChainPart {
    pub address: Address,
    pub floor: Address,
}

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

impl Journal {
    /// Loads the resident records of `chains`, breadth first.
    pub fn prefetch_chains(&self, chains: impl IntoIterator<Item = ChainPart>) {
        let mut parts = ArrayVec::<(Address, &[u8]), { MAX_RECORD_COUNT + 2 }>::new();
        let add_part = |parts: &mut ArrayVec<_, _>, address: Address, floor: Address| {
            if address > floor
                && let Some(bytes) = self.get_resident_bytes(address)
            {
                bytes.first_chunk::<CACHE_LINE_BYTES>().inspect(|line| prefetch(*line));
                parts.push((floor, bytes));
            }
        };
        chains.into_iter().for_each(|chain| add_part(&mut parts, chain.address, chain.floor));
        let mut index = 0;
        while index < parts.len() && parts.len() <= MAX_RECORD_COUNT {
            let (floor, bytes) = parts[index];
            let (previous, anchor) = peek_links(bytes);
            let last_offset = get_stated_length(bytes).unwrap_or(0).saturating_sub(1);
            for offset in [
                last_offset.min(2 * CACHE_LINE_BYTES),
                last_offset.min(3 * CACHE_LINE_BYTES),
                last_offset,
            ] {
                bytes.get(offset).inspect(|byte| prefetch(*byte));
            }
            add_part(&mut parts, anchor, floor);
            add_part(&mut parts, previous, floor.max(anchor));
            index += 1;
        }
    }
}

impl Store {
    /// Makes the reads of `page_ids` that follow cheaper. Only the first 32 pages count.
    pub fn prefetch_reads(&self, page_ids: impl IntoIterator<Item = PageId>) {
        let page_ids = page_ids.into_iter().take(BATCH_PAGES);
        let ordinals: ArrayVec<Ordinal, BATCH_PAGES> =
            page_ids.filter_map(|page_id| self.find_page(page_id)).collect();
        self.prefetch_bases(&ordinals);
        self.journal.prefetch_chains(ordinals.iter().filter_map(|ordinal| {
            let chain = self.get_pending_chain(*ordinal)?;
            let cached_stamp = self.cache.get_stamp(self.catalog.pages.get_cache_handle(*ordinal));
            Some(ChainPart { floor: chain.floor.max(cached_stamp.last_record), ..chain })
        }));
    }

    /// Makes the next oldest-first replays up to `max_position` cheaper. Returns how many.
    pub(crate) fn prefetch_oldest_pages(&self, max_position: Position) -> usize {
        let table = &self.catalog.pages;
        let mut ordinals: ArrayVec<Ordinal, BATCH_PAGES> =
            self.replay.list_oldest_pages(max_position).take(OLDEST_BATCH_PAGES).collect();
        self.prefetch_bases(&ordinals);
        let mut record_count = 0;
        ordinals.retain(|ordinal| {
            let has_room = record_count < MAX_RECORD_COUNT as u64 / 2;
            record_count +=
                table.get_active(*ordinal).map_or(0, |page| page.pending.length.record_count);
            has_room
        });
        table.prefetch_versions(ordinals.iter().copied());
        let chains = ordinals.iter().filter_map(|ordinal| self.get_pending_chain(*ordinal));
        self.journal.prefetch_chains(chains);
        ordinals.len()
    }

    fn prefetch_bases(&self, ordinals: &[Ordinal]) {
        let table = &self.catalog.pages;
        table.prefetch_pages(ordinals.iter().copied());
        for ordinal in ordinals {
            table.prefetch_page_id(*ordinal);
            self.cache.prefetch_frame(table.get_cache_handle(*ordinal));
        }
        for ordinal in ordinals {
            let shard = ShardId::for_page(table.get_page_id(*ordinal), self.config.shard_count);
            prefetch(&self.catalog.summary.shard_states[shard.0 as usize]);
        }
    }

    fn get_pending_chain(&self, ordinal: Ordinal) -> Option<ChainPart> {
        let page = self.catalog.pages.get_active(ordinal)?;
        Some(ChainPart { address: page.head.last_record, floor: page.latest.stamp.last_record })
    }
}
