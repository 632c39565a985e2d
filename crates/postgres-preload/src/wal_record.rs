//! Decodes the headers of a WAL record that lies within one WAL page, without copying its data.

use crate::page_cache::PageKey;

const HEADER_BYTES: usize = 24;
const CRC_OFFSET: usize = 20;
/// Only a few kinds of record, such as those of a bulk load, name more pages.
pub const MAX_PAGE_COUNT: usize = 4;
/// The longest main data of a record that [`WalRecord::is_simple_commit`].
pub const MAX_SIMPLE_COMMIT_BYTES: usize = 20;
const COMMIT: (u8, u8) = (1, 0x00);
const COMMIT_WITH_FLAGS: (u8, u8) = (1, 0x80);

/// A record whose CRC is valid.
pub struct WalRecord<'wal, 'pages> {
    /// Its length, with the padding before the next record.
    pub aligned_bytes: usize,
    /// The id of its transaction, or 0.
    pub xid: u32,
    /// The start of the previous record.
    pub previous_start: u64,
    /// The resource manager's id and the high bits of `xl_info`.
    pub kind: (u8, u8),
    /// The data that belongs to no page.
    pub main_data: &'wal [u8],
    /// The pages that it names.
    pub pages: &'pages [PageKey],
    has_only_main_data: bool,
}

impl<'wal, 'pages> WalRecord<'wal, 'pages> {
    /// Decodes the record at the start of `wal`. Returns `None` if it is incomplete or invalid, if it
    /// names too many pages, or if the CPU cannot compute its CRC.
    #[inline(always)]
    pub fn decode(wal: &'wal [u8], pages: &'pages mut [PageKey; MAX_PAGE_COUNT]) -> Option<Self> {
        const MAX_BLOCK_ID: u8 = 32;
        const HAS_IMAGE: u8 = 0x10;
        const IS_SAME_RELATION: u8 = 0x80;
        const IMAGE_HAS_HOLE: u8 = 0x01;
        const IMAGE_COMPRESSION_MASK: u8 = 0x1c;
        let length = u32::from_le_bytes(*wal.first_chunk()?) as usize;
        let (header, body) = wal.get(..length)?.split_first_chunk::<HEADER_BYTES>()?;
        let mut page_count = 0;
        let (mut input, mut data_bytes, mut main_bytes, mut relation) = (body, 0, 0, None);
        while input.len() > data_bytes && main_bytes == 0 {
            match take_bytes(&mut input)? {
                [255] => main_bytes = usize::from(take_bytes::<1>(&mut input)?[0]),
                [254] => main_bytes = take_u32(&mut input)? as usize,
                // The replication origin, and the top-level transaction.
                [253] => drop(take_bytes::<2>(&mut input)?),
                [252] => drop(take_u32(&mut input)?),
                [..=MAX_BLOCK_ID] => {
                    let [flags, low, high] = take_bytes(&mut input)?;
                    data_bytes += usize::from(u16::from_le_bytes([low, high]));
                    if flags & HAS_IMAGE != 0 {
                        let [low, high, _, _, image_flags] = take_bytes(&mut input)?;
                        data_bytes += usize::from(u16::from_le_bytes([low, high]));
                        if image_flags & IMAGE_HAS_HOLE != 0
                            && image_flags & IMAGE_COMPRESSION_MASK != 0
                        {
                            take_bytes::<2>(&mut input)?;
                        }
                    }
                    if flags & IS_SAME_RELATION == 0 {
                        let input = &mut input;
                        relation = Some([take_u32(input)?, take_u32(input)?, take_u32(input)?]);
                    }
                    let (fork, block) = (u32::from(flags & 0x0f), take_u32(&mut input)?);
                    *pages.get_mut(page_count)? = PageKey { relation: relation?, fork, block };
                    page_count += 1;
                }
                _ => return None,
            }
        }
        let (checked_header, crc) = header.split_first_chunk()?;
        if input.len() != data_bytes + main_bytes
            || compute_crc(body, checked_header)?.to_le_bytes() != crc
        {
            return None;
        }
        Some(Self {
            has_only_main_data: body.len() == 2 + main_bytes,
            aligned_bytes: length.next_multiple_of(8),
            xid: u32::from_le_bytes(header.as_chunks().0[1]),
            previous_start: u64::from_le_bytes(header.as_chunks().0[1]),
            kind: (header[17], header[16] & 0xf0),
            main_data: &input[data_bytes..],
            pages: &pages[..page_count],
        })
    }

