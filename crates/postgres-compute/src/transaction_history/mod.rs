//! Finds transactions in the WAL of the whole retention, by their times and their ids.

mod dropped_databases;
mod scan;

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::{Duration, SystemTime};

use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres::{Fork, Lsn, RelationFile};

use self::dropped_databases::{InvalidationSearch, may_start_drop};
use self::scan::{LogEnd, ScannedRecord, WalScanner};
use crate::error::{Result, refuse};

/// A search goes back this far, and then twice as far each time.
const FIRST_STEP_BYTES: u64 = 1 << 20;

/// A search by id bisects the log down to this distance, which it then scans.
const MIN_BISECTION_BYTES: u64 = 16 << 20;

/// A transaction reads the clock before it writes its last record, so times are not in log order.
const MAX_TIME_DISORDER: Duration = Duration::from_secs(1);

/// A committed transaction.
#[derive(Clone, Debug)]
pub struct Commit {
    /// By the primary's clock.
    pub time: SystemTime,
    /// Its id, without the epoch.
    pub xid: u32,
    /// The end of its commit record.
    pub position: Position,
    /// How many of its WAL records change pages.
    pub change_count: u64,
    /// The main forks of the relations that those change.
    pub relations: BTreeSet<RelationFile>,
}

/// The transactions of a cluster that may be running or gone.
pub struct TransactionHistory(WalScanner);

/// Compares transaction ids, which wrap around.
fn precedes_xid(left: u32, right: u32) -> bool {
    left.wrapping_sub(right).cast_signed() < 0
}

/// Breaks with the start of the record that ends `xid`, or the transaction that `xid` is part of, and
/// with whether that drops a database.
fn find_transaction_end(scanned: &ScannedRecord, xid: u32) -> ControlFlow<(Position, bool)> {
    match &scanned.transaction_end {
        Some(end) if end.xid == xid || end.subtransactions.contains(&xid) => {
            Break((scanned.start, end.drops_database))
        }
        _ => Continue(()),
    }
}

impl TransactionHistory {
    /// Opens the archive read-only.
    pub async fn open(config: &ClusterConfig) -> Result<Self> {
        if config.record_format != "postgres" {
            refuse!("transactions need record_format \"postgres\", not {:?}", config.record_format);
        }
        WalScanner::open(config).await.map(Self)
    }

    /// Returns where recovery to `recovery_target_time = time` stops: before the first transaction
    /// that ended later. Without one, it returns the end of the saved log. It also stops before a drop
    /// that began after the last earlier transaction.
    pub async fn find_position_at(&self, time: SystemTime) -> Result<Position> {
        let (start, is_retained) = self.find_scan_start(time).await?;
        let time_text = humantime::format_rfc3339_micros(time);
        if !is_retained {
            refuse!("the archive holds no log from before {time_text}");
        }
        let mut drop_start = None;
        let find_later_end =
            |ScannedRecord { start, record, transaction_end, .. }: ScannedRecord| {
                match (transaction_end, record.decode_prepare_time()) {
                    (Some(end), _) if end.time > time => return Break(start),
                    (Some(_), _) => drop_start = None,
                    (_, Some(prepare_time)) if prepare_time <= time => drop_start = None,
                    _ if may_start_drop(&record) => _ = drop_start.get_or_insert(start),
                    _ => {}
                }
                Continue(())
            };
        match self.0.scan_to_log_end(start, find_later_end).await? {
            Break(end) | Continue(LogEnd::Saved(end)) => Ok(drop_start.unwrap_or(end)),
            Continue(LogEnd::Archived(end)) => refuse!(
                "no archived transaction ends after {time_text}, and the log service does not \
                 answer, so earlier commits may be missing; the archive ends at position {end} \
                 (LSN {})",
                Lsn(end)
            ),
        }
    }

    /// Returns the position just before the newest commit or abort of `xid`, or before it made a
    /// database invalid.
    pub async fn find_position_before_xid(&self, xid: u32) -> Result<Position> {
        let (end, drops_database) = self.find_newest_end(xid).await?;
        if !drops_database {
            return Ok(end);
        }
        let (mut start, mut step_bytes) = (end.min(self.0.archived), FIRST_STEP_BYTES);
        loop {
            start = self.step_back(start, &mut step_bytes).await?;
            let mut search = InvalidationSearch::default();
            let visit_record = |scanned: ScannedRecord| match search.visit_record(&scanned, xid) {
                None if scanned.start < end => Continue(()),
                result => Break(result),
            };
            if let Break(Some(position)) = self.0.scan_to_log_end(start, visit_record).await? {
                return Ok(position);
            }
            if start <= self.0.log_start {
                refuse!("transaction {xid} began to drop its database before LSN {}", Lsn(start));
            }
        }
    }

