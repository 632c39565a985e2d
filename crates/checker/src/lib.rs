//! Checks a cluster's promises from what its clients sent and got back.
//!
//! A [`history::History`] holds acknowledged appends and answered reads. [`check_history`] replays
//! the appends with its own [`replay`] code, which shares nothing with the servers, and compares
//! every read with the result. The [`generator`] makes records from seeds, so that a history does
//! not have to store them.

mod check;
pub mod generator;
pub mod history;
pub mod replay;

pub use check::{Verdict, check_answer_kinds, check_history};

/// The size of every page in bytes.
pub const PAGE_SIZE: usize = 8192;

/// Returns the CRC-32C of `bytes`, by which a history names a page's contents.
pub fn compute_digest(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}