    /// Returns whether this is a commit with nothing but its time and at most its database. It
    /// has no subtransaction, file, lock, invalidation or origin.
    pub fn is_simple_commit(&self) -> bool {
        const XACT_XINFO_HAS_DBINFO: [u8; 4] = 1_u32.to_le_bytes();
        self.has_only_main_data
            && match (self.kind, self.main_data.len()) {
                (COMMIT, 8) => true,
                (COMMIT_WITH_FLAGS, MAX_SIMPLE_COMMIT_BYTES) => {
                    self.main_data[8..12] == XACT_XINFO_HAS_DBINFO
                }
                _ => false,
            }
    }
}

/// Returns whether the whole records at the start of `wal` include a commit, by their headers.
pub fn contains_commit(mut wal: &[u8]) -> bool {
    while let Some(length) = wal.first_chunk().map(|bytes| u32::from_le_bytes(*bytes) as usize)
        && (HEADER_BYTES..=wal.len()).contains(&length)
    {
        if [COMMIT, COMMIT_WITH_FLAGS].contains(&(wal[17], wal[16] & 0xf0)) {
            return true;
        }
        wal = wal.get(length.next_multiple_of(8)..).unwrap_or_default();
    }
    false
}

fn take_bytes<const LENGTH: usize>(input: &mut &[u8]) -> Option<[u8; LENGTH]> {
    let (bytes, remainder) = input.split_first_chunk()?;
    *input = remainder;
    Some(*bytes)
}

fn take_u32(input: &mut &[u8]) -> Option<u32> {
    take_bytes(input).map(u32::from_le_bytes)
}

