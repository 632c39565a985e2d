//! What a worker needs from its machine during a call. No method waits for a device or a peer.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use surgepage_format::{PageId, Position};
use surgepage_protocol::disk_counters::DiskCounters;
use surgepage_store::{IoRequest, StoreFile};

/// The clock, the disk queue and the memory measurement of one worker.
pub trait Host {
    /// Returns the time, by which quanta end.
    fn read_clock(&self) -> Instant;
    /// Queues `request`. It may wait for [`Self::submit_io`].
    fn push_io(&mut self, request: IoRequest);
    /// Starts the queued requests.
    fn submit_io(&mut self);
    /// Takes a finished request.
    fn take_io_completion(&mut self) -> Option<(IoRequest, io::Result<()>)>;
    /// Returns how many background requests wait for the device.
    fn get_background_backlog(&self) -> usize;
    /// Sets the queueing that background requests may add at the device.
    fn set_target_queue_delay(&mut self, delay: Duration);
    /// Returns the disk queue's totals.
    fn get_disk_counters(&self) -> DiskCounters;
    /// Measures the file system of the store.
    fn measure_disk_space(&self) -> io::Result<DiskSpace>;
    /// Measures the space that the store's files take, without their holes.
    fn measure_allocated_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }
    /// Allocates `byte_count` bytes of the file system, until [`Self::release_reserved_space`].
    fn reserve_space(&mut self, byte_count: u64) -> io::Result<()>;
    /// Frees the reserved bytes, if there are any.
    fn release_reserved_space(&mut self);
    /// Deallocates `range` of `file`.
    fn punch_hole(&mut self, file: StoreFile, range: Range<u64>) -> io::Result<()>;
    /// Takes the store's `evictable_bytes`, and returns how many it may have.
    fn update_evictable_limit(&mut self, evictable_bytes: u64, now: Instant) -> u64;
    /// Measures whether the process can grow without reaching its memory limit.
    fn has_spare_memory(&self) -> bool;
    /// Measures this worker's share of that growth, if the caches gave way.
    fn measure_available_memory(&self) -> u64 {
        u64::MAX
    }
}

/// The sending half of a client's connection.
pub trait ReplySink {
    /// Sends `frames` after the queued ones, during the call if possible.
    fn send_frames(&self, frames: &[u8]);
    /// Queues the frames that `encode` appends. It is called at most once.
    fn queue_frames(&self, encode: &mut dyn FnMut(&mut BytesMut));
    /// Sends `reply` once its marker is known not to exist, and otherwise an error. Only a record
    /// format with such markers needs it.
    fn send_unless_marked(&self, reply: UncheckedReply) {
        self.queue_frames(&mut |output| output.extend_from_slice(&reply.frame));
    }
    /// Returns the bytes that the socket has not accepted yet.
    fn get_queued_bytes(&self) -> usize;
    /// Returns how many bytes of replies may be started or unsent, as far as the connection is
    /// concerned. It is 0 only while the socket is full.
    fn get_send_window(&self) -> usize {
        usize::MAX
    }
    /// Asks for [`crate::Worker::handle_drain`] once no bytes are queued.
    fn request_drain_notification(&self);
    /// Called once, when the client has been served more pages than its socket holds unread.
    fn mark_as_established(&self) {}
}

/// A reply that is wrong if the page `marker`, which any worker may have, exists at `position`.
pub struct UncheckedReply {
    /// The result of [`surgepage_format::FileId::find_absence_marker`].
    pub marker: PageId,
    /// The position of the read.
    pub position: Position,
    /// The request that `frame` answers.
    pub request_id: u64,
    /// Its item.
    pub item_index: u16,
    /// The encoded reply.
    pub frame: BytesMut,
}

/// The size of a store's file system.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// The bytes that can still be allocated.
    pub free_bytes: u64,
    /// The capacity.
    pub total_bytes: u64,
}
