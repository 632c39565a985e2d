//! Checks the reads of one page, in one pass over its records.

use super::Verdict;
use super::refusals::{describe_read, is_premature};
use crate::generator::RecordSeed;
use crate::history::{History, Outcome, Read};
use crate::replay::{apply_operation, opcode};
use crate::{PAGE_SIZE, compute_digest};

pub(super) const BUCKET_BITS: u32 = 9;

/// A page, in an order that keeps the pages of one bucket together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PageKey(u64);

impl PageKey {
    pub fn new(file_index: u32, block: u32) -> Self {
        Self((u64::from(file_index) << 32 | u64::from(block)).rotate_right(BUCKET_BITS))
    }

    pub fn for_read(read: &Read) -> Self {
        Self::new(read.file_index, read.block)
    }

    pub fn get_bucket(self) -> usize {
        (self.0 >> (64 - BUCKET_BITS)) as usize
    }

    pub fn get_file_and_block(self) -> (u32, u32) {
        (self.get_file_index(), self.get_block())
    }

    pub(super) fn get_file_index(self) -> u32 {
        (self.0.rotate_left(BUCKET_BITS) >> 32) as u32
    }

    pub(super) fn get_block(self) -> u32 {
        self.0.rotate_left(BUCKET_BITS) as u32
    }
}

/// A record or a truncation.
#[derive(Clone, Copy)]
pub(super) struct Change<'a> {
    pub page: PageKey,
    pub position: u64,
    pub operation: Operation<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Operation<'a> {
    Generated(RecordSeed),
    /// An opcode and its operands.
    Stored(u8, &'a [u8]),
}

/// The state of a page after its first `applied_count` changes.
struct Replay {
    page: [u8; PAGE_SIZE],
    applied_count: usize,
    /// The answer that a read must get, if it has been computed.
    expected_outcome: Option<Outcome>,
    operand_buffer: Vec<u8>,
}

impl Replay {
    fn new() -> Self {
        Self {
            page: [0; PAGE_SIZE],
            applied_count: 0,
            expected_outcome: Some(Outcome::Absent),
            operand_buffer: Vec::new(),
        }
    }

    fn apply_change(&mut self, change: &Change) {
        let (opcode, operands) = match change.operation {
            Operation::Stored(opcode, operands) => (opcode, operands),
            Operation::Generated(record) => {
                self.operand_buffer.clear();
                record.encode_operands(&mut self.operand_buffer);
                (record.opcode, &self.operand_buffer[..])
            }
        };
        apply_operation(&mut self.page, opcode, operands);
        self.applied_count += 1;
        self.expected_outcome = (opcode == opcode::TRUNCATE).then_some(Outcome::Absent);
    }

    fn get_expected_outcome(&mut self) -> Outcome {
        *self.expected_outcome.get_or_insert_with(|| Outcome::Page(compute_digest(&self.page)))
    }
}

/// One page and all its changes, in log order.
pub(super) struct PageCheck<'a> {
    pub history: &'a History,
    pub page: PageKey,
    pub changes: &'a [Change<'a>],
}

impl PageCheck<'_> {
    /// Checks all `reads` of the page, which are sorted by position.
    pub fn check_reads(&self, reads: &[Read], verdict: &mut Verdict) {
        let mut replay = Replay::new();
        // How many changes the newest correct read includes.
        let mut confirmed_count = 0;
        let mut has_example = false;
        let has_page = |read: &&Read| matches!(read.outcome, Outcome::Page(_) | Outcome::Absent);
        for read in reads.iter().filter(has_page) {
            let pending_changes = self.changes[replay.applied_count..].iter();
            for change in pending_changes.take_while(|change| change.position <= read.position) {
                replay.apply_change(change);
            }
            verdict.reads_checked += 1;
            if read.outcome == replay.get_expected_outcome() && !is_premature(self.history, read) {
                confirmed_count = replay.applied_count;
                continue;
            }
            verdict.wrong_pages += 1;
            if !std::mem::replace(&mut has_example, true) {
                verdict.add_example(|| {
                    let diagnosis = self.diagnose_read(read, replay.applied_count);
                    format!("{} {diagnosis}", describe_read(self.history, read))
                });
            }
        }
        let block = self.page.get_block();
        let unconfirmed_count = self.changes.len() - confirmed_count;
        let has_final_read = replay.applied_count == self.changes.len();
        if unconfirmed_count > 0
            && (has_final_read
                || self.history.read_back_parts.iter().any(|part| part.contains_block(block)))
        {
            verdict.lost_records += unconfirmed_count as u64;
            if !has_example {
                let file = self.history.files[self.page.get_file_index() as usize];
                verdict.add_example(|| format!("page {file}:{block} could not be read back"));
            }
        }
    }

    /// Describes how the page of `read` differs from that after `expected_count` changes.
    fn diagnose_read(&self, read: &Read, expected_count: usize) -> String {
        if is_premature(self.history, read) {
            return "before the log reached that position".to_owned();
        }
        let mut replay = Replay::new();
        while replay.get_expected_outcome() != read.outcome {
            let Some(change) = self.changes.get(replay.applied_count) else {
                return format!(
                    "which is no version of the page: one of its first {expected_count} records \
                     is lost, duplicated, swapped or corrupt"
                );
            };
            replay.apply_change(change);
        }
        let count = replay.applied_count;
        format!(
            "which is {} record(s) too {}: it is the version from position {}",
            count.abs_diff(expected_count),
            if count < expected_count { "old" } else { "new" },
            self.changes[..count].last().map_or(0, |change| change.position)
        )
    }
}
