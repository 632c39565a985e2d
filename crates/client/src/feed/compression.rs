//! The body of a [`FrameKind::CompressedRecords`] frame.

use bytes::{Bytes, BytesMut};
use surgepage_protocol::DecodeError;
use surgepage_protocol::frame::{FrameKind, HEADER_BYTES, MAX_BODY_BYTES};
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};

use crate::SavedRange;

/// Returns the kind and the body of the shorter frame for `range`.
pub(super) fn compress_range(SavedRange { header, entries }: &SavedRange) -> (FrameKind, Bytes) {
    let mut frame =
        BytesMut::with_capacity(HEADER_BYTES + RecordsHeader::ENCODED_BYTES + entries.len());
    RecordsFrame { header: *header, entries }.encode(&mut frame, 0);
    let body = frame.freeze().slice(HEADER_BYTES..);
    match lz4_flex::block::compress_prepend_size(&body) {
        compressed if compressed.len() < body.len() => {
            (FrameKind::CompressedRecords, compressed.into())
        }
        _ => (FrameKind::Records, body),
    }
}

/// Returns the body of a [`FrameKind::Records`] frame.
pub(crate) fn decompress_body(body: &[u8]) -> Result<Bytes, DecodeError> {
    let convert_error =
        |error| DecodeError(format!("a records frame does not decompress: {error}"));
    let (length, block) = lz4_flex::block::uncompressed_size(body).map_err(convert_error)?;
    if length > MAX_BODY_BYTES {
        let reason = format!("a records frame has {length} bytes, above {MAX_BODY_BYTES}");
        return Err(DecodeError(reason));
    }
    Ok(lz4_flex::block::decompress(block, length).map_err(convert_error)?.into())
}
