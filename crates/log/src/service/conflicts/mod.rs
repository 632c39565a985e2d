//! Checks the conditions of appends against every proposed batch, committed or not.
//!
//! The table of changes exists only while conditions arrive, and is built from the log in memory.
//! What it does not know refuses the batch (journal/design/log/conditional-commits.md).

mod reservations;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use surgepage_format::{PageId, Position, RecordError, RecordFormat, RecordSink, Truncation};
use surgepage_protocol::change_table::{ChangeTable, PageHash, PageStatus};
use surgepage_protocol::condition::{
    Condition, Conflict, ConflictCause, MAX_CONFLICT_PAGES, MAX_RESERVATION_TIME,
};
use surgepage_protocol::planted_bug::PlantedBug;

use self::reservations::Reservations;
use super::proposer::Proposer;
use crate::LocalLog;
use crate::entry::Batch;

/// The table is freed after this long without a condition.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A new table covers this much log, unless a condition needs more.
const RECENT_LOG_BYTES: u64 = 4 << 20;

/// The buckets of this many pages stay in the L2 cache between their prefetch and their use.
const PREFETCH_PAGES: usize = 1024;

/// The limit on the comparisons of pages with truncations for one batch, about 10 ms.
const MAX_TRUNCATION_COMPARISONS: usize = 1 << 22;

/// How many records' memory is kept after a large batch.
const MAX_RETAINED_RECORDS: usize = 1 << 15;

#[derive(Clone, Copy)]
struct Record {
    page_id: PageId,
    hash: PageHash,
    position: Position,
}

/// What one batch changes.
#[derive(Default)]
struct Changes {
    records: Vec<Record>,
    truncations: Vec<(Position, Truncation)>,
}

impl Changes {
    fn read_batch(&mut self, format: &dyn RecordFormat, batch: &Batch) -> Result<(), RecordError> {
        self.records.clear();
        self.records.shrink_to(MAX_RETAINED_RECORDS);
        self.truncations = Vec::new();
        match batch.records {
            [] => Ok(()),
            records => format.split_batch(batch.start, records, self),
        }
    }

    /// `is_checked` says that a check has just loaded the buckets of the first records.
    fn add_to_table(&self, table: &mut ChangeTable, is_checked: bool) {
        for (index, records) in self.records.chunks(PREFETCH_PAGES).enumerate() {
            if index > 0 || !is_checked {
                table.prefetch_buckets(records.iter().map(|record| record.hash));
            }
            records.iter().for_each(|record| table.add_record(record.hash, record.position));
        }
        for &(position, truncation) in &self.truncations {
            table.add_truncation(position, truncation);
        }
    }
}

impl RecordSink for Changes {
    fn push_record(&mut self, page_id: PageId, position: Position, _: &[&[u8]]) {
        self.records.push(Record { page_id, hash: PageHash::new(page_id), position });
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        self.truncations.push((position, truncation));
    }
}

/// The pages that fail a condition.
#[derive(Default)]
struct Failures(BTreeMap<PageId, ConflictCause>);

impl Failures {
    fn add_page(&mut self, page_id: PageId, cause: ConflictCause) {
        if self.0.len() < MAX_CONFLICT_PAGES {
            self.0.entry(page_id).or_insert(cause);
        }
    }
}

/// The log in memory, with the entry that is not sealed yet.
#[derive(Clone, Copy)]
pub(super) struct ProposedLog<'a> {
    pub sealed: &'a LocalLog,
    pub proposer: &'a Proposer,
}

impl<'a> ProposedLog<'a> {
    fn get_start(self) -> Position {
        self.sealed.get_cache_start().position
    }

    fn iterate_batches_after(self, position: Position) -> impl Iterator<Item = Batch<'a>> {
        let entries = self.sealed.iterate_entries_after(position);
        let batches = entries.flat_map(|entry| entry.iterate_batches());
        batches.chain(self.proposer.iterate_open_batches()).filter(move |b| b.get_end() > position)
    }
}

pub(super) struct ConflictChecker {
    format: Arc<dyn RecordFormat>,
    table_bytes: usize,
    /// It has every proposed batch.
    table: Option<ChangeTable>,
    /// Where the log in memory began to fill `table`.
    table_origin: Position,
    last_condition_time: Duration,
    reservations: Reservations,
    /// Those of the batch that is being decided.
    changes: Changes,
}

