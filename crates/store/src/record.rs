//! The encoding of a page's records, which memory buffers, runs and the journal share.
//!
//! A record is its position (`u64`), a descriptor (`u32`) and its payload. Integers are
//! little-endian. The descriptor has the payload's length in bits 0 to 16, whether the record
//! initializes its page in bit 17, and its nominal redo time in units of 128 ns above that.

use surgepage_format::{MAX_PAGE_RECORD_BYTES, Position, RecordFormat};

/// The chain cost from which a page is urgent, unless the caller sets another.
pub(crate) const DEFAULT_CHAIN_LIMIT_NANOS: u32 = 250_000;

pub(crate) const HEADER_BYTES: usize = 12;

const LENGTH_MASK: u32 = (1 << 17) - 1;
const INITIALIZES_PAGE: u32 = 1 << 17;
const REDO_SHIFT: u32 = 18;
const REDO_UNIT_NANOS: u32 = 128;

/// Added to the redo time, so that a limit on a chain's cost also limits its records and bytes.
const NANOS_PER_RECORD: u32 = 600;
pub(crate) const NANOS_PER_BYTE: u32 = 4;

const _: () = assert!(MAX_PAGE_RECORD_BYTES <= LENGTH_MASK as usize);

#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub position: Position,
    descriptor: u32,
    pub payload: &'a [u8],
}

impl<'a> Record<'a> {
    #[inline]
    pub fn new(format: &dyn RecordFormat, position: Position, payload: &'a [u8]) -> Self {
        let traits = format.describe_record(payload);
        let redo_units = (traits.cost_nanos / REDO_UNIT_NANOS).min(u32::MAX >> REDO_SHIFT);
        let flag = if traits.initializes_page { INITIALIZES_PAGE } else { 0 };
        Self {
            position,
            descriptor: redo_units << REDO_SHIFT | flag | payload.len() as u32,
            payload,
        }
    }

    /// Removes the first record from `records`.
    #[inline]
    pub fn decode(records: &mut &'a [u8]) -> Option<Self> {
        let (position, remainder) = records.split_first_chunk()?;
        let (descriptor, remainder) = remainder.split_first_chunk()?;
        let descriptor = u32::from_le_bytes(*descriptor);
        let (payload, remainder) =
            remainder.split_at_checked((descriptor & LENGTH_MASK) as usize)?;
        *records = remainder;
        Some(Self { position: Position(u64::from_le_bytes(*position)), descriptor, payload })
    }

    /// Fills `output`, which has [`Self::get_encoded_bytes`] bytes.
    #[inline]
    pub fn encode(&self, output: &mut [u8]) {
        output[..8].copy_from_slice(&self.position.0.to_le_bytes());
        output[8..HEADER_BYTES].copy_from_slice(&self.descriptor.to_le_bytes());
        output[HEADER_BYTES..].copy_from_slice(self.payload);
    }

    #[inline]
    pub fn get_encoded_bytes(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }

    #[inline]
    pub fn initializes_page(&self) -> bool {
        self.descriptor & INITIALIZES_PAGE != 0
    }

    /// Returns the nominal time that the record adds to a read.
    #[inline]
    pub fn get_cost_nanos(&self) -> u32 {
        (self.descriptor >> REDO_SHIFT) * REDO_UNIT_NANOS
            + NANOS_PER_RECORD
            + NANOS_PER_BYTE * self.payload.len() as u32
    }
}

#[inline]
pub(crate) fn iter_records(mut records: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || Record::decode(&mut records))
}

/// Returns the records up to `position`, and the later ones.
#[inline]
pub(crate) fn split_records(records: &[u8], position: Position) -> (&[u8], &[u8]) {
    let earlier_records = iter_records(records).take_while(|record| record.position <= position);
    records.split_at(earlier_records.map(|record| record.get_encoded_bytes()).sum())
}

/// Returns the position of the first of `records`, or the maximum if there is none.
#[inline]
pub(crate) fn get_first_position(records: &[u8]) -> Position {
    records.first_chunk().map_or(Position::MAX, |bytes| Position(u64::from_le_bytes(*bytes)))
}

pub(crate) fn sum_cost_nanos(records: &[u8]) -> u32 {
    iter_records(records).map(|record| record.get_cost_nanos()).sum()
}
