//! Finds the stripes of the page table by page, by file and by shard. It is not stored: recovery
//! derives it from the table.

use std::collections::BTreeSet;
use std::iter::zip;

use hashbrown::HashTable;
use surgepage_format::{FileId, PageId, mix_bits};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId};

use super::table::PageTable;
use crate::ordinal::Ordinal;
use crate::prefetch::{MAX_BATCH_PAGES, prefetch};

/// The memory of one stripe in the two ordered sets.
const SET_BYTES_PER_STRIPE: usize = 58;

/// The stripes are divided among this many hash tables, so that one resize moves few of them.
const HASH_TABLE_COUNT: usize = 256;

/// Each stripe's first page and index. The key is inline, which saves a lookup a cache miss.
type StripeEntry = ([u8; PageId::ENCODED_BYTES], u32);
type StripeTable = HashTable<StripeEntry>;

/// A stripe's first page, without the padding of a [`PageId`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed(4))]
struct StripeKey {
    file: u128,
    block: u32,
}

impl From<PageId> for StripeKey {
    fn from(PageId { file, block }: PageId) -> Self {
        Self { file: file.0, block }
    }
}

/// A stripe, in the order in which its shard is listed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ShardStripe {
    /// A hash of the stripe's first page, so it is the same in every store. It is part of the
    /// protocol. Its top bit is set, so a cursor that is a stripe index precedes every stripe.
    pub cursor: u32,
    pub index: u32,
}

impl ShardStripe {
    fn new(PageId { file, block }: PageId, index: u32) -> Self {
        let words = [block.into(), file.0 as u64, (file.0 >> 64) as u64];
        let hash = words.into_iter().fold(0, |hash, word| mix_bits(hash ^ word));
        Self { cursor: (hash >> 32) as u32 | 1 << 31, index }
    }
}

pub(crate) struct StripeDirectory {
    by_page: Box<[StripeTable; HASH_TABLE_COUNT]>,
    /// The memory of `by_page` and of the stripes in the sets.
    stripe_bytes: usize,
    by_file: BTreeSet<StripeKey>,
    by_shard: Vec<BTreeSet<ShardStripe>>,
    /// The indexes of the table's stripes that are not in use.
    pub unused_stripes: BTreeSet<u32>,
}

pub(crate) fn get_first_page(page_id: PageId) -> PageId {
    PageId { block: page_id.block - page_id.block % STRIPE_PAGES, ..page_id }
}

/// Hashes the page's stripe, at a third of the cost of the hash that selects its shard.
fn hash_page(page_id: PageId) -> u64 {
    const FACTOR: u128 = 0x9e37_79b9_7f4a_7c15;
    let stripe = page_id.block / STRIPE_PAGES;
    let words = [(page_id.file.0 >> 64) as u64, page_id.file.0 as u64, stripe.into()];
    words.into_iter().fold(0, |hash, word| {
        let product = u128::from(hash ^ word) * FACTOR;
        (product >> 64) as u64 ^ product as u64
    })
}

fn hash_entry(entry: &StripeEntry) -> u64 {
    hash_page(PageId::from_bytes(&entry.0))
}

/// Uses bits of `hash` that the hash table itself ignores.
#[inline]
fn get_table_index(hash: u64) -> usize {
    (hash >> 40) as usize % HASH_TABLE_COUNT
}

impl StripeDirectory {
    pub fn new(shard_count: u32) -> Self {
        Self {
            by_page: Box::new(std::array::from_fn(|_| HashTable::new())),
            stripe_bytes: 0,
            by_file: BTreeSet::new(),
            by_shard: vec![BTreeSet::new(); shard_count as usize],
            unused_stripes: BTreeSet::new(),
        }
    }

    /// Fills an empty directory.
    pub fn insert_all_stripes(&mut self, table: &mut PageTable) {
        let stripe_count = table.get_stripe_count() as usize;
        for stripes in &mut *self.by_page {
            *stripes = HashTable::with_capacity(stripe_count / HASH_TABLE_COUNT);
            self.stripe_bytes += stripes.allocation_size();
        }
        let (mut keys, mut by_shard) =
            (Vec::with_capacity(stripe_count), vec![Vec::new(); self.by_shard.len()]);
        for stripe_index in 0..table.get_stripe_count() {
            if table.is_stripe_empty(stripe_index) {
                table.release_entries(stripe_index);
                self.unused_stripes.insert(stripe_index);
                continue;
            }
            let first_page = table.get_page_id(stripe_index * STRIPE_PAGES);
            self.insert_hash_entry(first_page, stripe_index);
            keys.push(StripeKey::from(first_page));
            let shard = ShardId::for_page(first_page, self.by_shard.len() as u32);
            by_shard[shard.0 as usize].push(ShardStripe::new(first_page, stripe_index));
        }
        self.by_file = BTreeSet::from_iter(keys);
        self.by_shard = by_shard.into_iter().map(BTreeSet::from_iter).collect();
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.stripe_bytes
    }

