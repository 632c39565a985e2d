//! PostgreSQL's data checksum: 32 parallel FNV-style sums over the page.
//!
//! Redo does not maintain the checksum, so it is computed for every page that is served.

use surgepage_format::Page;

const CHECKSUM: std::ops::Range<usize> = 8..10;
const LANE_COUNT: usize = 32;
const FNV_PRIME: u32 = 16_777_619;

/// The initial sums, which are part of PostgreSQL's disk format.
#[rustfmt::skip]
const INITIAL_SUMS: [u32; LANE_COUNT] = [
    0x5b1f36e9, 0xb8525960, 0x02ab50aa, 0x1de66d2a, 0x79ff467a, 0x9bb9f8a3, 0x217e7cd2, 0x83e13d2c,
    0xf8d4474f, 0xe39eb970, 0x42c6ae16, 0x993216fa, 0x7b093b5d, 0x98daff3c, 0xf718902a, 0x0b1c9cdb,
    0xe58f764b, 0x187636bc, 0x5d7b3bb1, 0xe73de7de, 0x92bec979, 0xcca6c0b2, 0x304a0979, 0x85aa43d4,
    0x783125bb, 0x6ca8eaa2, 0xe407eac6, 0x4b5cfc3e, 0x9fbf8c76, 0x15ca20be, 0xf2ca9fd3, 0x959bd756,
];

/// Returns the `pd_checksum` of an initialized `page` at `block`, ignoring the stored value.
pub fn compute_page_checksum(page: &Page, block: u32) -> u16 {
    ((hash_page(page) ^ block) % 65_535 + 1) as u16
}

/// Stores the checksum, unless the page is new: PostgreSQL requires a new page to be all zeros.
pub(crate) fn set_page_checksum(page: &mut Page, block: u32) {
    if !super::is_new(page) {
        let checksum = compute_page_checksum(page, block);
        page[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
    }
}

fn hash_page(page: &Page) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn hash_rows_with_avx2(page: &Page) -> u32 {
            hash_rows(page)
        }
        // SAFETY: the CPU supports AVX2, as checked above.
        return unsafe { hash_rows_with_avx2(page) };
    }
    hash_rows(page)
}

#[inline(always)]
fn hash_rows(page: &Page) -> u32 {
    let rows = page.as_chunks::<{ 4 * LANE_COUNT }>().0;
    let mut first_row = rows[0];
    first_row[CHECKSUM].fill(0);
    let mut sums = INITIAL_SUMS;
    mix_row(&mut sums, &first_row);
    for row in &rows[1..] {
        mix_row(&mut sums, row);
    }
    for _ in 0..2 {
        mix_row(&mut sums, &[0; 4 * LANE_COUNT]);
    }
    sums.into_iter().fold(0, |hash, sum| hash ^ sum)
}

#[inline(always)]
fn mix_row(sums: &mut [u32; LANE_COUNT], row: &[u8; 4 * LANE_COUNT]) {
    for (sum, word) in sums.iter_mut().zip(row.as_chunks().0) {
        let mixed = *sum ^ u32::from_le_bytes(*word);
        *sum = mixed.wrapping_mul(FNV_PRIME) ^ (mixed >> 17);
    }
}
