//! Checks the acknowledged appends of every host against each other, and against the final log.

use std::collections::{BTreeMap, BTreeSet};

use surgepage_format::Position;
use surgepage_protocol::Epoch;
use surgepage_protocol::message::Appended;

use super::host::{Process, encode_batch};

#[derive(Default)]
pub struct AppendChecker {
    /// The number of each acknowledged batch, by its epoch and its start. All have the same length.
    pub batches: BTreeMap<(Epoch, Position), u64>,
    /// The epochs that must acknowledge nothing more.
    pub ended_epochs: BTreeSet<Epoch>,
    /// Whether one epoch may acknowledge two batches at a position.
    pub accepts_forks: bool,
}

impl AppendChecker {
    pub fn add_append(&mut self, epoch: Epoch, Appended { start, .. }: Appended, number: u64) {
        assert!(
            !self.ended_epochs.contains(&epoch),
            "the ended epoch {epoch} acknowledges {start}"
        );
        let other_number = self.batches.insert((epoch, start), number);
        assert!(
            other_number.is_none() || self.accepts_forks,
            "epoch {epoch} acknowledges two batches at {start}"
        );
    }

    /// Accepts the loss of the batches of `epoch` after `end`, as `--accept-loss-after` does.
    pub fn accept_loss(&mut self, epoch: Epoch, end: Position) {
        self.batches.retain(|key, _| key.0 != epoch || key.1 < end);
    }

    /// Asserts that `process` has committed every acknowledged batch.
    pub fn check_log(&self, process: &Process) {
        let saved_batches = process.read_batches();
        for (&(epoch, start), &number) in &self.batches {
            let is_saved = saved_batches.get(&start.0) == Some(&encode_batch(number));
            assert!(is_saved, "the batch that epoch {epoch} acknowledged at {start} is lost");
        }
    }
}
