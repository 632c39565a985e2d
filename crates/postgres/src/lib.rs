//! The `postgres` record format: PostgreSQL 18 WAL in, exact PostgreSQL pages out.
//!
//! Positions are LSNs. A batch is the raw WAL between two record ends, page headers and padding
//! included, and [`WalCutter`] finds those ends in a byte stream.

mod relation;
pub mod wal;

pub use relation::{Fork, RelationFile, SEGMENT_BLOCKS};
pub use wal::{Lsn, WalCutter, WalError, WalIdentity};
