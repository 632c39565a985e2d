//! The binary bodies of appends and page reads. Fields are encoded in order, little-endian.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use surgepage_format::{PageId, Position};

use crate::condition::Condition;
use crate::frame::{FrameKind, WHOLE_REQUEST, encode_frame};
use crate::{DecodeError, Epoch, WriterId};

/// The largest batch of one append.
pub const MAX_BATCH_BYTES: usize = 20 << 20;

/// How many unacknowledged appends a writer may have. The log service remembers the positions of
/// this many, to answer retries.
pub const MAX_APPENDS_IN_FLIGHT: usize = 64;

/// The largest batch that a truncation exempts from the limits on memory and disk space.
pub const MAX_EXEMPT_BATCH_BYTES: u64 = 256 << 10;

/// How much of its writer's earlier appends such a batch takes along.
pub const MAX_EXEMPT_PREFIX_BYTES: u64 = 1 << 20;

/// The largest page count of one [`GetPages`].
pub const MAX_PAGES_PER_REQUEST: usize = 256;

/// The body of the page frame that answers [`FrameKind::CopyPages`] for a page whose redo failed.
pub const REDO_FAILURE_BODY: &[u8] = &[1];

/// The encoded `expected_start` that announces a [`Condition`] and then the real `expected_start`.
pub const CONDITION_MARKER: Position = Position(u64::MAX - 1);

/// Asks the log leader to save a batch atomically.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Append {
    /// The session from [`crate::control::log::OpenWriter`].
    pub writer: WriterId,
    /// 1 for a writer's first batch, then consecutive. A retry repeats the number.
    pub sequence: u64,
    /// Saves the batch only if the log ends here. `None` is encoded as `u64::MAX`.
    pub expected_start: Option<Position>,
    /// Saves the batch only if its pages are unchanged.
    pub condition: Option<Arc<Condition>>,
    /// Whole records in the cluster's format. Only a conditional batch may be empty.
    pub batch: Bytes,
}

impl Append {
    /// Appends the message's frame to `output`.
    pub fn encode(&self, output: &mut BytesMut, request_id: u64) {
        encode_frame(output, FrameKind::Append, request_id, WHOLE_REQUEST, |body| {
            body.put_u64_le(self.writer.0);
            body.put_u64_le(self.sequence);
            if let Some(condition) = &self.condition {
                body.put_u64_le(CONDITION_MARKER.0);
                condition.encode(body);
            }
            body.put_u64_le(self.expected_start.unwrap_or(Position::MAX).0);
            body.put_slice(&self.batch);
        });
    }

    /// Decodes a frame's body.
    pub fn decode(mut body: Bytes) -> Result<Self, DecodeError> {
        let writer = WriterId(body.try_get_u64_le()?);
        let sequence = body.try_get_u64_le()?;
        let (mut start, mut condition) = (Position(body.try_get_u64_le()?), None);
        if start == CONDITION_MARKER {
            condition = Some(Arc::new(Condition::decode(&mut body)?));
            start = Position(body.try_get_u64_le()?);
        }
        if condition.is_none() || !body.is_empty() {
            check_batch_size(body.len())?;
        }
        let expected_start = Some(start).filter(|start| *start != Position::MAX);
        Ok(Self { writer, sequence, expected_start, condition, batch: body })
    }

    /// Returns the memory of its batch and its condition.
    pub fn get_byte_count(&self) -> usize {
        let page_count = self.condition.as_ref().map_or(0, |condition| condition.get_page_count());
        self.batch.len() + page_count * (PageId::ENCODED_BYTES + size_of::<PageId>())
    }
}

/// Checks that one append can carry a batch of `byte_count` bytes.
pub fn check_batch_size(byte_count: usize) -> Result<(), DecodeError> {
    if (1..=MAX_BATCH_BYTES).contains(&byte_count) {
        return Ok(());
    }
    Err(DecodeError(format!("the batch has {byte_count} bytes, outside 1..={MAX_BATCH_BYTES}")))
}

/// Confirms that a majority of log replicas has saved a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appended {
    /// The end of the log before the batch.
    pub start: Position,
    /// The position of the batch's last record.
    pub end: Position,
}

impl Appended {
    /// Appends the message's frame to `output`.
    pub fn encode(&self, output: &mut BytesMut, request_id: u64) {
        encode_frame(output, FrameKind::Appended, request_id, WHOLE_REQUEST, |body| {
            body.put_u64_le(self.start.0);
            body.put_u64_le(self.end.0);
        });
    }

    /// Decodes a frame's body.
    pub fn decode(mut body: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self { start: Position(body.try_get_u64_le()?), end: Position(body.try_get_u64_le()?) })
    }
}

/// Asks a worker for pages at one position.
///
/// Each page gets one page frame or error frame with its index, in any order. An error frame with
/// the index [`WHOLE_REQUEST`] answers for every page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GetPages<'a> {
    /// The pages hold exactly the records up to this position.
    pub position: Position,
    /// The [history key](crate::lineage::compute_history_key) or the bare epoch of the log that
    /// `position` belongs to, or [`crate::lineage::ANY_EPOCH`].
    pub epoch: Epoch,
    /// How long to wait for `position`, at most the cluster's `position_wait_timeout`. It is
    /// encoded as `u32` microseconds, saturating.
    pub wait_timeout: Duration,
    /// The results of [`PageId::to_bytes`].
    pub page_ids: &'a [[u8; PageId::ENCODED_BYTES]],
}

impl<'a> GetPages<'a> {
    /// Appends the message's frame to `output`.
    pub fn encode(&self, output: &mut BytesMut, request_id: u64) {
        self.encode_as(FrameKind::GetPages, output, request_id);
    }

    /// Like [`Self::encode`], where `kind` may also be that of a copy request.
    pub fn encode_as(&self, kind: FrameKind, output: &mut BytesMut, request_id: u64) {
        encode_frame(output, kind, request_id, WHOLE_REQUEST, |body| {
            body.put_u64_le(self.position.0);
            body.put_u64_le(self.epoch.0);
            body.put_u32_le(self.wait_timeout.as_micros().try_into().unwrap_or(u32::MAX));
            body.put_slice(self.page_ids.as_flattened());
        });
    }

    /// Decodes a frame's body.
    pub fn decode(mut body: &'a [u8]) -> Result<Self, DecodeError> {
        let position = Position(body.try_get_u64_le()?);
        let epoch = body.try_get_u64_le()?;
        let wait_timeout = Duration::from_micros(body.try_get_u32_le()?.into());
        let (page_ids, remainder) = body.as_chunks();
        if !remainder.is_empty() || !(1..=MAX_PAGES_PER_REQUEST).contains(&page_ids.len()) {
            return Err(DecodeError(format!(
                "{} bytes are not 1 to {MAX_PAGES_PER_REQUEST} page ids of {} bytes",
                body.len(),
                PageId::ENCODED_BYTES
            )));
        }
        Ok(Self { position, epoch: Epoch(epoch), wait_timeout, page_ids })
    }
}
