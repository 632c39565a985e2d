//! Gives the pages of all relations one range of block numbers, in which stripes stay whole.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use surgepage_format::{PageId, Position, RecordSink, Truncation};
use surgepage_postgres::capture::PageSet;
use surgepage_protocol::shard::STRIPE_PAGES;

/// How many records each page has.
#[derive(Default)]
pub(super) struct RecordCounts(HashMap<PageId, u64>);

impl RecordSink for RecordCounts {
    fn push_record(&mut self, page_id: PageId, _position: Position, _payload_parts: &[&[u8]]) {
        *self.0.entry(page_id).or_default() += 1;
    }

    fn push_truncation(&mut self, _position: Position, _truncation: Truncation) {}
}

pub(crate) struct PageNumbering {
    /// The first page of every stripe that the backup or the WAL writes, in order.
    stripes: Vec<PageId>,
    /// The block number of each preloaded page, in order.
    preloaded_blocks: Vec<u32>,
    /// Indexes into `preloaded_blocks`, the page with the most records first.
    write_ranking: Vec<u32>,
}

fn get_stripe(page_id: &PageId) -> PageId {
    PageId { block: page_id.block - page_id.block % STRIPE_PAGES, ..*page_id }
}

fn find_block(stripes: &[PageId], page_id: &PageId) -> u32 {
    let stripe_index = stripes.partition_point(|stripe| *stripe < get_stripe(page_id));
    stripe_index as u32 * STRIPE_PAGES + page_id.block % STRIPE_PAGES
}

impl PageNumbering {
    pub(super) fn new(backup: &PageSet, record_counts: &RecordCounts) -> Self {
        let preloaded_pages = Vec::from_iter(backup.pages.keys());
        let all_pages = backup.pages.keys().chain(record_counts.0.keys());
        let stripes = Vec::from_iter(all_pages.map(get_stripe).collect::<BTreeSet<_>>());
        let preloaded_blocks = backup.pages.keys().map(|id| find_block(&stripes, id)).collect();
        let mut write_ranking = Vec::from_iter(0..preloaded_pages.len() as u32);
        write_ranking.sort_by_cached_key(|&index| {
            Reverse(record_counts.0.get(preloaded_pages[index as usize]))
        });
        Self { stripes, preloaded_blocks, write_ranking }
    }

    pub fn count_preloaded_pages(&self) -> u64 {
        self.preloaded_blocks.len() as u64
    }

    pub fn count_blocks(&self) -> u32 {
        self.stripes.len() as u32 * STRIPE_PAGES
    }

    pub fn get_block(&self, page_id: PageId) -> u32 {
        find_block(&self.stripes, &page_id)
    }

    pub fn get_page_id(&self, block: u32) -> PageId {
        let stripe = self.stripes[(block / STRIPE_PAGES) as usize];
        PageId { block: stripe.block + block % STRIPE_PAGES, ..stripe }
    }

    /// Returns the block number of the preloaded page `page_index`.
    pub fn get_preloaded_block(&self, page_index: u32) -> u32 {
        self.preloaded_blocks[page_index as usize]
    }

    /// Returns the index of the preloaded page that has the `rank`-th most records.
    pub fn get_ranked_page_index(&self, rank: u32) -> u32 {
        self.write_ranking[rank as usize]
    }
}
