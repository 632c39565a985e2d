//! Tells apart histories that use the same positions.
//!
//! A log that starts again from empty disks, or from a forced recovery, reuses positions. Each such
//! start begins an epoch with a random id. A subscriber names the epoch that its records came from.

use serde::{Deserialize, Serialize};
use surgepage_format::Position;

/// How far a forced recovery advances the term, past any that a lost disk has used.
pub(crate) const TERMS_PER_EPOCH: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub id: u64,
    pub first_term: u64,
    /// The end of the log that it shares with the previous epoch.
    pub start: Position,
}

/// The epochs of a log, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Epochs(pub Vec<Epoch>);

impl Epochs {
    pub fn get_current_id(&self) -> Option<u64> {
        self.0.last().map(|epoch| epoch.id)
    }

    pub fn needs_new_epoch(&self, term: u64) -> bool {
        self.0.last().is_none_or(|epoch| term - epoch.first_term >= TERMS_PER_EPOCH)
    }

    /// Returns whether the records of the epoch `id` up to `position` are those of this log.
    pub fn contains_history(&self, id: u64, position: Position) -> bool {
        let mut epochs = self.0.iter();
        epochs.any(|epoch| epoch.id == id)
            && epochs.next().is_none_or(|next| position <= next.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_epoch_is_shared_only_up_to_the_start_of_the_next() {
        let create_epoch = |id, start| Epoch { id, first_term: 1, start: Position(start) };
        let epochs = Epochs(vec![create_epoch(7, 0), create_epoch(8, 100)]);
        assert!(epochs.contains_history(7, Position(100)));
        assert!(!epochs.contains_history(7, Position(101)));
        assert!(epochs.contains_history(8, Position(101)));
        assert!(!epochs.contains_history(9, Position(1)));
    }
}