    #[inline]
    pub fn find_page(&self, page_id: PageId) -> Option<Ordinal> {
        let (first_page, hash) = (get_first_page(page_id), hash_page(page_id));
        let (_, stripe_index) = self.by_page[get_table_index(hash)]
            .find(hash, |entry| PageId::from_bytes(&entry.0) == first_page)?;
        Some(stripe_index * STRIPE_PAGES + page_id.block % STRIPE_PAGES)
    }

    /// Passes the ordinal of each of at most [`MAX_BATCH_PAGES`] `page_ids` to `visit`.
    /// Hashing comes first, so that lookups overlap.
    #[inline]
    pub fn find_pages(
        &self,
        page_ids: impl Iterator<Item = PageId> + Clone,
        mut visit: impl FnMut(Option<Ordinal>),
    ) {
        let (mut hashes, mut candidates) = ([0; MAX_BATCH_PAGES], [None; MAX_BATCH_PAGES]);
        let page_count = zip(page_ids.clone(), &mut hashes)
            .map(|(page_id, hash)| *hash = hash_page(page_id))
            .count();
        for (hash, candidate) in zip(&hashes[..page_count], &mut candidates) {
            *candidate = self.by_page[get_table_index(*hash)].find(*hash, |_| true);
            candidate.inspect(|entry| prefetch(*entry));
        }
        for (page_id, candidate) in zip(page_ids, candidates) {
            visit(match candidate {
                Some((first_page, index))
                    if PageId::from_bytes(first_page) == get_first_page(page_id) =>
                {
                    Some(index * STRIPE_PAGES + page_id.block % STRIPE_PAGES)
                }
                _ => self.find_page(page_id),
            });
        }
    }

    pub fn insert_stripe(&mut self, table: &PageTable, stripe_index: u32) {
        let first_page = table.get_page_id(stripe_index * STRIPE_PAGES);
        self.insert_hash_entry(first_page, stripe_index);
        self.by_file.insert(first_page.into());
        self.get_shard_stripes_mut(first_page).insert(ShardStripe::new(first_page, stripe_index));
    }

    fn insert_hash_entry(&mut self, first_page: PageId, stripe_index: u32) {
        let hash = hash_page(first_page);
        let stripes = &mut self.by_page[get_table_index(hash)];
        self.stripe_bytes -= stripes.allocation_size();
        stripes.insert_unique(hash, (first_page.to_bytes(), stripe_index), hash_entry);
        self.stripe_bytes += stripes.allocation_size() + SET_BYTES_PER_STRIPE;
    }

    /// Makes an empty stripe's index available for another stripe.
    pub fn release_stripe(&mut self, table: &PageTable, stripe_index: u32) {
        if !self.unused_stripes.insert(stripe_index) {
            return;
        }
        let first_page = table.get_page_id(stripe_index * STRIPE_PAGES);
        let hash = hash_page(first_page);
        let stripes = &mut self.by_page[get_table_index(hash)];
        self.stripe_bytes -= stripes.allocation_size() + SET_BYTES_PER_STRIPE;
        stripes
            .find_entry(hash, |entry| entry.1 == stripe_index)
            .expect("the stripe is in use")
            .remove();
        if 4 * stripes.len() * size_of::<StripeEntry>() < stripes.allocation_size() {
            stripes.shrink_to(3 * stripes.len() / 2, hash_entry);
        }
        self.stripe_bytes += stripes.allocation_size();
        self.by_file.remove(&first_page.into());
        self.get_shard_stripes_mut(first_page).remove(&ShardStripe::new(first_page, stripe_index));
    }

    fn get_shard_stripes_mut(&mut self, page_id: PageId) -> &mut BTreeSet<ShardStripe> {
        let shard = ShardId::for_page(page_id, self.by_shard.len() as u32);
        &mut self.by_shard[shard.0 as usize]
    }

    /// Returns the stripes of `shard`, from `first_stripe` on.
    pub fn list_shard_stripes(
        &self,
        shard: ShardId,
        first_stripe: ShardStripe,
    ) -> impl Iterator<Item = ShardStripe> {
        let stripes = self.by_shard.get(shard.0 as usize).into_iter();
        stripes.flat_map(move |stripes| stripes.range(first_stripe..)).copied()
    }

    /// Returns the first page of the last stripe of `file` that begins before `end_block`.
    pub fn find_stripe_before(&self, file: FileId, end_block: u32) -> Option<PageId> {
        let end = StripeKey { file: file.0, block: end_block };
        let key = self.by_file.range(..end).next_back().filter(|key| key.file == file.0)?;
        Some(PageId { file, block: key.block })
    }
}
