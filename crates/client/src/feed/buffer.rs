//! The newest frames of a feed, which a member's own subscription and its children read.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use surgepage_format::{Position, compute_checksum};
use surgepage_protocol::frame::{FrameKind, encode_header};
use surgepage_protocol::lineage::Lineage;
use tokio::sync::watch;
use tokio::time::Instant;

use super::compression::compress_range;
use crate::SavedRange;

/// How long a frame stays for a child that changes its parent.
const RETENTION_TIME: Duration = Duration::from_secs(2);

/// The limit on the entries of all frames but the newest.
const MAX_BUFFERED_BYTES: usize = 128 << 20;

pub(crate) struct BufferedFrame {
    pub range: SavedRange,
    /// The source's lineage when the frame arrived.
    pub lineage: Arc<Lineage>,
    /// The kind and body with which it arrived from a parent, if that is exactly `range`.
    received_body: Option<(FrameKind, Bytes)>,
    arrival_time: Instant,
    encoded_parts: OnceLock<[Bytes; 2]>,
}

impl BufferedFrame {
    pub fn new(
        range: SavedRange,
        lineage: Arc<Lineage>,
        received_body: Option<(FrameKind, Bytes)>,
    ) -> Self {
        let (arrival_time, encoded_parts) = (Instant::now(), OnceLock::new());
        Self { range, lineage, received_body, arrival_time, encoded_parts }
    }

    /// Returns the frame for children. Only the first member with a child compresses it.
    pub fn get_encoded_parts(&self) -> [Bytes; 2] {
        let encode = || {
            let (kind, body) =
                self.received_body.clone().unwrap_or_else(|| compress_range(&self.range));
            [encode_header(kind, 0, &[(body.clone(), compute_checksum(&body))]), body]
        };
        self.encoded_parts.get_or_init(encode).clone()
    }
}

/// Frames without a gap between them.
#[derive(Default)]
pub(super) struct FrameBuffer {
    frames: VecDeque<Arc<BufferedFrame>>,
    /// The sequence number of the first of `frames`.
    first_sequence: u64,
    byte_count: usize,
}

impl FrameBuffer {
    pub fn push_frame(&mut self, frame: BufferedFrame) {
        while let Some(oldest) = self.frames.pop_front_if(|oldest| {
            self.byte_count > MAX_BUFFERED_BYTES
                || frame.arrival_time > oldest.arrival_time + RETENTION_TIME
        }) {
            self.byte_count -= oldest.range.entries.len();
            self.first_sequence += 1;
        }
        self.byte_count += frame.range.entries.len();
        self.frames.push_back(frame.into());
    }

    /// Removes all frames, and ends every cursor.
    pub fn clear_frames(&mut self) {
        let first_sequence = self.get_end_sequence() + 1;
        *self = Self { first_sequence, ..Self::default() };
    }

    fn get_end_sequence(&self) -> u64 {
        self.first_sequence + self.frames.len() as u64
    }
}

/// A reader's index in a [`FrameBuffer`].
pub(crate) struct FrameCursor {
    buffer: watch::Receiver<FrameBuffer>,
    sequence: u64,
}

impl FrameCursor {
    /// Returns a cursor at the frame that holds the log after `start`, and the newest lineage. A
    /// reader that would soon fall behind the oldest frame gets `None`.
    pub(super) fn open(
        buffer: &watch::Receiver<FrameBuffer>,
        start: Position,
    ) -> Option<(Self, Arc<Lineage>)> {
        let FrameBuffer { frames, first_sequence, .. } = &*buffer.borrow();
        let index = frames.partition_point(|frame| frame.range.header.end <= start);
        let unread_bytes = || frames.range(index..).map(|frame| frame.range.entries.len());
        if frames.front()?.range.header.start > start
            || unread_bytes().sum::<usize>() > MAX_BUFFERED_BYTES / 2
        {
            return None;
        }
        let cursor = Self { buffer: buffer.clone(), sequence: first_sequence + index as u64 };
        Some((cursor, frames.back()?.lineage.clone()))
    }

    /// Waits until `buffer` has a frame, and returns a cursor at the newest one, and its start.
    pub(super) async fn open_at_newest(buffer: &watch::Receiver<FrameBuffer>) -> (Self, Position) {
        let mut buffer = buffer.clone();
        let newest_frame =
            buffer.wait_for(|buffer| !buffer.frames.is_empty()).await.ok().and_then(|buffer| {
                Some((buffer.get_end_sequence() - 1, buffer.frames.back()?.range.header.start))
            });
        // The member's task ends only with its runtime.
        let Some((sequence, start)) = newest_frame else { return std::future::pending().await };
        (Self { buffer, sequence }, start)
    }

    /// Waits for the next frame. Returns `None` if it has left the buffer. It is cancel-safe.
    pub async fn read_frame(&mut self) -> Option<Arc<BufferedFrame>> {
        let sequence = self.sequence;
        let buffer =
            self.buffer.wait_for(|buffer| buffer.get_end_sequence() > sequence).await.ok()?;
        let frame = buffer.frames[sequence.checked_sub(buffer.first_sequence)? as usize].clone();
        self.sequence += 1;
        Some(frame)
    }
}
