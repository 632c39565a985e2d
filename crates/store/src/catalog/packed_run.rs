//! The encoding of a packed page's run, in the journal and in memory.
//!
//! It is three little-endian `u64` words. Positions are relative to their stripe's base.
//!
//! | Word | Bits 0 to 39 | Bits 40 to 63 |
//! |---|---|---|
//! | 0 | The oldest pending position | Bits 0 to 23 of the run's offset |
//! | 1 | The run's end | Bits 24 to 45 of the offset, and bits 16 and 17 of the cost |
//!
//! Word 2 is the `u32` checksum, the `u16` length and bits 0 to 15 of the cost.

use surgepage_format::Position;

use crate::location::{LENGTH_BITS, Run};
use crate::record::DEFAULT_CHAIN_LIMIT_NANOS;

const POSITION_BITS: u32 = 40;

const _: () = assert!(DEFAULT_CHAIN_LIMIT_NANOS <= 1 << 18 && LENGTH_BITS == 18);

pub(crate) type EncodedRun = [[u8; 8]; 3];

/// The packed runs of a stripe's snapshot.
#[derive(Clone, Copy, Default)]
pub(crate) struct PackedRuns<'a> {
    /// No position of a run is older.
    pub base: Position,
    /// The pages to which `runs` belong, in order.
    pub page_mask: u32,
    pub runs: &'a [EncodedRun],
}

/// A run of pending records, with a position that none of them precedes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PackedRun {
    pub oldest_pending: Position,
    pub run: Run,
}

impl PackedRun {
    /// Returns `None` if a field is out of range. The run of a long chain always is.
    #[inline]
    pub fn encode(self, base: Position) -> Option<EncodedRun> {
        let Self { oldest_pending, run } = self;
        let encode_position = |position: Position| {
            position.0.checked_sub(base.0).filter(|distance| *distance < 1 << POSITION_BITS)
        };
        let (offset, length) = (run.get_offset(), u16::try_from(run.get_length()).ok()?);
        let cost =
            (run.cost_nanos < DEFAULT_CHAIN_LIMIT_NANOS).then_some(u64::from(run.cost_nanos))?;
        let words = [
            encode_position(oldest_pending)? | offset << POSITION_BITS,
            encode_position(run.end)? | offset >> 24 << POSITION_BITS | cost >> 16 << 62,
            u64::from(run.checksum) | u64::from(length) << 32 | cost << 48,
        ];
        Some(words.map(u64::to_le_bytes))
    }

    #[inline(always)]
    pub fn decode([first, second, third]: &EncodedRun, base: Position) -> Self {
        let (first, second, third) =
            (u64::from_le_bytes(*first), u64::from_le_bytes(*second), u64::from_le_bytes(*third));
        let offset = first >> POSITION_BITS | ((second >> POSITION_BITS) % (1 << 22)) << 24;
        let run = Run {
            end: base + second % (1 << POSITION_BITS),
            location: offset << LENGTH_BITS | u64::from((third >> 32) as u16),
            checksum: third as u32,
            cost_nanos: (third >> 48 | second >> 62 << 16) as u32,
        };
        Self { oldest_pending: base + first % (1 << POSITION_BITS), run }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_encoded_exactly_or_not_at_all() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..10_000 {
            let (base, length) = (Position(random.u64(1 << 41..1 << 62)), random.u64(..1 << 17));
            let [oldest_pending, end] =
                [(); 2].map(|()| Position(base.0 - (1 << 38) + random.u64(..3 << 39)));
            let location = random.u64(..) << LENGTH_BITS | length;
            let (checksum, cost_nanos) = (random.u32(..), random.u32(..300_000));
            let run =
                PackedRun { oldest_pending, run: Run { end, location, checksum, cost_nanos } };
            let positions = base..base + (1 << POSITION_BITS);
            let is_in_range = positions.contains(&oldest_pending)
                && positions.contains(&end)
                && length < 1 << 16
                && cost_nanos < DEFAULT_CHAIN_LIMIT_NANOS;
            let decoded = run.encode(base).map(|bytes| PackedRun::decode(&bytes, base));
            assert_eq!(decoded, is_in_range.then_some(run));
        }
    }
}