impl ConflictChecker {
    pub fn new(format: Arc<dyn RecordFormat>, table_bytes: usize) -> Self {
        let (table, table_origin, last_condition_time, reservations, changes) = Default::default();
        Self {
            format,
            table_bytes,
            table,
            table_origin,
            last_condition_time,
            reservations,
            changes,
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.reservations.remove_expired_reservations(now);
        self.table.take_if(|_| now >= self.last_condition_time + IDLE_TIMEOUT);
    }

    /// Takes a batch that has entered the log. `is_checked` says that it has just passed
    /// [`Self::find_conflict`].
    #[inline]
    pub fn record_batch(&mut self, batch: &Batch, is_checked: bool) {
        let Some(table) = &mut self.table else { return };
        if is_checked || self.changes.read_batch(&*self.format, batch).is_ok() {
            self.changes.add_to_table(table, is_checked);
        } else {
            self.table = Some(ChangeTable::new(batch.get_end(), self.table_bytes));
        }
    }

    /// Returns the refusal of `batch`, which would be the next in `log`. With `was_refused`, an
    /// earlier copy of it has been refused, so there always is one.
    pub fn find_conflict(
        &mut self,
        now: Duration,
        log: ProposedLog,
        batch: &Batch,
        condition: &Condition,
        was_refused: bool,
    ) -> Result<Option<Conflict>, RecordError> {
        let &Condition { unchanged_since, priority, reservation_time, .. } = condition;
        let create_conflict = |pages, cause, has_reservation| {
            Ok(Some(Conflict { pages, cause, position: batch.start, has_reservation }))
        };
        self.last_condition_time = now;
        self.reservations.release_pages(priority);
        if condition.epoch != log.proposer.state.get_lineage().get_epoch()
            || unchanged_since > batch.start
        {
            return create_conflict(Vec::new(), ConflictCause::ForeignPosition, false);
        }
        self.prepare_table(log, unchanged_since);
        self.changes.read_batch(&*self.format, batch)?;

        let unchecked_pages = BTreeSet::from_iter(&condition.unchecked_pages);
        let written_pages = (self.changes.records.iter())
            .map(|record| (record.page_id, record.hash))
            .filter(|(page_id, _)| !unchecked_pages.contains(page_id));
        let read_pages = condition.read_pages.iter().map(|id| (*id, PageHash::new(*id)));
        let checked_pages = written_pages.clone().chain(read_pages);
        let mut failures = Failures::default();
        self.prefetch_buckets(&condition.read_pages);
        self.check_pages(checked_pages.clone(), unchanged_since, &mut failures);
        self.check_truncations(log, unchanged_since, &unchecked_pages, &mut failures);
        if !self.reservations.is_empty() {
            written_pages
                .filter(|(_, hash)| self.reservations.is_blocked(now, *hash, priority))
                .for_each(|(page_id, _)| failures.add_page(page_id, ConflictCause::Reserved));
        }
        if failures.0.is_empty() {
            if !was_refused {
                return Ok(None);
            }
            let cause = ConflictCause::UnknownHistory;
            checked_pages.clone().for_each(|(page_id, _)| failures.add_page(page_id, cause));
        }
        let has_reservation = !reservation_time.is_zero() && {
            let pages = checked_pages.map(|(_, hash)| hash).collect();
            let duration = reservation_time.min(MAX_RESERVATION_TIME);
            self.reservations.try_reserve(now, duration, priority, pages)
        };
        let cause = failures.0.values().copied().min().unwrap_or(ConflictCause::UnknownHistory);
        create_conflict(failures.0.into_keys().collect(), cause, has_reservation)
    }

    /// Builds the table, unless it has every change after `position` or `log` has no more of them.
    fn prepare_table(&mut self, log: ProposedLog, position: Position) {
        if self.table.is_some() && !(log.get_start()..self.table_origin).contains(&position) {
            return;
        }
        let recent_start = Position(log.proposer.get_log_end().0.saturating_sub(RECENT_LOG_BYTES));
        let is_recent = position >= recent_start || position < log.get_start();
        self.table_origin = log.get_start().max(if is_recent { recent_start } else { Position(0) });
        if PlantedBug::ForgetChangesOfEarlierTerms.is_active() {
            self.table_origin = Position(0);
            return self.table = Some(ChangeTable::new(Position(0), self.table_bytes));
        }
        self.table = Some(ChangeTable::new(self.table_origin, self.table_bytes));
        for batch in log.iterate_batches_after(self.table_origin) {
            self.record_batch(&batch, false);
        }
    }

    /// Loads the buckets of the batch's first records and of the first `read_pages`.
    fn prefetch_buckets(&self, read_pages: &[PageId]) {
        let table = self.table.as_ref().expect("the table is prepared");
        let records = self.changes.records.iter().take(PREFETCH_PAGES);
        table.prefetch_buckets(records.map(|record| record.hash));
        table.prefetch_buckets(read_pages.iter().take(PREFETCH_PAGES).copied().map(PageHash::new));
    }

    /// Adds those of `pages` that may have changed after `position` to `failures`.
    fn check_pages(
        &self,
        pages: impl Iterator<Item = (PageId, PageHash)> + Clone,
        position: Position,
        failures: &mut Failures,
    ) {
        let table = self.table.as_ref().expect("the table is prepared");
        let truncations = table.iterate_truncations_after(position);
        let is_too_slow = truncations.len() > 0
            && truncations.len() * pages.clone().count() > MAX_TRUNCATION_COMPARISONS;
        let statuses = pages.map(|(page_id, hash)| (page_id, table.check_records(hash, position)));
        // This test is all that most pages cost.
        let has_truncations = truncations.len() > 0;
        let statuses =
            statuses.filter(|(_, status)| has_truncations || *status != PageStatus::Unchanged);
        for (page_id, status) in statuses {
            let cause = match status {
                PageStatus::Changed => ConflictCause::Changed,
                _ if is_too_slow => ConflictCause::UnknownHistory,
                _ if truncations.clone().any(|later| later.removes_page(page_id)) => {
                    ConflictCause::Changed
                }
                PageStatus::Unknown => ConflictCause::UnknownHistory,
                PageStatus::Unchanged => continue,
            };
            failures.add_page(page_id, cause);
        }
    }

    /// Adds to `failures` the pages that the batch truncates and that have changed after `position`.
    /// The table cannot list them, so this reads the log.
    fn check_truncations(
        &self,
        log: ProposedLog,
        position: Position,
        unchecked_pages: &BTreeSet<&PageId>,
        failures: &mut Failures,
    ) {
        let own_truncations = &self.changes.truncations;
        let Some((_, first)) = own_truncations.first() else { return };
        let add_unknown_history = |failures: &mut Failures| {
            let page_id = PageId { file: first.first_file, block: first.block_count };
            failures.add_page(page_id, ConflictCause::UnknownHistory)
        };
        if position < log.get_start() {
            return add_unknown_history(failures);
        }
        let (mut changes, mut comparison_count) = (Changes::default(), 0);
        for batch in log.iterate_batches_after(position) {
            let result = changes.read_batch(&*self.format, &batch);
            comparison_count +=
                own_truncations.len() * (changes.records.len() + changes.truncations.len());
            if result.is_err() || comparison_count > MAX_TRUNCATION_COMPARISONS {
                return add_unknown_history(failures);
            }
            for (_, own) in own_truncations {
                let written_pages = changes.records.iter().map(|r| (r.position, r.page_id));
                // Two truncations that have any page in common have this one.
                let truncated_pages = changes.truncations.iter().filter_map(|(end, other)| {
                    let file = own.first_file.max(other.first_file);
                    let page_id = PageId { file, block: own.block_count.max(other.block_count) };
                    other.removes_page(page_id).then_some((*end, page_id))
                });
                let written_pages = written_pages.filter(|(_, id)| !unchecked_pages.contains(id));
                for (end, page_id) in written_pages.chain(truncated_pages) {
                    if end > position && own.removes_page(page_id) {
                        failures.add_page(page_id, ConflictCause::Changed);
                    }
                }
            }
        }
    }
}
