//! The 64-bit XXH3 hash of one page with AVX-512, which the libraries select only at compile time.
//!
//! The 16 keys of a block stay in registers. The AVX2 code loads them again for every stripe, and
//! half of those loads cross a cache line.

use std::arch::x86_64::*;

use surgepage_format::{PAGE_SIZE, Page};

const STRIPE_BYTES: usize = 64;
const STRIPES_PER_BLOCK: usize = 16;

/// The default secret of the XXH3 specification.
const SECRET: [u8; 192] = *b"\
    \xb8\xfe\x6c\x39\x23\xa4\x4b\xbe\x7c\x01\x81\x2c\xf7\x21\xad\x1c\
    \xde\xd4\x6d\xe9\x83\x90\x97\xdb\x72\x40\xa4\xa4\xb7\xb3\x67\x1f\
    \xcb\x79\xe6\x4e\xcc\xc0\xe5\x78\x82\x5a\xd0\x7d\xcc\xff\x72\x21\
    \xb8\x08\x46\x74\xf7\x43\x24\x8e\xe0\x35\x90\xe6\x81\x3a\x26\x4c\
    \x3c\x28\x52\xbb\x91\xc3\x00\xcb\x88\xd0\x65\x8b\x1b\x53\x2e\xa3\
    \x71\x64\x48\x97\xa2\x0d\xf9\x4e\x38\x19\xef\x46\xa9\xde\xac\xd8\
    \xa8\xfa\x76\x3f\xe3\x9c\x34\x3f\xf9\xdc\xbb\xc7\xc7\x0b\x4f\x1d\
    \x8a\x51\xe0\x4b\xcd\xb4\x59\x31\xc8\x9f\x7e\xc9\xd9\x78\x73\x64\
    \xea\xc5\xac\x83\x34\xd3\xeb\xc3\xc5\x81\xa0\xff\xfa\x13\x63\xeb\
    \x17\x0d\xdd\x51\xb7\xf0\xda\x49\xd3\x16\x55\x26\x29\xd4\x68\x9e\
    \x2b\x16\xbe\x58\x7d\x47\xa1\xfc\x8f\xf8\xb8\xd1\x7a\xd0\x31\xce\
    \x45\xcb\x3a\x8f\x95\x16\x04\x28\xaf\xd7\xfb\xca\xbb\x4b\x40\x7e";

/// The offsets in [`SECRET`] of the keys for scrambling, for the last stripe and for merging.
const SCRAMBLE_KEY_OFFSET: usize = 128;
const LAST_KEY_OFFSET: usize = 121;
const MERGE_KEY_OFFSET: usize = 11;

const PRIME32_1: u64 = 0x9e37_79b1;
const PRIME64_1: u64 = 0x9e37_79b1_85eb_ca87;
const AVALANCHE_FACTOR: u64 = 0x1656_6791_9e37_79f9;

const INITIAL_ACCUMULATORS: [u64; 8] = [
    0xc2b2_ae3d,
    PRIME64_1,
    0xc2b2_ae3d_27d4_eb4f,
    0x1656_67b1_9e37_79f9,
    0x85eb_ca77_c2b2_ae63,
    0x85eb_ca77,
    0x27d4_eb2f_1656_67c5,
    PRIME32_1,
];

/// Returns whether this CPU has [`hash_page`]'s instructions. Those that lack VBMI2, before Ice Lake,
/// would also lower their clock rate for them.
#[inline]
pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vbmi2")
}

#[target_feature(enable = "avx512f")]
pub(super) fn hash_page(page: &Page) -> u64 {
    let mut keys = [_mm512_setzero_si512(); STRIPES_PER_BLOCK];
    for (index, key) in keys.iter_mut().enumerate() {
        *key = load_vector(&SECRET[8 * index..]);
    }
    // SAFETY: both types are 64 bytes of plain integers.
    let mut accumulators: __m512i = unsafe { std::mem::transmute(INITIAL_ACCUMULATORS) };
    let blocks = page.as_chunks::<{ STRIPES_PER_BLOCK * STRIPE_BYTES }>().0;
    let (last_block, blocks) = blocks.split_last().expect("a page has 8 blocks");
    for block in blocks {
        accumulators = scramble_accumulators(add_block(accumulators, block, &keys));
    }
    keys[STRIPES_PER_BLOCK - 1] = load_vector(&SECRET[LAST_KEY_OFFSET..]);
    let accumulators = add_block(accumulators, last_block, &keys);
    let keyed = _mm512_xor_si512(accumulators, load_vector(&SECRET[MERGE_KEY_OFFSET..]));
    // SAFETY: as above.
    let pairs: [[u64; 2]; 4] = unsafe { std::mem::transmute(keyed) };
    let mut hash = (PAGE_SIZE as u64).wrapping_mul(PRIME64_1);
    for [first, second] in pairs {
        let product = u128::from(first) * u128::from(second);
        hash = hash.wrapping_add(product as u64 ^ (product >> 64) as u64);
    }
    let hash = (hash ^ hash >> 37).wrapping_mul(AVALANCHE_FACTOR);
    hash ^ hash >> 32
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add_block(
    accumulators: __m512i,
    block: &[u8; STRIPES_PER_BLOCK * STRIPE_BYTES],
    keys: &[__m512i; STRIPES_PER_BLOCK],
) -> __m512i {
    let (mut data_sum, mut product_sum) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    for (index, key) in keys.iter().enumerate() {
        let data = load_vector(&block[index * STRIPE_BYTES..]);
        let keyed = _mm512_xor_si512(data, *key);
        let product = _mm512_mul_epu32(keyed, _mm512_srli_epi64::<32>(keyed));
        data_sum = _mm512_add_epi64(data_sum, data);
        product_sum = _mm512_add_epi64(product_sum, product);
    }
    // Each lane gets the data of the adjacent one.
    let swapped_sum = _mm512_shuffle_epi32::<_MM_PERM_BADC>(data_sum);
    _mm512_add_epi64(accumulators, _mm512_add_epi64(swapped_sum, product_sum))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn scramble_accumulators(accumulators: __m512i) -> __m512i {
    let mixed = _mm512_xor_si512(accumulators, _mm512_srli_epi64::<47>(accumulators));
    let keyed = _mm512_xor_si512(mixed, load_vector(&SECRET[SCRAMBLE_KEY_OFFSET..]));
    _mm512_mullox_epi64(keyed, _mm512_set1_epi64(PRIME32_1 as i64))
}

/// Loads the first 64 of `bytes`.
#[inline]
#[target_feature(enable = "avx512f")]
fn load_vector(bytes: &[u8]) -> __m512i {
    // SAFETY: the slice has the 64 bytes that are read, and the load needs no alignment.
    unsafe { _mm512_loadu_si512(bytes[..STRIPE_BYTES].as_ptr().cast()) }
}
