//! A store's files: what is written where, and when space may be used again.

mod commit;
mod compressed_image;
mod images;
mod io;
mod io_queue;
mod journal;
mod manifest;
mod runs;
mod segments;
mod slots;

use std::ops::Range;

use surgepage_format::Position;

pub(crate) use commit::Committer;
pub(crate) use compressed_image::decompress_image;
pub(crate) use images::{ImageWriter, get_slot_offset};
pub use io::{
    AlignedBuffer, BLOCK_BYTES, BlockingIo, IoBuffer, IoKind, IoPriority, IoRequest, IoTag,
    StoreFile,
};
pub(crate) use io::{IoPurpose, TRANSFER_BYTES};
pub(crate) use io_queue::{
    IoQueue, Load, LoadOwner, MAX_GAP_BYTES, MAX_UNFINISHED_WRITE_BYTES, POOLED_RECORD_BYTES,
    ReadId,
};
pub(crate) use journal::{
    Entry, Journal, JournalCursor, compute_salted_checksum, decode_stripe, read_journal,
};
pub(crate) use manifest::{
    ImageMarker, MANIFEST_FILE_BYTES, Manifest, StoredManifest, decode_envelope,
};
pub(crate) use runs::{RunLifetime, RunWriter};
pub(crate) use slots::{ImageLifetime, SlotAllocator};

use crate::StoreConfig;
use crate::location::{RetiredSpace, Run};
use crate::record::{DEFAULT_CHAIN_LIMIT_NANOS, Record};

/// The writers of a store's data files.
pub(crate) struct Storage {
    pub io: IoQueue,
    pub images: ImageWriter,
    pub runs: RunWriter,
    pub journal: Journal,
}

impl Storage {
    /// Creates the writers of files in which only the chunk at the journal's start is in use.
    pub fn new(manifest: &Manifest, config: &StoreConfig) -> Self {
        Self {
            io: IoQueue::default(),
            images: ImageWriter::new(
                SlotAllocator::new(config.spare_slot_fraction),
                config.compresses_images,
            ),
            runs: RunWriter::new(manifest.segment_bytes),
            journal: Journal::new(manifest.journal_start, manifest.segment_bytes),
        }
    }

    /// Returns `false` only if every image is on disk.
    pub fn has_unwritten_images(&self) -> bool {
        self.images.has_buffered_images() || self.io.unfinished_write_bytes > 0
    }

    /// Writes any number of one page's `records` as runs, and returns them oldest first. The last
    /// run ends at `end`, or else at its last record.
    pub fn write_runs<'a>(
        &mut self,
        records: impl Iterator<Item = Record<'a>>,
        end: Option<Position>,
        lifetime: RunLifetime,
    ) -> Vec<Run> {
        let (mut runs, mut bytes, mut cost_nanos) = (Vec::new(), Vec::new(), 0);
        let mut records = records.peekable();
        while let Some(record) = records.next() {
            let offset = bytes.len();
            bytes.resize(offset + record.get_encoded_bytes(), 0);
            record.encode(&mut bytes[offset..]);
            cost_nanos += record.get_cost_nanos();
            let run_end = match records.peek() {
                None => end.unwrap_or(record.position),
                Some(next)
                    if cost_nanos < DEFAULT_CHAIN_LIMIT_NANOS
                        && bytes.len() + next.get_encoded_bytes() <= TRANSFER_BYTES =>
                {
                    continue;
                }
                Some(_) => record.position,
            };
            runs.push(self.runs.write_run(
                &bytes,
                (run_end, std::mem::take(&mut cost_nanos)),
                lifetime,
                &mut self.io,
            ));
            bytes.clear();
        }
        runs
    }

    /// Frees up to `max_count` items of each kind in `space`.
    fn free_space(&mut self, space: &mut RetiredSpace, max_count: usize) {
        fn take_last<T>(items: &mut Vec<T>, max_count: usize) -> impl Iterator<Item = T> {
            items.drain(items.len().saturating_sub(max_count)..)
        }
        take_last(&mut space.images, max_count)
            .for_each(|address| self.images.slots.free_image(address));
        take_last(&mut space.run_offsets, max_count)
            .for_each(|offset| self.runs.remove_reference(offset));
        take_last(&mut space.journal_segments, max_count)
            .for_each(|index| self.journal.space.free_segment(index));
    }

    /// See [`crate::Store::find_free_range`].
    pub fn find_free_range(&self, file: StoreFile, offset: u64) -> Option<Range<u64>> {
        match file {
            _ if offset == u64::MAX => None,
            StoreFile::Images => {
                let (slots, slot_bytes) = (&self.images.slots, get_slot_offset(1));
                Some(match slots.find_free_run((offset / slot_bytes) as u32) {
                    Some(run) => get_slot_offset(run.start)..get_slot_offset(run.end),
                    None => slots.get_slot_count() * slot_bytes..u64::MAX,
                })
            }
            StoreFile::Runs => Some(self.runs.space.find_free_range(offset)),
            StoreFile::Journal => Some(self.journal.space.find_free_range(offset)),
            _ => None,
        }
    }
}
