//! The header of every object and of every block in a pack. Integers are little-endian.
//!
//! | Offset | Field |
//! |---|---|
//! | 0 | `SURGEARC` |
//! | 8 | `u32` format version |
//! | 12 | `u32` CRC-32C of the rest; in version 2, XOR the CRC-32C of the object's path |
//! | 16 | the archive's random id; in version 1 and in `identity`, the cluster id |
//! | 32 | body |
//!
//! An archive keeps the version that created it, so nodes can be upgraded one at a time.

use bytes::{Buf, Bytes};
use object_store::path::Path;
use surgepage_format::compute_checksum;
use uuid::Uuid;

use crate::ArchiveError;

const MAGIC: &[u8; 8] = b"SURGEARC";
pub const FORMAT_VERSION: u32 = 2;
const CHECKSUM_END: usize = 16;
pub const HEADER_BYTES: usize = 32;

/// The header fields that all objects of one archive share.
#[derive(Clone, Copy)]
pub struct Envelope {
    pub version: u32,
    pub id: Uuid,
}

impl Envelope {
    /// Returns the header of the object at `path` whose id and body have the CRC-32C `checksum`.
    pub fn build_header(self, path: &Path, checksum: u32) -> Vec<u8> {
        let checksum = checksum ^ compute_path_checksum(self.version, path);
        [MAGIC, &self.version.to_le_bytes()[..], &checksum.to_le_bytes(), self.id.as_bytes()]
            .concat()
    }

    /// Fills the first [`HEADER_BYTES`] of `object`, whose remaining bytes are the body.
    pub fn write_header(self, object: &mut [u8], path: &Path) {
        object[CHECKSUM_END..HEADER_BYTES].copy_from_slice(self.id.as_bytes());
        let header = self.build_header(path, compute_checksum(&object[CHECKSUM_END..]));
        object[..HEADER_BYTES].copy_from_slice(&header);
    }

    /// Verifies `object`, which was read from `path`, and returns its body.
    pub fn extract_body(self, object: Bytes, path: &Path) -> Result<Bytes, ArchiveError> {
        let header = object.get(..HEADER_BYTES).and_then(|header| header.strip_prefix(MAGIC));
        let mut header =
            header.ok_or_else(|| ArchiveError::corrupt(path, "it has no valid header"))?;
        let version = header.get_u32_le();
        if !(1..=FORMAT_VERSION).contains(&version) {
            let reason = format!(
                "its format version is {version}; this release reads 1 to {FORMAT_VERSION}"
            );
            return Err(ArchiveError::corrupt(path, reason));
        }
        let checksum = header.get_u32_le() ^ compute_path_checksum(version, path);
        if checksum != compute_checksum(&object[CHECKSUM_END..]) {
            return Err(ArchiveError::corrupt(path, "its checksum does not match"));
        }
        let id = Uuid::from_u128(header.get_u128());
        if id != self.id {
            return Err(ArchiveError::ForeignObject { object: path.to_string(), id });
        }
        Ok(object.slice(HEADER_BYTES..))
    }
}

fn compute_path_checksum(version: u32, path: &Path) -> u32 {
    if version == 1 { 0 } else { compute_checksum(path.as_ref().as_bytes()) }
}
