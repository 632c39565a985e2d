//! Finds transactions in the WAL of the whole retention, by their times and their ids.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::{Duration, SystemTime};

use surgepage_archive::Archive;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres::wal::{BlockList, Frame, Record, TransactionEnd, WalReader};
use surgepage_postgres::{Fork, Lsn, RelationFile};

use crate::error::{Result, refuse};
use crate::log_reader::{LogReader, find_last_record_end};
use crate::snapshot::MetadataStore;

const LOG_SERVICE_TIMEOUT: Duration = Duration::from_secs(3);

/// A search goes back this far, and then twice as far each time.
const FIRST_STEP_BYTES: u64 = 1 << 20;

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

/// A record, with the ends of the previous one and of itself.
struct ScannedRecord<'a> {
    start: Position,
    end: Position,
    record: Record<'a>,
    transaction_end: Option<TransactionEnd>,
}

/// The WAL of a cluster that may be running or gone.
pub struct TransactionHistory {
    config: ClusterConfig,
    store: MetadataStore,
    archive: Archive,
    log_start: Position,
    /// The last end of a record in the archive.
    archived: Position,
}

impl TransactionHistory {
    /// Opens the archive read-only.
    pub async fn open(config: &ClusterConfig) -> Result<Self> {
        if config.record_format != "postgres" {
            refuse!("transactions need record_format \"postgres\", not {:?}", config.record_format);
        }
        let (store, archive) =
            (MetadataStore::open_read_only(config).await?, Archive::open_read_only(config).await?);
        let (log_start, log_end) =
            tokio::try_join!(archive.read_log_start(), archive.find_log_end())?;
        let archived = find_last_record_end(None, &store, log_end).await?;
        Ok(Self { config: config.clone(), store, archive, log_start, archived })
    }

    /// Returns where recovery to `recovery_target_time = time` stops: before the first transaction
    /// that ended later. Without one, it returns the end of the log.
    pub async fn find_position_at(&self, time: SystemTime) -> Result<Position> {
        let (start, is_retained) = self.find_scan_start(time).await?;
        let find_later_end = |scanned: ScannedRecord| match scanned.transaction_end {
            Some(end) if end.time > time => Break(scanned.start),
            _ => Continue(()),
        };
        if !is_retained {
            let time = humantime::format_rfc3339_micros(time);
            refuse!("the archive holds no log from before {time}");
        }
        self.scan_to_log_end(start, find_later_end).await.map(|(Break(end) | Continue(end))| end)
    }

    /// Returns the position just before the newest commit or abort of `xid`.
    pub async fn find_position_before_xid(&self, xid: u32) -> Result<Position> {
        let find_end = |scanned: ScannedRecord| match scanned.transaction_end {
            Some(end) if end.xid == xid => Break(scanned.start),
            _ => Continue(()),
        };
        let (mut end, mut step_bytes) = (self.archived, FIRST_STEP_BYTES);
        let mut result = self.scan_to_log_end(end, find_end).await?.break_value();
        while result.is_none() && end > self.log_start {
            let start = self.step_back(end, &mut step_bytes).await?;
            result = self.scan(None, start, end, find_end).await?.break_value();
            end = start;
        }
        match result {
            Some(position) => Ok(position),
            None => refuse!("transaction {xid} has not ended since LSN {}", Lsn(self.log_start)),
        }
    }

    /// Passes each commit from `since` to `until` to `visit`, until that breaks. A transaction's
    /// changes from long before `since` are not counted.
    pub async fn visit_commits(
        &self,
        (since, until): (SystemTime, Option<SystemTime>),
        mut visit: impl FnMut(Commit) -> ControlFlow<()>,
    ) -> Result<()> {
        let mut changes = HashMap::<u32, (u64, BTreeSet<RelationFile>)>::new();
        let visit_record =
            |ScannedRecord { end: position, record, transaction_end, .. }: ScannedRecord| {
                if record.xid != 0 && !record.blocks.is_empty() {
                    let (change_count, relations) = changes.entry(record.xid).or_default();
                    *change_count += 1;
                    relations
                        .extend(record.blocks.iter().map(|block| block.file.with_fork(Fork::Main)));
                }
                let Some(TransactionEnd { xid, time, is_commit, subtransactions }) =
                    transaction_end
                else {
                    return Continue(());
                };
                let mut commit =
                    Commit { time, xid, position, change_count: 0, relations: BTreeSet::new() };
                for (change_count, relations) in
                    subtransactions.iter().chain([&xid]).filter_map(|xid| changes.remove(xid))
                {
                    commit.change_count += change_count;
                    commit.relations.extend(relations);
                }
                match until {
                    Some(until) if time > until => Break(position),
                    _ if is_commit && time >= since => visit(commit).map_break(|()| position),
                    _ => Continue(()),
                }
            };
        self.scan_to_log_end(self.find_scan_start(since).await?.0, visit_record).await.map(drop)
    }

