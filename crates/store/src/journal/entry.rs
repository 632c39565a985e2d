//! The entries of the journal. Each begins at a multiple of 8 bytes. Integers are little-endian.
//!
//! | Offset | Field |
//! |---|---|
//! | 0 | `u32` CRC-32C of the rest, XORed with a hash of the entry's address |
//! | 4 | `u32` length without alignment padding, shifted left by 8, plus the kind |
//! | 8 | body |
//!
//! The address in the checksum rejects stale entries in a reused segment. A record's body is its
//! position (`u64`), the address of its page's previous record (`u64`), its page's ordinal (`u32`),
//! an anchor distance (`u32`) and its payload.

use surgepage_format::Position;

use super::Address;
use crate::catalog::{Ordinal, Update};
use crate::manifest::compute_salted_checksum;

pub(super) const HEADER_BYTES: usize = 8;
const ALIGNMENT: usize = 8;
const RECORD_PREFIX_BYTES: usize = 24;

pub(super) const PADDING: u8 = 1;
pub(super) const NEXT_SEGMENT: u8 = 2;
pub(super) const UPDATE: u8 = 3;
pub(super) const RECORD: u8 = 4;
pub(super) const HISTORY_SEGMENT: u8 = 5;

pub(crate) const NO_ANCHOR: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub position: Position,
    pub previous: Address,
    pub ordinal: Ordinal,
    /// The distance from `previous` back to the page's last anchor, or [`NO_ANCHOR`].
    pub anchor_distance: u32,
    pub payload: &'a [u8],
}

impl<'a> Record<'a> {
    pub(super) fn encode_prefix(&self) -> [u8; RECORD_PREFIX_BYTES] {
        let mut prefix = [0; RECORD_PREFIX_BYTES];
        prefix[..8].copy_from_slice(&self.position.0.to_le_bytes());
        prefix[8..16].copy_from_slice(&self.previous.to_le_bytes());
        prefix[16..20].copy_from_slice(&self.ordinal.to_le_bytes());
        prefix[20..].copy_from_slice(&self.anchor_distance.to_le_bytes());
        prefix
    }

    #[inline]
    fn decode(body: &'a [u8]) -> Option<Self> {
        let (position, body) = body.split_first_chunk()?;
        let (previous, body) = body.split_first_chunk()?;
        let (ordinal, body) = body.split_first_chunk()?;
        let (anchor_distance, payload) = body.split_first_chunk()?;
        Some(Self {
            position: Position(u64::from_le_bytes(*position)),
            previous: u64::from_le_bytes(*previous),
            ordinal: u32::from_le_bytes(*ordinal),
            anchor_distance: u32::from_le_bytes(*anchor_distance),
            payload,
        })
    }
}

pub(crate) enum Entry<'a> {
    Padding,
    /// Ends a segment, and gives the next one's index in the journal file.
    NextSegment {
        file_index: u32,
    },
    /// Gives the index of a new segment in the history file.
    HistorySegment {
        file_index: u32,
    },
    Update(Update),
    Record(Record<'a>),
}

pub(super) fn get_entry_bytes(body_parts: [&[u8]; 2]) -> usize {
    (HEADER_BYTES + body_parts[0].len() + body_parts[1].len()).next_multiple_of(ALIGNMENT)
}

/// Writes an entry without its checksum at the start of `output`.
#[inline(always)]
pub(super) fn encode_entry(output: &mut [u8], kind: u8, [prefix, suffix]: [&[u8]; 2]) {
    let length = HEADER_BYTES + prefix.len() + suffix.len();
    let entry = &mut output[..length];
    entry[4..HEADER_BYTES].copy_from_slice(&((length as u32) << 8 | u32::from(kind)).to_le_bytes());
    entry[HEADER_BYTES..][..prefix.len()].copy_from_slice(prefix);
    entry[HEADER_BYTES + prefix.len()..].copy_from_slice(suffix);
}

/// Fills in the checksum of the entry at the start of `bytes`. Returns the address after it.
#[inline]
pub(super) fn seal_entry(bytes: &mut [u8], address: Address) -> Address {
    let length = get_stated_length(bytes).expect("the entry is encoded");
    let checksum = compute_salted_checksum(&bytes[..length], address);
    bytes[..4].copy_from_slice(&checksum);
    address + length.next_multiple_of(ALIGNMENT) as u64
}

/// Returns the unverified length of the entry at the start of `bytes`.
#[inline]
pub(crate) fn get_stated_length(bytes: &[u8]) -> Option<usize> {
    let [.., _kind, low, middle, high] = *bytes.first_chunk::<HEADER_BYTES>()?;
    Some(u32::from_le_bytes([low, middle, high, 0]) as usize)
}

/// Returns the record at the start of `bytes`, which must never have left memory.
#[inline]
pub(super) fn decode_unverified_record(bytes: &[u8]) -> Option<Record<'_>> {
    let (header, body) = bytes.get(..get_stated_length(bytes)?)?.split_at_checked(HEADER_BYTES)?;
    Record::decode(body).filter(|_| header[4] == RECORD)
}

/// Returns the unverified addresses of the previous record and the anchor of the record at the
/// start of `bytes`. A missing link is 0.
#[inline]
pub(crate) fn peek_links(bytes: &[u8]) -> (Address, Address) {
    match bytes.get(HEADER_BYTES..).and_then(Record::decode) {
        None => (0, 0),
        Some(Record { previous, anchor_distance: NO_ANCHOR, .. }) => (previous, 0),
        Some(Record { previous, anchor_distance, .. }) => {
            (previous, previous.saturating_sub(anchor_distance.into()))
        }
    }
}

/// Returns the entry at the start of `bytes` and the address after it, or `None` if it is damaged.
#[inline]
pub(crate) fn decode_entry(bytes: &[u8], address: Address) -> Option<(Entry<'_>, Address)> {
    let bytes = bytes.get(..get_stated_length(bytes)?)?;
    let (header, body) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    if header[..4] != compute_salted_checksum(bytes, address) {
        return None;
    }
    let entry = match header[4] {
        RECORD => Entry::Record(Record::decode(body)?),
        UPDATE => Entry::Update(postcard::from_bytes(body).ok()?),
        NEXT_SEGMENT => {
            Entry::NextSegment { file_index: u32::from_le_bytes(body.try_into().ok()?) }
        }
        HISTORY_SEGMENT => {
            Entry::HistorySegment { file_index: u32::from_le_bytes(body.try_into().ok()?) }
        }
        PADDING => Entry::Padding,
        _ => return None,
    };
    Some((entry, address + bytes.len().next_multiple_of(ALIGNMENT) as u64))
}

/// Returns the record at the start of `bytes`, or `None` if there is no undamaged one.
pub(crate) fn decode_record(bytes: &[u8], address: Address) -> Option<Record<'_>> {
    let (Entry::Record(record), _) = decode_entry(bytes, address)? else { return None };
    Some(record)
}
