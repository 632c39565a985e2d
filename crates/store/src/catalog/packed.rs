//! The pending pages that have not been used since a restart, in the form that the journal has.
//!
//! A packed page has no history. Its pending records are one run, one record after its stripe's
//! snapshot, or both. Recovery only copies those, and sorts nothing. See
//! `journal/design/store/restart-time.md`.
//!
//! The pages form an age queue of their own, which merges the stripes' runs and the records. An
//! entry stays when its page is unpacked, and all the memory is freed once the queue is empty.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use surgepage_format::Position;
use surgepage_protocol::shard::STRIPE_PAGES;

use super::packed_run::{EncodedRun, PackedRun, PackedRuns};
use crate::memory::{MappedList, Reservation};
use crate::ordinal::{Ordinal, get_page_bit, list_masked_ordinals};
use crate::prefetch::prefetch;
use crate::record::Record;

/// A record follows its page's ordinal, and the offset of its stripe's previous record.
const RECORD_PREFIX_BYTES: usize = 8;

/// Records stay in memory after their pages are unpacked, so they get this fraction of the limit.
const LIMIT_BYTES_PER_RECORD_BYTE: u64 = 32;

const MAX_SAMPLE_COUNT: usize = 1024;
const RELEASED_BYTES_PER_STEP: usize = 1 << 20;

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct PackedStripe {
    /// See [`PackedRuns::base`].
    base: Position,
    first_run_index: u32,
    /// The pages that have a run from that index on, packed or not.
    run_mask: u32,
    packed_mask: u32,
    /// The packed pages that have a record.
    record_mask: u32,
    last_record_offset: u32,
    /// The stripe's earlier records precede its last snapshot.
    min_record_offset: u32,
}

pub(crate) struct PackedPages {
    /// Later stripes have no packed pages.
    stripes: MappedList<PackedStripe>,
    runs: MappedList<EncodedRun>,
    /// In log order.
    records: MappedList<u8>,
    max_record_bytes: usize,
    page_count: usize,
    /// The queue's next entry for each stripe's runs, and for the records.
    next_runs: BinaryHeap<Reverse<(Position, Ordinal)>>,
    next_record_offset: usize,
    /// The ascending entries of one page in `pages_per_sample`.
    samples: Vec<(Position, Ordinal)>,
    pages_per_sample: usize,
}

/// Recovery.
impl PackedPages {
    pub fn new(expected_bytes: u64, memory_limit_bytes: u64) -> std::io::Result<Self> {
        let max_record_bytes = memory_limit_bytes / LIMIT_BYTES_PER_RECORD_BYTE;
        Ok(Self {
            stripes: MappedList::new(Reservation::new(expected_bytes / 8)?),
            runs: MappedList::new(Reservation::new(expected_bytes / 8)?),
            records: MappedList::new(Reservation::new(max_record_bytes)?),
            max_record_bytes: max_record_bytes.min(u32::MAX.into()) as usize,
            page_count: 0,
            next_runs: BinaryHeap::new(),
            next_record_offset: 0,
            samples: Vec::new(),
            pages_per_sample: 1,
        })
    }

    pub fn use_huge_pages(&self, uses_huge_pages: bool) {
        self.stripes.use_huge_pages(uses_huge_pages);
        self.runs.use_huge_pages(uses_huge_pages);
        self.records.use_huge_pages(uses_huge_pages);
    }

    /// See [`MappedList::pop_expected_page`].
    pub fn pop_expected_page(&mut self) -> Option<Range<usize>> {
        (self.stripes.pop_expected_page())
            .or_else(|| self.runs.pop_expected_page())
            .or_else(|| self.records.pop_expected_page())
    }

