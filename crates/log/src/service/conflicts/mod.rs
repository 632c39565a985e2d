//! Checks the conditions of appends against every proposed batch, committed or not.
//!
//! The table of changes exists only while conditions arrive, and is built from the log in memory.
//! What it does not know refuses the batch (journal/design/log/conditional-commits.md).

mod file_changes;
mod reservations;
mod truncation_set;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use surgepage_format::{PageId, Position, RecordError, RecordFormat, RecordSink, Truncation};
use surgepage_protocol::change_table::{ChangeTable, PageHash, PageStatus};
use surgepage_protocol::condition::{
    Condition, Conflict, ConflictCause, MAX_CONFLICT_PAGES, MAX_RESERVATION_TIME,
};
use surgepage_protocol::planted_bug::PlantedBug;

use self::file_changes::FileChanges;
use self::reservations::Reservations;
use self::truncation_set::TruncationSet;
use super::proposer::Proposer;
use crate::LocalLog;
use crate::entry::Batch;

/// The table is freed after this long without a condition.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A new table covers this much log, unless a condition needs more.
const RECENT_LOG_BYTES: u64 = 4 << 20;

/// The buckets of this many pages stay in the L2 cache between their prefetch and their use.
const PREFETCH_PAGES: usize = 1024;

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
    file_changes: FileChanges,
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
            file_changes: FileChanges::default(),
            changes,
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.reservations.remove_expired_reservations(now);
        if now >= self.last_condition_time + IDLE_TIMEOUT {
            (self.table, self.file_changes) = Default::default();
        }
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
        let truncations = TruncationSet::new(self.changes.truncations.iter().map(|(_, own)| *own));
        let mut failures = Failures::default();
        self.check_truncations(log, unchanged_since, &truncations, &unchecked_pages, &mut failures);
        let written_pages = (self.changes.records.iter())
            .map(|record| (record.page_id, record.hash))
            .filter(|(page_id, _)| !unchecked_pages.contains(page_id));
        let read_pages = condition.read_pages.iter().map(|id| (*id, PageHash::new(*id)));
        let checked_pages = written_pages.chain(read_pages);
        self.prefetch_buckets(&condition.read_pages);
        self.check_pages(checked_pages.clone(), unchanged_since, &mut failures);
        let mut is_blocked = false;
        if !self.reservations.is_empty() {
            // An unchecked page also counts as changed for the holder.
            let written_pages = (self.changes.records.iter().map(|record| record.page_id))
                .filter(|page_id| self.reservations.is_blocked(now, *page_id, priority));
            let truncated_pages = (truncations.get_ranges().iter())
                .filter_map(|own| self.reservations.find_blocked_page(now, own, priority));
            for page_id in written_pages.chain(truncated_pages) {
                failures.add_page(page_id, ConflictCause::Reserved);
                is_blocked = true;
            }
        }
        if failures.0.is_empty() {
            if !was_refused {
                return Ok(None);
            }
            let cause = ConflictCause::UnknownHistory;
            checked_pages.clone().for_each(|(page_id, _)| failures.add_page(page_id, cause));
        }
        let has_reservation = !reservation_time.is_zero() && !is_blocked && {
            let pages = checked_pages.map(|(page_id, _)| page_id).collect();
            let duration = reservation_time.min(MAX_RESERVATION_TIME);
            self.reservations.try_reserve(now, duration, priority, pages, truncations)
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
        pages: impl Iterator<Item = (PageId, PageHash)>,
        position: Position,
        failures: &mut Failures,
    ) {
        let table = self.table.as_ref().expect("the table is prepared");
        let truncations = TruncationSet::new(table.iterate_truncations_after(position).copied());
        let statuses = pages.map(|(page_id, hash)| (page_id, table.check_records(hash, position)));
        // This test is all that most pages cost.
        let has_truncations = !truncations.get_ranges().is_empty();
        let statuses =
            statuses.filter(|(_, status)| has_truncations || *status != PageStatus::Unchanged);
        for (page_id, status) in statuses {
            let cause = match status {
                PageStatus::Changed => ConflictCause::Changed,
                _ if truncations.removes_page(page_id) => ConflictCause::Changed,
                PageStatus::Unknown => ConflictCause::UnknownHistory,
                PageStatus::Unchanged => continue,
            };
            failures.add_page(page_id, cause);
        }
    }

    /// Adds to `failures` pages that `own` removes and that have changed after `position`.
    fn check_truncations(
        &mut self,
        log: ProposedLog,
        position: Position,
        own: &TruncationSet,
        unchecked_pages: &BTreeSet<&PageId>,
        failures: &mut Failures,
    ) {
        let Some(first) = own.get_ranges().first() else { return };
        self.file_changes.remove_summaries_before(log.get_start());
        let (format, pages) = (&*self.format, (own, unchecked_pages));
        if position < log.get_start()
            || self.file_changes.find_changes(format, log, pages, position, failures).is_err()
        {
            let page_id = PageId { file: first.first_file, block: first.block_count };
            failures.add_page(page_id, ConflictCause::UnknownHistory);
        }
    }
}
