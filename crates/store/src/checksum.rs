//! The checksum of an image or a run, which the catalog holds for that page and version.
//!
//! It is no CRC, because all pages that end with their own CRC have the same one.

use surgepage_format::compute_checksum;
use twox_hash::XxHash3_64;

/// Returns the low 32 bits of the XXH3 hash of `bytes`.
#[inline]
pub(crate) fn compute_content_checksum(bytes: &[u8]) -> u32 {
    XxHash3_64::oneshot(bytes) as u32
}

/// Returns the checksum of `bytes` if they match `expected`, which may also be a CRC-32C that
/// format version 1 or 2 stored.
#[inline]
pub(crate) fn verify_content_checksum(bytes: &[u8], expected: u32) -> Option<u32> {
    let checksum = compute_content_checksum(bytes);
    (checksum == expected || compute_checksum(bytes) == expected).then_some(checksum)
}
