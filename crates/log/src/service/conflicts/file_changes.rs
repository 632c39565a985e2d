//! Finds the changes in the files that a batch truncates, which the table of hashes cannot list.
//!
//! The first check reads the log and keeps a summary of each chunk. Later checks read only the
//! chunks whose summaries show a change to one of their pages.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use surgepage_format::{PageId, Position, RecordError, RecordFormat};
use surgepage_protocol::condition::ConflictCause;

use super::truncation_set::TruncationSet;
use super::{Changes, Failures, ProposedLog};
use crate::entry::Batch;

/// A chunk has the batches that start in one aligned range of this size.
const CHUNK_BYTES: u64 = 256 << 10;

struct Summary {
    /// It has every batch of the chunk that ends after this position.
    start: Position,
    end: Position,
    /// The highest written page of each file, sorted.
    last_pages: Vec<PageId>,
    truncations: TruncationSet,
}

impl Summary {
    fn read_chunk(
        format: &dyn RecordFormat,
        log: ProposedLog,
        chunk_index: u64,
    ) -> Result<Self, RecordError> {
        let (mut changes, mut last_pages, mut truncations) =
            (Changes::default(), Vec::<PageId>::new(), Vec::new());
        let (start, mut end) = (log.get_start(), log.get_start());
        for batch in iterate_chunk(log, chunk_index, start) {
            changes.read_batch(format, &batch)?;
            for page_id in changes.records.iter().map(|record| record.page_id) {
                match last_pages.last_mut() {
                    Some(last) if last.file == page_id.file => *last = page_id.max(*last),
                    _ => last_pages.push(page_id),
                }
            }
            truncations.extend(changes.truncations.iter().map(|(_, truncation)| *truncation));
            end = batch.get_end();
        }
        last_pages.sort_unstable_by_key(|page_id| (page_id.file, Reverse(page_id.block)));
        last_pages.dedup_by_key(|page_id| page_id.file);
        last_pages.shrink_to_fit();
        Ok(Self {
            start,
            end,
            last_pages,
            truncations: TruncationSet::new(truncations.into_iter()),
        })
    }

    /// Returns whether the chunk changes a page of `own`. Each step skips ahead in both lists, so the
    /// shorter one bounds their number.
    fn overlaps_set(&self, own: &TruncationSet) -> bool {
        let mut pages = &self.last_pages[..];
        while let Some(&page_id) = pages.first()
            && let Some(range) = own.find_range(page_id.file)
        {
            if range.removes_page(page_id) {
                return true;
            }
            pages = &pages[pages.partition_point(|page| page.file < range.first_file).max(1)..];
        }
        let mut sets = [own, &self.truncations];
        sets.sort_by_key(|set| set.get_ranges().len());
        sets[0].get_ranges().iter().any(|range| sets[1].find_common_page(range).is_some())
    }
}

/// Iterates over the batches of a chunk that end after `position`.
fn iterate_chunk(
    log: ProposedLog<'_>,
    chunk_index: u64,
    position: Position,
) -> impl Iterator<Item = Batch<'_>> {
    log.iterate_batches_after(position.max(Position(chunk_index * CHUNK_BYTES)))
        .skip_while(move |batch| batch.start.0 / CHUNK_BYTES < chunk_index)
        .take_while(move |batch| batch.start.0 / CHUNK_BYTES == chunk_index)
}

/// The summaries of the complete chunks that checks have read, by chunk index.
#[derive(Default)]
pub(super) struct FileChanges(BTreeMap<u64, Summary>);

impl FileChanges {
    pub fn remove_summaries_before(&mut self, position: Position) {
        while self.0.first_key_value().is_some_and(|(_, summary)| summary.end <= position) {
            self.0.pop_first();
        }
    }

    /// Adds to `failures` the pages of `own` that have changed after `position`, as far as the first
    /// chunk that has any. `log` must have every batch after `position`.
    pub fn find_changes(
        &mut self,
        format: &dyn RecordFormat,
        log: ProposedLog,
        (own, unchecked_pages): (&TruncationSet, &BTreeSet<&PageId>),
        position: Position,
        failures: &mut Failures,
    ) -> Result<(), RecordError> {
        let (mut changes, mut cursor, mut has_changed) = (Changes::default(), position, false);
        while !has_changed && let Some(first_batch) = log.iterate_batches_after(cursor).next() {
            let chunk_index = first_batch.start.0 / CHUNK_BYTES;
            if log.proposer.get_log_end().0 / CHUNK_BYTES > chunk_index {
                if self.0.get(&chunk_index).is_none_or(|summary| summary.start > cursor) {
                    self.0.insert(chunk_index, Summary::read_chunk(format, log, chunk_index)?);
                }
                let summary = &self.0[&chunk_index];
                if !summary.overlaps_set(own) {
                    cursor = summary.end.max(first_batch.get_end());
                    continue;
                }
            }
            for batch in iterate_chunk(log, chunk_index, cursor) {
                changes.read_batch(format, &batch)?;
                let written_pages = (changes.records.iter())
                    .map(|record| (record.position, record.page_id))
                    .filter(|(_, id)| own.removes_page(*id) && !unchecked_pages.contains(id));
                let truncated_pages = (changes.truncations.iter())
                    .filter_map(|(end, other)| Some((*end, own.find_common_page(other)?)));
                for (_, page_id) in
                    written_pages.chain(truncated_pages).filter(|(end, _)| *end > position)
                {
                    failures.add_page(page_id, ConflictCause::Changed);
                    has_changed = true;
                }
                cursor = batch.get_end();
            }
            cursor = cursor.max(first_batch.get_end());
        }
        Ok(())
    }
}
