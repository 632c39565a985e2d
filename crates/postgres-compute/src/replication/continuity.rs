//! Proves that a server's WAL continues the cluster's log.
//!
//! A clone of the primary has the same system id and timeline, and after a segment switch its
//! records can have the same positions too. So the WAL is compared byte for byte, from the start of
//! the segment that holds the log's last identifying record, such as a commit with its timestamp.
//! A server that has removed that segment is refused.

use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalCutter, WalIdentity};

use super::StreamOptions;
use super::connection::PrimaryConnection;
use crate::error::{ComputeError, Result, refuse};
use crate::log_reader::LogReader;
use crate::snapshot::MetadataStore;

/// The SQLSTATE of a request for a removed WAL segment.
const UNDEFINED_FILE: &str = "58P01";

/// How much of the log's end the first search for an identifying record covers.
const INITIAL_SEARCH_BYTES: u64 = 64 << 10;

/// The WAL that a cluster has imported and saved.
pub struct SavedWal {
    pub client: Client,
    pub store: MetadataStore,
    pub identity: WalIdentity,
    /// The start of the imported WAL.
    pub start: Position,
}

impl SavedWal {
    /// Connects to the primary, and refuses it unless its WAL continues the log at `log_end`.
    /// Also returns the results of [`Self::find_identifying_record`].
    pub async fn connect_to_primary(
        &self,
        options: &StreamOptions,
        log_end: Position,
    ) -> Result<(PrimaryConnection, Position, WalCutter)> {
        let mut connection = PrimaryConnection::connect(options).await?;
        check_identity(&mut connection, self.identity, log_end).await?;
        let (record_start, cutter) = self.find_identifying_record(log_end).await?;
        let start = self.identity.get_segment_start(record_start).max(self.start);
        match self.compare_wal(&mut connection, start..log_end).await {
            Err(ComputeError::Primary { code, .. }) if code == UNDEFINED_FILE => refuse!(
                "the primary has removed its WAL at {}, which must prove that it continues the \
                 cluster's log: connect to the server that has the stream's slot, or create the \
                 slot and then import a new base backup that does not use it",
                Lsn(start)
            ),
            result => result.map(|()| (connection, record_start, cutter)),
        }
    }

    /// Returns the start of the last identifying record before `log_end`, or else `self.start`,
    /// and a cutter that has cut the WAL from there on.
    async fn find_identifying_record(&self, log_end: Position) -> Result<(Position, WalCutter)> {
        let mut search_bytes = INITIAL_SEARCH_BYTES;
        loop {
            let start = self.find_record_end(Position(log_end.0.saturating_sub(search_bytes)));
            let start = start.await?;
            let (mut log, mut wal) = (self.open_reader(start), BytesMut::new());
            let mut cutter = WalCutter::new(self.identity, start);
            while log.get_position() < log_end {
                wal.extend_from_slice(&log.read_wal().await?);
                wal.advance(cutter.cut_batch(&wal, usize::MAX)?);
            }
            match cutter.get_last_identifying_record() {
                Some(record_start) => return Ok((record_start, cutter)),
                None if start == self.start => return Ok((start, cutter)),
                None => search_bytes *= 4,
            }
        }
    }

    /// Returns the last record end in or before the batch that holds `position`.
    async fn find_record_end(&self, position: Position) -> Result<Position> {
        let mut log = self.open_reader(position);
        if position >= self.store.log_start {
            log.read_wal().await?;
        }
        Ok(log.get_record_end())
    }

    /// Returns a reader at `position`. In the imported WAL, it can begin only at `self.start`.
    fn open_reader(&self, position: Position) -> LogReader {
        let start = if position < self.store.log_start { self.start } else { position };
        LogReader::new(Some(&self.client), &self.store, start)
    }

    async fn compare_wal(
        &self,
        connection: &mut PrimaryConnection,
        Range { start: mut position, end }: Range<Position>,
    ) -> Result<()> {
        let mut log = self.open_reader(position);
        // Skipping imported WAL can take longer than the primary's `wal_sender_timeout`.
        let mut saved_wal = read_wal_from(&mut log, position).await?;
        let mut primary_wal = Bytes::new();
        connection.run_command(&format!("START_REPLICATION PHYSICAL {}", Lsn(position))).await?;
        while position < end {
            if saved_wal.is_empty() {
                saved_wal = log.read_wal().await?;
            }
            if primary_wal.is_empty() {
                primary_wal = connection.read_unconfirmed_wal(position).await?;
            }
            let length = saved_wal.len().min(primary_wal.len());
            if saved_wal.split_to(length) != primary_wal.split_to(length) {
                refuse!("the primary's WAL differs from the cluster's log after {}", Lsn(position));
            }
            position = position + length as u64;
        }
        connection.stop_replication().await
    }
}

/// Skips to `position`, and returns the WAL from there to the end of its batch.
async fn read_wal_from(log: &mut LogReader, position: Position) -> Result<Bytes> {
    loop {
        let skipped_bytes = position.bytes_since(log.get_position()) as usize;
        let wal = log.read_wal().await?;
        if skipped_bytes < wal.len() {
            return Ok(wal.slice(skipped_bytes..));
        }
    }
}

async fn check_identity(
    connection: &mut PrimaryConnection,
    identity: WalIdentity,
    log_end: Position,
) -> Result<()> {
    let row = connection.run_command("IDENTIFY_SYSTEM").await?;
    let [system_id, timeline, wal_end, _database] = &row[..] else {
        return Err(ComputeError::Protocol(format!("IDENTIFY_SYSTEM returned {row:?}")));
    };
    if *system_id != identity.system_id.to_string() {
        refuse!(
            "the primary has system id {system_id}, but the cluster holds system id {}",
            identity.system_id
        );
    }
    if *timeline != identity.timeline.to_string() {
        refuse!(
            "the primary is on timeline {timeline}, but the cluster holds timeline {}",
            identity.timeline
        );
    }
    if wal_end.parse::<Lsn>().map_err(ComputeError::Protocol)? < Lsn(log_end) {
        refuse!(
            "the primary's WAL ends at {wal_end}, before the cluster's log, at {}",
            Lsn(log_end)
        );
    }
    Ok(())
}
