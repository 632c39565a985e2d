//! Reads the saved log as raw WAL: from the log service, or from the archive where it is trimmed.

use std::collections::VecDeque;

use bytes::Bytes;
use surgepage_archive::{Archive, Batch};
use surgepage_client::{Client, ClientError, ServiceError, Subscription};
use surgepage_format::Position;
use surgepage_postgres::Lsn;

use crate::error::{Result, refuse};

pub struct LogReader {
    client: Client,
    archive: Archive,
    position: Position,
    subscription: Option<Subscription>,
    archived_batches: VecDeque<Batch>,
}

impl LogReader {
    pub fn new(client: &Client, archive: &Archive, position: Position) -> Self {
        let (client, archive) = (client.clone(), archive.clone());
        Self { client, archive, position, subscription: None, archived_batches: VecDeque::new() }
    }

    /// Returns the end of the WAL that has been read.
    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Waits for the WAL from the current position to the end of a batch. It is cancel-safe.
    pub async fn read_wal(&mut self) -> Result<Bytes> {
        let Batch { start, bytes } = self.read_batch().await?;
        let end = start + bytes.len() as u64;
        if !(start..end).contains(&self.position) {
            refuse!("the log has no WAL at {}: it continues at {}", Lsn(self.position), Lsn(start));
        }
        let offset = std::mem::replace(&mut self.position, end).bytes_since(start);
        Ok(bytes.slice(offset as usize..))
    }

    async fn read_batch(&mut self) -> Result<Batch> {
        loop {
            if let Some(batch) = self.archived_batches.pop_front() {
                return Ok(batch);
            }
            let subscription =
                self.subscription.get_or_insert_with(|| self.client.subscribe(self.position));
            match subscription.read_batch().await {
                Ok(batch) => return Ok(Batch { start: batch.start, bytes: batch.records }),
                Err(ClientError::Service(ServiceError::TooOld { .. })) => {
                    self.subscription = None;
                    self.archived_batches = self.archive.read_batches(self.position).await?.into();
                }
                Err(error) if error.is_retryable() => tracing::warn!(%error, "cannot read the log"),
                Err(error) => return Err(error.into()),
            }
        }
    }
}
