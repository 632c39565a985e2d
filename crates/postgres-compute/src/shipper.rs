//! Appends raw WAL to the log as its exclusive writer.
//!
//! Only whole records with valid CRCs are appended, each batch on the condition that the log ends
//! at its LSN. So positions equal LSNs, and the log never ends inside a record.

use std::collections::VecDeque;

use bytes::BytesMut;
use surgepage_client::{Client, PendingAppend, Writer};
use surgepage_format::Position;
use surgepage_postgres::{Lsn, WalCutter, WalIdentity};
use surgepage_protocol::message::MAX_BATCH_BYTES;

use crate::error::{Result, refuse};

const BATCH_BYTES: usize = 512 << 10;

pub struct WalShipper {
    writer: Writer,
    cutter: WalCutter,
    /// The writer's window bounds the unfinished ones.
    pending_appends: VecDeque<PendingAppend>,
    saved: Position,
}

impl WalShipper {
    /// Fences every earlier writer.
    pub async fn open(client: &Client, identity: WalIdentity) -> Result<Self> {
        let writer = client.open_exclusive_writer().await?;
        let saved = writer.get_initial_log_end();
        Ok(Self {
            writer,
            cutter: WalCutter::new(identity, saved),
            pending_appends: VecDeque::new(),
            saved,
        })
    }

    pub fn get_submitted_position(&self) -> Position {
        self.cutter.get_position()
    }

    pub fn get_saved_position(&self) -> Position {
        self.saved
    }

    /// Removes the whole records from `wal`, which starts at the submitted position, and submits
    /// them. The records before an invalid one are submitted too.
    pub async fn submit_records(&mut self, wal: &mut BytesMut) -> Result<()> {
        loop {
            let start = self.cutter.get_position();
            let batch_bytes = self.cutter.cut_batch(wal, BATCH_BYTES)?;
            if batch_bytes > MAX_BATCH_BYTES || (batch_bytes == 0 && wal.len() > MAX_BATCH_BYTES) {
                refuse!(
                    "the WAL record at {} exceeds the limit of {MAX_BATCH_BYTES} bytes",
                    Lsn(start)
                );
            }
            if batch_bytes == 0 {
                return Ok(());
            }
            let pending_append = self.writer.submit(wal.split_to(batch_bytes), Some(start)).await?;
            self.pending_appends.push_back(pending_append);
        }
    }

    /// Fails if `wal`, which starts at the submitted position, cannot be the start of a record.
    pub fn check_record_prefix(&self, wal: &[u8]) -> Result<()> {
        Ok(self.cutter.clone().cut_batch(wal, BATCH_BYTES).map(drop)?)
    }

    pub fn has_pending_appends(&self) -> bool {
        !self.pending_appends.is_empty()
    }

    /// Waits until the oldest pending batch is saved. It is cancel-safe.
    pub async fn wait_for_append(&mut self) -> Result<()> {
        if let Some(pending_append) = self.pending_appends.front_mut() {
            let outcome = pending_append.await;
            self.pending_appends.pop_front();
            self.saved = outcome?.end;
        }
        Ok(())
    }
}
