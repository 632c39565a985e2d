//! The entries of a subscription with `page_ids_only`.
//!
//! A frame has at most one entry, whose payload is a sequence of items in postcard encoding. It
//! depends on no other frame, and may begin with changes that precede the frame's `start`.
//!
//! Each item is a tag, the distance from the previous item's position and a block number, as LEB128
//! numbers. That position, the current file and 256 slots are 0 at the start of a payload.
//!
//! | Tag | Further fields | Change |
//! |---|---|---|
//! | 0 | | A block of the current file |
//! | 1 | A slot's byte | A block of that slot's file, which becomes the current one |
//! | 2 | A slot's byte, a file as LEB128 | The same, after the file is stored in the slot |
//! | 3 | The first and the last file as LEB128 | A truncation to that block count |

use serde::Serialize;
use serde::de::DeserializeOwned;
use surgepage_format::{FileId, PageId, Position, RecordSink, Truncation};

use crate::DecodeError;
use crate::records::{Change, RecordsFrame, decode_entry, encode_record_entry};

/// The `shard_set_digest` of these frames.
pub const PAGE_IDS_DIGEST: u64 = 1;

/// An item is one change: a `u8` kind, the `u64` distance from the previous item's position or from 0,
/// a `u32` block, and the kind's own fields. With this kind, the file is the previous record's.
const SAME_FILE: u8 = 0;
/// The `u8` slot that has the file follows.
const KNOWN_FILE: u8 = 1;
/// A slot follows, and the `u128` file that replaces the one in it.
const NEW_FILE: u8 = 2;
/// The block is the block count. The first file and the last file follow.
const TRUNCATION: u8 = 3;

/// What an item refers to. Every file is 0 at the start of a payload.
struct Context {
    position: Position,
    file: u128,
    slots: [u128; 256],
}

impl Default for Context {
    fn default() -> Self {
        Self { position: Position(0), file: 0, slots: [0; 256] }
    }
}

/// Collects the changes of one frame.
#[derive(Default)]
pub struct PageChangeEncoder {
    payload: Vec<u8>,
    context: Context,
}

impl PageChangeEncoder {
    /// Returns the size of the changes so far.
    pub fn get_byte_count(&self) -> usize {
        self.payload.len()
    }

    /// Moves the changes, if there are any, to the `entries` of a frame that ends at `end`.
    pub fn finish_frame(&mut self, entries: &mut Vec<u8>, end: Position) {
        if !self.payload.is_empty() {
            encode_record_entry(entries, PageId::default(), end, &[&self.payload]);
            *self = Self::default();
        }
    }

    #[inline]
    fn advance_position(&mut self, position: Position) -> u64 {
        position.bytes_since(std::mem::replace(&mut self.context.position, position))
    }

    #[inline]
    fn push_item(&mut self, item: impl Serialize) {
        postcard::to_io(&item, &mut self.payload).expect("a vector takes every item");
    }
}

impl RecordSink for PageChangeEncoder {
    fn push_record(&mut self, page_id: PageId, position: Position, _: &[&[u8]]) {
        let (distance, PageId { file: FileId(file), block }) =
            (self.advance_position(position), page_id);
        let slot = file.to_le_bytes().into_iter().fold(0, u8::wrapping_add);
        if std::mem::replace(&mut self.context.file, file) == file {
            self.push_item((SAME_FILE, distance, block))
        } else if std::mem::replace(&mut self.context.slots[usize::from(slot)], file) == file {
            self.push_item((KNOWN_FILE, distance, block, slot))
        } else {
            self.push_item((NEW_FILE, distance, block, slot, file))
        }
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        let Truncation { first_file, last_file, block_count } = truncation;
        let distance = self.advance_position(position);
        self.push_item((TRUNCATION, distance, block_count, first_file.0, last_file.0));
    }
}

/// Every change in a range of the saved log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageChanges {
    /// The `end` of the previous range.
    pub start: Position,
    /// The range has the changes after `start`, up to and including this position.
    pub end: Position,
    /// The page and the position of each record, in log order.
    pub pages: Vec<(PageId, Position)>,
    /// Each truncation and its position, in log order.
    pub truncations: Vec<(Truncation, Position)>,
}

