//! Checkpoints of the catalog, which bound how much journal a restart reads.
//!
//! A checkpoint is a [`CheckpointHeader`] and then one [`StripeSnapshot`] for each stripe, each in
//! an envelope salted with the generation. It is written in steps while pages change, so every
//! snapshot states the journal address up to which it is current.

use serde::{Deserialize, Serialize};
use surgepage_format::{FileId, PageId};
use surgepage_protocol::shard::STRIPE_PAGES;

use crate::Store;
use crate::catalog::{PageState, list_ordinals};
use crate::io::{IoPurpose, TRANSFER_BYTES, WriteBarrier};
use crate::journal::{Address, SegmentTable};
use crate::manifest::{CheckpointInfo, encode_envelope};

/// A checkpoint starts after this many times its predecessor's size in journal bytes.
const JOURNAL_BYTES_PER_CHECKPOINT_BYTE: u64 = 8;
const MIN_SEGMENTS_PER_CHECKPOINT: usize = 8;
const STRIPES_PER_STEP: u32 = 16;
const SIZE_CHANGES_PER_STEP: usize = 512;

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointHeader<Summary> {
    pub summary: Summary,
    pub journal: SegmentTable,
    pub history: SegmentTable,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StripeSnapshot<Active> {
    pub journal_end: Address,
    pub first_page: [u8; PageId::ENCODED_BYTES],
    pub pages: [PageState<Active>; STRIPE_PAGES as usize],
}

pub(crate) struct Checkpointer {
    /// The newest complete checkpoint, which may not be committed yet.
    pub latest: CheckpointInfo,
    writer: Option<CheckpointWriter>,
    /// The next file whose old sizes expire before a checkpoint starts.
    next_expiring_file: FileId,
}

impl Checkpointer {
    pub fn new(latest: CheckpointInfo) -> Self {
        Self { latest, writer: None, next_expiring_file: FileId(0) }
    }
}

struct CheckpointWriter {
    /// Its `byte_count` is what has been written so far.
    info: CheckpointInfo,
    next_stripe: u32,
    unwritten_bytes: Vec<u8>,
    write_barrier: WriteBarrier,
}

impl Store {
    pub(crate) fn run_checkpoint_step(&mut self) -> bool {
        let mut writer = match self
            .checkpointer
            .writer
            .take_if(|writer| self.io.has_passed(writer.write_barrier))
        {
            Some(writer) => writer,
            None if !self.is_checkpoint_due() => return false,
            None if self.expire_file_sizes() => return true,
            None => self.start_checkpoint(),
        };
        let stripe_count = self.catalog.pages.get_stripe_count();
        if writer.unwritten_bytes.len() < TRANSFER_BYTES && writer.next_stripe < stripe_count {
            for _ in 0..STRIPES_PER_STEP.min(stripe_count - writer.next_stripe) {
                self.encode_next_stripe(&mut writer);
            }
        } else if writer.unwritten_bytes.len() >= TRANSFER_BYTES {
            self.write_checkpoint_bytes(&mut writer);
        } else {
            if !writer.unwritten_bytes.is_empty() {
                self.write_checkpoint_bytes(&mut writer);
            }
            self.checkpointer.latest = writer.info;
            return true;
        }
        self.checkpointer.writer = Some(writer);
        true
    }

    fn is_checkpoint_due(&self) -> bool {
        let latest = self.checkpointer.latest;
        let min_interval_bytes = (MIN_SEGMENTS_PER_CHECKPOINT * self.journal.segment_bytes) as u64;
        let interval_bytes =
            min_interval_bytes.max(JOURNAL_BYTES_PER_CHECKPOINT_BYTE * latest.byte_count);
        // The next checkpoint overwrites the one before `latest`, so no commit may still name that.
        self.checkpointer.writer.is_none()
            && self.committed.checkpoint == latest
            && self.journal.end - latest.replay_start >= interval_bytes
    }

    /// Does one step, since a bulk load leaves a change for each page. Returns whether more remain.
    fn expire_file_sizes(&mut self) -> bool {
        let first_file = self.checkpointer.next_expiring_file;
        let file_sizes = &mut self.catalog.summary.file_sizes;
        let next_file = file_sizes.expire_changes(self.horizon, first_file, SIZE_CHANGES_PER_STEP);
        self.checkpointer.next_expiring_file = next_file.unwrap_or(FileId(0));
        next_file.is_some()
    }

    fn start_checkpoint(&mut self) -> CheckpointWriter {
        let info = CheckpointInfo {
            generation: self.checkpointer.latest.generation + 1,
            byte_count: 0,
            replay_start: self.journal.end,
        };
        let header = CheckpointHeader {
            summary: &self.catalog.summary,
            journal: self.journal.get_segment_table(),
            history: self.history.get_segment_table(),
        };
        let mut unwritten_bytes = Vec::new();
        encode_envelope(&mut unwritten_bytes, info.generation, &header);
        CheckpointWriter {
            info,
            next_stripe: 0,
            unwritten_bytes,
            write_barrier: WriteBarrier::default(),
        }
    }

    /// Also releases the stripe if it is empty, since this sweep visits every stripe anyway.
    fn encode_next_stripe(&mut self, writer: &mut CheckpointWriter) {
        let table = &self.catalog.pages;
        if table.is_stripe_empty(writer.next_stripe) {
            self.directory.release_stripe(table, writer.next_stripe);
        }
        table.prefetch_pages(list_ordinals(writer.next_stripe));
        table.prefetch_versions(list_ordinals(writer.next_stripe));
        let first_ordinal = writer.next_stripe * STRIPE_PAGES;
        let snapshot = StripeSnapshot {
            journal_end: self.journal.end,
            first_page: table.get_page_id(first_ordinal).to_bytes(),
            pages: std::array::from_fn(|offset| table.get_state(first_ordinal + offset as u32)),
        };
        encode_envelope(&mut writer.unwritten_bytes, writer.info.generation, &snapshot);
        writer.next_stripe += 1;
    }

    fn write_checkpoint_bytes(&mut self, writer: &mut CheckpointWriter) {
        let byte_count = writer.unwritten_bytes.len().min(TRANSFER_BYTES);
        let buffer = self.io.copy_to_buffer(writer.unwritten_bytes.drain(..byte_count).as_slice());
        self.io.push_write(
            IoPurpose::WriteCheckpoint,
            writer.info.get_file(),
            writer.info.byte_count,
            buffer,
        );
        writer.info.byte_count += byte_count as u64;
        writer.write_barrier = self.io.create_barrier();
    }
}
