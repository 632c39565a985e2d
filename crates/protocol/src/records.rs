//! The stream of saved records from a log replica to a page server's worker.
//!
//! A frame's body is a [`RecordsHeader`] and then entries. An entry is a `u64` position, a `u32`
//! payload length, a page id and the payload. A truncation has the length `u32::MAX`, its first
//! file and block count as the page id, and its last file as a 16-byte payload.

use bytes::{Buf, BufMut, BytesMut};
use surgepage_format::{FileId, PageId, Position, Truncation};

use crate::DecodeError;
use crate::frame::{FrameKind, HEADER_BYTES, WHOLE_REQUEST, write_header};

const TRUNCATION_LENGTH: u32 = u32::MAX;

/// The range and the shards that a frame covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecordsHeader {
    /// The `end` of the subscription's previous frame.
    pub start: Position,
    /// The frame holds every record of the shards after `start` and up to this position.
    pub end: Position,
    /// The end of the saved log, as far as the sender knows.
    pub saved: Position,
    /// The replicated horizon: no reader or lease needs an older position.
    pub horizon: Position,
    /// The version of the newest shard map that the sender knows.
    pub shard_map_version: u64,
    /// [`crate::shard::ShardSet::compute_digest`] of the shards.
    pub shard_set_digest: u64,
}

impl RecordsHeader {
    /// The size of the header in a frame's body.
    pub const ENCODED_BYTES: usize = 48;

    /// The offset of the entries in an encoded frame.
    pub const ENTRIES_OFFSET: usize = HEADER_BYTES + Self::ENCODED_BYTES;

    /// Makes `frame`, which has entries from [`Self::ENTRIES_OFFSET`] on, an encoded frame.
    pub fn complete_frame(&self, frame: &mut [u8], request_id: u64) {
        let mut fields = &mut frame[HEADER_BYTES..Self::ENTRIES_OFFSET];
        for position in [self.start, self.end, self.saved, self.horizon] {
            fields.put_u64_le(position.0);
        }
        fields.put_u64_le(self.shard_map_version);
        fields.put_u64_le(self.shard_set_digest);
        write_header(frame, FrameKind::Records, request_id, WHOLE_REQUEST);
    }
}

/// A filtered range of the saved log. Without entries it only reports progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordsFrame<'a> {
    /// What the frame covers.
    pub header: RecordsHeader,
    /// The output of [`encode_record_entry`] and [`encode_truncation_entry`], in log order.
    pub entries: &'a [u8],
}

impl<'a> RecordsFrame<'a> {
    /// Appends the frame to `output`. `request_id` is that of the subscribe request.
    pub fn encode(&self, output: &mut BytesMut, request_id: u64) {
        let start = output.len();
        output.put_slice(&[0; RecordsHeader::ENTRIES_OFFSET]);
        output.put_slice(self.entries);
        self.header.complete_frame(&mut output[start..], request_id);
    }

    /// Decodes a frame's body. [`decode_entry`] decodes its entries.
    pub fn decode(mut body: &'a [u8]) -> Result<Self, DecodeError> {
        let header = RecordsHeader {
            start: Position(body.try_get_u64_le()?),
            end: Position(body.try_get_u64_le()?),
            saved: Position(body.try_get_u64_le()?),
            horizon: Position(body.try_get_u64_le()?),
            shard_map_version: body.try_get_u64_le()?,
            shard_set_digest: body.try_get_u64_le()?,
        };
        Ok(Self { header, entries: body })
    }

    /// Returns whether the entries belong at the start of the next frame whose `end` advances.
    pub fn is_partial(&self) -> bool {
        self.header.start == self.header.end && !self.entries.is_empty()
    }

    /// Returns the part of the frame up to `position`, and the rest if there is any.
    pub fn split_at(self, position: Position) -> Result<(Self, Option<Self>), DecodeError> {
        if self.header.end <= position {
            return Ok((self, None));
        }
        let (mut later_entries, mut cursor) = (self.entries, self.entries);
        while !cursor.is_empty() && decode_entry(&mut cursor)?.0 <= position {
            later_entries = cursor;
        }
        let entries = &self.entries[..self.entries.len() - later_entries.len()];
        let first = Self { header: RecordsHeader { end: position, ..self.header }, entries };
        let header = RecordsHeader { start: position, ..self.header };
        Ok((first, Some(Self { header, entries: later_entries })))
    }
}

/// The change that one entry makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change<'a> {
    /// A record's page and payload.
    Record(PageId, &'a [u8]),
    /// A truncation or a drop.
    Truncation(Truncation),
}

/// Removes the first entry from `entries`.
#[inline(always)]
pub fn decode_entry<'a>(entries: &mut &'a [u8]) -> Result<(Position, Change<'a>), DecodeError> {
    let position = Position(entries.try_get_u64_le()?);
    let length = entries.try_get_u32_le()?;
    let page_id = PageId::new(entries.try_get_u128_le()?, entries.try_get_u32_le()?);
    if length == TRUNCATION_LENGTH {
        let last_file = FileId(entries.try_get_u128_le()?);
        let truncation =
            Truncation { first_file: page_id.file, last_file, block_count: page_id.block };
        return Ok((position, Change::Truncation(truncation)));
    }
    let Some((payload, remainder)) = entries.split_at_checked(length as usize) else {
        return Err(DecodeError(format!(
            "the record at position {position} has {length} bytes, but {} remain",
            entries.len()
        )));
    };
    *entries = remainder;
    Ok((position, Change::Record(page_id, payload)))
}

/// Appends a record whose payload is the concatenation of `payload_parts`.
#[inline]
pub fn encode_record_entry(
    entries: &mut impl BufMut,
    page_id: PageId,
    position: Position,
    payload_parts: &[&[u8]],
) {
    let length: usize = payload_parts.iter().map(|part| part.len()).sum();
    encode_entry_header(entries, position, length as u32, page_id);
    for part in payload_parts {
        entries.put_slice(part);
    }
}

/// Appends a record whose payload is the first `length` bytes of `padded_payload`. A copy of constant
/// size has no branch on `length`, which varies unpredictably.
#[inline(always)]
pub fn encode_padded_record_entry<const N: usize>(
    entries: &mut Vec<u8>,
    page_id: PageId,
    position: Position,
    padded_payload: &[u8; N],
    length: usize,
) {
    encode_entry_header(entries, position, length as u32, page_id);
    entries.extend_from_slice(padded_payload);
    entries.truncate(entries.len() - padded_payload[length..].len());
}

/// Appends a truncation.
pub fn encode_truncation_entry(
    entries: &mut impl BufMut,
    position: Position,
    truncation: Truncation,
) {
    let first_page = PageId { file: truncation.first_file, block: truncation.block_count };
    encode_entry_header(entries, position, TRUNCATION_LENGTH, first_page);
    entries.put_u128_le(truncation.last_file.0);
}

#[inline]
fn encode_entry_header(
    entries: &mut impl BufMut,
    position: Position,
    length: u32,
    page_id: PageId,
) {
    // A header that is assembled in memory would stall on store forwarding for each record.
    let (file, block) = (page_id.file.0, u128::from(page_id.block));
    entries.put_u128_le(u128::from(position.0) | u128::from(length) << 64 | file << 96);
    entries.put_u128_le(file >> 32 | block << 96);
}
