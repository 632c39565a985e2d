//! Makes a primary's WAL sync mean "saved by a majority".

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::BytesMut;
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_postgres::wal::WAL_PAGE_BYTES;
use surgepage_postgres::{Lsn, WalError};
use surgepage_protocol::WriterId;
use tokio::sync::{Mutex, Notify};

use super::NodeContext;
use super::polling::poll_after_activity;
use super::primary_lease::wait_for_previous_lease;
use super::progress::STALL_TIMEOUT;
use crate::error::{ComputeError, Result, refuse};
use crate::shipper::WalShipper;
use crate::wal_directory::WalDirectory;

const FENCE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const POLL_DURATION: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct WalFlusher {
    /// Present from the fencing of the previous writer until the first failure.
    writer: Mutex<Option<Box<LocalWalWriter>>>,
    /// The result of the last flush, or 0 before the first.
    saved_position: AtomicU64,
    /// Signals the start and the end of each flush.
    activity: Notify,
}

struct LocalWalWriter {
    shipper: WalShipper,
    directory: WalDirectory,
    segment_bytes: u64,
    /// The final bytes that have been read of a record that is still incomplete.
    record_prefix: BytesMut,
}

impl WalFlusher {
    /// Fences the previous writer. Returns the end of its WAL, where recovery must end, and the
    /// new writer's id.
    pub async fn open_writer(&self, context: &NodeContext) -> Result<(Position, u64)> {
        // One call resends the same request for as long as a takeover may last. A second call would
        // request another session, which a delayed copy of the first request could fence.
        let client = context.client.with_timeout(STALL_TIMEOUT);
        let condition = context.member.get_run().fence_condition;
        let shipper =
            WalShipper::open(&client, &context.store, context.identity, condition).await?;
        context.member.record_fence(WriterId(shipper.get_writer_id()));
        let (log_end, writer_id) = (shipper.get_initial_log_end(), shipper.get_writer_id());
        let directory = WalDirectory::open_for_writing(&context.data_directory, context.identity);
        let segment_bytes = context.identity.segment_bytes.into();
        let record_prefix = BytesMut::new();
        *self.writer.lock().await =
            Some(Box::new(LocalWalWriter { shipper, directory, segment_bytes, record_prefix }));
        Ok((log_end, writer_id))
    }

    /// Ends the primary's session after its clean shutdown.
    pub async fn close_writer(&self) {
        if let Some(writer) = &*self.writer.lock().await {
            writer.shipper.close().await;
        }
    }

    /// Returns whether the log had no other writer's WAL when the call began.
    pub async fn confirm_sole_writer(&self, client: &Client) -> Result<bool> {
        let log_end = client.get_saved_position().await?;
        Ok(Some(log_end) <= self.get_saved_position()
            || (self.writer.lock().await.as_ref())
                .is_some_and(|writer| log_end <= writer.shipper.get_submitted_position()))
    }

    /// Returns whether a flush waits for the log.
    pub fn is_flushing(&self) -> bool {
        self.writer.try_lock().is_err()
    }

    /// Returns the end of this node's saved WAL, or `None` unless it has become the primary.
    pub fn get_saved_position(&self) -> Option<Position> {
        Some(Position(self.saved_position.load(SeqCst))).filter(|position| position.0 != 0)
    }

    /// Saves every complete record in `pg_wal` up to `written_end`, and returns their end.
    pub async fn flush_wal(
        &self,
        recovery_end: Position,
        written_end: Position,
    ) -> Result<Position> {
        let mut writer_slot = self.writer.lock().await;
        let Some(mut writer) = writer_slot.take() else {
            refuse!(
                "PostgreSQL wrote WAL, but the node is not the primary: use `surgepage postgres promote`"
            );
        };
        if self.get_saved_position().is_none() {
            writer.check_recovery_end(recovery_end)?;
        }
        self.activity.notify_one();
        let saved = writer.save_records(written_end).await?;
        self.activity.notify_one();
        if self.saved_position.swap(saved.0, SeqCst) == 0 {
            wait_for_previous_lease().await;
        }
        *writer_slot = Some(writer);
        Ok(saved)
    }
}

impl LocalWalWriter {
    fn check_recovery_end(&mut self, recovery_end: Position) -> Result<()> {
        let log_end = self.shipper.get_saved_position();
        // The log can end inside the padding that follows a segment switch.
        if ![log_end.0, log_end.0.next_multiple_of(self.segment_bytes)].contains(&recovery_end.0) {
            refuse!(
                "recovery ended at {}, but the log ends at {}",
                Lsn(recovery_end),
                Lsn(log_end)
            );
        }
        self.shipper.may_start_in_padding = recovery_end > log_end;
        // A read node's recycled file has old WAL in place of the padding that it never received.
        self.directory.write_at(log_end, &vec![0; recovery_end.bytes_since(log_end) as usize])
    }

    async fn save_records(&mut self, written_end: Position) -> Result<Position> {
        let start = self.shipper.get_submitted_position();
        if written_end < start {
            refuse!(
                "PostgreSQL synced WAL up to {}, but the log ends at {}",
                Lsn(written_end),
                Lsn(start)
            );
        }
        let mut wal = std::mem::take(&mut self.record_prefix);
        let prefix_bytes = wal.len();
        // PostgreSQL syncs at the end of each segment, so this is at most a record and a segment.
        wal.resize(written_end.bytes_since(start) as usize, 0);
        self.directory.read_at(start + prefix_bytes as u64, &mut wal[prefix_bytes..])?;
        let result = self.shipper.submit_records(&mut wal).await;
        // Other backends are still filling the last page. Every earlier page is final.
        wal.truncate(wal.len().saturating_sub(WAL_PAGE_BYTES as usize));
        match result {
            Err(ComputeError::Wal(WalError::Corrupt { .. })) => {
                self.shipper.check_record_prefix(&wal)?
            }
            result => result?,
        }
        if !wal.is_empty() {
            self.record_prefix = wal;
        }
        while self.shipper.has_pending_appends() {
            self.shipper.wait_for_append().await?;
        }
        Ok(self.shipper.get_saved_position())
    }
}

/// Polls while flushes follow each other. PostgreSQL holds its WAL write lock during a flush, so
/// each wake-up on that path delays every commit.
pub async fn poll_during_flushes(context: Arc<NodeContext>) -> Result<()> {
    poll_after_activity(&context.flusher.activity, POLL_DURATION).await;
    Ok(())
}

/// Fails once the log has another writer's WAL, so that an idle old primary stops answering.
pub async fn detect_other_writer(context: Arc<NodeContext>) -> Result<()> {
    loop {
        tokio::time::sleep(FENCE_CHECK_INTERVAL).await;
        if context.flusher.get_saved_position().is_some()
            && let Ok(log_end) = context.client.get_saved_position().await
            && let Some(writer) = &*context.flusher.writer.lock().await
            && log_end > writer.shipper.get_submitted_position()
        {
            refuse!(
                "the writer is fenced: another primary has written the log up to {}",
                Lsn(log_end)
            );
        }
    }
}