    /// Packs pages of a stripe that has just been cleared.
    pub(super) fn insert_runs(&mut self, stripe_index: u32, runs: PackedRuns<'_>) {
        *self.get_stripe_mut(stripe_index) = PackedStripe {
            base: runs.base,
            first_run_index: self.runs.len().try_into().expect("there are under 2^32 pages"),
            run_mask: runs.page_mask,
            packed_mask: runs.page_mask,
            ..self.get_stripe(stripe_index)
        };
        self.runs.extend_from_slice(runs.runs);
        self.page_count += runs.runs.len();
    }

    /// Adds `record` to a page that is not active, unless it has one. Returns whether it did.
    #[inline]
    pub(super) fn insert_record(&mut self, ordinal: Ordinal, record: &Record<'_>) -> bool {
        let (stripe, bit) = (self.get_stripe(ordinal / STRIPE_PAGES), get_page_bit(ordinal));
        let (offset, length) =
            (self.records.len(), RECORD_PREFIX_BYTES + record.get_encoded_bytes());
        let excluded_mask = stripe.record_mask | (stripe.run_mask & !stripe.packed_mask);
        if excluded_mask & bit != 0 || offset + length > self.max_record_bytes {
            return false;
        }
        let (prefix, body) = self.records.extend_bytes(length).split_at_mut(RECORD_PREFIX_BYTES);
        let fields = u64::from(stripe.last_record_offset) << 32 | u64::from(ordinal);
        prefix.copy_from_slice(&fields.to_ne_bytes());
        record.encode(body);
        self.page_count += usize::from(stripe.packed_mask & bit == 0);
        *self.get_stripe_mut(ordinal / STRIPE_PAGES) = PackedStripe {
            packed_mask: stripe.packed_mask | bit,
            record_mask: stripe.record_mask | bit,
            last_record_offset: offset as u32,
            ..stripe
        };
        true
    }

    /// Must precede any expiry, since a page that was packed twice would have two queue entries.
    pub fn stop_packing_records(&mut self) {
        self.max_record_bytes = 0;
    }

    /// Builds the queue, after the last insertion. Its first entry is a packed page's.
    pub fn build_queue(&mut self) {
        self.pages_per_sample = self.page_count.div_ceil(MAX_SAMPLE_COUNT).max(1);
        let (mut next_runs, mut skipped_count) = (Vec::with_capacity(self.stripes.len()), 0);
        for (stripe_index, stripe) in (0..).zip(&self.stripes[..]) {
            let entries =
                self.list_runs(stripe_index).map(|(page, run)| (run.oldest_pending, page));
            next_runs.extend(entries.min().map(Reverse));
            let mut ordinals = list_masked_ordinals(stripe_index, stripe.packed_mask);
            while skipped_count < ordinals.len() {
                let ordinal = ordinals.nth(skipped_count).expect("the index is within the length");
                let position = self.get_oldest_pending(ordinal).expect("the page is packed");
                self.samples.push((position, ordinal));
                skipped_count = self.pages_per_sample - 1;
            }
            skipped_count -= ordinals.len();
        }
        self.samples.sort_unstable();
        self.next_runs = next_runs.into();
        while let Some((ordinal, _, record)) = self.decode_record(self.next_record_offset)
            && self.get_oldest_pending(ordinal) != Some(record.position)
        {
            self.next_record_offset += RECORD_PREFIX_BYTES + record.get_encoded_bytes();
        }
    }

    fn get_stripe_mut(&mut self, stripe_index: u32) -> &mut PackedStripe {
        while self.stripes.len() <= stripe_index as usize {
            self.stripes.push(PackedStripe::default());
        }
        &mut self.stripes[stripe_index as usize]
    }
}

/// Pages.
impl PackedPages {
    pub fn get_page_count(&self) -> usize {
        self.page_count
    }

    #[inline(always)]
    pub fn has_page(&self, ordinal: Ordinal) -> bool {
        self.get_stripe(ordinal / STRIPE_PAGES).packed_mask & get_page_bit(ordinal) != 0
    }

    #[inline]
    pub fn prefetch_stripe(&self, ordinal: Ordinal) {
        self.stripes.get((ordinal / STRIPE_PAGES) as usize).inspect(|stripe| prefetch(*stripe));
    }

