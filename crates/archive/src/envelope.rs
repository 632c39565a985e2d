//! The header of every object and of every block in a pack. Integers are little-endian.
//!
//! | Offset | Field |
//! |---|---|
//! | 0 | `SURGEARC` |
//! | 8 | `u32` format version |
//! | 12 | `u32` CRC-32C of the rest; from version 2 on, XOR the CRC-32C of the object's path |
//! | 16 | the archive's random id; in version 1 and in `identity`, the cluster id |
//! | 32 | body |
//!
//! In version 3 the body is compressed: its `u32` stored length, its `u32` original length, and a
//! Zstandard frame. The checksum stays that of the original, so a replica can compute it from its
//! own log. Any other object has the version that created its archive.

use bytes::{Buf, BufMut, Bytes};
use object_store::path::Path;
use surgepage_format::{compute_checksum, compute_pair_checksum};
use uuid::Uuid;

use crate::ArchiveError;
use crate::compression::{decompress_frame, try_append_frame};

const MAGIC: &[u8; 8] = b"SURGEARC";
pub const FORMAT_VERSION: u32 = 2;
const COMPRESSED_VERSION: u32 = 3;
const CHECKSUM_END: usize = 16;
pub const HEADER_BYTES: usize = 32;

/// The header, and the two lengths of a compressed body.
pub const COMPRESSED_HEADER_BYTES: usize = HEADER_BYTES + 8;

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

    /// Appends `body` with its header to `output`.
    pub fn append_plain(self, output: &mut Vec<u8>, body: &[u8], path: &Path) {
        output.put_slice(&self.build_header(path, compute_pair_checksum(self.id.as_bytes(), body)));
        output.put_slice(body);
    }

    /// Like [`Self::append_plain`], but compresses `body` if that makes it much smaller. Releases up
    /// to 0.2.0 cannot read the result.
    pub fn append_compressed(self, output: &mut Vec<u8>, body: &[u8], path: &Path) {
        if !self.try_append_compressed(output, body, path) {
            self.append_plain(output, body, path)
        }
    }

    /// Like [`Self::append_compressed`], but returns `false` in place of appending a plain body.
    pub fn try_append_compressed(self, output: &mut Vec<u8>, body: &[u8], path: &Path) -> bool {
        let start = output.len();
        let Ok(original) = u32::try_from(body.len()) else { return false };
        let Some(stored) = try_append_frame(output, COMPRESSED_HEADER_BYTES, body) else {
            return false;
        };
        let checksum = compute_pair_checksum(self.id.as_bytes(), body);
        let header = self.build_compressed_header(path, checksum, [stored as u32, original]);
        output[start..start + COMPRESSED_HEADER_BYTES].copy_from_slice(&header);
        true
    }

    /// Returns an object of version 3 that ends with `body` itself, which has less than 128 KiB.
    /// Release 0.3.0 compares `identity` by that end.
    pub fn build_raw_frame_object(self, body: &[u8], path: &Path) -> Vec<u8> {
        // RFC 8878: one segment with a `u32` content size, and a last block of the raw type.
        const FRAME_START: [u8; 5] = [0x28, 0xb5, 0x2f, 0xfd, 0xa0];
        let length = body.len() as u32;
        let block_header = (length << 3 | 1).to_le_bytes();
        let frame = [&FRAME_START[..], &length.to_le_bytes(), &block_header[..3], body].concat();
        let checksum = compute_pair_checksum(self.id.as_bytes(), body);
        [self.build_compressed_header(path, checksum, [frame.len() as u32, length]), frame].concat()
    }

    /// `lengths` are those of the frame and of the original body.
    fn build_compressed_header(self, path: &Path, checksum: u32, lengths: [u32; 2]) -> Vec<u8> {
        let mut header = Self { version: COMPRESSED_VERSION, ..self }.build_header(path, checksum);
        lengths.into_iter().for_each(|length| header.put_u32_le(length));
        header
    }

    /// Returns whether an object that starts with `prefix` and has `object_bytes` is complete, and
    /// has a body of `body_bytes` that gives `checksum` together with the id.
    pub fn matches_body(
        self,
        path: &Path,
        (prefix, object_bytes): (&[u8], u64),
        (checksum, body_bytes): (u32, u64),
    ) -> bool {
        let stored_bytes = object_bytes.wrapping_sub(COMPRESSED_HEADER_BYTES as u64);
        let lengths = [stored_bytes as u32, body_bytes as u32];
        let compressed = self.build_compressed_header(path, checksum, lengths);
        prefix == compressed
            || (prefix.starts_with(&self.build_header(path, checksum))
                && object_bytes == HEADER_BYTES as u64 + body_bytes)
    }

    /// Verifies `object`, which was read from `path`, and returns its body.
    pub fn extract_body(self, object: Bytes, path: &Path) -> Result<Bytes, ArchiveError> {
        let header = object.get(..HEADER_BYTES).and_then(|header| header.strip_prefix(MAGIC));
        let mut header =
            header.ok_or_else(|| ArchiveError::corrupt(path, "it has no valid header"))?;
        let version = header.get_u32_le();
        if !(1..=COMPRESSED_VERSION).contains(&version) {
            let reason = format!(
                "its format version is {version}; this release reads 1 to {COMPRESSED_VERSION}"
            );
            return Err(ArchiveError::corrupt(path, reason));
        }
        let checksum = header.get_u32_le() ^ compute_path_checksum(version, path);
        let mut body = object.slice(HEADER_BYTES..);
        if version == COMPRESSED_VERSION {
            body = decompress_body(&body)
                .ok_or_else(|| ArchiveError::corrupt(path, "its compressed body is invalid"))?;
        }
        if checksum != compute_pair_checksum(&object[CHECKSUM_END..HEADER_BYTES], &body) {
            return Err(ArchiveError::corrupt(path, "its checksum does not match"));
        }
        let id = Uuid::from_u128(header.get_u128());
        if id != self.id {
            return Err(ArchiveError::ForeignObject { object: path.to_string(), id });
        }
        Ok(body)
    }
}

