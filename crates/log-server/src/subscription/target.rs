//! The sending end of one subscription, and the connection that it may share with others.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use bytes::BytesMut;
use surgepage_log::fanout::FrameTarget;
use surgepage_protocol::control::ControlRequest;
use surgepage_protocol::control::log::Subscribe;
use surgepage_protocol::control::multiplexing::WINDOW_BYTES;
use surgepage_protocol::frame::{WHOLE_REQUEST, encode_error};
use surgepage_protocol::lineage::Origin;
use surgepage_protocol::records::{RecordsFrame, RecordsHeader};
use surgepage_protocol::{Epoch, ServiceError};
use surgepage_transport::{BacklogLimit, FrameSender};
use tokio::sync::mpsc;

use super::{Subscribers, get_pause_limit};
use crate::LogHandle;

/// A larger buffer is freed after its write.
const MAX_SPARE_BUFFER_BYTES: usize = 1 << 20;

/// A partition's queue of joining subscribers. Each connection of the partition holds a reference.
pub(super) type JoinSender = Arc<mpsc::Sender<Subscribers>>;

thread_local! {
    /// All connections of a thread encode into this allocation, so it stays in the CPU cache.
    static SPARE_BUFFER: Cell<BytesMut> = Cell::default();
}

/// A connection with subscriptions.
pub(super) struct SubscriberConnection {
    pub id: u64,
    pub sender: FrameSender,
    pub join_sender: JoinSender,
    /// The live frames that leave with the next [`FrameTarget::flush_frames`].
    pending_frames: Mutex<BytesMut>,
}

impl SubscriberConnection {
    pub fn new(id: u64, sender: FrameSender, join_sender: JoinSender) -> Self {
        Self { id, sender, join_sender, pending_frames: Mutex::default() }
    }

    fn lock_pending_frames(&self) -> MutexGuard<'_, BytesMut> {
        self.pending_frames.lock().expect("frame encoders do not panic")
    }

    pub fn flush_frames(&self) {
        let mut pending_frames = self.lock_pending_frames();
        let mut buffer = std::mem::take(&mut *pending_frames);
        if buffer.len() > MAX_SPARE_BUFFER_BYTES {
            // The socket takes only a part, and a copy of the rest would double its memory.
            self.sender.send_parts([buffer.freeze()]);
        } else if !buffer.is_empty() {
            self.sender.send_now(&buffer);
            if buffer.capacity() <= MAX_SPARE_BUFFER_BYTES {
                buffer.clear();
                SPARE_BUFFER.set(buffer);
            }
        }
    }
}

/// The state of a subscription that its subscriber's requests change.
#[derive(Default)]
pub(super) struct SubscriptionControl {
    pub is_cancelled: AtomicBool,
    pub acknowledged_bytes: AtomicU64,
}

/// The connection and the request to which a subscription's frames belong.
pub(super) struct Target {
    pub handle: LogHandle,
    pub connection: Arc<SubscriberConnection>,
    pub control: Arc<SubscriptionControl>,
    pub request_id: u64,
    pub epoch: Epoch,
    /// The newest term that the subscriber has been told of.
    pub term: AtomicU64,
    /// The total size of the frames' bodies, if the subscription is multiplexed.
    pub sent_bytes: Option<u64>,
    /// Whether a frame has advanced the position since the last heartbeat.
    pub has_advanced: bool,
    /// Whether its fan-out skips it, so that it must continue in another.
    pub is_paused: bool,
    /// Whether the caller's thread writes the frames. A catch-up cohort instead queues them, since
    /// one thread is too slow for the sockets of all partitions.
    pub is_live: bool,
    /// Whether the subscriber may be a PostgreSQL read node of release 0.2.0, which would pass WAL
    /// without full-page images on to stock standbys.
    pub needs_images: bool,
    /// Present for a client. A node's subscription never waits for another's.
    pub backlog_limit: Option<Arc<BacklogLimit>>,
    /// The size of the log for which that limit had no room.
    pub deferred_bytes: usize,
    /// When it first had no room since the position last advanced.
    pub deferral_time: Option<Instant>,
}

impl Target {
    pub fn is_closed(&self) -> bool {
        self.control.is_cancelled.load(Relaxed)
    }

