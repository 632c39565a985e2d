//! Resident memory for the large reads of a thread that receives the log.
//!
//! A worker that is behind queues megabytes of frames, each of which keeps its receive buffer. From
//! the heap, those would take a page fault for every 4 KiB. See
//! `journal/design/store/page-faults.md`.

use std::cell::RefCell;

use bytes::BytesMut;

/// It has room for the largest read after the largest incomplete frame of a subscription.
const POOLED_BUFFER_BYTES: usize = 1 << 20;

thread_local! {
    /// An empty handle to each buffer. A buffer is free when no other handle refers to it.
    pub(crate) static POOL: RefCell<Vec<BytesMut>> = const { RefCell::new(Vec::new()) };
}

/// Gives the calling thread up to `byte_count` of resident receive buffers, until it ends.
pub fn prefault_receive_buffers(byte_count: usize) {
    let buffers = (0..byte_count / POOLED_BUFFER_BYTES).map(|_| {
        // Zeros would come from `calloc`, which leaves fresh pages untouched.
        let mut buffer = BytesMut::with_capacity(POOLED_BUFFER_BYTES);
        buffer.resize(POOLED_BUFFER_BYTES, 1);
        buffer.split_to(0)
    });
    POOL.set(buffers.collect());
}

/// Returns an empty buffer of at least `min_capacity`, if the thread has a free one.
pub(crate) fn take_pooled_buffer(min_capacity: usize) -> Option<BytesMut> {
    POOL.with_borrow_mut(|handles| {
        handles
            .iter_mut()
            .filter(|_| min_capacity <= POOLED_BUFFER_BYTES)
            .find_map(|handle| handle.try_reclaim(POOLED_BUFFER_BYTES).then(|| handle.split_off(0)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reused_only_after_its_last_frame_is_dropped() {
        prefault_receive_buffers(POOLED_BUFFER_BYTES);
        assert_eq!(take_pooled_buffer(POOLED_BUFFER_BYTES + 1), None);
        let mut buffer = take_pooled_buffer(1).unwrap();
        buffer.extend_from_slice(b"frame");
        let frame = buffer.split().freeze();
        let address = frame.as_ptr();
        drop(buffer);
        assert_eq!(take_pooled_buffer(1), None);
        drop(frame);
        let buffer = take_pooled_buffer(1).unwrap();
        assert_eq!((buffer.as_ptr(), buffer.len()), (address, 0));
        assert_eq!(buffer.capacity(), POOLED_BUFFER_BYTES);
    }
}
