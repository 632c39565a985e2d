//! The pages whose history expires, each with the position that the horizon must reach.
//!
//! The order is only roughly by position, which can delay an expiry by up to `history`.

use std::collections::VecDeque;

use surgepage_format::Position;
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::ordinal::{Ordinal, get_page_bit};

/// The queue grows and shrinks in chunks, so no operation copies all of it.
const CHUNK_ENTRIES: usize = 512;

/// Consecutive pages of a stripe share an entry if their positions are at most this far apart.
const MAX_MERGE_DISTANCE_BYTES: u64 = 256;

struct Entry {
    position: Position,
    stripe_index: u32,
    /// Never 0.
    page_mask: u32,
}

#[derive(Default)]
pub(crate) struct ExpiryQueue {
    /// No chunk is empty.
    chunks: VecDeque<VecDeque<Entry>>,
}

impl ExpiryQueue {
    pub fn get_memory_bytes(&self) -> usize {
        self.chunks.len() * CHUNK_ENTRIES * size_of::<Entry>()
    }

    #[inline(always)]
    pub fn push_entry(&mut self, position: Position, ordinal: Ordinal) {
        let (stripe_index, page_mask) = (ordinal / STRIPE_PAGES, get_page_bit(ordinal));
        if let Some(last) = self.chunks.back_mut().and_then(VecDeque::back_mut)
            && last.stripe_index == stripe_index
            && last.page_mask & page_mask == 0
            && last.position.0.abs_diff(position.0) <= MAX_MERGE_DISTANCE_BYTES
        {
            last.position = last.position.max(position);
            last.page_mask |= page_mask;
            return;
        }
        if self.chunks.back().is_none_or(|chunk| chunk.len() == CHUNK_ENTRIES) {
            self.chunks.push_back(VecDeque::with_capacity(CHUNK_ENTRIES));
        }
        let chunk = self.chunks.back_mut().expect("the last chunk has room");
        chunk.push_back(Entry { position, stripe_index, page_mask });
    }

    /// Removes a page of the first entry, if that is at or before `horizon`.
    #[inline(always)]
    pub fn pop_page(&mut self, horizon: Position) -> Option<Ordinal> {
        let chunk = self.chunks.front_mut()?;
        let entry = chunk.front_mut().filter(|entry| entry.position <= horizon)?;
        let ordinal = entry.stripe_index * STRIPE_PAGES + entry.page_mask.trailing_zeros();
        entry.page_mask &= entry.page_mask - 1;
        chunk.pop_front_if(|entry| entry.page_mask == 0);
        self.chunks.pop_front_if(|chunk| chunk.is_empty());
        Some(ordinal)
    }
}
