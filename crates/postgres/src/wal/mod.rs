//! The physical layout of the WAL: pages, record framing and block references.

mod cutter;
mod reader;
mod record;
mod record_type;
mod timeline;
mod transaction_end;

use std::fmt;
use std::str::FromStr;

pub use cutter::WalCutter;
pub use reader::{Frame, WalReader};
pub(crate) use reader::{find_segment_size, get_page_header_length, is_record_abandoned};
pub use record::{BlockList, BlockReference, Record};
pub(crate) use record::{MAX_BLOCK_REFERENCES, decode_common_layout, take_relation};
pub use record_type::RecordType;
pub(crate) use record_type::{manager, transaction};
use serde::{Deserialize, Serialize};
use surgepage_format::Position;
pub use timeline::replace_timeline;
pub use transaction_end::TransactionEnd;

use crate::bytes::Fields;
pub use crate::bytes::InvalidField;
pub use crate::image::PageImage;

/// The size of a WAL page.
pub const WAL_PAGE_BYTES: u64 = 8192;

/// Every `wal_segment_size` is a multiple of this.
pub(crate) const MIN_SEGMENT_BYTES: u64 = 1 << 20;

/// The size of the fixed header of a record.
pub const RECORD_HEADER_BYTES: usize = 24;

/// A position in PostgreSQL's notation, such as `16/B374D848`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(pub Position);

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0.0 >> 32, self.0.0 as u32)
    }
}

impl FromStr for Lsn {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_half = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
        text.split_once('/')
            .and_then(|(high, low)| Some(parse_half(high)? << 32 | parse_half(low)?))
            .map(|value| Self(Position(value)))
            .ok_or_else(|| format!("invalid LSN {text:?}: expected a value such as 16/B374D848"))
    }
}

/// What the page headers of one WAL stream must say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalIdentity {
    /// The database system identifier.
    pub system_id: u64,
    /// The timeline.
    pub timeline: u32,
    /// The value of `wal_segment_size`.
    pub segment_bytes: u32,
}

impl WalIdentity {
    /// Reads the first page header of a whole WAL `segment`.
    pub fn from_segment(segment: &[u8]) -> Option<Self> {
        let identity = Self {
            system_id: u64::from_le_bytes(segment.read_array(24).ok()?),
            timeline: segment.read_u32(4).ok()?,
            segment_bytes: segment.read_u32(32).ok()?,
        };
        (identity.segment_bytes as usize == segment.len()).then_some(identity)
    }

    /// Returns the start of the segment that holds `position`.
    pub fn get_segment_start(&self, position: Position) -> Position {
        Position(position.0 - position.0 % u64::from(self.segment_bytes))
    }

    /// Returns the file name of the segment that holds `position`.
    pub fn format_segment_name(&self, position: Position) -> String {
        let segment_index = position.0 as u32 / self.segment_bytes;
        format!("{:08X}{:08X}{segment_index:08X}", self.timeline, position.0 >> 32)
    }
}

/// WAL that cannot be accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WalError {
    /// The bytes are not valid WAL. The unwritten tail of a WAL page also gives this error.
    #[error("invalid WAL at {lsn}: {reason}")]
    Corrupt {
        /// The start of the record or page.
        lsn: Lsn,
        /// The rule that the bytes break.
        reason: String,
    },
    /// The WAL belongs to another database system or timeline.
    #[error("the WAL page at {lsn} has {field} {actual}, but this log has {field} {expected}")]
    WrongIdentity {
        /// The start of the page.
        lsn: Lsn,
        /// The header field that differs.
        field: &'static str,
        /// The value in the page header.
        actual: u64,
        /// The value of this log.
        expected: u64,
    },
    /// The WAL is valid, but its pages cannot be rebuilt.
    #[error("unsupported WAL at {lsn}: {reason}")]
    Unsupported {
        /// The start of the record or page.
        lsn: Lsn,
        /// The version, resource manager or operation.
        reason: String,
    },
}

impl WalError {
    #[cold]
    pub(crate) fn corrupt(position: Position, reason: impl fmt::Display) -> Self {
        Self::Corrupt { lsn: Lsn(position), reason: reason.to_string() }
    }

    #[cold]
    pub(crate) fn unsupported(position: Position, reason: impl fmt::Display) -> Self {
        Self::Unsupported { lsn: Lsn(position), reason: reason.to_string() }
    }
}
