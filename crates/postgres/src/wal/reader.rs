//! Record framing: steps over page headers, joins records that span pages and checks CRCs.
//!
//! The reader keeps nothing between records, so it can start at the end of any record.

use surgepage_format::{Position, compute_pair_checksum};

use super::{Lsn, MIN_SEGMENT_BYTES, RECORD_HEADER_BYTES, WAL_PAGE_BYTES, WalError, WalIdentity};
use crate::bytes::Fields;

const PAGE_MAGIC: u16 = 0xd118;
const SHORT_PAGE_HEADER_BYTES: usize = 24;
const LONG_PAGE_HEADER_BYTES: usize = 40;
const CRC_OFFSET: usize = 20;
const MAX_RECORD_BYTES: usize = 1020 << 20;

const CONTINUES_RECORD: u16 = 0x1;
const LONG_HEADER: u16 = 0x2;
/// The record that reached this page was cut short by a crash, and must be ignored.
const ABANDONS_RECORD: u16 = 0x8;

impl WalIdentity {
    /// Returns a substitute for the WAL from the start of the segment of `end` up to `end`. It has
    /// no record, but the page headers with which PostgreSQL can read from `end` on.
    pub fn build_empty_prefix(&self, end: Position) -> Vec<u8> {
        let (start, mut prefix) = (self.get_segment_start(end), Vec::new());
        for address in (start.0..end.0).step_by(WAL_PAGE_BYTES as usize) {
            let flags = if address == start.0 { LONG_HEADER } else { 0 };
            prefix.extend([PAGE_MAGIC, flags].map(u16::to_le_bytes).as_flattened());
            prefix.extend(self.timeline.to_le_bytes());
            prefix.extend([address, 0].map(u64::to_le_bytes).as_flattened());
            if flags == LONG_HEADER {
                prefix.extend(self.system_id.to_le_bytes());
                prefix.extend(
                    [self.segment_bytes, WAL_PAGE_BYTES as u32]
                        .map(u32::to_le_bytes)
                        .as_flattened(),
                );
            }
            prefix.resize((end.0.min(address + WAL_PAGE_BYTES) - start.0) as usize, 0);
        }
        prefix
    }
}

/// What follows the end of a record.
#[derive(Debug)]
pub enum Frame<'a> {
    /// A whole record with a valid CRC. The reader is now at its aligned end.
    Record {
        /// The position of its first byte.
        start: Position,
        /// Its bytes, without page headers.
        bytes: &'a [u8],
    },
    /// Zeros: the padding after a segment switch, or WAL that is not written yet.
    Zeros,
    /// The input ends before the next record does.
    Incomplete,
}

struct PageHeader {
    length: usize,
    flags: u16,
    remaining_record_bytes: usize,
}

enum Assembly {
    Complete { end_offset: usize },
    Abandoned { page_offset: usize },
    Incomplete,
}

/// Reads records from a slice of raw WAL.
#[derive(Debug)]
pub struct WalReader<'a> {
    bytes: &'a [u8],
    start: Position,
    offset: usize,
    identity: Option<WalIdentity>,
}

impl<'a> WalReader<'a> {
    /// Creates a reader of `bytes`, which begin at `start`: the end or start of a record.
    pub fn new(start: Position, bytes: &'a [u8], identity: Option<WalIdentity>) -> Self {
        Self { bytes, start, offset: 0, identity }
    }

    /// Returns how many bytes have been consumed.
    pub fn get_offset(&self) -> usize {
        self.offset
    }

    /// Returns the position after the consumed bytes.
    pub fn get_position(&self) -> Position {
        self.get_position_at(self.offset)
    }

