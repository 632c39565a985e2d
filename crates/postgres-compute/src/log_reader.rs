//! Reads saved WAL: from the log service, from the archive where the log is trimmed, or from the
//! objects that an import or a primary has stored for the WAL before the archived log.

use std::collections::VecDeque;

use bytes::Bytes;
use surgepage_archive::{ArchiveError, Batch, SegmentRange};
use surgepage_client::{Client, ClientError, ServiceError, Subscription};
use surgepage_format::Position;
use surgepage_postgres::large_record::{decode_part, find_incomplete_record};
use surgepage_postgres::wal::{WAL_PAGE_BYTES, replace_timeline};
use surgepage_postgres::{Lsn, WalCutter, WalIdentity};

use crate::error::{ComputeError, Result, refuse};
use crate::snapshot::{MetadataStore, is_damage};

const MAX_READ_AHEAD_BYTES: u64 = 128 << 20;

pub struct LogReader {
    client: Option<Client>,
    store: MetadataStore,
    position: Position,
    record_end: Position,
    subscription: Option<Subscription>,
    uses_peers: bool,
    archived_batches: VecDeque<Batch>,
    /// See [`Self::with_read_ahead`].
    read_ahead: SegmentRange,
    /// The rest of the batch inside which the last range ended.
    unread_wal: Bytes,
}

impl LogReader {
    /// Without a `client`, the reader uses only the archive.
    pub fn new(client: Option<&Client>, store: &MetadataStore, position: Position) -> Self {
        let (client, store) = (client.cloned(), store.clone());
        let (subscription, uses_peers, archived_batches, unread_wal) = Default::default();
        Self {
            client,
            store,
            position,
            record_end: position,
            subscription,
            uses_peers,
            archived_batches,
            read_ahead: SegmentRange { start: position, end: position },
            unread_wal,
        }
    }

    /// Shares the log with the other read nodes. See [`Subscription::through_peers`].
    pub fn through_peers(self) -> Self {
        Self { uses_peers: true, ..self }
    }

    /// Downloads the archived log up to `end` in parallel, as much at once as it has read before.
    pub fn with_read_ahead(mut self, end: Position) -> Self {
        self.read_ahead.end = end;
        self
    }

    /// Returns the next whole records, or part of a large one, that end by `target`, with their
    /// start.
    pub async fn read_records_until(
        &mut self,
        target: Position,
        identity: WalIdentity,
    ) -> Result<Option<(Position, Bytes)>> {
        let (start, record_end) = (self.position, self.record_end);
        if start >= target {
            return Ok(None);
        }
        let mut wal = self.read_wal().await?;
        if self.position > target {
            wal.truncate(target.bytes_since(start) as usize);
            wal.truncate(match WalCutter::new(identity, start).cut_batch(&wal, usize::MAX) {
                // The batch continues a large record.
                Err(_) if record_end < start => 0,
                result => result?,
            });
            self.record_end = if wal.is_empty() { record_end } else { start + wal.len() as u64 };
        }
        Ok(Some((start, wal)))
    }

    /// Returns the WAL from the current position to the saved position `end`, or `None` if its
    /// start has expired or was never imported. Only this method may be called afterwards.
    pub async fn read_range(&mut self, end: Position) -> Result<Option<Vec<u8>>> {
        let mut range = Vec::with_capacity(end.bytes_since(self.position) as usize);
        while self.position < end {
            let mut wal = match std::mem::take(&mut self.unread_wal) {
                wal if wal.is_empty() => match self.read_wal().await {
                    Err(ComputeError::Archive(ArchiveError::Expired { .. })) => return Ok(None),
                    result => result?,
                },
                wal => {
                    self.position = self.position + wal.len() as u64;
                    wal
                }
            };
            if self.position > end {
                self.unread_wal =
                    wal.split_off(wal.len() - self.position.bytes_since(end) as usize);
                self.position = end;
            }
            range.extend_from_slice(&wal);
        }
        Ok(Some(range))
    }

    /// Returns the end of the WAL that has been read.
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Returns the end of the last whole record that has been read.
    pub fn get_record_end(&self) -> Position {
        self.record_end
    }

