//! CRC-32C, the checksum of every wire and disk format.
//!
//! `crc_fast` takes long inputs. Most records are shorter than 100 bytes, where its dispatch and
//! byte loops cost more than the CRC itself, so x86-64 has a direct path for them.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod shift;

/// Returns the CRC-32C of `bytes`.
#[inline]
pub fn compute_checksum(bytes: &[u8]) -> u32 {
    compute_short_checksum([bytes]).unwrap_or_else(|| compute_long_checksum(bytes))
}

fn compute_long_checksum(bytes: &[u8]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if bytes.len() >= crate::PAGE_SIZE
        && avx2::is_supported()
        && !is_x86_feature_detected!("avx512vl")
    {
        // SAFETY: the CPU supports the function, as checked above.
        return unsafe { avx2::compute_checksum(bytes) };
    }
    crc_fast::crc32_iscsi(bytes)
}

/// Returns the CRC-32C of `first` followed by `second`.
#[inline]
pub fn compute_pair_checksum(first: &[u8], second: &[u8]) -> u32 {
    compute_short_checksum([first, second]).unwrap_or_else(|| {
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
        digest.update(first);
        digest.update(second);
        digest.finalize() as u32
    })
}

/// Returns the CRC-32C of two concatenated strings from their checksums, without reading them.
pub fn combine_checksums(first_checksum: u32, second_checksum: u32, second_length: usize) -> u32 {
    if first_checksum == 0 {
        return second_checksum;
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(checksum) = shift::try_shift_checksum(first_checksum, second_length) {
        return checksum ^ second_checksum;
    }
    shift_checksum(first_checksum, 8 * second_length) ^ second_checksum
}

/// Multiplies `checksum` by x to the power of `bit_count`. Bit 31 is the coefficient of x^0.
const fn shift_checksum(mut checksum: u32, mut bit_count: usize) -> u32 {
    let mut power = 1 << 30;
    while bit_count > 0 {
        if bit_count & 1 == 1 {
            checksum = multiply_polynomials(checksum, power);
        }
        power = multiply_polynomials(power, power);
        bit_count >>= 1;
    }
    checksum
}

/// Multiplies modulo the CRC-32C polynomial.
const fn multiply_polynomials(left: u32, right: u32) -> u32 {
    const POLYNOMIAL: u32 = 0x82f6_3b78;
    let (mut product, mut bit) = (0, 0);
    while bit < 32 {
        product = (product >> 1) ^ ((product & 1) * POLYNOMIAL) ^ ((left >> bit & 1) * right);
        bit += 1;
    }
    product
}

#[cfg(not(target_arch = "x86_64"))]
fn compute_short_checksum<const N: usize>(_parts: [&[u8]; N]) -> Option<u32> {
    None
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn compute_short_checksum<const N: usize>(parts: [&[u8]; N]) -> Option<u32> {
    const MAX_SHORT_BYTES: usize = 384;
    let is_short = parts.iter().all(|part| part.len() <= MAX_SHORT_BYTES);
    if !is_short || !is_x86_feature_detected!("sse4.2") {
        return None;
    }
    // SAFETY: the CPU supports SSE 4.2, as checked above.
    unsafe { compute_with_sse42(parts) }
}

/// Returns `None` if a part is shorter than 8 bytes.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "sse4.2")]
fn compute_with_sse42<const N: usize>(parts: [&[u8]; N]) -> Option<u32> {
    use std::arch::x86_64::_mm_crc32_u64;
    let mut state = u64::from(u32::MAX);
    for part in parts {
        let last_word = u64::from_le_bytes(*part.last_chunk()?);
        let (words, tail) = part.as_chunks();
        for word in words {
            state = _mm_crc32_u64(state, u64::from_le_bytes(*word));
        }
        // Leading zeros leave a zero state unchanged, so one instruction takes a tail of any
        // length. The state's bits that the tail does not reach only shift down.
        let tail_bits = 8 * tail.len() as u32;
        let mixed_tail = last_word.unbounded_shr(64 - tail_bits) ^ state;
        state = _mm_crc32_u64(0, mixed_tail.unbounded_shl(64 - tail_bits)) ^ state >> tail_bits;
    }
    Some(!state as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn combined_checksum_equals_that_of_the_concatenation() {
        let bytes = Vec::from_iter((0..70_000).map(|index| crate::mix_bits(index + 1) as u8));
        for (first, second) in [0, 1, 999, 69_999, 70_000].map(|offset| bytes.split_at(offset)) {
            let checksum =
                combine_checksums(compute_checksum(first), compute_checksum(second), second.len());
            assert_eq!(checksum, compute_checksum(&bytes));
        }
    }

    #[test]
    fn equals_the_library_at_every_length_and_split() {
        let bytes = Vec::from_iter((0..500).map(|index| crate::mix_bits(index + 1) as u8));
        for start in 0..=bytes.len() {
            let input = &bytes[start..];
            let expected = crc_fast::crc32_iscsi(input);
            assert_eq!(compute_checksum(input), expected);
            for (first, second) in (0..=input.len()).map(|offset| input.split_at(offset)) {
                assert_eq!(compute_pair_checksum(first, second), expected);
            }
        }
    }
}
