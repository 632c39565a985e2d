//! The state of each shard, with a summary that stays in the CPU cache.

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use surgepage_format::Position;
use surgepage_protocol::shard::ShardId;

/// What a store holds of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardState {
    /// Nothing.
    Absent,
    /// The records after `start`, but not yet every page.
    Loading {
        /// The received position when the shard was added.
        start: Position,
    },
    /// Every page, but not yet its history. Records are replayed, and reads are refused.
    Backfilling {
        /// The received position when the shard was added.
        start: Position,
    },
    /// Every page.
    Ready {
        /// The received position when the shard was added.
        start: Position,
        /// The position back to which history was copied, unless the horizon is newer.
        complete_from: Position,
    },
}

/// The states, by shard index.
pub(crate) struct ShardStates {
    states: Vec<ShardState>,
    /// One bit for each shard, set if it is ready.
    ready_masks: Vec<u64>,
    /// No ready shard has a newer `complete_from`.
    max_complete_from: Position,
}

impl ShardStates {
    pub fn new(shard_count: u32) -> Self {
        Self {
            states: vec![ShardState::Absent; shard_count as usize],
            ready_masks: vec![0; shard_count.div_ceil(u64::BITS) as usize],
            max_complete_from: Position(0),
        }
    }

    pub fn set_state(&mut self, shard: ShardId, state: ShardState) {
        self.states[shard.0 as usize] = state;
        let (mask, bit) =
            (&mut self.ready_masks[(shard.0 / u64::BITS) as usize], 1 << (shard.0 % u64::BITS));
        *mask &= !bit;
        if let ShardState::Ready { complete_from, .. } = state {
            *mask |= bit;
            self.max_complete_from = self.max_complete_from.max(complete_from);
        }
    }

    #[inline]
    pub fn is_ready(&self, shard: ShardId) -> bool {
        let mask = self.ready_masks.get((shard.0 / u64::BITS) as usize);
        mask.is_some_and(|mask| mask >> (shard.0 % u64::BITS) & 1 == 1)
    }

    /// Returns the first position from `position` on at which `shard` has its history, if it is ready.
    #[inline]
    pub fn find_complete_position(&self, shard: ShardId, position: Position) -> Option<Position> {
        if position >= self.max_complete_from {
            return self.is_ready(shard).then_some(position);
        }
        match self.states.get(shard.0 as usize)? {
            ShardState::Ready { complete_from, .. } => Some(position.max(*complete_from)),
            _ => None,
        }
    }
}

impl Deref for ShardStates {
    type Target = [ShardState];

    fn deref(&self) -> &[ShardState] {
        &self.states
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_agrees_with_the_states() {
        let (mut states, mut random) = (ShardStates::new(100), fastrand::Rng::with_seed(1));
        for round in 1..2000 {
            let start = Position(random.u64(..round));
            let ready = ShardState::Ready { start, complete_from: start };
            let choices = [ShardState::Absent, ShardState::Backfilling { start }, ready];
            states.set_state(ShardId(random.u32(..100)), random.choice(choices).unwrap());
            for shard in (0..130).map(ShardId) {
                let position = Position(random.u64(..2 * round));
                let expected = match states.get(shard.0 as usize) {
                    Some(ShardState::Ready { complete_from, .. }) => {
                        Some(position.max(*complete_from))
                    }
                    _ => None,
                };
                assert_eq!(states.find_complete_position(shard, position), expected);
                assert_eq!(states.is_ready(shard), expected.is_some());
            }
        }
    }
}
