//! Makes a primary's WAL sync mean "saved by a majority".

use std::fs::File;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::BytesMut;
use rustix::fs::{MemfdFlags, memfd_create};
use surgepage_client::Client;
use surgepage_format::Position;
use surgepage_postgres::Lsn;
use surgepage_postgres_preload::flush_queue::{
    FLUSH_QUEUE_VARIABLE, Flush, FlushQueue, create_event_file,
};
use surgepage_postgres_preload::shared_memory::describe_files;
use surgepage_protocol::WriterId;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{Mutex, Notify, watch};

use super::NodeContext;
use super::polling::poll_after_activity;
use super::postmaster::share_files;
use super::primary_lease::wait_for_previous_lease;
use super::progress::STALL_TIMEOUT;
use crate::error::{Result, refuse};
use crate::shipper::WalShipper;
use crate::wal_directory::WalDirectory;

const FENCE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const POLL_DURATION: Duration = Duration::from_millis(2);

pub struct WalFlusher {
    queue: FlushQueue,
    /// Present from the fencing of the previous writer until the first failure. [`run_flushes`] holds
    /// the lock from the first request on.
    writer: Mutex<Option<LocalWalWriter>>,
    /// The end of the last record of the log that this node has or has written, once it has fenced.
    own_log_end: watch::Sender<Option<Position>>,
    /// The result of the last flush, or 0 before the first.
    saved_position: AtomicU64,
    /// Signals the start and the end of each flush.
    activity: Notify,
}

struct LocalWalWriter {
    shipper: WalShipper,
    directory: WalDirectory,
    segment_bytes: u64,
    /// The bytes that have been read of a record that is still incomplete.
    record_prefix: BytesMut,
}

impl WalFlusher {
    pub fn create() -> std::io::Result<Self> {
        let memory_file = memfd_create("flush-queue", MemfdFlags::CLOEXEC)?.into();
        // SAFETY: the first file is new and has no name.
        let queue = unsafe { FlushQueue::open([memory_file, create_event_file()?]) }?;
        let (writer, own_log_end, saved_position, activity) = Default::default();
        Ok(Self { queue, writer, own_log_end, saved_position, activity })
    }

    /// Makes the child of `command` inherit the queue of flushes.
    pub fn share_queue(&self, command: &mut Command) {
        command.env(FLUSH_QUEUE_VARIABLE, describe_files(self.queue.get_files()));
        share_files(self.queue.get_files(), command);
    }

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
        let mut writer = self.writer.lock().await;
        self.own_log_end.send_replace(Some(shipper.get_saved_position()));
        *writer = Some(LocalWalWriter { shipper, directory, segment_bytes, record_prefix });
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
        Ok(self.is_own_position(client.get_saved_position().await?).await)
    }

    /// Returns whether the log has no other writer's WAL up to its saved position `log_end`. WAL that
    /// this node has only submitted proves nothing, so it waits for the outcome of that.
    async fn is_own_position(&self, log_end: Position) -> bool {
        let (requested_end, mut receiver) =
            (self.queue.get_requested_end(), self.own_log_end.subscribe());
        let is_decided = |own_end: &Option<Position>| {
            *own_end >= Some(log_end) || self.queue.get_flushed_end() >= requested_end
        };
        receiver.wait_for(is_decided).await.is_ok_and(|own_end| *own_end >= Some(log_end))
    }

    /// Returns whether a flush waits for the log.
    pub fn is_flushing(&self) -> bool {
        self.queue.get_requested_end() > self.queue.get_flushed_end()
    }

    /// Returns the end of this node's saved WAL, or `None` unless it has become the primary.
    pub fn get_saved_position(&self) -> Option<Position> {
        Some(Position(self.saved_position.load(SeqCst))).filter(|position| position.0 != 0)
    }

    /// Waits for a request.
    async fn start_flush(&self, event: &AsyncFd<File>) -> Result<Flush> {
        loop {
            if let Some(flush) = self.queue.start_flush() {
                self.activity.notify_one();
                return Ok(flush);
            }
            // Each signal is an edge, so the counter needs no reset.
            event.readable().await?.clear_ready();
        }
    }

    /// Saves the WAL of `flush` and of all later ones, until that fails. They do not overlap, since
    /// smaller groups cost more than they gain (journal/design/postgres/postgres-commit-path.md).
    async fn save_flushes(
        &self,
        writer: &mut LocalWalWriter,
        mut flush: Flush,
        event: &AsyncFd<File>,
    ) -> Result<()> {
        writer.check_recovery_end(Position(self.queue.get_recovery_end()))?;
        let previous_log_end = writer.shipper.get_initial_log_end();
        loop {
            let saved = writer.save_records(Position(flush.end)).await?;
            // The previous primary renews its lease until the log grows. A flush at the end of a
            // segment can be inside the first record, and then saves nothing.
            let previous = Position(self.saved_position.swap(saved.0, SeqCst));
            if previous <= previous_log_end && previous_log_end < saved {
                wait_for_previous_lease().await;
            }
            self.queue.complete_flush(flush, saved.0);
            self.own_log_end.send_replace(Some(saved));
            self.activity.notify_one();
            flush = self.start_flush(event).await?;
        }
    }
}

/// Serves the library's flushes until one fails.
pub async fn run_flushes(context: Arc<NodeContext>) -> Result<()> {
    let flusher = &context.flusher;
    let event_file = flusher.queue.get_files()[1].try_clone()?;
    // SAFETY: the file owns its descriptor, and is never replaced.
    let event = unsafe { AsyncFd::register_with_interest(event_file, Interest::READABLE) }
        .map_err(std::io::Error::from)?;
    let first_flush = flusher.start_flush(&event).await?;
    let mut writer_slot = flusher.writer.lock().await;
    let Some(writer) = &mut *writer_slot else {
        refuse!(
            "PostgreSQL wrote WAL, but the node is not the primary: use `surgepage postgres promote`"
        );
    };
    flusher.save_flushes(writer, first_flush, &event).await.inspect_err(|_| *writer_slot = None)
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

    /// Saves the complete records in `pg_wal`, which is final up to `written_end`, and returns
    /// their end.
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
        self.shipper.submit_records(&mut wal).await?;
        if !wal.is_empty() {
            self.record_prefix = wal;
        }
        while self.shipper.has_pending_appends() {
            self.shipper.wait_for_append().await?;
        }
        Ok(self.shipper.get_saved_position())
    }
}

/// Polls while flushes follow each other. Each wake-up on that path delays a commit.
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
            && !context.flusher.is_own_position(log_end).await
        {
            refuse!(
                "the writer is fenced: another primary has written the log up to {}",
                Lsn(log_end)
            );
        }
    }
}
