//! Postcard's encoding of integers, without a branch on their length. The lengths in a block's
//! headers are random, so such branches would take a third of a merge's computation.

/// The first value that takes over 8 bytes.
const MIN_LONG_VALUE: u64 = 1 << 56;

/// The bit of each byte that says that another one follows.
const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

/// Each step moves the upper half of every group of bits: its mask before that, and the distance.
const SPREAD_STEPS: [(u64, u32); 3] =
    [(0x00ff_ffff_f000_0000, 4), (0x0fff_c000_0fff_c000, 2), (0x3f80_3f80_3f80_3f80, 1)];

/// Writes `value` at the start of `output`, which has at least 10 bytes, and returns its length.
#[inline(always)]
pub(super) fn write_varint(output: &mut [u8], value: u64) -> usize {
    if value >= MIN_LONG_VALUE {
        return postcard::to_slice(&value, output).expect("the output fits a value").len();
    }
    let word = (SPREAD_STEPS.iter())
        .fold(value, |word, (mask, distance)| word & !mask | (word & mask) << distance);
    let last_index = (word | 1).ilog2() / u8::BITS;
    let continuation_bits = CONTINUATION_BITS & ((1 << (last_index * u8::BITS)) - 1);
    output[..8].copy_from_slice(&(word | continuation_bits).to_le_bytes());
    last_index as usize + 1
}

/// Removes a value from the start of `input`, unless that is invalid.
#[inline(always)]
pub(super) fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let word = input.first_chunk().map_or(u64::MAX, |bytes| u64::from_le_bytes(*bytes));
    let end_bits = !word & CONTINUATION_BITS;
    if end_bits == 0 {
        return postcard::take_from_bytes(input).ok().map(|(value, remainder)| {
            *input = remainder;
            value
        });
    }
    *input = &input[(end_bits.trailing_zeros() / u8::BITS) as usize + 1..];
    let word = word & (end_bits ^ (end_bits - 1)) & !CONTINUATION_BITS;
    Some(
        SPREAD_STEPS.iter().rev().fold(word, |word, (mask, distance)| {
            word & !(mask << distance) | word >> distance & mask
        }),
    )
}
