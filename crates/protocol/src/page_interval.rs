//! The unit in which a page's history is copied: one state of the page, and the records after it.
//!
//! A page is copied newest interval first. The interval that covers `start - 1` comes next.
//!
//! The encoding is the `u64` start, a `u8` for `is_oldest`, a `u8` content kind, the image if there
//! is one, and then each record's `u64` position, `u32` length and payload.

use bytes::{Buf, BufMut};
use surgepage_format::{MAX_PAGE_RECORD_BYTES, PAGE_SIZE, Page, PageId, Position, RecordFormat};

use crate::DecodeError;

/// The payload bytes at which a sender ends an interval.
pub const MAX_INTERVAL_RECORD_BYTES: usize = 64 << 10;

const ABSENT: u8 = 0;
const REDO_FAILED: u8 = 1;
const IMAGE: u8 = 2;
const DAMAGED: u8 = 3;

/// A page at one position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum PageContent {
    /// The page is unwritten or truncated.
    #[default]
    Absent,
    /// One of its records failed in redo.
    RedoFailed,
    /// Its only remaining copy failed its checksum.
    Damaged,
    /// The page before [`RecordFormat::finish_page`].
    Image(Box<Page>),
}

impl PageContent {
    /// Applies the record at `position`.
    pub fn apply_record(
        &mut self,
        format: &dyn RecordFormat,
        page_id: PageId,
        position: Position,
        payload: &[u8],
    ) {
        if *self == Self::Absent
            || (!matches!(self, Self::Image(_)) && format.describe_record(payload).initializes_page)
        {
            *self = Self::Image(Box::new([0; PAGE_SIZE]));
        }
        if let Self::Image(image) = self
            && format.apply_record(page_id, position, payload, image).is_err()
        {
            *self = Self::RedoFailed;
        }
    }
}

/// A page over a range of positions without a truncation. The context gives the range's end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageInterval {
    /// The position of `content`.
    pub start: Position,
    /// Whether the sender retains nothing before `start`.
    pub is_oldest: bool,
    /// The page at `start`.
    pub content: PageContent,
    /// Valid encoded records after `start`, in log order.
    records: Vec<u8>,
}

impl PageInterval {
    /// Creates an interval without records.
    pub fn new(start: Position, is_oldest: bool, content: PageContent) -> Self {
        Self { start, is_oldest, content, records: Vec::new() }
    }

    /// Appends the page's next record.
    pub fn push_record(&mut self, position: Position, payload: &[u8]) {
        self.records.put_u64_le(position.0);
        self.records.put_u32_le(payload.len() as u32);
        self.records.put_slice(payload);
    }

    /// Returns the position and the payload of each record, oldest first.
    pub fn iter_records(&self) -> impl Iterator<Item = (Position, &[u8])> {
        let mut records = &self.records[..];
        std::iter::from_fn(move || decode_record(&mut records))
    }

    /// Returns the size of the encoded records.
    pub fn get_record_bytes(&self) -> usize {
        self.records.len()
    }

    /// Appends the interval to a frame's `body`.
    pub fn encode(&self, body: &mut impl BufMut) {
        let (kind, image) = match &self.content {
            PageContent::Absent => (ABSENT, &[][..]),
            PageContent::RedoFailed => (REDO_FAILED, &[][..]),
            PageContent::Damaged => (DAMAGED, &[][..]),
            PageContent::Image(image) => (IMAGE, &image[..]),
        };
        body.put_u64_le(self.start.0);
        body.put_slice(&[self.is_oldest.into(), kind]);
        body.put_slice(image);
        body.put_slice(&self.records);
    }

    /// Decodes an interval that ends at `end`.
    pub fn decode(mut body: &[u8], end: Position) -> Result<Self, DecodeError> {
        let to_error = || DecodeError(format!("the page interval that ends at {end} is malformed"));
        let (start, is_oldest) = (Position(body.try_get_u64_le()?), body.try_get_u8()? != 0);
        let content = match body.try_get_u8()? {
            ABSENT => PageContent::Absent,
            REDO_FAILED => PageContent::RedoFailed,
            DAMAGED => PageContent::Damaged,
            IMAGE => {
                let image = body.split_off(..PAGE_SIZE).ok_or_else(to_error)?;
                PageContent::Image(image.to_vec().try_into().map_err(|_| to_error())?)
            }
            _ => return Err(to_error()),
        };
        let (records, mut last_position) = (body.to_vec(), start);
        while !body.is_empty() {
            let is_valid = |(position, payload): &(Position, &[u8])| {
                *position > last_position && payload.len() <= MAX_PAGE_RECORD_BYTES
            };
            last_position = decode_record(&mut body).filter(is_valid).ok_or_else(to_error)?.0;
        }
        (last_position <= end)
            .then_some(Self { start, is_oldest, content, records })
            .ok_or_else(to_error)
    }
}

fn decode_record<'a>(records: &mut &'a [u8]) -> Option<(Position, &'a [u8])> {
    let (position, length) = (records.try_get_u64_le().ok()?, records.try_get_u32_le().ok()?);
    Some((Position(position), records.split_off(..length as usize)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_round_trips_and_malformed_ones_are_refused() {
        let content = PageContent::Image(Box::new([7; PAGE_SIZE]));
        let mut interval = PageInterval::new(Position(10), true, content);
        interval.push_record(Position(20), b"payload");
        let mut body = Vec::new();
        interval.encode(&mut body);
        assert_eq!(PageInterval::decode(&body, Position(20)).as_ref(), Ok(&interval));
        assert!(PageInterval::decode(&body, Position(19)).is_err());
        let prefixes = (0..body.len()).map(|length| &body[..length]);
        // Only the prefix without the record is valid.
        assert_eq!(prefixes.flat_map(|body| PageInterval::decode(body, Position(20))).count(), 1);

        interval.push_record(Position(20), b"repeated position");
        body.clear();
        interval.encode(&mut body);
        assert!(PageInterval::decode(&body, Position(20)).is_err());
    }
}