    /// Returns the last result of [`find_transaction_end`].
    async fn find_newest_end(&self, xid: u32) -> Result<(Position, bool)> {
        let mut end = self.estimate_xid_start(xid).await?;
        // The transaction had no id yet at `min_start`.
        let mut min_start = self.0.log_start;
        let visit_record = |scanned: ScannedRecord, min_start: &mut Position| {
            if let Some((redo_start, next_xid)) = scanned.record.decode_checkpoint()
                && !precedes_xid(xid, next_xid)
            {
                *min_start = redo_start.max(*min_start);
            }
            find_transaction_end(&scanned, xid)
        };
        let scan = self.0.scan_to_log_end(end, |scanned| visit_record(scanned, &mut min_start));
        let log_end = match scan.await? {
            Break(position) => return Ok(position),
            Continue(log_end) => log_end,
        };
        let (mut position, mut step_bytes) = (None, FIRST_STEP_BYTES);
        while position.is_none() && end > min_start {
            let start = self.step_back(end, &mut step_bytes).await?;
            let visit = |scanned: ScannedRecord| visit_record(scanned, &mut min_start);
            (position, end) = (self.0.scan_archive(start, end, visit).await?, start);
        }
        match (position, log_end) {
            (Some(position), _) => Ok(position),
            (None, LogEnd::Saved(_)) => {
                refuse!("transaction {xid} has not ended since LSN {}", Lsn(self.0.log_start))
            }
            (None, LogEnd::Archived(end)) => refuse!(
                "the archive has no end of transaction {xid}, and the log service does not answer, \
                 so it may have ended after LSN {}",
                Lsn(end)
            ),
        }
    }

    /// Returns a position that probably precedes the first record of `xid`, and is close to it.
    async fn estimate_xid_start(&self, xid: u32) -> Result<Position> {
        let has_later_xid = async |start: Position| -> Result<bool> {
            let find_later_xid = |ScannedRecord { record, .. }: ScannedRecord| {
                if record.xid == 0 || precedes_xid(record.xid, xid) {
                    Continue(())
                } else {
                    Break(())
                }
            };
            let end = start + FIRST_STEP_BYTES;
            Ok(self.0.scan_archive(start, end, find_later_xid).await?.is_some())
        };
        let (mut high, mut step_bytes) = (self.0.archived, FIRST_STEP_BYTES);
        let mut low = self.step_back(high, &mut step_bytes).await?;
        while low > self.0.log_start && has_later_xid(low).await? {
            (low, high) = (self.step_back(low, &mut step_bytes).await?, low);
        }
        while high.bytes_since(low) > MIN_BISECTION_BYTES {
            let middle = Position(low.0.midpoint(high.0));
            match self.0.find_start_before(middle).await? {
                start if start <= low => break,
                start if has_later_xid(start).await? => high = start,
                start => low = start,
            }
        }
        Ok(low)
    }

    /// Passes each commit from `since` to `until` to `visit`, until that breaks. A transaction's
    /// changes from long before `since` are not counted.
    pub async fn visit_commits(
        &self,
        (since, until): (SystemTime, Option<SystemTime>),
        mut visit: impl FnMut(Commit) -> ControlFlow<()>,
    ) -> Result<()> {
        let mut changes = HashMap::<u32, (u64, BTreeSet<RelationFile>)>::new();
        let visit_record = |ScannedRecord { end, record, transaction_end, .. }: ScannedRecord| {
            if record.xid != 0 && !record.blocks.is_empty() {
                let (change_count, relations) = changes.entry(record.xid).or_default();
                *change_count += 1;
                relations
                    .extend(record.blocks.iter().map(|block| block.file.with_fork(Fork::Main)));
            }
            let Some(ending) = transaction_end else { return Continue(()) };
            let (time, xid, relations) = (ending.time, ending.xid, BTreeSet::new());
            let mut commit = Commit { time, xid, position: end, change_count: 0, relations };
            for xid in ending.subtransactions.iter().chain([&xid]) {
                let (change_count, relations) = changes.remove(xid).unwrap_or_default();
                commit.change_count += change_count;
                commit.relations.extend(relations);
            }
            match until {
                Some(until) if time > until + MAX_TIME_DISORDER => Break(()),
                Some(until) if time > until => Continue(()),
                _ if ending.is_commit && time >= since => visit(commit),
                _ => Continue(()),
            }
        };
        let start = self.find_scan_start(since).await?.0;
        if let Continue(LogEnd::Archived(end)) = self.0.scan_to_log_end(start, visit_record).await?
        {
            tracing::warn!("the log service does not answer, so the list ends at LSN {}", Lsn(end));
        }
        Ok(())
    }

    /// Returns a position that no transaction after `time` precedes, and whether the log is known to
    /// reach back to `time`. The archive's own times are only an estimate, since they come from
    /// other clocks.
    async fn find_scan_start(&self, time: SystemTime) -> Result<(Position, bool)> {
        let find_first_time = async |start, end| {
            let find_time = |scanned: ScannedRecord| {
                scanned.transaction_end.map_or(Continue(()), |end| Break(end.time))
            };
            self.0.scan_archive(start, end, find_time).await
        };
        let estimate = self.0.archive.find_position_before(time).await?;
        let (mut end, mut step_bytes) = (estimate.unwrap_or(self.0.log_start), FIRST_STEP_BYTES);
        while end > self.0.log_start {
            let start = self.step_back(end, &mut step_bytes).await?;
            let first_time = find_first_time(start, end).await?;
            if first_time.is_some_and(|first_time| first_time + MAX_TIME_DISORDER <= time) {
                return Ok((start, true));
            }
            end = start;
        }
        // A stream can bring WAL from before the archive's creation.
        let is_retained = estimate.is_some()
            || find_first_time(end, Position::MAX)
                .await?
                .is_some_and(|first_time| first_time <= time);
        Ok((end, is_retained))
    }

    /// Returns the start of a scan at least `step_bytes` before `end`, or the log's start, and
    /// doubles the step.
    async fn step_back(&self, end: Position, step_bytes: &mut u64) -> Result<Position> {
        let position = Position(end.0.saturating_sub(*step_bytes));
        *step_bytes = step_bytes.saturating_mul(2);
        self.0.find_start_before(position).await
    }
}
