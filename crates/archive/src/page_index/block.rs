//! A block: a sequence of entries, each a header in postcard's encoding and a payload.
//!
//! | Field of a header | Value |
//! |---|---|
//! | `Option<(u128, u32, bool)>` | The file, the block and whether the key is a file's size, unless the previous entry has the same key. |
//! | `u64` | The position, minus that of the previous entry if it has the same key. |
//! | `u8` | The [`EntryKind`]. |
//! | `u32` | The payload's length. |

use surgepage_format::{FileId, PageId, Position};
use surgepage_protocol::shard::StripeHasher;

use super::entries::StoredEntry;
use super::truncations::has_valid_length;
use super::varint::{take_varint, write_varint};
use super::{Entry, EntryKind, EntryList, Key};

/// The longest header, in which each integer but the file may be written as 10 bytes.
const MAX_HEADER_BYTES: usize = 1 + MAX_FILE_BYTES + 10 + 1 + 10 + 1 + 10;
const MAX_FILE_BYTES: usize = 19;

/// The start of an entry in a block.
#[derive(Clone, Copy, Default)]
pub(super) struct BlockOffset {
    byte_count: usize,
    /// The key and the position of the previous entry.
    previous: Option<(Key, Position)>,
}

/// A file with its encoding, which adjacent keys mostly share.
struct EncodedFile {
    file: FileId,
    bytes: [u8; MAX_FILE_BYTES],
    length: usize,
}

impl EncodedFile {
    fn new(file: FileId) -> Self {
        let mut bytes = [0; MAX_FILE_BYTES];
        let length = postcard::to_slice(&file.0, &mut bytes).expect("the array fits a file").len();
        Self { file, bytes, length }
    }
}

impl Default for EncodedFile {
    fn default() -> Self {
        Self::new(FileId(0))
    }
}

/// Reads the entries of a block in place.
pub(super) struct BlockDecoder {
    pub entry: StoredEntry,
    file: EncodedFile,
    hasher: StripeHasher,
}

impl BlockDecoder {
    /// Returns a decoder at the first entry of `block`, unless that is invalid.
    pub fn start(block: &[u8]) -> Option<Self> {
        Self::start_at(block, BlockOffset::default())
    }

    fn start_at(block: &[u8], BlockOffset { byte_count, previous }: BlockOffset) -> Option<Self> {
        let has_key = *block.get(byte_count)? == 1;
        let (key, position) =
            previous.or(has_key.then(|| (Key::for_file_size(FileId(0)), Position(0))))?;
        let payload = 0..byte_count as u32;
        let entry = StoredEntry { key, position, kind: EntryKind::Record, payload };
        let mut decoder =
            Self { entry, file: EncodedFile::default(), hasher: StripeHasher::new(FileId(0)) };
        decoder.advance(block).map(|_| decoder)
    }

    /// Moves to the next entry, and returns whether there is one. Returns `None` if it is invalid,
    /// and does so again if it is repeated.
    #[inline(always)]
    pub fn advance(&mut self, block: &[u8]) -> Option<bool> {
        let Some((&has_key, mut input)) = block[self.entry.payload.end as usize..].split_first()
        else {
            return Some(false);
        };
        let mut base = self.entry.position;
        if has_key != 0 {
            let file_bytes = &self.file.bytes[..self.file.length];
            if input.len() < file_bytes.len()
                || file_bytes.iter().zip(input).any(|(left, right)| left != right)
            {
                self.file = EncodedFile::new(FileId(postcard::from_bytes(input).ok()?));
            }
            input = &input[self.file.length..];
            let page_id =
                PageId { file: self.file.file, block: take_varint(&mut input)?.try_into().ok()? };
            let is_file_size = *input.split_off_first()? != 0;
            (self.entry.key, base) =
                (Key::compute(&mut self.hasher, page_id, is_file_size), Position(0));
        }
        let position = base + take_varint(&mut input)?;
        let (kind, length) = (*input.split_off_first()?, take_varint(&mut input)? as usize);
        let kind = match (kind, self.entry.key.is_file_size()) {
            (0, false) => EntryKind::Record,
            (1, false) => EntryKind::Image,
            (2, true) if length == size_of::<u32>() => EntryKind::HighestBlock,
            (3, false) if has_valid_length(length) => EntryKind::Truncation,
            _ => return None,
        };
        let start = block.len() - input.len();
        let payload = start as u32..(start + input.get(..length)?.len()) as u32;
        (self.entry.position, self.entry.kind, self.entry.payload) = (position, kind, payload);
        Some(true)
    }
}

