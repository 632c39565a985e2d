//! Following a page's chain of records backwards, through memory and disk.

use crate::Store;
use crate::catalog::{Stamp, describe_record};
use crate::history::HISTORY_START;
use crate::io::{AlignedBuffer, BLOCK_BYTES, IoPurpose, TRANSFER_BYTES};
use crate::journal::{Address, MAX_ENTRY_BYTES, Record, decode_record, get_stated_length};
use crate::reconstruction::{MAX_REREAD_COUNT, TaskId, TaskPurpose};

/// The most bytes before a record that one disk read includes.
const MAX_PRECEDING_BYTES: usize = TRANSFER_BYTES - 2 * BLOCK_BYTES;

/// The journal blocks that a task last read from disk.
#[derive(Default)]
pub(crate) struct JournalWindow {
    pub buffer: AlignedBuffer,
    address: Address,
}

impl JournalWindow {
    fn get_bytes(&self, address: Address) -> Option<&[u8]> {
        self.buffer.get(address.checked_sub(self.address)? as usize..)
    }
}

impl Store {
    /// Takes the task's next record, or starts to load it.
    #[inline]
    pub(crate) fn gather_record(&mut self, task_id: TaskId) {
        let task = &mut self.tasks[task_id];
        let state = &mut task.state;
        let address = state.next_record;
        let journal = if address < HISTORY_START { &self.journal } else { &self.history };
        let get_loaded_record = || decode_record(state.window.get_bytes(address)?, address);
        let Some(record) = journal.get_resident_record(address).or_else(get_loaded_record) else {
            if address < HISTORY_START && state.group.last_record != 0 {
                state.next_record = state.group.last_record;
                return state.records.clear();
            }
            return self.load_record(task_id);
        };
        let Record { position, previous, ordinal, payload, .. } = record;
        assert!(
            ordinal == task.ordinal && previous < address,
            "the record chain is broken at address {address}"
        );
        state.next_record = previous;
        if position <= state.floor.position {
            state.next_record = 0;
        } else if position <= state.target {
            let traits = describe_record(&*self.format, payload);
            // Stamps hold addresses of the main journal, and the base's is a valid lower bound.
            let last_record =
                if address < HISTORY_START { address } else { state.floor.last_record };
            state.records.push_record(Stamp { position, last_record }, traits, payload);
            // Replay goes on, because older positions may need intermediate images.
            if traits.initializes_page && matches!(task.purpose, TaskPurpose::Read(_)) {
                state.next_record = 0;
            }
        }
    }

    /// Reads the task's next record from disk, or gives up on a record that stays unreadable.
    fn load_record(&mut self, task_id: TaskId) {
        let task = &mut self.tasks[task_id];
        let address = task.state.next_record;
        // In the main journal, a transaction's records for one page are often close together.
        let (journal, preceding_bytes) = if address < HISTORY_START {
            (&self.journal, BLOCK_BYTES / 2)
        } else {
            (&self.history, MAX_PRECEDING_BYTES.min(task.state.group.span_bytes as usize))
        };
        let offset = journal.get_segment_offset(address);
        let max_length = MAX_ENTRY_BYTES.min(journal.segment_bytes - offset);
        let mut length = max_length.min(BLOCK_BYTES / 4);
        if let Some(bytes) = task.state.window.get_bytes(address) {
            match get_stated_length(bytes) {
                Some(stated_length) if (bytes.len() + 1..=max_length).contains(&stated_length) => {
                    length = stated_length
                }
                _ => task.state.reread_count += 1,
            }
        }
        if task.state.reread_count > MAX_REREAD_COUNT
            || journal.get_resident_bytes(address).is_some()
        {
            (task.state.next_record, task.state.is_chain_broken) = (0, true);
            return self.mark_task_damaged(task_id);
        }
        let start_offset = offset.saturating_sub(preceding_bytes) / BLOCK_BYTES * BLOCK_BYTES;
        task.state.window.address = address - (offset - start_offset) as u64;
        task.is_waiting_for_disk = true;
        let file_offset = journal
            .get_file_offset(task.state.window.address)
            .expect("a record is reclaimed only when no task needs it");
        let byte_count = offset + length - start_offset;
        self.io.push_read(
            IoPurpose::LoadRecord(task_id),
            task.get_io_priority(),
            journal.file,
            file_offset,
            byte_count,
        );
        task.state.journal_read_count += 1;
        self.counters.journal_reads += 1;
    }

    pub(crate) fn complete_record_load(&mut self, task_id: TaskId, buffer: &mut AlignedBuffer) {
        if let Some(task) = self.tasks.get_mut(task_id) {
            std::mem::swap(&mut task.state.window.buffer, buffer);
            self.wake_task(task_id);
        }
    }
}