impl PageChanges {
    /// Decodes a frame of a subscription with `page_ids_only`.
    pub fn decode(RecordsFrame { header, mut entries }: RecordsFrame) -> Result<Self, DecodeError> {
        if header.shard_set_digest != PAGE_IDS_DIGEST {
            return Err(DecodeError(
                "a log replica cannot send page changes; upgrade it as docs/upgrading.md describes"
                    .to_owned(),
            ));
        }
        let mut changes = Self { start: header.start, end: header.end, ..Self::default() };
        while !entries.is_empty() {
            let (_, Change::Record(_, payload)) = decode_entry(&mut entries)? else {
                return Err(DecodeError("an entry of page changes is a truncation".to_owned()));
            };
            changes.add_items(payload).map_err(|error| {
                DecodeError(format!("the page changes up to {} are invalid: {error}", header.end))
            })?;
        }
        Ok(changes)
    }

    fn add_items(&mut self, mut payload: &[u8]) -> postcard::Result<()> {
        let Context { mut position, mut file, mut slots } = Context::default();
        self.pages.reserve(payload.len() / 4);
        while !payload.is_empty() {
            let kind = take_field(&mut payload)?;
            position = position + take_field::<u64>(&mut payload)?;
            let block = take_field(&mut payload)?;
            match kind {
                SAME_FILE => {}
                KNOWN_FILE => file = slots[usize::from(take_field::<u8>(&mut payload)?)],
                NEW_FILE => {
                    let slot: u8;
                    (slot, file) = take_field(&mut payload)?;
                    slots[usize::from(slot)] = file;
                }
                TRUNCATION => {
                    let (first, last) = take_field(&mut payload)?;
                    let (first_file, last_file) = (FileId(first), FileId(last));
                    let truncation = Truncation { first_file, last_file, block_count: block };
                    self.truncations
                        .extend((position > self.start).then_some((truncation, position)));
                    continue;
                }
                _ => return Err(postcard::Error::DeserializeBadEnum),
            }
            if position > self.start {
                self.pages.push((PageId::new(file, block), position));
            }
        }
        Ok(())
    }
}

/// Removes a field from the start of `payload`. Decoding a whole item as an enum is slower.
#[inline(always)]
fn take_field<T: DeserializeOwned>(payload: &mut &[u8]) -> postcard::Result<T> {
    let field;
    (field, *payload) = postcard::take_from_bytes(payload)?;
    Ok(field)
}

#[cfg(test)]
mod tests {
    use surgepage_format::mix_bits;

    use super::*;
    use crate::records::RecordsHeader;

    #[test]
    fn changes_survive_encoding_and_take_under_a_tenth_of_the_log() {
        const RECORD_COUNT: u64 = 2700;
        for (file_count, file_base) in [(1, 0), (100, u128::MAX / 3), (100_000, 0)] {
            let (base, mut encoder) = (Position(1 << 50), PageChangeEncoder::default());
            let (start, end) = (base + 1300, base + 130 * RECORD_COUNT);
            let mut expected = PageChanges { start, end, ..PageChanges::default() };
            for index in 1..=RECORD_COUNT {
                let (position, random) = (base + 130 * index, mix_bits(index));
                let file = file_base + u128::from(random % file_count);
                let page_id = PageId::new(file, (random >> 32) as u32 % 366_000_000);
                if index % 500 == 5 {
                    let (first_file, last_file) = (page_id.file, FileId(file + 1));
                    let truncation = Truncation { first_file, last_file, block_count: 7 };
                    encoder.push_truncation(position, truncation);
                    expected
                        .truncations
                        .extend((position > start).then_some((truncation, position)));
                } else {
                    encoder.push_record(page_id, position, &[]);
                    expected.pages.extend((position > start).then_some((page_id, position)));
                }
            }
            let mut entries = Vec::new();
            encoder.finish_frame(&mut entries, end);
            assert!(entries.len() < 13 * RECORD_COUNT as usize, "{} bytes", entries.len());
            let header = RecordsHeader { start, end, ..RecordsHeader::default() };
            assert!(PageChanges::decode(RecordsFrame { header, entries: &entries }).is_err());
            let header = RecordsHeader { shard_set_digest: PAGE_IDS_DIGEST, ..header };
            assert_eq!(
                PageChanges::decode(RecordsFrame { header, entries: &entries }),
                Ok(expected)
            );
        }
    }
}