    #[inline]
    pub fn prefetch_run(&self, ordinal: Ordinal) {
        self.find_encoded_run(ordinal).inspect(|run| prefetch(*run));
    }

    #[inline]
    pub fn get_run(&self, ordinal: Ordinal) -> Option<PackedRun> {
        let base = self.get_stripe(ordinal / STRIPE_PAGES).base;
        Some(PackedRun::decode(self.find_encoded_run(ordinal)?, base))
    }

    pub fn get_record(&self, ordinal: Ordinal) -> Option<Record<'_>> {
        let stripe = self.get_stripe(ordinal / STRIPE_PAGES);
        let has_record = stripe.record_mask & get_page_bit(ordinal) != 0;
        let mut offset = has_record.then_some(stripe.last_record_offset as usize)?;
        loop {
            match self.decode_record(offset).expect("the stripe's list has the record") {
                (owner, _, record) if owner == ordinal => return Some(record),
                (_, previous_offset, _) => offset = previous_offset,
            }
        }
    }

    /// Returns a position that no pending record of the page precedes, if the page is packed.
    #[inline]
    pub fn get_oldest_pending(&self, ordinal: Ordinal) -> Option<Position> {
        let run_position = self.get_run(ordinal).map(|run| run.oldest_pending);
        run_position.or_else(|| Some(self.get_record(ordinal)?.position))
    }

    /// Returns the runs of the stripe's packed pages.
    #[inline]
    pub fn list_runs(&self, stripe_index: u32) -> impl Iterator<Item = (Ordinal, PackedRun)> {
        let stripe = self.get_stripe(stripe_index);
        list_stored_runs(&self.runs, stripe_index, stripe)
            .filter(move |(ordinal, _)| stripe.packed_mask & get_page_bit(*ordinal) != 0)
    }

    /// Returns the stripe's packed pages that have a record outside their run.
    pub fn list_pages_with_records(
        &self,
        stripe_index: u32,
    ) -> impl Iterator<Item = Ordinal> + use<> {
        list_masked_ordinals(stripe_index, self.get_stripe(stripe_index).record_mask)
    }

    pub(super) fn remove_page(&mut self, ordinal: Ordinal) {
        let stripe = &mut self.stripes[(ordinal / STRIPE_PAGES) as usize];
        stripe.packed_mask &= !get_page_bit(ordinal);
        stripe.record_mask &= !get_page_bit(ordinal);
        self.page_count -= 1;
    }

    /// Forgets the runs and the records of a stripe that has no packed page.
    pub(super) fn clear_stripe(&mut self, stripe_index: u32) {
        if let Some(stripe) = self.stripes.get_mut(stripe_index as usize) {
            assert_eq!(std::mem::take(stripe).packed_mask, 0, "stripe {stripe_index} is packed");
            stripe.min_record_offset = self.records.len() as u32;
        }
    }

    #[inline(always)]
    fn get_stripe(&self, stripe_index: u32) -> PackedStripe {
        self.stripes.get(stripe_index as usize).copied().unwrap_or_default()
    }

    #[inline]
    fn find_encoded_run(&self, ordinal: Ordinal) -> Option<&EncodedRun> {
        let (stripe, bit) = (self.get_stripe(ordinal / STRIPE_PAGES), get_page_bit(ordinal));
        let index = stripe.first_run_index + (stripe.run_mask & (bit - 1)).count_ones();
        (stripe.run_mask & stripe.packed_mask & bit != 0).then(|| &self.runs[index as usize])
    }

    /// Returns the record at `offset`, after its page and the offset of its stripe's previous one.
    #[inline]
    fn decode_record(&self, offset: usize) -> Option<(Ordinal, usize, Record<'_>)> {
        let (prefix, mut body) = self.records.get(offset..)?.split_first_chunk()?;
        let fields = u64::from_ne_bytes(*prefix);
        Some((fields as u32, (fields >> 32) as usize, Record::decode(&mut body)?))
    }
}