/// Returns the unverified id in `header`, unless that does not start an archive object.
pub fn parse_envelope_id(header: &[u8]) -> Option<Uuid> {
    let id_bytes = header.get(CHECKSUM_END..HEADER_BYTES).filter(|_| header.starts_with(MAGIC))?;
    Uuid::from_slice(id_bytes).ok()
}

/// Returns whether `object` has format version 3.
pub fn is_compressed(object: &[u8]) -> bool {
    object
        .strip_prefix(MAGIC)
        .is_some_and(|rest| rest.starts_with(&COMPRESSED_VERSION.to_le_bytes()))
}

/// Returns whether `prefix` starts a compressed object of `object_bytes`.
pub fn has_compressed_length(prefix: &[u8], object_bytes: u64) -> bool {
    let stored = prefix.get(HEADER_BYTES..).and_then(|mut lengths| lengths.try_get_u32_le().ok());
    let expected_bytes = stored.map(|stored| COMPRESSED_HEADER_BYTES as u64 + u64::from(stored));
    is_compressed(prefix) && expected_bytes == Some(object_bytes)
}

/// If `prefix` starts a compressed object of `object_bytes`, returns the header that it would have
/// without compression, and the unverified length of its body.
pub fn convert_compressed_header(
    prefix: &[u8],
    object_bytes: u64,
) -> Option<([u8; HEADER_BYTES], u64)> {
    let (header, mut lengths) = prefix.split_first_chunk().filter(|_| is_compressed(prefix))?;
    let (stored, original) = (lengths.try_get_u32_le().ok()?, lengths.try_get_u32_le().ok()?);
    let frame_length = zstd::zstd_safe::get_frame_content_size(lengths).ok()??;
    let mut header: [u8; HEADER_BYTES] = *header;
    header[MAGIC.len()..][..4].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    (object_bytes == COMPRESSED_HEADER_BYTES as u64 + u64::from(stored)
        && frame_length == u64::from(original))
    .then_some((header, frame_length))
}

fn decompress_body(mut body: &[u8]) -> Option<Bytes> {
    let (stored, original) = (body.try_get_u32_le().ok()?, body.try_get_u32_le().ok()?);
    (body.len() == stored as usize).then(|| decompress_frame(body, original as usize))?
}

fn compute_path_checksum(version: u32, path: &Path) -> u32 {
    if version == 1 { 0 } else { compute_checksum(path.as_ref().as_bytes()) }
}
