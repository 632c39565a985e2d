//! The CRC-32C of long inputs on CPUs with 256-bit carry-less multiplication but no AVX-512, such as
//! AMD Zen 3. `crc_fast` uses only 128 bits there.
//!
//! The input is taken in blocks of a page's size. Vectors fold a block's first part while the CRC instruction, which has its own execution unit,
//! takes the rest as three streams.

use std::arch::x86_64::*;

use super::shift_checksum;
use crate::{PAGE_SIZE, Page};

const ROUND_COUNT: usize = 32;
const VECTOR_BYTES_PER_ROUND: usize = 128;
const STREAM_WORDS_PER_ROUND: usize = 5;
const STREAM_WORDS: usize = ROUND_COUNT * STREAM_WORDS_PER_ROUND;
const VECTOR_BYTES: usize = (2 + ROUND_COUNT) * VECTOR_BYTES_PER_ROUND;
const _: () = assert!(VECTOR_BYTES + 3 * 8 * STREAM_WORDS == PAGE_SIZE);

/// Returns the factor that moves 64 bits forward by `bit_count`. The multiplication and the final
/// CRC instruction add 33 bits of their own.
const fn compute_factor(bit_count: usize) -> i64 {
    shift_checksum(1 << 31, bit_count - 33) as i64
}

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("vpclmulqdq") && is_x86_feature_detected!("avx2")
}

#[inline]
#[target_feature(enable = "avx2")]
fn load_vector(bytes: &[u8; 32]) -> __m256i {
    // SAFETY: `bytes` has the vector's size, and the load needs no alignment.
    unsafe { _mm256_loadu_si256(bytes.as_ptr().cast()) }
}

/// Adds `earlier` to `later`, which is `DISTANCE_BITS` after it.
#[inline]
#[target_feature(enable = "avx2,vpclmulqdq")]
fn fold_vector<const DISTANCE_BITS: usize>(earlier: __m256i, later: __m256i) -> __m256i {
    let (low, high) = const { (compute_factor(DISTANCE_BITS + 64), compute_factor(DISTANCE_BITS)) };
    let factors = _mm256_set_epi64x(high, low, high, low);
    let low_product = _mm256_clmulepi64_epi128::<0x00>(earlier, factors);
    let high_product = _mm256_clmulepi64_epi128::<0x11>(earlier, factors);
    _mm256_xor_si256(_mm256_xor_si256(low_product, later), high_product)
}

#[target_feature(enable = "avx2,vpclmulqdq")]
pub(super) fn compute_checksum(bytes: &[u8]) -> u32 {
    // With the remainder first, no library call has to continue from a state.
    let (remainder, pages) = bytes.as_rchunks();
    let checksum = if remainder.is_empty() { 0 } else { super::compute_checksum(remainder) };
    pages.iter().fold(checksum, |checksum, page| extend_checksum(checksum, page))
}

/// Returns the CRC-32C of the bytes that have `checksum`, followed by `page`.
#[target_feature(enable = "avx2,vpclmulqdq")]
fn extend_checksum(checksum: u32, page: &Page) -> u32 {
    let (vectors, words) = (page[..VECTOR_BYTES].as_chunks().0, page[VECTOR_BYTES..].as_chunks().0);
    let mut sums = [0, 1, 2, 3].map(|index| load_vector(&vectors[index]));
    sums[0] = _mm256_xor_si256(sums[0], _mm256_set_epi64x(0, 0, 0, (!checksum).into()));
    let mut fold_round = |round: usize| {
        for (index, sum) in sums.iter_mut().enumerate() {
            *sum = fold_vector::<1024>(*sum, load_vector(&vectors[4 * round + index]));
        }
    };
    fold_round(1);
    let mut stream_states = [0; 3];
    for round in 0..ROUND_COUNT {
        fold_round(round + 2);
        for offset in 0..STREAM_WORDS_PER_ROUND {
            for (stream, state) in stream_states.iter_mut().enumerate() {
                let word = words[stream * STREAM_WORDS + round * STREAM_WORDS_PER_ROUND + offset];
                *state = _mm_crc32_u64(*state, u64::from_le_bytes(word));
            }
        }
    }
    let sum = fold_vector::<512>(
        fold_vector::<256>(sums[0], sums[1]),
        fold_vector::<256>(sums[2], sums[3]),
    );
    // SAFETY: both types are 32 plain bytes.
    let sum_words = unsafe { std::mem::transmute::<__m256i, [u64; 4]>(sum) };
    let mut state = sum_words.into_iter().fold(0, |state, word| _mm_crc32_u64(state, word));
    let factor = _mm_cvtsi64_si128(const { compute_factor(64 * STREAM_WORDS) });
    for stream_state in stream_states {
        let product = _mm_clmulepi64_si128::<0>(_mm_cvtsi64_si128(state as i64), factor);
        state = _mm_crc32_u64(0, _mm_cvtsi128_si64(product) as u64) ^ stream_state;
    }
    !state as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equals_the_library() {
        let bytes = Vec::from_iter((0..70_000).map(|index| crate::mix_bits(index + 1) as u8));
        let lengths = (0..500).flat_map(|extra| [1, 2, 8].map(|count| count * PAGE_SIZE + extra));
        for length in lengths.chain([2 * PAGE_SIZE - 1]).filter(|_| is_supported()) {
            let input = &bytes[length % 61..][..length];
            // SAFETY: the CPU supports the function.
            assert_eq!(unsafe { compute_checksum(input) }, crc_fast::crc32_iscsi(input));
        }
    }
}
