//! Appends raw WAL to the log as its exclusive writer.
//!
//! Only whole records with valid CRCs are appended, each batch on the condition that the log ends
//! at its LSN. So positions equal LSNs. The log ends inside a record only between the parts of a
//! large one, which the next writer completes or abandons.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use surgepage_client::{Client, ClientError, PendingAppend, Writer};
use surgepage_format::Position;
use surgepage_postgres::large_record::{MAX_PART_BYTES, encode_parts};
use surgepage_postgres::{WalCutter, WalIdentity, create_padding_tail};
use surgepage_protocol::control::failover::FenceCondition;
use surgepage_protocol::control::log::DeclareLogTail;
use surgepage_protocol::message::MAX_BATCH_BYTES;

use crate::error::Result;
use crate::log_reader::find_last_record_end;
use crate::snapshot::MetadataStore;
use crate::xlog_record::WalSummary;

const BATCH_BYTES: usize = 512 << 10;

/// The leader never takes a batch with this many new pages for oversized, even in as many files. An
/// oversized batch would wait outside the truncation reserve, and so would a later `DROP`.
const MAX_BATCH_NEW_PAGES: usize = 2048;

const _: () = assert!(MAX_PART_BYTES <= MAX_BATCH_BYTES);

/// A prefix of the WAL.
#[derive(Clone, Copy)]
struct WalPrefix {
    /// The end of its last whole record.
    record_end: Position,
    /// The start of the last identifying record that this shipper has added to it.
    identifying_record: Option<Position>,
}

/// How long an unreachable log may delay a stop.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);

/// Closes `writer`. A failure loses nothing, so it is only logged.
pub async fn close_writer(writer: &Writer) {
    let result = tokio::time::timeout(CLOSE_TIMEOUT, writer.close_by_reference()).await;
    if let Err(error) = result.unwrap_or(Err(ClientError::Timeout { timeout: CLOSE_TIMEOUT })) {
        let writer = writer.get_id();
        tracing::warn!(%error, %writer, "cannot close the writer, so status may report it as silent");
    }
}

pub struct WalShipper {
    client: Client,
    writer: Writer,
    cutter: WalCutter,
    identity: WalIdentity,
    /// Each has the prefix that it completes. The writer's window bounds the unfinished ones.
    pending_appends: VecDeque<(PendingAppend, WalPrefix)>,
    saved: WalPrefix,
    /// Whether the caller has found that the previous writer's WAL can end in the padding after a
    /// segment switch. The log does not know that after an import or a forced recovery.
    pub may_start_in_padding: bool,
    /// The WAL so far, for as long as its `wal_level` is `minimal`.
    pub minimal_wal: WalSummary,
}

impl WalShipper {
    /// Fences every earlier writer, if `condition` holds.
    pub async fn open(
        client: &Client,
        store: &MetadataStore,
        identity: WalIdentity,
        condition: Option<FenceCondition>,
    ) -> Result<Self> {
        // The primary that has set a record in this epoch has recorded the epoch too.
        if store.read_complete_record().await?.is_none() {
            store.record_epoch(client).await?;
        }
        let writer = match condition {
            Some(condition) => client.replace_exclusive_writer(condition).await?,
            None => client.open_persistent_exclusive_writer().await?,
        };
        writer.keep_session_on_drop();
        let saved = find_last_record_end(Some(client), store, writer.get_initial_log_end()).await?;
        let cutter = WalCutter::new(identity, saved);
        let saved = WalPrefix { record_end: saved, identifying_record: None };
        Ok(Self {
            client: client.clone(),
            writer,
            cutter,
            identity,
            pending_appends: VecDeque::new(),
            saved,
            may_start_in_padding: false,
            minimal_wal: WalSummary::default(),
        })
    }

    /// Ends the session after a deliberate stop. Any other end leaves it open, which fails `status`.
    pub async fn close(&self) {
        close_writer(&self.writer).await
    }