    /// Returns a position that no transaction after `time` precedes, and whether the log is known to
    /// reach back to `time`. The archive's own times are only a first guess, since they come from
    /// other clocks.
    async fn find_scan_start(&self, time: SystemTime) -> Result<(Position, bool)> {
        let guess = self.archive.find_position_before(time).await?;
        let mut end =
            find_last_record_end(None, &self.store, guess.unwrap_or(self.log_start)).await?;
        let mut step_bytes = FIRST_STEP_BYTES;
        while end > self.log_start {
            let start = self.step_back(end, &mut step_bytes).await?;
            let find_first_end =
                |scanned: ScannedRecord| scanned.transaction_end.map_or(Continue(()), Break);
            if self
                .scan(None, start, end, find_first_end)
                .await?
                .break_value()
                .is_some_and(|first| first.time <= time)
            {
                return Ok((start, true));
            }
            end = start;
        }
        // A stream can bring WAL from before the archive's creation.
        let find_first_end =
            |scanned: ScannedRecord| scanned.transaction_end.map_or(Continue(()), Break);
        let first = self.scan(None, end, self.archived, find_first_end).await?.break_value();
        Ok((end, guess.is_some() || first.is_some_and(|first| first.time <= time)))
    }

    /// Returns the end of a record at least `step_bytes` before `end`, or the log's start, and
    /// doubles the step.
    async fn step_back(&self, end: Position, step_bytes: &mut u64) -> Result<Position> {
        let position = Position(end.0.saturating_sub(*step_bytes)).max(self.log_start);
        *step_bytes = step_bytes.saturating_mul(2);
        let segments = self.archive.list_next_segments(position).await?;
        match segments
            .first()
            .map(|segment| segment.range.start)
            .filter(|start| *start > self.log_start)
        {
            Some(start) => {
                Ok(find_last_record_end(None, &self.store, start).await?.max(self.log_start))
            }
            None => Ok(self.log_start),
        }
    }

    /// Scans the archive, and then the rest of the log if the cluster answers. Without a break, it
    /// returns the last end of a record.
    async fn scan_to_log_end(
        &self,
        start: Position,
        mut visit: impl FnMut(ScannedRecord) -> ControlFlow<Position>,
    ) -> Result<ControlFlow<Position, Position>> {
        let result = self.scan(None, start, self.archived, &mut visit).await?;
        let (Continue(end), Ok(client)) = (result, Client::new(&self.config)) else {
            return Ok(result);
        };
        match client.with_timeout(LOG_SERVICE_TIMEOUT).get_saved_position().await {
            Ok(saved) => self.scan(Some(&client), end, saved, visit).await,
            Err(error) => {
                tracing::warn!(%error, "the log service does not answer, so the WAL ends at LSN {}", Lsn(end));
                Ok(result)
            }
        }
    }

    /// Visits the records from `start` on, at least up to `end`. Without a break, it returns the end
    /// of the last one.
    async fn scan<T>(
        &self,
        client: Option<&Client>,
        mut start: Position,
        end: Position,
        mut visit: impl FnMut(ScannedRecord) -> ControlFlow<T>,
    ) -> Result<ControlFlow<T, Position>> {
        let (mut log, mut wal, mut scratch) =
            (LogReader::new(client, &self.store, start), Vec::new(), Vec::new());
        while log.get_position() < end {
            wal.extend_from_slice(&log.read_wal().await?);
            if log.get_record_end() < log.get_position() {
                continue;
            }
            let mut reader = WalReader::new(start, &wal, None);
            loop {
                let record_start = reader.get_position();
                match reader.read_frame(&mut scratch) {
                    Ok(Frame::Record { bytes, .. }) => {
                        let mut blocks = BlockList::new();
                        let decoded = Record::decode(bytes, &mut blocks)
                            .and_then(|record| Ok((record.decode_transaction_end()?, record)));
                        let Ok((transaction_end, record)) = decoded else {
                            refuse!("the WAL record at LSN {} is invalid", Lsn(record_start));
                        };
                        let end = reader.get_position();
                        if let Break(value) = visit(ScannedRecord {
                            start: record_start,
                            end,
                            record,
                            transaction_end,
                        }) {
                            return Ok(Break(value));
                        }
                    }
                    Ok(Frame::Zeros) => reader.skip_bytes(8),
                    Ok(Frame::Incomplete) => break,
                    // Retention has deleted the start of a large record.
                    Err(_) if start == self.log_start => break,
                    Err(error) => return Err(error.into()),
                }
            }
            start = log.get_position();
            wal.clear();
        }
        Ok(Continue(start))
    }
}
