//! Which pages the log changes between the received position and the end of the queued frames.
//!
//! Indexing a large batch takes hundreds of milliseconds, and listing its pages a fiftieth of that.
//! A page that is not listed is the same at the received position, so its reads need not wait. See
//! `journal/design/store/read-isolation.md`.

use surgepage_format::{FileId, PageId, Position, mix_bits};
use surgepage_protocol::Epoch;
use surgepage_protocol::planted_bug::PlantedBug;
use surgepage_protocol::records::{Change, RecordsFrame, decode_entry};

/// The filter has 1 MiB, and 1% false positives with the 600,000 pages of a large batch.
const FILTER_WORD_COUNT: usize = 1 << 17;
const BITS_PER_KEY: u32 = 4;

/// The key of a truncated file. It is no block's number.
const ALL_BLOCKS: u64 = 1 << 32;

/// Invariant: the filter has every change after the received position and up to `end`.
pub(crate) struct Lookahead {
    /// The subscription generation and the log epoch. The invariant holds in no other.
    pub scope: (u64, Epoch),
    pub end: Position,
    /// A Bloom filter that keeps the bits of each key in one word.
    filter_words: Vec<u64>,
}

impl Lookahead {
    pub fn new(scope: (u64, Epoch), received: Position) -> Self {
        Self { scope, end: received, filter_words: vec![0; FILTER_WORD_COUNT] }
    }

    /// Moves `end` to the end of `frame`. Returns `false`, and leaves `end`, if the frame follows
    /// a gap, is malformed or truncates a range of files.
    pub fn add_frame(&mut self, RecordsFrame { header, mut entries }: RecordsFrame) -> bool {
        if header.start > self.end {
            return false;
        }
        while !entries.is_empty() {
            let (index, mask) = match decode_entry(&mut entries) {
                Ok(_) if PlantedBug::IgnoreUnindexedRecords.is_active() => continue,
                Ok((_, Change::Record(page_id, _))) => {
                    locate_key(page_id.file, page_id.block.into())
                }
                Ok((_, Change::Truncation(files))) if files.first_file == files.last_file => {
                    locate_key(files.first_file, ALL_BLOCKS)
                }
                _ => return false,
            };
            self.filter_words[index] |= mask;
        }
        self.end = self.end.max(header.end);
        true
    }

    pub fn may_change_page(&self, page_id: PageId) -> bool {
        [page_id.block.into(), ALL_BLOCKS].into_iter().any(|block| {
            let (index, mask) = locate_key(page_id.file, block);
            self.filter_words[index] & mask == mask
        })
    }
}

/// Returns the index of a key's word, and its bits there.
#[inline]
fn locate_key(file: FileId, block: u64) -> (usize, u64) {
    let words = [(file.0 >> 64) as u64, file.0 as u64, block];
    let hash = words.into_iter().fold(0, |hash, word| mix_bits(hash ^ word));
    let mask = (0..BITS_PER_KEY).fold(0, |mask, index| mask | 1 << ((hash >> (6 * index)) % 64));
    ((hash >> 32) as usize % FILTER_WORD_COUNT, mask)
}

#[cfg(test)]
mod tests {
    use surgepage_format::Truncation;
    use surgepage_protocol::records::{
        RecordsHeader, encode_record_entry, encode_truncation_entry,
    };

    use super::*;

    fn add_entries(lookahead: &mut Lookahead, start: u64, entries: &[u8]) -> bool {
        let (start, end) = (Position(start), Position(start + 10));
        let header = RecordsHeader { start, end, ..RecordsHeader::default() };
        lookahead.add_frame(RecordsFrame { header, entries })
    }

    fn encode_truncation(first_file: u128, last_file: u128) -> Vec<u8> {
        let (first_file, last_file, mut entries) = (FileId(first_file), FileId(last_file), vec![]);
        let truncation = Truncation { first_file, last_file, block_count: 5 };
        encode_truncation_entry(&mut entries, Position(1), truncation);
        entries
    }

    #[test]
    fn filter_has_every_page_of_a_large_batch_and_few_others() {
        let (mut lookahead, mut entries) = (Lookahead::new((0, Epoch(0)), Position(0)), Vec::new());
        for block in 0..600_000 {
            encode_record_entry(&mut entries, PageId::new(1, block), Position(1), &[]);
        }
        entries.extend(encode_truncation(3, 3));
        assert!(add_entries(&mut lookahead, 0, &entries));
        assert_eq!(lookahead.end, Position(10));
        let [written_count, other_count, truncated_count] = [1, 2, 3].map(|file| {
            (0..600_000)
                .filter(|block| lookahead.may_change_page(PageId::new(file, *block)))
                .count()
        });
        assert_eq!((written_count, truncated_count), (600_000, 600_000));
        assert!(other_count < 6000, "{other_count} false positives");
    }

    #[test]
    fn end_stays_before_a_frame_whose_pages_are_unknown() {
        let mut lookahead = Lookahead::new((0, Epoch(0)), Position(0));
        assert!(!add_entries(&mut lookahead, 1, &[]));
        assert!(!add_entries(&mut lookahead, 0, &encode_truncation(3, 4)));
        assert!(!add_entries(&mut lookahead, 0, &[0; 7]));
        assert_eq!(lookahead.end, Position(0));
    }
}
