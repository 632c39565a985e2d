//! Finds the record that turns full-page images off in WAL that a read node has yet to replay.

const PAGE_BYTES: u64 = 8192;
const SHORT_HEADER_BYTES: u64 = 24;
const LONG_HEADER_BYTES: u64 = 40;
/// The offset of `xlp_rem_len` in a page header.
const REMAINING_LENGTH_OFFSET: u64 = 16;
const WORD_BYTES: usize = 8;

/// The length of an `XLOG_FPW_CHANGE` record.
const CHANGE_RECORD_BYTES: usize = 27;

/// The last 11 bytes of such a record with the value `false`: `xl_info`, `xl_rmid`, padding, the
/// checksum, and the main data with its header.
const OFF_RECORD_SUFFIX: [Option<u8>; 11] =
    [Some(0x80), Some(0), None, None, None, None, None, None, Some(0xFF), Some(1), Some(0)];

/// Follows the record boundaries of one physical stream.
#[derive(Default)]
pub struct ImageScanner {
    /// The position of the first byte of `unscanned_wal`.
    position: u64,
    /// Less than one word between calls.
    unscanned_wal: Vec<u8>,
    /// The rest of the current record, with its padding.
    remaining_bytes: usize,
    /// The bytes of the current record in this stream, if it may be an `XLOG_FPW_CHANGE`.
    candidate: Option<Vec<u8>>,
}

impl ImageScanner {
    /// Returns the end of the last record in `wal` that turns images off. `start` must follow the
    /// previous call's WAL, or be the start of a page or of a record.
    pub fn find_off_record(&mut self, start: u64, wal: &[u8], segment_bytes: u64) -> Option<u64> {
        if start != self.position + self.unscanned_wal.len() as u64 {
            *self = Self { position: start, ..Self::default() };
        }
        let mut bytes = std::mem::take(&mut self.unscanned_wal);
        bytes.extend_from_slice(wal);
        let (words, remainder) = bytes.as_chunks::<WORD_BYTES>();
        let mut record_end = None;
        for word in words {
            if self.scan_word(word, segment_bytes) {
                record_end = Some(self.position + WORD_BYTES as u64);
            }
            self.position += WORD_BYTES as u64;
        }
        self.unscanned_wal = remainder.to_vec();
        record_end
    }

    /// Returns whether `word` ends a record that turns images off. `segment_bytes` is a power of 2.
    fn scan_word(&mut self, word: &[u8; WORD_BYTES], segment_bytes: u64) -> bool {
        let length = u64::from_le_bytes(*word) as u32 as usize;
        let padded_length = length.next_multiple_of(WORD_BYTES);
        let page_offset = self.position % PAGE_BYTES;
        // A stream can start inside a record, and a new primary can abandon one.
        if page_offset == REMAINING_LENGTH_OFFSET && padded_length != self.remaining_bytes {
            let is_candidate = length < CHANGE_RECORD_BYTES
                && length % WORD_BYTES == CHANGE_RECORD_BYTES % WORD_BYTES;
            (self.remaining_bytes, self.candidate) = (padded_length, is_candidate.then(Vec::new));
        }
        if page_offset < SHORT_HEADER_BYTES
            || self.position & (segment_bytes - 1) < LONG_HEADER_BYTES
        {
            return false;
        }
        if self.remaining_bytes == 0 {
            self.remaining_bytes = padded_length;
            self.candidate = (length == CHANGE_RECORD_BYTES).then(Vec::new);
        }
        // The padding after a segment switch has a length of 0.
        self.remaining_bytes = self.remaining_bytes.saturating_sub(WORD_BYTES);
        let Some(record) = &mut self.candidate else { return false };
        record.extend_from_slice(word);
        let padding_bytes = CHANGE_RECORD_BYTES.next_multiple_of(WORD_BYTES) - CHANGE_RECORD_BYTES;
        self.remaining_bytes == 0
            && (record.iter().rev().skip(padding_bytes).zip(OFF_RECORD_SUFFIX.iter().rev()))
                .all(|(&actual, expected)| expected.is_none_or(|expected| actual == expected))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT_BYTES: u64 = 2 * PAGE_BYTES;

    fn encode_record(info: u8, data: &[u8]) -> Vec<u8> {
        let length = (24 + data.len() as u32).to_le_bytes();
        [&length[..], &[7; 12], &[info, 0, 0, 0], &[9; 4], data].concat()
    }

    /// Appends `record` to `wal`, which starts at position 0, and returns the record's end.
    fn append_record(wal: &mut Vec<u8>, record: &[u8]) -> u64 {
        for (index, &byte) in record.iter().enumerate() {
            let position = wal.len() as u64;
            if position.is_multiple_of(PAGE_BYTES) {
                let remaining_length = if index == 0 { 0 } else { (record.len() - index) as u64 };
                wal.extend([1; 16].into_iter().chain(remaining_length.to_le_bytes()));
                if position.is_multiple_of(SEGMENT_BYTES) {
                    wal.extend([1; 16]);
                }
            }
            wal.push(byte);
        }
        wal.resize(wal.len().next_multiple_of(WORD_BYTES), 0);
        wal.len() as u64
    }

    #[test]
    fn finds_only_the_off_record_at_each_offset_around_page_and_segment_boundaries() {
        let off_record = encode_record(0x80, &[0xFF, 1, 0]);
        let mut random = fastrand::Rng::with_seed(1);
        for (boundary, data_bytes) in [PAGE_BYTES, SEGMENT_BYTES]
            .into_iter()
            .flat_map(|boundary| (100..300).map(move |gap| (boundary, (boundary - gap) as usize)))
        {
            let mut wal = Vec::new();
            append_record(&mut wal, &encode_record(0x80, &[0xFF, 1, 1]));
            append_record(&mut wal, &encode_record(0x70, &[0xFF, 1, 0]));
            // A row can contain a copy of the record.
            let copies = [&off_record[..], &[0; 5]].concat().repeat(600);
            append_record(&mut wal, &encode_record(0, &copies[..data_bytes]));
            let previous_end = wal.len() as u64;
            let end = append_record(&mut wal, &off_record);
            append_record(&mut wal, &encode_record(0, &copies));
            // A stream may also start inside the record.
            let starts = [0, boundary].into_iter().filter(|&start| start <= previous_end + 24);
            for mut position in starts {
                let (mut scanner, mut ends) = (ImageScanner::default(), Vec::new());
                for chunk in wal[position as usize..].chunks(random.usize(1..500)) {
                    ends.extend(scanner.find_off_record(position, chunk, SEGMENT_BYTES));
                    position += chunk.len() as u64;
                }
                assert_eq!(ends, [end], "boundary = {boundary}, data_bytes = {data_bytes}");
            }
        }
    }
}