/// Decodes the entries that a [`BlockEncoder`] has written.
pub(super) fn decode_block(block: Vec<u8>) -> Option<EntryList> {
    let mut decoder = BlockDecoder::start(&block)?;
    let mut entries = vec![decoder.entry.clone()];
    while decoder.advance(&block)? {
        entries.push(decoder.entry.clone());
    }
    Some(EntryList::from_parts(entries, block))
}

/// Encodes sorted entries.
#[derive(Default)]
pub(super) struct BlockEncoder {
    pub bytes: Vec<u8>,
    /// The key and the position of the last entry.
    pub last: Option<(Key, Position)>,
    file: EncodedFile,
}

impl BlockEncoder {
    #[inline(always)]
    pub fn push_entry(&mut self, Entry { key, position, kind, payload }: Entry) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; MAX_HEADER_BYTES]);
        let (header, mut length, mut base) = (&mut self.bytes[start..], 1, Position(0));
        match &self.last {
            Some((last_key, last_position)) if *last_key == key => base = *last_position,
            _ => {
                let PageId { file, block } = key.get_page_id();
                if self.file.file != file {
                    self.file = EncodedFile::new(file);
                }
                header[0] = 1;
                header[1..=MAX_FILE_BYTES].copy_from_slice(&self.file.bytes);
                length += self.file.length;
                length += write_varint(&mut header[length..], block.into());
                header[length] = key.is_file_size().into();
                length += 1;
            }
        }
        length += write_varint(&mut header[length..], position.0 - base.0);
        header[length] = kind as u8;
        length += 1 + write_varint(&mut header[length + 1..], payload.len() as u64);
        self.bytes.truncate(start + length);
        self.bytes.extend_from_slice(payload);
        self.last = Some((key, position));
    }

    /// Returns the offset of the next entry.
    pub fn get_offset(&self) -> BlockOffset {
        BlockOffset { byte_count: self.bytes.len(), previous: self.last }
    }

    /// Returns the entries from the one at `offset` on.
    pub fn list_entries(&self, offset: BlockOffset) -> impl Iterator<Item = Entry<'_>> {
        let mut decoder = BlockDecoder::start_at(&self.bytes, offset);
        std::iter::from_fn(move || {
            let entry = decoder.as_ref()?.entry.borrow_from(&self.bytes);
            decoder
                .take_if(|decoder| !decoder.advance(&self.bytes).expect("its entries are valid"));
            Some(entry)
        })
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.last = None;
    }
}

#[cfg(test)]
mod tests {
    use surgepage_format::mix_bits;

    use super::*;

    #[test]
    fn block_and_key_have_the_encoding_of_release_0_3_0_for_integers_of_every_length() {
        let draw = |index: u64, salt: u64| {
            mix_bits(index << 3 | salt) >> (mix_bits(!index ^ salt << 32) % 64)
        };
        let (mut encoder, mut expected, mut entries) =
            (BlockEncoder::default(), Vec::new(), Vec::new());
        let bytes = [7; 20_000];
        for index in 0..3000 {
            let file = u128::from(draw(index / 6, 0)) << (index / 6 % 65);
            let (page_id, is_size) =
                (PageId::new(file, draw(index / 2, 1) as u32), index / 2 % 5 == 0);
            let key = Key::compute(&mut StripeHasher::new(page_id.file), page_id, is_size);
            let base = encoder.last.filter(|last| last.0 == key).map(|last| last.1);
            let distance = draw(index, 2) % (u64::MAX - base.unwrap_or_default().0).max(1);
            let (kind, number, payload) = match is_size {
                true => (EntryKind::HighestBlock, 2u8, &bytes[..4]),
                false if index % 7 == 0 => (EntryKind::Image, 1, &bytes[..0]),
                false => (EntryKind::Record, 0, &bytes[..draw(index, 3) as usize % bytes.len()]),
            };
            let stored_key = base.is_none().then_some((file, page_id.block, is_size));
            postcard::to_io(&(stored_key, distance, number, payload), &mut expected).unwrap();
            let position = base.unwrap_or_default() + distance;
            encoder.push_entry(Entry { key, position, kind, payload });
            entries.push((key, position, kind, payload.len()));

            let halves = [(file >> 64) as u64, file as u64];
            let fields = (key.get_stripe_hash(), halves, page_id.block, is_size);
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()), Ok(key));
        }
        assert!(encoder.bytes == expected);
        let list = decode_block(expected).unwrap();
        let decoded =
            list.iter().map(|entry| (entry.key, entry.position, entry.kind, entry.payload.len()));
        assert!(decoded.eq(entries));
    }
}
