//! The vocabulary that every surgepage crate shares: log positions, page ids, the
//! [`RecordFormat`] trait, and the [`native`] record format.

mod aligned_buffer;
mod checksum;
mod file_copy;
mod ids;
pub mod native;
mod prefetch;
mod record_format;
mod validation;

pub use aligned_buffer::{AlignedBuffer, BLOCK_BYTES};
pub use checksum::{combine_checksums, compute_checksum, compute_pair_checksum};
pub use ids::{FileId, PageId, Position};
pub use prefetch::prefetch_line;
pub use record_format::{
    LogTail, MAX_PAGE_RECORD_BYTES, MAX_POSITION_BYTES, RECORD_OVERHEAD_BYTES, RecordError,
    RecordFormat, RecordSink, RecordTraits, RedoError, TailState, Truncation,
};
pub use validation::split_and_validate_batch;

/// The size of every page in bytes.
pub const PAGE_SIZE: usize = 8192;

/// The contents of one page.
pub type Page = [u8; PAGE_SIZE];

/// Scrambles `value` with the SplitMix64 finalizer. Stored formats depend on its exact result.
#[inline]
pub const fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
