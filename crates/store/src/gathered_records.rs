//! The records that one reconstruction has copied out of a journal.

use std::ops::Range;

use surgepage_format::{Position, RecordTraits};

use crate::catalog::Stamp;

/// A larger list is freed instead of being reused.
const MAX_REUSED_PAYLOAD_BYTES: usize = 64 << 10;

/// Replay gathers a longer chain in pieces, which bounds its memory.
const MAX_PIECE_BYTES: usize = 128 << 10;

pub(crate) struct GatheredRecord {
    pub stamp: Stamp,
    pub traits: RecordTraits,
    payload_range: Range<usize>,
}

/// Records are pushed newest first, and then applied oldest first.
#[derive(Default)]
pub(crate) struct GatheredRecords {
    records: Vec<GatheredRecord>,
    payloads: Vec<u8>,
    /// The records from this index on have been applied.
    unapplied_count: usize,
}

impl GatheredRecords {
    #[inline]
    pub fn push_record(&mut self, stamp: Stamp, traits: RecordTraits, payload: &[u8]) {
        let payload_range = self.payloads.len()..self.payloads.len() + payload.len();
        self.payloads.extend_from_slice(payload);
        self.records.push(GatheredRecord { stamp, traits, payload_range });
        self.unapplied_count += 1;
    }

    pub fn peek_unapplied(&self) -> Option<&GatheredRecord> {
        self.records[..self.unapplied_count].last()
    }

    /// Returns the size of the unapplied records' payloads.
    pub fn get_unapplied_bytes(&self) -> usize {
        self.peek_unapplied().map_or(0, |record| record.payload_range.end)
    }

    /// Returns the oldest unapplied record and its payload, and counts it as applied.
    #[inline]
    pub fn pop_unapplied(&mut self) -> Option<(&GatheredRecord, &[u8])> {
        self.unapplied_count = self.unapplied_count.checked_sub(1)?;
        let record = &self.records[self.unapplied_count];
        Some((record, &self.payloads[record.payload_range.clone()]))
    }

    /// Removes the applied records, and returns their positions and payloads, oldest first.
    pub fn take_applied(&mut self) -> impl ExactSizeIterator<Item = (Position, &[u8])> {
        let records = self.records.drain(self.unapplied_count..).rev();
        records.map(|record| (record.stamp.position, &self.payloads[record.payload_range]))
    }

    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        self.payloads.len() + size_of_val(&self.records[..])
    }

    /// If the list is full, empties it and returns the stamps of its oldest and newest records.
    #[inline]
    pub fn discard_full_piece(&mut self) -> Option<(Stamp, Stamp)> {
        if self.get_memory_bytes() < MAX_PIECE_BYTES {
            return None;
        }
        let stamps = (self.records.last()?.stamp, self.records.first()?.stamp);
        self.clear();
        Some(stamps)
    }

    pub fn clear(&mut self) {
        self.records.clear();
        self.payloads.clear();
        self.unapplied_count = 0;
    }

    pub fn is_worth_reusing(&self) -> bool {
        self.payloads.capacity() <= MAX_REUSED_PAYLOAD_BYTES
    }
}