    /// Returns the bytes that have not been consumed.
    pub fn get_remainder(&self) -> &'a [u8] {
        &self.bytes[self.offset..]
    }

    /// Consumes up to `byte_count` bytes.
    pub fn skip_bytes(&mut self, byte_count: usize) {
        self.offset += byte_count.min(self.bytes.len() - self.offset);
    }

    /// Reads the next frame, and advances only past a record. A record that spans pages is joined
    /// in `scratch`.
    #[inline(always)]
    pub fn read_frame<'b>(&mut self, scratch: &'b mut Vec<u8>) -> Result<Frame<'b>, WalError>
    where
        'a: 'b,
    {
        let mut offset = self.offset;
        if self.get_remainder().starts_with(&[0; 8]) {
            return Ok(Frame::Zeros);
        }
        let (bytes, end_offset) = loop {
            if self.count_bytes_to_page_end(offset) == WAL_PAGE_BYTES as usize {
                let Some(header) = self.read_page_header(offset)? else {
                    return Ok(Frame::Incomplete);
                };
                if header.flags & CONTINUES_RECORD != 0 {
                    return Err(self.make_error(offset, "the page starts inside a record"));
                }
                offset += header.length;
            }
            let Some(length_bytes) = self.bytes[offset..].first_chunk() else {
                return Ok(Frame::Incomplete);
            };
            let length = u32::from_le_bytes(*length_bytes) as usize;
            if !(RECORD_HEADER_BYTES..=MAX_RECORD_BYTES).contains(&length) {
                return Err(self.make_error(offset, format_args!("record length {length}")));
            }
            if length <= self.count_bytes_to_page_end(offset) {
                let bytes = self.bytes.get(offset..offset + length).unwrap_or_default();
                break (bytes, offset + length.next_multiple_of(8));
            }
            match self.assemble_record(offset, length, scratch)? {
                Assembly::Complete { end_offset } => break (&scratch[..], end_offset),
                Assembly::Abandoned { page_offset } => offset = page_offset,
                Assembly::Incomplete => return Ok(Frame::Incomplete),
            }
        };
        if end_offset > self.bytes.len() {
            return Ok(Frame::Incomplete);
        }
        if !has_valid_crc(bytes) {
            return Err(self.make_error(offset, "the record's CRC does not match"));
        }
        self.offset = end_offset;
        Ok(Frame::Record { start: self.get_position_at(offset), bytes })
    }

    fn get_position_at(&self, offset: usize) -> Position {
        self.start + offset as u64
    }

    fn count_bytes_to_page_end(&self, offset: usize) -> usize {
        (WAL_PAGE_BYTES - self.get_position_at(offset).0 % WAL_PAGE_BYTES) as usize
    }

    fn make_error(&self, offset: usize, reason: impl std::fmt::Display) -> WalError {
        WalError::corrupt(self.get_position_at(offset), reason)
    }

    /// Copies the record of `length` bytes at `offset`, which spans pages, into `output`.
    fn assemble_record(
        &self,
        offset: usize,
        length: usize,
        output: &mut Vec<u8>,
    ) -> Result<Assembly, WalError> {
        // The first pass reads only headers, so that waiting for a large record copies nothing.
        let assembly = self.visit_fragments(offset, length, |_| {})?;
        if let Assembly::Complete { .. } = assembly {
            output.clear();
            output.reserve(length);
            self.visit_fragments(offset, length, |fragment| output.extend_from_slice(fragment))?;
        }
        Ok(assembly)
    }

    fn visit_fragments(
        &self,
        mut offset: usize,
        mut remaining_bytes: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<Assembly, WalError> {
        loop {
            let length = remaining_bytes.min(self.count_bytes_to_page_end(offset));
            let Some(fragment) = self.bytes.get(offset..offset + length) else {
                return Ok(Assembly::Incomplete);
            };
            visit(fragment);
            remaining_bytes -= length;
            if remaining_bytes == 0 {
                return Ok(Assembly::Complete { end_offset: offset + length.next_multiple_of(8) });
            }
            offset += length;
            let Some(header) = self.read_page_header(offset)? else {
                return Ok(Assembly::Incomplete);
            };
            if header.flags & ABANDONS_RECORD != 0 {
                return Ok(Assembly::Abandoned { page_offset: offset });
            }
            if header.flags & CONTINUES_RECORD == 0
                || header.remaining_record_bytes != remaining_bytes
            {
                let reason = format!("the page lacks the last {remaining_bytes} bytes of a record");
                return Err(self.make_error(offset, reason));
            }
            offset += header.length;
        }
    }

    /// Validates the page header at `offset`. Returns `None` if the input ends inside it.
    fn read_page_header(&self, offset: usize) -> Result<Option<PageHeader>, WalError> {
        let position = self.get_position_at(offset);
        let mut words = self.bytes[offset..].as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let (Some(first), Some(address), Some(third)) = (words.next(), words.next(), words.next())
        else {
            return Ok(None);
        };
        let (magic, flags, timeline) = (first as u16, (first >> 16) as u16, first >> 32);
        if address != position.0 {
            let reason = format!("the page header has address {}", Lsn(Position(address)));
            return Err(WalError::corrupt(position, reason));
        }
        if magic != PAGE_MAGIC {
            return Err(WalError::unsupported(position, describe_page_magic(magic)));
        }
        let check_identity = |field, actual, get_expected: fn(WalIdentity) -> u64| match self
            .identity
            .map(get_expected)
        {
            Some(expected) if expected != actual => {
                Err(WalError::WrongIdentity { lsn: Lsn(position), field, actual, expected })
            }
            _ => Ok(()),
        };
        let mut length = SHORT_PAGE_HEADER_BYTES;
        if flags & LONG_HEADER != 0 {
            let (Some(system_id), Some(sizes)) = (words.next(), words.next()) else {
                return Ok(None);
            };
            if sizes >> 32 != WAL_PAGE_BYTES {
                let reason = format!("wal_block_size is {}, not {WAL_PAGE_BYTES}", sizes >> 32);
                return Err(WalError::unsupported(position, reason));
            }
            check_identity("system id", system_id, |identity| identity.system_id)?;
            let segment_bytes = u64::from(sizes as u32);
            check_identity("segment size", segment_bytes, |identity| {
                identity.segment_bytes.into()
            })?;
            length = LONG_PAGE_HEADER_BYTES;
        }
        check_identity("timeline", timeline, |identity| identity.timeline.into())?;
        Ok(Some(PageHeader { length, flags, remaining_record_bytes: third as u32 as usize }))
    }
}