/// Returns the CRC-32C of `body` and then `header`, if the CPU has instructions for it.
#[inline(always)]
fn compute_crc(body: &[u8], header: &[u8; CRC_OFFSET]) -> Option<u32> {
    #[allow(unused_macros, reason = "other CPUs have no such instructions")]
    macro_rules! compute_with {
        ($is_detected:ident, $feature:tt, $add_u64:expr, $add_u32:expr, $add_u8:expr) => {
            #[target_feature(enable = $feature)]
            fn add_parts(body: &[u8], header: &[u8; CRC_OFFSET]) -> u32 {
                let add_part = |mut crc, part: &[u8]| {
                    let (words, mut tail) = part.as_chunks();
                    for &word in words {
                        crc = $add_u64(crc, u64::from_le_bytes(word));
                    }
                    if let Some(word) = take_u32(&mut tail) {
                        crc = $add_u32(crc, word);
                    }
                    tail.iter().take(3).fold(crc, |crc, &byte| $add_u8(crc, byte))
                };
                !add_part(add_part(u32::MAX, body), header)
            }
            if std::arch::$is_detected!($feature) {
                // SAFETY: the CPU has the feature.
                return Some(unsafe { add_parts(body, header) });
            }
        };
    }
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_mm_crc32_u8, _mm_crc32_u32, _mm_crc32_u64};
        compute_with!(
            is_x86_feature_detected,
            "sse4.2",
            |crc, word| _mm_crc32_u64(u64::from(crc), word) as u32,
            _mm_crc32_u32,
            _mm_crc32_u8
        );
    }
    #[cfg(target_arch = "aarch64")]
    {
        use std::arch::aarch64::{__crc32cb, __crc32cd, __crc32cw};
        compute_with!(is_aarch64_feature_detected, "crc", __crc32cd, __crc32cw, __crc32cb);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An update in transaction 77 that names blocks 5 and 9 of one relation.
    fn build_record() -> Vec<u8> {
        let relation = [1663_u32, 5, 16384].map(u32::to_le_bytes).concat();
        let body = [
            &[0, 0x20, 2, 0][..],
            &relation,
            &5_u32.to_le_bytes(),
            // A compressed image of 3 bytes, with a hole.
            &[1, 0x90, 0, 0, 3, 0, 24, 0, 0x05, 1, 1],
            &9_u32.to_le_bytes(),
            &[253, 1, 0, 255, 4],
            b"ddiiimain",
        ]
        .concat();
        let length = (HEADER_BYTES + body.len()) as u32;
        let header =
            [&length.to_le_bytes()[..], &[77, 0, 0, 0], &4096_u64.to_le_bytes(), &[0x21, 10, 0, 0]]
                .concat();
        let crc = compute_crc(&body, header.as_array().unwrap()).unwrap();
        [&header[..], &crc.to_le_bytes(), &body].concat()
    }

    fn build_commit(info: u8, body: &[u8]) -> Vec<u8> {
        let length = (HEADER_BYTES + body.len()) as u32;
        let header = [&length.to_le_bytes()[..], &[7; 12], &[info, 1, 0, 0]].concat();
        let crc = compute_crc(body, header.as_array().unwrap()).unwrap();
        [&header[..], &crc.to_le_bytes(), body].concat()
    }

    #[test]
    fn commit_is_simple_only_with_its_time_and_database() {
        let add_flags = |flags: u8| [&[255, 20][..], &[9; 8], &[flags, 0, 0, 0], &[5; 8]].concat();
        let time = [&[255, 8][..], &[9; 8]].concat();
        let time_and_origin = [&[253, 1, 0][..], &time].concat();
        for (info, body, expected) in [
            (0x00, &time, true),
            (0x80, &add_flags(0x01), true),
            // With one subtransaction, with exclusive locks, with an origin, and an abort.
            (0x80, &add_flags(0x02), false),
            (0x80, &add_flags(0x41), false),
            (0x00, &time_and_origin, false),
            (0x20, &time, false),
        ] {
            let (bytes, pages) = (build_commit(info, body), &mut Default::default());
            assert_eq!(WalRecord::decode(&bytes, pages).unwrap().is_simple_commit(), expected);
            let mut wal = build_record();
            wal.resize(wal.len().next_multiple_of(8), 0);
            wal.extend(bytes);
            assert_eq!(contains_commit(&wal), info != 0x20);
            assert!(!contains_commit(&wal[..wal.len() - 1]));
        }
    }

    #[test]
    fn record_is_decoded_only_if_it_is_whole_and_unchanged() {
        // The CRC-32C of 32 zeros, from RFC 3720.
        assert_eq!(compute_crc(&[0; 12], &[0; CRC_OFFSET]), Some(0x8a91_36aa));
        let (bytes, pages) = (build_record(), &mut Default::default());
        let record = WalRecord::decode(&bytes, pages).unwrap();
        let expected = [5, 9].map(|block| PageKey { relation: [1663, 5, 16384], fork: 0, block });
        assert_eq!((record.pages, record.main_data), (&expected[..], &b"main"[..]));
        assert_eq!((record.xid, record.previous_start, record.kind), (77, 4096, (10, 0x20)));
        assert_eq!(record.aligned_bytes, 80);
        for index in 0..bytes.len() {
            assert!(WalRecord::decode(&bytes[..index], pages).is_none(), "length {index}");
            for bit in 0..8 {
                let mut changed_bytes = bytes.clone();
                changed_bytes[index] ^= 1 << bit;
                assert!(
                    WalRecord::decode(&changed_bytes, pages).is_none(),
                    "byte {index}, bit {bit}"
                );
            }
        }
    }
}