/// The age queue, and memory.
impl PackedPages {
    #[inline]
    pub fn peek_entry(&self) -> Option<(Position, Ordinal)> {
        let record = self.decode_record(self.next_record_offset);
        let record_entry = record.map(|(ordinal, _, record)| (record.position, ordinal));
        self.next_runs.peek().map(|entry| entry.0).into_iter().chain(record_entry).min()
    }

    /// Returns whether the first entry is from before its stripe was cleared, and so is stale.
    pub fn is_first_entry_obsolete(&self) -> bool {
        let offset = self.next_record_offset;
        self.decode_record(offset).is_some_and(|(ordinal, _, record)| {
            offset < self.get_stripe(ordinal / STRIPE_PAGES).min_record_offset as usize
                && self.next_runs.peek().is_none_or(|entry| (record.position, ordinal) < entry.0)
        })
    }

    /// Removes the first entry if it is at or before `max_position`.
    pub fn pop_entry(&mut self, max_position: Position) -> Option<(Position, Ordinal)> {
        let entry = self.peek_entry().filter(|(position, _)| *position <= max_position)?;
        let (stripe_index, offset) = (entry.1 / STRIPE_PAGES, self.next_record_offset);
        if self.next_runs.peek() != Some(&Reverse(entry)) {
            let (.., record) = self.decode_record(offset)?;
            self.next_record_offset += RECORD_PREFIX_BYTES + record.get_encoded_bytes();
            return Some(entry);
        }
        let runs = list_stored_runs(&self.runs, stripe_index, self.get_stripe(stripe_index));
        let entries = runs.map(|(ordinal, run)| (run.oldest_pending, ordinal));
        let mut first = self.next_runs.peek_mut()?;
        match entries.filter(|other| *other > entry).min() {
            Some(next_entry) => first.0 = next_entry,
            None => _ = PeekMut::pop(first),
        }
        Some(entry)
    }

    /// Returns some ascending entries, each with about the number of pages that it stands for.
    pub fn list_samples(&self) -> impl Iterator<Item = (Position, Ordinal, u64)> {
        self.peek_entry().into_iter().flat_map(|first| {
            let samples = &self.samples[self.samples.partition_point(|entry| *entry <= first)..];
            let samples =
                samples.iter().map(|entry| (entry.0, entry.1, self.pages_per_sample as u64));
            std::iter::once((first.0, first.1, 1)).chain(samples)
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.stripes[..])
            + size_of_val(&self.runs[..])
            + self.records.len()
            + self.next_runs.capacity() * size_of::<(Position, Ordinal)>()
    }

    /// Frees some memory, if the queue is empty. Returns whether it did.
    pub fn release_memory(&mut self) -> bool {
        if self.get_memory_bytes() == 0 || self.peek_entry().is_some() {
            return false;
        }
        assert_eq!(self.page_count, 0, "a packed page has no queue entry");
        let has_released = self.stripes.release_last_items(RELEASED_BYTES_PER_STEP)
            || self.runs.release_last_items(RELEASED_BYTES_PER_STEP)
            || self.records.release_last_items(RELEASED_BYTES_PER_STEP);
        if !has_released {
            let entry_count = RELEASED_BYTES_PER_STEP / size_of::<(Position, Ordinal)>();
            self.next_runs.shrink_to(self.next_runs.capacity().saturating_sub(entry_count));
        }
        true
    }
}

#[inline]
fn list_stored_runs(
    runs: &[EncodedRun],
    stripe_index: u32,
    stripe: PackedStripe,
) -> impl Iterator<Item = (Ordinal, PackedRun)> {
    let runs = runs[stripe.first_run_index as usize..].iter();
    list_masked_ordinals(stripe_index, stripe.run_mask)
        .zip(runs.map(move |run| PackedRun::decode(run, stripe.base)))
}
