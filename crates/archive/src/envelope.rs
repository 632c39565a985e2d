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

use std::cell::RefCell;
use std::io::Cursor;

use bytes::{Buf, BufMut, Bytes};
use object_store::path::Path;
use surgepage_format::{compute_checksum, compute_pair_checksum};
use uuid::Uuid;
use zstd::bulk::{Compressor, Decompressor};

use crate::ArchiveError;

const MAGIC: &[u8; 8] = b"SURGEARC";
pub const FORMAT_VERSION: u32 = 2;
const COMPRESSED_VERSION: u32 = 3;
const CHECKSUM_END: usize = 16;
pub const HEADER_BYTES: usize = 32;

/// The header, and the two lengths of a compressed body.
pub const COMPRESSED_HEADER_BYTES: usize = HEADER_BYTES + 8;

const COMPRESSION_LEVEL: i32 = 1;

/// A body is stored compressed only if that saves one in this many bytes.
const MIN_SAVING_DIVISOR: usize = 16;

thread_local! {
    /// A new context costs as much as a small block.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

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

    /// Like [`Self::append_plain`], but compresses `body` if that makes it smaller. Releases up to
    /// 0.2.0 cannot read the result.
    pub fn append_compressed(self, output: &mut Vec<u8>, body: &[u8], path: &Path) {
        let (start, frame_start) = (output.len(), output.len() + COMPRESSED_HEADER_BYTES);
        output.reserve(COMPRESSED_HEADER_BYTES + zstd::zstd_safe::compress_bound(body.len()));
        output.resize(frame_start, 0);
        let mut frame = Cursor::new(&mut *output);
        frame.set_position(frame_start as u64);
        let frame_bytes = COMPRESSOR
            .with_borrow_mut(|compressor| compressor.compress_to_buffer(body, &mut frame))
            .expect("the buffer has the largest size of a frame");
        match [frame_bytes, body.len()].map(u32::try_from) {
            [Ok(stored), Ok(original)]
                if frame_bytes + 8 < body.len() - body.len() / MIN_SAVING_DIVISOR =>
            {
                let checksum = compute_pair_checksum(self.id.as_bytes(), body);
                let header = self.build_compressed_header(path, checksum, [stored, original]);
                output[start..frame_start].copy_from_slice(&header);
            }
            _ => {
                output.truncate(start);
                self.append_plain(output, body, path)
            }
        }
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

fn decompress_body(mut body: &[u8]) -> Option<Bytes> {
    let (stored, original) = (body.try_get_u32_le().ok()?, body.try_get_u32_le().ok()?);
    // The frame states its length too, so one damaged byte cannot cause a large allocation.
    let frame_length = zstd::zstd_safe::get_frame_content_size(body).ok()??;
    if (body.len(), frame_length) != (stored as usize, original.into()) {
        return None;
    }
    let result = DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(body, original as usize));
    result.ok().map(Bytes::from)
}

fn compute_path_checksum(version: u32, path: &Path) -> u32 {
    if version == 1 { 0 } else { compute_checksum(path.as_ref().as_bytes()) }
}
