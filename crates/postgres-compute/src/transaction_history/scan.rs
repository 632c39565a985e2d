//! Visits the WAL records of the archive, and then those that only the log service has.

use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use surgepage_archive::Archive;
use surgepage_client::Client;
use surgepage_config::ClusterConfig;
use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_postgres::wal::{BlockList, Frame, Record, TransactionEnd, WalReader};

use crate::error::{Result, refuse};
use crate::log_reader::{LogReader, find_last_record_end};
use crate::snapshot::MetadataStore;

const LOG_SERVICE_TIMEOUT: Duration = Duration::from_secs(3);

/// A record, with the ends of the previous one and of itself.
pub struct ScannedRecord<'a> {
    pub start: Position,
    pub end: Position,
    pub record: Record<'a>,
    pub transaction_end: Option<TransactionEnd>,
}

/// The end of the last record that a scan could read.
pub enum LogEnd {
    Saved(Position),
    /// The log service has not answered, and may have more.
    Archived(Position),
}

/// The WAL of a cluster that may be running or gone.
pub struct WalScanner {
    config: ClusterConfig,
    store: MetadataStore,
    pub archive: Archive,
    pub log_start: Position,
    /// The last end of a record in the archive.
    pub archived: Position,
}

impl WalScanner {
    pub async fn open(config: &ClusterConfig) -> Result<Self> {
        let (store, archive) = tokio::try_join!(MetadataStore::open_read_only(config), async {
            Ok(Archive::open_read_only(config).await?)
        })?;
        let (log_start, log_end) =
            tokio::try_join!(archive.read_log_start(), archive.find_log_end())?;
        let archived = find_last_record_end(None, &store, log_end).await?;
        Ok(Self { config: config.clone(), store, archive, log_start, archived })
    }

    /// Returns a position at or before the archived `position` at which a scan can start.
    pub async fn find_start_before(&self, position: Position) -> Result<Position> {
        if position <= self.log_start {
            return Ok(self.log_start);
        }
        let segments = self.archive.list_next_segments(Position(position.0 - 1)).await?;
        match segments.first().map(|segment| segment.range.start) {
            Some(start) if start > self.log_start => {
                Ok(find_last_record_end(None, &self.store, start).await?.max(self.log_start))
            }
            _ => Ok(self.log_start),
        }
    }

    /// Visits the archived records from `start` on, at least up to `end`, until `visit` breaks.
    pub async fn scan_archive<T>(
        &self,
        start: Position,
        end: Position,
        visit: impl FnMut(ScannedRecord) -> ControlFlow<T>,
    ) -> Result<Option<T>> {
        Ok(self.scan_log(None, start, end.min(self.archived), visit).await?.break_value())
    }

    /// Like [`Self::scan_archive`], up to the end of the saved log.
    pub async fn scan_to_log_end<T>(
        &self,
        start: Position,
        mut visit: impl FnMut(ScannedRecord) -> ControlFlow<T>,
    ) -> Result<ControlFlow<T, LogEnd>> {
        let end = match self.scan_log(None, start, self.archived, &mut visit).await? {
            Break(value) => return Ok(Break(value)),
            Continue(end) => end,
        };
        // A cluster that is gone may also lack its certificates.
        if let Ok(client) = Client::new(&self.config)
            && let Ok(saved) = client.with_timeout(LOG_SERVICE_TIMEOUT).get_saved_position().await
        {
            let result = self.scan_log(Some(&client), end, saved, visit).await?;
            return Ok(result.map_continue(LogEnd::Saved));
        }
        Ok(Continue(LogEnd::Archived(end)))
    }

    /// Without a break, it returns the end of the last record.
    async fn scan_log<T>(
        &self,
        client: Option<&Client>,
        mut start: Position,
        end: Position,
        mut visit: impl FnMut(ScannedRecord) -> ControlFlow<T>,
    ) -> Result<ControlFlow<T, Position>> {
        let mut log =
            LogReader::new(client, &self.store, start).with_read_ahead(end.min(self.archived));
        let (mut wal, mut scratch) = (Vec::new(), Vec::new());
        while log.get_position() < end {
            wal.extend_from_slice(&log.read_wal().await?);
            if log.get_record_end() < log.get_position() {
                continue;
            }
            let mut reader = WalReader::new(start, &wal, None);
            loop {
                let record_start = reader.get_position();
                let bytes = match reader.read_frame(&mut scratch) {
                    Ok(Frame::Record { bytes, .. }) => bytes,
                    Ok(Frame::Zeros) => {
                        reader.skip_bytes(8);
                        continue;
                    }
                    Ok(Frame::Incomplete) => break,
                    // Retention has deleted the start of a large record.
                    Err(_) if record_start == self.log_start => break,
                    Err(error) => return Err(error.into()),
                };
                let mut blocks = BlockList::new();
                let decoded = Record::decode(bytes, &mut blocks)
                    .and_then(|record| Ok((record.decode_transaction_end()?, record)));
                let Ok((transaction_end, record)) = decoded else {
                    refuse!("the WAL record at LSN {} is invalid", Lsn(record_start));
                };
                let (start, end) = (record_start, reader.get_position());
                if let Break(value) = visit(ScannedRecord { start, end, record, transaction_end }) {
                    return Ok(Break(value));
                }
            }
            start = log.get_position();
            wal.clear();
        }
        Ok(Continue(start))
    }
}
