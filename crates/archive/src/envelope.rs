//! The header of every object and of every block in a pack. Integers are little-endian.
//!
//! | Offset | Field |
//! |---|---|
//! | 0 | `SURGEARC` |
//! | 8 | `u32` format version |
//! | 12 | `u32` CRC-32C of the rest |
//! | 16 | cluster id |
//! | 32 | body |

use bytes::{Buf, Bytes};
use object_store::path::Path;
use surgepage_format::compute_checksum;
use uuid::Uuid;

use crate::ArchiveError;

const MAGIC: &[u8; 8] = b"SURGEARC";
const FORMAT_VERSION: u32 = 1;
const CHECKSUM_END: usize = 16;
pub const HEADER_BYTES: usize = 32;

/// Fills the first [`HEADER_BYTES`] of `envelope`, whose remaining bytes are the body.
pub fn write_header(envelope: &mut [u8], cluster_id: Uuid) {
    envelope[..8].copy_from_slice(MAGIC);
    envelope[8..12].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    envelope[CHECKSUM_END..HEADER_BYTES].copy_from_slice(cluster_id.as_bytes());
    let checksum = compute_checksum(&envelope[CHECKSUM_END..]);
    envelope[12..CHECKSUM_END].copy_from_slice(&checksum.to_le_bytes());
}

/// Verifies `envelope`, which was read from `path`, and returns its body.
pub fn extract_body(envelope: Bytes, path: &Path, cluster_id: Uuid) -> Result<Bytes, ArchiveError> {
    let header = envelope.get(..HEADER_BYTES).and_then(|header| header.strip_prefix(MAGIC));
    let mut header = header.ok_or_else(|| ArchiveError::corrupt(path, "it has no valid header"))?;
    let version = header.get_u32_le();
    if version != FORMAT_VERSION {
        let reason =
            format!("its format version is {version}; this release reads {FORMAT_VERSION}");
        return Err(ArchiveError::corrupt(path, reason));
    }
    if header.get_u32_le() != compute_checksum(&envelope[CHECKSUM_END..]) {
        return Err(ArchiveError::corrupt(path, "its checksum does not match"));
    }
    let owner = Uuid::from_u128(header.get_u128());
    if owner != cluster_id {
        return Err(ArchiveError::OtherCluster { owner, cluster_id });
    }
    Ok(envelope.slice(HEADER_BYTES..))
}