    /// Returns whether the subscriber must get no more frames for now.
    pub fn is_full(&self, queue_limit: usize) -> bool {
        self.is_paused || self.exceeds_limits(queue_limit, WINDOW_BYTES)
    }

    /// Returns whether the subscriber can take a substantial amount before it is full.
    pub fn has_drained(&self, queue_limit: usize) -> bool {
        !self.exceeds_limits(queue_limit / 2, WINDOW_BYTES / 2)
    }

    fn exceeds_limits(&self, max_queued_bytes: usize, max_unacknowledged_bytes: u64) -> bool {
        let acknowledged_bytes = self.control.acknowledged_bytes.load(Relaxed);
        self.sent_bytes.unwrap_or(0).saturating_sub(acknowledged_bytes) > max_unacknowledged_bytes
            || self.connection.sender.get_queued_bytes() > max_queued_bytes
    }

    /// Sends the lineage again if `origin` has a new term. Returns whether the epoch is the same.
    pub fn follow_origin(&self, handle: &LogHandle, origin: Origin) -> bool {
        if self.term.swap(origin.term.0, Relaxed) == origin.term.0 {
            return origin.epoch == self.epoch;
        }
        let lineage =
            handle.inspect_replica(|replica| replica.get_log().get_state().get_lineage().clone());
        let is_same_epoch = lineage.get_epoch() == self.epoch;
        if is_same_epoch {
            self.queue_frame(|output| {
                Subscribe::encode_reply(output, self.request_id, &Ok(lineage))
            });
        }
        is_same_epoch
    }

    pub fn send_error(&self, error: &ServiceError) {
        self.queue_frame(|output| encode_error(output, self.request_id, WHOLE_REQUEST, error));
    }

    fn record_progress(&mut self, header: &RecordsHeader) {
        if header.end > header.start {
            self.deferral_time = None;
        }
    }

    fn queue_frame(&self, encode: impl FnOnce(&mut BytesMut)) {
        // The check holds the queue's lock, so no frame follows the reply to a newer subscription.
        self.connection.sender.send(|output| {
            if !self.is_closed() {
                encode(output);
            }
        });
    }
}

impl FrameTarget for Target {
    fn send_frame(&mut self, frame: &RecordsFrame<'_>) {
        self.record_progress(&frame.header);
        if let Some(sent_bytes) = &mut self.sent_bytes {
            // In a large cluster, a round of redundant heartbeats would delay the next commit.
            let is_heartbeat = frame.header.start == frame.header.end && !frame.is_partial();
            if std::mem::replace(&mut self.has_advanced, !is_heartbeat) && is_heartbeat {
                return;
            }
            *sent_bytes += (RecordsHeader::ENCODED_BYTES + frame.entries.len()) as u64;
        }
        if !self.is_live {
            return self.queue_frame(|output| frame.encode(output, self.request_id));
        }
        // A cancellation flushes under this lock, so here too no frame follows its reply.
        let mut pending_frames = self.connection.lock_pending_frames();
        if !self.is_closed() {
            if pending_frames.is_empty() {
                *pending_frames = SPARE_BUFFER.take();
            }
            frame.encode(&mut pending_frames, self.request_id);
        }
    }

    fn send_incomplete_frame(&mut self, header: RecordsHeader, frame: &mut [u8]) {
        // The frames of a multiplexed connection share one write instead.
        if !self.is_live || self.sent_bytes.is_some() {
            let entries = &frame[RecordsHeader::ENTRIES_OFFSET..];
            return self.send_frame(&RecordsFrame { header, entries });
        }
        self.record_progress(&header);
        header.complete_frame(frame, self.request_id);
        let _cancellation_guard = self.connection.lock_pending_frames();
        if !self.is_closed() {
            self.connection.sender.send_now(frame);
        }
    }

    fn pause_if_full(&mut self) -> bool {
        self.is_paused = self.connection.sender.get_queued_bytes() > get_pause_limit(&self.handle);
        self.is_paused
    }

    fn get_connection_id(&self) -> u64 {
        self.connection.id
    }

    fn flush_frames(&mut self) {
        if self.is_live {
            self.connection.flush_frames();
        }
    }
}
