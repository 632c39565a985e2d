//! The history journal: copies of replayed records, grouped by page.
//!
//! A read between two versions needs the records that the later one absorbed. In the main journal
//! they are scattered, which costs a disk read for each once they have left memory. Replay has
//! just gathered them, so it writes them here side by side, where one read fetches them all.

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

use crate::Store;
use crate::catalog::Ordinal;
use crate::journal::{Address, NO_ANCHOR, NewEntry, Record};
use crate::reconstruction::TaskId;

/// The first address of the history journal, far above those of the main journal.
pub(crate) const HISTORY_START: Address = 1 << 62;

/// Fewer records than this are not copied, and are read from the main journal.
pub(crate) const MIN_GROUP_RECORDS: usize = 3;

/// The location of the copies of a version's records. The default is no group.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[repr(Rust, packed(4))]
pub(crate) struct RecordGroup {
    pub last_record: Address,
    /// The distance from the first record to the last.
    pub span_bytes: u32,
}

impl Store {
    /// Copies the records that the task has applied since its last version, if a read may need them.
    pub(crate) fn write_record_group(&mut self, task_id: TaskId) -> RecordGroup {
        let task = &mut self.tasks[task_id];
        let (ordinal, mut records) = (task.ordinal, std::mem::take(&mut task.state.records));
        let position = task.state.stamp.position;
        let applied_records = records.take_applied();
        // A read at the last record's position starts from the new version.
        let record_count = applied_records.len().saturating_sub(1);
        let is_needed = record_count >= MIN_GROUP_RECORDS
            && position > self.horizon
            && !task.state.is_chain_broken;
        let needed_records = applied_records.take(if is_needed { record_count } else { 0 });
        let group = self.append_record_group(ordinal, needed_records, position);
        self.tasks[task_id].state.records = records;
        group
    }

    /// Writes the `records` that precede the page's version at `position`, oldest first.
    pub(crate) fn append_record_group<'a>(
        &mut self,
        ordinal: Ordinal,
        records: impl Iterator<Item = (Position, &'a [u8])>,
        position: Position,
    ) -> RecordGroup {
        let (mut group, mut first_record) = (RecordGroup::default(), None);
        for (record_position, payload) in records {
            let record = Record {
                position: record_position,
                previous: group.last_record,
                ordinal,
                anchor_distance: NO_ANCHOR,
                payload,
            };
            group.last_record =
                NewEntry::with_record(&record, |entry| self.append_to_history(entry, position));
            let span_bytes = group.last_record - *first_record.get_or_insert(group.last_record);
            group.span_bytes = span_bytes.try_into().unwrap_or(u32::MAX);
        }
        group
    }

    /// Appends an entry that is needed until the horizon reaches `expiry_position`.
    #[inline]
    fn append_to_history(&mut self, entry: NewEntry<'_>, expiry_position: Position) -> Address {
        if !self.history.has_room_for(&entry) {
            let memory = self.take_journal_region();
            let file_index = self.history.start_segment(memory, &mut self.io);
            NewEntry::with_history_segment(file_index, |entry| self.append_to_journal(entry));
        }
        let info = &mut self.history.get_last_segment_mut().info;
        info.last_position = info.last_position.max(expiry_position);
        self.history.append_entry(entry, &mut self.io)
    }

    /// Frees a written segment's memory, or the disk space of one behind `horizon`. Returns
    /// whether there was either.
    pub(crate) fn reclaim_history(&mut self, horizon: Position) -> bool {
        if let Some(memory) = self.history.evict_segment(&self.io) {
            self.regions.return_region(memory);
            return true;
        }
        let can_retire = self.history.get_first_resident_index() > 0
            && self.history.segments[0].info.last_position <= horizon;
        if can_retire {
            self.history.retire_first_segment();
        }
        can_retire
    }
}
