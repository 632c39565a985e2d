//! The condition of a conditional append, and the leader's refusal.
//!
//! In an append frame, these little-endian fields precede the expected start:
//!
//! | Type | Field |
//! |---|---|
//! | `u64` | `0xfffffffffffffffe` |
//! | 2 `u64` | The session's epoch, and `unchanged_since` |
//! | 2 `u64` | The [`Priority`], with all bits set outside a transaction |
//! | `u32` | For how many microseconds a refusal reserves the checked pages, or 0 |
//! | 2 `u32` | The lengths of `read_pages` and `unchecked_pages`, whose page ids follow |

use std::fmt;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use surgepage_format::{PageId, Position};

use crate::{DecodeError, Epoch};

/// The limit on the sum of a condition's `read_pages` and `unchecked_pages`.
pub const MAX_CONDITION_PAGES: usize = 50_000;

/// A [`Conflict`] names at most this many pages.
pub const MAX_CONFLICT_PAGES: usize = 4096;

/// The leader shortens a longer [`Condition::reservation_time`] to this.
pub const MAX_RESERVATION_TIME: Duration = Duration::from_secs(10);

/// Identifies a transaction through all its attempts. The smaller value has precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    /// The position of its first attempt.
    pub first_position: Position,
    /// A random number.
    pub id: u64,
}

impl Priority {
    /// The priority of a batch that belongs to no transaction.
    pub const LOWEST: Self = Self { first_position: Position::MAX, id: u64::MAX };
}

/// Saves a batch only if no page that it writes or names has changed after a position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Condition {
    /// The epoch that `unchanged_since` belongs to.
    pub epoch: Epoch,
    /// The position at which the writer has read the pages.
    pub unchanged_since: Position,
    /// Decides between two transactions that reserve a page.
    pub priority: Priority,
    /// How long a refusal reserves the checked pages for the next attempt. It is encoded as `u32`
    /// microseconds, saturating.
    pub reservation_time: Duration,
    /// The pages that are checked in addition to those that the batch writes.
    pub read_pages: Vec<PageId>,
    /// The written pages that are not checked, unless they are in `read_pages`.
    pub unchecked_pages: Vec<PageId>,
}

impl Condition {
    /// Creates a condition on the written pages only, outside any transaction.
    pub fn new(epoch: Epoch, unchanged_since: Position) -> Self {
        Self {
            epoch,
            unchanged_since,
            priority: Priority::LOWEST,
            reservation_time: Duration::ZERO,
            read_pages: Vec::new(),
            unchecked_pages: Vec::new(),
        }
    }

    /// Returns how many page ids it holds.
    pub fn get_page_count(&self) -> usize {
        self.read_pages.len() + self.unchecked_pages.len()
    }

    pub(crate) fn encode(&self, body: &mut BytesMut) {
        let Priority { first_position, id } = self.priority;
        for field in [self.epoch.0, self.unchanged_since.0, first_position.0, id] {
            body.put_u64_le(field);
        }
        body.put_u32_le(self.reservation_time.as_micros().try_into().unwrap_or(u32::MAX));
        body.put_u32_le(self.read_pages.len() as u32);
        body.put_u32_le(self.unchecked_pages.len() as u32);
        for page_id in self.read_pages.iter().chain(&self.unchecked_pages) {
            body.put_slice(&page_id.to_bytes());
        }
    }

    /// Removes a condition from the start of `body`.
    pub(crate) fn decode(body: &mut Bytes) -> Result<Self, DecodeError> {
        let (epoch, unchanged_since) = (body.try_get_u64_le()?, Position(body.try_get_u64_le()?));
        let first_position = Position(body.try_get_u64_le()?);
        let priority = Priority { first_position, id: body.try_get_u64_le()? };
        let reservation_time = Duration::from_micros(body.try_get_u32_le()?.into());
        let (read_count, unchecked_count) = (body.try_get_u32_le()?, body.try_get_u32_le()?);
        check_page_count(read_count as usize + unchecked_count as usize)?;
        let mut decode_pages = |page_count| {
            (0..page_count)
                .map(|_| Ok(PageId::new(body.try_get_u128_le()?, body.try_get_u32_le()?)))
                .collect::<Result<Vec<_>, DecodeError>>()
        };
        let (read_pages, unchecked_pages) =
            (decode_pages(read_count)?, decode_pages(unchecked_count)?);
        Ok(Self {
            epoch: Epoch(epoch),
            unchanged_since,
            priority,
            reservation_time,
            read_pages,
            unchecked_pages,
        })
    }
}

/// Checks that one condition can hold `page_count` page ids.
pub fn check_page_count(page_count: usize) -> Result<(), DecodeError> {
    if page_count <= MAX_CONDITION_PAGES {
        return Ok(());
    }
    Err(DecodeError(format!(
        "read_pages and unchecked_pages have {page_count} pages, above the limit of \
         {MAX_CONDITION_PAGES}"
    )))
}

/// Why a condition has failed. Where several apply, the refusal states the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictCause {
    /// `unchanged_since` is past the end of the log, or from another epoch.
    ForeignPosition,
    /// A page has changed after `unchanged_since`.
    Changed,
    /// A transaction with precedence has reserved a page that the batch writes.
    Reserved,
    /// The leader does not know whether a page has changed.
    #[serde(other)]
    UnknownHistory,
}

/// The refusal of a conditional append. It is final, and has used the sequence number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// The pages that have failed the check, sorted. At most [`MAX_CONFLICT_PAGES`].
    pub pages: Vec<PageId>,
    /// Why they have failed.
    pub cause: ConflictCause,
    /// The end of the saved log at the refusal. The next attempt can read there.
    pub position: Position,
    /// Whether the leader has reserved the checked pages for the next attempt.
    pub has_reservation: bool,
}

impl fmt::Display for Conflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_PRINTED_PAGES: usize = 4;
        let printed_pages = self.pages.iter().take(MAX_PRINTED_PAGES);
        let mut pages = Vec::from_iter(printed_pages.map(PageId::to_string)).join(", ");
        if self.pages.len() > MAX_PRINTED_PAGES {
            pages += &format!(" and {} more", self.pages.len() - MAX_PRINTED_PAGES);
        }
        let reason = match self.cause {
            ConflictCause::ForeignPosition => {
                "unchanged_since is past the end of the log, or from another epoch".to_owned()
            }
            ConflictCause::Changed => format!("pages have changed after unchanged_since: {pages}"),
            ConflictCause::Reserved => format!("an older transaction has reserved pages: {pages}"),
            ConflictCause::UnknownHistory => {
                format!("the log leader does not know all changes after unchanged_since: {pages}")
            }
        };
        write!(formatter, "{reason}; read again at position {} or later", self.position)
    }
}
