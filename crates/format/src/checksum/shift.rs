//! [`super::shift_checksum`] with carry-less multiplication, which takes a hundredth of its time.

use std::arch::x86_64::*;

use super::shift_checksum;

/// The factor at index n moves a checksum by 2^n words. The multiplication and the CRC instruction
/// add 33 bits of their own.
const WORD_FACTORS: [u32; 32] = {
    let (mut factors, mut index) = ([0; 32], 0);
    while index < factors.len() {
        factors[index] = shift_checksum(1 << 31, (64 << index) - 33);
        index += 1;
    }
    factors
};

/// Moves `checksum` by `byte_count`, or returns `None` if the CPU lacks the instructions.
#[inline]
pub(super) fn try_shift_checksum(checksum: u32, byte_count: usize) -> Option<u32> {
    let byte_count = u32::try_from(byte_count).ok()?;
    // SAFETY: the CPU supports the function, as checked first.
    (is_x86_feature_detected!("sse4.2") && is_x86_feature_detected!("pclmulqdq"))
        .then(|| unsafe { shift_with_multiplications(checksum, byte_count) })
}

#[target_feature(enable = "sse4.2,pclmulqdq")]
fn shift_with_multiplications(mut checksum: u32, byte_count: u32) -> u32 {
    for _ in 0..byte_count % 8 {
        checksum = _mm_crc32_u8(checksum, 0);
    }
    let mut word_count = byte_count / 8;
    while word_count > 0 {
        let factor = WORD_FACTORS[word_count.trailing_zeros() as usize];
        let (left, right) = (_mm_cvtsi32_si128(checksum as i32), _mm_cvtsi32_si128(factor as i32));
        let product = _mm_cvtsi128_si64(_mm_clmulepi64_si128::<0>(left, right));
        checksum = _mm_crc32_u64(0, product as u64) as u32;
        word_count &= word_count - 1;
    }
    checksum
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix_bits;

    #[test]
    fn equals_the_portable_shift() {
        for random in (1..2000).map(mix_bits) {
            let (checksum, byte_count) = (random as u32, (random >> (32 + random % 32)) as usize);
            if let Some(result) = try_shift_checksum(checksum, byte_count) {
                assert_eq!(result, shift_checksum(checksum, 8 * byte_count), "{byte_count} bytes");
            }
        }
    }
}