    /// Waits for the WAL from the current position to the end of a batch. It is cancel-safe.
    pub async fn read_wal(&mut self) -> Result<Bytes> {
        let position = self.position;
        let Batch { start, bytes } = self.read_encoded_batch().await?;
        let offset = position.bytes_since(start);
        let mut wal = decode_part(start, &bytes).map_or(bytes, Bytes::from);
        if let Some(&timeline) = self.store.timeline.get() {
            let mut bytes = Vec::from(wal);
            replace_timeline(start, &mut bytes, timeline);
            wal = bytes.into();
        }
        Ok(wal.slice(offset as usize..))
    }

    /// Like [`Self::read_wal`], but returns the whole batch as the log stores it.
    pub async fn read_encoded_batch(&mut self) -> Result<Batch> {
        let batch = self.read_batch().await?;
        let (start, end) = (batch.start, batch.get_end());
        if !(start..end).contains(&self.position) {
            refuse!("the log has no WAL at {}: it continues at {}", Lsn(self.position), Lsn(start));
        }
        self.position = end;
        self.record_end = find_incomplete_record(start, &batch.bytes).unwrap_or(end);
        Ok(batch)
    }

    async fn load_archived_batches(&mut self) -> Result<()> {
        let start = self.position;
        let byte_count = start.bytes_since(self.read_ahead.start).min(MAX_READ_AHEAD_BYTES);
        let end = self.read_ahead.end.min(start + byte_count);
        let result = if start < self.store.log_start {
            self.store.load_initial_wal(start).await.map(|batch| vec![batch])
        } else if start < end {
            let archive = self.store.get_archive().await?;
            archive.read_batch_range(SegmentRange { start, end }).await.map_err(ComputeError::from)
        } else {
            self.store
                .get_archive()
                .await?
                .read_batches(self.position)
                .await
                .map_err(ComputeError::from)
        };
        self.archived_batches = match result {
            Err(ComputeError::Archive(ArchiveError::Expired { .. })) => {
                self.store.load_recovery_wal(self.position).await?.into()
            }
            result => result?.into(),
        };
        if self.archived_batches.iter().all(|batch| batch.get_end() <= self.position) {
            refuse!("the archive has no WAL at {}", Lsn(self.position));
        }
        Ok(())
    }

    async fn read_batch(&mut self) -> Result<Batch> {
        loop {
            while let Some(batch) = self.archived_batches.pop_front() {
                if batch.get_end() > self.position {
                    return Ok(batch);
                }
            }
            let Some(client) =
                self.client.as_ref().filter(|_| self.position >= self.store.log_start)
            else {
                self.load_archived_batches().await?;
                continue;
            };
            let subscription = self.subscription.get_or_insert_with(|| {
                let subscription = client.subscribe(self.position);
                if self.uses_peers { subscription.through_peers() } else { subscription }
            });
            match subscription.read_batch().await {
                Ok(batch) => return Ok(Batch { start: batch.start, bytes: batch.records }),
                Err(ClientError::Service(ServiceError::TooOld { .. })) => {
                    self.subscription = None;
                    self.load_archived_batches().await?;
                }
                Err(error) if error.is_retryable() => tracing::warn!(%error, "cannot read the log"),
                Err(error) => return Err(error.into()),
            }
        }
    }
}

/// Returns whether `error` of a [`LogReader`] reports WAL that has expired, or that the archive
/// lacks or has no usable copy of. No retry can fix that.
pub fn is_missing_wal(error: &ComputeError) -> bool {
    is_damage(error)
        || matches!(
            error,
            ComputeError::Refused(_) | ComputeError::Archive(ArchiveError::Expired { .. })
        )
}

/// Returns `log_end`, or the start of the large record inside which the log ends there.
pub async fn find_last_record_end(
    client: Option<&Client>,
    store: &MetadataStore,
    log_end: Position,
) -> Result<Position> {
    if log_end <= store.log_start || !log_end.0.is_multiple_of(WAL_PAGE_BYTES) {
        return Ok(log_end);
    }
    let mut log = LogReader::new(client, store, Position(log_end.0 - 1));
    log.read_wal().await?;
    Ok(log.get_record_end())
}

/// Returns a position that replay passes once it has every record up to `record_end`, except for a
/// final segment switch. That is only a header, and a standby reads a header only after it has
/// received a byte beyond it.
pub fn exclude_final_switch(record_end: Position) -> Position {
    const SWITCH_RECORD_BYTES: u64 = 24;
    Position(record_end.0.saturating_sub(SWITCH_RECORD_BYTES))
}