    /// Returns the end of the previous writer's WAL, which can be inside a large record.
    pub fn get_initial_log_end(&self) -> Position {
        self.writer.get_initial_log_end()
    }

    pub fn get_writer_id(&self) -> u64 {
        self.writer.get_id().0
    }

    /// Returns the end of the last submitted record.
    pub fn get_submitted_position(&self) -> Position {
        self.cutter.get_position()
    }

    /// Returns the end of the last saved record.
    pub fn get_saved_position(&self) -> Position {
        self.saved.record_end
    }

    /// Returns the start of the last identifying record that this shipper has saved.
    pub fn get_saved_identifying_record(&self) -> Option<Position> {
        self.saved.identifying_record
    }

    /// Refuses zeros as the next WAL if `saved_wal`, which has cut the log's last records, shows that
    /// they are no padding.
    pub fn inherit_padding_state(&mut self, saved_wal: &WalCutter) {
        if saved_wal.get_position() == self.cutter.get_position() && !saved_wal.allows_padding() {
            self.cutter.forbid_padding();
        }
        self.may_start_in_padding = self.cutter.allows_padding();
    }

    async fn declare_padding(&self, position: Position) -> Result<()> {
        let (writer, state) = (self.writer.get_id(), create_padding_tail(self.identity, position));
        Ok(self.client.call_leader(&DeclareLogTail { writer, position, state }).await?)
    }

    fn get_submitted_prefix(&self) -> WalPrefix {
        let identifying_record = self.cutter.get_last_identifying_record();
        WalPrefix { record_end: self.cutter.get_position(), identifying_record }
    }

    /// Removes the whole records from `wal`, which starts at the submitted position, and submits
    /// them. The records before an invalid one are submitted too.
    pub async fn submit_records(&mut self, wal: &mut BytesMut) -> Result<()> {
        loop {
            let previous = self.get_submitted_prefix();
            let start = previous.record_end;
            let batch_bytes =
                self.cutter.cut_batch_by_new_pages(wal, BATCH_BYTES, MAX_BATCH_NEW_PAGES)?;
            if batch_bytes == 0 {
                return Ok(());
            }
            if self.may_start_in_padding
                && start == self.get_initial_log_end()
                && wal.starts_with(&[0; 8])
            {
                self.declare_padding(start).await?;
            }
            let mut batch = wal.split_to(batch_bytes);
            // The log itself refuses a change to that level.
            if self.minimal_wal.has_minimal_level {
                self.minimal_wal.add_batch(start, &batch);
                self.minimal_wal.check_wal_level()?;
            }
            if self.cutter.get_last_unsupported_record() >= Some(start) {
                let mut summary = WalSummary::default();
                summary.add_batch(start, &batch);
                if let Err(error) = summary.check_completeness() {
                    tracing::error!(%error, "no compute node can become the primary");
                }
            }
            if batch_bytes > MAX_PART_BYTES {
                self.cutter.free_record_buffer();
            }
            let saved_bytes = self.get_initial_log_end().bytes_since(start) as usize;
            let part_lengths = encode_parts(start, &mut batch, saved_bytes)?;
            batch.advance(saved_bytes);
            for length in part_lengths {
                let submitted = self.get_submitted_prefix();
                let part_start = Position(submitted.record_end.0 - batch.len() as u64);
                let append = self.writer.submit(batch.split_to(length), Some(part_start)).await?;
                self.pending_appends
                    .push_back((append, if batch.is_empty() { submitted } else { previous }));
            }
        }
    }

    pub fn has_pending_appends(&self) -> bool {
        !self.pending_appends.is_empty()
    }

    /// Waits until the oldest pending batch is saved. It is cancel-safe.
    pub async fn wait_for_append(&mut self) -> Result<()> {
        if let Some((append, record_end)) = self.pending_appends.front_mut() {
            let outcome = append.await.map(|_| *record_end);
            self.pending_appends.pop_front();
            self.saved = outcome?;
        }
        Ok(())
    }
}
