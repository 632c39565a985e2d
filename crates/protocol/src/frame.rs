//! The frame that carries every message. Integers are little-endian.
//!
//! | Offset | Field |
//! |---|---|
//! | 0 | `u32` CRC-32C of the rest of the frame |
//! | 4 | `u32` body length |
//! | 8 | `u64` request id, which replies repeat |
//! | 16 | `u16` [`FrameKind`] |
//! | 18 | `u16` item index: which page of the request a reply is for, or [`WHOLE_REQUEST`] |
//! | 20 | body |

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use surgepage_format::{combine_checksums, compute_checksum};

use crate::{DecodeError, ServiceError};

/// The size of a frame without its body.
pub const HEADER_BYTES: usize = 20;

/// The largest body of any frame.
pub const MAX_BODY_BYTES: usize = 64 << 20;

/// The item index of a frame that is not about one page of a request.
pub const WHOLE_REQUEST: u16 = u16::MAX;

/// What a frame's body holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// A [`ServiceError`] as JSON.
    Error = 1,
    /// A [`crate::control::ControlCall`] as JSON.
    Control = 2,
    /// The response to a control request as JSON.
    ControlReply = 3,
    /// A [`crate::message::Append`].
    Append = 4,
    /// A [`crate::message::Appended`].
    Appended = 5,
    /// A [`crate::message::GetPages`].
    GetPages = 6,
    /// A page's 8,192 bytes, or no bytes if the page is unwritten or truncated at the position.
    Page = 7,
    /// A [`crate::records::RecordsFrame`].
    Records = 8,
    /// A message between log replicas. Its request id is the sender's epoch.
    Replication = 9,
    /// A [`crate::message::GetPages`] for stored images at background priority, to make a copy.
    CopyPages = 10,
    /// Like [`Self::CopyPages`], but each reply holds a [`crate::page_interval::PageInterval`].
    CopyHistory = 11,
    /// Like [`Self::GetPages`], but each page frame ends with the `u64` position of its last change.
    GetPageVersions = 15,
    /// Between members of a feed: the `u32` size of a [`Self::Records`] body, and its LZ4 block.
    CompressedRecords = 20,
}

impl TryFrom<u16> for FrameKind {
    type Error = DecodeError;

    fn try_from(code: u16) -> Result<Self, DecodeError> {
        Ok(match code {
            1 => Self::Error,
            2 => Self::Control,
            3 => Self::ControlReply,
            4 => Self::Append,
            5 => Self::Appended,
            6 => Self::GetPages,
            7 => Self::Page,
            8 => Self::Records,
            9 => Self::Replication,
            10 => Self::CopyPages,
            11 => Self::CopyHistory,
            15 => Self::GetPageVersions,
            20 => Self::CompressedRecords,
            _ => return Err(DecodeError(format!("frame kind {code} is unknown"))),
        })
    }
}

/// A received frame whose checksum is valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// What `body` holds.
    pub kind: FrameKind,
    /// The id that the requester chose.
    pub request_id: u64,
    /// The index of a page in its request, or [`WHOLE_REQUEST`].
    pub item_index: u16,
    /// The encoded message.
    pub body: Bytes,
}

impl Frame {
    /// Returns the size that the header at the start of `input` states for its whole frame.
    #[inline]
    pub fn peek_length(input: &[u8]) -> Option<usize> {
        Some(HEADER_BYTES + input.get(4..HEADER_BYTES)?.get_u32_le() as usize)
    }

    /// Removes the first frame from `input`. Returns `None` if it is still incomplete.
    pub fn decode(
        input: &mut BytesMut,
        max_body_bytes: usize,
    ) -> Result<Option<Self>, DecodeError> {
        let Some(mut header) = input.get(..HEADER_BYTES) else {
            return Ok(None);
        };
        let stated_checksum = header.get_u32_le();
        let body_length = header.get_u32_le() as usize;
        if body_length > max_body_bytes {
            return Err(DecodeError(format!(
                "the frame's body has {body_length} bytes, above the limit of {max_body_bytes}"
            )));
        }
        let request_id = header.get_u64_le();
        let kind = FrameKind::try_from(header.get_u16_le())?;
        let item_index = header.get_u16_le();
        let Some(checksummed_bytes) = input.get(4..HEADER_BYTES + body_length) else {
            return Ok(None);
        };
        let checksum = compute_checksum(checksummed_bytes);
        if checksum != stated_checksum {
            return Err(DecodeError(format!(
                "the frame's checksum is {checksum:#010x}, but its header states {stated_checksum:#010x}"
            )));
        }
        input.advance(HEADER_BYTES);
        let body = input.split_to(body_length).freeze();
        Ok(Some(Self { kind, request_id, item_index, body }))
    }

    /// Parses the body as JSON.
    pub fn parse_json<T: DeserializeOwned>(&self) -> Result<T, DecodeError> {
        Ok(serde_json::from_slice(&self.body)?)
    }
}

/// Appends a frame to `output`. `write_body` appends its body.
#[inline]
pub fn encode_frame(
    output: &mut BytesMut,
    kind: FrameKind,
    request_id: u64,
    item_index: u16,
    write_body: impl FnOnce(&mut BytesMut),
) {
    let start = output.len();
    output.put_slice(&[0; HEADER_BYTES]);
    write_body(output);
    write_header(&mut output[start..], kind, request_id, item_index);
}

/// Overwrites the first [`HEADER_BYTES`] of `frame` with the header for the rest, which is its body.
#[inline]
pub fn write_header(frame: &mut [u8], kind: FrameKind, request_id: u64, item_index: u16) {
    let body_length = (frame.len() - HEADER_BYTES) as u32;
    let mut fields = &mut frame[4..HEADER_BYTES];
    fields.put_u32_le(body_length);
    fields.put_u64_le(request_id);
    fields.put_u16_le(kind as u16);
    fields.put_u16_le(item_index);
    let checksum = compute_checksum(&frame[4..]);
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
}

/// Returns the header of a frame whose body is `parts`, each with its own CRC-32C.
pub fn encode_header(kind: FrameKind, request_id: u64, parts: &[(Bytes, u32)]) -> Bytes {
    let mut header = BytesMut::with_capacity(HEADER_BYTES);
    encode_frame(&mut header, kind, request_id, WHOLE_REQUEST, |_| {});
    let body_length: usize = parts.iter().map(|(bytes, _)| bytes.len()).sum();
    header[4..8].copy_from_slice(&(body_length as u32).to_le_bytes());
    let checksum = parts.iter().fold(compute_checksum(&header[4..]), |checksum, (bytes, next)| {
        combine_checksums(checksum, *next, bytes.len())
    });
    header[..4].copy_from_slice(&checksum.to_le_bytes());
    header.freeze()
}

/// Appends an error frame to `output`.
pub fn encode_error(output: &mut BytesMut, request_id: u64, item_index: u16, error: &ServiceError) {
    encode_frame(output, FrameKind::Error, request_id, item_index, |body| write_json(body, error));
}

pub(crate) fn write_json(output: &mut BytesMut, value: &impl Serialize) {
    serde_json::to_writer(output.writer(), value).expect("protocol types serialize to JSON");
}
