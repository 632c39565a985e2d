//! The checksum of an image or a run, which the catalog holds for that page and version.
//!
//! It is no CRC, because all pages that end with their own CRC have the same one.

#[cfg(target_arch = "x86_64")]
mod avx512;

use surgepage_format::compute_checksum;
use twox_hash::XxHash3_64;

/// Returns the low 32 bits of the XXH3 hash of `bytes`.
#[inline]
pub(crate) fn compute_content_checksum(bytes: &[u8]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if let Ok(page) = bytes.try_into()
        && avx512::is_supported()
    {
        // SAFETY: the CPU supports the function, as checked above.
        return unsafe { avx512::hash_page(page) } as u32;
    }
    XxHash3_64::oneshot(bytes) as u32
}

/// Returns the checksum of `bytes` if they match `expected`, which may also be a CRC-32C that
/// format version 1 or 2 stored.
#[inline]
pub(crate) fn verify_content_checksum(bytes: &[u8], expected: u32) -> Option<u32> {
    let checksum = compute_content_checksum(bytes);
    (checksum == expected || compute_checksum(bytes) == expected).then_some(checksum)
}

#[cfg(test)]
mod tests {
    use surgepage_format::PAGE_SIZE;

    use super::*;

    #[test]
    fn page_checksum_equals_the_library_hash_at_any_alignment() {
        let (mut random, mut bytes) = (fastrand::Rng::with_seed(1), [0; PAGE_SIZE + 64]);
        for round in 0..1000 {
            match round {
                0 => {}
                1 => bytes.fill(u8::MAX),
                _ => random.fill(&mut bytes),
            }
            let page = &bytes[round % 64..][..PAGE_SIZE];
            assert_eq!(compute_content_checksum(page), XxHash3_64::oneshot(page) as u32);
        }
    }
}