/// Returns the length of the unvalidated header of the WAL `page`.
pub(crate) fn get_page_header_length(page: &[u8]) -> usize {
    let is_long = page.read_u16(2).is_ok_and(|flags| flags & LONG_HEADER != 0);
    if is_long { LONG_PAGE_HEADER_BYTES } else { SHORT_PAGE_HEADER_BYTES }
}

/// Returns whether the unvalidated header of the WAL `page` abandons the record that reached it.
pub(crate) fn is_record_abandoned(page: &[u8]) -> bool {
    page.read_u16(2).is_ok_and(|flags| flags & ABANDONS_RECORD != 0)
}

/// Returns `wal_segment_size`, if `wal`, which begins at `start`, has the first header of a segment.
pub(crate) fn find_segment_size(start: Position, wal: &[u8]) -> Option<u64> {
    let reader = WalReader::new(start, wal, None);
    let first_offset = (start.0.wrapping_neg() % MIN_SEGMENT_BYTES) as usize;
    (first_offset..wal.len()).step_by(MIN_SEGMENT_BYTES as usize).find_map(|offset| {
        let header = reader.read_page_header(offset).ok()??;
        let size = u64::from(wal.read_u32(offset + 32).ok()?);
        (header.flags & LONG_HEADER != 0 && size >= MIN_SEGMENT_BYTES).then_some(size)
    })
}

fn describe_page_magic(magic: u16) -> String {
    let version = match magic {
        0xd106 => "PostgreSQL 13",
        0xd10d => "PostgreSQL 14",
        0xd110 => "PostgreSQL 15",
        0xd113 => "PostgreSQL 16",
        0xd116 => "PostgreSQL 17",
        0xd119..0xd200 => "PostgreSQL 19 or later",
        _ => "an unknown PostgreSQL version",
    };
    format!("page magic {magic:#06X} is from {version}; only PostgreSQL 18 is supported")
}

/// Checks the CRC-32C of `record`, which covers the body and then the header before the CRC.
#[inline]
fn has_valid_crc(record: &[u8]) -> bool {
    let (header, body) = record.split_at(RECORD_HEADER_BYTES);
    compute_pair_checksum(body, &header[..CRC_OFFSET]).to_le_bytes() == header[CRC_OFFSET..]
}
